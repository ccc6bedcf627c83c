//! Samples single keys. Unlike a digest of the store, a sample can be verified at every later frontier.

use std::collections::BTreeSet;

use latchdb_lattice::{Counter, Splitter, Value};
use latchdb_schema::SealState;
use serde::{Deserialize, Serialize};

use super::scan::KeyHasher;
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, Keyspace};
use crate::table::Entry;

/// The number of buckets, of up to eight keys each, that are drawn for each kind of `SampleContent`.
const BUCKET_COUNT: usize = 32;
pub const MAX_KEY_SAMPLE_COUNT: usize = 2 * 8 * BUCKET_COUNT;
/// Bounds the work for one `SampleContent::FinalHash`.
const MAX_FINAL_VALUE_BYTES: usize = 8 << 10;
const PIECE_BYTES: usize = 2 << 10;
/// No further piece is sampled once this many bytes have been encoded.
const ENCODING_BUDGET_BYTES: usize = 16 << 10;
/// Bounds the bytes that are encoded to reach one piece.
const MAX_TRAVERSED_BYTES: usize = 1 << 20;

/// A statement about one key that holds at every replica that has applied what its sampler had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeySample {
    keyspace_index: u32,
    name: Vec<u8>,
    content: SampleContent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum SampleContent {
    FinalHash(u64),
    /// An encoded cell that is a lower bound of the key. Values only grow, so joining it changes nothing.
    Piece(Vec<u8>),
}

fn is_comparable(keyspace: &Keyspace) -> bool {
    keyspace.index != CATALOG_INDEX && !keyspace.is_retired() && !keyspace.is_moving
}

fn can_have_final_keys(keyspace: &Keyspace) -> bool {
    keyspace.definition.is_sealable || keyspace.definition.seal_state == SealState::Sealed
}

/// Returns the piece of `cell` that `random_bits` select, and the number of bytes that were encoded to reach it.
fn encode_random_piece(cell: &Cell, random_bits: u64) -> (Vec<u8>, usize) {
    let piece_count = cell.value.get_heap_size().min(MAX_TRAVERSED_BYTES) / PIECE_BYTES + 1;
    let (mut pieces, skipped_count) = match cell.value {
        Value::Set(_) | Value::Map(_) | Value::Tally(_) if piece_count * PIECE_BYTES > ENCODING_BUDGET_BYTES => {
            (Splitter::start_at_hash(cell.value.clone(), random_bits), 0)
        }
        _ => (Splitter::new(cell.value.clone()), random_bits as usize % piece_count),
    };
    let (mut payload, mut encoded_bytes) = (Vec::new(), 0);
    for _ in 0..=skipped_count {
        payload.clear();
        Cell::put_header(cell.get_close_timestamp(), &mut payload);
        pieces.write_next_piece(&mut payload, PIECE_BYTES);
        encoded_bytes += payload.len();
        if pieces.is_finished() {
            break;
        }
    }
    (payload, encoded_bytes)
}

impl Store {
    /// Returns the distinct entries of `BUCKET_COUNT` random buckets of the keyspaces that satisfy `is_included`.
    fn draw_entries(
        &self,
        is_included: fn(&Keyspace) -> bool,
        draw_bits: &mut impl FnMut() -> u64,
    ) -> Vec<(&Keyspace, Entry<'_>)> {
        let resident = self.keyspaces.iter_resident().filter(|keyspace| keyspace.table.get_key_count() > 0);
        let keyspaces = Vec::from_iter(resident.filter(|keyspace| is_comparable(keyspace) && is_included(keyspace)));
        let (mut entries, mut keys) = (Vec::new(), BTreeSet::new());
        for _ in 0..if keyspaces.is_empty() { 0 } else { BUCKET_COUNT } {
            let keyspace = keyspaces[draw_bits() as usize % keyspaces.len()];
            let bucket = keyspace.table.sample_entries(draw_bits() as u32);
            entries.extend(
                bucket.filter(|entry| keys.insert((keyspace.index, entry.name))).map(|entry| (keyspace, entry)),
            );
        }
        entries
    }

    /// Returns up to `MAX_KEY_SAMPLE_COUNT` samples of random keys in memory.
    pub fn sample_keys(&self, mut draw_bits: impl FnMut() -> u64) -> Vec<KeySample> {
        let (mut samples, mut encoded_bytes) = (Vec::new(), 0);
        let mut add_sample = |keyspace: &Keyspace, entry: Entry<'_>, content| {
            samples.push(KeySample { keyspace_index: keyspace.index, name: entry.name.to_vec(), content })
        };
        for (keyspace, entry) in self.draw_entries(can_have_final_keys, &mut draw_bits) {
            if let Some(hash) = self.find_final_hash(keyspace, entry) {
                add_sample(keyspace, entry, SampleContent::FinalHash(hash));
            }
        }
        for (keyspace, entry) in self.draw_entries(|_| true, &mut draw_bits) {
            let cell = keyspace.read_exact_entry(entry);
            if encoded_bytes < ENCODING_BUDGET_BYTES && !cell.is_bottom() {
                let (piece, byte_count) = encode_random_piece(&cell, draw_bits());
                encoded_bytes += byte_count;
                add_sample(keyspace, entry, SampleContent::Piece(piece));
            }
        }
        samples
    }

    /// Returns `None` unless the key of `entry` is final, small and in memory.
    fn find_final_hash(&self, keyspace: &Keyspace, entry: Entry<'_>) -> Option<u64> {
        let cell = keyspace.read_exact_entry(entry);
        let is_small = cell.value.get_heap_size() <= MAX_FINAL_VALUE_BYTES;
        (keyspace.get_residency(entry).is_complete() && keyspace.is_final(&cell) && is_small)
            .then(|| KeyHasher::new(self.get_schema(), keyspace).hash_cell(entry.name, &cell) as u64)
    }

    /// Returns whether `sample` holds, or `None` if memory does not show that. The store must have every update that
    /// the sampler had.
    pub fn verify_sample(&self, sample: &KeySample) -> Option<bool> {
        let is_selected = |keyspace: &&Keyspace| keyspace.index == sample.keyspace_index && is_comparable(keyspace);
        let keyspace = self.keyspaces.iter_resident().find(is_selected)?;
        let key = self.keyspaces.hash_name(&sample.name);
        let entry = keyspace.table.find_entry(key).map(|(_, entry)| entry);
        let piece = match &sample.content {
            SampleContent::FinalHash(hash) => return Some(self.find_final_hash(keyspace, entry?)? == *hash),
            SampleContent::Piece(piece) => piece,
        };
        let cell = entry.map(|entry| keyspace.read_exact_entry(entry)).unwrap_or_default();
        let mut joined = Cell::clone(&cell);
        let is_contained =
            joined.join_payload(piece, &keyspace.definition, Counter::ALL_COLUMNS).is_some_and(|is_changed| {
                // A hash ignores what may differ at one frontier: timestamps, and whether a final value is frozen.
                let hash_cell = |cell| KeyHasher::new(self.get_schema(), keyspace).hash_cell(&sample.name, cell);
                !is_changed || hash_cell(&cell) == hash_cell(&joined)
            });
        let is_complete =
            entry.map_or_else(|| !keyspace.cold.may_contain(key), |entry| keyspace.get_residency(entry).is_complete());
        (is_contained || is_complete).then_some(is_contained)
    }
}
