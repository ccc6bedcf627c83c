//! Reads a JetStream stream through a durable pull consumer, and acknowledges each message once it is finished.

use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use async_nats::jetstream::consumer::{AckPolicy, PullConsumer, pull};
use async_nats::jetstream::context::GetStreamByNameErrorKind;
use async_nats::jetstream::{self, AckKind, Message, stream};
use futures::StreamExt;
use serde::Deserialize;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::ingester::{AttemptResult, Ingester, QueueMessage};
use crate::monitoring::Health;
use crate::nats::{NatsConnector, check_subject, check_token};
use crate::publisher::Publisher;

/// The messages of a killed instance wait this long. It exceeds the timeout of a request to the cluster.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_UNACKNOWLEDGED_COUNT: i64 = 65_536;
const PREFETCH_COUNT: usize = 8192;
const REDELIVERY_DELAY: Duration = Duration::from_secs(1);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);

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

impl QueueMessage for Message {
    fn get_payload(&self) -> &[u8] {
        &self.payload
    }

    fn get_key(&self) -> Option<&[u8]> {
        None
    }

    /// The time of publication distinguishes the messages of a stream that was deleted and created again.
    fn format_position(&self) -> String {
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

    pub async fn consume_stream(
        &self,
        ingester: &Arc<Ingester>,
        health: &Arc<Health>,
        shutdown: &CancellationToken,
    ) -> anyhow::Result<()> {
        let client = self.connector.open_connection().await?;
        let context = jetstream::new(client.clone());
        let consumer = self.open_consumer(&context).await?;
        self.provide_dead_letter_stream(&context).await?;
        let dead_letters =
            Arc::new(Publisher::Nats { context: context.into(), subject: self.dead_letter_subject.clone() });
        let stream = consumer.stream().max_messages_per_batch(PREFETCH_COUNT).messages().await?;
        let mut stream =
            stream.filter_map(|result| ready(result.inspect_err(|error| health.log_warning(error)).ok())).fuse();
        let tasks = TaskTracker::new();
        let reception = async {
            while let Some((messages, permit)) = ingester.receive_batch(&mut stream).await {
                let (ingester, dead_letters) = (ingester.clone(), dead_letters.clone());
                tasks.spawn(async move {
                    acknowledge_messages(ingester.ingest_messages(messages, &dead_letters).await).await;
                    drop(permit);
                });
            }
        };
        let result = tokio::select! {
            () = reception => Err(anyhow!("the server ended the subscription of consumer {:?}", self.consumer)),
            error = wait_for_consumer_failure(&consumer, health) => Err(error),
            () = shutdown.cancelled() => Ok(()),
        };
        tasks.close();
        tasks.wait().await;
        result?;
        Ok(client.flush().await?)
    }

    async fn open_consumer(&self, context: &jetstream::Context) -> anyhow::Result<PullConsumer> {
        let NatsSource { stream, consumer: name, .. } = self;
        let stream = context.get_stream(stream).await.with_context(|| format!("cannot open stream {stream:?}"))?;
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

    /// Creates a stream for the dead letters, unless one has their subject.
    async fn provide_dead_letter_stream(&self, context: &jetstream::Context) -> anyhow::Result<()> {
        let subject = &self.dead_letter_subject;
        match context.stream_by_subject(subject).await {
            Ok(name) => {
                ensure!(name != self.stream, "dead_letter_subject {subject:?} is in the source stream {name:?}")
            }
            Err(error) if error.kind() == GetStreamByNameErrorKind::NotFound => {
                let name = format!("{}_{}_DEAD_LETTERS", self.stream, self.consumer);
                let config =
                    stream::Config { name: name.clone(), subjects: vec![subject.clone()], ..Default::default() };
                context.create_stream(config).await.with_context(|| format!("cannot create stream {name:?}"))?;
                tracing::info!("created stream {name:?} for dead_letter_subject {subject:?}");
            }
            Err(error) => return Err(error).context("cannot find the stream of dead_letter_subject"),
        }
        Ok(())
    }
}

async fn wait_for_consumer_failure(consumer: &PullConsumer, health: &Health) -> anyhow::Error {
    loop {
        health.record_success();
        tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
        if let Err(error) = consumer.get_info().await {
            return anyhow!(error).context("cannot read the state of the consumer");
        }
    }
}

async fn acknowledge_messages(AttemptResult { finished, unfinished }: AttemptResult<Message>) {
    for (messages, kind) in [(finished, AckKind::Ack), (unfinished, AckKind::Nak(Some(REDELIVERY_DELAY)))] {
        for message in messages {
            // The server delivers a message again if its acknowledgement is lost.
            if let Err(error) = message.ack_with(kind).await {
                tracing::debug!("cannot acknowledge a message: {error}");
            }
        }
    }
}
