//! The state that keeps a client's reads from moving backward.

use std::sync::{Arc, Mutex};

use latchdb_command::{QueryPacker, SessionToken};

use crate::batcher::Batcher;
use crate::query::{FailoverRecord, QueryResults};
use crate::transport::lock_mutex;

const MAX_RETIRED_STREAMS: usize = 4;

#[derive(Default)]
struct TokenState {
    /// Covers every result that has been returned to a caller. `None` until there is one.
    token: Option<Arc<SessionToken>>,
    /// The last argument of `join_token`. The callers of one batch all join the same token.
    last_joined_token: Option<Arc<SessionToken>>,
    is_compacting: bool,
    /// The number of positions in the last reply to a query. A replica with a backlog has more than its origin.
    answered_position_count: usize,
}

#[derive(Default)]
pub(crate) struct Session {
    state: Mutex<TokenState>,
    /// Queries are batched within a session only, so that one session's token cannot delay another's queries.
    pub(crate) query_batcher: Batcher<QueryPacker, QueryResults>,
    /// Of other queries, and of feed reads, whose failover must not move the former across a partition.
    failovers: Arc<[Mutex<Option<FailoverRecord>>; 2]>,
}

impl Session {
    /// Returns an empty session that shares the failovers of this one.
    pub(crate) fn create_related(&self) -> Session {
        Session { failovers: self.failovers.clone(), ..Session::default() }
    }

    pub(crate) fn get_failover(&self, is_feed_read: bool) -> &Mutex<Option<FailoverRecord>> {
        &self.failovers[usize::from(is_feed_read)]
    }

    pub(crate) fn get_token(&self) -> Option<Arc<SessionToken>> {
        lock_mutex(&self.state).token.clone()
    }

    /// Returns `false` if `other` is the token that was joined last.
    pub(crate) fn join_token(&self, other: &Arc<SessionToken>) -> bool {
        let mut state = lock_mutex(&self.state);
        let is_new = !state.last_joined_token.as_ref().is_some_and(|last| Arc::ptr_eq(last, other));
        if is_new {
            state.last_joined_token = Some(other.clone());
            join_optional_token(&mut state.token, other);
        }
        is_new
    }

    /// Returns `true` if the session has many more streams than `reply`, and no other compaction is running. The caller
    /// then sends a query, and calls `end_compaction`.
    pub(crate) fn begin_compaction(&self, reply: &SessionToken) -> bool {
        let count_streams = |token: &SessionToken| token.frontier.get_positions().len();
        let mut state = lock_mutex(&self.state);
        let is_due = state.token.as_deref().map_or(0, count_streams)
            > count_streams(reply).max(state.answered_position_count) + MAX_RETIRED_STREAMS;
        is_due && !std::mem::replace(&mut state.is_compacting, true)
    }

    pub(crate) fn end_compaction(&self) {
        lock_mutex(&self.state).is_compacting = false;
    }

    /// Records `reply`, which answered a query that was sent when the session's token was `sent`.
    pub(crate) fn advance_token(&self, sent: Option<&Arc<SessionToken>>, reply: &Arc<SessionToken>) {
        let mut state = lock_mutex(&self.state);
        state.answered_position_count = reply.frontier.get_positions().len();
        match (&mut state.token, sent) {
            (Some(token), Some(sent)) if Arc::ptr_eq(token, sent) || reply.covers(token) => *token = reply.clone(),
            (Some(token), Some(sent)) => Arc::make_mut(token).advance(sent, reply),
            (token, _) => join_optional_token(token, reply),
        }
    }
}

/// Makes `token` cover `other`. It shares `other`, with its issuer, where that suffices.
pub(crate) fn join_optional_token(token: &mut Option<Arc<SessionToken>>, other: &Arc<SessionToken>) {
    match token {
        Some(token) if !other.covers(token) => {
            if !token.covers(other) {
                Arc::make_mut(token).join(other);
            }
        }
        _ => *token = Some(other.clone()),
    }
}
