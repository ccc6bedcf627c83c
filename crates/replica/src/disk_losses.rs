//! Tracks which members of this region may have the last copy of an update.
//!
//! Two members of different failure groups can commit to a stream that no other replica knows. If one of them then loses
//! its log or is removed, no audit elsewhere can find those batches. Only the other one, the *survivor*, can.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_replication::Micros;
use latchdb_stream::LogId;
use serde::{Deserialize, Serialize};

use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;

/// `survivor` has not reported two copies since the log of `lost` was lost or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct UnverifiedLoss {
    pub lost: ReplicaId,
    pub survivor: ReplicaId,
}

#[derive(Default)]
pub(crate) struct DiskLossTracker {
    /// The last known log of each other member of this region.
    log_ids: BTreeMap<ReplicaId, Option<LogId>>,
    /// Each loss ends with a report of its survivor from after this time.
    losses: BTreeMap<UnverifiedLoss, Micros>,
}

impl DiskLossTracker {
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
        for (removed, _) in self.log_ids.extract_if(.., |&peer, _| !membership.is_member(peer)) {
            // A replica that is catching up learns of old removals. The delay lets the survivors learn of a new one.
            if replicator.is_serving() {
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
