//! Reads a JetStream stream through a durable pull consumer, and acknowledges each message once it is finished.

use std::future::ready;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, ensure};
use async_nats::jetstream::consumer::{AckPolicy, PullConsumer, pull};
use async_nats::jetstream::{self, AckKind, Message, stream};
use futures::StreamExt;
use futures::future::{OptionFuture, join};
use serde::Deserialize;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::ingester::AttemptResult;
use super::nats_audit::StreamAuditor;
use super::nats_streams::{OwnStreams, RETRY_SUBJECT_PREFIX};
use super::reader::{MAX_PENDING_BYTES, POSITION_HEADER, QueueMessage, QueueReader, QueueRole};
use super::unparsable_messages::UnparsableMessageReader;
use crate::backoff::Backoff;
use crate::monitoring::Health;
use crate::nats::{NatsConnector, check_subject, check_token};
use crate::publisher::Publisher;

/// The messages of a killed instance wait this long. It exceeds the timeout of a request to the cluster.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_UNACKNOWLEDGED_COUNT: i64 = 65_536;
const PREFETCH_COUNT: usize = 8192;
/// The delay of a retry grows by this much with each delivery, up to `MAX_DELAY_FACTOR` times.
const REDELIVERY_DELAY: Duration = Duration::from_secs(1);
const MAX_DELAY_FACTOR: i64 = 5;
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const DEAD_LETTER_STREAM_WAIT: Duration = Duration::from_secs(2);
/// Each round of acknowledgements costs one request for the state of the consumer.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NatsSourceConfig {
    url: String,
    stream: String,
    consumer: String,
    dead_letter_subject: String,
    ca_file: Option<PathBuf>,
    token_file: Option<PathBuf>,
    credentials_file: Option<PathBuf>,
}

impl NatsSourceConfig {
    pub fn shares_messages(&self, other: &NatsSourceConfig) -> bool {
        (&self.stream, &self.consumer) == (&other.stream, &other.consumer)
            && NatsConnector::shares_server(&self.url, &other.url)
    }
}

impl QueueMessage for Message {
    fn get_payload(&self) -> &[u8] {
        &self.payload
    }

    fn get_key(&self) -> Option<&[u8]> {
        None
    }

    fn get_source_position(&self) -> Option<&str> {
        let is_deferred = self.subject.starts_with(RETRY_SUBJECT_PREFIX);
        Some(self.headers.as_ref().filter(|_| is_deferred)?.get(POSITION_HEADER)?.as_str())
    }

    /// The time of publication distinguishes the messages of a stream that was deleted and created again.
    fn format_queue_position(&self) -> String {
        self.info().map_or_else(
            |_| format!("unknown/{}", rand::random::<u128>()),
            |info| {
                let time = info.published.unix_timestamp_nanos();
                format!("{}/{}/{}/{time}", info.stream, info.consumer, info.stream_sequence)
            },
        )
    }
}

pub struct NatsSource {
    connector: NatsConnector,
    stream: String,
    consumer: String,
    dead_letter_subject: String,
}

impl NatsSource {
    pub fn new(config: NatsSourceConfig) -> anyhow::Result<NatsSource> {
        let NatsSourceConfig { url, stream, consumer, dead_letter_subject, ca_file, token_file, credentials_file } =
            config;
        let connector =
            NatsConnector::new(&url, ca_file.as_deref(), token_file.as_deref(), credentials_file.as_deref())?;
        check_token("nats.stream", &stream)?;
        check_token("nats.consumer", &consumer)?;
        check_subject("nats.dead_letter_subject", &dead_letter_subject)?;
        Ok(NatsSource { connector, stream, consumer, dead_letter_subject })
    }

    pub async fn consume_stream(&self, reader: &Arc<QueueReader>, shutdown: &CancellationToken) -> anyhow::Result<()> {
        let (client, health) = (self.connector.open_connection().await?, &reader.health);
        let context = jetstream::new(client.clone());
        let source = context.get_stream(&self.stream).await;
        let source = source.with_context(|| format!("cannot open stream {:?}", self.stream))?;
        let streams = OwnStreams {
            context: context.clone(),
            source: source.cached_info().config.clone(),
            consumer: self.consumer.clone(),
        };
        let source = match reader.role {
            QueueRole::Source => source,
            QueueRole::Retries => match shutdown.run_until_cancelled(streams.provide_retry_stream()).await {
                Some(result) => result?,
                None => return Ok(()),
            },
        };
        let consumer = self.open_consumer(&source).await?;
        let stop = shutdown.child_token();
        // The retry stream has no limits, so it deletes no unacknowledged message.
        let auditor = match reader.role {
            QueueRole::Source => Some(StreamAuditor::spawn_task(streams.clone(), consumer.clone(), reader.clone())),
            QueueRole::Retries => {
                reader.retry_queue.set_publisher(streams.create_publisher(streams.format_retry_subject()));
                reader.losses.report_loss(QueueRole::Retries, 0, "");
                None
            }
        };
        let dead_letters = Arc::new(OnceLock::new());
        let mut provision = Box::pin(self.provide_dead_letters(&streams, &dead_letters, health));
        let first_audit = OptionFuture::from(auditor.as_ref().map(|auditor| auditor.record_sequences(Vec::new())));
        // Only rejected messages wait longer than this.
        _ = timeout(DEAD_LETTER_STREAM_WAIT, join(&mut provision, first_audit)).await;
        let max_batch = usize::try_from(consumer.cached_info().config.max_batch).ok().filter(|count| *count > 0);
        let prefetch_count = PREFETCH_COUNT.min(max_batch.unwrap_or(usize::MAX));
        let stream = consumer.stream().max_messages_per_batch(prefetch_count).messages().await?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let (unparsable_sender, mut unparsable_messages) = mpsc::channel(1);
        let unparsable_reader = UnparsableMessageReader {
            context: context.clone(),
            stream: source.cached_info().config.name.clone(),
            consumer: self.consumer.clone(),
            sender: unparsable_sender,
            health: health.clone(),
        };
        tokio::spawn(stop.clone().run_until_cancelled_owned(unparsable_reader.scan_after_connections()));
        let redelivery_bytes = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
        let (retry_signal, is_window_short) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
        let reception = async {
            let stream = stream.filter_map(|result| ready(result.inspect_err(|error| health.log_warning(error)).ok()));
            let mut stream = stream.boxed();
            let stream = futures::stream::poll_fn(move |task| match unparsable_messages.poll_recv(task) {
                Poll::Ready(Some(message)) => Poll::Ready(Some(message)),
                _ => stream.poll_next_unpin(task),
            });
            let (sender, mut stream) = (sender, stream.take_until(stop.cancelled()).fuse().boxed());
            while let Some((messages, permit)) = reader.receive_batch(&mut stream).await {
                for (messages, permit) in separate_redeliveries(messages, permit, &redelivery_bytes) {
                    let (reader, dead_letters, sender) = (reader.clone(), dead_letters.clone(), sender.clone());
                    let (retry_signal, is_window_short) = (retry_signal.clone(), is_window_short.clone());
                    tokio::spawn(async move {
                        let mut result = match permit {
                            Some(_) => reader.ingester.ingest_messages(messages, dead_letters.get()).await,
                            None => AttemptResult { finished: Vec::new(), unfinished: messages },
                        };
                        if !result.unfinished.is_empty() {
                            retry_signal.notify_one();
                            reader
                                .defer_messages(
                                    &mut result,
                                    is_window_short.load(Ordering::Relaxed),
                                    estimate_failure_duration,
                                )
                                .await;
                        }
                        // If the receiver has failed, the server delivers the messages again.
                        _ = sender.send((result, permit));
                    });
                }
            }
        };
        let acknowledgement = async {
            let _stop_guard = stop.drop_guard_ref();
            acknowledge_batches(&consumer, receiver, reader, auditor.as_ref(), &is_window_short).await
        };
        let provision = stop.run_until_cancelled(async {
            if dead_letters.get().is_none() {
                provision.await;
            }
            // The cause of a retry can be that the stream of the dead letters was deleted.
            loop {
                retry_signal.notified().await;
                if let Err(error) = streams.provide_dead_letter_stream(&self.dead_letter_subject).await {
                    health.log_warning(&error);
                }
                tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            }
        });
        futures::future::join3(reception, acknowledgement, provision).await.1?;
        ensure!(shutdown.is_cancelled(), "the server ended the subscription of consumer {:?}", self.consumer);
        Ok(client.flush().await?)
    }

    async fn open_consumer(&self, stream: &stream::Stream) -> anyhow::Result<PullConsumer> {
        let name = &self.consumer;
        let config = pull::Config {
            durable_name: Some(name.clone()),
            ack_wait: ACKNOWLEDGEMENT_TIMEOUT,
            max_ack_pending: MAX_UNACKNOWLEDGED_COUNT,
            ..pull::Config::default()
        };
        let consumer = (stream.get_or_create_consumer(name, config).await)
            .with_context(|| format!("cannot open the pull consumer {name:?}"))?;
        let jetstream::consumer::Config { ack_policy, max_deliver, headers_only, .. } = consumer.cached_info().config;
        ensure!(
            ack_policy == AckPolicy::Explicit && max_deliver <= 0 && !headers_only,
            "consumer {name:?} could lose messages with ack_policy {ack_policy:?}, max_deliver {max_deliver} and \
             headers_only {headers_only}: expected Explicit, -1 and false"
        );
        Ok(consumer)
    }

    /// Sets `dead_letters` once their stream is ready. Until then, `health` fails.
    async fn provide_dead_letters(&self, streams: &OwnStreams, dead_letters: &OnceLock<Publisher>, health: &Health) {
        let (_failure, mut backoff) = (health.begin_task_failure(), Backoff::default());
        while let Err(error) = streams.provide_dead_letter_stream(&self.dead_letter_subject).await {
            health.log_warning(&error);
            backoff.wait_for_retry().await;
        }
        dead_letters.get_or_init(|| streams.create_publisher(self.dead_letter_subject.clone()));
    }
}

fn get_delivery_count(message: &Message) -> i64 {
    message.info().map_or(1, |info| info.delivered)
}

/// Returns the sum of the delays before the earlier deliveries of `message`, which is a lower bound.
fn estimate_failure_duration(message: &Message) -> Duration {
    let delay_count = (get_delivery_count(message) - 1).clamp(0, i32::MAX.into());
    let growing_count = delay_count.min(MAX_DELAY_FACTOR);
    let factor = growing_count * (growing_count + 1) / 2 + (delay_count - growing_count) * MAX_DELAY_FACTOR;
    REDELIVERY_DELAY.mul_f64(factor as f64)
}

/// The server sends redeliveries first, so they must not wait for a permit in front of new messages. They have their own
/// budget, `redelivery_bytes`. A part without a permit must be returned to the server.
fn separate_redeliveries(
    mut messages: Vec<Message>,
    mut permit: OwnedSemaphorePermit,
    redelivery_bytes: &Arc<Semaphore>,
) -> impl Iterator<Item = (Vec<Message>, Option<OwnedSemaphorePermit>)> + use<> {
    let redeliveries = Vec::from_iter(messages.extract_if(.., |message| get_delivery_count(message) > 1));
    let byte_count = redeliveries.iter().map(QueueMessage::get_byte_count).sum();
    drop(permit.split(byte_count));
    let redelivery_permit = redelivery_bytes.clone().try_acquire_many_owned(byte_count as u32).ok();
    [(messages, Some(permit)), (redeliveries, redelivery_permit)].into_iter().filter(|part| !part.0.is_empty())
}

/// Returns once every sender is dropped. An acknowledgement names only a sequence number, which belongs to another message
/// after the stream was created again. So each round of them follows a check that the consumer is still the same.
async fn acknowledge_batches(
    consumer: &PullConsumer,
    mut receiver: mpsc::UnboundedReceiver<(AttemptResult<Message>, Option<OwnedSemaphorePermit>)>,
    reader: &QueueReader,
    auditor: Option<&StreamAuditor>,
    is_window_short: &AtomicBool,
) -> anyhow::Result<()> {
    loop {
        let mut batches = Vec::new();
        if timeout(HEALTH_CHECK_INTERVAL, receiver.recv_many(&mut batches, usize::MAX)).await == Ok(0) {
            return Ok(());
        }
        let state = consumer.get_info().await.context("cannot read the state of the consumer")?;
        ensure!(state.created == consumer.cached_info().created, "consumer {:?} was created again", state.name);
        reader.health.record_success();
        reader.lag.set(state.num_pending as i64 + state.num_ack_pending as i64);
        let window_size = state.config.max_ack_pending;
        is_window_short.store(window_size > 0 && state.num_ack_pending as i64 >= window_size / 2, Ordering::Relaxed);
        let finished = batches.iter().flat_map(|(result, _)| &result.finished);
        let sequences = Vec::from_iter(finished.filter_map(|message| Some(message.info().ok()?.stream_sequence)));
        if let Some(auditor) = auditor {
            auditor.record_sequences(sequences).await;
        }
        for (result, _permit) in batches {
            acknowledge_messages(result).await;
        }
        tokio::time::sleep(ACKNOWLEDGEMENT_INTERVAL).await;
    }
}

async fn acknowledge_messages(AttemptResult { finished, unfinished }: AttemptResult<Message>) {
    let acknowledgements = finished.into_iter().map(|message| (AckKind::Ack, message));
    let retries = unfinished.into_iter().map(|message| {
        let delay = REDELIVERY_DELAY * get_delivery_count(&message).clamp(1, MAX_DELAY_FACTOR) as u32;
        (AckKind::Nak(Some(delay)), message)
    });
    for (kind, message) in Vec::from_iter(acknowledgements.chain(retries)) {
        // The server delivers a message again if its acknowledgement is lost.
        if let Err(error) = message.ack_with(kind).await {
            tracing::debug!("cannot acknowledge a message: {error}");
        }
    }
}
