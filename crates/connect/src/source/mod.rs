//! Sources: each message of a queue becomes idempotent updates, and is acknowledged after them.

mod dead_letters;
mod ingester;
mod kafka;
mod kafka_inspector;
mod kafka_partitions;
pub mod keyspaces;
mod losses;
mod mapping;
mod nats;
mod nats_audit;
mod nats_streams;
mod offset_committer;
mod offsets;
mod reader;
mod route_breakers;
mod sequence_record;
mod shard_health;
mod stages;
mod unparsable_messages;

use std::sync::Arc;

use anyhow::bail;
use latchdb_template::UpdateConfig;
use prometheus_client::metrics::gauge::Gauge;
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::ingester::{Ingester, SourceMetrics};
use self::kafka::{KafkaSource, KafkaSourceConfig};
use self::losses::LossReporter;
use self::mapping::Mapping;
use self::nats::{NatsSource, NatsSourceConfig};
use self::reader::{QueueReader, QueueRole, RetryQueue};
use crate::backoff::Backoff;
use crate::cluster::Cluster;
use crate::monitoring::{Health, Monitor};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceConfig {
    kafka: Option<KafkaSourceConfig>,
    nats: Option<NatsSourceConfig>,
    updates: Vec<UpdateConfig>,
    /// Texts that are data, although they usually mark a missing value.
    #[serde(default)]
    literals: Vec<String>,
    /// See `LossReporter`.
    #[serde(default)]
    accepted_loss_count: u64,
}

impl SourceConfig {
    /// Whether a broker would divide some queue's messages between the two sources.
    pub fn shares_messages(&self, other: &SourceConfig) -> bool {
        self.kafka.as_ref().zip(other.kafka.as_ref()).is_some_and(|(own, other)| own.shares_messages(other))
            || self.nats.as_ref().zip(other.nats.as_ref()).is_some_and(|(own, other)| own.shares_messages(other))
    }
}

enum Queue {
    Kafka(KafkaSource),
    Nats(NatsSource),
}

pub struct Source {
    queue: Queue,
    mapping: Mapping,
    metrics: SourceMetrics,
    queue_health: Arc<Health>,
    /// Of the source queue and of the retry queue.
    lag_gauges: [Gauge; 2],
    losses: Arc<LossReporter>,
    retry_queue: Arc<RetryQueue>,
}

impl Source {
    pub fn new(name: &str, config: SourceConfig, monitor: &mut Monitor) -> anyhow::Result<Source> {
        let queue = match (config.kafka, config.nats) {
            (Some(config), None) => Queue::Kafka(KafkaSource::new(config)?),
            (None, Some(config)) => Queue::Nats(NatsSource::new(config)?),
            _ => bail!("expected exactly one of the settings kafka and nats"),
        };
        Ok(Source {
            queue,
            mapping: Mapping::new(&config.updates, config.literals)?,
            metrics: SourceMetrics::new(name, monitor),
            queue_health: monitor.add_component(format!("sources.{name}.queue")),
            lag_gauges: ["source", "retries"].map(|queue| monitor.add_lag_gauge(name, queue)),
            losses: Arc::new(LossReporter::new(name, config.accepted_loss_count, monitor)),
            retry_queue: Arc::new(RetryQueue::new(name, monitor)),
        })
    }

    /// Returns after `shutdown`.
    pub async fn consume_queue(self, cluster: Cluster, shutdown: CancellationToken) {
        let ingester = Arc::new(Ingester::new(cluster, self.mapping, self.metrics));
        let (queue, [source_lag, retry_lag]) = (Arc::new(self.queue), self.lag_gauges);
        let roles = [
            (QueueRole::Source, self.queue_health.clone(), source_lag),
            (QueueRole::Retries, self.queue_health.create_child(), retry_lag),
        ];
        let tasks = roles.map(|(role, health, lag)| {
            let (ingester, losses, retry_queue) = (ingester.clone(), self.losses.clone(), self.retry_queue.clone());
            let reader = Arc::new(QueueReader::new(role, ingester, health, lag, losses, retry_queue));
            queue.clone().run_reader(reader, shutdown.clone())
        });
        JoinSet::from_iter(tasks).join_all().await;
    }
}

impl Queue {
    async fn run_reader(self: Arc<Self>, reader: Arc<QueueReader>, shutdown: CancellationToken) {
        let mut backoff = Backoff::default();
        while !shutdown.is_cancelled() {
            let result = match &*self {
                Queue::Kafka(source) => source.consume_topic(&reader, &shutdown).await,
                Queue::Nats(source) => source.consume_stream(&reader, &shutdown).await,
            };
            if let Err(error) = result {
                reader.health.record_failure(&error);
                shutdown.run_until_cancelled(backoff.wait_for_retry()).await;
            }
        }
    }
}
