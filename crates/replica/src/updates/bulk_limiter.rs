//! Limits the rate of an origin's statistics while the cluster is congested, and divides it among the senders.
//!
//! All origins have the same limit, so one with a light load refuses nothing. At an origin, a sender with less than the
//! mean share goes first. See `journal/bursts.md`.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_replication::{MILLISECOND, Micros, SECOND};

/// Longer than the delay between two regions, so that a step shows most of the effect of the previous one.
const STEP_DURATION: Micros = 250 * MILLISECOND;
/// No machine joins this many bytes per second. It keeps the arithmetic from overflowing.
const MAX_RATE_LIMIT: u64 = 1 << 32;
/// The n-th step without a rate limit from the cluster raises the limit by n percent. This one ends it.
const LAST_STEP_NUMBER: u64 = 12;
const MIN_STEP_BYTES: u64 = 4 << 10;
/// The unused credit, and the debt that light senders may cause, are each limited to this part of a step.
const CREDIT_DIVISOR: u64 = 4;

/// The unit of fairness. The clients of a learner count as one sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sender {
    /// See `UpdateContext::connection_id`.
    Connection(u64),
    Peer(ReplicaId),
}

/// Returns the highest limit under which the sum of `byte_counts` is at most `total_bytes`. If their sum is lower, it raises
/// their maximum in proportion.
fn compute_fair_limit(mut byte_counts: Vec<u64>, total_bytes: u64) -> u64 {
    byte_counts.sort_unstable();
    let mut remaining_bytes = total_bytes;
    for (index, &byte_count) in byte_counts.iter().enumerate() {
        let share_bytes = remaining_bytes / (byte_counts.len() - index) as u64;
        if byte_count > share_bytes {
            return share_bytes;
        }
        remaining_bytes -= byte_count;
    }
    (byte_counts.last().unwrap_or(&0) * total_bytes).checked_div(total_bytes - remaining_bytes).unwrap_or(total_bytes)
}

#[derive(Default)]
struct Limit {
    /// The size of the bulk sections that this origin may append in `STEP_DURATION`.
    step_bytes: u64,
    unmarked_step_count: u64,
    credit_bytes: i64,
    /// The time and the total size of the appended sections that `credit_bytes` includes.
    charged_until: (Micros, u64),
    /// The size of each sender's admitted requests, which is halved in each step, and the sum of those.
    sender_bytes: BTreeMap<Sender, u64>,
    total_sender_bytes: u64,
}

#[derive(Default)]
pub(super) struct BulkLimiter {
    step_start: Micros,
    limit: Option<Limit>,
}

impl BulkLimiter {
    pub fn is_step_due(&self, now: Micros) -> bool {
        now >= self.step_start + STEP_DURATION
    }

    /// `rate_limit` is that of the whole cluster, in bytes per second. `stream_bytes` has the size of each stream's bulk
    /// sections since the last call, and `appended_bytes` is this origin's total.
    pub fn run_step(&mut self, now: Micros, rate_limit: Option<u64>, stream_bytes: Vec<u64>, appended_bytes: u64) {
        let duration = now - std::mem::replace(&mut self.step_start, now);
        if let Some(rate_limit) = rate_limit {
            let stream_bytes = stream_bytes.into_iter().map(|byte_count| byte_count * STEP_DURATION / duration);
            let total_bytes = rate_limit.min(MAX_RATE_LIMIT) * STEP_DURATION / SECOND;
            let limit = self.limit.get_or_insert_with(|| {
                tracing::info!(bytes_per_second = rate_limit, "limiting statistics to what a region can join");
                Limit { charged_until: (now, appended_bytes), ..Limit::default() }
            });
            limit.step_bytes = compute_fair_limit(stream_bytes.collect(), total_bytes).max(MIN_STEP_BYTES);
            limit.unmarked_step_count = 0;
        }
        let Some(limit) = &mut self.limit else { return };
        if rate_limit.is_none() {
            limit.unmarked_step_count += 1;
            limit.step_bytes += limit.step_bytes * limit.unmarked_step_count / 100;
        }
        limit.sender_bytes.values_mut().for_each(|byte_count| *byte_count /= 2);
        limit.sender_bytes.retain(|_, byte_count| *byte_count > 0);
        limit.total_sender_bytes = limit.sender_bytes.values().sum();
        self.limit.take_if(|limit| limit.unmarked_step_count >= LAST_STEP_NUMBER);
    }

    /// Returns whether the bulk updates of a request are admitted. They are charged once `appended_bytes` includes them.
    pub fn admit_request(&mut self, now: Micros, appended_bytes: u64, sender: Sender, request_bytes: usize) -> bool {
        let Some(limit) = &mut self.limit else { return true };
        let (charged_at, charged_bytes) = std::mem::replace(&mut limit.charged_until, (now, appended_bytes));
        let earned_bytes = (limit.step_bytes * (now - charged_at)).div_ceil(STEP_DURATION);
        let max_credit_bytes = (limit.step_bytes / CREDIT_DIVISOR) as i64;
        limit.credit_bytes += earned_bytes as i64 - (appended_bytes - charged_bytes) as i64;
        limit.credit_bytes = limit.credit_bytes.min(max_credit_bytes);
        let sender_bytes = limit.sender_bytes.get(&sender).copied().unwrap_or(0);
        let is_light = sender_bytes * (limit.sender_bytes.len() as u64) < limit.total_sender_bytes;
        let is_admitted = limit.credit_bytes >= if is_light { -max_credit_bytes } else { 0 };
        if is_admitted {
            limit.sender_bytes.insert(sender, sender_bytes + request_bytes as u64);
            limit.total_sender_bytes += request_bytes as u64;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sender offers its `request_sizes` entry every 5 ms for 4 s, and the cluster can join 1.6 MB a second.
    /// Returns the admitted percentage of each sender in the last 2 s.
    fn compute_admitted_percents<const COUNT: usize>(request_sizes: [u64; COUNT]) -> [u64; COUNT] {
        let (mut limiter, mut appended_bytes, mut step_bytes, mut counts) = (BulkLimiter::default(), 0, 0, [0; COUNT]);
        for tick in 1..=800 {
            let now = tick * 5 * MILLISECOND;
            if limiter.is_step_due(now) {
                limiter.run_step(now, Some(1_600_000), vec![std::mem::take(&mut step_bytes)], appended_bytes);
            }
            for (index, size) in request_sizes.into_iter().enumerate() {
                if limiter.admit_request(now, appended_bytes, Sender::Connection(index as u64), size as usize) {
                    (appended_bytes, step_bytes) = (appended_bytes + size, step_bytes + size);
                    counts[index] += u64::from(tick > 400);
                }
            }
        }
        counts.map(|count| count / 4)
    }

    #[test]
    fn only_the_heaviest_senders_are_refused() {
        let [heavy, light, other_light] = compute_admitted_percents([12_000, 1000, 500]);
        assert!((40..60).contains(&heavy), "{heavy}% of the heavy sender's requests were admitted");
        assert_eq!([light, other_light], [100, 100]);
    }

    #[test]
    fn equal_senders_share_the_limit() {
        let percents = compute_admitted_percents([4000; 3]);
        assert!(percents.iter().all(|percent| (55..72).contains(percent)), "{percents:?}");
    }

    #[test]
    fn fair_limit_spares_light_streams() {
        assert_eq!(compute_fair_limit(vec![1000, 10, 500, 90], 900), 400);
        assert_eq!(compute_fair_limit(vec![100, 100], 170), 85);
        assert_eq!(compute_fair_limit(vec![10, 40], 100), 80);
        assert_eq!(compute_fair_limit(Vec::new(), 7), 7);
    }

    #[test]
    fn limit_ends_after_the_congestion() {
        let mut limiter = BulkLimiter::default();
        limiter.run_step(STEP_DURATION, Some(0), Vec::new(), 0);
        for step_number in 1..=LAST_STEP_NUMBER {
            let now = (step_number + 1) * STEP_DURATION;
            assert!(!limiter.admit_request(now, 1 << 30, Sender::Connection(0), 1));
            limiter.run_step(now, None, Vec::new(), 1 << 30);
        }
        assert!(limiter.admit_request(u64::MAX, 1 << 30, Sender::Connection(0), 1));
    }
}
