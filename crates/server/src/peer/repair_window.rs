//! Limits the repair bytes that this replica has in flight within its site. See `journal/heal-queues.md`.
//!
//! In a heal, each member sends to most of its region at once. Every connection has its own congestion window, and together
//! they fill the queues of the network interfaces, in which each hop of a commit then waits. With few writers and small
//! socket buffers, the bytes wait in the queue of the repair lane instead. The limit is a window, so it needs no rate.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use latchdb_command::ReplicaId;
use socket2::Socket;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// The number of connections that write at once.
const WRITER_COUNT: usize = 2;
/// Linux doubles it. Two packets of the largest MTU fit, so no write waits for a delayed acknowledgement.
const LIMITED_BUFFER_BYTES: usize = 64 << 10;
/// A buffer that was limited no longer grows by itself. The kernel reduces this size to its own limit.
const RESTORED_BUFFER_BYTES: usize = 4 << 20;
/// A smaller write, such as the repair of a lost frame, does not wait.
const MIN_LIMITED_BYTES: usize = 16 << 10;
/// Congestion control alone suffices for this many destinations, which are all peers in a region of three.
const MAX_UNLIMITED_DESTINATION_COUNT: usize = 2;
/// How long a destination counts after its last write.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(1);
/// A write continues without its permit after this long, so that a slow or failed peer does not stop the others.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(50);
/// A write takes no further frame after this many bytes, so that it fits `PERMIT_TIMEOUT`.
pub(super) const REPAIR_WRITE_BYTES: usize = 256 << 10;

pub(super) struct RepairWindow {
    permits: Semaphore,
    /// When each destination last had a write of at least `MIN_LIMITED_BYTES`.
    write_times: Mutex<HashMap<ReplicaId, Instant>>,
}

impl Default for RepairWindow {
    fn default() -> RepairWindow {
        RepairWindow { permits: Semaphore::new(WRITER_COUNT), write_times: Mutex::default() }
    }
}

impl RepairWindow {
    /// Returns the number of recent destinations.
    fn record_write(&self, destination: ReplicaId) -> usize {
        let (mut write_times, now) = (self.write_times.lock().unwrap(), Instant::now());
        write_times.insert(destination, now);
        write_times.retain(|_, time| now < *time + ACTIVITY_PERIOD);
        write_times.len()
    }
}

/// One connection of the repair lane within a site.
pub(super) struct RepairConnection<'a> {
    window: &'a RepairWindow,
    destination: ReplicaId,
    socket: Socket,
    is_limited: bool,
}

impl RepairConnection<'_> {
    pub fn new(window: &RepairWindow, destination: ReplicaId, socket: Socket) -> RepairConnection<'_> {
        RepairConnection { window, destination, socket, is_limited: false }
    }

    /// Runs `write`, which writes `byte_count` bytes to this connection, once the window has room.
    pub async fn run_write<T>(&mut self, byte_count: usize, write: impl Future<Output = T>) -> T {
        if byte_count < MIN_LIMITED_BYTES {
            return write.await;
        }
        let is_limited = self.window.record_write(self.destination) > MAX_UNLIMITED_DESTINATION_COUNT;
        if std::mem::replace(&mut self.is_limited, is_limited) != is_limited {
            let _ =
                self.socket.set_send_buffer_size(if is_limited { LIMITED_BUFFER_BYTES } else { RESTORED_BUFFER_BYTES });
        }
        let mut write = std::pin::pin!(write);
        if is_limited {
            let _permit = self.window.permits.acquire().await;
            if let Ok(result) = timeout(PERMIT_TIMEOUT, &mut write).await {
                return result;
            }
        }
        write.await
    }
}
