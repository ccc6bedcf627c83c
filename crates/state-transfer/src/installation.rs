//! Orders the downloaded chunks of a snapshot, and installs them on up to two threads.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use latchdb_command::{Frontier, RegionSet};
use latchdb_store::SnapshotSection::{self, Acknowledgements, BulkLattices, Counters};

use crate::host::Host;
use crate::message::ChunkGroup;
use crate::overflow::{EXTENT_BYTES, Overflow};
use crate::snapshot_shard::{CHUNKS_PER_TURN, GROUP_BYTES, get_buffer_length};

/// A section, and the keyspace of a chunk's first record.
pub(crate) type QueueKey = (SnapshotSection, Option<u32>);

/// Spooled chunks are read this far ahead of their installation.
const READ_AHEAD_BYTES: usize = 4 * EXTENT_BYTES;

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
            Some(BulkLattices) => spooled.is_some() || self.count_chunks(BulkLattices) > self.count_chunks(Counters),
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
        if self.is_waiting_for_disk() {
            return;
        }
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
