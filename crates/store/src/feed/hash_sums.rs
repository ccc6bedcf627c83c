//! The sequence numbers of a trigger's events, each with a hash of the set of events up to it.

use std::collections::BTreeMap;

const PAGE_LENGTH: u64 = 128;

struct Page {
    sums: [u64; PAGE_LENGTH as usize],
    removed_count: u64,
}

/// A page is freed once all its events are removed.
#[derive(Default)]
pub struct HashSums {
    pages: BTreeMap<u64, Box<Page>>,
    last_sequence: u64,
    last_sum: u64,
}

/// Returns the page number of `sequence`, which is at least 1, and its index in that page.
fn split_sequence(sequence: u64) -> (u64, usize) {
    ((sequence - 1) / PAGE_LENGTH, ((sequence - 1) % PAGE_LENGTH) as usize)
}

impl HashSums {
    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// Returns the sequence number of the new event, whose name has `hash`.
    pub fn add_event(&mut self, hash: u64) -> u64 {
        (self.last_sequence, self.last_sum) = (self.last_sequence + 1, self.last_sum.wrapping_add(hash));
        let (number, index) = split_sequence(self.last_sequence);
        if index == 0 {
            self.pages.insert(number, Box::new(Page { sums: [0; _], removed_count: 0 }));
        }
        self.pages.last_entry().expect("a page is freed only when it is full").get_mut().sums[index] = self.last_sum;
        self.last_sequence
    }

    pub fn remove_event(&mut self, sequence: u64) {
        let (number, _) = split_sequence(sequence);
        let page = self.pages.get_mut(&number).expect("an event is removed once");
        page.removed_count += 1;
        if page.removed_count == PAGE_LENGTH {
            self.pages.remove(&number);
        }
    }

    /// Returns `None` only if the event with `sequence` is removed or does not exist.
    pub fn find_sum(&self, sequence: u64) -> Option<u64> {
        match sequence {
            0 => Some(0),
            _ if sequence >= self.last_sequence => (sequence == self.last_sequence).then_some(self.last_sum),
            _ => {
                let (number, index) = split_sequence(sequence);
                Some(self.pages.get(&number)?.sums[index])
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.pages.len() * size_of::<Page>()
    }
}
