//! Keeps on disk the chunks that exceed the install queue and cannot be installed yet.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use latchdb_replication::Micros;
use latchdb_store::{SnapshotSection, Spool, SpoolRange, Store, Task};

use crate::installation::QueueKey;
use crate::timing::{REPAIR_PERIOD, ROUND_TRIP};

/// One write ends with the chunk that reaches this size.
pub(crate) const EXTENT_BYTES: usize = 1 << 20;
const MAX_WRITE_COUNT: usize = 4;

/// Chunks of one queue that are on disk.
struct Extent {
    range: SpoolRange,
    chunk_lengths: Vec<usize>,
}

struct Write {
    key: QueueKey,
    chunks: Vec<Bytes>,
    task: Task<SpoolRange>,
}

struct Read {
    key: QueueKey,
    extent: Extent,
    /// `None` between a failure and `retry_at`.
    task: Option<Task<Vec<u8>>>,
    retry_at: Micros,
    first_failed_at: Option<Micros>,
}

#[derive(Default)]
pub(crate) struct Overflow {
    spool: Spool,
    writes: Vec<Write>,
    /// No queue is empty.
    extents: BTreeMap<QueueKey, VecDeque<Extent>>,
    reads: Vec<Read>,
    has_write_failed: bool,
}

impl Overflow {
    pub fn has_write_failed(&self) -> bool {
        self.has_write_failed
    }

    pub fn can_write(&self) -> bool {
        !self.has_write_failed && self.writes.len() < MAX_WRITE_COUNT
    }

    /// Returns the size of the chunks that are being written.
    pub fn get_writing_bytes(&self) -> usize {
        self.writes.iter().flat_map(|write| &write.chunks).map(Bytes::len).sum()
    }

    pub fn get_reading_bytes(&self) -> usize {
        self.reads.iter().flat_map(|read| &read.extent.chunk_lengths).sum()
    }

    /// Returns the lowest section of all chunks, including those that are being written or read.
    pub fn find_lowest_section(&self) -> Option<SnapshotSection> {
        let keys = self.writes.iter().map(|write| write.key).chain(self.reads.iter().map(|read| read.key));
        keys.chain(self.extents.keys().next().copied()).map(|key| key.0).min()
    }

    pub fn begin_write(&mut self, store: &Store, key: QueueKey, chunks: Vec<Bytes>) {
        let task = store.write_spool(&mut self.spool, chunks.clone());
        self.writes.push(Write { key, chunks, task });
    }

    /// Starts to read the first extent of `section`, and returns whether there is one.
    pub fn begin_read(&mut self, store: &Store, section: SnapshotSection) -> bool {
        let Some((&key, extents)) = self.extents.iter_mut().find(|(key, _)| key.0 == section) else { return false };
        let extent = extents.pop_front().expect("no queue is empty");
        if extents.is_empty() {
            self.extents.remove(&key);
        }
        let task = Some(store.read_spool(extent.range.clone()));
        self.reads.push(Read { key, extent, task, retry_at: 0, first_failed_at: None });
        true
    }

    /// Returns the chunks that have been read, and those that could not be written.
    ///
    /// # Panics
    /// If a read has failed for `REPAIR_PERIOD`. Columns may be raised already, so the only way back is the checkpoint.
    pub fn poll_chunks(&mut self, store: &Store, now: Micros) -> Vec<(QueueKey, Vec<Bytes>)> {
        let mut returned = Vec::new();
        for Write { key, chunks, task } in self.writes.extract_if(.., |write| write.task.is_finished()) {
            match task.take_result().expect("the task is finished") {
                Ok(range) => {
                    let chunk_lengths = chunks.iter().map(Bytes::len).collect();
                    self.extents.entry(key).or_default().push_back(Extent { range, chunk_lengths });
                }
                Err(error) => {
                    if !std::mem::replace(&mut self.has_write_failed, true) {
                        tracing::warn!(%error, "cannot spool a state delta, and keeps its chunks in memory");
                    }
                    returned.push((key, chunks));
                }
            }
        }
        self.reads.retain_mut(|read| {
            match read.task.as_ref().and_then(Task::take_result) {
                Some(Ok(bytes)) => {
                    let mut bytes = Bytes::from(bytes);
                    let chunks = read.extent.chunk_lengths.iter().map(|&length| bytes.split_to(length));
                    returned.push((read.key, chunks.collect()));
                    return false;
                }
                Some(Err(error)) => {
                    let deadline = *read.first_failed_at.get_or_insert(now) + REPAIR_PERIOD;
                    assert!(now < deadline, "cannot read a spooled state delta: {error}");
                    (read.task, read.retry_at) = (None, now + ROUND_TRIP);
                }
                None if read.task.is_none() && now >= read.retry_at => {
                    read.task = Some(store.read_spool(read.extent.range.clone()));
                }
                None => {}
            }
            true
        });
        returned
    }

    pub fn release_file(self, store: &Store) {
        drop((self.writes, self.extents, self.reads));
        store.release_spool(self.spool);
    }
}
