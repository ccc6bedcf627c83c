//! A period in which additional statistics raise the rate of updates.

use std::ops::Range;

use anyhow::ensure;
use clap::Args;
use serde::{Deserialize, Serialize};

use super::Family;
use super::options::{MAX_DURATION_S, MAX_RATE};

#[derive(Clone, Debug, Args)]
pub struct BurstOptions {
    /// Updates per second during a burst. The excess over --rate is statistics, in the proportions of --mix
    #[arg(long, value_parser = clap::value_parser!(u64).range(..=MAX_RATE))]
    pub burst_rate: Option<u64>,
    /// The start of the burst, in seconds after the warm-up
    #[arg(long, default_value_t = 0, requires = "burst_rate", value_parser = clap::value_parser!(u64).range(..=MAX_DURATION_S))]
    pub burst_start_s: u64,
    /// The duration of the burst, in seconds [default: until the end]
    #[arg(long, requires = "burst_rate", value_parser = clap::value_parser!(u64).range(1..=MAX_DURATION_S))]
    pub burst_duration_s: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burst {
    /// It counts from the start of the warm-up.
    pub range_us: Range<u64>,
    /// The additional updates per second, in the order of [`Family::ALL`].
    pub family_rates: [u64; Family::ALL.len()],
}

impl BurstOptions {
    /// `statistic_shares` has the shares of counters, maxima and the leaderboard. `measured_s` excludes the warm-up.
    pub(super) fn resolve_burst(
        &self,
        rate: u64,
        statistic_shares: [f64; 3],
        measured_s: Range<u64>,
    ) -> anyhow::Result<Burst> {
        let Some(burst_rate) = self.burst_rate else { return Ok(Burst::default()) };
        ensure!(burst_rate > rate, "--burst-rate is {burst_rate}: expected more than --rate, which is {rate}");
        let total_share: f64 = statistic_shares.iter().sum();
        ensure!(total_share > 0.0, "--burst-rate needs a weight in --mix for counter, max or leaderboard");
        let start_s = measured_s.start + self.burst_start_s;
        let end_s = self.burst_duration_s.map_or(measured_s.end, |duration_s| start_s + duration_s);
        ensure!(start_s < end_s && end_s <= measured_s.end, "the burst must lie within --duration-s");
        let [shots, best, board] =
            statistic_shares.map(|share| (share / total_share * (burst_rate - rate) as f64).round() as u64);
        Ok(Burst { range_us: start_s * 1_000_000..end_s * 1_000_000, family_rates: [0, shots, best, board, 0] })
    }
}

impl Burst {
    pub fn get_rate(&self) -> u64 {
        self.family_rates.iter().sum()
    }

    /// Returns the part of `window_us` within the burst, which may be empty.
    pub(super) fn clamp_window(&self, window_us: &Range<u64>) -> Range<u64> {
        let [start_us, end_us] =
            [window_us.start, window_us.end].map(|time_us| time_us.clamp(self.range_us.start, self.range_us.end));
        start_us..end_us
    }
}
