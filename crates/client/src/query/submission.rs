//! Sends queries with the session's token, and advances the token with their answers.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use latchdb_command::limits::{MAX_WAIT_MS, validate_wait_ms};
use latchdb_command::{
    Answer, CommandError, ErrorCode, PackedQueries, Query, QueryPacker, Response, ResponseBody, SessionToken,
};
use latchdb_protocol::{BatchReply, BatchRequest, SessionStart};
use tokio::time::{Instant, timeout_at};

use super::region_failover::RegionFailover;
use crate::batcher::Batch;
use crate::shards::ShardClient;
use crate::transport::{
    LatencyClass, RetrySchedule, Route, build_unexpected_reply_error, extract_error, find_failure_token,
};

/// One result per query, or an error that applies to all of them.
pub(crate) type QueryResults = Result<Vec<Result<Answer, CommandError>>, CommandError>;

/// Whether the results of an attempt need no further one.
type ResultTest = fn(&QueryResults) -> bool;

/// The weight of one batched query for backpressure. Its exact size is not known before it is packed.
const ESTIMATED_QUERY_BYTES: usize = 64;

impl Batch for QueryPacker {
    fn get_item_count(&self) -> u32 {
        self.get_count()
    }

    fn is_full(&self) -> bool {
        QueryPacker::is_full(self)
    }
}

impl ShardClient {
    /// Sends `queries` as one request, which returns once all are decided, or after `wait`.
    pub(super) async fn submit_queries(
        &self,
        queries: PackedQueries,
        wait: Duration,
    ) -> Result<Vec<Result<Answer, CommandError>>, CommandError> {
        validate_wait(wait)?;
        let limit = if wait.is_zero() { &self.shared.request_limit } else { &self.shared.waiting_query_limit };
        let _permit = limit.acquire_permit(queries.get_count(), queries.as_bytes().len()).await;
        self.run_queries(queries, wait, is_finished).await
    }

    /// Sends `query`, and returns its untyped answer. Without `wait`, it shares a request with concurrent calls.
    pub(crate) async fn submit_query(&self, query: &Query<'_>, wait: Duration) -> Result<Answer, CommandError> {
        // A large answer would delay the other answers of a batch, and so would a wait.
        if !wait.is_zero() || matches!(query, Query::Final { .. } | Query::UnrankedFinal { .. } | Query::Feed { .. }) {
            return self.submit_single_query(query, wait).await;
        }
        let permit = self.shared.request_limit.acquire_permit(1, ESTIMATED_QUERY_BYTES).await;
        let build_executor = || {
            let client = self.clone();
            |mut packer: QueryPacker| async move {
                let is_final = if packer.get_count() > 1 { is_answered } else { is_finished };
                client.run_queries(packer.finish(), Duration::ZERO, is_final).await
            }
        };
        let ticket = self.session.query_batcher.add_item(&[], permit, |packer| packer.push(query), build_executor)?;
        let deadline = RetrySchedule::new(&self.shared.pool, wait).deadline;
        let results = ticket.wait_for_result().await.as_ref().map_err(Clone::clone)?;
        match &results[ticket.item_index as usize] {
            // Repeating a shared request would delay its other calls, and its reply may have been too large.
            Err(error) if error.code.is_transient() && results.len() > 1 => {
                let repetition = timeout_at(deadline, self.submit_single_query(query, wait));
                repetition.await.unwrap_or_else(|_| Err(error.clone()))
            }
            result => result.clone(),
        }
    }

    async fn submit_single_query(&self, query: &Query<'_>, wait: Duration) -> Result<Answer, CommandError> {
        let mut packer = QueryPacker::default();
        packer.push(query)?;
        self.submit_queries(packer.finish(), wait).await?.swap_remove(0)
    }

    async fn run_queries(&self, queries: PackedQueries, wait: Duration, is_final: ResultTest) -> QueryResults {
        let mut results = self.repeat_queries(queries.clone(), wait, is_final).await?;
        queries.reject_unrequested_pages(&mut results);
        Ok(results)
    }

    /// Makes attempts until `is_final` holds for the results of one.
    async fn repeat_queries(&self, queries: PackedQueries, wait: Duration, is_final: ResultTest) -> QueryResults {
        let pool = &self.shared.pool;
        let wait_end = Instant::now() + wait;
        let mut schedule = RetrySchedule::new(pool, wait);
        // A lagging replica holds a waiting query for its whole wait. So while other replicas are left to try, one that
        // is not known to cover the session first gets a probe: the same queries with no wait, which can be hedged.
        let mut probes_left = if wait.is_zero() { 0 } else { pool.get_options().addresses.len() - 1 };
        let mut lagging_results = None;
        let is_feed_read = queries.get_count() > 0 && queries.iter().all(|query| matches!(query, Query::Feed { .. }));
        let mut failover = RegionFailover::new(self.session.get_failover(is_feed_read));
        loop {
            let target_region = failover.select_region(pool);
            let is_eligible = |region: &String| target_region.as_ref().is_none_or(|target| target == region);
            let route = pool.select_route(&mut schedule, |replica| is_eligible(&replica.region)).await;
            let route =
                route.map(|route| if wait.is_zero() { pool.select_faster_route(route, &mut schedule) } else { route });
            let used_route = route.as_ref().ok().cloned();
            let region = used_route.as_ref().map(|route| route.get_identity().region.as_str());
            let is_remote_feed_read = is_feed_read && region.is_some_and(|region| failover.begin_attempt(region));
            let deadline = schedule.deadline;
            let exchange_queries =
                |route, wait| self.exchange_queries(route, &queries, wait, deadline, is_final, is_remote_feed_read);
            let results = match route {
                Ok(route) if probes_left > 0 && !route.is_known_to_cover(self.session.get_token().as_deref()) => {
                    probes_left -= 1;
                    match exchange_queries(route.clone(), Duration::ZERO).await {
                        Ok(results) if has_undecided_answer(&results) => {
                            failover.record_answer(&route.get_identity().region);
                            probes_left = 0;
                            schedule.forget_last_attempt();
                            continue;
                        }
                        results => results,
                    }
                }
                Ok(route) => {
                    let remaining_wait = wait_end.saturating_duration_since(Instant::now());
                    match exchange_queries(route.clone(), remaining_wait).await {
                        results if !is_final(&results) => results,
                        // Only an isolated or lagging replica ends a wait early. The margin allows for its clock rate.
                        Ok(results)
                            if has_undecided_answer(&results) && Instant::now() + remaining_wait / 100 < wait_end =>
                        {
                            route.record_staleness();
                            failover.record_failure(&route.get_identity().region, false);
                            continue;
                        }
                        results => results,
                    }
                }
                Err(error) => Err(error),
            };
            match region {
                Some(region) if has_lagging_result(&results) => failover.record_failure(region, true),
                Some(region) if is_answered(&results) => failover.record_answer(region),
                Some(region) => failover.record_failure(region, false),
                None => {}
            }
            let results = match results {
                Err(error) if error.code == ErrorCode::Lagging => lagging_results.insert(Err(error)).clone(),
                Ok(_) if !is_final(&results) => lagging_results.insert(results).clone(),
                // The deadline has cut this attempt short, which says less than the earlier reply.
                Err(error) if Instant::now() >= schedule.deadline => lagging_results.take().unwrap_or(Err(error)),
                results => results,
            };
            if is_final(&results) || !schedule.wait_for_retry().await {
                return results;
            }
        }
    }

    /// `is_remote_feed_read` means that `queries` are feed reads, and that `route` has left the region of their first attempt.
    async fn exchange_queries(
        &self,
        route: Route,
        queries: &PackedQueries,
        wait: Duration,
        deadline: Instant,
        is_final: ResultTest,
        is_remote_feed_read: bool,
    ) -> QueryResults {
        let sent_token = self.session.get_token();
        let session = Some(sent_token.clone().map_or(SessionStart::New, SessionStart::After));
        let wait_ms = wait.as_micros().div_ceil(1000).min(MAX_WAIT_MS.into()) as u32;
        let request = BatchRequest::Queries { queries: queries.clone(), wait_ms, session };
        // The latency of a waiting query says nothing about its replica, so it is not hedged.
        let class = (wait_ms == 0).then_some(LatencyClass::Read);
        let mut last_results = Err(build_unexpected_reply_error());
        let handle_result = |result| {
            last_results = match result {
                Ok(BatchReply::Response(Response { body: ResponseBody::Queries(results), token }))
                    if results.len() == queries.get_count() as usize =>
                {
                    // An empty page from across a partition reveals no event, and its token would split the session.
                    let is_empty_page = |result: &Result<Answer, _>| result.as_ref().is_ok_and(Answer::is_undecided);
                    if !(is_remote_feed_read && results.iter().all(is_empty_page)) {
                        self.session.advance_token(sent_token.as_ref(), &token);
                    }
                    Ok(results)
                }
                result => {
                    if let Some(token) = find_failure_token(&result) {
                        self.session.join_token(token);
                    }
                    Err(extract_error(result))
                }
            };
            if is_final(&last_results) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        self.shared.pool.run_exchange(route, &request, class, deadline, handle_result).await;
        last_results
    }

    /// Joins the token of a reply to an update.
    ///
    /// Only the reply to a query can remove retired streams from a token. A session that only writes therefore sends an
    /// empty query from time to time, in the background.
    pub(crate) fn record_update_token(&self, token: &Arc<SessionToken>) {
        if self.session.join_token(token) && self.session.begin_compaction(token) {
            let client = self.clone();
            tokio::spawn(async move {
                // After a failure the token is still correct, and the next join starts another compaction.
                let _ = client.run_queries(PackedQueries::default(), Duration::ZERO, is_finished).await;
                client.session.end_compaction();
            });
        }
    }
}

pub(crate) fn validate_wait(wait: Duration) -> Result<(), CommandError> {
    validate_wait_ms(u64::try_from(wait.as_millis()).unwrap_or(u64::MAX)).map(drop)
}

fn has_undecided_answer(results: &[Result<Answer, CommandError>]) -> bool {
    results.iter().flatten().any(Answer::is_undecided)
}

/// Whether the request has a result for each query, or a permanent error.
fn is_answered(results: &QueryResults) -> bool {
    !results.as_ref().is_err_and(|error| error.code.is_transient())
}

/// Like `is_answered`, but no query may have got `LAGGING`.
fn is_finished(results: &QueryResults) -> bool {
    is_answered(results) && !has_lagging_result(results)
}

fn has_lagging_result(results: &QueryResults) -> bool {
    let query_errors = results.iter().flatten().filter_map(|result| result.as_ref().err());
    query_errors.chain(results.as_ref().err()).any(|error| error.code == ErrorCode::Lagging)
}
