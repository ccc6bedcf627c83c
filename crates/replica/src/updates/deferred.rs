//! Holds the sub-requests that cannot be validated yet, until what they wait for has changed.
//!
//! An outage can keep every update to a key or a scope waiting until its timeout. Validating them again after each
//! applied batch would then take the whole engine.

use std::collections::VecDeque;

use latchdb_command::Timestamp;
use latchdb_replication::Micros;
use latchdb_stream::Scope;

use crate::state::ReplicatedState;
use crate::updates::open_requests::SubRequest;

/// By scope, whether this replica's stream is admitted, and whether it is counted.
type Admission = [(bool, bool); 2];

fn get_admission(state: &ReplicatedState) -> Admission {
    Scope::BOTH.map(|scope| (state.get_replicator().is_admitted(scope), state.get_replicator().is_counted(scope)))
}

struct PolledSubRequest {
    sub_request: SubRequest,
    /// The incomplete admission under which it would be deferred again, if that is known.
    blocking_admission: Option<Admission>,
}

#[derive(Default)]
pub(super) struct DeferredSubRequests {
    /// The sub-requests that wait for admission, for their sender's frontier, or for the decision or the backfill of a race.
    polled: Vec<PolledSubRequest>,
    /// By scope, the updates to closed keys with their latest close timestamp, in the order of their deadlines.
    late: [VecDeque<(SubRequest, Timestamp)>; 2],
    /// By scope, a lower bound on the close timestamps in `late`.
    min_close_timestamps: [Timestamp; 2],
}

impl DeferredSubRequests {
    pub fn is_empty(&self) -> bool {
        self.polled.is_empty() && self.late.iter().all(VecDeque::is_empty)
    }

    pub fn insert_unadmitted_sub_request(&mut self, state: &ReplicatedState, sub_request: SubRequest) {
        let is_behind_sender = sub_request.after.as_ref().is_some_and(|after| !state.get_table().dominates(after));
        let is_incomplete = |admission: &Admission| admission.iter().any(|&(is_admitted, _)| !is_admitted);
        let may_await_other_change =
            is_behind_sender || state.get_store().has_race_backfills() || state.is_deciding_spanning_proposal();
        let blocking_admission =
            Some(get_admission(state)).filter(|admission| is_incomplete(admission) && !may_await_other_change);
        self.polled.push(PolledSubRequest { sub_request, blocking_admission });
    }

    pub fn insert_late_sub_request(&mut self, sub_request: SubRequest, scope: Scope, close_timestamp: Timestamp) {
        let (sub_requests, minimum) =
            (&mut self.late[scope.get_index()], &mut self.min_close_timestamps[scope.get_index()]);
        *minimum = close_timestamp.min(*minimum);
        sub_requests.insert(
            sub_requests.partition_point(|(other, _)| other.deadlines.update <= sub_request.deadlines.update),
            (sub_request, close_timestamp),
        );
    }

    /// Removes the sub-requests whose validation may now have another result.
    pub fn take_retryable_sub_requests(&mut self, state: &ReplicatedState) -> Vec<SubRequest> {
        let replicator = state.get_replicator();
        let is_appending = replicator.get_own_stream().is_some() && replicator.find_refusal().is_none();
        let admission = Some(get_admission(state));
        let polled = self.polled.extract_if(.., |polled| !is_appending || polled.blocking_admission != admission);
        let mut sub_requests = Vec::from_iter(polled.map(|polled| polled.sub_request));
        for ((scope, late), minimum) in Scope::BOTH.into_iter().zip(&mut self.late).zip(&mut self.min_close_timestamps)
        {
            let watermark = match is_appending {
                true => state.get_table().get_finality_watermark(scope, state.get_region()),
                false => Timestamp::MAX,
            };
            if watermark >= *minimum {
                let (decided, remaining) = late.drain(..).partition::<VecDeque<_>, _>(|entry| entry.1 <= watermark);
                sub_requests.extend(decided.into_iter().map(|(sub_request, _)| sub_request));
                *late = remaining;
                *minimum = late.iter().map(|entry| entry.1).min().unwrap_or(Timestamp::MAX);
            }
        }
        sub_requests
    }

    pub fn take_expired_polled_sub_requests(
        &mut self,
        now: Micros,
        timeout: Micros,
    ) -> impl Iterator<Item = SubRequest> {
        self.polled
            .extract_if(.., move |polled| polled.sub_request.is_wait_over(now, timeout))
            .map(|polled| polled.sub_request)
    }

    pub fn pop_expired_late_sub_request(&mut self, now: Micros) -> Option<SubRequest> {
        let is_expired = |(sub_request, _): &mut (SubRequest, Timestamp)| sub_request.is_expired(now);
        self.late.iter_mut().find_map(|late| late.pop_front_if(is_expired)).map(|(sub_request, _)| sub_request)
    }
}
