//! Holds the rejection of an unknown keyspace, trigger or group until a spanning member has confirmed the schema.
//!
//! Such an update is never validated again, so it cannot overtake a later one.

use latchdb_command::CommandError;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::find_unknown_name_error;

use super::open_requests::{OpenRequests, SubRequest};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

pub(super) const CONFIRMATION_TIMEOUT: Micros = SECOND;

pub(super) struct Rejection {
    /// The `LAGGING` error of each update.
    errors: Vec<CommandError>,
    catalog_version: u32,
    pub rejected_at: Micros,
}

impl Rejection {
    pub fn new(state: &ReplicatedState, errors: Vec<CommandError>) -> Rejection {
        Rejection { errors, catalog_version: state.get_catalog().get_version(), rejected_at: state.get_time() }
    }

    fn is_outdated(&self, state: &ReplicatedState) -> bool {
        self.catalog_version != state.get_catalog().get_version()
    }

    pub fn is_decided(&self, state: &ReplicatedState) -> bool {
        self.is_outdated(state) || state.get_replicator().is_schema_confirmed_since(self.rejected_at)
    }
}

/// The errors are permanent only if the schema that caused them is confirmed.
pub(super) fn answer_rejection(
    state: &mut ReplicatedState,
    outbox: &mut Outbox,
    open: &mut OpenRequests,
    mut sub_request: SubRequest,
    rejection: Rejection,
) {
    let is_confirmed = !rejection.is_outdated(state) && rejection.is_decided(state);
    sub_request.exclude_updates(0..rejection.errors.len() as u32);
    for (offset, error) in (0..sub_request.updates.get_count()).zip(rejection.errors) {
        let error = find_unknown_name_error(&error).filter(|_| is_confirmed).unwrap_or(error);
        open.reject_update(&sub_request, offset, error);
    }
    open.resolve_sub_request(state, outbox, &sub_request, []);
}
