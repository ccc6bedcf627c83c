//! Keeps the batches of another region that this replica applies before entries that their origin had applied.
//!
//! Two replicas can each be ahead in a different stream of a region. Neither can then adopt a state delta of the other, and if
//! that region goes dark, only the batches reconcile them. The one with the lower watermark has applied its excess early. It
//! keeps those batches, so that the other can fetch them and then dominates. To bound them, they wait for the missing entries.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{RegionId, StreamId};
use latchdb_stream::{Batch, Scope, StreamState};

use crate::view::ClusterView;

#[derive(Default)]
struct RegionBatches {
    /// Each queue is sorted by sequence, and not empty.
    streams: BTreeMap<StreamId, VecDeque<Batch>>,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct EarlyBatches {
    regions: BTreeMap<RegionId, RegionBatches>,
    fetched_streams: Vec<StreamId>,
}

/// A cache size of 0 disables the retention too.
fn is_early(view: &ClusterView, region: RegionId, batch: &Batch) -> bool {
    region != view.region
        && view.settings.cache_bytes_per_region > 0
        && batch.get_bounds(Scope::Regional).watermark > view.table.get_watermark(Scope::Regional, region)
}

impl EarlyBatches {
    /// Whether `batch`, which is next in its stream, must wait for a stream that is being fetched. Without one, the missing
    /// entry may be a `Close` that only a later batch reveals. A dark region adds no batches, so its batches do not wait.
    pub fn must_wait(&self, view: &ClusterView, region: RegionId, batch: &Batch) -> bool {
        let max_bytes = view.settings.cache_bytes_per_region.max(view.settings.minority_backlog_bytes as usize);
        let precedes_batch = |&stream: &StreamId| {
            let timestamp = view.table.get_stream(stream).map_or(0, StreamState::get_timestamp);
            stream != batch.stream
                && view.membership.get_stream_region(stream) == region
                && timestamp < batch.get_bounds(Scope::Regional).watermark
        };
        self.regions.get(&region).is_some_and(|batches| batches.byte_count >= max_bytes)
            && is_early(view, region, batch)
            && view.is_region_reachable(region)
            && self.fetched_streams.iter().any(precedes_batch)
    }

    /// `streams` have a gap, and no batch that waits.
    pub fn set_fetched_streams(&mut self, streams: impl Iterator<Item = StreamId>) {
        self.fetched_streams.clear();
        self.fetched_streams.extend(streams);
    }

    /// Call it before `batch` is applied, or after the checkpoint that has it is installed.
    pub fn record_batch(&mut self, view: &ClusterView, region: RegionId, batch: &Batch) {
        if is_early(view, region, batch) {
            let batches = self.regions.entry(region).or_default();
            batches.byte_count += batch.get_size();
            batches.streams.entry(batch.stream).or_default().push_back(batch.clone());
        }
    }

    /// Drops the batches that the watermark of their region has passed.
    pub fn prune_batches(&mut self, view: &ClusterView) {
        for (&region, RegionBatches { streams, byte_count }) in &mut self.regions {
            let watermark = view.table.get_watermark(Scope::Regional, region);
            streams.retain(|_, queue| {
                while let Some(batch) = queue.pop_front_if(|first| first.timestamp <= watermark) {
                    *byte_count -= batch.get_size();
                }
                !queue.is_empty()
            });
        }
    }

    /// Returns the batches of each stream in order.
    pub fn list_batches(&self) -> impl Iterator<Item = &Batch> {
        self.regions.values().flat_map(|batches| batches.streams.values().flatten())
    }

    /// A corrupt copy counts as absent, since peers would reject it in every reply.
    pub fn get_batch(&self, stream: StreamId, sequence: u64) -> Option<&Batch> {
        let queue = self.regions.values().find_map(|batches| batches.streams.get(&stream))?;
        queue.get(queue.binary_search_by_key(&sequence, |batch| batch.sequence).ok()?).filter(|batch| batch.is_intact())
    }
}
