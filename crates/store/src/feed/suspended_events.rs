//! Finds the old events of an inactive group that cannot fire during the suspension after a restore.
//!
//! The lost cluster had made these keys final, and decided their claims, when it activated the group. The replay continues
//! only after the activation, so their events are acknowledged before they fire.

use latchdb_command::Timestamp;
use latchdb_schema::{Trigger, TriggerCondition};

use super::activation::EVENTS_PER_STEP;
use super::{EventState, InactiveGroup};
use crate::Store;
use crate::finality::outcome::can_fire_for_round;
use crate::keyspace::{Keyspace, Residency, Summary};
use crate::table::Entry;

impl Store {
    /// Whether the key of `entry` is closed during the suspension, and fires the outcome `trigger` once that has ended.
    pub(super) fn has_suspended_outcome(&self, keyspace: &Keyspace, trigger: &Trigger, entry: Entry<'_>) -> bool {
        if !self.gate.is_suspended_by_restore() || !trigger.condition.is_outcome() {
            return false;
        }
        let cell = keyspace.read_entry(entry);
        let has_conflict = match keyspace.get_residency(entry) {
            Residency::Unstored | Residency::Stored => cell.has_conflict(),
            Residency::Stub(Summary::Closed { has_conflict }) => has_conflict,
            Residency::Stub(Summary::Tally { .. }) | Residency::Unknown => return false,
        };
        let needs_ruling = has_conflict && trigger.condition == TriggerCondition::Decided;
        (cell.get_close_timestamp().is_some() || keyspace.is_final(&cell))
            && can_fire_for_round(&trigger.condition, has_conflict)
            && (!needs_ruling || self.observers.decisions.find_ruling_timestamp(keyspace, entry.name, &cell).is_some())
    }

    /// Returns some unacknowledged keys of `inactive_groups[index]` whose old event is suspended. The result is empty if there
    /// is none, and `None` if a later call may find one.
    pub(super) fn list_suspended_keys(&mut self, index: usize) -> Option<Vec<Vec<u8>>> {
        let changed_timestamp = self.observers.feeds.take_lowest_changed_close_timestamp().unwrap_or(Timestamp::MAX);
        for group in &mut self.inactive_groups {
            group.unchecked_close_timestamp = group.unchecked_close_timestamp.min(changed_timestamp);
        }
        let group = &self.inactive_groups[index];
        let keyspace = &self.keyspaces[group.keyspace_index as usize];
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        let mut names = Vec::new();
        if trigger.winner_count.is_some() || trigger.condition == TriggerCondition::Decided {
            let undecided_names = self.observers.decisions.iter_undecided_names(keyspace.index);
            let old_names = undecided_names
                .filter(|name| self.needs_acknowledgement(group, name) && self.is_old_event(group, name));
            names.extend(old_names.take(EVENTS_PER_STEP).map(<[u8]>::to_vec));
        }
        if !names.is_empty() || !trigger.condition.is_outcome() {
            return Some(names);
        }
        let (start_timestamp, mut is_complete) = (group.unchecked_close_timestamp, true);
        let mut unchecked_timestamp = start_timestamp;
        for (key_count, &(timestamp, id)) in keyspace.closed_keys.range((start_timestamp, 0)..).enumerate() {
            if names.is_empty() {
                unchecked_timestamp = timestamp;
            }
            // A step that ends within the keys of `start_timestamp` would not advance.
            if names.len() == EVENTS_PER_STEP || key_count >= EVENTS_PER_STEP && timestamp > start_timestamp {
                is_complete = false;
                break;
            }
            let entry = keyspace.table.get_entry(id);
            if self.needs_acknowledgement(group, entry.name) && self.has_suspended_outcome(keyspace, trigger, entry) {
                names.push(entry.name.to_vec());
            }
        }
        self.inactive_groups[index].unchecked_close_timestamp = unchecked_timestamp;
        (is_complete || !names.is_empty()).then_some(names)
    }

    fn needs_acknowledgement(&self, group: &InactiveGroup, name: &[u8]) -> bool {
        let feed = self.observers.feeds.get_feed(group.group_index);
        !group.marked_keys.contains(name)
            && feed.get_event_state(self.keyspaces.hash_name(name)) != EventState::Acknowledged
    }
}
