//! Reads the partitions of a topic, their bounds and the group's offsets, without joining the group.
//!
//! It has its own connections, so it reports the lag and the losses of all partitions also while the consumer is blocked.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::Client;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList};

use super::offsets::{CommittedOffset, Offsets, SharedOffsets};
use super::reader::QueueReader;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const INSPECTION_INTERVAL: Duration = Duration::from_secs(2);

/// By partition, the ID of the leading broker, or -1.
type Leaders = BTreeMap<i32, i32>;

pub async fn run_blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(call).await {
        Ok(value) => value,
        // A panic aborts the process, so the runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

/// Returns the leaders of `topic`, and its lowest number of replicas.
fn fetch_layout(client: &Client<impl ClientContext>, topic: &str) -> anyhow::Result<(Leaders, usize)> {
    let metadata = client.fetch_metadata(Some(topic), REQUEST_TIMEOUT).map_err(anyhow::Error::from);
    let layout = metadata.and_then(|metadata| {
        let entry = metadata.topics().first().context("the reply lacks it")?;
        entry.error().map_or(Ok(()), |error| Err(RDKafkaErrorCode::from(error)))?;
        let replica_count = entry.partitions().iter().map(|partition| partition.replicas().len()).min();
        let leaders = entry.partitions().iter().map(|partition| (partition.id(), partition.leader()));
        Ok((leaders.collect(), replica_count.context("it has no partition")?))
    });
    layout.with_context(|| format!("cannot find topic {topic:?}"))
}

/// The library reports each failed attempt to connect as an error, and also logs the first with its cause.
struct QuietContext;

impl ClientContext for QuietContext {
    fn error(&self, error: KafkaError, reason: &str) {
        tracing::debug!("{error}: {reason}");
    }
}

impl ConsumerContext for QuietContext {}

#[derive(Clone)]
pub struct TopicInspector {
    consumer: Arc<BaseConsumer<QuietContext>>,
    topic: Arc<str>,
}

impl TopicInspector {
    pub fn new(consumer_config: &ClientConfig, topic: Arc<str>) -> anyhow::Result<TopicInspector> {
        let consumer = consumer_config.clone().set("statistics.interval.ms", "0").create_with_context(QuietContext);
        Ok(TopicInspector { consumer: Arc::new(consumer.context("cannot create the Kafka consumer")?), topic })
    }

    pub fn get_topic(&self) -> &str {
        &self.topic
    }

    async fn fetch_topic_layout(&self, topic: Arc<str>) -> anyhow::Result<(Leaders, usize)> {
        let consumer = self.consumer.clone();
        run_blocking(move || {
            // The library queues its connection errors, which the group's consumer reports too.
            while consumer.poll(Duration::ZERO).is_some() {}
            fetch_layout(consumer.client(), &topic)
        })
        .await
    }

    pub async fn fetch_leaders(&self) -> anyhow::Result<Leaders> {
        Ok(self.fetch_topic_layout(self.topic.clone()).await?.0)
    }

    /// Creates the topic if it is missing, with as many partitions and replicas as `model_topic`.
    pub async fn provide_topic(&self, model_topic: Arc<str>, producer_config: &ClientConfig) -> anyhow::Result<()> {
        let (topic, (leaders, expected_count)) = (&self.topic, self.fetch_topic_layout(model_topic).await?);
        let layout = match self.fetch_topic_layout(topic.clone()).await {
            Ok(layout) => layout,
            Err(_) => {
                let admin: AdminClient<_> = producer_config.create_with_context(QuietContext)?;
                let new_topic =
                    NewTopic::new(topic, leaders.len() as i32, TopicReplication::Fixed(expected_count as i32));
                let options = AdminOptions::new().request_timeout(Some(REQUEST_TIMEOUT));
                let creation = admin.create_topics([&new_topic], &options).await;
                // A broker without that request may create the topic for this one, which comes from a producer.
                let name = topic.clone();
                let layout = run_blocking(move || fetch_layout(admin.inner(), &name)).await;
                layout.with_context(|| format!("the creation of topic {topic:?} has returned {creation:?}"))?
            }
        };
        ensure!(layout.1 >= expected_count, "topic {topic:?} has {} replicas: expected {expected_count}", layout.1);
        Ok(())
    }

    fn build_partition_list(&self, partitions: impl Iterator<Item = i32>, offset: Offset) -> TopicPartitionList {
        let mut list = TopicPartitionList::new();
        for partition in partitions {
            list.add_partition_offset(&self.topic, partition, offset).expect("a logical offset is valid");
        }
        list
    }

    /// `bound` is `Beginning` or `End`. Each leader gets its own request, so the result lacks only the partitions of failed ones.
    async fn fetch_bounds(&self, leaders: &Leaders, bound: Offset) -> Offsets {
        let mut partitions_by_leader = BTreeMap::<i32, Vec<i32>>::new();
        for (partition, leader) in leaders.iter().filter(|(_, leader)| **leader >= 0) {
            partitions_by_leader.entry(*leader).or_default().push(*partition);
        }
        let requests = partitions_by_leader.into_values().map(|partitions| {
            let (consumer, list) = (self.consumer.clone(), self.build_partition_list(partitions.into_iter(), bound));
            run_blocking(move || consumer.offsets_for_times(list, REQUEST_TIMEOUT))
        });
        let lists = Vec::from_iter(join_all(requests).await.into_iter().flatten());
        let elements = lists.iter().flat_map(TopicPartitionList::elements);
        Offsets::from_iter(elements.filter_map(|element| match (element.error(), element.offset()) {
            (Ok(()), Offset::Offset(offset)) => Some((element.partition(), offset)),
            _ => None,
        }))
    }

    /// Returns the first retained offset of each partition whose leader replies.
    pub async fn fetch_log_starts(&self) -> Offsets {
        self.fetch_bounds(&self.fetch_leaders().await.unwrap_or_default(), Offset::Beginning).await
    }

    pub async fn report_progress(&self, reader: &QueueReader, offsets: &SharedOffsets) -> Infallible {
        let (mut partitions, mut failure) = (BTreeMap::new(), None);
        loop {
            match self.inspect_partitions(&mut partitions, offsets).await {
                Ok(()) => failure = None,
                Err(error) => {
                    failure.get_or_insert_with(|| reader.health.begin_task_failure());
                    reader.health.log_warning(&error);
                }
            }
            reader.lag.set(partitions.values().map(|progress: &PartitionProgress| progress.lag).sum());
            if !partitions.is_empty() {
                let losses = partitions.iter().filter(|(_, progress)| progress.lost_count > 0);
                let parts = Vec::from_iter(
                    losses.map(|(index, progress)| format!("{} in partition {index}", progress.lost_count)),
                );
                let lost_count = partitions.values().map(|progress| progress.lost_count).sum();
                reader.losses.report_loss(
                    reader.role,
                    lost_count,
                    &format!("topic {:?}: {}", self.topic, parts.join(", ")),
                );
            }
            tokio::time::sleep(INSPECTION_INTERVAL).await;
        }
    }

    /// Fails if some partition could not be inspected. That one keeps its previous entry in `partitions`.
    async fn inspect_partitions(
        &self,
        partitions: &mut BTreeMap<i32, PartitionProgress>,
        offsets: &SharedOffsets,
    ) -> anyhow::Result<()> {
        let (topic, leaders) = (&self.topic, self.fetch_leaders().await?);
        // The bounds are read first, so that they show no loss of messages that were committed meanwhile.
        let (starts, ends) =
            tokio::join!(self.fetch_bounds(&leaders, Offset::Beginning), self.fetch_bounds(&leaders, Offset::End));
        let (consumer, list) =
            (self.consumer.clone(), self.build_partition_list(leaders.keys().copied(), Offset::Invalid));
        let list = run_blocking(move || consumer.committed_offsets(list, REQUEST_TIMEOUT)).await;
        let commits =
            CommittedOffset::parse_list(&list.with_context(|| format!("cannot read the offsets for topic {topic:?}"))?);
        let mut result = Ok(());
        for partition in leaders.into_keys() {
            let (Some(&start), Some(&end), Some(commit)) =
                (starts.get(&partition), ends.get(&partition), commits.get(&partition))
            else {
                result = Err(anyhow!("partition {partition} of topic {topic:?} has no reachable leader"));
                continue;
            };
            let commit = commit.unwrap_or(CommittedOffset { offset: start, lost_count: 0 });
            // This part of the loss is added to the group's count once a later message is committed.
            let skipped_count = offsets.lock_tracker().count_skipped_offsets(partition, commit.offset..start);
            let (lag, lost_count) = ((end - commit.offset.max(start)).max(0), commit.lost_count + skipped_count);
            partitions.insert(partition, PartitionProgress { lag, lost_count });
        }
        result
    }
}

struct PartitionProgress {
    lag: i64,
    lost_count: u64,
}
