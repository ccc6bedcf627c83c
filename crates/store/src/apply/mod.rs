//! Joining committed batches.
//!
//! Joins commute, so records are sorted as they are decoded: inline numbers by keyspace, and all others into one list.
//! That keeps the loops over numbers short and predictable, and gives the rarer cells, which need more levels of
//! prefetching, enough cache misses to overlap.

mod decode;
mod decode_block;
mod dot_runs;
mod preview;

use arrayvec::ArrayVec;
use latchdb_command::{Path, RegionId};
use latchdb_encoding::{Reader, decode_zigzag};
use latchdb_lattice::Update;

pub use self::decode::Scratch;
use self::decode::{CellRecord, CellRecords};
use crate::codec::DecodeError;
use crate::codec::number_block::BlockReader;
use crate::codec::payload::{Change, UpdateBatch};
use crate::codec::sections::iter_sections;
use crate::deduplication::writers::compute_fingerprint;
use crate::keyspace::{Access, Layout, Target};
use crate::table::PrefetchQueue;
use crate::{GROUP_LENGTH, Store};

/// How much of a payload is prefetched. The processor's own prefetcher takes over from there.
const PAYLOAD_PREFETCH_BYTES: usize = 512;
/// The number of payloads whose page walks overlap.
const PAYLOAD_PREFETCH_COUNT: usize = 16;
/// A cache miss that nothing prefetched takes about as long as this many prefetches.
const PREFETCHES_PER_MISS: u64 = 8;

#[cold]
fn reject_payload() -> DecodeError {
    DecodeError::new("batch payload is corrupt or names an unknown keyspace")
}

fn get_access<'a>(record: &CellRecord<'a>) -> Access<'a> {
    let root_access = match record.change {
        Change::Update(Update::Add { member }) => Access::Member(member),
        Change::Update(Update::Tally { event_hash, .. }) => Access::Event(event_hash),
        Change::Update(_) | Change::Join { .. } => Access::Content,
        Change::Seal { .. }
        | Change::Proposal(_)
        | Change::FeedAck { .. }
        | Change::Mark { .. }
        | Change::Registration(_) => Access::Summary,
    };
    record.path.iter().next().map_or(root_access, Access::MemberUpdate)
}

impl Store {
    /// Joins `batches` into the state, prefetching across all of them. Updates to retired keyspaces are skipped.
    /// Increments are not idempotent, so each batch must be applied once, as a whole or section by section.
    ///
    /// A committed update is joined even if its key is closed here: its origin accepted it before learning of that.
    pub fn join_batches(&mut self, batches: &[UpdateBatch<'_>]) -> Result<(), DecodeError> {
        let sections = Vec::from_iter(iter_sections(batches));
        if sections.is_empty() {
            return Ok(());
        }
        self.run_with_scratch(|store, scratch| store.join_in_groups(&sections, scratch))
    }

    /// An error discards the buffers, because records may be left in them.
    pub(crate) fn run_with_scratch(
        &mut self,
        join_input: impl FnOnce(&mut Store, &mut Scratch) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let mut scratch = self.scratch.take().unwrap_or_default();
        scratch.names.reset();
        scratch.names.begin_group();
        join_input(self, &mut scratch)?;
        self.scratch = Some(scratch);
        Ok(())
    }

    fn join_in_groups(&mut self, batches: &[UpdateBatch<'_>], scratch: &mut Scratch) -> Result<(), DecodeError> {
        if !self.inactive_groups.is_empty() {
            batches.iter().try_for_each(|batch| self.apply_marks(batch)).ok_or_else(reject_payload)?;
        }
        let mut cell_records = CellRecords::new();
        scratch.add_number_lists(&self.keyspaces);
        let (mut queue, mut block) = (PrefetchQueue::default(), BlockReader::default());
        for (index, batch) in batches.iter().enumerate() {
            // Payloads were written by other threads, so they are not in this core's cache.
            if index.is_multiple_of(PAYLOAD_PREFETCH_COUNT) {
                for UpdateBatch { payload, .. } in batches[index..].iter().take(PAYLOAD_PREFETCH_COUNT) {
                    queue.push_range(payload[..payload.len().min(PAYLOAD_PREFETCH_BYTES)].as_ptr_range());
                }
                queue.issue_prefetches();
            }
            if usize::from(batch.region.0) >= RegionId::LIMIT {
                let message = format!("batch has region {}: expected 0..{}", batch.region.0, RegionId::LIMIT);
                return Err(DecodeError::new(message));
            }
            let mut reader = Reader::new(block.open_section(batch.payload).ok_or_else(reject_payload)?);
            scratch.dots.begin_run(batch, None);
            scratch.names.reset();
            loop {
                scratch.decode_block(&mut block, batch, &mut cell_records).ok_or_else(reject_payload)?;
                if !block.has_records() && !cell_records.is_full() {
                    scratch.decode_records(&mut reader, batch, &mut cell_records).ok_or_else(reject_payload)?;
                    if reader.is_empty() && !cell_records.is_full() {
                        break;
                    }
                }
                self.join_numbers(&mut cell_records, scratch)?;
                if cell_records.is_full() {
                    self.join_cell_records(&mut cell_records, scratch)?;
                }
            }
        }
        self.join_numbers(&mut cell_records, scratch)?;
        self.join_cell_records(&mut cell_records, scratch)?;
        scratch.dots.flush_runs(&mut self.writers).ok_or_else(reject_payload)
    }

    /// Joins the pending numbers, and neutralizes the duplicates among all pending increments.
    #[inline(never)]
    fn join_numbers(&mut self, cell_records: &mut CellRecords<'_>, scratch: &mut Scratch) -> Result<(), DecodeError> {
        let Scratch { names, dots, number_lists, active_indexes, number_count, .. } = scratch;
        let mut targets = ArrayVec::<Target<'_>, GROUP_LENGTH>::new();
        for &index in &*active_indexes {
            for record in &number_lists[index as usize].records {
                targets.push(self.keyspaces.locate_name(index, names.get_name(record.name)));
            }
        }
        self.keyspaces.find_candidates(&mut targets);
        let has_duplicates = dots.finish_group(&mut self.writers).ok_or_else(reject_payload)?;
        if has_duplicates {
            for record in cell_records.iter_mut().filter(|record| dots.is_duplicate(record.dot_index)) {
                if let Change::Update(Update::Increment { amount, .. }) = &mut record.change {
                    *amount = 0;
                }
            }
        }
        let mut remaining_targets = targets.as_slice();
        for index in active_indexes.drain(..) {
            let (keyspace, records) = (&mut self.keyspaces[index as usize], &mut number_lists[index as usize].records);
            let targets = remaining_targets.split_off(..records.len()).expect("each record has a target");
            if let (Layout::Counter, Some(own_region)) = (keyspace.layout, self.writers.own_region) {
                for (record, target) in records.iter().zip(targets).filter(|pair| pair.0.column == own_region.0) {
                    dots.set_fingerprint(record.dot_index, compute_fingerprint(target, Path::ROOT, record.operand));
                }
            }
            match keyspace.layout {
                _ if keyspace.is_retired() => self.retired_record_count += records.len(),
                Layout::Counter => {
                    if has_duplicates {
                        records
                            .iter_mut()
                            .filter(|record| dots.is_duplicate(record.dot_index))
                            .for_each(|record| record.operand = 0);
                    }
                    keyspace.join_increments(
                        targets,
                        records.iter().map(|record| (record.column, record.operand)),
                        &mut self.observers,
                    );
                }
                _ => keyspace.join_extrema(
                    targets,
                    records.iter().map(|record| decode_zigzag(record.operand)),
                    &mut self.observers,
                ),
            }
            records.clear();
        }
        drop(targets);
        self.applied_update_count += std::mem::take(number_count) as u64;
        names.begin_group();
        Ok(())
    }

    /// Call `join_numbers` first, which deduplicates the increments among `records`.
    #[inline(never)]
    fn join_cell_records(&mut self, records: &mut CellRecords<'_>, scratch: &mut Scratch) -> Result<(), DecodeError> {
        let (mut targets, mut name_start) = (ArrayVec::<Target<'_>, GROUP_LENGTH>::new(), 0);
        targets.extend(records.iter().map(|record| {
            let name_range = std::mem::replace(&mut name_start, record.name_end as usize)..record.name_end as usize;
            self.keyspaces.locate_name(record.keyspace_index, &scratch.cell_names[name_range])
        }));
        self.keyspaces.prefetch_targets(&mut targets, |index| get_access(&records[index]));
        let observers = &mut self.observers;
        // The previous group predicts how many triggers this one fires.
        if observers.feeds.take_firing_count() * PREFETCHES_PER_MISS >= targets.len() as u64 {
            let mut queue = PrefetchQueue::default();
            for run in targets.chunk_by(|left, right| left.keyspace_index == right.keyspace_index) {
                self.keyspaces[run[0].keyspace_index as usize].queue_event_addresses(run, observers, &mut queue);
            }
            queue.issue_prefetches();
        }
        for (record, target) in records.iter().zip(&targets) {
            let keyspace = &mut self.keyspaces[target.keyspace_index as usize];
            if let Change::Update(Update::Increment { amount, .. }) = record.change {
                scratch.dots.set_fingerprint(record.dot_index, compute_fingerprint(target, record.path, amount));
            }
            let outcome = match record.change {
                _ if keyspace.is_retired() => {
                    self.retired_record_count += 1;
                    continue;
                }
                Change::Update(ref update) => keyspace.join_cell_update(target, record.path, update, observers),
                Change::Seal { timestamp } => keyspace.join_seal(target, timestamp, observers),
                Change::FeedAck { group_index } => (observers.feeds.find_feed(group_index))
                    .is_some_and(|feed| feed.keyspace_index == target.keyspace_index as usize)
                    .then(|| keyspace.acknowledge_event(group_index, target.key, observers)),
                Change::Join { payload } => keyspace.join_encoded_cell(target, payload, observers),
                Change::Proposal(proposal) => keyspace.join_proposal(target.key, proposal, observers),
                Change::Mark { .. } | Change::Registration(_) => continue,
            };
            if outcome.is_none() {
                let name = &keyspace.definition.name;
                return Err(DecodeError::new(format!("batch has an update that is not valid for keyspace {name:?}")));
            }
        }
        drop(targets);
        self.applied_update_count += records.len() as u64;
        records.clear();
        scratch.cell_names.clear();
        Ok(())
    }
}
