//! The hybrid logical clock.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, ReplicaId, Timestamp};

/// Microseconds on a monotonic clock with an arbitrary origin.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1000 * MILLISECOND;

/// The number of consecutive round trips from which a delay is estimated.
const MIN_EXCHANGE_COUNT: u32 = 5;

/// Advances with the monotonic clock, and jumps forward to every timestamp that it observes.
///
/// Races are ordered by these clocks, so one wrong wall clock must not move them. A starting replica takes the time of
/// the first serving peer that answers a probe. If there is none, it takes the lower median of its own wall clock and
/// those of the other starting replicas. Until then, its timestamps are only logical.
pub(crate) struct HybridClock {
    timestamp: Timestamp,
    updated_at: Micros,
    /// The greatest argument of `observe_delta_timestamp`.
    delta_timestamp: Timestamp,
    delay_estimators: BTreeMap<RegionId, DelayEstimator>,
    /// `None` once the clock is set.
    wall_clocks: Option<WallClocks>,
}

/// Each clock is a reading minus the `Micros` of that reading, modulo 2^64.
struct WallClocks {
    own_offset: Timestamp,
    peer_offsets: BTreeMap<ReplicaId, Timestamp>,
}

/// Estimates the delay of the replies from one site. An excess would advance every clock of the cluster for good.
#[derive(Default)]
struct DelayEstimator {
    min_round_trip: Option<Micros>,
    /// The number of round trips that did not overlap. Overlapping ones may all have waited for the same connection.
    exchange_count: u32,
    last_exchange_end: Micros,
}

impl DelayEstimator {
    /// Records a `round_trip` that ends at `now`, and returns a lower estimate of the delay of its reply.
    fn estimate_delay(&mut self, now: Micros, round_trip: Micros) -> Micros {
        if now.saturating_sub(round_trip) >= self.last_exchange_end {
            (self.exchange_count, self.last_exchange_end) = (self.exchange_count.saturating_add(1), now);
        }
        // While round trips keep falling, they may include a handshake or a queue.
        let minimum = self.min_round_trip.filter(|&minimum| minimum <= round_trip);
        self.min_round_trip = minimum.or(Some(round_trip));
        // Slightly less than half of the shortest keeps asymmetric routes from advancing the clocks in a cycle.
        minimum.filter(|_| self.exchange_count >= MIN_EXCHANGE_COUNT).map_or(0, |minimum| minimum * 7 / 16)
    }
}

impl HybridClock {
    pub fn new(wall_clock: Timestamp, now: Micros) -> HybridClock {
        let wall_clocks = WallClocks { own_offset: wall_clock.wrapping_sub(now), peer_offsets: BTreeMap::new() };
        HybridClock {
            timestamp: 0,
            updated_at: now,
            delta_timestamp: 0,
            delay_estimators: BTreeMap::new(),
            wall_clocks: Some(wall_clocks),
        }
    }

    pub fn is_set(&self) -> bool {
        self.wall_clocks.is_none()
    }

    /// Returns the reading for a probe reply. Peers adopt that of a serving replica, so it is never the wall clock.
    pub fn read_for_peer(&self, now: Micros, is_serving: bool) -> Timestamp {
        let wall_clocks = self.wall_clocks.as_ref().filter(|_| !is_serving);
        wall_clocks.map_or(self.read(now), |clocks| clocks.own_offset.wrapping_add(now))
    }

    /// Records the `reading` of a `peer` that may be starting. It has no effect once the clock is set.
    pub fn record_wall_clock(&mut self, now: Micros, peer: ReplicaId, reading: Timestamp) {
        if let Some(clocks) = &mut self.wall_clocks {
            clocks.peer_offsets.insert(peer, reading.wrapping_sub(now));
        }
    }

    pub fn has_wall_clock(&self, peer: ReplicaId) -> bool {
        self.wall_clocks.as_ref().is_some_and(|clocks| clocks.peer_offsets.contains_key(&peer))
    }

    /// Sets the clock from the recorded wall clocks, unless it is set.
    pub fn adopt_median_wall_clock(&mut self, now: Micros) {
        let Some(WallClocks { own_offset, peer_offsets }) = self.wall_clocks.take() else { return };
        let offsets = peer_offsets.into_values().chain([own_offset]);
        let mut readings = Vec::from_iter(offsets.map(|offset| offset.wrapping_add(now)));
        readings.sort_unstable();
        self.observe_timestamp(now, self.read(now).max(readings[(readings.len() - 1) / 2]));
    }

    pub fn read(&self, now: Micros) -> Timestamp {
        self.timestamp + now.saturating_sub(self.updated_at)
    }

    /// Returns a timestamp greater than every observed one.
    pub fn get_next_timestamp(&self, now: Micros) -> Timestamp {
        self.read(now).max(self.timestamp + 1).max(self.delta_timestamp + 1)
    }

    pub fn get_delta_timestamp(&self) -> Timestamp {
        self.delta_timestamp
    }

    pub fn observe_delta_timestamp(&mut self, timestamp: Timestamp) {
        self.delta_timestamp = self.delta_timestamp.max(timestamp.min(Timestamp::MAX / 2));
    }

    /// `timestamp` is at least the result of `get_next_timestamp`.
    pub fn observe_timestamp(&mut self, now: Micros, timestamp: Timestamp) {
        (self.timestamp, self.updated_at) = (timestamp, now);
    }

    /// Advances to the clock of a serving peer in `site`, whose reply after `round_trip` had `reading`.
    ///
    /// Timestamps alone leave this clock one network delay behind the fastest. This replica would then pass the close
    /// timestamp of a key only on receiving it, and its seal would take three trips between regions instead of two.
    pub fn synchronize_with_peer(&mut self, now: Micros, site: RegionId, reading: Timestamp, round_trip: Micros) {
        self.wall_clocks = None;
        let delay = self.delay_estimators.entry(site).or_default().estimate_delay(now, round_trip);
        self.observe_timestamp(now, self.read(now).max(reading + delay));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_that_waited_for_one_connection_do_not_advance_the_clock() {
        let (mut clock, one_way_delay) = (HybridClock::new(0, SECOND), 20 * MILLISECOND);
        // The peers' clocks equal `now`.
        let mut receive_reply = |now, round_trip| {
            clock.synchronize_with_peer(now, RegionId(1), now - one_way_delay, round_trip);
            clock.read(now) as i64 - now as i64
        };
        for index in 0..10 {
            assert_eq!(receive_reply(SECOND + index, 400 * MILLISECOND + index), -20_000);
        }
        let offsets = [2, 3, 4, 5].map(|seconds| receive_reply(seconds * SECOND, 2 * one_way_delay));
        assert_eq!(offsets, [-20_000, -20_000, -20_000, -2_500]);
    }
}
