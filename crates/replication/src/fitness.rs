//! Rates how promptly this replica exchanges messages, so that its region gives the hops that others wait for to its best machines.

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;

/// Smaller differences between machines are not worth a change of roles.
const DELAY_MARGIN: Micros = MILLISECOND;
/// A rating improves only after this long, so that roles do not oscillate under a steady load.
const HOLD_PERIOD: Micros = 20 * SECOND;

/// How well a member can pass frames on, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// It is at least as prompt as the median member, and is preferred as a hub.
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
    held_until: Micros,
}

impl FitnessMeter {
    /// Round trips include every wait for a core, in this process and in the network stack below it.
    pub fn update_rating(&mut self, context: &mut Context, is_serving: bool) {
        let round_trips =
            context.list_local_peers().filter_map(|peer| context.detector.get_round_trip(peer, context.now));
        let own_delay = find_quantile(round_trips.collect(), 75);
        context.status.round_trip_us = own_delay.try_into().unwrap_or(u32::MAX);
        let statuses = context.list_local_peers().filter_map(|peer| context.get_live_status(peer));
        let median_delay = find_quantile(statuses.map(|status| status.round_trip_us.into()).collect(), 50);
        let current = context.status.fitness;
        let rating = if context.status.is_backlogged && is_serving {
            Fitness::Congested
        } else {
            rate_delay(own_delay, median_delay, current)
        };
        // Until its peers have reported, a replica has nothing to compare itself with.
        let rating = if median_delay == 0 { Fitness::Normal } else { rating };
        if rating >= current || context.now >= self.held_until {
            context.status.fitness = rating;
            self.held_until = context.now + HOLD_PERIOD;
        }
    }
}

fn find_quantile(mut delays: Vec<Micros>, percent: usize) -> Micros {
    delays.sort_unstable();
    delays.get(delays.len() * percent / 100).copied().unwrap_or(0)
}

/// Returns, in their order, the `minimum_count` of `peers` that have the lowest ratings, and all that tie with them.
pub(crate) fn select_best<R: Ord>(
    mut peers: Vec<ReplicaId>,
    minimum_count: usize,
    rate_peer: impl Fn(&ReplicaId) -> R,
) -> Vec<ReplicaId> {
    let mut ratings: Vec<R> = peers.iter().map(&rate_peer).collect();
    ratings.sort();
    if let Some(worst) = ratings.get(minimum_count.saturating_sub(1)) {
        peers.retain(|peer| rate_peer(peer) <= *worst);
    }
    peers
}

/// A fast member keeps its rating at a somewhat higher delay, because the work of a hub raises it.
fn rate_delay(delay: Micros, median_delay: Micros, current: Fitness) -> Fitness {
    let fast_limit = if current == Fitness::Fast { median_delay * 3 / 2 } else { median_delay };
    if delay <= fast_limit {
        Fitness::Fast
    } else if delay <= 2 * median_delay + DELAY_MARGIN {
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
        assert_eq!(rate_delay(900, 1000, Fitness::Normal), Fitness::Fast);
        assert_eq!(rate_delay(1200, 1000, Fitness::Normal), Fitness::Normal);
        assert_eq!(rate_delay(1200, 1000, Fitness::Fast), Fitness::Fast);
        assert_eq!(rate_delay(3500, 1000, Fitness::Fast), Fitness::Slow);
        assert_eq!(rate_delay(150, 10, Fitness::Normal), Fitness::Normal);
    }
}
