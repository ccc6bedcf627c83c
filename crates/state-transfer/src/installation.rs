//! Orders the downloaded chunks of a snapshot, and installs them on two threads.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use bytes::Bytes;
use latchdb_command::{Frontier, RegionSet};
use latchdb_store::SnapshotSection::{self, Acknowledgements, BulkLattices, Counters};
use latchdb_store::{CATALOG_INDEX, ParallelInstall, unpack_chunk};

use crate::host::Host;
use crate::message::ChunkGroup;
use crate::overflow::{EXTENT_BYTES, Overflow};
use crate::snapshot_shard::{GROUP_BYTES, get_buffer_length};

/// A section, and the keyspace of a chunk's first record.
pub(crate) type QueueKey = (SnapshotSection, Option<u32>);

/// Spooled chunks are read this far ahead of their installation.
const READ_AHEAD_BYTES: usize = 4 * EXTENT_BYTES;
/// The nanoseconds of joins that each thread does in one turn, and the same while received batches wait.
const TURN_COST: usize = 2_500_000;
const BUSY_TURN_COST: usize = 800_000;
/// Bounds the memory that one turn adds to the store.
const MAX_CHUNKS_PER_TURN: usize = 16;

/// The chunks that are not installed yet. No key enters it before the acknowledgements of its snapshot shard.
#[derive(Default)]
pub(crate) struct InstallQueue {
    queues: BTreeMap<QueueKey, VecDeque<Bytes>>,
    /// What the queued chunks may contain, and session tokens do not cover yet.
    uncovered: Frontier,
    /// The size of the chunks in `queues`, indexed by section.
    section_bytes: [usize; Counters as usize + 1],
    /// Exists once the queue has been full.
    overflow: Option<Overflow>,
    /// Whether no bulk chunk is left for the worker thread. The scan for a serving replica is paced, so its engine has time.
    pub is_eager: bool,
}

impl InstallQueue {
    pub fn push_group(&mut self, group: ChunkGroup) {
        self.uncovered.join(&group.bounds.visible);
        for (keyspace_index, chunk) in group.chunks {
            self.push_chunk((group.section, keyspace_index), chunk);
        }
    }

    fn push_chunk(&mut self, key: QueueKey, chunk: Bytes) {
        self.section_bytes[key.0 as usize] += chunk.len();
        self.queues.entry(key).or_default().push_back(chunk);
    }

    pub fn get_uncovered_positions(&self) -> &Frontier {
        &self.uncovered
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.find_spooled_section().is_none()
    }

    pub fn is_full(&self, host: &impl Host) -> bool {
        self.get_byte_count() >= get_buffer_length(host) * GROUP_BYTES
    }

    /// Returns the size of the chunks in memory.
    pub fn get_byte_count(&self) -> usize {
        self.count_bytes_through(Counters) + self.overflow.as_ref().map_or(0, Overflow::get_writing_bytes)
    }

    fn count_bytes_through(&self, section: SnapshotSection) -> usize {
        self.section_bytes[..=section as usize].iter().sum()
    }

    /// Whether the chunks that cannot be installed must stay in memory, because the disk is full or fails.
    pub fn has_spool_failed(&self) -> bool {
        self.overflow.as_ref().is_some_and(Overflow::has_write_failed)
    }

    fn find_spooled_section(&self) -> Option<SnapshotSection> {
        self.overflow.as_ref()?.find_lowest_section()
    }

    /// Whether the next chunks to install are not in memory.
    pub fn is_waiting_for_disk(&self) -> bool {
        self.find_spooled_section().is_some_and(|section| self.count_bytes_through(section) == 0)
    }

    /// Moves chunks between memory and disk. `last_section` is the highest one that may be installed now.
    pub fn advance_overflow(&mut self, host: &impl Host, last_section: Option<SnapshotSection>) {
        let is_full = self.is_full(host);
        let Some(mut overflow) = self.overflow.take().or_else(|| is_full.then(Overflow::default)) else { return };
        for (key, chunks) in overflow.poll_chunks(host.get_store(), host.get_time()) {
            chunks.into_iter().for_each(|chunk| self.push_chunk(key, chunk));
        }
        while overflow.can_write()
            && self.count_bytes_through(Counters) > get_buffer_length(host) * GROUP_BYTES / 2
            && let Some((&key, chunks)) = self.queues.last_key_value().filter(|(key, _)| Some(key.0) > last_section)
        {
            let offsets = chunks.iter().scan(0, |end, chunk| Some(std::mem::replace(end, *end + chunk.len())));
            let chunk_count = offsets.take_while(|&offset| offset < EXTENT_BYTES).count();
            overflow.begin_write(host.get_store(), key, self.take_chunks(key, chunk_count));
        }
        while let Some(section) = overflow.find_lowest_section().filter(|&section| Some(section) <= last_section)
            && self.count_bytes_through(section) + overflow.get_reading_bytes() < READ_AHEAD_BYTES
            && overflow.begin_read(host.get_store(), section)
        {}
        // The worker thread installs the last section beside the first.
        while last_section == Some(Counters)
            && self.section_bytes[Counters as usize] + overflow.get_reading_bytes() < READ_AHEAD_BYTES / 2
            && overflow.begin_read(host.get_store(), Counters)
        {}
        self.overflow = Some(overflow);
    }

    pub fn release_overflow(&mut self, host: &impl Host) {
        self.overflow.take().into_iter().for_each(|overflow| overflow.release_file(host.get_store()));
    }

    fn count_chunks(&self, section: SnapshotSection) -> usize {
        self.queues.iter().filter(|(key, _)| key.0 == section).map(|(_, chunks)| chunks.len()).sum()
    }

    /// Whether a chunk should be installed before the download is complete. Counters must wait for that, and will occupy
    /// one thread. As many bulk chunks are left for the other thread, which is busy with the network until then.
    pub fn has_early_chunk(&self) -> bool {
        let spooled = self.find_spooled_section();
        match self.queues.keys().next().map(|key| key.0).into_iter().chain(spooled).min() {
            None | Some(Counters) => false,
            Some(BulkLattices) if !self.is_eager => {
                spooled.is_some() || self.count_chunks(BulkLattices) > self.count_chunks(Counters)
            }
            Some(_) => true,
        }
    }

    fn take_chunks(&mut self, key: QueueKey, count: usize) -> Vec<Bytes> {
        let chunks = self.queues.entry(key).or_default();
        let taken = Vec::from_iter(chunks.drain(..count.min(chunks.len())));
        self.section_bytes[key.0 as usize] -= taken.iter().map(Bytes::len).sum::<usize>();
        if chunks.is_empty() {
            self.queues.remove(&key);
        }
        taken
    }

    /// Returns the queue of the engine thread, which is in the lowest section. The catalog keyspace goes first, because the keys
    /// of a closed keyspace cannot be evicted before its close key is installed.
    fn select_engine_queue(&self) -> Option<QueueKey> {
        let queues = self.queues.iter().map(|(&key, chunks)| (chunks.len(), key));
        queues.max_by_key(|&(length, key)| (Reverse(key.0), key.1 == Some(CATALOG_INDEX), length)).map(|(_, key)| key)
    }

    /// Returns the queues of the engine thread and of the worker thread. Each takes the longest that it may, which would
    /// otherwise remain at the end, with no work for the other.
    fn select_queues(&self, host: &impl Host, last_section: SnapshotSection) -> [Option<QueueKey>; 2] {
        let (first, queues) =
            (self.select_engine_queue(), self.queues.iter().map(|(&key, chunks)| (chunks.len(), key)));
        let is_parallel = |&(_, key): &(usize, QueueKey)| {
            first.is_some_and(|first| first != key && first.0 != Acknowledgements)
                && key.0 <= last_section
                && key.1.is_some_and(|index| host.get_store().can_install_in_parallel(index))
        };
        [first, queues.filter(is_parallel).max().map(|(_, key)| key)]
    }

    /// Returns how many leading chunks of the queue `key` have about the cost `budget`. That is at least one, if it has any.
    fn count_turn_chunks(&self, host: &impl Host, key: QueueKey, budget: usize) -> usize {
        let are_keys_new = host.get_table().get_region_bytes().iter().all(|&byte_count| byte_count == 0);
        let mut total_cost = 0;
        let is_within_budget = |chunk: &&Bytes| {
            let cost = host.get_store().estimate_install_cost(key.1, chunk, are_keys_new);
            total_cost += cost;
            total_cost == cost || total_cost - cost / 2 < budget
        };
        self.queues.get(&key).into_iter().flatten().take(MAX_CHUNKS_PER_TURN).take_while(is_within_budget).count()
    }

    /// Installs the chunks of one turn. `adopted` is `None` until the download is complete.
    pub fn install_chunks(&mut self, host: &mut impl Host, adopted: Option<RegionSet>) {
        if self.is_waiting_for_disk() {
            return;
        }
        if !self.uncovered.is_empty() {
            host.cover_positions(&std::mem::take(&mut self.uncovered));
        }
        let budget = match host.get_store().is_near_install_ceiling() {
            true => 0,
            false if host.is_busy() => BUSY_TURN_COST,
            false => TURN_COST,
        };
        let keys = self.select_queues(host, if adopted.is_some() { Counters } else { BulkLattices });
        let [chunks, next_chunks] = [(); 2].map(|()| {
            keys.map(|key| {
                key.map_or(Vec::new(), |key| self.take_chunks(key, self.count_turn_chunks(host, key, budget)))
            })
        });
        let worker_index = keys[1].and_then(|key| key.1);
        let next_chunks =
            install_and_unpack(host, chunks, worker_index, adopted.unwrap_or(RegionSet::EMPTY), next_chunks);
        for (key, chunks) in keys.into_iter().flatten().zip(next_chunks) {
            for chunk in chunks.into_iter().rev() {
                self.section_bytes[key.0 as usize] += chunk.len();
                self.queues.entry(key).or_default().push_front(chunk);
            }
        }
    }
}

/// Installs the `chunks` of the engine thread and of the worker thread. Returns `next_chunks`, which the threads unpack
/// after their joins, so that both finish together.
fn install_and_unpack(
    host: &mut impl Host,
    chunks: [Vec<Bytes>; 2],
    worker_keyspace_index: Option<u32>,
    adopted: RegionSet,
    mut next_chunks: [Vec<Bytes>; 2],
) -> [Vec<Bytes>; 2] {
    let [own_chunks, worker_chunks] = chunks.each_ref().map(|chunks| Vec::from_iter(chunks.iter().map(Bytes::as_ref)));
    let remaining = Mutex::new(next_chunks.iter_mut().flatten());
    let run_shared_work = &|| {
        for chunk in std::iter::from_fn(|| remaining.lock().unwrap().next()) {
            if let Ok(Cow::Owned(unpacked)) = unpack_chunk(chunk) {
                *chunk = unpacked.into();
            }
        }
    };
    let worker_share = worker_keyspace_index.map(|index| (index, &worker_chunks[..]));
    let outcome =
        host.install_in_parallel(&ParallelInstall { chunks: &own_chunks, worker_share, run_shared_work }, adopted);
    // Some columns may be raised already, so the only way back from a malformed chunk is the checkpoint.
    outcome.expect("a state delta chunk is malformed");
    next_chunks
}

#[cfg(test)]
mod tests {
    use latchdb_store::SnapshotSection::UrgentLattices;

    use super::*;

    #[test]
    fn catalog_keyspace_is_installed_after_acknowledgements_and_before_longer_queues() {
        let expected = [
            (Acknowledgements, None),
            (UrgentLattices, Some(CATALOG_INDEX)),
            (UrgentLattices, Some(1)),
            (UrgentLattices, Some(2)),
        ];
        let mut queue = InstallQueue::default();
        for (key, chunk_count) in expected.into_iter().zip([1, 1, 3, 2]) {
            (0..chunk_count).for_each(|_| queue.push_chunk(key, Bytes::new()));
        }
        let take_queue = || queue.select_engine_queue().inspect(|&key| drop(queue.take_chunks(key, usize::MAX)));
        assert_eq!(Vec::from_iter(std::iter::from_fn(take_queue)), expected);
    }
}
