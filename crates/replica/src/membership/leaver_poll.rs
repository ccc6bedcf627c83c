//! Asks the members what they know of the *leavers*: the replicas that an operator removes or declares destroyed.

use latchdb_command::ReplicaId;
use latchdb_replication::MemberPoll;
use serde::{Deserialize, Serialize};

use super::peer_reports::REQUEST_INTERVAL;
use crate::outbox::Outbox;
use crate::recovery::disk_losses::{DiskLossTracker, UnverifiedLoss};
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// What the process `incarnation` knows of the leavers of a query.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LeaverReport {
    incarnation: u64,
    reachable: Vec<ReplicaId>,
    /// Those whose last process it has copied. That covers what its own earlier logs have committed with them.
    copied: Vec<ReplicaId>,
    /// See `DiskLossTracker::list_intact_processes`.
    intact_processes: Vec<(ReplicaId, u64)>,
}

impl LeaverReport {
    pub fn new(state: &ReplicatedState, tracker: &DiskLossTracker, leavers: &[ReplicaId]) -> LeaverReport {
        let replicator = state.get_replicator();
        let members = leavers.iter().copied().filter(|&leaver| state.get_membership().is_member(leaver));
        LeaverReport {
            incarnation: replicator.get_incarnation(),
            reachable: members.clone().filter(|&leaver| replicator.is_reachable(leaver) == Some(true)).collect(),
            copied: members.filter(|&leaver| tracker.has_copied_last_process(state, leaver)).collect(),
            intact_processes: tracker.list_intact_processes(state, leavers),
        }
    }
}

/// Keeps the last report of each member, this replica included.
pub(super) struct LeaverPoll(MemberPoll<LeaverReport>);

impl LeaverPoll {
    pub fn new(id: u64) -> LeaverPoll {
        LeaverPoll(MemberPoll::new(id))
    }

    pub fn send_queries(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        tracker: &DiskLossTracker,
        leavers: &[ReplicaId],
        mut members: Vec<ReplicaId>,
    ) {
        if members.is_empty() || !self.0.poll_request(state.get_time(), REQUEST_INTERVAL) {
            return;
        }
        self.0.insert_reply(state.get_id(), LeaverReport::new(state, tracker, leavers));
        members.retain(|&member| member != state.get_id());
        let query = PeerMessage::QueryLeavers { id: self.0.get_round_id(), leavers: leavers.to_vec() };
        outbox.multicast_message(state, members, &query);
    }

    pub fn get_id(&self) -> u64 {
        self.0.get_round_id()
    }

    pub fn handle_report(&mut self, source: ReplicaId, report: LeaverReport) {
        self.0.insert_reply(source, report);
    }

    /// Whether the running process of `loss.lost` has copied the log of `loss.survivor`, or another member knows that it lacks nothing.
    pub fn is_loss_repaired(&self, state: &ReplicatedState, loss: UnverifiedLoss) -> bool {
        let Some(incarnation) = state.get_replicator().find_incarnation(loss.lost) else { return false };
        let has_copied =
            |report: &LeaverReport| report.incarnation == incarnation && report.copied.contains(&loss.survivor);
        let reports = self.0.get_replies();
        reports.get(&loss.lost).is_some_and(has_copied)
            || reports.values().any(|report| report.intact_processes.contains(&(loss.lost, incarnation)))
    }

    /// Returns a member whose last report shows that it reaches `leaver`.
    pub fn find_peer_that_reaches(&self, leaver: ReplicaId) -> Option<ReplicaId> {
        let mut reports = self.0.get_replies().iter();
        reports.find(|(_, report)| report.reachable.contains(&leaver)).map(|(&member, _)| member)
    }

    pub fn have_reachable_members_reported(&self, state: &ReplicatedState) -> bool {
        let regions = state.get_membership().list_regions();
        self.0.has_all_replies(regions.flat_map(|region| state.list_reachable_members(region)))
    }
}
