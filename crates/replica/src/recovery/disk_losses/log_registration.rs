//! Keeps a member from acknowledging updates until its region could notice the loss of its log.
//!
//! Peers notice a loss by a changed log ID, so they must have stored an earlier one. A *registered* member has had a log
//! whose ID is in the `peer_logs` of two failure groups, of which at least one is a witness of any removal. Peers that form
//! a majority with it suffice too, so that a region of three works with one member down.
//!
//! A later process relies on its own `peer_logs` instead: the peers in it have answered its predecessor's probes.

use latchdb_command::ReplicaId;
use latchdb_replication::MemberPoll;
use latchdb_stream::{LogId, Membership};

use super::{PeerLog, REQUEST_INTERVAL, get_own_log_id};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

pub(crate) struct LogRegistration {
    /// The peers that have stored the ID of this process's log.
    poll: MemberPoll,
}

/// Only such a member can form a majority with one other failure group.
pub(super) fn is_alone_in_group(membership: &Membership, peer: ReplicaId) -> bool {
    let mut members = membership.get_region_members(membership.get_region(peer)).iter();
    members.all(|&member| member == peer || !membership.is_same_failure_group(member, peer))
}

/// Whether `peer` can register at the failure group of `survivor` alone, so that no witness of the removal of `survivor`
/// has seen its first log.
pub(super) fn can_register_at_group(membership: &Membership, peer: ReplicaId, survivor: ReplicaId) -> bool {
    let is_included = |member| member == peer || membership.is_same_failure_group(member, survivor);
    membership.is_majority_of_members(membership.get_region(peer), is_included)
}

/// Whether this member is registered if `peers` have stored its log ID.
fn are_peers_sufficient(state: &ReplicatedState, peers: &[ReplicaId]) -> bool {
    let membership = state.get_membership();
    let first_peer = peers.iter().copied().find(|&peer| membership.is_member(peer));
    first_peer.is_some_and(|peer| membership.spans_failure_groups(peer, |member| peers.contains(&member)))
        || membership
            .is_majority_of_members(state.get_region(), |member| member == state.get_id() || peers.contains(&member))
}

impl LogRegistration {
    /// `stored_logs` are those in the `peer_logs` of the previous process.
    pub(super) fn new(state: &mut ReplicatedState, stored_logs: &[PeerLog]) -> LogRegistration {
        let peers = stored_logs.iter().map(|&(peer, _)| peer).filter(|&peer| state.get_membership().is_known(peer));
        state.set_log_registered(are_peers_sufficient(state, &Vec::from_iter(peers)));
        LogRegistration { poll: MemberPoll::default() }
    }

    pub fn handle_confirmation(&mut self, state: &ReplicatedState, peer: ReplicaId, log_id: LogId) {
        if log_id == get_own_log_id(state) && state.is_local(peer) {
            self.poll.insert_reply(peer, ());
        }
    }

    pub(super) fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if !state.get_replicator().should_request_registration() {
            return;
        }
        if are_peers_sufficient(state, &Vec::from_iter(self.poll.get_replies().keys().copied())) {
            return state.set_log_registered(true);
        }
        let mut peers = state.get_replicator().list_connected_peers();
        peers.retain(|&peer| state.is_local(peer) && !self.poll.has_reply(peer));
        if !peers.is_empty() && self.poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            outbox.multicast_message(state, peers, &PeerMessage::RegisterLog(get_own_log_id(state)));
        }
    }
}
