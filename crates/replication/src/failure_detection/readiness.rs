//! Decides whether a load balancer should send traffic to this replica.
//!
//! An impaired replica leaves only while half of the reachable replicas of its region are routable and in a better state.
//! A condition that most of them share therefore takes none of them out, and neither does the backlog of a heal.

use latchdb_command::{RegionSet, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::failure_detection::health::{RECOVERY_PERIOD, RESPONSE_TIMEOUT};
use crate::view::ClusterView;

/// Impairments add up unless the intervals between them are this many times as long.
const DECAY_DIVISOR: u64 = 4;

/// What a replica can do for clients, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ServiceLevel {
    Full,
    Degraded,
    QueriesOnly,
    #[default]
    Unavailable,
}

/// The part of a probe reply from which peers derive their own readiness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadinessStatus {
    /// `Unavailable` while the replica is not routable.
    pub offered_level: ServiceLevel,
    /// The regions in which it reaches a replica that reaches a majority of that region.
    pub majority_regions: RegionSet,
}

#[derive(Default)]
pub(crate) struct ReadinessMonitor {
    level: ServiceLevel,
    /// When `level` last became worse. An older status of a peer may precede the same condition there.
    worsened_at: Micros,
    has_been_unimpaired: bool,
    /// When `level` was last worse than `Full`.
    impaired_at: Micros,
    /// How long it has recently stayed routable although others were better.
    impaired_duration: Micros,
    updated_at: Micros,
    is_routable: bool,
}

impl ReadinessMonitor {
    /// A process that has just started has no recovery period.
    pub fn is_routable(&self, level: ServiceLevel) -> bool {
        level != ServiceLevel::Unavailable
            && (self.is_routable || level == ServiceLevel::Full && !self.has_been_unimpaired)
    }

    pub fn update_status(&mut self, view: &ClusterView, level: ServiceLevel, has_majority: bool) -> ReadinessStatus {
        if std::mem::replace(&mut self.level, level) < level {
            self.worsened_at = view.now;
        }
        let was_routable = self.is_routable(level);
        if level == ServiceLevel::Full {
            self.has_been_unimpaired = true;
        } else {
            self.impaired_at = view.now;
        }
        let is_replaceable = view.now < self.impaired_at + RECOVERY_PERIOD
            && if has_majority { self.has_better_peers(view) } else { may_majority_exist(view) };
        // One pause of this process must not count as a long impairment.
        let elapsed = (view.now - std::mem::replace(&mut self.updated_at, view.now)).min(RESPONSE_TIMEOUT);
        // The other members have the same backlog, and no time for more clients.
        let is_excused = level == ServiceLevel::Degraded && has_majority && view.heal.is_recovering(view.now);
        self.impaired_duration = if is_replaceable && level != ServiceLevel::Full && !is_excused {
            self.impaired_duration + elapsed
        } else {
            self.impaired_duration.saturating_sub(elapsed / DECAY_DIVISOR)
        };
        // A failover takes one failure timeout, and must not move traffic.
        let is_brief = was_routable && self.impaired_duration < 2 * view.get_failure_timeout();
        let is_routable = level != ServiceLevel::Unavailable && (is_brief || !is_replaceable);
        if !is_routable {
            self.impaired_duration = 0;
        }
        if std::mem::replace(&mut self.is_routable, is_routable) != is_routable {
            tracing::info!(is_routable, service_level = ?level, "changed readiness");
        }
        ReadinessStatus {
            offered_level: if is_routable { level } else { ServiceLevel::Unavailable },
            majority_regions: list_majority_regions(view, has_majority),
        }
    }

    fn has_better_peers(&self, view: &ClusterView) -> bool {
        let (mut live_count, mut better_count) = (1, 0);
        for (peer, status) in view.list_local_peers().filter_map(|peer| find_status(view, peer)) {
            let is_better = status.offered_level < self.level.max(ServiceLevel::Degraded);
            live_count += 1;
            better_count +=
                usize::from(is_better && (!self.is_routable || view.detector.get_status_time(peer) > self.worsened_at));
        }
        2 * better_count >= live_count
    }
}

fn find_status(view: &ClusterView, peer: ReplicaId) -> Option<(ReplicaId, ReadinessStatus)> {
    view.get_live_status(peer).map(|status| (peer, status.readiness))
}

fn list_remote_statuses(view: &ClusterView) -> impl Iterator<Item = (ReplicaId, ReadinessStatus)> {
    view.membership.list_members().filter(|&member| !view.is_local(member)).filter_map(|peer| find_status(view, peer))
}

fn list_majority_regions(view: &ClusterView, has_majority: bool) -> RegionSet {
    let remote_regions = list_remote_statuses(view).filter_map(|(peer, status)| {
        Some(view.membership.get_region(peer)).filter(|&region| status.majority_regions.contains(region))
    });
    remote_regions.chain(has_majority.then_some(view.region)).collect()
}

/// Only other regions can tell a minority whether the rest of its region has failed, or works without it.
fn may_majority_exist(view: &ClusterView) -> bool {
    let reports = list_remote_statuses(view).map(|(_, status)| status.majority_regions.contains(view.region));
    reports.max().unwrap_or(true)
}
