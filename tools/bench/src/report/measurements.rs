//! Latencies and counts, in total and over time.

use std::collections::BTreeMap;

use latchdb_command::CommandError;
use serde::{Deserialize, Serialize};

use super::kinds::{KindMeasurements, Submission, UpdateKind};
use crate::latency::Latencies;
use crate::workload::Workload;

/// A longer run has intervals of several seconds, which bounds the size of a result file.
const MAX_INTERVAL_COUNT: u64 = 600;

/// Every latency counts from the scheduled time of an update or query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    Acknowledgement,
    /// `Acknowledgement` without its misses.
    SuccessfulAcknowledgement,
    /// One sample for each probe and live replica.
    Threshold,
    /// `Threshold` minus the one-way delay from the deciding update's region to the replica's.
    ThresholdExcess,
    /// One sample for each probe: that of its slowest live replica.
    SlowestThreshold,
    SlowestThresholdExcess,
    Sealed,
    SlowestSealed,
    HomeSealed,
    SlowestHomeSealed,
    Query,
    /// How long after the end of its send interval a request was submitted. It shows an overloaded generator.
    GeneratorDelay,
}

impl Metric {
    pub const TIMELINE: [Metric; 3] = [Metric::Acknowledgement, Metric::ThresholdExcess, Metric::Sealed];
}

/// Counts include the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    AcknowledgedUpdates,
    RefusedUpdates,
    UnknownUpdates,
    /// Dropped by the generator, because too many of the replica's requests were unanswered.
    UnsentUpdates,
    /// Refusals after which `--retry` submitted the update again.
    RetriedUpdates,
    /// See [`Submission::Late`].
    LateUpdates,
    VerifiedAnswers,
    VerifiedFeedEvents,
    /// Probes and rounds that are not timed at a replica, because that replica was down.
    ObservationsAtDownReplicas,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Interval {
    /// By the time of the reply.
    pub acknowledged_count: u64,
    pub answered_query_count: u64,
    /// By the scheduled time, in the order of [`Metric::TIMELINE`].
    pub latencies: [Latencies<1>; 3],
    /// Latencies by the scheduled time, and counts by the time of the reply.
    pub kinds: KindMeasurements<1>,
}

/// The updates and queries that failed with one error code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorCount {
    pub count: u64,
    /// The message of the first.
    pub example: String,
}

/// Times are relative to the start of the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    warmup_us: u64,
    end_us: u64,
    pub(super) interval_s: u64,
    /// Replies that arrived during the measured time.
    pub(super) acknowledged_count: u64,
    pub(super) answered_query_count: u64,
    pub(super) latencies: BTreeMap<Metric, Latencies>,
    pub(super) kinds: KindMeasurements<2>,
    /// `Metric::ThresholdExcess`, by the name of the replica.
    pub(super) excess_by_replica: BTreeMap<String, Latencies<2>>,
    pub(super) counts: BTreeMap<Count, u64>,
    /// By error code.
    pub(super) errors: BTreeMap<String, ErrorCount>,
    pub(super) timeline: Vec<Interval>,
}

impl Measurements {
    pub fn new(workload: &Workload) -> Measurements {
        let total_s = workload.warmup_s + workload.duration_s;
        let interval_s = total_s.div_ceil(MAX_INTERVAL_COUNT);
        Measurements {
            warmup_us: workload.get_warmup_us(),
            end_us: workload.get_end_us(),
            interval_s,
            timeline: vec![Interval::default(); total_s.div_ceil(interval_s) as usize],
            ..Measurements::default()
        }
    }

    /// Records `count` samples. A `latency_us` of `None` is a miss.
    pub fn record_latency(&mut self, metric: Metric, scheduled_us: u64, latency_us: Option<u64>, count: u64) {
        if scheduled_us >= self.warmup_us {
            self.latencies.entry(metric).or_default().record_samples(latency_us, count);
        }
        if let Some(index) = Metric::TIMELINE.iter().position(|&candidate| candidate == metric)
            && let Some(interval) = self.find_interval(scheduled_us)
        {
            interval.latencies[index].record_samples(latency_us, count);
        }
    }

    /// Records that the submission of `count` updates ended at `complete_us`.
    pub fn record_submissions(
        &mut self,
        kind: UpdateKind,
        submission: Submission,
        scheduled_us: u64,
        complete_us: u64,
        count: u64,
    ) {
        let latency_us = (submission == Submission::Acknowledged).then(|| complete_us.saturating_sub(scheduled_us));
        match submission {
            Submission::Acknowledged => {
                self.record_replies(complete_us, count, 0);
                self.record_latency(Metric::SuccessfulAcknowledgement, scheduled_us, latency_us, count);
            }
            Submission::Refused => self.add_count(Count::RefusedUpdates, count),
            Submission::Unknown => self.add_count(Count::UnknownUpdates, count),
            Submission::Unsent => self.add_count(Count::UnsentUpdates, count),
            Submission::Retried => self.add_count(Count::RetriedUpdates, count),
            Submission::Late => self.add_count(Count::LateUpdates, count),
        }
        self.kinds.add_count(kind, submission, count);
        if let Some(interval) = self.find_interval(complete_us) {
            interval.kinds.add_count(kind, submission, count);
        }
        // An update has one latency sample: that of its last submission. A late one expects no acknowledgement.
        if matches!(submission, Submission::Retried | Submission::Late) {
            return;
        }
        self.record_latency(Metric::Acknowledgement, scheduled_us, latency_us, count);
        if scheduled_us >= self.warmup_us {
            self.kinds.record_latency(kind, latency_us, count);
        }
        if let Some(interval) = self.find_interval(scheduled_us) {
            interval.kinds.record_latency(kind, latency_us, count);
        }
    }

    /// Makes the timeline include `time_us`, which may follow the end of the schedule.
    pub fn extend_timeline(&mut self, time_us: u64) {
        let interval_count = self.timeline.len().max(self.get_interval_index(time_us) + 1);
        self.timeline.resize_with(interval_count, Interval::default);
    }

    pub fn record_replica_excess(&mut self, replica_name: &str, scheduled_us: u64, excess_us: Option<u64>) {
        if scheduled_us >= self.warmup_us {
            self.excess_by_replica.entry(replica_name.to_owned()).or_default().record_samples(excess_us, 1);
        }
    }

    pub fn record_replies(&mut self, time_us: u64, acknowledged_count: u64, answered_query_count: u64) {
        self.add_count(Count::AcknowledgedUpdates, acknowledged_count);
        if (self.warmup_us..self.end_us).contains(&time_us) {
            self.acknowledged_count += acknowledged_count;
            self.answered_query_count += answered_query_count;
        }
        if let Some(interval) = self.find_interval(time_us) {
            interval.acknowledged_count += acknowledged_count;
            interval.answered_query_count += answered_query_count;
        }
    }

    pub fn record_error(&mut self, error: &CommandError) {
        self.add_errors(error.code.as_str(), 1, &error.message);
    }

    pub fn add_errors(&mut self, code: &str, count: u64, example: &str) {
        match self.errors.get_mut(code) {
            Some(errors) => errors.count += count,
            None => drop(self.errors.insert(code.to_owned(), ErrorCount { count, example: example.to_owned() })),
        }
    }

    pub fn add_count(&mut self, name: Count, count: u64) {
        *self.counts.entry(name).or_default() += count;
    }

    pub fn get_count(&self, name: Count) -> u64 {
        self.counts.get(&name).copied().unwrap_or(0)
    }

    /// Both must measure the same workload, at different replicas.
    pub fn merge_measurements(&mut self, other: &Measurements) {
        self.acknowledged_count += other.acknowledged_count;
        self.answered_query_count += other.answered_query_count;
        for (&metric, latencies) in &other.latencies {
            self.latencies.entry(metric).or_default().merge_samples(latencies);
        }
        self.excess_by_replica.extend(other.excess_by_replica.clone());
        other.counts.iter().for_each(|(&name, &count)| self.add_count(name, count));
        other.errors.iter().for_each(|(code, errors)| self.add_errors(code, errors.count, &errors.example));
        self.kinds.merge_measurements(&other.kinds);
        self.timeline.resize_with(self.timeline.len().max(other.timeline.len()), Interval::default);
        for (interval, other) in self.timeline.iter_mut().zip(&other.timeline) {
            interval.acknowledged_count += other.acknowledged_count;
            interval.answered_query_count += other.answered_query_count;
            interval.kinds.merge_measurements(&other.kinds);
            interval.latencies.iter_mut().zip(&other.latencies).for_each(|(ours, theirs)| ours.merge_samples(theirs));
        }
    }

    fn find_interval(&mut self, time_us: u64) -> Option<&mut Interval> {
        let index = self.get_interval_index(time_us);
        self.timeline.get_mut(index)
    }

    fn get_interval_index(&self, time_us: u64) -> usize {
        (time_us / (self.interval_s * 1_000_000)) as usize
    }
}
