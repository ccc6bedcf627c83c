//! The events of a rule's built-in group, and their updates.

use latchdb_command::{Update, quote_bytes};
use latchdb_schema::{Group, RuleInput, SealState, Trigger};

use super::FeedWait;
use super::rounds::list_final_slots;
use crate::Store;
use crate::feed::Shard;
use crate::keyspace::{Keyspace, Keyspaces, Requirement};

/// Why `Store::render_rule_event` has not produced every update of an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RenderError {
    /// The key is being loaded, or is not final at this replica.
    Unavailable,
    /// The key was written before its rule was added, and does not fit the templates.
    Invalid(String),
}

impl Store {
    fn get_trigger_keyspace(&self, trigger: &Trigger) -> &Keyspace {
        &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)]
    }

    /// Returns the local sequence number of the newest event of the group's trigger.
    pub fn get_last_event_sequence(&self, group_index: u32) -> u64 {
        self.observers.feeds.get_feed(group_index).events.get_last_sequence()
    }

    pub fn count_pending_events(&self, group_index: u32) -> u64 {
        self.observers.feeds.get_feed(group_index).get_pending_count()
    }

    /// Yields the local sequence number and the name of each pending event of `part` after `sequence`, in order.
    pub fn iter_pending_events(
        &self,
        group_index: u32,
        part: Shard,
        sequence: u64,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        self.observers.feeds.get_feed(group_index).list_events(part, sequence)
    }

    /// Calls `visit` with the updates that the rule of `trigger` derives from the key `name`, which has fired it. An invalid
    /// slot does not keep the other slots from being visited.
    pub fn render_rule_event(
        &self,
        trigger: &Trigger,
        name: &[u8],
        mut visit: impl FnMut(&Update<'_>),
    ) -> Result<(), RenderError> {
        let (keyspace, decisions) = (self.get_trigger_keyspace(trigger), &self.observers.decisions);
        let Some(rule) = trigger.rule.as_deref() else { return Ok(()) };
        let event_id = if rule.uses_event_id() { self.format_event_id(trigger, keyspace, name) } else { String::new() };
        let position = self.find_event_position(trigger, keyspace, name);
        let mut visit_slot = |slot| {
            let input = RuleInput { name, event_id: event_id.as_bytes(), position, slot };
            let result = self.schema.visit_rule_updates(rule, input, |update, _| {
                visit(update);
                Ok(())
            });
            result.map_err(|error| {
                RenderError::Invalid(format!("key {}: {error:#}", quote_bytes(&keyspace.format_key(name))))
            })
        };
        if position.is_none() && trigger.get_max_position().is_some() {
            return Err(RenderError::Unavailable);
        }
        if !rule.is_per_slot() {
            return visit_slot(None);
        }
        let target = self.keyspaces.locate_name(keyspace.index, name);
        if keyspace.request_if_cold(&target, Requirement::Value) {
            return Err(RenderError::Unavailable);
        }
        let cell = keyspace.read_key(&target);
        if !keyspace.meets_condition(trigger, name, &cell, decisions) {
            return Err(RenderError::Unavailable);
        }
        let ruling = cell.has_conflict().then(|| decisions.find_winning_ruling(keyspace, name, &cell)).flatten();
        let results = list_final_slots(keyspace, &cell, ruling).into_iter().map(|slot| visit_slot(Some(slot)));
        results.fold(Ok(()), Result::and)
    }

    /// Whether `group` has yet to get the events of some cold keys, which precede it.
    pub fn has_cold_backfill(&self, group: &Group) -> bool {
        let keyspace = self.get_trigger_keyspace(&self.schema.get_triggers()[group.trigger_index as usize]);
        self.is_group_awaiting_sweep(keyspace, group.index)
    }

    /// Whether the keyspace of `group` is sealed, and only a further ruling could add an event to its feed.
    pub fn has_all_events(&self, group: &Group) -> bool {
        let keyspace = self.get_trigger_keyspace(&self.schema.get_triggers()[group.trigger_index as usize]);
        keyspace.definition.seal_state == SealState::Sealed
            && keyspace.closed_keys.is_empty()
            && self.observers.decisions.iter_undecided_names(keyspace.index).next().is_none()
            && !self.has_due_events(group, keyspace, &mut FeedWait::default())
            && !self.is_evaluating_existing_keys(group, keyspace)
            && !self.has_cold_backfill(group)
    }
}
