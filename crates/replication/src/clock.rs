//! The hybrid logical clock.

use latchdb_command::Timestamp;

/// Microseconds on a monotonic clock with an arbitrary origin.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1000 * MILLISECOND;

/// Advances with the monotonic clock, and jumps forward to every timestamp that it observes.
///
/// The wall clock is read once, at the start. A cluster therefore converges on its fastest clock and keeps running at
/// the real rate, so skew delays seals by one network delay at most.
pub(crate) struct HybridClock {
    timestamp: Timestamp,
    updated_at: Micros,
}

impl HybridClock {
    pub fn new(wall_clock: Timestamp, now: Micros) -> HybridClock {
        HybridClock { timestamp: wall_clock, updated_at: now }
    }

    pub fn read(&self, now: Micros) -> Timestamp {
        self.timestamp + now.saturating_sub(self.updated_at)
    }

    /// Returns a timestamp greater than every observed one.
    pub fn get_next_timestamp(&self, now: Micros) -> Timestamp {
        self.read(now).max(self.timestamp + 1)
    }

    /// `timestamp` is at least the result of `get_next_timestamp`.
    pub fn observe_timestamp(&mut self, now: Micros, timestamp: Timestamp) {
        *self = HybridClock { timestamp, updated_at: now };
    }
}
