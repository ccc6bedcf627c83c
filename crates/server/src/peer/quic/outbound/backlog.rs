//! What a connection for frames does about those that wait for its congestion window.

use std::time::{Duration, Instant};

use latchdb_datagram::{PathStatistics, Priority};

use super::BlockWriter;
use crate::peer::quic::endpoint::SEND_BUFFER_BYTES;

/// A second copy that would wait longer is dropped.
const MAX_SECOND_COPY_DELAY: Duration = Duration::from_millis(50);
/// The backlog that a link keeps while its frames also take a detour, which can still turn out to be narrow too.
const MAX_DETOURED_DELAY: Duration = Duration::from_secs(1);

impl BlockWriter<'_> {
    /// Call it before new frames are sent.
    pub(super) fn manage_backlog(&self, now: Instant, priority: Priority, statistics: &PathStatistics) {
        if statistics.is_overflowing || statistics.is_narrow {
            self.report_delivery(now, statistics);
        }
        let Some(capacity) = statistics.capacity_bytes_per_second else { return };
        if priority == Priority::SecondCopy {
            if self.drop_late_frames(capacity, MAX_SECOND_COPY_DELAY) {
                let engine = &self.transport.engine;
                engine
                    .get_frame_router()
                    .get_router()
                    .record_dropped_frame(engine.convert_instant(now), self.link.destination);
            }
        } else if statistics.is_narrow && !self.is_stalled {
            self.report_backlog(now, capacity);
        }
    }

    /// Drops the frames that would wait longer than `max_delay`. They have another path. Returns whether there were any.
    fn drop_late_frames(&self, capacity_bytes_per_second: f64, max_delay: Duration) -> bool {
        let limit_bytes = (capacity_bytes_per_second * max_delay.as_secs_f64()) as usize;
        let dropped_count = self.link.quic.queue.lock().unwrap().drop_oldest_frames(limit_bytes);
        self.transport.metrics.dropped_second_copies.inc_by(dropped_count as u64);
        dropped_count > 0
    }

    /// Tells the router that the relay answers on a congested path, whose late probes are no reason to replace it.
    fn report_delivery(&self, now: Instant, statistics: &PathStatistics) {
        let is_answering = self.sender.get_silence_start().is_none_or(|start| now < start + 2 * statistics.round_trip);
        if is_answering && (statistics.is_overflowing || statistics.capacity_bytes_per_second.is_some()) {
            let engine = &self.transport.engine;
            engine
                .get_frame_router()
                .get_router()
                .record_congested_delivery(engine.convert_instant(now), self.link.destination);
        }
    }

    /// Tells the router how long the newest frame waits for the window.
    fn report_backlog(&self, now: Instant, capacity_bytes_per_second: f64) {
        let payload_rate = capacity_bytes_per_second * self.sender.get_payload_fraction();
        let queued_bytes = self.link.quic.queue.lock().unwrap().count_bytes_before_newest_frame();
        let due_bytes = self.sender.count_due_bytes()
            + SEND_BUFFER_BYTES.saturating_sub(self.connection.datagram_send_buffer_space());
        let delay_s = queued_bytes as f64 / payload_rate + due_bytes as f64 / capacity_bytes_per_second;
        let (engine, router) = (&self.transport.engine, self.transport.engine.get_frame_router());
        let (now, delay_us) = (engine.convert_instant(now), (delay_s * 1e6) as u64);
        if router.get_router().record_backlog(now, self.link.destination, delay_us, payload_rate as u64) {
            self.drop_late_frames(payload_rate, MAX_DETOURED_DELAY);
        }
    }
}
