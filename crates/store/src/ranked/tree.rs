//! A sorted, counted set of the scores of a keyspace, with 12 bytes for each. `journal/ranked-keyspaces.md` has the alternatives.
//!
//! The root is a list of branches, and a branch is a list of leaves. Changes are applied in groups, so that their cache misses
//! overlap. A leaf omits the highest bits of its items, which they all share with its lower bound.

use std::ops::ControlFlow;

use arrayvec::ArrayVec;
use latchdb_lattice::require_integrity;

use crate::table::{EntryId, PrefetchQueue};

const MAX_LEAF_LENGTH: usize = 64;
const MAX_BRANCH_LENGTH: usize = 256;
const MAX_PENDING_COUNT: usize = 64;
const SUFFIX_BITS: u32 = 96;
const SCORE_SHIFT: u32 = u16::BITS + EntryId::BITS;

/// A score, 16 bits of the hash of a key's name, and the key's entry. Items are ordered by these fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item(u128);

impl Item {
    pub const MIN: Item = Item(0);
    pub const MAX: Item = Item::new(i64::MAX, u16::MAX, EntryId::MAX);

    #[inline(always)]
    pub const fn new(score: i64, hash: u16, id: EntryId) -> Item {
        Item(((score ^ i64::MIN) as u64 as u128) << SCORE_SHIFT | (hash as u128) << EntryId::BITS | id as u128)
    }

    pub fn get_score(self) -> i64 {
        (self.0 >> SCORE_SHIFT) as i64 ^ i64::MIN
    }

    pub fn get_id(self) -> EntryId {
        self.0 as EntryId
    }

    /// Returns the item without its entry. It is the same at every replica.
    pub fn get_sort_key(self) -> u128 {
        self.0 >> EntryId::BITS
    }

    #[inline(always)]
    fn get_prefix(self) -> Item {
        Item(self.0 >> SUFFIX_BITS << SUFFIX_BITS)
    }

    #[inline(always)]
    fn get_suffix(self) -> Suffix {
        Suffix { high: (self.0 >> EntryId::BITS) as u64, id: self.get_id() }
    }
}

/// The low `SUFFIX_BITS` of an item.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Suffix {
    high: u64,
    id: EntryId,
}

impl Suffix {
    #[inline(always)]
    fn get_bits(self) -> u128 {
        u128::from(self.high) << EntryId::BITS | u128::from(self.id)
    }

    #[inline(always)]
    fn compute_checksum(self) -> u64 {
        self.high.wrapping_add(self.id.into())
    }
}

#[derive(Default)]
struct Leaf {
    suffixes: Vec<Suffix>,
    /// The sum of the checksums of `suffixes`.
    checksum: u64,
}

/// Returns the capacity for `length` suffixes that fills a size class of the allocator, which has four in each doubling.
fn round_capacity(length: usize) -> usize {
    let byte_count = length * size_of::<Suffix>();
    byte_count.next_multiple_of((byte_count.next_power_of_two() / 8).max(16)) / size_of::<Suffix>()
}

fn sum_checksums(suffixes: &[Suffix]) -> u64 {
    suffixes.iter().fold(0, |sum, suffix| sum.wrapping_add(suffix.compute_checksum()))
}

impl Leaf {
    fn from_parts(parts: [&[Suffix]; 2]) -> Leaf {
        let mut suffixes = Vec::with_capacity(round_capacity(parts[0].len() + parts[1].len()));
        parts.into_iter().for_each(|part| suffixes.extend_from_slice(part));
        Leaf { checksum: sum_checksums(&suffixes), suffixes }
    }

    fn get_verified_suffixes(&self) -> &[Suffix] {
        require_integrity(sum_checksums(&self.suffixes) == self.checksum);
        &self.suffixes
    }

    /// Unlike a reallocation, a copy always frees the memory that a smaller capacity saves.
    fn set_capacity(&mut self, capacity: usize) {
        let old_suffixes = std::mem::replace(&mut self.suffixes, Vec::with_capacity(capacity));
        self.suffixes.extend_from_slice(&old_suffixes);
    }

    #[inline(always)]
    fn count_lower_suffixes(&self, suffix: Suffix) -> usize {
        self.suffixes.partition_point(|other| other.get_bits() < suffix.get_bits())
    }
}

/// Returns the index of the last of `bounds` that is at most `item`. The first one is.
#[inline(always)]
fn find_bound_index(bounds: &[Item], item: Item) -> usize {
    bounds.partition_point(|&bound| bound <= item).saturating_sub(1)
}

struct Branch {
    /// The lower bound of each leaf. Only the first leaf can be empty.
    bounds: Vec<Item>,
    leaves: Vec<Leaf>,
    item_count: u64,
}

fn count_items(leaves: &[Leaf]) -> u64 {
    leaves.iter().map(|leaf| leaf.suffixes.len() as u64).sum()
}

impl Branch {
    fn insert_leaf(&mut self, index: usize, bound: Item, leaf: Leaf) {
        if self.leaves.len() == self.leaves.capacity() {
            self.bounds.reserve_exact(self.leaves.len() / 8 + 1);
            self.leaves.reserve_exact(self.leaves.len() / 8 + 1);
        }
        self.bounds.insert(index, bound);
        self.leaves.insert(index, leaf);
    }

    /// Merges the leaf at `index` into its predecessor if it is empty, or if both are small.
    fn merge_leaf(&mut self, index: usize) -> Option<()> {
        let [previous, leaf] = self.leaves.get(index.checked_sub(1)?..=index)? else { return None };
        if !leaf.suffixes.is_empty() {
            if previous.suffixes.len() + leaf.suffixes.len() > MAX_LEAF_LENGTH * 3 / 4
                || self.bounds[index - 1].get_prefix() != self.bounds[index].get_prefix()
            {
                return None;
            }
            self.leaves[index - 1] = Leaf::from_parts([previous, leaf].map(Leaf::get_verified_suffixes));
        }
        self.bounds.remove(index);
        self.leaves.remove(index);
        if self.leaves.len() < self.leaves.capacity() * 3 / 4 {
            self.bounds.shrink_to_fit();
            self.leaves.shrink_to_fit();
        }
        Some(())
    }

    /// Yields the items of the leaf at `index`.
    fn iter_items(&self, index: usize) -> impl DoubleEndedIterator<Item = Item> {
        let prefix = self.bounds[index].get_prefix();
        self.leaves[index].get_verified_suffixes().iter().map(move |suffix| Item(prefix.0 | suffix.get_bits()))
    }
}

/// The index of a branch, and that of a leaf in it.
type LeafPosition = (usize, usize);

pub struct ScoreTree {
    /// The first bound of each branch.
    bounds: Vec<Item>,
    branches: Vec<Branch>,
    item_count: u64,
    /// The changes that the leaves lack, each with whether it is an insertion.
    pending: ArrayVec<(Item, bool), MAX_PENDING_COUNT>,
}

impl Default for ScoreTree {
    fn default() -> ScoreTree {
        let branch = Branch { bounds: vec![Item::MIN], leaves: vec![Leaf::default()], item_count: 0 };
        ScoreTree { bounds: vec![Item::MIN], branches: vec![branch], item_count: 0, pending: ArrayVec::new() }
    }
}

impl ScoreTree {
    /// `old_item` must be in the tree, and `item` must not.
    #[inline]
    pub fn replace_item(&mut self, old_item: Option<Item>, item: Option<Item>) {
        if self.pending.remaining_capacity() < 2 {
            self.apply_pending_changes();
        }
        self.pending.extend(old_item.map(|item| (item, false)));
        self.pending.extend(item.map(|item| (item, true)));
    }

    fn find_leaf(&self, item: Item) -> LeafPosition {
        let branch_index = find_bound_index(&self.bounds, item);
        (branch_index, find_bound_index(&self.branches[branch_index].bounds, item))
    }

    /// Does what `find_leaf` does for each pending change, one step of all searches at a time, and prefetches the leaves.
    fn locate_pending_changes(&self) -> ArrayVec<LeafPosition, MAX_PENDING_COUNT> {
        let mut searches = ArrayVec::<_, MAX_PENDING_COUNT>::from_iter(self.pending.iter().map(|&(item, _)| {
            let branch_index = find_bound_index(&self.bounds, item);
            (item, self.branches[branch_index].bounds.as_slice(), (branch_index, 0))
        }));
        for step in (0..MAX_BRANCH_LENGTH.ilog2()).rev().map(|exponent| 1 << exponent) {
            for (item, bounds, (_, index)) in &mut searches {
                let probe = (*index + step).min(bounds.len() - 1);
                *index = std::hint::select_unpredictable(bounds[probe] <= *item, probe, *index);
            }
        }
        let (positions, mut queue) =
            (ArrayVec::from_iter(searches.iter().map(|search| search.2)), PrefetchQueue::default());
        let iter_leaves = || positions.iter().map(|&(branch_index, index)| &self.branches[branch_index].leaves[index]);
        iter_leaves().for_each(|leaf| queue.push_address(std::ptr::from_ref(leaf).cast()));
        queue.issue_prefetches();
        for range in iter_leaves().map(|leaf| leaf.suffixes.as_ptr_range()) {
            queue.push_range(range.start.cast()..range.end.cast());
        }
        queue.issue_prefetches();
        positions
    }

    #[inline(never)]
    fn apply_pending_changes(&mut self) {
        let positions = self.locate_pending_changes();
        for ((item, is_insertion), position) in self.pending.take().into_iter().zip(positions) {
            // An earlier change may have split or merged a node.
            let position = if self.has_range_of(position, item) { position } else { self.find_leaf(item) };
            if is_insertion { self.insert_item(position, item) } else { self.remove_item(position, item) }
        }
    }

    #[inline(always)]
    fn has_range_of(&self, (branch_index, index): LeafPosition, item: Item) -> bool {
        self.branches.get(branch_index).is_some_and(|Branch { bounds, .. }| {
            bounds.get(index).is_some_and(|&bound| bound <= item)
                && bounds.get(index + 1).or(self.bounds.get(branch_index + 1)).is_none_or(|&bound| item < bound)
        })
    }

    fn insert_item(&mut self, (branch_index, mut index): LeafPosition, item: Item) {
        let branch = &mut self.branches[branch_index];
        if branch.bounds[index].get_prefix() != item.get_prefix() {
            index += 1;
            branch.insert_leaf(index, item.get_prefix(), Leaf::default());
        }
        let (leaf, suffix) = (&mut branch.leaves[index], item.get_suffix());
        if leaf.suffixes.len() == leaf.suffixes.capacity() {
            leaf.set_capacity(round_capacity(leaf.suffixes.len() + 1));
        }
        leaf.suffixes.insert(leaf.count_lower_suffixes(suffix), suffix);
        leaf.checksum = leaf.checksum.wrapping_add(suffix.compute_checksum());
        (branch.item_count, self.item_count) = (branch.item_count + 1, self.item_count + 1);
        if leaf.suffixes.len() == MAX_LEAF_LENGTH {
            let (lower, upper) = leaf.get_verified_suffixes().split_at(MAX_LEAF_LENGTH / 2);
            let (bound, upper_leaf) = (Item(item.get_prefix().0 | upper[0].get_bits()), Leaf::from_parts([upper, &[]]));
            *leaf = Leaf::from_parts([lower, &[]]);
            branch.insert_leaf(index + 1, bound, upper_leaf);
        }
        if branch.leaves.len() >= MAX_BRANCH_LENGTH {
            self.split_branch(branch_index);
        }
    }

    fn split_branch(&mut self, branch_index: usize) {
        let branch = &mut self.branches[branch_index];
        let bounds = branch.bounds.split_off(MAX_BRANCH_LENGTH / 2);
        let leaves = branch.leaves.split_off(MAX_BRANCH_LENGTH / 2);
        branch.bounds.shrink_to_fit();
        branch.leaves.shrink_to_fit();
        let item_count = count_items(&leaves);
        branch.item_count -= item_count;
        self.bounds.insert(branch_index + 1, bounds[0]);
        self.branches.insert(branch_index + 1, Branch { bounds, leaves, item_count });
    }

    fn remove_item(&mut self, (branch_index, index): LeafPosition, item: Item) {
        let branch = &mut self.branches[branch_index];
        let (leaf, suffix) = (&mut branch.leaves[index], item.get_suffix());
        let suffix_index = leaf.count_lower_suffixes(suffix);
        require_integrity(leaf.suffixes.get(suffix_index).is_some_and(|found| found.get_bits() == suffix.get_bits()));
        leaf.suffixes.remove(suffix_index);
        leaf.checksum = leaf.checksum.wrapping_sub(suffix.compute_checksum());
        (branch.item_count, self.item_count) = (branch.item_count - 1, self.item_count - 1);
        let length = leaf.suffixes.len();
        if length < leaf.suffixes.capacity() * 3 / 4 {
            leaf.set_capacity(round_capacity(length));
        }
        if length <= MAX_LEAF_LENGTH * 3 / 8
            && branch.merge_leaf(index).or_else(|| branch.merge_leaf(index + 1)).is_some()
        {
            self.merge_branch(branch_index).or_else(|| self.merge_branch(branch_index + 1));
        }
    }

    /// Merges the branch at `index` into its predecessor if both are small.
    fn merge_branch(&mut self, index: usize) -> Option<()> {
        let [previous, branch] = self.branches.get(index.checked_sub(1)?..=index)? else { return None };
        if previous.leaves.len() + branch.leaves.len() > MAX_BRANCH_LENGTH / 2 {
            return None;
        }
        self.bounds.remove(index);
        let (branch, previous) = (self.branches.remove(index), &mut self.branches[index - 1]);
        let first_index = previous.leaves.len();
        previous.bounds.extend(branch.bounds);
        previous.leaves.extend(branch.leaves);
        previous.item_count += branch.item_count;
        previous.merge_leaf(first_index);
        Some(())
    }

    pub fn count_scores_above(&mut self, score: i64) -> u64 {
        self.apply_pending_changes();
        let limit = Item::new(score, u16::MAX, EntryId::MAX);
        let (branch_index, index) = self.find_leaf(limit);
        let branch = &self.branches[branch_index];
        let sum_counts = |branches: &[Branch]| branches.iter().map(|branch| branch.item_count).sum::<u64>();
        require_integrity(
            sum_counts(&self.branches) == self.item_count && count_items(&branch.leaves) == branch.item_count,
        );
        sum_counts(&self.branches[branch_index + 1..])
            + count_items(&branch.leaves[index + 1..])
            + branch.iter_items(index).filter(|&item| item > limit).count() as u64
    }

    /// Visits the items that are at least `start` in ascending order, or those that are at most `start` in descending order.
    pub fn visit_items(&mut self, start: Item, is_descending: bool, mut visit: impl FnMut(Item) -> ControlFlow<()>) {
        self.apply_pending_changes();
        let (first_branch_index, first_index) = self.find_leaf(start);
        let mut branches = self.branches.iter().enumerate();
        let _ = if is_descending {
            branches.take(first_branch_index + 1).rev().try_for_each(|(branch_index, branch)| {
                let end = if branch_index == first_branch_index { first_index + 1 } else { branch.leaves.len() };
                let items = (0..end).rev().flat_map(|index| branch.iter_items(index).rev());
                items.filter(|&item| item <= start).try_for_each(&mut visit)
            })
        } else {
            branches.by_ref().skip(first_branch_index).try_for_each(|(branch_index, branch)| {
                let indexes = if branch_index == first_branch_index { first_index } else { 0 }..branch.leaves.len();
                indexes
                    .flat_map(|index| branch.iter_items(index))
                    .filter(|&item| item >= start)
                    .try_for_each(&mut visit)
            })
        };
    }

    /// Returns the highest distinct scores, each with its number of items, up to the score of the item at `item_count`.
    pub fn count_top_scores(&mut self, item_count: u64) -> Vec<(i64, u64)> {
        let (mut counts, mut total_count) = (Vec::<(i64, u64)>::new(), 0);
        self.visit_items(Item::MAX, true, |item| {
            match counts.last_mut() {
                Some((score, count)) if *score == item.get_score() => *count += 1,
                _ => counts.push((item.get_score(), 1)),
            }
            total_count += 1;
            if total_count < item_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        if let Some((score, count)) = counts.last_mut() {
            let reached_count = score.checked_sub(1).map(|lower_score| self.count_scores_above(lower_score));
            *count += reached_count.unwrap_or(self.item_count) - total_count;
        }
        counts
    }

    /// Returns an estimate. The unused capacity and the headers of the leaves add about a quarter to the items.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<ScoreTree>() + self.item_count as usize * (size_of::<Suffix>() * 5 / 4)
    }

    /// Frees one branch, and returns whether there was one. The tree may only be dropped afterwards.
    pub fn release_branch(&mut self) -> bool {
        self.branches.pop().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn list_items(tree: &mut ScoreTree, start: Item, is_descending: bool) -> Vec<Item> {
        let mut items = Vec::new();
        tree.visit_items(start, is_descending, |item| {
            items.push(item);
            ControlFlow::Continue(())
        });
        items
    }

    fn measure_heap_bytes(tree: &ScoreTree) -> usize {
        let measure_branch = |branch: &Branch| {
            let suffix_count = branch.leaves.iter().map(|leaf| leaf.suffixes.capacity()).sum::<usize>();
            suffix_count * size_of::<Suffix>() + branch.leaves.capacity() * size_of::<(Leaf, Item)>()
        };
        tree.branches.iter().map(measure_branch).sum()
    }

    #[test]
    fn matches_a_sorted_set_of_rising_scores() {
        const KEY_COUNT: u64 = 30_000;
        for (first_score, max_increment) in [(0, 1), (-5000, 3000), (i64::MIN, 1 << 59)] {
            let (mut tree, mut items) = (ScoreTree::default(), vec![None::<Item>; KEY_COUNT as usize]);
            for step in 1..=8 * KEY_COUNT {
                let random = xxh3_64(&step.to_le_bytes());
                let id = (random % KEY_COUNT) as EntryId;
                let old_score = items[id as usize].map_or(first_score, Item::get_score);
                let score = old_score.saturating_add(1 + (random >> 4) as i64 % max_increment);
                let item = Item::new(score, xxh3_64(&id.to_le_bytes()) as u16, id);
                tree.replace_item(items[id as usize].replace(item), Some(item));
                if step % 39_999 != 0 {
                    continue;
                }
                let expected = BTreeSet::from_iter(items.iter().flatten().copied());
                for start in [Item::MIN, item, Item::new(score, 0, 0), Item::MAX] {
                    assert!(list_items(&mut tree, start, false).iter().eq(expected.range(start..)));
                    assert!(list_items(&mut tree, start, true).iter().eq(expected.range(..=start).rev()));
                    let above_count = expected.iter().filter(|other| other.get_score() > start.get_score()).count();
                    assert_eq!(tree.count_scores_above(start.get_score()), above_count as u64);
                }
                let bytes_per_key = measure_heap_bytes(&tree) as f64 / expected.len() as f64;
                assert!(bytes_per_key <= 16.0 || first_score == i64::MIN, "{bytes_per_key} bytes a key");
            }
        }
    }

    #[test]
    fn change_that_could_alter_a_count_is_detected() {
        let corruptions: [fn(&mut Branch); 2] =
            [|branch| branch.leaves[0].suffixes[3].high ^= 1 << 30, |branch| branch.item_count ^= 1];
        for corrupt_branch in corruptions {
            let mut tree = ScoreTree::default();
            (1..2000).for_each(|id| tree.replace_item(None, Some(Item::new(i64::MIN + i64::from(id), 0, id))));
            corrupt_branch(&mut tree.branches[0]);
            assert!(catch_unwind(AssertUnwindSafe(|| tree.count_scores_above(i64::MIN))).is_err());
        }
    }
}
