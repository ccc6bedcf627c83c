//! Finds the replicas whose process or disk stalls often, each time too briefly for a failure detector.
//!
//! Every seal waits for every origin, so such an origin leaves its role to a learner that does not stall. In a region with
//! forwarders, such a replica also passes no frames on, and stops being routable. Replicas compare `PeerStatus::round_trip_us`, which includes their stalls. See `journal/stalling-origins.md`.

use latchdb_command::ReplicaId;

use super::is_working_origin;
use crate::clock::{MILLISECOND, Micros};
use crate::failure_detection::health::{RECOVERY_PERIOD, find_quantile};
use crate::view::ClusterView;

/// A busy machine delays a timer or a sync by this much without being short of anything.
const NORMAL_DELAY: Micros = 3 * MILLISECOND;
/// The rest of a longer stall is ignored, so that a single one stays below `MIN_MEAN_STALL`.
const MAX_COUNTED_STALL: Micros = 150 * MILLISECOND;
/// Stalls of 50 ms in every half second reach this mean.
const MIN_MEAN_STALL: Micros = 4 * MILLISECOND;
/// Differences between the delays of healthy replicas are smaller than this.
const DELAY_MARGIN: Micros = 2 * MILLISECOND;

#[derive(Default)]
pub(crate) struct StallDetector {
    /// A moving average, over time, of the length of the current stall. A stall thus counts with the square of its length.
    mean_stall: Micros,
    sampled_at: Micros,
    due_at: Option<Micros>,
    /// The median `PeerStatus::round_trip_us` of the other origins.
    median_delay: Option<Micros>,
    /// Their lower quartile, which an origin is measured against. Most hosts of a region may be short of CPU.
    quartile_delay: Option<Micros>,
    is_slow_carrier: bool,
}

impl StallDetector {
    /// Call it in each timer run. `next_run_at` is when the next is due, and `sync_delay` how long the current sync has taken.
    pub fn add_sample(&mut self, now: Micros, next_run_at: Micros, sync_delay: Micros) {
        let timer_delay = self.due_at.replace(next_run_at).map_or(0, |due_at| now.saturating_sub(due_at));
        // On average, a running sync has taken half of its duration.
        let sync_stall = if sync_delay <= MAX_COUNTED_STALL { 2 * sync_delay } else { 0 };
        let stall = timer_delay.min(MAX_COUNTED_STALL).max(sync_stall).saturating_sub(NORMAL_DELAY);
        let weight = (now - std::mem::replace(&mut self.sampled_at, now)).min(MAX_COUNTED_STALL);
        self.mean_stall = (self.mean_stall * (RECOVERY_PERIOD - weight) + stall * weight) / RECOVERY_PERIOD;
    }

    /// Replaces `add_sample` while the work of a heal delays timers and syncs.
    pub fn skip_sample(&mut self, now: Micros) {
        (self.sampled_at, self.due_at) = (now, None);
    }

    pub fn get_mean_stall(&self) -> Micros {
        self.mean_stall
    }

    pub(super) fn observe_origins(&mut self, view: &ClusterView) {
        let origins = view.list_local_peers().filter(|&peer| is_working_origin(view, peer));
        let delays = Vec::from_iter(origins.filter_map(|origin| get_delay(view, origin)));
        [self.median_delay, self.quartile_delay] =
            [50, 25].map(|percent| (!delays.is_empty()).then(|| find_quantile(delays.clone(), percent)));
        // Its roles are part of its load, so it takes them back only well below the delay at which it has left them.
        let divisor = if self.is_slow_carrier { 4 } else { 2 };
        self.is_slow_carrier = view.get_grid().has_forwarders()
            && self.mean_stall > MIN_MEAN_STALL / divisor
            && exceeds_delay(view.status.round_trip_us.into(), self.median_delay, divisor);
    }

    /// Whether others should be the hubs, relays and forwarders. Those roles move more cheaply than that of an origin, so
    /// its limits are lower. It uses the median, because half of a region must stay routable.
    pub fn is_slow_carrier(&self) -> bool {
        self.is_slow_carrier
    }

    /// Whether this replica stalls, and has over twice `quartile_delay`. In a region in which nearly all origins stall, none does.
    pub fn is_stalling(&self, view: &ClusterView) -> bool {
        self.mean_stall > MIN_MEAN_STALL && exceeds_delay(view.status.round_trip_us.into(), self.quartile_delay, 1)
    }

    /// Whether `replica` is nearer to `quartile_delay` than one that `is_stalling`, so that it would keep the role.
    pub(super) fn is_steady(&self, view: &ClusterView, replica: ReplicaId) -> bool {
        get_delay(view, replica).is_none_or(|delay| !exceeds_delay(delay, self.quartile_delay, 2))
    }
}

/// Whether `delay` exceeds `reference_delay` by more than a `divisor`th, and by `DELAY_MARGIN`.
fn exceeds_delay(delay: Micros, reference_delay: Option<Micros>, divisor: u64) -> bool {
    reference_delay.is_some_and(|reference| delay > reference + reference / divisor + DELAY_MARGIN)
}

fn get_delay(view: &ClusterView, replica: ReplicaId) -> Option<Micros> {
    view.get_live_status(replica).map(|status| status.round_trip_us.into())
}
