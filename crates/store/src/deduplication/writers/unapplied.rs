//! The dots that an origin has put into batches that it has not applied yet.

use std::collections::BTreeMap;

use latchdb_command::{Dot, StreamId};

/// A batch, with the first dot of each of its runs.
#[derive(Debug)]
struct AppendedBatch {
    stream: StreamId,
    sequence: u64,
    first_dots: Vec<Dot>,
}

#[derive(Debug, Default)]
pub struct UnappliedDots {
    /// Maps the first dot of each run to its last sequence.
    runs: BTreeMap<Dot, u64>,
    batches: Vec<AppendedBatch>,
    /// The first dot of each run of the batch that is being built.
    unappended_dots: Vec<Dot>,
}

impl UnappliedDots {
    /// Returns the sequence up to which the dots from `dot` on are absent, or `None` if `dot` is present.
    pub(super) fn find_last_absent(&self, dot: Dot) -> Option<u64> {
        let is_of_writer = |run: &(&Dot, &u64)| run.0.writer_id == dot.writer_id;
        if self.runs.range(..=dot).next_back().filter(is_of_writer).is_some_and(|run| *run.1 >= dot.sequence) {
            return None;
        }
        Some(self.runs.range(dot..).next().filter(is_of_writer).map_or(u64::MAX, |run| run.0.sequence - 1))
    }

    pub(super) fn insert_run(&mut self, first_dot: Dot, last_sequence: u64) {
        self.runs.insert(first_dot, last_sequence);
        self.unappended_dots.push(first_dot);
    }

    /// Records that the updates that were validated since the last call are batch `sequence` of `stream`.
    pub fn record_append(&mut self, stream: StreamId, sequence: u64) {
        if !self.unappended_dots.is_empty() {
            self.batches.push(AppendedBatch {
                stream,
                sequence,
                first_dots: std::mem::take(&mut self.unappended_dots),
            });
        }
    }

    /// Removes the dots of the batches for which `is_decided` returns `true`: those that are applied or discarded.
    pub fn remove_decided_batches(&mut self, is_decided: impl Fn(StreamId, u64) -> bool) {
        let decided = self.batches.extract_if(.., |batch| is_decided(batch.stream, batch.sequence));
        for dot in decided.flat_map(|batch| batch.first_dots) {
            self.runs.remove(&dot);
        }
    }
}
