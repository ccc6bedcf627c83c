//! Asks every member for its state, on behalf of an operator request.

use std::collections::BTreeSet;

use latchdb_command::ReplicaId;
use latchdb_replication::{MILLISECOND, Micros};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::{PeerMessage, PeerReport};

pub(crate) const REQUEST_INTERVAL: Micros = 100 * MILLISECOND;

/// Repeats its request to each member until that member sends a report that `is_sufficient`.
pub(crate) struct ReportCollector {
    id: u64,
    is_sufficient: fn(&PeerReport) -> bool,
    reporters: BTreeSet<ReplicaId>,
    next_request_at: Micros,
}

impl ReportCollector {
    pub fn new(random: &mut ChaCha8Rng, is_sufficient: fn(&PeerReport) -> bool) -> ReportCollector {
        ReportCollector { id: random.random(), is_sufficient, reporters: BTreeSet::new(), next_request_at: 0 }
    }

    pub fn has_report(&self, peer: ReplicaId) -> bool {
        self.reporters.contains(&peer)
    }

    /// Whether `report` is the first sufficient answer of `source` to this collector.
    pub fn is_expected(&self, source: ReplicaId, collector_id: u64, report: &PeerReport) -> bool {
        collector_id == self.id && (self.is_sufficient)(report) && !self.has_report(source)
    }

    pub fn handle_report(&mut self, source: ReplicaId, collector_id: u64, report: &PeerReport) {
        if self.is_expected(source, collector_id, report) {
            self.reporters.insert(source);
        }
    }

    pub fn list_missing_peers(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        let members = state.get_membership().list_members();
        members.filter(|&member| member != state.get_id() && !self.has_report(member)).collect()
    }

    pub fn send_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        if state.get_time() >= self.next_request_at {
            self.next_request_at = state.get_time() + REQUEST_INTERVAL;
            let removed = state.get_membership().list_removed();
            outbox.multicast_message(
                state,
                self.list_missing_peers(state),
                &PeerMessage::RequestReport { id: self.id, removed },
            );
        }
    }
}
