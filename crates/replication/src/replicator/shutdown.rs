//! Hands over this replica's stream before it stops.

use latchdb_command::ReplicaId;
use latchdb_stream::{Descriptor, Holder};

use super::Replicator;

impl Replicator {
    /// Stops accepting updates and new streams to mirror, and lets the mirrors close this replica's stream.
    pub fn begin_shutdown(&mut self) {
        self.view.status.is_leaving = true;
        self.view.status.can_mirror = false;
    }

    /// Whether a stream of this replica is open, and a mirror that is not leaving could close it now.
    pub fn is_handover_pending(&self) -> bool {
        let view = &self.view;
        let find_voter = |mirror: &Holder| view.get_live_status(mirror.replica).filter(|status| status.can_vote);
        let mut streams = self.closer.list_open_streams().copied().chain(self.origin.get_descriptor());
        streams.any(|Descriptor { holders: [origin, mirrors @ ..], .. }| {
            let has_quorum = mirrors.iter().any(|&mirror| view.is_running(mirror))
                || mirrors.iter().all(|mirror| find_voter(mirror).is_some());
            let has_proposer = mirrors.iter().filter_map(find_voter).any(|status| !status.is_leaving);
            origin.replica == view.replica && has_quorum && has_proposer
        })
    }

    /// Returns a holder whose state makes it unsafe to stop this replica: their stream could not be closed without it.
    pub fn find_restart_blocker(&self) -> Option<ReplicaId> {
        let shared = self.closer.list_open_streams().filter(|open| open.find_holder(self.view.replica).is_some());
        let holders = shared.flat_map(|open| open.holders.map(|holder| (holder, open.list_replicas().len())));
        let has_slow_disk =
            |replica| self.view.get_live_status(replica).is_some_and(|status| status.role.has_slow_disk);
        holders
            .filter(|(holder, _)| holder.replica != self.view.replica)
            .find(|&(holder, holder_count)| {
                holder_count < 3 || !self.view.is_running(holder) || has_slow_disk(holder.replica)
            })
            .map(|(holder, _)| holder.replica)
    }
}
