//! Decides which Kafka offsets may be committed when messages finish out of order, and which offsets were skipped.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rdkafka::{Offset, TopicPartitionList};

const METADATA_PREFIX: &str = "latchdb-lost=";

/// By partition.
pub type Offsets = BTreeMap<i32, i64>;

/// The group's position in a partition. Both fields are committed together, so a repeated commit counts no loss twice.
#[derive(Clone, Copy)]
pub struct CommittedOffset {
    pub offset: i64,
    /// How many offsets below `offset` the log had deleted before they were read.
    pub lost_count: u64,
}

impl CommittedOffset {
    /// Omits the partitions with an error. `None` means that the group has no offset.
    pub fn parse_list(list: &TopicPartitionList) -> BTreeMap<i32, Option<CommittedOffset>> {
        let elements = list.elements().into_iter().filter(|element| element.error().is_ok());
        BTreeMap::from_iter(elements.map(|element| {
            let Offset::Offset(offset) = element.offset() else { return (element.partition(), None) };
            let lost_count = element.metadata().strip_prefix(METADATA_PREFIX).and_then(|text| text.parse().ok());
            (element.partition(), Some(CommittedOffset { offset, lost_count: lost_count.unwrap_or(0) }))
        }))
    }

    pub fn format_metadata(self) -> String {
        format!("{METADATA_PREFIX}{}", self.lost_count)
    }
}

#[derive(Default)]
struct PartitionState {
    /// The number of unfinished deliveries of each offset. A rebalance can deliver one again.
    unfinished_counts: BTreeMap<i64, u32>,
    /// The offsets of the received messages, in ascending order, as far as they are not committed.
    received_ranges: VecDeque<Range<i64>>,
    next_offset: i64,
    returned_offset: Option<i64>,
}

#[derive(Default)]
pub struct OffsetTracker(BTreeMap<i32, PartitionState>);

#[derive(Clone, Default)]
pub struct SharedOffsets(Arc<Mutex<OffsetTracker>>);

impl SharedOffsets {
    pub fn lock_tracker(&self) -> MutexGuard<'_, OffsetTracker> {
        self.0.lock().expect("a panic aborts the process")
    }
}

impl OffsetTracker {
    /// Call it in the order of reception.
    pub fn add_message(&mut self, partition: i32, offset: i64) {
        let state = self.0.entry(partition).or_default();
        *state.unfinished_counts.entry(offset).or_default() += 1;
        if offset < state.next_offset {
            state.received_ranges.retain(|range| range.start < offset);
            state.returned_offset = None;
        }
        state.next_offset = offset + 1;
        match state.received_ranges.back_mut().filter(|range| range.end >= offset) {
            Some(range) => range.end = offset + 1,
            None => state.received_ranges.push_back(offset..offset + 1),
        }
    }

    /// Passes the transaction markers below the consumer's `position`, which would otherwise count as lag and as loss.
    pub fn skip_markers(&mut self, partition: i32, position: i64) {
        let state = self.0.entry(partition).or_default();
        state.next_offset = state.next_offset.max(position);
    }

    pub fn finish_message(&mut self, partition: i32, offset: i64) {
        if let Entry::Occupied(mut entry) = self.0.entry(partition).or_default().unfinished_counts.entry(offset) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Returns the offsets that may be committed, and that the previous call has not returned.
    pub fn take_finished_offsets(&mut self) -> Offsets {
        Offsets::from_iter(self.0.iter_mut().filter_map(|(partition, state)| {
            let first_unfinished = state.unfinished_counts.keys().next().copied();
            let offset = first_unfinished.unwrap_or(i64::MAX).min(state.next_offset);
            (state.returned_offset.replace(offset) != Some(offset)).then_some((*partition, offset))
        }))
    }

    /// Returns how many of `offsets` were not received. It is exact from the offset of the last `forget_messages`.
    pub fn count_skipped_offsets(&self, partition: i32, offsets: Range<i64>) -> u64 {
        let count_overlap = |range: &Range<i64>| (range.end.min(offsets.end) - range.start.max(offsets.start)).max(0);
        let ranges = self.0.get(&partition).into_iter().flat_map(|state| &state.received_ranges);
        (count_overlap(&offsets) - ranges.map(count_overlap).sum::<i64>()) as u64
    }

    pub fn forget_messages(&mut self, partition: i32, committed_offset: i64) {
        // The group's offset is beyond `next_offset` if the log was truncated.
        if let Some(state) = self.0.get_mut(&partition).filter(|state| committed_offset <= state.next_offset) {
            state.received_ranges.retain(|range| range.end > committed_offset);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_no_offset_past_an_unfinished_message_of_its_partition() {
        let (mut tracker, messages) = (OffsetTracker::default(), [(0, 9), (0, 19), (1, 4), (0, 29)]);
        messages.into_iter().for_each(|(partition, offset)| tracker.add_message(partition, offset));
        assert_eq!(tracker.take_finished_offsets(), Offsets::from([(0, 9), (1, 4)]));
        let expected_offsets = [vec![], vec![(1, 5)], vec![(0, 19)], vec![(0, 30)]];
        for (index, expected) in [3, 2, 0, 1].into_iter().zip(expected_offsets) {
            tracker.finish_message(messages[index].0, messages[index].1);
            assert_eq!(tracker.take_finished_offsets(), Offsets::from_iter(expected));
        }
    }

    #[test]
    fn redelivered_message_holds_its_offset_until_each_delivery_is_finished() {
        let mut tracker = OffsetTracker::default();
        [5, 6, 5].into_iter().for_each(|offset| tracker.add_message(0, offset));
        [5, 6].into_iter().for_each(|offset| tracker.finish_message(0, offset));
        assert_eq!(tracker.take_finished_offsets(), Offsets::from([(0, 5)]));
        tracker.finish_message(0, 5);
        assert_eq!(tracker.take_finished_offsets(), Offsets::from([(0, 6)]));
    }

    #[test]
    fn counts_the_offsets_that_were_not_received() {
        let mut tracker = OffsetTracker::default();
        [10, 11, 12, 11, 12, 20, 21].into_iter().for_each(|offset| tracker.add_message(0, offset));
        let ranges = [10..13, 5..22, 12..15, Range { start: 30, end: 0 }];
        assert_eq!(ranges.map(|range| tracker.count_skipped_offsets(0, range)), [0, 12, 2, 0]);
    }
}
