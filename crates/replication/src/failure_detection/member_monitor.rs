//! What probes reveal about other members, for operators and for routing. No safety rule depends on it.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;

use crate::clock::Micros;
use crate::failure_detection::health::RECOVERY_PERIOD;
use crate::view::ClusterView;

/// A process that probes in the name of a member, while another one answers at that member's address.
struct SecondProcess {
    incarnation: u64,
    first_probed_at: Micros,
    last_probed_at: Micros,
    /// Whether the two have overlapped for longer than a restart or a delayed message explains.
    is_confirmed: bool,
}

#[derive(Default)]
pub(crate) struct MemberMonitor {
    /// The members of its own region that each peer did not reach at its last reply, if any.
    unreachable_by_reporter: BTreeMap<ReplicaId, Vec<ReplicaId>>,
    second_processes: BTreeMap<ReplicaId, SecondProcess>,
}

/// Returns the members of this region that a reply to a probe names as unreachable.
pub(crate) fn list_unreachable_members(view: &ClusterView) -> Vec<ReplicaId> {
    view.list_local_peers().filter(|&peer| !view.is_live(peer)).collect()
}

impl MemberMonitor {
    pub fn handle_reply(&mut self, source: ReplicaId, unreachable: Vec<ReplicaId>) {
        if unreachable.is_empty() {
            self.unreachable_by_reporter.remove(&source);
        } else {
            self.unreachable_by_reporter.insert(source, unreachable);
        }
    }

    pub fn has_reported_unreachable_member(&self, reporter: ReplicaId) -> bool {
        self.unreachable_by_reporter.contains_key(&reporter)
    }

    /// Whether the last reply of `reporter` named `member`, of its own region, as unreachable.
    pub fn is_reported_unreachable(&self, reporter: ReplicaId, member: ReplicaId) -> bool {
        self.unreachable_by_reporter.get(&reporter).is_some_and(|members| members.contains(&member))
    }

    /// Returns the members of this region that do not reach `origin`, and for which this replica is the first member that
    /// reaches both.
    pub fn list_relay_destinations(&self, view: &ClusterView, origin: ReplicaId) -> Vec<ReplicaId> {
        let is_relay = |member: ReplicaId, destination: ReplicaId| {
            view.is_live(member)
                && !self.is_reported_unreachable(destination, member)
                && !self.is_reported_unreachable(member, origin)
        };
        let members = view.membership.get_region_members(view.region);
        let reporters = self.unreachable_by_reporter.keys().copied();
        reporters
            .filter(|&reporter| self.is_reported_unreachable(reporter, origin) && view.is_live(reporter))
            .filter(|&reporter| members.iter().find(|&&member| is_relay(member, reporter)) == Some(&view.replica))
            .collect()
    }

    /// Whether `member` of another region answers this replica, or a replica of that region that answers this one.
    /// `probed_peers` ends with those of other regions.
    pub fn is_reported_reachable(&self, view: &ClusterView, probed_peers: &[ReplicaId], member: ReplicaId) -> bool {
        let remote_peers = probed_peers.iter().rev().take_while(|&&peer| !view.is_local(peer));
        remote_peers
            .filter(|&&peer| view.membership.get_region(peer) == view.membership.get_region(member))
            .any(|&reporter| view.is_live(reporter) && !self.is_reported_unreachable(reporter, member))
    }

    pub fn handle_probe(&mut self, view: &ClusterView, source: ReplicaId, incarnation: u64) {
        if view.get_last_incarnation(source) == incarnation {
            return;
        }
        let (first_probed_at, is_confirmed) = (self.second_processes.get(&source))
            .filter(|process| process.incarnation == incarnation && view.now < process.last_probed_at + RECOVERY_PERIOD)
            .map_or((view.now, false), |process| (process.first_probed_at, process.is_confirmed));
        let is_confirmed = is_confirmed
            || view.is_live(source)
                && view.detector.get_status_time(source) > first_probed_at + 3 * view.get_failure_timeout();
        let process = SecondProcess { incarnation, first_probed_at, last_probed_at: view.now, is_confirmed };
        self.second_processes.insert(source, process);
    }

    /// Returns a member of which two processes are running.
    pub fn find_cloned_member(&self, now: Micros) -> Option<ReplicaId> {
        let is_running =
            |process: &SecondProcess| process.is_confirmed && now < process.last_probed_at + RECOVERY_PERIOD;
        self.second_processes.iter().find(|(_, process)| is_running(process)).map(|(&member, _)| member)
    }
}
