//! Commits finished Kafka offsets, after a check that the topic is still the one that they were read from.
//!
//! librdkafka keeps its positions if the topic is created again, or if the brokers' address leads to another cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rdkafka::consumer::{CommitMode, Consumer, ConsumerContext, StreamConsumer};
use rdkafka::{Offset, TopicPartitionList};

use super::offsets::Offsets;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub struct OffsetCommitter<C: ConsumerContext> {
    consumer: Arc<StreamConsumer<C>>,
    topic: Arc<str>,
    cluster_id: Option<String>,
    /// The partitions for which the group has had an offset. Kafka deletes the offsets with their topic.
    committed_partitions: BTreeSet<i32>,
    /// An offset stays here until the broker reports it as committed.
    uncommitted_offsets: Offsets,
}

impl<C: ConsumerContext + 'static> OffsetCommitter<C> {
    pub fn new(consumer: Arc<StreamConsumer<C>>, topic: Arc<str>) -> OffsetCommitter<C> {
        let (committed_partitions, uncommitted_offsets) = Default::default();
        OffsetCommitter { consumer, topic, cluster_id: None, committed_partitions, uncommitted_offsets }
    }

    /// Fails if the topic was replaced. If the commit fails, a later call repeats it for `offsets`.
    pub async fn commit_offsets(&mut self, offsets: Offsets) -> anyhow::Result<()> {
        self.uncommitted_offsets.extend(offsets);
        let consumer = self.consumer.clone();
        let read_state =
            move || (consumer.committed(REQUEST_TIMEOUT), consumer.client().fetch_cluster_id(Duration::ZERO));
        let (committed_offsets, cluster_id) = tokio::task::spawn_blocking(read_state).await?;
        if let Some(cluster_id) = cluster_id {
            let expected_id = self.cluster_id.get_or_insert_with(|| cluster_id.clone());
            ensure!(
                cluster_id == *expected_id,
                "kafka.brokers now lead to cluster {cluster_id:?}, not {expected_id:?}"
            );
        }
        let Ok(committed_offsets) = committed_offsets else { return Ok(()) };
        // The reply has only the assigned partitions. The new owner of any other repeats its uncommitted messages.
        let mut commit_list = TopicPartitionList::new();
        for element in committed_offsets.elements().iter().filter(|element| element.error().is_ok()) {
            let (topic, partition) = (&self.topic, element.partition());
            if let Offset::Offset(committed_offset) = element.offset() {
                self.committed_partitions.insert(partition);
                // A greater offset of the group can be beyond the end of a truncated log, and must be replaced.
                if self.uncommitted_offsets.get(&partition) == Some(&committed_offset) {
                    self.uncommitted_offsets.remove(&partition);
                }
            } else {
                ensure!(
                    !self.committed_partitions.contains(&partition),
                    "the group has lost its offset for partition {partition}, so topic {topic:?} may have been replaced"
                );
            }
            if let Some(&offset) = self.uncommitted_offsets.get(&partition) {
                commit_list.add_partition_offset(topic, partition, Offset::Offset(offset))?;
            }
        }
        if commit_list.count() > 0 {
            self.consumer.commit(&commit_list, CommitMode::Async).context("cannot commit the offsets")?;
        }
        Ok(())
    }
}
