//! Moves keys into and out of memory. No function here changes the value of a key.

use latchdb_lattice::{Lattice, LatticeType, Map, Value};
use latchdb_schema::{Keyspace as Definition, SealState};

use super::{Keyspace, Layout, Observers, Residency, Summary, Target, get_cell_index};
use crate::Epoch;
use crate::cold::{Growth, LoadPriority, decode_stub};
use crate::keyspace::cell::Cell;
use crate::query::watch::WatchId;
use crate::ranked::ScoreChange;
use crate::snapshot::scan::FIRST_EPOCH;
use crate::table::{EntryId, HashedName, NameHasher};

impl Keyspace {
    #[inline(always)]
    pub(super) fn allocate_cell(&mut self) -> u32 {
        let index = self.cold.cell_indexes.allocate_index();
        if index < self.cells.get_length() { index as u32 } else { self.cells.push(Cell::default()) }
    }

    #[inline(always)]
    pub(super) fn insert_cell_entry(&mut self, key: HashedName<'_>, cell_index: u32, observers: &Observers) -> EntryId {
        let (id, mut value) = self.table.insert_entry(key, size_of::<u32>(), observers.epoch);
        value[..4].copy_from_slice(&cell_index.to_le_bytes());
        id
    }

    /// Adds an `Unknown` entry for `key`, which is absent from the table and may have a record.
    fn insert_overlapping_entry(&mut self, key: HashedName<'_>, observers: &Observers) -> (EntryId, u32) {
        let cell_index = self.allocate_cell();
        self.cold.set_residency(cell_index, Residency::Unknown);
        self.cold.overlap_count += 1;
        (self.insert_cell_entry(key, cell_index, observers), cell_index)
    }

    /// Adds an entry that receives the changes to `key` until its record is loaded. Returns it with its cell index.
    #[cold]
    pub(super) fn insert_unknown_entry(&mut self, key: HashedName<'_>, observers: &Observers) -> (EntryId, u32) {
        self.request_load(key.name, LoadPriority::Background);
        self.insert_overlapping_entry(key, observers)
    }

    /// Joins an acknowledgement by a group of this keyspace.
    pub fn acknowledge_event(&mut self, group_index: u32, key: HashedName<'_>, observers: &mut Observers) {
        // In other keyspaces, every key with a record keeps its entry. So does each tally with an acknowledgement in this
        // replica's checkpoint, where its stub follows.
        let can_keys_leave = self.definition.is_sealable
            || self.definition.seal_state != SealState::Open
            || self.has_tally_maps()
            || matches!(self.get_type(), LatticeType::Tally { .. }) && observers.epoch >= FIRST_EPOCH;
        if can_keys_leave && self.cold.may_contain(key) && self.table.find_entry(key).is_none() {
            match self.layout {
                Layout::Cell => _ = self.insert_unknown_entry(key, observers),
                // An inline `max` or `min` has no bottom. `ColdDigest::new` accounts for the missing entry.
                _ => self.request_load(key.name, LoadPriority::Background),
            }
        }
        observers.version += u64::from(observers.feeds.acknowledge_event(group_index, key, observers.epoch));
    }

    /// Call it when `key` gets a claim in an undecided race. It may have left memory as a loser, or be about to.
    pub fn load_claimed_key(&mut self, key: HashedName<'_>, observers: &Observers) {
        match self.table.find_entry(key) {
            _ if self.layout != Layout::Cell => {}
            Some((_, entry)) => _ = self.cold.selected.remove(&get_cell_index(entry)),
            // In this replica's checkpoint, each key with a claim has its entry or its acknowledgements on disk.
            None if observers.epoch < FIRST_EPOCH && !self.cold.has_new_files => {}
            None if self.cold.may_contain(key) => _ = self.insert_unknown_entry(key, observers),
            None => {}
        }
    }

    /// Call it after each change to a cell, whose entry had `previous_epoch`. `repeat_change` repeats that change.
    #[inline(always)]
    pub(super) fn track_cold_change(
        &mut self,
        key: HashedName<'_>,
        cell_index: u32,
        (previous_epoch, growth): (Epoch, Growth),
        mut repeat_change: impl FnMut(&mut Cell, &Definition) -> bool,
    ) {
        self.cold.recent_events.record_growth(cell_index, previous_epoch, growth);
        if self.has_tally_maps()
            && !matches!(self.cold.get_residency(cell_index), Residency::Stub(Summary::Closed { .. }))
        {
            self.cold.split_maps.track_change(key.name, &self.definition, &mut repeat_change);
            self.cold
                .selected
                .get_mut(&cell_index)
                .into_iter()
                .for_each(|later| _ = repeat_change(later, &self.definition));
        } else if !matches!(self.get_type(), LatticeType::Tally { .. })
            || self.cells[cell_index].get_close_timestamp().is_some()
        {
            self.cold.selected.remove(&cell_index);
            if matches!(self.cold.get_residency(cell_index), Residency::Stub(_)) {
                self.cold.set_residency(cell_index, Residency::Unknown);
                self.request_load(key.name, LoadPriority::Background);
            }
        } else if let Some(later_events) = self.cold.selected.get_mut(&cell_index) {
            repeat_change(later_events, &self.definition);
        }
    }

    /// Returns whether `payload` is a stub of this replica's checkpoint, and if so installs it.
    pub(super) fn install_stub(&mut self, target: &Target<'_>, payload: &[u8], observers: &mut Observers) -> bool {
        let Some((cell, summary)) = decode_stub(payload, &self.definition) else { return false };
        // An acknowledgement that preceded the stub has requested the key.
        if self.find_entry(target).is_none() {
            let (id, _) = self.insert_overlapping_entry(target.key, observers);
            self.replace_cell(id, cell, Residency::Stub(summary));
            self.report_closed_keys(observers);
            self.notify_observers(&target.key, id, observers);
        }
        true
    }

    /// Returns the old cell. The finality of the key is processed again, after `report_closed_keys`.
    fn replace_cell(&mut self, id: EntryId, cell: Cell, residency: Residency) -> Cell {
        let (cell_index, close_timestamp) = (get_cell_index(self.table.get_entry(id)), cell.get_close_timestamp());
        self.cold.set_residency(cell_index, residency);
        self.cold.selected.remove(&cell_index);
        self.heap_bytes += cell.value.get_heap_size();
        self.get_verified_cell(cell_index);
        let old_cell = std::mem::replace(&mut self.cells[cell_index], cell);
        self.update_checksum(cell_index);
        self.heap_bytes -= old_cell.value.get_heap_size();
        self.update_closed_keys(id, old_cell.get_close_timestamp(), close_timestamp);
        old_cell
    }

    /// Completes `key` with the cell and the acknowledging groups of its newest record, if it has one.
    pub fn join_record(&mut self, key: HashedName<'_>, record: Option<(Cell, Vec<u32>)>, observers: &mut Observers) {
        observers.watches.trigger_watch(WatchId::new(self.get_table_id(), key.hash));
        if self.layout != Layout::Cell {
            return self.join_number_record(key, record, observers);
        }
        self.track_score(&self.build_target(key), ScoreChange::Impossible, |keyspace| {
            keyspace.join_cell_record(key, record, observers)
        });
    }

    fn join_cell_record(&mut self, key: HashedName<'_>, record: Option<(Cell, Vec<u32>)>, observers: &mut Observers) {
        let id = match self.table.find_entry(key) {
            Some((_, entry)) if self.get_residency(entry).is_complete() => return,
            Some((id, entry)) => {
                self.preserve_entry(id, entry, observers);
                self.cold.recent_events.record_growth(get_cell_index(entry), entry.epoch, Growth::ColdRecord);
                self.table.stamp_entry(id, observers.epoch);
                id
            }
            None if record.is_none() => return self.cold.absent_names.insert_name(key.name),
            None => self.insert_overlapping_entry(key, observers).0,
        };
        let residency = if record.is_some() { Residency::Stored } else { Residency::Unstored };
        self.cold.overlap_count -= u64::from(record.is_none());
        let (mut cell, group_indexes) = record.unwrap_or_default();
        cell.join_stamped_cell(self.replace_cell(id, Cell::default(), residency), observers.epoch, self.get_type());
        if cell.is_bottom() {
            self.remove_entry(key, id);
            return self.cold.absent_names.insert_name(key.name);
        }
        self.replace_cell(id, cell, residency);
        self.report_closed_keys(observers);
        self.track_full_round(key.name, get_cell_index(self.table.get_entry(id)));
        self.restore_acknowledgements(key, group_indexes, observers);
        self.notify_observers(&key, id, observers);
    }

    /// Makes a stub of the split map `key`. `head` has its totals, and `group_indexes` have acknowledged it.
    pub fn join_head(
        &mut self,
        key: HashedName<'_>,
        (head, group_indexes): (Cell, Vec<u32>),
        observers: &mut Observers,
    ) {
        observers.watches.trigger_watch(WatchId::new(self.get_table_id(), key.hash));
        let id = match self.table.find_entry(key) {
            Some((_, entry)) if self.get_residency(entry).is_complete() => return,
            Some(_) if self.cold.split_maps.find_map(key.name).is_some() => return,
            Some((id, entry)) => {
                self.preserve_entry(id, entry, observers);
                self.table.stamp_entry(id, observers.epoch);
                id
            }
            None => self.insert_overlapping_entry(key, observers).0,
        };
        let residency = Residency::Stub(Summary::Members);
        let mut cell = self.replace_cell(id, Cell::default(), residency);
        head.get_close_timestamp().into_iter().for_each(|timestamp| _ = cell.close_at(timestamp));
        self.cold.split_maps.insert_map(key.name, head.value, &cell.value);
        self.replace_cell(id, cell, residency);
        self.report_closed_keys(observers);
        self.restore_acknowledgements(key, group_indexes, observers);
        self.notify_observers(&key, id, observers);
    }

    /// Adds the tallies that some members of the split map `key` have on disk to its cell.
    pub fn join_members(&mut self, key: HashedName<'_>, tallies: Vec<(Vec<u8>, Value)>, observers: &mut Observers) {
        let Some((id, entry)) = self.table.find_entry(key).filter(|_| !tallies.is_empty()) else { return };
        let (cell_index, mut members) = (get_cell_index(entry), Map::default());
        self.preserve_entry(id, entry, observers);
        self.table.stamp_entry(id, observers.epoch);
        for (member, tally) in tallies {
            members.update(&member, |value: &mut Value| std::mem::replace(value, tally).is_bottom());
        }
        self.heap_bytes -= self.get_verified_cell(cell_index).value.get_heap_size();
        let value = &mut self.cells[cell_index].value;
        value.set_stamp(observers.epoch);
        value.join_with(&members.into(), &self.definition.lattice_type);
        self.heap_bytes += value.get_heap_size();
        self.update_checksum(cell_index);
    }

    pub(super) fn restore_acknowledgements(
        &self,
        key: HashedName<'_>,
        group_indexes: Vec<u32>,
        observers: &mut Observers,
    ) {
        for group_index in group_indexes {
            if observers.feeds.find_feed(group_index).is_some_and(|feed| feed.keyspace_index == self.index as usize) {
                observers.feeds.acknowledge_event(group_index, key, observers.epoch);
            }
        }
    }

    fn remove_entry(&mut self, key: HashedName<'_>, id: EntryId) -> Value {
        if self.layout != Layout::Cell {
            self.table.remove_entry(key, id);
            return Value::Bottom;
        }
        let cell = self.replace_cell(id, Cell::default(), Residency::Unstored);
        self.cold.cell_indexes.free_index(get_cell_index(self.table.get_entry(id)) as usize);
        self.table.remove_entry(key, id);
        cell.value
    }

    /// A running checkpoint does not name the file that has the key's new record.
    fn preserve_evicted_entry(&mut self, id: EntryId, observers: &mut Observers) {
        if self.preserve_entry(id, self.table.get_entry(id), observers) {
            self.table.stamp_entry(id, observers.epoch);
        }
    }

    /// Removes a key whose record has its value and its acknowledgements, and returns that value.
    pub fn evict_key(&mut self, key: HashedName<'_>, id: EntryId, observers: &mut Observers) -> Value {
        self.preserve_evicted_entry(id, observers);
        observers.scans.preserve_acknowledgements(self, key, &observers.feeds);
        self.iter_stored_triggers().for_each(|trigger| observers.feeds.remove_key(trigger.index, key));
        self.cold.absent_names.remove_name(key.name);
        self.cold.overlap_count -= 1;
        if let Some(close_timestamp) = self.read_entry(self.table.get_entry(id)).get_close_timestamp() {
            self.cold.totals.add_evicted_key(close_timestamp, self.watermark);
        }
        // The finality of the key is no longer processed, so a query that waits for it has to load the key.
        observers.watches.trigger_watch(WatchId::new(self.get_table_id(), key.hash));
        self.remove_entry(key, id)
    }

    /// Makes a stub of a key whose record has all of its value except `remainder`, and returns the value.
    pub fn evict_value(
        &mut self,
        (key, id): (HashedName<'_>, EntryId),
        remainder: Value,
        summary: Summary,
        observers: &mut Observers,
    ) -> Value {
        self.track_score(&self.build_target(key), ScoreChange::Impossible, |keyspace| {
            keyspace.replace_with_stub(id, remainder, summary, observers)
        })
    }

    fn replace_with_stub(
        &mut self,
        id: EntryId,
        remainder: Value,
        summary: Summary,
        observers: &mut Observers,
    ) -> Value {
        self.preserve_evicted_entry(id, observers);
        let cell_index = get_cell_index(self.table.get_entry(id));
        self.cold.set_residency(cell_index, Residency::Stub(summary));
        self.heap_bytes += remainder.get_heap_size();
        let close_timestamp = self.get_verified_cell(cell_index).get_close_timestamp();
        if let Some(close_timestamp) = close_timestamp.filter(|_| self.get_type().has_counter()) {
            self.cold.totals.add_stub(close_timestamp, self.watermark);
        }
        let value = std::mem::replace(&mut self.cells[cell_index].value, remainder);
        self.update_checksum(cell_index);
        self.heap_bytes -= value.get_heap_size();
        value
    }

    /// Calls `KeyTable::advance_compaction`, and frees the cells of removed keys too. No key may be selected.
    pub fn advance_compaction(&mut self, hasher: &NameHasher, budget: &mut usize) -> bool {
        if self.layout != Layout::Cell {
            return self.table.advance_compaction(hasher, budget, |_, _, _| {});
        }
        let is_finished = self.table.advance_compaction(hasher, budget, |old_id, id, value| {
            let index_bytes = value.first_chunk_mut().expect("a cell index has 4 bytes");
            let old_index = u32::from_le_bytes(*index_bytes);
            let index = self.cold.cell_indexes.lower_index(old_index as usize) as u32;
            *index_bytes = index.to_le_bytes();
            self.cells[index] = std::mem::take(&mut self.cells[old_index]);
            let checksum = self.checksums.replace_element(old_index, 0);
            self.checksums.replace_element(index, checksum);
            self.cold.recent_events.move_mark(old_index, index);
            if let residency @ (Residency::Stored | Residency::Stub(_) | Residency::Unknown) =
                self.cold.get_residency(old_index)
            {
                self.cold.set_residency(old_index, Residency::Unstored);
                self.cold.set_residency(index, residency);
            }
            if let Some(timestamp) = self.cells[index].get_close_timestamp()
                && self.closed_keys.remove(&(timestamp, old_id))
            {
                self.closed_keys.insert((timestamp, id));
            }
        });
        while *budget > 0 && self.cells.get_length() > self.cold.cell_indexes.get_length() {
            self.cells.pop();
            *budget -= 1;
        }
        self.cold.residencies.truncate_elements(self.cells.get_length());
        self.checksums.truncate_elements(self.cells.get_length());
        is_finished && *budget > 0
    }
}
