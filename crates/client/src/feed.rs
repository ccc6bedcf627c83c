//! Consumes the events of a trigger.

use std::time::Duration;

use latchdb_command::{Answer, CommandError, FeedEvent, Operation, Path, Query, Update};
use latchdb_protocol::DEFAULT_FEED_COUNT;

use crate::transport::build_unexpected_reply_error;
use crate::{Client, UpdateBatch};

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

/// Receives each event at least once. Make its effect idempotent with `event_id`, and acknowledge it afterwards.
#[derive(Debug)]
pub struct FeedConsumer {
    client: Client,
    options: FeedOptions,
    cursor: Vec<u8>,
}

impl Client {
    /// Returns a consumer in this session, which starts at the group's first unacknowledged event.
    pub fn create_feed_consumer(&self, options: FeedOptions) -> FeedConsumer {
        FeedConsumer { client: self.clone(), options, cursor: Vec::new() }
    }
}

impl FeedConsumer {
    /// Returns the next events as soon as there are any, or none after `wait`. Dropping the future skips no event.
    pub async fn receive_events(&mut self, wait: Duration) -> Result<Vec<FeedEvent>, CommandError> {
        let FeedOptions { ref trigger, ref group, shard_index, shard_count, page_size: count } = self.options;
        let query = Query::Feed { trigger, group, shard_index, shard_count, cursor: &self.cursor, count };
        match self.client.submit_query(&query, wait).await? {
            Answer::Feed { cursor, events } => {
                self.cursor = cursor;
                Ok(events)
            }
            Answer::Pending => Ok(Vec::new()),
            _ => Err(build_unexpected_reply_error()),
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
        self.cursor.clear();
    }
}
