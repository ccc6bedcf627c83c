//! The unfinished messages all of whose fills were acknowledged in an attempt of this instance.
//!
//! A retry of such a message sends no fill. The round's keyspace may have been retired since, and its `RETIRED` would stop
//! the other updates of a valid result.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use super::reader::QueueMessage;

/// Between this many and twice as many messages are kept, because another instance may finish one.
const GENERATION_SIZE: usize = 1 << 18;

#[derive(Default)]
pub struct AcceptedFills {
    hasher: RandomState,
    /// The current and the previous generation. A message is identified by the hash of its position and its payload.
    generations: [HashSet<u64>; 2],
}

impl AcceptedFills {
    fn compute_hash(&self, message: &impl QueueMessage) -> u64 {
        self.hasher.hash_one((message.format_position(), message.get_payload()))
    }

    pub fn insert_message(&mut self, message: &impl QueueMessage) {
        if self.generations[0].len() >= GENERATION_SIZE {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        let hash = self.compute_hash(message);
        self.generations[0].insert(hash);
    }

    pub fn contains_message(&self, message: &impl QueueMessage) -> bool {
        self.generations.iter().any(|hashes| !hashes.is_empty() && hashes.contains(&self.compute_hash(message)))
    }

    pub fn remove_message(&mut self, message: &impl QueueMessage) {
        if self.contains_message(message) {
            let hash = self.compute_hash(message);
            self.generations.iter_mut().for_each(|hashes| _ = hashes.remove(&hash));
        }
    }
}
