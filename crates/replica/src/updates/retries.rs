//! Returns a waiting sub-request to the queue once its validation may have another result.
//!
//! An outage can keep every update to a key or a scope waiting until its timeout. Validating them again after each
//! applied batch would then take the whole engine. A retry also goes ahead of younger sub-requests, so retrying all that
//! wait for cold keys after each load would starve every other update.

use latchdb_command::Timestamp;
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_stream::Scope;

use super::open_requests::SubRequest;
use super::waits::{Wait, WaitKind, WaitReason};
use super::{MAX_BATCH_UPDATE_COUNT, UpdatePipeline};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

const RETRY_INTERVAL: Micros = 5 * MILLISECOND;
/// A retry after a load takes no further sub-request once it has this many updates.
const MAX_RETRIED_UPDATE_COUNT: u32 = MAX_BATCH_UPDATE_COUNT / 4;
/// The kinds that are checked together, whenever `compute_retry_version` has changed.
const POLLED_KINDS: [WaitKind; 4] =
    [WaitKind::Admission, WaitKind::GlobalFinality, WaitKind::RegionalFinality, WaitKind::Owner];

/// By scope, whether this replica's stream is admitted, and whether it is counted.
pub(super) type Admission = [(bool, bool); 2];

fn get_admission(state: &ReplicatedState) -> Admission {
    Scope::BOTH.map(|scope| (state.get_replicator().is_admitted(scope), state.get_replicator().is_counted(scope)))
}

/// Returns the value of `WaitReason::Admission` for `sub_request`.
pub(super) fn find_blocking_admission(state: &ReplicatedState, sub_request: &SubRequest) -> Option<Admission> {
    let is_behind_sender = sub_request.after.as_ref().is_some_and(|after| !state.get_table().dominates(after));
    let is_incomplete = |admission: &Admission| admission.iter().any(|&(is_admitted, _)| !is_admitted);
    let may_await_other_change =
        is_behind_sender || state.get_store().has_race_backfills() || state.is_deciding_spanning_proposal();
    Some(get_admission(state)).filter(|admission| is_incomplete(admission) && !may_await_other_change)
}

/// Returns a number that changes with everything that a deferred update can be waiting for.
pub(super) fn compute_retry_version(state: &ReplicatedState) -> u64 {
    // The end of a backfill that finds no key changes no version.
    let polling_time = if state.get_store().has_race_backfills() { state.get_time() } else { 0 };
    // An increment is relayed once its owner counts as unreachable, which applies no entry.
    let members = state.get_membership().get_region_members(state.get_region()).iter();
    let unreachable_count =
        members.filter(|&&member| state.get_replicator().is_reachable(member) == Some(false)).count();
    state.get_replicator().get_site_copy_version()
        + state.get_table().get_version()
        + state.get_store().get_load_count()
        + polling_time
        + unreachable_count as u64
}

fn is_audit_confirmed(state: &ReplicatedState, wait: &Wait) -> bool {
    matches!(&wait.reason, WaitReason::Audit(number) if *number <= state.get_replicator().get_confirmed_audit_number())
}

fn is_load_retryable(wait: &Wait, current_version: u64) -> bool {
    matches!(wait.reason, WaitReason::Load(version) if version != current_version)
}

#[derive(Default)]
pub(super) struct RetrySchedule {
    /// The time of the next check of `POLLED_KINDS`, and the `compute_retry_version` of the last.
    next_poll_at: Micros,
    polled_version: u64,
    loads_retried_at: Micros,
    /// By scope, a lower bound on the close timestamps that sub-requests wait for.
    min_close_timestamps: [Timestamp; 2],
}

impl UpdatePipeline {
    pub(super) fn await_finality(&mut self, sub_request: SubRequest, scope: Scope, close_timestamp: Timestamp) {
        let minimum = &mut self.retries.min_close_timestamps[scope.get_index()];
        *minimum = close_timestamp.min(*minimum);
        self.waits.insert_wait(sub_request, WaitReason::Finality(scope, close_timestamp));
    }

    /// Returns when `retry_sub_requests` next has work.
    pub(super) fn get_retry_time(&self, state: &ReplicatedState) -> Option<Micros> {
        if self.waits.get_waits(WaitKind::Audit).front().is_some_and(|wait| is_audit_confirmed(state, wait)) {
            return Some(0);
        }
        self.get_load_retry_time(state).into_iter().chain(self.get_poll_time(state)).min()
    }

    /// Returns `None` until everything that was queued at the last retry has left the queue.
    fn get_load_retry_time(&self, state: &ReplicatedState) -> Option<Micros> {
        let (first, retried_at) = (self.waits.get_waits(WaitKind::Load).front()?, self.retries.loads_retried_at);
        let is_queue_served = self.queue.front().is_none_or(|queued| queued.received_at > retried_at);
        (is_queue_served && is_load_retryable(first, compute_retry_version(state)))
            .then_some(retried_at + RETRY_INTERVAL)
    }

    fn get_poll_time(&self, state: &ReplicatedState) -> Option<Micros> {
        let is_waiting = POLLED_KINDS.iter().any(|&kind| !self.waits.get_waits(kind).is_empty());
        (is_waiting && self.retries.polled_version != compute_retry_version(state)).then_some(self.retries.next_poll_at)
    }

    pub(super) fn retry_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        while let Some(mut wait) = self.waits.pop_wait(WaitKind::Audit, |wait| is_audit_confirmed(state, wait)) {
            wait.sub_request.has_confirmed_copies = true;
            self.enqueue_sub_request(wait.sub_request);
        }
        if self.get_load_retry_time(state).is_some_and(|time| time <= state.get_time()) {
            self.retry_loads(state);
        }
        if self.get_poll_time(state).is_some_and(|time| time <= state.get_time()) {
            self.retries.next_poll_at = state.get_time() + RETRY_INTERVAL;
            self.retries.polled_version = compute_retry_version(state);
            self.retry_deferred_sub_requests(state);
            self.expire_waits(state, outbox, &[WaitKind::Owner]);
            self.retry_waits(WaitKind::Owner, |_| true);
        }
    }

    fn retry_waits(&mut self, kind: WaitKind, is_retryable: impl Fn(&WaitReason) -> bool) {
        for wait in self.waits.take_waits(kind, |wait| is_retryable(&wait.reason)) {
            self.enqueue_sub_request(wait.sub_request);
        }
    }

    /// Retries the sub-requests whose last validation is the oldest.
    fn retry_loads(&mut self, state: &ReplicatedState) {
        self.retries.loads_retried_at = state.get_time();
        let (version, mut update_count) = (compute_retry_version(state), 0);
        while update_count < MAX_RETRIED_UPDATE_COUNT
            && let Some(wait) = self.waits.pop_wait(WaitKind::Load, |wait| is_load_retryable(wait, version))
        {
            update_count += wait.sub_request.updates.get_count();
            self.enqueue_sub_request(wait.sub_request);
        }
    }

    /// A replica that appends no batch retries all of them, so that it forwards or refuses them.
    fn retry_deferred_sub_requests(&mut self, state: &ReplicatedState) {
        let replicator = state.get_replicator();
        let is_appending = replicator.get_own_stream().is_some() && replicator.find_refusal().is_none();
        let admission = get_admission(state);
        self.retry_waits(WaitKind::Admission, |reason| {
            !is_appending || !matches!(reason, WaitReason::Admission(Some(blocking)) if *blocking == admission)
        });
        let get_close_timestamp = |reason: &WaitReason| match reason {
            WaitReason::Finality(_, close_timestamp) => *close_timestamp,
            _ => unreachable!("the list has only waits for finality"),
        };
        for scope in Scope::BOTH {
            let watermark = match is_appending {
                true => state.get_table().get_finality_watermark(scope, state.get_region()),
                false => Timestamp::MAX,
            };
            if watermark >= self.retries.min_close_timestamps[scope.get_index()] {
                let kind = WaitKind::from_scope(scope);
                self.retry_waits(kind, |reason| get_close_timestamp(reason) <= watermark);
                let close_timestamps = self.waits.get_waits(kind).iter().map(|wait| get_close_timestamp(&wait.reason));
                self.retries.min_close_timestamps[scope.get_index()] = close_timestamps.min().unwrap_or(Timestamp::MAX);
            }
        }
    }
}
