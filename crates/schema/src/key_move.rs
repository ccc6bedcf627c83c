//! Moves the keys of a keyspace to a new one, which has another home region or other parameters.
//!
//! `BeginMove` adds the destination with copies of the source's triggers and groups, and both keyspaces refuse
//! updates. `FinishMove` gives the trigger names and the rules to the destination, and retires the source. `CancelMove` retires the
//! destination instead.

use crate::file::KeyspaceTable;
use crate::validate::resolve_keyspace;
use crate::{Keyspace, KeyspaceDefinition, Schema, SchemaError, SealState, TriggerDefinition};

/// Where the keys of a destination come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveSource {
    pub keyspace_index: u32,
    /// No batch with copied keys has a later timestamp. It is `u64::MAX` until the move has finished.
    pub copy_timestamp: u64,
}

impl Keyspace {
    /// Whether this is the destination of a move that has not finished.
    pub fn is_receiving_keys(&self) -> bool {
        !self.is_retired && self.moved_from.is_some_and(|source| source.copy_timestamp == u64::MAX)
    }

    /// Returns why this keyspace cannot move to `table`. Replicas of one catalog version can differ in `seal_state`, so only a
    /// plan checks it.
    pub(crate) fn find_seal_conflict(&self, table: &KeyspaceTable) -> Option<&'static str> {
        if self.is_retired {
            None
        } else if self.seal_state != SealState::Open {
            Some("it is sealed, and its keys would be open in the destination")
        } else if self.closes_at.is_some() && table.closes_at.is_none() {
            Some("it has closes_at, so the destination needs one too")
        } else if self.seal_after.is_some() && table.seal_after.is_none() {
            Some("it has seal_after, so the destination needs one too")
        } else {
            None
        }
    }

    pub(crate) fn check_modifiable(&self) -> Result<(), SchemaError> {
        self.check_not_retired()?;
        if self.is_receiving_keys() || self.moved_to.is_some() {
            return Err(SchemaError::Moving { keyspace: self.name.clone() });
        }
        Ok(())
    }
}

/// Returns why `source` cannot move to `destination`, whatever its values are.
fn find_incompatibility(source: &Keyspace, destination: &Keyspace) -> Option<String> {
    let (source_type, destination_type) = (&source.get_declared_type(), &destination.lattice_type);
    if source.is_retiring {
        Some("it is being retired".to_owned())
    } else if source_type.has_counter() && destination.home_region.is_none() {
        Some(format!("type {source_type} has a counter, so the destination needs a home_region"))
    } else if !source_type.has_same_structure(destination_type) {
        Some(format!("type {source_type} cannot become {destination_type}: only a tally's cap or a top's k can change"))
    } else if source.is_sealable && !destination.is_sealable {
        Some("the destination needs sealable = true, so that sealed keys stay final".to_owned())
    } else {
        None
    }
}

impl Schema {
    /// Returns the name that the keys of `keyspace` had before their first move. Feed event IDs can derive from it.
    pub fn get_original_name<'a>(&'a self, keyspace: &'a Keyspace) -> &'a str {
        &self.get_original_keyspace(keyspace).name
    }

    /// Returns the keyspace in which the keys of `keyspace` were before their first move.
    #[inline]
    pub fn get_original_keyspace<'a>(&'a self, mut keyspace: &'a Keyspace) -> &'a Keyspace {
        while let Some(source) = keyspace.moved_from {
            keyspace = &self.keyspaces[source.keyspace_index as usize];
        }
        keyspace
    }

    /// The result does not depend on `Group::is_active`, which differs between replicas of one catalog version.
    pub(crate) fn begin_move(
        &mut self,
        source_name: &str,
        destination_name: &str,
        definition: &KeyspaceDefinition,
    ) -> Result<(), SchemaError> {
        let reject = |reason| SchemaError::InvalidMove { keyspace: source_name.to_owned(), reason };
        let source = self.require_keyspace(source_name)?;
        source.check_modifiable()?;
        if let Some(reason) = find_incompatibility(source, &resolve_keyspace(0, destination_name, definition)?) {
            return Err(reject(reason));
        }
        let mut changed = self.clone();
        changed.add_keyspace(destination_name, definition)?;
        if source.requires_seal {
            changed.get_modifiable_keyspace(destination_name)?.add_seal_slot()?;
        }
        if let Some(progress_top) = source.progress_top.filter(|_| definition.progress_cap.is_some()) {
            changed.add_progress_top(destination_name, progress_top)?;
        }
        if source.is_derived {
            changed.set_derived(destination_name)?;
        }
        if source.is_ranked {
            changed.set_ranked(destination_name)?;
        }
        if let Some(progress_above) = source.progress_above.filter(|_| definition.progress_cap.is_some()) {
            changed.add_progress_above(destination_name, progress_above)?;
        }
        for trigger in self.iter_triggers(source) {
            let definition = TriggerDefinition { path: trigger.path.clone(), condition: trigger.condition.clone() };
            changed.trigger_indexes.remove(&trigger.name);
            changed.add_trigger(destination_name, &trigger.name, &definition)?;
            changed.triggers.last_mut().expect("a trigger was added").winner_count = trigger.winner_count;
            for group in self.iter_groups(trigger).filter(|group| !group.is_built_in()) {
                changed.add_group(&trigger.name, &group.name, None)?;
            }
            if trigger.rule.is_some() {
                changed.add_group_of_moving_rule()?;
            }
            changed.trigger_indexes.insert(trigger.name.clone(), trigger.index);
        }
        changed.keyspaces[source.index as usize].moved_to = Some(destination_name.to_owned());
        changed.keyspaces[self.keyspaces.len()].moved_from =
            Some(MoveSource { keyspace_index: source.index, copy_timestamp: u64::MAX });
        *self = changed;
        Ok(())
    }

    /// Returns the destination of the unfinished move of `source_name`.
    pub fn find_move_destination(&self, source_name: &str) -> Option<&Keyspace> {
        let destination_name = self.find_keyspace(source_name.as_bytes())?.moved_to.as_ref()?;
        self.find_keyspace(destination_name.as_bytes()).filter(|destination| destination.is_receiving_keys())
    }

    /// Returns the indexes of the source and the destination.
    fn require_move(&self, source_name: &str) -> Result<(u32, u32), SchemaError> {
        let not_found = || SchemaError::NotFound { kind: "a move of keyspace", name: source_name.to_owned() };
        let destination = self.find_move_destination(source_name).ok_or_else(not_found)?;
        Ok((self.require_keyspace(source_name)?.index, destination.index))
    }

    pub(crate) fn finish_move(&mut self, source_name: &str, copy_timestamp: u64) -> Result<(), SchemaError> {
        let (source_index, destination_index) = self.require_move(source_name)?;
        self.retire_keyspace(source_index);
        let destination = &mut self.keyspaces[destination_index as usize];
        destination.moved_from = Some(MoveSource { keyspace_index: source_index, copy_timestamp });
        for &index in &destination.trigger_indexes {
            self.trigger_indexes.insert(self.triggers[index as usize].name.clone(), index);
        }
        self.move_rules(source_index, destination_index);
        Ok(())
    }

    pub(crate) fn cancel_move(&mut self, source_name: &str) -> Result<(), SchemaError> {
        let (source_index, destination_index) = self.require_move(source_name)?;
        self.keyspaces[source_index as usize].moved_to = None;
        self.retire_keyspace(destination_index);
        Ok(())
    }
}
