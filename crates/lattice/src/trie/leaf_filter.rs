//! Selects the leaves of a trie by their stamps.

use std::cell::Cell;
use std::ops::RangeInclusive;

use super::{Entry, Trie};
use crate::lattice::Stamp;

/// About 100 microseconds of traversal.
const MAX_SKIPPED_LEAF_COUNT: usize = if cfg!(test) { 3 } else { 8192 };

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
    newest_stamp: Cell<Stamp>,
    resumption_hash: Cell<Option<u64>>,
    skipped_leaves: Cell<SkippedLeaves>,
}

impl LeafFilter {
    pub fn new(stamps: RangeInclusive<Stamp>, skipped_leaves: SkippedLeaves) -> LeafFilter {
        LeafFilter {
            stamps,
            newest_stamp: Cell::new(0),
            resumption_hash: Cell::new(None),
            skipped_leaves: skipped_leaves.into(),
        }
    }

    /// Returns the greatest stamp of an entry that was yielded.
    pub fn get_newest_stamp(&self) -> Stamp {
        self.newest_stamp.get()
    }

    pub fn get_skipped_leaves(&self) -> SkippedLeaves {
        self.skipped_leaves.get()
    }

    /// Returns where to continue an iteration that has ended early.
    pub fn get_resumption_hash(&self) -> Option<u64> {
        self.resumption_hash.get()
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
            loop {
                if !self.stamps.contains(&leaves.stamp) {
                    self.skipped_leaves.update(|skipped| SkippedLeaves {
                        count: skipped.count + 1,
                        oldest_stamp: skipped.oldest_stamp.min(leaves.stamp),
                    });
                    skipped_count += usize::from(may_end_early);
                    if skipped_count > MAX_SKIPPED_LEAF_COUNT
                        && let Some(next) = leaves.entries.as_slice().first().filter(|next| next.get_hash() > hash)
                    {
                        self.resumption_hash.set(Some(next.get_hash()));
                        return None;
                    }
                } else if let Some(entry) = leaves.entries.next() {
                    self.newest_stamp.set(self.newest_stamp.get().max(leaves.stamp));
                    return Some(entry);
                }
                leaves.advance_leaf()?;
            }
        })
    }
}
