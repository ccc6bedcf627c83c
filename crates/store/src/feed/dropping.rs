//! Dropped groups, and the triggers that are left without a group.
//!
//! A drop changes no replicated state. Their acknowledgements and claims are still joined, stored and digested, so no batch, running
//! scan or cold file needs to know of it. But such a trigger fires no more, and such a group keeps no key in memory.

use latchdb_schema::Trigger;

use super::{Events, Feeds};
use crate::Store;
use crate::keyspace::Keyspace;

#[derive(Default)]
pub struct DroppedFeeds {
    /// The triggers that have had a group, and have none now.
    pub triggers: Vec<Trigger>,
    pub group_indexes: Vec<u32>,
}

impl Keyspace {
    /// Yields the triggers that can have acknowledgements or claims.
    #[inline(always)]
    pub fn iter_stored_triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.triggers.iter().chain(&self.dropped.triggers)
    }

    /// Yields every group that the keyspace has had.
    pub fn iter_stored_groups(&self) -> impl Iterator<Item = u32> {
        self.triggers
            .iter()
            .flat_map(|trigger| &trigger.group_indexes)
            .chain(self.dropped.group_indexes.as_slice())
            .copied()
    }
}

impl Feeds {
    /// Removes the events of a trigger, unless they share their table with an acknowledgement. Eviction or a restart then frees them.
    fn take_unacknowledged_events(&mut self, trigger_index: u32) -> Option<Events> {
        let trigger = &mut self.triggers[trigger_index as usize];
        let mut groups = trigger.group_indexes.iter().map(|&index| &self.groups[index as usize]);
        groups.all(|group| group.acknowledgements.get_last_epoch().is_none()).then(|| trigger.events.take_value())
    }
}

impl Store {
    /// Follows the `DropGroup` or `DropTrigger` that the schema has just applied.
    pub(crate) fn apply_drop(&mut self) {
        let is_dropped = |index: &u32| self.schema.get_groups()[*index as usize].is_dropped;
        self.keyspaces.modify_resident(|keyspace| {
            for trigger in keyspace.triggers.iter_mut().filter(|trigger| trigger.group_indexes.iter().any(is_dropped)) {
                keyspace.dropped.group_indexes.extend(trigger.group_indexes.iter().copied().filter(is_dropped));
                trigger.clone_from(&self.schema.get_triggers()[trigger.index as usize]);
                self.observers.watches.trigger_feeds(trigger.index);
            }
            for trigger in keyspace.triggers.extract_if(.., |trigger| trigger.group_indexes.is_empty()) {
                self.observers.decisions.end_race(&trigger);
                let events = self.observers.feeds.take_unacknowledged_events(trigger.index);
                self.maintenance.release_trigger(trigger.index, events);
                keyspace.dropped.triggers.push(trigger);
            }
        });
        let dropped_indexes = Vec::from_iter(self.list_marking_groups().into_iter().filter(is_dropped));
        self.remove_inactive_groups(|group| dropped_indexes.contains(&group.group_index));
    }
}
