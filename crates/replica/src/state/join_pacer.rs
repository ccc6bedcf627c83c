//! Bounds the bulk joins of a turn by their time. See `journal/engine-time.md`.
//!
//! A byte of increments takes about 10 ns to join, and a byte of scores with live standings ten times as long.

use latchdb_replication::Micros;

/// A commit waits for five turns, at its origin and at its mirror.
const TURN_DURATION: Micros = 500;
/// A smaller join is dominated by its fixed costs, so it is no sample.
const MIN_SAMPLE_BYTES: usize = 2 << 10;
const SAMPLE_COUNT: usize = 4;

/// See `Replica::set_step_clock`.
pub(crate) type StepClock = Box<dyn Fn() -> Micros + Send>;

pub(super) struct JoinPacer {
    read_clock: Option<StepClock>,
    /// The bytes that fit `TURN_DURATION`, at the rate of each of the last joins.
    turn_sizes: [usize; SAMPLE_COUNT],
}

impl JoinPacer {
    /// Without `read_clock`, it limits nothing.
    pub fn new(read_clock: Option<StepClock>) -> JoinPacer {
        JoinPacer { read_clock, turn_sizes: [usize::MAX; SAMPLE_COUNT] }
    }

    /// Calls `join_sections`, which joins `byte_count` bytes, and records its rate.
    pub fn measure_join(&mut self, byte_count: usize, join_sections: impl FnOnce()) {
        let Some(read_clock) = self.read_clock.as_ref().filter(|_| byte_count >= MIN_SAMPLE_BYTES) else {
            return join_sections();
        };
        let started_at = read_clock();
        join_sections();
        let duration = read_clock().saturating_sub(started_at).max(1);
        self.turn_sizes.rotate_left(1);
        self.turn_sizes[SAMPLE_COUNT - 1] = (byte_count as u64 * TURN_DURATION / duration) as usize;
    }

    /// Returns the bytes that fit a turn. It uses the fastest recent join, because a preempted thread makes one look slow.
    pub fn get_turn_bytes(&self) -> usize {
        self.turn_sizes.into_iter().fold(MIN_SAMPLE_BYTES, usize::max)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    /// Returns the limit after joins of 10,000 bytes that take `durations`.
    fn compute_turn_bytes(durations: &[Micros]) -> usize {
        let time = Arc::new(AtomicU64::new(0));
        let clock_time = time.clone();
        let mut pacer = JoinPacer::new(Some(Box::new(move || clock_time.load(Ordering::Relaxed))));
        for &duration in durations {
            pacer.measure_join(10_000, || _ = time.fetch_add(duration, Ordering::Relaxed));
        }
        pacer.get_turn_bytes()
    }

    #[test]
    fn slow_joins_shorten_a_turn_unless_a_recent_one_was_fast() {
        assert_eq!(compute_turn_bytes(&[100, 1000, 1000, 1000, 1000]), 5000);
        assert_eq!(compute_turn_bytes(&[1000, 100, 9000, 9000, 9000]), 50_000);
        assert_eq!(compute_turn_bytes(&[1_000_000; SAMPLE_COUNT]), MIN_SAMPLE_BYTES);
    }
}
