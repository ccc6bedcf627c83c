//! Detects a flipped bit in a small record that stays in memory for long.
//!
//! Each file and each connection has checksums of its own, but those are computed from memory, and so would pass the change on.

use std::hash::{Hash, Hasher};
use std::ops::Deref;

/// A value that is verified each time it is read. The checksum is never encoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checksummed<T> {
    value: T,
    checksum: u64,
}

/// A change of one word always changes the state.
struct WordHasher(u64);

impl Hasher for WordHasher {
    fn write(&mut self, bytes: &[u8]) {
        let (words, remainder) = bytes.as_chunks();
        words.iter().for_each(|word| self.write_u64(u64::from_le_bytes(*word)));
        remainder.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, word: u64) {
        self.0 = (self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

fn compute_checksum(value: &impl Hash) -> u64 {
    let mut hasher = WordHasher(1);
    value.hash(&mut hasher);
    hasher.finish()
}

impl<T: Hash> From<T> for Checksummed<T> {
    fn from(value: T) -> Checksummed<T> {
        Checksummed { checksum: compute_checksum(&value), value }
    }
}

impl<T: Hash + Default> Default for Checksummed<T> {
    fn default() -> Checksummed<T> {
        T::default().into()
    }
}

impl<T: Hash> Deref for Checksummed<T> {
    type Target = T;

    /// # Panics
    /// If the value has changed. A replica then stops, and its next start loads the right value.
    #[inline]
    fn deref(&self) -> &T {
        assert!(
            self.checksum == compute_checksum(&self.value),
            "a record differs from its checksum, so the memory of this machine is faulty. The data directory is intact: \
             start the replica again"
        );
        &self.value
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{RegionId, ReplicaId, StreamId};

    use crate::{Close, StreamState};

    #[test]
    #[should_panic(expected = "differs from its checksum")]
    fn changed_length_of_an_applied_close_is_detected() {
        let close = Close::new_lost_stream(StreamId::new(ReplicaId(0), 7));
        let mut state = StreamState::new(close.descriptor, RegionId(0));
        state.close = Some(close).into();
        state.close.value.as_mut().unwrap().length ^= 1;
        state.get_batch_count();
    }
}
