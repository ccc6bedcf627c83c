//! Rates how promptly this replica exchanges messages, so that its region's best machines pass the frames on.

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Micros, SECOND};

/// Smaller differences between machines are not worth a change of roles.
const DELAY_MARGIN: Micros = MILLISECOND;
/// The moving average spans about this many timer intervals. Roles that follow noise cost more than slow machines.
const SAMPLE_COUNT: u64 = 256;
/// One long pause counts no more than this.
const MAX_DELAY: Micros = 100 * MILLISECOND;
/// Long enough that the intervals do not oscillate under a steady load.
const CONGESTION_PERIOD: Micros = 10 * SECOND;

/// How well a member can pass frames on, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// It is more prompt than the median member, and is preferred as a hub.
    Fast,
    #[default]
    Normal,
    /// It is much less prompt than the median member.
    Slow,
    /// It has recently been unable to apply batches as fast as the cluster commits them.
    Congested,
    Unreachable,
}

/// What a replica reports about itself in reply to a probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub incarnation: u64,
    /// The replica appends to none of its streams of a lower generation.
    pub active_generation: u64,
    /// Whether its log works.
    pub can_vote: bool,
    /// Whether it accepts new streams to mirror.
    pub can_mirror: bool,
    pub is_leaving: bool,
    /// Whether it cannot apply batches as fast as the cluster commits them.
    pub is_backlogged: bool,
    /// A moving average of the upper quartile of its round trips within its region.
    pub round_trip_us: u32,
    pub health: Health,
    /// Whether it has verified two copies of what it has applied from its region.
    pub has_two_copies: bool,
}

#[derive(Default)]
pub(crate) struct HealthMeter {
    /// `SAMPLE_COUNT` times the moving average.
    delay_sum: Micros,
    congested_until: Micros,
}

impl HealthMeter {
    /// Updates the round trip and the health in `status`, from the `round_trips` to the live peers in the region and
    /// from the `peer_delays` that they report. Round trips include every wait for a core, also in the network stack.
    pub fn update_rating(
        &mut self,
        now: Micros,
        status: &mut PeerStatus,
        round_trips: Vec<Micros>,
        peer_delays: Vec<Micros>,
        is_serving: bool,
    ) {
        self.delay_sum -= self.delay_sum / SAMPLE_COUNT;
        // Just below the upper quartile, so that one slow peer of four does not make this replica seem slow too.
        self.delay_sum += find_quantile(round_trips, 74).min(MAX_DELAY);
        let own_delay = self.delay_sum / SAMPLE_COUNT;
        status.round_trip_us = own_delay as u32;
        let median_delay = find_quantile(peer_delays, 50);
        if status.is_backlogged && is_serving {
            self.congested_until = now + CONGESTION_PERIOD;
        }
        let health = if now < self.congested_until {
            Health::Congested
        } else {
            rate_delay(own_delay, median_delay, status.health)
        };
        if std::mem::replace(&mut status.health, health) != health {
            tracing::debug!(?health, round_trip_us = own_delay, median_us = median_delay, "changed health");
        }
    }
}

pub(crate) fn find_quantile(mut delays: Vec<Micros>, percent: usize) -> Micros {
    delays.sort_unstable();
    delays.get(delays.len() * percent / 100).copied().unwrap_or(0)
}

/// Returns the `minimum_count` of `peers` that have the lowest ratings, and all that tie with them. Ties keep their order.
pub(crate) fn select_best<R: Ord>(
    mut peers: Vec<ReplicaId>,
    minimum_count: usize,
    rate_peer: impl Fn(&ReplicaId) -> R,
) -> Vec<ReplicaId> {
    peers.sort_by_key(&rate_peer);
    if let Some(worst) = peers.get(minimum_count.saturating_sub(1)).map(&rate_peer) {
        peers.retain(|peer| rate_peer(peer) <= worst);
    }
    peers
}

/// Each limit favors the `current` rating. For a fast member that also allows for the work of a hub.
fn rate_delay(delay: Micros, median_delay: Micros, current: Health) -> Health {
    let fast_percent = if current == Health::Fast { 140 } else { 85 };
    let slow_percent = if current >= Health::Slow { 140 } else { 180 };
    if delay < median_delay * fast_percent / 100 {
        Health::Fast
    } else if delay <= median_delay * slow_percent / 100 + DELAY_MARGIN {
        Health::Normal
    } else {
        Health::Slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_a_delay_against_the_median_with_hysteresis() {
        assert_eq!(rate_delay(800, 1000, Health::Normal), Health::Fast);
        assert_eq!(rate_delay(1200, 1000, Health::Normal), Health::Normal);
        assert_eq!(rate_delay(1200, 1000, Health::Fast), Health::Fast);
        assert_eq!(rate_delay(3500, 1000, Health::Fast), Health::Slow);
        assert_eq!(rate_delay(150, 10, Health::Normal), Health::Normal);
    }
}
