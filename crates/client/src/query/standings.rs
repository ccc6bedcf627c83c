//! The live standings of a map whose keyspace has `progress_top`.

use std::time::Duration;

use latchdb_command::limits::DEFAULT_PAGE_COUNT;
use latchdb_command::{Answer, CommandError, Query, StandingsQuery};

use super::methods::reject_answer;
use crate::Client;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReachedPage {
    /// In byte order for a map, and by score for a ranked keyspace. Each has a lower bound of its score.
    pub members: Vec<(Vec<u8>, i64)>,
    /// `None` after the last page.
    pub next_cursor: Option<String>,
}

/// These answers only grow, and their scores are clamped to `progress_cap`. They are for display: a member that leads
/// now can be overtaken, so pay a prize for a rank only from [`get_rank`](Client::get_rank).
impl Client {
    /// Returns up to `count` of the highest known scores, descending.
    pub async fn get_top_scores(&self, key: impl AsRef<[u8]>, count: u32) -> Result<Vec<i64>, CommandError> {
        match self.query_standings(key.as_ref(), StandingsQuery::Top { count }).await {
            Ok(Answer::Scores(scores)) => Ok(scores),
            other => reject_answer(other),
        }
    }

    /// Returns the number of members that are known to have more than `score`, up to `progress_top` or `progress_above`.
    pub async fn count_members_above(&self, key: impl AsRef<[u8]>, score: i64) -> Result<u64, CommandError> {
        match self.query_standings(key.as_ref(), StandingsQuery::Above { score }).await {
            Ok(Answer::Progress(member_count @ 0..)) => Ok(member_count as u64),
            other => reject_answer(other),
        }
    }

    /// Returns the members that are known to have reached `score`, reading as many pages as they take.
    pub async fn get_reached_members(
        &self,
        key: impl AsRef<[u8]>,
        score: i64,
    ) -> Result<Vec<(Vec<u8>, i64)>, CommandError> {
        let (mut members, mut cursor) = (Vec::new(), None);
        loop {
            let page = self.get_reached_page(key.as_ref(), score, cursor.as_deref(), DEFAULT_PAGE_COUNT).await?;
            members.extend(page.members);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(members);
            }
        }
    }

    /// Returns at most `count` members that are known to have reached `score`. The first page has no `cursor`.
    pub async fn get_reached_page(
        &self,
        key: impl AsRef<[u8]>,
        score: i64,
        cursor: Option<&str>,
        count: u32,
    ) -> Result<ReachedPage, CommandError> {
        let cursor = cursor.or(Some("0"));
        match self.query_standings(key.as_ref(), StandingsQuery::Reached { score, cursor, count: Some(count) }).await {
            Ok(Answer::Reached { members, next_cursor }) => {
                Ok(ReachedPage { members, next_cursor: next_cursor.map(String::from).filter(|cursor| cursor != "0") })
            }
            other => reject_answer(other),
        }
    }

    /// Returns the `count` highest members that are known to have reached `score`, descending. `progress_top` limits `count`.
    pub async fn get_leading_members(
        &self,
        key: impl AsRef<[u8]>,
        score: i64,
        count: u32,
    ) -> Result<Vec<(Vec<u8>, i64)>, CommandError> {
        match self.query_standings(key.as_ref(), StandingsQuery::Leaders { score, count }).await {
            Ok(Answer::Reached { members, next_cursor: None }) => Ok(members),
            other => reject_answer(other),
        }
    }

    async fn query_standings(&self, key: &[u8], query: StandingsQuery<'_>) -> Result<Answer, CommandError> {
        self.submit_query(&Query::Standings { key, query }, Duration::ZERO).await
    }
}
