//! Joining committed deltas: decode a group of records, prefetch their keys, deduplicate their dots, then join.

use arrayvec::ArrayVec;
use latchdb_command::{Dot, RegionId};
use latchdb_lattice::{DotSet, Update};

use crate::codec::DecodeError;
use crate::codec::delta::{Change, Delta, DeltaReader, DeltaRecord};
use crate::codec::name::NameDecoder;
use crate::keyspace::Target;
use crate::store::get_dots_mut;
use crate::table::PrefetchQueue;
use crate::{GROUP_LENGTH, Store};

/// Increments of one region and writer with consecutive sequence numbers.
struct DotRun {
    region: RegionId,
    first: Dot,
    length: u64,
    /// The index of the first increment's record.
    record_index: usize,
}

/// Decoded records that have not been joined.
#[derive(Default)]
struct Group<'a> {
    records: ArrayVec<DeltaRecord<'a>, GROUP_LENGTH>,
    /// The dots of the increments in `records`, in the same order.
    runs: ArrayVec<DotRun, GROUP_LENGTH>,
}

impl Group<'_> {
    /// Call it before pushing the increment's record.
    #[inline(always)]
    fn push_dot(&mut self, region: RegionId, dot: Dot) {
        match self.runs.last_mut() {
            Some(run)
                if (run.region, run.first.writer_id) == (region, dot.writer_id)
                    && run.first.sequence.checked_add(run.length) == Some(dot.sequence) =>
            {
                run.length += 1;
            }
            _ => self.runs.push(DotRun { region, first: dot, length: 1, record_index: self.records.len() }),
        }
    }

    /// Inserts the dots, and sets the amount of each increment whose dot was already present to 0.
    fn deduplicate_increments(&mut self, dots: &mut Vec<DotSet>) {
        let mut new_ranges = Vec::new();
        for &DotRun { region, first, length, record_index } in &self.runs {
            let (sequences, mut is_all_new) = (first.sequence..=first.sequence + (length - 1), false);
            new_ranges.clear();
            get_dots_mut(dots, region).insert_run(first.writer_id.0, sequences.clone(), |range| {
                if range == sequences { is_all_new = true } else { new_ranges.push(range) }
            });
            if is_all_new {
                continue;
            }
            let amounts = self.records[record_index..].iter_mut().filter_map(|record| match &mut record.change {
                Change::Update(Update::Increment { amount, .. }) => Some(amount),
                _ => None,
            });
            for (sequence, amount) in sequences.zip(amounts) {
                if !new_ranges.iter().any(|range| range.contains(&sequence)) {
                    *amount = 0;
                }
            }
        }
    }
}

impl Store {
    /// Joins `deltas` into the state, prefetching across all of them. Updates to retired keyspaces are skipped.
    ///
    /// A committed update is joined even if its key is closed here: its origin accepted it before learning of that.
    pub fn apply_deltas(&mut self, deltas: &[Delta<'_>]) -> Result<(), DecodeError> {
        if deltas.iter().all(|delta| delta.payload.is_empty()) {
            return Ok(());
        }
        let (mut names, mut group) = (NameDecoder::new(), Group::default());
        let mut queue = PrefetchQueue::default();
        for (index, delta) in deltas.iter().enumerate() {
            // Payloads were written by other threads, so they are not in this core's cache.
            if let Some(next_delta) = deltas.get(index + 1) {
                queue.push_range(next_delta.payload[..next_delta.payload.len().min(512)].as_ptr_range());
                queue.issue_prefetches();
            }
            if usize::from(delta.region.0) >= RegionId::LIMIT {
                return Err(DecodeError::new(format!(
                    "delta has region {}: expected 0..{}",
                    delta.region.0,
                    RegionId::LIMIT
                )));
            }
            let mut reader = DeltaReader::new(delta);
            names.reset();
            while !reader.is_empty() {
                if group.records.is_full() || !names.has_capacity() {
                    self.join_group(&mut group, &names)?;
                    names.begin_group();
                }
                let record = reader
                    .read_record(&mut names)
                    .filter(|record| (record.keyspace_index as usize) < self.keyspaces.len())
                    .ok_or_else(|| DecodeError::new("delta payload is corrupt or names an unknown keyspace"))?;
                if let (Change::Update(Update::Increment { .. }), Some(dot)) = (record.change, reader.get_dot()) {
                    group.push_dot(delta.region, dot);
                }
                group.records.push(record);
            }
        }
        self.join_group(&mut group, &names)
    }

    /// Joins and empties `group`.
    #[inline(never)]
    fn join_group(&mut self, group: &mut Group<'_>, names: &NameDecoder) -> Result<(), DecodeError> {
        let mut targets = ArrayVec::<Target<'_>, GROUP_LENGTH>::new();
        for record in &group.records {
            targets.push(self.keyspaces.locate_name(record.keyspace_index, names.get_name(record.name)));
        }
        group.deduplicate_increments(&mut self.dots);
        self.keyspaces.prefetch_targets(&mut targets, |index| Some(group.records[index].path));
        let (keyspaces, observers) = (&mut *self.keyspaces, &mut self.observers);
        let scan_epoch = observers.scans.get_newest_start();
        for (record, target) in group.records.iter().zip(&targets) {
            let keyspace = &mut keyspaces[target.keyspace_index as usize];
            let outcome = match record.change {
                _ if keyspace.is_retired() => continue,
                Change::Update(ref update)
                    if record.path.is_root() && keyspace.join_in_place(target, update, scan_epoch, observers) =>
                {
                    continue;
                }
                Change::Update(ref update) => keyspace.join_update(target, record.path, update, observers),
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
        self.applied_update_count += group.records.len() as u64;
        group.records.clear();
        group.runs.clear();
        Ok(())
    }
}
