//! Acknowledges a flood of events that have counted already, without logging and broadcasting them again.
//!
//! A repetition needs two disks that have it after its arrival. A second record provides those within a commit, so the
//! retries of ordinary clients get one. Beyond `LOGGED_EVENT_INTERVAL`, a `CopyCheck` confirms the originals instead. If that
//! fails, the requests join the queue like any other. See `journal/redeliveries.md`.

use std::collections::VecDeque;

use latchdb_command::ReplicaId;
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::UpdatePipeline;
use super::copy_checks::{AuditRequests, COPY_CHECK_TIMEOUT, CopyCheck};
use super::open_requests::{RequestKind, SubRequest};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

/// Redelivered events are logged while there is at most one in this interval, plus those of `BURST_DURATION`.
const LOGGED_EVENT_INTERVAL: Micros = 100;
const BURST_DURATION: Micros = 200 * MILLISECOND;
/// A flood counts as ended at most this long after its last event.
const MAX_FLOOD_DURATION: Micros = SECOND;
/// Acknowledgements are this far apart, on average. That slows their sender, who would otherwise fill a socket thread.
const ACKNOWLEDGEMENT_INTERVAL: Micros = 8;
/// About a quarter of a millisecond.
const LOOKUPS_PER_TURN: u32 = 2048;
/// A request is divided if at most this fraction of its events is new. With more, all are logged.
const NEW_EVENT_DIVISOR: usize = 8;
/// A request may wait for two checks, and must then have time for a commit.
const MIN_TIMEOUT: Micros = 2 * COPY_CHECK_TIMEOUT + 500 * MILLISECOND;
/// After a failed check, redelivered events are logged for this long.
const FAILURE_BACKOFF: Micros = 5 * SECOND;

#[derive(Default)]
pub(crate) struct Redeliveries {
    /// Each redelivered event postpones it by `LOGGED_EVENT_INTERVAL`.
    flood_end: Micros,
    suspended_until: Micros,
    /// The sub-requests of which only a sample has been looked up.
    unexamined: VecDeque<SubRequest>,
    /// Those that the store contains, and that wait for the next check.
    contained: Vec<SubRequest>,
    running_check: Option<(CopyCheck, Vec<SubRequest>)>,
    check_count: u64,
    confirmed: VecDeque<SubRequest>,
    next_acknowledgement_at: Micros,
    pub audit_requests: AuditRequests,
}

impl Redeliveries {
    /// Keeps a new `sub_request` if it is part of a flood, and returns it otherwise.
    pub(super) fn admit_sub_request(&mut self, state: &ReplicatedState, sub_request: SubRequest) -> Option<SubRequest> {
        let (now, replicator) = (state.get_time(), state.get_replicator());
        if sub_request.kind != RequestKind::Ordinary
            || sub_request.race_report_id.is_some()
            || sub_request.ranks.is_some()
            || replicator.get_own_stream().is_none()
            || !state.get_store().starts_with_redelivery(&sub_request.updates, state.get_region())
        {
            return Some(sub_request);
        }
        let duration = Micros::from(sub_request.count_updates()) * LOGGED_EVENT_INTERVAL;
        self.flood_end = (self.flood_end.max(now) + duration).min(now + MAX_FLOOD_DURATION);
        if self.flood_end <= now + BURST_DURATION
            || now < self.suspended_until
            || sub_request.is_expired(now + MIN_TIMEOUT)
            || replicator.find_refusal().is_some()
            || !CopyCheck::is_possible(state)
        {
            return Some(sub_request);
        }
        self.unexamined.push_back(sub_request);
        None
    }

    pub fn handle_confirmation(&mut self, source: ReplicaId, id: u64) {
        self.running_check.iter_mut().for_each(|(check, _)| check.handle_confirmation(source, id));
    }

    /// The turns of the timers notice the end of a check.
    pub(super) fn get_deadline(&self) -> Option<Micros> {
        if self.unexamined.is_empty() { self.confirmed.front().map(|_| self.next_acknowledgement_at) } else { Some(0) }
    }

    /// Returns the sub-requests whose check has failed.
    fn advance_checks(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> Vec<SubRequest> {
        let result = self.running_check.as_ref().and_then(|(check, _)| check.find_result(state));
        if let Some((_, mut sub_requests)) = self.running_check.take_if(|_| result.is_some()) {
            if result == Some(false) {
                self.suspended_until = state.get_time() + FAILURE_BACKOFF;
                sub_requests.extend(self.contained.drain(..).chain(self.unexamined.drain(..)));
                return sub_requests;
            }
            self.confirmed.extend(sub_requests);
        }
        if self.running_check.is_none() && !self.contained.is_empty() {
            self.check_count += 1;
            // The issuer is random, so no confirmation for an earlier process has this ID.
            let id = state.get_issuer().wrapping_add(self.check_count);
            let sub_requests = std::mem::take(&mut self.contained);
            let Some(check) = CopyCheck::begin(state, outbox, id, &mut ChaCha8Rng::seed_from_u64(id)) else {
                return sub_requests;
            };
            self.running_check = Some((check, sub_requests));
        }
        Vec::new()
    }

    fn pop_due_sub_request(&mut self, now: Micros) -> Option<SubRequest> {
        let sub_request = self
            .confirmed
            .pop_front_if(|first| now >= self.next_acknowledgement_at || first.is_expired(now + SECOND))?;
        let duration = Micros::from(sub_request.count_updates()) * ACKNOWLEDGEMENT_INTERVAL;
        // Small requests share a turn, and those that are acknowledged early delay no later one by more than their own share.
        self.next_acknowledgement_at =
            self.next_acknowledgement_at.clamp(now.saturating_sub(MILLISECOND), now) + duration;
        Some(sub_request)
    }
}

impl UpdatePipeline {
    pub(super) fn advance_redeliveries(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.redeliveries.audit_requests.answer_requests(state, outbox);
        let mut lookup_count = 0;
        while lookup_count < LOOKUPS_PER_TURN
            && let Some(sub_request) = self.redeliveries.unexamined.pop_front()
        {
            lookup_count += sub_request.count_updates();
            self.examine_redelivery(state, outbox, sub_request);
        }
        for mut sub_request in self.redeliveries.advance_checks(state, outbox) {
            // Its wait is no sign of overload.
            sub_request.is_backdated = true;
            self.enqueue_after_tokens(state, sub_request);
        }
        while let Some(sub_request) = self.redeliveries.pop_due_sub_request(state.get_time()) {
            self.acknowledge_sub_request(state, outbox, sub_request);
        }
    }

    fn examine_redelivery(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, sub_request: SubRequest) {
        let max_new_count = sub_request.count_updates() as usize / NEW_EVENT_DIVISOR;
        // During a replay, the token of an acknowledgement would not cover an original from another region.
        let new_offsets = (state.get_store().list_new_events(&sub_request.updates, state.get_region()))
            .filter(|offsets| offsets.len() <= max_new_count && !state.is_in_replay_period());
        match new_offsets {
            None => self.enqueue_after_tokens(state, sub_request),
            Some(new_offsets) if new_offsets.is_empty() => self.redeliveries.contained.push(sub_request),
            Some(new_offsets) => {
                let is_contained = |offset: &u32| new_offsets.binary_search(offset).is_err();
                let contained_offsets = Vec::from_iter(sub_request.list_offsets().filter(is_contained));
                let [contained, new] =
                    [contained_offsets, new_offsets].map(|offsets| self.open.select_updates(&sub_request, &offsets));
                self.redeliveries.contained.push(contained);
                self.enqueue_after_tokens(state, new);
                self.open.resolve_sub_request(state, outbox, &sub_request, []);
            }
        }
    }
}
