//! Bounds the batches of a large region that are on their way through its hubs and forwarders.
//!
//! An origin is a leaf like any other member, so it sees when its batches have passed. While its share of the window is
//! full, it appends no updates. Overload of the network then reaches the update queue, which sheds it.

use std::collections::VecDeque;

use latchdb_command::StreamId;
use latchdb_stream::Entry;

use crate::clock::Micros;

/// Half a second of a region's batches at 400,000 updates/s, and far below the transport's queue limit.
const REGION_WINDOW_BYTES: usize = 2 << 20;

struct SentEntry {
    sent_at: Micros,
    position: (StreamId, u64),
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct SendWindow {
    /// Oldest first.
    entries: VecDeque<SentEntry>,
    byte_count: usize,
}

impl SendWindow {
    pub fn insert_entry(&mut self, now: Micros, entry: &Entry) {
        let (position, byte_count) = ((entry.get_stream(), entry.get_sequence()), entry.get_size());
        self.entries.push_back(SentEntry { sent_at: now, position, byte_count });
        self.byte_count += byte_count;
    }

    /// Releases the oldest entries, as long as `has_passed` holds for their stream and sequence.
    pub fn confirm_entries(&mut self, has_passed: impl Fn((StreamId, u64)) -> bool) {
        self.release_entries(self.entries.iter().take_while(|sent| has_passed(sent.position)).count());
    }

    /// Releases the entries that were sent before `time`. Their receivers fetch them.
    pub fn expire_entries(&mut self, time: Micros) {
        self.release_entries(self.entries.partition_point(|sent| sent.sent_at < time));
    }

    fn release_entries(&mut self, count: usize) {
        self.byte_count -= self.entries.drain(..count).map(|sent| sent.byte_count).sum::<usize>();
    }

    pub fn is_full(&self, origin_count: usize) -> bool {
        self.byte_count * origin_count.max(1) > REGION_WINDOW_BYTES
    }
}
