//! Routes the increments whose dots this replica cannot decide about: only the origin that owns a writer can.

use latchdb_command::{CommandError, ErrorCode, ReasonCode, ReplicaId, StreamId, Timestamp};
use latchdb_replication::Micros;
use latchdb_store::WriterOwner;

use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::updates::open_requests::{OpenRequests, SubRequest};

/// Longer than the close of a failed origin's stream takes, and short enough for a forwarder to get the reply.
pub(crate) const OWNER_TIMEOUT: Micros = REQUEST_TIMEOUT / 2;
/// To the home region, to the issuer and to the owner, each after a hop from a learner to its origin. While replicas
/// disagree about a `Close` or a role, more could be a cycle.
pub(crate) const MAX_HOP_COUNT: u8 = 6;

pub(crate) enum IncrementRoute {
    Forward(ReplicaId),
    /// Validate again whenever entries have been applied, and fail with this error after `OWNER_TIMEOUT`.
    Wait(CommandError),
    Fail(CommandError),
}

fn await_writer_replication(state: &mut ReplicatedState, issuer: ReplicaId, issued_at: Timestamp) -> IncrementRoute {
    // Libraries of release 0.3.0 replace their writer after a refusal without this prefix.
    let message = "keyspace option survives = \"region\" needs a writer_id that another region knows, and none has \
                   confirmed this one yet: retry this increment";
    let error = CommandError::new_refused(ReasonCode::HomeRegionUnreachable, message);
    if state.query_site_copies(issuer, issued_at) { IncrementRoute::Wait(error) } else { IncrementRoute::Fail(error) }
}

pub(crate) fn route_increments(
    state: &mut ReplicatedState,
    owner: WriterOwner,
    open: &OpenRequests,
    sub_request: &SubRequest,
) -> IncrementRoute {
    let (replicator, source) = (state.get_replicator(), open.find_source(sub_request));
    let target = match owner {
        WriterOwner::UnappliedBatch => {
            let message = "an increment with this dot has not reached two disks yet; retry the same update";
            return IncrementRoute::Wait(CommandError::new(ErrorCode::Unknown, message));
        }
        WriterOwner::Unreplicated { issuer, issued_at } => return await_writer_replication(state, issuer, issued_at),
        WriterOwner::Stream(stream) => stream.get_origin(),
        // An increment that is forwarded to its home region can overtake the registration of its writer by any time.
        // Only the region of the writer can tell that it does not exist, and does so before it forwards an increment.
        WriterOwner::Unknown { issuer } if is_in_other_live_region(state, issuer) => {
            if open.get_hop_count(sub_request) <= MAX_HOP_COUNT / 2
                && let Some(target) = find_issuer_route(state, issuer, source)
            {
                return IncrementRoute::Forward(target);
            }
            let message = "the writer_id is not known here yet: retry this increment in the region that issued it";
            return IncrementRoute::Wait(
                CommandError::new(ErrorCode::Refused, message).with_reason(ReasonCode::WriterUnavailable),
            );
        }
        WriterOwner::Unknown { issuer } => {
            let message = "the writer_id was never issued, or has been forgotten: this attempt did nothing, and an \
                           earlier one may have counted; use WRITER for new increments";
            let error = CommandError::new(ErrorCode::Expired, message);
            let is_peer = issuer != state.get_id() && replicator.get_membership().is_member(issuer);
            // An issuer that has become a learner forwards the increments, with every stream that it has had.
            let is_from_issuer = source == Some(issuer)
                && sub_request.after.as_ref().is_some_and(|after| state.get_table().dominates(after));
            if (!is_peer || is_from_issuer) && !has_unclosed_stream(state, issuer) {
                return IncrementRoute::Fail(error);
            }
            issuer
        }
    };
    // A learner would return the increments. Its writers pass on with the `Close` of its last stream.
    let is_cycle = target == state.get_id() || (source == Some(target) && !replicator.is_working_origin(target));
    if !is_cycle && open.get_hop_count(sub_request) < MAX_HOP_COUNT && replicator.is_responsive(target) {
        return IncrementRoute::Forward(target);
    }
    if let WriterOwner::Stream(stream) = owner
        && open.get_hop_count(sub_request) < MAX_HOP_COUNT - 1
        && let Some(mirror) = find_route_through_mirror(state, stream, source)
    {
        return IncrementRoute::Forward(mirror);
    }
    let message = format!(
        "the writer belongs to a stream of replica {:?} that is unavailable: retry this increment later, and use \
         WRITER here for new ones",
        state.get_catalog().get_member(target).name
    );
    IncrementRoute::Wait(CommandError::new(ErrorCode::Refused, message).with_reason(ReasonCode::WriterUnavailable))
}

/// Returns a mirror of `stream` if its origin is unreachable from here. While only the link between the two is cut, that
/// stream stays open, and commits with its other mirror.
fn find_route_through_mirror(
    state: &ReplicatedState,
    stream: StreamId,
    source: Option<ReplicaId>,
) -> Option<ReplicaId> {
    let (replicator, origin) = (state.get_replicator(), stream.get_origin());
    if replicator.is_reachable(origin) != Some(false) {
        return None;
    }
    let descriptor = state.get_table().get_stream(stream)?.descriptor;
    // If `source` is a holder, it has not reached the origin either.
    let is_usable = |&holder: &ReplicaId| holder != state.get_id() && Some(holder) != source;
    descriptor.list_replicas().into_iter().filter(is_usable).find(|&holder| replicator.is_responsive(holder))
}

/// Returns a reachable member of the region of `issuer`, unless `source` is in that region and has thus found the writer.
fn find_issuer_route(state: &ReplicatedState, issuer: ReplicaId, source: Option<ReplicaId>) -> Option<ReplicaId> {
    let membership = state.get_membership();
    let region = membership.get_region(issuer);
    if source.is_some_and(|source| membership.get_region(source) == region) {
        return None;
    }
    let rate_member = |&member: &ReplicaId| (state.get_replicator().rate_update_receiver(member), member == issuer);
    state.list_reachable_members(region).into_iter().max_by_key(rate_member)
}

/// Whether `issuer` is or was a member of another region that still has members.
fn is_in_other_live_region(state: &ReplicatedState, issuer: ReplicaId) -> bool {
    let membership = state.get_membership();
    (membership.get_member_regions().get(usize::from(issuer.0)))
        .is_some_and(|&region| region != state.get_region() && !membership.get_region_members(region).is_empty())
}

/// Whether a former stream of `origin` may have batches that are not applied here.
fn has_unclosed_stream(state: &ReplicatedState, origin: ReplicaId) -> bool {
    let open_streams = state.get_table().list_open_streams(state.get_region());
    (open_streams.map(|stream| stream.descriptor.stream))
        .any(|stream| stream.get_origin() == origin && Some(stream) != state.get_replicator().get_own_stream())
}
