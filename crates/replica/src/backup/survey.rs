//! Finds the streams that an earlier process of this replica may have held, and that its disk may not have.
//!
//! Two members of different failure groups can commit on a stream that no other replica knows. If one of them restarts
//! with an old or an empty disk, only the log of the other one shows that stream. So each process asks each such member
//! once for its streams, and a backup needs the members that have not answered.

use std::collections::BTreeSet;

use latchdb_command::ReplicaId;
use latchdb_replication::{MemberPoll, Micros, SECOND};
use latchdb_stream::{Descriptor, Holder};

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::{LogMessage, LogReport, PeerMessage};

/// A member that starts is asked at once, since it sends its own request.
const REQUEST_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(super) struct StreamSurvey {
    /// The number of replica IDs to survey, once this replica has caught up. A member that is added later shares no stream
    /// with an earlier process.
    member_count: Option<usize>,
    poll: MemberPoll,
    /// The members that have sent their own request since the last timer run.
    requesters: BTreeSet<ReplicaId>,
    /// The reported streams of earlier processes, until they are closed here.
    descriptors: Vec<Descriptor>,
}

/// Whether the first stream of this region names this process, so that no earlier one can have held a stream.
fn precedes_first_stream(state: &ReplicatedState) -> bool {
    let process = Holder { replica: state.get_id(), incarnation: state.get_replicator().get_incarnation() };
    let genesis = state.get_membership().get_genesis_descriptor(state.get_region()).stream;
    let first_stream = state.get_table().get_close(genesis).and_then(|close| close.successor);
    first_stream.is_some_and(|descriptor| descriptor.holders.contains(&process))
}

impl StreamSurvey {
    /// Returns the `collector_id` of its requests.
    fn get_id(state: &ReplicatedState) -> u64 {
        state.get_issuer()
    }

    pub fn list_missing_members(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        let membership = state.get_membership();
        let is_missing = |member: &ReplicaId| {
            self.member_count.is_none_or(|count| usize::from(member.0) < count)
                && !membership.is_same_failure_group(*member, state.get_id())
                && !self.poll.has_reply(*member)
        };
        membership.get_region_members(state.get_region()).iter().copied().filter(is_missing).collect()
    }

    /// Returns the report of this replica, which also has the streams that the survey has found.
    pub fn build_report(&self, state: &ReplicatedState) -> LogReport {
        let mut report = LogReport::new(state);
        report.descriptors.extend(&self.descriptors);
        report
    }

    pub fn handle_request(&mut self, source: ReplicaId) {
        if !self.poll.has_reply(source) {
            self.requesters.insert(source);
        }
    }

    pub fn handle_report(&mut self, state: &ReplicatedState, source: ReplicaId, collector_id: u64, report: &LogReport) {
        let is_earlier_process = |holder: Holder| {
            holder.replica == state.get_id() && holder.incarnation != state.get_replicator().get_incarnation()
        };
        if collector_id == Self::get_id(state) && self.poll.insert_reply(source, ()) {
            self.descriptors.extend(report.descriptors.iter().filter(|descriptor| {
                state.get_membership().is_valid_descriptor(descriptor)
                    && descriptor.list_known_holders().any(is_earlier_process)
            }));
        }
    }

    pub fn run_timers(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        if self.member_count.is_none() && state.get_replicator().is_serving() {
            let member_count = state.get_catalog().get_members().len();
            self.member_count = Some(if precedes_first_stream(state) { 0 } else { member_count });
        }
        if self.member_count.is_none() {
            return;
        }
        let requesters = std::mem::take(&mut self.requesters);
        let is_due = self.poll.poll_request(state.get_time(), REQUEST_INTERVAL);
        if is_due || !requesters.is_empty() {
            self.descriptors.retain(|descriptor| !state.get_table().is_closed(descriptor.stream));
            let mut members = self.list_missing_members(state);
            let replicator = state.get_replicator();
            members.retain(|member| is_due && replicator.should_repeat_request(*member) || requesters.contains(member));
            if !members.is_empty() {
                let request = LogMessage::RequestReport { collector_id: Self::get_id(state) };
                outbox.multicast_message(state, members, &PeerMessage::BackupLog(request));
            }
        }
    }
}
