//! Digests that depend on a value's content, and not on the order of its updates.

use xxhash_rust::xxh3::xxh3_128;

use crate::Value;
use crate::pieces::{Cursor, Omissions, append_piece};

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
