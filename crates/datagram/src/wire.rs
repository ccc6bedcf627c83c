//! The two kinds of datagram, encoded with postcard.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::parity::Layout;

/// The size of a `Header` whose numbers are below 2^56.
pub(crate) const MAX_HEADER_BYTES: usize = 28;

/// Starts a datagram of the sender. The shard follows.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Numbers the datagrams from 1, retransmissions included.
    pub sequence: u64,
    /// `None` in a probe, which asks for feedback.
    pub shard: Option<ShardId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ShardId {
    pub block_index: u64,
    pub layout: Layout,
    pub shard_index: u16,
}

/// A datagram of the receiver.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Feedback {
    /// The datagrams up to this one have had the time to arrive, even if they were reordered.
    pub settled_sequence: u64,
    /// The index of the first undelivered block.
    pub next_block_index: u64,
    /// A reading of the receiver's clock, in microseconds since any time.
    pub sent_at_us: u64,
    /// As many as fit, from the first one on.
    pub gaps: Vec<Gap>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Gap {
    /// No shard of these blocks has arrived.
    Blocks(Range<u64>),
    /// The block is incomplete, and lacks at least these shards.
    Shards { block_index: u64, shard_indexes: Vec<Range<u16>> },
}

impl Header {
    pub fn encode_datagram(&self, shard: &[u8]) -> Bytes {
        let buffer = Vec::with_capacity(MAX_HEADER_BYTES + shard.len());
        let mut datagram = postcard::to_extend(self, buffer).expect("a header is serializable");
        datagram.extend_from_slice(shard);
        datagram.into()
    }

    /// Returns the header and the shard, or `None` if no sender can have sent `datagram`.
    pub fn decode_datagram(datagram: &Bytes) -> Option<(Header, Bytes)> {
        let (header, shard) = postcard::take_from_bytes::<Header>(datagram).ok()?;
        let is_valid = header.shard.map_or(shard.is_empty(), |ShardId { layout, shard_index, .. }| {
            layout.is_valid() && shard_index < layout.count_shards() && shard.len() == layout.shard_bytes.into()
        });
        is_valid.then(|| (header, datagram.slice_ref(shard)))
    }
}
