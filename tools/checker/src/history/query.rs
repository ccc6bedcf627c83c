//! A recorded query and its answer.

use serde::{Deserialize, Serialize};

use super::SessionOrder;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Query {
    /// `None` exempts the query from the session checks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<SessionOrder>,
    /// Only shown in counterexamples. Empty if unknown.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub replica: String,
    pub invoke_us: u64,
    /// No earlier than the reply arrived.
    pub complete_us: u64,
    /// Asserts that the cluster had converged before the query was sent. The answer must then reflect every earlier
    /// acknowledgement and answer of any session, and a closed key must be final.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final_read: bool,
    pub request: Request,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    /// Answered by `Yes`, `Pending` or `Never`.
    Condition(Condition),
    /// Answered by `Progress`. An unwritten `max` answers `Pending`, or `Never` once it is final.
    Progress {
        key: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        path: Vec<String>,
    },
    /// Answered as `query` says.
    Standings { key: String, query: StandingsQuery },
    /// `STANDINGS`, answered for all shards as `query` says. `Reached` is in ascending order of score.
    Ranked { keyspace: String, query: StandingsQuery },
    /// `RANK` without a member, answered for all shards by `Rank`, `Pending`, or `Never` for a key without a score.
    KeyRank { key: String },
    /// Answered by `Filled`.
    Filled { key: String },
    /// Answered by `Final`, `Pending` or `Conflict`. The recorder concatenates the pages of a large value.
    Final {
        key: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        path: Vec<String>,
    },
    /// Answered by `Rank`, `Pending`, or `Never` for an absent member.
    Rank {
        key: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        path: Vec<String>,
        member: String,
    },
    /// Answered by `Conflicts` or `Pending`.
    Conflicts { key: String },
    /// Answered by `Disputed`.
    Disputed { key: String },
    /// Answered by `Final` or `Pending`. For a round with an empty slot, it gets `Never`, as `Final` and `Conflicts` do.
    Outcome { key: String },
    /// One page, answered by `Feed`.
    ///
    /// The pages with one `scan_id` (unique across files) form a scan: each shard starts without a cursor and then
    /// continues from the cursor of its previous page. Once each shard has returned an empty page to a final read, the
    /// scan must have delivered every fired event that nobody acknowledged.
    Feed { trigger: String, group: String, shard_index: u32, shard_count: u32, scan_id: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StandingsQuery {
    /// Answered by `Scores`.
    Top(u32),
    /// Answered by `Reached`. The recorder concatenates the pages of a long list.
    Reached(i64),
    /// Answered by `Progress`.
    Above(i64),
}

/// A threshold, or a monotone combination of thresholds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Condition {
    Threshold {
        key: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        path: Vec<String>,
        threshold: Threshold,
    },
    AllOf(Vec<Condition>),
    AnyOf(Vec<Condition>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Threshold {
    AtLeast(i64),
    AtMost(i64),
    Contains(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Answer {
    /// Not yet known.
    Pending,
    Yes,
    /// The error `NEVER`.
    Never,
    Progress(i64),
    Scores(Vec<i64>),
    /// Each member with a lower bound of its score.
    Reached(Vec<(String, i64)>),
    Filled(Vec<u32>),
    Disputed(Vec<u32>),
    Final(FinalValue),
    /// The error `CONFLICT`.
    Conflict,
    /// A 1-based rank.
    Rank {
        rank: u64,
        score: i64,
    },
    /// Each disputed slot's index and candidates.
    Conflicts(Vec<(u32, Vec<String>)>),
    Feed(Vec<FeedEvent>),
    /// Any other error code, such as `LAGGING` or `RETIRED`, or a word such as `TIMEOUT`.
    Error(String),
}

impl Answer {
    /// Converts the first word of an error reply.
    pub fn from_error_code(code: &str) -> Answer {
        match code {
            "NEVER" => Answer::Never,
            "CONFLICT" => Answer::Conflict,
            _ => Answer::Error(code.to_owned()),
        }
    }
}

/// The exact value of a final key, in the order in which the replica returned it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FinalValue {
    /// A `max` or `min` that was never written.
    Empty,
    /// A `tally`, `counter`, `max` or `min`.
    Integer(i64),
    /// The values of `slots(n)` in index order, or the members of a `set` in byte order.
    List(Vec<String>),
    /// A `top(k)` or a map of numbers in rank order, any other map in byte order, or a record in field order.
    Entries(Vec<(String, FinalValue)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeedEvent {
    pub key: String,
    pub event_id: String,
    /// Present for a trigger with `first` or `rank_at_most`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<u32>,
}

impl Request {
    /// Returns `None` for a compound condition, a feed, and a query on a whole ranked keyspace.
    pub fn get_single_key(&self) -> Option<&str> {
        match self {
            Request::Condition(Condition::Threshold { key, .. })
            | Request::Progress { key, .. }
            | Request::Standings { key, .. }
            | Request::Filled { key }
            | Request::Disputed { key }
            | Request::Outcome { key }
            | Request::Final { key, .. }
            | Request::Rank { key, .. }
            | Request::Conflicts { key } => Some(key),
            Request::Condition(_) | Request::Feed { .. } | Request::Ranked { .. } | Request::KeyRank { .. } => None,
        }
    }
}
