//! Bounds the extra load of retries after `OVERLOADED`.

use super::token_bucket::TokenBucket;

/// Each request that is not refused as overloaded earns one credit, so these retries add at most 10% in the long run.
const CREDITS_PER_RETRY: u32 = 10;
/// Enough to move the requests in flight away from one overloaded replica.
const MAX_CREDITS: u32 = 256 * CREDITS_PER_RETRY;

#[derive(Debug, Default)]
pub(crate) struct OverloadBudget(TokenBucket<MAX_CREDITS>);

impl OverloadBudget {
    /// Records the result of an attempt, and returns whether the budget permits another.
    pub(crate) fn record_attempt(&self, is_overloaded: bool) -> bool {
        if is_overloaded {
            return self.0.try_withdraw(CREDITS_PER_RETRY, 0);
        }
        self.0.deposit_credits(1);
        true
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
