//! The report of `EXPLAIN`: what one replica knows of one key.

use serde::{Deserialize, Serialize};

use crate::admin::SealBlocker;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    #[serde(with = "crate::byte_string")]
    pub key: Vec<u8>,
    /// `not_sealable`, `open`, `closed`, `sealing` during `SealKeyspace`, or `final`.
    pub state: String,
    pub slot_count: Option<u32>,
    pub missing_slots: Vec<u32>,
    /// For a closed key, the streams whose watermarks have not reached its close timestamp.
    pub waiting_for: Vec<SealBlocker>,
    /// Whether the key is closed, and waits for `AcceptLoss` after a restore or a loss of logs.
    pub is_held: bool,
    /// For a `closed` or `sealing` key. A keyspace seal needs every member, and so does a stream that has lost its holders.
    #[serde(default)]
    pub unreachable_members: Vec<String>,
    /// For a `closed` or `sealing` key, the unreachable regions that it waits for.
    #[serde(default)]
    pub unreachable_regions: Vec<String>,
    /// A sentence for each rule that can still write to the keyspace, or that has pending events of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting_rules: Vec<String>,
    #[serde(default)]
    pub is_derived: bool,
    #[serde(flatten)]
    pub summary: KeySummary,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySummary {
    /// The type of the keyspace, as in the schema.
    pub lattice_type: String,
    /// Whether an update has changed the key at this replica.
    pub has_updates: bool,
    /// The answer to `PROGRESS` as a decimal string, if it has one.
    pub progress: Option<String>,
    pub triggers: Vec<TriggerReport>,
    pub disputed_slots: Vec<u32>,
    /// The values of the first `disputed_slots`.
    pub disputes: Vec<Dispute>,
    /// Whether a ruling has decided the disputed slots.
    pub has_ruling: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerReport {
    pub name: String,
    /// As in the schema.
    pub condition: String,
    pub has_fired: bool,
    /// The groups that have yet to acknowledge the event.
    pub pending_groups: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    pub index: u32,
    pub value_count: usize,
    /// The first of the slot's values.
    pub values: Vec<ValueExcerpt>,
    pub ruled_value: Option<ValueExcerpt>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueExcerpt {
    #[serde(with = "crate::byte_string")]
    pub prefix: Vec<u8>,
    pub is_truncated: bool,
}
