//! What a connection's recent replies say about its replica.

use std::time::Duration;

use tokio::time::Instant;

/// How long other replicas are preferred after one has refused a request.
const REFUSAL_PENALTY: Duration = Duration::from_millis(500);
/// How long a stalled replica is avoided if it sends no reply. A live replica answers every request within this time.
const STALL_PENALTY: Duration = Duration::from_secs(5);
/// How long other replicas are preferred after one has shown that it is isolated or lagging.
const STALENESS_PENALTY: Duration = Duration::from_secs(5);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The hedge delay grows with the latency. So at a slow replica, one read in this interval has the minimum delay instead.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(250);
/// How long reads go to a replica that has proved faster. See `journal/slow-replica-reads.md`.
const SUBSTITUTION_DURATION: Duration = Duration::from_secs(5);

/// The kinds of request that are hedged. Each has its own latency estimate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LatencyClass {
    Update,
    Read,
}

/// A smoothed mean and mean deviation of latency, as in TCP's retransmission timer (RFC 6298).
#[derive(Clone, Copy, Debug, Default)]
struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
    last_sample_at: Option<Instant>,
    last_reply_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Health {
    min_hedge_delay: Duration,
    estimates: [LatencyEstimate; 2],
    /// Set by `detect_stall`, and cleared by the next reply.
    stall_end: Option<Instant>,
    /// When `detect_stall` first found a stall since the last reply of any kind.
    silent_since: Option<Instant>,
    penalty_end: Option<Instant>,
    compared_at: Option<Instant>,
    /// The address index of a replica that answers reads faster, and until when that is assumed.
    read_substitute: Option<(usize, Instant)>,
}

impl Health {
    pub(super) fn new(min_hedge_delay: Duration) -> Health {
        Health {
            min_hedge_delay,
            estimates: Default::default(),
            stall_end: None,
            silent_since: None,
            penalty_end: None,
            compared_at: None,
            read_substitute: None,
        }
    }

    fn get_hedge_delay(&self, class: LatencyClass) -> Duration {
        let estimate = &self.estimates[class as usize];
        (estimate.mean + (4 * estimate.deviation).max(estimate.mean)).max(self.min_hedge_delay)
    }

    /// Returns the hedge delay of a request that is sent at `now`.
    pub(super) fn select_hedge_delay(&mut self, class: LatencyClass, now: Instant) -> Duration {
        let is_comparison_due = self.compared_at.is_none_or(|compared_at| now >= compared_at + COMPARISON_INTERVAL);
        if class == LatencyClass::Read && is_comparison_due && self.is_slower_than(self.min_hedge_delay) {
            self.compared_at = Some(now);
            return self.min_hedge_delay;
        }
        self.get_hedge_delay(class)
    }

    /// Whether the mean latency of reads exceeds `latency` by more than `min_hedge_delay`.
    fn is_slower_than(&self, latency: Duration) -> bool {
        self.estimates[LatencyClass::Read as usize].mean > latency + self.min_hedge_delay
    }

    /// Records that the replica at `address_index` has answered a hedge first, `latency` after this one got the read.
    pub(super) fn record_faster_read(&mut self, address_index: usize, latency: Duration, now: Instant) {
        if self.is_slower_than(latency) {
            self.read_substitute = Some((address_index, now + SUBSTITUTION_DURATION));
        }
    }

    pub(super) fn clear_read_substitute(&mut self) {
        self.read_substitute = None;
    }

    /// Returns the address index of the replica that gets the reads of this one.
    pub(super) fn find_read_substitute(&self, now: Instant) -> Option<usize> {
        self.read_substitute.filter(|&(_, end)| now < end).map(|(address_index, _)| address_index)
    }

    pub(super) fn record_success(&mut self, class: LatencyClass, sent_at: Instant, now: Instant) {
        // Samples are capped and rate-limited, so that the burst of late replies after one pause counts as one sample.
        let sample = (now - sent_at).min(self.get_hedge_delay(class));
        let estimate = &mut self.estimates[class as usize];
        if estimate.last_sample_at.is_none_or(|last_sample_at| now - last_sample_at >= SAMPLE_INTERVAL) {
            estimate.last_sample_at = Some(now);
            estimate.deviation = (7 * estimate.deviation + sample.abs_diff(estimate.mean)) / 8;
            estimate.mean = (7 * estimate.mean + sample) / 8;
        }
        estimate.last_reply_at = Some(now);
        self.stall_end = None;
    }

    /// Call it for every reply. A query that is overdue at a replica that answers others waits for its session, and would
    /// probably wait elsewhere too.
    pub(super) fn record_reply(&mut self, now: Instant) {
        self.estimates[LatencyClass::Read as usize].last_reply_at = Some(now);
        self.silent_since = None;
    }

    pub(super) fn record_refusal(&mut self, now: Instant) {
        self.penalty_end = self.penalty_end.max(Some(now + REFUSAL_PENALTY));
        self.stall_end = None;
    }

    pub(super) fn record_staleness(&mut self, now: Instant) {
        self.penalty_end = Some(now + STALENESS_PENALTY);
    }

    /// Call it while a request of `class` is overdue. Marks the replica as stalled if no such request has succeeded
    /// for half a hedge delay, and returns whether it is stalled.
    pub(super) fn detect_stall(&mut self, class: LatencyClass, now: Instant) -> bool {
        let last_reply_at = self.estimates[class as usize].last_reply_at;
        if last_reply_at.is_none_or(|last_reply_at| now - last_reply_at >= self.get_hedge_delay(class) / 2) {
            self.stall_end = Some(now + STALL_PENALTY);
            self.silent_since.get_or_insert(now);
        }
        self.is_stalled(now)
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        self.stall_end.is_some_and(|stall_end| now < stall_end)
    }

    /// Whether it has been stalled for longer than any request may wait, so that the cause is not the request.
    pub(super) fn is_unresponsive(&self, now: Instant) -> bool {
        self.is_stalled(now) && self.silent_since.is_some_and(|since| now >= since + STALL_PENALTY)
    }

    pub(super) fn is_penalized(&self, now: Instant) -> bool {
        self.penalty_end.is_some_and(|penalty_end| now < penalty_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn record_steady_latency(health: &mut Health, now: &mut Instant, latency: Duration) {
        for _ in 0..200 {
            let sent_at = *now;
            *now += latency;
            health.record_success(LatencyClass::Update, sent_at, *now);
        }
    }

    #[test]
    fn hedge_delay_follows_latency_and_keeps_its_minimum() {
        let (mut health, mut now) = (Health::new(15 * MILLISECOND), Instant::now());
        record_steady_latency(&mut health, &mut now, 100 * MILLISECOND);
        assert!((190..=210).contains(&health.get_hedge_delay(LatencyClass::Update).as_millis()));
        assert_eq!(health.get_hedge_delay(LatencyClass::Read), 15 * MILLISECOND);
        record_steady_latency(&mut health, &mut now, 2 * MILLISECOND);
        assert_eq!(health.get_hedge_delay(LatencyClass::Update), 15 * MILLISECOND);
    }

    fn build_health_with_reads(latency: Duration, now: &mut Instant) -> Health {
        let mut health = Health::new(15 * MILLISECOND);
        for _ in 0..200 {
            health.record_success(LatencyClass::Read, *now, *now + latency);
            *now += latency;
        }
        health
    }

    #[test]
    fn slow_replica_has_the_minimum_hedge_delay_once_in_each_comparison_interval() {
        let mut now = Instant::now();
        let mut health = build_health_with_reads(100 * MILLISECOND, &mut now);
        let is_minimum = [0, 1, 249, 250].map(|time_ms| {
            health.select_hedge_delay(LatencyClass::Read, now + time_ms * MILLISECOND).as_millis() == 15
        });
        assert_eq!(is_minimum, [true, false, false, true]);
    }

    #[test]
    fn substitute_needs_a_hedge_that_is_faster_than_the_mean_and_expires() {
        let mut now = Instant::now();
        let mut health = build_health_with_reads(100 * MILLISECOND, &mut now);
        health.record_faster_read(2, 90 * MILLISECOND, now);
        assert_eq!(health.find_read_substitute(now), None);
        health.record_faster_read(2, 20 * MILLISECOND, now);
        assert_eq!(health.find_read_substitute(now), Some(2));
        assert_eq!(health.find_read_substitute(now + SUBSTITUTION_DURATION), None);
    }

    #[test]
    fn late_replies_after_one_pause_do_not_raise_hedge_delay() {
        let (mut health, mut now) = (Health::new(15 * MILLISECOND), Instant::now());
        record_steady_latency(&mut health, &mut now, 2 * MILLISECOND);
        for _ in 0..1000 {
            health.record_success(LatencyClass::Update, now, now + 3000 * MILLISECOND);
        }
        assert_eq!(health.get_hedge_delay(LatencyClass::Update), 15 * MILLISECOND);
    }

    #[test]
    fn overdue_query_is_no_stall_while_other_requests_are_answered() {
        let (mut health, now) = (Health::new(15 * MILLISECOND), Instant::now());
        health.record_reply(now);
        assert!(!health.detect_stall(LatencyClass::Read, now + MILLISECOND));
        assert!(health.detect_stall(LatencyClass::Update, now + MILLISECOND));
    }

    #[test]
    fn replica_is_stalled_only_while_it_sends_no_replies() {
        let (mut health, mut now) = (Health::new(15 * MILLISECOND), Instant::now());
        record_steady_latency(&mut health, &mut now, 2 * MILLISECOND);
        assert!(!health.detect_stall(LatencyClass::Update, now + MILLISECOND));
        assert!(health.detect_stall(LatencyClass::Update, now + 15 * MILLISECOND));
        health.record_success(LatencyClass::Update, now, now + 20 * MILLISECOND);
        assert!(!health.is_stalled(now + 20 * MILLISECOND));
    }
}
