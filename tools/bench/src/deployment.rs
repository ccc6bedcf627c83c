//! What a preload and a run both start from: a group of generators, and connections to this generator's replicas.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};

use crate::cluster::{Cluster, ClusterOptions};
use crate::connection::Connection;
use crate::coordination::{Group, GroupOptions};
use crate::history::{History, HistoryOptions};
use crate::monitor::{Monitor, wait_for_convergence};
use crate::report::Convergence;
use crate::router::Router;
use crate::workload::{Dataset, Lane};

/// The lanes of a region all connect to its origins, whose TLS handshakes would otherwise delay their probes.
const MAX_CONNECTING_LANE_COUNT: usize = 8;

#[derive(Clone, Debug, Args)]
pub struct DeploymentOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// How long to wait for equal digests after the last write, in seconds
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub convergence_timeout_s: u64,
    /// Sends each replica its share of the updates, as stock clients do, so that learners forward them to origins
    #[arg(long)]
    pub forward_updates: bool,
    #[command(flatten)]
    pub dataset: Dataset,
    #[command(flatten)]
    pub group: GroupOptions,
    #[command(flatten)]
    pub history: HistoryOptions,
}

/// The replica that receives the requests of one lane to one shard.
pub struct Target {
    pub lane: Lane,
    pub shard: usize,
    /// Prefers the replica, and hedges and fails over within its region.
    pub connection: Connection,
    /// Its connection is pinned to the replica. It is `None` if an earlier lane has the same replica.
    pub monitor: Option<Arc<Monitor>>,
}

pub struct Deployment {
    pub group: Group,
    pub router: Router,
    /// Ordered by lane, and then by shard.
    pub targets: Vec<Arc<Target>>,
    pub history: Arc<History>,
    pub has_uncapped_wins: bool,
    convergence_timeout: Duration,
}

impl Deployment {
    pub async fn connect(options: &DeploymentOptions, cluster: &Cluster) -> anyhow::Result<Deployment> {
        let mut group = Group::join(&options.group).await?;
        let lanes = cluster.assign_lanes(&mut group, options.group.region.as_deref()).await?;
        let router = Router::fetch(cluster, &options.cluster.credentials).await?;
        let connect_target = async |(lane, shard): (Lane, usize)| {
            let replicas = cluster.list_failover_replicas(lane, shard);
            let connection =
                Connection::connect(&replicas, &options.cluster.credentials, !options.forward_updates).await?;
            let mut monitor = None;
            if lane.index < cluster.list_shard_replicas(lane.region, shard).len() {
                let pinned = Connection::connect_pinned(replicas[0], &options.cluster.credentials).await?;
                monitor = Some(Monitor::new(pinned, shard, group.clock.clone()).await);
            }
            anyhow::Ok(Arc::new(Target { lane, shard, connection, monitor }))
        };
        let list_shards = |lane| (0..router.get_shard_count()).map(move |shard| (lane, shard));
        let connecting = stream::iter(Vec::from_iter(lanes.into_iter().flat_map(list_shards).map(connect_target)));
        let targets: Vec<Arc<Target>> = connecting.buffered(MAX_CONNECTING_LANE_COUNT).try_collect().await?;
        let schema = targets[0].connection.fetch_schema().await.context("cannot read the cluster's schema")?;
        let has_uncapped_wins = crate::workload::has_uncapped_wins(&schema);
        let history = Arc::new(History::create(&options.history, schema, &group.clock)?);
        Ok(Deployment {
            group,
            router,
            targets,
            history,
            has_uncapped_wins,
            convergence_timeout: Duration::from_secs(options.convergence_timeout_s),
        })
    }

    /// Fails on every generator unless all have the same `parameters`.
    pub async fn compare_parameters(&mut self, parameters: &impl serde::Serialize) -> anyhow::Result<()> {
        let all_parameters = self.group.gather_values(serde_json::to_value(parameters)?).await?;
        for (index, other) in all_parameters.iter().enumerate() {
            ensure!(
                *other == all_parameters[0],
                "generator {index} has {other}, but generator 0 has {}",
                all_parameters[0]
            );
        }
        Ok(())
    }

    /// Returns a connection to the shard of `key`.
    pub fn find_connection(&self, key: &[u8]) -> &Connection {
        &self.targets[self.router.find_shard(key)].connection
    }

    pub fn list_monitors(&self) -> Vec<Arc<Monitor>> {
        self.targets.iter().filter_map(|target| target.monitor.clone()).collect()
    }

    /// See [`wait_for_convergence`].
    pub async fn wait_for_convergence(&mut self, writes_end_us: u64) -> anyhow::Result<Option<Convergence>> {
        let monitors = self.list_monitors();
        for shard in 0..self.router.get_shard_count() {
            let live_monitors = monitors.iter().filter(|monitor| monitor.shard == shard && !monitor.is_down());
            self.history.record_quiescence(live_monitors.map(|monitor| monitor.connection.name.clone()).collect());
        }
        wait_for_convergence(&mut self.group, &monitors, &self.history, writes_end_us, self.convergence_timeout).await
    }
}
