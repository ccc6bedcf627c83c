//! Intervals and limits of the replication protocol. No guarantee but convergence time depends on them.

use std::num::NonZeroUsize;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicationSettings {
    /// The minimum interval between two frames of an origin. By default it grows with the region or its origins.
    pub broadcast_tick_us: Option<u64>,
    /// The same for each hub. By default it grows with the region and the number of regions.
    pub wide_area_tick_us: Option<u64>,
    /// The minimum interval between two batches of one origin. By default it grows with the size of the cluster.
    pub batch_interval_us: Option<u64>,
    /// The resolution of every timeout.
    pub timer_interval_ms: u64,
    pub probe_interval_ms: u64,
    /// A peer in the same region is unreachable when it has answered no probe for this long.
    pub failure_timeout_ms: u64,
    pub gossip_interval_ms: u64,
    /// The size of the applied batches of each region that are kept for peers that are behind.
    pub cache_bytes_per_region: usize,
    /// The size of the received batches that may wait for a gap to fill or for a state delta.
    pub inbox_bytes: usize,
    /// A replica that is behind by more than this on one region's streams requests a state delta. By default it
    /// grows with the number of keys.
    pub state_delta_threshold_bytes: Option<u64>,
    /// How many replicas of each failure group own streams. In a region of at most three times as many, all do.
    /// By default it grows with the region.
    pub origins_per_failure_group: Option<NonZeroUsize>,
    /// The size of the untruncated log. An origin refuses updates when its own batches fill a third of it.
    pub log_limit_bytes: usize,
    /// What a minority of a region may write while it is cut off, since the majority must replay all of it.
    pub minority_backlog_bytes: u64,
    /// The size of the applied batches that are kept until they are logged, in case this replica is in a minority. They
    /// share their memory with the cache.
    pub minority_copy_bytes: usize,
    /// The number of retired streams of each region that are not forgotten. A replica that lacks an older one needs a
    /// state delta.
    pub retained_stream_count: usize,
}

impl ReplicationSettings {
    /// Returns the size above which the peers of a replica shed bulk updates for its growing backlog.
    pub(crate) fn get_lasting_backlog_bytes(&self) -> u64 {
        const INBOX_DIVISOR: u64 = 8;
        const MIN_BYTES: u64 = 1 << 20;
        MIN_BYTES.max(self.inbox_bytes as u64 / INBOX_DIVISOR)
    }
}

impl Default for ReplicationSettings {
    fn default() -> ReplicationSettings {
        ReplicationSettings {
            broadcast_tick_us: None,
            wide_area_tick_us: None,
            batch_interval_us: None,
            timer_interval_ms: 20,
            probe_interval_ms: 200,
            failure_timeout_ms: 1000,
            gossip_interval_ms: 100,
            cache_bytes_per_region: 96 << 20,
            inbox_bytes: 512 << 20,
            state_delta_threshold_bytes: None,
            origins_per_failure_group: None,
            log_limit_bytes: 2 << 30,
            minority_backlog_bytes: 40 << 20,
            minority_copy_bytes: 32 << 20,
            retained_stream_count: 64,
        }
    }
}
