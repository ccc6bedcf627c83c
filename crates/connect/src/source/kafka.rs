//! Reads a Kafka topic in a consumer group. An offset is committed once every earlier message is finished.

use std::collections::BTreeMap;
use std::future::ready;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::StreamExt;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{ClientConfig, ClientContext, Message, Statistics};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::ingester::{AttemptResult, Ingester, QueueMessage};
use super::offset_committer::OffsetCommitter;
use super::offsets::OffsetTracker;
use crate::backoff::Backoff;
use crate::kafka::{PRODUCER_DEFAULTS, build_client_config, create_producer};
use crate::monitoring::Health;
use crate::publisher::Publisher;

const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
/// A consumer is healthy only after this time without an error, so that one that fails after each start is not.
const MIN_ASSIGNMENT_AGE_MS: i64 = 2000;

const CONSUMER_DEFAULTS: &[(&str, &str)] = &[
    // librdkafka would commit old offsets to a new cluster, so `OffsetCommitter` commits them.
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    // A broker does not verify the batches that it serves.
    ("check.crcs", "true"),
    ("auto.offset.reset", "earliest"),
    // The partitions of a killed instance wait this long. The library's default is 45 s.
    ("session.timeout.ms", "10000"),
    // With the default of 1 s, a fast consumer is idle most of the time.
    ("fetch.queue.backoff.ms", "10"),
    ("topic.metadata.refresh.interval.ms", "10000"),
    ("statistics.interval.ms", "1000"),
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KafkaSourceConfig {
    brokers: Vec<String>,
    topic: String,
    group: String,
    dead_letter_topic: String,
    #[serde(default)]
    properties: BTreeMap<String, String>,
    password_file: Option<PathBuf>,
}

impl KafkaSourceConfig {
    pub fn shares_messages(&self, other: &KafkaSourceConfig) -> bool {
        (&self.topic, &self.group) == (&other.topic, &other.group)
            && self.brokers.iter().any(|broker| other.brokers.contains(broker))
    }
}

struct KafkaMessage {
    topic: Arc<str>,
    partition: i32,
    offset: i64,
    key: Option<Vec<u8>>,
    payload: Vec<u8>,
}

impl KafkaMessage {
    fn new(topic: Arc<str>, message: &BorrowedMessage<'_>) -> KafkaMessage {
        let (key, payload) = (message.key().map(Vec::from), message.payload().unwrap_or_default().to_vec());
        KafkaMessage { topic, partition: message.partition(), offset: message.offset(), key, payload }
    }
}

impl QueueMessage for KafkaMessage {
    fn get_payload(&self) -> &[u8] {
        &self.payload
    }

    fn get_key(&self) -> Option<&[u8]> {
        self.key.as_deref()
    }

    fn format_position(&self) -> String {
        format!("{}/{}/{}", self.topic, self.partition, self.offset)
    }
}

/// Derives the health of the queue from the statistics of librdkafka, which reconnects by itself.
struct HealthReporter(Arc<Health>);

impl ClientContext for HealthReporter {
    fn stats(&self, statistics: Statistics) {
        match statistics.cgrp.filter(|group| group.state == "up") {
            None => self.0.record_failure(&"the coordinator of the consumer group is not connected"),
            Some(group) if group.rebalance_age >= MIN_ASSIGNMENT_AGE_MS => self.0.record_success(),
            Some(_) => {}
        }
    }

    fn error(&self, error: KafkaError, reason: &str) {
        self.0.log_warning(&format_args!("{error}: {reason}"));
    }
}

impl ConsumerContext for HealthReporter {}

pub struct KafkaSource {
    consumer_config: ClientConfig,
    producer_config: ClientConfig,
    topic: Arc<str>,
    dead_letter_topic: String,
}

/// What the tasks of all batches share.
struct Subscription {
    offsets: Mutex<OffsetTracker>,
    dead_letters: Publisher,
    ingester: Arc<Ingester>,
    /// Ends the retries.
    stop: CancellationToken,
}

impl KafkaSource {
    pub fn new(config: KafkaSourceConfig) -> anyhow::Result<KafkaSource> {
        let KafkaSourceConfig { brokers, topic, group, dead_letter_topic, properties, password_file } = config;
        ensure!(!topic.starts_with('^'), "kafka.topic is {topic:?}: expected one topic, not a regular expression");
        ensure!(topic != dead_letter_topic, "kafka.dead_letter_topic must differ from kafka.topic");
        let build_config = |defaults| build_client_config(&brokers, defaults, &properties, password_file.as_deref());
        let (mut consumer_config, producer_config) =
            (build_config(CONSUMER_DEFAULTS)?, build_config(PRODUCER_DEFAULTS)?);
        consumer_config.set("group.id", group);
        // With this protocol, the broker sets the timeout, and librdkafka rejects the property.
        if consumer_config.get("group.protocol") == Some("consumer") {
            ensure!(
                !properties.contains_key("session.timeout.ms"),
                "kafka.properties sets session.timeout.ms, which group.protocol = \"consumer\" does not support"
            );
            consumer_config.remove("session.timeout.ms");
        }
        Ok(KafkaSource { consumer_config, producer_config, topic: topic.into(), dead_letter_topic })
    }

    pub async fn consume_topic(
        &self,
        ingester: &Arc<Ingester>,
        health: &Arc<Health>,
        shutdown: &CancellationToken,
    ) -> anyhow::Result<()> {
        let consumer = self.consumer_config.create_with_context(HealthReporter(health.clone()));
        let consumer: Arc<StreamConsumer<_>> = Arc::new(consumer.context("cannot create the Kafka consumer")?);
        let producer = create_producer(&self.producer_config)?;
        let subscription = Arc::new(Subscription {
            offsets: Mutex::default(),
            dead_letters: Publisher::Kafka { producer, topic: self.dead_letter_topic.clone() },
            ingester: ingester.clone(),
            stop: shutdown.child_token(),
        });
        consumer.subscribe(&[&self.topic]).context("cannot subscribe to kafka.topic")?;
        let (tasks, mut committer) = (TaskTracker::new(), OffsetCommitter::new(consumer.clone(), self.topic.clone()));
        let consumption = async {
            let reception = self.receive_batches(&consumer, &subscription, &tasks, health);
            let error = shutdown.run_until_cancelled(reception).await;
            subscription.stop.cancel();
            tasks.close();
            tasks.wait().await;
            error.map_or(Ok(()), Err)
        };
        let commits = async {
            while !(tasks.is_closed() && tasks.is_empty()) {
                _ = tokio::time::timeout(COMMIT_INTERVAL, tasks.wait()).await;
                let offsets = subscription.lock_offsets().take_finished_offsets();
                committer.commit_offsets(offsets).await?;
            }
            let offsets = subscription.lock_offsets().take_finished_offsets();
            committer.commit_offsets(offsets).await
        };
        // If the topic was replaced, the tasks keep retrying its messages, which nothing would deliver again.
        let result = futures::future::try_join(async { anyhow::Ok(consumption.await) }, commits).await;
        // Dropping the consumer finishes its commits and leaves the group. It blocks while the brokers are unreachable, so it runs
        // on a thread for which the process does not wait.
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        std::thread::spawn(move || drop((committer, consumer, subscription, sender)));
        receiver.await.unwrap_or_default();
        result?.0
    }

    /// Starts a task for each batch. Returns the first error after which a new consumer must resume from the committed offsets.
    async fn receive_batches(
        &self,
        consumer: &StreamConsumer<HealthReporter>,
        subscription: &Arc<Subscription>,
        tasks: &TaskTracker,
        health: &Health,
    ) -> anyhow::Error {
        let mut last_error = anyhow!("the consumer has ended");
        let stream =
            consumer.stream().map(|result| result.map(|message| KafkaMessage::new(self.topic.clone(), &message)));
        let stream = stream.take_while(|result| {
            let error = result.as_ref().err().filter(|error| needs_new_consumer(error));
            ready(error.map(|error| last_error = anyhow!("{error}")).is_none())
        });
        let record_failure =
            |error: &KafkaError| health.record_failure(&format_args!("topic {:?}: {error}", self.topic));
        let mut stream = stream.filter_map(|result| ready(result.inspect_err(record_failure).ok())).fuse().boxed();
        while let Some((messages, permit)) = subscription.ingester.receive_batch(&mut stream).await {
            let offsets = messages.iter().map(|message| (message.partition, message.offset + 1)).collect();
            let batch_id = subscription.lock_offsets().add_batch(offsets);
            tasks.spawn(subscription.clone().process_batch(batch_id, messages, permit));
        }
        drop(stream);
        last_error.context(format!("cannot read topic {:?}", self.topic))
    }
}

/// librdkafka skips a batch that it cannot decode, and reports an unreadable topic only once.
fn needs_new_consumer(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::*;
    let is_undecodable = |code| matches!(code, BadMessage | BadCompression | InvalidMessage | NotImplemented);
    let is_unreadable = |code| matches!(code, UnknownTopicOrPartition | UnknownTopic | TopicAuthorizationFailed);
    matches!(error, KafkaError::MessageConsumptionFatal(_))
        || error.rdkafka_error_code().is_some_and(|code| is_undecodable(code) || is_unreadable(code))
}

impl Subscription {
    fn lock_offsets(&self) -> MutexGuard<'_, OffsetTracker> {
        self.offsets.lock().expect("a panic aborts the process")
    }

    async fn process_batch(
        self: Arc<Self>,
        batch_id: u64,
        mut messages: Vec<KafkaMessage>,
        mut permit: OwnedSemaphorePermit,
    ) {
        let mut backoff = Backoff::default();
        loop {
            let AttemptResult { finished, unfinished } =
                self.ingester.ingest_messages(messages, Some(&self.dead_letters)).await;
            if unfinished.is_empty() {
                return self.lock_offsets().finish_batch(batch_id);
            }
            drop(permit.split(finished.into_iter().map(|message| message.get_byte_count()).sum()));
            messages = unfinished;
            if self.stop.run_until_cancelled(backoff.wait_for_retry()).await.is_none() {
                return;
            }
        }
    }
}
