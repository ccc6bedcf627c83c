//! Tracks which members of this region may have the last copy of an update.
//!
//! Two members of different failure groups can commit to a stream that no other replica knows. If one of them then loses
//! its log or is removed, no audit elsewhere can find those batches. Only the other one, the *survivor*, can.
//!
//! What a replica knows of its peers' logs is stored, so it also notices a loss that happened while it was down.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_replication::Micros;
use latchdb_storage::DataDirectory;
use latchdb_store::ColdJob;
use latchdb_stream::LogId;
use serde::{Deserialize, Serialize};

use crate::state::ReplicatedState;
use crate::stored_value::StoredValue;
use crate::timing::REQUEST_TIMEOUT;

pub(crate) const PEER_LOGS_FILE: &str = "peer_logs";

/// `survivor` has not reported two copies since the log of `lost` was lost or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct UnverifiedLoss {
    pub lost: ReplicaId,
    pub survivor: ReplicaId,
}

/// The contents of `PEER_LOGS_FILE`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeerLogs {
    log_ids: Vec<(ReplicaId, LogId)>,
    losses: Vec<UnverifiedLoss>,
}

pub(crate) struct DiskLossTracker {
    file: StoredValue<PeerLogs>,
    /// The last known log of each other member of this region.
    log_ids: BTreeMap<ReplicaId, Option<LogId>>,
    /// Each loss ends with a report of its survivor from after this time.
    losses: BTreeMap<UnverifiedLoss, Micros>,
}

impl DiskLossTracker {
    /// Reads `PEER_LOGS_FILE` with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>, state: &ReplicatedState) -> std::io::Result<DiskLossTracker> {
        let (file, contents) = StoredValue::<PeerLogs>::load(directory, PEER_LOGS_FILE)?;
        // After damage, the catalog may be older than this file.
        let is_known = |replica| state.get_membership().is_known(replica);
        let log_ids = contents.log_ids.iter().filter(|(peer, _)| is_known(*peer));
        let losses = contents.losses.iter().filter(|loss| is_known(loss.lost) && is_known(loss.survivor));
        Ok(DiskLossTracker {
            log_ids: log_ids.map(|&(peer, log_id)| (peer, Some(log_id))).collect(),
            losses: losses.map(|&loss| (loss, state.get_time())).collect(),
            file,
        })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn store_changes(&mut self, now: Micros) {
        let log_ids = self.log_ids.iter().filter_map(|(&peer, &log_id)| Some((peer, log_id?))).collect();
        self.file.store_value(now, PeerLogs { log_ids, losses: self.list_losses() });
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
            }
        }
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
