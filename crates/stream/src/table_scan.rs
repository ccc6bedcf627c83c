//! Reads the stream table of one point in time in bounded steps.
//!
//! Streams are only appended, and a retired one never changes, so only the others must be copied at once.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::table::{StreamState, StreamTable};

const STEP_STREAM_COUNT: usize = 512;

pub struct TableScan {
    steps: Range<usize>,
    /// The streams that `begin` has returned.
    copied_indexes: BTreeSet<usize>,
}

impl TableScan {
    /// Returns the streams that are not retired, and the newest retired ones. `read_step` returns the others.
    pub fn begin(table: &StreamTable) -> (TableScan, Vec<StreamState>) {
        let streams = table.get_streams();
        let steps = 0..streams.len() / STEP_STREAM_COUNT;
        let newest_indexes = steps.end * STEP_STREAM_COUNT..streams.len();
        let copied_indexes = BTreeSet::from_iter(table.list_active_indexes().chain(newest_indexes));
        let copied = copied_indexes.iter().map(|&index| streams[index].clone()).collect();
        (TableScan { steps, copied_indexes }, copied)
    }

    /// Returns the number of further calls for which `read_step` has a result.
    pub fn get_step_count(&self) -> usize {
        self.steps.len()
    }

    pub fn read_step<'a>(&mut self, table: &'a StreamTable) -> Option<Vec<&'a StreamState>> {
        let start = self.steps.next()? * STEP_STREAM_COUNT;
        let indexes = (start..start + STEP_STREAM_COUNT).filter(|index| !self.copied_indexes.contains(index));
        Some(indexes.map(|index| &table.get_streams()[index]).collect())
    }
}
