//! Decides whether a backlog is replayed or skipped by a state delta. `journal/state-deltas.md` has the measurements.

use latchdb_command::{RegionId, RegionSet};

use crate::settings::ReplicationSettings;

/// A state delta scans every key, and takes as long as the replay of this much backlog for each.
const DELTA_COST_BYTES_PER_KEY: u64 = 7;
/// The cost of pausing one region for a state delta, in bytes of replay.
const PAUSE_COST_BYTES: u64 = 64 << 20;
/// A snapshot has the changed keys of every region, so adopting one more region costs only its pause. That pays for a
/// backlog this many times smaller than one that justifies a snapshot.
const ADOPTION_DIVISOR: u64 = 8;
/// Batches that are already in the inbox need no fetch, and their replay loads no other replica. They may exceed the
/// cost of a state delta by this factor.
const QUEUED_REPLAY_FACTOR: u64 = 2;

/// What a replica knows about the size of its next state delta.
#[derive(Clone, Copy, Debug, Default)]
pub struct StateDeltaCost {
    pub key_count: u64,
    /// The size of a state delta that it has just installed, or 0. The next can be as large, because its source has
    /// meanwhile installed the keys that this replica's region had changed.
    pub previous_bytes: u64,
}

/// Compares this replica with the applied bytes of a peer or of a snapshot. Each slice is indexed by region.
pub(crate) struct LagRule<'a> {
    applied_bytes: &'a [u64],
    queued_bytes: &'a [u64],
    /// The largest backlog of one region that is fetched.
    fetch_limit: u64,
    /// The largest backlog of all regions that is replayed, if it is queued.
    replay_limit: u64,
    /// The largest backlog of one region that is replayed although a snapshot is available.
    adoption_limit: u64,
    /// The regions that are replayed whatever their backlog, as long as a peer has their batches.
    pub replayed_regions: RegionSet,
}

impl<'a> LagRule<'a> {
    /// A pause costs nothing while the replica does not serve.
    pub fn new(
        settings: &ReplicationSettings,
        applied_bytes: &'a [u64],
        queued_bytes: &'a [u64],
        cost: StateDeltaCost,
        is_serving: bool,
    ) -> LagRule<'a> {
        // After a partition every region has a backlog, and their sum must not cost more than one delta.
        let delta_bytes = (cost.key_count * DELTA_COST_BYTES_PER_KEY).max(cost.previous_bytes);
        let region_count = applied_bytes.len() as u64;
        let threshold =
            settings.state_delta_threshold_bytes.unwrap_or((delta_bytes / region_count).max(PAUSE_COST_BYTES));
        // A full inbox takes one entry per fetch, so only a backlog that fits is fetched.
        let fetch_limit = threshold.min(settings.inbox_bytes as u64 / region_count);
        LagRule {
            applied_bytes,
            queued_bytes,
            fetch_limit,
            replay_limit: threshold.saturating_mul(QUEUED_REPLAY_FACTOR * region_count),
            adoption_limit: if is_serving { fetch_limit / ADOPTION_DIVISOR } else { 0 },
            replayed_regions: RegionSet::EMPTY,
        }
    }

    fn get_queued_bytes(&self, region: RegionId) -> u64 {
        self.queued_bytes[usize::from(region.0)]
    }

    fn list_backlogs(&self, other_bytes: &[u64]) -> impl Iterator<Item = (RegionId, u64)> {
        let backlogs = self.applied_bytes.iter().zip(other_bytes).map(|(own, other)| other.saturating_sub(*own));
        (0..).map(RegionId).zip(backlogs)
    }

    fn find_regions_behind(&self, other_bytes: &[u64], limit: u64) -> RegionSet {
        self.list_backlogs(other_bytes).filter(|&(_, backlog)| backlog > limit).map(|(region, _)| region).collect()
    }

    /// Returns the regions outside `excluded` whose backlog costs more than a state delta.
    fn find_costly_regions(&self, peer_bytes: &[u64], excluded: RegionSet) -> RegionSet {
        let list_backlogs = || self.list_backlogs(peer_bytes).filter(|&(region, _)| !excluded.contains(region));
        let is_replayable =
            list_backlogs().map(|(_, backlog)| backlog).fold(0, u64::saturating_add) <= self.replay_limit;
        let is_costly = |&(region, backlog): &(RegionId, u64)| {
            let exempt_bytes = if is_replayable { self.get_queued_bytes(region) } else { 0 };
            backlog > self.fetch_limit + exempt_bytes
        };
        list_backlogs().filter(is_costly).map(|(region, _)| region).collect()
    }

    /// Returns the regions that are worth adopting from a snapshot that another replica has requested. A queued backlog
    /// does not count, or one slow replica would pause every peer that is a second behind.
    pub fn find_adoptable_regions(&self, snapshot_bytes: &[u64]) -> RegionSet {
        let is_adoptable =
            |&(region, backlog): &(RegionId, u64)| backlog > self.adoption_limit + self.get_queued_bytes(region);
        let regions = self.list_backlogs(snapshot_bytes).filter(is_adoptable).map(|(region, _)| region);
        regions.collect::<RegionSet>().difference(self.replayed_regions)
    }

    /// Returns the largest set of regions outside `excluded` in which one of `peers` is ahead at all.
    pub fn find_replaceable_regions<'b>(
        &self,
        peers: impl Iterator<Item = &'b [u64]>,
        excluded: RegionSet,
    ) -> RegionSet {
        let excluded = excluded.union(self.replayed_regions);
        let sets = peers.map(|peer_bytes| self.find_regions_behind(peer_bytes, 0).difference(excluded));
        sets.max_by_key(|regions| regions.iter().count()).unwrap_or(RegionSet::EMPTY)
    }

    /// Returns the largest set of regions outside `excluded` that needs a state delta and that one of `peers` could
    /// supply. `evicted` regions need one whatever their backlog.
    pub fn find_lagging_regions<'b>(
        &self,
        peers: impl Iterator<Item = &'b [u64]>,
        evicted: RegionSet,
        excluded: RegionSet,
    ) -> RegionSet {
        let (evicted, excluded) = (evicted.difference(excluded), excluded.union(self.replayed_regions));
        let sets = peers.filter_map(|peer_bytes| {
            let replaceable = self.find_regions_behind(peer_bytes, 0).intersection(evicted);
            let required = self.find_costly_regions(peer_bytes, excluded).union(replaceable);
            let optional = self.find_regions_behind(peer_bytes, self.adoption_limit).difference(excluded);
            (!required.is_empty()).then(|| required.union(optional))
        });
        sets.max_by_key(|regions| regions.iter().count()).unwrap_or(evicted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: RegionSet = RegionSet::EMPTY;

    fn find_lagging_regions(peers: &[[u64; 3]], evicted: RegionSet, excluded: RegionSet) -> RegionSet {
        let settings = ReplicationSettings { state_delta_threshold_bytes: Some(800), ..ReplicationSettings::default() };
        let rule = LagRule::new(&settings, &[5000; 3], &[0; 3], StateDeltaCost::default(), true);
        rule.find_lagging_regions(peers.iter().map(|bytes| &bytes[..]), evicted, excluded)
    }

    #[test]
    fn replay_of_all_regions_is_limited_by_the_size_of_the_store() {
        let settings = ReplicationSettings { inbox_bytes: 1 << 30, ..ReplicationSettings::default() };
        let get_limit = |region_count, key_count| {
            LagRule::new(&settings, &vec![0; region_count], &[], StateDeltaCost { key_count, previous_bytes: 0 }, true)
                .fetch_limit
        };
        assert_eq!(get_limit(1, 1_000_000), 64 << 20);
        assert_eq!(get_limit(5, 1_000_000), 64 << 20);
        assert_eq!(get_limit(5, 100_000_000), 140_000_000);
        assert_eq!(get_limit(1, 30_000_000), 210_000_000);
        assert_eq!(get_limit(1, 300_000_000), 1 << 30);
    }

    #[test]
    fn queued_backlog_is_replayed_unless_it_costs_two_deltas() {
        let needs_delta = |backlog_mb: [u64; 5], queued_mb: [u64; 5], previous_mb: u64| {
            let [peer_bytes, queued_bytes] = [backlog_mb, queued_mb].map(|sizes| sizes.map(|size| size * 1_000_000));
            let cost = StateDeltaCost { key_count: 30_000_000, previous_bytes: previous_mb * 1_000_000 };
            let rule = LagRule::new(&ReplicationSettings::default(), &[0; 5], &queued_bytes, cost, true);
            !rule.find_lagging_regions([&peer_bytes[..]].into_iter(), NONE, NONE).is_empty()
        };
        assert!(!needs_delta([0, 0, 0, 0, 300], [0, 0, 0, 0, 240], 0));
        assert!(needs_delta([0, 0, 0, 0, 300], [0, 0, 0, 0, 230], 0));
        assert!(needs_delta([170, 170, 170, 170, 0], [170, 170, 170, 170, 0], 0));
        assert!(!needs_delta([170, 170, 170, 170, 0], [170, 170, 170, 170, 0], 800));
    }

    #[test]
    fn one_delta_covers_every_region_in_which_its_source_is_well_ahead() {
        assert_eq!(find_lagging_regions(&[[5800, 5200, 5100]], NONE, NONE), NONE);
        assert_eq!(find_lagging_regions(&[[5801, 5200, 5100]], NONE, NONE), RegionSet(0b011));
        assert_eq!(find_lagging_regions(&[[5001, 5200, 5100]], RegionSet(0b001), NONE), RegionSet(0b011));
    }

    #[test]
    fn regions_that_no_peer_has_together_get_separate_deltas() {
        let peers = [[9000, 5000, 0], [5000, 9000, 0]];
        let first = find_lagging_regions(&peers, NONE, NONE);
        let second = find_lagging_regions(&peers, NONE, first);
        assert_eq!((first.iter().count(), first.union(second)), (1, RegionSet(0b011)));
        assert_eq!(find_lagging_regions(&peers, first, first.union(second)), NONE);
    }
}
