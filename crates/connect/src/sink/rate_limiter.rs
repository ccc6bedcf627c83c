//! The rate limit of a webhook, which all sinks of this process with its URL share.
//!
//! Calls are not paced until one is throttled. All then pause for its `Retry-After`, and resume below the rate that was last
//! confirmed. That rate grows slowly at first and then fast, so it stays near a lasting limit and soon leaves a lifted one.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Without `Retry-After`, the pause doubles from the first to the second of these, until a call is confirmed.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_DEFAULT_PAUSE: Duration = Duration::from_secs(30);
const MAX_PAUSE: Duration = Duration::from_secs(3600);
const RATE_WINDOW: Duration = Duration::from_secs(1);
const DECREASE_FACTOR: f64 = 0.85;
/// The time in which the rate first doubles. An unpaced burst underestimates the limit, so its rate grows faster.
const DOUBLING_TIME: Duration = Duration::from_secs(20);
const INITIAL_DOUBLING_TIME: Duration = Duration::from_secs(3);
/// Pacing ends at this number of calls a second.
const MAX_PACED_RATE: f64 = 100_000.0;
/// Timers have a granularity of a millisecond, so a late call may be followed by the ones that it has delayed.
const MAX_BURST_DURATION: Duration = Duration::from_millis(5);
const MAX_THROTTLED_EVENT_COUNT: usize = 16_384;

struct Pacing {
    resume_time: Instant,
    initial_rate: f64,
    doubling_time: Duration,
    next_call_time: Instant,
}

impl Pacing {
    fn compute_rate(&self, now: Instant) -> f64 {
        self.initial_rate * (now - self.resume_time).div_duration_f64(self.doubling_time).powi(2).exp2()
    }
}

#[derive(Default)]
struct LimiterState {
    pacing: Option<Pacing>,
    /// Those within `RATE_WINDOW`.
    success_times: VecDeque<Instant>,
    success_count: u64,
    /// When the first call since the last success was throttled.
    blocked_time: Option<Instant>,
    /// By event ID, `success_count` at the time at which its last call was throttled.
    throttled_events: HashMap<String, u64>,
}

impl LimiterState {
    /// Takes the next slot if it is due, and otherwise returns its time.
    fn take_slot(&mut self, now: Instant) -> Result<(), Instant> {
        self.pacing.take_if(|pacing| pacing.compute_rate(now) >= MAX_PACED_RATE && now >= pacing.next_call_time);
        let Some(pacing) = &mut self.pacing else { return Ok(()) };
        if now < pacing.next_call_time {
            return Err(pacing.next_call_time);
        }
        let slot_time = pacing.next_call_time.max(now - MAX_BURST_DURATION);
        pacing.next_call_time = slot_time + Duration::from_secs_f64(pacing.compute_rate(now).recip());
        Ok(())
    }

    fn forget_old_successes(&mut self, now: Instant) {
        let old_count = self.success_times.partition_point(|time| now - *time >= RATE_WINDOW);
        self.success_times.drain(..old_count);
    }
}

/// Which calls a throttled one delays.
#[derive(Debug, PartialEq, Eq)]
pub enum ThrottleScope {
    Destination,
    /// Others have succeeded since this event was last throttled, so the limit is its own. It must wait for this long.
    Event(Duration),
}

#[derive(Default)]
pub struct RateLimiter {
    state: Mutex<LimiterState>,
    /// Serves the callers in the order of their arrival.
    queue_lock: tokio::sync::Mutex<()>,
}

impl RateLimiter {
    fn lock_state(&self) -> MutexGuard<'_, LimiterState> {
        self.state.lock().expect("a panic aborts the process")
    }

    /// Returns once a call may start.
    pub async fn acquire_slot(&self) {
        if self.lock_state().pacing.is_none() {
            return;
        }
        let _queue_guard = self.queue_lock.lock().await;
        loop {
            let Err(slot_time) = self.lock_state().take_slot(Instant::now()) else { return };
            sleep_until(slot_time).await;
        }
    }

    pub fn record_success(&self, event_id: &str) {
        let (mut state, now) = (self.lock_state(), Instant::now());
        state.forget_old_successes(now);
        state.success_times.push_back(now);
        (state.success_count, state.blocked_time) = (state.success_count + 1, None);
        state.throttled_events.remove(event_id);
    }

    pub fn record_throttling(&self, event_id: &str, retry_after: Option<Duration>) -> ThrottleScope {
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        if state.throttled_events.len() >= MAX_THROTTLED_EVENT_COUNT {
            state.throttled_events.clear();
        }
        // A server that rounds down replies 0, which would repeat the call without any pause.
        let retry_after = retry_after.map(|pause| pause.clamp(MIN_PAUSE, MAX_PAUSE));
        let earlier_count = state.throttled_events.get(event_id).copied();
        if earlier_count.is_some_and(|count| count < state.success_count) {
            state.throttled_events.insert(event_id.to_owned(), state.success_count);
            return ThrottleScope::Event(retry_after.unwrap_or(MIN_PAUSE));
        }
        state.throttled_events.insert(event_id.to_owned(), state.success_count);
        let default_pause = (now - *state.blocked_time.get_or_insert(now)).clamp(MIN_PAUSE, MAX_DEFAULT_PAUSE);
        let resume_time = now + retry_after.unwrap_or(default_pause);
        state.forget_old_successes(now);
        let confirmed_rate = state.success_times.len() as f64 / RATE_WINDOW.as_secs_f64();
        let (initial_rate, doubling_time, resume_time) = match &state.pacing {
            // The call was in flight when the pause began.
            Some(pacing) if now < pacing.resume_time => {
                (pacing.initial_rate, pacing.doubling_time, resume_time.max(pacing.resume_time))
            }
            Some(_) if confirmed_rate > 0.0 => (DECREASE_FACTOR * confirmed_rate, DOUBLING_TIME, resume_time),
            _ => (DECREASE_FACTOR * confirmed_rate, INITIAL_DOUBLING_TIME, resume_time),
        };
        state.pacing = Some(Pacing {
            resume_time,
            initial_rate: initial_rate.max(1.0),
            doubling_time,
            next_call_time: resume_time,
        });
        ThrottleScope::Destination
    }

    /// Returns for how long calls have been throttled without a success, while they still pause or are paced.
    pub fn get_blocked_duration(&self) -> Duration {
        let (state, now) = (self.lock_state(), Instant::now());
        let is_recent = state.pacing.as_ref().is_some_and(|pacing| now < pacing.resume_time + MAX_DEFAULT_PAUSE);
        state.blocked_time.filter(|_| is_recent).map_or(Duration::ZERO, |time| now - time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls a token bucket of `burst_count` tokens for `seconds`. Returns the numbers of confirmed and of throttled calls.
    async fn call_bucket(limiter: &RateLimiter, rate: f64, burst_count: f64, seconds: u64) -> (u32, u32) {
        let (mut token_count, mut refill_time, mut counts) = (burst_count, Instant::now(), (0, 0));
        let end_time = refill_time + Duration::from_secs(seconds);
        while Instant::now() < end_time {
            limiter.acquire_slot().await;
            token_count = (token_count + rate * refill_time.elapsed().as_secs_f64()).min(burst_count);
            refill_time = Instant::now();
            if token_count >= 1.0 {
                limiter.record_success(&counts.0.to_string());
                (token_count, counts.0) = (token_count - 1.0, counts.0 + 1);
            } else {
                limiter.record_throttling(&counts.0.to_string(), Some(Duration::from_secs(1)));
                counts.1 += 1;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn rate_stays_near_a_limit_and_leaves_a_lifted_one() {
        for (rate, burst_count) in [(100.0, 100.0), (100.0, 3.0), (5.0, 2.0)] {
            let limiter = RateLimiter::default();
            let (confirmed_count, throttled_count) = call_bucket(&limiter, rate, burst_count, 300).await;
            assert!(f64::from(confirmed_count) > 0.7 * rate * 300.0, "{rate}, {burst_count}: {confirmed_count}");
            assert!(throttled_count < 60, "{rate}, {burst_count}: {throttled_count}");
            call_bucket(&limiter, 1e9, 1e9, 90).await;
            assert!(limiter.lock_state().pacing.is_none());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retry_after_of_zero_still_pauses() {
        let (limiter, start_time) = (RateLimiter::default(), Instant::now());
        for _ in 0..3 {
            limiter.record_throttling("a", Some(Duration::ZERO));
            limiter.acquire_slot().await;
        }
        assert_eq!(start_time.elapsed(), 3 * MIN_PAUSE);
    }

    #[tokio::test(start_paused = true)]
    async fn event_that_is_throttled_while_others_succeed_pauses_only_itself() {
        let (limiter, pause, start_time) = (RateLimiter::default(), Duration::from_secs(40), Instant::now());
        for _ in 0..2 {
            assert_eq!(limiter.record_throttling("a", Some(pause)), ThrottleScope::Destination);
            limiter.acquire_slot().await;
        }
        assert_eq!((start_time.elapsed(), limiter.get_blocked_duration()), (2 * pause, 2 * pause));
        limiter.record_success("b");
        assert_eq!(limiter.record_throttling("a", Some(pause)), ThrottleScope::Event(pause));
        assert_eq!(limiter.get_blocked_duration(), Duration::ZERO);
    }
}
