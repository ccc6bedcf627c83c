//! Recognizes an old event whose last update is applied after a mark of its key.
//!
//! A restarted holder applies the last batches of its log only with their stream's `Close`. If it was cut off, no other
//! replica has seen their keys fire, and marks can arrive first. So for each unmarked key of an undecided batch, it keeps
//! a second value that receives only the updates without a mark. If that value meets the threshold, the event is old.
//!
//! A key that is marked while a trigger waits for its cold record gets such a value too. Eviction writes no later record of
//! a key with a pending load, so the record that is then read has no marked update.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, Path};
use latchdb_lattice::{LatticeType, Set, Update};

use super::InactiveGroup;
use crate::Store;
use crate::codec::payload::{Change, UpdateBatch};
use crate::codec::sections::iter_sections;
use crate::cold::{KeyIncrements, LoadPriority};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Layout, Requirement, Target, is_firing_when_final};

/// The unmarked values for one inactive group.
#[derive(Default)]
pub struct UnmarkedValues {
    /// The ends of the batches that named the keys.
    positions: Frontier,
    /// Whether `track_unmarked_values` has yet to get some of those batches.
    is_scanning: bool,
    cells: BTreeMap<Vec<u8>, Cell>,
    /// The keys of `cells` whose cold record is being loaded, each with the unmarked increments that the record lacks.
    loading_names: BTreeMap<Vec<u8>, KeyIncrements>,
}

impl UnmarkedValues {
    /// Starts with the present value of the key `name`, which must not be marked.
    fn track_key(&mut self, keyspaces: &Keyspaces, keyspace: &Keyspace, name: &[u8]) {
        let target = keyspaces.locate_name(keyspace.index, name);
        if keyspace.request_if_cold(&target, Requirement::Value) {
            keyspace.request_load(name, LoadPriority::Request);
            let increments = keyspace.cold.deferred_increments.find_increments(name);
            self.loading_names.insert(name.to_vec(), increments.cloned().unwrap_or_default());
        }
        self.cells.insert(name.to_vec(), copy_value(keyspace, &target));
    }
}

/// What a section has for one key.
#[derive(Default)]
struct KeyRecords<'a> {
    updates: Vec<(Path<'a>, Update<'a>)>,
    marked_groups: BTreeSet<u32>,
}

fn collect_keyspace_indexes(groups: &[InactiveGroup]) -> BTreeSet<u32> {
    groups.iter().map(|group| group.keyspace_index).collect()
}

/// Returns the records of `keyspace_indexes` by keyspace index and name. A batch has marks for each group, so one pass for
/// each would be quadratic.
fn collect_records<'a>(
    section: UpdateBatch<'a>,
    keyspace_indexes: &BTreeSet<u32>,
) -> BTreeMap<u32, BTreeMap<Vec<u8>, KeyRecords<'a>>> {
    let mut keyspaces = BTreeMap::<u32, BTreeMap<Vec<u8>, KeyRecords<'_>>>::new();
    section.visit_records(|record| {
        if !keyspace_indexes.contains(&record.keyspace_index) {
            return;
        }
        let keys = keyspaces.entry(record.keyspace_index).or_default();
        let key = match keys.get_mut(record.name) {
            Some(key) => key,
            None => keys.entry(record.name.to_vec()).or_default(),
        };
        match record.change {
            Change::Mark { group_index } => _ = key.marked_groups.insert(group_index),
            Change::Update(update) if !record.may_be_duplicate => key.updates.push((record.path, update)),
            _ => {}
        }
    });
    keyspaces
}

/// Returns the value of `target` in memory, in a form that accepts the keyspace's updates.
fn copy_value(keyspace: &Keyspace, target: &Target<'_>) -> Cell {
    let cell = keyspace.read_key(target).into_owned();
    if keyspace.layout != Layout::Counter {
        return cell;
    }
    let (mut counter, amount) = (Cell::default(), cell.value.get_number(&LatticeType::Max).unwrap_or(0));
    let increment = Update::Increment { column: 0, amount: amount as u64 };
    _ = counter.value.apply_update(keyspace.get_type(), Path::ROOT.iter(), &increment);
    counter
}

impl Store {
    /// Whether a call of `begin_unmarked_values` is due.
    pub fn has_untracked_groups(&self) -> bool {
        let tracked = self.observers.feeds.unmarked_values.keys();
        !tracked.eq(self.inactive_groups.iter().map(|group| &group.group_index))
    }

    /// Whether a call of `track_unmarked_values` is due. Apply no further entry meanwhile.
    pub fn is_scanning_logged_keys(&self) -> bool {
        self.observers.feeds.unmarked_values.values().any(|values| values.is_scanning)
    }

    /// Starts the unmarked values of each new inactive group, and drops those of the others. The log ends at `positions`.
    pub fn begin_unmarked_values(&mut self, positions: &Frontier) {
        let mut old_values = std::mem::take(&mut self.observers.feeds.unmarked_values);
        for group in &self.inactive_groups {
            let create_values =
                || UnmarkedValues { positions: positions.clone(), is_scanning: true, ..Default::default() };
            let values = old_values.remove(&group.group_index).unwrap_or_else(create_values);
            self.observers.feeds.unmarked_values.insert(group.group_index, values);
        }
    }

    /// Tracks the keys that `batches` name without a mark. Pass each logged batch that is not applied, in any number of calls.
    pub fn track_unmarked_values(&mut self, batches: &[UpdateBatch<'_>], is_last_call: bool) {
        let keyspace_indexes = collect_keyspace_indexes(&self.inactive_groups);
        for records in iter_sections(batches).map(|section| collect_records(section, &keyspace_indexes)) {
            for group in &self.inactive_groups {
                let values = self.observers.feeds.unmarked_values.get_mut(&group.group_index);
                let Some(values) = values.filter(|values| values.is_scanning) else { continue };
                for (name, key) in records.get(&group.keyspace_index).into_iter().flatten() {
                    if key.marked_groups.contains(&group.group_index) || values.cells.contains_key(name) {
                        continue;
                    }
                    match group.marked_keys.contains(name) {
                        true => _ = values.cells.insert(name.clone(), Cell::default()),
                        false => {
                            values.track_key(&self.keyspaces, &self.keyspaces[group.keyspace_index as usize], name)
                        }
                    }
                }
            }
        }
        self.observers.feeds.unmarked_values.values_mut().for_each(|values| values.is_scanning &= !is_last_call);
    }

    /// Call it before the key `name` gets its first mark for `inactive_groups[index]`. A state delta can bring that mark
    /// before the scan of the log has reached the key.
    pub(super) fn track_unscanned_key(&mut self, index: usize, name: &[u8]) {
        let group = &self.inactive_groups[index];
        if let Some(values) = self.observers.feeds.unmarked_values.get_mut(&group.group_index)
            && values.is_scanning
            && !values.cells.contains_key(name)
        {
            values.track_key(&self.keyspaces, &self.keyspaces[group.keyspace_index as usize], name);
        }
    }

    /// Yields the positions that must be decided before `list_old_events` is complete for `group_indexes`.
    pub fn iter_tracked_positions(&self, group_indexes: &[u32]) -> impl Iterator<Item = &Frontier> {
        let values = group_indexes.iter().filter_map(|index| self.observers.feeds.unmarked_values.get(index));
        values.map(|values| &values.positions)
    }

    /// Whether the updates without a mark have made the key `name` meet the threshold of the group's trigger.
    pub(super) fn has_fired_unmarked(&self, group_index: u32, name: &[u8]) -> bool {
        let trigger =
            &self.schema.get_triggers()[self.schema.get_groups()[group_index as usize].trigger_index as usize];
        let lattice_type = &self.schema.get_keyspaces()[trigger.keyspace_index as usize].lattice_type;
        let cell = self.observers.feeds.unmarked_values.get(&group_index).and_then(|values| values.cells.get(name));
        trigger.condition.as_threshold().is_some()
            && cell.is_some_and(|cell| is_firing_when_final(lattice_type, trigger, cell))
    }

    /// Joins the updates of `batch` that have no mark, and removes the marks of the keys that thereby prove old.
    pub(super) fn join_unmarked_updates(&mut self, batch: &UpdateBatch<'_>) {
        let mut records = None;
        for index in 0..self.inactive_groups.len() {
            let (group_index, keyspace_index) =
                (self.inactive_groups[index].group_index, self.inactive_groups[index].keyspace_index);
            let values = self.observers.feeds.unmarked_values.get_mut(&group_index);
            let Some(UnmarkedValues { cells, loading_names, .. }) = values.filter(|values| !values.cells.is_empty())
            else {
                continue;
            };
            let records = records
                .get_or_insert_with(|| collect_records(*batch, &collect_keyspace_indexes(&self.inactive_groups)));
            let keys = records.get(&keyspace_index).into_iter().flatten();
            let unmarked_keys = Vec::from_iter(
                keys.filter(|(name, key)| !key.marked_groups.contains(&group_index) && cells.contains_key(*name)),
            );
            let lattice_type = self.keyspaces[keyspace_index as usize].get_type();
            for &(name, key) in &unmarked_keys {
                for (path, update) in &key.updates {
                    // `join_batches` rejects an invalid update.
                    _ = cells.get_mut(name).map(|cell| cell.value.apply_update(lattice_type, path.iter(), update));
                    _ = loading_names.get_mut(name).map(|increments| increments.add_update(*path, update));
                }
            }
            self.unmark_old_keys(index, unmarked_keys.iter().map(|(name, _)| name.as_slice()));
        }
    }

    /// Call it before the mark of a batch is recorded for the key `name`.
    pub(super) fn track_loading_key(&mut self, group_index: u32, keyspace_index: u32, name: &[u8]) {
        let Some(keyspace) = self.keyspaces.get(keyspace_index as usize) else { return };
        let is_unmarked = |group: &InactiveGroup| {
            (group.group_index, group.keyspace_index) == (group_index, keyspace_index)
                && !group.marked_keys.contains(name)
        };
        // The marked update is about to request a key that has left memory.
        let key = self.keyspaces.hash_name(name);
        let is_loading = keyspace.cold.requests.borrow().has_name(name)
            || keyspace.cold.may_contain(key) && keyspace.table.find_entry(key).is_none();
        if is_loading
            && self.inactive_groups.iter().any(is_unmarked)
            && let Some(values) = self.observers.feeds.unmarked_values.get_mut(&group_index)
            && !values.cells.contains_key(name)
        {
            values.track_key(&self.keyspaces, keyspace, name);
        }
    }

    /// Joins the cold record that a load has found for the key `name`, if any, into the values that wait for it.
    pub(crate) fn join_unmarked_record(&mut self, keyspace_index: usize, name: &[u8], record: Option<&Cell>) {
        for index in 0..self.inactive_groups.len() {
            let group = &self.inactive_groups[index];
            if group.keyspace_index as usize == keyspace_index
                && let Some(values) = self.observers.feeds.unmarked_values.get_mut(&group.group_index)
                && let Some(increments) = values.loading_names.remove(name)
                && let Some((cell, record)) = values.cells.get_mut(name).zip(record)
            {
                let (mut record, lattice_type) = (record.clone(), self.keyspaces[keyspace_index].get_type());
                increments.apply_to_record(&mut record, lattice_type);
                cell.join_cell(record, lattice_type);
                self.unmark_old_keys(index, [name]);
            }
        }
    }

    /// Removes the marks of the old keys of `inactive_groups[index]`, if one of `changed_names` has become one.
    fn unmark_old_keys<'a>(&mut self, index: usize, changed_names: impl IntoIterator<Item = &'a [u8]>) {
        let InactiveGroup { group_index, marked_keys, .. } = &self.inactive_groups[index];
        let is_old = |name: &[u8]| self.has_fired_unmarked(*group_index, name);
        if changed_names.into_iter().any(|name| marked_keys.contains(name) && is_old(name)) {
            let mut remaining_keys = Set::default();
            marked_keys.iter().filter(|name| !is_old(name)).for_each(|name| _ = remaining_keys.insert(name));
            let group = &mut self.inactive_groups[index];
            (group.marked_keys, group.checked_sequence) = (remaining_keys, 0);
        }
    }
}
