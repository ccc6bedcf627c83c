//! Lets a state delta replace the queued bulk sections of a learner. See `journal/slow-learners.md`.
//!
//! A delta has every key that a batch after its base has changed, so the adoption of a region needs only the sections within
//! that base. The later ones are not joined, since their increments would count twice. They stay queued until the adoption,
//! and so keep withholding queries.

use latchdb_command::{Frontier, RegionSet, StreamId};
use latchdb_state_transfer::SnapshotPosition;

use super::ReplicatedState;

/// Joining this much takes a slow machine about as long as the pause for a state delta from its own region.
const MIN_REPLACED_BYTES: u64 = 32 << 20;

impl ReplicatedState {
    /// Whether urgent sections wait for a backlog that costs more than a state delta.
    pub(super) fn needs_backlog_replacement(&self) -> bool {
        let min_bytes = self.replicator.get_state_delta_threshold().unwrap_or(MIN_REPLACED_BYTES);
        self.deferral.is_suspended
            && self.replicator.is_regular_learner()
            && self.bulk.get_byte_count() as u64 > min_bytes
    }

    /// If a state delta should replace the backlog, returns the positions of all streams before their queued sections.
    pub fn find_replacement_base(&self) -> Option<Frontier> {
        self.needs_backlog_replacement()
            .then(|| self.bulk.exclude_queued_sections(&self.get_table().get_full_frontier()))
    }

    /// See `Host::join_omitted_bulk`.
    pub fn join_omitted_bulk(&mut self, regions: RegionSet, position: &SnapshotPosition, base: &Frontier) -> bool {
        if !self.bulk.has_joinable_region(regions) {
            return false;
        }
        // A replaced section would hold back the bulk updates of an origin, and a merge needs this replica's own counters.
        let replaced = match self.replicator.is_regular_learner() {
            true => regions.intersection(self.get_table().find_dominating_regions(&position.streams)),
            false => RegionSet::EMPTY,
        };
        self.bulk.replace_sections(replaced, &self.expand_base(base));
        self.join_queued_bulk(regions)
    }

    /// Returns `base` without aliases, and with the queued streams that it implies.
    fn expand_base(&self, base: &Frontier) -> Frontier {
        let table = self.get_table();
        let resolve_position = |&(id, sequence): &(StreamId, u64)| {
            (table.resolve_stream(id).map_or(id, |state| state.descriptor.stream), sequence)
        };
        let base = base.get_positions().iter().map(resolve_position).collect();
        table.expand_frontier(&base, self.bulk.list_oldest_batches().map(|batch| batch.stream))
    }
}
