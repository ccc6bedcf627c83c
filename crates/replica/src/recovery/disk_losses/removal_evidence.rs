//! What a removal reads from the `DiskLossTracker`, and what it leaves there.

use latchdb_command::ReplicaId;
use latchdb_stream::LogId;

use super::{DiskLossTracker, REMOVED_WRITER_LOG_BITS};
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;

impl DiskLossTracker {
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
