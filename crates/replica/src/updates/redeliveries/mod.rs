//! Keeps a flood of events that have counted already from delaying other clients. See `journal/redeliveries.md`.
//!
//! A repetition needs two disks that have it after its arrival. A second record provides those within a commit, so the
//! retries of ordinary clients get one. The requests of a flood take one of two slower paths instead:
//!
//! | Its events | Path |
//! |---|---|
//! | Are in memory | A `CopyCheck` confirms the originals. They are acknowledged without a record. |
//! | Are cold, or no check succeeds | They are logged again at a limited rate, and the excess is refused. |

mod detection;
mod paced_queue;

use std::collections::VecDeque;

use latchdb_command::{QUEUE_TIMED_OUT, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::detection::{Classification, FloodDetector};
use self::paced_queue::PacedQueue;
use super::UpdatePipeline;
use super::copy_checks::{AuditRequests, COPY_CHECK_TIMEOUT, CopyCheck};
use super::open_requests::SubRequest;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

/// The time for each event that is acknowledged. That slows their sender, who would otherwise fill a socket thread.
const ACKNOWLEDGEMENT_INTERVAL: Micros = 8;
/// The same for each event that is logged again, and so costs every replica a join.
const RECORD_INTERVAL: Micros = 40;
/// About a quarter of a millisecond.
const LOOKUPS_PER_TURN: u32 = 2048;
/// A request is divided if the store lacks at most this fraction of its events. Otherwise all are logged.
const NEW_EVENT_DIVISOR: usize = 8;
/// A request may wait for two checks, and must then have time for a commit.
const MIN_TIMEOUT: Micros = 2 * COPY_CHECK_TIMEOUT + 500 * MILLISECOND;
/// After a failed check, none begins for this long.
const FAILURE_BACKOFF: Micros = 5 * SECOND;

#[derive(Default)]
pub(crate) struct Redeliveries {
    detector: FloodDetector,
    /// The sub-requests of which only a sample has been looked up.
    unexamined: VecDeque<SubRequest>,
    /// Those that the store contains, and that wait for the next check.
    contained: Vec<SubRequest>,
    running_check: Option<(CopyCheck, Vec<SubRequest>)>,
    check_count: u64,
    suspended_until: Micros,
    confirmed: PacedQueue<ACKNOWLEDGEMENT_INTERVAL>,
    unconfirmed: PacedQueue<RECORD_INTERVAL>,
    pub audit_requests: AuditRequests,
}

impl Redeliveries {
    /// Keeps a new `sub_request` if it may be part of a flood, and returns it otherwise.
    pub(super) fn admit_sub_request(&mut self, state: &ReplicatedState, sub_request: SubRequest) -> Option<SubRequest> {
        let classification = self.detector.classify_sub_request(state, sub_request)?;
        self.keep_redelivery(classification)
    }

    fn keep_redelivery(&mut self, classification: Classification) -> Option<SubRequest> {
        match classification {
            Classification::Ordinary(sub_request) => return Some(sub_request),
            Classification::Flood(sub_request) => self.unexamined.push_back(sub_request),
        }
        None
    }

    pub fn handle_confirmation(&mut self, source: ReplicaId, id: u64) {
        self.running_check.iter_mut().for_each(|(check, _)| check.handle_confirmation(source, id));
    }

    /// The turns of the timers and of the loads notice the end of the other waits.
    pub(super) fn get_deadline(&self) -> Option<Micros> {
        let deadlines =
            [self.unexamined.front().map(|_| 0), self.confirmed.get_deadline(), self.unconfirmed.get_deadline()];
        deadlines.into_iter().flatten().min()
    }

    fn advance_checks(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if let Some(is_confirmed) = self.running_check.as_ref().and_then(|(check, _)| check.find_result(state))
            && let Some((_, sub_requests)) = self.running_check.take()
        {
            if is_confirmed {
                self.confirmed.insert_sub_requests(sub_requests);
            } else {
                tracing::info!("the copies of redelivered events are not confirmed, so the events are logged again");
                self.suspended_until = state.get_time() + FAILURE_BACKOFF;
                self.unconfirmed.insert_sub_requests(sub_requests.into_iter().chain(self.contained.drain(..)));
            }
        }
        if self.running_check.is_none() && !self.contained.is_empty() {
            self.check_count += 1;
            // The issuer is random, so no confirmation for an earlier process has this ID.
            let id = state.get_issuer().wrapping_add(self.check_count);
            let sub_requests = std::mem::take(&mut self.contained);
            match CopyCheck::begin(state, outbox, id, &mut ChaCha8Rng::seed_from_u64(id)) {
                Some(check) => self.running_check = Some((check, sub_requests)),
                None => self.unconfirmed.insert_sub_requests(sub_requests),
            }
        }
    }

    /// During a replay, the token of an acknowledgement would not cover an original from another region.
    fn can_confirm(&self, state: &ReplicatedState, sub_request: &SubRequest) -> bool {
        state.get_time() >= self.suspended_until
            && !sub_request.is_expired(state.get_time() + MIN_TIMEOUT)
            && !state.is_in_replay_period()
    }
}

impl UpdatePipeline {
    pub(super) fn advance_redeliveries(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.redeliveries.audit_requests.answer_requests(state, outbox);
        for classification in self.redeliveries.detector.classify_loaded_sub_requests(state) {
            if let Some(sub_request) = self.redeliveries.keep_redelivery(classification) {
                self.enqueue_after_tokens(state, sub_request);
            }
        }
        let mut lookup_count = 0;
        while lookup_count < LOOKUPS_PER_TURN
            && let Some(sub_request) = self.redeliveries.unexamined.pop_front()
        {
            lookup_count += sub_request.count_updates();
            self.examine_redelivery(state, outbox, sub_request);
        }
        self.redeliveries.advance_checks(state, outbox);
        while let Some((sub_request, _)) = self.redeliveries.confirmed.pop_sub_request(state.get_time()) {
            self.acknowledge_sub_request(state, outbox, sub_request);
        }
        while let Some((mut sub_request, is_due)) = self.redeliveries.unconfirmed.pop_sub_request(state.get_time()) {
            if is_due {
                // Its wait is no sign of overload.
                sub_request.is_backdated = true;
                self.enqueue_after_tokens(state, sub_request);
            } else {
                self.open.fail_sub_request(state, outbox, &sub_request, &QUEUE_TIMED_OUT);
            }
        }
    }

    fn examine_redelivery(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, sub_request: SubRequest) {
        let max_new_count = sub_request.count_updates() as usize / NEW_EVENT_DIVISOR;
        let new_offsets = (self.redeliveries.can_confirm(state, &sub_request))
            .then(|| state.get_store().list_new_events(&sub_request.updates, state.get_region()));
        match new_offsets.flatten().filter(|offsets| offsets.len() <= max_new_count) {
            None => self.redeliveries.unconfirmed.insert_sub_requests([sub_request]),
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
