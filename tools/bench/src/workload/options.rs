//! The parameters of a workload, and their validation.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use serde::{Deserialize, Serialize};

use super::{Burst, BurstOptions, Family, TALLY_CAP};

/// Numeric names have 8 digits.
pub(super) const MAX_PLAYER_COUNT: u64 = 100_000_000;
pub(super) const MAX_RATE: u64 = 1_000_000_000;
pub(super) const MAX_DURATION_S: u64 = 86_400;
/// Bounds the observations of each series, and thereby the size of a result file.
const MAX_DEFAULT_PROBE_COUNT: f64 = 15_000.0;
const DEFAULT_MIX: [(&str, f64); 5] =
    [("tally", 5.0), ("counter", 70.0), ("max", 21.5), ("leaderboard", 2.5), ("slots", 1.0)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Distribution {
    /// Exponent 0.99
    Zipf,
    Uniform,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NameStyle {
    Numeric,
    Uuid,
}

/// The keys that a preload creates and a run updates.
#[derive(Clone, Debug, PartialEq, Eq, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Keys")]
pub struct Dataset {
    /// The prefix of every key name. A new prefix gives fresh keys on a used cluster
    #[arg(long = "dataset", default_value = "player", value_parser = parse_dataset_name)]
    pub name: String,
    /// The number of keys: 10/30 are tallies, 14/30 counters and 6/30 maxes. The leaderboard has 1/30 as many members
    #[arg(long = "keys", default_value_t = 300_000, value_parser = clap::value_parser!(u64).range(1_000..=1_000_000_000))]
    pub key_count: u64,
    /// The form of a player's name, and of a win's event ID
    #[arg(long, value_enum, default_value = "numeric")]
    pub names: NameStyle,
    /// Whether the cluster's tallies keep counting beyond the prize. A run reads it from the cluster's schema.
    #[arg(skip)]
    #[serde(default)]
    pub is_uncapped: bool,
}

fn parse_dataset_name(name: &str) -> anyhow::Result<String> {
    let is_valid = (1..=32).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphanumeric());
    ensure!(is_valid, "expected 1 to 32 ASCII letters and digits");
    Ok(name.to_owned())
}

impl Dataset {
    pub fn new(name: &str, key_count: u64, names: NameStyle) -> Dataset {
        Dataset { name: name.to_owned(), key_count, names, is_uncapped: false }
    }

    /// Returns the value at which the cells of `family` stop growing.
    pub fn get_cap(&self, family: Family) -> u64 {
        if family == Family::Wins && !self.is_uncapped { TALLY_CAP.into() } else { u64::MAX }
    }

    pub fn count_players(&self, family: Family) -> u64 {
        match family {
            Family::Wins => self.key_count * 10 / 30,
            Family::Shots => self.key_count * 14 / 30,
            Family::Best => self.key_count * 6 / 30,
            Family::Board => self.key_count / 30,
            Family::HotCounter => 0,
        }
    }
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Updates per second, over all generators
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(..=MAX_RATE))]
    pub rate: u64,
    /// Threshold queries per second, over all generators [default: a quarter of --rate]
    #[arg(long, value_parser = clap::value_parser!(u64).range(..=MAX_RATE))]
    pub query_rate: Option<u64>,
    /// The measured time, in seconds
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=MAX_DURATION_S))]
    pub duration_s: u64,
    /// Load before the measured time, in seconds. Its answers are verified too
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(..=MAX_DURATION_S))]
    pub warmup_s: u64,
    /// Determines every update and query
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The popularity of a region's players
    #[arg(long, value_enum, default_value = "zipf")]
    pub distribution: Distribution,
    /// Relative weights that replace those of tally=5,counter=70,max=21.5,leaderboard=2.5,slots=1
    #[arg(long, value_delimiter = ',', value_name = "KIND=WEIGHT", value_parser = parse_weight)]
    pub mix: Vec<(String, f64)>,
    /// Updates per second to the leaderboard, in place of its share of --rate
    #[arg(long, value_parser = clap::value_parser!(u64).range(..=MAX_RATE))]
    pub leaderboard_rate: Option<u64>,
    /// Increments per second to one counter, in addition to --rate
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=MAX_RATE))]
    pub hot_counter_rate: u64,
    /// Each region's relative share of the load. An unlisted region has weight 1
    #[arg(long, value_delimiter = ',', value_name = "REGION=WEIGHT", value_parser = parse_weight)]
    pub region_weights: Vec<(String, f64)>,
    /// The share of player updates that create a key
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    pub new_key_percent: u8,
    /// The home region of the keyspace `home_rounds`, as given to `bench schema`
    #[arg(long)]
    pub home_region: Option<String>,
    /// Rounds per second in the home region, in addition to --rate
    #[arg(long, default_value_t = 20, requires = "home_region", value_parser = clap::value_parser!(u64).range(..=100_000))]
    pub home_round_rate: u64,
    /// Thresholds, and at most as many rounds, to observe per second at every replica [default: 100, less in long runs]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    pub probe_rate: Option<u64>,
    /// Consumers of each feed in each shard
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(..=256))]
    pub feed_consumers: u32,
    #[command(flatten)]
    pub burst: BurstOptions,
}

fn parse_weight(text: &str) -> anyhow::Result<(String, f64)> {
    let (name, weight) = text.split_once('=').context("expected NAME=WEIGHT")?;
    let weight: f64 = weight.parse().with_context(|| format!("weight {weight:?} is not a number"))?;
    ensure!((0.0..=1e9).contains(&weight), "weight {weight} is out of range: expected 0 to 1e9");
    Ok((name.to_owned(), weight))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub name: String,
    pub replica_count: usize,
    /// In millionths.
    pub load_share: u64,
}

/// Validated parameters. Every number is an integer, so that a copy read from JSON gives an identical schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    pub dataset: Dataset,
    pub regions: Vec<Region>,
    pub seed: u64,
    pub warmup_s: u64,
    pub duration_s: u64,
    pub distribution: Distribution,
    /// Updates per second, in the order of [`Family::ALL`].
    pub family_rates: [u64; Family::ALL.len()],
    pub fill_rate: u64,
    pub home_region: Option<usize>,
    pub home_round_rate: u64,
    pub probe_rate: u64,
    pub query_rate: u64,
    pub new_key_percent: u8,
    pub feed_consumers: u32,
    #[serde(default)]
    pub burst: Burst,
}

impl Workload {
    pub fn get_warmup_us(&self) -> u64 {
        self.warmup_s * 1_000_000
    }

    pub fn get_end_us(&self) -> u64 {
        (self.warmup_s + self.duration_s) * 1_000_000
    }
}

/// Applies `overrides` to `defaults`, and returns shares that sum to 1.
fn compute_shares(option: &str, defaults: &[(&str, f64)], overrides: &[(String, f64)]) -> anyhow::Result<Vec<f64>> {
    let mut weights = BTreeMap::from_iter(defaults.iter().copied());
    for (name, weight) in overrides {
        let names = Vec::from_iter(defaults.iter().map(|default| default.0)).join(", ");
        let unknown = || format!("{option} names {name:?}: expected one of {names}");
        *weights.get_mut(name.as_str()).with_context(unknown)? = *weight;
    }
    let total: f64 = weights.values().sum();
    ensure!(total > 0.0, "every weight in {option} is 0");
    Ok(defaults.iter().map(|(name, _)| weights[name] / total).collect())
}

impl WorkloadOptions {
    /// `regions` has the name and the replica count of each region.
    pub fn resolve_workload(&self, dataset: &Dataset, regions: &[(String, usize)]) -> anyhow::Result<Workload> {
        let shares = compute_shares("--mix", &DEFAULT_MIX, &self.mix)?;
        let compute_rate = |kind: usize| (shares[kind] * self.rate as f64).round() as u64;
        let equal_weights = Vec::from_iter(regions.iter().map(|(name, _)| (name.as_str(), 1.0)));
        let region_shares = compute_shares("--region-weights", &equal_weights, &self.region_weights)?;
        let home_region = self.home_region.as_ref().map(|home| {
            let index = regions.iter().position(|(name, _)| name == home);
            index.with_context(|| format!("--home-region {home:?} is not a region of the cluster"))
        });
        let default_probe_rate = (MAX_DEFAULT_PROBE_COUNT / (self.warmup_s + self.duration_s) as f64).clamp(1.0, 100.0);
        let measured_s = self.warmup_s..self.warmup_s + self.duration_s;
        Ok(Workload {
            dataset: dataset.clone(),
            regions: (regions.iter().zip(region_shares))
                .map(|((name, replica_count), share)| Region {
                    name: name.clone(),
                    replica_count: *replica_count,
                    load_share: (share * 1e6).round() as u64,
                })
                .collect(),
            seed: self.seed,
            warmup_s: self.warmup_s,
            duration_s: self.duration_s,
            distribution: self.distribution,
            family_rates: [
                compute_rate(0),
                compute_rate(1),
                compute_rate(2),
                self.leaderboard_rate.unwrap_or(compute_rate(3)),
                self.hot_counter_rate,
            ],
            fill_rate: compute_rate(4),
            home_round_rate: if home_region.is_some() { self.home_round_rate } else { 0 },
            home_region: home_region.transpose()?,
            probe_rate: self.probe_rate.unwrap_or(default_probe_rate as u64),
            query_rate: self.query_rate.unwrap_or(self.rate / 4),
            new_key_percent: self.new_key_percent,
            feed_consumers: self.feed_consumers,
            burst: self.burst.resolve_burst(self.rate, [shares[1], shares[2], shares[3]], measured_s)?,
        })
    }
}
