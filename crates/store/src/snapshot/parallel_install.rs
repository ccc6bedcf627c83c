//! Installs snapshot chunks on two threads.
//!
//! The second thread gets one keyspace, and each thread sets aside the records that belong to the other. The result does
//! not depend on their timing, and the thread ends within the call.

use std::iter::from_fn;
use std::panic::resume_unwind;

use arrayvec::ArrayVec;
use latchdb_command::RegionSet;

use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkReader, ChunkWriter};
use crate::codec::name::NameDecoder;
use crate::keyspace::{Keyspace, Layout, Observers, Target};
use crate::snapshot::install::{reject_record, visit_record_groups};
use crate::table::table_id::TableId;
use crate::table::{Candidate, NameHasher, find_ordered_candidates};
use crate::{GROUP_LENGTH, Store};

/// Returns the keyspace of the first record of `chunk`, which is usually that of most records.
pub fn find_chunk_keyspace(chunk: &[u8]) -> Option<u32> {
    match ChunkReader::new(chunk).ok()?.read_first_table()? {
        TableId::Keyspace(index) => Some(index),
        TableId::Group(_) | TableId::Dots | TableId::Proposals => None,
    }
}

/// Joins the records of `keyspace` in `chunks`, and returns the other records.
fn install_keyspace_records(
    keyspace: &mut Keyspace,
    observers: &mut Observers,
    hasher: &NameHasher,
    chunks: &[&[u8]],
    adopted: RegionSet,
) -> Result<ChunkWriter, DecodeError> {
    let (mut names, mut buffer, mut deferred) = (Box::<NameDecoder>::default(), Vec::new(), ChunkWriter::default());
    let (keyspace_index, own_table) = (keyspace.index, keyspace.get_table_id());
    for chunk in chunks {
        names.reset();
        visit_record_groups(
            chunk,
            &mut names,
            |table| table != own_table,
            &mut deferred,
            |records, names| {
                let mut targets = ArrayVec::<_, GROUP_LENGTH>::new();
                let mut payloads = ArrayVec::<_, GROUP_LENGTH>::new();
                for record in records {
                    let key = hasher.hash_name(names.get_name(record.name));
                    targets.push(Target { keyspace_index, key, candidate: Candidate::NONE });
                    payloads.push(record.payload);
                }
                find_ordered_candidates(&mut targets, |_| &keyspace.table);
                let outcome = keyspace.join_payloads(&targets, &payloads, adopted, &mut buffer, observers);
                outcome.ok_or_else(|| reject_record(own_table))
            },
        )?;
    }
    Ok(deferred)
}

impl Store {
    /// Returns whether the keyspace has inline values, whose changes no feed and no running scan must see.
    pub fn can_install_in_parallel(&self, keyspace_index: u32) -> bool {
        self.inactive_groups.iter().all(|group| group.keyspace_index != keyspace_index)
            && self.keyspaces.get(keyspace_index as usize).is_some_and(|keyspace| {
                keyspace.layout != Layout::Cell
                    && keyspace.triggers.is_empty()
                    && !keyspace.is_retired()
                    && !self.observers.scans.is_keyspace_needed(keyspace)
            })
    }

    /// Does what `install_chunk` does for each of `chunks` and `keyspace_chunks`, which are not stamped. It is faster if
    /// the latter have most of the records of `keyspace_index`. That keyspace's watches trigger in `finish_install`.
    ///
    /// # Panics
    /// Unless `can_install_in_parallel(keyspace_index)`.
    pub fn install_in_parallel(
        &mut self,
        chunks: &[&[u8]],
        keyspace_index: u32,
        keyspace_chunks: &[&[u8]],
        adopted: RegionSet,
    ) -> Result<(), DecodeError> {
        assert!(self.can_install_in_parallel(keyspace_index), "keyspace {keyspace_index} has observers");
        let (table, hasher) = (TableId::Keyspace(keyspace_index), &self.keyspaces.get_hasher().clone());
        self.observers.watches.defer_table(table);
        let stored = &mut self.keyspaces[keyspace_index as usize];
        let mut keyspace = std::mem::replace(stored, Keyspace::new(keyspace_index, stored.definition.clone()));
        let (scans, watches, feeds, decisions) = Default::default();
        let mut observers = Observers { epoch: self.observers.epoch, version: 0, scans, watches, feeds, decisions };
        let outcomes = std::thread::scope(|scope| {
            let thread = scope
                .spawn(|| install_keyspace_records(&mut keyspace, &mut observers, hasher, keyspace_chunks, adopted));
            let mut deferred = ChunkWriter::default();
            let outcome = chunks
                .iter()
                .try_for_each(|chunk| self.install_other_tables(chunk, adopted, Some(table), &mut deferred));
            [outcome.map(|()| deferred), thread.join().unwrap_or_else(|panic| resume_unwind(panic))]
        });
        self.keyspaces[keyspace_index as usize] = keyspace;
        self.observers.version += observers.version;
        for outcome in outcomes {
            let mut deferred = outcome?;
            deferred.complete_chunk();
            from_fn(|| deferred.take_chunk()).try_for_each(|chunk| self.install_chunk(&chunk, adopted))?;
        }
        Ok(())
    }
}
