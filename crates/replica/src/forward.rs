//! Forwards updates to the home region of their keyspace.

use std::collections::BTreeMap;

use latchdb_command::{CommandError, ErrorCode, Frontier, RegionId, ReplicaId};
use rand::seq::IndexedRandom;

use crate::node::{Node, REQUEST_TIMEOUT};
use crate::updates::{OpenRequests, Part};
use crate::wire::PeerMessage;

/// A part that the home region has answered. It is resolved once its batches are applied here too, so that the
/// client's next query at this replica sees it.
struct AnsweredPart {
    part: Part,
    failures: Vec<(u32, CommandError)>,
    frontier: Frontier,
}

#[derive(Default)]
pub(crate) struct Forwarder {
    sent: BTreeMap<u64, Part>,
    answered: Vec<AnsweredPart>,
    last_id: u64,
    /// The issuer and the ID of the last request from each peer.
    received: BTreeMap<ReplicaId, (u64, u64)>,
}

impl Forwarder {
    pub fn forward_part(&mut self, node: &mut Node, open: &mut OpenRequests, part: Part, home: RegionId) {
        let Some(&target) = node.list_reachable_members(home).choose(&mut node.random) else {
            let message = format!(
                "the keyspace's home region {:?} is unreachable",
                node.catalog.get_regions()[usize::from(home.0)]
            );
            return open.fail_part(node, &part, &CommandError::new(ErrorCode::WrongRegion, message));
        };
        self.last_id += 1;
        node.send_message(
            target,
            PeerMessage::Forward { issuer: node.issuer, id: self.last_id, updates: part.updates.as_bytes().clone() },
        );
        self.sent.insert(self.last_id, part);
    }

    /// Returns whether a forwarded request is new. A duplicate could be refused after the original took effect.
    pub fn accept_request(&mut self, source: ReplicaId, issuer: u64, id: u64) -> bool {
        let is_new =
            self.received.get(&source).is_none_or(|&(last_issuer, last_id)| last_issuer != issuer || last_id < id);
        if is_new {
            self.received.insert(source, (issuer, id));
        }
        is_new
    }

    pub fn handle_reply(&mut self, id: u64, mut failures: Vec<(u32, CommandError)>, frontier: Frontier) {
        if let Some(part) = self.sent.remove(&id) {
            failures.retain(|failure| failure.0 < part.updates.get_count());
            failures.dedup_by_key(|failure| failure.0);
            // `SEALED` reveals that the key is final, so the session's next query must not read it as pending.
            let reveals_state = failures.len() < part.updates.get_count() as usize
                || failures.iter().any(|failure| failure.1.code == ErrorCode::Sealed);
            let frontier = if reveals_state { frontier } else { Frontier::default() };
            self.answered.push(AnsweredPart { part, failures, frontier });
        }
    }

    pub fn resolve_replies(&mut self, node: &mut Node, open: &mut OpenRequests) {
        let table = node.replicator.get_table();
        for answered in self.answered.extract_if(.., |answered| table.dominates(&answered.frontier)).collect::<Vec<_>>()
        {
            open.resolve_part(node, &answered.part, answered.failures);
        }
    }

    pub fn expire_parts(&mut self, node: &mut Node, open: &mut OpenRequests) {
        let now = node.now;
        let is_expired = |part: &Part| now >= part.received_at + REQUEST_TIMEOUT;
        let unanswered = self.sent.extract_if(.., |_, part| is_expired(part)).map(|(_, part)| part);
        let unapplied =
            self.answered.extract_if(.., |answered| is_expired(&answered.part)).map(|answered| answered.part);
        let error = CommandError::new(
            ErrorCode::Unknown,
            "the keyspace's home region has not confirmed the update; retry the same update",
        );
        unanswered.chain(unapplied).for_each(|part| open.fail_part(node, &part, &error));
    }
}
