//! The outcome of every scheduled update, stored as the exceptions to "acknowledged".

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::workload::{Lane, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acknowledged,
    /// Includes an update that was never sent.
    Refused,
    Unknown,
}

impl Outcome {
    /// Returns which of a lower bound (index 0) and an upper bound (index 1) an update with this outcome raises.
    pub fn get_affected_bounds(self) -> Range<usize> {
        match self {
            Outcome::Acknowledged => 0..2,
            Outcome::Unknown => 1..2,
            Outcome::Refused => 2..2,
        }
    }
}

/// The first block, the number of blocks, and their outcome.
type Run = (u64, u64, Outcome);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<((Lane, Source), Vec<Run>)>", into = "Vec<((Lane, Source), Vec<Run>)>")]
pub struct Ledger {
    /// Each vector is sorted.
    failures: BTreeMap<(Lane, Source), Vec<Run>>,
}

impl Ledger {
    /// Records the outcome of one update, at most once.
    pub fn record_failure(&mut self, lane: Lane, source: Source, block: u64, outcome: Outcome) {
        insert_run(self.failures.entry((lane, source)).or_default(), (block, 1, outcome));
    }

    pub fn get_outcome(&self, lane: Lane, source: Source, block: u64) -> Outcome {
        let Some(runs) = self.failures.get(&(lane, source)) else { return Outcome::Acknowledged };
        match runs[..runs.partition_point(|run| run.0 <= block)].last() {
            Some(&(start, count, outcome)) if block - start < count => outcome,
            _ => Outcome::Acknowledged,
        }
    }

    /// Adds a ledger of other updates.
    pub fn merge_ledger(&mut self, other: Ledger) {
        for (key, other_runs) in other.failures {
            let runs = self.failures.entry(key).or_default();
            // A request whose failures alternate with successes has many runs, and each would move all later ones.
            let last_block = other_runs.last().map_or(u64::MAX, |run| run.0);
            let later_runs = runs.split_off(runs.partition_point(|run| run.0 < last_block));
            other_runs.into_iter().for_each(|run| insert_run(runs, run));
            runs.extend(later_runs);
        }
    }
}

fn insert_run(runs: &mut Vec<Run>, (block, block_count, outcome): Run) {
    let index = runs.partition_point(|run| run.0 < block);
    match runs[..index].last_mut() {
        Some((start, count, previous)) if *start + *count == block && *previous == outcome => *count += block_count,
        _ => runs.insert(index, (block, block_count, outcome)),
    }
}

impl From<Vec<((Lane, Source), Vec<Run>)>> for Ledger {
    fn from(failures: Vec<((Lane, Source), Vec<Run>)>) -> Ledger {
        Ledger { failures: failures.into_iter().collect() }
    }
}

impl From<Ledger> for Vec<((Lane, Source), Vec<Run>)> {
    fn from(ledger: Ledger) -> Self {
        ledger.failures.into_iter().collect()
    }
}
