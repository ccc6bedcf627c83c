//! Measures the queue on the way back, from the receiver's clock readings in its feedback.
//!
//! A round trip includes both queues of a link that is narrow in both directions. A sender that reacted to their sum would give
//! up its own direction for the queue of the other. See `journal/narrow-links.md`.

use std::time::{Duration, Instant};

/// The difference of the two clocks changes by less than this share of the elapsed time.
const MAX_CLOCK_DRIFT: f64 = 2e-4;
/// An older sample says nothing about the current queue.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(400);

/// A delay here is in seconds, and includes the unknown difference of the clocks.
#[derive(Clone)]
pub(crate) struct ReturnDelay {
    epoch: Instant,
    base_delay: f64,
    /// The arrival time and the delay of the last feedback, newest last.
    samples: [(Instant, f64); 2],
}

impl ReturnDelay {
    pub fn new(now: Instant) -> ReturnDelay {
        ReturnDelay { epoch: now, base_delay: f64::INFINITY, samples: [(now, f64::NEG_INFINITY); 2] }
    }

    pub fn record_feedback(&mut self, now: Instant, receiver_time: Duration) {
        let delay = (now - self.epoch).as_secs_f64() - receiver_time.as_secs_f64();
        let drift = (now - self.samples[1].0).as_secs_f64() * MAX_CLOCK_DRIFT;
        self.base_delay = delay.min(self.base_delay + drift);
        self.samples = [self.samples[1], (now, delay)];
    }

    /// Takes the current delay for that of an empty queue.
    pub fn reset_base(&mut self) {
        self.base_delay = f64::INFINITY;
    }

    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        let [(_, earlier_delay), (arrived_at, delay)] = self.samples;
        let queue_delay = Duration::try_from_secs_f64(earlier_delay.min(delay) - self.base_delay).unwrap_or_default();
        if now < arrived_at + SAMPLE_LIFETIME { queue_delay } else { Duration::ZERO }
    }
}
