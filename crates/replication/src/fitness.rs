//! Rates how promptly this replica runs, so that its region gives the hops that others wait for to its best machines.

use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;

/// The moving average of the timer delay spans about this many samples.
const SAMPLE_COUNT: u64 = 128;
/// One long pause counts no more than this.
const MAX_DELAY: Micros = 50 * MILLISECOND;
/// Smaller differences between machines are not worth a change of roles.
const DELAY_MARGIN: Micros = 200;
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
    /// It has recently fallen behind on applying.
    Congested,
    Unreachable,
}

#[derive(Default)]
pub(crate) struct FitnessMeter {
    /// `SAMPLE_COUNT` times the mean delay.
    delay_sum: Micros,
    held_until: Micros,
}

impl FitnessMeter {
    /// Updates this replica's status after a timer ran `delay` late, which includes every wait for a core.
    pub fn record_delay(&mut self, context: &mut Context, delay: Micros, is_falling_behind: bool) {
        self.delay_sum += delay.min(MAX_DELAY);
        self.delay_sum -= self.delay_sum / SAMPLE_COUNT;
        let own_delay = self.delay_sum / SAMPLE_COUNT;
        context.status.timer_delay_us = own_delay as u32;

        let members = context.membership.get_region_members(context.region).iter();
        let statuses = members.filter_map(|&member| context.get_live_status(member));
        let mut delays: Vec<Micros> = statuses.map(|status| status.timer_delay_us.into()).collect();
        delays.sort_unstable();
        let median_delay = delays.get(delays.len() / 2).copied().unwrap_or(own_delay);
        let current = context.status.fitness;
        let rating = if is_falling_behind { Fitness::Congested } else { rate_delay(own_delay, median_delay, current) };
        if rating >= current || context.now >= self.held_until {
            context.status.fitness = rating;
            self.held_until = context.now + HOLD_PERIOD;
        }
    }
}

/// A fast member keeps its rating at a somewhat higher delay, because the work of a hub raises it.
fn rate_delay(delay: Micros, median_delay: Micros, current: Fitness) -> Fitness {
    let fast_limit = if current == Fitness::Fast { median_delay * 5 / 4 + DELAY_MARGIN / 2 } else { median_delay };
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
        assert_eq!(rate_delay(2500, 1000, Fitness::Fast), Fitness::Slow);
        assert_eq!(rate_delay(150, 10, Fitness::Normal), Fitness::Normal);
    }
}
