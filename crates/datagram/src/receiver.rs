//! Restores blocks from their shards, and reports those that parity could not restore.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::parity::Layout;
use crate::wire::{Feedback, Gap, Header, ShardId};
use crate::{MAX_BLOCK_BYTES, MIN_DATAGRAM_BYTES, WINDOW_BLOCK_COUNT, WINDOW_BYTES};

/// The most that feedback waits while no block is missing.
pub(crate) const FEEDBACK_DELAY: Duration = Duration::from_millis(80);
/// A datagram counts as lost this long after a later one has arrived.
const REORDER_DELAY: Duration = Duration::from_millis(10);
/// Feedback is not congestion controlled, and takes at most this of a link that may be narrow in both directions.
const MAX_FEEDBACK_BYTES_PER_SECOND: f64 = 20e3;
/// A sender that respects its window stays below this, padding included.
const MAX_BUFFERED_BYTES: usize = WINDOW_BYTES + 2 * MAX_BLOCK_BYTES;
/// Lets any one gap fit a datagram.
const MAX_SHARD_RANGE_COUNT: usize = 128;
/// The encoded size of `Feedback` without its gaps.
const MAX_FEEDBACK_HEADER_BYTES: usize = 34;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeliveryOrder {
    /// A block waits for those before it.
    Sent,
    /// A block is delivered once it is complete.
    Arrival,
}

enum Block {
    /// No shard has arrived.
    Absent,
    Incomplete(Layout, BTreeMap<u16, Bytes>),
    Complete(Bytes),
    Delivered,
}

pub struct Receiver {
    order: DeliveryOrder,
    /// From the first undelivered block, which has `first_block_index`, to the last one of which a shard has arrived.
    blocks: VecDeque<Block>,
    first_block_index: u64,
    /// The indexes of the `Absent` and `Incomplete` blocks.
    missing_indexes: BTreeSet<u64>,
    complete_indexes: BTreeSet<u64>,
    buffered_bytes: usize,
    restored_block_count: u64,
    highest_sequence: u64,
    /// When the next feedback is due, and its `settled_sequence`.
    next_feedback: Option<(Instant, u64)>,
    first_feedback_at: Option<Instant>,
    earliest_feedback_at: Option<Instant>,
}

impl Receiver {
    pub fn new(order: DeliveryOrder) -> Receiver {
        Receiver {
            order,
            blocks: VecDeque::new(),
            first_block_index: 0,
            missing_indexes: BTreeSet::new(),
            complete_indexes: BTreeSet::new(),
            buffered_bytes: 0,
            restored_block_count: 0,
            highest_sequence: 0,
            next_feedback: None,
            first_feedback_at: None,
            earliest_feedback_at: None,
        }
    }

    /// Returns `false`, and changes nothing, if `datagram` is malformed.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &Bytes) -> bool {
        let Some((header, shard)) = Header::decode_datagram(datagram) else { return false };
        self.highest_sequence = self.highest_sequence.max(header.sequence);
        if let Some(id) = header.shard {
            self.insert_shard(id, shard);
        }
        let has_passed_gap = |id: ShardId| self.missing_indexes.first().is_some_and(|&index| index < id.block_index);
        self.schedule_feedback(
            now + if header.shard.is_none_or(has_passed_gap) { REORDER_DELAY } else { FEEDBACK_DELAY },
        );
        true
    }

    fn schedule_feedback(&mut self, time: Instant) {
        let time = self.earliest_feedback_at.map_or(time, |earliest| earliest.max(time));
        if self.next_feedback.is_none_or(|(due_at, _)| time < due_at) {
            self.next_feedback = Some((time, self.highest_sequence));
        }
    }

    fn insert_shard(&mut self, ShardId { block_index, layout, shard_index }: ShardId, shard: Bytes) {
        let offset = block_index.checked_sub(self.first_block_index).filter(|&offset| offset < WINDOW_BLOCK_COUNT);
        // The first block always has room, because only its delivery is sure to release the others.
        let Some(offset) = offset.filter(|&offset| offset == 0 || self.buffered_bytes < MAX_BUFFERED_BYTES) else {
            return;
        };
        while self.blocks.len() <= offset as usize {
            self.missing_indexes.insert(self.first_block_index + self.blocks.len() as u64);
            self.blocks.push_back(Block::Absent);
        }
        let block = &mut self.blocks[offset as usize];
        match block {
            Block::Absent => *block = Block::Incomplete(layout, BTreeMap::new()),
            // The sender has cut the block again, for a smaller MTU.
            Block::Incomplete(known, shards) if layout.shard_bytes < known.shard_bytes => {
                self.buffered_bytes -= std::mem::take(shards).len() * usize::from(known.shard_bytes);
                *known = layout;
            }
            _ => {}
        }
        let Block::Incomplete(known, shards) = block else { return };
        if *known != layout || shards.contains_key(&shard_index) {
            return;
        }
        self.buffered_bytes += shard.len();
        shards.insert(shard_index, shard);
        if shards.len() == layout.count_data_shards() {
            self.restored_block_count += u64::from(shards.range(shards.len() as u16..).next().is_some());
            self.buffered_bytes -= shards.len() * usize::from(layout.shard_bytes) - layout.block_bytes as usize;
            *block = Block::Complete(layout.decode_block(std::mem::take(shards)));
            self.missing_indexes.remove(&block_index);
            self.complete_indexes.insert(block_index);
        }
    }

    /// Returns the next block. One that is not taken keeps its share of the sender's window.
    pub fn take_block(&mut self, now: Instant) -> Option<Bytes> {
        let index = *self.complete_indexes.first()?;
        if self.order == DeliveryOrder::Sent && index != self.first_block_index {
            return None;
        }
        self.complete_indexes.remove(&index);
        let block = std::mem::replace(&mut self.blocks[(index - self.first_block_index) as usize], Block::Delivered);
        let Block::Complete(block) = block else { unreachable!("complete_indexes lists complete blocks") };
        self.buffered_bytes -= block.len();
        while self.blocks.pop_front_if(|block| matches!(block, Block::Delivered)).is_some() {
            self.first_block_index += 1;
        }
        self.schedule_feedback(now + FEEDBACK_DELAY);
        Some(block)
    }

    pub fn get_feedback_deadline(&self) -> Option<Instant> {
        self.next_feedback.map(|(due_at, _)| due_at)
    }

    /// Returns a datagram for the sender, if one is due.
    pub fn take_feedback(&mut self, now: Instant) -> Option<Bytes> {
        let (_, settled_sequence) = self.next_feedback.take_if(|(due_at, _)| *due_at <= now)?;
        let sent_at_us = (now - *self.first_feedback_at.get_or_insert(now)).as_micros() as u64;
        let (mut missing_indexes, mut gaps) = (self.missing_indexes.iter().copied().peekable(), Vec::new());
        let get_block = |index: u64| &self.blocks[(index - self.first_block_index) as usize];
        let all_gaps = std::iter::from_fn(|| {
            let block_index = missing_indexes.next()?;
            if let Block::Incomplete(layout, shards) = get_block(block_index) {
                return Some(Gap::Shards { block_index, shard_indexes: list_missing_shards(*layout, shards) });
            }
            let mut end = block_index + 1;
            while missing_indexes.next_if(|&index| index == end && matches!(get_block(index), Block::Absent)).is_some()
            {
                end += 1;
            }
            Some(Gap::Blocks(block_index..end))
        });
        let mut byte_count = MAX_FEEDBACK_HEADER_BYTES;
        for gap in all_gaps.chain([Gap::Blocks(self.first_block_index + self.blocks.len() as u64..u64::MAX)]) {
            byte_count += postcard::to_stdvec(&gap).expect("a gap is serializable").len();
            if byte_count > MIN_DATAGRAM_BYTES {
                break;
            }
            gaps.push(gap);
        }
        let feedback = Feedback { settled_sequence, next_block_index: self.first_block_index, sent_at_us, gaps };
        let datagram = postcard::to_stdvec(&feedback).expect("feedback is serializable");
        self.earliest_feedback_at =
            Some(now + Duration::from_secs_f64(datagram.len() as f64 / MAX_FEEDBACK_BYTES_PER_SECOND));
        Some(datagram.into())
    }

    /// Returns the size of the shards and blocks that are kept.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Returns how many blocks have needed a parity shard since the last call.
    pub fn take_restored_block_count(&mut self) -> u64 {
        std::mem::take(&mut self.restored_block_count)
    }
}

fn list_missing_shards(layout: Layout, shards: &BTreeMap<u16, Bytes>) -> Vec<Range<u16>> {
    let starts = [0].into_iter().chain(shards.keys().map(|index| index + 1));
    let ranges = starts.zip(shards.keys().copied().chain([layout.count_shards()])).map(|(start, end)| start..end);
    ranges.filter(|range| !range.is_empty()).take(MAX_SHARD_RANGE_COUNT).collect()
}
