//! Decides whether a backlog is replayed or skipped by a state delta. `journal/state-deltas.md` has the measurements.

use latchdb_command::{RegionId, RegionSet};

use crate::settings::ReplicationSettings;

/// A state delta scans every key, and takes as long as the replay of this much backlog for each.
const DELTA_COST_BYTES_PER_KEY: u64 = 7;
/// The fixed cost of a state delta, with its pause and the checkpoint that follows it, in bytes of replay.
const MIN_DELTA_COST_BYTES: u64 = 64 << 20;
/// A snapshot has the changed keys of every region, so adopting one more region costs only its pause. That pays for a
/// backlog this many times smaller than one that justifies a snapshot.
const ADOPTION_DIVISOR: u64 = 8;

/// Compares this replica with the applied bytes of a peer or of a snapshot, both indexed by region.
pub(crate) struct LagRule<'a> {
    own_bytes: &'a [u64],
    /// The largest backlog of one region that is replayed.
    replay_limit: u64,
    /// The largest backlog of one region that is replayed although a snapshot is available.
    adoption_limit: u64,
}

impl<'a> LagRule<'a> {
    /// A pause costs nothing while the replica does not serve.
    pub fn new(settings: &ReplicationSettings, own_bytes: &'a [u64], key_count: u64, is_serving: bool) -> LagRule<'a> {
        // After a partition every region has a backlog, and their sum must not cost more than one delta.
        let delta_bytes = (key_count * DELTA_COST_BYTES_PER_KEY).max(MIN_DELTA_COST_BYTES);
        let region_count = own_bytes.len() as u64;
        let threshold = settings.state_delta_threshold_bytes.unwrap_or(delta_bytes / region_count);
        // A full inbox takes one entry per fetch, so replay is chosen only for a backlog that fits.
        let replay_limit = threshold.min(settings.inbox_bytes as u64 / region_count);
        LagRule {
            own_bytes,
            replay_limit,
            adoption_limit: if is_serving { replay_limit / ADOPTION_DIVISOR } else { 0 },
        }
    }

    fn find_regions_behind(&self, other_bytes: &[u64], limit: u64) -> RegionSet {
        let pairs = (0..).map(RegionId).zip(self.own_bytes.iter().zip(other_bytes));
        pairs.filter(|(_, (own, other))| other.saturating_sub(**own) > limit).map(|(region, _)| region).collect()
    }

    /// Returns the regions that are worth adopting from an available snapshot.
    pub fn find_adoptable_regions(&self, snapshot_bytes: &[u64]) -> RegionSet {
        self.find_regions_behind(snapshot_bytes, self.adoption_limit)
    }

    /// Returns the largest set of regions outside `excluded` that needs a state delta and that one of `peers` could
    /// supply. `evicted` regions need one whatever their backlog.
    pub fn find_lagging_regions<'b>(
        &self,
        peers: impl Iterator<Item = &'b [u64]>,
        evicted: RegionSet,
        excluded: RegionSet,
    ) -> RegionSet {
        let evicted = evicted.difference(excluded);
        let sets = peers.filter_map(|peer_bytes| {
            let replaceable = self.find_regions_behind(peer_bytes, 0).intersection(evicted);
            let required =
                self.find_regions_behind(peer_bytes, self.replay_limit).difference(excluded).union(replaceable);
            (!required.is_empty()).then(|| self.find_adoptable_regions(peer_bytes).difference(excluded).union(required))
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
        let rule = LagRule::new(&settings, &[5000; 3], 0, true);
        rule.find_lagging_regions(peers.iter().map(|bytes| &bytes[..]), evicted, excluded)
    }

    #[test]
    fn replay_of_all_regions_is_limited_by_the_size_of_the_store() {
        let settings = ReplicationSettings { inbox_bytes: 1 << 30, ..ReplicationSettings::default() };
        let get_limit =
            |region_count, key_count| LagRule::new(&settings, &vec![0; region_count], key_count, true).replay_limit;
        assert_eq!(get_limit(1, 1_000_000), 64 << 20);
        assert_eq!(get_limit(5, 1_000_000), (64 << 20) / 5);
        assert_eq!(get_limit(5, 10_000_000), 14_000_000);
        assert_eq!(get_limit(1, 30_000_000), 210_000_000);
        assert_eq!(get_limit(1, 300_000_000), 1 << 30);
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
