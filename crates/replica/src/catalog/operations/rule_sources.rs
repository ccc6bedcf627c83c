//! The waits of schema commands for results that rules have yet to count.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{CommandError, ErrorCode, Timestamp};
use latchdb_schema::{Group, Keyspace, Schema, SchemaChange, SealState, Trigger, TriggerCondition};
use latchdb_store::{Shard, Store};

use super::keyspace_seal::is_finality_held;
use super::task::Task;
use super::{CatalogOperation, Step};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

fn build_wait(message: String) -> Step {
    Step::Wait(CommandError::new(ErrorCode::Refused, message))
}

/// Returns the triggers whose rules feed a group without backfill of `changes`, also through other rules. Each precedes those that it fires.
fn list_feeding_triggers<'a>(schema: &'a Schema, changes: &[SchemaChange]) -> Vec<&'a Trigger> {
    let find_keyspace_index = |name: &String| {
        let added_index = changes.iter().find_map(|change| match change {
            SchemaChange::AddTrigger { keyspace, trigger, .. } if trigger == name => {
                Some(schema.find_keyspace(keyspace.as_bytes())?.index)
            }
            _ => None,
        });
        added_index.or_else(|| Some(schema.find_trigger(name)?.keyspace_index))
    };
    let mut target_indexes = Vec::from_iter(changes.iter().filter_map(|change| match change {
        SchemaChange::AddGroup { trigger, is_active: false, .. } => find_keyspace_index(trigger),
        _ => None,
    }));
    let (mut triggers, mut visited_indexes) = (Vec::new(), BTreeSet::new());
    while let Some(target_index) = target_indexes.pop() {
        for trigger in schema.iter_writing_triggers(target_index) {
            if !schema.get_keyspaces()[trigger.keyspace_index as usize].is_retired
                && visited_indexes.insert(trigger.index)
            {
                target_indexes.push(trigger.keyspace_index);
                triggers.push(trigger);
            }
        }
    }
    triggers.sort_by_cached_key(|trigger| schema.compute_rule_depth(trigger.keyspace_index));
    triggers
}

/// The events of a group that come from the updates before the creation of this value.
struct EventCutoff {
    close_timestamp: Timestamp,
    /// That of the last one, once all have fired.
    last_sequence: Option<u64>,
}

impl EventCutoff {
    /// Returns whether `group` has acknowledged them all.
    fn poll_acknowledgements(&mut self, store: &Store, group: &Group) -> bool {
        if self.last_sequence.is_none() && !store.has_events_through(group, self.close_timestamp) {
            return false;
        }
        let last_sequence = *self.last_sequence.get_or_insert(store.get_last_event_sequence(group.index));
        store
            .iter_pending_events(group.index, Shard::ALL, 0)
            .next()
            .is_none_or(|(sequence, _)| sequence > last_sequence)
    }
}

/// Delays a group without backfill until the rules of this shard have counted the earlier results, whose events would otherwise be new to it.
#[derive(Default)]
pub(super) struct RuleBacklogWait {
    /// By the index of a built-in group.
    cutoffs: BTreeMap<u32, EventCutoff>,
}

impl RuleBacklogWait {
    /// Returns `None` once `changes` may be proposed.
    pub fn plan_wait(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        task: &mut Task,
        changes: &[SchemaChange],
    ) -> Option<Step> {
        let (store, schema) = (state.get_store(), state.get_store().get_schema());
        let triggers = list_feeding_triggers(schema, changes);
        let mut trigger = *triggers.first()?;
        let obstacle = if is_finality_held(state) {
            "first run `replica accept-loss`".to_owned()
        } else if let Some(names) = task.poll_barrier(state, outbox, None) {
            format!("start or remove these replicas: {names}")
        } else {
            trigger = triggers.into_iter().find(|trigger| {
                schema.find_rule_group(trigger).is_some_and(|group| {
                    let close_timestamp = store.get_last_close_timestamp(trigger);
                    let cutoff =
                        self.cutoffs.entry(group.index).or_insert(EventCutoff { close_timestamp, last_sequence: None });
                    state.is_installing() || !cutoff.poll_acknowledgements(store, group)
                })
            })?;
            "repeat the request".to_owned()
        };
        Some(build_wait(format!(
            "a group without backfill waits until rule {:?} has handled the earlier updates, whose events it must not get: {obstacle}",
            trigger.name
        )))
    }
}

impl CatalogOperation {
    /// Before the retirement of `source`, makes its rules count each full round. Their targets would otherwise become final without
    /// those in an appeal window or in dispute. Returns `None` once they have, or if pending events prevent the retirement.
    pub(super) fn plan_source_completion(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        source: &Keyspace,
    ) -> Result<Option<Step>, CommandError> {
        let (store, schema, name) = (state.get_store(), state.get_store().get_schema(), &source.name);
        let is_live = |&index: &u32| !schema.get_keyspaces()[index as usize].is_retired;
        let triggers = Vec::from_iter(schema.iter_triggers(source).filter(|trigger| {
            trigger.condition.is_outcome()
                && trigger.rule.as_ref().is_some_and(|rule| rule.target_indexes.iter().any(is_live))
        }));
        let has_backlog = |is_built_in| {
            let mut groups = schema.iter_triggers(source).flat_map(|trigger| schema.iter_groups(trigger));
            groups.any(|group| {
                group.is_active && group.is_built_in() == is_built_in && store.count_pending_events(group.index) > 0
            })
        };
        if triggers.is_empty() || source.get_slot_count().is_none() || has_backlog(false) {
            return Ok(None);
        }
        if source.seal_state != SealState::Sealed {
            // A keyspace with pending events may be in use, so the request fails before its irreversible seal.
            if has_backlog(true) && !matches!(self.awaited_changes[..], [SchemaChange::FinishSeal { .. }]) {
                return Ok(None);
            }
            return Ok(Some(match self.task.poll_barrier(state, outbox, None) {
                None => self.plan_seal(state, outbox, name.clone())?,
                Some(names) => build_wait(format!(
                    "cannot retire keyspace {name:?} without these replicas: {names}. Start or remove them, or pass --discard-events"
                )),
            }));
        }
        let describe_need =
            |source: &Keyspace| format!("a rule of the sealed keyspace {:?} has not counted it", source.name);
        let is_searching = triggers.iter().any(|trigger| trigger.condition == TriggerCondition::Decided)
            && self.find_unchecked_keyspace(state, &[source], describe_need)?.is_some();
        let has_all_events =
            |trigger: &&Trigger| schema.find_rule_group(trigger).is_none_or(|group| store.has_all_events(group));
        Ok((is_searching || has_backlog(true) || !triggers.iter().all(has_all_events)).then(|| {
            build_wait(format!(
                "keyspace {name:?} is sealed, and its rules have unacknowledged events: repeat the request, or pass --discard-events"
            ))
        }))
    }
}
