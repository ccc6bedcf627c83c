//! Limits the size of an origin's uncommitted batches by the rate of its commits.
//!
//! Probes share their connection with those batches. More bytes than a link carries within the failure timeout would make
//! working mirrors seem failed. The excess waits in the update queue instead, where it can still be refused.

use std::collections::VecDeque;

use crate::clock::{MILLISECOND, Micros};

/// How long batches should wait for a link.
const TARGET_QUEUE_DELAY: Micros = 100 * MILLISECOND;
/// The window assumes at least 2 MB/s, so that a burst after a pause needs few round trips.
const MIN_BYTES_PER_MICROSECOND: u64 = 2;
/// Probes reveal a queue at a link within this time. Only then does a slow commit raise the minimum window.
const PROBE_DELAY: Micros = 600 * MILLISECOND;
/// A mirror's link may carry the batches of several origins, and leave 500 kB/s to each.
const MAX_MICROSECONDS_PER_BYTE: u64 = 2;

#[derive(Default)]
pub(super) struct CommitWindow {
    /// The times and the sizes of the commits within the last period.
    commits: VecDeque<(Micros, usize)>,
    committed_bytes: usize,
    /// A moving average of the time that a commit takes without a queue at a link.
    base_latency: Micros,
    /// The latency of the last commit if a mirror's disk explains it, and otherwise 0.
    disk_latency: Micros,
    /// Since when `disk_latency` has exceeded `TARGET_QUEUE_DELAY`.
    slow_disk_since: Option<Micros>,
}

impl CommitWindow {
    /// It exceeds twice the latency, so the window grows with each round trip until batches wait for a link.
    fn get_period(&self) -> Micros {
        TARGET_QUEUE_DELAY + 2 * self.base_latency.max(self.disk_latency)
    }

    /// `sync_latency` is that of the origin's own log, and `round_trip` the distance to its mirror.
    pub fn record_sync(&mut self, sync_latency: Micros, round_trip: Micros) {
        self.base_latency = (3 * self.base_latency + sync_latency + round_trip) / 4;
    }

    pub fn record_disk_latency(&mut self, now: Micros, latency: Micros) {
        self.disk_latency = latency;
        self.slow_disk_since = (latency > TARGET_QUEUE_DELAY).then(|| self.slow_disk_since.unwrap_or(now));
    }

    pub fn record_commit(&mut self, now: Micros, byte_count: usize) {
        self.commits.push_back((now, byte_count));
        self.committed_bytes += byte_count;
        let period = self.get_period();
        while let Some((_, expired_bytes)) = self.commits.pop_front_if(|commit| commit.0 + period < now) {
            self.committed_bytes -= expired_bytes;
        }
    }

    /// Returns how many bytes may be uncommitted.
    pub fn get_max_bytes(&self, now: Micros) -> usize {
        let period = self.get_period();
        let is_current = self.commits.back().is_some_and(|commit| now <= commit.0 + period);
        let is_disk_slow = self.slow_disk_since.is_some_and(|since| now >= since + PROBE_DELAY);
        let min_period = if is_disk_slow { period } else { TARGET_QUEUE_DELAY + 2 * self.base_latency };
        ((MIN_BYTES_PER_MICROSECOND * min_period) as usize).max(if is_current { self.committed_bytes } else { 0 })
    }
}

/// Returns how long a slow link takes for `byte_count` bytes. An earlier retransmission would only lengthen its queue.
pub(super) fn compute_max_transfer_time(byte_count: usize) -> Micros {
    byte_count as Micros * MAX_MICROSECONDS_PER_BYTE
}
