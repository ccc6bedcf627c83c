//! What a replica reports of its rules, to operators and to other shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Why a rule can still send an update, in the order in which the reasons end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RuleState {
    /// A loss or a restore is not accepted, or the rules have not been restarted since.
    Recovering,
    /// The source is not sealed.
    Open,
    /// The sealed source has a round in conflict without a ruling.
    Disputed,
    /// The sealed source has events that are not acknowledged, or is still being evaluated.
    Pending,
    /// In this shard, the rule has had its last update acknowledged.
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleStatus {
    pub trigger: String,
    /// The keyspaces of its updates.
    pub targets: Vec<String>,
    pub state: RuleState,
    /// A sentence that names what the rule waits for, and the last error of its updates at this replica.
    pub description: String,
}

/// The reply to `AdminRequest::GetRuleReport`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleReport {
    /// The losses and the restore of the reporting shard.
    pub loss_ids: Vec<u64>,
    /// The losses and restores, of any shard, after which each of `rules` has started again.
    pub rerun_loss_ids: Vec<u64>,
    pub rules: Vec<RuleStatus>,
    /// By the name of each trigger with `rank_at_most` whose keyspace is final: the highest distinct scores of the reporting shard,
    /// each with its number of keys.
    pub top_scores: BTreeMap<String, Vec<(i64, u64)>>,
}
