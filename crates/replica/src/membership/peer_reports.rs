//! Asks every member for its state, on behalf of an operator request.

use latchdb_command::ReplicaId;
use latchdb_replication::{MILLISECOND, MemberPoll, Micros};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::membership::fences::Fence;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::{PeerMessage, PeerReport};

pub(crate) const REQUEST_INTERVAL: Micros = 100 * MILLISECOND;

/// Repeats its request to each member until that member sends a report that `is_sufficient`.
pub(crate) struct ReportCollector {
    poll: MemberPoll,
    is_sufficient: fn(&PeerReport) -> bool,
}

impl ReportCollector {
    pub fn new(random: &mut ChaCha8Rng, is_sufficient: fn(&PeerReport) -> bool) -> ReportCollector {
        ReportCollector { poll: MemberPoll::new(random.random()), is_sufficient }
    }

    pub fn get_id(&self) -> u64 {
        self.poll.get_round_id()
    }

    pub fn has_report(&self, peer: ReplicaId) -> bool {
        self.poll.has_reply(peer)
    }

    /// Whether `report` is the first sufficient answer of `source` to this collector.
    pub fn is_expected(&self, source: ReplicaId, collector_id: u64, report: &PeerReport) -> bool {
        self.poll.is_expected(source, collector_id) && (self.is_sufficient)(report)
    }

    pub fn handle_report(&mut self, source: ReplicaId, collector_id: u64, report: &PeerReport) {
        if self.is_expected(source, collector_id, report) {
            self.poll.insert_reply(source, ());
        }
    }

    pub fn list_missing_peers(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        let members = state.get_membership().list_members();
        members.filter(|&member| member != state.get_id() && !self.has_report(member)).collect()
    }

    /// Asks only the members of this region, which report once they have stored `fence`.
    pub fn send_fence_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox, fence: Fence) {
        if self.poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            let mut peers = self.list_missing_peers(state);
            peers.retain(|&peer| state.is_local(peer) && peer != fence.leaver);
            let (id, removed) = (self.poll.get_round_id(), state.get_membership().list_removed());
            outbox.multicast_message(state, peers, &PeerMessage::RequestFence { id, removed, fence });
        }
    }

    pub fn send_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        if self.poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            let removed = state.get_membership().list_removed();
            outbox.multicast_message(
                state,
                self.list_missing_peers(state),
                &PeerMessage::RequestReport { id: self.poll.get_round_id(), removed },
            );
        }
    }
}
