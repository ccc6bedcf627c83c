//! One fetch is answered by a series of chunks, without a round trip between them. Both sides derive its end by one rule.

use latchdb_command::StreamId;

use crate::message::Message;

/// A chunk ends with the entry that reaches this size. It is passed on and applied while the next is in transit.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// The part of a `Message::Fetch` that is not answered yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FetchRange {
    pub stream: StreamId,
    pub first: u64,
    pub last: u64,
    pub committed: u64,
    pub max_bytes: u32,
}

impl FetchRange {
    pub fn build_message(self) -> Message {
        let FetchRange { stream, first, last, committed, max_bytes } = self;
        Message::Fetch { stream, first, last, committed, max_bytes }
    }

    /// Returns what remains after a chunk of `entry_count` entries and `byte_count` bytes, unless that is the last.
    pub fn skip_chunk(self, entry_count: usize, byte_count: usize) -> Option<FetchRange> {
        let first = self.first + entry_count as u64;
        let max_bytes = (self.max_bytes as usize).saturating_sub(byte_count) as u32;
        (byte_count >= CHUNK_BYTES && first <= self.last && max_bytes > 0).then_some(FetchRange {
            first,
            max_bytes,
            ..self
        })
    }
}
