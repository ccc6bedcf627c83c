//! Decides how long an overdue request waits for seals. Its connection has spent a timeout on them, but possibly in another
//! scope, whose finality is independent.

use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_stream::Scope;

use crate::state::ReplicatedState;
use crate::updates::open_requests::{RequestKind, SubRequest};

/// The seals of a scope are stalled once one has taken this long.
const STALLED_SEAL_AGE: Micros = 750 * MILLISECOND;
/// It exceeds `STALLED_SEAL_AGE`, so only one request of a pipeline waits for a scope that turns out to be stalled.
const OVERDUE_TIMEOUT: Micros = SECOND;

/// Unless the seals of `scope` are stalled, makes an overdue `sub_request` an ordinary one that has at most
/// `OVERDUE_TIMEOUT` left.
pub(super) fn allow_short_wait(state: &ReplicatedState, sub_request: &mut SubRequest, scope: Scope) {
    let home_region = (scope == Scope::Regional).then(|| state.get_region());
    let get_stall_timestamp = || state.get_table().get_max_timestamp().saturating_sub(STALLED_SEAL_AGE);
    if sub_request.kind == RequestKind::Overdue
        && !state.get_store().is_awaiting_finality_before(home_region, get_stall_timestamp())
    {
        sub_request.kind = RequestKind::Ordinary;
        sub_request.deadlines.limit_to(state.get_time() + OVERDUE_TIMEOUT);
    }
}
