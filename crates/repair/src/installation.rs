//! Orders the downloaded chunks of a snapshot, and installs them on up to two threads.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use latchdb_command::{Frontier, RegionSet};
use latchdb_store::SnapshotSection::{self, Acknowledgements, BulkLattices, Counters};

use crate::host::Host;
use crate::message::ChunkGroup;
use crate::share::{CHUNKS_PER_TURN, GROUP_BYTES, get_buffer_length};

/// A section, and the keyspace of a chunk's first record.
type QueueKey = (SnapshotSection, Option<u32>);

/// The chunks that are not installed yet. No key enters it before the acknowledgements of its share.
#[derive(Default)]
pub(crate) struct InstallQueue {
    queues: BTreeMap<QueueKey, VecDeque<Bytes>>,
    /// What the queued chunks may contain, and session tokens do not cover yet.
    uncovered: Frontier,
    byte_count: usize,
}

impl InstallQueue {
    pub fn push_group(&mut self, group: ChunkGroup) {
        self.uncovered.join(&group.bounds.visible);
        for (keyspace_index, chunk) in group.chunks {
            self.byte_count += chunk.len();
            self.queues.entry((group.section, keyspace_index)).or_default().push_back(chunk);
        }
    }

    pub fn get_uncovered_positions(&self) -> &Frontier {
        &self.uncovered
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn is_full(&self, host: &impl Host) -> bool {
        self.byte_count >= get_buffer_length(host) * GROUP_BYTES
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn count_chunks(&self, section: SnapshotSection) -> usize {
        self.queues.iter().filter(|(key, _)| key.0 == section).map(|(_, chunks)| chunks.len()).sum()
    }

    /// Whether a chunk should be installed before the download is complete. Counters must wait for that, and will occupy
    /// one thread. As many bulk chunks are left for the other thread, which is busy with the network until then.
    pub fn has_early_chunk(&self) -> bool {
        self.queues.first_key_value().is_some_and(|(&(section, _), _)| {
            section < BulkLattices || self.count_chunks(BulkLattices) > self.count_chunks(Counters)
        })
    }

    fn take_chunks(&mut self, key: QueueKey, count: usize) -> Vec<Bytes> {
        let chunks = self.queues.entry(key).or_default();
        let taken = Vec::from_iter(chunks.drain(..count.min(chunks.len())));
        self.byte_count -= taken.iter().map(Bytes::len).sum::<usize>();
        if chunks.is_empty() {
            self.queues.remove(&key);
        }
        taken
    }

    /// Returns the queue for the second thread. The longest one would otherwise remain at the end, with no work for the
    /// other thread.
    fn select_parallel_queue(&self, host: &impl Host) -> Option<(SnapshotSection, u32)> {
        let keys = self.queues.iter().filter_map(|(&(section, index), chunks)| Some((chunks.len(), section, index?)));
        let parallel = keys.filter(|&(.., index)| host.get_store().can_install_in_parallel(index));
        let (_, section, keyspace_index) = parallel.max()?;
        (self.queues.len() > 1 && self.count_chunks(Acknowledgements) == 0).then_some((section, keyspace_index))
    }

    /// Installs the chunks of one turn, lowest section first. `adopted` is `None` until the download is complete.
    pub fn install_chunks(&mut self, host: &mut impl Host, adopted: Option<RegionSet>) {
        if !self.uncovered.is_empty() {
            host.cover_positions(&std::mem::take(&mut self.uncovered));
        }
        let second = adopted.and_then(|_| self.select_parallel_queue(host));
        let second_key = second.map(|(section, keyspace_index)| (section, Some(keyspace_index)));
        let Some(&first_key) = self.queues.keys().find(|&&key| Some(key) != second_key) else { return };
        let count = if host.is_busy() || host.get_store().is_near_install_ceiling() { 1 } else { CHUNKS_PER_TURN };
        let chunks =
            [Some(first_key), second_key].map(|key| key.map_or(Vec::new(), |key| self.take_chunks(key, count)));
        let slices = chunks.each_ref().map(|chunks| Vec::from_iter(chunks.iter().map(Bytes::as_ref)));
        let adopted = adopted.unwrap_or(RegionSet::EMPTY);
        let outcome = match second {
            Some((_, keyspace_index)) => host.install_in_parallel(&slices[0], keyspace_index, &slices[1], adopted),
            None => slices[0].iter().try_for_each(|chunk| host.install_chunk(chunk, adopted)),
        };
        // Some columns may be raised already, so the only way back from a malformed chunk is the checkpoint.
        outcome.expect("a state delta chunk is malformed");
    }
}
