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
}

impl OffsetTracker {
    /// Call it in the order of reception. Returns the batch's ID.
    pub fn add_batch(&mut self, offsets: Offsets) -> u64 {
        self.next_batch_id += 1;
        self.unfinished_batches.insert(self.next_batch_id, offsets);
        self.next_batch_id
    }

    /// Returns the offsets to commit, unless an earlier batch is unfinished.
    pub fn finish_batch(&mut self, batch_id: u64) -> Option<Offsets> {
        let offsets = self.unfinished_batches.remove(&batch_id)?;
        let Some((_, earlier_offsets)) = self.unfinished_batches.range_mut(..batch_id).next_back() else {
            return Some(offsets);
        };
        earlier_offsets.extend(offsets);
        None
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
        assert_eq!(tracker.finish_batch(fourth), None);
        assert_eq!(tracker.finish_batch(second), None);
        assert_eq!(tracker.finish_batch(first), Some(Offsets::from([(0, 20)])));
        assert_eq!(tracker.finish_batch(third), Some(Offsets::from([(0, 30), (1, 5)])));
    }
}
