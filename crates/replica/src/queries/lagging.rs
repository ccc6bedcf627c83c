//! The query requests that wait for this replica to catch up.

use std::collections::VecDeque;
use std::sync::Arc;

use latchdb_command::{Answer, CommandError, ErrorCode, PackedQueries, Query, SessionToken, StreamId};
use latchdb_replication::{MILLISECOND, Micros};

use super::spanning::{SkippedPositions, is_cut_off_from_keyspace};
use super::{QueueEntry, REQUESTS_PER_TURN};
use crate::state::ReplicatedState;

/// A batch that a session has waited this long for is no longer on its way by broadcast.
const FETCH_DELAY: Micros = 300 * MILLISECOND;

/// Whether one of the `results` of `queries` could be changed by updates that most of the region has had for longer than any
/// request may take.
pub(super) fn has_outdated_result(
    state: &ReplicatedState,
    queries: &PackedQueries,
    results: &[Result<Answer, CommandError>],
) -> bool {
    let is_provisional = |answer: &Answer| {
        use Answer::{Disputed, Filled, Progress, Reached, Scores};
        answer.is_undecided() || matches!(answer, Progress(_) | Scores(_) | Reached { .. } | Filled(_) | Disputed(_))
    };
    let replicator = state.get_replicator();
    replicator.lacks_old_joins()
        && results.iter().flatten().any(is_provisional)
        && (replicator.lacks_old_batches() || state.find_changeable_result(queries, results).is_some())
}

/// Returns the error that replaces an empty page of the feed of `query`, if other replicas may have its events.
pub(super) fn find_empty_page_error(state: &ReplicatedState, query: &Query<'_>) -> Option<CommandError> {
    let message = if state.get_replicator().is_in_minority() {
        "this replica reaches only a minority of its region, and may lack events: try another replica"
    } else if is_cut_off_from_keyspace(state, query) {
        "this replica reaches no spanning member in another region, and may lack events: try another region"
    } else {
        return None;
    };
    Some(CommandError::new(ErrorCode::Lagging, message))
}

/// A request whose token is not covered yet.
pub(super) struct LaggingQuery {
    pub entry: QueueEntry,
    pub token: Option<Arc<SessionToken>>,
    /// The positions of the token before this index are covered.
    position_index: usize,
    /// The position that the last check has found the request to wait for.
    missing_position: Option<(StreamId, u64)>,
    fetch_at: Micros,
    /// A state delta can install a key before the acknowledgement that was committed with it, so events wait for its end.
    has_feed_events: bool,
}

impl LaggingQuery {
    pub fn new(
        entry: QueueEntry,
        token: Option<Arc<SessionToken>>,
        has_feed_events: bool,
        now: Micros,
    ) -> LaggingQuery {
        LaggingQuery {
            entry,
            token,
            position_index: 0,
            missing_position: None,
            fetch_at: now + FETCH_DELAY,
            has_feed_events,
        }
    }

    /// Returns the position of the token that the request waits for, once this replica has caught up after its start.
    fn find_missing_position(&self, state: &ReplicatedState) -> Option<(StreamId, u64)> {
        self.missing_position.filter(|_| state.get_replicator().is_serving())
    }

    pub fn fetch_missing_entries(&self, state: &mut ReplicatedState) {
        if let Some((id, sequence)) = self.find_missing_position(state).filter(|_| state.get_time() >= self.fetch_at) {
            let stream = state.get_table().resolve_stream(id).map_or(id, |stream| stream.descriptor.stream);
            state.request_entries(stream, sequence);
        }
    }

    /// Returns why the request is refused, unless it may keep waiting until `lag_until`.
    pub fn find_refusal(&self, state: &ReplicatedState, lag_until: Micros) -> Option<&'static str> {
        let table = state.get_table();
        // Only a forced close or a rollback can end a stream before a batch that some replica has applied.
        let is_lost = |(id, sequence)| {
            table.resolve_stream(id).is_some_and(|stream| stream.close.is_some())
                || table.is_stale_position(id, sequence)
                || table.is_rolled_back_position(id, sequence)
        };
        // With the catalog of the token, the request may skip that position.
        let may_skip_later = state.get_membership().get_spanning_region().is_some()
            && self.token.as_ref().is_some_and(|token| token.catalog_version > state.get_catalog().get_version());
        if !may_skip_later && self.find_missing_position(state).is_some_and(is_lost) {
            Some("the session token covers updates that were lost with destroyed disks: start a new session")
        } else if state.get_time() < lag_until {
            None
        } else if state.get_replicator().is_serving() && !self.has_feed_events {
            Some(
                "this replica is behind the session token: retry, or try another replica. If updates were lost with \
                 destroyed disks, no replica will reach the token: start a new session",
            )
        } else {
            Some("this replica is catching up")
        }
    }

    pub fn is_covered(
        &mut self,
        state: &ReplicatedState,
        queries: &PackedQueries,
        skipped: &mut SkippedPositions,
    ) -> bool {
        if !state.get_replicator().is_serving() || (self.has_feed_events && state.is_installing()) {
            return false;
        }
        let Some(token) = self.token.as_ref().filter(|token| token.issuer != state.get_issuer()) else { return true };
        let remaining = &token.frontier.get_positions()[self.position_index..];
        self.position_index += remaining.iter().take_while(|&&position| state.covers_position(position)).count();
        let remaining = &token.frontier.get_positions()[self.position_index..];
        let has_catalog_version = token.catalog_version <= state.get_catalog().get_version();
        self.missing_position = match has_catalog_version {
            true => skipped.skip_positions(state, queries, remaining).err(),
            false => remaining.first().copied(),
        };
        self.missing_position.is_none() && has_catalog_version
    }
}

/// A queue that is checked in rotation.
#[derive(Default)]
struct CheckQueue {
    requests: VecDeque<LaggingQuery>,
    /// The number of leading requests that are due for a check.
    due_count: usize,
}

impl CheckQueue {
    fn pop_due_request(&mut self) -> Option<LaggingQuery> {
        self.due_count = self.due_count.checked_sub(1)?;
        self.requests.pop_front()
    }
}

#[derive(Default)]
pub(super) struct LaggingQueries {
    recent: CheckQueue,
    /// The requests that have waited for `FETCH_DELAY`. Any number can accumulate, so they must not delay the others.
    overdue: CheckQueue,
}

impl LaggingQueries {
    pub fn push_request(&mut self, request: LaggingQuery) {
        self.recent.requests.push_back(request);
    }

    pub fn schedule_recent_checks(&mut self) {
        self.recent.due_count = self.recent.requests.len();
    }

    pub fn schedule_checks(&mut self) {
        self.schedule_recent_checks();
        self.overdue.due_count = self.overdue.requests.len();
    }

    pub fn is_checked(&self) -> bool {
        self.recent.due_count + self.overdue.due_count == 0
    }

    /// Calls `keeps_lagging` with a bounded number of due requests, and removes those for which it returns `false`.
    pub fn check_requests(&mut self, now: Micros, mut keeps_lagging: impl FnMut(&mut LaggingQuery) -> bool) {
        for _ in 0..self.recent.due_count.max(self.overdue.due_count).min(REQUESTS_PER_TURN) {
            for mut request in [self.overdue.pop_due_request(), self.recent.pop_due_request()].into_iter().flatten() {
                if keeps_lagging(&mut request) {
                    let queue = if now < request.fetch_at { &mut self.recent } else { &mut self.overdue };
                    queue.requests.push_back(request);
                }
            }
        }
    }
}
