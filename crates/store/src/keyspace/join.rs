//! Every change to a key. Each follows one order: give the old state to the scans that need it, stamp and write the
//! entry, then notify watches and feeds.

use latchdb_command::encoding::Reader;
use latchdb_command::{Path, RegionSet, Timestamp};
use latchdb_lattice::{LatticeType, Update, inline_counter};

use super::{Keyspace, Layout, Target, get_cell_index, get_inline_number};
use crate::Epoch;
use crate::cell::Cell;
use crate::feed::Feed;
use crate::scan::Scans;
use crate::table::{Entry, EntryId, HashedName};
use crate::table_id::TableId;
use crate::watch::{WatchId, Watches};

/// Holds five columns of a typical counter, so that few entries are ever relocated.
const INITIAL_COUNTER_BYTES: usize = 10;

/// What must learn of a change to a key.
pub struct Observers {
    /// The stamp of the changes that are made now.
    pub epoch: Epoch,
    /// Increases with every change.
    pub version: u64,
    pub scans: Scans,
    pub watches: Watches,
    /// Indexed by group.
    pub feeds: Vec<Feed>,
}

impl Observers {
    pub fn add_event(&mut self, group_index: u32, key: HashedName<'_>) {
        if self.feeds[group_index as usize].add_event(key, self.epoch) {
            self.watches.trigger_watch(WatchId::new(TableId::Group(group_index), 0));
        }
    }

    pub fn acknowledge_event(&mut self, group_index: u32, key: HashedName<'_>) {
        self.version += u64::from(self.feeds[group_index as usize].acknowledge_event(key, self.epoch));
    }
}

impl Keyspace {
    /// Adds `amount` to a counter in a keyspace with `Layout::Counter`, unless the keyspace is retired.
    #[inline(always)]
    pub fn join_increment(&mut self, target: &Target<'_>, column: u8, amount: u64, observers: &mut Observers) {
        if self.modify_in_place(target, observers, |word| inline_counter::add_to_word(word, column, amount)).is_none() {
            self.add_to_counter(target, column, amount, observers);
        }
    }

    /// Joins `number` in a keyspace with `Layout::Max` or `Layout::Min`, unless the keyspace is retired.
    #[inline(always)]
    pub fn join_extremum(&mut self, target: &Target<'_>, number: i64, observers: &mut Observers) {
        let layout = self.layout;
        let raise_word = |word| Some(if layout.has_reached(word as i64, number) { word } else { number as u64 });
        if self.modify_in_place(target, observers, raise_word).is_none() {
            self.join_number(target, number, observers);
        }
    }

    /// The usual change to an inline value: its entry is the target's candidate and is needed by no scan, and only its
    /// first 8 bytes change. Otherwise it returns `None` and changes nothing.
    ///
    /// `raise_word` maps those bytes, as a little-endian word, to their new value.
    #[inline(always)]
    fn modify_in_place(
        &mut self,
        target: &Target<'_>,
        observers: &mut Observers,
        raise_word: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<()> {
        if self.is_retired() {
            return Some(());
        }
        let (id, entry) = self.table.open_word(target.key, target.candidate)?;
        let word = raise_word(entry.get_word())?;
        if word != entry.get_word() {
            if observers.scans.is_entry_needed(self.index, id, entry.get_epoch()) {
                return None;
            }
            entry.set_word(word, observers.epoch);
            self.report_change(&target.key, id, observers);
        }
        Some(())
    }

    /// Returns `None`, and changes nothing, if the keyspace has no cells or `update` is not valid for its type.
    #[inline(always)]
    pub fn join_cell_update(
        &mut self,
        target: &Target<'_>,
        path: Path<'_>,
        update: &Update<'_>,
        observers: &mut Observers,
    ) -> Option<()> {
        if self.layout != Layout::Cell {
            return None;
        }
        let mut is_valid = true;
        self.modify_cell(target, observers, |cell, lattice_type| {
            let result = cell.value.apply_update(lattice_type, path.iter(), update);
            is_valid = result.is_ok();
            result == Ok(true)
        });
        is_valid.then_some(())
    }

    /// Returns `None` if the keyspace does not accept `SEAL`.
    pub fn join_seal(&mut self, target: &Target<'_>, timestamp: Timestamp, observers: &mut Observers) -> Option<()> {
        self.accepts_seal().then(|| self.modify_cell(target, observers, |cell, _| cell.close_at(timestamp)))
    }

    pub fn accepts_seal(&self) -> bool {
        self.definition.is_sealable && !matches!(self.get_type(), LatticeType::Slots { .. })
    }

    /// Joins the payload of a snapshot record, or returns `None` if it is corrupt. `buffer` is scratch space.
    #[inline(always)]
    pub fn join_payload(
        &mut self,
        target: &Target<'_>,
        payload: &[u8],
        adopted: RegionSet,
        buffer: &mut Vec<u8>,
        observers: &mut Observers,
    ) -> Option<()> {
        match self.layout {
            Layout::Counter => self.join_counter(target, payload, adopted, buffer, observers),
            Layout::Max | Layout::Min => self.join_extremum(target, Reader::new(payload).read_signed()?, observers),
            Layout::Cell => {
                let other = Cell::decode(payload, self.get_type())?;
                if other.get_close_timestamp().is_some() && !self.definition.is_sealable {
                    return None;
                }
                self.modify_cell(target, observers, |cell, lattice_type| {
                    cell.join_cell(other, lattice_type, adopted.0)
                });
            }
        }
        Some(())
    }

    #[inline(always)]
    fn preserve_inline_entry(&self, id: EntryId, entry: Entry<'_>, observers: &mut Observers) {
        if observers.scans.is_entry_needed(self.index, id, entry.epoch) {
            observers.scans.preserve_entry(self, id, entry, None);
        }
    }

    #[inline(never)]
    fn add_to_counter(&mut self, target: &Target<'_>, column: u8, amount: u64, observers: &mut Observers) {
        if amount == 0 {
            return;
        }
        let mut id = match self.find_entry(target) {
            Some((id, entry)) => {
                self.preserve_inline_entry(id, entry, observers);
                id
            }
            None => self.table.insert_entry(target.key, INITIAL_COUNTER_BYTES, observers.epoch).0,
        };
        while inline_counter::add(self.table.stamp_entry(id, observers.epoch), column, amount).is_none() {
            id = self.table.relocate_entry(target.key, id, self.table.get_entry(id).value.len() + 1, observers.epoch);
        }
        self.report_change(&target.key, id, observers);
    }

    #[inline(always)]
    fn join_counter(
        &mut self,
        target: &Target<'_>,
        other: &[u8],
        adopted: RegionSet,
        joined: &mut Vec<u8>,
        observers: &mut Observers,
    ) {
        let found = self.find_entry(target);
        if !inline_counter::join_columns(found.map_or(&[], |(_, entry)| entry.value), other, adopted.0, joined) {
            return;
        }
        let id = match found {
            Some((id, entry)) => {
                self.preserve_inline_entry(id, entry, observers);
                let is_too_small = entry.value.len() < joined.len();
                if is_too_small { self.table.relocate_entry(target.key, id, joined.len(), observers.epoch) } else { id }
            }
            None => self.table.insert_entry(target.key, joined.len().max(INITIAL_COUNTER_BYTES), observers.epoch).0,
        };
        // Columns only grow, so the joined form covers every nonzero byte of the old one.
        self.table.stamp_entry(id, observers.epoch)[..joined.len()].copy_from_slice(joined);
        self.report_change(&target.key, id, observers);
    }

    #[inline(never)]
    fn join_number(&mut self, target: &Target<'_>, number: i64, observers: &mut Observers) {
        let id = match self.find_entry(target) {
            Some((_, entry)) if self.layout.has_reached(get_inline_number(entry.value), number) => return,
            Some((id, entry)) => {
                self.preserve_inline_entry(id, entry, observers);
                id
            }
            None => self.table.insert_entry(target.key, size_of::<i64>(), observers.epoch).0,
        };
        self.table.stamp_entry(id, observers.epoch)[..8].copy_from_slice(&number.to_le_bytes());
        self.report_change(&target.key, id, observers);
    }

    /// `raise_cell` returns whether it changed the cell.
    #[inline(always)]
    fn modify_cell(
        &mut self,
        target: &Target<'_>,
        observers: &mut Observers,
        raise_cell: impl FnOnce(&mut Cell, &LatticeType) -> bool,
    ) {
        let found = self.table.confirm_entry(target.key, target.candidate);
        let is_needed = found.is_some_and(|(id, entry)| observers.scans.is_entry_needed(self.index, id, entry.epoch));
        let mut new_cell = Cell::default();
        let cell = found.map_or(&mut new_cell, |(_, entry)| &mut self.cells[get_cell_index(entry)]);
        let old_cell = is_needed.then(|| cell.clone());
        let (old_heap_bytes, old_close_timestamp) = (cell.value.get_heap_size(), cell.get_close_timestamp());
        if !raise_cell(cell, &self.definition.lattice_type) || cell.is_bottom() {
            return;
        }
        cell.close_if_full(&self.definition.lattice_type);
        let close_timestamp = cell.get_close_timestamp();
        self.heap_bytes = self.heap_bytes + cell.value.get_heap_size() - old_heap_bytes;
        let id = match found {
            Some((id, entry)) => {
                if is_needed {
                    observers.scans.preserve_entry(self, id, entry, old_cell.as_ref());
                }
                self.table.stamp_entry(id, observers.epoch);
                id
            }
            None => {
                let (id, value) = self.table.insert_entry(target.key, size_of::<u32>(), observers.epoch);
                value[..4].copy_from_slice(&self.cells.push(new_cell).to_le_bytes());
                id
            }
        };
        if close_timestamp != old_close_timestamp {
            if let Some(timestamp) = old_close_timestamp {
                self.closed_keys.remove(&(timestamp, id));
            }
            self.closed_keys.extend(close_timestamp.map(|timestamp| (timestamp, id)));
        }
        self.report_change(&target.key, id, observers);
    }

    #[inline(always)]
    fn report_change(&self, key: &HashedName<'_>, id: EntryId, observers: &mut Observers) {
        observers.version += 1;
        self.notify_observers(key, id, observers);
    }

    /// Triggers the key's watch, and adds an event for every trigger that has fired. A feed ignores repeated events.
    #[inline(always)]
    pub fn notify_observers(&self, key: &HashedName<'_>, id: EntryId, observers: &mut Observers) {
        if observers.watches.may_watch_table(self.get_table_id()) || !self.triggers.is_empty() {
            self.notify_watches_and_feeds(key, id, observers);
        }
    }

    #[inline(never)]
    fn notify_watches_and_feeds(&self, key: &HashedName<'_>, id: EntryId, observers: &mut Observers) {
        observers.watches.trigger_watch(WatchId::new(self.get_table_id(), key.hash));
        if self.triggers.is_empty() {
            return;
        }
        let cell = self.read_entry(self.table.get_entry(id));
        for trigger in self.triggers.iter().filter(|trigger| self.has_fired(trigger, &cell)) {
            trigger.group_indexes.iter().for_each(|&group_index| observers.add_event(group_index, *key));
        }
    }
}
