//! Bounds the batches of a large region that are on their way through its hubs and forwarders.
//!
//! An origin is a leaf like any other member, so it sees when its batches have passed. While every batch is late, they wait
//! in queues, and its window shrinks to what passes in time. Overload of the network then reaches the update queue, which
//! sheds it. A pause on the way does not count, since the newest batch after it is not late. See `journal/frame-path.md`.

use std::collections::VecDeque;

use latchdb_command::StreamId;
use latchdb_stream::Entry;

use crate::clock::Micros;
use crate::failure_detection::health::RESPONSE_TIMEOUT;

/// Far below the transport's queue limit.
const MAX_REGION_WINDOW_BYTES: usize = 2 << 20;
/// Delays with fewer bytes on their way have another cause, such as a slow network, and refusals would not shorten them.
const MIN_REGION_WINDOW_BYTES: usize = MAX_REGION_WINDOW_BYTES / 16;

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
    /// This origin's window, unless that is its share of the maximum.
    reduced_limit: Option<usize>,
    sample: Option<Sample>,
}

/// The entries that have passed since `started_at`.
struct Sample {
    started_at: Micros,
    byte_count: usize,
    min_delay: Micros,
}

impl SendWindow {
    pub fn insert_entry(&mut self, now: Micros, entry: &Entry) {
        let (position, byte_count) = ((entry.get_stream(), entry.get_sequence()), entry.get_size());
        self.entries.push_back(SentEntry { sent_at: now, position, byte_count });
        self.byte_count += byte_count;
    }

    /// Releases the oldest entries, as long as `has_passed` holds for their stream and sequence.
    pub fn confirm_entries(&mut self, now: Micros, has_passed: impl Fn((StreamId, u64)) -> bool) {
        while let Some(sent) = self.entries.pop_front_if(|sent| has_passed(sent.position)) {
            self.byte_count -= sent.byte_count;
            let sample = self.sample.get_or_insert(Sample { started_at: now, byte_count: 0, min_delay: Micros::MAX });
            sample.byte_count += sent.byte_count;
            sample.min_delay = sample.min_delay.min(now - sent.sent_at);
        }
    }

    /// Shrinks the window if every recent entry took longer than `max_delay`, or enlarges it by an eighth.
    pub fn adjust_limit(&mut self, now: Micros, max_delay: Micros, origin_count: usize) {
        let Some(sample) = self.sample.take_if(|sample| now >= sample.started_at + RESPONSE_TIMEOUT) else { return };
        let limit = self.get_limit(origin_count);
        self.reduced_limit = Some(if sample.min_delay > max_delay {
            (sample.byte_count as u64 * max_delay / (now - sample.started_at)) as usize
        } else {
            limit + limit / 8
        });
    }

    /// Releases the entries that were sent before `time`. Their receivers fetch them.
    pub fn expire_entries(&mut self, time: Micros) {
        while let Some(sent) = self.entries.pop_front_if(|sent| sent.sent_at < time) {
            self.byte_count -= sent.byte_count;
        }
    }

    fn get_limit(&self, origin_count: usize) -> usize {
        let [min, max] = [MIN_REGION_WINDOW_BYTES, MAX_REGION_WINDOW_BYTES].map(|bytes| bytes / origin_count.max(1));
        self.reduced_limit.map_or(max, |limit| limit.clamp(min, max))
    }

    /// A replay delays every frame for seconds, and refusals would barely shorten it.
    pub fn get_free_bytes_in_replay(&self, origin_count: usize) -> usize {
        (2 * MAX_REGION_WINDOW_BYTES / origin_count.max(1)).saturating_sub(self.byte_count)
    }

    pub fn get_free_bytes(&self, origin_count: usize) -> usize {
        self.get_limit(origin_count).saturating_sub(self.byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::{MILLISECOND, SECOND};

    /// Fills the window for 5 s, on a path that passes `get_rate(now)` bytes a millisecond. Returns the last limit.
    fn fill_window(max_offered_bytes: usize, get_rate: impl Fn(Micros) -> u64) -> usize {
        let (mut window, mut sent_bytes, mut passed_bytes) = (SendWindow::default(), 0, 0);
        for now in (0..5 * SECOND).step_by(MILLISECOND as usize) {
            if let byte_count @ 1.. = window.get_free_bytes(1).min(max_offered_bytes) {
                sent_bytes += byte_count as u64;
                window.entries.push_back(SentEntry { sent_at: now, position: (StreamId(0), sent_bytes), byte_count });
                window.byte_count += byte_count;
            }
            passed_bytes = sent_bytes.min(passed_bytes + get_rate(now));
            window.confirm_entries(now, |(_, offset)| offset <= passed_bytes);
            window.adjust_limit(now, RESPONSE_TIMEOUT, 1);
        }
        window.get_limit(1)
    }

    #[test]
    fn standing_queue_shrinks_the_window_and_a_pause_does_not() {
        assert!((150_000..260_000).contains(&fill_window(2_000, |_| 1_000)));
        let pause = 4 * SECOND..4_700 * MILLISECOND;
        let limit = fill_window(2_000, |now| if pause.contains(&now) { 0 } else { 100_000 });
        assert_eq!(limit, MAX_REGION_WINDOW_BYTES);
    }
}
