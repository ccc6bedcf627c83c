//! Holds an `EXPLAIN` of a key in an unknown keyspace until the schema is confirmed, as a query is held.

use latchdb_command::CommandError;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::find_unknown_name_error;

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

const CONFIRMATION_TIMEOUT: Micros = SECOND;

struct Rejection {
    id: RequestId,
    /// The `LAGGING` error.
    error: CommandError,
    catalog_version: u32,
    rejected_at: Micros,
}

#[derive(Default)]
pub(crate) struct UnknownExplanations(Vec<Rejection>);

impl UnknownExplanations {
    pub fn insert_request(&mut self, state: &ReplicatedState, id: RequestId, error: CommandError) {
        let (catalog_version, rejected_at) = (state.get_catalog().get_version(), state.get_time());
        self.0.push(Rejection { id, error, catalog_version, rejected_at });
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.0.retain(|&Rejection { id, ref error, catalog_version, rejected_at }| {
            let is_outdated = catalog_version != state.get_catalog().get_version();
            let is_confirmed = !is_outdated && state.poll_schema_confirmation(rejected_at);
            if !is_outdated && !is_confirmed && state.get_time() < rejected_at + CONFIRMATION_TIMEOUT {
                return true;
            }
            let permanent_error = find_unknown_name_error(error).filter(|_| is_confirmed);
            outbox.send_admin_response(id, Err(permanent_error.unwrap_or_else(|| error.clone())));
            false
        });
    }
}
