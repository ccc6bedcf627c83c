//! Rates how promptly this replica exchanges messages, so that its region's best machines pass the frames on.

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;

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
pub enum Fitness {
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

#[derive(Default)]
pub(crate) struct FitnessMeter {
    /// `SAMPLE_COUNT` times the moving average.
    delay_sum: Micros,
    congested_until: Micros,
}

impl FitnessMeter {
    /// Round trips include every wait for a core, in this process and in the network stack below it.
    pub fn update_rating(&mut self, context: &mut Context, is_serving: bool) {
        let round_trips = context
            .list_local_peers()
            .filter(|&peer| context.is_live(peer))
            .filter_map(|peer| context.detector.get_last_round_trip(peer));
        self.delay_sum -= self.delay_sum / SAMPLE_COUNT;
        self.delay_sum += find_quantile(round_trips.collect(), 75).min(MAX_DELAY);
        let own_delay = self.delay_sum / SAMPLE_COUNT;
        context.status.round_trip_us = own_delay as u32;
        let statuses = context.list_local_peers().filter_map(|peer| context.get_live_status(peer));
        let median_delay = find_quantile(statuses.map(|status| status.round_trip_us.into()).collect(), 50);
        if context.status.is_backlogged && is_serving {
            self.congested_until = context.now + CONGESTION_PERIOD;
        }
        let is_congested = context.now < self.congested_until;
        let fitness =
            if is_congested { Fitness::Congested } else { rate_delay(own_delay, median_delay, context.status.fitness) };
        if std::mem::replace(&mut context.status.fitness, fitness) != fitness {
            tracing::debug!(?fitness, round_trip_us = own_delay, median_us = median_delay, "changed fitness");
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
fn rate_delay(delay: Micros, median_delay: Micros, current: Fitness) -> Fitness {
    let fast_percent = if current == Fitness::Fast { 140 } else { 85 };
    let slow_percent = if current >= Fitness::Slow { 140 } else { 180 };
    if delay < median_delay * fast_percent / 100 {
        Fitness::Fast
    } else if delay <= median_delay * slow_percent / 100 + DELAY_MARGIN {
        Fitness::Normal
    } else {
        Fitness::Slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_a_delay_against_the_median_with_hysteresis() {
        assert_eq!(rate_delay(800, 1000, Fitness::Normal), Fitness::Fast);
        assert_eq!(rate_delay(1200, 1000, Fitness::Normal), Fitness::Normal);
        assert_eq!(rate_delay(1200, 1000, Fitness::Fast), Fitness::Fast);
        assert_eq!(rate_delay(3500, 1000, Fitness::Fast), Fitness::Slow);
        assert_eq!(rate_delay(150, 10, Fitness::Normal), Fitness::Normal);
    }
}
