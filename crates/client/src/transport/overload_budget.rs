//! Bounds the extra load of retries after `OVERLOADED`.

use std::sync::atomic::{AtomicU32, Ordering};

/// Each request that is not refused as overloaded earns one credit, so these retries add at most 10% in the long run.
const CREDITS_PER_RETRY: u32 = 10;
/// Enough to move the requests in flight away from one overloaded replica.
const MAX_CREDITS: u32 = 256 * CREDITS_PER_RETRY;

/// A token bucket that is filled by requests, not by time.
#[derive(Debug)]
pub(crate) struct OverloadBudget(AtomicU32);

impl Default for OverloadBudget {
    fn default() -> OverloadBudget {
        OverloadBudget(AtomicU32::new(MAX_CREDITS))
    }
}

impl OverloadBudget {
    /// Records the result of an attempt, and returns whether the budget permits another.
    pub(crate) fn record_attempt(&self, is_overloaded: bool) -> bool {
        let update_credits = |credits: u32| match is_overloaded {
            true => credits.checked_sub(CREDITS_PER_RETRY),
            false => (credits < MAX_CREDITS).then_some(credits + 1),
        };
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update_credits).is_ok() || !is_overloaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sustained_overload_gets_one_retry_per_ten_successes() {
        let budget = OverloadBudget::default();
        let count_retries = || (0..1000).filter(|_| budget.record_attempt(true)).count();
        assert_eq!(count_retries(), 256);
        assert!((0..500).all(|_| budget.record_attempt(false)));
        assert_eq!(count_retries(), 50);
    }
}
