//! The events of each trigger, and the acknowledgements of each consumer group.
//!
//! Acknowledgements are replicated state. The order of events is local: each gets its trigger's next sequence number
//! when it fires. A trigger's groups share its events, so firing costs the same for any number of groups.

mod acknowledgements;
mod activation;
mod cursor;
mod dropping;
mod event_cutoff;
mod events;
mod hash_sums;
mod lazy_box;
mod suspended_events;
mod unmarked_values;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::mem::take;
use std::ops::Range;

use acknowledgements::Acknowledgements;
pub use activation::{InactiveGroup, MARK_PAYLOAD};
pub use cursor::{Cursor, find_redelivery_time};
pub use dropping::DroppedFeeds;
pub use events::{Events, PARTITION_COUNT};
use events::{Location, compute_partition, count_events_through};
use latchdb_command::Timestamp;
use lazy_box::LazyBox;
use unmarked_values::UnmarkedValues;

use crate::table::{EntryId, HashedName, NameHasher, PrefetchQueue};
use crate::{Epoch, GrowthHistory};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventState {
    Absent,
    Pending,
    Acknowledged,
}

/// The partitions whose index is `index` modulo `count`.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    pub const ALL: Shard = Shard { index: 0, count: 1 };
}

struct TriggerState {
    keyspace_index: usize,
    group_indexes: Vec<u32>,
    events: LazyBox<Events>,
    /// When the events fired, by sequence number.
    history: GrowthHistory,
}

struct GroupState {
    trigger_index: u32,
    /// A hash of the events that were evicted before the group was added, or while it had not acknowledged them. Its cursors
    /// pass their old sequence numbers without delivering them, so they are not valid at a replica that has kept those events.
    skipped_hash_sum: u64,
    acknowledgements: LazyBox<Acknowledgements>,
}

/// Triggers and groups have the indexes of the schema.
#[derive(Default)]
pub struct Feeds {
    /// The number of calls of `add_event` since `take_firing_count`.
    firing_count: u64,
    /// The number of new events of all triggers in this process.
    new_event_count: u64,
    triggers: Vec<TriggerState>,
    groups: Vec<GroupState>,
    /// By the index of an inactive group.
    unmarked_values: BTreeMap<u32, UnmarkedValues>,
    lowest_changed_close_timestamp: Option<Timestamp>,
    /// By the index of an inactive group, during the suspension after a restore: the unacknowledged keys that meet the threshold of
    /// its undecided race.
    suspended_finishers: BTreeMap<u32, BTreeSet<Vec<u8>>>,
}

/// The events of a trigger as one group sees them.
#[derive(Clone, Copy)]
pub struct Feed<'a> {
    pub keyspace_index: usize,
    pub group_index: u32,
    pub events: &'a Events,
    skipped_hash_sum: u64,
    acknowledgements: &'a Acknowledgements,
}

impl Feeds {
    pub fn add_trigger(&mut self, keyspace_index: usize) {
        self.triggers.push(TriggerState {
            keyspace_index,
            group_indexes: Vec::new(),
            events: LazyBox::default(),
            history: GrowthHistory::default(),
        });
    }

    pub fn add_group(&mut self, trigger_index: u32) {
        let trigger = &mut self.triggers[trigger_index as usize];
        trigger.group_indexes.push(self.groups.len() as u32);
        let skipped_hash_sum = trigger.events.get_removed_hash_sum();
        self.groups.push(GroupState { trigger_index, skipped_hash_sum, acknowledgements: LazyBox::default() });
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    pub fn find_feed(&self, group_index: u32) -> Option<Feed<'_>> {
        let GroupState { trigger_index, skipped_hash_sum, acknowledgements } = self.groups.get(group_index as usize)?;
        let TriggerState { keyspace_index, events, .. } = &self.triggers[*trigger_index as usize];
        Some(Feed {
            keyspace_index: *keyspace_index,
            group_index,
            events,
            skipped_hash_sum: *skipped_hash_sum,
            acknowledgements,
        })
    }

    pub fn get_feed(&self, group_index: u32) -> Feed<'_> {
        self.find_feed(group_index).expect("every group of the schema has a feed")
    }

    pub fn sample_events(&mut self, trigger_index: u32, now: u64) {
        let trigger = &mut self.triggers[trigger_index as usize];
        trigger.history.add_sample(now, trigger.events.get_last_sequence());
    }

    /// Returns the time since `sample_events` first saw the oldest pending event of the group, or 0.
    pub fn measure_oldest_age(&self, group_index: u32, now: u64) -> u64 {
        let history = &self.triggers[self.groups[group_index as usize].trigger_index as usize].history;
        let oldest = self.get_feed(group_index).list_events(Shard::ALL, 0).next();
        oldest.map_or(0, |(sequence, _)| history.measure_time_above(now, sequence - 1))
    }

    /// Queues the memory that `add_event` accesses for `key`.
    #[inline(always)]
    pub fn prefetch_event(&self, trigger_index: u32, key: HashedName<'_>, queue: &mut PrefetchQueue) {
        let events = &self.triggers[trigger_index as usize].events;
        queue.push_address(events.get_table().get_bucket_address(key));
        queue.push_address(events.get_partition(compute_partition(key)).as_ptr_range().end.cast());
    }

    pub fn get_new_event_count(&self) -> u64 {
        self.new_event_count
    }

    /// Returns how often triggers have fired since the last call, repetitions included.
    pub fn take_firing_count(&mut self) -> u64 {
        std::mem::take(&mut self.firing_count)
    }

    /// Records the change or the load of a closed key that has a trigger, and is not final.
    #[inline(always)]
    pub fn record_closed_key_change(&mut self, close_timestamp: Timestamp) {
        let lowest = self.lowest_changed_close_timestamp.get_or_insert(close_timestamp);
        *lowest = close_timestamp.min(*lowest);
    }

    /// Returns the lowest argument of `record_closed_key_change` since the last call.
    fn take_lowest_changed_close_timestamp(&mut self) -> Option<Timestamp> {
        self.lowest_changed_close_timestamp.take()
    }

    /// Records that the trigger has fired for `key`. Returns the partition of the event, if it is new.
    pub fn add_event(&mut self, trigger_index: u32, key: HashedName<'_>, epoch: Epoch) -> Option<usize> {
        self.firing_count += 1;
        let trigger = &mut self.triggers[trigger_index as usize];
        let (location, was_stored) = trigger.events.add_event(key, epoch)?;
        self.new_event_count += 1;
        // Only an acknowledgement stores a key that has not fired.
        if was_stored {
            let event_index = trigger.events.find_event_index(location);
            for &group_index in &trigger.group_indexes {
                self.groups[group_index as usize].acknowledgements.exclude_if_acknowledged(location, event_index);
            }
        }
        Some(location.partition)
    }

    /// Acknowledges `key`, whether or not it has fired here. Returns whether it was unacknowledged.
    pub fn acknowledge_event(&mut self, group_index: u32, key: HashedName<'_>, epoch: Epoch) -> bool {
        if let Some(names) = self.suspended_finishers.get_mut(&group_index) {
            names.remove(key.name);
        }
        let group = &mut self.groups[group_index as usize];
        let events = &mut self.triggers[group.trigger_index as usize].events;
        let location = events.stamp_key(key, epoch);
        group.acknowledgements.add_acknowledgement(location, events.find_event_index(location), epoch)
    }

    /// Returns whether `key` has fired the trigger here.
    pub fn has_event(&self, trigger_index: u32, key: HashedName<'_>) -> bool {
        self.triggers[trigger_index as usize]
            .events
            .find_location(key)
            .is_some_and(|location| location.sequence.is_some())
    }

    /// Yields each group of the trigger that has acknowledged `key`, with the epoch of that acknowledgement.
    pub fn iter_acknowledgements(&self, trigger_index: u32, key: HashedName<'_>) -> impl Iterator<Item = (u32, Epoch)> {
        let trigger = &self.triggers[trigger_index as usize];
        trigger.events.find_location(key).into_iter().flat_map(move |location| {
            let find_epoch = move |index: u32| self.groups[index as usize].acknowledgements.find_epoch(location);
            trigger.group_indexes.iter().filter_map(move |&index| Some((index, find_epoch(index)?)))
        })
    }

    /// Call it before `remove_key`, if the group has not acknowledged `key`. It restarts the cursors of the group.
    pub fn skip_event(&mut self, group_index: u32, key: HashedName<'_>) {
        if self.get_feed(group_index).get_event_state(key) == EventState::Pending {
            let sum = &mut self.groups[group_index as usize].skipped_hash_sum;
            *sum = sum.wrapping_add(key.hash);
        }
    }

    /// Removes the event and the acknowledgements of `key`, which no scan may need.
    pub fn remove_key(&mut self, trigger_index: u32, key: HashedName<'_>) {
        let trigger = &mut self.triggers[trigger_index as usize];
        let Some((location, event_index)) = trigger.events.remove_key(key) else { return };
        for &group_index in &trigger.group_indexes {
            let acknowledgements = &mut self.groups[group_index as usize].acknowledgements;
            acknowledgements.remove_key(location, event_index);
            acknowledgements
                .truncate_partition(location.partition, trigger.events.count_key_indexes(location.partition));
        }
    }

    /// See `KeyTable::begin_compaction`.
    pub fn begin_compaction(&mut self, trigger_index: u32, divisor: usize) -> bool {
        self.triggers[trigger_index as usize].events.begin_compaction(divisor)
    }

    /// See `KeyTable::advance_compaction`.
    pub fn advance_compaction(&mut self, trigger_index: u32, hasher: &NameHasher, budget: &mut usize) -> bool {
        let TriggerState { events, group_indexes, .. } = &mut self.triggers[trigger_index as usize];
        events.advance_compaction(hasher, budget, |location, key_index, key_index_count| {
            for &group_index in &*group_indexes {
                let acknowledgements = &mut self.groups[group_index as usize].acknowledgements;
                acknowledgements.move_key(location, key_index);
                acknowledgements.truncate_partition(location.partition, key_index_count);
            }
        })
    }

    pub fn get_memory_bytes(&self, trigger_index: u32) -> usize {
        let trigger = &self.triggers[trigger_index as usize];
        let groups = trigger.group_indexes.iter().map(|&index| &self.groups[index as usize]);
        trigger.events.get_memory_bytes() + groups.map(|group| group.acknowledgements.get_memory_bytes()).sum::<usize>()
    }

    /// Frees the acknowledgements of a retired trigger, and returns its events for the caller to free in steps.
    pub fn take_events(&mut self, trigger_index: u32) -> Events {
        let trigger = &mut self.triggers[trigger_index as usize];
        for group_index in take(&mut trigger.group_indexes) {
            self.groups[group_index as usize].acknowledgements = LazyBox::default();
        }
        trigger.history = GrowthHistory::default();
        trigger.events.take_value()
    }
}

impl<'a> Feed<'a> {
    pub fn get_event_state(self, key: HashedName<'_>) -> EventState {
        match self.events.find_location(key) {
            Some(location) if self.acknowledgements.find_epoch(location).is_some() => EventState::Acknowledged,
            Some(Location { sequence: Some(_), .. }) => EventState::Pending,
            _ => EventState::Absent,
        }
    }

    pub fn get_pending_count(self) -> u64 {
        self.events.get_event_count() - self.acknowledgements.get_event_count()
    }

    /// Returns the sequence numbers and names of the pending events of `shard` after `sequence`, in order.
    pub fn list_events(self, shard: Shard, sequence: u64) -> impl Iterator<Item = (u64, &'a [u8])> {
        let find_head = move |partition: usize, first_index: usize| {
            let event_index = self.acknowledgements.find_pending_index(partition, first_index);
            let event = self.events.get_partition(partition).get(event_index)?;
            Some(Reverse((event.sequence, event.id, partition, event_index)))
        };
        let partition_count = if self.get_pending_count() == 0 { 0 } else { PARTITION_COUNT };
        let partitions = (shard.index as usize..partition_count).step_by(shard.count as usize);
        let mut heads: BinaryHeap<_> = partitions
            .map(|partition| (partition, self.events.get_partition(partition)))
            .filter(|(partition, events)| events.len() > self.acknowledgements.count_partition_events(*partition))
            .filter_map(|(partition, events)| find_head(partition, count_events_through(events, sequence)))
            .collect();
        std::iter::from_fn(move || {
            let Reverse((sequence, id, partition, event_index)) = heads.pop()?;
            heads.extend(find_head(partition, event_index + 1));
            Some((sequence, self.events.get_table().get_entry(id).name))
        })
    }

    /// Calls `visit` with the keys from `*cursor` on that were acknowledged in `epochs`, as `KeyTable::visit_entries`
    /// does. An acknowledgement never changes, so a scan needs no copy of an earlier state.
    pub fn visit_acknowledgements(
        self,
        cursor: &mut EntryId,
        epochs: Range<Epoch>,
        budget: &mut usize,
        mut visit: impl FnMut(&[u8], Epoch) -> usize,
    ) -> bool {
        self.acknowledgements.get_last_epoch().is_none_or(|epoch| epoch < epochs.start)
            || self.events.get_table().visit_entries(cursor, epochs.start..Epoch::MAX, budget, |_, entry| {
                let epoch = self.acknowledgements.find_epoch(Location::decode(entry.value));
                epoch.filter(|epoch| epochs.contains(epoch)).map_or(1, |epoch| visit(entry.name, epoch))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::lazy_box::SharedDefault;
    use super::*;

    #[test]
    fn retired_trigger_keeps_no_events_or_acknowledgements_of_its_own() {
        let (mut feeds, key) = (Feeds::default(), NameHasher::new(0).hash_name(b"key"));
        feeds.add_trigger(1);
        feeds.add_group(0);
        feeds.add_event(0, key, 1);
        feeds.acknowledge_event(0, key, 1);
        assert_eq!(feeds.take_events(0).get_event_count(), 1);
        let Feed { events, acknowledgements, .. } = feeds.get_feed(0);
        assert!(std::ptr::eq(events, Events::get_default()));
        assert!(std::ptr::eq(acknowledgements, Acknowledgements::get_default()));
    }
}
