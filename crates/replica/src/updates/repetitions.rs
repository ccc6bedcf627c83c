//! Holds repeated increments until an audit has confirmed two copies of their originals.
//!
//! Any other repeated update is logged again. A second record of an increment would count twice.

use std::collections::VecDeque;

use latchdb_command::{CommandError, ErrorCode};
use latchdb_replication::Micros;

use crate::state::ReplicatedState;
use crate::updates::open_requests::SubRequest;

pub(super) const COPIES_NOT_CONFIRMED: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "an increment with this dot is not confirmed to be on two disks yet; retry the same update",
);

#[derive(Default)]
pub(super) struct RepeatedIncrements {
    /// Each with the number of the first audit that covers its originals, in ascending order.
    sub_requests: VecDeque<(SubRequest, u64)>,
}

impl RepeatedIncrements {
    /// The originals of the increments of `sub_request` must be applied.
    pub fn insert_sub_request(&mut self, state: &mut ReplicatedState, sub_request: SubRequest) {
        self.sub_requests.push_back((sub_request, state.request_audit()));
    }

    pub fn has_confirmed_sub_request(&self, state: &ReplicatedState) -> bool {
        self.sub_requests
            .front()
            .is_some_and(|(_, number)| *number <= state.get_replicator().get_confirmed_audit_number())
    }

    /// The caller validates the sub-request again.
    pub fn pop_confirmed_sub_request(&mut self, state: &ReplicatedState) -> Option<SubRequest> {
        let (mut sub_request, _) = self.has_confirmed_sub_request(state).then(|| self.sub_requests.pop_front())??;
        sub_request.has_confirmed_copies = true;
        Some(sub_request)
    }

    pub fn take_expired_sub_requests(&mut self, now: Micros) -> Vec<SubRequest> {
        let (expired, remaining): (VecDeque<_>, _) =
            self.sub_requests.drain(..).partition(|(sub_request, _)| sub_request.is_expired(now));
        self.sub_requests = remaining;
        expired.into_iter().map(|(sub_request, _)| sub_request).collect()
    }
}
