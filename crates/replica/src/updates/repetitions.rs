//! Holds repeated increments until an audit has confirmed two copies of their originals.
//!
//! Any other repeated update is logged again. A second record of an increment would count twice.

use std::borrow::Cow;
use std::collections::VecDeque;

use latchdb_command::{CommandError, ErrorCode};
use latchdb_replication::Micros;

use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::updates::open_requests::Part;

pub(super) const COPIES_NOT_CONFIRMED: CommandError = CommandError {
    code: ErrorCode::Unknown,
    message: Cow::Borrowed("an increment with this dot is not confirmed to be on two disks yet; retry the same update"),
};

#[derive(Default)]
pub(super) struct RepeatedIncrements {
    /// Each with the number of the first audit that covers its originals, in ascending order.
    parts: VecDeque<(Part, u64)>,
}

impl RepeatedIncrements {
    /// The originals of the increments of `part` must be applied.
    pub fn insert_part(&mut self, state: &mut ReplicatedState, part: Part) {
        self.parts.push_back((part, state.request_audit()));
    }

    pub fn has_confirmed_part(&self, state: &ReplicatedState) -> bool {
        self.parts.front().is_some_and(|(_, number)| *number <= state.get_replicator().get_confirmed_audit_number())
    }

    /// The caller validates the part again.
    pub fn pop_confirmed_part(&mut self, state: &ReplicatedState) -> Option<Part> {
        let (mut part, _) = self.has_confirmed_part(state).then(|| self.parts.pop_front())??;
        part.has_confirmed_copies = true;
        Some(part)
    }

    pub fn take_expired_parts(&mut self, now: Micros) -> Vec<Part> {
        let (expired, remaining): (VecDeque<_>, _) =
            self.parts.drain(..).partition(|(part, _)| now >= part.received_at + REQUEST_TIMEOUT);
        self.parts = remaining;
        expired.into_iter().map(|(part, _)| part).collect()
    }
}
