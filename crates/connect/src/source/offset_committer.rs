//! Commits finished Kafka offsets, after a check that the topic is still the one that they were read from.
//!
//! librdkafka keeps its positions if the topic is created again, or if the brokers' address leads to another cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rdkafka::consumer::{CommitMode, Consumer, ConsumerContext, StreamConsumer};
use rdkafka::{Offset, TopicPartitionList};

use super::kafka_inspector::{REQUEST_TIMEOUT, TopicInspector, run_blocking};
use super::offsets::{CommittedOffset, Offsets, SharedOffsets};

pub struct OffsetCommitter<C: ConsumerContext> {
    consumer: Arc<StreamConsumer<C>>,
    inspector: TopicInspector,
    offsets: SharedOffsets,
    /// Whether a partition without a committed offset is read from its first message.
    starts_at_earliest: bool,
    cluster_id: Option<String>,
    /// The partitions for which the group has had an offset. Kafka deletes the offsets with their topic.
    committed_partitions: BTreeSet<i32>,
    /// An offset stays here until the broker reports it as committed.
    uncommitted_offsets: Offsets,
}

impl<C: ConsumerContext + 'static> OffsetCommitter<C> {
    pub fn new(
        consumer: Arc<StreamConsumer<C>>,
        inspector: TopicInspector,
        offsets: SharedOffsets,
        starts_at_earliest: bool,
    ) -> OffsetCommitter<C> {
        let (cluster_id, committed_partitions, uncommitted_offsets) = Default::default();
        OffsetCommitter {
            consumer,
            inspector,
            offsets,
            starts_at_earliest,
            cluster_id,
            committed_partitions,
            uncommitted_offsets,
        }
    }

    /// Fails if the topic was replaced. If the commit fails, a later call repeats it.
    pub async fn commit_offsets(&mut self) -> anyhow::Result<()> {
        self.uncommitted_offsets.extend(self.offsets.lock_tracker().take_finished_offsets());
        let consumer = self.consumer.clone();
        let read_state = move || {
            (consumer.committed(REQUEST_TIMEOUT), consumer.client().fetch_cluster_id(std::time::Duration::ZERO))
        };
        let (committed_offsets, cluster_id) = run_blocking(read_state).await;
        if let Some(cluster_id) = cluster_id {
            let expected_id = self.cluster_id.get_or_insert_with(|| cluster_id.clone());
            ensure!(
                cluster_id == *expected_id,
                "kafka.brokers now lead to cluster {cluster_id:?}, not {expected_id:?}"
            );
        }
        let Ok(committed_offsets) = committed_offsets else { return Ok(()) };
        // The reply has only the assigned partitions. The new owner of any other repeats its uncommitted messages.
        let (topic, mut commits) = (self.inspector.get_topic(), Vec::new());
        for (partition, previous) in CommittedOffset::parse_list(&committed_offsets) {
            if let Some(previous) = previous {
                self.committed_partitions.insert(partition);
                self.offsets.lock_tracker().forget_messages(partition, previous.offset);
                // A greater offset of the group can be beyond the end of a truncated log, and must be replaced.
                if self.uncommitted_offsets.get(&partition) == Some(&previous.offset) {
                    self.uncommitted_offsets.remove(&partition);
                }
            } else {
                ensure!(
                    !self.committed_partitions.contains(&partition),
                    "the group has lost its offset for partition {partition}, so topic {topic:?} may have been replaced"
                );
            }
            commits.push((partition, previous, self.uncommitted_offsets.get(&partition).copied()));
        }
        let needs_log_start = commits.iter().any(|&(partition, previous, offset)| match (previous, offset) {
            (Some(previous), Some(offset)) => self.count_skipped_offsets(partition, previous, offset) > 0,
            (None, None) => self.starts_at_earliest,
            _ => false,
        });
        let log_starts = match needs_log_start {
            true => self.inspector.fetch_log_starts().await,
            false => Offsets::new(),
        };
        let mut commit_list = TopicPartitionList::new();
        for (partition, previous, offset) in commits {
            if let Some(commit) = self.plan_commit(partition, previous, offset, log_starts.get(&partition).copied()) {
                let mut element = commit_list.add_partition(topic, partition);
                element.set_offset(Offset::Offset(commit.offset))?;
                element.set_metadata(commit.format_metadata());
            }
        }
        if commit_list.count() > 0 {
            self.consumer.commit(&commit_list, CommitMode::Async).context("cannot commit the offsets")?;
        }
        Ok(())
    }

    fn count_skipped_offsets(&self, partition: i32, previous: CommittedOffset, end: i64) -> u64 {
        self.offsets.lock_tracker().count_skipped_offsets(partition, previous.offset..end)
    }

    /// `log_start` must have been read after the messages below `offset` were received.
    fn plan_commit(
        &self,
        partition: i32,
        previous: Option<CommittedOffset>,
        offset: Option<i64>,
        log_start: Option<i64>,
    ) -> Option<CommittedOffset> {
        let Some(previous) = previous else {
            // Without an offset, the loss of a partition's first messages would look like the start of a new group.
            let offset = offset.or(log_start.filter(|_| self.starts_at_earliest))?;
            return Some(CommittedOffset { offset, lost_count: 0 });
        };
        let (offset, mut lost_count) = (offset?, previous.lost_count);
        // A skipped offset that the log still covers is a transaction marker, or an aborted or compacted message.
        if self.count_skipped_offsets(partition, previous, offset) > 0 {
            lost_count += self.count_skipped_offsets(partition, previous, offset.min(log_start?));
        }
        Some(CommittedOffset { offset, lost_count })
    }
}
