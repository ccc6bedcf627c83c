//! Tells a `replica remove`, which has left two copies of every update, from a `declare-destroyed`.
//!
//! Only the members that are reachable during a removal get its confirmation. Any other one asks them before it takes the
//! removed log for lost. A confirmation that precedes its removal decides it.

use std::collections::BTreeSet;

use latchdb_command::{ReplicaId, Timestamp};
use latchdb_replication::{MemberPoll, Micros};
use latchdb_store::CATALOG_KEYSPACE;

use crate::membership::peer_reports::REQUEST_INTERVAL;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// Returns the catalog key by which `replica accept-loss` gives up the log of `removed`.
fn format_removal_key(state: &ReplicatedState, removed: ReplicaId) -> Vec<u8> {
    // A restored cluster has the catalog keys of another one, whose replicas had the same IDs.
    let suffix = if state.get_catalog().is_restored() { format!("-{}", state.get_cluster_id()) } else { String::new() };
    format!("{CATALOG_KEYSPACE}:lost-replica-{}{suffix}", removed.0).into_bytes()
}

pub(crate) fn find_removal_acceptance_timestamp(state: &ReplicatedState, removed: ReplicaId) -> Option<Timestamp> {
    state.get_store().find_catalog_close_timestamp(&format_removal_key(state, removed))
}

/// Returns the result of `format_removal_key`, unless the store has that key.
pub(crate) fn find_unfilled_removal_key(state: &ReplicatedState, removed: ReplicaId) -> Option<Vec<u8>> {
    find_removal_acceptance_timestamp(state, removed).is_none().then(|| format_removal_key(state, removed))
}

#[derive(Default)]
pub(crate) struct ConfirmedRemovals {
    pub replicas: BTreeSet<ReplicaId>,
    /// The removals that this replica is checking. It answers no query about them meanwhile.
    pub pending: BTreeSet<ReplicaId>,
    /// Until then, an unreachable member may confirm a recent removal.
    pub confirmation_deadline: Micros,
    /// By sender and removed replica. This replica counts as a sender for each removal that it has queried.
    poll: MemberPoll<(), (ReplicaId, ReplicaId)>,
}

impl ConfirmedRemovals {
    /// Asks whether the removal of `removed` was confirmed. Returns whether every member of this region has replied, or after
    /// `confirmation_deadline`, every reachable one and over half of all.
    pub fn poll_replies(&mut self, state: &ReplicatedState, outbox: &mut Outbox, removed: ReplicaId) -> bool {
        self.poll.insert_reply((state.get_id(), removed), ());
        let members = state.get_membership().get_region_members(state.get_region());
        let mut missing =
            Vec::from_iter(members.iter().copied().filter(|&member| !self.poll.has_reply((member, removed))));
        let has_majority = 2 * missing.len() < members.len() && state.get_time() >= self.confirmation_deadline;
        let is_sufficient = (missing.is_empty() || has_majority) && !self.pending.contains(&removed);
        missing.retain(|&peer| state.get_replicator().find_incarnation(peer).is_some());
        if missing.is_empty() {
            return is_sufficient;
        }
        if self.poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            outbox.multicast_message(state, missing, &PeerMessage::QueryRemoval(removed));
        }
        false
    }

    /// Call it once every witness has passed a check of this process, and could no longer commit with `removed` by then.
    pub fn announce_removal(&mut self, state: &ReplicatedState, outbox: &mut Outbox, removed: ReplicaId) {
        self.replicas.insert(removed);
        let mut peers = state.get_membership().get_region_members(state.get_region()).to_vec();
        peers.retain(|&peer| peer != state.get_id() && peer != removed);
        outbox.multicast_message(state, peers, &PeerMessage::ReportRemoval { removed, is_confirmed: true });
    }

    pub fn send_reply(&self, state: &ReplicatedState, outbox: &mut Outbox, requester: ReplicaId, removed: ReplicaId) {
        if !self.pending.contains(&removed) {
            let is_confirmed = self.replicas.contains(&removed);
            outbox.send_message(state, requester, PeerMessage::ReportRemoval { removed, is_confirmed });
        }
    }

    pub fn handle_reply(&mut self, source: ReplicaId, removed: ReplicaId, is_confirmed: bool) {
        if self.poll.get_replies().keys().any(|&(_, queried)| queried == removed) {
            self.poll.insert_reply((source, removed), ());
        }
        self.replicas.extend(is_confirmed.then_some(removed));
    }

    /// Makes the next `poll_replies` ask again, since a repeated `replica remove` can confirm a removal at any time.
    pub fn clear_replies(&mut self) {
        self.poll.take_replies();
    }
}
