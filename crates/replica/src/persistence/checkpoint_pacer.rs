//! Divides the engine thread between the scan of a checkpoint and the updates. See `journal/background-pacing.md`.

use latchdb_replication::{MILLISECOND, Micros};

/// Holds a scan to a fifth of the engine thread, if its steps take `NOMINAL_STEP_DURATION`.
pub(crate) const STEP_INTERVAL: Micros = 900;
pub(crate) const NOMINAL_STEP_DURATION: Micros = 180;
/// A longer step was interrupted, and counts as this long.
const MAX_STEP_DURATION: Micros = 4 * NOMINAL_STEP_DURATION;
/// Between these values of `Demand::log_fill_percent`, the interval falls from `STEP_INTERVAL` to `MIN_STEP_INTERVAL`.
const ACCELERATION_START_PERCENT: u64 = 70;
const ACCELERATION_END_PERCENT: u64 = 90;
const MIN_STEP_INTERVAL: Micros = 300;
/// In a saturated engine, the interval is this long up to the first of `SATURATED_PERCENTS`, and `STEP_INTERVAL` at the second.
const SATURATED_STEP_INTERVAL: Micros = 2 * STEP_INTERVAL;
const SATURATED_PERCENTS: [u64; 2] = [40, 60];
/// While received batches or updates wait, a checkpoint that nothing awaits takes only enough steps to finish at all.
const BUSY_STEP_INTERVAL: Micros = 20 * MILLISECOND;
/// A saturated engine runs few and long turns, so one turn takes up to this many overdue nominal steps.
const MAX_STEPS_PER_TURN: u64 = 8;

/// What competes for the engine thread in one turn.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// Whether truncation or durability waits for the checkpoint.
    pub is_awaited: bool,
    /// The result of `Replicator::get_log_fill_percent`.
    pub log_fill_percent: u64,
    /// Whether received batches wait to be applied.
    pub has_backlog: bool,
    /// The result of `Replicator::is_saturated`.
    pub is_saturated: bool,
}

impl Demand {
    fn compute_step_interval(self) -> Micros {
        let interpolate = |[start_percent, end_percent]: [u64; 2], [longest, shortest]: [Micros; 2]| {
            let excess_percent = self.log_fill_percent.clamp(start_percent, end_percent) - start_percent;
            longest - (longest - shortest) * excess_percent / (end_percent - start_percent)
        };
        if self.is_saturated && self.log_fill_percent < ACCELERATION_START_PERCENT {
            interpolate(SATURATED_PERCENTS, [SATURATED_STEP_INTERVAL, STEP_INTERVAL])
        } else {
            interpolate([ACCELERATION_START_PERCENT, ACCELERATION_END_PERCENT], [STEP_INTERVAL, MIN_STEP_INTERVAL])
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CheckpointPacer {
    next_step_at: Micros,
    /// How much longer than their budgets the steps of the earlier turns have taken.
    excess_duration: Micros,
}

impl CheckpointPacer {
    pub fn new(now: Micros) -> CheckpointPacer {
        CheckpointPacer { next_step_at: now, excess_duration: 0 }
    }

    pub fn get_deadline(&self) -> Micros {
        self.next_step_at
    }

    /// Spends the budget of the turn at `now` on calls of `run_step`, which returns its duration, or `None` if it has no work.
    pub fn run_due_steps(&mut self, now: Micros, demand: Demand, mut run_step: impl FnMut() -> Option<Micros>) {
        let budget = self.take_due_steps(now, demand) * NOMINAL_STEP_DURATION;
        let mut duration = self.excess_duration;
        while duration < budget
            && let Some(step_duration) = run_step()
        {
            duration += step_duration.clamp(1, MAX_STEP_DURATION);
        }
        self.excess_duration = duration.saturating_sub(budget);
    }

    /// Returns the number of nominal steps that are due in the turn at `now`.
    fn take_due_steps(&mut self, now: Micros, demand: Demand) -> u64 {
        let Some(delay) = now.checked_sub(self.next_step_at) else { return 0 };
        let interval = demand.compute_step_interval();
        if demand.is_awaited || demand.log_fill_percent > ACCELERATION_START_PERCENT {
            self.next_step_at = now - delay % interval + interval;
            return MAX_STEPS_PER_TURN.min(1 + delay / interval);
        }
        if (demand.has_backlog || demand.is_saturated) && delay < BUSY_STEP_INTERVAL {
            return 0;
        }
        self.next_step_at = now + interval;
        1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BACKLOGGED: Demand =
        Demand { is_awaited: false, log_fill_percent: 0, has_backlog: true, is_saturated: false };

    /// Returns the steps of 900 ms, in turns of `turn_duration` microseconds.
    fn count_steps(turn_duration: usize, demand: Demand) -> u64 {
        let mut pacer = CheckpointPacer::new(1);
        (0..=900 * MILLISECOND).step_by(turn_duration).map(|now| pacer.take_due_steps(now, demand)).sum()
    }

    #[test]
    fn awaited_checkpoint_keeps_its_rate_in_long_turns() {
        for turn_duration in [100, 1_000, 5_000] {
            assert_eq!(count_steps(turn_duration, Demand { is_awaited: true, ..BACKLOGGED }), 1_000);
        }
    }

    #[test]
    fn other_checkpoint_yields_to_a_backlog() {
        assert!((40..=45).contains(&count_steps(100, BACKLOGGED)));
        assert_eq!(count_steps(100, Demand { has_backlog: false, ..BACKLOGGED }), 1_000);
    }

    #[test]
    fn rate_triples_as_the_log_fills() {
        let step_counts = [70, 80, 200].map(|log_fill_percent| {
            count_steps(1_000, Demand { log_fill_percent, has_backlog: false, is_awaited: true, is_saturated: false })
        });
        assert_eq!(step_counts, [1_000, 1_500, 3_000]);
    }

    #[test]
    fn checkpoint_yields_to_queued_updates_until_the_log_fills() {
        let demand = Demand { has_backlog: false, is_saturated: true, ..BACKLOGGED };
        assert!((40..=45).contains(&count_steps(100, demand)));
        let step_counts = [0, 40, 50, 60, 90]
            .map(|log_fill_percent| count_steps(1_000, Demand { log_fill_percent, is_awaited: true, ..demand }));
        assert_eq!(step_counts, [500, 500, 667, 1_000, 3_000]);
    }

    #[test]
    fn share_of_the_engine_does_not_depend_on_the_duration_of_a_step() {
        for step_duration in [20, 180, 600] {
            let (mut pacer, mut total_duration) = (CheckpointPacer::new(1), 0);
            for now in (0..=900 * MILLISECOND).step_by(1_000) {
                pacer.run_due_steps(now, Demand { is_awaited: true, ..BACKLOGGED }, || {
                    total_duration += step_duration;
                    Some(step_duration)
                });
            }
            assert_eq!(total_duration, 180 * MILLISECOND, "step_duration {step_duration}");
        }
    }

    #[test]
    fn turn_after_a_pause_is_bounded() {
        let demand = Demand { is_awaited: true, ..BACKLOGGED };
        let mut pacer = CheckpointPacer::new(0);
        assert_eq!(pacer.take_due_steps(5_000 * MILLISECOND, demand), MAX_STEPS_PER_TURN);
        assert_eq!(pacer.take_due_steps(5_000 * MILLISECOND, demand), 0);
    }
}
