//! The members of a value in rank order. A rank is not monotone, so it is only stable for a value that is final.
//!
//! The order comes from a sample sort: members are distributed into ranges until each range is small enough to sort in
//! one step. Those ranges are the blocks of the result, and each is sorted when it is first needed.

use std::ops::Range;

use crate::checksum::{combine_words, require_integrity, sum_words};
use crate::member::hash_member;
use crate::pieces::Position;
use crate::{Lattice, LatticeType, Member, Value};

/// The number of members that one poll distributes.
const STEP_MEMBER_COUNT: usize = 4096;
/// A block of this size takes a millisecond or two to sort.
const MAX_BLOCK_LENGTH: usize = 4 * STEP_MEMBER_COUNT;
/// The number of entries of a block that share a checksum.
const CHUNK_LENGTH: usize = 32;
const SAMPLES_PER_RANGE: usize = 4;
/// The members of the first step are the sample.
const MAX_RANGE_COUNT: usize = STEP_MEMBER_COUNT / SAMPLES_PER_RANGE;

/// A member after its sort key, so that tuples compare in rank order.
type Entry = (i64, Member);

/// The members of a `set`, `map` or `top(k)`, by descending score (ascending in `map(min)`) and then by member.
///
/// The members of a set, and of a map of other things than numbers, all have score 0.
#[derive(Clone, Debug, Default)]
pub struct Ranking {
    is_ascending: bool,
    blocks: Vec<Block>,
    /// The heap size of the members.
    member_bytes: usize,
}

#[derive(Clone, Debug)]
struct Block {
    /// The number of entries in earlier blocks.
    start: usize,
    /// Above every entry of an earlier block, and not above any of this one. `None` in the first block.
    splitter: Option<Entry>,
    entries: Box<[Entry]>,
    /// One for each `CHUNK_LENGTH` entries.
    checksums: Box<[u32]>,
    is_sorted: bool,
}

fn compute_chunk_checksum(entries: &[Entry]) -> u32 {
    sum_words(entries.iter().map(|(sort_key, member)| combine_words([hash_member(member), *sort_key as u64]))) as u32
}

fn compute_checksums(entries: &[Entry]) -> Box<[u32]> {
    entries.chunks(CHUNK_LENGTH).map(compute_chunk_checksum).collect()
}

impl Block {
    fn get_end(&self) -> usize {
        self.start + self.entries.len()
    }

    /// Returns the number of entries that it had to sort.
    fn sort_entries(&mut self) -> usize {
        if std::mem::replace(&mut self.is_sorted, true) {
            return 0;
        }
        require_integrity(self.checksums == compute_checksums(&self.entries));
        self.entries.sort_unstable();
        self.checksums = compute_checksums(&self.entries);
        self.entries.len()
    }

    fn get_sorted_entries(&self) -> &[Entry] {
        assert!(self.is_sorted, "a block of a ranking was read before Ranking::sort_selection");
        &self.entries
    }

    /// Yields the sorted entries from index `start` of the block on, and verifies each chunk that it enters.
    fn iter_from(&self, start: usize) -> impl Iterator<Item = &Entry> {
        let chunks = self.get_sorted_entries().chunks(CHUNK_LENGTH).zip(&self.checksums).skip(start / CHUNK_LENGTH);
        let entries = chunks.flat_map(|(chunk, &checksum)| {
            require_integrity(checksum == compute_chunk_checksum(chunk));
            chunk
        });
        entries.skip(start % CHUNK_LENGTH)
    }
}

/// The part of a [`Ranking`] that a reader needs.
#[derive(Clone, Debug)]
pub enum RankSelection<'a> {
    Indexes(Range<usize>),
    Member(&'a [u8]),
}

impl Value {
    /// Returns the number of members of a `set`, `map` or `top(k)`, and 0 for any other value.
    pub fn count_members(&self) -> usize {
        match self {
            Value::Set(set) => set.len(),
            Value::Map(map) => map.len(),
            Value::Top(top) => top.count_entries(),
            _ => 0,
        }
    }
}

impl Ranking {
    /// Makes `selection` readable, and returns the number of members that it had to sort. `value` is the one that was ranked.
    pub fn sort_selection(&mut self, value: &Value, selection: RankSelection<'_>) -> usize {
        match selection {
            RankSelection::Indexes(indexes) => {
                let first_index = self.find_block_index(indexes.start);
                let blocks = self.blocks[first_index..].iter_mut();
                blocks.take_while(|block| block.start < indexes.end).map(Block::sort_entries).sum()
            }
            RankSelection::Member(member) => {
                self.locate_member(value, member).map_or(0, |(block_index, _)| self.blocks[block_index].sort_entries())
            }
        }
    }

    /// Yields the members from index `start` on, each with its score. Only sorted members may be taken.
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = (&[u8], i64)> {
        let blocks = self.blocks[self.find_block_index(start)..].iter();
        let entries = blocks.flat_map(move |block| block.iter_from(start.saturating_sub(block.start)));
        entries.map(|(sort_key, member)| (&**member, self.convert_sort_key(*sort_key)))
    }

    /// Returns the index and the score of `member`, which must be sorted. `value` is the one that was ranked.
    pub fn find_member(&self, value: &Value, member: &[u8]) -> Option<(usize, i64)> {
        let (block_index, entry) = self.locate_member(value, member)?;
        let block = &self.blocks[block_index];
        let index = block.get_sorted_entries().partition_point(|other| *other < entry);
        // The entries on both sides of `index` prove the result of the search.
        let next_entry = block.iter_from(index.saturating_sub(1)).nth(index.min(1));
        (next_entry == Some(&entry)).then(|| (block.start + index, self.convert_sort_key(entry.0)))
    }

    fn find_block_index(&self, member_index: usize) -> usize {
        self.blocks.partition_point(|block| block.get_end() <= member_index)
    }

    /// Returns the index of the only block that can hold `member`, and its entry.
    fn locate_member(&self, value: &Value, member: &[u8]) -> Option<(usize, Entry)> {
        let score = match value {
            Value::Top(top) => top.get_entries().iter().find(|entry| *entry.member == *member)?.score,
            Value::Map(map) => map.get(member)?.get_score(),
            _ => 0,
        };
        let entry = (self.convert_sort_key(score), member.into());
        Some((self.blocks.partition_point(|block| block.splitter.as_ref() <= Some(&entry)).checked_sub(1)?, entry))
    }

    fn get_member_count(&self) -> usize {
        self.blocks.last().map_or(0, Block::get_end)
    }

    fn push_block(&mut self, UnsortedRange { splitter, entries }: UnsortedRange) {
        self.member_bytes += entries.iter().map(|(_, member)| member.get_heap_size()).sum::<usize>();
        if !entries.is_empty() {
            self.blocks.push(Block {
                start: self.get_member_count(),
                splitter,
                checksums: compute_checksums(&entries),
                entries: entries.into(),
                is_sorted: false,
            });
        }
    }

    /// Includes the long members. It shares those with the ranked value, but can outlive that.
    pub fn get_heap_size(&self) -> usize {
        self.get_member_count() * size_of::<Entry>() + self.member_bytes + size_of_val(self.blocks.as_slice())
    }

    /// Frees a bounded number of the last members. Returns whether any remain.
    pub fn release_block(&mut self) -> bool {
        self.blocks.pop();
        !self.blocks.is_empty()
    }

    /// Converts a score to its ascending sort key, or back. Unlike negation, the complement cannot overflow.
    fn convert_sort_key(&self, score: i64) -> i64 {
        if self.is_ascending { score } else { !score }
    }
}

#[derive(Clone, Debug, Default)]
struct UnsortedRange {
    /// See `Block::splitter`.
    splitter: Option<Entry>,
    entries: Vec<Entry>,
}

/// Words that compare like an entry, unless they are equal.
type Prefix = (u128, u128);

#[inline]
fn get_prefix((sort_key, member): &Entry) -> Prefix {
    let (first, last) = member.get_prefix_words();
    (u128::from((sort_key ^ i64::MIN) as u64) << 64 | first >> 64, first << 64 | u128::from(last))
}

/// Entries on their way into consecutive ranges.
#[derive(Clone, Debug)]
struct Partition {
    /// The splitter of each range but the first, and then maximal values.
    prefixes: Box<[Prefix; MAX_RANGE_COUNT]>,
    ranges: Vec<UnsortedRange>,
}

impl Partition {
    /// Prepares for `entry_count` entries, which include the more than `2 * SAMPLES_PER_RANGE` in `input`.
    fn new(input: &UnsortedRange, entry_count: usize) -> Partition {
        let range_count = (2 * entry_count).div_ceil(STEP_MEMBER_COUNT).min(MAX_RANGE_COUNT);
        let stride = input.entries.len().div_ceil(range_count * SAMPLES_PER_RANGE);
        let mut sample = Vec::from_iter(input.entries.iter().step_by(stride));
        sample.sort_unstable();
        let splitters = sample.into_iter().step_by(SAMPLES_PER_RANGE).skip(1);
        let mut prefixes = Box::new([(u128::MAX, u128::MAX); MAX_RANGE_COUNT]);
        prefixes.iter_mut().zip(splitters.clone()).for_each(|(prefix, splitter)| *prefix = get_prefix(splitter));
        let create_range = |splitter: Option<&Entry>| UnsortedRange {
            splitter: splitter.cloned(),
            entries: Vec::with_capacity(entry_count / range_count * 3 / 2),
        };
        let ranges = [input.splitter.as_ref()].into_iter().chain(splitters.map(Some)).map(create_range).collect();
        Partition { prefixes, ranges }
    }

    /// Returns the number of splitters with a lower prefix, for each of `prefixes`. The binary searches take no branch,
    /// and advance together, so that the processor overlaps them.
    fn search_splitters(&self, prefixes: &[Prefix]) -> Vec<usize> {
        let mut indexes = vec![0; prefixes.len()];
        for distance in (0..self.ranges.len().next_power_of_two().ilog2()).rev().map(|level| 1 << level) {
            for (index, &(high, low)) in indexes.iter_mut().zip(prefixes) {
                let splitter = self.prefixes[(*index + distance - 1) % MAX_RANGE_COUNT];
                *index += distance * usize::from(splitter.0.borrowing_sub(high, splitter.1 < low).1);
            }
        }
        indexes
    }

    fn insert_entries(&mut self, entries: std::vec::Drain<'_, Entry>) {
        let prefixes = Vec::from_iter(entries.as_slice().iter().map(get_prefix));
        let indexes = self.search_splitters(&prefixes);
        for ((entry, prefix), mut index) in entries.zip(prefixes).zip(indexes) {
            if self.prefixes[index] == prefix {
                index += self.ranges[index + 1..].partition_point(|range| range.splitter.as_ref() <= Some(&entry));
            }
            self.ranges[index].entries.push(entry);
        }
    }
}

/// Builds a [`Ranking`] in bounded steps.
#[derive(Clone, Debug)]
pub struct RankingBuilder {
    value: Value,
    ranking: Ranking,
    /// The next member of `value`, or `None` once all are read.
    next_position: Option<Position>,
    /// The entries that have yet to enter `partition`.
    input: UnsortedRange,
    partition: Option<Partition>,
    /// The unsorted ranges after that of `partition`, the first one last.
    pending_ranges: Vec<UnsortedRange>,
}

impl RankingBuilder {
    /// A value without members gives an empty ranking.
    pub fn new(value: Value, lattice_type: &LatticeType) -> RankingBuilder {
        let is_ascending = matches!(lattice_type, LatticeType::Map(element) if **element == LatticeType::Min);
        RankingBuilder {
            value,
            ranking: Ranking { is_ascending, ..Ranking::default() },
            next_position: Some(Position::default()),
            input: UnsortedRange::default(),
            partition: None,
            pending_ranges: Vec::new(),
        }
    }

    /// Does one step. Returns the ranking once it is complete, after which the builder is empty.
    pub fn poll(&mut self) -> Option<Ranking> {
        self.next_position = self.next_position.and_then(|start| self.read_members(start));
        let entry_count =
            if self.next_position.is_some() { self.value.count_members() } else { self.input.entries.len() };
        if self.partition.is_none() && entry_count <= MAX_BLOCK_LENGTH {
            if self.next_position.is_some() {
                return None;
            }
            self.ranking.push_block(std::mem::take(&mut self.input));
        } else {
            let partition = self.partition.get_or_insert_with(|| Partition::new(&self.input, entry_count));
            let start = self.input.entries.len().saturating_sub(STEP_MEMBER_COUNT);
            partition.insert_entries(self.input.entries.drain(start..));
            if start > 0 || self.next_position.is_some() {
                return None;
            }
            self.pending_ranges.extend(self.partition.take()?.ranges.into_iter().rev());
        }
        let Some(range) = self.pending_ranges.pop() else { return Some(std::mem::take(&mut self.ranking)) };
        self.input = range;
        None
    }

    /// Does all remaining steps, and sorts every member.
    pub fn finish(mut self) -> Ranking {
        loop {
            if let Some(mut ranking) = self.poll() {
                ranking.sort_selection(&self.value, RankSelection::Indexes(0..usize::MAX));
                return ranking;
            }
        }
    }

    /// Adds one step's members from `start` on to `input`, and returns the position of the next one.
    fn read_members(&mut self, start: Position) -> Option<Position> {
        match &self.value {
            Value::Map(map) => map.preload_members(start, STEP_MEMBER_COUNT),
            Value::Set(set) => set.preload_members(start, STEP_MEMBER_COUNT),
            _ => {}
        }
        let mut members: Box<dyn Iterator<Item = (Position, &Member, i64)>> = match &self.value {
            Value::Map(map) => {
                Box::new(map.iter_from(start).map(|(at, member, value)| (at, member, value.get_score())))
            }
            Value::Set(set) => Box::new(set.iter_from(start).map(|(at, member)| (at, member, 0))),
            Value::Top(top) => {
                let entries = top.get_entries().iter().enumerate().skip(start.index);
                Box::new(entries.map(|(index, entry)| (Position::from_index(index), &entry.member, entry.score)))
            }
            _ => return None,
        };
        self.input.entries.reserve_exact(self.value.count_members().min(STEP_MEMBER_COUNT));
        for (_, member, score) in members.by_ref().take(STEP_MEMBER_COUNT) {
            self.input.entries.push((self.ranking.convert_sort_key(score), member.clone()));
        }
        members.next().map(|(position, ..)| position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn changed_entry_is_detected_before_it_is_read_or_sorted() {
        let mut set = Set::default();
        (0..100).for_each(|member| _ = set.insert(&[member]));
        let value = Value::from(set);
        let mut ranking = RankingBuilder::new(value.clone(), &LatticeType::Set).finish();
        ranking.blocks[0].entries[64].1 = [0][..].into();
        assert_eq!(ranking.iter_from(0).take(64).count(), 64);
        assert!(is_corruption_reported(|| ranking.iter_from(64).next()));
        assert!(is_corruption_reported(|| ranking.find_member(&value, &[64])));
        ranking.blocks[0].is_sorted = false;
        assert!(is_corruption_reported(|| ranking.blocks[0].sort_entries()));
    }
}
