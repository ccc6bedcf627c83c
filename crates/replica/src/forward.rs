//! Forwards updates to the home region of their keyspace.

use std::borrow::Cow;
use std::collections::BTreeMap;

use latchdb_command::{CommandError, ErrorCode, Frontier, RegionId};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::open_requests::{OpenRequests, Part};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::PeerMessage;

pub(crate) const NOT_CONFIRMED: CommandError = CommandError {
    code: ErrorCode::Unknown,
    message: Cow::Borrowed("the keyspace's home region has not confirmed the update; retry the same update"),
};

/// A part that the home region has answered. It is resolved once its batches are applied here too, so that the
/// client's next query at this replica sees it.
struct AnsweredPart {
    part: Part,
    failures: Vec<(u32, CommandError)>,
    frontier: Frontier,
}

pub(crate) struct Forwarder {
    sent: BTreeMap<u64, Part>,
    answered: Vec<AnsweredPart>,
    last_id: u64,
    /// The highest request ID from each process.
    received: BTreeMap<u64, u64>,
    random: ChaCha8Rng,
}

impl Forwarder {
    pub fn new(random: ChaCha8Rng) -> Forwarder {
        Forwarder { sent: BTreeMap::new(), answered: Vec::new(), last_id: 0, received: BTreeMap::new(), random }
    }

    pub fn forward_part(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        open: &mut OpenRequests,
        part: Part,
        home: RegionId,
    ) {
        let Some(&target) = state.list_reachable_members(home).choose(&mut self.random) else {
            let message = format!(
                "the keyspace's home region {:?} is unreachable",
                state.get_catalog().get_regions()[usize::from(home.0)]
            );
            return open.fail_part(state, outbox, &part, &CommandError::new(ErrorCode::WrongRegion, message));
        };
        self.last_id += 1;
        let incarnation = state.get_replicator().find_incarnation(target).unwrap_or(0);
        let updates = part.updates.as_bytes().clone();
        outbox.send_message(
            state,
            target,
            PeerMessage::Forward { incarnation, issuer: state.get_issuer(), id: self.last_id, updates },
        );
        self.sent.insert(self.last_id, part);
    }

    /// Returns whether a forwarded request is new. Of two copies, one could be refused and the other take effect.
    pub fn accept_request(&mut self, issuer: u64, id: u64) -> bool {
        let last_id = self.received.entry(issuer).or_default();
        std::mem::replace(last_id, id.max(*last_id)) < id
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

    pub fn resolve_replies(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let table = state.get_table();
        for answered in self.answered.extract_if(.., |answered| table.dominates(&answered.frontier)).collect::<Vec<_>>()
        {
            open.resolve_part(state, outbox, &answered.part, answered.failures);
        }
    }

    pub fn expire_parts(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let now = state.get_time();
        let is_expired = |part: &Part| now >= part.received_at + REQUEST_TIMEOUT;
        let unanswered = self.sent.extract_if(.., |_, part| is_expired(part)).map(|(_, part)| part);
        let unapplied =
            self.answered.extract_if(.., |answered| is_expired(&answered.part)).map(|answered| answered.part);
        unanswered.chain(unapplied).for_each(|part| open.fail_part(state, outbox, &part, &NOT_CONFIRMED));
    }
}
