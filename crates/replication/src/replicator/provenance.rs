//! Records in a checkpoint how its contents reached this replica, where the stream table would mislead the next process.

use latchdb_command::{StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use super::Replicator;

/// A section of a checkpoint. It is written atomically with the keys and the stream positions that it qualifies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointProvenance {
    /// Bounds the timestamps of the keys of a partial state delta, which no stream position covers.
    max_timestamp: Timestamp,
    /// `WitnessReport::stored_length` of each open stream that names an earlier process of this replica. The stream
    /// position also includes the batches that were fetched after a rollback.
    stored_lengths: Vec<(StreamId, u64)>,
}

impl CheckpointProvenance {
    /// Extends it to the keys of the checkpoint of another replica, which has the provenance `other`.
    pub fn cover_timestamps(&mut self, other: &CheckpointProvenance) {
        self.max_timestamp = self.max_timestamp.max(other.max_timestamp);
    }
}

impl Replicator {
    pub fn build_checkpoint_provenance(&self) -> CheckpointProvenance {
        CheckpointProvenance {
            max_timestamp: self.get_max_observed_timestamp(),
            stored_lengths: self.list_inherited_lengths(),
        }
    }

    /// Call it after the checkpoint is installed, and before `replay_record`.
    pub fn load_checkpoint_provenance(&mut self, provenance: CheckpointProvenance) {
        self.observe_delta_timestamp(provenance.max_timestamp);
        self.load_inherited_lengths(provenance.stored_lengths);
    }
}

#[cfg(test)]
mod tests {
    use crate::replicator::testing::build_replicator;

    #[test]
    fn next_process_issues_timestamps_above_those_of_a_partial_state_delta() {
        let [mut earlier, mut later] = [(); 2].map(|()| build_replicator(&[3]));
        earlier.observe_delta_timestamp(1 << 40);
        later.load_checkpoint_provenance(earlier.build_checkpoint_provenance());
        assert!(later.origin.clock.get_next_timestamp(0) > 1 << 40);
    }
}
