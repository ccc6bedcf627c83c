//! Keeps the order of the `FEEDACK`s that replay the positions of a race, however late each of them arrives.
//!
//! After one has failed, those of its trigger are refused until one arrives that has failed before. Its client has read that
//! error, so it has begun its retry.

use std::collections::BTreeSet;

/// The limit for each trigger. A retry begins with one of the earliest failures, so the later ones need no record.
const MAX_FAILURE_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct ReplayBarriers {
    /// The hash of the trigger and the hash of the update, for each failure since the last retry for that trigger.
    failures: BTreeSet<(u64, u64)>,
}

impl ReplayBarriers {
    pub fn is_empty(&self) -> bool {
        self.failures.is_empty()
    }

    pub fn get_heap_size(&self) -> usize {
        2 * size_of::<(u64, u64)>() * self.failures.len()
    }

    pub fn insert_failure(&mut self, trigger_hash: u64, update_hash: u64) {
        if self.failures.len() < MAX_FAILURE_COUNT || self.list_failures(trigger_hash).count() < MAX_FAILURE_COUNT {
            self.failures.insert((trigger_hash, update_hash));
        }
    }

    /// Returns whether the `FEEDACK` may be submitted. A retry ends the barrier of its trigger.
    pub fn admit_acknowledgement(&mut self, trigger_hash: u64, update_hash: u64) -> bool {
        if self.failures.contains(&(trigger_hash, update_hash)) {
            self.failures.retain(|failure| failure.0 != trigger_hash);
        }
        self.list_failures(trigger_hash).next().is_none()
    }

    fn list_failures(&self, trigger_hash: u64) -> impl Iterator<Item = &(u64, u64)> {
        self.failures.range((trigger_hash, 0)..=(trigger_hash, u64::MAX))
    }
}
