//! Tracks update requests until their response.
//!
//! A request starts as one *sub-request*. Validation may split off sub-requests that wait for finality or go to another
//! replica. The response leaves when every sub-request is resolved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::admin::AdminResponse;
use latchdb_command::{
    CommandError, EARLIER_UPDATE_FAILED, ErrorCode, Frontier, Operation, PackedUpdates, ReasonCode, ReplicaId,
    Response, ResponseBody, RetryBarrier, RetryBarriers, UpdatePacker, UpdateTokens, get_keyspace,
};
use latchdb_replication::Micros;
use latchdb_store::{ConnectionSchema, FinisherRanks, MemoryPressure, RankGroup, SPANNING_CATALOG_PREFIX};
use serde::{Deserialize, Serialize};

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::TOKEN_TIMEOUT;
use crate::updates::compact_response::{CompactResponse, ShedUpdates};
use crate::updates::deadlines::Deadlines;
use crate::updates::forward::abbreviate_repeated_errors;
use crate::updates::race_reports::RaceKeyspaces;
use crate::updates::sub_request_order::{NextStep, SubRequestOrder};
use crate::wire::PeerMessage;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    Client(RequestId),
    /// See `UpdateContext::is_overdue`.
    OverdueClient(RequestId),
    Peer {
        source: ReplicaId,
        issuer: u64,
        id: u64,
        hop_count: u8,
        kind: RequestKind,
    },
    /// An operator request of this replica, which may write to the catalog.
    Operation(RequestId),
    /// An `ImportBaseline` request.
    Baseline(RequestId),
    /// An `ImportUpdates` request.
    Import(RequestId),
    /// A rule that runs at this replica.
    Rule(u64),
    /// An `ApplyRuleUpdates` request.
    RemoteRule(RequestId),
}

/// What a request may do. A learner passes it on to the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RequestKind {
    Ordinary,
    Operation,
    Baseline,
    Import,
    /// Like `Ordinary`, but an update to a closed key does not wait for stalled seals. Since wire version 5.
    Overdue,
    /// Like `Ordinary`, but an update to a closed key fails at once: see `late_forwards`. Since wire version 7.
    WithoutFinalityWait,
    /// See `OriginContext::is_rule`. Since wire version 8.
    Rule,
}

impl Requester {
    fn get_kind(self) -> RequestKind {
        match self {
            Requester::Client(_) => RequestKind::Ordinary,
            Requester::OverdueClient(_) => RequestKind::Overdue,
            Requester::Peer { kind, .. } => kind,
            Requester::Operation(_) => RequestKind::Operation,
            Requester::Baseline(_) => RequestKind::Baseline,
            Requester::Import(_) => RequestKind::Import,
            Requester::Rule(_) | Requester::RemoteRule(_) => RequestKind::Rule,
        }
    }
}

struct OpenRequest {
    requester: Requester,
    updates: PackedUpdates,
    failures: Vec<(u32, CommandError)>,
    /// They are not in `failures`. No other update has one of their keys.
    shed_updates: Option<ShedUpdates>,
    order: SubRequestOrder,
    /// Whether an acknowledgement reveals that a ruling has won.
    has_ruling: bool,
    /// Whether another replica has answered a sub-request.
    has_forwarded_sub_request: bool,
}

/// Returns the names of the home regions of the keyspaces of `updates`.
fn list_home_regions<'a>(state: &'a ReplicatedState, updates: &PackedUpdates) -> BTreeSet<&'a String> {
    let schema = state.get_store().get_schema();
    updates.iter().filter_map(|update| schema.find_keyspace(get_keyspace(update.key))?.home_region.as_ref()).collect()
}

/// Returns, by trigger, the index of the first replayed `FEEDACK` of `request` whose retry can still give its key a position.
fn find_failed_replays<'a>(state: &ReplicatedState, request: &'a OpenRequest) -> BTreeMap<&'a str, u32> {
    let transient_failures = request.failures.iter().filter(|failure| failure.1.code.is_transient());
    let (failed_indexes, mut first_indexes) =
        (BTreeSet::from_iter(transient_failures.map(|failure| failure.0)), BTreeMap::new());
    if matches!(request.requester.get_kind(), RequestKind::Operation | RequestKind::Baseline) {
        return first_indexes;
    }
    for (update, index) in request.updates.iter().zip(0..failed_indexes.last().map_or(0, |last| last + 1)) {
        if let Operation::FeedAck { trigger, .. } = update.operation
            && failed_indexes.contains(&index)
            && state.get_store().may_replay_position(&update)
        {
            first_indexes.entry(trigger).or_insert(index);
        }
    }
    first_indexes
}

/// Returns the offsets of the replayed `FEEDACK`s of `sub_request` that would take the position of a failed one.
fn list_overtaking_replays(state: &ReplicatedState, request: &OpenRequest, sub_request: &SubRequest) -> Vec<u32> {
    let failed_indexes = find_failed_replays(state, request);
    if failed_indexes.is_empty() {
        return Vec::new();
    }
    let overtaking_updates = sub_request.updates.iter().zip(0..).filter(|(update, offset)| {
        matches!(update.operation, Operation::FeedAck { trigger, .. }
            if failed_indexes.get(trigger).is_some_and(|&index| index < sub_request.get_index(*offset)))
            && state.get_store().may_replay_position(update)
    });
    overtaking_updates.map(|(_, offset)| offset).collect()
}

/// Updates of one request that share their fate.
pub(crate) struct SubRequest {
    request: u64,
    pub received_at: Micros,
    /// Whether `received_at` includes time that the request spent in its connection, or waiting for its tokens.
    pub is_backdated: bool,
    pub deadlines: Deadlines,
    pub updates: PackedUpdates,
    /// They are indexed by offset.
    pub tokens: UpdateTokens,
    /// When its origin stops waiting for `tokens`.
    pub token_deadline: Micros,
    /// The index of each update in the request; `None` if the sub-request is the whole request.
    indexes: Option<Vec<u32>>,
    /// The sorted offsets of the updates that have left this sub-request.
    excluded: Vec<u32>,
    /// Forwarded updates to sealable keys are deferred until this frontier is applied.
    pub after: Option<Arc<Frontier>>,
    /// The ranks of its race finishers, if others of their request take another route.
    pub ranks: Option<Arc<FinisherRanks>>,
    /// If set, other sub-requests log its updates. Once they are resolved, it waits for the confirmation of this group.
    pub awaited_group: Option<RankGroup>,
    /// The ID for `Output::RacesResolved`, while it is the whole of a request that has asked for that.
    pub race_report_id: Option<RequestId>,
    /// That output waits for every sub-request that has this.
    pub race_keyspaces: Option<Arc<RaceKeyspaces>>,
    /// See `UpdateContext::connection_schema`.
    pub connection_schema: Option<ConnectionSchema>,
    /// See `UpdateContext::denied_creators`.
    pub denied_creators: Option<Arc<[latchdb_command::CreatorId]>>,
    /// That of the client's replica when the request arrived. The origin applies it in addition to its own.
    pub memory_pressure: MemoryPressure,
    pub kind: RequestKind,
    /// Whether it has only repeated increments, whose originals had two copies after the request arrived.
    pub has_confirmed_copies: bool,
    /// See `OpenRequests::begin_finality_wait`.
    is_awaiting_finality: bool,
    /// Whether it is what `OpenRequests::shed_bulk_updates` has left of a request.
    is_urgent_remainder: bool,
}

impl SubRequest {
    pub fn is_privileged(&self) -> bool {
        self.kind == RequestKind::Operation
    }

    pub fn is_expired(&self, now: Micros) -> bool {
        now >= self.deadlines.update
    }

    /// Whether it is expired, or `timeout` has passed since its arrival.
    pub fn is_wait_over(&self, now: Micros, timeout: Micros) -> bool {
        self.is_expired(now) || now >= self.received_at + timeout
    }

    /// Whether it proposes a catalog version to the spanning region.
    pub fn is_spanning_proposal(&self) -> bool {
        self.is_privileged()
            && self.updates.iter().any(|update| update.key.starts_with(SPANNING_CATALOG_PREFIX.as_bytes()))
    }

    /// Orders sub-requests by the arrival of their requests.
    pub fn get_arrival_order(&self) -> (Micros, u64) {
        (self.received_at, self.request)
    }

    /// Returns whether this sub-request is the one that the request started as, and not a selection from it.
    fn is_original(&self) -> bool {
        self.indexes.is_none()
    }

    /// Whether no update of its request has been validated, and its time in the queue shows overload.
    pub fn is_sheddable(&self) -> bool {
        (self.is_original() || self.is_urgent_remainder) && !self.is_privileged() && !self.is_backdated
    }

    /// Whether it waits while the bulk window is full.
    pub fn needs_bulk_window(&self) -> bool {
        self.is_sheddable() && !self.is_urgent_remainder
    }

    /// Removes the updates at `offsets`. The caller either rejects each, or selects it into another sub-request.
    pub fn exclude_updates(&mut self, offsets: impl IntoIterator<Item = u32>) {
        self.excluded.extend(offsets);
        self.excluded.sort();
    }

    /// Returns a new sub-request with the updates at the sorted `offsets`. Adds those that do not fit it to `failures`.
    /// `SubRequestOrder` must count the result, so other modules call `OpenRequests::select_updates`.
    pub(super) fn select_updates(&self, offsets: &[u32], failures: &mut Vec<(u32, CommandError)>) -> SubRequest {
        let mut remaining_offsets = offsets.iter().peekable();
        self.filter_updates(|offset, _| remaining_offsets.next_if_eq(&&offset).is_some(), failures)
    }

    /// Like `select_updates`, for the updates whose offset and key satisfy `is_selected`.
    fn filter_updates(
        &self,
        mut is_selected: impl FnMut(u32, &[u8]) -> bool,
        failures: &mut Vec<(u32, CommandError)>,
    ) -> SubRequest {
        let (mut packer, mut offsets) = (UpdatePacker::default(), Vec::new());
        let mut result = Ok(());
        let mut updates = self.updates.iter();
        // An iterator adapter would keep the decoder from being inlined.
        for offset in 0.. {
            let Some(update) = updates.next() else { break };
            if !is_selected(offset, update.key) {
                continue;
            }
            // A selection can be larger than the whole, since it breaks runs of dots. No later update overtakes one that
            // does not fit.
            result = result.and_then(|()| packer.push(&update));
            match result.clone() {
                Ok(()) => offsets.push(offset),
                Err(error) => failures.push((
                    self.get_index(offset),
                    CommandError::new(ErrorCode::Refused, error.message).with_reason(ReasonCode::RequestBudget),
                )),
            }
        }
        let updates = packer.finish();
        let has_race_update = |keyspaces: &Arc<RaceKeyspaces>| {
            updates.iter().any(|update| update.operation.can_rank_key() && keyspaces.contains(get_keyspace(update.key)))
        };
        SubRequest {
            race_report_id: None,
            race_keyspaces: self.race_keyspaces.clone().filter(has_race_update),
            updates,
            tokens: self.tokens.select_tokens(offsets.iter().copied()),
            ranks: self.ranks.as_ref().map(|ranks| Arc::new(ranks.select_ranks(&offsets))),
            indexes: Some(offsets.into_iter().map(|offset| self.get_index(offset)).collect()),
            excluded: Vec::new(),
            after: self.after.clone(),
            denied_creators: self.denied_creators.clone(),
            is_awaiting_finality: false,
            is_urgent_remainder: false,
            ..*self
        }
    }

    fn get_index(&self, offset: u32) -> u32 {
        self.indexes.as_ref().map_or(offset, |indexes| indexes[offset as usize])
    }

    pub fn count_updates(&self) -> u32 {
        self.updates.get_count() - self.excluded.len() as u32
    }

    pub fn list_offsets(&self) -> impl Iterator<Item = u32> {
        (0..self.updates.get_count()).filter(|offset| self.excluded.binary_search(offset).is_err())
    }
}

/// The outcomes of the updates of clients.
#[derive(Clone, Copy, Default)]
pub(crate) struct UpdateCounters {
    pub acknowledged_updates: u64,
    pub refused_updates: u64,
    pub unknown_updates: u64,
}

/// The requests that have not been answered.
#[derive(Default)]
pub(crate) struct OpenRequests {
    requests: BTreeMap<u64, OpenRequest>,
    next_key: u64,
    unblocked_sub_requests: Vec<SubRequest>,
    /// The results of `Requester::Operation` requests.
    operation_results: Vec<(RequestId, Result<(), CommandError>)>,
    /// The failures of each `Requester::Rule` request.
    rule_results: Vec<(u64, Vec<(u32, CommandError)>)>,
    counters: UpdateCounters,
}

impl OpenRequests {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn get_counters(&self) -> UpdateCounters {
        self.counters
    }

    pub fn take_operation_results(&mut self) -> Vec<(RequestId, Result<(), CommandError>)> {
        std::mem::take(&mut self.operation_results)
    }

    pub fn has_rule_results(&self) -> bool {
        !self.rule_results.is_empty()
    }

    pub fn take_rule_results(&mut self) -> Vec<(u64, Vec<(u32, CommandError)>)> {
        std::mem::take(&mut self.rule_results)
    }

    /// Registers a request, and returns its only sub-request.
    pub fn open_request(&mut self, requester: Requester, updates: PackedUpdates, received_at: Micros) -> SubRequest {
        self.next_key += 1;
        let request = OpenRequest {
            requester,
            updates: updates.clone(),
            failures: Vec::new(),
            shed_updates: None,
            order: SubRequestOrder::new(),
            has_ruling: false,
            has_forwarded_sub_request: false,
        };
        self.requests.insert(self.next_key, request);
        SubRequest {
            request: self.next_key,
            received_at,
            is_backdated: false,
            deadlines: Deadlines::new(received_at),
            updates,
            tokens: UpdateTokens::default(),
            token_deadline: received_at + TOKEN_TIMEOUT,
            indexes: None,
            excluded: Vec::new(),
            after: None,
            ranks: None,
            awaited_group: None,
            race_report_id: None,
            race_keyspaces: None,
            connection_schema: None,
            denied_creators: None,
            memory_pressure: MemoryPressure::Normal,
            kind: requester.get_kind(),
            has_confirmed_copies: false,
            is_awaiting_finality: false,
            is_urgent_remainder: false,
        }
    }

    /// Returns how often the request of `sub_request` has been forwarded.
    pub fn get_hop_count(&self, sub_request: &SubRequest) -> u8 {
        if let Requester::Peer { hop_count, .. } = self.requests[&sub_request.request].requester {
            hop_count
        } else {
            0
        }
    }

    /// Returns the kind with which the request of `sub_request` has arrived.
    pub fn get_original_kind(&self, sub_request: &SubRequest) -> RequestKind {
        self.requests[&sub_request.request].requester.get_kind()
    }

    /// Returns the replica that forwarded the request of `sub_request`.
    pub fn find_source(&self, sub_request: &SubRequest) -> Option<ReplicaId> {
        if let Requester::Peer { source, .. } = self.requests[&sub_request.request].requester {
            Some(source)
        } else {
            None
        }
    }

    /// Records the failure of the excluded update at `offset`.
    pub fn reject_update(&mut self, sub_request: &SubRequest, offset: u32, error: CommandError) {
        self.get_request(sub_request).failures.push((sub_request.get_index(offset), error));
    }

    fn get_request(&mut self, sub_request: &SubRequest) -> &mut OpenRequest {
        self.requests.get_mut(&sub_request.request).expect("a request outlives its sub-requests")
    }

    /// Returns a new sub-request with the updates of `sub_request` at the sorted `offsets`.
    pub fn select_updates(&mut self, sub_request: &SubRequest, offsets: &[u32]) -> SubRequest {
        let request = self.get_request(sub_request);
        request.order.add_running_sub_request();
        sub_request.select_updates(offsets, &mut request.failures)
    }

    /// Fails the bulk updates of a new `sub_request` with `error`, and returns the urgent ones. All updates of a key are of one
    /// kind, so they keep their order.
    pub fn shed_bulk_updates(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: SubRequest,
        error: &CommandError,
    ) -> Option<SubRequest> {
        if sub_request.is_urgent_remainder {
            return Some(sub_request);
        }
        // Under overload this runs for most updates, so it decodes them only once.
        let (store, mut urgent_offsets, mut failures) = (state.get_store(), Vec::new(), Vec::new());
        let is_urgent = |offset, key: &[u8]| store.is_key_urgent(key).then(|| urgent_offsets.push(offset)).is_some();
        let urgent = sub_request.filter_updates(is_urgent, &mut failures);
        let bulk_count = sub_request.count_updates() - urgent_offsets.len() as u32;
        if bulk_count == 0 {
            return Some(SubRequest { is_urgent_remainder: true, ..sub_request });
        }
        if urgent_offsets.is_empty() {
            self.fail_sub_request(state, outbox, &sub_request, error);
            return None;
        }
        outbox.count_refusals(error, bulk_count);
        let request = self.get_request(&sub_request);
        request.failures.append(&mut failures);
        // The offsets of a new sub-request are the indexes of its request.
        let (urgent_indexes, update_count) = (urgent_offsets, sub_request.count_updates());
        request.shed_updates = Some(ShedUpdates { error: error.clone(), urgent_indexes, update_count });
        request.order.add_running_sub_request();
        self.resolve_sub_request(state, outbox, &sub_request, []);
        Some(SubRequest { is_urgent_remainder: true, ..urgent })
    }

    /// Makes the token of the response cover the decision of a ruling of `sub_request`.
    pub fn record_ruling(&mut self, sub_request: &SubRequest) {
        self.get_request(sub_request).has_ruling = true;
    }

    pub fn record_forwarded_sub_request(&mut self, sub_request: &SubRequest) {
        self.get_request(sub_request).has_forwarded_sub_request = true;
    }

    /// Keeps `sub_request`, which was selected from an unresolved sub-request, until `take_unblocked_sub_requests`
    /// returns it.
    pub fn block_sub_request(&mut self, sub_request: SubRequest) {
        self.get_request(&sub_request).order.block_sub_request(sub_request);
    }

    /// Holds the response and the blocked updates of the request of `sub_request` until the claims of `group` are confirmed.
    /// `unranked_offsets` is sorted.
    pub fn await_confirmation(&mut self, sub_request: &SubRequest, group: RankGroup, unranked_offsets: Vec<u32>) {
        let order = &mut self.get_request(sub_request).order;
        order.add_running_sub_request();
        order.block_sub_request(SubRequest {
            updates: sub_request.updates.clone(),
            tokens: UpdateTokens::default(),
            indexes: Some((0..sub_request.updates.get_count()).map(|offset| sub_request.get_index(offset)).collect()),
            excluded: unranked_offsets,
            after: None,
            ranks: None,
            awaited_group: Some(group),
            race_keyspaces: sub_request.race_keyspaces.clone(),
            is_urgent_remainder: false,
            denied_creators: sub_request.denied_creators.clone(),
            ..*sub_request
        });
    }

    /// Records that `sub_request` waits for seals, which can take its whole timeout. It then blocks only the updates of
    /// its keys.
    pub fn begin_finality_wait(&mut self, mut sub_request: SubRequest) -> SubRequest {
        self.get_request(&sub_request).order.begin_finality_wait(&sub_request.updates);
        // An update of a closed key finishes no race.
        (sub_request.is_awaiting_finality, sub_request.race_keyspaces) = (true, None);
        sub_request
    }

    /// Call it before `sub_request` is validated again.
    pub fn end_finality_wait(&mut self, sub_request: &mut SubRequest) {
        self.forget_awaited_keys(sub_request);
        sub_request.is_awaiting_finality = false;
    }

    fn forget_awaited_keys(&mut self, sub_request: &SubRequest) {
        if sub_request.is_awaiting_finality {
            self.get_request(sub_request).order.end_finality_wait(&sub_request.updates);
        }
    }

    /// Refuses the updates that would overtake the retry of an earlier update of their key.
    fn unblock_sub_request(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, mut sub_request: SubRequest) {
        let request = self.get_request(&sub_request);
        if sub_request.awaited_group.is_some() {
            let failed_indexes = BTreeSet::from_iter(request.failures.iter().map(|failure| failure.0));
            let is_failed = |&offset: &u32| failed_indexes.contains(&sub_request.get_index(offset));
            let failed_offsets = Vec::from_iter(sub_request.list_offsets().filter(is_failed));
            sub_request.exclude_updates(failed_offsets);
            return self.unblocked_sub_requests.push(sub_request);
        }
        let replay_offsets = list_overtaking_replays(state, request, &sub_request);
        if !replay_offsets.is_empty() {
            let Some(remaining) = self.refuse_blocked_updates(state, outbox, sub_request, replay_offsets) else {
                return;
            };
            sub_request = remaining;
        }
        let (request, is_baseline) = (self.get_request(&sub_request), sub_request.kind == RequestKind::Baseline);
        let barriers = RetryBarriers::from_failures(&request.updates, &request.failures, is_baseline);
        if barriers.is_empty() {
            return self.unblocked_sub_requests.push(sub_request);
        }
        let blocked_offsets = RetryBarrier::list_blocked_offsets(sub_request.updates.iter(), |offset, update| {
            barriers.find_barrier(update.key, sub_request.get_index(offset))
        });
        let remaining = self.refuse_blocked_updates(state, outbox, sub_request, blocked_offsets);
        self.unblocked_sub_requests.extend(remaining);
    }

    /// Refuses each `SEAL` that would omit one of `failed_updates`, and the later updates of its key. Returns the others.
    pub fn refuse_blocked_seals(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: SubRequest,
        failed_updates: &[PackedUpdates],
    ) -> Option<SubRequest> {
        let failed_updates = failed_updates.iter().flat_map(PackedUpdates::iter);
        let unsettled_updates = failed_updates.filter(|update| !state.get_store().is_update_settled(update));
        let keys = BTreeSet::from_iter(unsettled_updates.map(|update| update.key));
        if keys.is_empty() {
            return Some(sub_request);
        }
        let blocked_offsets = RetryBarrier::list_blocked_offsets(sub_request.updates.iter(), |_, update| {
            keys.contains(update.key).then_some(RetryBarrier::Seals)
        });
        self.refuse_blocked_updates(state, outbox, sub_request, blocked_offsets)
    }

    /// Fails the updates at the sorted `blocked_offsets` with `EARLIER_UPDATE_FAILED`, and returns the others.
    fn refuse_blocked_updates(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: SubRequest,
        blocked_offsets: Vec<u32>,
    ) -> Option<SubRequest> {
        let offsets =
            Vec::from_iter(sub_request.list_offsets().filter(|offset| blocked_offsets.binary_search(offset).is_err()));
        let failures = blocked_offsets.into_iter().map(|offset| (offset, EARLIER_UPDATE_FAILED));
        outbox.count_refusals(&EARLIER_UPDATE_FAILED, failures.len() as _);
        let remaining = (!offsets.is_empty()).then(|| self.select_updates(&sub_request, &offsets));
        self.resolve_sub_request(state, outbox, &sub_request, failures);
        remaining
    }

    pub fn has_unblocked_sub_requests(&self) -> bool {
        !self.unblocked_sub_requests.is_empty()
    }

    pub fn take_unblocked_sub_requests(&mut self) -> Vec<SubRequest> {
        std::mem::take(&mut self.unblocked_sub_requests)
    }

    /// Resolves `sub_request`. `failures` holds offsets into it; its other updates are acknowledged.
    pub fn resolve_sub_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: &SubRequest,
        failures: impl IntoIterator<Item = (u32, CommandError)>,
    ) {
        self.forget_awaited_keys(sub_request);
        let request = self.get_request(sub_request);
        request.failures.extend(failures.into_iter().map(|(offset, error)| (sub_request.get_index(offset), error)));
        match request.order.resolve_sub_request(&mut request.failures) {
            NextStep::Wait => {}
            NextStep::Unblock(unblocked) => self.unblock_sub_request(state, outbox, *unblocked),
            NextStep::Respond => {
                let request = self.requests.remove(&sub_request.request).expect("a request outlives its sub-requests");
                self.send_response(state, outbox, request);
            }
        }
    }

    pub fn fail_sub_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: &SubRequest,
        error: &CommandError,
    ) {
        outbox.count_refusals(error, sub_request.count_updates());
        // Refusing a whole request must cost much less than accepting it, so this case takes constant time.
        let update_count = sub_request.updates.get_count();
        if let Requester::Client(id) | Requester::OverdueClient(id) = self.get_request(sub_request).requester
            && sub_request.is_original()
            && sub_request.excluded.is_empty()
            && update_count > 1
            && error.code != ErrorCode::Unknown
        {
            self.requests.remove(&sub_request.request);
            self.counters.refused_updates += u64::from(update_count);
            return outbox.send_response(state, id, ResponseBody::Failed(error.clone()));
        }
        self.resolve_sub_request(
            state,
            outbox,
            sub_request,
            sub_request.list_offsets().map(|offset| (offset, error.clone())),
        );
    }

    fn send_response(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, request: OpenRequest) {
        let OpenRequest {
            requester,
            updates,
            mut failures,
            mut shed_updates,
            has_ruling,
            has_forwarded_sub_request,
            ..
        } = request;
        let update_count = updates.get_count();
        failures.sort_by_key(|failure| failure.0);
        let count_failures = |shed_updates: &ShedUpdates| failures.len() + shed_updates.count_updates();
        let is_client = matches!(requester, Requester::Client(_) | Requester::OverdueClient(_));
        if let Some(shed) = shed_updates.take_if(|shed| !is_client || count_failures(shed) == update_count as usize) {
            shed.insert_failures(&mut failures);
        }
        let reveals_state = has_ruling || failures.iter().any(|failure| failure.1.code.reveals_state());
        let token = if reveals_state { state.get_token() } else { state.get_acknowledgement_token() };
        match requester {
            Requester::Client(id) | Requester::OverdueClient(id) => {
                let unknown_count = failures.iter().filter(|failure| failure.1.code == ErrorCode::Unknown).count();
                let failure_count = failures.len() + shed_updates.as_ref().map_or(0, ShedUpdates::count_updates);
                self.counters.acknowledged_updates += u64::from(update_count) - failure_count as u64;
                self.counters.unknown_updates += unknown_count as u64;
                self.counters.refused_updates += (failure_count - unknown_count) as u64;
                let is_uniform = failures.len() > 1
                    && failures.len() == update_count as usize
                    && failures.iter().all(|failure| failure.1 == failures[0].1);
                let body = if is_uniform {
                    ResponseBody::Failed(failures.swap_remove(0).1)
                } else {
                    ResponseBody::Updates { failures }
                };
                outbox.push_response(id, CompactResponse { response: Response { body, token }, shed_updates });
            }
            Requester::Peer { source, issuer, id, .. } => {
                // Only batches of this region can contain updates from another one, except for the increments that
                // their home region has sent to the region of their writer, and that were forwarded back.
                // Finality, and a learner's redundant update, can rest on any region's.
                let mut frontier = token.frontier.clone();
                if !state.is_local(source)
                    && !has_ruling
                    && failures.iter().all(|failure| failure.1.code != ErrorCode::Sealed)
                {
                    let home_regions =
                        if has_forwarded_sub_request { list_home_regions(state, &updates) } else { BTreeSet::new() };
                    let is_in_home_region =
                        |origin| home_regions.contains(&state.get_catalog().get_member(origin).region);
                    frontier.retain(|stream, _| {
                        state.is_local(stream.get_origin()) || is_in_home_region(stream.get_origin())
                    });
                }
                abbreviate_repeated_errors(&mut failures);
                outbox.send_message(state, source, PeerMessage::ForwardReply { issuer, id, failures, frontier });
            }
            Requester::Rule(id) => self.rule_results.push((id, failures)),
            Requester::Baseline(id) | Requester::Import(id) | Requester::RemoteRule(id) => {
                outbox.send_admin_response(id, Ok(AdminResponse::Imported { failures }))
            }
            Requester::Operation(id) => {
                self.operation_results.push((id, failures.pop().map_or(Ok(()), |failure| Err(failure.1))))
            }
        }
    }
}
