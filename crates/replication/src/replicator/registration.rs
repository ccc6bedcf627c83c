//! Keeps updates out of a log whose loss its region would not notice.

use latchdb_stream::Request;

use super::Replicator;

impl Replicator {
    /// From this wire version on, a member logs updates only once it is registered.
    pub const REGISTRATION_WIRE_VERSION: u16 = 7;

    /// Reports whether enough peers have stored the ID of a log of this member.
    pub fn set_log_registered(&mut self, is_registered: bool) {
        self.is_log_registered = is_registered;
    }

    /// The voters on the genesis stream are exempt, because their region starts only once they have reached each other.
    pub(super) fn is_awaiting_registration(&self) -> bool {
        let is_genesis_voter = || {
            let genesis = self.view.membership.get_genesis_descriptor(self.view.region);
            genesis.list_replicas().contains(&self.view.replica) && self.held.is_acceptor(&genesis, false)
        };
        !self.is_log_registered
            && self.origin.wire_version >= Replicator::REGISTRATION_WIRE_VERSION
            && !is_genesis_voter()
    }

    /// An origin may have chosen its mirrors before it knew that one cannot mirror. It repeats an unanswered batch.
    pub(super) fn must_drop_request(&self, request: &Request) -> bool {
        matches!(request, Request::Append { batch, .. }
            if !batch.payload.is_empty() && batch.stream.get_origin() != self.view.replica)
            && self.is_awaiting_registration()
    }
}
