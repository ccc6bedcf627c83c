//! The highest rate of counter increments or threshold queries, against latchdb or Valkey.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::{Args, ValueEnum};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

use super::counters::{Counters, VISIBILITY_POLL_INTERVAL, VISIBILITY_TIMEOUT, generate_dataset_name};
use super::driver::{Driver, request_valkey_acknowledgements};
use crate::cluster::Cluster;
use crate::connection::{Connection, Credentials};
use crate::latency::{Latencies, LatencySummary};
use crate::model::{Outcome, WrongAnswers};
use crate::progress::create_progress_bar;
use crate::resp::RespConnection;
use crate::router::Router;
use crate::workload::{Cell, Distribution, NameStyle, Popularity, SplitMix};

const CONCURRENT_CONNECT_COUNT: usize = 64;
/// One counter in this many is read back, starting with the most popular.
const SAMPLE_STRIDE: u64 = 1_024;
const READ_BACK_LENGTH: usize = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    /// Explicit batches of the client library
    Client,
    /// Concurrent single updates of the client library
    ClientCalls,
    /// Pipelines of plain commands
    Resp,
}

#[derive(Clone, Debug, Args)]
pub struct SaturationOptions {
    /// A cluster.json
    #[arg(long = "cluster", value_name = "FILE", required_unless_present = "valkey", conflicts_with = "valkey")]
    pub cluster_file: Option<PathBuf>,
    /// The addresses of a Valkey primary and then its replicas, to measure in place of a cluster
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", conflicts_with = "interface")]
    pub valkey: Vec<String>,
    #[command(flatten)]
    pub credentials: Credentials,
    /// How requests reach latchdb
    #[arg(long, value_enum, default_value = "client")]
    pub interface: Interface,
    /// Sends threshold queries in place of increments
    #[arg(long)]
    pub queries: bool,
    /// Concurrent loops, spread over the replicas
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub connections: u32,
    /// Items in each batch or pipeline
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..=16_384))]
    pub pipeline: u32,
    /// The number of counters
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub keys: u64,
    /// The form of a player's name
    #[arg(long, value_enum, default_value = "numeric")]
    pub names: NameStyle,
    /// The popularity of the counters
    #[arg(long, value_enum, default_value = "zipf")]
    pub distribution: Distribution,
    /// The measured time, in seconds
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub duration_s: u64,
    /// Load before the measured time, in seconds
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(..=86_400))]
    pub warmup_s: u64,
    /// Determines the sequence of counters
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug, Serialize)]
pub struct SaturationReport {
    /// Acknowledged updates or answered queries.
    pub items_per_s: u64,
    /// From sending a request until its last reply. A failed item is a miss.
    pub latency: LatencySummary,
    /// From the last reply until every server had the sampled sums. A large value means that the rate is not sustainable.
    pub catch_up_ms: u64,
    pub verified_count: u64,
    pub wrong_answers: WrongAnswers,
}

impl fmt::Display for SaturationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:>12} {}  (ms)", "items/s", LatencySummary::HEADER)?;
        writeln!(formatter, "{:>12} {}", HumanCount(self.items_per_s).to_string(), self.latency)?;
        writeln!(formatter, "every server had caught up {} ms after the last reply", self.catch_up_ms)?;
        write!(formatter, "verified {} answers\n{}", HumanCount(self.verified_count), self.wrong_answers)
    }
}

#[derive(Default)]
struct Totals {
    latencies: Latencies,
    verified_count: u64,
    wrong_answers: WrongAnswers,
    /// For each shard and sampled player, the sums of its acknowledged increments and of those that were not refused.
    sums: BTreeMap<(usize, u64), [u64; 2]>,
}

struct Load {
    options: SaturationOptions,
    /// By shard.
    counters: Vec<Counters>,
    popularity: Popularity,
    window: std::ops::Range<Instant>,
    totals: Mutex<Totals>,
}

pub async fn saturate_cluster(options: &SaturationOptions) -> anyhow::Result<SaturationReport> {
    let cluster = options.cluster_file.as_deref().map(Cluster::read_file).transpose()?;
    let server_count = cluster.as_ref().map_or(options.valkey.len(), |cluster| cluster.list_lanes().len());
    ensure!(server_count > 0, "--cluster or --valkey is required");
    let router = match &cluster {
        Some(cluster) => Router::fetch(cluster, &options.credentials).await?,
        None => Router::default(),
    };
    let connect_drivers = |shard: usize, count: usize, is_writing: bool| {
        let cluster = cluster.as_ref();
        let drivers =
            stream::iter(0..count).map(move |index| connect_driver(options, cluster, shard, index, is_writing));
        drivers.buffered(CONCURRENT_CONNECT_COUNT).try_collect::<Vec<Driver>>()
    };
    let spawn_acknowledger =
        |primary: &String| AbortOnDropHandle::new(tokio::spawn(request_valkey_acknowledgements(primary.clone())));
    let acknowledger = options.valkey.first().map(spawn_acknowledger);
    let shard_count = router.get_shard_count();
    let key_count = options.keys.div_ceil(shard_count as u64);
    let (mut counters, mut readers, mut drivers) = (Vec::new(), Vec::new(), Vec::new());
    for shard in 0..shard_count {
        counters.push(Counters::new(generate_dataset_name(&router, shard), key_count, options.names));
        readers.push(connect_drivers(shard, server_count, false).await?);
        counters[shard]
            .load_values(&mut connect_drivers(shard, server_count, true).await?, &mut readers[shard])
            .await?;
    }
    let _acknowledger = acknowledger.filter(|_| !options.queries);

    for shard in 0..shard_count {
        let loop_count = (options.connections as usize).div_ceil(shard_count);
        drivers.extend(
            connect_drivers(shard, loop_count, !options.queries).await?.into_iter().map(|driver| (shard, driver)),
        );
    }
    let start = Instant::now() + Duration::from_secs(options.warmup_s);
    let load = Arc::new(Load {
        options: options.clone(),
        counters,
        popularity: Popularity::new(options.distribution, key_count),
        window: start..start + Duration::from_secs(options.duration_s),
        totals: Mutex::default(),
    });
    let loops = drivers
        .into_iter()
        .zip(0..)
        .map(|((shard, driver), index)| tokio::spawn(load.clone().run_loop(shard, driver, index)));
    let _progress = AbortOnDropHandle::new(tokio::spawn(show_progress(options.warmup_s + options.duration_s)));
    try_join_all(loops.map(async |task| task.await?)).await?;

    let mut totals = std::mem::take(&mut *load.lock_totals());
    let end = Instant::now();
    for (shard, readers) in readers.iter_mut().enumerate() {
        for reader in readers {
            read_back_sums(&load.counters[shard], shard, reader, &mut totals).await?;
        }
    }
    let latency = totals.latencies.compute_summary();
    let items_per_s = (latency.sample_count - latency.miss_count) / options.duration_s;
    Ok(SaturationReport {
        items_per_s,
        latency,
        catch_up_ms: end.elapsed().as_millis() as u64,
        verified_count: totals.verified_count,
        wrong_answers: totals.wrong_answers,
    })
}

async fn connect_driver(
    options: &SaturationOptions,
    cluster: Option<&Cluster>,
    shard: usize,
    index: usize,
    is_writing: bool,
) -> anyhow::Result<Driver> {
    let Some(cluster) = cluster else {
        let address = &options.valkey[if is_writing { 0 } else { index % options.valkey.len() }];
        return Ok(Driver::Valkey(RespConnection::connect(address).await?));
    };
    let lanes = cluster.list_lanes();
    let replicas = cluster.list_failover_replicas(lanes[index % lanes.len()], shard);
    Ok(match options.interface {
        Interface::Resp => {
            let (connection, writer_id) =
                RespConnection::start_session(&replicas[0].resp_address, &options.credentials).await?;
            Driver::Resp { connection, writer_id, last_sequence: 0 }
        }
        // A loaded counter is known to be visible only at the replica that was asked.
        _ if !is_writing => Driver::Batches(Connection::connect_pinned(replicas[0], &options.credentials).await?),
        Interface::Client => Driver::Batches(Connection::connect(&replicas, &options.credentials, false).await?),
        Interface::ClientCalls => Driver::Calls(Connection::connect(&replicas, &options.credentials, false).await?),
    })
}

async fn show_progress(duration_s: u64) {
    for _ in create_progress_bar("saturate", duration_s).wrap_iter(0..duration_s) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Checks that each sampled counter reaches its acknowledged sum in time, and does not exceed its possible sum.
async fn read_back_sums(
    counters: &Counters,
    shard: usize,
    reader: &mut Driver,
    totals: &mut Totals,
) -> anyhow::Result<()> {
    let list_thresholds = |(&(_, player), &[acknowledged, possible]): (&(usize, u64), &[u64; 2])| {
        let (cell, loaded) = Counters::get_counter(player);
        [(cell, loaded + acknowledged), (cell, loaded + possible + 1)]
    };
    let thresholds =
        Vec::from_iter(totals.sums.range((shard, 0)..(shard + 1, 0)).take(READ_BACK_LENGTH).flat_map(list_thresholds));
    let start = Instant::now();
    loop {
        let answers = reader.check_thresholds(&counters.namer, &thresholds).await??;
        if answers.iter().step_by(2).all(|&is_reached| is_reached) || start.elapsed() > VISIBILITY_TIMEOUT {
            totals.verify_answers(counters, &thresholds, &answers);
            return Ok(());
        }
        tokio::time::sleep(VISIBILITY_POLL_INTERVAL).await;
    }
}

impl Totals {
    /// The thresholds at even indexes must be reached, and the others must not.
    fn verify_answers(&mut self, counters: &Counters, thresholds: &[(Cell, u64)], answers: &[bool]) {
        self.verified_count += answers.len() as u64;
        for index in (0..answers.len()).filter(|&index| answers[index] != index.is_multiple_of(2)) {
            let (key, threshold) = (counters.namer.describe_cell(thresholds[index].0), thresholds[index].1);
            let relation = if answers[index] { "reached" } else { "is below" };
            self.wrong_answers.record_answer(format!("{key} {relation} {threshold}"));
        }
    }
}

impl Load {
    async fn run_loop(self: Arc<Load>, shard: usize, mut driver: Driver, index: u64) -> anyhow::Result<()> {
        let mut random = SplitMix::new(self.options.seed, index);
        let mut items = Vec::new();
        while Instant::now() < self.window.end {
            items.clear();
            items.extend((0..u64::from(self.options.pipeline)).map(|position| {
                let (cell, loaded) = Counters::get_counter(self.popularity.draw_rank(&mut random));
                (cell, if self.options.queries { loaded + position % 2 } else { 1 + position % 4 })
            }));
            let start = Instant::now();
            let failure_count = match self.options.queries {
                true => self.send_queries(shard, &mut driver, &items).await?,
                false => self.send_increments(shard, &mut driver, &items).await?,
            };
            if self.window.contains(&Instant::now()) {
                let (latency_us, latencies) = (start.elapsed().as_micros() as u64, &mut self.lock_totals().latencies);
                latencies.record_samples(Some(latency_us), (items.len() - failure_count) as u64);
                latencies.record_samples(None, failure_count as u64);
            }
        }
        Ok(())
    }

    /// Returns the number of failed items.
    async fn send_queries(
        &self,
        shard: usize,
        driver: &mut Driver,
        thresholds: &[(Cell, u64)],
    ) -> anyhow::Result<usize> {
        let Ok(answers) = driver.check_thresholds(&self.counters[shard].namer, thresholds).await? else {
            return Ok(thresholds.len());
        };
        self.lock_totals().verify_answers(&self.counters[shard], thresholds, &answers);
        Ok(0)
    }

    /// Returns the number of failed items.
    async fn send_increments(
        &self,
        shard: usize,
        driver: &mut Driver,
        amounts: &[(Cell, u64)],
    ) -> anyhow::Result<usize> {
        let failures = driver.increment_counters(&self.counters[shard].namer, amounts).await?;
        let sampled = amounts.iter().enumerate().filter(|(_, (cell, _))| cell.player.is_multiple_of(SAMPLE_STRIDE));
        let sampled = Vec::from_iter(sampled);
        let totals = &mut *self.lock_totals();
        for (index, &(cell, amount)) in sampled {
            let failure = failures.binary_search_by_key(&index, |failure| failure.index);
            let outcome = failure.map_or(Outcome::Acknowledged, |position| failures[position].outcome);
            totals.sums.entry((shard, cell.player)).or_default()[outcome.get_affected_bounds()]
                .iter_mut()
                .for_each(|sum| *sum += amount);
        }
        Ok(failures.len())
    }

    fn lock_totals(&self) -> std::sync::MutexGuard<'_, Totals> {
        self.totals.lock().expect("a loop panicked")
    }
}
