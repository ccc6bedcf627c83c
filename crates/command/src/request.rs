//! What a replica receives from a client interface, and what it returns.

use std::sync::Arc;

use crate::{CommandError, PackedQueries, PackedUpdates, SessionToken};

#[derive(Clone, Debug)]
pub enum Request {
    Updates(PackedUpdates),
    Queries {
        queries: PackedQueries,
        /// The replica answers only from a state that covers this token. `None` is a new session.
        after: Option<Arc<SessionToken>>,
        /// How long to wait for every query to be decided. With 0, pending answers return at once.
        wait_ms: u32,
    },
}

#[derive(Clone, Debug)]
pub struct Response {
    pub body: ResponseBody,
    /// Covers everything that `body` acknowledges or reveals. With `Failed`, it need not cover the request's token.
    pub token: Arc<SessionToken>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ResponseBody {
    /// Lists the updates that are not acknowledged, in order of item index. All others are acknowledged.
    Updates { failures: Vec<(u32, CommandError)> },
    /// One result per query.
    Queries(Vec<Result<Answer, CommandError>>),
    /// The error applies to every item.
    Failed(CommandError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Not yet known. It never means no.
    Pending,
    Yes,
    Progress(i64),
    /// The highest known scores of a map, descending.
    Scores(Vec<i64>),
    /// Members in byte order, each with a lower bound of its score. A page has a `next_cursor`, which is "0" in the last.
    Reached {
        members: Vec<(Vec<u8>, i64)>,
        next_cursor: Option<Box<str>>,
    },
    Filled(Vec<u32>),
    /// The indexes of the slots that are known to hold two values.
    Disputed(Vec<u32>),
    Final(FinalValue),
    /// A page of a final collection. `next_cursor` is 0 after the last page.
    FinalPage {
        next_cursor: u64,
        page: FinalValue,
    },
    /// The 1-based rank and the score of a member. An absent member gets the error `NEVER`.
    Rank {
        rank: u64,
        score: i64,
    },
    /// Each disputed slot's index and its candidates in byte order.
    Conflicts(Vec<(u32, Vec<Vec<u8>>)>),
    Feed {
        cursor: Vec<u8>,
        events: Vec<FeedEvent>,
    },
}

fn get_list_size(values: &[Vec<u8>]) -> usize {
    size_of_val(values) + values.iter().map(Vec::len).sum::<usize>()
}

impl Answer {
    pub fn get_heap_size(&self) -> usize {
        match self {
            Answer::Pending | Answer::Yes | Answer::Progress(_) | Answer::Rank { .. } => 0,
            Answer::Scores(scores) => size_of_val(scores.as_slice()),
            Answer::Reached { members, .. } => members.iter().map(|entry| size_of_val(entry) + entry.0.len()).sum(),
            Answer::Filled(indexes) | Answer::Disputed(indexes) => size_of_val(indexes.as_slice()),
            Answer::Final(value) | Answer::FinalPage { page: value, .. } => value.get_heap_size(),
            Answer::Conflicts(slots) => slots.iter().map(|slot| size_of_val(slot) + get_list_size(&slot.1)).sum(),
            Answer::Feed { cursor, events } => {
                let get_size = |event: &FeedEvent| size_of_val(event) + event.key.len() + event.event_id.len();
                cursor.len() + events.iter().map(get_size).sum::<usize>()
            }
        }
    }

    /// Whether a query with `WAIT` keeps waiting after this answer.
    pub fn is_undecided(&self) -> bool {
        match self {
            Answer::Pending => true,
            Answer::Feed { events, .. } => events.is_empty(),
            _ => false,
        }
    }
}

/// The exact value of a final key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FinalValue {
    /// A `max` or `min` that was never written.
    Empty,
    /// A `tally`, `counter`, `max` or `min`.
    Integer(i64),
    /// The values of `slots(n)` in index order, or the members of a `set` in byte order.
    List(Vec<Vec<u8>>),
    /// A `top(k)` or a map of numbers in rank order, any other map in byte order, or a record in field order.
    Entries(Vec<(Vec<u8>, FinalValue)>),
}

impl FinalValue {
    fn get_heap_size(&self) -> usize {
        match self {
            FinalValue::Empty | FinalValue::Integer(_) => 0,
            FinalValue::List(values) => get_list_size(values),
            FinalValue::Entries(entries) => {
                entries.iter().map(|entry| size_of_val(entry) + entry.0.len() + entry.1.get_heap_size()).sum()
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEvent {
    pub key: Vec<u8>,
    /// The same on every replica, for use as an idempotency key.
    pub event_id: String,
    /// For a trigger with `first`, the key's position among the winners, from 1.
    pub position: Option<u32>,
}
