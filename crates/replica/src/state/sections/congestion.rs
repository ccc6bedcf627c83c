//! Lets all origins agree that the cluster commits more statistics than a large region can join.
//!
//! An origin of a region with learners whose bulk queue stays long marks its batches with the rate that it can take. Every
//! replica applies those batches, so every origin sees the same marks and derives the same limit. See `journal/bursts.md`.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, StreamId};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::Sections;
use latchdb_stream::Batch;

use crate::state::ReplicatedState;

const CONGESTION_WIRE_VERSION: u16 = 8;
/// A queue is long if it has this much of one stream's time, and at least `MIN_LONG_QUEUE_BYTES`.
const LONG_QUEUE_DURATION: Micros = 100 * MILLISECOND;
/// About 10 ms of joins. A shorter queue shows a pause of the process, and not the cost of statistics.
const MIN_LONG_QUEUE_BYTES: usize = 256 << 10;
/// Much longer than the interval between frames, so that the lowest size in a window does not depend on their phase.
const WINDOW_DURATION: Micros = 150 * MILLISECOND;
/// A queue drains if its lowest size in a window is at most this share of that in the previous window.
const DRAINING_PERCENT: usize = 95;
/// A mark leaves enough of the rate of joins to drain the queue in this time, but from a tenth to a half.
const DRAIN_DURATION: Micros = 2 * SECOND;
/// For this long after its last mark, an origin marks again without waiting for its region to refuse statistics.
const OVERLOAD_DURATION: Micros = 10 * SECOND;
const MARK_INTERVAL: Micros = 100 * MILLISECOND;
/// It covers a late mark.
const MARK_LIFETIME: Micros = 3 * MARK_INTERVAL;
/// An older batch belongs to a replay, and says nothing about the present load.
const MAX_BATCH_AGE: Micros = SECOND;

/// Tells a long queue that stays from one that a stall has left behind, and measures the rate of its joins.
#[derive(Default)]
struct QueueMeter {
    /// The time and the total size of the joined sections at the start of the previous window, and of the current one.
    window_starts: [(Micros, u64); 2],
    /// The lowest sample of the current window, and of the previous one.
    lowest_bytes: usize,
    previous_bytes: usize,
    /// The bytes per second at which the queue would drain. It is set from two windows that do not drain until a short queue.
    rate_limit: Option<u64>,
}

impl QueueMeter {
    /// `byte_count` is 0 unless the queue is long.
    fn add_sample(&mut self, now: Micros, byte_count: usize, joined_bytes: u64) {
        self.lowest_bytes = self.lowest_bytes.min(byte_count);
        self.rate_limit.take_if(|_| byte_count == 0);
        let [(start_time, start_bytes), current_start] = self.window_starts;
        if now < current_start.0 + WINDOW_DURATION {
            return;
        }
        let is_standing = self.previous_bytes > 0 && self.lowest_bytes > self.previous_bytes / 100 * DRAINING_PERCENT;
        if is_standing || self.rate_limit.is_some() {
            let join_rate = (joined_bytes - start_bytes) * SECOND / (now - start_time);
            let drain_rate = byte_count as u64 * SECOND / DRAIN_DURATION;
            self.rate_limit = Some(join_rate - drain_rate.clamp(join_rate / 10, join_rate / 2));
        }
        self.previous_bytes = std::mem::replace(&mut self.lowest_bytes, usize::MAX);
        self.window_starts = [current_start, (now, joined_bytes)];
    }
}

struct Mark {
    region: RegionId,
    rate_limit: u64,
    expires_at: Micros,
}

#[derive(Default)]
pub(super) struct CongestionMonitor {
    meter: QueueMeter,
    next_mark_at: Micros,
    overloaded_until: Micros,
    /// The last mark of each stream.
    marks: BTreeMap<StreamId, Mark>,
    /// The size of each stream's bulk sections since `take_stream_bytes`.
    stream_bytes: BTreeMap<StreamId, u64>,
}

impl CongestionMonitor {
    /// `clock` is a reading of the hybrid logical clock.
    pub fn observe_batch(&mut self, now: Micros, clock: u64, region: RegionId, batch: &Batch) {
        if batch.payload.is_empty() || batch.timestamp + MAX_BATCH_AGE < clock {
            return;
        }
        let sections = Sections::split_payload(&batch.payload);
        if !sections.bulk.is_empty() {
            *self.stream_bytes.entry(batch.stream).or_default() += sections.bulk.len() as u64;
        }
        if let Some(rate_limit) = sections.congestion_mark {
            self.marks.insert(batch.stream, Mark { region, rate_limit, expires_at: now + MARK_LIFETIME });
        }
    }
}

impl ReplicatedState {
    /// Call it with the timers.
    pub(super) fn update_congestion(&mut self) {
        let byte_count = self.bulk.get_byte_count();
        let is_long = byte_count >= MIN_LONG_QUEUE_BYTES
            && self.bulk.get_longest_duration() >= LONG_QUEUE_DURATION
            && !self.is_in_replay_period();
        let (now, monitor) = (self.now, &mut self.deferral.congestion);
        // A checkpoint also causes a long queue. So a first mark needs a backlog for which this origin already refuses statistics.
        let is_long = is_long && (now < monitor.overloaded_until || self.replicator.is_region_backlogged());
        monitor.meter.add_sample(now, if is_long { byte_count } else { 0 }, self.bulk.get_joined_bytes());
        monitor.marks.retain(|_, mark| now < mark.expires_at);
    }

    /// Returns the rate in the mark of the next batch, which is then needed even without an update.
    pub fn find_due_congestion_mark(&self) -> Option<u64> {
        let monitor = &self.deferral.congestion;
        monitor.meter.rate_limit.filter(|_| {
            self.now >= monitor.next_mark_at
                && self.get_wire_version() >= CONGESTION_WIRE_VERSION
                && self.replicator.is_origin()
                && self.replicator.has_learners()
        })
    }

    pub(in crate::state) fn add_due_congestion_mark(&mut self, payload: &mut Vec<u8>) {
        if let Some(rate_limit) = self.find_due_congestion_mark() {
            self.deferral.congestion.next_mark_at = self.now + MARK_INTERVAL;
            self.deferral.congestion.overloaded_until = self.now + OVERLOAD_DURATION;
            Sections::add_congestion_mark(payload, rate_limit);
        }
    }

    /// Returns the lowest rate, in bytes per second, that over a third of the origins of some region cannot exceed. One slow
    /// failure group thus limits nothing.
    pub fn find_cluster_rate_limit(&self) -> Option<u64> {
        let marks = self.deferral.congestion.marks.values();
        let mut limits = Vec::from_iter(marks.map(|mark| (mark.region, mark.rate_limit)));
        limits.sort_unstable();
        let find_region_limit = |limits: &[(RegionId, u64)]| {
            limits.get(self.get_table().list_open_streams(limits[0].0).count() / 3).map(|limit| limit.1)
        };
        limits.chunk_by(|left, right| left.0 == right.0).filter_map(find_region_limit).min()
    }

    /// Returns the size of the bulk sections that each stream has had since the last call.
    pub fn take_stream_bytes(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.deferral.congestion.stream_bytes).into_values().collect()
    }

    /// Returns the total size of the bulk sections that this replica has appended.
    pub fn get_appended_bulk_bytes(&self) -> u64 {
        self.bulk.get_appended_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The queue joins 1 MB a second, and `get_size` is in kB. Returns its limit at each multiple of 500 ms up to 2.5 s.
    fn list_rate_limits(get_size: impl Fn(u64) -> u64) -> Vec<Option<u64>> {
        let mut meter = QueueMeter::default();
        let add_sample = |time_ms: u64| {
            meter.add_sample(time_ms * MILLISECOND, 1000 * get_size(time_ms) as usize, 1000 * time_ms);
            time_ms.is_multiple_of(500).then_some(meter.rate_limit)
        };
        (10..=2500).step_by(10).filter_map(add_sample).collect()
    }

    #[test]
    fn queue_that_a_stall_has_left_sets_no_limit() {
        assert_eq!(list_rate_limits(|time_ms| if time_ms < 100 { 0 } else { 2500 - time_ms }), [None; 5]);
    }

    #[test]
    fn limit_falls_with_the_size_of_the_queue_and_ends_with_it() {
        let sizes = [150, 600, 5000, 300, 0];
        let expected_limits = [Some(900_000), Some(700_000), Some(500_000), Some(850_000), None];
        assert_eq!(list_rate_limits(|time_ms| sizes[(time_ms as usize - 1) / 500]), expected_limits);
    }
}
