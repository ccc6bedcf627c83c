//! Divides a batch of updates among the shards, and merges their outcomes.

use std::sync::Arc;

use latchdb_command::{PackedUpdates, ShardedToken, UpdatePacker};

use super::batch::{DotSource, repack_update};
use super::submission::find_or_append;
use crate::shards::ShardTable;
use crate::{BatchOutcome, UpdateBatch, UpdateFailure};

/// Returns one batch for each shard, and the shard of each update. The updates of a key keep their order.
pub(super) fn divide_batch(mut batch: UpdateBatch, table: &ShardTable) -> (Vec<UpdateBatch>, Vec<usize>) {
    let empty_part = UpdateBatch { writers: batch.writers, ..Default::default() };
    let mut parts = vec![empty_part; table.get_shard_count()];
    for (shard_index, part) in parts.iter_mut().enumerate() {
        // `run_submission` takes a token of any other shard for one of another cluster.
        let is_of_other_shard =
            |cluster_id| matches!(table.find_token_shard(cluster_id), Ok(Some(index)) if index != shard_index);
        let tokens = batch.required_token.get_parts().iter();
        part.required_token = tokens.filter(|token| !is_of_other_shard(token.cluster_id)).cloned().collect();
    }
    let mut shard_indexes = Vec::with_capacity(batch.histories.len());
    for (update, history) in batch.packer.finish().iter().zip(batch.histories) {
        let shard_index = table.find_shard(update.key);
        repack_update(&mut parts[shard_index].packer, &update);
        parts[shard_index].histories.push(history);
        shard_indexes.push(shard_index);
    }
    (parts, shard_indexes)
}

/// Reverses `divide_batch` for the outcomes of its batches.
pub(super) fn merge_outcomes(mut parts: Vec<BatchOutcome>, shard_indexes: &[usize]) -> BatchOutcome {
    let join_tokens = |get_token: fn(&BatchOutcome) -> &ShardedToken| {
        parts.iter().flat_map(|part| get_token(part).get_parts()).cloned().collect()
    };
    let mut merged = BatchOutcome {
        updates: PackedUpdates::default(),
        histories: Vec::with_capacity(shard_indexes.len()),
        writers: Vec::new(),
        failures: Vec::new(),
        token: join_tokens(|part| &part.token),
        item_tokens: Vec::new(),
        required_token: join_tokens(|part| &part.required_token),
    };
    let mut readers =
        Vec::from_iter(parts.iter_mut().map(|BatchOutcome { updates, histories, writers, failures, .. }| {
            ((0u32..).zip(updates.iter().zip(&*histories)), failures.drain(..).peekable(), &*writers)
        }));
    let mut packer = UpdatePacker::default();
    for (index, &shard_index) in (0..).zip(shard_indexes) {
        let (items, failures, writers) = &mut readers[shard_index];
        let (part_index, (update, &history)) = items.next().expect("an outcome has every update of its batch");
        repack_update(&mut packer, &update);
        if let DotSource::Writer(writer_index) = &mut merged.histories.push_mut(history).dot_source {
            let writer = &writers[usize::from(*writer_index)];
            *writer_index =
                find_or_append(&mut merged.writers, |known| Arc::ptr_eq(known, writer), || writer.clone()) as u16;
        }
        let failure = failures.next_if(|failure| failure.index == part_index);
        merged.failures.extend(failure.map(|failure| UpdateFailure { index, ..failure }));
    }
    merged.updates = packer.finish();
    merged
}
