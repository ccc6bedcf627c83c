//! What the readers of NATS and Kafka share: the window of unfinished messages, and the retry queue.
//!
//! A message that keeps failing would hold its share of the window, and the offset of its partition. So it is deferred: it
//! is published to the source's retry queue, which has its own reader and window, and is then acknowledged. Updates are
//! idempotent and unordered, so that changes no result.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ingester::{AttemptResult, Ingester};
use super::losses::LossReporter;
use crate::monitoring::{Health, Monitor};
use crate::publisher::{OutgoingMessage, Publisher};

/// A reader stops reading while its unfinished messages have this size.
pub const MAX_PENDING_BYTES: usize = 16 << 20;
/// Each message counts as at least this many bytes.
const MIN_MESSAGE_BYTES: usize = 256;
const MAX_BATCH_BYTES: usize = 2048 * MIN_MESSAGE_BYTES;
/// How long an incomplete batch waits for more messages.
const BATCH_DELAY: Duration = Duration::from_millis(1);
/// The position of a deferred message in the source queue.
pub const POSITION_HEADER: &str = "Latchdb-Position";

pub trait QueueMessage {
    fn get_payload(&self) -> &[u8];
    fn get_key(&self) -> Option<&[u8]>;
    /// Identifies the message in the queue that has delivered it. It is the same for a redelivery.
    fn format_queue_position(&self) -> String;
    /// Returns the `POSITION_HEADER` of a message of the retry queue.
    fn get_source_position(&self) -> Option<&str>;

    /// Identifies the message in the source queue, also after it was deferred.
    fn format_position(&self) -> String {
        self.get_source_position().map_or_else(|| self.format_queue_position(), str::to_owned)
    }

    fn get_byte_count(&self) -> usize {
        let byte_count = self.get_payload().len() + self.get_key().map_or(0, <[u8]>::len);
        byte_count.clamp(MIN_MESSAGE_BYTES, MAX_PENDING_BYTES - MAX_BATCH_BYTES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueueRole {
    Source,
    Retries,
}

impl QueueRole {
    /// Returns for how long a message must have failed to be deferred. `is_blocking` means that failed messages may keep
    /// others from being applied.
    fn get_deferral_delay(self, is_blocking: bool) -> Duration {
        Duration::from_secs(match (self, is_blocking) {
            (QueueRole::Source, true) => 0,
            (QueueRole::Source, false) => 30,
            // A long backlog rotates, by at most one window in this time.
            (QueueRole::Retries, true) => 10,
            // A new copy does not expire with the retention of the retry queue.
            (QueueRole::Retries, false) => 3600,
        })
    }
}

pub struct RetryQueue {
    /// `None` until the queue exists.
    publisher: Mutex<Option<Arc<Publisher>>>,
    deferred: Counter,
}

impl RetryQueue {
    pub fn new(source_name: &str, monitor: &Monitor) -> RetryQueue {
        RetryQueue { publisher: Mutex::default(), deferred: monitor.add_message_counter(source_name, "deferred") }
    }

    pub fn set_publisher(&self, publisher: Publisher) {
        *self.publisher.lock().expect("a panic aborts the process") = Some(Arc::new(publisher));
    }

    fn get_publisher(&self) -> Option<Arc<Publisher>> {
        self.publisher.lock().expect("a panic aborts the process").clone()
    }
}

/// The reader of one of a source's two queues.
pub struct QueueReader {
    pub role: QueueRole,
    pub ingester: Arc<Ingester>,
    pub health: Arc<Health>,
    pub lag: Gauge,
    pub losses: Arc<LossReporter>,
    pub retry_queue: Arc<RetryQueue>,
    pending_bytes: Arc<Semaphore>,
}

impl QueueReader {
    pub fn new(
        role: QueueRole,
        ingester: Arc<Ingester>,
        health: Arc<Health>,
        lag: Gauge,
        losses: Arc<LossReporter>,
        retry_queue: Arc<RetryQueue>,
    ) -> QueueReader {
        let pending_bytes = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
        QueueReader { role, ingester, health, lag, losses, retry_queue, pending_bytes }
    }

    /// Returns the next messages of `stream`, and a permit for the sum of their byte counts. `None` is its end.
    pub async fn receive_batch<M: QueueMessage>(
        &self,
        stream: &mut (impl Stream<Item = M> + Unpin),
    ) -> Option<(Vec<M>, OwnedSemaphorePermit)> {
        let mut messages = vec![stream.next().await?];
        let mut byte_count = messages[0].get_byte_count();
        for delay in [None, Some(BATCH_DELAY)] {
            if let Some(delay) = delay.filter(|_| byte_count < MAX_BATCH_BYTES) {
                tokio::time::sleep(delay).await;
            }
            while byte_count < MAX_BATCH_BYTES
                && let Some(Some(message)) = tokio::task::unconstrained(stream.next()).now_or_never()
            {
                byte_count += message.get_byte_count();
                messages.push(message);
            }
        }
        Some((messages, self.pending_bytes.clone().acquire_many_owned(byte_count as u32).await.ok()?))
    }

    /// Whether the permits of `receive_batch` hold over half of `MAX_PENDING_BYTES`.
    pub fn is_byte_window_short(&self) -> bool {
        self.pending_bytes.available_permits() < MAX_PENDING_BYTES / 2
    }

    /// Publishes the unfinished messages of `result` that are due to the retry queue. Those that it stores become finished.
    pub async fn defer_messages<M: QueueMessage>(
        &self,
        result: &mut AttemptResult<M>,
        is_window_short: bool,
        get_failure_duration: impl Fn(&M) -> Duration,
    ) {
        let Some(publisher) = self.retry_queue.get_publisher().filter(|_| !result.unfinished.is_empty()) else {
            return;
        };
        // During an outage of the whole cluster, no message behind these could be applied either.
        let delay = self.role.get_deferral_delay(is_window_short && !self.ingester.is_cluster_unavailable());
        let messages =
            Vec::from_iter(result.unfinished.extract_if(.., |message| get_failure_duration(message) >= delay));
        let publications = join_all(messages.iter().map(|message| publish_copy(&publisher, message))).await;
        for (message, publication) in messages.into_iter().zip(publications) {
            match publication {
                Ok(()) => {
                    self.retry_queue.deferred.inc();
                    result.finished.push(message);
                }
                Err(error) => {
                    self.health
                        .log_warning(&error.context(format!("cannot defer message {}", message.format_position())));
                    result.unfinished.push(message);
                }
            }
        }
    }
}

async fn publish_copy(publisher: &Publisher, message: &impl QueueMessage) -> anyhow::Result<()> {
    // With the source position as the idempotency key, JetStream would drop a second copy as a duplicate of the first.
    let (idempotency_key, position) = (&message.format_queue_position(), message.format_position());
    let (key, payload) = (message.get_key(), message.get_payload());
    publisher
        .publish_message(OutgoingMessage { idempotency_key, key, headers: &[(POSITION_HEADER, &position)], payload })
        .await
}

#[cfg(test)]
mod tests {
    use super::*;

    struct KeyedMessage(Vec<u8>);

    impl QueueMessage for KeyedMessage {
        fn get_payload(&self) -> &[u8] {
            b"{}"
        }

        fn get_key(&self) -> Option<&[u8]> {
            Some(&self.0)
        }

        fn format_queue_position(&self) -> String {
            String::new()
        }

        fn get_source_position(&self) -> Option<&str> {
            None
        }
    }

    #[test]
    fn key_counts_toward_the_pending_bytes() {
        assert_eq!(KeyedMessage(vec![0; 100_000]).get_byte_count(), 100_002);
    }
}
