//! The queue of a link with a limited bandwidth, which all connections and datagrams in one direction share.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::network::Bandwidth;

/// A datagram that would wait longer is dropped. Connections fill half of this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// When each link has sent its queue, by `Bandwidth::link_id`.
#[derive(Clone, Default)]
pub(crate) struct Bottlenecks(Arc<Mutex<HashMap<(usize, bool), Instant>>>);

impl Bottlenecks {
    /// Returns when the last of `byte_count` bytes leaves the queue. Fails with the time at which the queue has room.
    fn queue_bytes(
        &self,
        bandwidth: Option<Bandwidth>,
        byte_count: usize,
        max_delay: Duration,
    ) -> Result<Instant, Instant> {
        let now = Instant::now();
        let Some(Bandwidth { link_id, bytes_per_second }) = bandwidth else { return Ok(now) };
        let mut links = self.0.lock().unwrap();
        let idle_at = links.entry(link_id).or_insert(now);
        if *idle_at > now + max_delay {
            return Err(*idle_at - max_delay);
        }
        *idle_at = now.max(*idle_at) + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
        Ok(*idle_at)
    }

    /// Returns the departure time of a datagram, or `None` if the queue is full.
    pub(super) fn queue_datagram(&self, bandwidth: Option<Bandwidth>, byte_count: usize) -> Option<Instant> {
        self.queue_bytes(bandwidth, byte_count, MAX_QUEUE_DELAY).ok()
    }

    /// Waits for room in the queue, and returns the departure time of a chunk of a connection.
    pub(super) async fn queue_chunk(&self, bandwidth: Option<Bandwidth>, byte_count: usize) -> Instant {
        loop {
            match self.queue_bytes(bandwidth, byte_count, MAX_QUEUE_DELAY / 2) {
                Ok(departure_time) => return departure_time,
                Err(retry_time) => sleep_until(retry_time).await,
            }
        }
    }
}
