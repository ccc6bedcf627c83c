//! Creates the keys of a dataset.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::Cluster;
use crate::connection::Connection;
use crate::deployment::{Deployment, DeploymentOptions, Target};
use crate::history::History;
use crate::model::{Outcome, Step};
use crate::progress::create_progress_bar;
use crate::registry::Registry;
use crate::report::ReplicaUsage;
use crate::router::Router;
use crate::workload::{Cell, Dataset, Family, KeyNamer, Lane};

const MAX_BATCH_LENGTH: u64 = 2_000;
const BATCHES_IN_FLIGHT: usize = 4;
const REFUSAL_BACKOFF: Duration = Duration::from_millis(200);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Args)]
pub struct PreloadOptions {
    /// The most keys to create per second, over all generators
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    #[command(flatten)]
    pub deployment: DeploymentOptions,
}

#[derive(Debug, Serialize)]
pub struct PreloadReport {
    duration_ms: u64,
    /// At one replica of each shard, including the keys that existed before.
    key_count: u64,
    memory_bytes: u64,
}

impl fmt::Display for PreloadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes_per_key = self.memory_bytes as f64 / self.key_count.max(1) as f64;
        let (key_count, duration) = (HumanCount(self.key_count), Duration::from_millis(self.duration_ms));
        writeln!(formatter, "converged after {duration:.1?} with {key_count} keys, {bytes_per_key:.1} bytes a key")
    }
}

struct Loader {
    dataset: Dataset,
    namer: KeyNamer,
    router: Router,
    replica_counts: Vec<usize>,
    history: Arc<History>,
    start: Instant,
    /// At most what one lane may create in a second. A batch is divided into one request for each shard.
    batch_length: usize,
    batch_interval: Duration,
    progress: ProgressBar,
}

/// Every generator of the group must call it.
pub async fn preload_dataset(options: &PreloadOptions) -> anyhow::Result<PreloadReport> {
    let (cluster, dataset) =
        (Cluster::read_file(&options.deployment.cluster.cluster_file)?, &options.deployment.dataset);
    let mut deployment = Deployment::connect(&options.deployment, &cluster).await?;
    deployment.compare_parameters(&(dataset, cluster.list_regions())).await?;
    register_step(&mut deployment, &dataset.name, Step::PreloadStarted(dataset.clone())).await?;

    let lane_count = cluster.list_lanes().len() as u64;
    let cell_count: u64 = Family::ALL.iter().map(|&family| dataset.count_players(family)).sum();
    let shard_count = deployment.router.get_shard_count();
    let lanes = deployment.targets.chunks(shard_count);
    let batch_length = (options.rate / lane_count).clamp(1, MAX_BATCH_LENGTH * shard_count as u64);
    let loader = Arc::new(Loader {
        dataset: dataset.clone(),
        namer: KeyNamer::new(dataset, 0),
        router: deployment.router.clone(),
        replica_counts: cluster.list_regions().into_iter().map(|region| region.1).collect(),
        history: deployment.history.clone(),
        start: Instant::now(),
        batch_length: batch_length as usize,
        batch_interval: Duration::from_secs_f64((batch_length * lane_count) as f64 / options.rate as f64),
        progress: create_progress_bar("preload", cell_count * lanes.len() as u64 / lane_count),
    });
    let lanes = lanes.map(|targets| tokio::spawn(loader.clone().load_lane(targets.to_vec())));
    try_join_all(lanes.map(async |lane| lane.await?)).await?;
    loader.progress.finish_and_clear();

    let end_us = deployment.group.clock.get_time_us();
    let _pollers = Vec::from_iter(deployment.list_monitors().iter().map(|monitor| monitor.start_polling(end_us)));
    let convergence = deployment.wait_for_convergence(end_us).await?;
    let duration_ms = loader.start.elapsed().as_millis() as u64;
    deployment.history.finish_file()?;
    convergence.context("the replicas did not converge within --convergence-timeout-s")?;
    register_step(&mut deployment, &dataset.name, Step::PreloadCompleted(dataset.clone())).await?;
    let usages = Vec::from_iter(deployment.list_monitors().iter().map(|monitor| monitor.get_usage()));
    let usages = ReplicaUsage::select_largest_replicas(&usages);
    deployment.group.leave_group().await;
    Ok(PreloadReport {
        duration_ms,
        key_count: usages.iter().map(|usage| usage.key_count).sum(),
        memory_bytes: usages.iter().map(|usage| usage.memory_bytes).sum(),
    })
}

async fn register_step(deployment: &mut Deployment, dataset_name: &str, step: Step) -> anyhow::Result<()> {
    if deployment.group.index == 0 {
        Registry::read_steps(deployment, dataset_name).await?.append_step(step).await?;
    }
    deployment.group.gather_values(()).await.map(drop)
}

impl Loader {
    /// Returns the cells of `lane`: its share of the players that live in its region.
    fn list_cells(&self, lane: Lane) -> impl Iterator<Item = Cell> + Send + use<> {
        let region_count = self.replica_counts.len();
        let (first, stride) =
            (lane.index * region_count + lane.region, self.replica_counts[lane.region] * region_count);
        let counts = Family::ALL.map(|family| (family, self.dataset.count_players(family)));
        let list_family =
            move |(family, count)| (first as u64..count).step_by(stride).map(move |player| Cell { family, player });
        counts.into_iter().flat_map(list_family)
    }

    /// Returns when the batch `number` of `lane` is due. The lanes are spread evenly over `batch_interval`.
    fn get_send_time(&self, lane: Lane, number: u32) -> Instant {
        let lane_number = self.replica_counts[..lane.region].iter().sum::<usize>() + lane.index;
        let phase = lane_number as f64 / self.replica_counts.iter().sum::<usize>() as f64;
        self.start + self.batch_interval.mul_f64(f64::from(number) + phase)
    }

    async fn load_lane(self: Arc<Loader>, targets: Vec<Arc<Target>>) -> anyhow::Result<()> {
        let (mut cells, batch_length) = (self.list_cells(targets[0].lane), self.batch_length);
        let batches = std::iter::repeat_with(move || Vec::from_iter(cells.by_ref().take(batch_length)));
        let batches =
            stream::iter(batches.take_while(|batch: &Vec<Cell>| !batch.is_empty()).zip(0u32..)).map(Ok).boxed();
        let load_batch = |(batch, number)| {
            let due_at = self.get_send_time(targets[0].lane, number);
            let parts = self.router.divide_cells(&self.namer, batch, |&cell| cell).into_iter().enumerate();
            try_join_all(parts.map(|(shard, cells)| self.load_batch(&targets[shard].connection, cells, due_at)))
                .map_ok(drop)
        };
        batches.try_for_each_concurrent(BATCHES_IN_FLIGHT, load_batch).await
    }

    async fn load_batch(&self, connection: &Connection, mut cells: Vec<Cell>, due_at: Instant) -> anyhow::Result<()> {
        sleep_until(due_at).await;
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        loop {
            let writes = Vec::from_iter(cells.iter().map(|cell| cell.get_preload_write()));
            let batch = Connection::pack_writes(&self.namer, writes.iter().copied());
            let (failures, call) = self.history.time_call(connection, connection.send_updates(batch)).await;
            call.record_writes(&self.namer, writes.into_iter(), &failures);
            self.progress.inc((cells.len() - failures.len()) as u64);
            // An increment of unknown outcome cannot be sent in a new batch, which would give it a new dot.
            if let Some(failure) = failures.iter().find(|failure| failure.outcome == Outcome::Unknown) {
                bail!("an update at {} has an unknown outcome ({}); preload again", connection.name, failure.error);
            }
            let Some(failure) = failures.first() else { return Ok(()) };
            ensure!(
                Instant::now() < deadline,
                "{} refused updates for {REFUSAL_TIMEOUT:?}: {}",
                connection.name,
                failure.error
            );
            cells = failures.iter().map(|failure| cells[failure.index]).collect();
            sleep(REFUSAL_BACKOFF).await;
        }
    }
}
