//! The typed query methods of `Client`.

use std::time::Duration;

use latchdb_command::{Answer, CommandError, Condition, ErrorCode, FinalValue, Query, Threshold};

use crate::transport::build_unexpected_reply_error;
use crate::{Client, DisputedSlot, FinalPage, Finality, Outcome, Progress, Rank, Target, Verdict};

/// A method with `wait` returns as soon as its answer is decided, or after `wait` with the undecided answer.
impl Client {
    /// Whether a number, or the member count of a set or map, has reached `bound`.
    pub async fn check_at_least(
        &self,
        target: impl Into<Target<'_>>,
        bound: i64,
        wait: Duration,
    ) -> Result<Verdict, CommandError> {
        self.check_condition(target.into().build_condition(Threshold::AtLeast(bound)), wait).await
    }

    /// Whether a `min` has fallen to `bound`.
    pub async fn check_at_most(
        &self,
        target: impl Into<Target<'_>>,
        bound: i64,
        wait: Duration,
    ) -> Result<Verdict, CommandError> {
        self.check_condition(target.into().build_condition(Threshold::AtMost(bound)), wait).await
    }

    pub async fn check_contains(
        &self,
        target: impl Into<Target<'_>>,
        member: impl AsRef<[u8]>,
        wait: Duration,
    ) -> Result<Verdict, CommandError> {
        self.check_condition(target.into().build_condition(Threshold::Contains(member.as_ref())), wait).await
    }

    pub async fn check_condition(&self, condition: Condition<'_>, wait: Duration) -> Result<Verdict, CommandError> {
        match self.submit_query(&Query::Condition(condition), wait).await {
            Ok(Answer::Yes) => Ok(Verdict::Yes),
            Ok(Answer::Pending) => Ok(Verdict::NotYetKnown),
            Err(error) if error.code == ErrorCode::Never => Ok(Verdict::Never),
            other => reject_answer(other),
        }
    }

    /// Returns a lower bound of a value that has a cap. It is for display: the true value may be higher.
    pub async fn get_progress(&self, target: impl Into<Target<'_>>) -> Result<Progress, CommandError> {
        let target = target.into();
        match self.submit_query(&Query::Progress { key: target.key, path: target.get_path() }, Duration::ZERO).await {
            Ok(Answer::Progress(lower_bound)) => Ok(Progress::AtLeast(lower_bound)),
            Ok(Answer::Pending) => Ok(Progress::NotYetKnown),
            Err(error) if error.code == ErrorCode::Never => Ok(Progress::Never),
            other => reject_answer(other),
        }
    }

    /// Returns the indexes of the slots that are known to be filled. Others may be filled too.
    pub async fn get_filled_slots(&self, key: impl AsRef<[u8]>) -> Result<Vec<u32>, CommandError> {
        match self.submit_query(&Query::Filled { key: key.as_ref() }, Duration::ZERO).await {
            Ok(Answer::Filled(indexes)) => Ok(indexes),
            other => reject_answer(other),
        }
    }

    /// Returns the whole value of a final key, reading as many pages as it has.
    pub async fn get_final(
        &self,
        target: impl Into<Target<'_>>,
        wait: Duration,
    ) -> Result<Finality<Outcome>, CommandError> {
        let target = target.into();
        let (key, path) = (target.key, target.get_path());
        self.read_final_pages(|cursor| Query::Final { key, path, cursor, count: None }, wait).await
    }

    /// Like `get_final`, but also reads a map with several tallies at their cap, whose order is no ranking.
    pub async fn get_unranked_final(
        &self,
        target: impl Into<Target<'_>>,
        wait: Duration,
    ) -> Result<Finality<Outcome>, CommandError> {
        let target = target.into();
        let (key, path) = (target.key, target.get_path());
        self.read_final_pages(|cursor| Query::UnrankedFinal { key, path, cursor, count: None }, wait).await
    }

    async fn read_final_pages<'a>(
        &self,
        build_page_query: impl Fn(Option<u64>) -> Query<'a>,
        wait: Duration,
    ) -> Result<Finality<Outcome>, CommandError> {
        let Finality::Final(FinalPage { mut outcome, mut next_cursor }) =
            self.query_final(&build_page_query(Some(0)), wait).await?
        else {
            return Ok(Finality::Pending);
        };
        // The session keeps the key final on any replica that serves a later page.
        while next_cursor.is_some() {
            let Finality::Final(page) = self.query_final(&build_page_query(next_cursor), Duration::ZERO).await? else {
                return Err(build_unexpected_reply_error());
            };
            match (&mut outcome, page.outcome) {
                (Outcome::Sealed(FinalValue::List(all)), Outcome::Sealed(FinalValue::List(part))) => all.extend(part),
                (Outcome::Sealed(FinalValue::Entries(all)), Outcome::Sealed(FinalValue::Entries(part))) => {
                    all.extend(part)
                }
                _ => return Err(build_unexpected_reply_error()),
            }
            next_cursor = page.next_cursor;
        }
        Ok(Finality::Final(outcome))
    }

    /// Returns at most `count` elements of a final collection. The first page is at `cursor` 0.
    pub async fn get_final_page(
        &self,
        target: impl Into<Target<'_>>,
        cursor: u64,
        count: u32,
        wait: Duration,
    ) -> Result<Finality<FinalPage>, CommandError> {
        let target = target.into();
        let query = Query::Final { key: target.key, path: target.get_path(), cursor: Some(cursor), count: Some(count) };
        self.query_final(&query, wait).await
    }

    async fn query_final(&self, query: &Query<'_>, wait: Duration) -> Result<Finality<FinalPage>, CommandError> {
        let (outcome, next_cursor) = match self.submit_query(query, wait).await {
            Ok(Answer::Pending) => return Ok(Finality::Pending),
            Ok(Answer::Final(value)) => (Outcome::Sealed(value), 0),
            Ok(Answer::FinalPage { next_cursor, page }) => (Outcome::Sealed(page), next_cursor),
            Err(error) if error.code == ErrorCode::Conflict => (Outcome::Conflict, 0),
            other => return reject_answer(other),
        };
        Ok(Finality::Final(FinalPage { outcome, next_cursor: Some(next_cursor).filter(|&cursor| cursor != 0) }))
    }

    /// Returns the rank of `member` in a final leaderboard, or `Final(None)` if the member is not in it.
    pub async fn get_rank(
        &self,
        target: impl Into<Target<'_>>,
        member: impl AsRef<[u8]>,
        wait: Duration,
    ) -> Result<Finality<Option<Rank>>, CommandError> {
        let target = target.into();
        let query = Query::Rank { key: target.key, path: target.get_path(), member: member.as_ref() };
        match self.submit_query(&query, wait).await {
            Ok(Answer::Pending) => Ok(Finality::Pending),
            Ok(Answer::Rank { rank, score }) => Ok(Finality::Final(Some(Rank { rank, score }))),
            Err(error) if error.code == ErrorCode::Never => Ok(Finality::Final(None)),
            other => reject_answer(other),
        }
    }

    /// Returns the disputed slots of a final key. There are none if it is sealed.
    pub async fn get_conflicts(
        &self,
        key: impl AsRef<[u8]>,
        wait: Duration,
    ) -> Result<Finality<Vec<DisputedSlot>>, CommandError> {
        match self.submit_query(&Query::Conflicts { key: key.as_ref() }, wait).await {
            Ok(Answer::Pending) => Ok(Finality::Pending),
            Ok(Answer::Conflicts(slots)) => Ok(Finality::Final(
                slots.into_iter().map(|(index, candidates)| DisputedSlot { index, candidates }).collect(),
            )),
            other => reject_answer(other),
        }
    }
}

/// Passes on an error, or reports an answer of a kind that the query cannot have.
pub(super) fn reject_answer<T>(result: Result<Answer, CommandError>) -> Result<T, CommandError> {
    Err(result.err().unwrap_or_else(build_unexpected_reply_error))
}
