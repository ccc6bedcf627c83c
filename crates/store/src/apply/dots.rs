//! The deduplication of increments, one run of consecutive dots at a time.

use std::ops::Range;

use latchdb_command::{Dot, RegionId};
use latchdb_lattice::DotSet;

use crate::store::get_dots_mut;
use crate::table::prefetch_range;

/// Increments of one region and writer with consecutive sequence numbers and consecutive indexes.
struct DotRun {
    region: RegionId,
    first_dot: Dot,
    first_index: u32,
}

/// The dots of decoded increments that are not in the dot tables yet. Increments are indexed in the order of decoding.
#[derive(Default)]
pub struct PendingDots {
    /// Each run ends where the next one starts, and the last at `next_index`.
    runs: Vec<DotRun>,
    next_index: u32,
    /// The dot that would extend the last run.
    expected_dot: Option<(RegionId, Dot)>,
}

/// The indexes of the increments that had been applied before, as ascending ranges.
pub struct Duplicates(Vec<Range<u32>>);

impl Duplicates {
    pub fn contains(&self, index: u32) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= index)).is_some_and(|range| range.start <= index)
    }
}

impl PendingDots {
    /// Call it only while no increment is pending.
    pub fn restart_indexes(&mut self) {
        self.next_index = 0;
    }

    /// Returns the index of the increment.
    #[inline(always)]
    pub fn push_dot(&mut self, region: RegionId, dot: Dot) -> u32 {
        let index = self.next_index;
        if self.expected_dot != Some((region, dot)) {
            self.runs.push(DotRun { region, first_dot: dot, first_index: index });
        }
        self.expected_dot = dot.sequence.checked_add(1).map(|sequence| (region, Dot { sequence, ..dot }));
        self.next_index += 1;
        index
    }

    /// Starts loading what `insert_dots` reads. `tables` is indexed by region.
    pub fn prefetch_writers(&self, tables: &[DotSet]) {
        for run in &self.runs {
            if let Some(table) = tables.get(usize::from(run.region.0)) {
                prefetch_range(table.get_search_range(run.first_dot.writer_id.0));
            }
        }
    }

    /// Moves the pending dots to `tables`. Returns `None` if all of them were absent.
    pub fn insert_dots(&mut self, tables: &mut Vec<DotSet>) -> Option<Duplicates> {
        let mut duplicates = Vec::new();
        for (run_index, &DotRun { region, first_dot, first_index }) in self.runs.iter().enumerate() {
            let end_index = self.runs.get(run_index + 1).map_or(self.next_index, |next| next.first_index);
            let sequences = first_dot.sequence..=first_dot.sequence + u64::from(end_index - first_index - 1);
            let get_index = |sequence: u64| first_index + (sequence - first_dot.sequence) as u32;
            let mut add_duplicates =
                |range: Range<u32>| duplicates.extend(Some(range).filter(|range| !range.is_empty()));
            // The gaps between the new parts of the run are its duplicates.
            let mut gap_start = first_index;
            get_dots_mut(tables, region).insert_run(first_dot.writer_id.0, sequences, |new_sequences| {
                add_duplicates(gap_start..get_index(*new_sequences.start()));
                gap_start = get_index(*new_sequences.end()) + 1;
            });
            add_duplicates(gap_start..end_index);
        }
        self.runs.clear();
        self.expected_dot = None;
        (!duplicates.is_empty()).then_some(Duplicates(duplicates))
    }
}
