//! Keeps updates out of a log whose loss its region would not notice.

use latchdb_stream::Request;

use super::Replicator;

/// From this wire version on, a member logs updates only once it is registered.
const REGISTRATION_WIRE_VERSION: u16 = 7;

impl Replicator {
    /// Reports whether enough peers have stored the ID of a log of this member.
    pub fn set_log_registered(&mut self, is_registered: bool) {
        self.is_log_registered = is_registered;
    }

    fn has_permit(&self) -> bool {
        self.held.is_acceptor(&self.view.membership.get_genesis_descriptor(self.view.region), false)
    }

    /// A process from before the activation, and the first one of an initial member, need only to have reached a majority.
    /// Neither an activation nor the start of a region then delays updates.
    pub(super) fn is_awaiting_registration(&self) -> bool {
        !self.is_log_registered
            && self.origin.wire_version >= REGISTRATION_WIRE_VERSION
            && !(self.has_reached_majority && self.has_permit())
    }

    /// Call it after each timer run that has updated `has_reached_majority`.
    pub(super) fn register_before_activation(&mut self) {
        self.is_log_registered |= self.origin.wire_version < REGISTRATION_WIRE_VERSION
            && self.has_reached_majority
            && self.catch_up.is_caught_up();
    }

    /// Whether this replica must ask its peers to confirm that they have stored its log ID.
    pub fn should_request_registration(&self) -> bool {
        self.is_awaiting_registration() && (self.has_probed_peers() || !self.has_permit())
    }

    /// An unregistered mirror answers no batch with updates, which its origin repeats. It still logs copies of committed ones.
    pub(super) fn must_drop_request(&self, request: &Request) -> bool {
        matches!(request, Request::Append { batch, .. }
            if !batch.payload.is_empty() && batch.stream.get_origin() != self.view.replica)
            && self.is_awaiting_registration()
    }
}
