//! Spreads datagrams evenly over time.
//!
//! QUIC paces a quarter above the rate of its window, in bursts of ten packets. Those overflow the queue of a narrow link.

use std::time::{Duration, Instant};

/// The sending time that a late timer or an idle sender can make up at once.
const MAX_BURST_DURATION: Duration = Duration::from_millis(8);
/// The bytes that QUIC adds to a datagram, and counts in its window.
const PACKET_OVERHEAD_BYTES: usize = 30;

#[derive(Default)]
pub struct Pacer {
    next_send_at: Option<Instant>,
}

impl Pacer {
    /// Returns when the next datagram may be sent, if that is after `now`.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.next_send_at.filter(|&time| now < time)
    }

    /// `bytes_per_second` is `None` while the rate has no limit.
    pub fn record_datagram(&mut self, now: Instant, byte_count: usize, bytes_per_second: Option<f64>) {
        let earliest_at = now.checked_sub(MAX_BURST_DURATION).unwrap_or(now);
        let started_at = self.next_send_at.map_or(earliest_at, |time| time.max(earliest_at));
        let packet_bytes = (byte_count + PACKET_OVERHEAD_BYTES) as f64;
        self.next_send_at = bytes_per_second.map(|rate| started_at + Duration::from_secs_f64(packet_bytes / rate));
    }
}
