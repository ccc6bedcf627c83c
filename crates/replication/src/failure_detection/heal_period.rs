//! Tells the heal of a partition from a fault of this replica. See `journal/heal-queues.md`.
//!
//! After a partition, every member of a region has a backlog, and each finishes it at another time. The rules for one slow
//! member would then refuse sealable updates at most origins, and move roles and clients while no machine has time to spare.

use crate::clock::{Micros, SECOND};

/// How long the origins get to follow the first of them that is current. Seals wait for them meanwhile.
const CATCH_UP_DURATION: Micros = 4 * SECOND;
/// How long the members get from then on to join their bulk sections.
const RECOVERY_DURATION: Micros = 10 * SECOND;
/// A backlog that keeps arriving for this long is that of a narrow link, and no longer hides a slow member.
const MAX_HEAL_DURATION: Micros = 60 * SECOND;

#[derive(Clone, Copy, Default)]
pub(crate) struct HealPeriod {
    /// The first and the last time of the latest series of samples with a shared backlog.
    backlog_times: Option<(Micros, Micros)>,
}

impl HealPeriod {
    /// Call it while this replica receives a backlog of another region that every origin of its own region lacks too.
    pub fn record_shared_backlog(&mut self, now: Micros) {
        let series = self.backlog_times.filter(|&(_, last)| now < last + RECOVERY_DURATION);
        self.backlog_times = Some((series.map_or(now, |(first, _)| first), now));
    }

    fn is_within(&self, now: Micros, duration: Micros) -> bool {
        self.backlog_times.is_some_and(|(first, last)| now < last.min(first + MAX_HEAL_DURATION) + duration)
    }

    /// Whether an origin may trail the others in the urgent sections of other regions.
    pub fn is_catching_up(&self, now: Micros) -> bool {
        self.is_within(now, CATCH_UP_DURATION)
    }

    /// Whether a member may be slow, or trail the others, because of the heal.
    pub fn is_recovering(&self, now: Micros) -> bool {
        self.is_within(now, RECOVERY_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds of 200 in which the period is catching up, and those in which it is recovering.
    fn list_active_seconds(has_backlog: impl Fn(u64) -> bool) -> [Vec<u64>; 2] {
        let (mut period, mut active_seconds) = (HealPeriod::default(), [Vec::new(), Vec::new()]);
        for second in 0..200 {
            if has_backlog(second) {
                period.record_shared_backlog(second * SECOND);
            }
            active_seconds[0].extend(period.is_catching_up(second * SECOND).then_some(second));
            active_seconds[1].extend(period.is_recovering(second * SECOND).then_some(second));
        }
        active_seconds
    }

    #[test]
    fn period_outlasts_each_backlog() {
        let expected = [Vec::from_iter((5..11).chain(150..154)), Vec::from_iter((5..17).chain(150..160))];
        assert_eq!(list_active_seconds(|second| [5, 6, 7, 150].contains(&second)), expected);
    }

    #[test]
    fn period_ends_although_backlogs_keep_arriving() {
        assert_eq!(list_active_seconds(|second| second % 3 == 0), [Vec::from_iter(0..64), Vec::from_iter(0..70)]);
    }
}
