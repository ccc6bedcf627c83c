//! Finds every update that was acknowledged before a backup began.
//!
//! An acknowledged batch is in the logs of two of its stream's three holders, so any two holders have it between them.
//! The source waits until it has applied what the members report. A stream that cannot be closed may end in batches that
//! nobody can apply, since no holder knows that they are committed. The source reads those from the holders' logs.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, ReplicaId, StreamId};
use latchdb_replication::Micros;
use latchdb_stream::{Batch, BatchOutcome, Descriptor, Holder, LogId};

use crate::outbox::Outbox;
use crate::peer_reports::REQUEST_INTERVAL;
use crate::state::ReplicatedState;
use crate::wire::{LogMessage, LogReport, PeerMessage};

/// A `Batches` message exceeds this by at most one batch.
const PAGE_BYTES: usize = 1 << 20;

impl LogReport {
    pub fn new(state: &ReplicatedState) -> LogReport {
        let held = state.get_replicator().get_held_streams();
        LogReport {
            incarnation: state.get_replicator().get_incarnation(),
            applied: state.get_visible_frontier(),
            logged: held.list_streams().map(|stream| (stream, held.get_length(stream))).collect(),
            descriptors: held.list_descriptors().collect(),
        }
    }
}

/// Returns the answer to `RequestBatches`.
pub(super) fn read_logged_batches(state: &ReplicatedState, stream: StreamId, first_sequence: u64) -> Vec<Batch> {
    let mut byte_count = 0;
    let is_within_page = |batch: &&Batch| {
        byte_count += batch.get_size();
        byte_count - batch.get_size() < PAGE_BYTES
    };
    let batches = state.get_replicator().get_held_streams().list_batches(stream, first_sequence..=u64::MAX);
    batches.take_while(is_within_page).cloned().collect()
}

pub(super) struct LogCollector {
    id: u64,
    reports: BTreeMap<ReplicaId, LogReport>,
    /// The joins of the reports.
    applied: Frontier,
    logged: Frontier,
    batches: BTreeMap<(StreamId, u64), Batch>,
    next_request_at: Micros,
}

impl LogCollector {
    pub fn new(state: &mut ReplicatedState, id: u64) -> LogCollector {
        let (reports, applied, logged, batches) = Default::default();
        let mut collector = LogCollector { id, reports, applied, logged, batches, next_request_at: 0 };
        collector.handle_report(state, state.get_id(), LogReport::new(state));
        collector
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn handle_report(&mut self, state: &mut ReplicatedState, source: ReplicaId, report: LogReport) {
        let membership = state.get_membership();
        if self.reports.contains_key(&source)
            || !(membership.is_valid_frontier(&report.applied) && membership.is_valid_frontier(&report.logged))
            || !report.descriptors.iter().all(|descriptor| membership.is_valid_descriptor(descriptor))
        {
            return;
        }
        self.applied.join(&report.applied);
        self.logged.join(&report.logged);
        if source != state.get_id() {
            state.handle_frontier(source, &report.applied);
        }
        self.reports.insert(source, report);
    }

    pub fn handle_batches(&mut self, batches: &[Batch]) {
        for batch in batches.iter().filter(|batch| batch.sequence <= self.logged.get_sequence(batch.stream)) {
            if self.batches.insert((batch.stream, batch.sequence), batch.clone()).is_none() {
                self.next_request_at = 0;
            }
        }
    }

    pub fn list_missing_members(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        state.get_membership().list_members().filter(|member| !self.reports.contains_key(member)).collect()
    }

    /// Returns the batches from the holders' logs that are neither applied nor discarded, each stream's in order, and
    /// the position of each stream's first such batch that has not arrived.
    pub fn list_undecided_batches(&self, state: &ReplicatedState) -> (Vec<&Batch>, Vec<(StreamId, u64)>) {
        let (table, mut batches, mut gaps) = (state.get_table(), Vec::new(), Vec::new());
        for &(stream, length) in self.logged.get_positions() {
            let is_undecided = |&sequence: &u64| table.get_batch_outcome(stream, sequence) == BatchOutcome::Undecided;
            for sequence in (table.get_sequence(stream) + 1..=length).take_while(is_undecided) {
                let Some(batch) = self.batches.get(&(stream, sequence)) else {
                    gaps.push((stream, sequence));
                    break;
                };
                batches.push(batch);
            }
        }
        (batches, gaps)
    }

    /// Without `is_reading_logs`, undecided batches are left to the replication protocol.
    pub fn send_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox, is_reading_logs: bool) {
        if state.get_time() < self.next_request_at {
            return;
        }
        self.next_request_at = state.get_time() + REQUEST_INTERVAL;
        let request = PeerMessage::BackupLog(LogMessage::RequestReport { collector_id: self.id });
        outbox.multicast_message(state, self.list_missing_members(state), &request);
        for (stream, first_sequence) in self.list_undecided_batches(state).1.into_iter().filter(|_| is_reading_logs) {
            self.handle_batches(&read_logged_batches(state, stream, first_sequence));
            let holders =
                self.reports.iter().filter(|(_, report)| report.logged.get_sequence(stream) >= first_sequence);
            let peers = holders.map(|(&holder, _)| holder).filter(|&holder| holder != state.get_id());
            let request = PeerMessage::BackupLog(LogMessage::RequestBatches { stream, first_sequence });
            outbox.multicast_message(state, peers.collect(), &request);
        }
    }

    /// Returns why `state` and the undecided batches may lack an acknowledged update, if they may.
    pub fn find_omission(&self, state: &ReplicatedState) -> Option<String> {
        if state.list_unaccepted_losses().next().is_some() {
            return Some("two replicas have lost their logs, and `replica accept-loss` has not run".to_owned());
        }
        let (membership, table) = (state.get_membership(), state.get_table());
        let mut needed_members = BTreeSet::new();
        // Two failure groups can commit on a stream that nobody else knows.
        let missing_members = self.list_missing_members(state);
        for region in membership.list_regions() {
            let missing = missing_members.iter().copied().filter(|&member| membership.get_region(member) == region);
            if BTreeSet::from_iter(missing.clone().map(|member| membership.get_failure_group(member))).len() > 1 {
                needed_members.extend(missing);
            }
        }
        let reported = self.reports.values().flat_map(|report| &report.descriptors);
        for descriptor in table.list_active_streams().map(|stream| &stream.descriptor).chain(reported) {
            if !descriptor.is_genesis() && !table.is_closed(descriptor.stream) {
                let needed_holders = self.list_needed_holders(descriptor).into_iter();
                // The operator has given up the disk of a removed holder.
                needed_members.extend(needed_holders.filter(|&holder| membership.is_member(holder)));
            }
        }
        if !needed_members.is_empty() {
            let names = Vec::from_iter(needed_members.into_iter().map(|member| state.get_member_name(member)));
            return Some(format!("the logs of {} are unreachable or lost", names.join(", ")));
        }
        let is_behind = !table.dominates(&self.applied) || !self.list_undecided_batches(state).1.is_empty();
        is_behind.then(|| format!("{} is behind its peers", state.get_member_name(state.get_id())))
    }

    /// Returns the holders whose logs are unavailable, unless the others have every acknowledged batch of the stream.
    fn list_needed_holders(&self, descriptor: &Descriptor) -> Vec<ReplicaId> {
        let is_running = |holder: &Holder| {
            self.reports.get(&holder.replica).is_some_and(|own| own.incarnation == holder.incarnation)
        };
        // An origin sends no batch to incarnation 0.
        let has_log = |holder: &Holder| {
            holder.incarnation == 0
                || is_running(holder)
                || self.reports.get(&holder.replica).is_some_and(|own| {
                    LogId::from_incarnation(own.incarnation) == LogId::from_incarnation(holder.incarnation)
                })
        };
        let unavailable = Vec::from_iter(descriptor.holders.iter().filter(|holder| !has_log(holder)));
        // The origin applies a batch before it acknowledges it.
        if is_running(&descriptor.holders[0]) || unavailable.len() <= 1 {
            return Vec::new();
        }
        unavailable.into_iter().map(|holder| holder.replica).collect()
    }
}
