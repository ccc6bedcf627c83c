//! A recorded update.

use serde::{Deserialize, Serialize};

use super::SessionOrder;

/// One update: either a single attempt, or a client library call with all its retries.
///
/// Records of one key and path with the same dot and amount, or event ID, denote one update, which must count once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Update {
    /// `None` exempts the update from read-your-writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<SessionOrder>,
    /// Only shown in counterexamples. Empty if unknown.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub replica: String,
    /// No later than the first attempt was sent.
    pub invoke_us: u64,
    /// No earlier than the reply arrived, or the time at which the client stopped waiting for it.
    pub complete_us: u64,
    /// Has the form `keyspace:name`.
    pub key: String,
    /// The `AT` segments.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub path: Vec<String>,
    pub operation: Operation,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Tally {
        event_id: String,
        amount: u64,
    },
    /// Without a `dot` (a client library assigned it), the record denotes an increment that no other record denotes.
    Increment {
        amount: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        dot: Option<Dot>,
    },
    Max(i64),
    Min(i64),
    Add {
        member: String,
    },
    Score {
        member: String,
        score: i64,
    },
    Fill {
        index: u32,
        value: String,
    },
    Seal,
    /// Slot indexes in ascending order, with their values.
    Rule {
        slots: Vec<(u32, String)>,
    },
    FeedAck {
        trigger: String,
        group: String,
    },
}

/// Identifies one counter increment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dot {
    pub writer_id: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acknowledged,
    /// No attempt of this record will ever take effect. Holds the error code, such as `REFUSED` or `SEALED`.
    Refused(String),
    /// The update may take effect at any later time. Holds the error code, or a word such as `TIMEOUT`.
    Unknown(String),
}
