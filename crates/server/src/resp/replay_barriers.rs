//! Keeps the order of the `FEEDACK`s that replay the positions of a race, however late each of them arrives.
//!
//! After one has failed, those of its trigger are refused until one arrives that has failed before. Its client has read that
//! error, so it has begun its retry.

use hashbrown::{HashMap, HashSet};

/// The limit for each trigger. A retry begins with one of the earliest failures, so the later ones need no record.
const MAX_FAILURE_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct ReplayBarriers {
    /// By the hash of a trigger, the hashes of the updates that have failed since the last retry for it.
    failures: HashMap<u64, HashSet<u64>>,
    failure_count: usize,
}

impl ReplayBarriers {
    pub fn is_empty(&self) -> bool {
        self.failures.is_empty()
    }

    pub fn get_heap_size(&self) -> usize {
        2 * size_of::<(u64, HashSet<u64>)>() * self.failures.len() + 2 * size_of::<u64>() * self.failure_count
    }

    pub fn insert_failure(&mut self, trigger_hash: u64, update_hash: u64) {
        let failures = self.failures.entry(trigger_hash).or_default();
        if failures.len() < MAX_FAILURE_COUNT {
            self.failure_count += usize::from(failures.insert(update_hash));
        }
    }

    /// Returns whether the `FEEDACK` may be submitted. A retry ends the barrier of its trigger.
    pub fn admit_acknowledgement(&mut self, trigger_hash: u64, update_hash: u64) -> bool {
        let Some(failures) = self.failures.get(&trigger_hash) else { return true };
        let is_retry = failures.contains(&update_hash);
        if is_retry {
            self.failure_count -= failures.len();
            self.failures.remove(&trigger_hash);
        }
        is_retry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_trigger_keeps_only_its_earliest_failures() {
        let (mut barriers, last_hash) = (ReplayBarriers::default(), MAX_FAILURE_COUNT as u64 - 1);
        for trigger_hash in [1, 2] {
            (0..100_000).for_each(|update_hash| barriers.insert_failure(trigger_hash, update_hash));
        }
        assert_eq!(barriers.failure_count, 2 * MAX_FAILURE_COUNT);
        for trigger_hash in [1, 2] {
            let admissions = [last_hash + 1, last_hash, last_hash + 1]
                .map(|hash| barriers.admit_acknowledgement(trigger_hash, hash));
            assert_eq!(admissions, [false, true, true]);
        }
        assert!(barriers.is_empty() && barriers.get_heap_size() == 0);
    }
}
