//! Estimates the memory that the state deltas after a partition will allocate.

use crate::host::Host;

/// A delta and the growth of the store that it causes are about this many times the batches that one side has applied.
const BYTES_PER_APPLIED_BYTE: u64 = 2;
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
        self.expected_bytes = backlog_bytes.saturating_mul(BYTES_PER_APPLIED_BYTE).min(max_bytes);
    }
}
