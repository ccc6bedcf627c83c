//! Holds a `GetConfirmedSchema` until this replica has every change that was final anywhere at its arrival.

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_replication::{Micros, SECOND};

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

const CONFIRMATION_TIMEOUT: Micros = 2 * SECOND;
const NOT_CONFIRMED: CommandError = CommandError::new_static(
    ErrorCode::Lagging,
    "this replica cannot confirm that its schema is the newest: it is cut off, or a schema change is unfinished",
);

/// Each request with the time of its arrival.
#[derive(Default)]
pub(crate) struct SchemaConfirmations(Vec<(RequestId, Micros)>);

impl SchemaConfirmations {
    pub fn submit_request(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, id: RequestId) {
        let now = state.get_time();
        if !answer_request(state, outbox, id, now) {
            self.0.push((id, now));
        }
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.0.retain(|&(id, received_at)| !answer_request(state, outbox, id, received_at));
    }
}

/// Returns `false` if the request has to wait.
fn answer_request(state: &mut ReplicatedState, outbox: &mut Outbox, id: RequestId, received_at: Micros) -> bool {
    let response = if state.poll_schema_confirmation(received_at) {
        let group_count = state.get_store().get_schema().get_groups().len() as u32;
        Ok(AdminResponse::ConfirmedSchema { text: state.format_schema(), group_count })
    } else if state.get_time() >= received_at + CONFIRMATION_TIMEOUT {
        Err(NOT_CONFIRMED)
    } else {
        return false;
    };
    outbox.send_admin_response(id, response);
    true
}
