//! A copy-on-write hash trie with sorted leaves, which stores every unbounded collection in this crate.
//!
//! Entries are ordered by hash and then by key, whatever the order of insertion. That order makes encodings canonical
//! and lets a walk resume from a hash. A small trie is one leaf. See `journal/large-values.md` for the alternatives.
//!
//! Each node has the stamp of its last change. A change copies the stamp of the root to the nodes on its path.
//!
//! An operation verifies the parity of each leaf that it enters, and each entry that it returns or changes.

mod collisions;
mod leaf;
mod leaf_filter;

use std::fmt;
use std::ops::Range;
use triomphe::Arc;

use self::collisions::Collisions;
use self::leaf::Leaf;
pub use self::leaf_filter::{LeafFilter, SkippedLeaves};
use crate::checksum::{combine_words, require_integrity};
use crate::lattice::{Stamp, UNKNOWN_STAMP, get_address_range, get_arc_size, preload_words};
use crate::pieces::{PieceWriter, Position};

const BRANCH_BITS: u32 = 4;
const BRANCH_WIDTH: usize = 1 << BRANCH_BITS;
const LARGE_ENTRY_COUNT: usize = 1 << 16;

pub trait Entry: Clone + Default {
    /// A leaf with more entries is split. It bounds the cost of an insertion and of a copy on write.
    const LEAF_CAPACITY: usize;
    /// Whether hashes are uniformly distributed, so that a leaf can be searched by interpolation.
    const IS_HASH_UNIFORM: bool = true;
    /// Whether the parity of a leaf covers `get_checksum`. If not, `is_key_intact` and `is_value_intact` cover the whole entry.
    const NEEDS_LEAF_PARITY: bool = true;

    fn get_hash(&self) -> u64;

    /// Returns what distinguishes entries with equal hashes.
    fn get_key(&self) -> &[u8] {
        &[]
    }

    fn get_heap_size(&self) -> usize {
        0
    }

    /// Returns the entry's part of `Trie::compute_checksum`, without reading its heap memory.
    fn get_checksum(&self) -> u64 {
        self.get_hash()
    }

    /// Whether the hash is unchanged, as far as the parity of the leaf does not show that.
    fn is_key_intact(&self) -> bool {
        true
    }

    /// Like `is_key_intact`, for the rest of the entry.
    fn is_value_intact(&self) -> bool {
        true
    }
}

#[inline(always)]
fn verify_entry(entry: &impl Entry) {
    require_integrity(entry.is_key_intact() && entry.is_value_intact());
}

/// Verifies the entries on both sides of `index`, which prove that a search for `hash` ends there.
#[inline(always)]
fn verify_neighbors(entries: &[impl Entry], index: usize, hash: u64) {
    for entry in entries[index.saturating_sub(1)..].iter().take(2) {
        require_integrity(entry.is_key_intact() && (entry.get_hash() != hash || entry.is_value_intact()));
    }
}

#[derive(Clone)]
pub struct Trie<E> {
    root: Node<E>,
    entry_count: usize,
    heap_size: usize,
    /// The XOR of the checksums of the entries.
    checksum: u64,
}

#[derive(Clone)]
enum Node<E> {
    Leaf(Leaf<E>),
    Branch(Arc<Children<E>>, Stamp),
    /// Replaces a full leaf below the last bits of the hash.
    Collisions(Arc<Collisions<E>>),
}

type Children<E> = [Node<E>; BRANCH_WIDTH];

/// `depth_bits` is the number of leading hash bits that the branches above have consumed.
#[inline]
fn get_child_index(hash: u64, depth_bits: u32) -> usize {
    (hash << depth_bits >> (u64::BITS - BRANCH_BITS)) as usize
}

/// Returns the indexes around the interpolated position of `hash`, among which a search usually ends.
#[inline]
fn get_search_window(entry_count: usize, depth_bits: u32, hash: u64) -> Range<usize> {
    const WINDOW_LENGTH: usize = 6;
    let estimate = ((u128::from(hash.unbounded_shl(depth_bits)) * entry_count as u128) >> u64::BITS) as usize;
    let end = (estimate + WINDOW_LENGTH / 2).max(WINDOW_LENGTH).min(entry_count);
    end.saturating_sub(WINDOW_LENGTH)..end
}

/// Returns the index of the entry, or the index at which to insert it. Verifies what that result depends on.
#[inline]
fn search_leaf<E: Entry>(leaf: &Leaf<E>, depth_bits: u32, hash: u64, key: &[u8]) -> Result<usize, usize> {
    let entries = leaf.get_verified_entries();
    search_entries(entries, depth_bits, hash, key)
        .inspect(|&index| verify_entry(&entries[index]))
        .inspect_err(|&index| verify_neighbors(entries, index, hash))
}

#[inline]
fn search_entries<E: Entry>(entries: &[E], depth_bits: u32, hash: u64, key: &[u8]) -> Result<usize, usize> {
    if depth_bits == u64::BITS {
        return entries.binary_search_by(|entry| entry.get_key().cmp(key));
    }
    let mut index = if E::IS_HASH_UNIFORM {
        // Counting takes no branch that depends on the entries, and usually leaves the loops below nothing to do.
        let window = get_search_window(entries.len(), depth_bits, hash);
        window.start + entries[window].iter().filter(|entry| entry.get_hash() < hash).count()
    } else {
        entries.partition_point(|entry| entry.get_hash() < hash)
    };
    while index > 0 && entries[index - 1].get_hash() >= hash {
        index -= 1;
    }
    while entries.get(index).is_some_and(|entry| entry.get_hash() < hash) {
        index += 1;
    }
    while let Some(entry) = entries.get(index).filter(|entry| entry.get_hash() == hash) {
        match entry.get_key().cmp(key) {
            std::cmp::Ordering::Less => index += 1,
            std::cmp::Ordering::Equal => return Ok(index),
            std::cmp::Ordering::Greater => break,
        }
    }
    Err(index)
}

/// Returns the memory that `search_leaf` probably reads, if hashes are uniform.
#[inline]
fn get_leaf_search_range<E: Entry>(entries: &[E], depth_bits: u32, hash: u64) -> Range<*const u8> {
    get_address_range(&entries[get_search_window(entries.len(), depth_bits, hash)])
}

/// A search that pauses before it reads each node, so that the node can be prefetched.
pub struct Descent<'a, E> {
    node: &'a Node<E>,
    depth_bits: u32,
    hash: u64,
}

impl<E: Entry> Descent<'_, E> {
    /// Reads the current node, and calls `visit_range` with the memory that the search reads next. Returns `false` if
    /// that memory is in a leaf.
    #[inline]
    pub fn advance_level(&mut self, mut visit_range: impl FnMut(Range<*const u8>)) -> bool {
        match self.node {
            Node::Branch(children, _) => {
                self.node = &children[get_child_index(self.hash, self.depth_bits)];
                self.depth_bits += BRANCH_BITS;
                // An update reads the reference count, which is next to the first child.
                visit_range(get_address_range(&children[..1]));
                visit_range(get_address_range(std::slice::from_ref(self.node)));
                true
            }
            // The search verifies the parity, which covers every entry.
            Node::Leaf(entries) if E::NEEDS_LEAF_PARITY => {
                visit_range(get_address_range(entries));
                false
            }
            Node::Leaf(entries) => {
                visit_range(entries.get_header_range());
                visit_range(get_leaf_search_range(entries, self.depth_bits, self.hash));
                false
            }
            Node::Collisions(_) => false,
        }
    }
}

impl<E> Node<E> {
    #[inline]
    fn get_stamp(&self) -> Stamp {
        match self {
            Node::Leaf(leaf) => leaf.stamp,
            Node::Branch(_, stamp) => *stamp,
            Node::Collisions(_) => UNKNOWN_STAMP,
        }
    }
}

impl<E: Entry> Node<E> {
    /// Returns the leaf or the collisions for `hash`, and its `depth_bits`. Stamps the path to the leaf of `key`, and copies
    /// the shared branches on it.
    #[inline]
    fn find_leaf_mut(&mut self, hash: u64, key: &[u8]) -> (&mut Node<E>, u32) {
        let (stamp, mut node, mut depth_bits) = (self.get_stamp(), self, 0);
        while let Node::Branch(children, branch_stamp) = node {
            *branch_stamp = stamp;
            node = &mut Arc::make_mut(children)[get_child_index(hash, depth_bits)];
            depth_bits += BRANCH_BITS;
        }
        node.get_leaf_mut(key).stamp = stamp;
        (node, depth_bits)
    }

    #[inline]
    fn get_leaf(&self, key: &[u8]) -> &Leaf<E> {
        match self {
            Node::Leaf(leaf) => leaf,
            Node::Collisions(collisions) => collisions.get_leaf(key),
            Node::Branch(..) => unreachable!("the search has passed every branch"),
        }
    }

    #[inline]
    fn get_leaf_mut(&mut self, key: &[u8]) -> &mut Leaf<E> {
        match self {
            Node::Leaf(leaf) => leaf,
            Node::Collisions(collisions) => Arc::make_mut(collisions).get_leaf_mut(key),
            Node::Branch(..) => unreachable!("the search has passed every branch"),
        }
    }

    /// Detaches one leaf or exhausted branch that no clone shares, and drops the references to the shared nodes before
    /// it. Returns its entries, or `None` if there was no such node.
    fn release_leaf(&mut self) -> Option<Leaf<E>> {
        if let Node::Branch(children, _) = self
            && let Some(leaf) =
                Arc::get_mut(children).and_then(|children| children.iter_mut().find_map(Node::release_leaf))
        {
            return Some(leaf);
        }
        if let Node::Collisions(collisions) = self
            && let Some(leaf) = Arc::get_mut(collisions).and_then(Collisions::release_leaf)
        {
            return Some(leaf);
        }
        match std::mem::replace(self, Node::Leaf(Leaf::default())) {
            Node::Leaf(leaf) => (!leaf.is_empty() && !leaf.is_shared()).then_some(leaf),
            Node::Branch(children, _) => children.is_unique().then(Leaf::default),
            Node::Collisions(collisions) => collisions.is_unique().then(Leaf::default),
        }
    }

    /// Splits the leaf of `key`, and returns the size of the memory that this adds.
    #[cold]
    fn split_leaf(&mut self, depth_bits: u32, key: &[u8]) -> usize {
        if depth_bits == u64::BITS {
            return Collisions::split_leaf(self, key);
        }
        let (stamp, mut entries) = (self.get_stamp(), self.get_leaf_mut(key).get_entries_mut());
        let children = std::array::from_fn(|child_index| {
            let entry_count =
                entries.partition_point(|entry| get_child_index(entry.get_hash(), depth_bits) == child_index);
            Node::Leaf(Leaf::take_entries(
                entries.split_off_mut(..entry_count).expect("entry_count is in range"),
                0,
                stamp,
            ))
        });
        *self = Node::Branch(Arc::new(children), stamp);
        get_arc_size::<Children<E>>()
    }
}

impl<E: Entry> Trie<E> {
    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the size of the branches and entries. It leaves out a leaf's spare capacity, at most an eighth.
    pub fn get_heap_size(&self) -> usize {
        self.heap_size
    }

    /// See `Lattice::compute_checksum`.
    #[inline]
    pub fn compute_checksum(&self) -> u64 {
        combine_words([self.entry_count as u64, self.checksum])
    }

    /// Returns the stamp of the next change.
    #[inline]
    pub fn get_stamp(&self) -> Stamp {
        self.root.get_stamp()
    }

    /// See `Lattice::set_stamp`.
    #[inline]
    pub fn set_stamp(&mut self, stamp: Stamp) {
        match &mut self.root {
            Node::Leaf(leaf) => leaf.stamp = stamp,
            Node::Branch(_, root_stamp) => *root_stamp = stamp,
            Node::Collisions(_) => unreachable!("collisions are below a branch"),
        }
    }

    /// Returns the leaf for `hash` and `key`, and its `depth_bits`.
    #[inline]
    fn find_leaf(&self, hash: u64, key: &[u8]) -> (&Leaf<E>, u32) {
        let (mut node, mut depth_bits) = (&self.root, 0);
        loop {
            match node {
                Node::Branch(children, _) => node = &children[get_child_index(hash, depth_bits)],
                _ => return (node.get_leaf(key), depth_bits),
            }
            depth_bits += BRANCH_BITS;
        }
    }

    #[inline]
    pub fn get(&self, hash: u64, key: &[u8]) -> Option<&E> {
        let (entries, depth_bits) = self.find_leaf(hash, key);
        search_leaf(entries, depth_bits, hash, key).ok().map(|index| &entries[index])
    }

    /// Returns the memory that a search for `hash` probably reads in its leaf, without reading it.
    #[inline]
    pub fn get_search_range(&self, hash: u64) -> Range<*const u8> {
        let (entries, depth_bits) = self.find_leaf(hash, &[]);
        get_leaf_search_range(entries, depth_bits, hash)
    }

    /// Starts a search for `hash`. It passes the root of a large trie, which is probably in the cache.
    #[inline]
    pub fn begin_descent(&self, hash: u64) -> Descent<'_, E> {
        let mut descent = Descent { node: &self.root, depth_bits: 0, hash };
        if self.entry_count >= LARGE_ENTRY_COUNT {
            descent.advance_level(|_| {});
        }
        descent
    }

    /// Frees one node and returns its entries, or `None` if only clones hold more. The trie may only be dropped after.
    pub fn release_leaf(&mut self) -> Option<Vec<E>> {
        Some(self.root.release_leaf()?.get_entries_mut().iter_mut().map(std::mem::take).collect())
    }

    /// Calls `update_entry` with the entry, if present. If absent, the entry that `update_entry` returns is inserted.
    /// Returns whether an entry was inserted.
    #[inline]
    pub fn upsert(&mut self, hash: u64, key: &[u8], update_entry: impl FnOnce(Option<&mut E>) -> Option<E>) -> bool {
        let (leaf, depth_bits) = self.root.find_leaf_mut(hash, key);
        let entries = leaf.get_leaf_mut(key);
        let index = match search_leaf(entries, depth_bits, hash, key) {
            Ok(index) => {
                let entry = &mut entries.get_entries_mut()[index];
                self.heap_size -= entry.get_heap_size();
                let old_checksum = entry.get_checksum();
                update_entry(Some(entry));
                self.heap_size += entry.get_heap_size();
                let difference = old_checksum ^ entry.get_checksum();
                entries.adjust_parity(difference);
                self.checksum ^= difference;
                return false;
            }
            Err(index) => index,
        };
        update_entry(None).map(|entry| self.insert_at(index, hash, key, entry)).is_some()
    }

    /// Inserts the entry from `create_entry` unless one is present, in which case it stamps and copies no node. Returns
    /// whether it did.
    #[inline]
    pub fn insert_with(&mut self, hash: u64, key: &[u8], create_entry: impl FnOnce() -> E) -> bool {
        let (entries, depth_bits) = self.find_leaf(hash, key);
        let Err(index) = search_leaf(entries, depth_bits, hash, key) else { return false };
        self.insert_at(index, hash, key, create_entry());
        true
    }

    /// `index` is the result of `search_leaf` for `hash` and `key`.
    #[inline]
    fn insert_at(&mut self, index: usize, hash: u64, key: &[u8], entry: E) {
        self.entry_count += 1;
        self.checksum ^= entry.get_checksum();
        self.heap_size += size_of::<E>() + entry.get_heap_size();
        let (leaf, depth_bits) = self.root.find_leaf_mut(hash, key);
        let entries = leaf.get_leaf_mut(key);
        entries.insert_entry(index, entry);
        if entries.len() > E::LEAF_CAPACITY {
            self.heap_size += leaf.split_leaf(depth_bits, key);
        }
    }

    pub fn remove(&mut self, hash: u64, key: &[u8]) -> Option<E> {
        let (leaf, depth_bits) = self.root.find_leaf_mut(hash, key);
        let entries = leaf.get_leaf_mut(key);
        let entry = entries.remove_entry(search_leaf(entries, depth_bits, hash, key).ok()?);
        self.entry_count -= 1;
        self.checksum ^= entry.get_checksum();
        self.heap_size -= size_of::<E>() + entry.get_heap_size();
        Some(entry)
    }

    pub fn iter(&self) -> Iter<'_, E> {
        self.iter_from_hash(0)
    }

    /// Yields the entries whose hash is `hash` or greater.
    pub fn iter_from_hash(&self, hash: u64) -> Iter<'_, E> {
        self.iter_changes_from_hash(hash, 0)
    }

    /// Like `iter_from_hash`, but skips the nodes whose stamp is before `since`.
    pub fn iter_changes_from_hash(&self, hash: u64, since: Stamp) -> Iter<'_, E> {
        let (mut node, mut depth_bits, mut siblings) = (&self.root, 0, Vec::new());
        let mut stamp = UNKNOWN_STAMP;
        loop {
            stamp = stamp.min(node.get_stamp());
            match node {
                _ if stamp < since => return Iter { entries: [].iter(), siblings, since, stamp },
                Node::Branch(children, _) => {
                    let index = get_child_index(hash, depth_bits);
                    siblings.push((children[index + 1..].iter(), stamp));
                    node = &children[index];
                    depth_bits += BRANCH_BITS;
                }
                Node::Leaf(entries) => {
                    let start = entries.get_verified_entries().partition_point(|entry| entry.get_hash() < hash);
                    verify_neighbors(entries, start, hash);
                    return Iter { entries: entries[start..].iter(), siblings, since, stamp };
                }
                Node::Collisions(collisions) => {
                    siblings.push((collisions.iter_leaves(), stamp));
                    return Iter { entries: [].iter(), siblings, since, stamp };
                }
            }
        }
    }

    /// Yields the entries from `start` on, each with the position that resumes at it.
    pub fn iter_from(&self, start: Position) -> impl Iterator<Item = (Position, &E)> {
        self.iter_changes_from(start, 0)
    }

    fn iter_changes_from(&self, start: Position, since: Stamp) -> impl Iterator<Item = (Position, &E)> {
        add_positions(self.iter_changes_from_hash(start.hash, since), start)
    }

    /// Loads `entry_count` entries from `start` on into the cache. Unlike an iteration, it overlaps their cache misses.
    pub fn preload_entries(&self, start: Position, entry_count: usize) {
        if self.entry_count > entry_count {
            let mut iterator = self.iter_from_hash(start.hash);
            let entries = Vec::from_iter(std::iter::from_fn(|| iterator.read_unverified_entry()).take(entry_count));
            // A leaf has a few entries. One read of each leaf overlaps more of the misses in the TLB.
            preload_words(entries.as_chunks::<4>().0, |[entry, ..]| entry.get_hash() as usize);
            preload_words(&entries, |entry| entry.get_hash() as usize ^ entry.get_key().len());
        }
    }

    /// Calls [`PieceWriter::write_list`] for the entries.
    pub fn write_entries<'a>(
        &self,
        writer: &mut PieceWriter<'a>,
        write_entry: impl FnMut(&mut PieceWriter<'a>, &E) -> bool,
    ) -> bool {
        let since = writer.omissions.changed_before;
        match writer.leaf_filter.take() {
            Some(filter) => writer
                .write_list(|start| add_positions(filter.iter_entries(self, start.hash, true), start), write_entry),
            None => writer.write_list(|start| self.iter_changes_from(start, since), write_entry),
        }
    }
}

/// `entries` start at the hash of `start`.
fn add_positions<'a, E: Entry + 'a>(
    entries: impl Iterator<Item = &'a E>,
    start: Position,
) -> impl Iterator<Item = (Position, &'a E)> {
    let mut next = Position { hash: start.hash, index: 0 };
    let mut locate_entry = move |entry: &E| {
        let hash = entry.get_hash();
        let index = if hash == next.hash { next.index } else { 0 };
        next = Position { hash, index: index + 1 };
        Position { hash, index }
    };
    entries.map(move |entry| (locate_entry(entry), entry)).skip(start.index)
}

pub struct Iter<'a, E> {
    entries: std::slice::Iter<'a, E>,
    /// The unvisited children of each branch above the current leaf, with the least stamp above them.
    siblings: Vec<(std::slice::Iter<'a, Node<E>>, Stamp)>,
    since: Stamp,
    /// The least stamp on the path to the current leaf.
    stamp: Stamp,
}

impl<'a, E: Entry> Iter<'a, E> {
    #[inline]
    fn read_unverified_entry(&mut self) -> Option<&'a E> {
        loop {
            if let Some(entry) = self.entries.next() {
                return Some(entry);
            }
            self.advance_leaf()?;
        }
    }

    #[inline]
    fn advance_leaf(&mut self) -> Option<()> {
        loop {
            let (nodes, parent_stamp) = self.siblings.last_mut()?;
            let Some(node) = nodes.next() else {
                self.siblings.pop();
                continue;
            };
            self.stamp = node.get_stamp().min(*parent_stamp);
            match node {
                _ if self.stamp < self.since => {}
                Node::Leaf(entries) => {
                    self.entries = entries.get_verified_entries().iter();
                    return Some(());
                }
                Node::Branch(children, _) => self.siblings.push((children.iter(), self.stamp)),
                Node::Collisions(collisions) => self.siblings.push((collisions.iter_leaves(), self.stamp)),
            }
        }
    }
}

impl<'a, E: Entry> Iterator for Iter<'a, E> {
    type Item = &'a E;

    #[inline]
    fn next(&mut self) -> Option<&'a E> {
        self.read_unverified_entry().inspect(|&entry| verify_entry(entry))
    }
}

impl<E: Default> Default for Trie<E> {
    fn default() -> Self {
        Trie { root: Node::Leaf(Leaf::default()), entry_count: 0, heap_size: 0, checksum: 0 }
    }
}

impl<E: Entry + Eq> PartialEq for Trie<E> {
    fn eq(&self, other: &Self) -> bool {
        self.entry_count == other.entry_count && self.iter().eq(other.iter())
    }
}

impl<E: Entry + Eq> Eq for Trie<E> {}

impl<E: Entry + fmt::Debug> fmt::Debug for Trie<E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    impl<E: Entry> Trie<E> {
        /// Changes an entry without adjusting any checksum.
        pub(crate) fn corrupt_entry(&mut self, hash: u64, key: &[u8], change_entry: impl FnOnce(&mut E)) {
            let (node, depth_bits) = self.root.find_leaf_mut(hash, key);
            let entries = node.get_leaf_mut(key).get_entries_mut();
            change_entry(&mut entries[search_entries(entries, depth_bits, hash, key).unwrap()]);
        }
    }

    /// Lets a test choose colliding hashes, which real members almost never have.
    impl Entry for (u64, [u8; 1]) {
        const LEAF_CAPACITY: usize = 2;

        fn get_hash(&self) -> u64 {
            self.0
        }

        fn get_key(&self) -> &[u8] {
            &self.1
        }
    }

    #[test]
    fn keeps_the_leaves_of_colliding_hashes_small() {
        let mut trie = Trie::default();
        let keys = (0..=255u8).map(|number| [number.wrapping_mul(77)]);
        keys.clone().for_each(|key| assert!(trie.insert_with(7, &key, || (7, key))));
        // An insertion splits one level, so a leaf can gain an entry for each level of branches.
        let max_length = 3 + (u64::BITS / BRANCH_BITS) as usize;
        assert!(keys.clone().all(|key| trie.find_leaf(7, &key).0.len() <= max_length && trie.get(7, &key).is_some()));
        assert!(trie.iter().map(|entry| entry.1[0]).eq(0..=255));
    }

    proptest! {
        #[test]
        fn resumed_iteration_of_changes_has_every_later_entry(
            operations in prop::collection::vec((0..6u64, 0..64u32, 0..20u8), 0..400),
            unstamped_count in 0..100usize,
            since in 0..40u32,
        ) {
            let (mut trie, mut changed) = (Trie::default(), BTreeSet::new());
            for (index, (bits, shift, key)) in operations.into_iter().enumerate() {
                let (entry, stamp) = ((bits.rotate_right(shift / 16), [key]), index as u32 / 10);
                if index >= unstamped_count {
                    trie.set_stamp(stamp);
                }
                if trie.insert_with(entry.0, &entry.1, || entry) && stamp >= since {
                    changed.insert(entry);
                }
            }
            let selected = Vec::from_iter(trie.iter_changes_from(Position::default(), since));
            let [older, newer] = [0..=since, since + 1..=Stamp::MAX].map(|stamps| {
                let (mut entries, mut next_hash) = (BTreeSet::new(), Some(0));
                while let Some(hash) = next_hash {
                    let filter = LeafFilter::new(stamps.clone(), Stamp::MAX, false, SkippedLeaves::NONE);
                    entries.extend(filter.iter_entries(&trie, hash, true).copied());
                    next_hash = filter.get_resumption_hash();
                }
                entries
            });
            assert!(older.is_disjoint(&newer) && older.union(&newer).eq(trie.iter()));
            assert!(changed.is_subset(&selected.iter().map(|(_, entry)| **entry).collect()));
            for (index, &(position, _)) in selected.iter().enumerate() {
                let resumed = trie.iter_changes_from(position, since).map(|(_, entry)| entry);
                assert!(resumed.eq(selected[index..].iter().map(|(_, entry)| *entry)));
            }
        }

        #[test]
        fn matches_sorted_set_isolates_clones_and_resumes_among_colliding_hashes(
            operations in prop::collection::vec((0..6u64, 0..64u32, 0..20u8, prop::bool::weighted(0.8)), 0..400),
        ) {
            let (mut trie, mut model) = (Trie::default(), BTreeSet::new());
            let mut clones = Vec::new();
            for (bits, shift, key, is_insertion) in operations {
                if shift % 8 == 0 {
                    clones.push((trie.clone(), model.clone()));
                }
                let entry = (bits.rotate_right(shift / 16), [key]);
                if is_insertion {
                    assert_eq!(trie.insert_with(entry.0, &entry.1, || entry), model.insert(entry));
                } else {
                    assert_eq!(trie.remove(entry.0, &entry.1), model.take(&entry));
                }
                assert_eq!((trie.get(entry.0, &entry.1), trie.len()), (model.get(&entry), model.len()));
            }
            for (mut clone, expected) in clones {
                assert!(clone.iter().eq(&expected));
                while clone.release_leaf().is_some() {}
            }
            assert!(trie.iter().eq(&model));
            for (index, (position, _)) in trie.iter_from(Position::default()).enumerate() {
                assert!(trie.iter_from(position).map(|(_, entry)| entry).eq(model.iter().skip(index)));
            }
        }
    }
}
