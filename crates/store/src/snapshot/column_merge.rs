//! Joins the counter columns of a snapshot and a store of which each has applied batches that the other has not.
//!
//! A column is a sum, so the greater of two omits the increments that only the lesser has. Each side is therefore first
//! completed with those batches of the other that still exist. Both results are at most the true sum, and so is their
//! maximum. It is exact unless each side has an increment of that counter in a batch that no longer exists.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use latchdb_command::{RegionId, RegionSet};

use crate::codec::DecodeError;
use crate::codec::chunk::ChunkWriter;
use crate::codec::payload::UpdateBatch;
use crate::codec::sections::iter_sections;
use crate::snapshot::install::visit_record_groups;
use crate::table::table_id::TableId;
use crate::{GROUP_LENGTH, SnapshotStep, Store};

pub struct ColumnMerge {
    region: RegionId,
    /// The keys of the store that the snapshot's batches change, with those batches applied.
    own_keys: Store,
    /// The keys of the snapshot that are in `own_batch_names`.
    snapshot_keys: Store,
    /// For each keyspace index, the names in the batches that only the store has applied.
    own_batch_names: BTreeMap<u32, BTreeSet<Vec<u8>>>,
}

impl ColumnMerge {
    /// Call it before any column of `region` is installed. Only `store` has applied `own_batches`, and only the snapshot
    /// `snapshot_batches`. `create_store` returns an empty store with the same schema.
    pub fn new(
        store: &Store,
        region: RegionId,
        own_batches: &[UpdateBatch<'_>],
        snapshot_batches: &[UpdateBatch<'_>],
        create_store: impl Fn() -> Store,
    ) -> Result<ColumnMerge, DecodeError> {
        let (mut own_keys, mut own_batch_names) = (create_store(), BTreeMap::<_, BTreeSet<_>>::new());
        store.preview_batches(snapshot_batches, &mut own_keys)?;
        for section in iter_sections(own_batches) {
            let outcome = section.visit_records(|record| {
                own_batch_names.entry(record.keyspace_index).or_default().insert(record.name.to_vec());
            });
            outcome.ok_or_else(|| DecodeError::new("batch payload is corrupt"))?;
        }
        Ok(ColumnMerge { region, own_keys, snapshot_keys: create_store(), own_batch_names })
    }

    /// Call it with every chunk of the snapshot that has a counter or a dot.
    pub fn read_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.snapshot_keys.install_selected_records(chunk, self.region, |table, name| match table {
            TableId::Keyspace(index) => self.own_batch_names.get(&index).is_some_and(|names| names.contains(name)),
            // Release 0.1.0 could log an increment twice, and only its dot shows that.
            table => table == TableId::Dots,
        })
    }

    /// Joins both completed sides into `store`, after the last chunk. `own_batches` are those of `new`.
    pub fn finish_merge(mut self, store: &mut Store, own_batches: &[UpdateBatch<'_>]) -> Result<(), DecodeError> {
        self.snapshot_keys.finish_install(RegionSet::from_iter([self.region]));
        self.snapshot_keys.join_batches(own_batches)?;
        let is_key = |table, _: &[u8]| matches!(table, TableId::Keyspace(_));
        for mut keys in [self.own_keys, self.snapshot_keys] {
            let scan = keys.begin_snapshot(0);
            loop {
                match keys.poll_snapshot(scan) {
                    SnapshotStep::Chunk(chunk) => store.install_selected_records(&chunk, self.region, is_key)?,
                    SnapshotStep::InProgress => {}
                    SnapshotStep::Finished => break,
                }
            }
        }
        Ok(())
    }
}

impl Store {
    /// Joins the records of `chunk` whose table and name satisfy `is_selected`, and adopts `region`.
    fn install_selected_records(
        &mut self,
        chunk: &[u8],
        region: RegionId,
        is_selected: impl Fn(TableId, &[u8]) -> bool,
    ) -> Result<(), DecodeError> {
        let (adopted, mut buffer) = (RegionSet::from_iter([region]), Vec::new());
        self.run_with_scratch(|store, scratch| {
            let deferred = &mut ChunkWriter::default();
            visit_record_groups(
                chunk,
                &mut scratch.names,
                |_| false,
                deferred,
                |records, names| {
                    let selected =
                        records.iter().filter(|record| is_selected(record.table, names.get_name(record.name)));
                    let selected = ArrayVec::<_, GROUP_LENGTH>::from_iter(selected.copied());
                    store.install_records(&selected, names, adopted, &mut buffer)
                },
            )
        })
    }
}
