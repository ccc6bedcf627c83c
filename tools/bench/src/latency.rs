//! Mergeable latency distributions in which a miss counts as an infinite latency.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

const MAX_LATENCY_US: u64 = 3_600_000_000;

/// Latencies in microseconds, to `DIGITS` significant digits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "EncodedLatencies", into = "EncodedLatencies")]
pub struct Latencies<const DIGITS: u8 = 3> {
    histogram: Histogram<u64>,
    miss_count: u64,
}

/// The miss count, and the histogram in the compressed HdrHistogram V2 format as Base64.
#[derive(Serialize, Deserialize)]
struct EncodedLatencies(u64, String);

impl<const DIGITS: u8> Default for Latencies<DIGITS> {
    fn default() -> Self {
        Latencies { histogram: Histogram::new(DIGITS).expect("DIGITS is at most 5"), miss_count: 0 }
    }
}

impl<const DIGITS: u8> Latencies<DIGITS> {
    /// Records `count` samples. `None` is a miss.
    pub fn record_samples(&mut self, latency_us: Option<u64>, count: u64) {
        match latency_us {
            Some(latency_us) => {
                self.histogram.record_n(latency_us.min(MAX_LATENCY_US), count).expect("the histogram resizes itself");
            }
            None => self.miss_count += count,
        }
    }

    pub fn merge_samples(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("the histogram resizes itself");
        self.miss_count += other.miss_count;
    }

    pub fn compute_summary(&self) -> LatencySummary {
        let (success_count, sample_count) = (self.histogram.len(), self.histogram.len() + self.miss_count);
        let compute_quantile_ms = |per_mille: u64| {
            let rank = (sample_count * per_mille).div_ceil(1_000);
            // The histogram rounds a fractional rank up, so half a sample less selects exactly `rank`.
            let quantile = (rank as f64 - 0.5) / success_count as f64;
            (1..=success_count).contains(&rank).then(|| self.histogram.value_at_quantile(quantile) as f64 / 1e3)
        };
        LatencySummary {
            sample_count,
            miss_count: self.miss_count,
            p50_ms: compute_quantile_ms(500),
            p99_ms: compute_quantile_ms(990),
            p999_ms: compute_quantile_ms(999),
            max_ms: compute_quantile_ms(1_000),
        }
    }
}

impl<const DIGITS: u8> From<Latencies<DIGITS>> for EncodedLatencies {
    fn from(latencies: Latencies<DIGITS>) -> EncodedLatencies {
        let mut bytes = Vec::new();
        if !latencies.histogram.is_empty() {
            V2DeflateSerializer::new().serialize(&latencies.histogram, &mut bytes).expect("counts are below 2^63");
        }
        EncodedLatencies(latencies.miss_count, BASE64_STANDARD.encode(bytes))
    }
}

impl<const DIGITS: u8> TryFrom<EncodedLatencies> for Latencies<DIGITS> {
    type Error = anyhow::Error;

    fn try_from(EncodedLatencies(miss_count, text): EncodedLatencies) -> anyhow::Result<Self> {
        let mut latencies = Latencies { miss_count, ..Latencies::default() };
        if !text.is_empty() {
            let bytes = BASE64_STANDARD.decode(text)?;
            latencies.histogram.add(Deserializer::new().deserialize::<u64, _>(&mut bytes.as_slice())?)?;
        }
        Ok(latencies)
    }
}

/// A quantile is `None` if it falls among the misses, or if there is no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencySummary {
    /// Includes the misses.
    pub sample_count: u64,
    pub miss_count: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl LatencySummary {
    /// The column titles for the `Display` format.
    pub const HEADER: &str = "      p50      p99    p99.9      max     samples     misses";

    pub fn format_quantile(&self, quantile_ms: Option<f64>) -> String {
        match quantile_ms {
            Some(quantile_ms) => format!("{quantile_ms:.2}"),
            None if self.sample_count == 0 => "-".to_owned(),
            None => "miss".to_owned(),
        }
    }
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for quantile_ms in [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms] {
            write!(formatter, " {:>8}", self.format_quantile(quantile_ms))?;
        }
        write!(formatter, " {:>11} {:>10}", self.sample_count, self.miss_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_rank_above_every_latency_after_a_merge_through_json() {
        let (mut first, mut second) = (Latencies::<3>::default(), Latencies::<3>::default());
        first.record_samples(Some(1_000), 989);
        second.record_samples(Some(2_000), 1);
        second.record_samples(None, 10);
        first.merge_samples(&serde_json::from_str(&serde_json::to_string(&second).unwrap()).unwrap());
        let summary = first.compute_summary();
        assert_eq!((summary.p50_ms, summary.p99_ms, summary.p999_ms), (Some(1.0), Some(2.0), None));
        assert_eq!((summary.sample_count, summary.miss_count), (1_000, 10));
    }
}
