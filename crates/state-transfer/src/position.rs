//! The position of a snapshot, which checkpoints store and offers carry.

use latchdb_command::Frontier;
use latchdb_stream::{Membership, StreamState, are_valid_streams};
use serde::{Deserialize, Serialize};

/// Where a snapshot stands in every stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotPosition {
    pub streams: Vec<StreamState>,
    /// Covers everything that the snapshot's keys may contain.
    pub visible: Frontier,
}

impl SnapshotPosition {
    pub fn is_valid(&self, membership: &Membership) -> bool {
        are_valid_streams(&self.streams, membership) && membership.is_valid_frontier(&self.visible)
    }
}
