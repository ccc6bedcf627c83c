//! Asks every member for its state, on behalf of an operator request.

use std::collections::BTreeSet;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::wire::PeerMessage;

const REQUEST_INTERVAL: Micros = 100 * MILLISECOND;

/// The state of a peer at some time after the survey started.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PeerReport {
    /// Covers every update that the peer has acknowledged. `None` while it catches up after a start.
    pub frontier: Option<Frontier>,
    /// Whether the peer has logged every removal that the survey named.
    pub are_removals_durable: bool,
}

/// Repeats its request to each member until that member sends a report that `is_sufficient`.
pub(crate) struct Survey {
    id: u64,
    is_sufficient: fn(&PeerReport) -> bool,
    reporters: BTreeSet<ReplicaId>,
    next_request_at: Micros,
}

impl Survey {
    pub fn new(node: &mut Node, is_sufficient: fn(&PeerReport) -> bool) -> Survey {
        Survey { id: node.random.random(), is_sufficient, reporters: BTreeSet::new(), next_request_at: node.now }
    }

    pub fn has_report(&self, peer: ReplicaId) -> bool {
        self.reporters.contains(&peer)
    }

    /// Whether `report` is the first sufficient answer of `source` to this survey.
    pub fn is_expected(&self, source: ReplicaId, survey_id: u64, report: &PeerReport) -> bool {
        survey_id == self.id && (self.is_sufficient)(report) && !self.has_report(source)
    }

    pub fn handle_report(&mut self, source: ReplicaId, survey_id: u64, report: &PeerReport) {
        if self.is_expected(source, survey_id, report) {
            self.reporters.insert(source);
        }
    }

    pub fn list_missing_peers(&self, node: &Node) -> Vec<ReplicaId> {
        let members = node.replicator.get_membership().list_members();
        members.filter(|&member| member != node.id && !self.has_report(member)).collect()
    }

    pub fn send_requests(&mut self, node: &mut Node) {
        if node.now >= self.next_request_at {
            self.next_request_at = node.now + REQUEST_INTERVAL;
            let removed = node.replicator.get_membership().list_removed();
            node.multicast_message(self.list_missing_peers(node), &PeerMessage::Survey { id: self.id, removed });
        }
    }
}

pub(crate) fn answer_survey(node: &mut Node, source: ReplicaId, id: u64, removed: &[ReplicaId]) {
    node.replicator.remove_members(removed);
    let report = PeerReport {
        frontier: node.replicator.is_serving().then(|| node.get_visible_frontier()),
        are_removals_durable: node.replicator.are_removals_durable(),
    };
    node.send_message(source, PeerMessage::SurveyReply { id, report });
}
