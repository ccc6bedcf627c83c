//! Raises an alarm while this replica keeps refusing requests for a lack of capacity.

use latchdb_command::ReasonCode;
use latchdb_replication::{Micros, SECOND};

use crate::monitoring::alarms::Alarms;

const ALARM_KIND: &str = "overloaded";
const REASONS: [ReasonCode; 7] = [
    ReasonCode::MinorityBacklog,
    ReasonCode::UpdateQueue,
    ReasonCode::Backlogged,
    ReasonCode::LogFull,
    ReasonCode::MemoryLimit,
    ReasonCode::WaitingLimit,
    ReasonCode::NarrowLink,
];
/// The alarm starts once this many seconds of the window had a refusal, and ends once none had.
const MIN_REFUSING_SECONDS: u32 = 5;
const WINDOW_SECONDS: u32 = 10;

#[derive(Clone, Copy, Default)]
struct RefusalHistory {
    last_count: u64,
    /// One bit for each second of the window, which is set if that second had a refusal.
    refusing_seconds: u16,
}

#[derive(Default)]
pub(crate) struct OverloadAlarm {
    /// Indexed like `REASONS`.
    histories: [RefusalHistory; REASONS.len()],
    next_sample_at: Micros,
}

impl OverloadAlarm {
    pub fn run_timers(&mut self, now: Micros, alarms: &mut Alarms, get_refusal_count: impl Fn(ReasonCode) -> u64) {
        if now < self.next_sample_at {
            return;
        }
        self.next_sample_at = now + SECOND;
        let (mut refusing_seconds, mut names) = (0, Vec::new());
        for (history, reason) in self.histories.iter_mut().zip(REASONS) {
            let count = get_refusal_count(reason);
            let has_refused = std::mem::replace(&mut history.last_count, count) < count;
            history.refusing_seconds = (history.refusing_seconds << 1 | u16::from(has_refused)) % (1 << WINDOW_SECONDS);
            refusing_seconds |= history.refusing_seconds;
            names.extend((history.refusing_seconds != 0).then_some(reason.get_name()));
        }
        if names.is_empty() {
            alarms.clear_alarm(ALARM_KIND);
        } else if refusing_seconds.count_ones() >= MIN_REFUSING_SECONDS {
            let description = format!("this replica is overloaded, and keeps refusing requests: {}", names.join(", "));
            alarms.raise_alarm(ALARM_KIND, description);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds up to 40 after which the alarm is raised.
    fn list_alarm_seconds(refused_reason: ReasonCode, is_refusing: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut alarm, mut alarms, mut count) = (OverloadAlarm::default(), Alarms::default(), 0);
        let is_raised = |&second: &u64| {
            count += u64::from(is_refusing(second));
            alarm.run_timers(second * SECOND, &mut alarms, |reason| if reason == refused_reason { count } else { 0 });
            alarms.is_raised(ALARM_KIND)
        };
        (0..40).filter(is_raised).collect()
    }

    #[test]
    fn only_sustained_overload_raises_the_alarm() {
        assert_eq!(list_alarm_seconds(ReasonCode::Backlogged, |second| second % 10 < 4), [0u64; 0]);
        assert_eq!(list_alarm_seconds(ReasonCode::KeyspaceUnavailable, |_| true), [0u64; 0]);
        assert_eq!(list_alarm_seconds(ReasonCode::LogFull, |second| second <= 12), Vec::from_iter(4..22));
    }
}
