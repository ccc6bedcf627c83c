//! Finds every update that was acknowledged before a backup began.
//!
//! An acknowledged batch is in the logs of its origin and of one mirror. A holder that has restarted may have an old
//! disk, which nothing on that disk shows, so its log counts only together with that of the other one.
//! The source waits until it has applied what the members report. A stream that cannot be closed may end in batches that
//! nobody can apply, since no holder knows that they are committed. The source reads those from the holders' logs.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, ReplicaId, StreamId};
use latchdb_replication::Micros;
use latchdb_stream::{Batch, BatchOutcome, Descriptor, Holder};

use crate::membership::peer_reports::REQUEST_INTERVAL;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::{LogMessage, LogReport, PeerMessage};

/// Follows the name of the source in an omission. Backups store this text.
pub(super) const NO_DATA_REASON: &str = "has no data: the cluster has not been bootstrapped, or has lost its disks";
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum HolderState {
    /// The process that the descriptor names has reported.
    Running,
    /// A later process has reported, with the same log or with an older copy of it.
    Restarted,
    /// It has another log, or is no longer a member.
    LostLog,
    Unreachable,
}

#[derive(Default)]
pub(super) struct LogCollector {
    id: u64,
    reports: BTreeMap<ReplicaId, LogReport>,
    /// The joins of the reports.
    applied: Frontier,
    logged: Frontier,
    /// The members that may share an unknown stream with an earlier process of a reporter.
    unsurveyed_members: BTreeSet<ReplicaId>,
    batches: BTreeMap<(StreamId, u64), Batch>,
    next_request_at: Micros,
}

impl LogCollector {
    pub fn new(id: u64) -> LogCollector {
        LogCollector { id, ..LogCollector::default() }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn handle_report(
        &mut self,
        state: &mut ReplicatedState,
        source: ReplicaId,
        report: LogReport,
        unsurveyed_members: Vec<ReplicaId>,
    ) {
        let membership = state.get_membership();
        if self.reports.contains_key(&source)
            || !(membership.is_valid_frontier(&report.applied) && membership.is_valid_frontier(&report.logged))
            || !report.descriptors.iter().all(|descriptor| membership.is_valid_descriptor(descriptor))
        {
            return;
        }
        self.applied.join(&report.applied);
        self.logged.join(&report.logged);
        self.unsurveyed_members.extend(unsurveyed_members);
        if source != state.get_id() {
            state.handle_frontier(source, &report.applied);
        }
        self.reports.insert(source, report);
    }

    pub fn handle_batches(&mut self, batches: &[Batch]) {
        let reported = batches.iter().filter(|batch| batch.sequence <= self.logged.get_sequence(batch.stream));
        for batch in reported.filter(|batch| batch.is_intact()) {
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
    /// With `is_spanning_only`, only the updates of spanning keyspaces count, which are all in streams of the spanning region.
    pub fn find_omission(&self, state: &ReplicatedState, is_spanning_only: bool) -> Option<String> {
        let (name, membership, mut reasons) =
            (state.get_member_name(state.get_id()), state.get_membership(), Vec::new());
        let is_needed = |replica: ReplicaId| !is_spanning_only || membership.is_spanning(replica);
        let needed_members = self.list_needed_members(state).into_iter().filter(|&member| is_needed(member));
        let needed_names = Vec::from_iter(needed_members.map(|member| state.get_member_name(member)));
        let mut applied = self.applied.clone();
        applied.retain(|stream, _| is_needed(stream.get_origin()));
        let has_gap = || self.list_undecided_batches(state).1.iter().any(|(stream, _)| is_needed(stream.get_origin()));
        if state.list_unaccepted_losses().any(|loss| is_needed(loss.stream.get_origin())) {
            reasons
                .push("at least two replicas have lost their logs, and `replica accept-loss` has not run".to_owned());
        } else if !needed_names.is_empty() {
            reasons.push(format!("the logs of {} are unreachable or lost", needed_names.join(", ")));
        } else if !state.get_table().dominates(&applied) || has_gap() {
            reasons.push(format!("{name} is behind its peers"));
        }
        let mut genesis_streams =
            membership.list_regions().map(|region| membership.get_genesis_descriptor(region).stream);
        if genesis_streams.all(|stream| state.get_table().get_sequence(stream) == 0) {
            reasons.push(format!("{name} {NO_DATA_REASON}"));
        }
        if let Some(destination) = state.get_store().find_incomplete_destination() {
            reasons.push(format!("{name} has not applied the whole move to keyspace {:?}", destination.name));
        }
        // A restore activates every group with the snapshot, so that must hold the acknowledgements.
        if state.get_catalog().has_deferred_activations() {
            reasons.push(format!(
                "{name} has not applied a `schema seal` or `--no-backfill`, and after the latter a restore may deliver \
                 old events"
            ));
        }
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }

    /// Returns the members whose unavailable logs may have an acknowledged batch that no report covers.
    fn list_needed_members(&self, state: &ReplicatedState) -> BTreeSet<ReplicaId> {
        let (membership, table) = (state.get_membership(), state.get_table());
        let mut needed_members = BTreeSet::new();
        // Two failure groups can commit on a stream that nobody else knows.
        let missing_members = self.list_missing_members(state);
        needed_members.extend(missing_members.iter().filter(|member| self.unsurveyed_members.contains(member)));
        for region in membership.list_regions() {
            let missing = missing_members.iter().copied().filter(|&member| membership.get_region(member) == region);
            if BTreeSet::from_iter(missing.clone().map(|member| membership.get_failure_group(member))).len() > 1 {
                needed_members.extend(missing);
            }
        }
        let reported = self.reports.values().flat_map(|report| &report.descriptors);
        for descriptor in table.list_active_streams().map(|stream| &stream.descriptor).chain(reported) {
            if !descriptor.is_genesis() && !table.is_closed(descriptor.stream) {
                needed_members.extend(self.list_needed_holders(state, descriptor));
            }
        }
        needed_members
    }

    fn classify_holder(&self, state: &ReplicatedState, descriptor: &Descriptor, holder: Holder) -> HolderState {
        match self.reports.get(&holder.replica).map(|report| Holder { incarnation: report.incarnation, ..holder }) {
            Some(process) if process == holder => HolderState::Running,
            Some(process) if !descriptor.has_lost_log(process) => HolderState::Restarted,
            _ if !state.get_membership().is_member(holder.replica) => HolderState::LostLog,
            Some(_) => HolderState::LostLog,
            None => HolderState::Unreachable,
        }
    }

    /// Returns those of `list_needed_members` that the stream of `descriptor` needs.
    fn list_needed_holders(&self, state: &ReplicatedState, descriptor: &Descriptor) -> Vec<ReplicaId> {
        use HolderState::{Restarted, Running, Unreachable};
        // An origin sends no batch to incarnation 0.
        let mirrors = descriptor.holders[1..].iter().filter(|mirror| mirror.incarnation != 0);
        let pairs = mirrors.map(|&mirror| {
            [descriptor.holders[0], mirror]
                .map(|holder| (holder.replica, self.classify_holder(state, descriptor, holder)))
        });
        let is_covered = |pair: &[(ReplicaId, HolderState); 2]| {
            let has_state = |expected| pair.iter().any(|&(_, actual)| actual == expected);
            has_state(Running) || (has_state(Restarted) && !has_state(Unreachable))
        };
        let holders = pairs.filter(|pair| !is_covered(pair)).flatten();
        holders.filter(|(_, state)| *state != Restarted).map(|(replica, _)| replica).collect()
    }
}
