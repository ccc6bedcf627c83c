//! Tells the operator why a request that waits for a final answer has timed out.

use latchdb_command::CommandError;
use latchdb_command::admin::AdminRequest;

use super::NOT_FINAL;
use crate::monitoring::status::list_unreachable_members;
use crate::state::ReplicatedState;

/// Adds the known causes to the timeout `error` of `request`. The error of a barrier already names its replicas.
pub(super) fn add_timeout_causes(
    state: &ReplicatedState,
    request: &AdminRequest,
    error: &CommandError,
) -> CommandError {
    let is_accepting_loss = request.is_loss_acceptance();
    if !is_accepting_loss && *error != NOT_FINAL {
        return error.clone();
    }
    let (mut message, names) = (error.message.to_string(), list_unreachable_members(state).join(", "));
    if !names.is_empty() {
        message += &format!(
            ". These members are unreachable: {names}. Start or reconnect them, or use `replica declare-destroyed` if \
             their disks will never return"
        );
    }
    if !is_accepting_loss && (state.is_loss_suspected() || state.list_unaccepted_losses().next().is_some()) {
        message += ". Updates may be lost: replay them, and run `replica accept-loss` first";
    }
    CommandError::new(error.code, message)
}
