//! The checks of a new rule.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use latchdb_template::{Mapping, UpdateEntry, UpdateTemplate, iter_columns};

use super::render::SAMPLE_EVENT_ID;
use super::{Field, GROUP_PREFIX, Rule, RuleDefinition, RuleWrites};
use crate::{Keyspace, Schema, SchemaError, SealState, Trigger, TriggerCondition};

/// The greatest number of updates that one slot can cause, through the rules of their targets too. Validation renders them all.
const UPDATE_LIMIT: usize = 256;

pub(super) fn check_survival(source: &Keyspace, target: &Keyspace) -> anyhow::Result<()> {
    ensure!(
        target.is_spanning() || !source.is_spanning(),
        "keyspace {:?} survives less than {:?}: expected survives = \"region\"",
        target.name,
        source.name
    );
    Ok(())
}

impl Rule {
    /// Resolves the field names that the last template has added.
    fn resolve_fields(&mut self, source: &Keyspace, trigger: &Trigger) -> anyhow::Result<()> {
        let has_final_slots = source.get_slot_count().is_some()
            && matches!(trigger.condition, TriggerCondition::Decided | TriggerCondition::Sealed);
        for name in &self.mapping.get_field_names()[self.fields.len()..] {
            let field = match (name.as_str(), name.strip_prefix("value.")) {
                ("name", _) => Field::Name,
                ("event_id", _) => Field::EventId,
                ("position", _) => Field::Position,
                ("index", _) => Field::Index,
                ("value", _) => Field::Value,
                (_, Some(json_name)) if !json_name.is_empty() => {
                    self.json_names.push(json_name.to_owned());
                    Field::Json(self.json_names.len() - 1)
                }
                _ => bail!(
                    "{{{name}}} is not a field: expected {{name}}, {{event_id}}, {{position}}, {{index}}, {{value}} or {{value.FIELD}}"
                ),
            };
            match field {
                Field::Name | Field::EventId => {}
                Field::Position => {
                    ensure!(
                        trigger.get_max_position().is_some(),
                        "{{position}} requires a trigger with first or rank_at_most"
                    )
                }
                Field::Index | Field::Value | Field::Json(_) => ensure!(
                    has_final_slots,
                    "{{{name}}} requires type slots(n), and outcome = \"decided\" or \"sealed\": only then is a slot final"
                ),
            }
            self.fields.push(field);
        }
        Ok(())
    }

    /// Renders `template` with the least demanding values, which are valid as a name and as a number.
    fn check_sample(
        &self,
        template: &UpdateTemplate,
        [source, target]: [&Keyspace; 2],
        trigger: &Trigger,
    ) -> anyhow::Result<()> {
        let name = source.hash_tag.as_ref().map_or("0".to_owned(), |tag| format!("{{{tag}}}0"));
        let position = trigger.get_max_position().unwrap_or(0).to_string();
        let index = source.get_slot_count().map_or(0, |slot_count| slot_count - 1).to_string();
        let find_value = |column: usize| {
            Some(match self.fields[column] {
                Field::Name => name.as_bytes(),
                Field::EventId => SAMPLE_EVENT_ID,
                Field::Position => position.as_bytes(),
                Field::Index => index.as_bytes(),
                Field::Value | Field::Json(_) => b"0",
            })
        };
        let fields = self.mapping.render_update(template, find_value)?.expect("the sample has every field");
        target.build_update(&fields, &mut Vec::new()).map(drop)
    }

    /// Fails if different keys of the source would give one tally the same event ID.
    fn check_event_identity(&self, template: &UpdateTemplate) -> anyhow::Result<()> {
        let Some(event_id) = &template.fields.event_id else { return Ok(()) };
        let mut key_columns = [&template.fields.key].into_iter().chain(&template.fields.path).flat_map(iter_columns);
        ensure!(
            iter_columns(event_id).any(|&column| self.fields[column] != Field::Index)
                || key_columns.any(|&column| matches!(self.fields[column], Field::Name | Field::EventId)),
            "event_id is the same for every key, so only one of them would count: add {{name}} or {{event_id}}"
        );
        Ok(())
    }
}

impl Schema {
    /// Fails if the rule of `trigger_name` has a sealed target. Replicas of one catalog version can differ in that, so only a
    /// plan checks it.
    pub(crate) fn check_targets_open(&self, trigger_name: &str) -> Result<(), SchemaError> {
        let rule = self.find_trigger(trigger_name).and_then(|trigger| trigger.rule.as_deref());
        let targets =
            rule.into_iter().flat_map(|rule| &rule.target_indexes).map(|&index| &self.keyspaces[index as usize]);
        match targets.enumerate().find(|(_, target)| target.seal_state != SealState::Open) {
            None => Ok(()),
            Some((entry_index, target)) => Err(SchemaError::InvalidRule {
                trigger: trigger_name.to_owned(),
                entry_index,
                reason: format!("keyspace {:?} is sealed, and accepts no update", target.name),
            }),
        }
    }

    /// Adds the rule and its group, which also gets the events that have already fired.
    pub(crate) fn add_rule(&mut self, trigger_name: &str, definition: &RuleDefinition) -> Result<(), SchemaError> {
        let not_found = || SchemaError::NotFound { kind: "trigger", name: trigger_name.to_owned() };
        let trigger = self.find_trigger(trigger_name).ok_or_else(not_found)?;
        if trigger.rule.is_some() {
            return Err(SchemaError::Duplicate { kind: "the rule of trigger", name: trigger_name.to_owned() });
        }
        if !(1..=UPDATE_LIMIT).contains(&definition.updates.len()) {
            let reason = format!("updates has {} entries: expected 1 to {UPDATE_LIMIT}", definition.updates.len());
            return Err(SchemaError::InvalidTrigger { trigger: trigger_name.to_owned(), reason });
        }
        let mut rule = Rule {
            definition: definition.clone(),
            target_indexes: Vec::new(),
            mapping: Mapping::default(),
            fields: Vec::new(),
            json_names: Vec::new(),
        };
        for (entry_index, entry) in definition.updates.iter().enumerate() {
            self.add_entry(&mut rule, trigger, entry).map_err(|error| SchemaError::InvalidRule {
                trigger: trigger_name.to_owned(),
                entry_index,
                reason: format!("the update of {:?}: {error:#}", entry.texts.key),
            })?;
        }
        let trigger_index = trigger.index;
        self.add_built_in_group(trigger_index, GROUP_PREFIX)?;
        for &index in &rule.target_indexes {
            self.keyspaces[index as usize].rule_writes = RuleWrites::Possible;
        }
        let trigger = &mut self.triggers[trigger_index as usize];
        self.keyspaces[trigger.keyspace_index as usize].has_rules = true;
        trigger.rule = Some(Arc::new(rule));
        self.rule_trigger_indexes.push(trigger_index);
        Ok(())
    }

    fn add_entry(&self, rule: &mut Rule, trigger: &Trigger, entry: &UpdateEntry) -> anyhow::Result<()> {
        let source = &self.keyspaces[trigger.keyspace_index as usize];
        let (target_name, _) = (entry.texts.key.split_once(':').filter(|(keyspace, _)| !keyspace.contains('{')))
            .context("expected keyspace:name, with no field in the keyspace")?;
        let target = self.require_keyspace(target_name)?;
        self.check_target(source, target)?;
        let template = rule.mapping.add_entry(entry)?.clone();
        template.check_constant_tag(&target.name, target.hash_tag.as_deref())?;
        rule.resolve_fields(source, trigger)?;
        rule.check_sample(&template, [source, target], trigger)?;
        rule.check_event_identity(&template)?;
        rule.target_indexes.push(target.index);
        self.check_update_count(source.index, &rule.target_indexes)
    }

    fn check_target(&self, source: &Keyspace, target: &Keyspace) -> anyhow::Result<()> {
        target.check_modifiable()?;
        if let Some(path) = self.find_rule_path(target.index, source.index) {
            bail!("rules would form the cycle {} -> {}", source.name, path.join(" -> "));
        }
        check_survival(source, target)?;
        ensure!(
            target.closes_at.is_none(),
            "keyspace {:?} has closes_at, which would cut off these updates: set it on {:?}, and make the target derived",
            target.name,
            source.name
        );
        let is_finished = target.is_derived && target.rule_writes == RuleWrites::Finished;
        ensure!(
            !target.is_retiring && !is_finished,
            "keyspace {:?} is sealed or being retired, and accepts no update",
            target.name
        );
        Ok(())
    }

    fn iter_target_indexes(&self, keyspace_index: u32) -> impl Iterator<Item = u32> {
        let keyspace = &self.keyspaces[keyspace_index as usize];
        let rules = self.iter_triggers(keyspace).filter_map(|trigger| trigger.rule.as_deref());
        rules.filter(|_| !keyspace.is_retired).flat_map(|rule| rule.target_indexes.iter().copied())
    }

    /// Returns the names of the keyspaces through which rules lead from `start_index` to `end_index`, both included.
    /// `UPDATE_LIMIT` bounds the search.
    fn find_rule_path(&self, start_index: u32, end_index: u32) -> Option<Vec<&str>> {
        let mut path = match start_index == end_index {
            true => Vec::new(),
            false => self.iter_target_indexes(start_index).find_map(|index| self.find_rule_path(index, end_index))?,
        };
        path.insert(0, &self.keyspaces[start_index as usize].name);
        Some(path)
    }

    /// Fails if a keyspace would exceed `UPDATE_LIMIT` once `source_index` also has updates to `added_targets`.
    fn check_update_count(&self, source_index: u32, added_targets: &[u32]) -> anyhow::Result<()> {
        for start_index in self.iter_rules().map(|(trigger, _)| trigger.keyspace_index).chain([source_index]) {
            let (mut unvisited_indexes, mut update_count) = (vec![start_index], 0);
            while let Some(index) = unvisited_indexes.pop() {
                update_count += usize::from(index != start_index);
                ensure!(
                    update_count <= UPDATE_LIMIT,
                    "one update of keyspace {:?} would cause over {UPDATE_LIMIT} others",
                    self.keyspaces[start_index as usize].name
                );
                unvisited_indexes.extend(self.iter_target_indexes(index));
                unvisited_indexes.extend(added_targets.iter().filter(|_| index == source_index));
            }
        }
        Ok(())
    }
}
