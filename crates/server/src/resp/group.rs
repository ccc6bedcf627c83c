//! The plain commands that share one request, and the conversion of its response to their replies.

use std::collections::VecDeque;
use std::sync::Arc;

use latchdb_command::{
    Answer, CommandError, EARLIER_UPDATE_FAILED, ErrorCode, Response, ResponseBody, SessionToken, ShardedToken,
};
use latchdb_protocol::ReplyWriter;

use super::context::{Context, Submission};
use crate::gateway::{combine_errors, join_response_token};

/// Numbers the groups of a connection in order of creation.
pub(super) type GroupIndex = usize;

/// Stock clients decode the reply to `SADD` as the number of new members. Two replicas can each find a member new, so
/// only this lower bound is safe to act on.
static NEW_MEMBER_COUNT: Answer = Answer::Progress(0);

/// The unwritten results of an earlier request of a group, whose other queries are submitted again, and its token.
type Prefix = (VecDeque<Result<Answer, CommandError>>, Arc<SessionToken>);

pub(super) struct Group {
    /// The `AFTER` argument of every query in the group. Each update has its own token, so any can share a group.
    pub after: Option<ShardedToken>,
    pub state: GroupState,
    pub item_count: u32,
    /// Whether its first update was read before the last timeout of a wait for seals.
    pub is_overdue: bool,
    replied_count: u32,
    prefix: Option<Prefix>,
    /// The index of the first item of the latest request.
    first_submitted_index: u32,
}

pub(super) enum GroupState {
    Unsubmitted,
    Submitted(Submission),
    /// The token is that of the response, if there was one.
    Answered(ResponseBody, Option<Arc<SessionToken>>),
}

impl Group {
    pub fn new(after: Option<ShardedToken>) -> Group {
        Group {
            after,
            state: GroupState::Unsubmitted,
            item_count: 0,
            is_overdue: false,
            replied_count: 0,
            prefix: None,
            first_submitted_index: 0,
        }
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.state, GroupState::Answered(..))
    }

    pub fn is_finished(&self) -> bool {
        self.is_answered() && self.replied_count == self.item_count
    }

    /// Whether every item was answered with `REFUSED`.
    pub fn is_refused(&self) -> bool {
        match &self.state {
            GroupState::Answered(ResponseBody::Failed(error), _) => error.code == ErrorCode::Refused,
            GroupState::Answered(ResponseBody::Updates { failures }, _) => {
                failures.iter().filter(|failure| failure.1.code == ErrorCode::Refused).count()
                    == self.item_count as usize
            }
            _ => false,
        }
    }

    /// Whether every item was answered with `EARLIER_UPDATE_FAILED`.
    pub fn is_refused_by_barriers(&self) -> bool {
        self.is_refused() && self.list_update_errors().iter().all(|error| *error.1 == EARLIER_UPDATE_FAILED)
    }

    /// Returns the index and the error of each update that has failed.
    pub fn list_update_errors(&self) -> Vec<(u32, &CommandError)> {
        match &self.state {
            GroupState::Answered(ResponseBody::Failed(error), _) => {
                (0..self.item_count).map(|index| (index, error)).collect()
            }
            GroupState::Answered(ResponseBody::Updates { failures }, _) => {
                failures.iter().map(|(index, error)| (*index, error)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether an update has waited for seals until its timeout.
    pub fn has_finality_timeout(&self) -> bool {
        let is_timeout = CommandError::is_awaiting_finality;
        match &self.state {
            _ if self.is_overdue => false,
            GroupState::Answered(ResponseBody::Failed(error), _) => is_timeout(error),
            GroupState::Answered(ResponseBody::Updates { failures }, _) => {
                failures.iter().any(|failure| is_timeout(&failure.1))
            }
            _ => false,
        }
    }

    /// If a query after the first of the request got `OVERLOADED`, as when the reply is full, keeps only the results before
    /// it and returns their number. The caller submits the other queries again.
    pub fn discard_overloaded_suffix(&mut self) -> Option<u32> {
        let GroupState::Answered(ResponseBody::Queries(results), Some(token)) = &mut self.state else { return None };
        let is_overloaded =
            |result: &Result<_, CommandError>| result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded);
        let prefix_length = results.iter().position(is_overloaded).filter(|&index| index > 0)?;
        results.truncate(prefix_length);
        self.prefix = Some((std::mem::take(results).into(), token.clone()));
        self.state = GroupState::Unsubmitted;
        self.first_submitted_index += prefix_length as u32;
        Some(prefix_length as u32)
    }

    /// Writes up to `max_count` of the results that `discard_overloaded_suffix` has kept, and returns their number.
    pub fn write_prefix(&mut self, writer: &mut ReplyWriter<'_>, max_count: u32, after: &Option<ShardedToken>) -> u32 {
        let Some((results, token)) = &mut self.prefix else { return 0 };
        let count = max_count.min(results.len() as u32);
        let token = after.clone().map(|session| session.with_part(token.clone()));
        for result in results.drain(..count as usize) {
            writer.write_result(result.as_ref().map(Some), token.as_ref());
        }
        self.prefix.take_if(|(results, _)| results.is_empty());
        self.replied_count += count;
        count
    }

    pub fn has_unwritten_prefix(&self) -> bool {
        self.prefix.is_some()
    }

    pub fn complete_request(&mut self, context: &mut Context<'_>, response: Response) {
        let GroupState::Submitted(submission) = std::mem::replace(&mut self.state, GroupState::Unsubmitted) else {
            unreachable!("only a submitted group gets a response");
        };
        let Response { body, token } = context.complete_request(submission, response);
        self.state = GroupState::Answered(body, Some(token));
    }

    /// Writes a reply for each of the next `count` items. Returns `false` if the group is not answered.
    pub fn write_items(
        &mut self,
        writer: &mut ReplyWriter<'_>,
        count: u32,
        is_set_addition: bool,
        after: &Option<ShardedToken>,
    ) -> bool {
        let GroupState::Answered(body, token) = &self.state else { return false };
        let token = build_reply_token(after, body, token);
        let (indexes, token) = (self.replied_count..self.replied_count + count, token.as_ref());
        match body {
            ResponseBody::Queries(results) => {
                for result in &results[(indexes.start - self.first_submitted_index) as usize..][..count as usize] {
                    writer.write_result(result.as_ref().map(Some), token);
                }
            }
            ResponseBody::Updates { failures } => {
                let mut failures = select_failures(failures, self.replied_count, count).iter().peekable();
                let acknowledgement = is_set_addition.then_some(&NEW_MEMBER_COUNT);
                for index in indexes {
                    let failure = failures.next_if(|failure| failure.0 == index);
                    writer.write_result(failure.map_or(Ok(acknowledgement), |failure| Err(&failure.1)), token);
                }
            }
            ResponseBody::Failed(error) => indexes.for_each(|_| writer.write_result(Err(error), token)),
        }
        self.replied_count += count;
        true
    }

    /// Writes one reply for the next `count` updates. Returns `false` if the group is not answered.
    pub fn write_combined(&mut self, writer: &mut ReplyWriter<'_>, count: u32, after: &Option<ShardedToken>) -> bool {
        let GroupState::Answered(body, token) = &self.state else { return false };
        let token = build_reply_token(after, body, token);
        let error = match body {
            ResponseBody::Updates { failures } => combine_errors(
                select_failures(failures, self.replied_count, count).iter().map(|failure| &failure.1),
                count as usize,
            ),
            ResponseBody::Failed(error) => Some(error.clone()),
            ResponseBody::Queries(_) => unreachable!("updates got the response to queries"),
        };
        writer.write_result(error.as_ref().map_or(Ok(None), Err), token.as_ref());
        self.replied_count += count;
        true
    }
}

/// Returns the token for the reply to a command with `after`, whose request got `body` and `token`.
pub(super) fn build_reply_token(
    after: &Option<ShardedToken>,
    body: &ResponseBody,
    token: &Option<Arc<SessionToken>>,
) -> Option<ShardedToken> {
    let (session, token) = (after.clone()?, token.clone()?);
    Some(match body {
        // The answer to a query already covers the token of its request.
        ResponseBody::Queries(_) => session.with_part(token),
        _ => join_response_token(session, token),
    })
}

fn select_failures(failures: &[(u32, CommandError)], first_index: u32, count: u32) -> &[(u32, CommandError)] {
    let find_position = |index| failures.partition_point(|failure| failure.0 < index);
    &failures[find_position(first_index)..find_position(first_index + count)]
}
