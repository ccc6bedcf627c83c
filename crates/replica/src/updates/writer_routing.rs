//! Routes the increments whose dots this replica cannot decide about: only the origin that owns a writer can.

use latchdb_command::{CommandError, ErrorCode, ReplicaId};
use latchdb_replication::Micros;
use latchdb_store::WriterOwner;

use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;

/// Longer than the close of a failed origin's stream takes, and short enough for a forwarder to get the reply.
pub(crate) const OWNER_TIMEOUT: Micros = REQUEST_TIMEOUT / 2;
/// To the home region, to the issuer, and to the owner. While replicas disagree about a `Close`, more could be a cycle.
const MAX_HOP_COUNT: u8 = 3;

pub(crate) enum IncrementRoute {
    Forward(ReplicaId),
    /// Validate again whenever entries have been applied, and fail with this error after `OWNER_TIMEOUT`.
    Wait(CommandError),
    Fail(CommandError),
}

/// `hop_count` is the number of times that the increments have been forwarded.
pub(crate) fn route_increments(state: &ReplicatedState, owner: WriterOwner, hop_count: u8) -> IncrementRoute {
    let replicator = state.get_replicator();
    let target = match owner {
        WriterOwner::UnappliedBatch => {
            let message = "an increment with this dot has not reached two disks yet; retry the same update";
            return IncrementRoute::Wait(CommandError::new(ErrorCode::Unknown, message));
        }
        WriterOwner::Stream(stream) => stream.get_origin(),
        WriterOwner::Unknown { issuer } => {
            let message = "the writer_id was never issued, or has been forgotten: this attempt did nothing, and an \
                           earlier one may have counted; use WRITER for new increments";
            let error = CommandError::new(ErrorCode::Expired, message);
            let is_peer = issuer != state.get_id() && replicator.get_membership().is_member(issuer);
            if is_peer && !state.is_local(issuer) {
                // An increment that is forwarded to its home region can overtake the registration of its writer.
                return IncrementRoute::Wait(error);
            } else if !is_peer && !has_unclosed_stream(state, issuer) {
                return IncrementRoute::Fail(error);
            }
            issuer
        }
    };
    if target != state.get_id() && hop_count < MAX_HOP_COUNT && replicator.is_reachable(target) == Some(true) {
        return IncrementRoute::Forward(target);
    }
    let message = format!(
        "the writer belongs to a stream of replica {:?} that is unavailable: retry this increment later, and use \
         WRITER here for new ones",
        state.get_catalog().get_member(target).name
    );
    IncrementRoute::Wait(CommandError::new(ErrorCode::Refused, message))
}

/// Whether a former stream of `origin` may have batches that are not applied here.
fn has_unclosed_stream(state: &ReplicatedState, origin: ReplicaId) -> bool {
    let open_streams = state.get_table().list_open_streams(state.get_region());
    (open_streams.map(|stream| stream.descriptor.stream))
        .any(|stream| stream.get_origin() == origin && Some(stream) != state.get_replicator().get_own_stream())
}
