//! Tracks which members of this region may have the last copy of an update.
//!
//! Two members of different failure groups can commit to a stream that no other replica knows. If one of them then loses
//! its log or is removed, no audit elsewhere can find those batches. Only the other one, the *survivor*, can.
//!
//! If the survivor loses its log or is removed too, such a stream is gone without a trace. A *loss record* that names
//! both lost logs is then closed in its place, with a loss unless one of the two replicas has copied the other's log in
//! between. Two removed replicas that still accept updates get a loss record too.
//!
//! What a replica knows of its peers' logs is stored, so it also notices a loss that happened while it was down.

mod file_version;
mod log_registration;
mod outages;
mod peer_processes;
mod removal_evidence;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::{ReplicaId, StreamId};
use latchdb_disk::DataDirectory;
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_store::ColdJob;
use latchdb_stream::{CopiedLog, Descriptor, Holder, LogId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[cfg(test)]
pub(crate) use self::file_version::PeerLogsVersion;
use self::file_version::VersionTracker;
use self::log_registration::{LogRegistration, can_register_at_group, is_alone_in_group};
pub(crate) use self::outages::Outages;
use self::peer_processes::PeerProcesses;
pub(crate) use self::peer_processes::build_copy_report;
use crate::membership::confirmed_removals::{ConfirmedRemovals, find_unfilled_removal_key};
use crate::outbox::Outbox;
use crate::persistence::stored_value::StoredValue;
use crate::state::{PairStatus, ReplicatedState};
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::PeerMessage;
use crate::wire::encoding::encode_value;

pub(crate) const PEER_LOGS_FILE: &str = "peer_logs";
const REQUEST_INTERVAL: Micros = 100 * MILLISECOND;
/// Stands for the log of a removed replica that still accepts updates, which no confirmation of a removal covers.
const REMOVED_WRITER_LOG_BITS: u64 = u64::MAX;

/// A replica, and one of the logs that it has had.
pub(crate) type PeerLog = (ReplicaId, LogId);

/// `survivor` has not reported two copies since the log of `lost` was lost or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct UnverifiedLoss {
    pub lost: ReplicaId,
    pub survivor: ReplicaId,
}

/// The contents of `PEER_LOGS_FILE`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeerLogs {
    log_ids: Vec<PeerLog>,
    losses: Vec<UnverifiedLoss>,
    exposed_pairs: Vec<[PeerLog; 2]>,
    lost_pairs: Vec<[PeerLog; 2]>,
    /// The log of this replica, and what it has copied.
    copies: Option<(LogId, Vec<CopiedLog>)>,
    confirmed_removals: Vec<ReplicaId>,
    incarnations: Vec<(ReplicaId, u64)>,
    rolled_back_incarnations: Vec<u64>,
}

pub(crate) struct DiskLossTracker {
    file: StoredValue<PeerLogs>,
    file_version: VersionTracker,
    /// The last known log of each other member of this region.
    log_ids: BTreeMap<ReplicaId, Option<LogId>>,
    /// The result of `find_incarnation` for each of those members at the last `observe_members`.
    observed_incarnations: Vec<(ReplicaId, Option<u64>)>,
    /// The members that may lack a copy or an answer since that result changed. Only these cost time in every timer run.
    changed_peers: Vec<ReplicaId>,
    /// Each loss ends with a report of its survivor from after this time.
    losses: BTreeMap<UnverifiedLoss, Micros>,
    /// The logs of two failure groups that were unreachable at once, and when last. At the start of this process, all
    /// are. A pair ends once the replica of one of these logs reports two copies after that time.
    outages: Outages<PeerLog>,
    /// Those pairs, once one of their logs is lost.
    exposed_pairs: BTreeMap<[PeerLog; 2], Micros>,
    /// The logs that were lost together, as far as this replica knows, and whose loss record is not closed yet.
    lost_pairs: Vec<[PeerLog; 2]>,
    /// The streams with unaccepted losses at the last `close_loss_records`, or `None` until this replica has caught up.
    known_losses: Option<Vec<StreamId>>,
    /// The copies that `PEER_LOGS_FILE` had when it was last up to date.
    synced_copies: Vec<CopiedLog>,
    /// The peers that have a log ID in that file.
    synced_peers: BTreeSet<ReplicaId>,
    pub registration: LogRegistration,
    next_close_request_at: Micros,
    pub confirmed_removals: ConfirmedRemovals,
    pub processes: PeerProcesses,
    /// The peers that have reported a rollback since the last `observe_members`.
    rolled_back_peers: Vec<ReplicaId>,
    /// The peers whose log was lost, rolled back or removed since the last `take_lost_peers`.
    lost_peers: Vec<ReplicaId>,
    /// The replaced logs whose loss this process has added to `losses`.
    replaced_logs: BTreeSet<PeerLog>,
}

/// Returns a stream without batches whose holders had `logs`. Every replica builds the same one. Two removed replicas can lose
/// updates again and again, so they get the first of a sequence that is not accepted, here or in the cluster of a backup.
fn build_loss_record(state: &ReplicatedState, mut logs: [PeerLog; 2]) -> Descriptor {
    logs.sort_by_key(|&(replica, _)| replica);
    let [origin, mirror] = logs.map(|(replica, log_id)| Holder { replica, incarnation: log_id.create_incarnation(0) });
    let stream = (0..)
        .map(|seed| StreamId::new(origin.replica, xxh3_64_with_seed(&encode_value(&logs), seed) | 1))
        .find(|&stream| !are_removed_writers(state, &logs) || state.find_acceptance_timestamp(stream).is_none())
        .expect("the store has finitely many keys");
    Descriptor { stream, generation: 1, holders: [origin, mirror, Holder { incarnation: 0, ..mirror }] }
}

/// Whether `logs` stand for what two removed replicas have committed since their removal.
fn are_removed_writers(state: &ReplicatedState, logs: &[PeerLog; 2]) -> bool {
    logs.iter().all(|&(replica, log_id)| {
        log_id == LogId::from_random_bits(REMOVED_WRITER_LOG_BITS) && !state.get_membership().is_member(replica)
    })
}

/// Whether the late updates of the region of `removed` have a loss record, and still accept their replay.
fn has_unaccepted_writer_record(state: &ReplicatedState, removed: ReplicaId) -> bool {
    let membership = state.get_membership();
    state.list_unaccepted_losses().any(|record| {
        is_removed_writer_record(&record)
            && membership.get_stream_region(record.stream) == membership.get_region(removed)
            && state.find_acceptance_timestamp(record.stream).is_none()
    })
}

/// Whether `descriptor` is a loss record of `DiskLossTracker::record_lost_pair`.
pub(crate) fn is_removed_writer_record(descriptor: &Descriptor) -> bool {
    let log_id = LogId::from_random_bits(REMOVED_WRITER_LOG_BITS);
    descriptor.holders[..2].iter().all(|holder| LogId::from_incarnation(holder.incarnation) == log_id)
}

fn is_current_log(log_ids: &BTreeMap<ReplicaId, Option<LogId>>, &(peer, log_id): &PeerLog) -> bool {
    log_ids.get(&peer) == Some(&Some(log_id))
}

fn get_own_log_id(state: &ReplicatedState) -> LogId {
    LogId::from_incarnation(state.get_replicator().get_incarnation())
}

impl DiskLossTracker {
    /// Reads `PEER_LOGS_FILE` with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>, state: &mut ReplicatedState) -> std::io::Result<DiskLossTracker> {
        let file_version = VersionTracker::load(directory.clone())?;
        let (file, mut contents) = StoredValue::<PeerLogs>::load(directory, PEER_LOGS_FILE)?;
        let registration = LogRegistration::new(state, &contents.log_ids);
        let copies = contents.copies.filter(|&(log_id, _)| log_id == get_own_log_id(state));
        let history = state.get_log_history_mut();
        history.copies = copies.map(|(_, copies)| copies).unwrap_or_default();
        history.rolled_back_incarnations = contents.rolled_back_incarnations;
        // After damage, the catalog may be older than this file.
        let is_known = |replica| state.get_membership().is_known(replica);
        let log_ids = contents.log_ids.iter().filter(|(peer, _)| is_known(*peer));
        let losses = contents.losses.iter().filter(|loss| is_known(loss.lost) && is_known(loss.survivor));
        for pairs in [&mut contents.exposed_pairs, &mut contents.lost_pairs] {
            pairs.retain(|logs| logs.iter().all(|&(peer, _)| is_known(peer)));
        }
        let mut confirmed_removals = ConfirmedRemovals::default();
        confirmed_removals.replicas.extend(contents.confirmed_removals);
        let mut tracker = DiskLossTracker {
            confirmed_removals,
            log_ids: log_ids.map(|&(peer, log_id)| (peer, Some(log_id))).collect(),
            losses: losses.map(|&loss| (loss, state.get_time())).collect(),
            exposed_pairs: contents.exposed_pairs.iter().map(|&logs| (logs, state.get_time())).collect(),
            outages: Outages::default(),
            lost_pairs: contents.lost_pairs,
            known_losses: None,
            observed_incarnations: Vec::new(),
            changed_peers: Vec::new(),
            synced_copies: Vec::new(),
            synced_peers: BTreeSet::new(),
            registration,
            next_close_request_at: 0,
            processes: PeerProcesses::new(contents.incarnations),
            rolled_back_peers: Vec::new(),
            lost_peers: Vec::new(),
            replaced_logs: BTreeSet::new(),
            file_version,
            file,
        };
        tracker.expose_unreachable_pairs(state);
        Ok(tracker)
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job().or_else(|| self.file_version.take_job())
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if self.file_version.adopt_published_version(state) {
            self.discard_known_logs();
        }
        self.observe_members(state);
        self.record_copies(state);
        self.processes.query_restarted_peers(state, outbox, self.changed_peers.iter().copied());
        self.changed_peers.retain(|&replica| {
            state.get_replicator().find_incarnation(replica).is_some_and(|incarnation| {
                !(state.get_replicator().get_log_history().has_own_copy(Holder { replica, incarnation })
                    && self.processes.has_answered(state, replica))
            })
        });
        self.update_pairs(state);
        self.close_loss_records(state, outbox);
        let is_needed = |log: &PeerLog| {
            is_current_log(&self.log_ids, log)
                || self.exposed_pairs.keys().chain(&self.lost_pairs).any(|pair| pair.contains(log))
        };
        self.processes.retain_answers(is_needed, self.lost_pairs.first());
        self.store_files(state);
        self.registration.run_timers(state, outbox);
        let find_process = |log| self.processes.find_last_process(log);
        state.set_pair_status(PairStatus {
            loss_record: self.lost_pairs.first().map(|&logs| build_loss_record(state, logs).stream),
            outages: self.outages.map_peers(find_process),
            exposed_pairs: self.exposed_pairs.keys().map(|logs| logs.map(find_process)).collect(),
            unfilled_version_key: self.file_version.find_unfilled_key(state),
        });
    }

    /// Leaves this replica with what it would know after the loss of its disk.
    fn discard_known_logs(&mut self) {
        self.log_ids.clear();
        self.synced_peers.clear();
        self.observed_incarnations.clear();
        self.outages = Outages::default();
        self.exposed_pairs.clear();
        self.lost_pairs.clear();
        self.processes = PeerProcesses::default();
    }

    fn list_current_logs(&self) -> impl Iterator<Item = PeerLog> {
        self.log_ids.iter().filter_map(|(&peer, &log_id)| Some((peer, log_id?)))
    }

    fn store_files(&mut self, state: &ReplicatedState) {
        // The next process exposes every pair of current logs anyway.
        let has_lost_log = |logs: &[PeerLog; 2]| logs.iter().any(|log| !is_current_log(&self.log_ids, log));
        let history = state.get_replicator().get_log_history();
        let contents = PeerLogs {
            incarnations: self.processes.incarnations.clone(),
            log_ids: self.list_current_logs().collect(),
            losses: self.list_losses(),
            exposed_pairs: self.exposed_pairs.keys().copied().filter(has_lost_log).collect(),
            lost_pairs: self.lost_pairs.clone(),
            copies: (!history.copies.is_empty()).then(|| (get_own_log_id(state), history.copies.clone())),
            confirmed_removals: self.confirmed_removals.replicas.iter().copied().collect(),
            rolled_back_incarnations: history.rolled_back_incarnations.clone(),
        };
        if self.file.is_synced(&contents) {
            self.synced_copies.clone_from(&history.copies);
            if !self.synced_peers.iter().eq(contents.log_ids.iter().map(|(peer, _)| peer)) {
                self.synced_peers = contents.log_ids.iter().map(|&(peer, _)| peer).collect();
            }
            let has_pair = !(self.exposed_pairs.is_empty() && self.lost_pairs.is_empty())
                || self.outages.list_pairs().next().is_some();
            self.file_version.store_version(state, !has_pair && state.get_replicator().is_serving());
        }
        self.file.store_value(state.get_time(), contents);
    }

    /// Answers a `PeerMessage::RegisterLog` once any later log of `peer` would count as a loss, also after a restart.
    pub fn confirm_registration(&self, state: &ReplicatedState, outbox: &mut Outbox, peer: ReplicaId, log_id: LogId) {
        if self.synced_peers.contains(&peer) && is_current_log(&self.log_ids, &(peer, log_id)) {
            outbox.send_message(state, peer, PeerMessage::ConfirmLogRegistration(log_id));
        }
    }

    /// Notes that the removed `peer` accepts updates. It can commit them only with a removed replica of another group.
    pub fn record_removed_writer(&mut self, state: &ReplicatedState, peer: ReplicaId) {
        let membership = state.get_membership();
        let is_mirror = |&other: &ReplicaId| {
            membership.get_region(other) == membership.get_region(peer)
                && !membership.is_same_failure_group(other, peer)
        };
        if let Some(mirror) = membership.list_removed().into_iter().rfind(is_mirror)
            && self.record_lost_pair(peer, mirror)
        {
            let name = state.get_member_name(peer);
            tracing::error!(name, "a removed replica has kept accepting updates, which the cluster does not take");
        }
    }

    /// Notes that no member can have what `removed` has committed with `mirror` since its removal. Returns whether that is new.
    pub fn record_lost_pair(&mut self, removed: ReplicaId, mirror: ReplicaId) -> bool {
        let logs = [removed, mirror].map(|replica| (replica, LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)));
        let is_new = !self.lost_pairs.contains(&logs);
        self.lost_pairs.extend(is_new.then_some(logs));
        is_new
    }

    fn record_copies(&self, state: &mut ReplicatedState) {
        for &replica in self.log_ids.keys() {
            let replicator = state.get_replicator();
            if let Some(process) =
                replicator.find_incarnation(replica).map(|incarnation| Holder { replica, incarnation })
                && !replicator.get_log_history().has_own_copy(process)
                && let Some(copy) = replicator.find_copied_log(replica)
            {
                state.get_log_history_mut().add_copy(copy);
            }
        }
    }

    /// Whether this process has copied the log of the last process of `peer` that it knows.
    pub fn has_copied_last_process(&self, state: &ReplicatedState, peer: ReplicaId) -> bool {
        let history = state.get_replicator().get_log_history();
        let mut logs = self.list_current_logs().filter(|&(replica, _)| replica == peer);
        logs.any(|log| history.has_own_copy(self.processes.find_last_process(log)))
    }

    /// Returns a reachable peer whose log is not recorded as copied in `PEER_LOGS_FILE`. If this replica has lost its log, the
    /// loss of that one too would raise the alarm.
    pub fn find_uncopied_peer(&self, state: &ReplicatedState) -> Option<ReplicaId> {
        let replicator = state.get_replicator();
        let is_recorded = |process| {
            replicator.get_log_history().has_own_copy(process)
                && self.synced_copies.iter().any(|copy| copy.process == process)
        };
        self.log_ids.keys().copied().find(|&replica| {
            replicator
                .find_incarnation(replica)
                .is_some_and(|incarnation| !is_recorded(Holder { replica, incarnation }))
        })
    }

    /// Handles the answer to `PeerMessage::QueryProcess`. A log that was rolled back is renamed in its pairs, so that it
    /// counts as lost.
    pub fn handle_process_report(&mut self, peer: ReplicaId, incarnation: u64, is_rolled_back: bool) {
        self.observed_incarnations.clear();
        if let Some([log, renamed]) = self.processes.handle_process_report(peer, incarnation, is_rolled_back) {
            self.rolled_back_peers.push(peer);
            self.exposed_pairs.extend(self.outages.extract_pairs(|&other| other == log));
            let rename = |logs: [PeerLog; 2]| logs.map(|other| if other == log { renamed } else { other });
            self.exposed_pairs = self.exposed_pairs.iter().map(|(&logs, &time)| (rename(logs), time)).collect();
        }
    }

    /// Any two peers that this replica does not reach may commit to a stream that it never learns of.
    fn expose_unreachable_pairs(&mut self, state: &ReplicatedState) {
        let is_unreachable = |&(peer, _): &PeerLog| state.get_replicator().find_incarnation(peer).is_none();
        let unreachable = self.list_current_logs().filter(is_unreachable);
        let unreachable = unreachable.map(|log| (log, state.get_membership().get_failure_group(log.0)));
        self.outages.record_unreachable(state.get_time(), &Vec::from_iter(unreachable));
    }

    fn update_pairs(&mut self, state: &ReplicatedState) {
        self.expose_unreachable_pairs(state);
        let is_current = |log: &PeerLog| is_current_log(&self.log_ids, log);
        let is_verified_since = |log: PeerLog, time| {
            state.get_replicator().has_reported_two_copies_since(log.0, time)
                && self.processes.has_answered(state, log.0)
        };
        self.exposed_pairs.extend(self.outages.extract_pairs(|log| !is_current(log)));
        self.outages.drop_verified_periods(is_verified_since);
        self.exposed_pairs
            .retain(|logs, time| !logs.iter().any(|log| is_current(log) && is_verified_since(*log, *time)));
        let lost = self.exposed_pairs.extract_if(.., |logs, _| !logs.iter().any(is_current));
        self.lost_pairs.extend(lost.map(|(logs, _)| logs));
    }

    /// Returns whether a stream has closed with a loss since the last call.
    fn poll_new_loss(&mut self, state: &ReplicatedState) -> bool {
        let streams = Vec::from_iter(state.list_unaccepted_losses().map(|descriptor| descriptor.stream));
        let is_new = self.known_losses.take().is_some_and(|known| streams.iter().any(|stream| !known.contains(stream)));
        self.known_losses = Some(streams);
        is_new
    }

    /// One lossy `Close` is enough to report all pairs that were lost before it, so loss records are closed one at a time. An
    /// earlier one is not, since an `accept-loss` that has displayed only that loss may be running.
    fn close_loss_records(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        let is_confirmed = |&(peer, log_id): &PeerLog| {
            self.confirmed_removals.replicas.contains(&peer)
                && log_id != LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)
        };
        self.exposed_pairs.retain(|logs, _| !logs.iter().any(is_confirmed));
        self.lost_pairs.retain(|logs| !logs.iter().any(is_confirmed));
        let has_new_loss = state.get_replicator().is_caught_up() && self.poll_new_loss(state);
        if self.lost_pairs.is_empty() || !state.get_replicator().is_caught_up() {
            return self.confirmed_removals.clear_replies();
        }
        let table = state.get_table();
        let is_reported = |log: &PeerLog| {
            let mut holders = table.list_lossy_closes().flat_map(|close| close.descriptor.list_known_holders());
            holders.any(|holder| (holder.replica, LogId::from_incarnation(holder.incarnation)) == *log)
        };
        let is_needed = state.get_replicator().find_open_genesis().is_none() && !has_new_loss;
        // An old disk can have a pair that the others have dropped because of a loss that is accepted by now.
        let is_accepted = |&(peer, log_id): &PeerLog| {
            find_unfilled_removal_key(state, peer).is_none()
                && log_id != LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)
        };
        self.lost_pairs.retain(|logs| {
            let is_covered = match are_removed_writers(state, logs) {
                true => has_unaccepted_writer_record(state, logs[0].0),
                false => logs.iter().all(is_accepted) || logs.iter().all(is_reported),
            };
            is_needed && !is_covered && !table.is_closed(build_loss_record(state, *logs).stream)
        });
        let Some(&logs) = self.lost_pairs.first() else { return };
        let Some(is_copied) = self.processes.poll_copies(state, outbox, logs) else { return };
        if is_copied {
            self.lost_pairs.remove(0);
        } else if state.get_time() >= self.next_close_request_at
            && !state.has_unclosed_loss()
            && logs.iter().all(|&(peer, _)| {
                state.get_membership().is_member(peer) || self.confirmed_removals.poll_replies(state, outbox, peer)
            })
        {
            self.next_close_request_at = state.get_time() + REQUEST_INTERVAL;
            state.request_close(build_loss_record(state, logs));
        }
    }

    pub fn list_losses(&self) -> Vec<UnverifiedLoss> {
        self.losses.keys().copied().collect()
    }

    pub fn take_lost_peers(&mut self) -> Vec<ReplicaId> {
        std::mem::take(&mut self.lost_peers)
    }

    /// Whether `take_lost_peers` has returned every loss that precedes the running process of `peer`.
    pub fn has_reported_losses(&self, state: &ReplicatedState, peer: ReplicaId) -> bool {
        self.processes.has_answered(state, peer)
            && !self.rolled_back_peers.contains(&peer)
            && !self.lost_peers.contains(&peer)
    }

    pub fn observe_members(&mut self, state: &ReplicatedState) {
        let (membership, replicator) = (state.get_membership(), state.get_replicator());
        let members = membership.get_region_members(state.get_region());
        let peers = members.iter().copied().filter(|&member| member != state.get_id());
        let mut record_loss = |lost, time| {
            self.file_version.record_loss();
            self.lost_peers.push(lost);
            let survivors = peers.clone().filter(|&peer| !membership.is_same_failure_group(peer, lost));
            self.losses.extend(survivors.map(|survivor| (UnverifiedLoss { lost, survivor }, time)));
        };
        let incarnations = peers.clone().map(|peer| (peer, replicator.find_incarnation(peer)));
        let is_unchanged = self.log_ids.len() == self.observed_incarnations.len()
            && incarnations.clone().eq(self.observed_incarnations.iter().copied());
        self.rolled_back_peers.drain(..).for_each(|peer| record_loss(peer, state.get_time()));
        if !is_unchanged {
            (self.observed_incarnations, self.changed_peers) = (incarnations.collect(), peers.clone().collect());
            for (removed, log_id) in self.log_ids.extract_if(.., |&peer, _| !membership.is_member(peer)) {
                // A replica that is catching up also learns of the removals of members that it has never seen. The delay lets
                // the survivors learn of a new removal.
                if replicator.is_serving() || log_id.is_some() {
                    record_loss(removed, state.get_time() + REQUEST_TIMEOUT);
                    self.confirmed_removals.confirmation_deadline = state.get_time() + REQUEST_TIMEOUT;
                }
            }
            let mut new_peers = Vec::new();
            for peer in peers.clone() {
                let last_log_id = self.log_ids.entry(peer).or_default();
                let Some(log_id) = replicator.find_incarnation(peer).map(LogId::from_incarnation) else { continue };
                match last_log_id.replace(log_id) {
                    None => new_peers.push(peer),
                    Some(last) if last != log_id => {
                        self.replaced_logs.insert((peer, last));
                        record_loss(peer, state.get_time());
                    }
                    Some(_) => {}
                }
            }
            // Such a peer may have registered and lost an earlier log without this replica.
            for lost in new_peers.into_iter().filter(|&peer| is_alone_in_group(membership, peer)) {
                let survivors =
                    peers.clone().filter(|&peer| peer != lost && can_register_at_group(membership, lost, peer));
                self.losses.extend(survivors.map(|survivor| (UnverifiedLoss { lost, survivor }, state.get_time())));
            }
        }
        self.record_losses_of_holders(state);
        let is_region_verified = !self.losses.is_empty() && replicator.find_unverified_member().is_none();
        self.losses.retain(|loss, time| {
            membership.is_member(loss.survivor)
                && !(is_region_verified && replicator.has_reported_two_copies_since(loss.survivor, *time))
        });
    }

    /// Notes that the removal of `replicas` has passed its second check, which covers every survivor's log.
    pub fn confirm_removal(&mut self, state: &mut ReplicatedState, replicas: &[ReplicaId]) {
        state.remove_members(replicas);
        self.observe_members(state);
        self.losses.retain(|loss, _| !replicas.contains(&loss.lost));
    }
}
