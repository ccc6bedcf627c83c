//! Keeps a member from acknowledging updates until its region could notice the loss of its log.
//!
//! Peers notice a loss by a changed log ID, so they must have stored an earlier one. A *registered* member has had a log
//! whose ID is in the `peer_logs` of two failure groups, of which at least one is a witness of any removal. Peers that form
//! a majority with it suffice too, so that a region of three works with one member down.

use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_disk::DataDirectory;
use latchdb_replication::{MemberPoll, Replicator};
use latchdb_store::ColdJob;
use latchdb_stream::{LogId, Membership};

use super::{REQUEST_INTERVAL, get_own_log_id};
use crate::outbox::Outbox;
use crate::persistence::stored_value::StoredValue;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// The dot keeps it out of the manifest. Without it, the member registers again.
const REGISTRATION_FILE: &str = "log_id.registered";

pub(crate) struct LogRegistration {
    file: StoredValue<bool>,
    is_registered: bool,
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

impl LogRegistration {
    /// Reads `REGISTRATION_FILE` with blocking I/O.
    pub(super) fn load(directory: Arc<DataDirectory>, state: &mut ReplicatedState) -> std::io::Result<LogRegistration> {
        let (file, is_registered) = StoredValue::load(directory, REGISTRATION_FILE)?;
        state.set_log_registered(is_registered);
        Ok(LogRegistration { file, is_registered, poll: MemberPoll::default() })
    }

    pub(super) fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn handle_confirmation(&mut self, state: &ReplicatedState, peer: ReplicaId, log_id: LogId) {
        if log_id == get_own_log_id(state) && state.is_local(peer) {
            self.poll.insert_reply(peer, ());
        }
    }

    pub(super) fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if !self.is_registered {
            self.is_registered = if state.get_wire_version() < Replicator::REGISTRATION_WIRE_VERSION {
                // A replica that has caught up knows that the version is not active, and must not pause at its activation.
                state.get_replicator().is_caught_up()
            } else {
                self.poll_peers(state, outbox)
            };
            state.set_log_registered(self.is_registered);
        }
        self.file.store_value(state.get_time(), self.is_registered);
    }

    /// Returns whether enough peers have stored the ID of this log.
    fn poll_peers(&mut self, state: &ReplicatedState, outbox: &mut Outbox) -> bool {
        let (membership, own_id) = (state.get_membership(), state.get_id());
        if self.poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            let mut peers = state.get_replicator().list_connected_peers();
            peers.retain(|&peer| state.is_local(peer) && !self.poll.has_reply(peer));
            if !peers.is_empty() {
                outbox.multicast_message(state, peers, &PeerMessage::RegisterLog(get_own_log_id(state)));
            }
        }
        let has_stored = |peer| self.poll.has_reply(peer);
        let first_peer = self.poll.get_replies().keys().copied().find(|&peer| membership.is_member(peer));
        first_peer.is_some_and(|peer| membership.spans_failure_groups(peer, has_stored))
            || membership.is_majority_of_members(state.get_region(), |member| member == own_id || has_stored(member))
    }
}
