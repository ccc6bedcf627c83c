//! Threshold queries without `WAIT`, with thresholds chosen so that a wrong answer is detectable.

use std::sync::Arc;
use std::time::Duration;

use latchdb_command::{Answer, ErrorCode};
use tokio::sync::OwnedSemaphorePermit;

use super::context::Context;
use super::sender::{LatencyGroups, Sender};
use crate::connection::Connection;
use crate::report::{Count, Metric};
use crate::workload::{Cell, SplitMix, UpdateBuffer};

struct ScheduledQuery {
    time_us: u64,
    cell: Cell,
    threshold: u64,
    /// Whether the session has written, or the preload has completed, a value that reaches `threshold`.
    is_reached: bool,
}

pub(super) struct QueryBatch(Vec<ScheduledQuery>);

impl QueryBatch {
    /// Returns one batch for each of the `senders` of a lane.
    ///
    /// Half of the thresholds are just above the upper bound, a quarter are at the lower bound, and the rest are at
    /// most the upper bound. In every other batch, one query reads the session's last acknowledged score.
    pub fn build_batches(senders: &[Arc<Sender>], indexes: &[u64]) -> Vec<QueryBatch> {
        let (context, region) = (&senders[0].context, senders[0].target.lane.region);
        let arrivals = context.schedule.get_query_arrivals(region);
        let draws = Vec::from_iter(indexes.iter().map(|&index| context.schedule.compute_query(region, index)));
        context.bounds.prefetch_cells(draws.iter().map(|draw| draw.0));
        let create_query = |(&index, (cell, mut random)): (&u64, (Cell, SplitMix))| {
            let lower = context.bounds.get_lower_bound(cell);
            let upper = context.bounds.get_upper_bound(cell).unwrap_or(lower);
            let threshold = match random.draw_below(4) {
                0 => lower,
                1 => 1 + random.draw_below(upper),
                _ => upper + 1,
            };
            let threshold = threshold.clamp(1, context.namer.dataset.get_cap(cell.family));
            ScheduledQuery { time_us: arrivals.get_time_us(index), cell, threshold, is_reached: threshold <= lower }
        };
        let queries = Vec::from_iter(indexes.iter().zip(draws).map(create_query));
        let build_batch = |(mut queries, sender): (Vec<ScheduledQuery>, &Arc<Sender>)| {
            if indexes[0].is_multiple_of(2)
                && let Some(first) = queries.first_mut()
                && let Some((cell, threshold)) = sender.acknowledged_score.lock().expect("a sender panicked").take()
            {
                *first = ScheduledQuery { cell, threshold, is_reached: true, ..*first };
            }
            QueryBatch(queries)
        };
        context
            .router
            .divide_cells(&context.namer, queries, |query| query.cell)
            .into_iter()
            .zip(senders)
            .map(build_batch)
            .collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn drop_queries(self, context: &Context) {
        LatencyGroups::new(&self.0, |query| query.time_us).record_latencies(
            &mut context.lock_records().measurements,
            Metric::Query,
            None,
        );
    }

    pub async fn send_queries(self, sender: Arc<Sender>, _permit: OwnedSemaphorePermit) {
        let (context, connection) = (&sender.context, &sender.target.connection);
        let packed =
            Connection::pack_thresholds(&context.namer, self.0.iter().map(|query| (query.cell, query.threshold)));
        let request = connection.send_queries(packed, Duration::ZERO);
        let (answers, call) = context.history.time_call(connection, request).await;
        let (mut answered_times_us, mut failures) = (Vec::with_capacity(answers.len()), Vec::new());
        let mut buffer = UpdateBuffer::default();
        for (query, answer) in self.0.iter().zip(answers) {
            let ScheduledQuery { time_us, cell, threshold, is_reached } = *query;
            if call.is_recorded() {
                call.record_query(&context.namer.build_threshold_query(cell, threshold, &mut buffer), &answer, false);
            }
            let problem = match answer {
                Ok(Answer::Yes) => (context.refute_threshold(cell, threshold).await)
                    .map(|upper| format!("reached {threshold}, but its updates give at most {upper}")),
                Ok(Answer::Pending) => is_reached.then(|| format!("is below {threshold}, which the session must see")),
                Err(error) if !matches!(error.code, ErrorCode::Never | ErrorCode::Conflict) => {
                    failures.push((time_us, error));
                    continue;
                }
                unexpected => Some(format!("answered {unexpected:?}")),
            };
            answered_times_us.push(time_us);
            if let Some(problem) = problem {
                context.record_wrong_answer(&context.namer.describe_cell(cell), &connection.name, &problem);
            }
        }

        let complete_us = context.convert_clock_time(call.get_complete_us());
        let measurements = &mut context.lock_records().measurements;
        LatencyGroups::new(&answered_times_us, |&time_us| time_us).record_latencies(
            measurements,
            Metric::Query,
            Some(complete_us),
        );
        LatencyGroups::new(&failures, |failure| failure.0).record_latencies(measurements, Metric::Query, None);
        failures.iter().for_each(|failure| measurements.record_error(&failure.1));
        measurements.record_replies(complete_us, 0, answered_times_us.len() as u64);
        measurements.add_count(Count::VerifiedAnswers, answered_times_us.len() as u64);
    }
}
