//! Recognizes the copies of forwarded requests, which are reordered when their link moves between TCP and QUIC.

use std::collections::VecDeque;

/// The sender numbers its requests to all targets together. This covers a second of 16,000 requests, in 2 KiB.
const MAX_WORD_COUNT: u64 = 256;
const WORD_BITS: u64 = u64::BITS as u64;

/// A sliding bitmap of the request IDs of one process. An ID below the bitmap counts as received.
pub(super) struct ReceivedIds {
    /// The first word has the highest ID, and the words beyond the last are 0.
    words: VecDeque<u64>,
    /// The highest ID, divided by `WORD_BITS`.
    highest_word_index: u64,
}

impl ReceivedIds {
    pub fn new(id: u64) -> ReceivedIds {
        ReceivedIds { words: [1 << (id % WORD_BITS)].into(), highest_word_index: id / WORD_BITS }
    }

    /// Returns `true` only if `id` has not been inserted before.
    pub fn insert_id(&mut self, id: u64) -> bool {
        let (word_index, bit) = (id / WORD_BITS, 1 << (id % WORD_BITS));
        for _ in 0..word_index.saturating_sub(self.highest_word_index).min(MAX_WORD_COUNT) {
            self.words.truncate(MAX_WORD_COUNT as usize - 1);
            self.words.push_front(0);
        }
        self.highest_word_index = self.highest_word_index.max(word_index);
        let offset = self.highest_word_index - word_index;
        if offset >= MAX_WORD_COUNT {
            return false;
        }
        self.words.resize(self.words.len().max(offset as usize + 1), 0);
        let word = &mut self.words[offset as usize];
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn accepts_each_recent_id_once_and_no_copy() {
        let (mut random, mut highest_id) = (ChaCha8Rng::seed_from_u64(0), 100_000);
        let (mut ids, mut inserted_ids) = (ReceivedIds::new(highest_id), BTreeSet::from([highest_id]));
        for _ in 0..100_000 {
            let distance = random.random_range(0..=1) << random.random_range(0..16);
            let id = if random.random_bool(0.1) { highest_id + distance } else { highest_id - distance };
            highest_id = highest_id.max(id);
            let is_recent = highest_id / WORD_BITS - id / WORD_BITS < MAX_WORD_COUNT;
            assert_eq!(ids.insert_id(id), inserted_ids.insert(id) && is_recent, "id {id}, highest_id {highest_id}");
        }
        assert!(ids.words.len() as u64 <= MAX_WORD_COUNT);
    }
}
