//! The plain commands that share one request, and the conversion of its response to their replies.

use std::sync::Arc;

use latchdb_command::{Answer, CommandError, ErrorCode, Response, ResponseBody, SessionToken};
use latchdb_protocol::{ReplyWriter, SessionStart};

use super::context::{Context, Submission};
use crate::gateway::{combine_errors, join_tokens};

/// Numbers the groups of a connection in order of creation.
pub(super) type GroupIndex = usize;

/// Stock clients decode the reply to `SADD` as the number of new members. Two replicas can each find a member new, so
/// only this lower bound is safe to act on.
static NEW_MEMBER_COUNT: Answer = Answer::Progress(0);

pub(super) struct Group {
    /// The `AFTER` argument of every query in the group. Updates need no token, so any can share a group.
    pub after: Option<SessionStart>,
    pub state: GroupState,
    pub item_count: u32,
    replied_count: u32,
}

pub(super) enum GroupState {
    Unsubmitted,
    Submitted(Submission),
    /// The token is that of the response, if there was one.
    Answered(ResponseBody, Option<Arc<SessionToken>>),
}

impl Group {
    pub fn new(after: Option<SessionStart>) -> Group {
        Group { after, state: GroupState::Unsubmitted, item_count: 0, replied_count: 0 }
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
        after: &Option<SessionStart>,
    ) -> bool {
        let GroupState::Answered(body, token) = &self.state else { return false };
        let token = build_reply_token(after, body, token);
        let (indexes, token) = (self.replied_count..self.replied_count + count, token.as_deref());
        match body {
            ResponseBody::Queries(results) => {
                for result in &results[indexes.start as usize..indexes.end as usize] {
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
    pub fn write_combined(&mut self, writer: &mut ReplyWriter<'_>, count: u32, after: &Option<SessionStart>) -> bool {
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
        writer.write_result(error.as_ref().map_or(Ok(None), Err), token.as_deref());
        self.replied_count += count;
        true
    }
}

/// Returns the token for the reply to a command with `after`, whose request got `body` and `token`.
fn build_reply_token(
    after: &Option<SessionStart>,
    body: &ResponseBody,
    token: &Option<Arc<SessionToken>>,
) -> Option<Arc<SessionToken>> {
    match (after.as_ref()?, body) {
        // The answer to a query already covers the token of its request.
        (SessionStart::New, _) | (_, ResponseBody::Queries(_)) => token.clone(),
        (SessionStart::After(after), _) => Some(join_tokens(Some(after), token.clone()?)),
    }
}

fn select_failures(failures: &[(u32, CommandError)], first_index: u32, count: u32) -> &[(u32, CommandError)] {
    let find_position = |index| failures.partition_point(|failure| failure.0 < index);
    &failures[find_position(first_index)..find_position(first_index + count)]
}
