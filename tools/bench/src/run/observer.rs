//! Measures the time to a safe answer at one replica, with a `WAIT` query that is posted before the deciding update.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tokio_util::task::TaskTracker;

use super::context::Context;
use crate::deployment::Target;
use crate::model::{Finding, Observation, classify_answer};
use crate::monitor::Monitor;
use crate::report::{Count, Metric};
use crate::workload::{Lane, SeriesKind, UpdateBuffer};

/// How long before the deciding update its query is posted. An answer within this time is detected as premature.
const POSTING_LEAD_US: u64 = 200_000;

pub(super) async fn observe_series(context: Arc<Context>, target: Arc<Target>, kind: SeriesKind) {
    let series = context.schedule.get_series(kind);
    let Some(monitor) = target.monitor.as_ref().filter(|_| series.has_lane(target.lane)) else { return };
    let (tasks, mut buffer) = (TaskTracker::new(), UpdateBuffer::default());
    for number in series.list_observed_numbers(context.get_end_us()) {
        if context.router.find_shard(context.namer.format_series_key(kind, number, &mut buffer)) != target.shard {
            continue;
        }
        let delay = context.get_duration_until(series.locate_deciding_update(number).0, POSTING_LEAD_US);
        // Even a zero delay takes a timer tick, with which a busy generator would never catch up with its schedule.
        if !delay.is_zero() {
            sleep(delay).await;
        }
        tasks.spawn(observe_key(context.clone(), target.lane, monitor.clone(), kind, number));
    }
    tasks.close();
    tasks.wait().await;
}

async fn observe_key(context: Arc<Context>, lane: Lane, monitor: Arc<Monitor>, kind: SeriesKind, number: u64) {
    let (scheduled_us, origin) = context.schedule.get_series(kind).locate_deciding_update(number);
    let (connection, posted_us) = (&monitor.connection, context.clock.get_time_us());
    let deadline_us = scheduled_us + context.answer_timeout.as_micros() as u64;
    let mut buffer = UpdateBuffer::default();
    let query = context.namer.build_series_query(kind, number, &mut buffer);
    let wait = context.get_duration_until(deadline_us, 0).max(Duration::from_millis(1));
    let (answer, call) = context.history.time_call(connection, connection.send_query(&query, wait)).await;
    call.record_query(&query, &answer, false);

    let classification = classify_answer(kind, context.schedule.plan.run_number, number, &answer);
    let finding = classification.unwrap_or_else(|problem| {
        context.record_wrong_answer(&context.namer.describe_series_key(kind, number), &connection.name, &problem);
        None
    });
    match finding {
        Some(finding) => context.verify_finding(kind, number, finding, &connection.name),
        // By the deadline, the monitor has noticed whether the failure means that the replica is down.
        None => sleep(context.get_duration_until(deadline_us, 0)).await,
    }

    let is_down = monitor.was_down_since(posted_us);
    let records = &mut *context.lock_records();
    if let Some(finding) = finding {
        records.measurements.add_count(Count::VerifiedAnswers, 1);
        records.observations.add_observation(kind, number, Observation::new(finding));
    }
    if is_down {
        return records.measurements.add_count(Count::ObservationsAtDownReplicas, 1);
    }
    if let Err(error) = &answer
        && finding.is_none()
    {
        records.measurements.record_error(error);
    }
    let latency_us = context.convert_clock_time(call.get_complete_us()).saturating_sub(scheduled_us);
    let excess_us = latency_us.saturating_sub(context.one_way_delays_us[origin.region][lane.region]);
    // A replica starts its wait only when it reads the query, so an answer can arrive after the deadline.
    let finding = finding.filter(|_| scheduled_us + latency_us <= deadline_us);
    let observation = Observation::new(finding.unwrap_or(Finding::Missed)).with_latency(latency_us, excess_us);
    records.observations.add_observation(kind, number, observation);
    let samples: &[(Metric, u64)] = match kind {
        SeriesKind::Probe => &[(Metric::Threshold, latency_us), (Metric::ThresholdExcess, excess_us)],
        SeriesKind::Round => &[(Metric::Sealed, latency_us)],
        SeriesKind::HomeRound => &[(Metric::HomeSealed, latency_us)],
    };
    if kind == SeriesKind::Probe {
        records.measurements.record_replica_excess(&connection.name, scheduled_us, finding.map(|_| excess_us));
    }
    for &(metric, sample_us) in samples {
        records.measurements.record_latency(metric, scheduled_us, finding.map(|_| sample_us), 1);
    }
}
