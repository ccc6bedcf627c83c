//! What memory has of a split map: the total of each member, and in its cell the events since the last flush.
//!
//! Those events may repeat ones on disk, so the totals follow them only through the reads of `cold::split_reads`.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_lattice::{Lattice, Value};
use latchdb_schema::Keyspace as Definition;

use super::{Keyspace, Residency, Summary, Target, get_cell_index};
use crate::cold::{SplitRead, find_tally_element};
use crate::keyspace::cell::Cell;

/// About the memory of a `SplitMap` with its name.
const MAP_BYTES: usize = 256;
/// Changes are recorded one by one up to this size, or half that of the totals.
const MAX_CHANGE_BYTES: usize = 1 << 20;

/// The members whose totals may be too low.
pub enum ChangedMembers {
    /// Those of this cell, which repeats the changes.
    Some(Cell),
    /// Every member of the cell of the key.
    All,
}

pub struct SplitMap {
    /// A `map(max)`.
    pub totals: Value,
    /// Since the start of the last read of the totals.
    pub changed_members: ChangedMembers,
    /// The totals include every change up to this `Observers::version`.
    pub totals_version: u64,
    /// The members whose whole tally is in the cell.
    pub loaded_members: BTreeSet<Vec<u8>>,
    pub read: Option<SplitRead>,
}

impl SplitMap {
    pub fn has_changed_members(&self) -> bool {
        !matches!(&self.changed_members, ChangedMembers::Some(changes) if changes.value.is_bottom())
    }

    fn get_memory_bytes(&self) -> usize {
        let change_bytes =
            if let ChangedMembers::Some(changes) = &self.changed_members { changes.value.get_heap_size() } else { 0 };
        MAP_BYTES + self.totals.get_heap_size() + change_bytes + self.loaded_members.len() * 2 * size_of::<Vec<u8>>()
    }
}

/// By the name of the key, whose residency is `Stub(Summary::Members)`. After a start, such a key has none until its load.
#[derive(Default)]
pub struct SplitMaps {
    maps: BTreeMap<Vec<u8>, SplitMap>,
    memory_bytes: usize,
}

impl SplitMaps {
    pub fn find_map(&self, name: &[u8]) -> Option<&SplitMap> {
        self.maps.get(name)
    }

    /// `totals` are those on disk, and `later_value` is the value in the cell. Returns the previous totals.
    pub fn insert_map(&mut self, name: &[u8], totals: Value, later_value: &Value) -> Value {
        let old_totals = self.remove_map(name);
        let changed_members =
            if later_value.is_bottom() { ChangedMembers::Some(Cell::default()) } else { ChangedMembers::All };
        let map = SplitMap { totals, changed_members, totals_version: 0, loaded_members: BTreeSet::new(), read: None };
        self.memory_bytes += map.get_memory_bytes();
        self.maps.insert(name.to_vec(), map);
        old_totals
    }

    /// Returns the totals.
    pub fn remove_map(&mut self, name: &[u8]) -> Value {
        let Some(map) = self.maps.remove(name) else { return Value::Bottom };
        self.memory_bytes -= map.get_memory_bytes();
        map.totals
    }

    pub fn modify_map<T>(&mut self, name: &[u8], modify: impl FnOnce(&mut SplitMap) -> T) -> Option<T> {
        let map = self.maps.get_mut(name)?;
        let (old_bytes, result) = (map.get_memory_bytes(), modify(map));
        self.memory_bytes = self.memory_bytes + map.get_memory_bytes() - old_bytes;
        Some(result)
    }

    /// Call it after each change to the cell of the key `name`. `repeat_change` repeats that change.
    pub fn track_change(
        &mut self,
        name: &[u8],
        definition: &Definition,
        repeat_change: impl FnOnce(&mut Cell, &Definition) -> bool,
    ) {
        self.modify_map(name, |map| {
            if let ChangedMembers::Some(changes) = &mut map.changed_members {
                repeat_change(changes, definition);
                if changes.value.get_heap_size() > MAX_CHANGE_BYTES.max(map.totals.get_heap_size() / 2) {
                    map.changed_members = ChangedMembers::All;
                }
            }
        });
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

impl Keyspace {
    #[inline(always)]
    pub fn has_tally_maps(&self) -> bool {
        find_tally_element(self.get_type()).is_some()
    }

    /// Whether a key can stay split. A threshold trigger has to see each change of a total at once.
    pub fn can_split_maps(&self) -> bool {
        self.has_tally_maps() && self.triggers.iter().all(|trigger| trigger.condition.is_outcome())
    }

    /// Whether `target` is split, and is to be read by member rather than loaded whole.
    #[inline(always)]
    pub fn is_key_split(&self, target: &Target<'_>) -> bool {
        self.can_split_maps()
            && self.find_entry(target).is_some_and(|(_, entry)| {
                self.cold.get_residency(get_cell_index(entry)) == Residency::Stub(Summary::Members)
            })
    }
}
