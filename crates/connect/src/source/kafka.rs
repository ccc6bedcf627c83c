//! Reads a Kafka topic in a consumer group. An offset is committed once every earlier message is finished.

use std::collections::BTreeMap;
use std::future::ready;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, ensure};
use futures::StreamExt;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::BorrowedMessage;
use rdkafka::{ClientConfig, ClientContext, Message, Offset, Statistics, TopicPartitionList};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::ingester::{AttemptResult, Ingester, QueueMessage};
use super::offsets::OffsetTracker;
use crate::backoff::Backoff;
use crate::kafka::{PRODUCER_DEFAULTS, build_client_config, create_producer};
use crate::monitoring::Health;
use crate::publisher::Publisher;

const CONSUMER_DEFAULTS: &[(&str, &str)] = &[
    // librdkafka commits the stored offsets periodically, before a rebalance, and when the consumer is dropped.
    ("enable.auto.offset.store", "false"),
    ("auto.commit.interval.ms", "500"),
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
        if statistics.cgrp.is_none_or(|group| group.state != "up") {
            self.0.record_failure(&"the coordinator of the consumer group is not connected");
        } else {
            self.0.record_success();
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
    consumer: StreamConsumer<HealthReporter>,
    topic: Arc<str>,
    offsets: Mutex<OffsetTracker>,
    dead_letters: Publisher,
    ingester: Arc<Ingester>,
    shutdown: CancellationToken,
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
        Ok(KafkaSource { consumer_config, producer_config, topic: topic.into(), dead_letter_topic })
    }

    pub async fn consume_topic(
        &self,
        ingester: &Arc<Ingester>,
        health: &Arc<Health>,
        shutdown: &CancellationToken,
    ) -> anyhow::Result<()> {
        let consumer = self.consumer_config.create_with_context(HealthReporter(health.clone()));
        let producer = create_producer(&self.producer_config)?;
        let subscription = Arc::new(Subscription {
            consumer: consumer.context("cannot create the Kafka consumer")?,
            topic: self.topic.clone(),
            offsets: Mutex::default(),
            dead_letters: Publisher::Kafka { producer, topic: self.dead_letter_topic.clone() },
            ingester: ingester.clone(),
            shutdown: shutdown.clone(),
        });
        subscription.consumer.subscribe(&[&self.topic]).context("cannot subscribe to kafka.topic")?;
        let mut stream = subscription.consumer.stream().filter_map(|result| {
            let message =
                result.inspect_err(|error| health.record_failure(&format_args!("topic {:?}: {error}", self.topic)));
            ready(message.ok().map(|message| KafkaMessage::new(self.topic.clone(), &message)))
        });
        let tasks = TaskTracker::new();
        while let Some(Some((messages, permit))) =
            shutdown.run_until_cancelled(ingester.receive_batch(&mut stream)).await
        {
            let offsets = messages.iter().map(|message| (message.partition, message.offset + 1)).collect();
            let batch_id = subscription.lock_offsets().add_batch(offsets);
            tasks.spawn(subscription.clone().process_batch(batch_id, messages, permit));
        }
        tasks.close();
        tasks.wait().await;
        drop(stream);
        // Dropping the consumer commits and leaves the group. It blocks while the brokers are unreachable, so it runs
        // on a thread for which the process does not wait.
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        std::thread::spawn(move || drop((subscription, sender)));
        receiver.await.unwrap_or_default();
        Ok(())
    }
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
                self.ingester.ingest_messages(messages, &self.dead_letters).await;
            if unfinished.is_empty() {
                return self.store_offsets(batch_id);
            }
            drop(permit.split(finished.into_iter().map(|message| message.get_byte_count()).sum()));
            messages = unfinished;
            if self.shutdown.run_until_cancelled(backoff.wait_for_retry()).await.is_none() {
                return;
            }
        }
    }

    fn store_offsets(&self, batch_id: u64) {
        // The lock is held until the offsets are stored, so that they are stored in order.
        let mut tracker = self.lock_offsets();
        for (partition, offset) in tracker.finish_batch(batch_id).unwrap_or_default() {
            let mut list = TopicPartitionList::new();
            let result = list.add_partition_offset(&self.topic, partition, Offset::Offset(offset));
            // It fails if the partition has been reassigned. Its new owner then repeats these messages.
            if let Err(error) = result.and_then(|()| self.consumer.store_offsets(&list)) {
                tracing::debug!("cannot store offset {offset} of partition {partition}: {error}");
            }
        }
    }
}
