//! Asks peers what they have applied, for an update that waits for the answer.

use latchdb_command::{Frontier, ReplicaId, Timestamp};

use super::Replicator;
use crate::clock::Micros;
use crate::fetch::gossip::request_gossip;
use crate::fetch::gossip::site_copies::list_remote_peers;

impl Replicator {
    /// Whether the batch of `origin` with `timestamp`, which is applied here, is known to be in two sites.
    pub fn is_batch_in_two_sites(&self, origin: ReplicaId, timestamp: Timestamp) -> bool {
        self.gossiper.site_copies.is_copied(origin, timestamp)
            || !self.view.membership.is_known(origin)
            || !self.view.is_same_site(origin)
    }

    /// Asks for the evidence of `is_batch_in_two_sites`. Returns `false` if no member that could give it is reachable.
    pub fn query_site_copies(&mut self, origin: ReplicaId, timestamp: Timestamp) -> bool {
        let probed_peers = self.prober.get_regular_peers();
        self.gossiper.site_copies.start_query(&self.view, origin, timestamp);
        request_gossip(
            &self.view,
            &mut self.outbox,
            self.gossiper.site_copies.poll_destinations(&self.view, probed_peers),
        );
        !list_remote_peers(&self.view, probed_peers).is_empty()
    }

    /// Returns a number that increases whenever a result of `is_batch_in_two_sites` changes.
    pub fn get_site_copy_version(&self) -> u64 {
        self.gossiper.site_copies.answered_query_count
    }

    /// Returns what `origin` had applied of its own streams at some time after `time`, if it has reported that.
    pub fn find_own_positions_since(&self, origin: ReplicaId, time: Micros) -> Option<&Frontier> {
        let progress = self.gossiper.list_peer_progress().find(|progress| progress.peer == origin)?;
        (progress.sent_after > time).then_some(&progress.own_positions)
    }

    /// Whether a probe of `replica` is overdue. Unlike the opposite of `is_responsive`, it is `false` for one that is not probed.
    pub fn is_silent(&self, replica: ReplicaId) -> bool {
        self.view.detector.is_silent(replica, self.view.now)
    }

    /// Asks `origin` for the report of `find_own_positions_since`: first for a probe reply, and then for gossip.
    pub fn request_own_positions(&mut self, origin: ReplicaId, time: Micros) {
        if self.has_answered_probe_since(origin, time) {
            request_gossip(&self.view, &mut self.outbox, vec![origin]);
        }
    }
}
