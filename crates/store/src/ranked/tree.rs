//! A sorted, counted set of the scores of a keyspace, with 12 bytes for each. `journal/ranked-keyspaces.md` has the alternatives.
//!
//! The root is a list of segments, each a sorted array in blocks. A segment buffers its changes until it has many or is read, so a change
//! costs a few sequential cache lines instead of a descent. A segment omits the highest bits of its items, which are those of its bound.

use std::ops::ControlFlow;

use arrayvec::ArrayVec;
use latchdb_lattice::require_integrity;

use crate::table::{EntryId, PrefetchQueue};

const MAX_SEGMENT_LENGTH: usize = 8192;
const BLOCK_LENGTH: usize = 256;
/// A segment buffers between one and two times this fraction of its length, and at least `MIN_BUFFER_LENGTH` changes.
const BUFFER_DIVISOR: usize = 10;
const MIN_BUFFER_LENGTH: usize = 16;
/// The number of changes whose searches in the root overlap.
const MAX_PENDING_COUNT: usize = 64;
/// A merge skips this many suffixes with one comparison.
const SKIP_LENGTH: usize = 8;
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

/// Returns the number of `suffixes` below `bound`, in time proportional to that number.
#[inline(always)]
fn count_lower_suffixes(suffixes: &[Suffix], bound: u128) -> usize {
    let skipped_count = suffixes
        .as_chunks::<SKIP_LENGTH>()
        .0
        .iter()
        .take_while(|chunk| chunk[SKIP_LENGTH - 1].get_bits() < bound)
        .count()
        * SKIP_LENGTH;
    skipped_count
        + suffixes[skipped_count..].iter().take(SKIP_LENGTH).filter(|suffix| suffix.get_bits() < bound).count()
}

/// Adds the sorted `insertions` to the sorted `suffixes`, and moves each of those once.
fn insert_suffixes(suffixes: &mut Vec<Suffix>, insertions: &[Suffix]) {
    let mut index = 0;
    let indexes = Vec::from_iter(insertions.iter().map(|suffix| {
        index += count_lower_suffixes(&suffixes[index..], suffix.get_bits());
        index
    }));
    let mut end = suffixes.len();
    suffixes.extend_from_slice(insertions);
    for (shift, (&suffix, index)) in insertions.iter().zip(indexes).enumerate().rev() {
        suffixes.copy_within(index..end, index + shift + 1);
        (suffixes[index + shift], end) = (suffix, index);
    }
}

/// Removes one occurrence of each of the sorted `removals` from the sorted `suffixes`, which must have it.
fn remove_suffixes(suffixes: &mut Vec<Suffix>, removals: &[Suffix]) {
    let mut start = 0;
    for (shift, suffix) in removals.iter().enumerate() {
        let index = start + count_lower_suffixes(&suffixes[start..], suffix.get_bits());
        require_integrity(suffixes.get(index).is_some_and(|found| found.get_bits() == suffix.get_bits()));
        if shift > 0 {
            suffixes.copy_within(start..index, start - shift);
        }
        start = index + 1;
    }
    suffixes.drain(start - removals.len()..start);
}

fn sum_checksums(suffixes: &[Suffix]) -> u64 {
    suffixes.iter().fold(0, |sum, suffix| sum.wrapping_add(suffix.compute_checksum()))
}

#[derive(Default)]
#[repr(align(64))]
struct Segment {
    insertions: Vec<Suffix>,
    removals: Vec<Suffix>,
    /// The sum of the checksums of the items.
    checksum: u64,
    item_count: u32,
    /// The number of buffered changes that a merge follows. It varies, so that the segments do not all merge at one time.
    buffer_limit: u32,
    /// In ascending order. The items are these and `insertions`, without `removals`. All blocks but the last have `BLOCK_LENGTH`,
    /// because arrays of many growing sizes fragment the heap.
    blocks: Vec<Vec<Suffix>>,
}

impl Segment {
    fn from_suffixes(suffixes: &[Suffix]) -> Segment {
        let blocks = suffixes.chunks(BLOCK_LENGTH).map(<[Suffix]>::to_vec).collect();
        Segment { checksum: sum_checksums(suffixes), item_count: suffixes.len() as u32, blocks, ..Segment::default() }
    }

    /// Merges the buffered changes, and verifies the result.
    fn read_verified_blocks(&mut self) -> &[Vec<Suffix>] {
        self.merge_changes();
        let checksum = self.blocks.iter().fold(0_u64, |sum, block| sum.wrapping_add(sum_checksums(block)));
        require_integrity(checksum == self.checksum);
        &self.blocks
    }

    /// Returns the number of items that precede the first one for which `is_earlier` fails. No change may be buffered.
    fn count_earlier_items(&self, is_earlier: impl Fn(&Suffix) -> bool) -> usize {
        let index = self.blocks.partition_point(|block| is_earlier(&block[0])).saturating_sub(1);
        index * BLOCK_LENGTH + self.blocks.get(index).map_or(0, |block| block.partition_point(is_earlier))
    }

    fn merge_changes(&mut self) {
        let Segment { blocks, insertions, removals, .. } = self;
        insertions.sort_unstable_by_key(|suffix| suffix.get_bits());
        removals.sort_unstable_by_key(|suffix| suffix.get_bits());
        let Some(lowest) = [&insertions, &removals].iter().filter_map(|buffer| Some(buffer.first()?.get_bits())).min()
        else {
            return;
        };
        let first_index = blocks.partition_point(|block| block[0].get_bits() < lowest).saturating_sub(1);
        let mut suffixes = Vec::with_capacity((blocks.len() - first_index) * BLOCK_LENGTH + insertions.len());
        blocks[first_index..].iter().for_each(|block| suffixes.extend_from_slice(block));
        // An item can be in both buffers, so the insertions come first.
        insert_suffixes(&mut suffixes, &std::mem::take(insertions));
        remove_suffixes(&mut suffixes, &std::mem::take(removals));
        blocks.resize_with(first_index + suffixes.len().div_ceil(BLOCK_LENGTH), Vec::new);
        for (block, chunk) in blocks[first_index..].iter_mut().zip(suffixes.chunks(BLOCK_LENGTH)) {
            block.clear();
            block.reserve_exact(chunk.len().next_power_of_two());
            block.extend_from_slice(chunk);
        }
    }
}

pub struct ScoreTree {
    /// The lower bound of each segment. The first is `Item::MIN`.
    bounds: Vec<Item>,
    segments: Vec<Segment>,
    item_count: u64,
    /// The changes that the segments lack, each with whether it is an insertion.
    pending: ArrayVec<(Item, bool), MAX_PENDING_COUNT>,
}

impl Default for ScoreTree {
    fn default() -> ScoreTree {
        ScoreTree {
            bounds: vec![Item::MIN],
            segments: vec![Segment::default()],
            item_count: 0,
            pending: ArrayVec::new(),
        }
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

    fn find_segment(&self, item: Item) -> usize {
        self.bounds.partition_point(|&bound| bound <= item) - 1
    }

    /// Does what `find_segment` does for each pending change, one step of all searches at a time, and prefetches the buffers.
    fn locate_pending_changes(&self) -> [usize; MAX_PENDING_COUNT] {
        let (mut indexes, mut length, mut queue) =
            ([0; MAX_PENDING_COUNT], self.bounds.len(), PrefetchQueue::default());
        while length > 1 {
            let step = length / 2;
            for (index, (item, _)) in indexes.iter_mut().zip(&self.pending) {
                *index = std::hint::select_unpredictable(self.bounds[*index + step] <= *item, *index + step, *index);
            }
            length -= step;
        }
        indexes[..self.pending.len()]
            .iter()
            .for_each(|&index| queue.push_address(std::ptr::from_ref(&self.segments[index]).cast()));
        queue.issue_prefetches();
        for (&index, &(_, is_insertion)) in indexes.iter().zip(&self.pending) {
            let Segment { insertions, removals, .. } = &self.segments[index];
            queue.push_address(
                std::hint::select_unpredictable(is_insertion, insertions, removals).as_ptr_range().end.cast(),
            );
        }
        queue.issue_prefetches();
        indexes
    }

    #[inline(never)]
    fn apply_pending_changes(&mut self) {
        let (indexes, mut are_indexes_valid) = (self.locate_pending_changes(), true);
        for ((item, is_insertion), index) in self.pending.take().into_iter().zip(indexes) {
            let (mut index, suffix) =
                (if are_indexes_valid { index } else { self.find_segment(item) }, item.get_suffix());
            if self.bounds[index].get_prefix() != item.get_prefix() {
                (index, are_indexes_valid) = (index + 1, false);
                self.bounds.insert(index, item.get_prefix());
                self.segments.insert(index, Segment::default());
            }
            let (segment, sign) = (&mut self.segments[index], if is_insertion { 1 } else { u64::MAX });
            let buffer = std::hint::select_unpredictable(is_insertion, &mut segment.insertions, &mut segment.removals);
            if buffer.len() == buffer.capacity() {
                buffer.reserve_exact(segment.buffer_limit as usize / 4 + 1);
            }
            buffer.push(suffix);
            segment.checksum = segment.checksum.wrapping_add(suffix.compute_checksum().wrapping_mul(sign));
            (segment.item_count, self.item_count) =
                (segment.item_count.wrapping_add(sign as u32), self.item_count.wrapping_add(sign));
            if segment.insertions.len() + segment.removals.len() > segment.buffer_limit as usize {
                are_indexes_valid &= !self.rebalance_segment(index);
            }
        }
    }

    /// Merges the changes of the segment at `index`. Returns whether it has then split it, or joined it to its predecessor.
    #[inline(never)]
    fn rebalance_segment(&mut self, index: usize) -> bool {
        let segment = &mut self.segments[index];
        segment.merge_changes();
        let length = segment.item_count as usize;
        let buffer_length = (length / BUFFER_DIVISOR).max(MIN_BUFFER_LENGTH);
        segment.buffer_limit = (buffer_length + segment.checksum as usize % buffer_length) as u32;
        if length > MAX_SEGMENT_LENGTH {
            let suffixes = segment.read_verified_blocks().concat();
            let (lower, upper) = suffixes.split_at(length / 2);
            self.bounds.insert(index + 1, Item(self.bounds[index].get_prefix().0 | upper[0].get_bits()));
            self.segments.splice(index..=index, [lower, upper].map(Segment::from_suffixes));
            return true;
        }
        let is_joined = index > 0
            && (length == 0
                || self.segments[index - 1].item_count as usize + length <= MAX_SEGMENT_LENGTH / 2
                    && self.bounds[index - 1].get_prefix() == self.bounds[index].get_prefix());
        if is_joined {
            let (mut segment, previous) = (self.segments.remove(index), &mut self.segments[index - 1]);
            *previous = Segment::from_suffixes(
                &[previous.read_verified_blocks(), segment.read_verified_blocks()].concat().concat(),
            );
            self.bounds.remove(index);
        }
        is_joined
    }

    pub fn count_scores_above(&mut self, score: i64) -> u64 {
        self.apply_pending_changes();
        let limit = Item::new(score, u16::MAX, EntryId::MAX);
        let index = self.find_segment(limit);
        let [earlier_count, later_count] = [&self.segments[..index], &self.segments[index..]]
            .map(|segments| segments.iter().map(|segment| u64::from(segment.item_count)).sum::<u64>());
        require_integrity(earlier_count + later_count == self.item_count);
        let (prefix, segment) = (self.bounds[index].get_prefix(), &mut self.segments[index]);
        segment.read_verified_blocks();
        later_count - segment.count_earlier_items(|suffix| Item(prefix.0 | suffix.get_bits()) <= limit) as u64
    }

    /// Visits the items that are at least `start` in ascending order, or those that are at most `start` in descending order.
    pub fn visit_items(&mut self, start: Item, is_descending: bool, mut visit: impl FnMut(Item) -> ControlFlow<()>) {
        self.apply_pending_changes();
        let (first_index, segment_count) = (self.find_segment(start), self.segments.len());
        let visit_segment = |index: usize| {
            let (segment, prefix) = (&mut self.segments[index], self.bounds[index].get_prefix());
            segment.merge_changes();
            let build_item = |suffix: &Suffix| Item(prefix.0 | suffix.get_bits());
            let get_item = |index: usize| build_item(&segment.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH]);
            if is_descending {
                let end = segment.count_earlier_items(|suffix| build_item(suffix) <= start);
                (0..end).rev().map(get_item).try_for_each(&mut visit)
            } else {
                let skipped_count = segment.count_earlier_items(|suffix| build_item(suffix) < start);
                (skipped_count..segment.item_count as usize).map(get_item).try_for_each(&mut visit)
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
            self.segments[first_index..].iter_mut().for_each(|segment| _ = segment.read_verified_blocks());
            *count += reached_count.unwrap_or(self.item_count) - total_count;
        }
        counts
    }

    /// Returns an estimate. The unused capacity and the buffers add about a sixth to the items.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<ScoreTree>() + self.item_count as usize * (size_of::<Suffix>() * 7 / 6)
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
        let vectors = tree
            .segments
            .iter()
            .flat_map(|segment| segment.blocks.iter().chain([&segment.insertions, &segment.removals]));
        vectors.map(|suffixes| suffixes.capacity() * size_of::<Suffix>()).sum::<usize>()
            + size_of_val(&tree.segments[..])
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
        let corruptions: [fn(&mut Segment); 2] =
            [|segment| segment.blocks[0][3].high ^= 1 << 30, |segment| segment.item_count ^= 1];
        for corrupt_segment in corruptions {
            let mut tree = ScoreTree::default();
            (1..2000).for_each(|id| tree.replace_item(None, Some(Item::new(i64::MIN + i64::from(id), 0, id))));
            corrupt_segment(&mut tree.segments[0]);
            assert!(catch_unwind(AssertUnwindSafe(|| tree.count_scores_above(i64::MIN))).is_err());
        }
    }
}
