//! Installs snapshot chunks on two threads. `journal/parallel-repair.md` has the measurements.
//!
//! The worker thread gets one keyspace, and each thread sets aside the records that belong to the other. The result does
//! not depend on their timing, and the worker finishes within the call.

use std::iter::from_fn;

use arrayvec::ArrayVec;
use latchdb_command::RegionSet;
use latchdb_lattice::LatticeType;

use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkWriter, sample_records};
use crate::codec::name::NameDecoder;
use crate::codec::packing::measure_packed_chunk;
use crate::keyspace::{Access, CATALOG_INDEX, Keyspace, Layout, Observers, Target, prefetch_cells};
use crate::snapshot::install::{reject_record, visit_record_groups};
use crate::table::table_id::TableId;
use crate::table::{Candidate, EntryId, NameHasher, find_ordered_candidates};
use crate::worker_thread::run_with_worker;
use crate::{GROUP_LENGTH, Store};

/// Returns the keyspace of the first key in `chunk`, which is usually that of most records.
pub fn find_chunk_keyspace(chunk: &[u8]) -> Option<u32> {
    sample_records(chunk).find_map(|(table, _)| if let TableId::Keyspace(index) = table { Some(index) } else { None })
}

/// The work of one call of `Store::install_in_parallel`. No chunk is stamped.
pub struct ParallelInstall<'a> {
    pub chunks: &'a [&'a [u8]],
    /// A keyspace for the worker thread, with chunks that mostly consist of its records.
    pub worker_share: Option<(u32, &'a [&'a [u8]])>,
    /// Each thread calls it after its joins, so that the faster one does more of that work.
    pub run_shared_work: &'a (dyn Fn() + Sync),
}

/// A keyspace that the worker thread has taken out of the store, without its triggers.
struct DetachedKeyspace {
    keyspace: Keyspace,
    triggers: Vec<latchdb_schema::Trigger>,
    observers: Observers,
    hasher: NameHasher,
    /// The entries that `triggers` have yet to see.
    changed_ids: Vec<EntryId>,
    other_records: ChunkWriter,
}

impl DetachedKeyspace {
    fn join_records(&mut self, targets: &[Target<'_>], payloads: &[&[u8]], adopted: RegionSet) -> Option<()> {
        let (keyspace, observers, buffer) = (&mut self.keyspace, &mut self.observers, &mut Vec::new());
        if self.triggers.is_empty() {
            return keyspace.join_payloads(targets, payloads, adopted, buffer, observers);
        }
        for (&target, &payload) in targets.iter().zip(payloads) {
            let version = observers.version;
            keyspace.join_payloads(&[target], &[payload], adopted, buffer, observers)?;
            if observers.version != version {
                self.changed_ids.extend(keyspace.find_entry(&target).map(|(id, _)| id));
            }
        }
        Some(())
    }

    fn install_chunks(&mut self, chunks: &[&[u8]], adopted: RegionSet) -> Result<(), DecodeError> {
        let (mut names, mut other_records) = (Box::<NameDecoder>::default(), ChunkWriter::default());
        let (keyspace_index, own_table) = (self.keyspace.index, self.keyspace.get_table_id());
        for chunk in chunks {
            names.reset();
            let is_other_table = |table| table != own_table;
            visit_record_groups(chunk, &mut names, is_other_table, &mut other_records, |records, names| {
                let mut targets = ArrayVec::<_, GROUP_LENGTH>::new();
                let mut payloads = ArrayVec::<_, GROUP_LENGTH>::new();
                for record in records {
                    let key = self.hasher.hash_name(names.get_name(record.name));
                    targets.push(Target { keyspace_index, key, candidate: Candidate::NONE });
                    payloads.push(record.payload);
                }
                find_ordered_candidates(&mut targets, |_| &self.keyspace.table);
                prefetch_cells(&targets, |_| &self.keyspace, |_| Access::Content);
                self.join_records(&targets, &payloads, adopted).ok_or_else(|| reject_record(own_table))
            })?;
        }
        self.other_records = other_records;
        Ok(())
    }
}

impl Store {
    /// Returns whether only watches and triggers observe the keyspace. Triggers need entries that keep their IDs.
    pub fn can_install_in_parallel(&self, keyspace_index: u32) -> bool {
        self.inactive_groups.is_empty()
            && keyspace_index != CATALOG_INDEX
            && self.keyspaces.get(keyspace_index as usize).is_some_and(|keyspace| {
                (keyspace.layout == Layout::Cell || keyspace.triggers.is_empty())
                    && !keyspace.is_retired()
                    && !self.observers.scans.is_walking(keyspace)
            })
    }

    /// Returns about the nanoseconds that the joins of `chunk` take. `keyspace_index` is from `find_chunk_keyspace`.
    pub fn estimate_install_cost(&self, keyspace_index: Option<u32>, chunk: &[u8], are_keys_new: bool) -> usize {
        let keyspace = keyspace_index.and_then(|index| self.keyspaces.get(index as usize));
        let (record_cost, byte_cost) = match keyspace.map(|keyspace| (keyspace.layout, keyspace.get_type())) {
            Some((Layout::Counter | Layout::Max | Layout::Min, _)) => (45, 0),
            None | Some((_, LatticeType::Tally { .. } | LatticeType::Slots { .. })) => (120, 2),
            Some(_) => (120, 10),
        };
        let (record_count, byte_count) = measure_packed_chunk(chunk).unwrap_or_else(|| {
            let last = (1..).zip(sample_records(chunk)).last();
            (last.map_or(0, |(count, (_, end_offset))| chunk.len() * count / end_offset), chunk.len())
        });
        record_count * (record_cost + if are_keys_new { 120 } else { 0 }) + byte_count * byte_cost
    }

    fn detach_keyspace(&mut self, keyspace_index: u32) -> DetachedKeyspace {
        assert!(self.can_install_in_parallel(keyspace_index), "keyspace {keyspace_index} has observers");
        let stored = &mut self.keyspaces[keyspace_index as usize];
        let mut keyspace = std::mem::replace(stored, Keyspace::new(keyspace_index, stored.definition.clone()));
        let (scans, watches, feeds, decisions, closing_keyspaces) = Default::default();
        DetachedKeyspace {
            triggers: std::mem::take(&mut keyspace.triggers),
            keyspace,
            observers: Observers {
                epoch: self.observers.epoch,
                version: 0,
                scans,
                watches,
                feeds,
                decisions,
                closing_keyspaces,
            },
            hasher: self.keyspaces.get_hasher().clone(),
            changed_ids: Vec::new(),
            other_records: ChunkWriter::default(),
        }
    }

    /// Returns the records that the worker thread has set aside.
    fn attach_keyspace(&mut self, detached: DetachedKeyspace) -> ChunkWriter {
        let keyspace = &mut self.keyspaces[detached.keyspace.index as usize];
        *keyspace = Keyspace { triggers: detached.triggers, ..detached.keyspace };
        keyspace.report_closed_keys(&mut self.observers);
        self.observers.version += detached.observers.version;
        if keyspace.triggers.is_empty() {
            self.observers.watches.defer_table(keyspace.get_table_id());
        }
        for id in detached.changed_ids {
            let key = detached.hasher.hash_name(keyspace.table.get_entry(id).name);
            keyspace.notify_observers(&key, id, &mut self.observers);
        }
        detached.other_records
    }

    /// Does what `install_chunk` does for each chunk of `work`. If a region is `adopted`, the watches of the worker's
    /// keyspace may trigger only in `finish_install`.
    ///
    /// # Panics
    /// Unless `can_install_in_parallel` holds for that keyspace.
    pub fn install_in_parallel(&mut self, work: &ParallelInstall<'_>, adopted: RegionSet) -> Result<(), DecodeError> {
        let mut share = work.worker_share.map(|(index, chunks)| (self.detach_keyspace(index), chunks));
        // An acknowledgement or a proposal can belong to the detached keyspace too.
        let is_deferred = |table| match (table, work.worker_share) {
            (_, None) | (TableId::Dots, _) => false,
            (TableId::Keyspace(index), Some((worker_index, _))) => index == worker_index,
            (TableId::Group(_) | TableId::Proposals, Some(_)) => true,
        };
        let (mut deferred, mut worker_outcome) = (ChunkWriter::default(), Ok(()));
        let outcome = run_with_worker(|scope| {
            scope.spawn(|_| {
                if let Some((detached, chunks)) = &mut share {
                    worker_outcome = detached.install_chunks(chunks, adopted);
                }
                (work.run_shared_work)();
            });
            let install_chunk = |chunk: &&[u8]| self.install_other_tables(chunk, adopted, is_deferred, &mut deferred);
            work.chunks.iter().try_for_each(install_chunk).inspect(|()| (work.run_shared_work)())
        });
        let other_records = share.map(|(detached, _)| self.attach_keyspace(detached));
        outcome.and(worker_outcome)?;
        for mut records in [deferred].into_iter().chain(other_records) {
            records.complete_chunk();
            from_fn(|| records.take_chunk()).try_for_each(|chunk| self.install_chunk(&chunk, adopted))?;
        }
        if adopted.is_empty() {
            self.observers.watches.trigger_deferred_tables();
        }
        Ok(())
    }
}
