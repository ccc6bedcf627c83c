//! Rules: triggers with `updates`.
//!
//! A rule is a built-in consumer group of its trigger. Its *source* is the trigger's keyspace, and its *targets* are those of
//! its updates. The updates are idempotent and depend only on final fields, so any replica may send them any number of times.

mod definition;
mod format;
mod lifecycle;
mod moves;
mod render;

use latchdb_template::{Mapping, UpdateEntry};
use serde::{Deserialize, Serialize};

pub use self::render::RuleInput;
use crate::{Group, Schema, Trigger};

/// The name of a rule's first group, and the prefix of the groups that `SchemaChange::RerunRules` adds.
const GROUP_PREFIX: &str = "$rule";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleDefinition {
    pub updates: Vec<UpdateEntry>,
    /// The markers of a missing value, such as `None`, that are data.
    pub literals: Vec<String>,
}

/// What a placeholder of a template stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Field {
    Name,
    EventId,
    Position,
    Index,
    Value,
    /// An index in `Rule::json_names`.
    Json(usize),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rule {
    pub definition: RuleDefinition,
    /// The keyspace of each update.
    pub target_indexes: Vec<u32>,
    mapping: Mapping,
    /// One for each of `Mapping::get_field_names`.
    fields: Vec<Field>,
    json_names: Vec<String>,
}

impl Rule {
    /// Whether the updates depend on a slot. Otherwise those of every slot are equal.
    pub fn is_per_slot(&self) -> bool {
        self.fields.iter().any(|field| matches!(field, Field::Index | Field::Value | Field::Json(_)))
    }

    pub fn uses_event_id(&self) -> bool {
        self.fields.contains(&Field::EventId)
    }
}

/// Whether the rules that write to a keyspace can still do so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RuleWrites {
    /// It is the target of no rule.
    #[default]
    Absent,
    Possible,
    /// In every shard, each of its rules has had its last update acknowledged.
    Finished,
}

impl Group {
    /// Whether a rule consumes the events, and no client.
    pub fn is_built_in(&self) -> bool {
        self.name.starts_with(GROUP_PREFIX)
    }
}

impl Schema {
    /// Yields every trigger that has a rule, also in retired keyspaces.
    pub fn iter_rules(&self) -> impl Iterator<Item = (&Trigger, &Rule)> {
        let triggers = self.rule_trigger_indexes.iter().map(|&index| &self.triggers[index as usize]);
        triggers.filter_map(|trigger| Some((trigger, trigger.rule.as_deref()?)))
    }

    /// Yields the triggers whose rules have the target `keyspace_index`.
    pub fn iter_writing_triggers(&self, keyspace_index: u32) -> impl Iterator<Item = &Trigger> {
        let rules = self.iter_rules().filter(move |(_, rule)| rule.target_indexes.contains(&keyspace_index));
        rules.map(|(trigger, _)| trigger)
    }

    /// Returns the length of the longest chain of rules that ends at `keyspace_index`. A source has a lower one than its targets.
    pub fn compute_rule_depth(&self, keyspace_index: u32) -> usize {
        let triggers = self.iter_writing_triggers(keyspace_index);
        let live_triggers = triggers.filter(|trigger| !self.keyspaces[trigger.keyspace_index as usize].is_retired);
        live_triggers.map(|trigger| 1 + self.compute_rule_depth(trigger.keyspace_index)).max().unwrap_or(0)
    }

    /// Returns the newest built-in group of `trigger`. Only its acknowledgements show that the updates have taken effect.
    pub fn find_rule_group(&self, trigger: &Trigger) -> Option<&Group> {
        self.iter_groups(trigger).filter(|group| group.is_built_in()).last()
    }
}
