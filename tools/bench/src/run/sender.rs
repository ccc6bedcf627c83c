//! Submits one lane's updates and queries on schedule, whether or not earlier requests have been answered.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::try_join_all;
use latchdb_command::ErrorCode;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

use super::context::Context;
use super::pacer::{Pacer, Window};
use super::queries::QueryBatch;
use crate::connection::{Connection, Failure};
use crate::deployment::Target;
use crate::model::{Ledger, Outcome};
use crate::report::{Measurements, Metric, Submission, UpdateKind};
use crate::workload::{Cell, ScheduledUpdate, Write};

const MAX_REQUEST_LENGTH: usize = 8_192;
/// Once this much of the schedule is unanswered, new requests are dropped and count as misses.
const MAX_BACKLOG_US: u64 = 10_000_000;
/// With `--retry`, a lane that has this many unfinished updates leaves the later ones in the schedule, as in a queue.
const MAX_RETRIED_UPDATE_COUNT: u32 = 2_000_000;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(800);
/// The updates per second of one lane that one thread computes. Further threads take the send intervals in turn.
const PACER_THREAD_RATE: u64 = 1_500_000;
/// The items of a request are timed in this many groups, each from the scheduled time of its earliest item.
const LATENCY_GROUP_COUNT: usize = 16;

/// Sends the requests of one lane to one shard. Each has its own backlog.
pub(super) struct Sender {
    pub context: Arc<Context>,
    pub target: Arc<Target>,
    /// A score that this lane's session has written, and must therefore read.
    pub acknowledged_score: Mutex<Option<(Cell, u64)>>,
    update_permits: Arc<Semaphore>,
    query_permits: Arc<Semaphore>,
}

/// Returns once every update has completed. The result waits for the queries, whose check can wait for the model.
/// `targets` are those of one lane, by shard.
pub(super) async fn drive_lane(context: Arc<Context>, targets: Vec<Arc<Target>>) -> JoinHandle<()> {
    let is_retrying = context.retry_deadline_us.is_some();
    let query_permit_count = (MAX_BACKLOG_US / context.send_interval_us) as u32;
    let update_permit_count = if is_retrying { MAX_RETRIED_UPDATE_COUNT } else { query_permit_count };
    let create_sender = |target| {
        let [update_permits, query_permits] =
            [update_permit_count, query_permit_count].map(|count| Arc::new(Semaphore::new(count as usize)));
        let (context, acknowledged_score) = (context.clone(), None.into());
        Arc::new(Sender { context, target, acknowledged_score, update_permits, query_permits })
    };
    let senders = Vec::from_iter(targets.into_iter().map(create_sender));
    // With `--retry`, the updates can fall behind the schedule, which must not delay the queries.
    let pacers: &[&[Submit]] = match is_retrying {
        true => &[&[submit_updates], &[submit_queries]],
        false => &[&[submit_updates, submit_queries]],
    };
    // The runtime's timers have a resolution of 1 ms, which would add to every latency.
    let lane = senders[0].target.lane;
    let thread_count = 1 + context.schedule.get_lane_rate(lane) / PACER_THREAD_RATE;
    let mut threads = Vec::new();
    for &functions in pacers {
        let pacer = Arc::new(Mutex::new(Pacer::new(&context, lane)));
        for _ in 0..thread_count {
            let (senders, pacer) = (senders.clone(), pacer.clone());
            threads.push(tokio::task::spawn_blocking(move || submit_windows(&senders, functions, &pacer)));
        }
    }
    try_join_all(threads).await.expect("a sender panicked");
    for sender in &senders {
        drop(sender.update_permits.acquire_many(update_permit_count).await);
    }
    tokio::spawn(async move {
        for sender in senders {
            drop(sender.query_permits.acquire_many(query_permit_count).await);
        }
    })
}

fn submit_windows(senders: &[Arc<Sender>], functions: &[Submit], pacer: &Mutex<Pacer>) {
    let wait_for_window = || pacer.lock().expect("a sender panicked").wait_for_window(&senders[0].context);
    while let Some(window) = wait_for_window() {
        functions.iter().for_each(|submit| submit(senders, &window));
    }
}

fn submit_updates(senders: &[Arc<Sender>], window: &Window) {
    let (context, mut updates) = (&senders[0].context, Vec::new());
    context.schedule.append_updates(senders[0].target.lane, window.range_us.clone(), &mut updates);
    for (sender, updates) in senders.iter().zip(context.router.divide_updates(&context.namer, updates)) {
        let submit_chunk = |chunk: Vec<ScheduledUpdate>| match sender.acquire_update_permit(chunk.len()) {
            Some(permit) => drop(tokio::spawn(sender.clone().deliver_updates(chunk, window.due_us, permit))),
            None => sender.drop_updates(&chunk),
        };
        match updates.len() {
            1..=MAX_REQUEST_LENGTH => submit_chunk(updates),
            _ => updates.chunks(MAX_REQUEST_LENGTH).map(<[_]>::to_vec).for_each(submit_chunk),
        }
    }
}

fn submit_queries(senders: &[Arc<Sender>], window: &Window) {
    let (context, lane) = (&senders[0].context, senders[0].target.lane);
    let arrivals = context.schedule.get_query_arrivals(lane.region);
    let indexes = arrivals.list_arrivals(lane.index, window.range_us.clone()).map(|(_, index)| index);
    for chunk in Vec::from_iter(indexes).chunks(MAX_REQUEST_LENGTH) {
        let batches = senders.iter().zip(QueryBatch::build_batches(senders, chunk));
        for (sender, batch) in batches.filter(|(_, batch)| !batch.is_empty()) {
            match sender.query_permits.clone().try_acquire_owned() {
                Ok(permit) => drop(tokio::spawn(batch.send_queries(sender.clone(), permit))),
                Err(_) => batch.drop_queries(context),
            }
        }
    }
}

/// Starts the requests of one window of a lane's schedule.
type Submit = fn(&[Arc<Sender>], &Window);

/// For each outcome, kind and group of a request's updates, the earliest scheduled time and the number of updates.
struct SubmissionGroups([[[(u64, u64); LATENCY_GROUP_COUNT]; UpdateKind::ALL.len()]; Submission::ALL.len()]);

impl SubmissionGroups {
    fn new(updates: &[ScheduledUpdate], submissions: &[Submission]) -> SubmissionGroups {
        let mut groups = [[[(u64::MAX, 0); _]; _]; _];
        let group_length = updates.len().div_ceil(LATENCY_GROUP_COUNT).max(1);
        for (index, (updates, submissions)) in
            updates.chunks(group_length).zip(submissions.chunks(group_length)).enumerate()
        {
            for (update, &submission) in updates.iter().zip(submissions) {
                let group: &mut (u64, u64) =
                    &mut groups[submission as usize][UpdateKind::classify_write(update.write) as usize][index];
                *group = (group.0.min(update.time_us), group.1 + 1);
            }
        }
        SubmissionGroups(groups)
    }

    fn record_submissions(&self, measurements: &mut Measurements, complete_us: u64) {
        for (submission, kinds) in Submission::ALL.into_iter().zip(&self.0) {
            for (kind, groups) in UpdateKind::ALL.into_iter().zip(kinds) {
                for &(scheduled_us, count) in groups.iter().filter(|group| group.1 > 0) {
                    measurements.record_submissions(kind, submission, scheduled_us, complete_us, count);
                }
            }
        }
    }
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

fn classify_failure(failure: &Failure, may_retry: bool, is_disputed_result: impl FnOnce() -> bool) -> Submission {
    match failure.error.code {
        _ if failure.outcome != Outcome::Refused => Submission::Unknown,
        code if may_retry && code.is_transient() => Submission::Retried,
        ErrorCode::Sealed if is_disputed_result() => Submission::Late,
        _ => Submission::Refused,
    }
}

impl Sender {
    /// With `--retry`, it blocks until it has one permit for each update. Otherwise a request takes one, if there is one.
    fn acquire_update_permit(&self, update_count: usize) -> Option<OwnedSemaphorePermit> {
        let permits = self.update_permits.clone();
        if self.context.retry_deadline_us.is_none() {
            permits.try_acquire_owned().ok()
        } else if self.context.may_retry() {
            Handle::current().block_on(permits.acquire_many_owned(update_count as u32)).ok()
        } else {
            permits.try_acquire_many_owned(update_count as u32).ok()
        }
    }

    async fn deliver_updates(
        self: Arc<Sender>,
        updates: Vec<ScheduledUpdate>,
        due_us: u64,
        mut permit: OwnedSemaphorePermit,
    ) {
        let mut refused_updates = self.send_updates(updates, Some(due_us)).await;
        let mut retry_delay = MIN_RETRY_DELAY;
        while !refused_updates.is_empty() {
            drop(permit.split(permit.num_permits() - refused_updates.len()));
            tokio::time::sleep(retry_delay.mul_f64(rand::random_range(0.5..1.5))).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            refused_updates = self.send_updates(refused_updates, None).await;
        }
    }

    /// Returns the refused updates that are to be submitted again. Only a first submission has a `due_us`.
    async fn send_updates(&self, updates: Vec<ScheduledUpdate>, due_us: Option<u64>) -> Vec<ScheduledUpdate> {
        let (context, connection) = (&self.context, &self.target.connection);
        let batch = Connection::pack_writes(&context.namer, updates.iter().map(|update| update.write));
        let send_us = context.get_elapsed_us();
        let request = connection.resolve_updates(batch, || context.may_retry());
        let (failures, call) = context.history.time_call(connection, request).await;
        let complete_us = context.convert_clock_time(call.get_complete_us());
        call.record_writes(&context.namer, updates.iter().map(|update| update.write), &failures);

        // Under overload most updates fail. All lanes share the lock, so failures are combined before it is taken.
        let (mut ledger, mut retried_updates, may_retry) = (Ledger::default(), Vec::new(), context.may_retry());
        let mut submissions = vec![Submission::Acknowledged; updates.len()];
        for failure in &failures {
            let update = updates[failure.index];
            submissions[failure.index] =
                classify_failure(failure, may_retry, || context.schedule.is_disputed_result(update.write));
            match submissions[failure.index] {
                Submission::Retried => retried_updates.push(update),
                _ => ledger.record_failure(self.target.lane, update.source, update.block, failure.outcome),
            }
        }
        let failure_groups = Vec::from_iter(failures.chunk_by(|a, b| a.error.code == b.error.code));
        let submission_groups = SubmissionGroups::new(&updates, &submissions);
        *self.acknowledged_score.lock().expect("a sender panicked") =
            updates.iter().zip(submissions).find_map(|(update, submission)| match (update.write, submission) {
                (Write::Number { cell, amount, .. }, Submission::Acknowledged) if cell.family.is_maximum() => {
                    Some((cell, amount.into()))
                }
                _ => None,
            });

        let records = &mut *context.lock_records();
        records.ledger.merge_ledger(ledger);
        if let Some(due_us) = due_us {
            records.measurements.record_latency(
                Metric::GeneratorDelay,
                due_us,
                Some(send_us.saturating_sub(due_us)),
                1,
            );
        }
        for group in failure_groups {
            records.measurements.add_errors(group[0].error.code.as_str(), group.len() as u64, &group[0].error.message);
        }
        if may_retry {
            records.measurements.extend_timeline(complete_us);
        }
        submission_groups.record_submissions(&mut records.measurements, complete_us);
        retried_updates
    }

    fn drop_updates(&self, updates: &[ScheduledUpdate]) {
        let submission_groups = SubmissionGroups::new(updates, &vec![Submission::Unsent; updates.len()]);
        let records = &mut *self.context.lock_records();
        for update in updates {
            records.ledger.record_failure(self.target.lane, update.source, update.block, Outcome::Refused);
        }
        submission_groups.record_submissions(&mut records.measurements, self.context.get_elapsed_us());
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::CommandError;

    use super::*;

    #[test]
    fn only_a_disputed_result_that_gets_sealed_is_late() {
        for (outcome, code, is_disputed, expected) in [
            (Outcome::Refused, ErrorCode::Sealed, true, Submission::Late),
            (Outcome::Refused, ErrorCode::Sealed, false, Submission::Refused),
            (Outcome::Unknown, ErrorCode::Sealed, true, Submission::Unknown),
            (Outcome::Refused, ErrorCode::Retired, true, Submission::Refused),
            (Outcome::Refused, ErrorCode::Overloaded, true, Submission::Retried),
        ] {
            let failure = Failure { index: 0, outcome, error: CommandError::new(code, "injected") };
            assert_eq!(classify_failure(&failure, true, || is_disputed), expected, "{outcome:?}, {code:?}");
        }
    }
}
