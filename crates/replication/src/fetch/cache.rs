//! Recently applied batches, kept for peers that missed them.
//!
//! Every applied batch passes through here and few are read, so insertion and eviction touch only consecutive memory.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{RegionId, StreamId};
use latchdb_stream::{Batch, StreamMap};

/// The queue of a region grows by chunks of this many batches, so that it is never copied whole.
const CHUNK_LENGTH: u64 = 256;
/// A lookup follows at most this many links.
const ANCHOR_INTERVAL: u64 = 16;

/// The number of batches that a region had cached before some batch.
type Position = u64;

struct CachedBatch {
    batch: Batch,
    /// The position of the previous batch of its stream, which may be evicted.
    previous: Option<Position>,
}

#[derive(Default)]
struct RegionQueue {
    /// Oldest first. Each chunk but the first starts at a multiple of `CHUNK_LENGTH`.
    chunks: VecDeque<VecDeque<CachedBatch>>,
    start: Position,
    end: Position,
    byte_count: usize,
}

impl RegionQueue {
    fn push_batch(&mut self, cached: CachedBatch) -> Position {
        if self.end.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push_back(VecDeque::with_capacity(CHUNK_LENGTH as usize));
        }
        self.byte_count += cached.batch.get_size();
        self.chunks.back_mut().expect("a chunk is removed only after its last position").push_back(cached);
        self.end += 1;
        self.end - 1
    }

    fn pop_batch(&mut self) -> Option<(Position, Batch)> {
        let CachedBatch { batch, .. } = self.chunks.front_mut()?.pop_front()?;
        self.byte_count -= batch.get_size();
        self.start += 1;
        if self.start.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.pop_front();
        }
        Some((self.start - 1, batch))
    }

    fn get_batch(&self, position: Position) -> Option<&CachedBatch> {
        let offset = position.checked_sub(self.start)?.min(position % CHUNK_LENGTH);
        self.chunks.get((position / CHUNK_LENGTH - self.start / CHUNK_LENGTH) as usize)?.get(offset as usize)
    }
}

struct StreamIndex {
    region: RegionId,
    newest: Option<Position>,
    inserted_count: u64,
    /// The sequence and the position of every `ANCHOR_INTERVAL`th batch. The first ones may be evicted.
    anchors: VecDeque<(u64, Position)>,
}

/// Each region has its own budget, so that the last batches of a region that is cut off stay available.
#[derive(Default)]
pub(crate) struct BatchCache {
    /// The streams that have a cached batch.
    streams: StreamMap<StreamIndex>,
    queues: BTreeMap<RegionId, RegionQueue>,
}

impl BatchCache {
    /// `batch` follows every cached batch of its stream. `should_evict` gets the oldest batch of `region`, and the size of all.
    pub fn insert_batch(&mut self, region: RegionId, batch: Batch, should_evict: impl Fn(&Batch, usize) -> bool) {
        let queue = self.queues.entry(region).or_default();
        let create_index = || StreamIndex { region, newest: None, inserted_count: 0, anchors: VecDeque::new() };
        let (index, sequence) = (self.streams.entry(batch.stream).or_insert_with(create_index), batch.sequence);
        let position = queue.push_batch(CachedBatch { batch, previous: index.newest });
        index.newest = Some(position);
        index.inserted_count += 1;
        if index.inserted_count.is_multiple_of(ANCHOR_INTERVAL) {
            while index.anchors.pop_front_if(|anchor| anchor.1 < queue.start).is_some() {}
            index.anchors.push_back((sequence, position));
        }
        while queue.get_batch(queue.start).is_some_and(|oldest| should_evict(&oldest.batch, queue.byte_count))
            && let Some((position, evicted)) = queue.pop_batch()
        {
            if self.streams[&evicted.stream].newest == Some(position) {
                self.streams.remove(&evicted.stream);
            }
        }
    }

    /// Returns the newest batches of each region that satisfy `is_included`, in the order of their insertion.
    /// `is_included` also gets the total size of the batch and the newer ones of its region.
    pub fn list_newest_batches(&self, is_included: impl Fn(RegionId, &Batch, usize) -> bool) -> Vec<&Batch> {
        let mut batches = Vec::new();
        for (&region, queue) in &self.queues {
            let mut byte_count = 0;
            batches.extend(queue.chunks.iter().flatten().rev().map(|cached| &cached.batch).take_while(|batch| {
                byte_count += batch.get_size();
                is_included(region, batch, byte_count)
            }));
        }
        batches.reverse();
        batches
    }

    /// Returns the batches of `stream` up to `last_sequence`, newest first.
    pub fn list_batches_backward(&self, stream: StreamId, last_sequence: u64) -> impl Iterator<Item = &Batch> {
        let index = self.streams.get(&stream);
        let get_cached = move |position: Option<Position>| self.queues[&index?.region].get_batch(position?);
        let start = index.and_then(|index| {
            let anchor = index.anchors.get(index.anchors.partition_point(|anchor| anchor.0 < last_sequence));
            anchor.map(|anchor| anchor.1).or(index.newest)
        });
        let chain = std::iter::successors(get_cached(start), move |cached| get_cached(cached.previous));
        chain.map(|cached| &cached.batch).skip_while(move |batch| batch.sequence > last_sequence)
    }

    /// A corrupt copy counts as absent, since peers would reject it in every reply.
    pub fn get_batch(&self, stream: StreamId, sequence: u64) -> Option<&Batch> {
        self.list_batches_backward(stream, sequence)
            .next()
            .filter(|batch| batch.sequence == sequence && batch.is_intact())
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::ReplicaId;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn build_batch(stream: StreamId, sequence: u64) -> Batch {
        let payload = Default::default();
        Batch {
            stream,
            sequence,
            timestamp: 0,
            watermark_lags: [0; 2],
            has_sealable_update: false,
            checksum: None,
            control: None,
            payload,
        }
    }

    #[test]
    fn finds_exactly_the_newest_batches_that_fit() {
        let streams = [0, 1, 2].map(|origin| StreamId::new(ReplicaId(origin), 1));
        for capacity in [0, 1, 40, CHUNK_LENGTH as usize, 600] {
            let (mut cache, mut random) = (BatchCache::default(), ChaCha8Rng::seed_from_u64(0));
            let (mut inserted, mut sequences) = (Vec::new(), [0; 3]);
            for step in 0..1_500 {
                // The last stream is rare, and a state delta skips sequences.
                let index = if random.random_ratio(1, 100) { 2 } else { random.random_range(0..2) };
                sequences[index] += if random.random_ratio(1, 20) { 3 } else { 1 };
                let batch = build_batch(streams[index], sequences[index]);
                cache
                    .insert_batch(RegionId(0), batch.clone(), |_, byte_count| byte_count > capacity * batch.get_size());
                inserted.push(batch);
                if step % 37 == 0 {
                    let list_cached = |(stream, last): (StreamId, u64)| {
                        Vec::from_iter((0..last + 2).filter_map(|sequence| cache.get_batch(stream, sequence).cloned()))
                    };
                    let mut expected = inserted[inserted.len().saturating_sub(capacity)..].to_vec();
                    expected.sort_by_key(|batch| batch.stream);
                    assert_eq!(Vec::from_iter(streams.into_iter().zip(sequences).flat_map(list_cached)), expected);
                    assert!(cache.streams.len() <= capacity);
                }
            }
        }
    }
}
