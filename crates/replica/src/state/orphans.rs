//! Keeps the state a function of the frontier when a state delta has brought keys of batches that are then lost.
//!
//! No key can be taken back, so this replica adds a recovery dependency to its table, and every peer joins those keys.

use latchdb_command::{Frontier, RegionSet};
use latchdb_stream::Close;

use super::ReplicatedState;

#[derive(Default)]
pub(super) struct OrphanState {
    /// The regions in which `unapplied_positions` has grown since this replica's last recovery dependency.
    unmarked_regions: RegionSet,
    /// Those in which batches were lost meanwhile.
    orphaned_regions: RegionSet,
    /// The number of lossy closes in the table after the last change.
    lossy_close_count: usize,
}

impl ReplicatedState {
    fn collect_regions(&self, frontier: &Frontier) -> RegionSet {
        frontier.list_streams().map(|stream| self.get_membership().get_stream_region(stream)).collect()
    }

    /// Call before keys with the updates of `visible` are installed.
    pub(super) fn track_early_keys(&mut self, visible: &Frontier) {
        self.orphans.unmarked_regions = self.orphans.unmarked_regions.union(self.collect_regions(visible));
    }

    /// Call before the applied positions leave `unapplied_positions`, which omits the retired streams that it implies.
    pub(super) fn detect_orphaned_keys(&mut self, is_adopted: bool) {
        let table = self.replicator.get_table();
        let previous_count = std::mem::replace(&mut self.orphans.lossy_close_count, table.list_lossy_closes().count());
        let positions = self.unapplied_positions.get_positions().iter().copied();
        let lost = positions.filter(|&(stream, sequence)| table.is_lost_position(stream, sequence));
        // A replica that replays a `Close` on which it has not voted has only keys from after that loss.
        let is_new = |close: &&Close| {
            close.descriptor.is_placeholder() || self.replicator.get_held_streams().is_fenced(close.descriptor.stream)
        };
        let closed = table.list_lossy_closes().skip(previous_count).filter(|close| !is_adopted && is_new(close));
        let streams = lost.map(|(stream, _)| stream).chain(closed.map(|close| close.descriptor.stream));
        let regions: RegionSet = streams.map(|stream| self.get_membership().get_stream_region(stream)).collect();
        self.orphans.orphaned_regions =
            self.orphans.orphaned_regions.union(regions.intersection(self.orphans.unmarked_regions));
    }

    /// Drops the positions that are applied, or lost and covered by a recovery dependency.
    pub(super) fn prune_unapplied_positions(&mut self) {
        let (table, membership) = (self.replicator.get_table(), self.replicator.get_membership());
        let orphaned_regions = self.orphans.orphaned_regions;
        self.unapplied_positions.retain(|stream, sequence| {
            orphaned_regions.contains(membership.get_stream_region(stream))
                || table.get_sequence(stream) < sequence && !table.is_lost_position(stream, sequence)
        });
        self.orphans.unmarked_regions =
            self.orphans.unmarked_regions.intersection(self.collect_regions(&self.unapplied_positions));
        self.replicator.set_unmarked_regions(self.orphans.unmarked_regions);
    }

    /// Adds the recovery dependencies that are due, and names the streams whose loss would stall this replica.
    pub fn run_loss_timers(&mut self) {
        let due_regions =
            self.orphans.orphaned_regions.union(self.replicator.find_regions_with_due_recovery_dependency());
        if !due_regions.is_empty() && self.replicator.can_add_recovery_dependency() && !self.is_installing {
            due_regions.iter().for_each(|region| self.replicator.add_recovery_dependency(region));
            self.orphans.unmarked_regions = self.orphans.unmarked_regions.difference(due_regions);
            self.orphans.orphaned_regions = RegionSet::EMPTY;
            self.propagate_frontier();
        }
        let frontiers = self.catalog.list_deferred_frontiers().chain([&self.unapplied_positions]);
        self.replicator.set_awaited_streams(frontiers.flat_map(Frontier::list_streams).collect());
    }
}
