//! Decides when the store tracks the new events of its tallies, which costs 8 bytes for each changed one.
//!
//! It does so while a peer may come to need a state delta. The longer the tracking has lasted, the more earlier events a
//! delta repeats, so a new absence restarts an old tracking. See `journal/aged-heals.md`.

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};

/// Events are tracked for up to this long after an absence, since a failed delta is requested again.
const MAX_EXTENSION: Micros = 30 * SECOND;
/// A short absence, such as that of every peer at a start, needs no delta. The extension is this many times its length.
const EXTENSION_FACTOR: Micros = 3;
/// A member that is absent for longer may be gone for good. No other member's absence restarts a younger tracking.
const MAX_MEMBER_ABSENCE: Micros = 15 * 60 * SECOND;
/// A partition restarts an older tracking, unless that serves another partition.
const MAX_AGE_AT_PARTITION: Micros = 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrackingStep {
    Stop,
    /// Starts the tracking if it does not run.
    Continue,
    Restart,
}

#[derive(Default)]
pub(crate) struct TrackingSchedule {
    started_at: Option<Micros>,
    absent_members: Vec<ReplicaId>,
    /// When the last of the members became absent.
    last_departure_at: Micros,
    /// Until when a partition, and an absent member, need the tracking.
    partition_end: Micros,
    absence_end: Micros,
}

impl TrackingSchedule {
    /// `absent_members` are those of this region that are unreachable or do not keep up.
    pub fn plan_step(&mut self, now: Micros, is_partitioned: bool, absent_members: Vec<ReplicaId>) -> TrackingStep {
        let has_departure = absent_members.iter().any(|member| !self.absent_members.contains(member));
        let age = self.started_at.map_or(0, |started_at| now - started_at);
        let is_restart_due = now >= self.partition_end
            && (is_partitioned && age > MAX_AGE_AT_PARTITION || has_departure && age > MAX_MEMBER_ABSENCE);
        let end = now + MAX_EXTENSION.min(EXTENSION_FACTOR * age + SECOND);
        if has_departure {
            self.last_departure_at = now;
        }
        if !absent_members.is_empty() && now < self.last_departure_at + MAX_MEMBER_ABSENCE {
            self.absence_end = end;
        }
        if is_partitioned {
            self.partition_end = end;
        }
        self.absent_members = absent_members;
        if now >= self.partition_end.max(self.absence_end) {
            self.started_at = None;
            return TrackingStep::Stop;
        }
        self.started_at = self.started_at.filter(|_| !is_restart_due).or(Some(now));
        if is_restart_due { TrackingStep::Restart } else { TrackingStep::Continue }
    }
}

#[cfg(test)]
mod tests {
    use super::TrackingStep::{Continue, Restart, Stop};
    use super::*;

    /// Each step has its second, whether a region is cut off, the absent members, and the expected result.
    fn check_steps(steps: &[(u64, bool, &[u16], TrackingStep)]) {
        let mut schedule = TrackingSchedule::default();
        for &(second, is_partitioned, members, expected) in steps {
            let members = members.iter().copied().map(ReplicaId).collect();
            assert_eq!(schedule.plan_step(second * SECOND, is_partitioned, members), expected, "second {second}");
        }
    }

    #[test]
    fn tracking_outlasts_an_absence_and_ends_for_a_member_that_never_returns() {
        check_steps(&[(0, true, &[1], Continue), (1, false, &[], Stop), (2, false, &[1], Continue)]);
        check_steps(&[(0, false, &[1], Continue), (20, false, &[1], Continue), (49, false, &[], Continue)]);
        check_steps(&[(0, false, &[1], Continue), (20, false, &[1], Continue), (50, false, &[], Stop)]);
        check_steps(&[(1, false, &[1], Continue), (900, false, &[1], Continue), (930, false, &[1], Stop)]);
    }

    #[test]
    fn new_absence_restarts_an_old_tracking_except_during_a_partition() {
        check_steps(&[(1, false, &[1], Continue), (62, true, &[1], Restart), (63, true, &[1], Continue)]);
        check_steps(&[(1, false, &[1], Continue), (800, false, &[1, 2], Continue), (902, false, &[3], Restart)]);
        let partition = (0..100).map(|index| (index * 20, true, [&[][..], &[1]][index as usize % 2], Continue));
        check_steps(&Vec::from_iter(partition));
    }
}
