//! A congestion window that follows the queueing delay and ignores random loss.
//!
//! The application sets the rate of live data, so its window starts wide open. It narrows to what the path has delivered while a queue
//! stands at the bottleneck, or while loss is too high to be random.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::return_delay::ReturnDelay;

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
/// The same under excess loss, to which the others yield without waiting for a round.
const OVERFLOW_GRACE_ROUND_COUNT: u32 = 1;
/// A busy CPU seldom delays every packet of two rounds this long. BBR keeps a longer queue where the buffer is deep.
const STANDING_QUEUE_DELAY: Duration = Duration::from_millis(50);
const DEEP_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// A shorter delay is no sign of a queue.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// A narrow link delivers steadily. A longer interval between acknowledgements is a pause of either end, whose delay and
/// whose overflow of a socket buffer say nothing about the link.
const MAX_ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(60);
/// Fewer lost bytes in a round are no sign of an overflow.
const MIN_OVERFLOW_BYTES: u64 = 4 << 10;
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
/// A sender that a narrow link limits keeps its queue permanently, so it tolerates this share of the usual one.
const NARROW_QUEUE_FACTOR: f64 = 0.6;
/// A path counts as narrow for this long after its window has opened. It may carry its frames only without their parity.
const NARROW_DURATION: Duration = Duration::from_secs(60);
const DECREASE_FACTOR: f64 = 0.85;
/// The window grows linearly up to this multiple of its size at the last congestion, so that the next queue forms slowly.
const LINEAR_GROWTH_LIMIT: f64 = 1.15;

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

    fn is_yielding(self) -> bool {
        matches!(self, Priority::SecondCopy | Priority::YieldingRepair)
    }

    fn get_policy(self) -> Policy {
        let (max_queue_ms, min_growth, min_window_bytes) = match self {
            Priority::Live => (30, 0.02, 32e3),
            Priority::SecondCopy => (14, 0.04, 3e3),
            Priority::Repair => (25, 0.2, INITIAL_REPAIR_WINDOW_BYTES),
            Priority::YieldingRepair => (10, 0.03, 3e3),
        };
        Policy { max_queue_delay: Duration::from_millis(max_queue_ms), min_growth, min_window_bytes }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PathStatistics {
    /// It includes the queues of both directions.
    pub round_trip: Duration,
    pub base_round_trip: Option<Duration>,
    /// Only that of the way to the receiver.
    pub queue_delay: Duration,
    pub loss_fraction: f64,
    /// The loss outside congestion, which parity compensates. The rest would only rise with more parity.
    pub random_loss_fraction: f64,
    /// Whether a queue has lasted for two rounds, and has overflowed or is deep. A shorter delay alone can be a busy CPU.
    pub is_congested: bool,
    /// Whether this round or the last one has lost much more than the random share, behind a queue.
    pub is_overflowing: bool,
    /// Whether a queue of `STANDING_QUEUE_DELAY` has lasted for two rounds.
    pub has_standing_queue: bool,
    /// Whether congestion limits the window, or has recently. Blocks then have parity only against measured loss.
    pub is_narrow: bool,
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
    /// The bytes in flight when the last congestion began.
    congested_window_bytes: f64,
    /// The window that the last round has needed.
    used_bytes: f64,
    is_narrow: bool,
    /// When the window has last been limited at the end of a round.
    limited_at: Instant,
    base_round_trip: Option<Duration>,
    /// The start and the lowest round trip of each recent sample, newest last.
    samples: VecDeque<(Instant, Duration)>,
    return_delay: ReturnDelay,
    acknowledged_at: Instant,
    /// The highest of the current round.
    max_round_trip: Duration,
    /// The number of further rounds that the last pause can affect, including the current one.
    paused_round_count: u32,
    round: Round,
    /// The rounds in a row that have had a queue or excess loss, and the window before them.
    congestion: Option<(u32, Option<f64>)>,
    previous_queue_delay: Duration,
    /// Whether the last round has lost much more than the random share.
    has_overflowed: bool,
    all_loss: LossHistory,
    random_loss: LossHistory,
    /// The lost bytes, the sent bytes and the duration of the last round. An overflow can begin at its end, before its queue
    /// stands, so it counts as random loss only if the next round has no congestion either.
    unconfirmed_loss: Option<(u64, u64, Duration)>,
}

impl CongestionControl {
    pub fn new(now: Instant, priority: Priority) -> CongestionControl {
        CongestionControl {
            priority,
            window_bytes: priority.is_repair().then_some(INITIAL_REPAIR_WINDOW_BYTES),
            growth: MAX_GROWTH,
            congested_window_bytes: 0.0,
            used_bytes: 0.0,
            is_narrow: false,
            limited_at: now,
            base_round_trip: None,
            samples: VecDeque::new(),
            return_delay: ReturnDelay::new(now),
            acknowledged_at: now,
            max_round_trip: Duration::ZERO,
            paused_round_count: 0,
            round: Round { started_at: now, acknowledged_bytes: 0, lost_bytes: 0 },
            congestion: None,
            previous_queue_delay: Duration::ZERO,
            has_overflowed: false,
            all_loss: LossHistory::default(),
            random_loss: LossHistory::default(),
            unconfirmed_loss: None,
        }
    }

    pub fn record_acknowledgement(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        let round_trip = now.saturating_duration_since(sent_at);
        self.base_round_trip = Some(self.base_round_trip.map_or(round_trip, |base| base.min(round_trip)));
        if now > std::mem::replace(&mut self.acknowledged_at, now) + MAX_ACKNOWLEDGEMENT_INTERVAL {
            self.paused_round_count = 2;
        }
        self.max_round_trip = self.max_round_trip.max(round_trip);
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
        if round_trip <= self.base_round_trip.unwrap_or_default() + MIN_QUEUE_DELAY {
            self.apply_slow_start(byte_count);
        }
    }

    /// Triples the window of a repair in each round trip, while the sender uses it and no queue has formed.
    fn apply_slow_start(&mut self, acknowledged_bytes: u64) {
        let is_starting = self.priority == Priority::Repair && self.growth == MAX_GROWTH && self.congestion.is_none();
        let (max_bytes, used_bytes) = (self.get_open_window_bytes(), self.round.acknowledged_bytes as f64);
        if let Some(bytes) = self.window_bytes.as_mut().filter(|bytes| is_starting && **bytes <= 8.0 * used_bytes) {
            *bytes = max_bytes.min(*bytes + 2.0 * acknowledged_bytes as f64);
        }
    }

    pub fn record_feedback(&mut self, now: Instant, receiver_time: Duration) {
        self.return_delay.record_feedback(now, receiver_time);
    }

    /// A yielding sender stops at once if a queue overflows, because each of its packets then displaces a live one.
    pub fn record_loss(&mut self, byte_count: u64) {
        self.round.lost_bytes += byte_count;
        if self.priority.is_yielding()
            && self.round.lost_bytes >= MIN_OVERFLOW_BYTES
            && self.is_overflow(self.round)
            && self.get_queue_delay() > Priority::Live.get_policy().max_queue_delay
        {
            self.minimize_window();
        }
    }

    fn is_overflow(&self, Round { acknowledged_bytes, lost_bytes, .. }: Round) -> bool {
        let max_fraction = OVERFLOW_LOSS + 3.0 * self.random_loss.get_fraction();
        lost_bytes as f64 > (acknowledged_bytes + lost_bytes) as f64 * max_fraction
    }

    fn minimize_window(&mut self) {
        let policy = self.priority.get_policy();
        if self.window_bytes.is_none_or(|bytes| bytes > policy.min_window_bytes) {
            self.congested_window_bytes = self.used_bytes.max(self.congested_window_bytes);
            (self.window_bytes, self.growth) = (Some(policy.min_window_bytes), policy.min_growth);
        }
    }

    fn finish_round(&mut self, now: Instant) {
        self.has_overflowed = self.is_overflow(self.round);
        let next_round = Round { started_at: now, acknowledged_bytes: 0, lost_bytes: 0 };
        let Round { started_at, acknowledged_bytes, lost_bytes } = std::mem::replace(&mut self.round, next_round);
        let (duration, sent_bytes) = (now - started_at, acknowledged_bytes + lost_bytes);
        let has_excess_loss =
            sent_bytes >= MIN_LOSS_SAMPLE_BYTES && lost_bytes as f64 > sent_bytes as f64 * MAX_RANDOM_LOSS;
        let was_congested = self.congestion.is_some();
        self.adjust_window(acknowledged_bytes as f64 / duration.as_secs_f64(), has_excess_loss);
        self.all_loss.add_round(lost_bytes, sent_bytes, duration);
        // Bursts can overflow a narrow link without a standing queue.
        let max_calm_round_trip =
            self.base_round_trip.unwrap_or_default() + Priority::Live.get_policy().max_queue_delay;
        let may_be_full = std::mem::take(&mut self.max_round_trip) > max_calm_round_trip && self.is_narrow;
        let is_calm = !was_congested && self.congestion.is_none() && !may_be_full;
        let loss = is_calm.then_some((lost_bytes, sent_bytes, duration));
        if let Some((lost_bytes, sent_bytes, duration)) =
            std::mem::replace(&mut self.unconfirmed_loss, loss).filter(|_| is_calm)
        {
            self.random_loss.add_round(lost_bytes, sent_bytes, duration);
        }
        let is_limited = self.window_bytes.is_some() && self.congestion.is_some() && self.paused_round_count == 0;
        self.is_narrow |= is_limited && self.has_overflow_or_deep_queue();
        if self.window_bytes.is_some() {
            self.limited_at = now;
        }
        self.is_narrow &= now < self.limited_at + NARROW_DURATION;
        self.paused_round_count = self.paused_round_count.saturating_sub(1);
    }

    fn adjust_window(&mut self, delivered_bytes_per_second: f64, has_excess_loss: bool) {
        let (round_trip, queue_delay, mut policy) =
            (self.get_round_trip(), self.get_queue_delay(), self.priority.get_policy());
        if self.is_narrow && self.window_bytes.is_some() && self.priority != Priority::Repair {
            policy.max_queue_delay = policy.max_queue_delay.mul_f64(NARROW_QUEUE_FACTOR);
        }
        // The window at which the path delivers what it has in this round, with the longest tolerated queue.
        let used_bytes = delivered_bytes_per_second * (round_trip - queue_delay + policy.max_queue_delay).as_secs_f64();
        let window_bytes = self.get_window_bytes() as f64;
        self.used_bytes = used_bytes.min(window_bytes);
        let (round_count, previous_bytes) = self.congestion.take().unwrap_or((0, self.window_bytes));
        let is_draining = queue_delay < std::mem::replace(&mut self.previous_queue_delay, queue_delay).mul_f64(0.8);
        if !has_excess_loss && queue_delay <= policy.max_queue_delay {
            let headroom = 1.0 - queue_delay.div_duration_f64(policy.max_queue_delay);
            let grown_bytes = self.window_bytes.map(|bytes| bytes + self.choose_increase(bytes, headroom));
            // A window that is four times what the application uses no longer limits it.
            let max_bytes = self.get_open_window_bytes().min(4.0 * used_bytes);
            self.window_bytes = match self.priority.is_repair() {
                true => grown_bytes.map(|bytes| bytes.min(max_bytes.max(window_bytes)).max(policy.min_window_bytes)),
                false => grown_bytes.filter(|&bytes| bytes < max_bytes || self.is_growing_linearly(window_bytes)),
            };
            return;
        }
        let live_delay = Priority::Live.get_policy().max_queue_delay;
        let may_be_live_queue = self.priority != Priority::Live && queue_delay < 2 * live_delay;
        let max_round_count = if may_be_live_queue { MAX_YIELDING_ROUND_COUNT } else { MAX_CONGESTED_ROUND_COUNT };
        if round_count >= max_round_count && !has_excess_loss {
            self.base_round_trip = Some(round_trip);
            self.return_delay.reset_base();
            // If the delay was a queue after all, the earlier window of a yielding sender would keep it full.
            if !self.priority.is_yielding() {
                self.window_bytes = previous_bytes;
            }
            return;
        }
        self.congestion = Some((round_count + 1, previous_bytes));
        let decreased_bytes = self.used_bytes * DECREASE_FACTOR;
        let grace_count = if has_excess_loss { OVERFLOW_GRACE_ROUND_COUNT } else { GRACE_ROUND_COUNT };
        let decreased_bytes = match (self.priority, self.window_bytes) {
            (Priority::Live, _) if self.paused_round_count > 0 && round_count < MAX_CONGESTED_ROUND_COUNT => return,
            // A sender this slow has not caused the queue.
            (Priority::Live, None) if round_count < grace_count || decreased_bytes < policy.min_window_bytes => {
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
        // A second copy keeps growing in steps of its whole rate.
        let is_first_decrease = round_count == 0 && window_bytes > policy.min_window_bytes;
        if self.window_bytes.is_none() {
            self.congested_window_bytes = self.used_bytes;
        } else if is_first_decrease && self.priority != Priority::SecondCopy {
            // A burst of another sender must not end the linear growth far below the capacity.
            self.congested_window_bytes = self.used_bytes.max(self.congested_window_bytes * DECREASE_FACTOR);
        }
        (self.window_bytes, self.growth) = (Some(decreased_bytes.max(policy.min_window_bytes)), policy.min_growth);
    }

    /// Returns the bytes that a round without congestion adds to `window_bytes`. `headroom` is 1 without any queue.
    fn choose_increase(&mut self, window_bytes: f64, headroom: f64) -> f64 {
        let (min_growth, growth) = (self.priority.get_policy().min_growth, self.growth);
        if self.is_growing_linearly(window_bytes) {
            // An idle sender would later resume at a rate that the path has never carried.
            let is_idle = self.priority.is_yielding() && self.used_bytes < window_bytes / 4.0;
            return if is_idle { 0.0 } else { self.congested_window_bytes * min_growth * headroom };
        }
        self.growth = (growth * (0.5 + headroom)).clamp(min_growth, MAX_GROWTH);
        window_bytes * growth * headroom
    }

    fn is_growing_linearly(&self, window_bytes: f64) -> bool {
        let limit_bytes = (LINEAR_GROWTH_LIMIT * self.congested_window_bytes).min(self.get_open_window_bytes());
        self.priority != Priority::Repair && window_bytes < limit_bytes
    }

    fn has_overflow_or_deep_queue(&self) -> bool {
        self.has_overflowed || self.get_queue_delay() > DEEP_QUEUE_DELAY
    }

    fn get_round_trip(&self) -> Duration {
        self.samples.iter().map(|&(_, lowest)| lowest).min().unwrap_or_default()
    }

    fn get_queue_delay(&self) -> Duration {
        let return_delay = self.samples.back().map(|&(now, _)| self.return_delay.get_queue_delay(now));
        self.get_round_trip()
            .saturating_sub(self.base_round_trip.unwrap_or_default() + return_delay.unwrap_or_default())
    }

    /// Prepares a new connection for a path on which others have found a queue, and whose empty round trip they may know.
    pub fn assume_queue(&mut self, base_round_trip: Option<Duration>) {
        self.base_round_trip = base_round_trip;
        if self.priority.is_yielding() {
            self.minimize_window();
        }
    }

    pub fn set_priority(&mut self, priority: Priority) {
        match (std::mem::replace(&mut self.priority, priority), priority) {
            (Priority::Repair, Priority::YieldingRepair) => self.minimize_window(),
            // The first hub has failed, and the window of a copy would delay the only frames.
            (Priority::SecondCopy, Priority::Live) => self.window_bytes = None,
            _ => {}
        }
    }

    fn get_open_window_bytes(&self) -> f64 {
        (MAX_BYTES_PER_SECOND * self.base_round_trip.unwrap_or_default().as_secs_f64()).max(MIN_OPEN_WINDOW_BYTES)
    }

    /// Returns how many bytes may be in flight.
    pub fn get_window_bytes(&self) -> u64 {
        self.window_bytes.unwrap_or_else(|| self.get_open_window_bytes()) as u64
    }

    pub fn get_statistics(&self) -> PathStatistics {
        let (round_trip, queue_delay) = (self.get_round_trip(), self.get_queue_delay());
        let has_lasted = self.congestion.is_some_and(|(round_count, _)| round_count >= 2);
        PathStatistics {
            round_trip,
            base_round_trip: self.base_round_trip,
            queue_delay,
            loss_fraction: self.all_loss.get_fraction(),
            random_loss_fraction: self.random_loss.get_fraction(),
            is_congested: has_lasted && self.has_overflow_or_deep_queue(),
            is_overflowing: queue_delay > MIN_QUEUE_DELAY && (self.has_overflowed || self.is_overflow(self.round)),
            has_standing_queue: has_lasted && queue_delay > STANDING_QUEUE_DELAY,
            is_narrow: self.is_narrow,
            capacity_bytes_per_second: self.window_bytes.map(|bytes| bytes / round_trip.as_secs_f64().max(1e-3)),
        }
    }
}
