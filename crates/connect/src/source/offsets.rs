//! Decides which Kafka offsets may be committed when batches finish out of order.

use std::collections::BTreeMap;

/// The offset after the last message of each partition.
pub type Offsets = BTreeMap<i32, i64>;

/// Its size is proportional to the number of unfinished batches, however long one of them waits.
#[derive(Default)]
pub struct OffsetTracker {
    next_batch_id: u64,
    /// The offsets of each unfinished batch, and of the finished ones that directly follow it.
    unfinished_batches: BTreeMap<u64, Offsets>,
    finished_offsets: Offsets,
}

impl OffsetTracker {
    /// Call it in the order of reception. Returns the batch's ID.
    pub fn add_batch(&mut self, offsets: Offsets) -> u64 {
        self.next_batch_id += 1;
        self.unfinished_batches.insert(self.next_batch_id, offsets);
        self.next_batch_id
    }

    pub fn finish_batch(&mut self, batch_id: u64) {
        let offsets = self.unfinished_batches.remove(&batch_id).unwrap_or_default();
        match self.unfinished_batches.range_mut(..batch_id).next_back() {
            Some((_, earlier_offsets)) => earlier_offsets.extend(offsets),
            None => self.finished_offsets.extend(offsets),
        }
    }

    /// Returns the offsets that may be committed, and that no earlier call has returned.
    pub fn take_finished_offsets(&mut self) -> Offsets {
        std::mem::take(&mut self.finished_offsets)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_no_offset_past_an_unfinished_batch() {
        let mut tracker = OffsetTracker::default();
        let [first, second, third, fourth] =
            [(0, 10), (0, 20), (1, 5), (0, 30)].map(|offset| tracker.add_batch(Offsets::from([offset])));
        let expected_offsets = [vec![], vec![], vec![(0, 20)], vec![(0, 30), (1, 5)]];
        for (batch_id, expected) in [fourth, second, first, third].into_iter().zip(expected_offsets) {
            tracker.finish_batch(batch_id);
            assert_eq!(tracker.take_finished_offsets(), Offsets::from_iter(expected));
        }
    }
}
