//! Sources: each message of a queue becomes idempotent updates, and is acknowledged after them.

mod accepted_fills;
mod dead_letters;
mod fields;
mod ingester;
mod kafka;
pub mod keyspaces;
mod mapping;
mod nats;
mod offset_committer;
mod offsets;
mod shard_health;
mod stages;
mod unparsable_messages;

use std::sync::Arc;

use anyhow::bail;
use serde::Deserialize;
use tokio_util::sync::CancellationToken;

use self::ingester::{Ingester, SourceMetrics};
use self::kafka::{KafkaSource, KafkaSourceConfig};
use self::mapping::{Mapping, UpdateConfig};
use self::nats::{NatsSource, NatsSourceConfig};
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
        })
    }

    /// Returns after `shutdown`.
    pub async fn consume_queue(self, cluster: Cluster, shutdown: CancellationToken) {
        let (ingester, mut backoff) =
            (Arc::new(Ingester::new(cluster, self.mapping, self.metrics)), Backoff::default());
        while !shutdown.is_cancelled() {
            let result = match &self.queue {
                Queue::Kafka(source) => source.consume_topic(&ingester, &self.queue_health, &shutdown).await,
                Queue::Nats(source) => source.consume_stream(&ingester, &self.queue_health, &shutdown).await,
            };
            if let Err(error) = result {
                self.queue_health.record_failure(&error);
                backoff.wait_for_retry().await;
            }
        }
    }
}
