//! Reads a Kafka topic in a consumer group. An offset is committed once every earlier message of its partition is finished.

use std::collections::BTreeMap;
use std::future::ready;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use futures::StreamExt;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::{ClientConfig, ClientContext, Statistics};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::kafka_inspector::TopicInspector;
use super::kafka_partitions::{KafkaMessage, PartitionQueues};
use super::offset_committer::OffsetCommitter;
use super::offsets::SharedOffsets;
use super::reader::{QueueMessage, QueueReader, QueueRole};
use crate::backoff::Backoff;
use crate::kafka::{PRODUCER_DEFAULTS, build_client_config, create_producer};
use crate::monitoring::Health;
use crate::publisher::Publisher;

const POSITION_INTERVAL: Duration = Duration::from_secs(1);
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
    // Each partition has its own queue of this size.
    ("queued.max.messages.kbytes", "4096"),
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

/// Derives the health of the queue from the statistics of librdkafka, which reconnects by itself.
pub struct HealthReporter(Arc<Health>);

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

struct TopicConfig {
    topic: Arc<str>,
    consumer_config: ClientConfig,
}

pub struct KafkaSource {
    producer_config: ClientConfig,
    source: TopicConfig,
    retries: TopicConfig,
    dead_letter_topic: String,
}

/// What the tasks of all batches share.
struct Subscription {
    offsets: SharedOffsets,
    dead_letters: Publisher,
    reader: Arc<QueueReader>,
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
        consumer_config.set("group.id", &group);
        // With this protocol, the broker sets the timeout, and librdkafka rejects the property.
        if consumer_config.get("group.protocol") == Some("consumer") {
            ensure!(
                !properties.contains_key("session.timeout.ms"),
                "kafka.properties sets session.timeout.ms, which group.protocol = \"consumer\" does not support"
            );
            consumer_config.remove("session.timeout.ms");
        }
        let mut retry_config = consumer_config.clone();
        retry_config.set("group.id", format!("{group}.retries")).set("auto.offset.reset", "earliest");
        let is_reserved = |character: char| !character.is_ascii_alphanumeric() && !".-".contains(character);
        let retry_topic = format!("{topic}.{}.retries", group.replace(is_reserved, "_"));
        Ok(KafkaSource {
            producer_config,
            source: TopicConfig { topic: topic.into(), consumer_config },
            retries: TopicConfig { topic: retry_topic.into(), consumer_config: retry_config },
            dead_letter_topic,
        })
    }

    pub async fn consume_topic(&self, reader: &Arc<QueueReader>, shutdown: &CancellationToken) -> anyhow::Result<()> {
        let TopicConfig { topic, consumer_config } = match reader.role {
            QueueRole::Source => &self.source,
            QueueRole::Retries => &self.retries,
        };
        let inspector = TopicInspector::new(consumer_config, topic.clone())?;
        let preparation = async {
            if reader.role == QueueRole::Retries {
                inspector.provide_topic(self.source.topic.clone(), &self.producer_config).await?;
            }
            inspector.fetch_leaders().await
        };
        let Some(leaders) = shutdown.run_until_cancelled(preparation).await.transpose()? else { return Ok(()) };
        let producer = create_producer(&self.producer_config)?;
        if reader.role == QueueRole::Retries {
            reader.retry_queue.set_publisher(Publisher::Kafka { producer: producer.clone(), topic: topic.to_string() });
        }
        let consumer = consumer_config.create_with_context(HealthReporter(reader.health.clone()));
        let consumer: Arc<StreamConsumer<_>> = Arc::new(consumer.context("cannot create the Kafka consumer")?);
        let subscription = Arc::new(Subscription {
            offsets: SharedOffsets::default(),
            dead_letters: Publisher::Kafka { producer, topic: self.dead_letter_topic.clone() },
            reader: reader.clone(),
            stop: shutdown.child_token(),
        });
        let queues = PartitionQueues::new(consumer.clone(), topic.clone(), leaders.into_keys(), reader.clone());
        consumer.subscribe(&[topic]).with_context(|| format!("cannot subscribe to topic {topic:?}"))?;
        let starts_at_earliest =
            matches!(consumer_config.get("auto.offset.reset"), Some("earliest" | "smallest" | "beginning"));
        let mut committer =
            OffsetCommitter::new(consumer.clone(), inspector.clone(), subscription.offsets.clone(), starts_at_earliest);
        let tasks = TaskTracker::new();
        let consumption = async {
            let reception = async {
                tokio::select! {
                    error = subscription.receive_batches(&queues, &tasks) => error,
                    never = inspector.report_progress(reader, &subscription.offsets) => match never {},
                }
            };
            let error = shutdown.run_until_cancelled(reception).await;
            subscription.stop.cancel();
            tasks.close();
            tasks.wait().await;
            error.map_or(Ok(()), |error| Err(error.context(format!("cannot read topic {topic:?}"))))
        };
        let commits = async {
            while !(tasks.is_closed() && tasks.is_empty()) {
                _ = tokio::time::timeout(COMMIT_INTERVAL, tasks.wait()).await;
                committer.commit_offsets().await?;
            }
            committer.commit_offsets().await
        };
        // If the topic was replaced, the tasks keep retrying its messages, which nothing would deliver again.
        let result = futures::future::try_join(async { anyhow::Ok(consumption.await) }, commits).await;
        // Dropping the consumer finishes its commits and leaves the group. It blocks while the brokers are unreachable, so it runs
        // on a thread for which the process does not wait.
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        std::thread::spawn(move || drop((queues, committer, consumer, subscription, sender)));
        receiver.await.unwrap_or_default();
        result?.0
    }
}

impl Subscription {
    /// Starts a task for each batch. Returns the first error after which a new consumer must resume from the committed offsets.
    async fn receive_batches(self: &Arc<Self>, queues: &PartitionQueues, tasks: &TaskTracker) -> anyhow::Error {
        let mut last_error = anyhow!("the consumer has ended");
        let stream =
            queues.merge_streams().scan((), |(), result| ready(result.map_err(|error| last_error = error).ok()));
        let (mut stream, mut position_time) = (stream.fuse().boxed().peekable(), Instant::now());
        loop {
            if tokio::time::timeout(POSITION_INTERVAL, Pin::new(&mut stream).peek()).await.is_ok() {
                let Some((messages, permit)) = self.reader.receive_batch(&mut stream).await else { break };
                let mut offsets = self.offsets.lock_tracker();
                messages.iter().for_each(|message| offsets.add_message(message.partition, message.offset));
                tasks.spawn(self.clone().process_batch(messages, permit));
            }
            // At this point, the tracker has every message that the consumer has returned.
            if position_time.elapsed() >= POSITION_INTERVAL {
                position_time = Instant::now();
                for (partition, offset) in queues.list_positions() {
                    self.offsets.lock_tracker().skip_markers(partition, offset);
                }
            }
        }
        drop(stream);
        last_error
    }

    async fn process_batch(self: Arc<Self>, mut messages: Vec<KafkaMessage>, mut permit: OwnedSemaphorePermit) {
        let (mut backoff, start_time) = (Backoff::default(), Instant::now());
        loop {
            let mut result = self.reader.ingester.ingest_messages(messages, Some(&self.dead_letters)).await;
            self.finish_messages(&mut result.finished, &mut permit);
            self.reader.defer_messages(&mut result, self.reader.is_byte_window_short(), |_| start_time.elapsed()).await;
            self.finish_messages(&mut result.finished, &mut permit);
            messages = result.unfinished;
            if messages.is_empty() || self.stop.run_until_cancelled(backoff.wait_for_retry()).await.is_none() {
                return;
            }
        }
    }

    fn finish_messages(&self, messages: &mut Vec<KafkaMessage>, permit: &mut OwnedSemaphorePermit) {
        drop(permit.split(messages.iter().map(QueueMessage::get_byte_count).sum()));
        let mut offsets = self.offsets.lock_tracker();
        messages.drain(..).for_each(|message| offsets.finish_message(message.partition, message.offset));
    }
}
