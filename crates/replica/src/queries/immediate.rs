//! Answers a request that has nothing to wait for, without a turn. See `journal/unbatched-reads.md`.

use std::sync::Arc;

use latchdb_command::{Answer, PackedQueries, Response, ResponseBody, SessionToken};
use latchdb_replication::Micros;
use latchdb_store::QueryBudget;

use super::lagging::{LaggingQuery, has_outdated_result};
use super::spanning::SkippedPositions;
use super::{QUERIES_PER_TURN, QueryPipeline};
use crate::state::ReplicatedState;

impl QueryPipeline {
    /// Returns the response that `submit_request` without a wait would cause in the next turn. Returns `None` instead of
    /// an error, a page of a feed, a wait or a second step, so that only `evaluate_step` has the rules for those.
    pub fn answer_immediately(
        &mut self,
        state: &mut ReplicatedState,
        now: Micros,
        queries: &PackedQueries,
        token: Option<Arc<SessionToken>>,
    ) -> Option<Response> {
        let timer_interval = state.get_replicator().get_timer_interval();
        state.set_time(now);
        state.record_activity();
        // The end of an idle period moves the deadline of the next turn, which only a submitted request reports.
        if state.get_replicator().get_timer_interval() != timer_interval
            || state.get_replicator().is_suspended()
            || token.as_ref().is_some_and(|token| token.cluster_id != state.get_cluster_id())
        {
            return None;
        }
        let (mut request, mut skipped_positions) =
            (LaggingQuery::new((0, 0), token, false, state.get_time()), SkippedPositions::default());
        if !request.is_covered(state, queries, &mut skipped_positions) {
            return None;
        }
        let unjoined_tokens = state.list_unjoined_tokens(request.token);
        let may_lack_updates = !unjoined_tokens.is_empty();
        let mut budget = QueryBudget { remaining_cost: QUERIES_PER_TURN, may_lack_updates, ..QueryBudget::default() };
        let results = state.evaluate_queries(queries, state.get_time(), None, &mut budget);
        if results.len() < queries.get_count() as usize
            || results.iter().any(|result| matches!(result, Err(_) | Ok(Answer::Feed { .. })))
            || may_lack_updates && state.find_changeable_result(queries, &results).is_some()
            || has_outdated_result(state, queries, &results)
        {
            return None;
        }
        self.query_count += u64::from(queries.get_count());
        let token = skipped_positions.extend_token(state.get_token_covering(&unjoined_tokens));
        Some(Response { body: ResponseBody::Queries(results), token })
    }
}
