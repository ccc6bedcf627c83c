//! What the receiver of a state delta needs from the protocol.

use latchdb_command::{RegionSet, ReplicaId, StreamId};
use latchdb_stream::StreamState;

use super::Replicator;
use crate::clock::Micros;
use crate::failure_detection::health::Health;
use crate::fetch::gossip::PeerProgress;
use crate::fetch::inbox::Pause;
use crate::fetch::lag::{LagRule, StateDeltaCost};

impl Replicator {
    fn build_lag_rule(&self, cost: StateDeltaCost) -> LagRule<'_> {
        let (applied_bytes, queued_bytes) = (self.view.table.get_region_bytes(), self.inbox.get_region_bytes());
        let (view, mut rule) =
            (&self.view, LagRule::new(&self.view.settings, applied_bytes, queued_bytes, cost, self.is_serving()));
        // `MinorityCopier` needs the batches: the counters of two sides of a partition cannot be joined from their sums.
        if !view.membership.is_strict_majority(view.region, |member| view.is_live(member)) {
            rule.replayed_regions.insert(view.region);
        }
        rule
    }

    /// Returns regions outside `excluded` in which this replica is so far behind that it needs a state delta.
    /// One source can supply them all; further regions may need another.
    pub fn find_lagging_regions(&self, cost: StateDeltaCost, excluded: RegionSet) -> RegionSet {
        let peers = self.list_peer_progress().map(|progress| &progress.region_bytes[..]);
        self.build_lag_rule(cost).find_lagging_regions(peers, self.find_evicted_regions(), excluded)
    }

    /// Returns the regions outside `excluded` in which a member of this region could replace the queued bulk sections.
    pub fn find_replaceable_regions(&self, excluded: RegionSet) -> RegionSet {
        let local = self.list_peer_progress().filter(|progress| self.view.is_local(progress.peer));
        let peers = local.map(|progress| &progress.region_bytes[..]);
        self.build_lag_rule(StateDeltaCost::default()).find_replaceable_regions(peers, excluded)
    }

    /// See `ReplicationSettings::state_delta_threshold_bytes`.
    pub fn get_state_delta_threshold(&self) -> Option<u64> {
        self.view.settings.state_delta_threshold_bytes
    }

    /// Whether the peers have reported that their caches lack the next missing entry of `stream`.
    pub fn is_gap_evicted(&self, stream: StreamId) -> bool {
        self.repairer.is_gap_evicted(&self.view, stream)
    }

    pub(super) fn find_evicted_regions(&self) -> RegionSet {
        self.repairer.find_evicted_regions(&self.view).union(self.forgetter.find_evicted_regions(&self.view))
    }

    /// Returns the regions in which the table `streams` of a snapshot is far enough ahead to be worth downloading.
    pub fn find_adoptable_regions(&self, cost: StateDeltaCost, streams: &[StreamState]) -> RegionSet {
        let mut snapshot_bytes = vec![0; self.view.membership.get_region_count()];
        streams.iter().for_each(|state| snapshot_bytes[usize::from(state.region.0)] += state.get_byte_count());
        self.build_lag_rule(cost).find_adoptable_regions(&snapshot_bytes)
    }

    /// Returns how much of a state delta may wait in memory: as much as the batches that it replaces.
    pub fn get_delta_buffer_bytes(&self) -> usize {
        self.view.settings.inbox_bytes
    }

    /// Returns when `supplier` last delivered a full chunk of a fetch. A state delta uses the same connection.
    pub fn get_fetch_arrival_time(&self, supplier: ReplicaId) -> Option<Micros> {
        self.repairer.get_chunk_arrival_time(supplier)
    }

    pub fn has_unreachable_region(&self) -> bool {
        self.view.has_unreachable_region()
    }

    /// Returns the peers that gossiped recently.
    pub fn list_peer_progress(&self) -> impl Iterator<Item = &PeerProgress> {
        self.gossiper.list_peer_progress()
    }

    /// Returns how promptly `replica`, a member of this region, runs.
    pub fn rate_replica(&self, replica: ReplicaId) -> Health {
        self.view.rate_peer(replica)
    }

    /// Rates `replica`, a member of this region, as the source of a state delta. One that is catching up is congested.
    pub fn rate_source(&self, replica: ReplicaId) -> Health {
        let is_current = self.view.get_live_status(replica).is_some_and(|status| status.role.accepts_updates);
        self.view.rate_peer(replica).max(if is_current { Health::Normal } else { Health::Congested })
    }

    /// Whether `replica`, a member of this region, is current and has no growing backlog. Its rating can still be bad.
    pub fn is_keeping_up(&self, replica: ReplicaId) -> bool {
        self.view.get_live_status(replica).is_some_and(|status| status.role.accepts_updates && !status.is_backlogged)
    }

    /// Stops applying the streams of `pause.regions`, and resumes all others.
    pub fn set_pause(&mut self, pause: Pause) {
        self.inbox.set_pause(pause, &self.held);
    }

    /// Applies no entry of `regions` until the next call. Unlike `set_pause`, it announces no state delta.
    pub fn set_throttled_regions(&mut self, regions: RegionSet) {
        self.inbox.set_throttled_regions(regions, &self.held);
    }

    /// Takes over the positions in `regions` from the table of a snapshot that is fully installed. Returns those in
    /// which it did not dominate this one, and was merged with it.
    pub fn adopt_streams(&mut self, streams: &[StreamState], regions: RegionSet) -> RegionSet {
        let merged_regions = regions.difference(self.view.table.find_dominating_regions(streams));
        self.view.table.adopt_streams(streams, regions.difference(merged_regions));
        merged_regions.iter().for_each(|region| self.merge_streams(streams, region));
        if !self.view.membership.list_regions().any(|region| regions.contains(region)) {
            self.adopt_recovery_dependencies(streams);
        }
        self.redundancy.invalidate_regions(regions);
        self.inbox.schedule_all_streams(&self.held);
        merged_regions
    }
}
