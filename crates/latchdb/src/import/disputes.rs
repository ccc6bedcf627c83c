//! Keeps the conflict of a slot that has several rows.
//!
//! A round closes once no slot is empty, and then rejects a rival value. The cluster may already have any of its slots, so
//! every row can be the closing one. All rows of a round with a disputed slot are therefore concurrent fills in one request.
//! If they exceed a request, the slots with the most distinct values go first, so the round never closes without a conflict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use latchdb_command::{CommandError, Operation, Path, Update};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::upload::RowBatch;

struct PostponedFill {
    line_number: u64,
    path: Vec<Vec<u8>>,
    index: u32,
    value: Vec<u8>,
}

/// Identifies slots and keys by hashes. A collision only postpones a round needlessly.
#[derive(Default)]
pub struct DisputedSlots {
    seen_slots: HashSet<u64>,
    disputed_keys: HashSet<u64>,
    postponed_fills: BTreeMap<Vec<u8>, Vec<PostponedFill>>,
}

impl DisputedSlots {
    /// Call it for every update of the file, before `postpone_update`.
    pub fn record_update(&mut self, update: &Update<'_>) {
        if let Operation::Fill { index, .. } = update.operation
            && !self.seen_slots.insert(xxh3_64_with_seed(update.key, index.into()))
        {
            self.disputed_keys.insert(xxh3_64(update.key));
        }
    }

    /// Keeps `update` if it fills a slot of a key that has a disputed slot, and returns whether it did.
    pub fn postpone_update(&mut self, line_number: u64, update: &Update<'_>) -> bool {
        let Operation::Fill { index, value } = update.operation else { return false };
        let is_disputed = self.disputed_keys.contains(&xxh3_64(update.key));
        if is_disputed {
            let path = update.path.iter().map(<[u8]>::to_vec).collect();
            let fill = PostponedFill { line_number, path, index, value: value.to_vec() };
            self.postponed_fills.entry(update.key.to_vec()).or_default().push(fill);
        }
        is_disputed
    }

    /// Calls `visit` with each group of rows that needs one request, in the order in which to send them.
    pub fn visit_batches(self, mut visit: impl FnMut(RowBatch) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let mut batches = self.postponed_fills.into_iter().map(|(key, fills)| split_round(&key, fills));
        batches.try_for_each(|batches| batches?.into_iter().try_for_each(&mut visit))
    }
}

fn split_round(key: &[u8], mut fills: Vec<PostponedFill>) -> Result<Vec<RowBatch>, CommandError> {
    let batches = pack_fills(key, &fills)?;
    if batches.len() == 1 {
        return Ok(batches);
    }
    // Without repetitions, the first request of a slot has its conflict.
    fills.sort_by(|left, right| (&left.path, left.index, &left.value).cmp(&(&right.path, right.index, &right.value)));
    let has_same_slot =
        |left: &PostponedFill, right: &PostponedFill| left.path == right.path && left.index == right.index;
    fills.dedup_by(|left, right| has_same_slot(left, right) && left.value == right.value);
    let slots = fills.chunk_by(has_same_slot).map(|rows| Ok((pack_fills(key, rows)?, rows.len())));
    let mut slots = slots.collect::<Result<Vec<_>, CommandError>>()?;
    // A slot that needs several requests needs an open round between them.
    slots.sort_by_key(|(batches, row_count)| Reverse((batches.len(), *row_count)));
    Ok(slots.into_iter().flat_map(|(batches, _)| batches).collect())
}

/// Returns as few batches as possible.
fn pack_fills(key: &[u8], fills: &[PostponedFill]) -> Result<Vec<RowBatch>, CommandError> {
    let mut batches = Vec::new();
    for PostponedFill { line_number, path, index, value } in fills {
        if batches.last().is_none_or(RowBatch::is_request_full) {
            batches.push(RowBatch::default());
        }
        let (operation, mut path_buffer) = (Operation::ConcurrentFill { index: *index, value }, Vec::new());
        let update = Update { key, path: Path::pack(path, &mut path_buffer), operation };
        batches.last_mut().expect("a batch has been added").push_row(*line_number, &update)?;
    }
    Ok(batches)
}
