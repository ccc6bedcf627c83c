//! The lines of a history file.

use serde::{Deserialize, Serialize};

use super::{Outcome, Query, Update};

/// The version that [`Header::new`] writes, and the only one that the checker reads.
pub const FORMAT_VERSION: u32 = 1;

/// The first line of a history file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub format_version: u32,
    /// The schema as TOML, including every keyspace that the file mentions.
    pub schema: String,
    /// The largest difference between a time in this file and the reference clock that all files share.
    pub clock_uncertainty_us: u64,
}

impl Header {
    pub fn new(schema: impl Into<String>, clock_uncertainty_us: u64) -> Header {
        Header { format_version: FORMAT_VERSION, schema: schema.into(), clock_uncertainty_us }
    }
}

/// One observation. Times are microseconds on the reference clock, whose origin is arbitrary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Event {
    Update(Update),
    Query(Query),
    Retirement(Retirement),
    GroupAddition(GroupAddition),
    KeyspaceSeal(KeyspaceSeal),
    /// A fault begins. Convergence is not expected until the next `Heal`.
    Fault {
        time_us: u64,
        description: String,
    },
    /// Every fault has ended: all partitions are healed and all replicas are running.
    Heal {
        time_us: u64,
    },
    /// The recorder has stopped writing, and expects the digests of `replicas` to become equal. The deadline counts
    /// from the last `Heal` or update of the whole history, or from `time_us` if that is later.
    Quiesce {
        time_us: u64,
        replicas: Vec<String>,
    },
    Digest(Digest),
}

/// The position of an operation in its session, on a logical clock that only this session advances.
///
/// Operation `a` precedes `b` if `a.complete_step < b.invoke_step`, which asserts that `b` was sent with a token that
/// covered the reply to `a`. A sequential session uses [`SessionOrder::sequential`]. A concurrent session increments a
/// counter before each request, and after it has joined each reply's token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionOrder {
    /// Unique across all files of a history.
    pub id: u64,
    pub invoke_step: u64,
    pub complete_step: u64,
}

impl SessionOrder {
    /// The position of operation number `step` in a session that runs one operation at a time.
    pub fn sequential(id: u64, step: u64) -> SessionOrder {
        SessionOrder { id, invoke_step: step, complete_step: step }
    }
}

/// What `schema drop-trigger` or, with a `group`, `schema drop-group` removes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DroppedFeed {
    pub trigger: String,
    #[serde(default)]
    pub group: Option<String>,
}

/// A request to retire a keyspace, or to drop one of its triggers or groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    pub keyspace: String,
    /// Set if only this is removed, and not the keyspace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_feed: Option<DroppedFeed>,
    /// Whether the request must fail while a group has an unacknowledged event.
    #[serde(default)]
    pub preserves_events: bool,
    pub invoke_us: u64,
    pub complete_us: u64,
    pub outcome: Outcome,
}

/// A request to seal every key of a keyspace. For `closes_at`, it begins at that time, and its outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyspaceSeal {
    pub keyspace: String,
    pub invoke_us: u64,
    pub complete_us: u64,
    pub outcome: Outcome,
}

/// A request to add a group to a keyspace that exists. The schema of the history must include the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupAddition {
    pub trigger: String,
    pub group: String,
    pub has_backfill: bool,
    pub invoke_us: u64,
    pub complete_us: u64,
    pub outcome: Outcome,
}

/// A replica's hash of all keys and values, as `latchdb status` reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Digest {
    pub replica: String,
    pub invoke_us: u64,
    pub complete_us: u64,
    pub digest: String,
}
