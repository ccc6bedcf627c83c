//! The key table: a map from names to short byte values, each stamped with the epoch of its last change.
//!
//! A lookup touches one index bucket and one arena entry. Callers hide both cache misses by running the stages of
//! `lookup`, each over a whole group of keys.

mod allocator;
mod arena;
mod block;
mod hasher;
mod index;
mod lookup;
mod prefetch;
mod slab;

use std::ops::Range;

pub use arena::Entry;
use arena::{Arena, FREE_EPOCH, OpenWord};
pub use hasher::{HashedName, NameHasher};
use index::Index;
pub use lookup::{Candidate, Target, find_candidates, find_ordered_candidates};
pub use prefetch::{CACHE_LINE_BYTES, PrefetchQueue, prefetch_address};
pub use slab::Slab;

use crate::Epoch;
use crate::short_slice::is_same_slice;

/// The position of an entry. Scans visit entries in this order. It changes when a value outgrows its capacity, and
/// in `rebuild`. That of a removed entry is reused.
pub type EntryId = u32;

/// Rebuilding a table of this many keys takes about 2 milliseconds.
const MAX_REBUILT_KEY_COUNT: u64 = 32 << 10;

#[derive(Default)]
pub struct KeyTable {
    index: Index,
    arena: Arena,
    key_count: u64,
    /// The greatest value that `key_count` has had, which determines the size of the table.
    peak_key_count: u64,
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
    pub fn insert_entry(&mut self, key: HashedName<'_>, capacity: usize, epoch: Epoch) -> (EntryId, &mut [u8]) {
        let (id, value) = self.arena.allocate_entry(key.name, capacity, epoch);
        self.index.insert_entry(key.tag, id);
        self.key_count += 1;
        self.peak_key_count = self.peak_key_count.max(self.key_count);
        (id, value)
    }

    /// Stamps an entry with `epoch`, and returns its value for modification.
    #[inline(always)]
    pub fn stamp_entry(&mut self, id: EntryId, epoch: Epoch) -> &mut [u8] {
        self.arena.stamp_entry(id, epoch)
    }

    /// Replaces entry `id` of `key` with a copy whose value is padded to at least `capacity` bytes.
    #[cold]
    pub fn relocate_entry(&mut self, key: HashedName<'_>, id: EntryId, capacity: usize, epoch: Epoch) -> EntryId {
        let value = self.arena.get_entry(id).value.to_vec();
        let (new_id, new_value) = self.arena.allocate_entry(key.name, capacity, epoch);
        new_value[..value.len()].copy_from_slice(&value);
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

    /// Whether `rebuild` is quick, and frees most of the table.
    pub fn is_sparse(&self) -> bool {
        self.key_count <= MAX_REBUILT_KEY_COUNT && 4 * self.key_count < self.peak_key_count
    }

    /// Moves the entries to a new table, in their order, and returns the old one. `adapt_value` gets the old ID, the new
    /// ID and the value of each.
    pub fn rebuild(
        &mut self,
        hasher: &NameHasher,
        mut adapt_value: impl FnMut(EntryId, EntryId, &mut [u8]),
    ) -> KeyTable {
        let (old, mut budget) = (std::mem::take(self), usize::MAX);
        old.visit_entries(&mut 0, 0..Epoch::MAX, &mut budget, |id, Entry { epoch, name, value }| {
            // Without its padding, the value gets an entry of the same size.
            let value = &value[..old.arena.get_capacity(id)];
            let (new_id, new_value) = self.insert_entry(hasher.hash_name(name), value.len(), epoch);
            new_value[..value.len()].copy_from_slice(value);
            adapt_value(id, new_id, new_value);
            0
        });
        old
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
