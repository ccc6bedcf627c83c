//! Finds the old events of an inactive group that cannot fire during the suspension after a restore.
//!
//! The lost cluster had made these keys final, and decided their claims, when it activated the group. The replay continues
//! only after the activation, so their events are acknowledged before they fire. In a race, that applies to every finisher,
//! because the replayed `FEEDACK` of another group can give a position to one that has no claim.

use latchdb_command::Timestamp;
use latchdb_schema::{Trigger, TriggerCondition};

use super::activation::EVENTS_PER_STEP;
use super::{EventState, Feeds, InactiveGroup};
use crate::Store;
use crate::finality::outcome::can_fire_for_round;
use crate::keyspace::{Keyspace, Residency, Summary};
use crate::table::{Entry, HashedName};

impl Feeds {
    #[inline(always)]
    pub fn has_suspended_races(&self) -> bool {
        !self.suspended_finishers.is_empty()
    }

    /// Call it when `key` meets the threshold of the undecided race of `trigger`.
    #[cold]
    pub fn add_suspended_finisher(&mut self, trigger: &Trigger, key: HashedName<'_>) {
        for &group_index in &trigger.group_indexes {
            if self.get_feed(group_index).get_event_state(key) != EventState::Acknowledged
                && let Some(names) = self.suspended_finishers.get_mut(&group_index)
            {
                names.insert(key.name.to_vec());
            }
        }
    }

    pub fn remove_suspended_finishers(&mut self, group_index: u32) {
        self.suspended_finishers.remove(&group_index);
    }
}

impl Store {
    /// During the suspension, starts to collect the finishers for the races of `inactive_groups[first_index..]`. A backfill finds
    /// those in memory, and the sweep of each group the cold ones.
    pub(crate) fn track_suspended_finishers(&mut self, first_index: usize) {
        for group in &self.inactive_groups[first_index..] {
            let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
            if self.gate.is_suspended_by_restore() && self.observers.decisions.is_race_undecided(trigger) {
                self.observers.feeds.suspended_finishers.entry(group.group_index).or_default();
                if self.keyspaces[group.keyspace_index as usize].table.get_key_count() > 0 {
                    self.maintenance.add_backfill(trigger.index);
                }
            }
        }
    }

    /// Whether the key of `entry` is closed during the suspension, and fires the outcome `trigger` once that has ended.
    pub(super) fn has_suspended_outcome(&self, keyspace: &Keyspace, trigger: &Trigger, entry: Entry<'_>) -> bool {
        if !self.gate.is_suspended_by_restore() || !trigger.condition.is_outcome() {
            return false;
        }
        let cell = keyspace.read_entry(entry);
        let has_conflict = match keyspace.get_residency(entry) {
            Residency::Unstored | Residency::Stored => cell.has_conflict(),
            Residency::Stub(Summary::Closed { has_conflict }) => has_conflict,
            Residency::Stub(Summary::Members) => false,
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
        if let Some(finishers) = self.observers.feeds.suspended_finishers.get(&group.group_index) {
            let old_names = finishers.iter().filter(|name| !group.marked_keys.contains(name));
            names.extend(old_names.take(EVENTS_PER_STEP).cloned());
        } else if trigger.condition == TriggerCondition::Decided {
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
