//! The key table: a map from names to short byte values, each stamped with the epoch of its last change.
//!
//! A lookup touches one index bucket and one arena entry. Callers hide both cache misses by running
//! `begin_probe`, `continue_probe` and `confirm_entry`, each over a whole group of keys.

mod allocator;
mod arena;
mod block;
mod index;
mod prefetch;
mod slab;

use std::ops::Range;

pub use arena::Entry;
use arena::{Arena, FREE_EPOCH, OpenWord};
use index::{Index, Tag};
pub use index::{Probe, ProbeResult};
pub use prefetch::{PrefetchQueue, prefetch_address};
pub use slab::Slab;

use crate::Epoch;
use crate::short_slice::is_same_slice;

/// The position of an entry. Scans visit entries in this order. It changes only when a value outgrows its capacity.
pub type EntryId = u32;

/// The first entry that a staged lookup found under a key's tag, if any. Its name may differ.
#[derive(Clone, Copy, Debug)]
pub struct Candidate(EntryId);

impl Candidate {
    /// No arena is large enough to use this ID.
    pub const NONE: Candidate = Candidate(EntryId::MAX);

    #[inline(always)]
    pub fn new(id: EntryId) -> Candidate {
        Candidate(id)
    }

    #[inline(always)]
    pub fn get_id(self) -> Option<EntryId> {
        (self.0 != Candidate::NONE.0).then_some(self.0)
    }
}

/// A name with its seeded hash.
#[derive(Clone, Copy, Debug, Default)]
pub struct HashedName<'a> {
    pub name: &'a [u8],
    pub hash: u64,
}

impl<'a> HashedName<'a> {
    #[inline(always)]
    pub fn new(name: &'a [u8], seed: u64) -> HashedName<'a> {
        HashedName { name, hash: xxhash_rust::xxh3::xxh3_64_with_seed(name, seed) }
    }

    #[inline(always)]
    fn get_tag(self) -> Tag {
        index::compute_tag(self.hash as u32)
    }
}

#[derive(Default)]
pub struct KeyTable {
    index: Index,
    arena: Arena,
    key_count: u64,
}

impl KeyTable {
    pub fn get_key_count(&self) -> u64 {
        self.key_count
    }

    /// Starts a staged lookup. The caller prefetches the probe's address before `continue_probe`.
    #[inline(always)]
    pub fn begin_probe(&self, key: HashedName<'_>) -> Probe<'_> {
        self.index.begin_probe(key.get_tag())
    }

    /// Reads one bucket of a staged lookup. Returns its result, and the addresses to prefetch for the next stage.
    #[inline(always)]
    pub fn continue_probe<'a>(&'a self, key: HashedName<'_>, probe: &mut Probe<'a>) -> (ProbeResult, [*const u8; 2]) {
        match self.index.continue_probe(probe) {
            result @ ProbeResult::Candidate(id) => (result, self.arena.get_entry_addresses(id, key.name.len())),
            result => (result, [probe.get_address(); 2]),
        }
    }

    /// Opens `candidate` if it is the entry of `key`. Every value in the table must have at least 8 bytes.
    #[inline(always)]
    pub fn open_word(&mut self, key: HashedName<'_>, candidate: Candidate) -> Option<(EntryId, OpenWord<'_>)> {
        // `Candidate::NONE` is in no block.
        Some((candidate.0, self.arena.open_word(candidate.0, key.name)?))
    }

    /// Completes a staged lookup. The table may have changed since `continue_probe` returned `candidate`.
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
        let mut found = None;
        self.index.find_entry(key.get_tag(), |id| {
            let entry = self.arena.get_entry(id);
            found = is_same_slice(entry.name, key.name).then_some((id, entry));
            found.is_some()
        });
        found
    }

    pub fn get_entry(&self, id: EntryId) -> Entry<'_> {
        self.arena.get_entry(id)
    }

    /// Adds `key`, which must be absent, and returns its entry and its zeroed value of at least `capacity` bytes.
    #[inline(always)]
    pub fn insert_entry(&mut self, key: HashedName<'_>, capacity: usize, epoch: Epoch) -> (EntryId, &mut [u8]) {
        let (id, value) = self.arena.allocate_entry(key.name, capacity, epoch);
        self.index.insert_entry(key.get_tag(), id);
        self.key_count += 1;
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
        self.index.replace_entry(key.get_tag(), id, new_id);
        self.arena.free_entry(id);
        new_id
    }

    /// See [`Arena::visit_entries`].
    #[inline]
    pub fn visit_entries<'a>(
        &'a self,
        cursor: &mut EntryId,
        epochs: Range<Epoch>,
        budget: &mut usize,
        visit: impl FnMut(Entry<'a>) -> usize,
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
