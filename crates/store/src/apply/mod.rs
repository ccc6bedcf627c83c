//! Joining committed deltas.
//!
//! Joins commute, so records are sorted by kind as they are decoded, and each kind is joined in groups of its own. That
//! keeps the loops over numbers short and predictable, and gives the rarer cells, which need more levels of
//! prefetching, enough cache misses to overlap.

mod dots;

use arrayvec::ArrayVec;
use latchdb_command::RegionId;
use latchdb_lattice::Update;

use self::dots::PendingDots;
use crate::codec::DecodeError;
use crate::codec::delta::{Change, Delta, DeltaReader, DeltaRecord};
use crate::codec::name::{NameDecoder, NameSpan};
use crate::keyspace::{Access, Layout, Target};
use crate::table::prefetch_range;
use crate::{GROUP_LENGTH, Store};

/// How much of a payload is prefetched. The processor's own prefetcher takes over from there.
const PAYLOAD_PREFETCH_BYTES: usize = 512;

/// An increment of an inline counter.
struct Increment {
    keyspace_index: u32,
    name: NameSpan,
    amount: u64,
    /// The result of `PendingDots::push_dot`.
    dot_index: u32,
    column: u8,
}

/// An update to an inline `max` or `min`.
struct Extremum {
    keyspace_index: u32,
    name: NameSpan,
    number: i64,
}

/// Any other record.
struct CellRecord<'a> {
    /// Its name is in `Scratch::cell_names` instead.
    record: DeltaRecord<'a>,
    name_end: u32,
    /// Meaningful only for an increment.
    dot_index: u32,
}

/// The buffers that `apply_deltas` and `install_chunk` reuse. They hold nothing between calls.
#[derive(Default)]
pub struct Scratch {
    pub names: NameDecoder,
    /// The names of the pending cell records, back to back. They outlive the groups of `names`.
    cell_names: Vec<u8>,
    dots: PendingDots,
}

/// Decoded records that have not been joined.
struct Pending<'a> {
    increments: ArrayVec<Increment, GROUP_LENGTH>,
    extrema: ArrayVec<Extremum, GROUP_LENGTH>,
    cell_records: ArrayVec<CellRecord<'a>, GROUP_LENGTH>,
}

#[cold]
fn reject_payload() -> DecodeError {
    DecodeError::new("delta payload is corrupt or names an unknown keyspace")
}

fn get_access<'a>(record: &DeltaRecord<'a>) -> Access<'a> {
    let root_access = match record.change {
        Change::Update(Update::Add { member }) => Access::Member(member),
        Change::Update(_) => Access::Content,
        Change::Seal { .. } | Change::FeedAck { .. } => Access::Summary,
    };
    Access::from_path(record.path, root_access)
}

impl Store {
    /// Joins `deltas` into the state, prefetching across all of them. Updates to retired keyspaces are skipped.
    ///
    /// A committed update is joined even if its key is closed here: its origin accepted it before learning of that.
    pub fn apply_deltas(&mut self, deltas: &[Delta<'_>]) -> Result<(), DecodeError> {
        if deltas.iter().all(|delta| delta.payload.is_empty()) {
            return Ok(());
        }
        self.run_with_scratch(|store, scratch| store.join_deltas(deltas, scratch))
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

    fn join_deltas(&mut self, deltas: &[Delta<'_>], scratch: &mut Scratch) -> Result<(), DecodeError> {
        let mut pending =
            Pending { increments: ArrayVec::new(), extrema: ArrayVec::new(), cell_records: ArrayVec::new() };
        scratch.dots.restart_indexes();
        for (index, delta) in deltas.iter().enumerate() {
            // Payloads were written by other threads, so they are not in this core's cache.
            if let Some(Delta { payload, .. }) = deltas.get(index + 1) {
                prefetch_range(payload[..payload.len().min(PAYLOAD_PREFETCH_BYTES)].as_ptr_range());
            }
            if usize::from(delta.region.0) >= RegionId::LIMIT {
                let message = format!("delta has region {}: expected 0..{}", delta.region.0, RegionId::LIMIT);
                return Err(DecodeError::new(message));
            }
            let mut reader = DeltaReader::new(delta);
            scratch.names.reset();
            loop {
                self.decode_records(&mut reader, &mut pending, scratch).ok_or_else(reject_payload)?;
                if reader.is_empty() {
                    break;
                }
                self.join_numbers(&mut pending, scratch);
                if pending.cell_records.len() >= GROUP_LENGTH / 2 {
                    self.join_cell_records(&mut pending, scratch)?;
                }
            }
        }
        self.join_numbers(&mut pending, scratch);
        self.join_cell_records(&mut pending, scratch)
    }

    /// Moves records from `reader` to `pending` until either runs out. Returns `None` if a record is corrupt.
    #[inline(never)]
    fn decode_records<'a>(
        &mut self,
        reader: &mut DeltaReader<'a>,
        pending: &mut Pending<'a>,
        scratch: &mut Scratch,
    ) -> Option<()> {
        let used_length = (pending.increments.len() + pending.extrema.len()).max(pending.cell_records.len());
        // A copy stays in registers.
        let (mut local_reader, keyspaces, mut record_count) = (reader.clone(), &*self.keyspaces, 0);
        while record_count < GROUP_LENGTH - used_length && !local_reader.is_empty() && scratch.names.has_capacity() {
            record_count += 1;
            let record = local_reader.read_record(&mut scratch.names)?;
            let DeltaRecord { keyspace_index, name, path, change } = record;
            let keyspace = keyspaces.get(keyspace_index as usize)?;
            let inline_layout = if path.is_root() && !keyspace.is_retired() { keyspace.layout } else { Layout::Cell };
            let mut dot_index = 0;
            match change {
                Change::Update(Update::Increment { column, amount }) => {
                    dot_index = scratch.dots.push_dot(RegionId(column), local_reader.get_dot()?);
                    if inline_layout == Layout::Counter {
                        pending.increments.push(Increment { keyspace_index, name, amount, dot_index, column });
                        continue;
                    }
                }
                Change::Update(Update::Max(number)) if inline_layout == Layout::Max => {
                    pending.extrema.push(Extremum { keyspace_index, name, number });
                    continue;
                }
                Change::Update(Update::Min(number)) if inline_layout == Layout::Min => {
                    pending.extrema.push(Extremum { keyspace_index, name, number });
                    continue;
                }
                _ => {}
            }
            if !keyspace.is_retired() {
                scratch.cell_names.extend_from_slice(scratch.names.get_name(name));
                pending.cell_records.push(CellRecord { record, name_end: scratch.cell_names.len() as u32, dot_index });
            }
        }
        *reader = local_reader;
        self.applied_update_count += record_count as u64;
        Some(())
    }

    /// Joins the pending increments and extrema, and the dots of all pending records.
    #[inline(never)]
    fn join_numbers(&mut self, pending: &mut Pending<'_>, scratch: &mut Scratch) {
        let Scratch { names, dots, .. } = scratch;
        dots.prefetch_writers(&self.dots);
        let mut targets = ArrayVec::<Target<'_>, GROUP_LENGTH>::new();
        for record in &pending.increments {
            targets.push(self.keyspaces.locate_name(record.keyspace_index, names.get_name(record.name)));
        }
        for record in &pending.extrema {
            targets.push(self.keyspaces.locate_name(record.keyspace_index, names.get_name(record.name)));
        }
        self.keyspaces.find_candidates(&mut targets);
        if let Some(duplicates) = dots.insert_dots(&mut self.dots) {
            let amounts = pending.increments.iter_mut().map(|record| (record.dot_index, &mut record.amount));
            let cell_amounts = pending.cell_records.iter_mut().filter_map(|cell| match &mut cell.record.change {
                Change::Update(Update::Increment { amount, .. }) => Some((cell.dot_index, amount)),
                _ => None,
            });
            amounts
                .chain(cell_amounts)
                .filter(|(index, _)| duplicates.contains(*index))
                .for_each(|(_, amount)| *amount = 0);
        }
        let (keyspaces, observers) = (&mut *self.keyspaces, &mut self.observers);
        let (increment_targets, extremum_targets) = targets.split_at(pending.increments.len());
        for (record, target) in pending.increments.iter().zip(increment_targets) {
            keyspaces[target.keyspace_index as usize].join_increment(target, record.column, record.amount, observers);
        }
        for (record, target) in pending.extrema.iter().zip(extremum_targets) {
            keyspaces[target.keyspace_index as usize].join_extremum(target, record.number, observers);
        }
        drop(targets);
        pending.increments.clear();
        pending.extrema.clear();
        names.begin_group();
    }

    /// Call `join_numbers` first, which deduplicates the increments among the records.
    #[inline(never)]
    fn join_cell_records(&mut self, pending: &mut Pending<'_>, scratch: &mut Scratch) -> Result<(), DecodeError> {
        let (mut targets, mut name_start) = (ArrayVec::<Target<'_>, GROUP_LENGTH>::new(), 0);
        targets.extend(pending.cell_records.iter().map(|CellRecord { record, name_end, .. }| {
            let name_range = std::mem::replace(&mut name_start, *name_end as usize)..*name_end as usize;
            self.keyspaces.locate_name(record.keyspace_index, &scratch.cell_names[name_range])
        }));
        self.keyspaces.prefetch_targets(&mut targets, |index| get_access(&pending.cell_records[index].record));
        let observers = &mut self.observers;
        for (CellRecord { record, .. }, target) in pending.cell_records.iter().zip(&targets) {
            let keyspace = &mut self.keyspaces[target.keyspace_index as usize];
            let outcome = match record.change {
                Change::Update(ref update) => keyspace.join_cell_update(target, record.path, update, observers),
                Change::Seal { timestamp } => keyspace.join_seal(target, timestamp, observers),
                Change::FeedAck { group_index } => (observers.feeds.get(group_index as usize))
                    .is_some_and(|feed| feed.get_keyspace_index() == target.keyspace_index as usize)
                    .then(|| observers.acknowledge_event(group_index, target.key)),
            };
            if outcome.is_none() {
                let name = &keyspace.definition.name;
                return Err(DecodeError::new(format!("delta has an update that is not valid for keyspace {name:?}")));
            }
        }
        drop(targets);
        pending.cell_records.clear();
        scratch.cell_names.clear();
        Ok(())
    }
}
