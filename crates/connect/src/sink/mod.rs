//! Sinks: each event of the matching triggers is delivered at least once, and acknowledged afterwards.

mod ban_barrier;
mod ban_keys;
mod call_queue;
mod delivery;
mod destination;
mod dormant_feeds;
mod election;
mod event;
mod event_states;
mod feed;
mod key_layout;
mod postgres;
mod postgres_connection;
mod rate_limiter;
mod reader_tokens;
mod replica_scanner;
mod row_batcher;
mod standby;
mod tls;
mod verdict;
mod webhook;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::join_all;
use latchdb_schema::{NamePattern, Schema, Trigger, check_name};
use prometheus_client::metrics::gauge::Gauge;
use serde::Deserialize;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use self::delivery::Deliverer;
use self::destination::{Destination, KafkaSinkConfig, NatsSinkConfig};
use self::dormant_feeds::{DormantFeeds, ProbeKey};
pub use self::election::FailoverConfig;
use self::election::{Election, HEARTBEAT_INTERVAL};
use self::event::EventSource;
use self::event_states::{Exclusion, REDELIVERY_TIMEOUT};
use self::feed::{FeedReader, ShardContext};
use self::postgres::PostgresConfig;
use self::standby::{FeedWatcher, OVERDUE_TIMEOUT, WatcherContext};
use self::verdict::VerdictConfig;
pub use self::webhook::RateLimiters;
use self::webhook::WebhookConfig;
use crate::cluster::Cluster;
use crate::monitoring::{Health, Monitor};

const EVENT_HEALTH_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Fails while no trigger matches, or some feed cannot be read.
    feed_health: Arc<Health>,
    /// See `WatcherContext`.
    region_health: Arc<Health>,
    /// The names of the triggers that this instance delivers, by shard index.
    active_triggers: Mutex<HashMap<usize, Vec<Arc<str>>>>,
    active_trigger_count: Gauge,
}

#[derive(PartialEq, Eq, Hash)]
struct WatcherKey {
    trigger: String,
    region: Option<String>,
    /// Whether it is a `replica_scanner`.
    is_scanner: bool,
    is_of_leader: bool,
}

/// A replica that lacks updates of a spanning keyspace replies `LAGGING`, so the client fails over by itself.
fn needs_region_watchers(schema: &Schema, trigger: &Trigger) -> bool {
    !schema.get_keyspaces()[trigger.keyspace_index as usize].is_spanning()
}

/// Returns the watchers of the feed of `trigger`. The region `None` stands for the preferred replica.
fn list_watcher_keys(cluster: &Cluster, schema: &Schema, trigger: &Trigger, is_of_leader: bool) -> Vec<WatcherKey> {
    let is_ordinary = needs_region_watchers(schema, trigger);
    let mut regions = Vec::from_iter(cluster.list_regions().into_iter().filter(|_| is_ordinary).map(Some));
    if regions.is_empty() {
        regions.push(None);
    }
    let mut keys = Vec::new();
    for region in regions {
        let build_key =
            |is_scanner| WatcherKey { trigger: trigger.name.clone(), region: region.clone(), is_scanner, is_of_leader };
        keys.extend((region.is_some() || !is_of_leader).then(|| build_key(false)));
        keys.extend(is_ordinary.then(|| build_key(true)));
    }
    keys
}

impl Sink {
    pub fn new(
        name: &str,
        config: SinkConfig,
        limiters: &mut RateLimiters,
        monitor: &mut Monitor,
    ) -> anyhow::Result<Sink> {
        check_name("group", &config.group)?;
        let verdicts = config.verdict.as_ref().map(VerdictConfig::build_decider).transpose()?;
        let region_health = monitor.add_component(format!("sinks.{name}.regions"));
        region_health.record_success();
        Ok(Sink {
            region_health,
            name: name.to_owned(),
            deliverer: Arc::new(Deliverer::new(name, Destination::new(name, &config, limiters)?, verdicts, monitor)),
            trigger_pattern: config.trigger,
            group: config.group,
            feed_health: monitor.add_component(format!("sinks.{name}.feed")),
            active_triggers: Mutex::default(),
            active_trigger_count: monitor.add_trigger_gauge(name),
        })
    }

    /// Returns after `shutdown`.
    pub async fn consume_feeds(self, cluster: Cluster, failover: FailoverConfig, shutdown: CancellationToken) {
        let addition = failover.clone().add_keyspace_to_shards(cluster.create_session());
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(addition));
        let deliverer = self.deliverer.clone();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(async move {
            loop {
                tokio::time::sleep(EVENT_HEALTH_INTERVAL).await;
                deliverer.update_event_health();
            }
        }));
        // Each shard has its own election, because an instance can lose its replicas of only one.
        let shard_indexes = 0..cluster.get_shard_count();
        join_all(shard_indexes.map(|index| self.consume_shard(&cluster, index, failover.clone(), &shutdown))).await;
    }

    /// Runs a reader for each matching trigger that is not dormant while this instance is the leader for the shard at `shard_index`, and
    /// the watchers of `list_watcher_keys`.
    async fn consume_shard(
        &self,
        cluster: &Cluster,
        shard_index: usize,
        failover: FailoverConfig,
        shutdown: &CancellationToken,
    ) {
        let Sink { name, trigger_pattern, group, .. } = self;
        let mut election = Election::new(cluster.clone(), failover, &format!("{group}/{trigger_pattern}"), shard_index);
        let (tasks, mut readers) = (TaskTracker::new(), HashMap::<String, DropGuard>::new());
        let mut watchers = HashMap::<WatcherKey, FeedWatcher>::new();
        let watcher_context = WatcherContext::new(self.region_health.clone());
        let (shard_health, mut was_active) = (self.feed_health.create_unlisted_copy(), None);
        let dormant_feeds = DormantFeeds::new(cluster.clone(), group.clone(), shard_index);
        let shard = ShardContext {
            cluster: cluster.clone(),
            shard_index,
            shard_health: shard_health.clone(),
            reader_tokens: Arc::default(),
            dormant_feeds: dormant_feeds.clone(),
        };
        let (mut probes, mut known_schema) = (HashMap::<ProbeKey, DropGuard>::new(), None::<Arc<Schema>>);
        let (mut coverage_failure, mut is_active, mut heartbeat_time) = (None, false, Instant::now());
        while !shutdown.is_cancelled() {
            if Instant::now() >= heartbeat_time {
                let can_deliver = !shard_health.has_lasting_failure() && self.deliverer.is_destination_reachable();
                is_active = election.update_role(can_deliver, self.deliverer.has_slow_calls()).await;
                heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
            }
            watcher_context.set_overdue_timeout(match election.is_leader_slow() && !is_active {
                true => self.deliverer.get_slow_delivery_timeout(),
                false => OVERDUE_TIMEOUT,
            });
            if was_active.replace(is_active) != Some(is_active) {
                let role = if is_active { "active" } else { "on standby" };
                tracing::info!("sink {name:?} is {role} for shard {shard_index}");
            }
            let schemas = cluster.list_schemas();
            let schema = &schemas[shard_index];
            if !known_schema.replace(schema.clone()).is_some_and(|known| Arc::ptr_eq(&known, schema)) {
                let triggers = self.find_triggers(schema).into_iter();
                dormant_feeds.set_triggers(
                    triggers.map(|(name, trigger)| (name, !needs_region_watchers(schema, trigger))).collect(),
                );
            }
            dormant_feeds.set_leadership(is_active);
            let mut old_probes = std::mem::take(&mut probes);
            probes.extend(dormant_feeds.list_probe_keys().into_iter().map(|key| {
                let stop_guard = old_probes.remove(&key).unwrap_or_else(|| {
                    let stop = shutdown.child_token();
                    tasks.spawn(dormant_feeds.clone().run_probes(key.clone(), stop.clone()));
                    stop.drop_guard()
                });
                (key, stop_guard)
            }));
            drop(old_probes);
            let awake_triggers =
                dormant_feeds.list_awake_triggers().into_iter().filter_map(|name| schema.find_trigger(&name));
            let triggers = HashMap::<_, _>::from_iter(awake_triggers.map(|trigger| (trigger.name.as_str(), trigger)));
            if triggers.is_empty() && schemas.iter().all(|schema| self.find_triggers(schema).is_empty()) {
                let error = format!("no trigger \"{trigger_pattern}\" has the group {group:?}");
                shard_health.record_failure(&error);
                self.feed_health.record_failure(&error);
            } else {
                self.feed_health.record_success();
                if readers.is_empty() {
                    // Failures of an earlier term say nothing about the next one.
                    shard_health.record_success();
                }
            }
            match cluster.check_region_coverage() {
                Err(error) if triggers.values().any(|trigger| needs_region_watchers(schema, trigger)) => {
                    // The first check logs nothing, because the clients of the regions connect at the start.
                    match coverage_failure {
                        Some(_) => self.region_health.log_warning(&error),
                        None => coverage_failure = Some(self.region_health.begin_task_failure()),
                    }
                }
                _ => coverage_failure = None,
            }
            shard.reader_tokens.retain_triggers(|name| triggers.contains_key(name));
            readers.retain(|name, _| is_active && triggers.contains_key(name.as_str()));
            let mut old_watchers = std::mem::take(&mut watchers);
            for trigger in triggers.into_values() {
                let create_reader =
                    || FeedReader::new(self, shard.clone(), EventSource::new(schema, trigger), shutdown.child_token());
                for key in list_watcher_keys(cluster, schema, trigger, is_active) {
                    let watcher = old_watchers.remove(&key).unwrap_or_else(|| {
                        let exclusion = if is_active { Exclusion::RunningTaskOrRetry } else { Exclusion::RunningTask };
                        let reader = create_reader().create_secondary(key.region.clone(), exclusion);
                        if key.is_scanner {
                            return FeedWatcher::spawn_scanner(&tasks, watcher_context.clone(), reader);
                        }
                        // The leader's own watchers repeat none of its calls, because of `exclusion`.
                        let takeover_delay = if is_active { Duration::ZERO } else { REDELIVERY_TIMEOUT };
                        FeedWatcher::spawn_task(&tasks, watcher_context.clone(), reader, takeover_delay)
                    });
                    watchers.insert(key, watcher);
                }
                if !is_active {
                    continue;
                }
                readers.entry(trigger.name.clone()).or_insert_with(|| {
                    let (reader, client) = (create_reader(), cluster.create_session());
                    let stop_guard = reader.get_stop_token().clone().drop_guard();
                    let standby_watchers = old_watchers.extract_if(|key, _| key.trigger == trigger.name);
                    let watcher_tasks = Vec::from_iter(standby_watchers.map(|(_, watcher)| watcher.stop_task()));
                    tasks.spawn(async move {
                        // The reader would otherwise repeat the watchers' calls in progress.
                        join_all(watcher_tasks).await;
                        reader.read_events(client).await;
                    });
                    stop_guard
                });
            }
            drop(old_watchers);
            let watched_keys = watchers.iter().filter(|(_, watcher)| watcher.is_delivering()).map(|(key, _)| key);
            let watched_names = watched_keys.map(|key| key.trigger.as_str().into());
            self.record_active_triggers(
                shard_index,
                if is_active { dormant_feeds.list_all_triggers() } else { watched_names.collect() },
            );
            let next_cycle = tokio::time::timeout_at(heartbeat_time.into(), dormant_feeds.wait_for_awakening());
            shutdown.run_until_cancelled(next_cycle).await;
        }
        // Heartbeats continue until the last delivery has ended, so that the next leader repeats none.
        tasks.close();
        while tokio::time::timeout(HEARTBEAT_INTERVAL, tasks.wait()).await.is_err() {
            election.update_role(true, self.deliverer.has_slow_calls()).await;
        }
        election.resign_leadership().await;
    }

    fn record_active_triggers(&self, shard_index: usize, names: Vec<Arc<str>>) {
        let mut active_triggers = self.active_triggers.lock().expect("a panic aborts the process");
        if active_triggers.get(&shard_index) != Some(&names) {
            active_triggers.insert(shard_index, names);
            self.active_trigger_count.set(HashSet::<_>::from_iter(active_triggers.values().flatten()).len() as i64);
        }
        if self.active_trigger_count.get() == 0 {
            self.deliverer.reset_health();
        }
    }

    fn find_triggers<'a>(&self, schema: &'a Schema) -> HashMap<&'a str, &'a Trigger> {
        (schema.iter_named_triggers())
            .filter(|trigger| self.trigger_pattern.matches_name(trigger.name.as_bytes()))
            .filter(|trigger| schema.find_group(&trigger.name, &self.group).is_some())
            .map(|trigger| (trigger.name.as_str(), trigger))
            .collect()
    }
}
