//! Submits one lane's updates and queries on schedule, whether or not earlier requests have been answered.

use std::sync::{Arc, Mutex};

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

use super::context::Context;
use super::queries::QueryBatch;
use crate::connection::Connection;
use crate::deployment::Target;
use crate::model::{Ledger, Outcome};
use crate::report::{Count, Measurements, Metric};
use crate::workload::{Cell, ScheduledUpdate, SplitMix, Write};

const MAX_REQUEST_LENGTH: usize = 8_192;
/// Once this much of the schedule is unanswered, new requests are dropped and count as misses.
const MAX_BACKLOG_US: u64 = 10_000_000;
/// A generator that is behind its schedule combines at most this many send intervals into one request.
const MAX_COMBINED_INTERVALS: u64 = 16;
/// The items of a request are timed in this many groups, each from the scheduled time of its earliest item.
const LATENCY_GROUP_COUNT: usize = 16;

pub(super) struct Sender {
    pub context: Arc<Context>,
    pub target: Arc<Target>,
    /// A score that this lane's session has written, and must therefore read.
    pub acknowledged_score: Mutex<Option<(Cell, u64)>>,
    update_permits: Arc<Semaphore>,
    query_permits: Arc<Semaphore>,
}

/// Returns once every update has completed. The result waits for the queries, whose check can wait for the model.
pub(super) async fn drive_lane(context: Arc<Context>, target: Arc<Target>) -> JoinHandle<()> {
    let permit_count = (MAX_BACKLOG_US / context.send_interval_us) as u32;
    let [update_permits, query_permits] = [(); 2].map(|()| Arc::new(Semaphore::new(permit_count as usize)));
    let sender = Arc::new(Sender { context, target, acknowledged_score: None.into(), update_permits, query_permits });
    // The runtime's timers have a resolution of 1 ms, which would add to every latency.
    let (paced_sender, runtime) = (sender.clone(), Handle::current());
    tokio::task::spawn_blocking(move || paced_sender.pace_requests(&runtime)).await.expect("a sender panicked");
    drop(sender.update_permits.acquire_many(permit_count).await);
    tokio::spawn(async move { drop(sender.query_permits.acquire_many(permit_count).await) })
}

/// The earliest scheduled time and the number of items of each group of a request.
pub(super) struct LatencyGroups(Vec<(u64, u64)>);

impl LatencyGroups {
    pub fn new<T>(items: &[T], get_scheduled_us: impl Fn(&T) -> u64) -> LatencyGroups {
        let groups = items.chunks(items.len().div_ceil(LATENCY_GROUP_COUNT).max(1));
        LatencyGroups(
            groups.map(|group| (group.iter().map(&get_scheduled_us).min().unwrap_or(0), group.len() as u64)).collect(),
        )
    }

    /// A `complete_us` of `None` makes the items misses.
    pub fn record_latencies(&self, measurements: &mut Measurements, metric: Metric, complete_us: Option<u64>) {
        for &(scheduled_us, item_count) in &self.0 {
            let latency_us = complete_us.map(|complete_us| complete_us.saturating_sub(scheduled_us));
            measurements.record_latency(metric, scheduled_us, latency_us, item_count);
        }
    }
}

impl Sender {
    fn pace_requests(self: Arc<Sender>, runtime: &Handle) {
        let (context, lane) = (&self.context, self.target.lane);
        let interval_us = context.send_interval_us;
        // Each lane has its own phase, so that the replicas do not all receive their requests at once.
        let mut due_us = 1 + SplitMix::new(lane.region as u64, lane.index as u64).draw_below(interval_us);
        let mut start_us = 0;
        let mut updates = Vec::new();
        while start_us < context.get_end_us() {
            std::thread::sleep(context.get_duration_until(due_us, 0));
            let missed_count =
                (context.get_elapsed_us().saturating_sub(due_us) / interval_us).min(MAX_COMBINED_INTERVALS - 1);
            let end_us = (due_us + missed_count * interval_us).min(context.get_end_us());

            updates.clear();
            context.schedule.append_updates(lane, start_us..end_us, &mut updates);
            for chunk in updates.chunks(MAX_REQUEST_LENGTH) {
                match self.update_permits.clone().try_acquire_owned() {
                    Ok(permit) => drop(runtime.spawn(self.clone().send_updates(chunk.to_vec(), due_us, permit))),
                    Err(_) => self.drop_updates(chunk),
                }
            }
            let arrivals = context.schedule.get_query_arrivals(lane.region).list_arrivals(lane.index, start_us..end_us);
            for chunk in Vec::from_iter(arrivals.map(|(_, index)| index)).chunks(MAX_REQUEST_LENGTH) {
                let batch = QueryBatch::new(&self, chunk);
                match self.query_permits.clone().try_acquire_owned() {
                    Ok(permit) => drop(runtime.spawn(batch.send_queries(self.clone(), permit))),
                    Err(_) => batch.drop_queries(context),
                }
            }
            (start_us, due_us) = (end_us, end_us + interval_us);
        }
    }

    async fn send_updates(
        self: Arc<Sender>,
        mut updates: Vec<ScheduledUpdate>,
        due_us: u64,
        _permit: OwnedSemaphorePermit,
    ) {
        let (context, connection) = (&self.context, &self.target.connection);
        let batch = Connection::pack_writes(&context.namer, updates.iter().map(|update| update.write));
        let delay_us = context.get_elapsed_us().saturating_sub(due_us);
        let (failures, call) = context.history.time_call(connection, connection.send_updates(batch)).await;
        let complete_us = context.convert_clock_time(call.get_complete_us());
        call.record_writes(&context.namer, updates.iter().map(|update| update.write), &failures);

        // Under overload most updates fail. All lanes share the lock, so failures are combined before it is taken.
        let mut ledger = Ledger::default();
        for failure in &failures {
            let update = &updates[failure.index];
            ledger.record_failure(self.target.lane, update.source, update.block, failure.outcome);
        }
        let failure_groups = Vec::from_iter(
            failures
                .chunk_by(|a, b| (a.outcome, a.error.code) == (b.outcome, b.error.code))
                .map(|group| (group, LatencyGroups::new(group, |failure| updates[failure.index].time_us))),
        );
        if !failures.is_empty() {
            let (mut failed_indexes, mut indexes) = (failures.iter().map(|failure| failure.index).peekable(), 0..);
            updates.retain(|_| indexes.next().and_then(|index| failed_indexes.next_if_eq(&index)).is_none());
        }
        let acknowledged = LatencyGroups::new(&updates, |update| update.time_us);

        let records = &mut *context.lock_records();
        records.ledger.merge_ledger(ledger);
        records.measurements.record_latency(Metric::GeneratorDelay, due_us, Some(delay_us), 1);
        for (group, latency_groups) in failure_groups {
            let (outcome, length) = (group[0].outcome, group.len() as u64);
            let count = if outcome == Outcome::Refused { Count::RefusedUpdates } else { Count::UnknownUpdates };
            records.measurements.add_count(count, length);
            records.measurements.add_errors(group[0].error.code.as_str(), length, &group[0].error.message);
            latency_groups.record_latencies(&mut records.measurements, Metric::Acknowledgement, None);
        }
        for metric in [Metric::Acknowledgement, Metric::SuccessfulAcknowledgement] {
            acknowledged.record_latencies(&mut records.measurements, metric, Some(complete_us));
        }
        records.measurements.record_replies(complete_us, updates.len() as u64, 0);
        *self.acknowledged_score.lock().expect("a sender panicked") =
            updates.iter().find_map(|update| match update.write {
                Write::Number { cell, amount, .. } if cell.family.is_maximum() => Some((cell, amount.into())),
                _ => None,
            });
    }

    fn drop_updates(&self, updates: &[ScheduledUpdate]) {
        let records = &mut *self.context.lock_records();
        for update in updates {
            records.ledger.record_failure(self.target.lane, update.source, update.block, Outcome::Refused);
        }
        records.measurements.add_count(Count::UnsentUpdates, updates.len() as u64);
        LatencyGroups::new(updates, |update| update.time_us).record_latencies(
            &mut records.measurements,
            Metric::Acknowledgement,
            None,
        );
    }
}
