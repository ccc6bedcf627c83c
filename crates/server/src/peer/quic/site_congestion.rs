//! Remembers the congestion that live data has met on the path to one site. See `journal/heal-queues.md`.
//!
//! The burst of a state delta can fill the queue of its sender's or its receivers' network interface, on a link that is far
//! from full. That queue is gone once the repair has yielded, so only congestion that returns stops a repair for long.

use std::time::{Duration, Instant};

/// How long `CongestionLevel::Queue` outlasts any report, and the limit for `CongestionLevel::Overflow`.
const CONGESTION_DURATION: Duration = Duration::from_secs(5);
const FIRST_OVERFLOW_DURATION: Duration = Duration::from_millis(500);
/// Each further overflow lasts this many times as long.
const BACKOFF_FACTOR: u32 = 4;
/// An overflow this long after the last one counts as the first.
const BACKOFF_RESET_PERIOD: Duration = Duration::from_secs(30);

/// What live data has recently met on the path to a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CongestionLevel {
    /// A standing queue, which can also be a busy CPU. Repair leaves TCP, and keeps a useful rate.
    Queue,
    /// Repair yields fully.
    Overflow,
}

#[derive(Default)]
pub(super) struct SiteCongestion {
    reported_at: Option<Instant>,
    /// The last report of `CongestionLevel::Overflow`, and for how long that level outlasts it.
    overflow: Option<(Instant, Duration)>,
}

impl SiteCongestion {
    pub fn record_level(&mut self, now: Instant, level: CongestionLevel) {
        self.reported_at = Some(now);
        if level == CongestionLevel::Overflow {
            let duration = match self.overflow {
                Some((time, duration)) if now < time + duration => duration,
                Some((time, duration)) if now < time + BACKOFF_RESET_PERIOD => duration * BACKOFF_FACTOR,
                _ => FIRST_OVERFLOW_DURATION,
            };
            self.overflow = Some((now, duration.min(CONGESTION_DURATION)));
        }
    }

    pub fn find_level(&self, now: Instant) -> Option<CongestionLevel> {
        if self.overflow.is_some_and(|(time, duration)| now < time + duration) {
            return Some(CongestionLevel::Overflow);
        }
        self.reported_at.filter(|&time| now < time + CONGESTION_DURATION).map(|_| CongestionLevel::Queue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_yields_longer_for_each_overflow_and_stays_off_tcp() {
        let (mut congestion, start) = (SiteCongestion::default(), Instant::now());
        let convert_time = |time_ms| start + Duration::from_millis(time_ms);
        // The second report belongs to the first overflow.
        let reports = [(0, 500), (400, 500), (1000, 2000), (4000, 5000), (10_000, 5000), (40_000, 500)];
        for (time_ms, expected_ms) in reports {
            congestion.record_level(convert_time(time_ms), CongestionLevel::Overflow);
            let count_ms = |is_counted: fn(Option<CongestionLevel>) -> bool| {
                (time_ms..).take_while(|&time_ms| is_counted(congestion.find_level(convert_time(time_ms)))).count()
            };
            assert_eq!(count_ms(|level| level == Some(CongestionLevel::Overflow)), expected_ms, "at {time_ms} ms");
            assert_eq!(count_ms(|level| level.is_some()), 5000, "at {time_ms} ms");
        }
    }
}
