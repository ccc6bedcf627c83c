//! Keeps the conflict of a slot that has several rows.
//!
//! A round closes with the first value of its last slot, and then rejects a rival value. So the rows of a disputed slot
//! are sent after all other rows, as concurrent fills in one request.

use std::collections::{BTreeMap, HashSet};

use latchdb_command::{CommandError, Operation, Update};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::upload::RowBatch;

/// Identifies a slot by a hash. A collision only postpones two slots needlessly.
#[derive(Default)]
pub struct DisputedSlots {
    seen_slots: HashSet<u64>,
    postponed_rows: BTreeMap<u64, RowBatch>,
}

fn hash_slot(update: &Update<'_>) -> Option<u64> {
    match update.operation {
        Operation::Fill { index, .. } => Some(xxh3_64_with_seed(update.key, index.into())),
        _ => None,
    }
}

impl DisputedSlots {
    /// Call it for every update of the file, before `postpone_update`.
    pub fn record_update(&mut self, update: &Update<'_>) {
        if let Some(slot) = hash_slot(update).filter(|&slot| !self.seen_slots.insert(slot)) {
            self.postponed_rows.entry(slot).or_default();
        }
    }

    /// Keeps `update` if its slot is disputed, and returns whether it did.
    pub fn postpone_update(&mut self, line_number: u64, update: &Update<'_>) -> Result<bool, CommandError> {
        let Operation::Fill { index, value } = update.operation else { return Ok(false) };
        let concurrent_fill = Update { operation: Operation::ConcurrentFill { index, value }, ..*update };
        let rows = hash_slot(update).and_then(|slot| self.postponed_rows.get_mut(&slot));
        rows.map_or(Ok(false), |rows| rows.push_row(line_number, &concurrent_fill).map(|()| true))
    }

    /// Returns the rows of each disputed slot.
    pub fn into_batches(self) -> impl Iterator<Item = RowBatch> {
        self.postponed_rows.into_values()
    }
}
