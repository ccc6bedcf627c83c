//! Decides how often each peer is probed.
//!
//! A learner of a large region probes one origin of each failure group and its neighbors in the trees. Its own origin
//! reports the other members with each reply, and the learner probes only those that the report lacks.

use std::collections::VecDeque;

use latchdb_command::ReplicaId;

use crate::clock::{MILLISECOND, Micros};
use crate::commit::role::is_working_origin;
use crate::failure_detection::detector::ProbeTarget;
use crate::view::ClusterView;

/// Bounds the probes per second to the peers that share no stream with this replica.
const PROBE_INTERVAL_PER_PEER: Micros = 50 * MILLISECOND;

pub(crate) struct ProbePlan {
    /// Peers to probe ahead of their interval.
    pub suspects: Vec<ReplicaId>,
    pub targets: Vec<ProbeTarget>,
}

#[derive(Default)]
pub(crate) struct Prober {
    /// When a whole failure group may be probed again.
    next_group_probe_at: Micros,
    /// The origins that this learner probes itself, first the one that reports to it. It is empty without one.
    anchors: Vec<ReplicaId>,
    /// The last round trips in this region, one for each member.
    round_trips: VecDeque<Micros>,
}

impl Prober {
    /// `own_origin` gets the updates of this replica, if that is a learner that has caught up.
    pub fn select_anchors(&mut self, view: &ClusterView, own_origin: Option<ReplicaId>) {
        self.anchors = Vec::from_iter(own_origin.filter(|_| view.get_grid().has_forwarders()));
        let Some(&first) = self.anchors.first() else { return };
        let mut origins = Vec::from_iter(view.list_local_peers().filter(|&peer| is_working_origin(view, peer)));
        let first_index = origins.partition_point(|&origin| origin < first);
        origins.rotate_left(first_index);
        for origin in origins {
            if !self.anchors.iter().any(|&anchor| view.membership.is_same_failure_group(anchor, origin)) {
                self.anchors.push(origin);
            }
        }
    }

    /// Returns the origin whose next reply shall report the members.
    pub fn find_reporter(&self, view: &ClusterView) -> Option<ReplicaId> {
        self.anchors.iter().copied().min_by_key(|&anchor| view.detector.is_overdue(anchor, view.now))
    }

    pub fn record_round_trip(&mut self, view: &ClusterView, peer: ReplicaId) {
        self.round_trips.extend(view.get_excess_round_trip(peer).filter(|_| view.is_local(peer)));
        let excess_count = self.round_trips.len().saturating_sub(view.membership.get_region_members(view.region).len());
        self.round_trips.drain(..excess_count);
    }

    /// Returns the last excess round trip to each of `peers`, or as many recent ones if most members are only reported.
    pub fn list_round_trips(&self, view: &ClusterView, peers: impl Iterator<Item = ReplicaId>) -> Vec<Micros> {
        if self.anchors.is_empty() {
            peers.filter_map(|peer| view.get_excess_round_trip(peer)).collect()
        } else {
            self.round_trips.iter().copied().collect()
        }
    }

    /// The `partners` that share a stream and the `neighbors` that pass frames on are probed most often, then the peers
    /// that are silent or not live, then the rest of the region and of `relays`.
    pub fn plan_probes(
        &mut self,
        view: &ClusterView,
        partners: &[ReplicaId],
        neighbors: &[ReplicaId],
        relays: &[ReplicaId],
    ) -> ProbePlan {
        let base_interval = view.settings.probe_interval_ms * MILLISECOND;
        let timeout = view.get_failure_timeout();
        let peers: Vec<ReplicaId> = view.list_local_peers().chain(relays.iter().copied()).collect();
        let slow_interval = base_interval.max(PROBE_INTERVAL_PER_PEER * peers.len() as u64);
        let is_silent = |peer| view.detector.is_silent(peer, view.now);
        let mut suspects = Vec::new();
        // The failure group of a silent partner may have failed with it, and is otherwise probed seldom.
        if slow_interval > 3 * base_interval
            && view.now >= self.next_group_probe_at
            && let Some(&partner) =
                partners.iter().find(|&&peer| view.is_local(peer) && view.is_live(peer) && is_silent(peer))
        {
            suspects
                .extend(view.list_local_peers().filter(|&peer| view.membership.is_same_failure_group(peer, partner)));
            self.next_group_probe_at = view.now + slow_interval;
        }
        let overdue = Vec::from_iter(self.anchors.iter().filter(|&&anchor| view.detector.is_overdue(anchor, view.now)));
        let needs_probes = |peer: &ReplicaId| {
            let Some(reported_at) = view.detector.get_report_time(*peer, view.now) else { return true };
            // The reporter's probe of a partner and this replica's probe of the reporter each age the status by an interval.
            let is_current = view.now < reported_at + 3 * base_interval
                && !overdue.iter().any(|&&anchor| view.membership.is_same_failure_group(anchor, *peer));
            self.anchors.is_empty()
                || self.anchors.contains(peer)
                || neighbors.contains(peer)
                || (!is_current && partners.contains(peer))
        };
        let build_target = |replica: ReplicaId| {
            // An origin forwards updates to the spanning member of its site.
            let is_update_receiver =
                view.status.role.is_origin && !view.is_local(replica) && view.is_same_site(replica);
            let interval = if is_update_receiver || partners.contains(&replica) || neighbors.contains(&replica) {
                base_interval
            } else if !view.is_live(replica) || is_silent(replica) {
                slow_interval.min(3 * base_interval)
            } else {
                slow_interval
            };
            let timeout = if is_update_receiver || view.is_local(replica) {
                timeout + view.get_distance(replica)
            } else {
                2 * timeout
            };
            ProbeTarget { replica, interval, lease: timeout + interval - base_interval }
        };
        ProbePlan { suspects, targets: peers.into_iter().filter(needs_probes).map(build_target).collect() }
    }
}
