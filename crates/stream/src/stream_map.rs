//! A map for the lookups that every batch needs.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use latchdb_command::StreamId;

/// Stream IDs are random and come from peers, so one multiplication is enough. With no random state, the order of
/// iteration is the same in every run.
pub type StreamMap<V> = HashMap<StreamId, V, BuildHasherDefault<StreamHasher>>;

#[derive(Default)]
pub struct StreamHasher(u64);

impl Hasher for StreamHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, value: u64) {
        self.0 = (self.0 ^ value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    fn finish(&self) -> u64 {
        self.0 ^ self.0 >> 32
    }
}
