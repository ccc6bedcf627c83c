//! The members of a value in rank order. A rank is not monotone, so it is only stable for a value that is final.

use std::collections::BTreeSet;

use crate::pieces::Position;
use crate::{LatticeType, Member, RankedMember, Value};

/// The number of members that one poll sorts. Moving a sorted member to the result is several times cheaper.
const SORT_STEP: usize = 256;
const MOVE_STEP: usize = 8 * SORT_STEP;

/// The members of a `set`, `map` or `top(k)`, by descending score (ascending in `map(min)`) and then by member.
///
/// The members of a set, and of a map of other things than numbers, all have score 0.
#[derive(Clone, Debug, Default)]
pub struct Ranking {
    value: Value,
    is_ascending: bool,
    entries: Vec<RankedMember>,
}

fn get_score(value: &Value) -> i64 {
    // The type only matters for bottom, which is not a member's value.
    value.get_number(&LatticeType::Counter).unwrap_or(0)
}

impl Ranking {
    pub fn get_entries(&self) -> &[RankedMember] {
        &self.entries
    }

    /// Returns the index of `member` in [`get_entries`](Ranking::get_entries).
    pub fn find_index(&self, member: &[u8]) -> Option<usize> {
        let score = match &self.value {
            Value::Top(_) => return self.entries.iter().position(|entry| *entry.member == *member),
            Value::Map(map) => get_score(map.get(member)?),
            _ => 0,
        };
        let target = (self.convert_sort_key(score), member);
        self.entries.binary_search_by(|entry| (self.convert_sort_key(entry.score), &*entry.member).cmp(&target)).ok()
    }

    /// Returns the bytes allocated in addition to the ranked value.
    pub fn get_heap_size(&self) -> usize {
        self.entries.capacity() * size_of::<RankedMember>()
    }

    /// Converts a score to its ascending sort key, or back. Unlike negation, the complement cannot overflow.
    fn convert_sort_key(&self, score: i64) -> i64 {
        if self.is_ascending { score } else { !score }
    }
}

/// Builds a [`Ranking`] in bounded steps.
#[derive(Clone, Debug)]
pub struct RankingBuilder {
    ranking: Ranking,
    /// The next member to sort, or `None` once all are in `sorted`.
    next_position: Option<Position>,
    sorted: BTreeSet<(i64, Member)>,
}

impl RankingBuilder {
    /// A value without members gives an empty ranking.
    pub fn new(value: Value, lattice_type: &LatticeType) -> RankingBuilder {
        let is_ascending = matches!(lattice_type, LatticeType::Map(element) if **element == LatticeType::Min);
        let entries = match &value {
            Value::Top(top) => top.get_entries().to_vec(),
            _ => Vec::new(),
        };
        let ranking = Ranking { value, is_ascending, entries };
        RankingBuilder { ranking, next_position: Some(Position::default()), sorted: BTreeSet::new() }
    }

    /// Does one step. Returns the ranking once it is complete, after which the builder is empty.
    pub fn poll(&mut self) -> Option<Ranking> {
        if let Some(start) = self.next_position {
            self.next_position = self.sort_members(start);
            if self.next_position.is_some() {
                return None;
            }
            self.ranking.entries.reserve_exact(self.sorted.len());
        }
        for (sort_key, member) in std::iter::from_fn(|| self.sorted.pop_first()).take(MOVE_STEP) {
            let score = self.ranking.convert_sort_key(sort_key);
            self.ranking.entries.push(RankedMember { member, score });
        }
        self.sorted.is_empty().then(|| std::mem::take(&mut self.ranking))
    }

    /// Does all remaining steps.
    pub fn finish(mut self) -> Ranking {
        loop {
            if let Some(ranking) = self.poll() {
                return ranking;
            }
        }
    }

    /// Sorts `SORT_STEP` members from `start` on, and returns the position of the next one.
    fn sort_members(&mut self, start: Position) -> Option<Position> {
        let mut members: Box<dyn Iterator<Item = (Position, &Member, i64)>> = match &self.ranking.value {
            Value::Map(map) => Box::new(map.iter_from(start).map(|(at, member, value)| (at, member, get_score(value)))),
            Value::Set(set) => Box::new(set.iter_from(start).map(|(at, member)| (at, member, 0))),
            _ => return None,
        };
        for (_, member, score) in members.by_ref().take(SORT_STEP) {
            self.sorted.insert((self.ranking.convert_sort_key(score), member.clone()));
        }
        members.next().map(|(position, ..)| position)
    }
}
