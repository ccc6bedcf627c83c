//! Limits and intervals of a replica.

use latchdb_replication::ReplicationSettings;
use serde::{Deserialize, Serialize};

use crate::wire::version::WireVersions;

/// `Default` gives the production values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// At this size of the store, updates that allocate are refused. The server derives a default from the machine.
    pub memory_limit_bytes: Option<u64>,
    /// At this size of the store, cold data moves to disk. The default and the maximum are 70% of `memory_limit_bytes`.
    /// Unless it is set, idle data moves earlier.
    pub eviction_threshold_bytes: Option<u64>,
    /// With more bytes of cold files, a replica lets an empty one copy them, which is faster than a state delta but takes a
    /// second start. The default is 256 MiB.
    pub file_copy_threshold_bytes: Option<u64>,
    /// A changed state is checkpointed after between one and two times this interval, which is longer by
    /// its own length for every 6 million keys in memory.
    pub checkpoint_interval_ms: u64,
    /// A checkpoint also starts when the log has grown by this much since the last one, and by three times its size.
    pub checkpoint_log_bytes: u64,
    pub log_segment_bytes: u64,
    /// The size of the updates that may wait for a batch. Beyond it, updates get `OVERLOADED`.
    pub update_queue_bytes: usize,
    /// Under sustained overload, an update that has waited this long for a batch gets `OVERLOADED`.
    pub overload_queue_timeout_ms: u64,
    /// The number of query requests that may wait. Beyond it, a request that would wait gets `OVERLOADED`.
    pub max_waiting_requests: usize,
    /// The number of writers of each region that are remembered, at most 28,000. By default it follows the memory limit.
    pub max_writers_per_region: Option<usize>,
    pub replication: ReplicationSettings,
    /// Tests set it to act as another release. No configuration file of a release build can.
    #[serde(skip_serializing)]
    #[cfg_attr(not(feature = "test-wire-versions"), serde(skip_deserializing))]
    pub wire_versions: WireVersions,
}

/// 100 years, for an operator who leaves checkpoints to `checkpoint_log_bytes`. A deadline of thousands of these does not overflow.
const MAX_CHECKPOINT_INTERVAL_MS: u64 = 100 * 365 * MAX_INTERVAL_MS;
/// One day.
const MAX_INTERVAL_MS: u64 = 86_400_000;

impl Settings {
    /// Fails with a message if an interval is out of range.
    pub fn validate_intervals(&self) -> Result<(), String> {
        let (replication, max_interval_us) = (&self.replication, 1000 * MAX_INTERVAL_MS);
        let intervals = [
            ("checkpoint_interval_ms", self.checkpoint_interval_ms, MAX_CHECKPOINT_INTERVAL_MS),
            ("overload_queue_timeout_ms", self.overload_queue_timeout_ms, MAX_INTERVAL_MS),
            ("replication.broadcast_tick_us", replication.broadcast_tick_us.unwrap_or(0), max_interval_us),
            ("replication.wide_area_tick_us", replication.wide_area_tick_us.unwrap_or(0), max_interval_us),
            ("replication.batch_interval_us", replication.batch_interval_us.unwrap_or(0), max_interval_us),
            ("replication.timer_interval_ms", replication.timer_interval_ms, MAX_INTERVAL_MS),
            ("replication.probe_interval_ms", replication.probe_interval_ms, MAX_INTERVAL_MS),
            ("replication.failure_timeout_ms", replication.failure_timeout_ms, MAX_INTERVAL_MS),
            ("replication.gossip_interval_ms", replication.gossip_interval_ms, MAX_INTERVAL_MS),
        ];
        match intervals.into_iter().find(|(_, value, limit)| value > limit) {
            Some((name, value, limit)) => Err(format!("settings.{name} is {value}: expected at most {limit}")),
            None => Ok(()),
        }
    }

    pub(crate) fn get_eviction_threshold(&self) -> u64 {
        let highest = self.memory_limit_bytes.map_or(u64::MAX, |limit| limit / 10 * 7);
        self.eviction_threshold_bytes.map_or(highest, |threshold| threshold.min(highest))
    }

    /// Returns the free disk space that cold files leave for the next checkpoint and for the log.
    pub(crate) fn get_disk_reserve(&self) -> u64 {
        self.memory_limit_bytes.map_or(0, |_| self.get_eviction_threshold() / 2)
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            memory_limit_bytes: None,
            eviction_threshold_bytes: None,
            file_copy_threshold_bytes: None,
            checkpoint_interval_ms: 60_000,
            checkpoint_log_bytes: 256 << 20,
            log_segment_bytes: latchdb_disk::LogOptions::default().segment_bytes,
            update_queue_bytes: 32 << 20,
            overload_queue_timeout_ms: 50,
            max_waiting_requests: 2_000_000,
            max_writers_per_region: None,
            replication: ReplicationSettings::default(),
            wire_versions: WireVersions::SUPPORTED,
        }
    }
}
