//! Repeats the `RequestStreams` of a barrier, also through other members, so that no broken link stalls it.
//!
//! Each hop handles a message only once it has its sender's catalog. A relayed report therefore proves as much as a
//! direct one: its member had the catalog of the requester, and the requester has that of the member.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_replication::{MILLISECOND, MemberPoll, Micros};

use crate::membership::peer_reports::REQUEST_INTERVAL;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::{OldEventCheck, PairReport, PeerMessage, StreamReport};

/// A direct request is answered within this time, unless its link is broken or its check needs work.
const RELAY_DELAY: Micros = 500 * MILLISECOND;

#[derive(Default)]
pub(super) struct RequestSender {
    first_request_at: Option<Micros>,
    relayed_count: usize,
}

impl RequestSender {
    /// Sends the request of `poll` to `peers` if it is due. Each member that has reported relays it in turn.
    pub fn send_requests(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        peers: Vec<ReplicaId>,
        poll: &mut MemberPoll,
        build_check: impl Fn() -> Option<OldEventCheck>,
    ) {
        let (now, id) = (state.get_time(), poll.get_round_id());
        if peers.is_empty() || !poll.poll_request(now, REQUEST_INTERVAL) {
            return;
        }
        let is_relay_due = now >= *self.first_request_at.get_or_insert(now) + RELAY_DELAY;
        let mut relays = Vec::from_iter(state.get_membership().list_members());
        relays.retain(|&member| member != state.get_id() && poll.has_reply(member));
        if is_relay_due && !relays.is_empty() {
            self.relayed_count += 1;
            let request =
                PeerMessage::RelayStreamRequest { id, old_event_check: build_check(), destinations: peers.clone() };
            outbox.send_message(state, relays[self.relayed_count % relays.len()], request);
        }
        outbox.multicast_message(state, peers, &PeerMessage::RequestStreams { id, old_event_check: build_check() });
    }
}

/// The barriers of other members for which this replica relays.
#[derive(Default)]
pub(crate) struct RequestRelay {
    /// By barrier ID, the requester and the time of its last request.
    requesters: BTreeMap<u64, (ReplicaId, Micros)>,
}

impl RequestRelay {
    pub fn relay_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        requester: ReplicaId,
        id: u64,
        old_event_check: Option<OldEventCheck>,
        mut destinations: Vec<ReplicaId>,
    ) {
        self.requesters.retain(|_, (_, requested_at)| state.get_time() < *requested_at + REQUEST_TIMEOUT);
        self.requesters.insert(id, (requester, state.get_time()));
        destinations.retain(|&member| member != state.get_id() && state.get_membership().is_member(member));
        outbox.multicast_message(state, destinations, &PeerMessage::RequestStreams { id, old_event_check });
    }

    /// Passes `report` on if the barrier `id` is that of another member.
    pub fn relay_report(
        &self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        reporter: ReplicaId,
        id: u64,
        report: StreamReport,
        pairs: PairReport,
    ) {
        if let Some(&(requester, _)) = self.requesters.get(&id) {
            outbox.send_message(state, requester, PeerMessage::RelayedStreamReport { id, reporter, report, pairs });
        }
    }
}
