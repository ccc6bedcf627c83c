//! Keeps the repetition of a request from being rejected while the proposal of an earlier attempt can still take effect.

use std::collections::VecDeque;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};

use super::{CatalogOperation, MAX_OPERATION_COUNT};
use crate::state::ReplicatedState;

/// The last requests that ended with a proposal for the successor of `catalog_version`.
#[derive(Default)]
pub(super) struct UndecidedRequests {
    catalog_version: u32,
    requests: VecDeque<AdminRequest>,
}

impl UndecidedRequests {
    /// Records that `operation` has ended with `error`, and returns the error for its client.
    pub fn adjust_error(
        &mut self,
        state: &mut ReplicatedState,
        operation: &CatalogOperation,
        error: CommandError,
    ) -> CommandError {
        let catalog_version = state.get_catalog().get_version();
        if std::mem::replace(&mut self.catalog_version, catalog_version) != catalog_version {
            self.requests.clear();
        }
        let is_repetition = self.requests.contains(&operation.request);
        if !is_repetition && operation.task.has_proposal() {
            self.requests.truncate(MAX_OPERATION_COUNT - 1);
            self.requests.push_front(operation.request.clone());
        }
        if error.code == ErrorCode::Unknown || !is_repetition || !state.has_catalog_proposal() {
            return error;
        }
        CommandError::new(ErrorCode::Unknown, format!("an earlier attempt is not final yet, and {}", error.message))
    }
}
