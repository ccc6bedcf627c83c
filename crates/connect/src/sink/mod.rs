//! Sinks: each event of the matching triggers is delivered at least once, and acknowledged afterwards.

mod delivery;
mod destination;
mod election;
mod event;
mod feed;
mod postgres;
mod tls;
mod verdict;
mod webhook;

use std::collections::HashMap;
use std::sync::Arc;

use latchdb_schema::{NamePattern, Schema, Trigger, check_name};
use prometheus_client::metrics::gauge::Gauge;
use serde::Deserialize;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use self::delivery::Deliverer;
use self::destination::{Destination, KafkaSinkConfig, NatsSinkConfig};
pub use self::election::FailoverConfig;
use self::election::{Election, HEARTBEAT_INTERVAL};
use self::feed::FeedReader;
use self::postgres::PostgresConfig;
use self::verdict::VerdictConfig;
use self::webhook::WebhookConfig;
use crate::cluster::Cluster;
use crate::monitoring::{Health, Monitor};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SinkConfig {
    trigger: NamePattern,
    group: String,
    webhook: Option<WebhookConfig>,
    postgres: Option<PostgresConfig>,
    kafka: Option<KafkaSinkConfig>,
    nats: Option<NatsSinkConfig>,
    verdict: Option<VerdictConfig>,
}

impl SinkConfig {
    /// Whether some trigger's events would be divided between the two sinks.
    pub fn shares_events(&self, other: &SinkConfig) -> bool {
        let includes_pattern =
            |outer: &NamePattern, inner: &NamePattern| outer.matches_name(inner.to_string().as_bytes());
        self.group == other.group
            && (includes_pattern(&self.trigger, &other.trigger) || includes_pattern(&other.trigger, &self.trigger))
    }
}

pub struct Sink {
    name: String,
    trigger_pattern: NamePattern,
    group: String,
    deliverer: Arc<Deliverer>,
    /// Fails while no trigger matches, or no feed can be read. One unreadable feed is only a task failure, so that the
    /// leader keeps delivering the others.
    feed_health: Arc<Health>,
    active_trigger_count: Gauge,
}

impl Sink {
    pub fn new(name: &str, config: SinkConfig, monitor: &mut Monitor) -> anyhow::Result<Sink> {
        check_name("group", &config.group)?;
        let verdicts = config.verdict.as_ref().map(VerdictConfig::build_decider).transpose()?;
        Ok(Sink {
            name: name.to_owned(),
            deliverer: Arc::new(Deliverer::new(name, Destination::new(&config)?, verdicts, monitor)),
            trigger_pattern: config.trigger,
            group: config.group,
            feed_health: monitor.add_component(format!("sinks.{name}.feed")),
            active_trigger_count: monitor.add_trigger_gauge(name),
        })
    }

    /// Runs a reader for each matching trigger and shard while this instance is the leader. Returns after `shutdown`.
    pub async fn consume_feeds(self, cluster: Cluster, failover: FailoverConfig, shutdown: CancellationToken) {
        tokio::spawn(
            shutdown
                .clone()
                .run_until_cancelled_owned(failover.clone().add_keyspace_to_shards(cluster.create_session())),
        );
        let mut election =
            Election::new(cluster.clone(), failover, &format!("{}/{}", self.group, self.trigger_pattern));
        let (tasks, mut readers) = (TaskTracker::new(), HashMap::<String, DropGuard>::new());
        let mut was_active = None;
        while !shutdown.is_cancelled() {
            let can_deliver = !self.feed_health.has_lasting_failure() && self.deliverer.is_destination_reachable();
            let is_active = election.update_role(can_deliver).await;
            if was_active.replace(is_active) != Some(is_active) {
                tracing::info!("sink {:?} is {}", self.name, if is_active { "active" } else { "on standby" });
            }
            let schema = cluster.get_schema();
            let triggers = self.find_triggers(&schema);
            if triggers.is_empty() {
                let Sink { trigger_pattern, group, .. } = &self;
                self.feed_health
                    .record_failure(&format_args!("no trigger \"{trigger_pattern}\" has the group {group:?}"));
            } else if readers.is_empty() {
                // Failures of an earlier term say nothing about the next one.
                self.feed_health.record_success();
                self.deliverer.reset_health();
            }
            readers.retain(|name, _| is_active && triggers.contains_key(name.as_str()));
            for trigger in triggers.into_values().filter(|_| is_active) {
                readers.entry(trigger.name.clone()).or_insert_with(|| {
                    let stop = shutdown.child_token();
                    for index in 0..cluster.get_shard_count() {
                        tasks.spawn(
                            FeedReader::new(&self, cluster.clone(), &schema, trigger, index, stop.clone())
                                .read_events(),
                        );
                    }
                    stop.drop_guard()
                });
            }
            self.active_trigger_count.set(readers.len() as i64);
            shutdown.run_until_cancelled(tokio::time::sleep(HEARTBEAT_INTERVAL)).await;
        }
        // Heartbeats continue until the last delivery has ended, so that the next leader repeats none.
        tasks.close();
        while tokio::time::timeout(HEARTBEAT_INTERVAL, tasks.wait()).await.is_err() {
            election.update_role(true).await;
        }
        election.resign_leadership().await;
    }

    fn find_triggers<'a>(&self, schema: &'a Schema) -> HashMap<&'a str, &'a Trigger> {
        (schema.iter_named_triggers())
            .filter(|trigger| self.trigger_pattern.matches_name(trigger.name.as_bytes()))
            .filter(|trigger| schema.find_group(&trigger.name, &self.group).is_some())
            .map(|trigger| (trigger.name.as_str(), trigger))
            .collect()
    }
}
