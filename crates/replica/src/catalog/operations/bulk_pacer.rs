//! Paces the updates of a move, and the acknowledgements of old events, by the eviction of the slowest member.
//!
//! Every member must apply those updates, and they load keys that were cold. So their sender keeps at most a window of them
//! unconfirmed. A member confirms them once it has applied them and its eviction is not behind.

use latchdb_command::{Frontier, PackedUpdates, ReplicaId};
use latchdb_replication::{MILLISECOND, MemberPoll, Micros, SECOND};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::{OldEventCheck, PeerMessage};

/// The `OldEventCheck::group_indexes` of a request for confirmation. No group has this index, so a member of release 0.4.0
/// confirms as soon as it has applied the frontier.
pub(super) const EVICTION_CHECK_GROUPS: [u32; 1] = [u32::MAX];
/// About the memory of an entry with its event and its load request.
const KEY_BYTES: u64 = 256;
const REQUEST_INTERVAL: Micros = 20 * MILLISECOND;
/// A member that has not confirmed a round by then may have failed without this replica probing it.
const ROUND_TIMEOUT: Micros = 10 * SECOND;

struct Round {
    poll: MemberPoll,
    frontier: Frontier,
    /// The part of `BulkPacer::unconfirmed_bytes` that this round confirms.
    byte_count: u64,
    deadline: Micros,
}

#[derive(Default)]
pub(super) struct BulkPacer {
    unconfirmed_bytes: u64,
    round: Option<Round>,
}

impl BulkPacer {
    pub fn count_updates(&mut self, packed: &PackedUpdates) {
        self.unconfirmed_bytes += packed.as_bytes().len() as u64 + u64::from(packed.get_count()) * KEY_BYTES;
    }

    pub fn handle_report(&mut self, source: ReplicaId, round_id: u64) {
        if let Some(round) = &mut self.round {
            round.poll.record_reply(source, round_id, ());
        }
    }

    /// Sends the requests that are due, and returns whether further updates may be submitted. Call it only while none is in
    /// flight.
    pub fn poll_window(&mut self, state: &ReplicatedState, outbox: &mut Outbox, random: &mut ChaCha8Rng) -> bool {
        let Some(window_bytes) = state.get_store().find_bulk_window_bytes() else { return true };
        let now = state.get_time();
        if let Some(round) = self.round.take_if(|round| now >= round.deadline || round.list_awaited(state).is_empty()) {
            self.unconfirmed_bytes -= round.byte_count;
        }
        if self.round.is_none() && self.unconfirmed_bytes >= window_bytes / 2 {
            self.round = Some(Round {
                poll: MemberPoll::new(random.random()),
                frontier: state.get_visible_frontier(),
                byte_count: self.unconfirmed_bytes,
                deadline: now + ROUND_TIMEOUT,
            });
        }
        if let Some(round) = &mut self.round
            && round.poll.poll_request(now, REQUEST_INTERVAL)
        {
            let check = OldEventCheck { group_indexes: EVICTION_CHECK_GROUPS.into(), frontier: round.frontier.clone() };
            let request = PeerMessage::RequestStreams { id: round.poll.get_round_id(), old_event_check: Some(check) };
            outbox.multicast_message(state, round.list_awaited(state), &request);
        }
        self.unconfirmed_bytes < window_bytes
    }
}

impl Round {
    fn list_awaited(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        let peers = state.get_membership().list_members().filter(|&member| member != state.get_id());
        peers
            .filter(|&peer| !self.poll.has_reply(peer) && state.get_replicator().is_reachable(peer) != Some(false))
            .collect()
    }
}
