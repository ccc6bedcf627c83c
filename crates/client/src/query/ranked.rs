//! The standings and the final ranks of a keyspace with `ranked = true`. Each call merges the answers of all shards.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::try_join_all;
use latchdb_command::{
    Answer, CommandError, ErrorCode, FIRST_PAGE_CURSOR, Query, RankedQuery, format_standings_cursor, get_keyspace,
};
use tokio::time::Instant;

use super::methods::reject_answer;
use super::{Finality, Rank, ReachedPage};
use crate::Client;

/// Separates the cursors of the shards in that of a merged page.
const CURSOR_SEPARATOR: &str = ",";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScoreOrder {
    Ascending,
    Descending,
}

/// Except for `get_key_rank`, these answers only grow, and their scores are clamped to `progress_cap`. They are for display.
impl Client {
    /// Returns up to `count` of the highest known scores in `keyspace`, descending.
    pub async fn get_keyspace_top_scores(&self, keyspace: &str, count: u32) -> Result<Vec<i64>, CommandError> {
        let mut scores = Vec::new();
        for answer in self.query_shards(keyspace.as_bytes(), |_| RankedQuery::Top { count }, Duration::ZERO).await? {
            let Answer::Scores(shard_scores) = answer else { return reject_answer(Ok(answer)) };
            scores.extend(shard_scores);
        }
        scores.sort_by_key(|&score| Reverse(score));
        scores.truncate(count as usize);
        Ok(scores)
    }

    /// Returns the number of keys in `keyspace` that are known to have more than `score`.
    pub async fn count_keys_above(&self, keyspace: &str, score: i64) -> Result<u64, CommandError> {
        sum_key_counts(self.query_shards(keyspace.as_bytes(), |_| RankedQuery::Above { score }, Duration::ZERO).await?)
    }

    /// Returns the names of at most `count` keys that are known to have reached `score`, in `order` of their scores. The first
    /// page has no `cursor`. A key whose score rises between two pages can be in both, or with `Descending` in neither.
    pub async fn get_standings_page(
        &self,
        keyspace: &str,
        score: i64,
        order: ScoreOrder,
        cursor: Option<&str>,
        count: u32,
    ) -> Result<ReachedPage, CommandError> {
        let (shard_count, is_descending) = (self.get_shard_count(), order == ScoreOrder::Descending);
        let mut cursors = match cursor {
            None => vec![FIRST_PAGE_CURSOR.to_owned(); shard_count],
            Some(cursor) => cursor.split(CURSOR_SEPARATOR).map(String::from).collect(),
        };
        if cursors.len() != shard_count {
            let message = format!("cursor has {} parts: expected one for each of {shard_count} shards", cursors.len());
            return Err(CommandError::new_malformed(message));
        }
        let build_query = |index: usize| RankedQuery::Reached {
            score,
            is_descending,
            cursor: Some(&cursors[index]),
            count: Some(count),
        };
        let answers = self.query_shards(keyspace.as_bytes(), build_query, Duration::ZERO).await?;
        // Each row has its shard, and whether that shard has further rows that were not read.
        let mut rows = Vec::new();
        for (shard_index, answer) in answers.into_iter().enumerate() {
            let Answer::Reached { members, next_cursor } = answer else { return reject_answer(Ok(answer)) };
            let truncated_length = (next_cursor.as_deref() != Some(FIRST_PAGE_CURSOR)).then_some(members.len());
            rows.extend(
                members.into_iter().zip(1..).map(|(row, length)| (row, shard_index, Some(length) == truncated_length)),
            );
        }
        rows.sort_by_key(|&((_, score), ..)| if is_descending { !score } else { score });
        let truncated_length = rows.iter().position(|&(.., is_truncated)| is_truncated).map(|index| index + 1);
        let has_more = truncated_length.is_some() || rows.len() > count as usize;
        rows.truncate(truncated_length.unwrap_or(usize::MAX).min(count as usize));
        for (shard_index, cursor) in cursors.iter_mut().enumerate() {
            if let Some(((name, score), ..)) = rows.iter().rfind(|row| row.1 == shard_index) {
                *cursor = format_standings_cursor(name, *score);
            }
        }
        let members = rows.into_iter().map(|(row, ..)| row).collect();
        Ok(ReachedPage { members, next_cursor: has_more.then(|| cursors.join(CURSOR_SEPARATOR)) })
    }

    /// Returns the rank of `key` once its keyspace is final in every shard, or `None` if it has no score. Equal scores share the
    /// better rank.
    pub async fn get_key_rank(
        &self,
        key: impl AsRef<[u8]>,
        wait: Duration,
    ) -> Result<Finality<Option<Rank>>, CommandError> {
        let (key, started_at) = (key.as_ref(), Instant::now());
        let query = Query::KeyRank { key, shard_index: Some(self.find_shard(key) as u32) };
        let score = match self.submit_query(&query, wait).await {
            Ok(Answer::Pending) => return Ok(Finality::Pending),
            Ok(Answer::Rank { rank, score }) if self.get_shard_count() == 1 => {
                return Ok(Finality::Final(Some(Rank { rank, score })));
            }
            Ok(Answer::Rank { score, .. }) => score,
            Err(error) if error.code == ErrorCode::Never => return Ok(Finality::Final(None)),
            other => return reject_answer(other),
        };
        let remaining_wait = wait.saturating_sub(started_at.elapsed());
        let answers =
            self.query_shards(get_keyspace(key), |_| RankedQuery::FinalAbove { score }, remaining_wait).await?;
        if answers.contains(&Answer::Pending) {
            return Ok(Finality::Pending);
        }
        Ok(Finality::Final(Some(Rank { rank: sum_key_counts(answers)? + 1, score })))
    }

    /// `build_query` takes the index of a shard.
    async fn query_shards<'a>(
        &self,
        keyspace: &'a [u8],
        build_query: impl Fn(usize) -> RankedQuery<'a>,
        wait: Duration,
    ) -> Result<Vec<Answer>, CommandError> {
        let build_shard_query =
            |index| Query::Ranked { keyspace, shard_index: Some(index as u32), query: build_query(index) };
        let queries = Vec::from_iter((0..self.get_shard_count()).map(build_shard_query));
        try_join_all(queries.iter().map(|query| self.submit_query(query, wait))).await
    }
}

fn sum_key_counts(answers: Vec<Answer>) -> Result<u64, CommandError> {
    let get_key_count = |answer| match answer {
        Answer::Progress(key_count @ 0..) => Ok(key_count as u64),
        other => reject_answer(Ok(other)),
    };
    answers.into_iter().map(get_key_count).sum()
}
