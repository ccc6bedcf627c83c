//! Digests that depend on a value's content, and not on the order of its updates.

use xxhash_rust::xxh3::xxh3_128;

use crate::member::hash_member;
use crate::pieces::{Cursor, Omissions, append_piece};
use crate::{Map, Value};

/// Part of the digest's definition: another size gives other pieces and so another digest.
const PIECE_SIZE: usize = 8 << 10;

/// Computes [`Value::compute_digest`] in bounded steps.
#[derive(Clone, Debug)]
pub struct Digester {
    value: Value,
    state: DigestState,
    buffer: Vec<u8>,
}

/// The digest is the sum of the hashes of the canonical pieces, or of the events of a small tally.
#[derive(Clone, Debug, Default)]
struct DigestState {
    omissions: Omissions,
    cursor: Cursor,
    sum: u128,
    is_finished: bool,
}

impl DigestState {
    #[inline]
    fn new(as_frozen: bool) -> DigestState {
        DigestState {
            omissions: Omissions {
                event_hashes: as_frozen,
                saturated_events: true,
                slot_timestamps: true,
                changed_before: 0,
            },
            ..Default::default()
        }
    }

    #[inline]
    fn hash_next_piece(&mut self, value: &Value, piece: &mut Vec<u8>) -> Option<u128> {
        if let Value::Tally(tally) = value
            && !self.omissions.event_hashes
            && let Some(digest) = tally.hash_small_events()
        {
            return Some(digest);
        }
        if !self.is_finished {
            piece.clear();
            self.is_finished = append_piece(value, piece, &mut self.cursor, PIECE_SIZE, self.omissions);
            self.sum = self.sum.wrapping_add(xxh3_128(piece));
        }
        self.is_finished.then_some(self.sum)
    }
}

impl Digester {
    pub fn new(value: Value, as_frozen: bool) -> Digester {
        Digester { value, state: DigestState::new(as_frozen), buffer: Vec::new() }
    }

    pub fn into_value(self) -> Value {
        self.value
    }

    /// Hashes about 8 KiB of the value. Returns the digest once all of it is hashed.
    pub fn poll(&mut self) -> Option<u128> {
        self.state.hash_next_piece(&self.value, &mut self.buffer)
    }
}

/// Computes [`Value::compute_digest`] of a map from its members, of which it keeps only those of the current piece.
pub struct MapDigester {
    members: Value,
    /// The heap size of `members` at which the next pieces are hashed.
    max_bytes: usize,
    state: DigestState,
    buffer: Vec<u8>,
}

impl MapDigester {
    const WINDOW_BYTES: usize = 32 * PIECE_SIZE;

    pub fn new(as_frozen: bool) -> MapDigester {
        let state = DigestState::new(as_frozen);
        MapDigester { members: Value::Bottom, max_bytes: MapDigester::WINDOW_BYTES, state, buffer: Vec::new() }
    }

    fn insert_member(&mut self, member: &[u8], value: Value) {
        self.members.raise(|map: &mut Map<Value>| {
            map.update(member, |absent| std::mem::replace(absent, value) == Value::Bottom)
        });
    }

    /// Call it for each member, in the order of [`Map::iter`].
    pub fn add_member(&mut self, member: &[u8], value: Value) {
        self.insert_member(member, value);
        if self.members.get_heap_size() < self.max_bytes {
            return;
        }
        // Only the last piece depends on the members that follow.
        while let mut state = self.state.clone()
            && state.hash_next_piece(&self.members, &mut self.buffer).is_none()
        {
            self.state = state;
        }
        if let (Some(start), Value::Map(map)) = (self.state.cursor.last().copied(), self.members.clone()) {
            self.members = Value::Bottom;
            let remaining = map.iter().filter(|(member, _)| hash_member(member) >= start.hash);
            remaining.for_each(|(member, value)| self.insert_member(member, value.clone()));
        }
        self.max_bytes = 2 * self.members.get_heap_size() + MapDigester::WINDOW_BYTES;
    }

    pub fn finish_digest(mut self) -> u128 {
        loop {
            if let Some(digest) = self.state.hash_next_piece(&self.members, &mut self.buffer) {
                return digest;
            }
        }
    }
}

impl Value {
    /// Returns a non-cryptographic hash of everything but slot timestamps and the events of saturated tallies. With
    /// `as_frozen`, it omits all event hashes, so
    /// replicas agree on it even if only some of them have loaded a tally in its frozen form.
    pub fn compute_digest(&self, as_frozen: bool) -> u128 {
        self.compute_digest_in(as_frozen, &mut Vec::new())
    }

    /// Does what [`compute_digest`](Value::compute_digest) does, with `buffer` as scratch space.
    #[inline]
    pub fn compute_digest_in(&self, as_frozen: bool, buffer: &mut Vec<u8>) -> u128 {
        let mut state = DigestState::new(as_frozen);
        loop {
            if let Some(digest) = state.hash_next_piece(self, buffer) {
                return digest;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LatticeType, Update, combine_words};

    #[test]
    fn digest_from_the_members_equals_that_of_the_map() {
        let lattice_type: LatticeType = "map(tally)".parse().unwrap();
        for (member_count, max_event_count) in [(0, 1), (1, 100_000), (20_000, 3), (300, 3000)] {
            let mut value = Value::Bottom;
            for member in 0..member_count {
                for event in 0..=combine_words([member]) % max_event_count {
                    let update =
                        Update::Tally { event_hash: combine_words([member, event]), amount: 1 + event % 5 / 4 };
                    value.apply_update(&lattice_type, [member.to_string().as_bytes()], &update).unwrap();
                }
            }
            for as_frozen in [false, true] {
                let mut digester = MapDigester::new(as_frozen);
                if let Value::Map(map) = &value {
                    map.iter().for_each(|(member, tally)| digester.add_member(member, tally.clone()));
                }
                assert!(digester.members.count_members() <= 10_000, "the window has every member");
                assert_eq!(digester.finish_digest(), value.compute_digest(as_frozen), "{member_count} members");
            }
        }
    }
}
