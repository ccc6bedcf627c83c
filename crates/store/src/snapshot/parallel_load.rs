//! Loads a checkpoint on two threads. `journal/restarts-and-digests.md` has the measurements.
//!
//! A worker thread gets the keyspaces of plain numbers. A checkpoint lists one table after another, so each thread reads all of
//! it and skips the records of the other. Every keyspace thus gets its records in their original order.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use latchdb_command::RegionSet;
use latchdb_disk::{CheckpointError, CheckpointReader};

use super::install::visit_record_groups;
use super::parallel_install::DetachedKeyspace;
use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkRecord, ChunkWriter};
use crate::codec::name::NameDecoder;
use crate::keyspace::{Keyspace, Layout};
use crate::table::table_id::TableId;
use crate::{GROUP_LENGTH, Store};

/// Whether no record of another table refers to the keys of `keyspace`, and their joins need no cold file.
fn is_independent(keyspace: &Keyspace) -> bool {
    keyspace.layout != Layout::Cell
        && !keyspace.definition.is_sealable
        && !keyspace.cold.has_files()
        && keyspace.iter_stored_triggers().next().is_none()
}

fn install_detached_records(
    keyspaces: &mut BTreeMap<u32, DetachedKeyspace>,
    chunk: &[u8],
    names: &mut NameDecoder,
) -> Result<(), DecodeError> {
    names.reset();
    let install_group = |records: &[ChunkRecord<'_>], names: &NameDecoder| {
        for run in records.chunk_by(|left, right| (left.table, left.stamp) == (right.table, right.stamp)) {
            if let TableId::Keyspace(index) = run[0].table
                && let Some(keyspace) = keyspaces.get_mut(&index)
            {
                keyspace.install_records(run, names, RegionSet::ALL)?;
            }
        }
        Ok(())
    };
    visit_record_groups(chunk, names, |_| false, &mut ChunkWriter::default(), install_group)
}

impl Store {
    /// `detached_indexes` is ascending.
    fn install_attached_records(&mut self, chunk: &[u8], detached_indexes: &[u32]) -> Result<(), DecodeError> {
        let is_attached = |record: &&ChunkRecord<'_>| match record.table {
            TableId::Keyspace(index) => detached_indexes.binary_search(&index).is_err(),
            _ => true,
        };
        self.cold.installation.adopted = RegionSet::ALL;
        let mut buffer = Vec::new();
        self.run_with_scratch(|store, scratch| {
            let install_group = |records: &[ChunkRecord<'_>], names: &NameDecoder| {
                if !records.iter().any(|record| is_attached(&record)) {
                    return Ok(());
                }
                let records = ArrayVec::<_, GROUP_LENGTH>::from_iter(records.iter().filter(is_attached).copied());
                store.install_records(&records, names, RegionSet::ALL, &mut buffer)
            };
            visit_record_groups(chunk, &mut scratch.names, |_| false, &mut ChunkWriter::default(), install_group)
        })?;
        self.refresh_keyspace_closes();
        Ok(())
    }

    /// Does what `install_chunk` does with all regions for each remaining chunk of `reader`, with blocking I/O. `worker_reader`
    /// is another reader at the same position. Without one, all work is done on this thread.
    pub fn load_chunks(
        &mut self,
        reader: CheckpointReader,
        worker_reader: Option<CheckpointReader>,
        convert_error: fn(DecodeError) -> CheckpointError,
    ) -> Result<(), CheckpointError> {
        let independent = self.keyspaces.iter_resident().filter(|keyspace| is_independent(keyspace));
        let mut indexes = Vec::from_iter(independent.map(|keyspace| keyspace.index));
        indexes.retain(|&index| self.can_install_in_parallel(index));
        indexes.sort_unstable();
        let mut detached = BTreeMap::from_iter(indexes.iter().map(|&index| (index, self.detach_keyspace(index))));
        let mut names = Box::<NameDecoder>::default();
        let mut install_detached = |chunk: &[u8]| match indexes.is_empty() {
            true => Ok(()),
            false => install_detached_records(&mut detached, chunk, &mut names).map_err(convert_error),
        };
        let mut install_attached = |chunk: &[u8]| self.install_attached_records(chunk, &indexes).map_err(convert_error);
        match worker_reader {
            None => {
                reader.visit_chunks(true, |chunk| install_attached(chunk).and_then(|()| install_detached(chunk)))?
            }
            Some(_) if indexes.is_empty() => reader.visit_chunks(false, install_attached)?,
            Some(worker_reader) => std::thread::scope(|scope| {
                let builder = std::thread::Builder::new().name("load".to_owned());
                let worker = builder.spawn_scoped(scope, || worker_reader.visit_chunks(true, install_detached))?;
                let result = reader.visit_chunks(false, install_attached);
                result.and(worker.join().expect("the load thread does not panic"))
            })?,
        }
        detached.into_values().for_each(|keyspace| drop(self.attach_keyspace(keyspace)));
        Ok(())
    }
}
