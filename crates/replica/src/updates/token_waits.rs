//! Applies the session token of an update before that update can finish a key in a race.
//!
//! The token of an acknowledged finisher covers its claim. A batch has a greater timestamp than all that its origin has
//! applied, and so has every claim that follows from that batch. Validation therefore refuses a finisher whose token is not
//! applied, and the wait here only avoids that refusal. `journal/race-order.md` has the alternatives.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::{Frontier, RegionId, SessionToken, StreamId, UpdateTokens};
use latchdb_replication::{MILLISECOND, Micros, Replicator, SECOND};
use latchdb_stream::get_urgent_alias;

use crate::state::ReplicatedState;
use crate::updates::open_requests::SubRequest;

/// How long after its arrival a request stops waiting for its tokens. That leaves time for its batch and its claims.
pub(crate) const TOKEN_TIMEOUT: Micros = 2 * SECOND;
/// A batch that a request has waited this long for is no longer on its way by broadcast.
const FETCH_DELAY: Micros = 300 * MILLISECOND;
const POSITION_REQUEST_INTERVAL: Micros = 50 * MILLISECOND;
/// Clients choose the streams of their tokens.
const MAX_OVERDUE_STREAM_COUNT: usize = 1024;
/// Bounds the positions that all waiting requests await together, since a turn can check all of them.
const MAX_AWAITED_POSITION_COUNT: usize = 1 << 16;
/// A request may await this many positions even beyond `MAX_AWAITED_POSITION_COUNT`.
const GUARANTEED_POSITION_COUNT: usize = 16;

type Position = (StreamId, u64);

/// The positions that the timestamp of this replica's next batch exceeds.
#[derive(Clone, Copy)]
pub(crate) struct ObservedPositions<'a> {
    pub replicator: &'a Replicator,
    /// The state deltas that made these visible have advanced the clock past them.
    pub unapplied_positions: &'a Frontier,
}

impl<'a> ObservedPositions<'a> {
    fn find_region(self, stream: StreamId) -> Option<RegionId> {
        let membership = self.replicator.get_membership();
        membership.is_known(stream.get_origin()).then(|| membership.get_stream_region(stream))
    }

    /// A position that can never be applied has no claim: one beyond a `Close`, or of a stream that ended with its region.
    fn is_missing(self, (stream, sequence): Position) -> bool {
        let (table, membership) = (self.replicator.get_table(), self.replicator.get_membership());
        table.get_sequence(stream) < sequence
            && [stream, get_urgent_alias(stream)].iter().all(|&id| self.unapplied_positions.get_sequence(id) < sequence)
            && match table.resolve_stream(stream) {
                Some(state) => state.close.is_none(),
                None => self.find_region(stream).is_none_or(|region| !membership.get_region_members(region).is_empty()),
            }
    }

    /// Only the streams of `home_region`, if there is one, carry the claims of its keyspaces.
    pub fn iter_missing_positions(
        self,
        frontier: &Frontier,
        home_region: Option<RegionId>,
    ) -> impl Iterator<Item = Position> {
        frontier.get_positions().iter().copied().filter(move |&position| {
            self.is_missing(position)
                && home_region.zip(self.find_region(position.0)).is_none_or(|(home, region)| home == region)
        })
    }

    /// Returns the value of `OriginContext::is_token_applied` for updates with `tokens`.
    pub fn build_token_test(self, tokens: &'a UpdateTokens) -> impl Fn(u32, Option<RegionId>) -> bool {
        // The updates of one token can alternate between home regions.
        let results = RefCell::new(BTreeMap::new());
        move |offset, home_region| {
            let Some(token) = tokens.find_token(offset) else { return true };
            let is_applied = || self.iter_missing_positions(&token.frontier, home_region).next().is_none();
            *results.borrow_mut().entry((Arc::as_ptr(token), home_region)).or_insert_with(is_applied)
        }
    }
}

/// Whether the origin of the missing `position` had not reached it after `time`. Returns `None` until that origin reports.
/// The catalog must be confirmed since `time`. A wrong `true` only causes a refusal.
fn is_position_invented(state: &ReplicatedState, (id, sequence): Position, time: Micros) -> Option<bool> {
    let (origin, replicator, table) = (id.get_origin(), state.get_replicator(), state.get_table());
    // The last batches of a removed or silent member can still arrive, and a `Close` ends the wait for them. No `Close` follows
    // for an invented stream.
    let is_unknown_stream = table.resolve_stream(id).is_none();
    if !state.get_membership().is_member(origin) {
        return Some(is_unknown_stream);
    }
    if origin == state.get_id() {
        return Some(!replicator.has_applicable_entries());
    }
    let Some(positions) = replicator.find_own_positions_since(origin, time) else {
        return (is_unknown_stream && replicator.is_silent(origin)).then_some(true);
    };
    let stream = table.resolve_stream(id).map_or(id, |stream| stream.descriptor.stream);
    Some([stream, get_urgent_alias(stream)].iter().all(|&stream| positions.get_sequence(stream) < sequence))
}

/// A request waits as a whole, which keeps the order of its keys and leaves one gap in each writer's window.
struct WaitingSubRequest {
    sub_request: SubRequest,
    started_at: Micros,
    missing_positions: Frontier,
    /// Its share of `TokenWaits::position_count`.
    position_count: usize,
    catalog_version: u32,
}

#[derive(Default)]
pub(super) struct TokenWaits {
    sub_requests: Vec<WaitingSubRequest>,
    byte_count: usize,
    position_count: usize,
    /// The version of the state plus that of the catalog at the last check of all sub-requests.
    checked_version: u64,
    /// By stream, the lowest missing sequence that is invented, or for which a wait has timed out.
    overdue_sequences: BTreeMap<StreamId, u64>,
    /// The lowest missing catalog version that is invented, or for which a wait has timed out.
    overdue_catalog_version: Option<u32>,
    /// When origins may next be asked for their positions.
    next_request_at: Micros,
}

impl TokenWaits {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Whether a wait for this position would probably time out. Every update of its session would then be slow.
    fn is_unavailable(&self, state: &ReplicatedState, (stream, sequence): Position) -> bool {
        let is_unreachable = |region| {
            let members = state.get_membership().get_region_members(region).iter();
            members.filter_map(|&member| state.get_replicator().is_reachable(member)).max() == Some(false)
        };
        self.overdue_sequences.get(&stream).is_some_and(|&overdue| overdue <= sequence)
            || state.get_observed_positions().find_region(stream).is_some_and(is_unreachable)
    }

    /// Returns the missing positions and the catalog version of the tokens for which `sub_request` should wait.
    fn find_requirement(&self, state: &ReplicatedState, sub_request: &SubRequest) -> Option<(Frontier, u32)> {
        let (observed, own_version) = (state.get_observed_positions(), state.get_catalog().get_version());
        let has_awaitable_catalog = |token: &Arc<SessionToken>| {
            token.catalog_version > own_version
                && self.overdue_catalog_version.is_none_or(|overdue| token.catalog_version < overdue)
        };
        let has_newer_catalog = sub_request.tokens.iter_tokens().any(has_awaitable_catalog);
        // The sender of a forwarded request has applied the earlier finishers of its pipeline, with or without a token.
        let after = sub_request.after.as_deref();
        let mut frontiers = sub_request.tokens.iter_tokens().map(|token| &token.frontier).chain(after);
        let is_behind = |frontier| observed.iter_missing_positions(frontier, None).next().is_some();
        let may_wait = has_newer_catalog || state.get_store().has_undecided_races() && frontiers.any(is_behind);
        if !may_wait {
            return None;
        }
        let (mut positions, mut catalog_version) = (Vec::new(), own_version);
        let mut add_positions = |frontier, home_region| {
            let missing = Vec::from_iter(observed.iter_missing_positions(frontier, home_region));
            let is_available = !missing.iter().any(|&position| self.is_unavailable(state, position));
            is_available.then(|| positions.extend(missing)).is_some()
        };
        let (mut sender_scopes, mut token_scopes) = (BTreeSet::new(), BTreeSet::new());
        for (update, offset) in sub_request.updates.iter().zip(0..) {
            let token = sub_request.tokens.find_token(offset);
            // A newer catalog may have added a race to any keyspace.
            let scope = match token.is_some_and(has_awaitable_catalog) {
                true => Some(None),
                false => state.get_store().find_race_scope(&update, state.get_region()),
            };
            let Some(home_region) = scope else { continue };
            if let Some(after) = after
                && sender_scopes.insert(home_region)
            {
                add_positions(after, home_region);
            }
            if let Some(token) = token
                && token_scopes.insert((Arc::as_ptr(token), home_region))
                && add_positions(&token.frontier, home_region)
                && has_awaitable_catalog(token)
            {
                catalog_version = catalog_version.max(token.catalog_version);
            }
        }
        let positions = Frontier::from(positions);
        let max_count = MAX_AWAITED_POSITION_COUNT.saturating_sub(self.position_count).max(GUARANTEED_POSITION_COUNT);
        let awaited = Frontier::from_iter(positions.get_positions().iter().copied().take(max_count));
        (!awaited.is_empty() || catalog_version > own_version).then_some((awaited, catalog_version))
    }

    /// Returns `sub_request` unless it has to wait.
    pub fn admit_sub_request(&mut self, state: &ReplicatedState, mut sub_request: SubRequest) -> Option<SubRequest> {
        let (now, replicator) = (state.get_time(), state.get_replicator());
        if (!sub_request.tokens.is_empty() || sub_request.after.is_some())
            && now < sub_request.token_deadline
            && let Some((missing_positions, catalog_version)) = self.find_requirement(state, &sub_request)
            && replicator.find_forwarding_target().is_none()
            && replicator.find_refusal().is_none()
        {
            sub_request.is_backdated = true;
            self.byte_count += sub_request.updates.as_bytes().len();
            let position_count = missing_positions.get_positions().len();
            self.position_count += position_count;
            self.sub_requests.push(WaitingSubRequest {
                sub_request,
                started_at: now,
                missing_positions,
                position_count,
                catalog_version,
            });
            return None;
        }
        Some(sub_request)
    }

    fn release_sub_requests(&mut self, released: Vec<WaitingSubRequest>) -> Vec<SubRequest> {
        self.byte_count -= released.iter().map(|waiting| waiting.sub_request.updates.as_bytes().len()).sum::<usize>();
        self.position_count -= released.iter().map(|waiting| waiting.position_count).sum::<usize>();
        released.into_iter().map(|waiting| waiting.sub_request).collect()
    }

    /// Removes the sub-requests whose tokens are applied.
    pub fn take_ready_sub_requests(&mut self, state: &ReplicatedState) -> Vec<SubRequest> {
        let catalog_version = state.get_catalog().get_version();
        let version = state.get_version() + u64::from(catalog_version);
        if self.sub_requests.is_empty() || std::mem::replace(&mut self.checked_version, version) == version {
            return Vec::new();
        }
        let observed = state.get_observed_positions();
        let ready = Vec::from_iter(self.sub_requests.extract_if(.., |waiting| {
            waiting.missing_positions.retain(|stream, sequence| observed.is_missing((stream, sequence)));
            waiting.missing_positions.is_empty() && waiting.catalog_version <= catalog_version
        }));
        self.release_sub_requests(ready)
    }

    /// Returns the awaited positions and catalog versions that no replica has reached, and asks about the other positions. A
    /// request waits as a whole, so the token of one session would otherwise delay the updates of others until its timeout.
    fn find_invented_requirements(&mut self, state: &mut ReplicatedState) -> (Vec<Position>, Vec<u32>) {
        let (mut positions, mut catalog_versions, mut requests) = (Vec::new(), Vec::new(), BTreeMap::new());
        let now = state.get_time();
        for waiting in self.sub_requests.iter().filter(|waiting| now >= waiting.started_at + FETCH_DELAY) {
            if !state.poll_schema_confirmation(waiting.started_at) {
                continue;
            }
            catalog_versions
                .extend(Some(waiting.catalog_version).filter(|&version| version > state.get_catalog().get_version()));
            for &position in waiting.missing_positions.get_positions() {
                match is_position_invented(state, position, waiting.started_at) {
                    Some(is_invented) => positions.extend(is_invented.then_some(position)),
                    None => _ = requests.entry(position.0.get_origin()).or_insert(waiting.started_at),
                }
            }
        }
        if !requests.is_empty() && now >= self.next_request_at {
            self.next_request_at = now + POSITION_REQUEST_INTERVAL;
            requests.into_iter().for_each(|(origin, time)| state.request_own_positions(origin, time));
        }
        (positions, catalog_versions)
    }

    /// Removes the sub-requests that stop waiting without their tokens, and fetches what the others lack.
    pub fn take_expired_sub_requests(&mut self, state: &mut ReplicatedState) -> Vec<SubRequest> {
        let (invented_positions, invented_versions) = self.find_invented_requirements(state);
        let (now, observed) = (state.get_time(), state.get_observed_positions());
        self.overdue_sequences.retain(|&stream, &mut sequence| observed.is_missing((stream, sequence)));
        let has_timed_out = |waiting: &&WaitingSubRequest| {
            now >= waiting.sub_request.token_deadline.max(waiting.started_at + TOKEN_TIMEOUT / 2)
        };
        let timed_out = self.sub_requests.iter().filter(has_timed_out);
        for &(stream, sequence) in
            timed_out.flat_map(|waiting| waiting.missing_positions.get_positions()).chain(&invented_positions)
        {
            if self.overdue_sequences.len() >= MAX_OVERDUE_STREAM_COUNT {
                self.overdue_sequences.clear();
            }
            let overdue = self.overdue_sequences.entry(stream).or_insert(sequence);
            *overdue = sequence.min(*overdue);
        }
        let timed_out_versions = self.sub_requests.iter().filter(has_timed_out).map(|waiting| waiting.catalog_version);
        let overdue_versions =
            timed_out_versions.chain(self.overdue_catalog_version).chain(invented_versions.iter().copied());
        self.overdue_catalog_version =
            overdue_versions.filter(|&version| version > state.get_catalog().get_version()).min();
        let expired;
        (expired, self.sub_requests) = std::mem::take(&mut self.sub_requests).into_iter().partition(|waiting| {
            let positions = waiting.missing_positions.get_positions();
            now >= waiting.sub_request.token_deadline
                || positions.is_empty() && invented_versions.contains(&waiting.catalog_version)
                || !positions.is_empty() && positions.iter().all(|&position| self.is_unavailable(state, position))
        });
        let delayed = self.sub_requests.iter().filter(|waiting| now >= waiting.started_at + FETCH_DELAY);
        for &(id, sequence) in delayed.flat_map(|waiting| waiting.missing_positions.get_positions()) {
            if let Some(stream) = state.get_table().resolve_stream(id).map(|stream| stream.descriptor.stream) {
                state.request_entries(stream, sequence);
            }
        }
        self.release_sub_requests(expired)
    }
}
