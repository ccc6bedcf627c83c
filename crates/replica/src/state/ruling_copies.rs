//! Logs a winning ruling again before its rival is refused.
//!
//! The loser may be in a log of this region, and the winner only in the logs of another. If those were lost, the refused
//! ruling would win. The copy has the timestamp of the winner, so it changes nothing otherwise.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::StreamId;
use latchdb_stream::{BatchOutcome, Scope};

use super::ReplicatedState;

/// A ruling can have a value for each slot of its round.
const MAX_BATCH_COPY_COUNT: usize = 16;

/// By key, the position of the batch that has the copy, once there is one.
pub(super) type RulingCopies = BTreeMap<Vec<u8>, Option<(StreamId, u64)>>;

impl ReplicatedState {
    /// Requests a copy for each of `keys` that has none, and forgets the other keys.
    pub fn request_ruling_copies(&mut self, keys: BTreeSet<Vec<u8>>) {
        let table = self.replicator.get_table();
        let is_usable = |&(stream, sequence): &_| {
            matches!(table.get_batch_outcome(stream, sequence), BatchOutcome::Undecided | BatchOutcome::Applied)
        };
        let find_position = |key: &Vec<u8>| self.ruling_copies.get(key).copied().flatten().filter(is_usable);
        self.ruling_copies = keys.into_iter().map(|key| (key.clone(), find_position(&key))).collect();
    }

    pub fn has_ruling_copy(&self, key: &[u8]) -> bool {
        let position = self.ruling_copies.get(key).copied().flatten();
        position.is_some_and(|(stream, sequence)| {
            self.get_table().get_batch_outcome(stream, sequence) == BatchOutcome::Applied
        })
    }

    /// Whether the next batch carries copies. Finality must wait for its stream after a loss, so that must be counted.
    pub fn has_due_ruling_copies(&self) -> bool {
        self.ruling_copies.values().any(Option::is_none)
            && self.replicator.is_counted(Scope::Global)
            && self.replicator.find_refusal().is_none()
            && self.replicator.find_forwarding_target().is_none()
    }

    /// Adds the due copies to the payload, and returns their keys.
    pub(super) fn add_due_ruling_copies(&mut self) -> Vec<Vec<u8>> {
        if !self.has_due_ruling_copies() {
            return Vec::new();
        }
        let due = self.ruling_copies.iter().filter(|(_, position)| position.is_none());
        let keys = Vec::from_iter(due.map(|(key, _)| key.clone()).take(MAX_BATCH_COPY_COUNT));
        keys.iter().for_each(|key| self.store.prepare_ruling_copy(key, &mut self.payload));
        keys
    }
}
