//! A position in each of a set of streams.

use serde::{Deserialize, Serialize};

use crate::StreamId;

/// Maps streams to their last applied sequence numbers. An absent stream is at 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(StreamId, u64)>")]
pub struct Frontier(Vec<(StreamId, u64)>);

impl Frontier {
    /// Returns the positions, sorted by stream, with no duplicate and no zero.
    pub fn get_positions(&self) -> &[(StreamId, u64)] {
        &self.0
    }

    pub fn list_streams(&self) -> impl Iterator<Item = StreamId> {
        self.0.iter().map(|position| position.0)
    }

    pub fn get_sequence(&self, stream: StreamId) -> u64 {
        self.0.binary_search_by_key(&stream, |position| position.0).map_or(0, |index| self.0[index].1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_same_streams(&self, other: &Frontier) -> bool {
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(|(own, other)| own.0 == other.0)
    }

    /// Whether every position is at least that of `other`.
    pub fn dominates(&self, other: &Frontier) -> bool {
        let mut positions = self.0.iter();
        other.0.iter().all(|&(stream, sequence)| {
            positions.find(|own| own.0 >= stream).is_some_and(|own| own.0 == stream && own.1 >= sequence)
        })
    }

    /// Raises each position to at least that of `other`.
    pub fn join(&mut self, other: &Frontier) {
        if self.has_same_streams(other) {
            self.0.iter_mut().zip(&other.0).for_each(|(own, other)| own.1 = own.1.max(other.1));
            return;
        }
        *self = self.0.iter().chain(&other.0).copied().collect();
    }

    /// Keeps the positions for which `predicate` returns `true`.
    pub fn retain(&mut self, mut predicate: impl FnMut(StreamId, u64) -> bool) {
        self.0.retain(|&(stream, sequence)| predicate(stream, sequence));
    }
}

impl From<Vec<(StreamId, u64)>> for Frontier {
    fn from(mut positions: Vec<(StreamId, u64)>) -> Frontier {
        positions.retain(|position| position.1 > 0);
        if positions.is_sorted_by(|left, right| left.0 < right.0) {
            return Frontier(positions);
        }
        positions.sort_by_key(|&(stream, sequence)| (stream, std::cmp::Reverse(sequence)));
        positions.dedup_by_key(|position| position.0);
        Frontier(positions)
    }
}

impl FromIterator<(StreamId, u64)> for Frontier {
    fn from_iter<I: IntoIterator<Item = (StreamId, u64)>>(positions: I) -> Frontier {
        Frontier::from(Vec::from_iter(positions))
    }
}
