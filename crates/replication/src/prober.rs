//! Decides how often each peer is probed.

use latchdb_command::ReplicaId;

use crate::clock::{MILLISECOND, Micros};
use crate::detector::ProbeTarget;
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
}

impl Prober {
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
        let build_target = |replica: ReplicaId| {
            let interval = if partners.contains(&replica) || neighbors.contains(&replica) {
                base_interval
            } else if !view.is_live(replica) || is_silent(replica) {
                slow_interval.min(3 * base_interval)
            } else {
                slow_interval
            };
            let timeout = if view.is_local(replica) { timeout } else { 2 * timeout };
            ProbeTarget { replica, interval, lease: timeout + interval - base_interval }
        };
        ProbePlan { suspects, targets: peers.into_iter().map(build_target).collect() }
    }
}
