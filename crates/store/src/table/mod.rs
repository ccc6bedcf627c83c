//! The key table: a map from names to short byte values, each stamped with the epoch of its last change.
//!
//! A lookup touches one index bucket and one arena entry. Callers hide both cache misses by running the stages of
//! `lookup`, each over a whole group of keys.

mod allocator;
mod arena;
mod block;
mod hasher;
mod index;
mod index_allocator;
mod lookup;
mod prefetch;
pub(crate) mod short_slice;
mod slab;
mod sparse_array;
pub(crate) mod table_id;

use std::ops::Range;

use arena::{Arena, FREE_EPOCH, OpenWord};
pub use arena::{Entry, OpenValue};
pub use hasher::{HashedName, NameHasher, compute_public_hash};
use index::Index;
pub use index_allocator::IndexAllocator;
pub use lookup::{Candidate, Target, find_candidates, find_ordered_candidates};
pub use prefetch::{CACHE_LINE_BYTES, PrefetchQueue, prefetch_address};
pub use slab::Slab;
pub use sparse_array::SparseArray;

use crate::Epoch;
use crate::table::short_slice::is_same_slice;

/// The position of an entry. Scans visit entries in this order. It changes when a value outgrows its capacity, and
/// in a compaction. That of a removed entry is reused.
pub type EntryId = u32;

/// The costs of moving an entry and of shrinking the index, in units of `STEP_BUDGET`.
const MOVE_COST: usize = 60;
const SHRINK_COST: usize = 60_000;

#[derive(Default)]
pub struct KeyTable {
    index: Index,
    arena: Arena,
    key_count: u64,
    /// The greatest value that `key_count` has had since the last compaction began.
    peak_key_count: u64,
    is_compacting: bool,
}

impl KeyTable {
    pub fn get_key_count(&self) -> u64 {
        self.key_count
    }

    /// Returns the index bucket that a lookup of `key` reads first, for the caller to prefetch.
    #[inline(always)]
    pub fn get_bucket_address(&self, key: HashedName<'_>) -> *const u8 {
        self.index.begin_probe(key.tag).get_address()
    }

    /// Opens the candidate of `target` if it is the entry of its key. Every value in the table must have at least 8
    /// bytes.
    #[inline(always)]
    pub fn open_word(&mut self, target: &Target<'_>) -> Option<(EntryId, OpenWord<'_>)> {
        let id = target.candidate.get_id()?;
        Some((id, self.arena.open_word(id, target.key.name)?))
    }

    /// Completes a staged lookup. The table may have changed since `find_candidates` set `candidate`.
    #[inline(always)]
    pub fn confirm_entry(&self, key: HashedName<'_>, candidate: Candidate) -> Option<(EntryId, Entry<'_>)> {
        if let Some(id) = candidate.get_id() {
            let entry = self.arena.get_entry(id);
            if is_same_slice(entry.name, key.name) && entry.epoch != FREE_EPOCH {
                return Some((id, entry));
            }
        }
        self.find_entry(key)
    }

    #[inline(always)]
    pub fn find_entry(&self, key: HashedName<'_>) -> Option<(EntryId, Entry<'_>)> {
        let id = self.index.find_entry(key.tag, |id| is_same_slice(self.arena.get_entry(id).name, key.name))?;
        Some((id, self.arena.get_entry(id)))
    }

    #[inline(always)]
    pub fn get_entry(&self, id: EntryId) -> Entry<'_> {
        self.arena.get_entry(id)
    }

    /// Adds `key`, which must be absent, and returns its entry and its zeroed value of at least `capacity` bytes.
    #[inline(always)]
    pub fn insert_entry(&mut self, key: HashedName<'_>, capacity: usize, epoch: Epoch) -> (EntryId, OpenValue<'_>) {
        let (id, value) = self.arena.allocate_entry(key.name, capacity, epoch);
        self.index.insert_entry(key.tag, id);
        self.key_count += 1;
        self.peak_key_count = self.peak_key_count.max(self.key_count);
        (id, value)
    }

    /// Stamps an entry with `epoch`, and returns its value for modification.
    #[inline(always)]
    pub fn stamp_entry(&mut self, id: EntryId, epoch: Epoch) -> OpenValue<'_> {
        self.arena.stamp_entry(id, epoch)
    }

    /// Replaces entry `id` of `key` with a copy whose value is padded to at least `capacity` bytes.
    #[cold]
    pub fn relocate_entry(&mut self, key: HashedName<'_>, id: EntryId, capacity: usize, epoch: Epoch) -> EntryId {
        let value = self.arena.get_entry(id).value.to_vec();
        let (new_id, mut new_value) = self.arena.allocate_entry(key.name, capacity, epoch);
        new_value[..value.len()].copy_from_slice(&value);
        drop(new_value);
        self.index.replace_entry(key.tag, id, new_id);
        self.arena.free_entry(id);
        new_id
    }

    /// Removes the entry `id` of `key`. Later entries of the same size reuse its memory.
    pub fn remove_entry(&mut self, key: HashedName<'_>, id: EntryId) {
        self.index.remove_entry(key.tag, id);
        self.arena.free_entry(id);
        self.key_count -= 1;
    }

    /// Starts a compaction if removed entries take over `1 / divisor` of the table. Returns whether one is running.
    pub fn begin_compaction(&mut self, divisor: usize) -> bool {
        let is_sparse = (self.peak_key_count - self.key_count) * divisor as u64 > self.peak_key_count
            || self.arena.get_free_bytes() * divisor > self.arena.get_memory_bytes();
        if is_sparse && !self.is_compacting {
            self.arena.begin_compaction();
            (self.peak_key_count, self.is_compacting) = (self.key_count, true);
        }
        self.is_compacting
    }

    /// Continues any compaction until `*budget` is spent. Returns whether none is running. The table may be used between
    /// two calls, but no cursor of `visit_entries` stays valid across one.
    ///
    /// A moved entry keeps its stamp. `adapt_value` gets its old ID, its new ID and its value.
    pub fn advance_compaction(
        &mut self,
        hasher: &NameHasher,
        budget: &mut usize,
        mut adapt_value: impl FnMut(EntryId, EntryId, &mut [u8]),
    ) -> bool {
        while self.is_compacting && *budget > 0 {
            let cost = if let Some(id) = self.arena.advance_compaction() {
                let Entry { epoch, name, .. } = self.arena.get_entry(id);
                let new_id =
                    self.relocate_entry(hasher.hash_name(&Vec::from(name)), id, self.arena.get_capacity(id), epoch);
                adapt_value(id, new_id, &mut self.arena.stamp_entry(new_id, epoch));
                MOVE_COST
            } else if self.arena.is_compacting() {
                1
            } else {
                self.is_compacting = self.index.shrink_segment();
                SHRINK_COST
            };
            *budget = budget.saturating_sub(cost);
        }
        !self.is_compacting
    }

    /// Returns up to eight entries, which `random_bits` selects.
    pub fn sample_entries(&self, random_bits: u32) -> impl Iterator<Item = Entry<'_>> {
        self.index.list_bucket_entries(index::compute_tag(random_bits)).map(|id| self.arena.get_entry(id))
    }

    /// See [`Arena::visit_entries`].
    #[inline(always)]
    pub fn visit_entries<'a>(
        &'a self,
        cursor: &mut EntryId,
        epochs: Range<Epoch>,
        budget: &mut usize,
        visit: impl FnMut(EntryId, Entry<'a>) -> usize,
    ) -> bool {
        self.arena.visit_entries(cursor, epochs, budget, visit)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes() + self.arena.get_memory_bytes()
    }

    /// Frees one block, and returns whether there was one to free. The table may only be dropped afterwards.
    pub fn release_block(&mut self) -> bool {
        self.arena.release_block() || self.index.release_block()
    }
}
