//! Holds the rejection of an unknown keyspace, trigger or group until a spanning member has confirmed the schema.
//!
//! Such an update is never validated again, so it cannot overtake a later one.

use latchdb_command::CommandError;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::find_unknown_name_error;

use super::open_requests::{OpenRequests, SubRequest};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

const CONFIRMATION_TIMEOUT: Micros = SECOND;

struct Rejection {
    sub_request: SubRequest,
    /// The `LAGGING` error of each update.
    errors: Vec<CommandError>,
    catalog_version: u32,
    rejected_at: Micros,
}

#[derive(Default)]
pub(super) struct UnknownNames {
    rejections: Vec<Rejection>,
}

impl UnknownNames {
    pub fn insert_sub_request(&mut self, state: &ReplicatedState, sub_request: SubRequest, errors: Vec<CommandError>) {
        let (catalog_version, rejected_at) = (state.get_catalog().get_version(), state.get_time());
        self.rejections.push(Rejection { sub_request, errors, catalog_version, rejected_at });
    }

    pub fn resolve_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        self.rejections.retain_mut(|Rejection { sub_request, errors, catalog_version, rejected_at }| {
            let is_outdated = *catalog_version != state.get_catalog().get_version();
            let is_confirmed = !is_outdated && state.get_replicator().is_schema_confirmed_since(*rejected_at);
            let deadline = sub_request.deadlines.update.min(*rejected_at + CONFIRMATION_TIMEOUT);
            if !is_outdated && !is_confirmed && state.get_time() < deadline {
                return true;
            }
            sub_request.exclude_updates(0..errors.len() as u32);
            for (offset, error) in (0..sub_request.updates.get_count()).zip(errors.drain(..)) {
                open.reject_update(
                    sub_request,
                    offset,
                    find_unknown_name_error(&error).filter(|_| is_confirmed).unwrap_or(error),
                );
            }
            open.resolve_sub_request(state, outbox, sub_request, []);
            false
        });
    }
}
