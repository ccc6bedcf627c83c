//! Answers `CheckPeerSyncs`. An idle replica writes nothing, so its status describes its last sync, which may be old.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode, ReplicaId};
use latchdb_replication::{Micros, SyncTicket};

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::PeerMessage;

struct Check {
    request_id: RequestId,
    unconfirmed_peers: BTreeSet<ReplicaId>,
    deadline: Micros,
}

/// A peer's request, which waits for the sync of a record.
struct PeerRequest {
    source: ReplicaId,
    id: u64,
    ticket: SyncTicket,
    deadline: Micros,
}

#[derive(Default)]
pub(crate) struct SyncChecks {
    /// By the ID of their messages.
    checks: BTreeMap<u64, Check>,
    peer_requests: Vec<PeerRequest>,
}

impl SyncChecks {
    pub fn begin_check(&mut self, state: &ReplicatedState, outbox: &mut Outbox, request_id: RequestId) {
        // The issuer is random, so no confirmation for an earlier process has this ID.
        let id = state.get_issuer().wrapping_add(request_id);
        let peers = state.get_replicator().list_stream_partners();
        outbox.multicast_message(state, Vec::from_iter(peers.iter().copied()), &PeerMessage::RequestSync { id });
        let deadline = state.get_time() + REQUEST_TIMEOUT;
        self.checks.insert(id, Check { request_id, unconfirmed_peers: peers, deadline });
    }

    pub fn handle_request(&mut self, state: &mut ReplicatedState, source: ReplicaId, id: u64) {
        let (ticket, deadline) = (state.write_probe_record(), state.get_time() + REQUEST_TIMEOUT);
        self.peer_requests.push(PeerRequest { source, id, ticket, deadline });
    }

    pub fn handle_confirmation(&mut self, source: ReplicaId, id: u64) {
        if let Some(check) = self.checks.get_mut(&id) {
            check.unconfirmed_peers.remove(&source);
        }
    }

    pub fn run_timers(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let now = state.get_time();
        self.peer_requests.retain(|request| {
            let is_synced = state.get_replicator().is_record_synced(request.ticket);
            if is_synced {
                outbox.send_message(state, request.source, PeerMessage::ConfirmSync { id: request.id });
            }
            !is_synced && now < request.deadline
        });
        let is_over = |_: &u64, check: &mut Check| check.unconfirmed_peers.is_empty() || now >= check.deadline;
        for (_, check) in self.checks.extract_if(.., is_over) {
            let result = check.unconfirmed_peers.first().map_or(Ok(AdminResponse::Done(Vec::new())), |&peer| {
                let message = format!("{} has not confirmed that it can sync its log", state.get_member_name(peer));
                Err(CommandError::new(ErrorCode::Refused, message))
            });
            outbox.send_admin_response(check.request_id, result);
        }
    }
}
