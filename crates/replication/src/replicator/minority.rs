//! Exposes the size from which a minority counts its writes, so that the caller can keep it across restarts.

use std::collections::BTreeMap;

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

    /// Returns the value of `set_minority_baseline`, plus the batches of unreachable origins since that call.
    pub fn get_inherited_minority_baseline(&self) -> Option<u64> {
        self.inherited_majority_bytes
    }

    /// Whether a majority of this region has been reachable since the start of this process.
    pub fn has_reached_majority(&self) -> bool {
        self.has_reached_majority
    }

    /// Raises the baseline by what the streams of unreachable origins have grown since the last call. Those batches arrive
    /// through other regions, and are no writes of this minority.
    pub(super) fn exclude_writes_of_unreachable_origins(&mut self) {
        let (view, previous_sizes) = (&self.view, self.minority_stream_bytes.take());
        let Some(baseline_bytes) = &mut self.majority_bytes else { return };
        // A genesis stream grows by the sizes of forgotten streams.
        let streams = view
            .table
            .get_streams()
            .iter()
            .filter(|state| state.region == view.region && !state.descriptor.is_genesis());
        let sizes = BTreeMap::from_iter(streams.map(|state| (state.descriptor.stream, state.get_byte_count())));
        if let Some(previous_sizes) = previous_sizes {
            for (stream, byte_count) in sizes.iter().filter(|(stream, _)| !view.is_live(stream.get_origin())) {
                *baseline_bytes += byte_count.saturating_sub(previous_sizes.get(stream).copied().unwrap_or(0));
            }
            self.inherited_majority_bytes = self.inherited_majority_bytes.and(self.majority_bytes);
        }
        self.minority_stream_bytes = Some(sizes);
    }
}
