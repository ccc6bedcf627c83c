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

    /// Like `poll_all_members`, for two failure groups of every region. The only region of a cluster needs no checkpoint.
    pub fn poll_completion(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        if state.get_membership().get_region_count() == 1 {
            return true;
        }
        self.poll_own_checkpoint(state);
        let (membership, mut awaited) = (state.get_membership(), Vec::new());
        for region in membership.list_regions() {
            let groups = membership.list_failure_groups(region);
            let (reported, missing): (Vec<_>, Vec<_>) =
                groups.iter().partition(|group| group.iter().any(|&member| self.poll.has_reply(member)));
            if reported.len() < 2 {
                awaited.extend(missing.into_iter().flatten());
            }
        }
        self.request_checkpoints(state, outbox, awaited)
    }

    fn poll_own_checkpoint(&mut self, state: &mut ReplicatedState) {
        if state.checkpoint_frontier(&self.frontier) {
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
