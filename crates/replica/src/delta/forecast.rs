//! Estimates the memory that the state deltas after a partition will allocate.

use crate::node::Node;

/// A delta and the growth of the store that it causes are about this many times the batches that one side has applied.
const BYTES_PER_APPLIED_BYTE: u64 = 2;
/// A delta of every key is about a quarter of the store.
const STORE_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct RepairForecast {
    /// The size of all applied batches when every region was last reachable, or at the start.
    connected_bytes: Option<u64>,
    /// 0 unless a region is unreachable.
    pub expected_bytes: u64,
}

impl RepairForecast {
    pub fn run_timers(&mut self, node: &Node) {
        let applied_bytes: u64 = node.replicator.get_table().get_region_bytes().iter().sum();
        let connected_bytes = self.connected_bytes.filter(|_| node.replicator.has_unreachable_region());
        let backlog_bytes =
            applied_bytes.saturating_sub(*self.connected_bytes.insert(connected_bytes.unwrap_or(applied_bytes)));
        self.expected_bytes = match backlog_bytes {
            0 => 0,
            _ => backlog_bytes
                .saturating_mul(BYTES_PER_APPLIED_BYTE)
                .min(node.store.get_statistics().memory_bytes / STORE_DIVISOR),
        };
    }
}
