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

    /// The first process of an initial member needs only to have reached a majority, so that a region starts without delay.
    pub(super) fn is_awaiting_registration(&self) -> bool {
        let has_permit =
            || self.held.is_acceptor(&self.view.membership.get_genesis_descriptor(self.view.region), false);
        !self.is_log_registered
            && self.origin.wire_version >= Replicator::REGISTRATION_WIRE_VERSION
            && !(self.has_reached_majority && has_permit())
    }

    /// Origins keep their mirrors, so the short registration after an ordinary start must not change their choice.
    pub(super) fn is_registration_overdue(&self) -> bool {
        self.is_awaiting_registration() && self.has_probed_peers()
    }

    /// An origin may have chosen its mirrors before it knew that one cannot mirror. It repeats an unanswered batch.
    pub(super) fn must_drop_request(&self, request: &Request) -> bool {
        matches!(request, Request::Append { batch, .. }
            if !batch.payload.is_empty() && batch.stream.get_origin() != self.view.replica)
            && self.is_awaiting_registration()
    }
}
