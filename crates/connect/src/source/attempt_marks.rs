//! Tells the next consumer of a Kafka partition which uncommitted messages have had an attempt.
//!
//! The metadata of a committed offset holds the partition's mark: the offset after its last received message.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use super::offsets::Offsets;

const METADATA_PREFIX: &str = "attempted_before=";
/// How long the first messages of a partition wait for the mark of its earlier consumer.
const MARK_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct AttemptMarks {
    /// The mark that each assigned partition had before this consumer's first commit, or 0.
    earlier_marks: watch::Sender<Offsets>,
    received_ranges: Mutex<BTreeMap<i32, Range<i64>>>,
}

pub fn format_mark(mark: i64) -> String {
    format!("{METADATA_PREFIX}{mark}")
}

pub fn parse_mark(metadata: &str) -> i64 {
    metadata.strip_prefix(METADATA_PREFIX).and_then(|text| text.parse().ok()).unwrap_or(0)
}

impl AttemptMarks {
    fn lock_received_ranges(&self) -> MutexGuard<'_, BTreeMap<i32, Range<i64>>> {
        self.received_ranges.lock().expect("a panic aborts the process")
    }

    /// `positions` has the partition and the offset of each message, in the order of reception.
    pub fn record_reception(&self, positions: impl Iterator<Item = (i32, i64)>) {
        let mut ranges = self.lock_received_ranges();
        for (partition, offset) in positions {
            let range = ranges.entry(partition).or_insert(offset..offset);
            *range = range.start.min(offset)..offset + 1;
        }
    }

    /// `committed_marks` has every assigned partition. Call it before each commit.
    pub fn record_assignment(&self, committed_marks: Offsets) {
        self.earlier_marks.send_modify(|marks| {
            let select_mark = |(partition, mark)| (partition, marks.get(&partition).copied().unwrap_or(mark));
            *marks = committed_marks.into_iter().map(select_mark).collect();
        });
    }

    /// Returns the marks of earlier consumers. After `MARK_WAIT`, it may lack some of `partitions`.
    pub async fn wait_for_earlier_marks(&self, partitions: &[i32]) -> Offsets {
        let mut marks = self.earlier_marks.subscribe();
        let is_complete = |marks: &Offsets| partitions.iter().all(|partition| marks.contains_key(partition));
        drop(timeout(MARK_WAIT, marks.wait_for(is_complete)).await);
        marks.borrow().clone()
    }

    /// Returns the range from the first offset that this consumer has received to the mark that it must commit.
    pub fn find_attempted_range(&self, partition: i32) -> Option<Range<i64>> {
        let range = self.lock_received_ranges().get(&partition)?.clone();
        Some(range.start..range.end.max(self.earlier_marks.borrow().get(&partition).copied().unwrap_or(0)))
    }
}
