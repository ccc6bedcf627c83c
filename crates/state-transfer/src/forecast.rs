//! Prepares for the state deltas after an absence: tracks their events, and in a partition also estimates their memory and
//! keeps their keys out of cold files.

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};

use crate::host::Host;
use crate::tracking::{TrackingSchedule, TrackingStep};

/// A delta of every key is about a quarter of the store.
const STORE_DIVISOR: u64 = 4;
/// Bounds the growth of checkpoints in a longer partition. See `journal/parallel-repair.md`.
const MAX_EVICTION_DEFERRAL: Micros = 15 * 60 * SECOND;

#[derive(Default)]
pub(crate) struct RepairForecast {
    /// When every region was last reachable, or the start, and the size of all applied batches then.
    last_connected: Option<(Micros, u64)>,
    tracking: TrackingSchedule,
    /// 0 unless a region is unreachable.
    pub expected_bytes: u64,
}

impl RepairForecast {
    fn schedule_tracking(&mut self, host: &mut impl Host, is_partitioned: bool) {
        // Under overload, no member keeps up, and none should spend time on this.
        let is_keeping_up = |member| host.get_replicator().is_keeping_up(member);
        let is_absent = |&member: &ReplicaId| is_keeping_up(host.get_id()) && !is_keeping_up(member);
        let absent_members = host.get_local_members().iter().copied().filter(is_absent).collect();
        let step = self.tracking.plan_step(host.get_time(), is_partitioned, absent_members);
        if step == TrackingStep::Restart {
            host.track_recent_events(false);
        }
        host.track_recent_events(step != TrackingStep::Stop);
    }

    pub fn run_timers(&mut self, host: &mut impl Host) {
        let applied_bytes: u64 = host.get_table().get_region_bytes().iter().sum();
        let is_partitioned = host.get_replicator().has_unreachable_region();
        self.schedule_tracking(host, is_partitioned);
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
