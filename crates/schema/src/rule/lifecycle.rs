//! The end of the writes to a target, and the rerun of rules after a loss. `tools/models/src/derived_seal.rs` checks both.

use std::collections::BTreeSet;

use super::{GROUP_PREFIX, RuleWrites};
use crate::{Keyspace, Schema, SchemaError, SealState};

impl Keyspace {
    /// Whether the cluster has yet to seal this derived keyspace, which no rule can change any more.
    pub fn is_derived_seal_due(&self) -> bool {
        self.is_derived
            && self.rule_writes == RuleWrites::Finished
            && self.seal_state == SealState::Open
            && !self.is_retired
    }
}

impl Schema {
    /// Fails while a rule can still write to the keyspace `name`, which must then be neither sealed nor retired.
    pub fn check_no_rule_writes(&self, name: &str) -> Result<(), SchemaError> {
        let keyspace = self.require_keyspace(name)?;
        match self.iter_writing_triggers(keyspace.index).last() {
            Some(trigger) if keyspace.rule_writes == RuleWrites::Possible => Err(SchemaError::RuleCanWrite {
                keyspace: name.to_owned(),
                trigger: trigger.name.clone(),
                source_keyspace: self.keyspaces[trigger.keyspace_index as usize].name.clone(),
            }),
            _ => Ok(()),
        }
    }

    /// Returns the losses and restores, of any shard, that the current group of each rule follows.
    pub fn get_rerun_loss_ids(&self) -> &BTreeSet<u64> {
        &self.rerun_loss_ids
    }

    pub(crate) fn set_derived(&mut self, name: &str) -> Result<(), SchemaError> {
        self.get_modifiable_keyspace(name)?.is_derived = true;
        Ok(())
    }

    pub(crate) fn finish_rules(&mut self, name: &str) -> Result<(), SchemaError> {
        self.get_modifiable_keyspace(name)?.rule_writes = RuleWrites::Finished;
        Ok(())
    }

    /// Replaces the group of each rule by one to which every event is pending. A target that is sealed here may be open in another shard.
    pub(crate) fn rerun_rules(&mut self, loss_ids: &[u64]) -> Result<(), SchemaError> {
        let mut changed = self.clone();
        changed.rerun_loss_ids.extend(loss_ids);
        let is_retired = |&index: &u32| self.keyspaces[index as usize].is_retired;
        for (trigger, rule) in self.iter_rules() {
            if is_retired(&trigger.keyspace_index) || rule.target_indexes.iter().all(is_retired) {
                continue;
            }
            changed.drop_groups(trigger.index, self.find_rule_group(trigger).map(|group| group.index).as_slice());
            changed.add_built_in_group(trigger.index, &format!("{GROUP_PREFIX}-{}", changed.get_groups().len()))?;
            for &index in &rule.target_indexes {
                changed.keyspaces[index as usize].rule_writes = RuleWrites::Possible;
            }
        }
        *self = changed;
        Ok(())
    }
}
