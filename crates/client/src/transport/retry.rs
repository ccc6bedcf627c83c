//! Paces the attempts of one request.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::Instant;

use super::Pool;

/// The first retries go to other replicas, so they are not delayed.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(640);

pub(crate) struct RetrySchedule<'a> {
    pool: &'a Pool,
    pub(crate) deadline: Instant,
    retry_count: u32,
    /// The address index of each attempt so far.
    attempted_indexes: Vec<usize>,
}

impl<'a> RetrySchedule<'a> {
    /// Starts a request that may take `wait` beyond the request timeout.
    pub(crate) fn new(pool: &'a Pool, wait: Duration) -> RetrySchedule<'a> {
        const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
        let deadline = Instant::now() + pool.get_options().request_timeout.saturating_add(wait).min(MAX_TIMEOUT);
        RetrySchedule { pool, deadline, retry_count: 0, attempted_indexes: Vec::new() }
    }

    pub(super) fn record_attempt(&mut self, address_index: usize) {
        self.attempted_indexes.push(address_index);
    }

    /// Lets the next attempt use the replica of the last one again.
    pub(crate) fn forget_last_attempt(&mut self) {
        self.attempted_indexes.pop();
    }

    pub(super) fn count_attempts(&self, address_index: usize) -> usize {
        self.attempted_indexes.iter().filter(|&&index| index == address_index).count()
    }

    /// Sleeps until the next attempt is due. Returns `false` at once if the retries or the time have run out.
    pub(crate) async fn wait_for_retry(&mut self) -> bool {
        let backoff = self.retry_count.checked_sub(IMMEDIATE_RETRY_COUNT).map_or(Duration::ZERO, |exponent| {
            add_jitter(MIN_BACKOFF.saturating_mul(2u32.saturating_pow(exponent)).min(MAX_BACKOFF))
        });
        // An attempt that starts just before the deadline would turn a refusal into an unknown outcome.
        let is_late = Instant::now() + 2 * backoff >= self.deadline;
        if is_late || self.retry_count >= self.pool.get_options().max_retry_count {
            return false;
        }
        if !backoff.is_zero() {
            tokio::time::sleep(backoff).await;
        }
        self.retry_count += 1;
        self.pool.counters.retry_count.fetch_add(1, Ordering::Relaxed);
        true
    }
}

/// Returns a random duration between half of `delay` and `delay`, so that clients do not retry in step.
pub(super) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.0))
}
