//! Consumes, verifies and acknowledges the events of one part of a feed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use latchdb_command::{Answer, CommandError, FeedEvent, Operation, Path, Query, Update};
use tokio::time::{sleep, timeout};

use super::context::Context;
use crate::connection::Connection;
use crate::deployment::{Deployment, Target};
use crate::model::{Finding, Observation};
use crate::report::Count;
use crate::workload::{Cell, FEEDS, Family, Feed, ParsedKey, TALLY_CAP};

const PAGE_LENGTH: u32 = 1_000;
const PAGE_WAIT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Consumer {
    context: Arc<Context>,
    target: Arc<Target>,
    feed: Feed,
    part_index: u32,
    part_count: u32,
}

/// Deals the parts of all feeds to the generators, and this generator's parts to its lanes.
pub(super) fn assign_consumers(context: &Arc<Context>, deployment: &Deployment) -> Vec<Arc<Consumer>> {
    let shard_count = context.router.get_shard_count();
    let part_count = context.schedule.plan.workload.feed_consumers * shard_count as u32;
    let parts = FEEDS.into_iter().flat_map(|feed| (0..part_count).map(move |part_index| (feed, part_index)));
    let own_parts = parts.skip(deployment.group.index).step_by(deployment.group.count);
    let create_consumer = |((feed, part_index), targets): ((_, u32), &[Arc<Target>])| {
        let target = targets[part_index as usize % shard_count].clone();
        Arc::new(Consumer { context: context.clone(), target, feed, part_index, part_count })
    };
    own_parts.zip(deployment.targets.chunks(shard_count).cycle()).map(create_consumer).collect()
}

impl Consumer {
    /// Stops at the end of the schedule, because an acknowledgement is a write.
    pub async fn consume_feed(self: Arc<Consumer>) {
        let get_remaining =
            || Some(self.context.get_duration_until(self.context.get_end_us(), 0)).filter(|d| !d.is_zero());
        let mut cursor = Vec::new();
        while let Some(remaining) = get_remaining() {
            match timeout(remaining, self.read_page(&mut cursor, PAGE_WAIT)).await {
                Ok(Ok(events)) if events.is_empty() => {}
                Ok(Ok(events)) => {
                    self.verify_events(&events).await;
                    self.acknowledge_events(&events).await;
                }
                Ok(Err(error)) => {
                    self.context.lock_records().measurements.record_error(&error);
                    sleep(RETRY_INTERVAL).await;
                }
                Err(_) => {}
            }
        }
    }

    /// Verifies every event that is not acknowledged, without writing.
    pub async fn drain_feed(&self) -> anyhow::Result<()> {
        let mut cursor = Vec::new();
        loop {
            let page = self.read_page(&mut cursor, Duration::ZERO).await;
            let events = page.with_context(|| format!("cannot read the feed {}", self.feed.trigger))?;
            if events.is_empty() {
                return Ok(());
            }
            self.verify_events(&events).await;
        }
    }

    /// Returns the next events, and advances `cursor`.
    async fn read_page(&self, cursor: &mut Vec<u8>, wait: Duration) -> Result<Vec<FeedEvent>, CommandError> {
        let (connection, Feed { trigger, group, .. }) = (&self.target.connection, self.feed);
        let (shard_index, shard_count) = (self.part_index, self.part_count);
        let query = Query::Feed { trigger, group, shard_index, shard_count, cursor, count: PAGE_LENGTH };
        let (mut answer, call) = self.context.history.time_call(connection, connection.send_query(&query, wait)).await;
        let Ok(Answer::Feed { cursor: next_cursor, events }) = &mut answer else {
            return Err(answer.err().unwrap_or(CommandError::new_malformed("FEED returned no page")));
        };
        let (next_cursor, all_events) = (std::mem::take(next_cursor), events.clone());
        events.retain(|event| self.context.namer.is_in_dataset(&event.key));
        call.record_query(&query, &answer, false);
        *cursor = next_cursor;
        Ok(all_events)
    }

    async fn verify_events(&self, events: &[FeedEvent]) {
        let (context, replica) = (&self.context, &self.target.connection.name);
        for event in events {
            let problem = match context.namer.parse_key(&event.key) {
                None => continue,
                Some(ParsedKey::Player(player)) => {
                    let cell = Cell { family: Family::Wins, player };
                    let upper = context.refute_threshold(cell, TALLY_CAP.into()).await;
                    upper
                        .or(cell.is_unique().then_some(1))
                        .map(|upper| format!("won a prize with at most {upper} wins"))
                }
                Some(ParsedKey::Numbered(kind, number)) if kind == self.feed.series => {
                    let finding = if self.feed.is_conflict { Finding::ConflictEvent } else { Finding::DecidedEvent };
                    context.verify_finding(kind, number, finding, replica);
                    let series = context.schedule.get_series(kind);
                    // The audit needs the observed keys, and any outcome that only failed updates can explain.
                    if series.is_observed(number) || series.is_disputed(number) != self.feed.is_conflict {
                        context.lock_records().observations.add_observation(kind, number, Observation::new(finding));
                    }
                    None
                }
                Some(ParsedKey::Numbered(..)) => Some(format!("is in the feed {}", self.feed.trigger)),
            };
            context.lock_records().measurements.add_count(Count::VerifiedFeedEvents, 1);
            if let Some(problem) = problem {
                context.record_wrong_answer(&event.key.escape_ascii().to_string(), replica, &problem);
            }
        }
    }

    /// Leaves the events of other datasets to their own benchmarks.
    async fn acknowledge_events(&self, events: &[FeedEvent]) {
        let (context, connection) = (&self.context, &self.target.connection);
        let operation = Operation::FeedAck { trigger: self.feed.trigger, group: self.feed.group };
        let own_events = events.iter().filter(|event| context.namer.is_in_dataset(&event.key));
        let updates = Vec::from_iter(own_events.map(|event| Update { key: &event.key, path: Path::ROOT, operation }));
        let batch = Connection::pack_updates(&updates).expect("the cluster returned these keys, so they are valid");
        let (failures, call) = context.history.time_call(connection, connection.send_updates(batch)).await;
        for (index, update) in updates.iter().enumerate() {
            call.record_update(update, index, &failures);
        }
        let measurements = &mut context.lock_records().measurements;
        failures.iter().for_each(|failure| measurements.record_error(&failure.error));
    }
}
