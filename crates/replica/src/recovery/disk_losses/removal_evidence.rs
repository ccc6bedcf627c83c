//! What a removal reads from the `DiskLossTracker`, and what it leaves there.

use latchdb_command::ReplicaId;
use latchdb_stream::{Holder, LogId};

use super::log_registration::{can_register_at_group, is_alone_in_group};
use super::{DiskLossTracker, REMOVED_WRITER_LOG_BITS, UnverifiedLoss};
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;

impl DiskLossTracker {
    /// Records the loss of each log that an open stream or an unaccepted loss names, and that its member no longer has. Every
    /// replica that has seen such a log may have lost its own `PEER_LOGS_FILE`.
    pub(super) fn record_losses_of_holders(&mut self, state: &ReplicatedState) {
        let (membership, replicator) = (state.get_membership(), state.get_replicator());
        if !replicator.is_caught_up() {
            return;
        }
        let open = state.get_table().list_open_streams(state.get_region()).map(|open| open.descriptor);
        for descriptor in open.chain(state.list_unaccepted_losses()).filter(|descriptor| !descriptor.is_genesis()) {
            for Holder { replica: lost, incarnation } in descriptor.list_known_holders() {
                let has_lost_log = |incarnation| descriptor.has_lost_log(Holder { replica: lost, incarnation });
                if self.log_ids.contains_key(&lost)
                    && replicator.find_incarnation(lost).is_some_and(has_lost_log)
                    && self.replaced_logs.insert((lost, LogId::from_incarnation(incarnation)))
                {
                    let survivors = self.log_ids.keys().filter(|&&peer| !membership.is_same_failure_group(peer, lost));
                    self.losses
                        .extend(survivors.map(|&survivor| (UnverifiedLoss { lost, survivor }, state.get_time())));
                }
            }
        }
    }

    /// Returns the running processes that have lost nothing of which one of `survivors` may have the last copy. It names only those
    /// whose first sight counts as a loss, since this replica may have missed the earlier logs of any other.
    pub fn list_intact_processes(&self, state: &ReplicatedState, survivors: &[ReplicaId]) -> Vec<(ReplicaId, u64)> {
        let membership = state.get_membership();
        let is_intact = |lost, survivor| {
            membership.is_member(survivor)
                && can_register_at_group(membership, lost, survivor)
                && !self.losses.contains_key(&UnverifiedLoss { lost, survivor })
        };
        let logs = self.list_current_logs().filter(|&(peer, _)| {
            membership.is_member(peer)
                && is_alone_in_group(membership, peer)
                && self.has_reported_losses(state, peer)
                && survivors.iter().all(|&survivor| is_intact(peer, survivor))
        });
        logs.filter_map(|(peer, _)| Some((peer, state.get_replicator().find_incarnation(peer)?))).collect()
    }

    /// Notes that the current log of `witness` may have had no fence against `removed`. The delay lets it learn of the removal.
    pub fn expose_unfenced_log(&mut self, state: &ReplicatedState, removed: ReplicaId, witness: ReplicaId) {
        if let Some(&Some(log_id)) = self.log_ids.get(&witness) {
            let logs = [(removed, LogId::from_random_bits(REMOVED_WRITER_LOG_BITS)), (witness, log_id)];
            self.exposed_pairs.insert(logs, state.get_time() + REQUEST_TIMEOUT);
        }
    }

    /// Removes the members whose confirmation is on disk, so that no log has such a removal without any disk confirming it.
    pub fn apply_stored_confirmations(&self, state: &mut ReplicatedState) {
        for &replica in &self.confirmed_removals.replicas {
            if state.get_membership().is_known(replica)
                && state.get_membership().is_member(replica)
                && self.file.has_synced_value(|contents| contents.confirmed_removals.contains(&replica))
            {
                state.remove_members(&[replica]);
            }
        }
    }
}
