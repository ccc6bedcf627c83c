//! Decides how often each peer is probed.
//!
//! A learner of a large region probes one origin of each failure group and its neighbors in the trees. Its own origin
//! reports the other members with each reply. A probe of one of those opens two connections, whose handshakes delay other
//! probes. So the learner shares its origin's suspicion of a member without a probe, and limits the rate of the rest.

use std::collections::VecDeque;

use latchdb_command::ReplicaId;

use crate::clock::{MILLISECOND, Micros};
use crate::commit::role::is_working_origin;
use crate::failure_detection::detector::{ProbePriority, ProbeTarget};
use crate::failure_detection::member_changes::ReportCache;
use crate::view::ClusterView;

/// Bounds the probes per second to the peers that share no stream with this replica.
const PROBE_INTERVAL_PER_PEER: Micros = 50 * MILLISECOND;
/// The mean interval between a learner's probes of unreachable members. Its origin reports those that return.
const UNREACHABLE_PROBE_INTERVAL: Micros = 500 * MILLISECOND;
const UNREACHABLE_PROBE_BURST_COUNT: u64 = 8;
/// In a larger region, the last round trips to all members would take too long to show an overload.
const MAX_ROUND_TRIP_COUNT: usize = 64;

pub(crate) struct ProbePlan {
    /// Peers to probe ahead of their interval.
    pub suspects: Vec<ReplicaId>,
    /// Peers that the reporter suspects, and that get no probe.
    pub omitted: Vec<ReplicaId>,
    pub targets: Vec<ProbeTarget>,
}

#[derive(Default)]
pub(crate) struct Prober {
    /// When a whole failure group may be probed again.
    next_group_probe_at: Micros,
    /// The origins that this learner probes itself, first the one that reports to it. It is empty without one.
    anchors: Vec<ReplicaId>,
    /// Whether this replica is a learner of a large region, and has caught up.
    relies_on_reports: bool,
    /// The time up to which probes of unreachable members have used their rate.
    unreachable_budget_used_until: Micros,
    /// The peers that are probed at an interval, so that their connections stay open. Those of this region come first.
    regular_peers: Vec<ReplicaId>,
    /// The last round trips in this region, one for each member.
    round_trips: VecDeque<Micros>,
    pub report_cache: ReportCache,
}

impl Prober {
    /// `own_origin` gets the updates of this replica. Call it before `plan_probes`.
    pub fn select_anchors(&mut self, view: &ClusterView, own_origin: Option<ReplicaId>, is_serving: bool) {
        self.relies_on_reports = is_serving && !view.status.role.is_origin && view.get_grid().has_forwarders();
        self.anchors = Vec::from_iter(own_origin.filter(|_| self.relies_on_reports));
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

    /// Whether this replica is a learner with a reporter, and none of its regular probes in its region is overdue.
    pub fn has_only_timely_replies(&self, view: &ClusterView) -> bool {
        !self.anchors.is_empty()
            && !self.regular_peers.iter().any(|&peer| view.is_local(peer) && view.detector.is_overdue(peer, view.now))
    }

    pub fn get_regular_peers(&self) -> &[ReplicaId] {
        &self.regular_peers
    }

    pub fn record_round_trip(&mut self, view: &ClusterView, peer: ReplicaId) {
        self.round_trips.extend(view.get_excess_round_trip(peer).filter(|_| view.is_local(peer)));
        let max_count = view.membership.get_region_members(view.region).len().min(MAX_ROUND_TRIP_COUNT);
        self.round_trips.drain(..self.round_trips.len().saturating_sub(max_count));
    }

    /// Returns the last excess round trip to each of `peers`, or the recent ones if most members are probed seldom.
    pub fn list_round_trips(&self, view: &ClusterView, peers: impl Iterator<Item = ReplicaId>) -> Vec<Micros> {
        if !self.relies_on_reports && view.membership.get_region_members(view.region).len() <= MAX_ROUND_TRIP_COUNT {
            peers.filter_map(|peer| view.get_excess_round_trip(peer)).collect()
        } else {
            self.round_trips.iter().copied().collect()
        }
    }

    /// The `partners` that share a stream and the `neighbors` that pass frames on are probed most often, then the peers
    /// that are silent or not live, then the rest of the region and of `relays`. With many members, a peer that has never
    /// answered belongs to the rest: once it starts, its own probe causes one in return.
    pub fn plan_probes(
        &mut self,
        view: &ClusterView,
        partners: &[ReplicaId],
        neighbors: &[ReplicaId],
        relays: &[ReplicaId],
    ) -> ProbePlan {
        let base_interval = view.settings.probe_interval_ms * MILLISECOND;
        let timeout = view.get_failure_timeout();
        let peer_count = view.membership.get_region_members(view.region).len().saturating_sub(1) + relays.len();
        let slow_interval = base_interval.max(PROBE_INTERVAL_PER_PEER * peer_count as u64);
        let is_silent = |peer| view.detector.is_silent(peer, view.now);
        let mut suspects = Vec::new();
        // The failure group of a silent partner may have failed with it, and is otherwise probed seldom.
        if slow_interval > 3 * base_interval
            && !self.relies_on_reports
            && view.now >= self.next_group_probe_at
            && let Some(&partner) =
                partners.iter().find(|&&peer| view.is_local(peer) && view.is_live(peer) && is_silent(peer))
        {
            suspects
                .extend(view.list_local_peers().filter(|&peer| view.membership.is_same_failure_group(peer, partner)));
            self.next_group_probe_at = view.now + slow_interval;
        }
        let (mut occasional_peers, mut omitted) = (Vec::new(), Vec::new());
        if self.relies_on_reports {
            let is_local_peer =
                |&peer: &ReplicaId| peer != view.replica && view.is_local(peer) && view.membership.is_member(peer);
            let mut close_peers = Vec::from_iter(partners.iter().chain(neighbors).chain(&self.anchors).copied());
            close_peers.sort_unstable();
            close_peers.dedup();
            close_peers.retain(is_local_peer);
            (occasional_peers, omitted) = self.select_occasional_peers(view, &close_peers);
            close_peers.retain(|&peer| neighbors.contains(&peer) || !self.has_current_report(view, peer));
            self.regular_peers = close_peers;
        } else {
            self.regular_peers = view.list_local_peers().collect();
        }
        self.regular_peers.extend(relays);
        // The other members' leases would end between two reports at a longer interval.
        let reporter = self.find_reporter(view);
        let build_target = |replica: ReplicaId| {
            // An origin forwards updates to the spanning member of its site.
            let is_update_receiver =
                view.status.role.is_origin && !view.is_local(replica) && view.is_same_site(replica);
            let is_partner = is_update_receiver || partners.contains(&replica) || neighbors.contains(&replica);
            let interval = if is_partner && Some(replica) == reporter {
                base_interval
            } else if is_partner {
                view.scale_routine_interval(base_interval)
            } else if view.has_many_members() && view.get_last_incarnation(replica) == 0 {
                slow_interval
            } else if !view.is_live(replica) || is_silent(replica) {
                slow_interval.min(view.scale_routine_interval(3 * base_interval))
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
        let targets = self.regular_peers.iter().copied().chain(occasional_peers).map(build_target).collect();
        ProbePlan { suspects, omitted, targets }
    }

    /// Whether a report replaces the probes of `partner`.
    fn has_current_report(&self, view: &ClusterView, partner: ReplicaId) -> bool {
        let needs_probes = |&anchor: &ReplicaId| {
            anchor == partner
                || view.detector.is_overdue(anchor, view.now) && view.membership.is_same_failure_group(anchor, partner)
        };
        // The reporter's probe of a partner and this replica's probe of the reporter each age the status by an interval.
        let max_age = view.scale_routine_interval(3 * view.settings.probe_interval_ms * MILLISECOND);
        view.detector.get_report_time(partner, view.now).is_some_and(|reported_at| view.now < reported_at + max_age)
            && !self.anchors.is_empty()
            && !self.anchors.iter().any(needs_probes)
    }

    /// Returns the members outside the sorted `close_peers` that may be probed now, and the omitted ones.
    fn select_occasional_peers(
        &mut self,
        view: &ClusterView,
        close_peers: &[ReplicaId],
    ) -> (Vec<ReplicaId>, Vec<ReplicaId>) {
        let [mut selected, mut omitted, mut awaited, mut unreachable] = [const { Vec::new() }; 4];
        for peer in view.list_local_peers() {
            match view.detector.get_probe_priority(peer, view.now) {
                ProbePriority::Reported => {}
                _ if close_peers.binary_search(&peer).is_ok() => {}
                ProbePriority::Omitted => omitted.push(peer),
                ProbePriority::Unreachable => unreachable.push(peer),
                ProbePriority::Awaited => awaited.push(peer),
                ProbePriority::Immediate => selected.push(peer),
            }
        }
        let find_first_due = |peers: Vec<ReplicaId>| {
            let (due_at, peer) = peers.into_iter().map(|peer| (view.detector.get_next_probe_time(peer), peer)).min()?;
            (due_at <= view.now).then_some(peer)
        };
        selected.extend(find_first_due(awaited));
        let used_until = self.unreachable_budget_used_until.max(view.now) + UNREACHABLE_PROBE_INTERVAL;
        if used_until <= view.now + UNREACHABLE_PROBE_BURST_COUNT * UNREACHABLE_PROBE_INTERVAL
            && let Some(peer) = find_first_due(unreachable)
        {
            self.unreachable_budget_used_until = used_until;
            selected.push(peer);
        }
        (selected, omitted)
    }
}
