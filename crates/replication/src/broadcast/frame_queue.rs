//! Entries that are sent together, once per tick unless the frame is expedited.

use latchdb_stream::Entry;

use crate::clock::Micros;

/// Keeps a frame far below the transport's queue limit.
const MAX_FRAME_BYTES: usize = 1 << 20;
/// The number of frames that may be expedited in a row.
const MAX_BURST_FRAME_COUNT: u64 = 8;

/// A token bucket for one early frame a tick. A denied request empties it, so requests that are much more frequent than
/// ticks get none. At such a load every frame has a deciding batch, and early frames would only cost CPU.
#[derive(Default)]
struct EarlyFrameBudget {
    /// The time since then is the credit.
    empty_at: Micros,
}

impl EarlyFrameBudget {
    fn try_acquire(&mut self, now: Micros, tick: Micros) -> bool {
        let earned_at = self.empty_at.max(now.saturating_sub(MAX_BURST_FRAME_COUNT * tick)) + tick;
        self.empty_at = earned_at.min(now);
        earned_at <= now
    }
}

/// An entry that arrives more than a tick after the last frame does not wait.
#[derive(Default)]
pub(crate) struct FrameQueue {
    entries: Vec<Entry>,
    byte_count: usize,
    flushed_at: Micros,
    is_expedited: bool,
    budget: EarlyFrameBudget,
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

    /// Makes the queued entries due, if the budget allows it.
    pub fn expedite_frame(&mut self, now: Micros, tick: Micros) {
        if self.get_deadline(tick).is_some_and(|deadline| deadline > now) {
            self.is_expedited = self.budget.try_acquire(now, tick);
        }
    }

    pub fn get_deadline(&self, tick: Micros) -> Option<Micros> {
        let is_due = self.is_expedited || self.byte_count > MAX_FRAME_BYTES;
        (!self.entries.is_empty()).then_some(if is_due { 0 } else { self.flushed_at + tick })
    }

    pub fn take_due_entries(&mut self, now: Micros, tick: Micros) -> Option<Vec<Entry>> {
        self.get_deadline(tick).filter(|&deadline| deadline <= now)?;
        (self.flushed_at, self.byte_count, self.is_expedited) = (now, 0, false);
        let capacity = self.entries.len();
        Some(std::mem::replace(&mut self.entries, Vec::with_capacity(capacity)))
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::RegionId;

    use super::*;
    use crate::clock::{MILLISECOND, SECOND};
    use crate::replicator::testing::{build_batch, build_view};

    const TICK: Micros = 4 * MILLISECOND;

    /// Returns the number of frames in one second with an entry every 100 µs, and a request every `request_interval`.
    fn count_frames(request_interval: Micros) -> usize {
        let descriptor = build_view(&[3]).membership.get_genesis_descriptor(RegionId(0));
        let mut queue = FrameQueue::default();
        let has_frame = |&now: &Micros| {
            queue.push_entry(Entry::Batch(build_batch(descriptor, now)));
            if now.is_multiple_of(request_interval) {
                queue.expedite_frame(now, TICK);
            }
            queue.take_due_entries(now, TICK).is_some()
        };
        (SECOND..2 * SECOND).step_by(100).filter(has_frame).count()
    }

    #[test]
    fn rare_requests_skip_the_tick_and_frequent_ones_add_no_frames() {
        let tick_count = (SECOND / TICK) as usize;
        assert_eq!(count_frames(Micros::MAX), tick_count);
        // Each period has one frame at its request, and one a tick later.
        assert_eq!(count_frames(5 * MILLISECOND), 400);
        assert!(count_frames(TICK / 8) <= tick_count + MAX_BURST_FRAME_COUNT as usize + 1);
        for request_interval in (100..2 * TICK).step_by(100) {
            assert!(count_frames(request_interval) <= 2 * tick_count + MAX_BURST_FRAME_COUNT as usize);
        }
    }
}
