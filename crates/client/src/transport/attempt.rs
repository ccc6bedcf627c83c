//! The result of sending a request to one replica once.

use std::sync::Arc;

use latchdb_command::{CommandError, ErrorCode, Response, ResponseBody, SessionToken};
use latchdb_protocol::BatchReply;

/// A request that never left this process fails with `REFUSED`, and one that lost its reply with `UNKNOWN`.
pub(crate) type AttemptResult = Result<BatchReply, CommandError>;

/// Returns the error of an attempt that did not get the kind of reply that its request expects.
pub(crate) fn extract_error(result: AttemptResult) -> CommandError {
    match result {
        Err(error)
        | Ok(BatchReply::Error(error) | BatchReply::Response(Response { body: ResponseBody::Failed(error), .. })) => {
            error
        }
        Ok(_) => build_unexpected_reply_error(),
    }
}

/// Returns the token of a failure of the whole request that reveals state, such as `SEALED`.
pub(crate) fn find_failure_token(result: &AttemptResult) -> Option<&Arc<SessionToken>> {
    match result {
        Ok(BatchReply::Response(Response { body: ResponseBody::Failed(error), token }))
            if error.code.reveals_state() =>
        {
            Some(token)
        }
        _ => None,
    }
}

pub(crate) fn build_unexpected_reply_error() -> CommandError {
    CommandError::new(ErrorCode::Unknown, "the replica's reply does not match the request")
}

/// Whether `reply` has a transient error that another replica may not have.
pub(super) fn has_transient_failure(reply: &BatchReply) -> bool {
    let is_replica_failure = |error: &CommandError| error.code.is_transient() && !error.is_awaiting_finality();
    match reply {
        BatchReply::Error(error) | BatchReply::Response(Response { body: ResponseBody::Failed(error), .. }) => {
            is_replica_failure(error)
        }
        BatchReply::Response(Response { body: ResponseBody::Updates { failures }, .. }) => {
            failures.iter().any(|(_, error)| is_replica_failure(error))
        }
        _ => false,
    }
}
