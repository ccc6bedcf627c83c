//! Keeps the conflict of a slot that has several rows.
//!
//! A round closes with the first value of its last slot, and then rejects a rival value. So the rows of a disputed slot
//! are sent after all other rows, as concurrent fills in one request. Those of a slot that has too many for that are
//! sent before the other rows of their key, which keeps the round open meanwhile.

use std::collections::{BTreeMap, HashSet};

use latchdb_command::{CommandError, Operation, Update};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::upload::RowBatch;

/// The rows of a slot beyond either limit may need several requests.
const OVERSIZED_ROW_COUNT: usize = 32_768;
const OVERSIZED_ROW_BYTES: usize = 1 << 20;

#[derive(Default)]
struct SlotRows {
    /// The count and the size of the rows after the first.
    rival_count: usize,
    rival_bytes: usize,
    batches: Vec<RowBatch>,
    /// The keys and values in `batches` of an oversized slot. Without repetitions, its first request has the conflict.
    distinct_rows: HashSet<(Vec<u8>, Vec<u8>)>,
}

impl SlotRows {
    fn is_oversized(&self) -> bool {
        self.rival_count > OVERSIZED_ROW_COUNT || self.rival_bytes > OVERSIZED_ROW_BYTES
    }
}

/// Identifies a slot by a hash. A collision only postpones two slots needlessly.
#[derive(Default)]
pub struct DisputedSlots {
    seen_slots: HashSet<u64>,
    postponed_rows: BTreeMap<u64, SlotRows>,
    /// The keys with an oversized slot.
    postponed_keys: HashSet<Vec<u8>>,
}

fn hash_slot(key: &[u8], index: u32) -> u64 {
    xxh3_64_with_seed(key, index.into())
}

impl DisputedSlots {
    /// Call it for every update of the file, before `postpone_update`.
    pub fn record_update(&mut self, update: &Update<'_>) {
        let Operation::Fill { index, value } = update.operation else { return };
        let slot = hash_slot(update.key, index);
        if !self.seen_slots.insert(slot) {
            let rows = self.postponed_rows.entry(slot).or_default();
            rows.rival_count += 1;
            rows.rival_bytes += update.key.len() + value.len();
            if rows.is_oversized() {
                self.postponed_keys.insert(update.key.to_vec());
            }
        }
    }

    /// Keeps `update` if its slot is disputed or its key has an oversized slot, and returns whether it did.
    pub fn postpone_update(&mut self, line_number: u64, update: &Update<'_>) -> Result<bool, CommandError> {
        let Operation::Fill { index, value } = update.operation else { return Ok(false) };
        let concurrent_fill = Update { operation: Operation::ConcurrentFill { index, value }, ..*update };
        let slot = hash_slot(update.key, index);
        if !self.postponed_rows.contains_key(&slot) && !self.postponed_keys.contains(update.key) {
            return Ok(false);
        }
        let rows = self.postponed_rows.entry(slot).or_default();
        if rows.is_oversized() && !rows.distinct_rows.insert((update.key.to_vec(), value.to_vec())) {
            return Ok(true);
        }
        if rows.batches.last().is_none_or(|batch| rows.is_oversized() && batch.is_request_full()) {
            rows.batches.push(RowBatch::default());
        }
        rows.batches.last_mut().expect("the slot has a batch").push_row(line_number, &concurrent_fill).map(|()| true)
    }

    /// Returns the groups of rows that each need one request, in the order in which to send them.
    pub fn into_batches(self) -> impl Iterator<Item = RowBatch> {
        let (oversized, others): (Vec<_>, Vec<_>) = self.postponed_rows.into_values().partition(SlotRows::is_oversized);
        oversized.into_iter().chain(others).flat_map(|rows| rows.batches)
    }
}
