//! Decides which clock readings may move this replica's hybrid clock.

use latchdb_command::{ReplicaId, Timestamp};

use super::Replicator;
use crate::clock::Micros;
use crate::failure_detection::health::PeerStatus;
use crate::failure_detection::readiness::ServiceLevel;

impl Replicator {
    /// Returns an upper bound on the timestamps of the applied batches, and of the updates that state deltas have brought.
    pub fn get_max_observed_timestamp(&self) -> Timestamp {
        self.view.table.get_max_timestamp().max(self.origin.clock.get_delta_timestamp())
    }

    /// Returns the timestamp that a batch would have if it were appended now, or `None` without a stream.
    pub fn find_next_timestamp(&self) -> Option<Timestamp> {
        let min_timestamp = self.origin.clock.get_next_timestamp(self.view.now);
        Some(self.origin.get_stream()?.get_next_timestamp(&self.view.table, min_timestamp))
    }

    /// Makes the timestamp of every later batch exceed the `get_max_observed_timestamp` of the source of a state delta.
    pub fn observe_delta_timestamp(&mut self, timestamp: Timestamp) {
        self.origin.clock.observe_delta_timestamp(timestamp);
    }

    /// Handles the `reading` in the reply of `peer`, with `status`, to a probe that was sent at `sent_at`.
    pub(super) fn handle_clock_reading(
        &mut self,
        peer: ReplicaId,
        status: &PeerStatus,
        reading: Timestamp,
        sent_at: Micros,
    ) {
        let (now, clock) = (self.view.now, &mut self.origin.clock);
        let is_serving = status.role.accepts_updates || status.readiness.offered_level != ServiceLevel::Unavailable;
        if is_serving {
            let site = self.view.membership.get_site(peer);
            clock.synchronize_with_peer(now, site, reading, now.saturating_sub(sent_at));
        } else {
            clock.record_wall_clock(now, peer, reading);
        }
    }

    /// Sets the clock from wall clocks, once those of the region are known and no serving peer has answered.
    pub(super) fn set_initial_clock(&mut self) {
        let (view, clock) = (&self.view, &mut self.origin.clock);
        if !clock.is_set()
            && self.catch_up.is_caught_up()
            && view.membership.spans_failure_groups(view.replica, |peer| clock.has_wall_clock(peer))
            && (self.catch_up.has_waited_for_peers(view.now)
                || view.list_local_peers().all(|peer| clock.has_wall_clock(peer)))
        {
            clock.adopt_median_wall_clock(view.now);
        }
    }
}
