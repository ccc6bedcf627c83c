//! Keeps updates out of a log whose loss its region would not notice.

use latchdb_stream::Request;

use super::Replicator;

impl Replicator {
    /// Reports whether enough peers have stored the ID of a log of this member.
    pub fn set_log_registered(&mut self, is_registered: bool) {
        self.is_log_registered = is_registered;
    }

    fn has_permit(&self) -> bool {
        self.held.is_acceptor(&self.view.membership.get_genesis_descriptor(self.view.region), false)
    }

    /// The first process of an initial member needs only to have reached a majority, so the start of a region delays no update.
    pub(super) fn is_awaiting_registration(&self) -> bool {
        !(self.is_log_registered || self.has_reached_majority && self.has_permit())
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
