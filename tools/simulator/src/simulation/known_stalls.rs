//! Recognizes the states from which a cluster cannot recover after a loss beyond the fault model.
//!
//! `docs/guarantees.md` lists them. A schedule that stalls in one ends there, and its history is still checked.

use latchdb_command::Frontier;
use latchdb_stream::{StreamState, StreamTable};

use super::Simulation;
use crate::durability::Copies;

impl Simulation {
    /// Returns the name of the coverage counter of such a state, after the liveness check `check` has failed.
    pub(super) fn find_known_stall(&self, check: &str) -> Option<&'static str> {
        let (cluster, invariants) = (&self.cluster, self.cluster.get_invariants());
        let region = invariants.lossy_region?;
        let tables = Vec::from_iter(self.list_replicas().map(|replica| replica.get_replicator().get_table()));
        let get_batch_counts = |table: &&StreamTable| {
            Frontier::from_iter(
                list_streams(table, region).map(|state| (state.descriptor.stream, state.get_batch_count())),
            )
        };
        let states = Vec::from_iter(tables.iter().map(get_batch_counts));
        let joined = Frontier::from_iter(states.iter().flat_map(Frontier::get_positions).copied());
        let disks = Vec::from_iter(cluster.list_nodes().map(|node| (node, &cluster.get_node(node).contents)));
        if !states.contains(&joined) && Copies::new(&disks, &joined).find_unrecoverable_batches(|_| true).is_some() {
            return Some("stall.concurrent_states");
        }

        let streams = Vec::from_iter(tables.iter().flat_map(|table| list_streams(table, region)));
        if !streams.iter().any(|state| state.descriptor.is_genesis() && state.close.is_some()) {
            return Some("stall.lost_genesis_close");
        }

        let is_unknown =
            |&stream: &_| tables.iter().all(|table| table.get_stream(stream).is_none() && !table.is_forgotten(stream));
        if check == "schema_change_stalled" && invariants.list_applied_streams().any(is_unknown) {
            return Some("stall.lost_stream_of_activation");
        }
        let retires_unknown_stream = |state: &&StreamState| {
            let stream = state.descriptor.stream;
            let next = (stream, joined.get_sequence(stream) + 1);
            let control = invariants.get_batch(next).and_then(|batch| batch.control.as_deref());
            control.is_some_and(|control| control.retired.iter().any(is_unknown))
                && tables.iter().all(|table| table.get_close(stream).is_none())
                && disks.iter().any(|disk| disk.1.list_logged_batches().any(|logged| logged == next))
        };
        streams.iter().any(retires_unknown_stream).then_some("stall.lost_retired_stream")
    }
}

fn list_streams(table: &StreamTable, region: usize) -> impl Iterator<Item = &StreamState> {
    table.get_streams().iter().filter(move |state| usize::from(state.region.0) == region)
}
