//! A congestion window that follows the queueing delay and ignores random loss.
//!
//! The application sets the rate of live data, so its window starts wide open. It narrows to what the path has delivered while a queue
//! stands at the bottleneck, or while loss is too high to be random.

use std::time::{Duration, Instant};

use crate::path_monitor::PathMonitor;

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
/// The open window has this rate. QUIC paces by the window, and a faster burst would overflow a socket buffer.
const MAX_BYTES_PER_SECOND: f64 = 40e6;
const MIN_OPEN_WINDOW_BYTES: f64 = 4e6;
/// The window of `Priority::Repair` starts here, because its sender has no rate of its own.
const INITIAL_REPAIR_WINDOW_BYTES: f64 = 256e3;
/// The growth of the window in one round starts low after a decrease, and rises to this while no queue forms.
const MAX_GROWTH: f64 = 1.0;
/// A larger step of a yielding repair overflows the queue before the delay shows.
const MAX_YIELDING_GROWTH: f64 = 0.15;
/// A sender that a narrow link limits keeps its queue permanently, so it tolerates this share of the usual one.
const NARROW_QUEUE_FACTOR: f64 = 0.6;
/// A path counts as narrow for this long after its window has opened. It may carry its frames only without their parity.
const NARROW_DURATION: Duration = Duration::from_secs(60);
const DECREASE_FACTOR: f64 = 0.85;
const RECOVERY_FACTOR: f64 = 0.95;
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
            Priority::SecondCopy => (14, 0.02, 3e3),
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
    /// The rate for a `Pacer`. Repair that does not yield needs none.
    pub pacing_bytes_per_second: Option<f64>,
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
    path: PathMonitor,
    /// The rounds in a row that have had a queue or excess loss, and the window before them.
    congestion: Option<(u32, Option<f64>)>,
    previous_queue_delay: Duration,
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
            path: PathMonitor::new(now),
            congestion: None,
            previous_queue_delay: Duration::ZERO,
        }
    }

    pub fn record_acknowledgement(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        if self.path.record_acknowledgement(now, sent_at, byte_count) {
            self.finish_round(now);
        }
        if self.path.get_last_delay() <= MIN_QUEUE_DELAY {
            self.apply_slow_start(byte_count);
        }
    }

    /// Triples the window of a repair in each round trip, while the sender uses it and no queue has formed.
    fn apply_slow_start(&mut self, acknowledged_bytes: u64) {
        let is_starting = self.priority == Priority::Repair && self.growth == MAX_GROWTH && self.congestion.is_none();
        let (max_bytes, used_bytes) = (self.get_open_window_bytes(), self.path.get_acknowledged_bytes() as f64);
        if let Some(bytes) = self.window_bytes.as_mut().filter(|bytes| is_starting && **bytes <= 8.0 * used_bytes) {
            *bytes = max_bytes.min(*bytes + 2.0 * acknowledged_bytes as f64);
        }
    }

    pub fn record_feedback(&mut self, now: Instant, receiver_time: Duration) {
        self.path.record_feedback(now, receiver_time);
    }

    /// A yielding sender stops at once if a queue overflows, because each of its packets then displaces a live one.
    pub fn record_loss(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        self.path.record_loss(now, sent_at, byte_count);
        if self.priority.is_yielding()
            && self.path.is_overflowing()
            && self.path.get_queue_delay() > Priority::Live.get_policy().max_queue_delay
        {
            self.minimize_window();
        }
    }

    fn minimize_window(&mut self) {
        let policy = self.priority.get_policy();
        if self.window_bytes.is_none_or(|bytes| bytes > policy.min_window_bytes) {
            self.congested_window_bytes = self.used_bytes.max(self.congested_window_bytes);
            (self.window_bytes, self.growth) = (Some(policy.min_window_bytes), policy.min_growth);
        }
    }

    fn finish_round(&mut self, now: Instant) {
        let (was_congested, round) = (self.congestion.is_some(), self.path.last_round);
        self.adjust_window(now);
        // Bursts can overflow a narrow link without a standing queue.
        let may_be_full = self.is_narrow && round.has_queue();
        self.path.classify_loss(was_congested || self.congestion.is_some() || may_be_full);
        let is_limited = self.window_bytes.is_some() && self.congestion.is_some() && !round.may_be_paused();
        self.is_narrow |= is_limited && self.has_overflow_or_deep_queue();
        if self.window_bytes.is_some() {
            self.limited_at = now;
        }
        self.is_narrow &= now < self.limited_at + NARROW_DURATION;
    }

    fn adjust_window(&mut self, now: Instant) {
        let (round, mut queue_delay, mut policy) =
            (self.path.last_round, self.path.get_queue_delay(), self.priority.get_policy());
        // A sender that pauses overflows a narrow link between its pauses, in which the queue drains.
        let is_paced = self.is_narrow && self.window_bytes.is_some();
        let has_excess_loss = round.has_excess_loss() || (is_paced && round.has_overflow && round.has_queue());
        if is_paced && self.priority != Priority::Repair {
            policy.max_queue_delay = policy.max_queue_delay.mul_f64(NARROW_QUEUE_FACTOR);
        }
        if is_paced && self.priority == Priority::Live {
            queue_delay = queue_delay.saturating_sub(self.path.estimate_cpu_delay());
        }
        let used_bytes = round.get_delivered_bytes_per_second() * self.get_window_seconds();
        let window_bytes = self.window_bytes.unwrap_or_else(|| self.get_open_window_bytes());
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
            self.path.reset_base();
            // If the delay was a queue after all, the earlier window of a yielding sender would keep it full.
            if !self.priority.is_yielding() {
                self.window_bytes = previous_bytes;
            }
            return;
        }
        self.congestion = Some((round_count + 1, previous_bytes));
        let decreased_bytes = self.used_bytes * DECREASE_FACTOR;
        let grace_count = if has_excess_loss { OVERFLOW_GRACE_ROUND_COUNT } else { GRACE_ROUND_COUNT };
        // A sender this slow has not caused the queue.
        let is_slow = round.get_sent_bytes_per_second() * self.get_window_seconds() < policy.min_window_bytes;
        let decreased_bytes = match (self.priority, self.window_bytes) {
            (Priority::Live, _) if round.may_be_paused() && round_count < MAX_CONGESTED_ROUND_COUNT => return,
            (Priority::Live, None) if round_count < grace_count || is_slow => return,
            (Priority::Live, None) => decreased_bytes,
            (Priority::Live, Some(_)) if is_draining && !has_excess_loss => return,
            // The round after a decrease delivers little, because the sender first waits for the excess.
            (Priority::Live, Some(_)) => decreased_bytes.max(window_bytes * DECREASE_FACTOR.powi(2)),
            (Priority::Repair, _) => decreased_bytes,
            _ if has_excess_loss || queue_delay > live_delay => decreased_bytes / 4.0,
            // A link that two copies fill has no room for the bursts of the first.
            (Priority::SecondCopy, _) if round_count == 0 => decreased_bytes / 2.0,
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
        self.path.decreased_at = now;
        // A longer route would not have lost this much, so it is no reason to restore the window.
        if has_excess_loss {
            self.congestion = Some((round_count + 1, self.window_bytes));
        }
    }

    /// Returns the bytes that a round without congestion adds to `window_bytes`. `headroom` is 1 without any queue.
    fn choose_increase(&mut self, window_bytes: f64, headroom: f64) -> f64 {
        let (min_growth, growth) = (self.priority.get_policy().min_growth, self.growth);
        if self.is_growing_linearly(window_bytes) {
            // An idle sender would later resume at a rate that the path has never carried.
            let is_idle = self.priority.is_yielding() && self.used_bytes < window_bytes / 4.0;
            // Live data quickly returns to just below the rate that the path has delivered.
            let gap_bytes = self.congested_window_bytes * RECOVERY_FACTOR - window_bytes;
            let recovery_bytes = if self.priority == Priority::Live { gap_bytes / 2.0 } else { 0.0 };
            return if is_idle { 0.0 } else { recovery_bytes.max(self.congested_window_bytes * min_growth) * headroom };
        }
        self.growth = (growth * (0.5 + headroom)).clamp(min_growth, MAX_GROWTH);
        let growth = if self.priority == Priority::YieldingRepair { growth.min(MAX_YIELDING_GROWTH) } else { growth };
        window_bytes * growth * headroom
    }

    fn is_growing_linearly(&self, window_bytes: f64) -> bool {
        let limit_bytes = (LINEAR_GROWTH_LIMIT * self.congested_window_bytes).min(self.get_open_window_bytes());
        self.priority != Priority::Repair && window_bytes < limit_bytes
    }

    fn has_overflow_or_deep_queue(&self) -> bool {
        self.path.last_round.has_overflow || self.path.get_queue_delay() > DEEP_QUEUE_DELAY
    }

    /// Returns the time in which a window is sent, which is a round trip with the longest tolerated queue.
    fn get_window_seconds(&self) -> f64 {
        (self.path.base_round_trip.unwrap_or_default() + self.priority.get_policy().max_queue_delay).as_secs_f64()
    }

    /// Prepares a new connection for a path on which others have found a queue, and whose empty round trip they may know.
    pub fn assume_queue(&mut self, base_round_trip: Option<Duration>) {
        self.path.base_round_trip = base_round_trip;
        if self.priority.is_yielding() {
            self.minimize_window();
        }
    }

    /// Limits live data to the capacity that another connection has found on the same narrow link, unless this one has found it too.
    pub fn assume_capacity(&mut self, now: Instant, bytes_per_second: f64) {
        let is_open = self.priority == Priority::Live && self.window_bytes.is_none();
        if is_open && !self.is_narrow && self.path.base_round_trip.is_some() {
            let policy = self.priority.get_policy();
            self.congested_window_bytes = policy.min_window_bytes.max(bytes_per_second * self.get_window_seconds());
            (self.window_bytes, self.growth) = (Some(self.congested_window_bytes), policy.min_growth);
            (self.is_narrow, self.limited_at) = (true, now);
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
        (MAX_BYTES_PER_SECOND * self.path.base_round_trip.unwrap_or_default().as_secs_f64()).max(MIN_OPEN_WINDOW_BYTES)
    }

    /// Returns how many bytes may be in flight.
    pub fn get_window_bytes(&self) -> u64 {
        let Some(bytes) = self.window_bytes else { return self.get_open_window_bytes() as u64 };
        // Acknowledgements that are late for another reason than this direction's queue must not stop live data.
        let extra_delay = self.path.estimate_cpu_delay() + self.path.get_return_delay();
        let extra_seconds = if self.priority == Priority::Live { extra_delay.as_secs_f64() } else { 0.0 };
        (bytes * (1.0 + extra_seconds / self.get_window_seconds())) as u64
    }

    pub fn get_statistics(&self) -> PathStatistics {
        let (round_trip, queue_delay) = (self.path.get_round_trip(), self.path.get_queue_delay());
        let has_lasted = self.congestion.is_some_and(|(round_count, _)| round_count >= 2);
        let capacity_bytes_per_second = self.window_bytes.map(|bytes| bytes / self.get_window_seconds());
        PathStatistics {
            round_trip,
            base_round_trip: self.path.base_round_trip,
            queue_delay,
            loss_fraction: self.path.get_loss_fraction(),
            random_loss_fraction: self.path.get_random_loss_fraction(),
            is_congested: has_lasted && self.has_overflow_or_deep_queue(),
            is_overflowing: queue_delay > MIN_QUEUE_DELAY
                && (self.path.last_round.has_overflow || self.path.is_overflowing()),
            has_standing_queue: has_lasted && queue_delay > STANDING_QUEUE_DELAY,
            is_narrow: self.is_narrow,
            capacity_bytes_per_second,
            pacing_bytes_per_second: capacity_bytes_per_second.filter(|_| self.priority != Priority::Repair),
        }
    }
}
