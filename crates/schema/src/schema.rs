//! The keyspaces, triggers and groups of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_lattice::LatticeType;

use crate::validate::{check_name, check_trigger, check_winner_count, resolve_keyspace};
use crate::{
    DecidedRanks, KeyspaceDefinition, MoveSource, Rule, RuleWrites, SchemaChange, SchemaError, SealState,
    TriggerCondition, TriggerDefinition,
};

/// The keyspaces of a cluster, in order of creation. Retired keyspaces keep their names and indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schema {
    pub(crate) keyspaces: Vec<Keyspace>,
    pub(crate) triggers: Vec<Trigger>,
    pub(crate) groups: Vec<Group>,
    keyspace_indexes: BTreeMap<Box<[u8]>, u32>,
    pub(crate) trigger_indexes: BTreeMap<String, u32>,
    pub(crate) retired_counts: RetiredCounts,
    /// Each is `trigger` or `trigger/group`.
    pub(crate) dropped_names: BTreeSet<String>,
    /// The triggers that have had a rule.
    pub(crate) rule_trigger_indexes: Vec<u32>,
    pub(crate) rerun_loss_ids: BTreeSet<u64>,
}

/// The definitions that are dropped or in retired keyspaces, which do not count toward `Schema::DEFINITION_LIMIT`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RetiredCounts {
    keyspace_count: usize,
    pub trigger_count: usize,
    pub group_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyspace {
    /// The index in [`Schema::get_keyspaces`].
    pub index: u32,
    pub name: String,
    /// The type of the stored values. With `requires_seal`, it has one more slot than `get_declared_type`.
    pub lattice_type: LatticeType,
    /// Whether a key can become final: by filling if its type is `slots(n)`, and otherwise by `SEAL`.
    pub is_sealable: bool,
    /// Whether a round closes only once it is full and has a `SEAL`.
    pub requires_seal: bool,
    pub seal_state: SealState,
    /// When the cluster seals the keyspace, in microseconds since the Unix epoch.
    pub closes_at: Option<u64>,
    /// How many microseconds after a round is full the cluster seals it. It requires `requires_seal`.
    pub seal_after: Option<u64>,
    /// The largest amount of a tally event, except in an admin's import.
    pub max_amount: Option<u64>,
    /// The `{tag}` that every key must have.
    pub hash_tag: Option<String>,
    pub home_region: Option<String>,
    pub progress_cap: Option<u64>,
    /// The number of highest scores that `PROGRESS .. TOP` can return. It requires `progress_cap`.
    pub progress_top: Option<u32>,
    /// `PROGRESS .. ABOVE` counts up to the greater of this and `progress_top`. It requires `progress_cap`.
    pub progress_above: Option<u32>,
    /// Whether each replica indexes the scores of its keys. It requires `progress_cap`.
    pub is_ranked: bool,
    /// Whether updates are refused until a retirement is completed or cancelled.
    pub is_retiring: bool,
    pub is_retired: bool,
    /// The destination of this keyspace's move, finished or not.
    pub moved_to: Option<String>,
    pub moved_from: Option<MoveSource>,
    pub trigger_indexes: Vec<u32>,
    /// Whether only rules may change its values. It implies `is_sealable`.
    pub is_derived: bool,
    /// Whether one of its triggers has had a rule.
    pub has_rules: bool,
    pub rule_writes: RuleWrites,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trigger {
    /// The index in [`Schema::get_triggers`].
    pub index: u32,
    pub name: String,
    pub keyspace_index: u32,
    pub path: Vec<String>,
    pub condition: TriggerCondition,
    /// The setting `first`: the trigger fires only for this many keys.
    pub winner_count: Option<u32>,
    pub group_indexes: Vec<u32>,
    /// The setting `updates`.
    pub rule: Option<Arc<Rule>>,
    /// See `SchemaChange::DecideRanks`.
    pub ranks: Option<Arc<DecidedRanks>>,
}

/// A set of consumers that share the acknowledgements of one trigger's events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// The index in [`Schema::get_groups`].
    pub index: u32,
    pub name: String,
    pub trigger_index: u32,
    /// Whether the group receives the events that fired before it was added, or `None` if its keyspace was new.
    pub backfill: Option<bool>,
    pub is_active: bool,
    /// Whether `Trigger::group_indexes` no longer has it.
    pub is_dropped: bool,
}

impl Trigger {
    pub fn iter_path(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.path.iter().map(String::as_bytes)
    }
}

/// Returns the index for a new definition after `count` others, of which `retired_count` are retired.
fn allocate_index(kind: &'static str, name: &str, count: usize, retired_count: usize) -> Result<u32, SchemaError> {
    if count - retired_count >= Schema::DEFINITION_LIMIT {
        return Err(SchemaError::LimitReached { kind, name: name.to_owned(), limit: Schema::DEFINITION_LIMIT });
    }
    Ok(count as u32)
}

impl Schema {
    /// The greatest number of keyspaces, of triggers and of groups that are not retired.
    pub const DEFINITION_LIMIT: usize = 4096;

    pub fn get_keyspaces(&self) -> &[Keyspace] {
        &self.keyspaces
    }

    pub fn get_triggers(&self) -> &[Trigger] {
        &self.triggers
    }

    /// Yields the triggers that `find_trigger` returns. A move leaves a second trigger with the same name.
    pub fn iter_named_triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.trigger_indexes.values().map(|&index| &self.triggers[index as usize])
    }

    pub fn get_groups(&self) -> &[Group] {
        &self.groups
    }

    pub fn count_retired_keyspaces(&self) -> usize {
        self.retired_counts.keyspace_count
    }

    /// Also finds a retired keyspace.
    pub fn find_keyspace(&self, name: &[u8]) -> Option<&Keyspace> {
        self.keyspace_indexes.get(name).map(|&index| &self.keyspaces[index as usize])
    }

    pub fn find_trigger(&self, name: &str) -> Option<&Trigger> {
        self.trigger_indexes.get(name).map(|&index| &self.triggers[index as usize])
    }

    pub fn find_group(&self, trigger: &str, group: &str) -> Option<&Group> {
        self.iter_groups(self.find_trigger(trigger)?).find(|candidate| candidate.name == group)
    }

    pub fn iter_triggers(&self, keyspace: &Keyspace) -> impl Iterator<Item = &Trigger> {
        keyspace.trigger_indexes.iter().map(|&index| &self.triggers[index as usize])
    }

    pub fn iter_groups(&self, trigger: &Trigger) -> impl Iterator<Item = &Group> {
        trigger.group_indexes.iter().map(|&index| &self.groups[index as usize])
    }

    /// Returns the trigger and group names of every inactive group, except in retired keyspaces.
    pub fn list_inactive_groups(&self) -> Vec<(String, String)> {
        let inactive_groups = self.groups.iter().filter(|group| !group.is_active && !group.is_dropped);
        inactive_groups
            .map(|group| (&self.triggers[group.trigger_index as usize], group))
            .filter(|(trigger, _)| !self.keyspaces[trigger.keyspace_index as usize].is_retired)
            .map(|(trigger, group)| (trigger.name.clone(), group.name.clone()))
            .collect()
    }

    /// Applies `change`, or leaves the schema unchanged if `change` is not valid for it.
    ///
    /// Activating an active group and retiring a retired keyspace succeed without an effect.
    pub fn apply_change(&mut self, change: &SchemaChange) -> Result<(), SchemaError> {
        match change {
            SchemaChange::AddKeyspace { keyspace, definition } => self.add_keyspace(keyspace, definition),
            SchemaChange::AddTrigger { keyspace, trigger, definition } => {
                self.add_trigger(keyspace, trigger, definition)
            }
            SchemaChange::AddGroup { trigger, group, is_active } => {
                self.add_group(trigger, group, (!is_active).then_some(false))
            }
            SchemaChange::AddGroupWithBackfill { trigger, group } => self.add_group(trigger, group, Some(true)),
            SchemaChange::ActivateGroup { trigger, group } => {
                let not_found = || SchemaError::NotFound { kind: "group", name: format!("{trigger}/{group}") };
                let index = self.find_group(trigger, group).ok_or_else(not_found)?.index;
                self.groups[index as usize].is_active = true;
                Ok(())
            }
            SchemaChange::RetireKeyspace { keyspace } => {
                let keyspace = self.require_keyspace(keyspace)?;
                if !keyspace.is_retired {
                    keyspace.check_modifiable()?;
                    self.retire_keyspace(keyspace.index);
                }
                Ok(())
            }
            SchemaChange::BeginMove { source, destination, definition } => {
                self.begin_move(source, destination, definition)
            }
            SchemaChange::FinishMove { source, copy_timestamp } => self.finish_move(source, *copy_timestamp),
            SchemaChange::AddProgressCap { keyspace, progress_cap } => self.add_progress_cap(keyspace, *progress_cap),
            SchemaChange::AddProgressAbove { keyspace, progress_above } => {
                self.add_progress_above(keyspace, *progress_above)
            }
            SchemaChange::AddProgressTop { keyspace, progress_top } => self.add_progress_top(keyspace, *progress_top),
            SchemaChange::CancelMove { source } => self.cancel_move(source),
            SchemaChange::BeginRetirement { keyspace } | SchemaChange::CancelRetirement { keyspace } => {
                self.get_modifiable_keyspace(keyspace)?.is_retiring =
                    matches!(change, SchemaChange::BeginRetirement { .. });
                Ok(())
            }
            SchemaChange::RequireSeal { keyspace } => self.get_modifiable_keyspace(keyspace)?.add_seal_slot(),
            SchemaChange::SetHashTag { keyspace, hash_tag } => self.set_hash_tag(keyspace, hash_tag),
            SchemaChange::LimitAmount { keyspace, max_amount } => self.limit_amount(keyspace, *max_amount),
            SchemaChange::DropGroup { trigger, group } => self.drop_definition(trigger, Some(group)),
            SchemaChange::DropTrigger { trigger } => self.drop_definition(trigger, None),
            SchemaChange::FinishRekeying => Ok(()),
            SchemaChange::SetClosesAt { keyspace, closes_at } => self.set_closes_at(keyspace, *closes_at),
            SchemaChange::SetSealAfter { keyspace, seal_after } => self.set_seal_after(keyspace, *seal_after),
            SchemaChange::SetDerived { keyspace } => self.set_derived(keyspace),
            SchemaChange::SetRanked { keyspace } => self.set_ranked(keyspace),
            SchemaChange::DecideRanks { trigger, scores } => self.decide_ranks(trigger, scores),
            SchemaChange::AddRule { trigger, definition } => self.add_rule(trigger, definition),
            SchemaChange::FinishRules { keyspace } => self.finish_rules(keyspace),
            SchemaChange::RerunRules { loss_ids } => self.rerun_rules(loss_ids),
            SchemaChange::BeginSeal { keyspace } => self.advance_seal(keyspace, SealState::Sealing),
            SchemaChange::FinishSeal { keyspace } => self.advance_seal(keyspace, SealState::Sealed),
            SchemaChange::LimitTrigger { trigger, winner_count } => {
                let not_found = || SchemaError::NotFound { kind: "trigger", name: trigger.clone() };
                let trigger = self.find_trigger(trigger).ok_or_else(not_found)?;
                check_winner_count(trigger, *winner_count)?;
                let index = trigger.index as usize;
                self.triggers[index].winner_count = Some(*winner_count);
                Ok(())
            }
        }
    }

    /// Returns the change that retires `keyspace`, or `None` if it is retired.
    pub fn plan_retirement(&self, keyspace: &str) -> Result<Option<SchemaChange>, SchemaError> {
        let definition = self.require_keyspace(keyspace)?;
        if definition.is_retired {
            return Ok(None);
        }
        definition.check_modifiable()?;
        self.check_no_rule_writes(keyspace)?;
        Ok(Some(SchemaChange::RetireKeyspace { keyspace: keyspace.to_owned() }))
    }

    pub(crate) fn require_keyspace(&self, name: &str) -> Result<&Keyspace, SchemaError> {
        self.find_keyspace(name.as_bytes()).ok_or_else(|| SchemaError::NotFound { kind: "keyspace", name: name.into() })
    }

    pub(crate) fn retire_keyspace(&mut self, index: u32) {
        let keyspace = &mut self.keyspaces[index as usize];
        (keyspace.is_retiring, keyspace.is_retired) = (false, true);
        self.retired_counts.keyspace_count += 1;
        for &trigger_index in &keyspace.trigger_indexes {
            self.retired_counts.trigger_count += 1;
            self.retired_counts.group_count += self.triggers[trigger_index as usize].group_indexes.len();
        }
    }

    pub(crate) fn add_keyspace(&mut self, name: &str, definition: &KeyspaceDefinition) -> Result<(), SchemaError> {
        if let Some(existing) = self.find_keyspace(name.as_bytes()) {
            existing.check_not_retired()?;
            return Err(SchemaError::Duplicate { kind: "keyspace", name: name.to_owned() });
        }
        check_name("keyspace", name)?;
        let index = allocate_index("keyspace", name, self.keyspaces.len(), self.retired_counts.keyspace_count)?;
        self.keyspaces.push(resolve_keyspace(index, name, definition)?);
        self.keyspace_indexes.insert(name.as_bytes().into(), index);
        Ok(())
    }

    pub(crate) fn add_trigger(
        &mut self,
        keyspace: &str,
        name: &str,
        definition: &TriggerDefinition,
    ) -> Result<(), SchemaError> {
        let keyspace = self.require_keyspace(keyspace)?;
        keyspace.check_modifiable()?;
        if let Some(existing) = self.find_trigger(name) {
            let keyspace = self.keyspaces[existing.keyspace_index as usize].name.clone();
            return Err(SchemaError::TriggerNameInUse { trigger: name.to_owned(), keyspace });
        }
        check_name("trigger", name)?;
        self.check_not_dropped(name, None)?;
        let index = allocate_index("trigger", name, self.triggers.len(), self.retired_counts.trigger_count)?;
        let (keyspace_index, TriggerDefinition { path, condition }) = (keyspace.index, definition.clone());
        let trigger = Trigger {
            index,
            name: name.into(),
            keyspace_index,
            path,
            condition,
            winner_count: None,
            group_indexes: Vec::new(),
            rule: None,
            ranks: None,
        };
        check_trigger(keyspace, &trigger)?;
        self.triggers.push(trigger);
        self.trigger_indexes.insert(name.to_owned(), index);
        self.keyspaces[keyspace_index as usize].trigger_indexes.push(index);
        Ok(())
    }

    pub(crate) fn add_group(
        &mut self,
        trigger_name: &str,
        name: &str,
        backfill: Option<bool>,
    ) -> Result<(), SchemaError> {
        let not_found = || SchemaError::NotFound { kind: "trigger", name: trigger_name.to_owned() };
        let trigger = self.find_trigger(trigger_name).ok_or_else(not_found)?;
        self.keyspaces[trigger.keyspace_index as usize].check_modifiable()?;
        if self.find_group(trigger_name, name).is_some() {
            return Err(SchemaError::Duplicate { kind: "group", name: format!("{trigger_name}/{name}") });
        }
        check_name("group", name)?;
        self.check_not_dropped(trigger_name, Some(name))?;
        self.push_group(trigger.index, name, backfill)
    }

    /// The group is active, and gets every event. It is no choice of the backfill option, so its `backfill` is `None`.
    pub(crate) fn add_built_in_group(&mut self, trigger_index: u32, name: &str) -> Result<(), SchemaError> {
        self.keyspaces[self.triggers[trigger_index as usize].keyspace_index as usize].check_modifiable()?;
        self.push_group(trigger_index, name, None)
    }

    fn push_group(&mut self, trigger_index: u32, name: &str, backfill: Option<bool>) -> Result<(), SchemaError> {
        let index = allocate_index("group", name, self.groups.len(), self.retired_counts.group_count)?;
        self.groups.push(Group {
            index,
            name: name.to_owned(),
            trigger_index,
            backfill,
            is_active: backfill != Some(false),
            is_dropped: false,
        });
        self.triggers[trigger_index as usize].group_indexes.push(index);
        Ok(())
    }
}
