//! Forwards updates from a learner to an origin, to the home region of their keyspace, or to the owner of their writer.

mod received_ids;
mod window;

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{
    CommandError, ErrorCode, Frontier, Operation, QUEUE_TIMED_OUT, ReasonCode, RegionId, ReplicaId, UpdateTokens,
};
use latchdb_replication::{Micros, SECOND};
use latchdb_stream::Membership;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use self::received_ids::ReceivedIds;
use self::window::Window;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::late_forwards::take_late_updates;
use crate::updates::open_requests::{OpenRequests, SubRequest};
use crate::wire::{ForwardedRequest, PeerMessage};

/// No copy of a message outlives this many restarts of its sender: a new connection replaces the old one.
const REMEMBERED_PROCESS_COUNT: usize = 32;

/// A sub-request that has waited this long for the window of its target is shed, like one in the update queue.
const WINDOW_TIMEOUT: Micros = SECOND;
/// An upper bound on the size of a message without its updates, its tokens and its frontier.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

pub(crate) const NOT_CONFIRMED: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "the update was forwarded and has not been confirmed; retry the same update",
);

/// In a `ForwardReply`, it stands for the previous error. The text of a refusal is several times as large as its update.
const REPEATED_ERROR: CommandError = CommandError::new_static(ErrorCode::Unknown, "");

pub(crate) fn abbreviate_repeated_errors(failures: &mut [(u32, CommandError)]) {
    for run in failures.chunk_by_mut(|left, right| left.1 == right.1) {
        run[1..].iter_mut().for_each(|failure| failure.1 = REPEATED_ERROR);
    }
}

fn restore_repeated_errors(failures: &mut [(u32, CommandError)]) {
    for index in 1..failures.len() {
        if failures[index].1 == REPEATED_ERROR {
            failures[index].1 = failures[index - 1].1.clone();
        }
    }
}

/// A sub-request that its target has answered. It is resolved once its batches are applied here too, so that the
/// client's next query at this replica sees it.
struct AnsweredSubRequest {
    sent: SentSubRequest,
    failures: Vec<(u32, CommandError)>,
    frontier: Frontier,
}

struct SentSubRequest {
    sub_request: SubRequest,
    target: ReplicaId,
    incarnation: Option<u64>,
    /// The result of `count_losses` when the sub-request was sent.
    loss_count: usize,
}

/// A sub-request that waits for the window of its target.
struct UnsentSubRequest {
    sub_request: SubRequest,
    queued_at: Micros,
}

/// Returns a number that increases whenever a batch that a peer has confirmed may have lost a copy, or both. The frontier
/// does not show that, since a lossy `Close` has the sequence of the first lost batch.
fn count_losses(state: &ReplicatedState) -> usize {
    state.get_membership().get_removed_count() + state.get_table().list_lossy_closes().count()
}

/// Returns the member of another region `home` to which a request is forwarded. Of the spanning members, the one in this
/// site is preferred. A silent one ranks last: its status is outdated, and a refusal is better than `NOT_CONFIRMED`.
pub(super) fn select_receiver(
    state: &ReplicatedState,
    home: RegionId,
    random: &mut ChaCha8Rng,
) -> Result<ReplicaId, CommandError> {
    let mut members = state.list_reachable_members(home);
    members.shuffle(random);
    let (replicator, membership) = (state.get_replicator(), state.get_membership());
    let is_spanning = membership.get_spanning_region() == Some(home);
    let rate_member = |&member: &ReplicaId| {
        let is_same_site = membership.is_same_site(member, state.get_id());
        let is_responsive = is_spanning.then(|| replicator.is_responsive(member));
        (is_responsive, replicator.rate_update_receiver(member), is_spanning.then_some(is_same_site))
    };
    members.into_iter().max_by_key(rate_member).ok_or_else(|| {
        if is_spanning {
            let message = "keyspace option survives = \"region\" needs a spanning member, and none is reachable";
            return CommandError::new_refused(ReasonCode::HomeRegionUnreachable, message);
        }
        let name = &state.get_catalog().get_regions()[usize::from(home.0)];
        CommandError::new(ErrorCode::WrongRegion, format!("the keyspace's home region {name:?} is unreachable"))
            .with_reason(ReasonCode::HomeRegionUnreachable)
    })
}

pub(crate) struct Forwarder {
    sent: BTreeMap<u64, SentSubRequest>,
    answered: Vec<AnsweredSubRequest>,
    windows: BTreeMap<ReplicaId, Window<UnsentSubRequest>>,
    last_id: u64,
    /// The size of the updates in `sent` and in `windows`.
    sent_bytes: usize,
    /// The request IDs from each recent process of each member, by issuer, oldest first.
    received: BTreeMap<ReplicaId, VecDeque<(u64, ReceivedIds)>>,
    random: ChaCha8Rng,
}

impl Forwarder {
    pub fn new(random: ChaCha8Rng) -> Forwarder {
        Forwarder {
            sent: BTreeMap::new(),
            answered: Vec::new(),
            windows: BTreeMap::new(),
            last_id: 0,
            sent_bytes: 0,
            received: BTreeMap::new(),
            random,
        }
    }

    pub fn get_sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.windows.values().filter_map(Window::get_deadline).min()
    }

    pub fn forward_sub_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        open: &mut OpenRequests,
        sub_request: SubRequest,
        home: RegionId,
    ) {
        match select_receiver(state, home, &mut self.random) {
            Ok(target) => self.send_sub_request(state, outbox, open, sub_request, target),
            Err(error) => open.fail_sub_request(state, outbox, &sub_request, &error),
        }
    }

    pub fn send_sub_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        open: &OpenRequests,
        sub_request: SubRequest,
        target: ReplicaId,
    ) {
        let update_bytes = sub_request.updates.as_bytes().len();
        let token_bytes = find_needed_tokens(state, &sub_request).map_or(0, UpdateTokens::get_heap_size);
        let creator_bytes = sub_request.denied_creators.as_deref().map_or(0, size_of_val);
        self.sent_bytes += update_bytes;
        let unsent = UnsentSubRequest { sub_request, queued_at: state.get_time() };
        self.windows
            .entry(target)
            .or_default()
            .push_request(unsent, update_bytes + token_bytes + creator_bytes + MESSAGE_OVERHEAD_BYTES);
        self.fill_window(state, outbox, open, target);
    }

    fn fill_window(&mut self, state: &ReplicatedState, outbox: &mut Outbox, open: &OpenRequests, target: ReplicaId) {
        let interval = state.get_replicator().get_forward_interval(target);
        if !self.windows.get_mut(&target).is_some_and(|window| window.check_pace(state.get_time(), interval)) {
            return;
        }
        while let Some((unsent, byte_count)) = self.windows.get_mut(&target).and_then(Window::pop_sendable_request) {
            self.send_message(state, outbox, open, unsent.sub_request, target, byte_count);
        }
    }

    /// `byte_count` is the size of the message without its frontier.
    fn send_message(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        open: &OpenRequests,
        sub_request: SubRequest,
        target: ReplicaId,
        byte_count: usize,
    ) {
        self.last_id += 1;
        let hop_count = open.get_hop_count(&sub_request).saturating_add(1);
        let incarnation = state.get_replicator().find_incarnation(target);
        let updates = sub_request.updates.as_bytes().clone();
        let mut after = state.get_table().get_frontier();
        sub_request.after.iter().for_each(|frontier| after.join(frontier));
        if !state.is_local(target) {
            let membership = state.get_membership();
            after.retain(|stream, _| membership.get_region(stream.get_origin()) == membership.get_region(target));
        }
        let byte_count = byte_count + size_of_val(after.get_positions());
        self.windows.entry(target).or_default().record_message(self.last_id, byte_count, state.get_time());
        let request = ForwardedRequest {
            incarnation: incarnation.unwrap_or(0),
            issuer: state.get_issuer(),
            id: self.last_id,
            hop_count,
            kind: sub_request.kind,
            after,
            updates,
        };
        outbox.send_message(state, target, build_forward_message(state, &sub_request, target, request));
        let loss_count = count_losses(state);
        self.sent.insert(self.last_id, SentSubRequest { sub_request, target, incarnation, loss_count });
    }

    /// Returns whether a forwarded request is new. Of two copies, one could be refused and the other take effect.
    pub fn accept_request(&mut self, membership: &Membership, source: ReplicaId, issuer: u64, id: u64) -> bool {
        let processes = self.received.entry(source).or_default();
        if let Some((_, ids)) = processes.iter_mut().rfind(|process| process.0 == issuer) {
            return ids.insert_id(id);
        }
        if processes.len() == REMEMBERED_PROCESS_COUNT {
            processes.pop_front();
        }
        processes.push_back((issuer, ReceivedIds::new(id)));
        self.received.retain(|&member, _| membership.is_member(member));
        true
    }

    pub fn handle_reply(&mut self, id: u64, mut failures: Vec<(u32, CommandError)>, frontier: Frontier) {
        if let Some(sent) = self.sent.remove(&id) {
            self.windows.entry(sent.target).or_default().record_reply(id);
            let sub_request = &sent.sub_request;
            self.sent_bytes -= sub_request.updates.as_bytes().len();
            restore_repeated_errors(&mut failures);
            failures.retain(|failure| failure.0 < sub_request.updates.get_count());
            failures.dedup_by_key(|failure| failure.0);
            // `SEALED` reveals that the key is final, so the session's next query must not read it as pending.
            let reveals_state = failures.len() < sub_request.updates.get_count() as usize
                || failures.iter().any(|failure| failure.1.code.reveals_state());
            let frontier = if reveals_state { frontier } else { Frontier::default() };
            self.answered.push(AnsweredSubRequest { sent, failures, frontier });
        }
    }

    pub fn resolve_replies(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        self.windows.retain(|_, window| !window.is_empty());
        for (&target, window) in self.windows.iter_mut().filter(|entry| entry.1.has_waiting_requests()) {
            window.free_received_messages(|sent_at| state.get_replicator().has_answered_probe_since(target, sent_at));
        }
        let blocked_targets = self.windows.iter().filter(|entry| entry.1.has_waiting_requests()).map(|entry| *entry.0);
        Vec::from_iter(blocked_targets).into_iter().for_each(|target| self.fill_window(state, outbox, open, target));
        let table = state.get_table();
        for mut answered in
            self.answered.extract_if(.., |answered| table.dominates(&answered.frontier)).collect::<Vec<_>>()
        {
            if answered.sent.loss_count == count_losses(state) {
                state.claim_frontier(&answered.frontier);
                open.record_forwarded_sub_request(&answered.sent.sub_request);
                if !answered.sent.sub_request.is_expired(state.get_time())
                    && let Some(late) = take_late_updates(open, &answered.sent.sub_request, &mut answered.failures)
                {
                    self.send_sub_request(state, outbox, open, late, answered.sent.target);
                }
                open.resolve_sub_request(state, outbox, &answered.sent.sub_request, answered.failures);
            } else {
                open.fail_sub_request(state, outbox, &answered.sent.sub_request, &NOT_CONFIRMED);
            }
        }
    }

    pub fn expire_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let (now, replicator) = (state.get_time(), state.get_replicator());
        // The sooner a client retries after the failure of an origin, the sooner it reaches another.
        let has_failed = |&SentSubRequest { ref sub_request, target, incarnation, .. }: &SentSubRequest| {
            is_expired(sub_request, now)
                || (state.is_local(target) || state.get_membership().is_spanning(target))
                    && (replicator.is_reachable(target) == Some(false)
                        || state.is_local(target) && replicator.has_lost_streams(target)
                        || replicator.find_incarnation(target) != incarnation)
        };
        let (mut failed, mut shed) = (Vec::new(), Vec::new());
        for (id, sent) in self.sent.extract_if(.., |_, sent| has_failed(sent)) {
            let window = self.windows.entry(sent.target).or_default();
            window.forget_message(id);
            // Otherwise they would follow it to a failed target, and become unknown too.
            shed.extend(window.take_waiting_requests(|_| true).into_iter().map(|unsent| unsent.sub_request));
            failed.push(sent.sub_request);
        }
        let is_overdue =
            |unsent: &UnsentSubRequest| now >= unsent.queued_at + WINDOW_TIMEOUT || unsent.sub_request.is_expired(now);
        let overdue = self.windows.values_mut().flat_map(|window| window.take_waiting_requests(is_overdue));
        shed.extend(overdue.map(|unsent| unsent.sub_request));
        self.sent_bytes -=
            failed.iter().chain(&shed).map(|sub_request| sub_request.updates.as_bytes().len()).sum::<usize>();
        let unapplied = self.answered.extract_if(.., |answered| has_failed(&answered.sent));
        failed.extend(unapplied.map(|answered| answered.sent.sub_request));
        failed.iter().for_each(|sub_request| open.fail_sub_request(state, outbox, sub_request, &NOT_CONFIRMED));
        shed.iter().for_each(|sub_request| open.fail_sub_request(state, outbox, sub_request, &QUEUE_TIMED_OUT));
    }
}

/// Returns the tokens of `sub_request` if its receiver may know an open race.
fn find_needed_tokens<'a>(state: &ReplicatedState, sub_request: &'a SubRequest) -> Option<&'a UpdateTokens> {
    let has_newer_catalog =
        || sub_request.tokens.iter_tokens().any(|token| token.catalog_version > state.get_catalog().get_version());
    if sub_request.tokens.is_empty() || !(state.get_store().has_undecided_races() || has_newer_catalog()) {
        return None;
    }
    Some(&sub_request.tokens)
}

/// Adds the timeouts and the tokens of `sub_request` to `request`.
fn build_forward_message(
    state: &ReplicatedState,
    sub_request: &SubRequest,
    target: ReplicaId,
    request: ForwardedRequest,
) -> PeerMessage {
    let tokens = find_needed_tokens(state, sub_request).map(|tokens| tokens.encode().into());
    let token_timeout = sub_request.token_deadline.saturating_sub(state.get_time());
    let round_trip = state.get_replicator().find_round_trip(target);
    let timeouts = sub_request.deadlines.compute_receiver_timeouts(state.get_time(), round_trip);
    let ranks = sub_request.ranks.as_deref().cloned();
    let connection_schema = sub_request.connection_schema;
    let denied_creators = sub_request.denied_creators.as_deref().map(Vec::from);
    PeerMessage::ForwardWithTimeouts {
        request,
        tokens,
        token_timeout,
        timeouts,
        ranks,
        connection_schema,
        denied_creators,
        memory_pressure: sub_request.memory_pressure,
    }
}

fn is_expired(sub_request: &SubRequest, now: Micros) -> bool {
    let has_ruling = || sub_request.updates.iter().any(|update| matches!(update.operation, Operation::Rule(_)));
    now >= sub_request.deadlines.ruling || (sub_request.is_expired(now) && !has_ruling())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn repeated_errors_are_abbreviated() {
        use latchdb_command::{BACKLOGGED, NOT_FINAL};
        let failures = Vec::from_iter((0..100).map(|index| (index, if index == 50 { NOT_FINAL } else { BACKLOGGED })));

        let mut sent = failures.clone();
        abbreviate_repeated_errors(&mut sent);
        let encoded = postcard::to_extend(&sent, Vec::new()).unwrap();
        assert!(encoded.len() < 600);
        let mut received: Vec<(u32, CommandError)> = postcard::from_bytes(&encoded).unwrap();
        restore_repeated_errors(&mut received);
        assert_eq!(received, failures);
    }

    #[test]
    fn detects_copies_from_recent_processes_and_forgets_the_others() {
        let (mut forwarder, mut membership) = (Forwarder::new(ChaCha8Rng::seed_from_u64(0)), Membership::default());
        let [removed, source] = ["a", "b"].map(|group| membership.add_member(RegionId(0), group));
        assert!(forwarder.accept_request(&membership, removed, 0, 1));
        membership.remove_member(removed);
        assert!((1..1000).all(|issuer| forwarder.accept_request(&membership, source, issuer, 1)));
        assert!((990..1000).all(|issuer| !forwarder.accept_request(&membership, source, issuer, 1)));
        assert_eq!(forwarder.received.values().flatten().count(), REMEMBERED_PROCESS_COUNT);
    }
}
