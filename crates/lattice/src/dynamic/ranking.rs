//! The members of a value in rank order. A rank is not monotone, so it is only stable for a value that is final.
//!
//! The order comes from a sample sort: members are distributed into ranges until each range is small enough to sort in
//! one step. Those ranges are the blocks of the result.

use crate::pieces::Position;
use crate::{Lattice, LatticeType, Member, Value};

/// The number of members that one poll distributes or sorts.
const STEP_MEMBER_COUNT: usize = 2048;
/// Keeps the splitters and the ends of the ranges in the L1 cache.
const MAX_RANGE_COUNT: usize = 128;
const SAMPLES_PER_RANGE: usize = 16;

/// A member after its sort key, so that tuples compare in rank order.
type Entry = (i64, Member);

/// The members of a `set`, `map` or `top(k)`, by descending score (ascending in `map(min)`) and then by member.
///
/// The members of a set, and of a map of other things than numbers, all have score 0.
#[derive(Clone, Debug, Default)]
pub struct Ranking {
    is_ascending: bool,
    /// Sorted and not empty, each after the index of its first entry.
    blocks: Vec<(usize, Box<[Entry]>)>,
}

impl Value {
    /// Returns the number of members of a `set`, `map` or `top(k)`, and 0 for any other value.
    pub fn count_members(&self) -> usize {
        match self {
            Value::Set(set) => set.len(),
            Value::Map(map) => map.len(),
            Value::Top(top) => top.get_entries().len(),
            _ => 0,
        }
    }
}

impl Ranking {
    /// Yields the members from index `start` on, each with its score.
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = (&[u8], i64)> {
        let blocks = &self.blocks[self.blocks.partition_point(|(first, block)| first + block.len() <= start)..];
        let entries = blocks.iter().flat_map(move |(first, block)| &block[start.saturating_sub(*first)..]);
        entries.map(|(sort_key, member)| (&**member, self.convert_sort_key(*sort_key)))
    }

    /// Returns the index and the score of `member`. `value` is the one that was ranked.
    pub fn find_member(&self, value: &Value, member: &[u8]) -> Option<(usize, i64)> {
        let score = match value {
            Value::Top(top) => top.get_entries().iter().find(|entry| *entry.member == *member)?.score,
            Value::Map(map) => map.get(member)?.get_score(),
            _ => 0,
        };
        let compare_entry = |entry: &Entry| (entry.0, &*entry.1).cmp(&(self.convert_sort_key(score), member));
        let block_index = self.blocks.partition_point(|(_, block)| compare_entry(&block[0]).is_le()).checked_sub(1)?;
        let (first, block) = &self.blocks[block_index];
        Some((first + block.binary_search_by(compare_entry).ok()?, score))
    }

    fn get_member_count(&self) -> usize {
        self.blocks.last().map_or(0, |(first, block)| first + block.len())
    }

    /// Returns the bytes allocated in addition to the ranked value.
    pub fn get_heap_size(&self) -> usize {
        self.get_member_count() * size_of::<Entry>() + size_of_val(self.blocks.as_slice())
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

/// Entries on their way into consecutive ranges.
#[derive(Clone, Debug)]
struct Partition {
    /// The lowest entry of each range but the first.
    splitters: Vec<Entry>,
    ranges: Vec<Vec<Entry>>,
}

impl Partition {
    /// Prepares for `entry_count` entries, which include the more than `2 * SAMPLES_PER_RANGE` in `entries`.
    fn new(entries: &[Entry], entry_count: usize) -> Partition {
        let range_count = (2 * entry_count).div_ceil(STEP_MEMBER_COUNT).min(MAX_RANGE_COUNT);
        let stride = entries.len().div_ceil(range_count * SAMPLES_PER_RANGE);
        let mut sample = Vec::from_iter(entries.iter().step_by(stride));
        sample.sort_unstable();
        let splitters = Vec::from_iter(sample.into_iter().step_by(SAMPLES_PER_RANGE).skip(1).cloned());
        let ranges = (0..=splitters.len()).map(|_| Vec::with_capacity(entry_count / range_count * 3 / 2)).collect();
        Partition { splitters, ranges }
    }

    fn insert_entry(&mut self, entry: Entry) {
        self.ranges[self.splitters.partition_point(|splitter| *splitter <= entry)].push(entry);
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
    input: Vec<Entry>,
    partition: Option<Partition>,
    /// The unsorted ranges after that of `partition`, the first one last.
    pending_ranges: Vec<Vec<Entry>>,
}

impl RankingBuilder {
    /// A value without members gives an empty ranking.
    pub fn new(value: Value, lattice_type: &LatticeType) -> RankingBuilder {
        let is_ascending = matches!(lattice_type, LatticeType::Map(element) if **element == LatticeType::Min);
        RankingBuilder {
            value,
            ranking: Ranking { is_ascending, blocks: Vec::new() },
            next_position: Some(Position::default()),
            input: Vec::new(),
            partition: None,
            pending_ranges: Vec::new(),
        }
    }

    /// Does one step. Returns the ranking once it is complete, after which the builder is empty.
    pub fn poll(&mut self) -> Option<Ranking> {
        self.next_position = self.next_position.and_then(|start| self.read_members(start));
        let entry_count = if self.next_position.is_some() { self.value.count_members() } else { self.input.len() };
        if self.partition.is_none() && entry_count <= STEP_MEMBER_COUNT {
            let mut block = std::mem::take(&mut self.input).into_boxed_slice();
            block.sort_unstable();
            if !block.is_empty() {
                self.ranking.blocks.push((self.ranking.get_member_count(), block));
            }
        } else {
            let partition = self.partition.get_or_insert_with(|| Partition::new(&self.input, entry_count));
            let start = self.input.len().saturating_sub(STEP_MEMBER_COUNT);
            self.input.drain(start..).for_each(|entry| partition.insert_entry(entry));
            if start > 0 || self.next_position.is_some() {
                return None;
            }
            self.pending_ranges.extend(self.partition.take()?.ranges.into_iter().rev());
        }
        let Some(range) = self.pending_ranges.pop() else { return Some(std::mem::take(&mut self.ranking)) };
        self.input = range;
        None
    }

    /// Does all remaining steps.
    pub fn finish(mut self) -> Ranking {
        loop {
            if let Some(ranking) = self.poll() {
                return ranking;
            }
        }
    }

    /// Adds one step's members from `start` on to `input`, and returns the position of the next one.
    fn read_members(&mut self, start: Position) -> Option<Position> {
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
        self.input.reserve_exact(self.value.count_members().min(STEP_MEMBER_COUNT));
        for (_, member, score) in members.by_ref().take(STEP_MEMBER_COUNT) {
            self.input.push((self.ranking.convert_sort_key(score), member.clone()));
        }
        members.next().map(|(position, ..)| position)
    }
}
