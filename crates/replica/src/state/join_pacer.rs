//! Bounds the bulk joins of a turn by their time. See `journal/engine-time.md`.
//!
//! A byte of increments takes about 10 ns to join, and a byte of scores with live standings ten times as long.

use latchdb_replication::Micros;

/// A commit waits for five turns, at its origin and at its mirror.
const TURN_DURATION: Micros = 500;
/// A smaller join is dominated by its fixed costs, so it is no sample.
const MIN_SAMPLE_BYTES: usize = 2 << 10;
const SAMPLE_COUNT: usize = 4;
/// Limits a `CatchUp`, and so the delay that bulk joins add to an urgent section.
const MAX_CATCH_UP_DURATION: Micros = 16 * TURN_DURATION;

/// See `Replica::set_step_clock`.
pub(crate) type StepClock = Box<dyn Fn() -> Micros + Send>;

#[derive(Clone, Copy)]
pub(super) struct CatchUp {
    pub turn_count: usize,
    /// A thread that loses its core reaches this time before it has joined `turn_count` turns.
    deadline: Micros,
}

pub(super) struct JoinPacer {
    read_clock: Option<StepClock>,
    /// The bytes that fit `TURN_DURATION`, at the rate of each of the last joins.
    turn_sizes: [usize; SAMPLE_COUNT],
    /// When the joins of the last turn ended, if they left bulk sections.
    backlog_left_at: Option<Micros>,
}

impl JoinPacer {
    /// Without `read_clock`, it limits nothing.
    pub fn new(read_clock: Option<StepClock>) -> JoinPacer {
        JoinPacer { read_clock, turn_sizes: [usize::MAX; SAMPLE_COUNT], backlog_left_at: None }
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

    /// Call it after the joins of each turn.
    pub fn record_backlog(&mut self, has_backlog: bool) {
        self.backlog_left_at = self.read_clock.as_ref().filter(|_| has_backlog).map(|read_clock| read_clock());
    }

    /// Returns the joins that take as long as a backlog has waited for other work, or for a core. With a fixed amount in each
    /// turn, a busy machine would join the less, the longer its turns get.
    pub fn plan_catch_up(&self) -> Option<CatchUp> {
        let now = self.read_clock.as_ref()?();
        let turn_count = ((now - self.backlog_left_at?).min(MAX_CATCH_UP_DURATION) / TURN_DURATION) as usize;
        Some(CatchUp { turn_count, deadline: now + MAX_CATCH_UP_DURATION })
    }

    pub fn has_expired(&self, catch_up: CatchUp) -> bool {
        self.read_clock.as_ref().is_none_or(|read_clock| read_clock() >= catch_up.deadline)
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
    fn backlog_gets_as_much_time_as_it_has_waited_up_to_a_limit() {
        let time = Arc::new(AtomicU64::new(0));
        let clock_time = time.clone();
        let mut pacer = JoinPacer::new(Some(Box::new(move || clock_time.load(Ordering::Relaxed))));
        let turn_counts = [(false, 3000), (true, 100), (true, 3000), (true, 1_000_000)].map(|(has_backlog, delay)| {
            pacer.record_backlog(has_backlog);
            time.fetch_add(delay, Ordering::Relaxed);
            pacer.plan_catch_up().map_or(0, |catch_up| catch_up.turn_count)
        });
        assert_eq!(turn_counts, [0, 0, 6, 16]);
        let catch_up = pacer.plan_catch_up().unwrap();
        let expirations = [MAX_CATCH_UP_DURATION - 1, 1].map(|delay| {
            time.fetch_add(delay, Ordering::Relaxed);
            pacer.has_expired(catch_up)
        });
        assert_eq!(expirations, [false, true]);
    }

    #[test]
    fn slow_joins_shorten_a_turn_unless_a_recent_one_was_fast() {
        assert_eq!(compute_turn_bytes(&[100, 1000, 1000, 1000, 1000]), 5000);
        assert_eq!(compute_turn_bytes(&[1000, 100, 9000, 9000, 9000]), 50_000);
        assert_eq!(compute_turn_bytes(&[1_000_000; SAMPLE_COUNT]), MIN_SAMPLE_BYTES);
    }
}
