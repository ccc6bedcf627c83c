//! Finds exact values through threshold queries, because no command returns a value that may still change.

use crate::workload::{Cell, Dataset};

/// No cell of a benchmark gets this large.
const VALUE_LIMIT: u64 = 1 << 44;

/// A concurrent binary search for the values of many cells. An unwritten cell has the value 0.
pub struct ValueSearch {
    /// Each cell, and the least and the greatest value that it may have.
    ranges: Vec<(Cell, u64, u64)>,
}

impl ValueSearch {
    pub fn new(dataset: &Dataset, cells: &[Cell]) -> ValueSearch {
        ValueSearch {
            ranges: cells.iter().map(|&cell| (cell, 0, dataset.get_cap(cell.family).min(VALUE_LIMIT))).collect(),
        }
    }

    /// Returns the next thresholds to query, or `None` once every value is known.
    pub fn list_thresholds(&self) -> Option<Vec<(Cell, u64)>> {
        let open = self.ranges.iter().filter(|(_, least, greatest)| least < greatest);
        Some(Vec::from_iter(open.map(|&(cell, least, greatest)| (cell, (least + greatest).div_ceil(2)))))
            .filter(|thresholds| !thresholds.is_empty())
    }

    /// Takes, for each threshold of the last list, whether it is reached.
    pub fn apply_answers(&mut self, answers: &[bool]) {
        let open = self.ranges.iter_mut().filter(|(_, least, greatest)| least < greatest);
        for ((_, least, greatest), &is_reached) in open.zip(answers) {
            let threshold = (*least + *greatest).div_ceil(2);
            if is_reached { *least = threshold } else { *greatest = threshold - 1 }
        }
    }

    pub fn into_values(self) -> Vec<u64> {
        self.ranges.into_iter().map(|(_, least, _)| least).collect()
    }
}
