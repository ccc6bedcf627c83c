//! What a replica reports about itself, so that a failing one loses its roles.

use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::commit::role::RoleStatus;
use crate::failure_detection::readiness::ReadinessStatus;

/// A round trip within a region takes this long only if its messages wait in queues. It is more than a hub's tick, so that
/// the other hub's frames always come first.
pub(crate) const SLOW_ROUND_TRIP: Micros = 20 * MILLISECOND;
/// A commit is a round trip and a sync, and a healthy disk takes no longer than the network.
pub(crate) const SLOW_COMMIT: Micros = 2 * SLOW_ROUND_TRIP;
/// A working peer in the region answers any request within this time, its sync included. It is TCP's shortest
/// retransmission timeout.
pub(crate) const RESPONSE_TIMEOUT: Micros = 200 * MILLISECOND;
/// How long a bad rating lasts, so that roles and intervals do not oscillate under a steady load.
pub(crate) const RECOVERY_PERIOD: Micros = 10 * SECOND;

/// How well a member can pass frames on, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    #[default]
    Normal,
    /// Most of its round trips within its region have recently exceeded `SLOW_ROUND_TRIP`, or it stalls more than its peers.
    Slow,
    /// It has recently been unable to apply batches as fast as the cluster commits them.
    Congested,
    Unreachable,
}

/// What a replica reports about itself in reply to a probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub incarnation: u64,
    /// The replica appends to none of its streams of a lower generation.
    pub active_generation: u64,
    /// Whether its log works.
    pub can_vote: bool,
    /// Whether it accepts new streams to mirror.
    pub can_mirror: bool,
    pub is_leaving: bool,
    /// Whether it cannot apply batches as fast as the cluster commits them, unless it is catching up after an absence.
    pub is_backlogged: bool,
    /// A moving average of the upper quartile of its round trips within its region, plus the mean length of its stalls.
    /// A paused process sends no probes, so its round trips alone hide its pauses.
    pub round_trip_us: u32,
    pub health: Health,
    /// The size of the entries of all regions that it had joined when `Replicator::should_report_joins` last held.
    pub joined_bytes: u64,
    /// Whether it has verified two copies of what it has applied from its region.
    pub has_two_copies: bool,
    pub role: RoleStatus,
    pub readiness: ReadinessStatus,
}

#[derive(Default)]
pub(crate) struct HealthMeter {
    /// The lower quartile of the last round trips: what this replica itself adds to every message.
    pub own_delay: Micros,
    /// A moving average of the upper quartile of the round trips.
    pub round_trip: Micros,
    sampled_at: Micros,
    slow_until: Micros,
    congested_until: Micros,
}

impl HealthMeter {
    /// Updates the health in `status`, and `round_trip`, from the `round_trips` to the live peers in the region. Those
    /// include every wait for a core, also in the network stack.
    pub fn update_rating(&mut self, now: Micros, status: &mut PeerStatus, round_trips: Vec<Micros>, is_serving: bool) {
        if find_quantile(round_trips.clone(), 49) > SLOW_ROUND_TRIP && is_serving {
            self.slow_until = now + RECOVERY_PERIOD;
        }
        // Just below the upper quartile, so that one slow peer of four does not make this replica seem slow too. The
        // limits keep one long pause from replacing the average.
        let sample = find_quantile(round_trips.clone(), 74).min(RESPONSE_TIMEOUT);
        let weight = (now - std::mem::replace(&mut self.sampled_at, now)).min(RESPONSE_TIMEOUT);
        self.round_trip = (self.round_trip * (RECOVERY_PERIOD - weight) + sample * weight) / RECOVERY_PERIOD;
        self.own_delay = find_quantile(round_trips, 24);
        status.role.is_busy = is_serving && (status.is_backlogged || self.own_delay > SLOW_ROUND_TRIP);
        if status.is_backlogged && is_serving {
            self.congested_until = now + RECOVERY_PERIOD;
        }
        status.health = if now < self.congested_until {
            Health::Congested
        } else if now < self.slow_until {
            Health::Slow
        } else {
            Health::Normal
        };
    }
}

/// A pause of this length is an absence. After one, probes renew the statuses of the peers within the same time.
const ABSENCE_DURATION: Micros = SECOND;

/// Measures how long this replica takes to join as much as two thirds of its peers in the region have.
#[derive(Default)]
pub(crate) struct LagMeter {
    /// What is being waited for, and since when.
    target: Option<(u64, Micros)>,
    lag: Micros,
    sampled_at: Micros,
    /// Set from an absence until there is no lag. Before this time, the statuses of the peers may be outdated.
    earliest_catch_up_at: Option<Micros>,
    /// The least that it has lacked since that time.
    lowest_missing_bytes: u64,
}

impl LagMeter {
    /// Returns the last measurement, or the duration of the current one if that is longer.
    pub fn get_lag(&self) -> Micros {
        self.lag
    }

    /// Whether the lag has lasted since a start, a state delta, a pause or a partition, and has not grown much since.
    pub fn is_catching_up(&self) -> bool {
        self.earliest_catch_up_at.is_some()
    }

    /// `is_loading` holds until this replica serves, and during a state delta. A replica whose backlog has grown by
    /// `max_growth_bytes` since its absence is too slow to catch up.
    pub fn add_sample(
        &mut self,
        now: Micros,
        joined_bytes: u64,
        peer_bytes: Vec<u64>,
        is_loading: bool,
        max_growth_bytes: u64,
    ) {
        let was_paused = now > std::mem::replace(&mut self.sampled_at, now) + ABSENCE_DURATION;
        if is_loading {
            self.earliest_catch_up_at = Some(now);
        } else if was_paused || peer_bytes.is_empty() {
            self.earliest_catch_up_at = Some(now + ABSENCE_DURATION);
        }
        let expected_bytes = find_region_bytes(peer_bytes);
        let (target_bytes, since) = self.target.unwrap_or((expected_bytes, now));
        // The first case also ends a wait for peers that have restarted without the target.
        (self.target, self.lag) = if joined_bytes >= expected_bytes {
            (None, 0)
        } else if joined_bytes >= target_bytes {
            (None, now - since)
        } else {
            (Some((target_bytes, since)), self.lag.max(now - since))
        };
        let missing_bytes = expected_bytes.saturating_sub(joined_bytes);
        let is_absence_over = self.earliest_catch_up_at.is_some_and(|time| now > time);
        self.lowest_missing_bytes =
            if is_absence_over { self.lowest_missing_bytes.min(missing_bytes) } else { missing_bytes };
        if is_absence_over && (self.lag == 0 || missing_bytes > self.lowest_missing_bytes + max_growth_bytes) {
            self.earliest_catch_up_at = None;
        }
    }
}

/// Returns the amount that two thirds of `peer_bytes` have reached.
pub(crate) fn find_region_bytes(peer_bytes: Vec<u64>) -> u64 {
    find_quantile(peer_bytes, 33)
}

pub(crate) fn find_quantile(mut delays: Vec<Micros>, percent: usize) -> Micros {
    delays.sort_unstable();
    delays.get(delays.len() * percent / 100).copied().unwrap_or(0)
}
