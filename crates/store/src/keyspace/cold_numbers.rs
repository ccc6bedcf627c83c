//! The cold form of the numbers that a sealed `counter`, `max` or `min` keyspace has in its key table.
//!
//! Their records hold cells, like all others. Digests and snapshots keep the inline form, which every replica computes
//! wherever it has the key. A number never has a stub: it leaves with its entry, or stays.

use std::borrow::Cow;

use latchdb_command::RegionSet;
use latchdb_encoding::{put_signed, put_varint};
use latchdb_lattice::{LatticeType, Value, inline_counter};

use super::{Keyspace, Layout, Observers, Residency, get_inline_number};
use crate::cold::LoadPriority;
use crate::keyspace::cell::Cell;
use crate::ranked::ScoreChange;
use crate::table::{Entry, EntryId, HashedName, OpenValue};

impl Layout {
    /// Returns the part of the inline `value` that is equal for equal numbers.
    #[inline(always)]
    pub fn trim_number(self, value: &[u8]) -> &[u8] {
        if self == Layout::Counter { inline_counter::trim_padding(value) } else { &value[..size_of::<i64>()] }
    }

    /// Appends the inline `value` as the payload of a snapshot record.
    #[inline(always)]
    pub fn put_number_payload(self, value: &[u8], output: &mut Vec<u8>) {
        if self == Layout::Counter {
            inline_counter::append_columns(value, output);
        } else {
            put_signed(output, get_inline_number(value));
        }
    }

    /// Returns the inline value of the number in `cell`, with at least 8 bytes.
    pub fn encode_number(self, cell: &Cell) -> Vec<u8> {
        let mut value = Vec::new();
        match (&cell.value, cell.value.get_number(&LatticeType::Max)) {
            (Value::Counter(counter), _) => {
                counter.get_columns().iter().for_each(|&column| put_varint(&mut value, column))
            }
            _ if self == Layout::Counter => {}
            (_, number) => {
                let bottom = if self == Layout::Max { i64::MIN } else { i64::MAX };
                value.extend(number.unwrap_or(bottom).to_le_bytes());
            }
        }
        value.resize(value.len().max(size_of::<i64>()), 0);
        value
    }

    pub fn encode_number_payload(self, cell: &Cell) -> Vec<u8> {
        let mut payload = Vec::new();
        self.put_number_payload(&self.encode_number(cell), &mut payload);
        payload
    }
}

impl Keyspace {
    /// Does what `read_entry` does, but keeps the columns of an inline counter.
    pub fn read_exact_entry(&self, entry: Entry<'_>) -> Cow<'_, Cell> {
        match self.layout {
            Layout::Counter => Cow::Owned(Cell::new(inline_counter::decode(entry.value).into())),
            _ => self.read_entry(entry),
        }
    }

    /// The keyspace has cold files.
    #[cold]
    pub(super) fn get_number_residency(&self, name: &[u8]) -> Residency {
        if self.cold.partial_numbers.contains(name) { Residency::Unknown } else { Residency::Stored }
    }

    /// Adds the inline entry of `key` with a zeroed value, and requests the record that `key` may have.
    #[inline(always)]
    pub(super) fn insert_number(
        &mut self,
        key: HashedName<'_>,
        capacity: usize,
        observers: &Observers,
    ) -> (EntryId, OpenValue<'_>) {
        if self.cold.has_files() {
            self.track_partial_number(key);
        }
        self.table.insert_entry(key, capacity, observers.epoch)
    }

    #[cold]
    fn track_partial_number(&mut self, key: HashedName<'_>) {
        if self.cold.may_contain(key) {
            self.request_load(key.name, LoadPriority::Background);
            self.cold.partial_numbers.insert(key.name.to_vec());
            self.cold.overlap_count += 1;
        }
    }

    /// Does for an inline number what `join_record` does for a cell.
    pub(super) fn join_number_record(
        &mut self,
        key: HashedName<'_>,
        record: Option<(Cell, Vec<u32>)>,
        observers: &mut Observers,
    ) {
        let target = self.build_target(key);
        let is_partial = self
            .track_score(&target, ScoreChange::Impossible, |keyspace| keyspace.cold.partial_numbers.remove(key.name));
        match record {
            _ if !is_partial && self.table.find_entry(key).is_some() => return,
            None if is_partial => self.cold.overlap_count -= 1,
            None => self.cold.absent_names.insert_name(key.name),
            Some((cell, group_indexes)) => {
                self.restore_acknowledgements(key, group_indexes, observers);
                if is_partial {
                    let payload = self.layout.encode_number_payload(&cell);
                    self.join_payloads(&[target], &[&payload], RegionSet::ALL, &mut Vec::new(), observers);
                } else {
                    self.insert_inline_value(&target, &self.layout.encode_number(&cell), observers);
                    self.cold.overlap_count += 1;
                }
            }
        }
        if let Some((id, _)) = self.table.find_entry(key) {
            self.notify_observers(&key, id, observers);
        }
    }
}
