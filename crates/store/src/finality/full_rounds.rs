//! The rounds of a keyspace with `seal_after` that are full and lack a `SEAL`, in the order in which this replica saw them so.
//!
//! Such a round is never evicted, so loading a checkpoint lists them all again.

use std::collections::VecDeque;
use std::ops::Range;

use latchdb_command::{Operation, Path, Update, UpdatePacker};
use latchdb_schema::{Keyspace as Definition, SealState};

use super::outcome::is_round_incomplete;
use crate::Store;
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
}

impl FullRounds {
    pub fn get_memory_bytes(&self) -> usize {
        self.name_bytes + self.names.len() * ROUND_BYTES
    }
}

impl Keyspace {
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
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(schema_index)];
        let due_count = end_sequence.saturating_sub(keyspace.full_rounds.first_sequence) as usize;
        let count = due_count.min(STEP_ROUND_COUNT.saturating_sub(packer.get_count() as usize));
        for name in keyspace.full_rounds.names.iter().take(count).filter(|name| self.is_round_unsealed(keyspace, name))
        {
            let update = Update { key: &keyspace.format_key(name), path: Path::ROOT, operation: Operation::Seal };
            if packer.push(&update).is_err() {
                break;
            }
        }
    }
}
