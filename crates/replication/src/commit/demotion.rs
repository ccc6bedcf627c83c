//! Decides when this replica is too slow to own or mirror a stream. Every seal waits for the slowest origin.

use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::SLOW_COMMIT;
use crate::outbox::SyncTicket;

/// A disk is slow if its syncs take `SLOW_COMMIT` plus this many times as long as those of the other origins. Equal disks
/// differ by less under uneven load.
const SLOW_SYNC_FACTOR: u64 = 4;
/// A replica that keeps failing then delays seals for about 1% of the time.
const MAX_BACKOFF: Micros = 64 * SECOND;

/// Times the syncs of the log, at the resolution of the timer.
#[derive(Default)]
pub(crate) struct SyncMeter {
    /// The record being timed, and when it was first seen unsynced.
    watched: Option<(SyncTicket, Micros)>,
    /// How long `watched` has been seen unsynced.
    current_delay: Micros,
    last_delay: Micros,
    synced: SyncTicket,
}

impl SyncMeter {
    pub fn get_current_delay(&self) -> Micros {
        self.current_delay
    }

    /// Returns the duration of the last sync, or of the current one if that is longer.
    pub fn measure_delay(&mut self, now: Micros, written: SyncTicket, synced: SyncTicket) -> Micros {
        if self.watched.is_none_or(|(ticket, _)| ticket <= synced) {
            if std::mem::replace(&mut self.synced, synced) < synced {
                self.last_delay = self.current_delay;
            }
            self.watched = (synced < written).then_some((written, now));
        }
        self.current_delay = self.watched.map_or(0, |(_, since)| now - since);
        self.last_delay.max(self.current_delay)
    }
}

pub(crate) fn is_sync_slow(delay: Micros, peer_delay: Micros) -> bool {
    delay > SLOW_COMMIT + SLOW_SYNC_FACTOR * peer_delay
}

/// Tells a process that is paused for most of the time from one that has had a pause. Each pause may be too short for its
/// mirrors to close its stream.
#[derive(Default)]
pub(crate) struct StallMeter {
    resumed_at: Option<Micros>,
    is_repeated: bool,
}

impl StallMeter {
    /// Records that this process did not run for `duration`, until `now`.
    pub fn record_stall(&mut self, now: Micros, duration: Micros) {
        self.is_repeated = self.resumed_at.replace(now).is_some_and(|resumed_at| now - resumed_at < 2 * duration);
    }

    /// Returns whether a stall since the last call was longer than the run before it.
    pub fn take_repeated_stall(&mut self) -> bool {
        std::mem::take(&mut self.is_repeated)
    }
}

/// Follows a condition once that has been unchanged for a timeout.
#[derive(Default)]
pub(crate) struct DebouncedFlag {
    is_set: bool,
    agreed_at: Micros,
}

impl DebouncedFlag {
    pub fn update_flag(&mut self, now: Micros, condition: bool, timeout: Micros) -> bool {
        if condition == self.is_set || now >= self.agreed_at + timeout {
            (self.is_set, self.agreed_at) = (condition, now);
        }
        self.is_set
    }
}

/// Keeps a replica that has failed repeatedly from being an origin, four times as long after each failure.
#[derive(Default)]
pub(crate) struct Backoff {
    /// When the last failure was last observed.
    failed_at: Option<Micros>,
    is_failing: bool,
    duration: Micros,
}

impl Backoff {
    /// Returns whether the backoff lasts. There is none after the first failure in `MAX_BACKOFF`.
    pub fn update_demotion(&mut self, now: Micros, is_failing: bool) -> bool {
        if !std::mem::replace(&mut self.is_failing, is_failing) && is_failing {
            let is_repeated = self.failed_at.is_some_and(|failed_at| now < failed_at + self.duration + MAX_BACKOFF);
            self.duration = if is_repeated { (4 * self.duration).clamp(SECOND, MAX_BACKOFF) } else { 0 };
        }
        if is_failing {
            self.failed_at = Some(now);
        }
        self.failed_at.is_some_and(|failed_at| now < failed_at + self.duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_grows_with_repeated_failures_and_is_forgotten() {
        let (mut backoff, mut second) = (Backoff::default(), 0);
        for (pause_s, expected_s) in [(1, 0), (1, 1), (1, 4), (1, 16), (1, 64), (1, 64), (65, 0)] {
            second += pause_s;
            let failed_at = second;
            backoff.update_demotion(second * SECOND, true);
            while backoff.update_demotion(second * SECOND, false) {
                second += 1;
            }
            assert_eq!(second - failed_at, expected_s);
        }
    }
}
