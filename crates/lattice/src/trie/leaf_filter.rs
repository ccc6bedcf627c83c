//! Selects the leaves of a trie by their stamps.

use std::cell::Cell;
use std::ops::RangeInclusive;

use super::{Entry, Trie, verify_entry};
use crate::lattice::Stamp;

/// About 100 microseconds of traversal.
const MAX_SKIPPED_LEAF_COUNT: usize = if cfg!(test) { 3 } else { 8192 };

/// An entry with more memory of its own is large.
const MAX_SMALL_ENTRY_BYTES: usize = if cfg!(test) { 256 } else { 16 << 10 };

fn is_entry_large(entry: &impl Entry) -> bool {
    entry.get_heap_size() > MAX_SMALL_ENTRY_BYTES
}

impl<E: Entry> Trie<E> {
    /// Calls `visit_entry` with each large entry among about `entry_count` from `hash` on, and with the stamp of its leaf.
    /// Returns the hash of the next entry.
    pub fn visit_large_entries(
        &self,
        hash: u64,
        entry_count: usize,
        mut visit_entry: impl FnMut(&E, Stamp),
    ) -> Option<u64> {
        let (mut entries, mut remaining_count, mut last_hash) = (self.iter_from_hash(hash), entry_count, hash);
        loop {
            let entry = entries.next()?;
            if remaining_count == 0 && entry.get_hash() > last_hash {
                return Some(entry.get_hash());
            }
            (remaining_count, last_hash) = (remaining_count.saturating_sub(1), entry.get_hash());
            if is_entry_large(entry) {
                visit_entry(entry, entries.stamp);
            }
        }
    }
}

/// The leaves that were newer than the range of a filter.
#[derive(Clone, Copy)]
pub struct SkippedLeaves {
    pub count: usize,
    pub oldest_stamp: Stamp,
}

impl SkippedLeaves {
    pub const NONE: SkippedLeaves = SkippedLeaves { count: 0, oldest_stamp: Stamp::MAX };
}

/// A leaf counts with the least stamp on its path, so disjoint ranges select disjoint leaves.
pub struct LeafFilter {
    stamps: RangeInclusive<Stamp>,
    /// No leaf counts as newer.
    max_stamp: Stamp,
    omits_large_entries: bool,
    newest_stamp: Cell<Option<Stamp>>,
    resumption_hash: Cell<Option<u64>>,
    skipped_leaves: Cell<SkippedLeaves>,
}

impl LeafFilter {
    pub fn new(
        stamps: RangeInclusive<Stamp>,
        max_stamp: Stamp,
        omits_large_entries: bool,
        skipped_leaves: SkippedLeaves,
    ) -> LeafFilter {
        LeafFilter {
            stamps,
            max_stamp,
            omits_large_entries,
            newest_stamp: Cell::new(None),
            resumption_hash: Cell::new(None),
            skipped_leaves: skipped_leaves.into(),
        }
    }

    /// Returns the greatest stamp of an entry that was yielded.
    pub fn get_newest_stamp(&self) -> Option<Stamp> {
        self.newest_stamp.get()
    }

    pub fn get_skipped_leaves(&self) -> SkippedLeaves {
        self.skipped_leaves.get()
    }

    /// Returns where to continue an iteration that has ended early.
    pub fn get_resumption_hash(&self) -> Option<u64> {
        self.resumption_hash.get()
    }

    fn record_selection(&self, stamp: Stamp) {
        self.newest_stamp.update(|newest_stamp| newest_stamp.max(Some(stamp)));
    }

    fn record_newer_leaf(&self, stamp: Stamp) {
        self.skipped_leaves.update(|skipped| SkippedLeaves {
            count: skipped.count + 1,
            oldest_stamp: skipped.oldest_stamp.min(stamp),
        });
    }

    /// Returns whether a value without leaves is selected. It counts as one leaf with `max_stamp`.
    pub fn select_whole_value(&self) -> bool {
        let is_selected = self.stamps.contains(&self.max_stamp);
        if is_selected {
            self.record_selection(self.max_stamp);
        } else if self.max_stamp > *self.stamps.end() {
            self.record_newer_leaf(self.max_stamp);
        }
        is_selected
    }

    /// Yields the entries of the selected leaves from `hash` on. With `may_end_early`, it skips a bounded number of leaves.
    pub fn iter_entries<'a, E: Entry>(
        &self,
        trie: &'a Trie<E>,
        hash: u64,
        may_end_early: bool,
    ) -> impl Iterator<Item = &'a E> {
        let (mut leaves, mut skipped_count) = (trie.iter_changes_from_hash(hash, *self.stamps.start()), 0);
        std::iter::from_fn(move || {
            while self.max_stamp >= *self.stamps.start() {
                let stamp = leaves.stamp.min(self.max_stamp);
                if !self.stamps.contains(&stamp) {
                    self.record_newer_leaf(stamp);
                    skipped_count += usize::from(may_end_early);
                    if skipped_count > MAX_SKIPPED_LEAF_COUNT
                        && let Some(next) = leaves.entries.as_slice().first().filter(|next| next.get_hash() > hash)
                    {
                        self.resumption_hash.set(Some(next.get_hash()));
                        return None;
                    }
                } else if let Some(entry) =
                    leaves.entries.find(|entry| !(self.omits_large_entries && is_entry_large(*entry)))
                {
                    self.record_selection(stamp);
                    verify_entry(entry);
                    return Some(entry);
                }
                leaves.advance_leaf()?;
            }
            None
        })
    }
}
