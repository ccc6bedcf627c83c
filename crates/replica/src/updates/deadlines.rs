//! The times by which a request is answered. The receiver of a forwarded request must reply before its sender's deadline,
//! because a sender that times out cannot tell the acknowledged updates from the others.

use latchdb_replication::{MILLISECOND, Micros};
use serde::{Deserialize, Serialize};

use crate::timing::{REQUEST_TIMEOUT, RULING_TIMEOUT};

/// What a reply needs besides a round trip: the receiver's timer interval, and the time for the sender to apply its batch.
const REPLY_MARGIN: Micros = 200 * MILLISECOND;
/// Stands for a round trip that is not measured, or that the sender has not accounted for.
const ASSUMED_ROUND_TRIP: Micros = 150 * MILLISECOND;

/// How long the receiver of a forwarded request may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeouts {
    update: Micros,
    ruling: Micros,
}

impl Timeouts {
    /// The receiver keeps at least half of each timeout, since most requests need only a commit.
    fn subtract_hop(self, round_trip: Micros) -> Timeouts {
        let subtract_margin = |timeout: Micros| timeout - (round_trip + REPLY_MARGIN).min(timeout / 2);
        Timeouts { update: subtract_margin(self.update), ruling: subtract_margin(self.ruling) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Deadlines {
    /// Ends every wait but that for the winner of a ruling.
    pub update: Micros,
    pub ruling: Micros,
}

impl Deadlines {
    pub fn new(received_at: Micros) -> Deadlines {
        Deadlines { update: received_at + REQUEST_TIMEOUT, ruling: received_at + RULING_TIMEOUT }
    }

    /// Moves each deadline that is over its part of `timeouts` after `now` forward.
    pub fn apply_timeouts(&mut self, now: Micros, timeouts: Timeouts) {
        self.update = self.update.min(now.saturating_add(timeouts.update));
        self.ruling = self.ruling.min(now.saturating_add(timeouts.ruling));
    }

    pub fn limit_to(&mut self, deadline: Micros) {
        *self = Deadlines { update: self.update.min(deadline), ruling: self.ruling.min(deadline) };
    }

    /// Returns the timeouts for a receiver at a distance of `round_trip`, if that is measured.
    pub fn compute_receiver_timeouts(self, now: Micros, round_trip: Option<Micros>) -> Timeouts {
        let remaining = Timeouts { update: self.update.saturating_sub(now), ruling: self.ruling.saturating_sub(now) };
        remaining.subtract_hop(round_trip.unwrap_or(ASSUMED_ROUND_TRIP))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::updates::writer_routing::MAX_HOP_COUNT;

    #[test]
    fn each_receiver_replies_before_the_deadline_of_its_sender() {
        let (mut sender, mut now, round_trip) = (Deadlines::new(0), 1000 * MILLISECOND, 80 * MILLISECOND);
        for _ in 0..MAX_HOP_COUNT {
            let timeouts = sender.compute_receiver_timeouts(now, Some(round_trip));
            now += round_trip / 2;
            let mut receiver = Deadlines::new(now);
            receiver.apply_timeouts(now, timeouts);
            assert!(now < receiver.update && receiver.update + round_trip / 2 + REPLY_MARGIN <= sender.update);
            assert!(receiver.ruling + round_trip / 2 + REPLY_MARGIN <= sender.ruling);
            sender = receiver;
        }
    }
}
