//! Keeps the shards of each block until it is delivered, and repeats those that are reported as missing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::congestion::PathStatistics;
use crate::parity::Layout;
use crate::receiver::FEEDBACK_DELAY;
use crate::wire::{Feedback, Gap, Header, MAX_HEADER_BYTES, ShardId};
use crate::{MAX_BLOCK_BYTES, WINDOW_BLOCK_COUNT, WINDOW_BYTES};

/// The time between the copies of a block of one shard. Sent together, they could share a packet.
const COPY_INTERVAL: Duration = Duration::from_millis(2);
/// Covers the scheduling delays of both ends.
const PROBE_MARGIN: Duration = Duration::from_millis(40);
/// The interval at which an unanswered probe is repeated.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The bytes that this crate and QUIC add to a shard.
const DATAGRAM_OVERHEAD_BYTES: usize = 40;
const FRACTION_BLOCK_COUNT: usize = 16;

struct SentBlock {
    layout: Layout,
    shards: Vec<Bytes>,
    /// The indexes of the shards to send next.
    unsent_indexes: VecDeque<u16>,
    /// The sequence of the last datagram with one of the shards.
    last_sequence: u64,
}

impl SentBlock {
    fn new(block: Vec<u8>, max_datagram_bytes: usize, path: &PathStatistics) -> SentBlock {
        let layout = Layout::choose_for_path(block.len(), max_datagram_bytes, path);
        let unsent_indexes = (0..layout.count_shards()).collect();
        SentBlock { layout, shards: layout.encode_block(block), unsent_indexes, last_sequence: 0 }
    }

    fn join_shards(&self) -> Vec<u8> {
        let mut block = self.shards[..self.layout.count_data_shards()].concat();
        block.truncate(self.layout.block_bytes as usize);
        block
    }
}

#[derive(Default)]
pub struct Sender {
    /// From the first undelivered block, which has `first_block_index`.
    blocks: VecDeque<SentBlock>,
    first_block_index: u64,
    window_bytes: usize,
    /// The indexes of the blocks with unsent shards. Each is here or in `delayed_indexes`, once.
    due_indexes: VecDeque<u64>,
    delayed_indexes: VecDeque<(Instant, u64)>,
    last_sequence: u64,
    probe_at: Option<Instant>,
    waiting_since: Option<Instant>,
    retransmitted_block_count: u64,
    receiver_time: Duration,
}

impl Sender {
    /// Whether `push_block` may be called. A block that waits outside can still be joined with later ones.
    pub fn has_room(&self) -> bool {
        self.due_indexes.is_empty()
            && self.window_bytes < WINDOW_BYTES
            && (self.blocks.len() as u64) < WINDOW_BLOCK_COUNT
    }

    /// `block` has 1 to `MAX_BLOCK_BYTES` bytes, and `max_datagram_bytes` is at least `MIN_DATAGRAM_BYTES`.
    pub fn push_block(&mut self, now: Instant, block: Vec<u8>, max_datagram_bytes: usize, path: &PathStatistics) {
        assert!((1..=MAX_BLOCK_BYTES).contains(&block.len()), "a block has {} bytes", block.len());
        self.waiting_since.get_or_insert(now);
        self.window_bytes += block.len();
        self.due_indexes.push_back(self.first_block_index + self.blocks.len() as u64);
        self.blocks.push_back(SentBlock::new(block, max_datagram_bytes, path));
    }

    /// Returns the next datagram that is due.
    pub fn take_datagram(&mut self, now: Instant, max_datagram_bytes: usize, path: &PathStatistics) -> Option<Bytes> {
        while let Some((_, index)) = self.delayed_indexes.pop_front_if(|(due_at, _)| *due_at <= now) {
            self.due_indexes.push_front(index);
        }
        let Some(block_index) = self.due_indexes.pop_front() else {
            self.probe_at.take_if(|probe_at| *probe_at <= now)?;
            (self.last_sequence, self.probe_at) = (self.last_sequence + 1, Some(now + PROBE_INTERVAL));
            return Some(Header { sequence: self.last_sequence, shard: None }.encode_datagram(&[]));
        };
        let block = &mut self.blocks[(block_index - self.first_block_index) as usize];
        if usize::from(block.layout.shard_bytes) + MAX_HEADER_BYTES > max_datagram_bytes {
            *block = SentBlock::new(block.join_shards(), max_datagram_bytes, path);
        }
        let shard_index = block.unsent_indexes.pop_front().expect("a due block has an unsent shard");
        if !block.unsent_indexes.is_empty() {
            match block.layout.count_data_shards() {
                1 => self.delayed_indexes.push_back((now + COPY_INTERVAL, block_index)),
                _ => self.due_indexes.push_front(block_index),
            }
        }
        self.last_sequence += 1;
        block.last_sequence = self.last_sequence;
        self.probe_at = Some(now + path.round_trip + FEEDBACK_DELAY + PROBE_MARGIN);
        let shard = Some(ShardId { block_index, layout: block.layout, shard_index });
        Some(Header { sequence: self.last_sequence, shard }.encode_datagram(&block.shards[usize::from(shard_index)]))
    }

    /// Returns `false`, and changes nothing, if `datagram` is malformed.
    pub fn handle_feedback(&mut self, now: Instant, datagram: &[u8]) -> bool {
        let end_index = self.first_block_index + self.blocks.len() as u64;
        let is_possible = |feedback: &Feedback| {
            feedback.settled_sequence <= self.last_sequence && feedback.next_block_index <= end_index
        };
        let Some(feedback) = postcard::from_bytes(datagram).ok().filter(is_possible) else { return false };
        self.receiver_time = Duration::from_micros(feedback.sent_at_us);
        while self.first_block_index < feedback.next_block_index {
            self.window_bytes -= self.blocks.pop_front().map_or(0, |block| block.layout.block_bytes as usize);
            self.first_block_index += 1;
        }
        self.due_indexes.retain(|&index| index >= self.first_block_index);
        self.delayed_indexes.retain(|&(_, index)| index >= self.first_block_index);
        self.waiting_since = (!self.blocks.is_empty()).then_some(now);
        self.probe_at = self.probe_at.filter(|_| !self.blocks.is_empty());
        // Each retransmission goes to the front of the queue, so the oldest block ends up first.
        for gap in feedback.gaps.into_iter().rev() {
            match gap {
                Gap::Blocks(range) => {
                    for index in (range.start.max(self.first_block_index)..range.end.min(end_index)).rev() {
                        self.repeat_shards(index, feedback.settled_sequence, |_| true);
                    }
                }
                Gap::Shards { block_index, shard_indexes } => {
                    let is_missing = |index: &u16| shard_indexes.iter().any(|range| range.contains(index));
                    self.repeat_shards(block_index, feedback.settled_sequence, is_missing);
                }
            }
        }
        true
    }

    /// Does nothing if a shard of the block may still be on its way.
    fn repeat_shards(&mut self, block_index: u64, settled_sequence: u64, is_missing: impl Fn(&u16) -> bool) {
        let offset = block_index.checked_sub(self.first_block_index);
        let Some(block) = offset.and_then(|offset| self.blocks.get_mut(offset as usize)) else { return };
        if !block.unsent_indexes.is_empty() || block.last_sequence > settled_sequence {
            return;
        }
        let all_indexes = 0..block.layout.count_shards();
        block.unsent_indexes.extend(all_indexes.clone().filter(is_missing));
        if block.unsent_indexes.is_empty() {
            // The report is about a layout for a larger MTU.
            block.unsent_indexes.extend(all_indexes);
        }
        // The block lacks all but `parity_count` of its missing shards. A quarter more covers another loss.
        if let Some(lacking_count @ 1..) = block.unsent_indexes.len().checked_sub(block.layout.parity_count.into()) {
            block.unsent_indexes.truncate(lacking_count + lacking_count / 4);
        }
        self.due_indexes.push_front(block_index);
        self.retransmitted_block_count += 1;
    }

    /// Returns when `take_datagram`, which has returned `None`, has the next datagram.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.delayed_indexes.front().map(|&(due_at, _)| due_at).into_iter().chain(self.probe_at).min()
    }

    /// Returns the size of the shards that are due, retransmissions included.
    pub fn count_due_bytes(&self) -> usize {
        let blocks = self.due_indexes.iter().map(|index| &self.blocks[(index - self.first_block_index) as usize]);
        blocks.map(|block| block.unsent_indexes.len() * usize::from(block.layout.shard_bytes)).sum()
    }

    /// Returns the share of the packets' bytes that the last blocks themselves have, without parity and headers.
    pub fn get_payload_fraction(&self) -> f64 {
        let layouts = self.blocks.iter().rev().take(FRACTION_BLOCK_COUNT).map(|block| block.layout);
        let (payload_bytes, packet_bytes) = layouts.fold((1, 1), |(payload_bytes, packet_bytes), layout| {
            let datagram_bytes = usize::from(layout.shard_bytes) + DATAGRAM_OVERHEAD_BYTES;
            (payload_bytes + layout.block_bytes, packet_bytes + usize::from(layout.count_shards()) * datagram_bytes)
        });
        f64::from(payload_bytes) / packet_bytes as f64
    }

    /// Returns the receiver's clock reading in the last feedback, for `CongestionControl::record_feedback`.
    pub fn get_receiver_time(&self) -> Duration {
        self.receiver_time
    }

    /// Returns since when undelivered blocks have had no feedback.
    pub fn get_silence_start(&self) -> Option<Instant> {
        self.waiting_since
    }

    /// Returns the number of last blocks that are not known to be delivered.
    pub fn count_undelivered_blocks(&self) -> usize {
        self.blocks.len()
    }

    /// Returns how often a block has been repeated since the last call.
    pub fn take_retransmitted_block_count(&mut self) -> u64 {
        std::mem::take(&mut self.retransmitted_block_count)
    }
}
