//! A counted, ordered set of the scores of a keyspace, with 12 bytes for each. `journal/ranked-keyspaces.md` has the alternatives.
//!
//! The root is a list of segments with disjoint ranges. A change is one search in the root, and one append. A segment omits the
//! highest bits of its items, which are those of its bound.

use std::ops::ControlFlow;

use latchdb_lattice::{BatchedIndex, require_integrity};

use super::segment::{SUFFIX_BITS, Segment, Suffix};
use crate::table::{EntryId, PrefetchQueue};

const MAX_SEGMENT_LENGTH: u32 = 4096;
/// The number of changes whose searches in the root overlap.
const GROUP_LENGTH: usize = 64;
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

    pub fn with_score(self, score: i64) -> Item {
        Item::new(score, self.get_sort_key() as u16, self.get_id())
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
        Suffix::from_bits(self.0)
    }
}

/// An insertion of an item that the tree lacks, or a removal of one that it has. The highest bit, which no item uses, tells which.
#[derive(Clone, Copy)]
pub struct ItemChange(u128);

impl ItemChange {
    #[inline(always)]
    pub fn new(item: Item, is_insertion: bool) -> ItemChange {
        ItemChange(item.0 | u128::from(is_insertion) << (u128::BITS - 1))
    }

    #[inline(always)]
    fn get_item(self) -> Item {
        Item(self.0 & u128::MAX >> 1)
    }

    #[inline(always)]
    fn is_insertion(self) -> bool {
        self.0 > u128::MAX >> 1
    }
}

pub struct ScoreTree {
    /// The lower bound of each segment. The first is `Item::MIN`.
    bounds: Vec<Item>,
    segments: Vec<Segment>,
    /// The number of items of each segment.
    item_counts: Vec<u32>,
    item_count: u32,
}

impl Default for ScoreTree {
    fn default() -> ScoreTree {
        ScoreTree { bounds: vec![Item::MIN], segments: vec![Segment::default()], item_counts: vec![0], item_count: 0 }
    }
}

impl BatchedIndex for ScoreTree {
    type Change = ItemChange;
    const BATCH_LENGTH: usize = 1024;

    fn apply_changes(&mut self, changes: &[ItemChange]) {
        changes.chunks(GROUP_LENGTH).for_each(|group| self.apply_group(group));
    }
}

impl ScoreTree {
    fn find_segment(&self, item: Item) -> usize {
        self.bounds.partition_point(|&bound| bound <= item) - 1
    }

    /// Does what `find_segment` does for each of `changes`, one step of all searches at a time, and prefetches the buffers.
    fn locate_changes(&self, changes: &[ItemChange]) -> [usize; GROUP_LENGTH] {
        let (mut indexes, mut length, mut queue) = ([0; GROUP_LENGTH], self.bounds.len(), PrefetchQueue::default());
        while length > 1 {
            let step = length / 2;
            for (index, change) in indexes.iter_mut().zip(changes) {
                *index = std::hint::select_unpredictable(
                    self.bounds[*index + step] <= change.get_item(),
                    *index + step,
                    *index,
                );
            }
            length -= step;
        }
        indexes[..changes.len()]
            .iter()
            .for_each(|&index| queue.push_address(std::ptr::from_ref(&self.segments[index]).cast()));
        queue.issue_prefetches();
        for (&index, change) in indexes.iter().zip(changes) {
            queue.push_address(self.segments[index].get_change_address(change.is_insertion()));
        }
        queue.issue_prefetches();
        indexes
    }

    #[inline(never)]
    fn apply_group(&mut self, changes: &[ItemChange]) {
        let (indexes, mut are_indexes_valid) = (self.locate_changes(changes), true);
        for (change, index) in changes.iter().zip(indexes) {
            let item = change.get_item();
            let mut index = if are_indexes_valid { index } else { self.find_segment(item) };
            if self.bounds[index].get_prefix() != item.get_prefix() {
                (index, are_indexes_valid) = (index + 1, false);
                self.insert_segment(index, item.get_prefix(), &[]);
            }
            if change.is_insertion() {
                self.segments[index].insert_suffix(item.get_suffix());
                (self.item_counts[index], self.item_count) = (self.item_counts[index] + 1, self.item_count + 1);
                if self.item_counts[index] > MAX_SEGMENT_LENGTH {
                    self.split_segment(index);
                    are_indexes_valid = false;
                }
            } else {
                require_integrity(self.item_counts[index] > 0);
                (self.item_counts[index], self.item_count) = (self.item_counts[index] - 1, self.item_count - 1);
                if self.segments[index].remove_suffix(item.get_suffix()) || self.item_counts[index] == 0 {
                    self.segments[index].apply_removals();
                    are_indexes_valid &= !self.join_small_segment(index);
                }
            }
        }
    }

    fn insert_segment(&mut self, index: usize, bound: Item, suffixes: &[Suffix]) {
        self.bounds.insert(index, bound);
        self.segments.insert(index, Segment::from_suffixes(suffixes));
        self.item_counts.insert(index, suffixes.len() as u32);
    }

    fn collect_suffixes(&self, index: usize) -> Vec<Suffix> {
        let suffixes = self.segments[index].collect_verified_suffixes();
        require_integrity(suffixes.len() == self.item_counts[index] as usize);
        suffixes
    }

    #[inline(never)]
    fn split_segment(&mut self, index: usize) {
        let mut suffixes = self.collect_suffixes(index);
        let lower_count = suffixes.len() / 2;
        suffixes.select_nth_unstable_by_key(lower_count, |suffix| suffix.get_bits());
        let (lower, upper) = suffixes.split_at(lower_count);
        (self.segments[index], self.item_counts[index]) = (Segment::from_suffixes(lower), lower_count as u32);
        self.insert_segment(index + 1, Item(self.bounds[index].get_prefix().0 | upper[0].get_bits()), upper);
    }

    /// Joins the segment at `index` to its predecessor if it is empty, or if both are small. Returns whether it did.
    #[inline(never)]
    fn join_small_segment(&mut self, index: usize) -> bool {
        let is_joined = index > 0
            && (self.item_counts[index] == 0
                || self.item_counts[index - 1] + self.item_counts[index] <= MAX_SEGMENT_LENGTH * 3 / 4
                    && self.bounds[index - 1].get_prefix() == self.bounds[index].get_prefix());
        if is_joined {
            let suffixes = self.collect_suffixes(index);
            suffixes.iter().for_each(|&suffix| self.segments[index - 1].insert_suffix(suffix));
            self.item_counts[index - 1] += self.item_counts.remove(index);
            self.segments.remove(index);
            self.bounds.remove(index);
        }
        is_joined
    }

    pub fn count_scores_above(&self, score: i64) -> u64 {
        let limit = Item::new(score, u16::MAX, EntryId::MAX);
        let index = self.find_segment(limit);
        let (earlier, later) = self.item_counts.split_at(index + 1);
        let [earlier_count, later_count] =
            [earlier, later].map(|counts| counts.iter().copied().fold(0, u32::wrapping_add));
        require_integrity(earlier_count.wrapping_add(later_count) == self.item_count);
        let has_prefix = self.bounds[index].get_prefix() == limit.get_prefix();
        let limit = if has_prefix { limit } else { Item::MAX }.get_suffix();
        u64::from(later_count) + self.segments[index].count_items_above(limit, self.item_counts[index]) as u64
    }

    /// Visits the items that are at least `start` in ascending order, or those that are at most `start` in descending order.
    pub fn visit_items(&mut self, start: Item, is_descending: bool, mut visit: impl FnMut(Item) -> ControlFlow<()>) {
        let (first_index, segment_count) = (self.find_segment(start), self.segments.len());
        let visit_segment = |index: usize| {
            let (segment, prefix) = (&mut self.segments[index], self.bounds[index].get_prefix());
            segment.sort_items();
            let build_item = |suffix: &Suffix| Item(prefix.0 | suffix.get_bits());
            let get_item = |index: usize| build_item(&segment.get_suffix(index));
            if is_descending {
                let end = segment.count_earlier_items(|suffix| build_item(suffix) <= start);
                (0..end).rev().map(get_item).try_for_each(&mut visit)
            } else {
                let skipped_count = segment.count_earlier_items(|suffix| build_item(suffix) < start);
                (skipped_count..self.item_counts[index] as usize).map(get_item).try_for_each(&mut visit)
            }
        };
        let _ = match is_descending {
            true => (0..=first_index).rev().try_for_each(visit_segment),
            false => (first_index..segment_count).try_for_each(visit_segment),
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
            let first_index = self.find_segment(Item::new(*score, u16::MAX, EntryId::MAX));
            (first_index..self.segments.len()).for_each(|index| _ = self.collect_suffixes(index));
            *count += reached_count.unwrap_or(self.item_count.into()) - total_count;
        }
        counts
    }

    /// Returns about the memory of `item_count` items. The unused capacity and the removals add about a sixth.
    pub fn estimate_memory_bytes(item_count: usize) -> usize {
        item_count * (size_of::<Suffix>() * 7 / 6)
    }

    /// Frees one segment, and returns whether there was one. The tree may only be dropped afterwards.
    pub fn release_segment(&mut self) -> bool {
        self.segments.pop().is_some()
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
        tree.segments.iter().map(Segment::measure_heap_bytes).sum()
    }

    #[test]
    fn matches_a_sorted_set_of_rising_scores() {
        const KEY_COUNT: u64 = 30_000;
        for (first_score, max_increment) in [(0, 1), (-5000, 3000), (i64::MIN, 1 << 59)] {
            let (mut tree, mut items) = (ScoreTree::default(), vec![None::<Item>; KEY_COUNT as usize]);
            let mut changes = Vec::new();
            for step in 1..=8 * KEY_COUNT {
                let random = xxh3_64(&step.to_le_bytes());
                let id = (random % KEY_COUNT) as EntryId;
                let old_score = items[id as usize].map_or(first_score, Item::get_score);
                let score = old_score.saturating_add(1 + (random >> 4) as i64 % max_increment);
                let item = Item::new(score, xxh3_64(&id.to_le_bytes()) as u16, id);
                let removal = items[id as usize].replace(item).map(|item| ItemChange::new(item, false));
                changes.extend(removal.into_iter().chain([ItemChange::new(item, true)]));
                if step % 39_999 != 0 {
                    continue;
                }
                tree.apply_changes(&std::mem::take(&mut changes));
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
        let corruptions: [fn(&mut ScoreTree); 2] =
            [|tree| tree.segments[0].corrupt_suffix(), |tree| tree.item_counts[0] ^= 1];
        for corrupt_tree in corruptions {
            let mut tree = ScoreTree::default();
            let items = (1..2000).map(|id| Item::new(i64::MIN + i64::from(id), 0, id));
            tree.apply_changes(&Vec::from_iter(items.map(|item| ItemChange::new(item, true))));
            corrupt_tree(&mut tree);
            assert!(catch_unwind(AssertUnwindSafe(|| tree.count_scores_above(i64::MIN))).is_err());
        }
    }
}
