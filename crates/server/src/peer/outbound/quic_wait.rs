//! Keeps a backlog out of a new TCP connection until QUIC can take it. See `journal/heals-under-cubic.md`.
//!
//! What a socket has accepted cannot be taken back. It accepts megabytes at once, and without BBR it delivers them at
//! 300 KB/s over a round trip of 160 ms with 0.1% loss.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// About what TCP sends in its first round trip.
const MAX_TCP_BYTES: usize = 16 << 10;
/// The offer and the handshake take two round trips. If UDP is blocked, a new connection delays its backlog this long.
const QUIC_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The state of one TCP connection.
pub(super) struct QuicWait {
    /// `None` if QUIC is not expected, or no longer.
    deadline: Option<Instant>,
    written_bytes: usize,
}

impl QuicWait {
    pub fn new(is_quic_expected: bool) -> QuicWait {
        QuicWait { deadline: is_quic_expected.then(|| Instant::now() + QUIC_TIMEOUT), written_bytes: 0 }
    }

    /// Call it before each write. Returns once TCP may take the `queued_bytes`, or once QUIC has taken them.
    pub async fn wait_before_write(&mut self, queued_bytes: usize, is_quic_active: impl Fn() -> bool) {
        let Some(deadline) = self.deadline else { return };
        self.written_bytes += queued_bytes;
        if self.written_bytes > MAX_TCP_BYTES {
            while !is_quic_active() && Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
            }
            self.deadline = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many milliseconds have passed after each of the writes of `sizes`.
    async fn list_write_times(is_quic_expected: bool, quic_start_ms: u128, sizes: [usize; 3]) -> Vec<u128> {
        let (start, mut wait, mut times) = (Instant::now(), QuicWait::new(is_quic_expected), Vec::new());
        for size in sizes {
            wait.wait_before_write(size, || start.elapsed().as_millis() >= quic_start_ms).await;
            times.push(start.elapsed().as_millis());
        }
        times
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_waits_until_quic_is_active_or_its_timeout_expires() {
        let sizes = [10_000, 10_000, 1 << 20];
        assert_eq!(list_write_times(true, 300, sizes).await, [0, 300, 300]);
        assert_eq!(list_write_times(true, u128::MAX, sizes).await, [0, 1000, 1000]);
        assert_eq!(list_write_times(false, u128::MAX, sizes).await, [0, 0, 0]);
    }
}
