//! Reads each Kafka partition from a queue of its own, so that a batch that cannot be decoded stops only its partition.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Context;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use rdkafka::consumer::stream_consumer::StreamPartitionQueue;
use rdkafka::consumer::{Consumer, MessageStream, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{BorrowedMessage, Headers};
use rdkafka::{Message, Offset, TopicPartitionList};

use super::kafka::HealthReporter;
use super::kafka_inspector::{REQUEST_TIMEOUT, run_blocking};
use super::reader::{POSITION_HEADER, QueueMessage, QueueReader, QueueRole};
use crate::monitoring::TaskFailure;

const REREAD_DELAY: Duration = Duration::from_secs(1);
/// A partition that has repeated no error for this long is no longer assigned to this consumer.
const FAILURE_RETENTION: Duration = Duration::from_secs(10);

pub struct KafkaMessage {
    topic: Arc<str>,
    pub partition: i32,
    pub offset: i64,
    key: Option<Vec<u8>>,
    payload: Vec<u8>,
    source_position: Option<String>,
}

impl QueueMessage for KafkaMessage {
    fn get_payload(&self) -> &[u8] {
        &self.payload
    }

    fn get_key(&self) -> Option<&[u8]> {
        self.key.as_deref()
    }

    fn format_queue_position(&self) -> String {
        format!("{}/{}/{}", self.topic, self.partition, self.offset)
    }

    fn get_source_position(&self) -> Option<&str> {
        self.source_position.as_deref()
    }
}

/// librdkafka skips such a batch.
fn is_undecodable(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::*;
    matches!(error.rdkafka_error_code(), Some(BadMessage | BadCompression | InvalidMessage | NotImplemented))
}

/// librdkafka reports an unreadable topic only once.
fn needs_new_consumer(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::*;
    matches!(error, KafkaError::MessageConsumptionFatal(_))
        || matches!(error.rdkafka_error_code(), Some(UnknownTopicOrPartition | UnknownTopic | TopicAuthorizationFailed))
}

/// The reading of one queue.
struct QueueCursor<'a> {
    messages: MessageStream<'a, HealthReporter>,
    /// `None` for the consumer's own queue, which has its events and the partitions that were added after its start.
    partition: Option<i32>,
    next_offset: Option<i64>,
    failure: Option<TaskFailure>,
}

pub struct PartitionQueues {
    consumer: Arc<StreamConsumer<HealthReporter>>,
    topic: Arc<str>,
    queues: Vec<(i32, StreamPartitionQueue<HealthReporter>)>,
    reader: Arc<QueueReader>,
    /// The library's position in these partitions can be beyond a batch that it has skipped.
    failed_partitions: Mutex<BTreeSet<i32>>,
}

impl PartitionQueues {
    /// Call it before `consumer` subscribes.
    pub fn new(
        consumer: Arc<StreamConsumer<HealthReporter>>,
        topic: Arc<str>,
        partitions: impl Iterator<Item = i32>,
        reader: Arc<QueueReader>,
    ) -> PartitionQueues {
        let queues =
            partitions.filter_map(|index| Some((index, consumer.split_partition_queue(&topic, index)?))).collect();
        PartitionQueues { consumer, topic, queues, reader, failed_partitions: Mutex::default() }
    }

    fn lock_failed_partitions(&self) -> MutexGuard<'_, BTreeSet<i32>> {
        self.failed_partitions.lock().expect("a panic aborts the process")
    }

    /// After an error, a new consumer must resume from the committed offsets.
    pub fn merge_streams(&self) -> impl Stream<Item = anyhow::Result<KafkaMessage>> {
        let streams = self.queues.iter().map(|(partition, queue)| (Some(*partition), queue.stream()));
        stream::select_all(streams.chain([(None, self.consumer.stream())]).map(
            |(partition, messages)| -> BoxStream<'_, _> {
                let cursor = QueueCursor { messages, partition, next_offset: None, failure: None };
                stream::unfold(cursor, async |mut cursor| Some((self.receive_message(&mut cursor).await, cursor)))
                    .boxed()
            },
        ))
    }

    /// Returns the offset after the last message or transaction marker that each partition has returned.
    pub fn list_positions(&self) -> Vec<(i32, i64)> {
        let (list, failed_partitions) = (self.consumer.position().unwrap_or_default(), self.lock_failed_partitions());
        let elements = list.elements().into_iter().filter(|element| !failed_partitions.contains(&element.partition()));
        Vec::from_iter(elements.filter_map(|element| match element.offset() {
            Offset::Offset(offset) => Some((element.partition(), offset)),
            _ => None,
        }))
    }

    fn copy_message(&self, message: &BorrowedMessage<'_>) -> KafkaMessage {
        let headers = (self.reader.role == QueueRole::Retries).then(|| message.headers()).flatten();
        let position = headers.and_then(|headers| headers.iter().find(|header| header.key == POSITION_HEADER)?.value);
        KafkaMessage {
            topic: self.topic.clone(),
            partition: message.partition(),
            offset: message.offset(),
            key: message.key().map(Vec::from),
            payload: message.payload().unwrap_or_default().to_vec(),
            source_position: position.map(|bytes| bytes.escape_ascii().to_string()),
        }
    }

    async fn receive_message(&self, cursor: &mut QueueCursor<'_>) -> anyhow::Result<KafkaMessage> {
        let (topic, health) = (&self.topic, &self.reader.health);
        loop {
            let result = match cursor.failure {
                Some(_) => tokio::time::timeout(FAILURE_RETENTION, cursor.messages.next()).await,
                None => Ok(cursor.messages.next().await),
            };
            let Ok(result) = result else {
                cursor.failure = None;
                continue;
            };
            let error = match result.context("the consumer has ended")?.map(|message| self.copy_message(&message)) {
                Ok(message) => {
                    if cursor.failure.take().is_some() {
                        self.lock_failed_partitions().remove(&message.partition);
                    }
                    cursor.next_offset = Some(message.offset + 1);
                    return Ok(message);
                }
                Err(error) => error,
            };
            match cursor.partition {
                Some(partition) if is_undecodable(&error) => {
                    self.lock_failed_partitions().insert(partition);
                    cursor.failure.get_or_insert_with(|| health.begin_task_failure());
                    health.log_warning(&format_args!("partition {partition} of topic {topic:?}: {error}"));
                    tokio::time::sleep(REREAD_DELAY).await;
                    self.rewind_partition(partition, cursor.next_offset).await?;
                }
                _ if is_undecodable(&error) || needs_new_consumer(&error) => return Err(error.into()),
                _ => health.record_failure(&format_args!("topic {topic:?}: {error}")),
            }
        }
    }

    /// Discards the fetched messages of `partition`, and continues at `next_offset`, or else at the group's offset.
    async fn rewind_partition(&self, partition: i32, next_offset: Option<i64>) -> anyhow::Result<()> {
        let (consumer, topic) = (self.consumer.clone(), self.topic.clone());
        let seek = run_blocking(move || {
            let mut list = TopicPartitionList::new();
            list.add_partition(&topic, partition);
            let offset = match next_offset {
                Some(offset) => Offset::Offset(offset),
                None => match consumer.committed_offsets(list, REQUEST_TIMEOUT)?.elements()[0].offset() {
                    offset @ Offset::Offset(_) => offset,
                    _ => Offset::Beginning,
                },
            };
            consumer.seek(&topic, partition, offset, REQUEST_TIMEOUT)
        });
        seek.await.with_context(|| format!("cannot read partition {partition} again"))
    }
}
