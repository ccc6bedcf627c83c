//! Estimates the memory that the state deltas after a partition will allocate.

use crate::host::Host;

/// A delta of every key is about a quarter of the store.
const STORE_DIVISOR: u64 = 4;

#[derive(Default)]
pub(crate) struct RepairForecast {
    /// The size of all applied batches when every region was last reachable, or at the start.
    connected_bytes: Option<u64>,
    /// 0 unless a region is unreachable.
    pub expected_bytes: u64,
}

impl RepairForecast {
    pub fn run_timers(&mut self, host: &impl Host) {
        let applied_bytes: u64 = host.get_table().get_region_bytes().iter().sum();
        if !host.get_replicator().has_unreachable_region() {
            *self = RepairForecast { connected_bytes: Some(applied_bytes), expected_bytes: 0 };
            return;
        }
        let backlog_bytes = applied_bytes.saturating_sub(*self.connected_bytes.get_or_insert(applied_bytes));
        let max_bytes = host.get_store().get_statistics().memory_bytes / STORE_DIVISOR;
        // A packed delta and the growth of the store are about as large as the batches that one region has applied.
        self.expected_bytes = backlog_bytes.min(max_bytes);
    }
}
