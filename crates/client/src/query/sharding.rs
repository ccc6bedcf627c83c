//! Sends each query to its shard, and combines the answers to a condition that has keys of several.

use std::time::Duration;

use futures::future::{BoxFuture, join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use latchdb_command::{Answer, CommandError, Condition, ErrorCode, PackedQueries, Query, QueryPacker};
use tokio::time::Instant;

use super::submission::validate_wait;
use crate::Client;

/// Once one operand has decided a condition, the requests for the others stay at their replicas for at most this long.
const MAX_OPERAND_WAIT: Duration = Duration::from_secs(1);

type QueryResult = Result<Answer, CommandError>;

impl Client {
    /// Sends `queries` as one request for each shard, and returns once all are decided, or after `wait`.
    ///
    /// The error of a request is that of the call if it has all the queries, and otherwise that of each of its queries.
    pub async fn submit_queries(
        &self,
        queries: PackedQueries,
        wait: Duration,
    ) -> Result<Vec<QueryResult>, CommandError> {
        if self.get_shard_count() == 1 {
            return self.get_shard_client(0).submit_queries(queries, wait).await;
        }
        let shard_indexes = Vec::from_iter(queries.iter().map(|query| self.find_query_shard(&query)));
        if let Some(shard_index) = shard_indexes.first().copied().unwrap_or(Some(self.shards.get_default_shard()))
            && shard_indexes.iter().all(|&other| other == Some(shard_index))
        {
            return self.get_shard_client(shard_index).submit_queries(queries, wait).await;
        }
        validate_wait(wait)?;
        let mut packers = Vec::from_iter((0..self.get_shard_count()).map(|_| QueryPacker::default()));
        let mut divided_queries = Vec::new();
        for (query, shard_index) in queries.iter().zip(&shard_indexes) {
            match *shard_index {
                Some(shard_index) => packers[shard_index].push(&query)?,
                None => divided_queries.push(async move { self.submit_query(&query, wait).await }),
            }
        }
        let requests = packers.into_iter().enumerate().map(|(shard_index, mut packer)| async move {
            let query_count = packer.get_count() as usize;
            if query_count == 0 {
                return Vec::new().into_iter();
            }
            let results = self.get_shard_client(shard_index).submit_queries(packer.finish(), wait).await;
            results.unwrap_or_else(|error| vec![Err(error); query_count]).into_iter()
        });
        let (mut shard_results, divided_results) = join(join_all(requests), join_all(divided_queries)).await;
        let mut divided_results = divided_results.into_iter();
        let take_result = |shard_index: Option<usize>| match shard_index {
            Some(shard_index) => shard_results[shard_index].next(),
            None => divided_results.next(),
        };
        Ok(shard_indexes.into_iter().map(take_result).collect::<Option<_>>().expect("each query has a result"))
    }

    /// Sends `query`, and returns its untyped answer. Without `wait`, it shares a request with concurrent calls.
    pub async fn submit_query(&self, query: &Query<'_>, wait: Duration) -> QueryResult {
        match (self.find_query_shard(query), query) {
            (None, Query::Condition(condition)) => {
                // The limits are those of one shard, so that they do not depend on the slots of the keys.
                QueryPacker::default().push(query)?;
                validate_wait(wait)?;
                self.decide_condition(condition.clone(), Instant::now() + wait).await
            }
            (shard_index, _) => self.get_shard_client(shard_index.unwrap_or(0)).submit_query(query, wait).await,
        }
    }

    /// Returns `None` for a condition with keys of several shards.
    fn find_query_shard(&self, query: &Query<'_>) -> Option<usize> {
        if let Query::Feed { shard_index, .. } | Query::Ranked { shard_index: Some(shard_index), .. } = *query {
            return Some(shard_index as usize % self.get_shard_count());
        }
        let (mut first_index, mut is_divided) = (None, false);
        query.visit_keys(&mut |key| {
            let shard_index = self.find_shard(key);
            is_divided |= *first_index.get_or_insert(shard_index) != shard_index;
        });
        (!is_divided).then_some(first_index.unwrap_or(0))
    }

    /// No answer to an operand is ever taken back, so those of different shards need no common moment.
    fn decide_condition<'a>(&'a self, condition: Condition<'a>, wait_end: Instant) -> BoxFuture<'a, QueryResult> {
        let query = Query::Condition(condition);
        Box::pin(async move {
            match (self.find_query_shard(&query), query) {
                (None, Query::Condition(Condition::AllOf(operands))) => {
                    self.combine_operands(self.group_operands(operands, Condition::AllOf), false, wait_end).await
                }
                (None, Query::Condition(Condition::AnyOf(operands))) => {
                    self.combine_operands(self.group_operands(operands, Condition::AnyOf), true, wait_end).await
                }
                (_, query) => loop {
                    let wait = wait_end.saturating_duration_since(Instant::now());
                    let result = self.submit_query(&query, wait.min(MAX_OPERAND_WAIT)).await;
                    let is_open =
                        result.as_ref().map_or_else(|error| error.code == ErrorCode::Lagging, Answer::is_undecided);
                    if !is_open || wait <= MAX_OPERAND_WAIT {
                        return result;
                    }
                },
            }
        })
    }

    /// Replaces the operands that lie within one shard with one operand for each shard.
    fn group_operands<'a>(
        &self,
        operands: Vec<Condition<'a>>,
        build_group: fn(Vec<Condition<'a>>) -> Condition<'a>,
    ) -> Vec<Condition<'a>> {
        let (mut groups, mut conditions) = (vec![Vec::new(); self.get_shard_count()], Vec::new());
        for operand in operands {
            match self.find_query_shard(&Query::Condition(operand.clone())) {
                Some(shard_index) => groups[shard_index].push(operand),
                None => conditions.push(operand),
            }
        }
        conditions.extend(groups.into_iter().filter(|group| !group.is_empty()).map(build_group));
        conditions
    }

    /// One yes decides `ANYOF`, and one `NEVER` decides `ALLOF`, even while the shard of another operand is down.
    async fn combine_operands(&self, operands: Vec<Condition<'_>>, is_any_of: bool, wait_end: Instant) -> QueryResult {
        let mut results = FuturesUnordered::new();
        for operand in operands {
            results.push(self.decide_condition(operand, wait_end));
        }
        // A failure outranks an undecided operand, which outranks a decided one.
        let (mut combined_rank, mut combined_result) = (0, Ok(Answer::Pending));
        while let Some(result) = results.next().await {
            let rank = match result.as_ref().map_err(|error| error.code) {
                Ok(Answer::Yes) if !is_any_of => 1,
                Err(ErrorCode::Never) if is_any_of => 1,
                Ok(Answer::Pending) => 2,
                Err(code) if code.is_transient() => 3,
                _ => return result,
            };
            if rank > combined_rank {
                (combined_rank, combined_result) = (rank, result);
            }
        }
        combined_result
    }
}
