//! Recently applied batches, kept for peers that missed them.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{RegionId, StreamId};

use crate::entry::Batch;
use crate::stream_map::StreamMap;

#[derive(Default)]
struct RegionBudget {
    /// The stream of each cached batch, oldest first.
    order: VecDeque<StreamId>,
    byte_count: usize,
}

/// Each region has its own budget, so that the last batches of a region that is cut off stay available.
#[derive(Default)]
pub(crate) struct BatchCache {
    streams: StreamMap<VecDeque<Batch>>,
    budgets: BTreeMap<RegionId, RegionBudget>,
}

impl BatchCache {
    /// `batch` follows every cached batch of its stream.
    pub fn insert_batch(&mut self, region: RegionId, batch: Batch, limit_bytes: usize) {
        let budget = self.budgets.entry(region).or_default();
        budget.byte_count += batch.get_size();
        budget.order.push_back(batch.stream);
        self.streams.entry(batch.stream).or_default().push_back(batch);
        while budget.byte_count > limit_bytes {
            let stream = budget.order.pop_front().expect("byte_count is the size of the ordered batches");
            let batches = self.streams.get_mut(&stream).expect("every ordered stream has a batch");
            budget.byte_count -= batches.pop_front().map_or(0, |evicted| evicted.get_size());
            if batches.is_empty() {
                self.streams.remove(&stream);
            }
        }
    }

    pub fn get_batch(&self, stream: StreamId, sequence: u64) -> Option<&Batch> {
        let batches = self.streams.get(&stream)?;
        batches.get(batches.binary_search_by_key(&sequence, |batch| batch.sequence).ok()?)
    }
}
