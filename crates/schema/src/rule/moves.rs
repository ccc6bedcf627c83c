//! The rules that read or write a keyspace follow its move, in the catalog change that finishes it.
//!
//! The rule of a moved source starts again, with a group that has no acknowledgement. A loss during the move can have invalidated those
//! of its old group.

use std::sync::Arc;

use latchdb_template::Mapping;

use super::definition::check_survival;
use super::{GROUP_PREFIX, Rule};
use crate::{Keyspace, Schema, SchemaError};

impl Rule {
    fn redirect_updates(&mut self, source: &Keyspace, destination: &Keyspace) {
        self.mapping = Mapping::default();
        for (entry, target_index) in self.definition.updates.iter_mut().zip(&mut self.target_indexes) {
            if *target_index == source.index {
                entry.texts.key.replace_range(..source.name.len(), &destination.name);
                *target_index = destination.index;
            }
            self.mapping.add_entry(entry).expect("only the keyspace of a valid entry has changed");
        }
    }
}

impl Schema {
    /// Adds the group that the rule of the last trigger gets once its keyspace has received its keys.
    pub(crate) fn add_group_of_moving_rule(&mut self) -> Result<(), SchemaError> {
        self.add_built_in_group(self.triggers.len() as u32 - 1, GROUP_PREFIX)
    }

    pub(crate) fn move_rules(&mut self, source_index: u32, destination_index: u32) {
        let [source, destination] = [source_index, destination_index].map(|index| &self.keyspaces[index as usize]);
        for index in &mut self.rule_trigger_indexes {
            let trigger = &mut self.triggers[*index as usize];
            if let Some(rule) = trigger.rule.as_mut().filter(|rule| rule.target_indexes.contains(&source_index)) {
                Arc::make_mut(rule).redirect_updates(source, destination);
            }
            if trigger.keyspace_index == source_index
                && let Some(rule) = trigger.rule.take()
            {
                *index = self.trigger_indexes[&trigger.name];
                self.triggers[*index as usize].rule = Some(rule);
            }
        }
        let (has_rules, rule_writes) = (source.has_rules, source.rule_writes);
        let destination = &mut self.keyspaces[destination_index as usize];
        (destination.has_rules, destination.rule_writes) = (has_rules, rule_writes);
    }

    /// Fails if the finished move from `source` to `destination` would invalidate a rule, or a result that it has accepted.
    pub(crate) fn check_moved_rules(&self, source: &Keyspace, destination: &Keyspace) -> anyhow::Result<()> {
        for (trigger, rule) in self.iter_rules() {
            let rule_source = &self.keyspaces[trigger.keyspace_index as usize];
            for target in rule.target_indexes.iter().map(|&index| &self.keyspaces[index as usize]) {
                if rule_source.is_retired || target.is_retired {
                    continue;
                }
                check_survival(rule_source, target)?;
                anyhow::ensure!(
                    target.index != destination.index
                        || (target.closes_at, &target.hash_tag, target.max_amount)
                            == (None, &source.hash_tag, source.max_amount),
                    "trigger {:?} writes to it, so the destination needs the same hash_tag and max_amount, and no closes_at",
                    trigger.name
                );
            }
        }
        Ok(())
    }
}
