//! Confirms that everything which this replica has applied is on two disks now, in whichever region.
//!
//! An audit covers only the batches of its own region. A **copy check** therefore asks one member of each other region to
//! audit, once it has applied what this replica has of that region. Every audit begins after the check does, so no disk that was
//! lost before can count. The model `repetitions` has that rule.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::{Micros, SECOND};
use rand_chacha::ChaCha8Rng;

use super::forward::select_receiver;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

const COPY_CHECK_WIRE_VERSION: u16 = 8;
/// Twice the longest round trip between regions and an audit.
pub(super) const COPY_CHECK_TIMEOUT: Micros = SECOND;

pub(super) struct CopyCheck {
    id: u64,
    audit_number: u64,
    unconfirmed_peers: BTreeSet<ReplicaId>,
    deadline: Micros,
}

impl CopyCheck {
    /// Returns `None` unless the stream table describes the whole store, and every other region is reachable.
    /// `id` must differ from that of every earlier check, of any process.
    pub fn begin(
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: u64,
        random: &mut ChaCha8Rng,
    ) -> Option<CopyCheck> {
        if state.get_wire_version() < COPY_CHECK_WIRE_VERSION || state.has_unapplied_keys() {
            return None;
        }
        let membership = state.get_membership();
        let other_regions = membership.list_regions().filter(|&region| region != state.get_region());
        let unconfirmed_peers: BTreeSet<_> =
            other_regions.map(|region| select_receiver(state, region, random).ok()).collect::<Option<_>>()?;
        for &peer in &unconfirmed_peers {
            let mut frontier = state.get_table().get_session_frontier();
            frontier.retain(|stream, _| membership.get_stream_region(stream) == membership.get_region(peer));
            outbox.send_message(state, peer, PeerMessage::RequestAudit { id, frontier });
        }
        let deadline = state.get_time() + COPY_CHECK_TIMEOUT;
        Some(CopyCheck { id, audit_number: state.request_audit(), unconfirmed_peers, deadline })
    }

    pub fn handle_confirmation(&mut self, source: ReplicaId, id: u64) {
        if id == self.id {
            self.unconfirmed_peers.remove(&source);
        }
    }

    /// Returns whether the copies are confirmed, once the check has ended.
    pub fn find_result(&self, state: &ReplicatedState) -> Option<bool> {
        let is_audited = state.get_replicator().get_confirmed_audit_number() >= self.audit_number;
        let is_confirmed = is_audited && self.unconfirmed_peers.is_empty();
        (is_confirmed || state.get_time() >= self.deadline).then_some(is_confirmed)
    }
}

struct AuditRequest {
    id: u64,
    frontier: Frontier,
    /// Set once `frontier` is applied.
    audit_number: Option<u64>,
    deadline: Micros,
}

/// The latest `RequestAudit` of each replica of another region, until it is answered.
#[derive(Default)]
pub(crate) struct AuditRequests(BTreeMap<ReplicaId, AuditRequest>);

impl AuditRequests {
    pub fn insert_request(&mut self, now: Micros, source: ReplicaId, id: u64, frontier: Frontier) {
        self.0.insert(source, AuditRequest { id, frontier, audit_number: None, deadline: now + COPY_CHECK_TIMEOUT });
    }

    pub fn answer_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.0.retain(|&source, request| {
            let is_applied = |&(stream, sequence): &_| state.get_table().covers_session_position(stream, sequence);
            if request.audit_number.is_none() && request.frontier.get_positions().iter().all(is_applied) {
                request.audit_number = Some(state.request_audit());
            }
            let confirmed_number = state.get_replicator().get_confirmed_audit_number();
            let is_confirmed = request.audit_number.is_some_and(|number| number <= confirmed_number);
            if is_confirmed {
                outbox.send_message(state, source, PeerMessage::ConfirmAudit { id: request.id });
            }
            !is_confirmed && state.get_time() < request.deadline
        });
    }
}
