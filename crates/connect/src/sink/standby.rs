//! Delivers the events that the leader leaves pending.
//!
//! A leader can send heartbeats although it does not receive the events of this region, or cannot reach their verdicts.
//! So a standby watches the first page of each feed, and attempts the events that are overdue. An event that the
//! destination rejects fails here too. Repeated successes show that the leader is at fault, and the standby then delivers the
//! whole feed for `TAKEOVER_DURATION`: see `TakeoverTimer`. If a full page is overdue and fails, it watches the next page.
//!
//! Every instance, also the leader, watches each listed region in this way: see `region_clients`.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::join_all;
use latchdb_client::{Client, FeedEvent};
use tokio::task::JoinHandle;
use tokio_util::sync::DropGuard;
use tokio_util::task::TaskTracker;

use super::feed::{FeedReader, PAGE_SIZE};
use super::replica_scanner::scan_replicas;
use crate::monitoring::Health;

pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Also the interval between the attempts. It exceeds the duration of an election.
pub const OVERDUE_TIMEOUT: Duration = Duration::from_secs(10);
const TAKEOVER_DURATION: Duration = Duration::from_secs(30);
/// Successes that are this far apart are attributed to separate outages of the destination.
const SUCCESS_RETENTION: Duration = Duration::from_secs(120);

/// Delays a takeover. The first success can be the end of an outage of the destination, after which the leader needs up to
/// `delay` to retry its events.
struct TakeoverTimer {
    delay: Duration,
    /// The times of the first and the last success of the current series.
    success_times: Option<(Instant, Instant)>,
}

impl TakeoverTimer {
    /// Call it after the delivery of an overdue event. Returns whether a takeover is due.
    fn record_success(&mut self, now: Instant, overdue_timeout: Duration) -> bool {
        // Consecutive successes can be `overdue_timeout` and one call apart.
        let retention = SUCCESS_RETENTION.max(2 * overdue_timeout);
        let series = self.success_times.filter(|&(_, last_time)| now - last_time < retention);
        let first_time = series.map_or(now, |(first_time, _)| first_time);
        self.success_times = Some((first_time, now));
        now - first_time >= self.delay
    }
}

/// One page of a feed. Each event has the time since which it and all of its predecessors have been pending.
///
/// A leader starts the events in the order of the feed, and serves its feeds in round-robin order. So the events of a
/// backlog that it is reducing are not overdue.
#[derive(Default)]
pub struct PendingEvents(Vec<(FeedEvent, Instant)>);

impl PendingEvents {
    pub fn record_page(&mut self, mut page: Vec<FeedEvent>, now: Instant) {
        let mut page_ids: HashSet<_> = page.iter().map(|event| event.event_id.clone()).collect();
        let unchanged_count = self.0.iter().take_while(|(event, _)| page_ids.remove(&event.event_id)).count();
        self.0.truncate(unchanged_count);
        page.retain(|event| page_ids.contains(&event.event_id));
        self.0.extend(page.into_iter().map(|event| (event, now)));
    }

    pub fn list_overdue_events(&self, now: Instant, timeout: Duration) -> Vec<&FeedEvent> {
        self.0.iter().filter(|(_, time)| now - *time >= timeout).map(|(event, _)| event).collect()
    }
}

/// What the watchers of one shard share.
pub struct WatcherContext {
    /// `OVERDUE_TIMEOUT`, or more while the leader reports slow calls.
    overdue_timeout: Mutex<Duration>,
    /// Fails while some feed cannot be read in some listed region.
    region_health: Arc<Health>,
}

impl WatcherContext {
    pub fn new(region_health: Arc<Health>) -> Arc<WatcherContext> {
        Arc::new(WatcherContext { overdue_timeout: Mutex::new(OVERDUE_TIMEOUT), region_health })
    }

    pub fn set_overdue_timeout(&self, timeout: Duration) {
        *self.overdue_timeout.lock().expect("a panic aborts the process") = timeout;
    }

    pub fn get_overdue_timeout(&self) -> Duration {
        *self.overdue_timeout.lock().expect("a panic aborts the process")
    }
}

/// The task that watches one feed. Dropping it stops the task.
pub struct FeedWatcher {
    task: JoinHandle<()>,
    is_delivering: Arc<AtomicBool>,
    _stop_guard: DropGuard,
}

impl FeedWatcher {
    pub fn spawn_task(
        tasks: &TaskTracker,
        context: Arc<WatcherContext>,
        reader: Arc<FeedReader>,
        takeover_delay: Duration,
    ) -> FeedWatcher {
        let (is_delivering, _stop_guard) = (Arc::<AtomicBool>::default(), reader.get_stop_token().clone().drop_guard());
        FeedWatcher {
            task: tasks.spawn(watch_feed(context, reader, is_delivering.clone(), takeover_delay)),
            is_delivering,
            _stop_guard,
        }
    }

    pub fn spawn_scanner(tasks: &TaskTracker, context: Arc<WatcherContext>, reader: Arc<FeedReader>) -> FeedWatcher {
        let (is_delivering, _stop_guard) = (Arc::<AtomicBool>::default(), reader.get_stop_token().clone().drop_guard());
        FeedWatcher {
            task: tasks.spawn(scan_replicas(context, reader, is_delivering.clone())),
            is_delivering,
            _stop_guard,
        }
    }

    /// True while events are overdue, and during a takeover.
    pub fn is_delivering(&self) -> bool {
        self.is_delivering.load(Ordering::Relaxed)
    }

    /// The task ends once its deliveries in progress are acknowledged.
    pub fn stop_task(self) -> JoinHandle<()> {
        self.task
    }
}

/// Returns once `reader` is stopped.
async fn watch_feed(
    context: Arc<WatcherContext>,
    reader: Arc<FeedReader>,
    is_delivering: Arc<AtomicBool>,
    takeover_delay: Duration,
) {
    let mut takeover_timer = TakeoverTimer { delay: takeover_delay, success_times: None };
    let (mut client, mut pending_events) = (reader.create_session(), PendingEvents::default());
    let (mut next_attempt_time, mut region_failure) = (Instant::now(), None);
    // The cursor of the watched page, and the time of its first read.
    let (mut cursor, mut page_time) = (Vec::new(), None);
    loop {
        let mut next_cursor = cursor.clone();
        let request = async {
            tokio::time::sleep(POLL_INTERVAL).await;
            reader.record_reader_token(&client);
            reader.read_page(&client, &mut next_cursor).await
        };
        let Some(result) = reader.get_stop_token().run_until_cancelled(request).await else { return };
        let page = match result {
            Ok(page) => page,
            Err(error) => {
                if let Some(region) = reader.get_region() {
                    context.region_health.log_warning(&error.context(format!("region {region}")));
                    region_failure.get_or_insert_with(|| context.region_health.begin_task_failure());
                }
                is_delivering.store(false, Ordering::Relaxed);
                client = reader.create_session();
                continue;
            }
        };
        region_failure = None;
        let (now, overdue_timeout) = (Instant::now(), context.get_overdue_timeout());
        pending_events.record_page(page, now);
        let events = pending_events.list_overdue_events(now, overdue_timeout);
        is_delivering.store(!events.is_empty() || !cursor.is_empty(), Ordering::Relaxed);
        let is_page_due = now - *page_time.get_or_insert(now) >= overdue_timeout;
        if !is_page_due || now < next_attempt_time || events.is_empty() && cursor.is_empty() {
            continue;
        }
        let mut is_page_stuck = events.len() == PAGE_SIZE as usize;
        if join_all(events.into_iter().map(|event| reader.retry_event(&client, event))).await.contains(&true) {
            if takeover_timer.record_success(Instant::now(), overdue_timeout) {
                take_over_feed(&reader, &client).await;
            }
            is_page_stuck = false;
        } else {
            next_attempt_time = Instant::now() + OVERDUE_TIMEOUT;
        }
        if is_page_stuck || !cursor.is_empty() {
            cursor = if is_page_stuck { next_cursor } else { Vec::new() };
            (pending_events, page_time) = Default::default();
        }
    }
}

pub async fn take_over_feed(reader: &FeedReader, client: &Client) {
    let (trigger, reader) = (reader.get_trigger_name(), reader.create_child());
    tracing::warn!(
        "the active instance left events of {trigger:?} pending, so this one delivers for {TAKEOVER_DURATION:?}"
    );
    let stop = reader.get_stop_token().clone();
    let timer = async {
        stop.run_until_cancelled(tokio::time::sleep(TAKEOVER_DURATION)).await;
        stop.cancel();
    };
    tokio::join!(reader.read_events(client.clone()), timer);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of a page is an event ID. The pages are half of `OVERDUE_TIMEOUT` apart.
    fn find_overdue_ids(pages: &[&str]) -> String {
        let (mut pending_events, mut now) = (PendingEvents::default(), Instant::now());
        for page in pages {
            now += OVERDUE_TIMEOUT / 2;
            let build_event = |id: char| FeedEvent { key: Vec::new(), event_id: id.to_string(), position: None };
            pending_events.record_page(page.chars().map(build_event).collect(), now);
        }
        pending_events.list_overdue_events(now, OVERDUE_TIMEOUT).iter().map(|event| event.event_id.as_str()).collect()
    }

    #[test]
    fn takeover_needs_a_series_of_successes_that_outlasts_the_delay() {
        let (mut timer, start_time) =
            (TakeoverTimer { delay: Duration::from_secs(25), success_times: None }, Instant::now());
        for (seconds, expected) in [(0, false), (24, false), (25, true), (140, true), (260, false), (285, true)] {
            assert_eq!(
                timer.record_success(start_time + Duration::from_secs(seconds), OVERDUE_TIMEOUT),
                expected,
                "{seconds}"
            );
        }
    }

    #[test]
    fn series_of_successes_continues_if_the_overdue_timeout_exceeds_the_retention() {
        let mut timer = TakeoverTimer { delay: Duration::from_secs(25), success_times: None };
        let (start_time, overdue_timeout) = (Instant::now(), SUCCESS_RETENTION + OVERDUE_TIMEOUT);
        assert!(!timer.record_success(start_time, overdue_timeout));
        assert!(timer.record_success(start_time + overdue_timeout + POLL_INTERVAL, overdue_timeout));
    }

    #[test]
    fn an_event_is_overdue_once_it_and_its_predecessors_stay_pending() {
        assert_eq!(find_overdue_ids(&["ab", "ab"]), "");
        assert_eq!(find_overdue_ids(&["ab", "abc", "cba"]), "ab");
        assert_eq!(find_overdue_ids(&["abcd", "bcd", "cd"]), "");
        assert_eq!(find_overdue_ids(&["abcd", "acd", "ad"]), "a");
        assert_eq!(find_overdue_ids(&["abcd", "bd", "bd", "bd"]), "bd");
    }
}
