//! A congestion window that follows the queueing delay and ignores random loss.
//!
//! The application sets the rate of live data, so its window starts wide open. It narrows to what the path has delivered while a queue
//! stands at the bottleneck, or while loss is too high to be random.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A sample is the lowest round trip of this period, which filters out delayed acknowledgements.
const SAMPLE_PERIOD: Duration = Duration::from_millis(40);
/// A queue stands if this many samples in a row have it, which filters out jitter and pauses of either end.
const STANDING_SAMPLE_COUNT: usize = 3;
/// A delay that lasts for this many rounds is a longer route, or a queue that others keep full. A short one may be the
/// queue of a higher priority, and must last longer.
const MAX_CONGESTED_ROUND_COUNT: u32 = 9;
const MAX_YIELDING_ROUND_COUNT: u32 = 40;
/// The congested rounds before the first decrease of `Priority::Live`, in which the others yield.
const GRACE_ROUND_COUNT: u32 = 4;
const MAX_RANDOM_LOSS: f64 = 0.2;
const OVERFLOW_LOSS: f64 = 0.02;
/// A round of fewer packets says little about loss.
const MIN_LOSS_SAMPLE_BYTES: u64 = 64 << 10;
/// `PathStatistics::loss_fraction` covers about this many bytes, or this much time if that is less.
const LOSS_HISTORY_BYTES: f64 = 2e6;
const LOSS_HISTORY: Duration = Duration::from_secs(20);
/// The open window has this rate. QUIC paces by the window, and a faster burst would overflow a socket buffer.
const MAX_BYTES_PER_SECOND: f64 = 40e6;
const MIN_OPEN_WINDOW_BYTES: f64 = 4e6;
/// The window of `Priority::Repair` starts here, because its sender has no rate of its own.
const INITIAL_REPAIR_WINDOW_BYTES: f64 = 256e3;
/// The growth of the window in one round starts low after a decrease, and rises to this while no queue forms.
const MAX_GROWTH: f64 = 1.0;
const DECREASE_FACTOR: f64 = 0.85;

/// Senders that share a bottleneck see the same queue. A lower priority tolerates a shorter one, and therefore yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Live,
    /// Live data that another sender carries too.
    SecondCopy,
    /// A busy CPU delays packets too, so this tolerates much and keeps a useful rate.
    Repair,
    /// Repair on a path on which live data has met congestion.
    YieldingRepair,
}

struct Policy {
    max_queue_delay: Duration,
    min_growth: f64,
    min_window_bytes: f64,
}

impl Priority {
    fn is_repair(self) -> bool {
        matches!(self, Priority::Repair | Priority::YieldingRepair)
    }

    fn get_policy(self) -> Policy {
        let (max_queue_ms, min_growth, min_window_bytes) = match self {
            Priority::Live => (30, 0.1, 32e3),
            Priority::SecondCopy => (14, 0.02, 3e3),
            Priority::Repair => (25, 0.2, INITIAL_REPAIR_WINDOW_BYTES),
            Priority::YieldingRepair => (10, 0.03, 3e3),
        };
        Policy { max_queue_delay: Duration::from_millis(max_queue_ms), min_growth, min_window_bytes }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PathStatistics {
    /// It includes `queue_delay`.
    pub round_trip: Duration,
    pub queue_delay: Duration,
    pub loss_fraction: f64,
    /// The loss outside congestion, which parity compensates. The rest would only rise with more parity.
    pub random_loss_fraction: f64,
    /// Whether a queue has lasted for two rounds, and has overflowed. Delay alone can be a busy CPU.
    pub is_congested: bool,
    /// The rate that the window allows, unless it is open.
    pub capacity_bytes_per_second: Option<f64>,
}

/// Sums that decay.
#[derive(Clone, Copy, Default)]
struct LossHistory {
    lost_bytes: f64,
    sent_bytes: f64,
}

impl LossHistory {
    fn add_round(&mut self, lost_bytes: u64, sent_bytes: u64, duration: Duration) {
        let decay = (-f64::max(sent_bytes as f64 / LOSS_HISTORY_BYTES, duration.div_duration_f64(LOSS_HISTORY))).exp();
        self.lost_bytes = self.lost_bytes * decay + lost_bytes as f64;
        self.sent_bytes = self.sent_bytes * decay + sent_bytes as f64;
    }

    fn get_fraction(self) -> f64 {
        self.lost_bytes / self.sent_bytes.max(1.0)
    }
}

/// The acknowledged and the lost bytes since `started_at`.
#[derive(Clone, Copy)]
struct Round {
    started_at: Instant,
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

#[derive(Clone)]
pub struct CongestionControl {
    priority: Priority,
    /// `None` while the window is open.
    window_bytes: Option<f64>,
    growth: f64,
    base_round_trip: Option<Duration>,
    /// The start and the lowest round trip of each recent sample, newest last.
    samples: VecDeque<(Instant, Duration)>,
    round: Round,
    /// The rounds in a row that have had a queue or excess loss, and the window before them.
    congestion: Option<(u32, Option<f64>)>,
    previous_queue_delay: Duration,
    /// Whether the last round has lost much more than the random share.
    has_overflowed: bool,
    all_loss: LossHistory,
    random_loss: LossHistory,
}

impl CongestionControl {
    pub fn new(now: Instant, priority: Priority) -> CongestionControl {
        CongestionControl {
            priority,
            window_bytes: priority.is_repair().then_some(INITIAL_REPAIR_WINDOW_BYTES),
            growth: MAX_GROWTH,
            base_round_trip: None,
            samples: VecDeque::new(),
            round: Round { started_at: now, acknowledged_bytes: 0, lost_bytes: 0 },
            congestion: None,
            previous_queue_delay: Duration::ZERO,
            has_overflowed: false,
            all_loss: LossHistory::default(),
            random_loss: LossHistory::default(),
        }
    }

    pub fn record_acknowledgement(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        let round_trip = now.saturating_duration_since(sent_at);
        self.base_round_trip = Some(self.base_round_trip.map_or(round_trip, |base| base.min(round_trip)));
        match self.samples.back_mut() {
            Some((started_at, lowest)) if now < *started_at + SAMPLE_PERIOD => *lowest = round_trip.min(*lowest),
            _ => {
                // The newest sample is incomplete, and does not count.
                self.samples.drain(..self.samples.len().saturating_sub(STANDING_SAMPLE_COUNT));
                self.samples.push_back((now, round_trip));
            }
        }
        // A round ends once the previous change of the window can have taken effect in every sample.
        if sent_at >= self.round.started_at + SAMPLE_PERIOD * STANDING_SAMPLE_COUNT as u32 {
            self.finish_round(now);
        }
        self.round.acknowledged_bytes += byte_count;
    }

    pub fn record_loss(&mut self, byte_count: u64) {
        self.round.lost_bytes += byte_count;
    }

    fn finish_round(&mut self, now: Instant) {
        let next_round = Round { started_at: now, acknowledged_bytes: 0, lost_bytes: 0 };
        let Round { started_at, acknowledged_bytes, lost_bytes } = std::mem::replace(&mut self.round, next_round);
        let (duration, sent_bytes) = (now - started_at, acknowledged_bytes + lost_bytes);
        let has_excess_loss =
            sent_bytes >= MIN_LOSS_SAMPLE_BYTES && lost_bytes as f64 > sent_bytes as f64 * MAX_RANDOM_LOSS;
        self.has_overflowed =
            lost_bytes as f64 > sent_bytes as f64 * (OVERFLOW_LOSS + 3.0 * self.random_loss.get_fraction());
        let was_congested = self.congestion.is_some();
        self.adjust_window(acknowledged_bytes as f64 / duration.as_secs_f64(), has_excess_loss);
        self.all_loss.add_round(lost_bytes, sent_bytes, duration);
        if !was_congested && self.congestion.is_none() {
            self.random_loss.add_round(lost_bytes, sent_bytes, duration);
        }
    }

    fn adjust_window(&mut self, delivered_bytes_per_second: f64, has_excess_loss: bool) {
        let (PathStatistics { round_trip, queue_delay, .. }, policy) =
            (self.get_statistics(), self.priority.get_policy());
        // The window at which the path delivers what it has in this round, with the longest tolerated queue.
        let used_bytes = delivered_bytes_per_second * (round_trip - queue_delay + policy.max_queue_delay).as_secs_f64();
        let window_bytes = self.get_window_bytes() as f64;
        let (round_count, previous_bytes) = self.congestion.take().unwrap_or((0, self.window_bytes));
        let is_draining = queue_delay < std::mem::replace(&mut self.previous_queue_delay, queue_delay).mul_f64(0.8);
        if !has_excess_loss && queue_delay <= policy.max_queue_delay {
            let headroom = 1.0 - queue_delay.div_duration_f64(policy.max_queue_delay);
            let grown_bytes = self.window_bytes.map(|bytes| bytes * (1.0 + self.growth * headroom));
            self.growth = (self.growth * (0.5 + headroom)).clamp(policy.min_growth, MAX_GROWTH);
            // A window that is four times what the application uses no longer limits it.
            let max_bytes = self.get_open_window_bytes().min(4.0 * used_bytes);
            self.window_bytes = match self.priority.is_repair() {
                true => grown_bytes.map(|bytes| bytes.min(max_bytes.max(window_bytes)).max(policy.min_window_bytes)),
                false => grown_bytes.filter(|&bytes| bytes < max_bytes),
            };
            return;
        }
        let live_delay = Priority::Live.get_policy().max_queue_delay;
        let may_be_live_queue = self.priority != Priority::Live && queue_delay < 2 * live_delay;
        let max_round_count = if may_be_live_queue { MAX_YIELDING_ROUND_COUNT } else { MAX_CONGESTED_ROUND_COUNT };
        if round_count >= max_round_count && !has_excess_loss {
            (self.base_round_trip, self.window_bytes) = (Some(round_trip), previous_bytes);
            return;
        }
        self.congestion = Some((round_count + 1, previous_bytes));
        let decreased_bytes = used_bytes.min(window_bytes) * DECREASE_FACTOR;
        let decreased_bytes = match (self.priority, self.window_bytes) {
            // A sender this slow has not caused the queue.
            (Priority::Live, None) if round_count < GRACE_ROUND_COUNT || decreased_bytes < policy.min_window_bytes => {
                return;
            }
            (Priority::Live, None) => decreased_bytes,
            (Priority::Live, Some(_)) if is_draining => return,
            // The round after a decrease delivers little, because the sender first waits for the excess.
            (Priority::Live, Some(_)) => decreased_bytes.max(window_bytes * DECREASE_FACTOR.powi(2)),
            (Priority::Repair, _) => decreased_bytes,
            _ if has_excess_loss || queue_delay > live_delay => decreased_bytes / 4.0,
            _ => decreased_bytes,
        };
        (self.window_bytes, self.growth) = (Some(decreased_bytes.max(policy.min_window_bytes)), policy.min_growth);
    }

    /// Prepares a new connection for a path that others have found congested, and whose empty round trip they may know.
    pub fn assume_congestion(&mut self, base_round_trip: Option<Duration>) {
        self.base_round_trip = base_round_trip;
        if self.priority != Priority::Live {
            self.window_bytes = Some(self.priority.get_policy().min_window_bytes);
        }
    }

    pub fn set_priority(&mut self, priority: Priority) {
        self.priority = priority;
    }

    fn get_open_window_bytes(&self) -> f64 {
        (MAX_BYTES_PER_SECOND * self.base_round_trip.unwrap_or_default().as_secs_f64()).max(MIN_OPEN_WINDOW_BYTES)
    }

    /// Returns how many bytes may be in flight.
    pub fn get_window_bytes(&self) -> u64 {
        self.window_bytes.unwrap_or_else(|| self.get_open_window_bytes()) as u64
    }

    pub fn get_statistics(&self) -> PathStatistics {
        let round_trip = self.samples.iter().map(|&(_, lowest)| lowest).min().unwrap_or_default();
        PathStatistics {
            round_trip,
            queue_delay: round_trip.saturating_sub(self.base_round_trip.unwrap_or_default()),
            loss_fraction: self.all_loss.get_fraction(),
            random_loss_fraction: self.random_loss.get_fraction(),
            is_congested: self.congestion.is_some_and(|(round_count, _)| round_count >= 2) && self.has_overflowed,
            capacity_bytes_per_second: self.window_bytes.map(|bytes| bytes / round_trip.as_secs_f64().max(1e-3)),
        }
    }
}
