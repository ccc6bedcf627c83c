//! Merges the generators' results, and verifies them.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde::Serialize;

use super::{
    Convergence, Count, ErrorCount, GeneratorResult, KindSummary, Measurements, Metric, ReplicaUsage, UpdateKind,
};
use crate::coordination::ClockError;
use crate::latency::LatencySummary;
use crate::model::{Finding, Observations, WrongAnswers, audit_run};
use crate::workload::{Schedule, SeriesKind, Workload};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: Workload,
    pub generator_count: usize,
    pub start_time_us: u64,
    pub send_interval_us: u64,
    /// The largest of any generator.
    pub clock_error: ClockError,
    pub acknowledged_per_s: f64,
    pub answered_queries_per_s: f64,
    pub latencies: BTreeMap<Metric, LatencySummary>,
    pub kinds: BTreeMap<UpdateKind, KindSummary>,
    /// `Metric::ThresholdExcess`, by the name of the replica.
    pub excess_by_replica: BTreeMap<String, LatencySummary>,
    pub counts: BTreeMap<Count, u64>,
    pub errors: BTreeMap<String, ErrorCount>,
    /// Peer bytes into one replica, on average, for each acknowledged update of its shard.
    pub replica_bytes_per_update: f64,
    /// Bytes from other regions into one region, on average, for each acknowledged update of the cluster.
    pub region_bytes_per_update: f64,
    pub memory_bytes_per_key: f64,
    pub replicas: Vec<ReplicaUsage>,
    pub convergence: Option<Convergence>,
    pub read_back_count: u64,
    pub exact_read_back_count: u64,
    pub wrong_answers: WrongAnswers,
    pub generator_errors: Vec<String>,
    pub timeline: Vec<TimelineRow>,
}

#[derive(Clone, Debug, Serialize)]
pub struct TimelineRow {
    /// Relative to the start of the warm-up.
    pub start_s: u64,
    pub acknowledged_per_s: u64,
    pub answered_queries_per_s: u64,
    pub latencies: BTreeMap<Metric, LatencySummary>,
    /// The counts are those of the whole interval.
    pub kinds: BTreeMap<UpdateKind, KindSummary>,
}

impl Report {
    /// Requires exactly one result from each generator of one run.
    pub fn merge_results(mut results: Vec<GeneratorResult>) -> anyhow::Result<Report> {
        results.sort_by_key(|result| result.generator_index);
        let indexes = Vec::from_iter(results.iter().map(|result| result.generator_index));
        let mut results = results.into_iter();
        let mut merged = results.next().context("there is no result")?;
        let count = merged.generator_count;
        ensure!(indexes.iter().copied().eq(0..count), "results are from generators {indexes:?}: expected 0..{count}");
        for result in results {
            let is_same_run = result.start_time_us == merged.start_time_us && result.plan == merged.plan;
            ensure!(is_same_run, "the results of generators 0 and {} are from different runs", result.generator_index);
            merge_result(&mut merged, result);
        }
        Ok(summarize_result(merged))
    }

    /// Whether every answer was verified and right, and the replicas converged. Latencies and misses do not matter.
    pub fn has_passed(&self) -> bool {
        self.wrong_answers.count == 0 && self.convergence.is_some() && self.generator_errors.is_empty()
    }
}

fn merge_result(merged: &mut GeneratorResult, result: GeneratorResult) {
    merged.clock_error.estimate_us = merged.clock_error.estimate_us.max(result.clock_error.estimate_us);
    merged.clock_error.bound_us = merged.clock_error.bound_us.max(result.clock_error.bound_us);
    merged.measurements.merge_measurements(&result.measurements);
    merged.ledger.merge_ledger(result.ledger);
    result.observations.iter().for_each(|(kind, number, seen)| merged.observations.add_observation(kind, number, seen));
    merged.wrong_answers.merge_answers(result.wrong_answers);
    for (replica, values) in result.read_back.values_after {
        merged.read_back.add_values(replica, values);
    }
    merged.are_feeds_drained &= result.are_feeds_drained;
    merged.generator_errors.extend(result.generator_errors);
    merged.replicas.extend(result.replicas);
}

fn record_slowest_replicas(schedule: &Schedule, observations: &Observations, measurements: &mut Measurements) {
    for (kind, number, seen) in observations.iter() {
        let is_missed = seen.has_finding(Finding::Missed);
        if !is_missed && !seen.is_answered() {
            continue;
        }
        let (scheduled_us, _) = schedule.get_series(kind).locate_deciding_update(number);
        let mut record_sample = |metric, latency_us: u32| {
            measurements.record_latency(metric, scheduled_us, (!is_missed).then_some(latency_us.into()), 1);
        };
        match kind {
            SeriesKind::Probe => {
                record_sample(Metric::SlowestThreshold, seen.slowest_us);
                record_sample(Metric::SlowestThresholdExcess, seen.slowest_excess_us);
            }
            SeriesKind::Round => record_sample(Metric::SlowestSealed, seen.slowest_us),
            SeriesKind::HomeRound => record_sample(Metric::SlowestHomeSealed, seen.slowest_us),
        }
    }
}

fn summarize_result(result: GeneratorResult) -> Report {
    let GeneratorResult { mut measurements, mut wrong_answers, observations, replicas, .. } = result;
    let schedule = Schedule::new(result.plan);
    record_slowest_replicas(&schedule, &observations, &mut measurements);
    let audit = audit_run(&schedule, &result.ledger, &observations, &result.read_back, result.are_feeds_drained);
    wrong_answers.merge_answers(audit.wrong_answers);

    let workload = schedule.plan.workload;
    let divide = |dividend: u64, divisor: u64| dividend as f64 / divisor.max(1) as f64;
    let sum_usage = |select: fn(&ReplicaUsage) -> u64| replicas.iter().map(select).sum::<u64>();
    let update_count = measurements.get_count(Count::AcknowledgedUpdates);
    let interval_s = measurements.interval_s;
    let timeline = measurements.timeline.iter().zip(0..).map(|(interval, index)| TimelineRow {
        start_s: index * interval_s,
        acknowledged_per_s: interval.acknowledged_count / interval_s,
        answered_queries_per_s: interval.answered_query_count / interval_s,
        latencies: Metric::TIMELINE.into_iter().zip(interval.latencies.iter().map(|l| l.compute_summary())).collect(),
        kinds: interval.kinds.list_summaries().collect(),
    });
    Report {
        generator_count: result.generator_count,
        start_time_us: result.start_time_us,
        send_interval_us: result.send_interval_us,
        clock_error: result.clock_error,
        acknowledged_per_s: divide(measurements.acknowledged_count, workload.duration_s),
        answered_queries_per_s: divide(measurements.answered_query_count, workload.duration_s),
        latencies: measurements
            .latencies
            .iter()
            .map(|(&metric, samples)| (metric, samples.compute_summary()))
            .collect(),
        excess_by_replica: (measurements.excess_by_replica.iter())
            .map(|(name, samples)| (name.clone(), samples.compute_summary()))
            .collect(),
        kinds: measurements.kinds.list_summaries().collect(),
        timeline: timeline.collect(),
        counts: measurements.counts,
        errors: measurements.errors,
        replica_bytes_per_update: divide(
            sum_usage(|usage| usage.peer_bytes_received)
                * ReplicaUsage::select_largest_replicas(&replicas).len() as u64,
            update_count * replicas.len() as u64,
        ),
        region_bytes_per_update: divide(
            sum_usage(|usage| usage.cross_region_bytes_received),
            update_count * workload.regions.len() as u64,
        ),
        memory_bytes_per_key: divide(sum_usage(|usage| usage.memory_bytes), sum_usage(|usage| usage.key_count)),
        replicas,
        convergence: result.convergence,
        read_back_count: audit.read_back_count,
        exact_read_back_count: audit.exact_read_back_count,
        wrong_answers,
        generator_errors: result.generator_errors,
        workload,
    }
}
