//! Remembers the names for which a load has found no record, until their requests have been evaluated again.
//!
//! While a filter is not cached, that is every name that is not in memory. A request is answered only once all its names are
//! here together.

use std::collections::BTreeSet;

use latchdb_command::Timestamp;
use latchdb_command::limits::{MAX_REQUEST_BYTES, MAX_REQUEST_ITEMS};

const ENTRY_BYTES: usize = size_of::<Vec<u8>>();
/// One generation holds the names of the largest request.
const MAX_GENERATION_BYTES: usize = MAX_REQUEST_BYTES + MAX_REQUEST_ITEMS as usize * ENTRY_BYTES;
/// No name expires while all of them take at most this much.
const MAX_RETAINED_BYTES: usize = 1 << 20;
/// It exceeds the time for which a query waits for a load.
const GENERATION_DURATION: Timestamp = 3_000_000;

#[derive(Default)]
struct Generation {
    names: BTreeSet<Vec<u8>>,
    /// It includes the removed names.
    byte_count: usize,
}

#[derive(Default)]
pub struct AbsentNames {
    /// Newest first.
    generations: [Generation; 2],
    /// When `expire_names` has first seen the newest generation.
    started_at: Option<Timestamp>,
}

impl AbsentNames {
    pub fn contains_name(&self, name: &[u8]) -> bool {
        self.generations.iter().any(|generation| generation.names.contains(name))
    }

    pub fn insert_name(&mut self, name: &[u8]) {
        if self.generations[0].byte_count >= MAX_GENERATION_BYTES {
            self.begin_generation();
        }
        self.generations[0].names.insert(name.to_vec());
        self.generations[0].byte_count += ENTRY_BYTES + name.len();
    }

    pub fn remove_name(&mut self, name: &[u8]) {
        self.generations.iter_mut().for_each(|generation| _ = generation.names.remove(name));
    }

    /// Call it regularly.
    pub fn expire_names(&mut self, now: Timestamp) {
        if self.get_memory_bytes() > MAX_RETAINED_BYTES
            && now.abs_diff(*self.started_at.get_or_insert(now)) >= GENERATION_DURATION
        {
            self.begin_generation();
        }
    }

    fn begin_generation(&mut self) {
        (self.generations[1], self.started_at) = (std::mem::take(&mut self.generations[0]), None);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.generations[0].byte_count + self.generations[1].byte_count
    }
}
