//! Estimates how overloaded this replica's region is. Intervals and timeouts grow with it, so that lateness causes fewer
//! messages, and not more.

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::failure_detection::health::{Health, PeerStatus, find_quantile};

/// A round trip within a region is shorter than this unless its messages wait in queues.
const NORMAL_ROUND_TRIP: Micros = 20 * MILLISECOND;
const MAX_QUEUEING_DELAY: Micros = 500 * MILLISECOND;
/// The time constant of the moving average.
const AVERAGING_PERIOD: Micros = SECOND;
/// Each such queueing delay adds the default length of an interval to it.
const DELAY_PER_INTERVAL: Micros = 20 * MILLISECOND;
/// The same for a timeout. Only the delay beyond `DELAY_PER_INTERVAL` counts, since longer timeouts slow failover.
const DELAY_PER_TIMEOUT_MS: u64 = 50;
const MAX_INTERVAL_PERCENT: u64 = 800;
/// In a region that is short of CPU, fewer and larger messages leave more of it for joins. See `journal/broadcast.md`.
const CONGESTED_INTERVAL_PERCENT: u64 = 175;

#[derive(Clone, Copy, Default)]
pub(crate) struct OverloadEstimate {
    /// A moving average of how far the median round trip exceeds `NORMAL_ROUND_TRIP`.
    queueing_delay: Micros,
    /// How much longer than their defaults the intervals are.
    extra_interval_percent: u64,
    sampled_at: Micros,
}

impl OverloadEstimate {
    /// Adds a sample of the last `round_trips` to the peers in the region, and of the `statuses` of the live ones of its
    /// `member_count` members. Up to a third of them may be slow without effect, since others pass frames on for them.
    pub fn add_sample(&mut self, now: Micros, round_trips: Vec<Micros>, statuses: &[PeerStatus], member_count: usize) {
        let delay = find_quantile(round_trips, 49).saturating_sub(NORMAL_ROUND_TRIP).min(MAX_QUEUEING_DELAY);
        // One long pause of this process must not replace the average.
        let weight = (now - self.sampled_at).min(AVERAGING_PERIOD / 4);
        let queueing_delay = (self.queueing_delay * (AVERAGING_PERIOD - weight) + delay * weight) / AVERAGING_PERIOD;

        let congested_count =
            statuses.iter().filter(|status| status.is_leaving || status.health == Health::Congested).count();
        let min_percent = if 3 * congested_count >= member_count { CONGESTED_INTERVAL_PERCENT } else { 100 };
        let percent = (100 + 100 * queueing_delay / DELAY_PER_INTERVAL).clamp(min_percent, MAX_INTERVAL_PERCENT);
        *self = OverloadEstimate { queueing_delay, extra_interval_percent: percent - 100, sampled_at: now };
    }

    /// Returns `timeout` unchanged unless messages wait in queues.
    pub fn scale_timeout(&self, timeout: Micros) -> Micros {
        timeout
            + timeout / DELAY_PER_TIMEOUT_MS * (self.queueing_delay.saturating_sub(DELAY_PER_INTERVAL) / MILLISECOND)
    }

    pub fn is_region_congested(&self) -> bool {
        self.extra_interval_percent + 100 >= CONGESTED_INTERVAL_PERCENT
    }

    pub fn scale_interval(&self, interval: Micros) -> Micros {
        interval + interval * self.extra_interval_percent / 100
    }
}
