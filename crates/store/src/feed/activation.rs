//! Separates the old events of a group without backfill from its new ones, while the group is inactive.
//!
//! An origin that knows of the group logs a **mark** with each update, and a replica records the mark before it joins
//! the update, unless the key has already fired. Snapshots carry a key's marks directly before the key. So at any
//! replica and any time, **a key that has fired and is not marked has fired from updates that precede the group**. Its
//! event is old, and any replica may acknowledge it. Marks are local, and are dropped once the activation is decided.
//!
//! See `journal/backfill.md` for the alternatives.

use latchdb_command::{Operation, PackedUpdates, Path, Timestamp, Update, UpdatePacker};
use latchdb_lattice::Set;
use latchdb_schema::{Schema, SealState};

use super::Shard;
use crate::Store;
use crate::codec::payload::{Change, PayloadBuilder, UpdateBatch};
use crate::keyspace::Keyspace;
use crate::keyspace::Requirement;

/// The payload of a mark in a snapshot. An acknowledgement is in the same table, with an empty payload.
pub const MARK_PAYLOAD: &[u8] = &[1];
/// The number of events that one call of `list_old_events` inspects, which takes about a millisecond.
pub(super) const EVENTS_PER_STEP: usize = 8192;

/// A clone shares the memory of `marked_keys`.
#[derive(Clone)]
pub struct InactiveGroup {
    pub group_index: u32,
    pub trigger_index: u32,
    pub keyspace_index: u32,
    pub marked_keys: Set,
    /// No pending event up to this sequence number is old.
    pub checked_sequence: u64,
    /// No key with a lower close timestamp is a result of `list_suspended_keys`, unless it has changed since that call.
    pub unchecked_close_timestamp: Timestamp,
}

impl InactiveGroup {
    fn build_acknowledgement<'a>(&self, schema: &'a Schema) -> Operation<'a> {
        Operation::FeedAck {
            trigger: &schema.get_triggers()[self.trigger_index as usize].name,
            group: &schema.get_groups()[self.group_index as usize].name,
        }
    }
}

impl Store {
    pub(super) fn is_old_event(&self, group: &InactiveGroup, name: &[u8]) -> bool {
        let keyspace = &self.keyspaces[group.keyspace_index as usize];
        let target = self.keyspaces.locate_name(keyspace.index, name);
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        // The part of a cold key that is in memory can show that a threshold is met, but not an outcome.
        let has_fired = self.observers.feeds.has_event(trigger.index, target.key)
            || (!trigger.condition.is_outcome() || !keyspace.request_if_cold(&target, Requirement::Value))
                && keyspace.meets_condition(trigger, name, &keyspace.read_summary(&target), &self.observers.decisions)
            || keyspace
                .find_entry(&target)
                .is_some_and(|(_, entry)| self.has_suspended_outcome(keyspace, trigger, entry));
        has_fired && !group.marked_keys.contains(name) || self.has_fired_unmarked(group.group_index, name)
    }

    pub(crate) fn is_marking_keys(&self, keyspace: &Keyspace) -> bool {
        self.inactive_groups.iter().any(|group| group.keyspace_index == keyspace.index)
    }

    /// Adds the records that must be in the same batch as any change to the value of the key `name`. A replica that
    /// lacks the key's earlier updates cannot tell that its event is old, so that is acknowledged instead of marked.
    #[inline(always)]
    pub(crate) fn put_marks(&self, keyspace_index: u32, name: &[u8], builder: &mut PayloadBuilder) {
        for group in self.inactive_groups.iter().filter(|group| group.keyspace_index == keyspace_index) {
            self.put_mark(group, name, builder);
        }
    }

    #[cold]
    fn put_mark(&self, group: &InactiveGroup, name: &[u8], builder: &mut PayloadBuilder) {
        let group_index = group.group_index;
        let change =
            if self.is_old_event(group, name) { Change::FeedAck { group_index } } else { Change::Mark { group_index } };
        builder.put_record(group.keyspace_index, name, Path::ROOT, &change, None);
    }

    /// Records the marks in `batch`. Call it before any update of `batch` is joined. Returns `None` if it is corrupt.
    #[cold]
    pub(crate) fn apply_marks(&mut self, batch: &UpdateBatch<'_>) -> Option<()> {
        self.join_unmarked_updates(batch);
        batch.visit_records(|record| {
            if let Change::Mark { group_index } = record.change {
                self.track_loading_key(group_index, record.keyspace_index, record.name);
                self.mark_key(group_index, record.name);
            }
        })
    }

    /// Has no effect if the group is active.
    #[cold]
    pub(crate) fn mark_key(&mut self, group_index: u32, name: &[u8]) {
        if let Ok(index) = self.inactive_groups.binary_search_by_key(&group_index, |group| group.group_index)
            && !self.inactive_groups[index].marked_keys.contains(name)
            && !self.is_old_event(&self.inactive_groups[index], name)
        {
            self.track_unscanned_key(index, name);
            self.inactive_groups[index].marked_keys.insert(name);
        }
    }

    /// Returns the indexes of the groups whose activation is not decided.
    pub fn list_marking_groups(&self) -> Vec<u32> {
        self.inactive_groups.iter().map(|group| group.group_index).collect()
    }

    /// Call it as soon as the activation of a group is decided, even if `ActivateGroup` is deferred: updates without
    /// marks can arrive from then on, and would make new events appear old.
    pub fn stop_marking(&mut self, trigger: &str, group: &str) {
        let group_index = self.schema.find_group(trigger, group).map(|group| group.index);
        self.remove_inactive_groups(|group| Some(group.group_index) == group_index);
    }

    /// Returns the acknowledgements of some old events of the groups with `group_indexes`. They are empty if there is no
    /// such event, and `None` if a later call may find one.
    pub fn list_old_events(&mut self, group_indexes: &[u32]) -> Option<PackedUpdates> {
        let mut packer = UpdatePacker::default();
        let is_incomplete = (self.inactive_groups.iter())
            .any(|group| group_indexes.contains(&group.group_index) && self.may_add_old_events(group));
        for group in self.inactive_groups.iter_mut().filter(|group| group_indexes.contains(&group.group_index)) {
            let keyspace = &self.keyspaces[group.keyspace_index as usize];
            let operation = group.build_acknowledgement(&self.schema);
            let feed = self.observers.feeds.get_feed(group.group_index);
            let mut events = feed.list_events(Shard::ALL, group.checked_sequence);
            for (sequence, name) in events.by_ref().take(EVENTS_PER_STEP) {
                if !group.marked_keys.contains(name) {
                    if packer.push(&Update { key: &keyspace.format_key(name), path: Path::ROOT, operation }).is_err() {
                        break;
                    }
                } else if packer.get_count() == 0 {
                    group.checked_sequence = sequence;
                }
            }
            if packer.get_count() > 0 {
                break;
            }
            if events.next().is_some() {
                return None;
            }
        }
        if packer.get_count() == 0 && self.gate.is_suspended_by_restore() {
            self.pack_suspended_events(group_indexes, &mut packer)?;
        }
        (packer.get_count() > 0 || !is_incomplete).then(|| packer.finish())
    }

    /// Adds the acknowledgements of `list_suspended_keys`. Returns `None` if it has added none, but a later call may.
    fn pack_suspended_events(&mut self, group_indexes: &[u32], packer: &mut UpdatePacker) -> Option<()> {
        for index in 0..self.inactive_groups.len() {
            if packer.get_count() > 0 || !group_indexes.contains(&self.inactive_groups[index].group_index) {
                continue;
            }
            let names = self.list_suspended_keys(index)?;
            let group = &self.inactive_groups[index];
            let operation = group.build_acknowledgement(&self.schema);
            for name in names {
                let key = self.keyspaces[group.keyspace_index as usize].format_key(&name);
                if packer.push(&Update { key: &key, path: Path::ROOT, operation }).is_err() {
                    break;
                }
            }
        }
        Some(())
    }

    /// Whether the keyspace of one of the inactive groups with `group_indexes` has any key, in memory or cold.
    pub fn has_keys_for_groups(&self, group_indexes: &[u32]) -> bool {
        let groups = self.inactive_groups.iter().filter(|group| group_indexes.contains(&group.group_index));
        let mut keyspaces = groups.map(|group| &self.keyspaces[group.keyspace_index as usize]);
        keyspaces.any(|keyspace| keyspace.table.get_key_count() > 0 || keyspace.cold.totals.key_count > 0)
    }

    /// Whether the applied updates can still fire an event of `group` for a key that is not marked.
    fn may_add_old_events(&self, group: &InactiveGroup) -> bool {
        let keyspace = &self.keyspaces[group.keyspace_index as usize];
        self.maintenance.is_backfilling(group.trigger_index)
            || keyspace.find_unprocessed_key().is_some()
            || !self.gate.is_suspended_by_restore() && self.is_awaiting_finality(group)
            || self.is_group_awaiting_sweep(keyspace, group.group_index)
            || keyspace.has_unranked_keys()
            || keyspace.cold.requests.borrow().count_trigger_loads() > 0
    }

    /// Whether a key that is not marked can fire the trigger of `group` once finality advances: by its outcome, its ruling
    /// or its claim.
    fn is_awaiting_finality(&self, group: &InactiveGroup) -> bool {
        let keyspace = &self.keyspaces[group.keyspace_index as usize];
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        let is_unmarked = |name: &[u8]| !group.marked_keys.contains(name);
        let mut closed_names = keyspace.closed_keys.iter().map(|&(_, id)| keyspace.table.get_entry(id).name);
        let is_open_keyspace = keyspace.definition.seal_state != SealState::Sealed;
        (trigger.condition.is_outcome() && is_open_keyspace && closed_names.any(is_unmarked))
            || ((trigger.condition.is_outcome() || trigger.winner_count.is_some())
                && self.observers.decisions.iter_undecided_names(keyspace.index).any(is_unmarked))
    }
}
