//! Reads the blocks of rank indexes for queries, and keeps each for a moment.
//!
//! A key whose queries need more blocks than the cache holds is loaded whole instead, so every request makes progress.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;

use latchdb_command::Timestamp;
use latchdb_disk::ColdLookup;
use latchdb_schema::SealState;

use super::rank_index::{DIRECTORY_ID, RankBlockId, RankDirectory, build_block_key};
use super::{ColdLane, Task};
use crate::Store;
use crate::keyspace::{Keyspace, Residency, Summary, Target};
use crate::query::watch::WatchId;

/// A block leaves the cache once no query has used it for this long.
const RETENTION: Timestamp = 2_000_000;
/// The cache holds this fraction of the install ceiling, or the largest page of a reply if that is more.
const CACHE_DIVISOR: u64 = 32;
const MIN_CACHE_BYTES: u64 = 8 << 20;
/// What a block counts for until it is read, and besides its payload afterwards.
const PENDING_BLOCK_BYTES: u64 = 2 << 10;
const BLOCK_OVERHEAD_BYTES: u64 = 128;
/// The cost of finishing one read, in units of `STEP_BUDGET`.
const READ_COST: usize = 100;

/// The keyspace index and the name of an auxiliary record.
type BlockKey = (u32, Vec<u8>);
type Payload = Arc<[u8]>;

struct Block {
    /// `Ready(None)` if the record is absent or damaged.
    payload: Poll<Option<Payload>>,
    /// The finality watermark of the keyspace when the read began, or `None` if the keyspace was sealed.
    watermark: Option<Timestamp>,
    used_at: Timestamp,
}

impl Block {
    fn get_memory_bytes(&self) -> u64 {
        match &self.payload {
            Poll::Pending => PENDING_BLOCK_BYTES,
            Poll::Ready(payload) => BLOCK_OVERHEAD_BYTES + payload.as_ref().map_or(0, |payload| payload.len() as u64),
        }
    }
}

#[derive(Default)]
struct Cache {
    blocks: BTreeMap<BlockKey, Block>,
    memory_bytes: u64,
    /// In the order of their start.
    reads: VecDeque<(BlockKey, WatchId, Task<Option<Payload>>)>,
    next_expiry_at: Timestamp,
}

#[derive(Default)]
pub struct RankReads(RefCell<Cache>);

impl Keyspace {
    /// Whether memory adds nothing to the record of `target`, if it has one.
    fn is_key_on_disk(&self, target: &Target<'_>) -> bool {
        let is_unchanged = match self.find_entry(target) {
            Some((_, entry)) => matches!(self.get_residency(entry), Residency::Stub(Summary::Closed { .. })),
            None => true,
        };
        is_unchanged && !self.lacks_keys && self.cold.deferred_increments.find_increments(target.key.name).is_none()
    }
}

impl Store {
    /// Returns the directory of the rank index of `target`, or `Ready(None)` unless that key is final, indexed and on disk.
    /// After `Pending`, the watch of the key is triggered.
    pub(crate) fn poll_rank_directory(&self, target: &Target<'_>) -> Poll<Option<RankDirectory>> {
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        if !keyspace.cold.has_files() || !keyspace.is_key_on_disk(target) {
            return Poll::Ready(None);
        }
        let hash = build_block_key(keyspace.cold.name_seed, target.key.name, DIRECTORY_ID).hash;
        if !keyspace.cold.files.iter().any(|file| file.may_contain(hash)) {
            return Poll::Ready(None);
        }
        self.poll_block(target, DIRECTORY_ID).map(|block| {
            let (payload, watermark) = block?;
            // A key that was final and on disk when the read began has had its last value since.
            RankDirectory::decode(&payload)
                .filter(|directory| watermark.is_none_or(|watermark| directory.cell.is_final(watermark)))
        })
    }

    /// Call it after `poll_rank_directory` has returned a directory. After `Ready(None)`, the key has to be loaded.
    pub(crate) fn poll_rank_block(&self, target: &Target<'_>, id: RankBlockId) -> Poll<Option<Payload>> {
        self.poll_block(target, id).map(|block| block.map(|(payload, _)| payload))
    }

    fn poll_block(&self, target: &Target<'_>, id: RankBlockId) -> Poll<Option<(Payload, Option<Timestamp>)>> {
        let (keyspace, cache) =
            (&self.keyspaces[target.keyspace_index as usize], &mut *self.cold.rank_reads.0.borrow_mut());
        let record_key = build_block_key(keyspace.cold.name_seed, target.key.name, id);
        let block_key = (keyspace.index, record_key.name.clone());
        if let Some(block) = cache.blocks.get_mut(&block_key) {
            block.used_at = self.wall_clock;
            return block.payload.clone().map(|payload| Some((payload?, block.watermark)));
        }
        if cache.memory_bytes >= MIN_CACHE_BYTES.max(self.cold.pacing.get_max_install_bytes() / CACHE_DIVISOR) {
            return Poll::Ready(None);
        }
        let files = keyspace.cold.files.clone();
        let read_block = move || Ok(record_key.find_payload(&mut ColdLookup::new(&files))?.map(Arc::from));
        let watch = WatchId::new(keyspace.get_table_id(), target.key.hash);
        cache.reads.push_back((block_key.clone(), watch, self.cold.jobs.spawn_job(ColdLane::Read, read_block)));
        let watermark = (keyspace.definition.seal_state != SealState::Sealed).then_some(keyspace.watermark);
        cache.blocks.insert(block_key, Block { payload: Poll::Pending, watermark, used_at: self.wall_clock });
        cache.memory_bytes += PENDING_BLOCK_BYTES;
        Poll::Pending
    }

    /// Moves the result of one finished read into the cache.
    pub(super) fn finish_rank_read(&mut self) -> Option<usize> {
        let (cache, now) = (self.cold.rank_reads.0.get_mut(), self.wall_clock);
        if now >= cache.next_expiry_at {
            cache.next_expiry_at = now.saturating_add(RETENTION / 4);
            cache.blocks.retain(|_, block| block.payload.is_pending() || now.abs_diff(block.used_at) < RETENTION);
            cache.memory_bytes = cache.blocks.values().map(Block::get_memory_bytes).sum();
        }
        let position = cache.reads.iter().position(|(.., task)| task.is_finished())?;
        let (key, watch, task) = cache.reads.remove(position)?;
        let block = cache.blocks.get_mut(&key).expect("a pending block does not expire");
        (block.payload, block.used_at) = (Poll::Ready(task.take_result()?.ok().flatten()), now);
        cache.memory_bytes = cache.memory_bytes + block.get_memory_bytes() - PENDING_BLOCK_BYTES;
        self.observers.watches.trigger_watch(watch);
        Some(READ_COST)
    }
}
