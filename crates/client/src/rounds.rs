//! The methods of `Client` for disputes and rulings.

use std::time::Duration;

use latchdb_command::{Answer, CommandError, ErrorCode, FinalValue, Operation, Path, Query, Ruling, Update};

use crate::transport::build_unexpected_reply_error;
use crate::{Client, UpdateOutcome};

/// The result of a round, with its ruling applied.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum RoundResult {
    /// The round is not final, or it is in conflict and no ruling has won.
    NotYetKnown,
    /// The value of each slot, the same on every replica forever.
    Decided(Vec<Vec<u8>>),
    /// The keyspace was sealed while a slot was empty.
    Never,
}

impl Client {
    /// Returns the indexes of the slots that are known to hold two values. Others may too.
    pub async fn get_disputed_slots(&self, key: impl AsRef<[u8]>) -> Result<Vec<u32>, CommandError> {
        match self.submit_query(&Query::Disputed { key: key.as_ref() }, Duration::ZERO).await? {
            Answer::Disputed(indexes) => Ok(indexes),
            _ => Err(build_unexpected_reply_error()),
        }
    }

    /// Gives a value to each disputed slot of a round that is final in conflict. It is acknowledged once this ruling, or
    /// an equal one, has won, and is refused with `SEALED` if another has.
    pub async fn submit_ruling<V: AsRef<[u8]>>(
        &self,
        key: impl AsRef<[u8]>,
        slots: impl IntoIterator<Item = (u32, V)>,
    ) -> UpdateOutcome {
        let mut buffer = Vec::new();
        let operation = Operation::Rule(Ruling::pack(slots, &mut buffer));
        self.submit_update(&Update { key: key.as_ref(), path: Path::ROOT, operation }).await
    }

    /// Returns the result of a round as soon as it is decided, or `NotYetKnown` after `wait`.
    pub async fn get_outcome(&self, key: impl AsRef<[u8]>, wait: Duration) -> Result<RoundResult, CommandError> {
        let (mut values, mut cursor) = (Vec::new(), 0);
        // The session keeps the round decided on any replica that serves a later page.
        loop {
            match self
                .submit_query(&Query::Outcome { key: key.as_ref(), cursor: Some(cursor), count: None }, wait)
                .await
            {
                Ok(Answer::FinalPage { next_cursor, page: FinalValue::List(page) }) => {
                    values.extend(page);
                    cursor = next_cursor;
                }
                Ok(Answer::Pending) if cursor == 0 => return Ok(RoundResult::NotYetKnown),
                Err(error) if error.code == ErrorCode::Never => return Ok(RoundResult::Never),
                other => return Err(other.err().unwrap_or_else(build_unexpected_reply_error)),
            }
            if cursor == 0 {
                return Ok(RoundResult::Decided(values));
            }
        }
    }
}
