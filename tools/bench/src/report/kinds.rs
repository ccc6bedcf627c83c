//! Acknowledgement latencies and outcomes for each kind of update.

use serde::{Deserialize, Serialize};
use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::latency::{Latencies, LatencySummary};
use crate::workload::{Family, SeriesKind, Write};

/// The names are those of `--mix`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, EnumCount, IntoStaticStr, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum UpdateKind {
    Tally,
    Slots,
    Counter,
    Max,
    Leaderboard,
}

impl UpdateKind {
    pub const ALL: [UpdateKind; UpdateKind::COUNT] = *UpdateKind::VARIANTS.as_array().unwrap();

    pub fn classify_write(write: Write) -> UpdateKind {
        match write {
            Write::Step { kind: SeriesKind::Probe, .. } => UpdateKind::Tally,
            Write::Step { kind: SeriesKind::Round | SeriesKind::HomeRound, .. } => UpdateKind::Slots,
            Write::Number { cell, .. } => match cell.family {
                Family::Wins => UpdateKind::Tally,
                Family::Shots | Family::HotCounter => UpdateKind::Counter,
                Family::Best => UpdateKind::Max,
                Family::Board => UpdateKind::Leaderboard,
            },
        }
    }
}

/// How one submission of an update to the client library ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, VariantArray)]
pub enum Submission {
    Acknowledged,
    Refused,
    Unknown,
    /// The generator dropped the update.
    Unsent,
    /// The update was refused, and `--retry` submits it again.
    Retried,
    /// One of the two results for the disputed slot of a round arrived after the other had sealed that round.
    Late,
}

impl Submission {
    pub const ALL: [Submission; Submission::COUNT] = *Submission::VARIANTS.as_array().unwrap();
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KindMeasurements<const DIGITS: u8> {
    latencies: [Latencies<DIGITS>; UpdateKind::COUNT],
    counts: [[u64; Submission::COUNT]; UpdateKind::COUNT],
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct KindSummary {
    pub acknowledged_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    pub unsent_count: u64,
    /// Refusals after which `--retry` submitted the update again.
    pub retried_count: u64,
    /// Disputed results that got `SEALED`, which is their correct reply and no failure.
    pub late_count: u64,
    pub latency: LatencySummary,
}

impl KindSummary {
    /// Returns the number of submissions that were not acknowledged.
    pub fn count_failures(&self) -> u64 {
        self.refused_count + self.unknown_count + self.unsent_count + self.retried_count
    }
}

impl<const DIGITS: u8> KindMeasurements<DIGITS> {
    /// Records `count` samples. A `latency_us` of `None` is a miss.
    pub fn record_latency(&mut self, kind: UpdateKind, latency_us: Option<u64>, count: u64) {
        self.latencies[kind as usize].record_samples(latency_us, count);
    }

    pub fn add_count(&mut self, kind: UpdateKind, submission: Submission, count: u64) {
        self.counts[kind as usize][submission as usize] += count;
    }

    pub fn merge_measurements(&mut self, other: &Self) {
        self.latencies.iter_mut().zip(&other.latencies).for_each(|(ours, theirs)| ours.merge_samples(theirs));
        let counts = self.counts.as_flattened_mut().iter_mut();
        counts.zip(other.counts.as_flattened()).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn list_summaries(&self) -> impl Iterator<Item = (UpdateKind, KindSummary)> {
        UpdateKind::ALL.into_iter().map(|kind| {
            let get_count = |submission: Submission| self.counts[kind as usize][submission as usize];
            let summary = KindSummary {
                acknowledged_count: get_count(Submission::Acknowledged),
                refused_count: get_count(Submission::Refused),
                unknown_count: get_count(Submission::Unknown),
                unsent_count: get_count(Submission::Unsent),
                retried_count: get_count(Submission::Retried),
                late_count: get_count(Submission::Late),
                latency: self.latencies[kind as usize].compute_summary(),
            };
            (kind, summary)
        })
    }
}
