//! The serializable steps of schema evolution.

use std::fmt;

use latchdb_lattice::Threshold;
use serde::{Deserialize, Serialize};

use crate::deadline::{format_duration, format_time};
use crate::{RuleDefinition, TopScores};

/// One step of schema evolution. Every replica applies the same changes in the same order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaChange {
    AddKeyspace {
        keyspace: String,
        definition: KeyspaceDefinition,
    },
    AddTrigger {
        keyspace: String,
        trigger: String,
        definition: TriggerDefinition,
    },
    /// The group is active if its keyspace is new, and inactive if it is added without backfill.
    AddGroup {
        trigger: String,
        group: String,
        is_active: bool,
    },
    /// Makes a group that was added as inactive readable through `FEED`.
    ActivateGroup {
        trigger: String,
        group: String,
    },
    RetireKeyspace {
        keyspace: String,
    },
    /// Refuses updates to a keyspace, so that its unacknowledged events can be counted. `RetireKeyspace` follows if there
    /// are none, and `CancelRetirement` otherwise.
    BeginRetirement {
        keyspace: String,
    },
    CancelRetirement {
        keyspace: String,
    },
    /// Adds an active group to a keyspace that may have old events.
    AddGroupWithBackfill {
        trigger: String,
        group: String,
    },
    /// Adds `destination` with the triggers of `source`. Both refuse updates until `FinishMove` or `CancelMove`.
    BeginMove {
        source: String,
        destination: String,
        definition: KeyspaceDefinition,
    },
    FinishMove {
        source: String,
        copy_timestamp: u64,
    },
    CancelMove {
        source: String,
    },
    /// Sets `requires_seal`. It directly follows the `AddKeyspace` of `keyspace`.
    RequireSeal {
        keyspace: String,
    },
    /// Sets `first`. It directly follows the `AddTrigger` of `trigger`.
    LimitTrigger {
        trigger: String,
        winner_count: u32,
    },
    /// Closes every key of a keyspace.
    BeginSeal {
        keyspace: String,
    },
    /// Makes every key of a keyspace final. The caller has applied every update to it.
    FinishSeal {
        keyspace: String,
    },
    /// Requires a keyspace in which no path has a top, so that no answer of `PROGRESS` falls.
    AddProgressCap {
        keyspace: String,
        progress_cap: u64,
    },
    AddProgressTop {
        keyspace: String,
        progress_top: u32,
    },
    /// Sets `max_amount`. It directly follows the `AddKeyspace` or `BeginMove` that creates `keyspace`.
    LimitAmount {
        keyspace: String,
        max_amount: u64,
    },
    /// Since wire version 6.
    AddProgressAbove {
        keyspace: String,
        progress_above: u32,
    },
    /// Since wire version 6. It follows the `AddKeyspace` or `BeginMove` that creates `keyspace`, in one catalog version.
    SetHashTag {
        keyspace: String,
        hash_tag: String,
    },
    /// Since wire version 7. It changes no definition. The caller has applied every event that has an unkeyed hash.
    FinishRekeying,
    /// Since wire version 8. Sets `derived`. It follows the `AddKeyspace` of `keyspace`, in one catalog version.
    SetDerived {
        keyspace: String,
    },
    /// Since wire version 8. Gives `trigger` its `updates`, and a built-in group with backfill.
    AddRule {
        trigger: String,
        definition: RuleDefinition,
    },
    /// Records that no rule of any shard will write to `keyspace` again.
    FinishRules {
        keyspace: String,
    },
    /// Makes every rule handle all its events again, because the losses or restores `loss_ids` may have undone its updates.
    RerunRules {
        loss_ids: Vec<u64>,
    },
    /// Since wire version 8. See `Keyspace::closes_at`.
    SetClosesAt {
        keyspace: String,
        closes_at: u64,
    },
    /// Since wire version 8. It follows the `AddKeyspace` or `BeginMove` that creates `keyspace`, in one catalog version.
    SetSealAfter {
        keyspace: String,
        seal_after: u64,
    },
    /// Since wire version 8.
    DropGroup {
        trigger: String,
        group: String,
    },
    /// Since wire version 8. It also drops the groups and the rule of `trigger`.
    DropTrigger {
        trigger: String,
    },
    /// Since wire version 8. Sets `ranked`.
    SetRanked {
        keyspace: String,
    },
    /// Since wire version 8. Records the final scores of all shards, by which `trigger` fires for `rank_at_most`.
    DecideRanks {
        trigger: String,
        scores: TopScores,
    },
}

/// Reports the change after it has taken effect.
impl fmt::Display for SchemaChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AddKeyspace { keyspace, definition } => {
                write!(formatter, "added keyspace {keyspace}: {}", definition.lattice_type)
            }
            Self::AddTrigger { keyspace, trigger, .. } => {
                write!(formatter, "added trigger {trigger} to keyspace {keyspace}")
            }
            Self::AddGroup { trigger, group, .. } | Self::AddGroupWithBackfill { trigger, group } => {
                write!(formatter, "added group {group} to trigger {trigger}")
            }
            Self::ActivateGroup { trigger, group } => {
                write!(formatter, "activated group {group} of trigger {trigger} without backfill")
            }
            Self::AddProgressCap { keyspace, progress_cap } => {
                write!(formatter, "added progress_cap = {progress_cap} to keyspace {keyspace}")
            }
            Self::AddProgressTop { keyspace, progress_top } => {
                write!(formatter, "added progress_top = {progress_top} to keyspace {keyspace}")
            }
            Self::AddProgressAbove { keyspace, progress_above } => {
                write!(formatter, "added progress_above = {progress_above} to keyspace {keyspace}")
            }
            Self::RetireKeyspace { keyspace } => write!(formatter, "retired keyspace {keyspace}"),
            Self::BeginMove { source, destination, definition } => {
                write!(
                    formatter,
                    "stopped updates to keyspace {source}, and added {destination}: {}",
                    definition.lattice_type
                )
            }
            Self::FinishMove { source, .. } => {
                write!(formatter, "moved the keys and triggers of keyspace {source}, and retired it")
            }
            Self::CancelMove { source } => {
                write!(formatter, "cancelled the move of keyspace {source}, and retired its destination")
            }
            Self::RequireSeal { keyspace } => write!(formatter, "set requires_seal on keyspace {keyspace}"),
            Self::SetHashTag { keyspace, hash_tag } => {
                write!(formatter, "set hash_tag = {hash_tag:?} on keyspace {keyspace}")
            }
            Self::LimitAmount { keyspace, max_amount } => {
                write!(formatter, "set max_amount = {max_amount} on keyspace {keyspace}")
            }
            Self::LimitTrigger { trigger, winner_count } => {
                write!(formatter, "limited trigger {trigger} to the first {winner_count} keys")
            }
            Self::FinishRekeying => {
                write!(formatter, "switched the tallies from before release 0.3.0 to the keyed hash")
            }
            Self::SetDerived { keyspace } => write!(formatter, "set derived on keyspace {keyspace}"),
            Self::AddRule { trigger, .. } => write!(formatter, "added the updates of trigger {trigger}"),
            Self::FinishRules { keyspace } => write!(formatter, "finished the rules that write to keyspace {keyspace}"),
            Self::RerunRules { .. } => write!(formatter, "restarted every rule at its first event"),
            Self::SetClosesAt { keyspace, closes_at } => {
                write!(formatter, "set closes_at = {} on keyspace {keyspace}", format_time(*closes_at))
            }
            Self::SetSealAfter { keyspace, seal_after } => {
                write!(formatter, "set seal_after = {} on keyspace {keyspace}", format_duration(*seal_after))
            }
            Self::DropGroup { trigger, group } => write!(formatter, "dropped group {group} of trigger {trigger}"),
            Self::DropTrigger { trigger } => write!(formatter, "dropped trigger {trigger}"),
            Self::SetRanked { keyspace } => write!(formatter, "set ranked on keyspace {keyspace}"),
            Self::DecideRanks { trigger, .. } => write!(formatter, "decided the ranks of trigger {trigger}"),
            Self::FinishSeal { keyspace } => write!(formatter, "sealed keyspace {keyspace}"),
            Self::BeginRetirement { keyspace } | Self::BeginSeal { keyspace } => {
                write!(formatter, "stopped updates to keyspace {keyspace}")
            }
            Self::CancelRetirement { keyspace } => write!(formatter, "resumed updates to keyspace {keyspace}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyspaceDefinition {
    /// A type expression, such as `map(max)`.
    pub lattice_type: String,
    pub is_sealable: bool,
    pub home_region: Option<String>,
    pub progress_cap: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerDefinition {
    pub path: Vec<String>,
    pub condition: TriggerCondition,
}

/// When a trigger fires for a key. Once a condition holds, it holds forever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerCondition {
    AtLeast(i64),
    AtMost(i64),
    Contains(String),
    /// The key is final, and no slot holds two values.
    Sealed,
    /// The key is final, and a slot holds two values.
    Conflict,
    /// A slot holds two values, whether or not the key is final.
    Disputed,
    /// The key is final, and either no slot holds two values or a ruling has won.
    Decided,
    /// Since wire version 8. The keyspace is final in every shard, and fewer than this many keys have a higher score.
    RankAtMost(u32),
}

impl TriggerCondition {
    /// Whether it holds only for a final key.
    pub fn is_outcome(&self) -> bool {
        matches!(
            self,
            TriggerCondition::Sealed
                | TriggerCondition::Conflict
                | TriggerCondition::Decided
                | TriggerCondition::RankAtMost(_)
        )
    }

    /// Returns `None` for an outcome and for `Disputed`.
    #[inline]
    pub fn as_threshold(&self) -> Option<Threshold<'_>> {
        match self {
            TriggerCondition::AtLeast(bound) => Some(Threshold::AtLeast(*bound)),
            TriggerCondition::AtMost(bound) => Some(Threshold::AtMost(*bound)),
            TriggerCondition::Contains(member) => Some(Threshold::Contains(member.as_bytes())),
            TriggerCondition::Sealed
            | TriggerCondition::Conflict
            | TriggerCondition::Disputed
            | TriggerCondition::Decided
            | TriggerCondition::RankAtMost(_) => None,
        }
    }
}
