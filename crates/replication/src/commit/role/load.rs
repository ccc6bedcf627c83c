//! Tells one slow origin from a region whose origins are all busy. The first is replaced, and the second gets more origins.

use latchdb_command::ReplicaId;

use super::{counts_toward_quota, get_role, is_working_origin};
use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::RECOVERY_PERIOD;
use crate::view::ClusterView;

/// Additional origins are given up once the others would have this share of the load at which they were busy.
const IDLE_LOAD_PERCENT: u64 = 75;

/// The start of a measurement of the region's load.
#[derive(Clone, Copy)]
struct LoadSample {
    taken_at: Micros,
    region_bytes: u64,
}

impl LoadSample {
    fn new(view: &ClusterView) -> LoadSample {
        LoadSample { taken_at: view.now, region_bytes: view.table.get_region_bytes()[usize::from(view.region.0)] }
    }

    /// Returns the bytes per second for each origin within the quota, once the sample is `duration` old.
    fn measure_origin_load(self, view: &ClusterView, duration: Micros) -> Option<u64> {
        let elapsed = Some(view.now - self.taken_at).filter(|&elapsed| elapsed > duration)?;
        let origin_count = count_origins_within_quota(view);
        let byte_count = LoadSample::new(view).region_bytes.saturating_sub(self.region_bytes);
        Some(byte_count.saturating_mul(SECOND) / elapsed / origin_count.max(1) as u64)
    }
}

#[derive(Default)]
pub(super) struct LoadMonitor {
    /// The other origins at the last call of `observe_origins`.
    origins: Vec<ReplicaId>,
    origin_lost_at: Option<Micros>,
    /// Taken when over a third of the origins became busy or missing.
    busy_sample: Option<LoadSample>,
    /// While this replica is an additional origin: the load at which the others were busy, and the current measurement.
    expansion: Option<(u64, LoadSample)>,
}

fn list_other_origins(view: &ClusterView) -> impl Iterator<Item = ReplicaId> {
    view.list_local_peers().filter(|&peer| is_working_origin(view, peer))
}

fn count_origins_within_quota(view: &ClusterView) -> usize {
    view.list_local_peers().filter(|&peer| counts_toward_quota(view, peer)).count()
}

impl LoadMonitor {
    /// Call it first in each timer run.
    pub fn observe_origins(&mut self, view: &ClusterView) {
        if self.origins.drain(..).any(|origin| !is_working_origin(view, origin)) {
            self.origin_lost_at = Some(view.now);
        }
        self.origins.extend(list_other_origins(view));
        // After the loss of a failure group, one busy origin is enough.
        let (quota, busy_count) = (view.get_grid().origin_quota, self.count_busy_origins(view));
        let missing_count = quota.saturating_mul(3).saturating_sub(count_origins_within_quota(view));
        let needs_origins = busy_count > 0 && busy_count.saturating_add(missing_count) > quota;
        self.busy_sample = needs_origins.then(|| self.busy_sample.unwrap_or(LoadSample::new(view)));
    }

    fn count_busy_origins(&self, view: &ClusterView) -> usize {
        self.origins.iter().filter(|&&origin| get_role(view, origin).is_busy).count()
    }

    /// Whether the other origins can take this one's updates. After the loss of an origin they cannot: its load may be
    /// what makes this one busy, and would make the next one give up in turn.
    pub fn has_spare_capacity(&self, view: &ClusterView) -> bool {
        3 * self.count_busy_origins(view) < self.origins.len()
            && self.origin_lost_at.is_none_or(|lost_at| view.now >= lost_at + RECOVERY_PERIOD)
    }

    /// Makes this learner an additional origin if the region has needed one for the failure timeout. A new origin connects
    /// to every member. With many members those handshakes would prolong a brief overload, so the need must last longer.
    pub fn try_expand(&mut self, view: &ClusterView) -> bool {
        let duration = view.get_failure_timeout().max(if view.has_many_members() { RECOVERY_PERIOD } else { 0 });
        let busy_load = self.busy_sample.and_then(|sample| sample.measure_origin_load(view, duration));
        self.expansion = busy_load.map(|busy_load| (busy_load, LoadSample::new(view)));
        self.is_expanded()
    }

    /// Ends the expansion once the load has fallen. That the origins are no longer busy may be its own effect.
    pub fn update_expansion(&mut self, view: &ClusterView) {
        let Some((busy_load, sample)) = self.expansion.take().filter(|_| view.status.role.is_origin) else { return };
        self.expansion = match sample.measure_origin_load(view, RECOVERY_PERIOD) {
            None => Some((busy_load, sample)),
            Some(load) => (load > busy_load / 100 * IDLE_LOAD_PERCENT).then(|| (busy_load, LoadSample::new(view))),
        };
    }

    pub fn is_expanded(&self) -> bool {
        self.expansion.is_some()
    }
}
