//! Lets the feeds without recent events share their queries, so that a sink's cost follows its events and not its triggers.
//!
//! A dormant feed has no reader and no watcher. For each of those that it would have, one request probes all dormant feeds of
//! the shard, and a feed with an event or an error is awake again. One feed of each kind never becomes dormant, so its reader and
//! its watchers report a shard or a region that cannot be read.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use latchdb_client::{Answer, Client, Query};
use latchdb_command::QueryPacker;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::standby::POLL_INTERVAL;
use crate::cluster::Cluster;

/// With at most this many feeds, none becomes dormant.
const MIN_FEED_COUNT: usize = 16;
/// The first event of a dormant feed waits for up to this long.
const LEADER_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);
/// A feed is probed after the first of these times without an event, and is dormant after the second. So a reader that is
/// too busy to query its feed is not stopped.
const PROBE_DELAY: Duration = Duration::from_secs(45);
const DORMANCY_DELAY: Duration = Duration::from_secs(60);

struct FeedState {
    is_spanning: bool,
    can_be_dormant: bool,
    activity_time: Option<Instant>,
}

impl FeedState {
    fn is_idle(&self, delay: Duration, now: Instant) -> bool {
        self.can_be_dormant && self.activity_time.is_none_or(|time| now - time >= delay)
    }
}

/// Where a task probes which feeds. It corresponds to a `WatcherKey`, or to the leader's reader.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ProbeKey {
    pub region: Option<String>,
    pub is_scanner: bool,
    pub is_spanning: bool,
}

/// The feeds of one sink in one shard.
pub struct DormantFeeds {
    cluster: Cluster,
    group: String,
    shard_index: usize,
    /// By the name of the trigger.
    feeds: Mutex<HashMap<Arc<str>, FeedState>>,
    is_leader: AtomicBool,
    wake_signal: Notify,
}

impl DormantFeeds {
    pub fn new(cluster: Cluster, group: String, shard_index: usize) -> Arc<DormantFeeds> {
        let (feeds, is_leader, wake_signal) = Default::default();
        Arc::new(DormantFeeds { cluster, group, shard_index, feeds, is_leader, wake_signal })
    }

    fn lock_feeds(&self) -> MutexGuard<'_, HashMap<Arc<str>, FeedState>> {
        self.feeds.lock().expect("a panic aborts the process")
    }

    /// `triggers` has the name of each, and whether its keyspace is spanning.
    pub fn set_triggers(&self, mut triggers: Vec<(&str, bool)>) {
        triggers.sort_unstable();
        let (mut feeds, mut has_awake_feed) = (self.lock_feeds(), [false; 2]);
        let old_feeds = std::mem::take(&mut *feeds);
        for &(name, is_spanning) in &triggers {
            let can_be_dormant = std::mem::replace(&mut has_awake_feed[usize::from(is_spanning)], true)
                && triggers.len() > MIN_FEED_COUNT;
            let activity_time = old_feeds.get(name).and_then(|feed| feed.activity_time);
            feeds.insert(name.into(), FeedState { is_spanning, can_be_dormant, activity_time });
        }
    }

    pub fn set_leadership(&self, is_leader: bool) {
        self.is_leader.store(is_leader, Ordering::Relaxed);
    }

    /// Call it whenever a query of the feed of `trigger` returns an event or an error.
    pub fn record_activity(&self, trigger: &str) {
        if let Some(feed) = self.lock_feeds().get_mut(trigger) {
            let now = Instant::now();
            if feed.is_idle(DORMANCY_DELAY, now) {
                self.wake_signal.notify_one();
            }
            feed.activity_time = Some(now);
        }
    }

    pub async fn wait_for_awakening(&self) {
        self.wake_signal.notified().await;
    }

    fn list_triggers(&self, is_included: impl Fn(&FeedState, Instant) -> bool) -> Vec<Arc<str>> {
        let now = Instant::now();
        self.lock_feeds().iter().filter(|(_, feed)| is_included(feed, now)).map(|(name, _)| name.clone()).collect()
    }

    pub fn list_awake_triggers(&self) -> Vec<Arc<str>> {
        self.list_triggers(|feed, now| !feed.is_idle(DORMANCY_DELAY, now))
    }

    pub fn list_all_triggers(&self) -> Vec<Arc<str>> {
        self.list_triggers(|_, _| true)
    }

    pub fn list_probe_keys(&self) -> Vec<ProbeKey> {
        if self.lock_feeds().len() <= MIN_FEED_COUNT {
            return Vec::new();
        }
        let build_key = |region, is_scanner, is_spanning| ProbeKey { region, is_scanner, is_spanning };
        let regions = self.cluster.list_regions().into_iter().map(Some).chain([None]);
        let ordinary_keys =
            regions.flat_map(|region| [false, true].map(|is_scanner| build_key(region.clone(), is_scanner, false)));
        ordinary_keys.chain([build_key(None, false, true)]).collect()
    }

    pub async fn run_probes(self: Arc<Self>, key: ProbeKey, stop: CancellationToken) {
        let create_session = || match &key.region {
            Some(region) => self.cluster.create_region_session(region),
            None => self.cluster.create_session(),
        };
        let probes = async {
            let mut client = create_session();
            for scan_index in 0_usize.. {
                let is_urgent = key.region.is_none() && !key.is_scanner && self.is_leader.load(Ordering::Relaxed);
                sleep(if is_urgent { LEADER_PROBE_INTERVAL } else { POLL_INTERVAL }).await;
                if key.is_scanner {
                    let session = create_session();
                    let names = session.list_connected_replicas(self.shard_index).unwrap_or_default();
                    if names.len() > 1 {
                        let session =
                            session.create_replica_session(self.shard_index, &names[scan_index % names.len()]);
                        _ = timeout(SCAN_TIMEOUT, self.probe_feeds(&session, &key)).await;
                    }
                } else if let Err(error) = self.probe_feeds(&client, &key).await {
                    tracing::debug!("cannot probe the dormant feeds of shard {}: {error}", self.shard_index);
                    client = create_session();
                }
            }
        };
        stop.run_until_cancelled(probes).await;
    }

    async fn probe_feeds(&self, client: &Client, key: &ProbeKey) -> anyhow::Result<()> {
        let triggers =
            self.list_triggers(|feed, now| feed.is_spanning == key.is_spanning && feed.is_idle(PROBE_DELAY, now));
        if triggers.is_empty() {
            return Ok(());
        }
        let (shard_index, shard_count, group) = (self.shard_index as u32, client.get_shard_count() as u32, &self.group);
        let mut packer = QueryPacker::default();
        for trigger in &triggers {
            packer.push(&Query::Feed { trigger, group, shard_index, shard_count, cursor: &[], count: 1 })?;
        }
        let results = match client.submit_queries(packer.finish(), Duration::ZERO).await {
            Ok(results) => results,
            // One feed can cause this, as by a missing right. Their own readers tell which.
            Err(error) if !error.code.is_transient() => vec![Err(error); triggers.len()],
            Err(error) => return Err(error.into()),
        };
        for (trigger, result) in triggers.iter().zip(results) {
            let has_events = matches!(&result, Ok(Answer::Feed { events, .. }) if !events.is_empty());
            if has_events || result.is_err() && !key.is_scanner {
                self.record_activity(trigger);
            }
        }
        Ok(())
    }
}
