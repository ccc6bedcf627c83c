//! Measures the delay, the loss and the delivery rate of a path in rounds, and tells a full link from a pause of either end.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::return_delay::ReturnDelay;

/// A sample is the lowest round trip of this period, which filters out delayed acknowledgements.
const SAMPLE_PERIOD: Duration = Duration::from_millis(40);
/// A queue stands if this many samples in a row have it, which filters out jitter and pauses of either end.
const STANDING_SAMPLE_COUNT: usize = 3;
/// A shorter delay of one packet can be jitter.
const MIN_BURST_DELAY: Duration = Duration::from_millis(20);
/// The queue of a link grows packet by packet. A larger step between two round trips is a pause of either end.
const MAX_ROUND_TRIP_STEP: Duration = Duration::from_millis(35);
/// The packets that a pause has delayed, and those that its socket buffer has lost, are reported within this time.
const PAUSE_REPORT_DURATION: Duration = Duration::from_millis(25);
const JITTER_ROUND_COUNT: usize = 6;
/// Bursts and delayed acknowledgements cause steps up to this size on idle cores.
const MAX_IDLE_STEP: Duration = Duration::from_millis(8);
const MAX_RANDOM_LOSS: f64 = 0.2;
const OVERFLOW_LOSS: f64 = 0.02;
/// Fewer lost bytes in a round are no sign of an overflow.
const MIN_OVERFLOW_BYTES: u64 = 4 << 10;
const MIN_EXCESS_LOSS_BYTES: u64 = 12 << 10;
/// A loss fraction covers about this many bytes, or this much time if that is less.
const LOSS_HISTORY_BYTES: f64 = 2e6;
const LOSS_HISTORY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

impl Traffic {
    fn count_sent_bytes(self) -> u64 {
        self.acknowledged_bytes + self.lost_bytes
    }

    fn exceeds_loss(self, min_lost_bytes: u64, max_fraction: f64) -> bool {
        self.lost_bytes >= min_lost_bytes && self.lost_bytes as f64 > self.count_sent_bytes() as f64 * max_fraction
    }
}

/// Sums that decay.
#[derive(Clone, Copy, Default)]
struct LossHistory {
    lost_bytes: f64,
    sent_bytes: f64,
}

impl LossHistory {
    fn add_round(&mut self, round: &Round) {
        let sent_bytes = round.traffic.count_sent_bytes() as f64;
        let decay = (-f64::max(sent_bytes / LOSS_HISTORY_BYTES, round.duration.div_duration_f64(LOSS_HISTORY))).exp();
        self.lost_bytes = self.lost_bytes * decay + round.traffic.lost_bytes as f64;
        self.sent_bytes = self.sent_bytes * decay + sent_bytes;
    }

    fn get_fraction(self) -> f64 {
        self.lost_bytes / self.sent_bytes.max(1.0)
    }
}

/// It ends once a change of the rate at its start can have taken effect in every sample.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Round {
    duration: Duration,
    traffic: Traffic,
    /// The part of `traffic` that neither a pause nor the rate before the last decrease explains.
    link_traffic: Traffic,
    /// The acknowledged bytes of `link_traffic` that have met a queue.
    queued_bytes: u64,
    /// Whether a pause can have affected the round.
    has_pause: bool,
    /// Whether it has lost much more than the random share.
    pub has_overflow: bool,
}

impl Round {
    pub fn get_delivered_bytes_per_second(&self) -> f64 {
        self.traffic.acknowledged_bytes as f64 / self.duration.as_secs_f64()
    }

    pub fn get_sent_bytes_per_second(&self) -> f64 {
        self.traffic.count_sent_bytes() as f64 / self.duration.as_secs_f64()
    }

    /// Whether it has lost more than any random share.
    pub fn has_excess_loss(&self) -> bool {
        self.link_traffic.exceeds_loss(MIN_EXCESS_LOSS_BYTES, MAX_RANDOM_LOSS)
    }

    /// Whether most packets have met a queue. Unlike a standing one, it may have drained between bursts.
    pub fn has_queue(&self) -> bool {
        self.queued_bytes > self.link_traffic.acknowledged_bytes / 2
    }

    /// Whether the delay and the loss can be those of a busy CPU. An overflow behind a queue between the pauses cannot.
    pub fn may_be_paused(&self) -> bool {
        self.has_pause && !(self.has_overflow && self.has_queue())
    }
}

#[derive(Clone)]
pub(crate) struct PathMonitor {
    pub base_round_trip: Option<Duration>,
    /// The start and the lowest round trip of each recent sample, newest last.
    samples: VecDeque<(Instant, Duration)>,
    return_delay: ReturnDelay,
    last_round_trip: Duration,
    /// The largest step between two round trips in each recent round, newest first.
    max_steps: [Duration; JITTER_ROUND_COUNT],
    /// When the last pause was reported.
    paused_at: Option<Instant>,
    pub decreased_at: Instant,
    round_started_at: Instant,
    round: Round,
    pub last_round: Round,
    all_loss: LossHistory,
    random_loss: LossHistory,
    /// An overflow can begin at the end of a round, before its queue stands. The round's loss therefore counts as random only if
    /// the next one has no congestion either.
    unconfirmed_round: Option<Round>,
}

impl PathMonitor {
    pub fn new(now: Instant) -> PathMonitor {
        PathMonitor {
            base_round_trip: None,
            samples: VecDeque::new(),
            return_delay: ReturnDelay::new(now),
            last_round_trip: Duration::MAX,
            max_steps: Default::default(),
            paused_at: None,
            decreased_at: now,
            round_started_at: now,
            round: Round::default(),
            last_round: Round::default(),
            all_loss: LossHistory::default(),
            random_loss: LossHistory::default(),
            unconfirmed_round: None,
        }
    }

    /// Returns whether a new `last_round` has ended.
    pub fn record_acknowledgement(&mut self, now: Instant, sent_at: Instant, byte_count: u64) -> bool {
        let round_trip = now.saturating_duration_since(sent_at);
        self.base_round_trip = Some(self.base_round_trip.map_or(round_trip, |base| base.min(round_trip)));
        let step = round_trip.saturating_sub(std::mem::replace(&mut self.last_round_trip, round_trip));
        self.max_steps[0] = self.max_steps[0].max(step);
        if step > MAX_ROUND_TRIP_STEP {
            self.paused_at = Some(now);
        }
        match self.samples.back_mut() {
            Some((started_at, lowest)) if now < *started_at + SAMPLE_PERIOD => *lowest = round_trip.min(*lowest),
            _ => {
                // The newest sample is incomplete, and does not count.
                self.samples.drain(..self.samples.len().saturating_sub(STANDING_SAMPLE_COUNT));
                self.samples.push_back((now, round_trip));
            }
        }
        let has_round_ended = sent_at >= self.round_started_at + SAMPLE_PERIOD * STANDING_SAMPLE_COUNT as u32;
        if has_round_ended {
            self.finish_round(now);
        }
        self.round.traffic.acknowledged_bytes += byte_count;
        if self.is_link_sample(now, sent_at) {
            self.round.link_traffic.acknowledged_bytes += byte_count;
            self.round.queued_bytes += byte_count * u64::from(self.get_last_delay() > MIN_BURST_DELAY);
        }
        has_round_ended
    }

    pub fn record_loss(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        self.round.traffic.lost_bytes += byte_count;
        self.round.link_traffic.lost_bytes += byte_count * u64::from(self.is_link_sample(now, sent_at));
    }

    pub fn record_feedback(&mut self, now: Instant, receiver_time: Duration) {
        self.return_delay.record_feedback(now, receiver_time);
    }

    fn is_link_sample(&self, now: Instant, sent_at: Instant) -> bool {
        sent_at >= self.decreased_at && self.paused_at.is_none_or(|time| now >= time + PAUSE_REPORT_DURATION)
    }

    fn finish_round(&mut self, now: Instant) {
        let started_at = std::mem::replace(&mut self.round_started_at, now);
        let has_pause = self.paused_at.is_some_and(|time| time + self.last_round.duration >= started_at);
        let has_overflow = self.is_overflowing();
        self.last_round =
            Round { duration: now - started_at, has_pause, has_overflow, ..std::mem::take(&mut self.round) };
        self.all_loss.add_round(&self.last_round);
        self.max_steps.rotate_right(1);
        self.max_steps[0] = Duration::ZERO;
    }

    /// Call it after each round. `is_congested` is whether that or the previous one may have overflowed a queue.
    pub fn classify_loss(&mut self, is_congested: bool) {
        let previous_round = std::mem::replace(&mut self.unconfirmed_round, (!is_congested).then_some(self.last_round));
        if let Some(round) = previous_round.filter(|_| !is_congested) {
            self.random_loss.add_round(&round);
        }
    }

    /// Takes the current delay for that of empty queues.
    pub fn reset_base(&mut self) {
        self.base_round_trip = Some(self.get_round_trip());
        self.return_delay.reset_base();
    }

    /// Whether the current round has lost much more than the random share.
    pub fn is_overflowing(&self) -> bool {
        self.round.link_traffic.exceeds_loss(MIN_OVERFLOW_BYTES, OVERFLOW_LOSS + 3.0 * self.get_random_loss_fraction())
    }

    /// Returns by how much the last round trip has exceeded the base.
    pub fn get_last_delay(&self) -> Duration {
        self.last_round_trip - self.base_round_trip.unwrap_or_default().min(self.last_round_trip)
    }

    /// Returns how much of a standing queue can be the delay of a busy CPU, which shows as large steps in most rounds.
    pub fn estimate_cpu_delay(&self) -> Duration {
        let mut max_steps = self.max_steps;
        max_steps.sort_unstable();
        2 * max_steps[JITTER_ROUND_COUNT / 2].saturating_sub(MAX_IDLE_STEP)
    }

    /// Returns the acknowledged bytes of the current round.
    pub fn get_acknowledged_bytes(&self) -> u64 {
        self.round.traffic.acknowledged_bytes
    }

    pub fn get_loss_fraction(&self) -> f64 {
        self.all_loss.get_fraction()
    }

    pub fn get_random_loss_fraction(&self) -> f64 {
        self.random_loss.get_fraction()
    }

    /// It includes the standing queues of both directions.
    pub fn get_round_trip(&self) -> Duration {
        self.samples.iter().map(|&(_, lowest)| lowest).min().unwrap_or_default()
    }

    /// Returns the queue on the way back.
    pub fn get_return_delay(&self) -> Duration {
        self.samples.back().map_or(Duration::ZERO, |&(now, _)| self.return_delay.get_queue_delay(now))
    }

    /// Returns the standing queue on the way to the receiver.
    pub fn get_queue_delay(&self) -> Duration {
        self.get_round_trip().saturating_sub(self.base_round_trip.unwrap_or_default() + self.get_return_delay())
    }
}
