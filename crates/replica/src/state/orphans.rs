//! Keeps the state a function of the frontier when a state delta has brought keys of batches that are then lost.
//!
//! No key can be taken back, so this replica adds a recovery dependency to its table, and every peer joins those keys.

use latchdb_command::{Frontier, RegionSet, StreamId};
use latchdb_stream::Batch;

use super::ReplicatedState;

#[derive(Default)]
pub(super) struct OrphanState {
    /// The regions in which `unapplied_positions` has grown since this replica's last recovery dependency.
    unmarked_regions: RegionSet,
    /// Those in which batches were lost meanwhile.
    orphaned_regions: RegionSet,
    /// The streams that batches without fingerprints have retired since the last change.
    unchecked_retirements: Vec<StreamId>,
}

impl OrphanState {
    /// Call it for each batch that is applied.
    pub fn observe_batch(&mut self, batch: &Batch) {
        let retirements = batch.control.iter().flat_map(|control| control.list_retirements());
        let unchecked = retirements.filter_map(|(stream, fingerprint)| fingerprint.is_none().then_some(stream));
        self.unchecked_retirements.extend(unchecked);
    }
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
    pub(super) fn detect_orphaned_keys(&mut self) {
        let table = self.replicator.get_table();
        let positions = self.unapplied_positions.get_positions().iter().copied();
        let lost = positions.filter(|&(stream, sequence)| {
            table.is_lost_position(stream, sequence) || table.is_stale_position(stream, sequence)
        });
        // A batch from before the activation of fingerprints can be replayed after it, and may precede the loss.
        let unchecked = std::mem::take(&mut self.orphans.unchecked_retirements)
            .into_iter()
            .filter(|&stream| table.list_lossy_closes().any(|close| close.descriptor.stream == stream));
        let streams = lost.map(|(stream, _)| stream).chain(unchecked);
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

#[cfg(test)]
mod tests {
    use latchdb_command::admin::MemberDefinition;
    use latchdb_command::{ClusterId, ReplicaId};
    use latchdb_replication::ReplicatorOptions;
    use latchdb_stream::{BatchContent, Close, Descriptor, Entry, LogId, OwnStream, StreamState, StreamTable};

    use super::*;
    use crate::catalog::{Catalog, CatalogChange};
    use crate::{Genesis, WireVersions};

    fn build_state() -> ReplicatedState {
        let define_member = |index| MemberDefinition {
            name: format!("eu-{index}"),
            region: "eu".to_owned(),
            failure_group: format!("group-{index}"),
            peer_address: format!("eu-{index}.invalid:1"),
        };
        let members = Vec::from_iter((0..3).map(define_member));
        let genesis = Genesis { cluster_id: ClusterId(1), event_seed: 1, members, schema: String::new(), shard: None };
        let (mut catalog, membership, mut store) = Catalog::load_genesis(&genesis).unwrap();
        catalog.apply_change(CatalogChange::ActivateWireVersion(WireVersions::SUPPORTED.oldest), &mut store);
        let options = ReplicatorOptions {
            replica: ReplicaId(2),
            membership,
            initial_region_count: 1,
            may_vote_on_genesis: false,
            log_id: LogId::UNKNOWN,
            settings: Default::default(),
            seed: [0; 32],
            wall_clock: 0,
        };
        ReplicatedState::new(options, catalog, store, genesis, WireVersions::SUPPORTED, 1, 0)
    }

    /// Installs the keys of a source that has retired a stream with `source_close`. Then replays the loss of that stream, and
    /// the batch that has retired it. Returns whether that adds a recovery dependency.
    fn replay_loss_after_state_delta(source_close: Close, has_fingerprints: bool) -> bool {
        let (mut state, lost) = (build_state(), source_close.descriptor.stream);
        let membership = state.get_membership().clone();
        let mut source = StreamTable::new(&membership, 1);
        source.apply_entry(&Entry::Close(source_close.into()), &membership);
        let genesis = membership.get_genesis_descriptor(state.get_region());
        let mut own = OwnStream::new(
            Descriptor { stream: StreamId::new(ReplicaId(0), 8), generation: 2, ..genesis },
            &membership,
        );
        own.retire_closed_streams(&source);
        let mut batch = own.append_batch(&source, BatchContent::default()).clone();
        if !has_fingerprints {
            std::sync::Arc::make_mut(batch.control.as_mut().unwrap()).retired = vec![lost];
            batch.checksum = None;
        }
        let retirement = Entry::Batch(batch);
        source.apply_entry(&retirement, &membership);

        state.cover_positions(&source.get_session_frontier());
        for entry in [Entry::Close(Close::new_lost_stream(lost).into()), retirement] {
            state.load_remote_entry(entry);
            state.apply_entries();
            state.run_loss_timers();
        }
        assert!(state.get_table().dominates(&source.get_frontier()));
        state.get_table().get_streams().iter().any(StreamState::is_recovery_dependency)
    }

    /// The first case is that of seed 1000016098 at `cb56c9b6`.
    #[test]
    fn replayed_loss_adds_a_recovery_dependency_only_if_the_state_delta_precedes_it() {
        let close = Close::new_lost_stream(StreamId::new(ReplicaId(0), 7));
        assert!(!replay_loss_after_state_delta(close.clone(), true));
        assert!(replay_loss_after_state_delta(Close { loss: None, ..close }, true));
    }

    #[test]
    fn replayed_loss_adds_a_recovery_dependency_if_its_retirement_precedes_the_activation_of_fingerprints() {
        let close = Close { loss: None, ..Close::new_lost_stream(StreamId::new(ReplicaId(0), 7)) };
        assert!(replay_loss_after_state_delta(close, false));
    }
}
