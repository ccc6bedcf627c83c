//! The deduplication of increments, one run of consecutive dots at a time.

use std::ops::Range;

use latchdb_command::{Dot, RegionId};
use latchdb_lattice::DotSet;

use crate::store::get_dots_mut;
use crate::table::PrefetchQueue;

/// Increments of one region and writer with consecutive sequence numbers and consecutive indexes.
#[derive(Clone, Copy)]
struct DotRun {
    region: RegionId,
    /// `None` if no dot precedes in the payload, or if the sequence numbers are exhausted. The run must then be empty.
    first_dot: Option<Dot>,
    first_index: u32,
}

/// The dots of decoded increments that are not in the dot tables yet. Increments are indexed in the order of decoding.
#[derive(Default)]
pub struct PendingDots {
    /// Each run ends where the next one starts, and the last at `next_index`.
    runs: Vec<DotRun>,
    next_index: u32,
    /// The indexes that the last `insert_dots` found to be duplicates, as ascending ranges.
    duplicates: Vec<Range<u32>>,
}

impl PendingDots {
    /// Call it only while no increment is pending.
    pub fn reset(&mut self) {
        self.runs.clear();
        self.next_index = 0;
    }

    /// Sets the dot of the next increment. Call it with `None` at the start of each payload.
    #[inline]
    pub fn begin_run(&mut self, region: RegionId, first_dot: Option<Dot>) {
        self.runs.pop_if(|run| run.first_index == self.next_index);
        self.runs.push(DotRun { region, first_dot, first_index: self.next_index });
    }

    /// With `is_increment`, extends the current run by one increment and returns the index of that increment.
    #[inline(always)]
    pub fn extend_run(&mut self, is_increment: bool) -> u32 {
        let index = self.next_index;
        self.next_index += u32::from(is_increment);
        index
    }

    /// Starts loading what `insert_dots` reads. `tables` is indexed by region.
    pub fn prefetch_writers(&self, tables: &[DotSet]) {
        let mut queue = PrefetchQueue::default();
        for run in &self.runs {
            if let (Some(table), Some(dot)) = (tables.get(usize::from(run.region.0)), run.first_dot) {
                queue.push_range(table.get_search_range(dot.writer_id.0));
            }
        }
        queue.issue_prefetches();
    }

    /// Moves the pending dots to `tables`, and returns whether any was a duplicate. The current run continues.
    ///
    /// Returns `None` if an increment has no valid dot.
    pub fn insert_dots(&mut self, tables: &mut Vec<DotSet>) -> Option<bool> {
        self.duplicates.clear();
        for run_index in 0..self.runs.len() {
            let DotRun { region, first_dot, first_index } = self.runs[run_index];
            let end_index = self.runs.get(run_index + 1).map_or(self.next_index, |next| next.first_index);
            if end_index == first_index {
                continue;
            }
            let Dot { writer_id, sequence: first_sequence } = first_dot?;
            let last_sequence = first_sequence.checked_add((end_index - first_index - 1).into())?;
            let get_index = |sequence: u64| first_index + (sequence - first_sequence) as u32;
            let mut add_duplicates = |range: Range<u32>| self.duplicates.extend((!range.is_empty()).then_some(range));
            // The gaps between the new parts of the run are its duplicates.
            let mut gap_start = first_index;
            get_dots_mut(tables, region).insert_run(writer_id.0, first_sequence..=last_sequence, |new_sequences| {
                add_duplicates(gap_start..get_index(*new_sequences.start()));
                gap_start = get_index(*new_sequences.end()) + 1;
            });
            add_duplicates(gap_start..end_index);
            let next_dot = last_sequence.checked_add(1).map(|sequence| Dot { writer_id, sequence });
            self.runs[run_index] = DotRun { region, first_dot: next_dot, first_index: end_index };
        }
        self.runs.drain(..self.runs.len().saturating_sub(1));
        Some(!self.duplicates.is_empty())
    }

    /// Returns whether the last `insert_dots` found the increment at `index` to be a duplicate.
    pub fn is_duplicate(&self, index: u32) -> bool {
        let position = self.duplicates.partition_point(|range| range.end <= index);
        self.duplicates.get(position).is_some_and(|range| range.start <= index)
    }
}
