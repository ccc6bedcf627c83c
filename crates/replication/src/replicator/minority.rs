//! Exposes the size from which a minority counts its writes, so that the caller can keep it across restarts.

use super::Replicator;

impl Replicator {
    /// Returns the applied bytes of this region when a majority was last reachable, if this replica is in a minority.
    pub fn get_minority_baseline(&self) -> Option<u64> {
        self.inherited_majority_bytes.or(self.majority_bytes)
    }

    /// Sets that baseline for a process that has started in a minority. It holds until this replica is in none.
    pub fn set_minority_baseline(&mut self, byte_count: u64) {
        self.inherited_majority_bytes = Some(byte_count);
    }

    /// Whether a majority of this region has been reachable since the start of this process.
    pub fn has_reached_majority(&self) -> bool {
        self.has_reached_majority
    }
}
