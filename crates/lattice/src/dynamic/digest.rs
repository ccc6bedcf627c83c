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
}

/// The digest is the sum of the hashes of the canonical pieces.
#[derive(Clone, Debug, Default)]
struct DigestState {
    omissions: Omissions,
    cursor: Cursor,
    piece: Vec<u8>,
    sum: u128,
    is_finished: bool,
}

impl DigestState {
    fn new(as_frozen: bool) -> DigestState {
        DigestState { omissions: Omissions { event_hashes: as_frozen, slot_timestamps: true }, ..Default::default() }
    }

    fn hash_next_piece(&mut self, value: &Value) -> Option<u128> {
        if !self.is_finished {
            self.piece.clear();
            self.piece.reserve(128);
            self.is_finished = append_piece(value, &mut self.piece, &mut self.cursor, PIECE_SIZE, self.omissions);
            self.sum = self.sum.wrapping_add(xxh3_128(&self.piece));
        }
        self.is_finished.then_some(self.sum)
    }
}

impl Digester {
    pub fn new(value: Value, as_frozen: bool) -> Digester {
        Digester { value, state: DigestState::new(as_frozen) }
    }

    pub fn into_value(self) -> Value {
        self.value
    }

    /// Hashes about 8 KiB of the value. Returns the digest once all of it is hashed.
    pub fn poll(&mut self) -> Option<u128> {
        self.state.hash_next_piece(&self.value)
    }
}

impl Value {
    /// Returns a non-cryptographic hash of everything but slot timestamps. With `as_frozen`, it is the digest that the
    /// value has after [`freeze`](Value::freeze), so replicas agree on it whether or not they have frozen it yet.
    pub fn compute_digest(&self, as_frozen: bool) -> u128 {
        let mut state = DigestState::new(as_frozen);
        loop {
            if let Some(digest) = state.hash_next_piece(self) {
                return digest;
            }
        }
    }
}
