//! The rounds of a keyspace with `seal_after` that are full and lack a `SEAL`, in the order in which this replica saw them so.
//!
//! Such a round is never evicted, so loading a checkpoint lists them all again.

use std::collections::VecDeque;
use std::ops::Range;

use latchdb_command::{Operation, Path, Timestamp, Update, UpdatePacker};
use latchdb_schema::{Keyspace as Definition, SealState};

use super::outcome::{get_slots, is_round_incomplete};
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, Keyspace, Keyspaces};

/// The number of rounds that one call visits, which takes about a millisecond.
const STEP_ROUND_COUNT: usize = 8192;
/// The memory of a queued round beyond its name.
const ROUND_BYTES: usize = 32;

#[derive(Default)]
pub struct FullRounds {
    /// A round is queued again by each dispute, and stays until every earlier one is sealed.
    names: VecDeque<Box<[u8]>>,
    /// The sequence number of the first of `names`.
    first_sequence: u64,
    name_bytes: usize,
    /// The greatest `find_full_timestamp` of a queued round.
    latest_timestamp: Timestamp,
}

impl FullRounds {
    pub fn get_memory_bytes(&self) -> usize {
        self.name_bytes + self.names.len() * ROUND_BYTES
    }
}

impl Keyspace {
    /// Returns the timestamp of the write that has filled the last empty slot of an open round.
    fn find_full_timestamp(&self, cell: &Cell) -> Option<Timestamp> {
        get_slots(cell)?.get_close_timestamp(self.definition.get_slot_count()?)
    }

    /// Call it after the cell of the key `name` has changed or was loaded.
    #[inline(always)]
    pub(crate) fn track_full_round(&mut self, name: &[u8], cell_index: u32) {
        if self.definition.seal_after.is_some() {
            self.queue_round_if_full(name, cell_index);
        }
    }

    #[inline(never)]
    fn queue_round_if_full(&mut self, name: &[u8], cell_index: u32) {
        let cell = &self.cells[cell_index];
        if cell.get_close_timestamp().is_none() && !is_round_incomplete(&self.definition, cell) && !self.is_final(cell)
        {
            let timestamp = self.find_full_timestamp(cell).unwrap_or(0);
            self.full_rounds.latest_timestamp = self.full_rounds.latest_timestamp.max(timestamp);
            self.full_rounds.name_bytes += name.len();
            self.full_rounds.names.push_back(name.into());
        }
    }
}

impl Store {
    /// Yields the keyspaces with `closes_at` or `seal_after` that are not retired.
    pub fn iter_timed_keyspaces(&self) -> impl Iterator<Item = &Definition> {
        let keyspaces = self.keyspaces.iter_resident().filter(|keyspace| keyspace.index != CATALOG_INDEX);
        (keyspaces.map(|keyspace| &keyspace.definition))
            .filter(|definition| definition.closes_at.is_some() || definition.seal_after.is_some())
            .filter(|definition| !definition.is_retired)
    }

    /// Returns the sequence numbers of the queued rounds of the keyspace with `schema_index`.
    pub fn get_full_round_range(&self, schema_index: u32) -> Range<u64> {
        let rounds = &self.keyspaces[Keyspaces::convert_schema_index(schema_index)].full_rounds;
        rounds.first_sequence..rounds.first_sequence + rounds.names.len() as u64
    }

    /// Returns the finality watermark of the keyspace with `schema_index`.
    pub fn get_keyspace_watermark(&self, schema_index: u32) -> Timestamp {
        self.keyspaces[Keyspaces::convert_schema_index(schema_index)].watermark
    }

    /// Returns the watermark of the keyspace with `schema_index`, if it may cover a queued round that `earlier_watermark` does not.
    pub fn find_full_round_watermark(&self, schema_index: u32, earlier_watermark: Timestamp) -> Option<Timestamp> {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(schema_index)];
        let FullRounds { names, latest_timestamp, .. } = &keyspace.full_rounds;
        (!names.is_empty() && keyspace.watermark.min(*latest_timestamp) > earlier_watermark)
            .then_some(keyspace.watermark)
    }

    fn is_round_unsealed(&self, keyspace: &Keyspace, name: &[u8]) -> bool {
        keyspace.definition.seal_state != SealState::Sealed
            && (keyspace.table.find_entry(self.keyspaces.hash_name(name)))
                .is_some_and(|(_, entry)| keyspace.read_entry(entry).get_close_timestamp().is_none())
    }

    /// Removes a bounded number of sealed rounds from the front of the queue of the keyspace with `schema_index`.
    pub fn dequeue_sealed_rounds(&mut self, schema_index: u32) {
        let index = Keyspaces::convert_schema_index(schema_index);
        let names = self.keyspaces[index].full_rounds.names.iter().take(STEP_ROUND_COUNT);
        let count = names.take_while(|name| !self.is_round_unsealed(&self.keyspaces[index], name)).count();
        let rounds = &mut self.keyspaces[index].full_rounds;
        rounds.name_bytes -= rounds.names.drain(..count).map(|name| name.len()).sum::<usize>();
        rounds.first_sequence += count as u64;
        if rounds.names.capacity() > STEP_ROUND_COUNT.max(4 * rounds.names.len()) {
            rounds.names.shrink_to(2 * rounds.names.len());
        }
    }

    /// Adds the `SEAL` of the first queued rounds below `end_sequence` to `packer`, as long as that has room.
    pub fn pack_round_seals(&self, schema_index: u32, end_sequence: u64, packer: &mut UpdatePacker) {
        self.pack_selected_seals(schema_index, 0..end_sequence, packer, |_, _| true);
    }

    /// Like `pack_round_seals`, for the rounds from `start_sequence` on that were full at `watermark`. Returns the next start.
    pub fn pack_old_round_seals(
        &self,
        schema_index: u32,
        start_sequence: u64,
        watermark: Timestamp,
        packer: &mut UpdatePacker,
    ) -> u64 {
        self.pack_selected_seals(schema_index, start_sequence..u64::MAX, packer, |keyspace, name| {
            let cell = keyspace.read_key(&keyspace.build_target(self.keyspaces.hash_name(name)));
            keyspace.find_full_timestamp(&cell).is_some_and(|timestamp| timestamp <= watermark)
        })
    }

    /// Returns the first sequence number that it has not visited.
    fn pack_selected_seals(
        &self,
        schema_index: u32,
        sequences: Range<u64>,
        packer: &mut UpdatePacker,
        is_selected: impl Fn(&Keyspace, &[u8]) -> bool,
    ) -> u64 {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(schema_index)];
        let queued = self.get_full_round_range(schema_index);
        let start = sequences.start.max(queued.start);
        let max_count = STEP_ROUND_COUNT.saturating_sub(packer.get_count() as usize) as u64;
        let end = sequences.end.min(queued.end).min(start + max_count);
        for sequence in start..end {
            let name = &keyspace.full_rounds.names[(sequence - queued.start) as usize];
            if self.is_round_unsealed(keyspace, name) && is_selected(keyspace, name) {
                let update = Update { key: &keyspace.format_key(name), path: Path::ROOT, operation: Operation::Seal };
                if packer.push(&update).is_err() {
                    return sequence;
                }
            }
        }
        end
    }
}
