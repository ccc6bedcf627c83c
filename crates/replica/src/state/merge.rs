//! Keeps the increments of both sides when a snapshot is merged with this state, after a loss of logs.

use latchdb_command::{RegionId, RegionSet};
use latchdb_state_transfer::SnapshotPosition;
use latchdb_store::{ColumnMerge, DecodeError, Store, UpdateBatch};
use latchdb_stream::Batch;

use super::ReplicatedState;
use crate::catalog::Catalog;

pub(super) struct PendingMerge {
    region: RegionId,
    columns: ColumnMerge,
    /// The batches that this replica has applied, and the snapshot has not.
    own_batches: Vec<Batch>,
}

fn list_update_batches(region: RegionId, batches: &[Batch]) -> Vec<UpdateBatch<'_>> {
    batches.iter().map(|batch| UpdateBatch { region, timestamp: batch.timestamp, payload: &batch.payload }).collect()
}

impl ReplicatedState {
    fn create_empty_store(&self) -> Store {
        let (mut catalog, _, mut store) =
            Catalog::load_genesis(&self.genesis).expect("this replica has started from its genesis");
        for change in self.catalog.get_changes() {
            catalog.apply_change(change.decode(), &mut store);
        }
        store
    }

    /// Returns whether `begin_merge` may be called in this turn. Otherwise it requests the keys that it needs.
    pub fn load_merged_keys(&mut self, position: &SnapshotPosition) -> bool {
        let merges = self.replicator.list_merged_batches(&position.streams);
        let batches = merges.iter().flat_map(|(region, [_, others])| list_update_batches(*region, others));
        self.store.load_incremented_keys(&Vec::from_iter(batches))
    }

    /// Call before any column of the snapshot at `position` is installed.
    pub(super) fn begin_merge(&mut self, position: &SnapshotPosition) {
        for (region, [own_batches, others]) in self.replicator.list_merged_batches(&position.streams) {
            let [own, others] = [&own_batches, &others].map(|batches| list_update_batches(region, batches));
            let columns = ColumnMerge::new(&self.store, region, &own, &others, || self.create_empty_store());
            let columns = columns.expect("a committed batch is valid");
            self.merges.push(PendingMerge { region, columns, own_batches });
        }
    }

    pub(super) fn read_merged_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.merges.iter_mut().try_for_each(|merge| merge.columns.read_chunk(chunk))
    }

    /// Call after the last chunk, in the step that adopts the positions in the `adopted` regions.
    pub(super) fn finish_merge(&mut self, adopted: RegionSet) {
        for merge in std::mem::take(&mut self.merges).into_iter().filter(|merge| adopted.contains(merge.region)) {
            let own_batches = list_update_batches(merge.region, &merge.own_batches);
            merge.columns.finish_merge(&mut self.store, &own_batches).expect("a committed batch is valid");
        }
    }
}
