//! Limits the queries that a socket thread evaluates itself, in place of waking the engine thread.
//!
//! That saves two thread wake-ups, which cost more than a small request. A socket thread that never sleeps is the
//! bottleneck, though, and gains more if the engine works in parallel. So the budget lasts from one sleep to the next.

use std::cell::Cell;

/// More helps a few connections, and slows down many. See `journal/query-latency.md`.
const QUERIES_PER_WAKEUP: u32 = 1024;

thread_local!(static REMAINING_QUERY_COUNT: Cell<u32> = const { Cell::new(0) });

/// Call it on a socket thread whenever that wakes up.
pub(crate) fn refill_caller_budget() {
    REMAINING_QUERY_COUNT.set(QUERIES_PER_WAKEUP);
}

pub(super) fn try_charge_queries(query_count: u32) -> bool {
    let remaining_count = REMAINING_QUERY_COUNT.get().checked_sub(query_count.max(1));
    REMAINING_QUERY_COUNT.set(remaining_count.unwrap_or(0));
    remaining_count.is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exhausted_budget_returns_only_with_a_wakeup() {
        assert!(!try_charge_queries(1));
        refill_caller_budget();
        assert!(try_charge_queries(QUERIES_PER_WAKEUP - 2));
        assert!(!try_charge_queries(3));
        assert!(!try_charge_queries(0));
        refill_caller_budget();
        assert!(try_charge_queries(QUERIES_PER_WAKEUP));
    }
}
