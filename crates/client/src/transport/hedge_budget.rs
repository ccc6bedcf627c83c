//! Bounds the extra load of hedging.

use super::token_bucket::TokenBucket;

/// A request counts once for each this many items, because a hedge costs its replica time in proportion to its size.
const ITEMS_PER_WEIGHT: u32 = 64;
/// Each request earns one credit per weight, so hedges add at most 5% in the long run.
const CREDITS_PER_HEDGE: u32 = 20;
/// Credits that only hedges away from a stalled replica may use: enough for all the requests in flight when it died.
const RESERVED_CREDITS: u32 = 4096 * CREDITS_PER_HEDGE;
const MAX_CREDITS: u32 = RESERVED_CREDITS + 64 * CREDITS_PER_HEDGE;

#[derive(Debug, Default)]
pub(super) struct HedgeBudget(TokenBucket<MAX_CREDITS>);

impl HedgeBudget {
    pub(super) fn record_request(&self, item_count: u32) {
        self.0.deposit_credits(compute_weight(item_count));
    }

    /// Pays for one hedge, or returns `false`.
    pub(super) fn try_withdraw(&self, item_count: u32, is_stalled: bool) -> bool {
        let cost = compute_weight(item_count) * CREDITS_PER_HEDGE;
        let floor = if is_stalled { 0 } else { RESERVED_CREDITS };
        self.0.try_withdraw(cost, floor)
    }
}

fn compute_weight(item_count: u32) -> u32 {
    item_count.div_ceil(ITEMS_PER_WEIGHT).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_hedges(budget: &HedgeBudget, request_count: u32, is_stalled: bool) -> usize {
        (0..request_count).inspect(|_| budget.record_request(1)).filter(|_| budget.try_withdraw(1, is_stalled)).count()
    }

    #[test]
    fn large_requests_exhaust_the_reserve_in_proportion_to_their_size() {
        let budget = HedgeBudget::default();
        assert_eq!((0..4096).filter(|_| budget.try_withdraw(16_384, true)).count(), 16);
    }

    #[test]
    fn slow_replica_gets_five_percent_hedges_and_leaves_the_reserve_for_a_stall() {
        let budget = HedgeBudget::default();
        assert!((5000..=5064).contains(&count_hedges(&budget, 100_000, false)));
        assert_eq!(count_hedges(&budget, 4096, true), 4096);
        assert!(count_hedges(&budget, 100_000, true) < 5300);
    }
}
