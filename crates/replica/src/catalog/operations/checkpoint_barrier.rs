//! Waits until other members have checkpointed what this replica has applied.
//!
//! Every member logs a catalog change, but only the holders of a stream log its batches. Without a checkpoint, a change can
//! therefore survive the loss of the batches that it relies on.

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::MemberPoll;

use super::report_requests::RequestSender;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::OldEventCheck;

pub(super) struct CheckpointBarrier {
    poll: MemberPoll,
    frontier: Frontier,
    sender: RequestSender,
}

impl CheckpointBarrier {
    pub fn new(state: &ReplicatedState, id: u64) -> CheckpointBarrier {
        let frontier = state.get_table().get_frontier();
        CheckpointBarrier { poll: MemberPoll::new(id), frontier, sender: RequestSender::default() }
    }

    pub fn handle_report(&mut self, source: ReplicaId, barrier_id: u64) {
        self.poll.record_reply(source, barrier_id, ());
    }

    /// Sends the requests that are due. Returns whether every member has the checkpoint.
    pub fn poll_all_members(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        self.poll_own_checkpoint(state);
        let members = state.get_membership().list_members();
        let awaited = Vec::from_iter(members.filter(|&member| !self.poll.has_reply(member)));
        self.request_checkpoints(state, outbox, awaited)
    }

    /// Like `poll_all_members`, for two failure groups of every region and three in all. One checkpoint then survives the
    /// loss of two failure groups or of a region.
    pub fn poll_completion(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        self.poll_own_checkpoint(state);
        let membership = state.get_membership();
        let regions = Vec::from_iter(membership.list_regions().map(|region| {
            let mut groups = membership.list_failure_groups(region);
            let has_reported = |group: &mut Vec<ReplicaId>| group.iter().any(|&member| self.poll.has_reply(member));
            (groups.extract_if(.., has_reported).count(), groups)
        }));
        let total_count: usize = regions.iter().map(|(reported_count, _)| reported_count).sum();
        let incomplete = regions.into_iter().filter(|&(reported_count, _)| reported_count < 2 || total_count < 3);
        let awaited = incomplete.flat_map(|(_, missing_groups)| missing_groups.concat());
        self.request_checkpoints(state, outbox, awaited.collect())
    }

    fn poll_own_checkpoint(&mut self, state: &mut ReplicatedState) {
        if state.expedite_checkpoint(&self.frontier) {
            self.poll.insert_reply(state.get_id(), ());
        }
    }

    /// Returns whether `awaited` is empty.
    fn request_checkpoints(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        mut awaited: Vec<ReplicaId>,
    ) -> bool {
        let is_complete = awaited.is_empty();
        awaited.retain(|&member| member != state.get_id());
        let build_check = || Some(OldEventCheck { group_indexes: Vec::new(), frontier: self.frontier.clone() });
        self.sender.send_requests(state, outbox, awaited, &mut self.poll, build_check);
        is_complete
    }
}
