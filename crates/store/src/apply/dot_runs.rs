//! The dots of the increments that one call of `join_batches` decodes, as runs of consecutive sequences.

use std::ops::Range;

use latchdb_command::{RegionId, Timestamp, WriterId};

use crate::codec::payload::{LoggedDot, Registration, UpdateBatch};
use crate::deduplication::writers::{Run, Writers};
use crate::table::PrefetchQueue;

/// Increments of one payload and writer with consecutive sequences and consecutive indexes.
#[derive(Clone, Copy)]
struct DotRun {
    region: RegionId,
    timestamp: Timestamp,
    /// `None` if no dot precedes in the payload. The run must then be empty.
    first_dot: Option<LoggedDot>,
    first_index: u32,
}

impl DotRun {
    fn is_legacy(&self) -> bool {
        self.first_dot.is_some_and(|first| first.is_legacy)
    }

    /// Returns the dots of the increments at `indexes`, which is not empty, or `None` if they have no valid dots.
    fn get_dots(&self, indexes: &Range<u32>) -> Option<(WriterId, Run)> {
        let dot = self.first_dot?.dot;
        let get_sequence = |index: u32| dot.sequence.checked_add((index - self.first_index).into());
        Some((dot.writer_id, Run { first: get_sequence(indexes.start)?, last: get_sequence(indexes.end - 1)? }))
    }
}

/// Increments are indexed in the order of decoding.
#[derive(Default)]
pub struct DotRuns {
    /// Each run ends where the next one starts, and the last at `next_index`.
    runs: Vec<DotRun>,
    next_index: u32,
    registrations: Vec<(RegionId, Timestamp, Registration)>,
    /// By index. Only those of the store's own region are valid.
    fingerprints: Vec<u64>,
    has_legacy_run: bool,
    /// The index of the first increment that `finish_group` has not seen.
    group_start: u32,
    /// The indexes that the last `finish_group` found to be duplicates, as ascending ranges.
    duplicates: Vec<Range<u32>>,
}

/// Yields each of `runs` that has increments among `indexes`, with the indexes of those.
fn iter_runs(runs: &[DotRun], indexes: Range<u32>) -> impl Iterator<Item = (&DotRun, Range<u32>)> {
    let end_indexes = runs.iter().skip(1).map(|next| next.first_index).chain([indexes.end]);
    (runs.iter().zip(end_indexes))
        .map(move |(run, end_index)| (run, run.first_index.max(indexes.start)..end_index))
        .filter(|(_, indexes)| !indexes.is_empty())
}

impl DotRuns {
    /// Sets the dot of the next increment. Call it with `None` at the start of each payload.
    #[inline]
    pub fn begin_run(&mut self, batch: &UpdateBatch<'_>, first_dot: Option<LoggedDot>) {
        let run = DotRun { region: batch.region, timestamp: batch.timestamp, first_dot, first_index: self.next_index };
        self.has_legacy_run |= run.is_legacy();
        self.runs.pop_if(|last| last.first_index == run.first_index);
        self.runs.push(run);
    }

    /// With `is_increment`, extends the current run by one increment and returns the index of that increment.
    #[inline(always)]
    pub fn extend_run(&mut self, is_increment: bool) -> u32 {
        let index = self.next_index;
        self.next_index += u32::from(is_increment);
        index
    }

    pub fn add_registration(&mut self, batch: &UpdateBatch<'_>, registration: Registration) {
        self.registrations.push((batch.region, batch.timestamp, registration));
    }

    /// Call it before joining the increments that were decoded since the last call. Returns whether any is a duplicate,
    /// which it can be only in storage version 1 or in a preview, or `None` if such an increment has no valid dot.
    pub fn finish_group(&mut self, writers: &mut Writers) -> Option<bool> {
        self.fingerprints.resize(self.fingerprints.len().max(self.next_index as usize), 0);
        let indexes = std::mem::replace(&mut self.group_start, self.next_index)..self.next_index;
        if self.has_legacy_run || writers.is_preview() { self.find_duplicates(writers, indexes) } else { Some(false) }
    }

    #[cold]
    fn find_duplicates(&mut self, writers: &mut Writers, indexes: Range<u32>) -> Option<bool> {
        self.duplicates.clear();
        for (run, indexes) in iter_runs(&self.runs, indexes) {
            let (writer_id, Run { first, last }) = run.get_dots(&indexes)?;
            let dots = match run.is_legacy() {
                true => Some(&mut writers.legacy_dots[usize::from(run.region.0)]),
                false => writers.load_previewed_dots(run.region, writer_id, Run { first, last }),
            };
            let Some(dots) = dots else { continue };
            let get_index = |sequence: u64| indexes.start + (sequence - first) as u32;
            let mut add_duplicates = |range: Range<u32>| self.duplicates.extend((!range.is_empty()).then_some(range));
            // The gaps between the new parts of the run are its duplicates.
            let mut gap_start = indexes.start;
            dots.insert_run(writer_id.0, first..=last, |new_sequences| {
                add_duplicates(gap_start..get_index(*new_sequences.start()));
                gap_start = get_index(*new_sequences.end()) + 1;
            });
            add_duplicates(gap_start..indexes.end);
        }
        Some(!self.duplicates.is_empty())
    }

    /// Returns whether the last `finish_group` found the increment at `index` to be a duplicate.
    pub fn is_duplicate(&self, index: u32) -> bool {
        let position = self.duplicates.partition_point(|range| range.end <= index);
        self.duplicates.get(position).is_some_and(|range| range.start <= index)
    }

    /// `finish_group` must have seen the increment at `index`.
    #[inline(always)]
    pub fn set_fingerprint(&mut self, index: u32, fingerprint: u64) {
        self.fingerprints[index as usize] = fingerprint;
    }

    /// Moves everything to the writer tables, or returns `None` if an increment has no valid dot.
    pub fn flush_runs(&mut self, writers: &mut Writers) -> Option<()> {
        for (region, timestamp, registration) in self.registrations.drain(..) {
            writers.modify_table(region, |table, _| table.register_writer(registration, timestamp));
        }
        // The lookups of this short loop overlap their cache misses.
        let mut queue = PrefetchQueue::default();
        for (run, indexes) in iter_runs(&self.runs, 0..self.next_index) {
            if let Some(writer) = writers.tables[usize::from(run.region.0)].find_writer(run.first_dot?.dot.writer_id)
                && writers.own_region == Some(run.region)
            {
                queue.push_range(writer.window.predict_fingerprint_range(indexes.len()));
            }
        }
        queue.issue_prefetches();
        for (run, indexes) in iter_runs(&self.runs, 0..self.next_index).filter(|(run, _)| !run.is_legacy()) {
            let (writer_id, sequences) = run.get_dots(&indexes)?;
            let fingerprint_count = if writers.own_region == Some(run.region) { indexes.len() } else { 0 };
            let fingerprints = &self.fingerprints[indexes.start as usize..][..fingerprint_count];
            writers.modify_table(run.region, |table, other_regions| {
                table.record_run(writer_id, run.timestamp, sequences, fingerprints, other_regions)
            });
        }
        self.runs.clear();
        (self.next_index, self.group_start, self.has_legacy_run) = (0, 0, false);
        Some(())
    }
}
