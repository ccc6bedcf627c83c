//! Sinks: each event of the matching triggers is delivered at least once, and acknowledged afterwards.

mod ban_barrier;
mod ban_keys;
mod delivery;
mod destination;
mod election;
mod event;
mod feed;
mod postgres;
mod tls;
mod verdict;
mod webhook;

use std::collections::{HashMap, HashSet};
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
    fn shares_triggers(&self, other: &SinkConfig) -> bool {
        let includes_pattern =
            |outer: &NamePattern, inner: &NamePattern| outer.matches_name(inner.to_string().as_bytes());
        includes_pattern(&self.trigger, &other.trigger) || includes_pattern(&other.trigger, &self.trigger)
    }

    /// Whether some trigger's events would be divided between the two sinks.
    pub fn shares_events(&self, other: &SinkConfig) -> bool {
        self.group == other.group && self.shares_triggers(other)
    }

    /// Whether one sink could make a verdict final that ignores the bans of the other.
    pub fn has_conflicting_bans(&self, other: &SinkConfig) -> bool {
        let verdicts = self.verdict.as_ref().zip(other.verdict.as_ref());
        self.shares_triggers(other) && verdicts.is_some_and(|(own, other)| own.has_conflicting_bans(other))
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
            deliverer: Arc::new(Deliverer::new(name, Destination::new(name, &config)?, verdicts, monitor)),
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
        let (tasks, mut readers) = (TaskTracker::new(), HashMap::<(String, usize), DropGuard>::new());
        let mut was_active = None;
        while !shutdown.is_cancelled() {
            let can_deliver = !self.feed_health.has_lasting_failure() && self.deliverer.is_destination_reachable();
            let is_active = election.update_role(can_deliver).await;
            if was_active.replace(is_active) != Some(is_active) {
                tracing::info!("sink {:?} is {}", self.name, if is_active { "active" } else { "on standby" });
            }
            let schemas = cluster.list_schemas();
            let triggers = self.find_triggers(&schemas);
            if triggers.is_empty() {
                let Sink { trigger_pattern, group, .. } = &self;
                self.feed_health
                    .record_failure(&format_args!("no trigger \"{trigger_pattern}\" has the group {group:?}"));
            } else if readers.is_empty() {
                // Failures of an earlier term say nothing about the next one.
                self.feed_health.record_success();
                self.deliverer.reset_health();
            }
            readers.retain(|(name, index), _| is_active && triggers.contains_key(&(name.as_str(), *index)));
            for ((name, index), trigger) in triggers.into_iter().filter(|_| is_active) {
                readers.entry((name.to_owned(), index)).or_insert_with(|| {
                    let stop = shutdown.child_token();
                    let reader = FeedReader::new(&self, cluster.clone(), &schemas[index], trigger, index, stop.clone());
                    tasks.spawn(reader.read_events());
                    stop.drop_guard()
                });
            }
            let active_names: HashSet<_> = readers.keys().map(|(name, _)| name).collect();
            self.active_trigger_count.set(active_names.len() as i64);
            shutdown.run_until_cancelled(tokio::time::sleep(HEARTBEAT_INTERVAL)).await;
        }
        // Heartbeats continue until the last delivery has ended, so that the next leader repeats none.
        tasks.close();
        while tokio::time::timeout(HEARTBEAT_INTERVAL, tasks.wait()).await.is_err() {
            election.update_role(true).await;
        }
        election.resign_leadership().await;
    }

    /// Returns the matching triggers of each shard, by name and shard index.
    fn find_triggers<'a>(&self, schemas: &'a [Arc<Schema>]) -> HashMap<(&'a str, usize), &'a Trigger> {
        let iter_shard_triggers = |(index, schema): (usize, &'a Arc<Schema>)| {
            (schema.iter_named_triggers())
                .filter(|trigger| self.trigger_pattern.matches_name(trigger.name.as_bytes()))
                .filter(|trigger| schema.find_group(&trigger.name, &self.group).is_some())
                .map(move |trigger| ((trigger.name.as_str(), index), trigger))
        };
        schemas.iter().enumerate().flat_map(iter_shard_triggers).collect()
    }
}
