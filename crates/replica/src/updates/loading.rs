//! Holds the sub-requests that wait for cold keys, and limits the share of validation that their retries take.
//!
//! A retry goes ahead of younger sub-requests in the queue. Retrying all of them after each load would therefore starve
//! every other update.

use std::collections::VecDeque;

use latchdb_replication::Micros;

use super::open_requests::SubRequest;
use super::{DEFERRAL_RETRY_INTERVAL, MAX_BATCH_UPDATE_COUNT, compute_retry_version};
use crate::state::ReplicatedState;

/// A retry takes no further sub-request once it has this many updates.
const MAX_RETRIED_UPDATE_COUNT: u32 = MAX_BATCH_UPDATE_COUNT / 4;

#[derive(Default)]
pub(super) struct LoadingSubRequests {
    /// In the order of their last validation, each with the `compute_retry_version` of that time.
    sub_requests: VecDeque<(SubRequest, u64)>,
    retried_at: Micros,
}

impl LoadingSubRequests {
    pub fn insert_sub_request(&mut self, state: &ReplicatedState, sub_request: SubRequest) {
        self.sub_requests.push_back((sub_request, compute_retry_version(state)));
    }

    /// Returns `None` until everything that was queued at the last retry has left the queue, which starts with `first_queued`.
    pub fn get_retry_time(&self, state: &ReplicatedState, first_queued: Option<&SubRequest>) -> Option<Micros> {
        let (_, version) = self.sub_requests.front()?;
        let is_queue_served = first_queued.is_none_or(|first| first.received_at > self.retried_at);
        (is_queue_served && *version != compute_retry_version(state))
            .then_some(self.retried_at + DEFERRAL_RETRY_INTERVAL)
    }

    /// If a retry is due, removes the sub-requests whose last validation is the oldest.
    pub fn take_retryable_sub_requests(
        &mut self,
        state: &ReplicatedState,
        first_queued: Option<&SubRequest>,
    ) -> Vec<SubRequest> {
        let (mut sub_requests, mut update_count) = (Vec::new(), 0);
        if self.get_retry_time(state, first_queued).is_none_or(|time| time > state.get_time()) {
            return sub_requests;
        }
        self.retried_at = state.get_time();
        let current_version = compute_retry_version(state);
        while update_count < MAX_RETRIED_UPDATE_COUNT
            && let Some((sub_request, _)) = self.sub_requests.pop_front_if(|(_, version)| *version != current_version)
        {
            update_count += sub_request.updates.get_count();
            sub_requests.push(sub_request);
        }
        sub_requests
    }

    pub fn take_expired_sub_requests(
        &mut self,
        now: Micros,
        timeout: Micros,
    ) -> impl Iterator<Item = SubRequest> + use<> {
        let expired: VecDeque<_>;
        (expired, self.sub_requests) =
            self.sub_requests.drain(..).partition(|entry| entry.0.is_wait_over(now, timeout));
        expired.into_iter().map(|(sub_request, _)| sub_request)
    }
}
