//! The hybrid logical clock.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, Timestamp};

/// Microseconds on a monotonic clock with an arbitrary origin.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1000 * MILLISECOND;

/// Advances with the monotonic clock, and jumps forward to every timestamp that it observes.
///
/// The wall clock is read once, at the start. A cluster therefore converges on its fastest clock and keeps running at
/// the real rate.
pub(crate) struct HybridClock {
    timestamp: Timestamp,
    updated_at: Micros,
    min_round_trips: BTreeMap<RegionId, Micros>,
}

impl HybridClock {
    pub fn new(wall_clock: Timestamp, now: Micros) -> HybridClock {
        HybridClock { timestamp: wall_clock, updated_at: now, min_round_trips: BTreeMap::new() }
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
        (self.timestamp, self.updated_at) = (timestamp, now);
    }

    /// Advances to the clock of a peer in `region`, whose reply after `round_trip` had `reading`.
    ///
    /// Timestamps alone leave this clock one network delay behind the fastest. This replica would then pass the close
    /// timestamp of a key only on receiving it, and its seal would take three trips between regions instead of two.
    pub fn synchronize_with_peer(&mut self, now: Micros, region: RegionId, reading: Timestamp, round_trip: Micros) {
        let minimum = self.min_round_trips.entry(region).or_insert(Micros::MAX);
        // While round trips keep falling, they may include a handshake or a queue. Slightly less than half of the
        // shortest keeps asymmetric routes from advancing the clocks in a cycle.
        let delay = if round_trip >= *minimum { *minimum * 7 / 16 } else { 0 };
        *minimum = round_trip.min(*minimum);
        self.observe_timestamp(now, self.read(now).max(reading + delay));
    }
}
