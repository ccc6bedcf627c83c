//! Reads the feed of one trigger in one shard, and handles each event in a task of its own, so that none delays another.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use latchdb_client::{Answer, Client, FeedEvent, Operation, Path, Query, Update};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::Sink;
use super::call_queue::CallQueue;
use super::delivery::Deliverer;
use super::dormant_feeds::DormantFeeds;
use super::event::EventSource;
use super::event_states::Exclusion;
use super::reader_tokens::ReaderTokens;
use crate::backoff::Backoff;
use crate::cluster::Cluster;
use crate::monitoring::Health;

pub const PAGE_SIZE: u32 = 1024;
const MAX_PENDING_EVENT_COUNT: usize = 16_384;
const FEED_WAIT: Duration = Duration::from_secs(2);
/// After this many attempts, a task ends, and the feed returns its event again within 20 s.
const MAX_ATTEMPT_COUNT: usize = 6;

/// What the readers of one shard share.
#[derive(Clone)]
pub struct ShardContext {
    pub cluster: Cluster,
    pub shard_index: usize,
    pub shard_health: Arc<Health>,
    pub reader_tokens: Arc<ReaderTokens>,
    pub dormant_feeds: Arc<DormantFeeds>,
}

#[derive(Clone)]
pub struct FeedReader {
    cluster: Cluster,
    /// The only region in which it reads and acknowledges events. `None` selects the preferred replica.
    region: Option<String>,
    exclusion: Exclusion,
    source: EventSource,
    group: String,
    shard_index: usize,
    deliverer: Arc<Deliverer>,
    call_queue: Arc<CallQueue>,
    reader_tokens: Arc<ReaderTokens>,
    dormant_feeds: Arc<DormantFeeds>,
    /// Fails while no feed of this shard can be read.
    shard_health: Arc<Health>,
    sink_health: Arc<Health>,
    stop: CancellationToken,
}

impl FeedReader {
    pub fn new(sink: &Sink, shard: ShardContext, source: EventSource, stop: CancellationToken) -> Arc<FeedReader> {
        let ShardContext { cluster, shard_index, shard_health, reader_tokens, dormant_feeds } = shard;
        let (group, deliverer, sink_health) = (sink.group.clone(), sink.deliverer.clone(), sink.feed_health.clone());
        let call_queue = Arc::default();
        Arc::new(FeedReader {
            cluster,
            region: None,
            exclusion: Exclusion::None,
            source,
            group,
            shard_index,
            deliverer,
            call_queue,
            reader_tokens,
            dormant_feeds,
            shard_health,
            sink_health,
            stop,
        })
    }

    /// Returns a reader of the same feed that stops with this one, and can also be stopped alone.
    pub fn create_child(&self) -> Arc<FeedReader> {
        Arc::new(FeedReader { stop: self.stop.child_token(), ..self.clone() })
    }

    /// Returns the reader for a watcher of this feed in `region`, which leaves the events that `exclusion` names to other readers.
    pub fn create_secondary(&self, region: Option<String>, exclusion: Exclusion) -> Arc<FeedReader> {
        let shard_health = self.shard_health.create_unlisted_copy();
        Arc::new(FeedReader { region, exclusion, shard_health, ..self.clone() })
    }

    pub fn create_session(&self) -> Client {
        match &self.region {
            Some(region) => self.cluster.create_region_session(region),
            None => self.cluster.create_session(),
        }
    }

    /// Call it before each query of a task that reads this feed continuously with `client`.
    pub fn record_reader_token(&self, client: &Client) {
        self.reader_tokens.record_token((self.source.trigger.clone(), self.region.clone()), client.export_session());
    }

    /// Returns a separate session that continues from the last `record_reader_token` for this feed and region.
    pub fn copy_reader_session(&self) -> anyhow::Result<Client> {
        let client = self.create_session();
        if let Some(token_text) = self.reader_tokens.find_token(&(self.source.trigger.clone(), self.region.clone())) {
            client.join_session(&token_text)?;
        }
        Ok(client)
    }

    pub fn get_region(&self) -> Option<&str> {
        self.region.as_deref()
    }

    pub fn get_shard_index(&self) -> usize {
        self.shard_index
    }

    pub fn get_stop_token(&self) -> &CancellationToken {
        &self.stop
    }

    pub fn get_trigger_name(&self) -> &str {
        &self.source.trigger
    }

    /// Returns after `stop`, once the deliveries in progress are acknowledged.
    pub async fn read_events(self: Arc<Self>, mut client: Client) {
        let (mut cursor, mut backoff) = (Vec::new(), Backoff::default());
        let (mut tasks, mut pending_ids) = (JoinSet::<String>::new(), HashSet::new());
        let mut failure = None;
        loop {
            // IDs are removed only between queries. The session of the next query includes their acknowledgements, so
            // no replica returns those events again.
            while let Some(result) = match tasks.len() < MAX_PENDING_EVENT_COUNT {
                true => tasks.try_join_next(),
                false => tasks.join_next().await,
            } {
                pending_ids.remove(&result.expect("a task is never aborted, and a panic aborts the process"));
            }
            self.record_reader_token(&client);
            let request = async {
                let mut page = pin!(self.read_page(&client, &mut cursor));
                if let Ok(result) = timeout(FEED_WAIT, &mut page).await {
                    return result;
                }
                // The client retries until its request timeout, so the failure begins when the reply is overdue.
                failure.get_or_insert_with(|| self.sink_health.begin_task_failure());
                page.await
            };
            let Some(result) = self.stop.run_until_cancelled(request).await else { break };
            self.shard_health.record_result(&result);
            let Ok(events) = result else {
                failure.get_or_insert_with(|| self.sink_health.begin_task_failure());
                backoff.wait_for_retry().await;
                client = self.create_session();
                continue;
            };
            (backoff, failure) = (Backoff::default(), None);
            for event in events.into_iter().filter(|event| pending_ids.insert(event.event_id.clone())) {
                let (reader, client) = (self.clone(), client.clone());
                let sequence_number = self.call_queue.allocate_sequence_number();
                tasks.spawn(async move {
                    reader.handle_event(&client, &event, sequence_number).await;
                    event.event_id
                });
            }
        }
        tasks.join_all().await;
    }

    pub async fn read_page(&self, client: &Client, cursor: &mut Vec<u8>) -> anyhow::Result<Vec<FeedEvent>> {
        let result = self.query_feed(client, cursor, PAGE_SIZE, FEED_WAIT).await;
        if !result.as_ref().is_ok_and(Vec::is_empty) {
            self.dormant_feeds.record_activity(&self.source.trigger);
        }
        result
    }

    /// Returns whether the feed has an event, without waiting for one.
    pub async fn probe_feed(&self, client: &Client) -> anyhow::Result<bool> {
        let events = timeout(FEED_WAIT, self.query_feed(client, &mut Vec::new(), 1, Duration::ZERO)).await??;
        Ok(events.first().inspect(|_| self.dormant_feeds.record_activity(&self.source.trigger)).is_some())
    }

    async fn query_feed(
        &self,
        client: &Client,
        cursor: &mut Vec<u8>,
        count: u32,
        wait: Duration,
    ) -> anyhow::Result<Vec<FeedEvent>> {
        let (trigger, group) = (self.source.trigger.as_str(), self.group.as_str());
        let (shard_index, shard_count) = (self.shard_index as u32, client.get_shard_count() as u32);
        let query = Query::Feed { trigger, group, shard_index, shard_count, cursor, count };
        match client.submit_query(&query, wait).await.with_context(|| format!("cannot read feed {trigger:?}"))? {
            Answer::Feed { cursor: next_cursor, events } => {
                *cursor = next_cursor;
                Ok(events)
            }
            Answer::Pending => Ok(Vec::new()),
            _ => bail!("the replica sent an unexpected answer for feed {trigger:?}"),
        }
    }

    /// Returns whether the cluster has accepted the acknowledgement.
    async fn acknowledge_event(&self, client: &Client, event: &FeedEvent) -> bool {
        let operation = Operation::FeedAck { trigger: &self.source.trigger, group: &self.group };
        let result = client.submit_update(&Update { key: &event.key, path: Path::ROOT, operation }).await.into_result();
        result
            .inspect(|()| self.deliverer.event_states.record_acknowledgement(&event.event_id))
            .inspect_err(|error| self.deliverer.record_failure(event, &format_args!("cannot acknowledge it: {error}")))
            .is_ok()
    }

    /// `sequence_number` is `None` for a retry.
    async fn attempt_delivery(&self, client: &Client, event: &FeedEvent, sequence_number: Option<u64>) -> bool {
        let FeedReader { deliverer, cluster, source, stop, .. } = self;
        let permit_request = deliverer.acquire_permits(&self.call_queue, sequence_number);
        deliverer.attempt_delivery(cluster, client, source, event, permit_request, stop).await
    }

    /// Makes one attempt, and returns whether `event` is acknowledged.
    pub async fn retry_event(&self, client: &Client, event: &FeedEvent) -> bool {
        let guard = self.deliverer.event_states.begin_task(&event.event_id, self.exclusion, Instant::now());
        guard.is_some()
            && self.attempt_delivery(client, event, None).await
            && self.acknowledge_event(client, event).await
    }

    async fn handle_event(&self, client: &Client, event: &FeedEvent, sequence_number: u64) {
        let Some(_guard) = self.deliverer.event_states.begin_task(&event.event_id, self.exclusion, Instant::now())
        else {
            return;
        };
        let (mut backoff, mut is_handled) = (Backoff::default(), false);
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            is_handled = is_handled
                || self.attempt_delivery(client, event, (attempt_index == 0).then_some(sequence_number)).await;
            if is_handled && self.acknowledge_event(client, event).await {
                return;
            }
            if attempt_index + 1 == MAX_ATTEMPT_COUNT
                || self.stop.run_until_cancelled(backoff.wait_for_retry()).await.is_none()
            {
                return;
            }
        }
    }
}
