//! Tracks which members of this region may have the last copy of an update.
//!
//! Two members of different failure groups can commit to a stream that no other replica knows. If one of them then loses
//! its log or is removed, no audit elsewhere can find those batches. Only the other one, the *survivor*, can.
//!
//! If the survivor loses its log or is removed too, such a stream is gone without a trace. A *substitute* that names both lost logs is
//! then closed in its place, with a loss unless one of the two replicas has copied the other's log in between. Two removed
//! replicas that still accept updates get a substitute too.
//!
//! What a replica knows of its peers' logs is stored, so it also notices a loss that happened while it was down.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::{ReplicaId, StreamId};
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_storage::DataDirectory;
use latchdb_store::ColdJob;
use latchdb_stream::{CopiedLog, Descriptor, Holder, LogId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::confirmed_removals::{ConfirmedRemovals, find_unfilled_removal_key};
use crate::encoding::encode_value;
use crate::outbox::Outbox;
use crate::state::{LOSS_WIRE_VERSION, PairStatus, ReplicatedState};
use crate::stored_value::StoredValue;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::PeerMessage;

pub(crate) const PEER_LOGS_FILE: &str = "peer_logs";
const REQUEST_INTERVAL: Micros = 100 * MILLISECOND;
/// Stands for the log of a removed replica that still accepts updates, which no confirmation of a removal covers.
const REMOVED_WRITER_LOG_BITS: u64 = u64::MAX;
/// Bounds the known processes of a peer that keeps restarting before it answers a query.
const MAX_PROCESS_COUNT: usize = 16;

/// A replica, and one of the logs that it has had.
type PeerLog = (ReplicaId, LogId);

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
    /// The last known log of each other member of this region.
    log_ids: BTreeMap<ReplicaId, Option<LogId>>,
    /// Each loss ends with a report of its survivor from after this time.
    losses: BTreeMap<UnverifiedLoss, Micros>,
    /// The logs of two failure groups that were unreachable at once, and when last. A pair ends once the replica of one
    /// of these logs reports two copies after that time.
    exposed_pairs: BTreeMap<[PeerLog; 2], Micros>,
    /// The logs that were lost together, as far as this replica knows, and whose substitute is not closed yet.
    lost_pairs: Vec<[PeerLog; 2]>,
    next_close_request_at: Micros,
    pub confirmed_removals: ConfirmedRemovals,
    /// The known processes of each peer, oldest first. Each stays until a successor has said whether its disk has that
    /// process, since a rollback keeps the log ID.
    incarnations: Vec<(ReplicaId, u64)>,
    /// The peers that have reported a rollback since the last `observe_members`.
    rolled_back_peers: Vec<ReplicaId>,
    next_query_at: Micros,
}

/// Returns a stream without batches whose holders had `logs`. Every replica builds the same one.
fn build_substitute(mut logs: [PeerLog; 2]) -> Descriptor {
    logs.sort_by_key(|&(replica, _)| replica);
    let [origin, mirror] = logs.map(|(replica, log_id)| Holder { replica, incarnation: log_id.create_incarnation(0) });
    let stream = StreamId::new(origin.replica, xxh3_64(&encode_value(&logs)) | 1);
    Descriptor { stream, generation: 1, holders: [origin, mirror, Holder { incarnation: 0, ..mirror }] }
}

fn get_own_log_id(state: &ReplicatedState) -> LogId {
    LogId::from_incarnation(state.get_replicator().get_incarnation())
}

impl DiskLossTracker {
    /// Reads `PEER_LOGS_FILE` with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>, state: &mut ReplicatedState) -> std::io::Result<DiskLossTracker> {
        let (file, mut contents) = StoredValue::<PeerLogs>::load(directory, PEER_LOGS_FILE)?;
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
        Ok(DiskLossTracker {
            confirmed_removals,
            log_ids: log_ids.map(|&(peer, log_id)| (peer, Some(log_id))).collect(),
            losses: losses.map(|&loss| (loss, state.get_time())).collect(),
            exposed_pairs: contents.exposed_pairs.iter().map(|&logs| (logs, state.get_time())).collect(),
            lost_pairs: contents.lost_pairs,
            next_close_request_at: 0,
            incarnations: contents.incarnations,
            rolled_back_peers: Vec::new(),
            next_query_at: 0,
            file,
        })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.observe_members(state);
        self.record_copies(state);
        self.query_restarted_peers(state, outbox);
        self.update_pairs(state);
        self.close_substitutes(state, outbox);
        if state.get_wire_version() >= LOSS_WIRE_VERSION {
            state.set_pair_status(PairStatus {
                substitute: self.lost_pairs.first().map(|&logs| build_substitute(logs).stream),
                exposed_pairs: self
                    .exposed_pairs
                    .keys()
                    .map(|logs| logs.map(|log| self.find_last_process(log)))
                    .collect(),
            });
        }
        let history = state.get_replicator().get_log_history();
        let contents = PeerLogs {
            incarnations: self.incarnations.clone(),
            log_ids: self.log_ids.iter().filter_map(|(&peer, &log_id)| Some((peer, log_id?))).collect(),
            losses: self.list_losses(),
            exposed_pairs: self.exposed_pairs.keys().copied().collect(),
            lost_pairs: self.lost_pairs.clone(),
            copies: (!history.copies.is_empty()).then(|| (get_own_log_id(state), history.copies.clone())),
            confirmed_removals: self.confirmed_removals.replicas.iter().copied().collect(),
            rolled_back_incarnations: history.rolled_back_incarnations.clone(),
        };
        self.file.store_value(state.get_time(), contents);
    }

    fn list_incarnations(&self, peer: ReplicaId) -> impl Iterator<Item = u64> {
        self.incarnations.iter().filter(move |process| process.0 == peer).map(|&(_, incarnation)| incarnation)
    }

    /// Returns the last known process of a log, or one without a `ProcessTag` if none is known.
    fn find_last_process(&self, (replica, log_id): PeerLog) -> Holder {
        let last = self.list_incarnations(replica).filter(|&known| LogId::from_incarnation(known) == log_id).last();
        Holder { replica, incarnation: last.unwrap_or(log_id.create_incarnation(0)) }
    }

    /// Notes that the removed `peer` accepts updates. It can commit them only with a removed replica of another group.
    pub fn record_removed_writer(&mut self, state: &ReplicatedState, peer: ReplicaId) {
        let membership = state.get_membership();
        let is_mirror = |&other: &ReplicaId| {
            membership.get_region(other) == membership.get_region(peer)
                && !membership.is_same_failure_group(other, peer)
        };
        if let Some(mirror) = membership.list_removed().into_iter().rfind(is_mirror)
            && let logs = [peer, mirror].map(|replica| (replica, LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)))
            && !self.lost_pairs.contains(&logs)
        {
            let name = state.get_member_name(peer);
            tracing::error!(name, "a removed replica has kept accepting updates, which the cluster does not take");
            self.lost_pairs.push(logs);
        }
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

    fn query_restarted_peers(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let is_due = state.get_time() >= self.next_query_at;
        for &peer in self.log_ids.keys() {
            let Some(incarnation) = state.get_replicator().find_incarnation(peer) else { continue };
            if !self.incarnations.contains(&(peer, incarnation)) {
                let known = Vec::from_iter(self.list_incarnations(peer));
                // The oldest process and the newest ones stay. Before that wire version, no query exists.
                let dropped = match state.get_wire_version() < LOSS_WIRE_VERSION {
                    true => &known[..],
                    false if known.len() >= MAX_PROCESS_COUNT => &known[1..2],
                    false => &[],
                };
                self.incarnations.retain(|(replica, other)| *replica != peer || !dropped.contains(other));
                self.incarnations.push((peer, incarnation));
            }
            // A peer that learns of its rollback at once can keep the copies that it makes afterwards.
            let earlier = Vec::from_iter(self.list_incarnations(peer).filter(|&known| is_due && known != incarnation));
            for incarnation in earlier {
                self.next_query_at = state.get_time() + REQUEST_INTERVAL;
                outbox.send_message(state, peer, PeerMessage::QueryProcess { incarnation });
            }
        }
    }

    /// Returns whether this replica's disk lacks records of its process `incarnation`.
    pub fn check_rollback(&self, state: &mut ReplicatedState, incarnation: u64) -> bool {
        state.check_rollback(incarnation)
    }

    /// Handles the answer to `PeerMessage::QueryProcess`. A log that was rolled back is renamed in its pairs, so that it
    /// counts as lost.
    pub fn handle_process_report(&mut self, peer: ReplicaId, incarnation: u64, is_rolled_back: bool) {
        let Some(index) = self.incarnations.iter().position(|&process| process == (peer, incarnation)) else { return };
        self.incarnations.remove(index);
        if is_rolled_back {
            self.rolled_back_peers.push(peer);
            let log = (peer, LogId::from_incarnation(incarnation));
            let renamed = (peer, LogId::from_rolled_back_process(incarnation));
            let rename = |logs: [PeerLog; 2]| logs.map(|other| if other == log { renamed } else { other });
            self.exposed_pairs = self.exposed_pairs.iter().map(|(&logs, &time)| (rename(logs), time)).collect();
        }
    }

    /// A stream stays unknown only if the others close the earlier streams of its holders, and so find both unreachable.
    fn update_pairs(&mut self, state: &ReplicatedState) {
        let (membership, replicator) = (state.get_membership(), state.get_replicator());
        let is_reachable = |peer| replicator.find_incarnation(peer).is_some();
        let known_logs = self.log_ids.iter().filter_map(|(&peer, &log_id)| Some((peer, log_id?)));
        let unreachable = Vec::from_iter(known_logs.filter(|&(peer, _)| !is_reachable(peer)));
        if replicator.is_serving() && membership.spans_failure_groups(state.get_id(), is_reachable) {
            for (index, &first) in unreachable.iter().enumerate() {
                let seconds =
                    unreachable[index..].iter().filter(|second| !membership.is_same_failure_group(first.0, second.0));
                self.exposed_pairs.extend(seconds.map(|&second| ([first, second], state.get_time())));
            }
        }
        let is_current = |&(peer, log_id): &PeerLog| self.log_ids.get(&peer) == Some(&Some(log_id));
        let is_known_process = |peer| {
            let known = self.incarnations.iter().filter(|process| process.0 == peer);
            known.map(|&(_, incarnation)| incarnation).eq(replicator.find_incarnation(peer))
        };
        self.exposed_pairs.retain(|logs, time| {
            !logs.iter().any(|log| {
                is_current(log) && is_known_process(log.0) && replicator.has_reported_two_copies_since(log.0, *time)
            })
        });
        let lost = self.exposed_pairs.extract_if(.., |logs, _| !logs.iter().any(is_current));
        self.lost_pairs.extend(lost.map(|(logs, _)| logs));
    }

    /// One lossy `Close` is enough to raise the alarm, so substitutes are closed one at a time, and only while there is none.
    fn close_substitutes(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        let is_confirmed = |&(peer, log_id): &PeerLog| {
            self.confirmed_removals.replicas.contains(&peer)
                && log_id != LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)
        };
        self.exposed_pairs.retain(|logs, _| !logs.iter().any(is_confirmed));
        self.lost_pairs.retain(|logs| !logs.iter().any(is_confirmed));
        if self.lost_pairs.is_empty() || !state.get_replicator().is_caught_up() {
            return self.confirmed_removals.clear_replies();
        }
        let table = state.get_table();
        let is_reported = |log: &PeerLog| {
            let mut holders = table.list_lossy_closes().flat_map(|close| close.descriptor.list_known_holders());
            holders.any(|holder| (holder.replica, LogId::from_incarnation(holder.incarnation)) == *log)
        };
        let is_needed = state.get_wire_version() >= LOSS_WIRE_VERSION
            && state.get_replicator().find_open_genesis().is_none()
            && state.list_unaccepted_losses().next().is_none();
        // An old disk can have a pair that the others have dropped because of a loss that is accepted by now.
        let is_accepted = |&(peer, log_id): &PeerLog| {
            find_unfilled_removal_key(state, peer).is_none()
                && log_id != LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)
        };
        self.lost_pairs.retain(|logs| {
            is_needed
                && !logs.iter().all(is_accepted)
                && !logs.iter().all(is_reported)
                && !table.is_closed(build_substitute(*logs).stream)
        });
        if let Some(&logs) = self.lost_pairs.first()
            && state.get_time() >= self.next_close_request_at
            && !state.has_unclosed_loss()
            && logs.iter().all(|&(peer, _)| {
                state.get_membership().is_member(peer) || self.confirmed_removals.poll_replies(state, outbox, peer)
            })
        {
            self.next_close_request_at = state.get_time() + REQUEST_INTERVAL;
            state.request_close(build_substitute(logs));
        }
    }

    pub fn list_losses(&self) -> Vec<UnverifiedLoss> {
        self.losses.keys().copied().collect()
    }

    pub fn observe_members(&mut self, state: &ReplicatedState) {
        let (membership, replicator) = (state.get_membership(), state.get_replicator());
        let members = membership.get_region_members(state.get_region());
        let peers = members.iter().copied().filter(|&member| member != state.get_id());
        let mut record_loss = |lost, time| {
            let survivors = peers.clone().filter(|&peer| !membership.is_same_failure_group(peer, lost));
            self.losses.extend(survivors.map(|survivor| (UnverifiedLoss { lost, survivor }, time)));
        };
        for (removed, log_id) in self.log_ids.extract_if(.., |&peer, _| !membership.is_member(peer)) {
            // A replica that is catching up also learns of the removals of members that it has never seen. The delay lets
            // the survivors learn of a new removal.
            if replicator.is_serving() || log_id.is_some() {
                record_loss(removed, state.get_time() + REQUEST_TIMEOUT);
                self.confirmed_removals.confirmation_deadline = state.get_time() + REQUEST_TIMEOUT;
            }
        }
        self.rolled_back_peers.drain(..).for_each(|peer| record_loss(peer, state.get_time()));
        for peer in peers.clone() {
            let last_log_id = self.log_ids.entry(peer).or_default();
            if let Some(log_id) = replicator.find_incarnation(peer).map(LogId::from_incarnation)
                && last_log_id.replace(log_id).is_some_and(|last| last != log_id)
            {
                record_loss(peer, state.get_time());
            }
        }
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
