//! Entries that are sent together, at most once per tick.

use latchdb_stream::Entry;

use crate::clock::Micros;

/// Keeps a frame far below the transport's queue limit.
const MAX_FRAME_BYTES: usize = 1 << 20;

/// An entry that arrives more than a tick after the last frame does not wait.
#[derive(Default)]
pub(crate) struct FrameQueue {
    entries: Vec<Entry>,
    byte_count: usize,
    flushed_at: Micros,
}

impl FrameQueue {
    pub fn push_entry(&mut self, entry: Entry) {
        self.byte_count += entry.get_size();
        self.entries.push(entry);
    }

    /// Counts the next tick from `time`.
    pub fn set_flush_time(&mut self, time: Micros) {
        self.flushed_at = time;
    }

    pub fn get_deadline(&self, tick: Micros) -> Option<Micros> {
        (!self.entries.is_empty()).then_some(if self.byte_count > MAX_FRAME_BYTES { 0 } else { self.flushed_at + tick })
    }

    pub fn take_due_entries(&mut self, now: Micros, tick: Micros) -> Option<Vec<Entry>> {
        self.get_deadline(tick).filter(|&deadline| deadline <= now)?;
        self.flushed_at = now;
        self.byte_count = 0;
        let capacity = self.entries.len();
        Some(std::mem::replace(&mut self.entries, Vec::with_capacity(capacity)))
    }
}
