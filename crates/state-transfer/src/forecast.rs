//! Prepares for the state deltas after a partition: estimates their memory, tracks their events, and keeps their keys out
//! of cold files.

use latchdb_replication::{Micros, SECOND};

use crate::host::Host;

/// A delta of every key is about a quarter of the store.
const STORE_DIVISOR: u64 = 4;
/// Bounds the growth of checkpoints in a longer partition. See `journal/parallel-repair.md`.
const MAX_EVICTION_DEFERRAL: Micros = 15 * 60 * SECOND;
/// Events are tracked for this long after a heal, since a failed delta is requested again.
const TRACKING_EXTENSION: Micros = 30 * SECOND;

#[derive(Default)]
pub(crate) struct RepairForecast {
    /// When every region was last reachable, or the start, and the size of all applied batches then.
    last_connected: Option<(Micros, u64)>,
    tracking_end: Micros,
    /// 0 unless a region is unreachable.
    pub expected_bytes: u64,
}

impl RepairForecast {
    pub fn run_timers(&mut self, host: &mut impl Host) {
        let applied_bytes: u64 = host.get_table().get_region_bytes().iter().sum();
        let is_partitioned = host.get_replicator().has_unreachable_region();
        if is_partitioned {
            self.tracking_end = host.get_time() + TRACKING_EXTENSION;
        }
        host.track_recent_events(host.get_time() < self.tracking_end);
        if !is_partitioned {
            (self.last_connected, self.expected_bytes) = (Some((host.get_time(), applied_bytes)), 0);
            return host.defer_routine_eviction(false);
        }
        let (connected_at, connected_bytes) = *self.last_connected.get_or_insert((host.get_time(), applied_bytes));
        host.defer_routine_eviction(host.get_time() < connected_at + MAX_EVICTION_DEFERRAL);
        let backlog_bytes = applied_bytes.saturating_sub(connected_bytes);
        let max_bytes = host.get_store().get_statistics().memory_bytes / STORE_DIVISOR;
        // A packed delta and the growth of the store are about as large as the batches that one region has applied.
        self.expected_bytes = backlog_bytes.min(max_bytes);
    }
}
