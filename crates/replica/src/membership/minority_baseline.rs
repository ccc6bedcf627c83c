//! Keeps the write limit of a minority across restarts.
//!
//! The *baseline* is the size of the region's applied batches when a majority was last reachable. Each replica of a minority
//! stores it. That size only grows, so a process that starts in a minority takes the greatest baseline that it can find.

use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_disk::DataDirectory;
use latchdb_replication::MemberPoll;
use latchdb_store::ColdJob;

use super::peer_reports::REQUEST_INTERVAL;
use crate::outbox::Outbox;
use crate::persistence::stored_value::StoredValue;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// The dot keeps it out of the manifest, since its loss is no damage.
const BASELINE_FILE: &str = "minority.baseline";

pub(crate) struct MinorityBaseline {
    file: StoredValue<Option<u64>>,
    /// `None` outside a minority, and until one is known. It can still grow during `poll`.
    baseline_bytes: Option<u64>,
    /// The baseline of the previous process. If that had none, it reached a majority when it wrote its checkpoint.
    initial_bytes: u64,
    /// The baselines of the peers, until this process has its own or reaches a majority.
    poll: Option<MemberPoll<Option<u64>>>,
}

fn get_applied_bytes(state: &ReplicatedState) -> u64 {
    state.get_table().get_region_bytes()[usize::from(state.get_region().0)]
}

impl MinorityBaseline {
    /// Reads `BASELINE_FILE` with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>, state: &ReplicatedState) -> std::io::Result<MinorityBaseline> {
        let (file, baseline_bytes) = StoredValue::<Option<u64>>::load(directory, BASELINE_FILE)?;
        let initial_bytes = baseline_bytes.unwrap_or(get_applied_bytes(state));
        Ok(MinorityBaseline { file, baseline_bytes, initial_bytes, poll: Some(MemberPoll::default()) })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn send_report(&self, state: &ReplicatedState, outbox: &mut Outbox, requester: ReplicaId) {
        outbox.send_message(state, requester, PeerMessage::ReportMinorityBaseline(self.baseline_bytes));
    }

    pub fn handle_report(&mut self, source: ReplicaId, baseline_bytes: Option<u64>) {
        self.poll.iter_mut().for_each(|poll| _ = poll.insert_reply(source, baseline_bytes));
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if self.poll.is_some() {
            self.inherit_baseline(state, outbox);
        }
        if self.poll.is_none() && state.get_replicator().is_serving() {
            self.baseline_bytes = state.get_replicator().get_minority_baseline();
        }
        self.file.store_value(state.get_time(), self.baseline_bytes);
    }

    fn inherit_baseline(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.poll.take_if(|_| state.get_replicator().has_reached_majority());
        let Some(poll) = self.poll.as_mut().filter(|_| state.get_replicator().has_probed_peers()) else { return };
        // The replicator raises `baseline_bytes` by the majority's batches. While that is `None`, its value is provisional.
        let own_bytes = self.baseline_bytes.and(state.get_replicator().get_inherited_minority_baseline());
        let known_bytes = poll.get_replies().values().copied().chain([self.baseline_bytes, own_bytes]).max().flatten();
        self.baseline_bytes = known_bytes.map(|bytes| bytes.max(self.initial_bytes));
        // Without any baseline, no reachable member has accepted an update in a minority.
        state.set_minority_baseline(self.baseline_bytes.unwrap_or(get_applied_bytes(state)));
        // A known baseline may be from an earlier cut. A peer that had none reports a later one once it has compared the two.
        let has_answered =
            |peer| poll.get_replies().get(&peer).is_some_and(|bytes| bytes.is_some() || known_bytes.is_none());
        let mut missing = state.list_reachable_members(state.get_region());
        missing.retain(|&peer| peer != state.get_id() && !has_answered(peer));
        if missing.is_empty() {
            self.poll.take_if(|_| state.get_replicator().is_serving());
        } else if poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            outbox.multicast_message(state, missing, &PeerMessage::QueryMinorityBaseline);
        }
    }
}
