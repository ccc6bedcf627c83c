//! Derives the stall timeout of a download from the arrival times of one source's groups and fetch replies.

use latchdb_replication::Micros;

use crate::snapshot_shard::FIRST_GROUP_BYTES;
use crate::timing::{REPAIR_PERIOD, RESPONSE_TIMEOUT};

/// The timeout is this multiple of the recent interval between groups. The next group may have twice the size.
const TIMEOUT_FACTOR: Micros = 3;

#[derive(Default)]
pub(crate) struct ArrivalTimer {
    /// When the last group of at least `FIRST_GROUP_BYTES` arrived. A smaller group does not measure the bandwidth.
    arrived_at: Micros,
    /// The longest recent interval between such groups. Each further group lowers it.
    max_interval: Micros,
}

impl ArrivalTimer {
    /// `awaited_since` excludes the time in which no group was expected. Returns whether the group was measured.
    pub fn record_group(&mut self, now: Micros, awaited_since: Micros, byte_count: usize) -> bool {
        let is_measured = byte_count >= FIRST_GROUP_BYTES;
        if is_measured {
            let interval = now.saturating_sub(self.arrived_at.max(awaited_since));
            (self.arrived_at, self.max_interval) = (now, interval.min(REPAIR_PERIOD).max(self.max_interval / 4 * 3));
        }
        is_measured
    }

    pub fn get_arrival_time(&self) -> Micros {
        self.arrived_at
    }

    pub fn get_timeout(&self) -> Micros {
        (TIMEOUT_FACTOR * self.max_interval).clamp(RESPONSE_TIMEOUT, REPAIR_PERIOD)
    }
}
