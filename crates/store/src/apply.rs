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
}

/// Decoded records that have not been joined.
#[derive(Default)]
struct Group<'a> {
    records: ArrayVec<DeltaRecord<'a>, GROUP_LENGTH>,
    /// The dots of the increments in `records`, in the same order.
    runs: ArrayVec<DotRun, GROUP_LENGTH>,
}

impl Group<'_> {
    #[inline(always)]
    fn push_dot(&mut self, region: RegionId, dot: Dot) {
        match self.runs.last_mut() {
            Some(run)
                if (run.region, run.first.writer_id) == (region, dot.writer_id)
                    && run.first.sequence.checked_add(run.length) == Some(dot.sequence) =>
            {
                run.length += 1;
            }
            _ => self.runs.push(DotRun { region, first: dot, length: 1 }),
        }
    }

    /// Inserts the dots. Returns, for each increment in order, whether its dot was absent.
    fn insert_dots(&self, dots: &mut Vec<DotSet>) -> [bool; GROUP_LENGTH] {
        let mut is_new = [false; GROUP_LENGTH];
        let mut run_offset = 0;
        for &DotRun { region, first, length } in &self.runs {
            let get_offset = |sequence: &u64| run_offset + (sequence - first.sequence) as usize;
            get_dots_mut(dots, region).insert_run(
                first.writer_id.0,
                first.sequence..=first.sequence + (length - 1),
                |new| {
                    is_new[get_offset(new.start())..=get_offset(new.end())].fill(true);
                },
            );
            run_offset += length as usize;
        }
        is_new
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
        let mut are_dots_new = group.insert_dots(&mut self.dots).into_iter();
        self.keyspaces.prefetch_targets(&mut targets, |index| Some(group.records[index].path));
        for (record, target) in group.records.iter().zip(&targets) {
            let keyspace = &mut self.keyspaces[target.keyspace_index as usize];
            let is_increment = matches!(record.change, Change::Update(Update::Increment { .. }));
            if is_increment && are_dots_new.next() == Some(false) || keyspace.is_retired() {
                continue;
            }
            let observers = &mut self.observers;
            let outcome = match record.change {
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
