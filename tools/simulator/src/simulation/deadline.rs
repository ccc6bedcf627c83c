//! Tells a slow cluster from one that hangs. A missed deadline fails the schedule in both cases.

use super::Simulation;
use crate::time::{Micros, SECOND};
use crate::violation::{Violation, ViolationKind};

/// A condition that does not hold this long after its deadline counts as a hang.
const HANG_TIMEOUT: Micros = 120 * SECOND;

/// The time limit of one condition.
#[must_use]
pub(super) struct Deadline {
    started_at: Micros,
    timeout: Micros,
    /// Why the condition did not hold when `timeout` had passed.
    missed: Option<Violation>,
}

impl Deadline {
    pub fn new(started_at: Micros, timeout: Micros) -> Deadline {
        Deadline { started_at, timeout, missed: None }
    }

    /// Restarts the timeout, unless it has been missed.
    pub fn restart_timeout(&mut self, now: Micros) {
        if self.missed.is_none() {
            self.started_at = now;
        }
    }

    /// Returns `None` once the timeout has passed.
    pub fn find_remaining_time(&self, now: Micros) -> Option<Micros> {
        (self.started_at + self.timeout).checked_sub(now).filter(|&remaining| remaining > 0)
    }

    /// Notes that the condition does not hold at `now`, because of `obstacle`. Fails if that is a hang.
    pub fn record_obstacle(&mut self, now: Micros, obstacle: Violation) -> Result<(), Violation> {
        if now >= self.started_at + self.timeout + HANG_TIMEOUT {
            return Err(Violation { kind: ViolationKind::Hang { duration: now - self.started_at }, ..obstacle });
        }
        if self.find_remaining_time(now).is_none() {
            self.missed.get_or_insert(obstacle);
        }
        Ok(())
    }

    /// Returns the violation of a condition that first held at `reached_at`, if it has missed the timeout.
    fn into_violation(self, reached_at: Micros) -> Option<Violation> {
        let kind = ViolationKind::Slow { duration: reached_at - self.started_at, timeout: self.timeout };
        Some(Violation { kind, ..self.missed? })
    }
}

impl Simulation {
    /// Ends `deadline`, whose condition first held at `reached_at`, and returns the time that this took. A slow schedule
    /// continues, so that it hides no later violation.
    pub(super) fn finish_deadline(&mut self, deadline: Deadline, reached_at: Micros) -> Micros {
        let duration = reached_at - deadline.started_at;
        if let Some(violation) = deadline.into_violation(reached_at) {
            self.cluster.trace_phase(|| violation.to_string());
            self.missed_deadline.get_or_insert(violation);
        }
        duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::violation::violation;

    /// Polls, once a second from 5 s on, a condition that holds after `duration` and has a timeout of 10 s.
    fn find_violation_kind(duration: Micros) -> Option<ViolationKind> {
        let (mut deadline, reached_at) = (Deadline::new(5 * SECOND, 10 * SECOND), 5 * SECOND + duration);
        let mut poll_times = (5 * SECOND..reached_at).step_by(SECOND as usize);
        let result = poll_times.try_for_each(|now| deadline.record_obstacle(now, violation!("not_ready", "n0")));
        result.err().or(deadline.into_violation(reached_at)).map(|violation| violation.kind)
    }

    #[test]
    fn missed_deadline_is_slow_if_its_condition_holds_later_and_a_hang_otherwise() {
        assert_eq!(find_violation_kind(10 * SECOND), None);
        for duration in [11 * SECOND, 130 * SECOND] {
            assert_eq!(find_violation_kind(duration), Some(ViolationKind::Slow { duration, timeout: 10 * SECOND }));
        }
        assert_eq!(find_violation_kind(131 * SECOND), Some(ViolationKind::Hang { duration: 130 * SECOND }));
    }
}
