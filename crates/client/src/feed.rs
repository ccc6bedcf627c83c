//! Consumes the events of a trigger.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use latchdb_command::{Answer, CommandError, ErrorCode, FeedEvent, Operation, Path, Query, Update};
use latchdb_protocol::DEFAULT_FEED_COUNT;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::query::validate_wait;
use crate::transport::build_unexpected_reply_error;
use crate::{Client, UpdateBatch};

/// How often the other shards are read while the answer of one is overdue.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedOptions {
    pub trigger: String,
    pub group: String,
    /// This consumer receives one of `shard_count` disjoint parts of the events.
    pub shard_index: u32,
    pub shard_count: u32,
    /// The maximum number of events that one call returns.
    pub page_size: u32,
}

impl FeedOptions {
    pub fn new(trigger: impl Into<String>, group: impl Into<String>) -> FeedOptions {
        let (trigger, group) = (trigger.into(), group.into());
        FeedOptions { trigger, group, shard_index: 0, shard_count: 1, page_size: DEFAULT_FEED_COUNT }
    }
}

/// The cursor after a page, and its events.
type Page = (Vec<u8>, Vec<FeedEvent>);

/// Receives each event at least once. Make its effect idempotent with `event_id`, and acknowledge it afterwards.
#[derive(Debug)]
pub struct FeedConsumer {
    client: Client,
    options: FeedOptions,
    /// One for each shard, unless a single shard has the whole part, as it has for `FEED .. SHARD`.
    cursors: Vec<Vec<u8>>,
    /// They outlive a call, so that a busy shard does not starve a slower one.
    reads: ShardReads,
}

/// At most one request for each shard. Dropping it cancels them.
#[derive(Debug, Default)]
struct ShardReads {
    tasks: JoinSet<(usize, Result<Page, CommandError>)>,
    /// When the wait of each request ends, by shard.
    wait_ends: HashMap<usize, Instant>,
}

impl Client {
    /// Returns a consumer in this session, which starts at the group's first unacknowledged event of every shard.
    pub fn create_feed_consumer(&self, options: FeedOptions) -> FeedConsumer {
        let is_in_one_shard = (options.shard_count as usize).is_multiple_of(self.get_shard_count());
        let cursors = vec![Vec::new(); if is_in_one_shard { 1 } else { self.get_shard_count() }];
        FeedConsumer { client: self.clone(), options, cursors, reads: ShardReads::default() }
    }
}

impl FeedConsumer {
    /// Returns the next events as soon as there are any, or none after `wait`. Dropping the future skips no event.
    ///
    /// An empty list means that every shard has answered. After the error of one shard, call it again for the others.
    pub async fn receive_events(&mut self, wait: Duration) -> Result<Vec<FeedEvent>, CommandError> {
        validate_wait(wait)?;
        let shard_count = self.cursors.len();
        if shard_count == 1 {
            let events;
            (self.cursors[0], events) = self.read_page(0, wait).await?;
            return Ok(events);
        }
        let wait_end = Instant::now() + wait;
        if self.reads.wait_ends.values().any(|&earlier_end| earlier_end >= wait_end) {
            self.reads = ShardReads::default();
        }
        let (mut open_shards, mut retired_count) = (HashSet::<usize>::from_iter(0..shard_count), 0);
        loop {
            (0..shard_count).for_each(|shard_index| self.start_read(shard_index, wait_end));
            let poll_time = wait_end.max(Instant::now()) + POLL_INTERVAL;
            while let Ok(Some(joined)) = timeout_at(poll_time, self.reads.tasks.join_next()).await {
                let (shard_index, result) = joined.expect("a read does not panic, and is aborted only with its set");
                let is_of_earlier_call = self.reads.wait_ends.remove(&shard_index) != Some(wait_end);
                let has_closed_shard = !is_of_earlier_call && open_shards.remove(&shard_index);
                match result {
                    Ok((cursor, events)) => {
                        self.cursors[shard_index] = cursor;
                        if !events.is_empty() {
                            return Ok(events);
                        }
                    }
                    // A keyspace is retired in one shard after another.
                    Err(error) => {
                        retired_count += usize::from(has_closed_shard);
                        if error.code != ErrorCode::Retired || retired_count == shard_count {
                            return Err(error);
                        }
                    }
                }
                if is_of_earlier_call {
                    self.start_read(shard_index, wait_end);
                } else if open_shards.is_empty() {
                    return Ok(Vec::new());
                }
            }
        }
    }

    /// It has no effect while the shard has a request.
    fn start_read(&mut self, shard_index: usize, wait_end: Instant) {
        if !self.reads.wait_ends.contains_key(&shard_index) {
            let read = self.read_page(shard_index, wait_end.saturating_duration_since(Instant::now()));
            self.reads.tasks.spawn(async move { (shard_index, read.await) });
            self.reads.wait_ends.insert(shard_index, wait_end);
        }
    }

    fn read_page(&self, index: usize, wait: Duration) -> impl Future<Output = Result<Page, CommandError>> + use<> {
        let (client, options, cursor) = (self.client.clone(), self.options.clone(), self.cursors[index].clone());
        let multiplier = self.cursors.len() as u32;
        async move {
            let FeedOptions { ref trigger, ref group, shard_index, shard_count, page_size: count } = options;
            // A shard serves its part `i` of `n` as part `i * N + index` of `n * N`.
            let shard_index = shard_index.saturating_mul(multiplier).saturating_add(index as u32);
            let shard_count = shard_count.checked_mul(multiplier).ok_or_else(|| {
                CommandError::new_malformed(format!("shard_count {shard_count} is too large for {multiplier} shards"))
            })?;
            let query = Query::Feed { trigger, group, shard_index, shard_count, cursor: &cursor, count };
            match client.submit_query(&query, wait).await? {
                Answer::Feed { cursor, events } => Ok((cursor, events)),
                Answer::Pending => Ok((cursor, Vec::new())),
                _ => Err(build_unexpected_reply_error()),
            }
        }
    }

    /// Records for the whole group that `events` are handled. It is safe to call again after an error.
    pub async fn acknowledge_events(&self, events: &[FeedEvent]) -> Result<(), CommandError> {
        let operation = Operation::FeedAck { trigger: &self.options.trigger, group: &self.options.group };
        let mut batch = UpdateBatch::default();
        for event in events {
            if batch.is_full() {
                self.client.submit_updates(std::mem::take(&mut batch)).await.into_result()?;
            }
            batch.push(&Update { key: &event.key, path: Path::ROOT, operation })?;
        }
        self.client.submit_updates(batch).await.into_result()
    }

    /// Makes `receive_events` return the events again that it has returned and that are not acknowledged.
    pub fn reset_cursor(&mut self) {
        self.cursors.fill(Vec::new());
        self.reads = ShardReads::default();
    }
}
