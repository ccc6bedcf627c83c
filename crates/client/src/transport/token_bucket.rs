//! A token bucket that is filled by requests, not by time.

use std::sync::atomic::{AtomicU32, Ordering};

/// Starts full, with `CAPACITY` credits.
#[derive(Debug)]
pub(super) struct TokenBucket<const CAPACITY: u32>(AtomicU32);

impl<const CAPACITY: u32> Default for TokenBucket<CAPACITY> {
    fn default() -> Self {
        TokenBucket(AtomicU32::new(CAPACITY))
    }
}

impl<const CAPACITY: u32> TokenBucket<CAPACITY> {
    /// A full bucket is not written, so that threads keep sharing its cache line.
    pub(super) fn deposit_credits(&self, amount: u32) {
        self.update_credits(|credits| (credits < CAPACITY).then_some((credits + amount).min(CAPACITY)));
    }

    /// Returns `false`, and takes nothing, if fewer than `floor` credits would remain.
    pub(super) fn try_withdraw(&self, amount: u32, floor: u32) -> bool {
        self.update_credits(|credits| credits.checked_sub(amount).filter(|&credits| credits >= floor))
    }

    fn update_credits(&self, update: impl FnMut(u32) -> Option<u32>) -> bool {
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update).is_ok()
    }
}
