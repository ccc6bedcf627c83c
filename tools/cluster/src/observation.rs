//! Reads the status of a local cluster's replicas, and waits for it to change.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use latchdb_command::admin::Status;
use latchdb_command::shards::ShardReplica;
use tokio::time::{Instant, sleep};

use crate::Cluster;
use crate::error::{ClusterError, Result};

/// How long cluster operations wait for something that a healthy cluster does within seconds.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Repeats `check` until it returns `Ok(Ok(value))`. The inner error says why to keep waiting, and the outer one aborts.
pub(crate) async fn poll_until<T, E: Display>(
    condition: &str,
    timeout: Duration,
    mut check: impl AsyncFnMut() -> Result<std::result::Result<T, E>>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match check().await? {
            Ok(value) => return Ok(value),
            Err(reason) if Instant::now() >= deadline => {
                let message = format!("timed out after {timeout:?} waiting until {condition}: {reason}");
                return Err(ClusterError::Timeout(message));
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl Cluster {
    /// Waits until the replicas are ready. Fails at once if one of them has exited.
    pub async fn wait_until_ready(&self, names: &[impl AsRef<str>], timeout: Duration) -> Result<()> {
        self.wait_for_status(names, "are ready", timeout, |status| status.is_ready).await
    }

    /// Waits until the replicas redirect the keys of every other shard. A ready replica may not have reached those yet.
    pub async fn wait_until_routing(&self, names: &[impl AsRef<str>], timeout: Duration) -> Result<()> {
        self.wait_for_listings(names, "the replicas reach every shard", timeout, |members| {
            let is_reached = |shard| members.iter().any(|member| member.shard == shard && member.is_reachable);
            let member = members.iter().find(|member| !is_reached(member.shard))?;
            Some(format!("reaches no replica of shard {}", member.shard))
        })
        .await
    }

    /// Waits until the replicas name the first replica of each shard as its master. A change of the master moves the keys
    /// of a stock client to another connection.
    pub(crate) async fn wait_until_masters_are_selected(&self, names: &[String], timeout: Duration) -> Result<()> {
        self.wait_for_listings(names, "the replicas select the same masters", timeout, |members| {
            let candidates = Vec::from_iter(members.iter().filter(|member| !member.is_spanning));
            let mut masters = candidates.chunk_by(|left, right| left.shard == right.shard).map(|shard| shard[0]);
            let master = masters.find(|master| names.contains(&master.name) && master.is_ready != Some(true))?;
            Some(format!("does not know that {} is ready", master.name))
        })
        .await
    }

    /// `find_problem` gets the members of the region of each replica, in order of shard and name.
    async fn wait_for_listings(
        &self,
        names: &[impl AsRef<str>],
        condition: &str,
        timeout: Duration,
        find_problem: impl Fn(&[ShardReplica]) -> Option<String>,
    ) -> Result<()> {
        let manifest = self.load_manifest()?;
        let mut replicas =
            if manifest.cluster_ids.is_empty() { Vec::new() } else { manifest.select_replicas(names)? };
        poll_until(condition, timeout, async || {
            while let Some(replica) = replicas.last() {
                let mut listing = match self.list_shards(&replica.name).await {
                    Ok(listing) => listing,
                    Err(error) => return Ok(Err(error.to_string())),
                };
                listing.replicas.retain(|member| member.region == listing.region);
                if let Some(problem) = find_problem(&listing.replicas) {
                    return Ok(Err(format!("{} {problem}", replica.name)));
                }
                replicas.pop();
            }
            Ok(Ok(()))
        })
        .await
    }

    /// Waits until the replicas have loaded their data and answer status requests, which needs no peer.
    pub async fn wait_until_responding(&self, names: &[impl AsRef<str>], timeout: Duration) -> Result<()> {
        self.wait_for_status(names, "respond", timeout, |_| true).await
    }

    async fn wait_for_status(
        &self,
        names: &[impl AsRef<str>],
        predicate: &str,
        timeout: Duration,
        is_satisfied: impl Fn(&Status) -> bool,
    ) -> Result<()> {
        let mut processes = self.select_processes(names)?;
        poll_until(&format!("the replicas {predicate}"), timeout, async || {
            processes.iter().try_for_each(|process| process.check_running())?;
            while let Some(name) = processes.last().map(|process| process.get_name()) {
                let reason = match self.get_status(name, false).await {
                    Ok(status) if is_satisfied(&status) => {
                        processes.pop();
                        continue;
                    }
                    Ok(status) => status.refusal_reason.unwrap_or_else(|| "it is catching up".into()),
                    Err(error) => error.to_string(),
                };
                return Ok(Err(format!("{name}: {reason}")));
            }
            Ok(Ok(()))
        })
        .await
    }

    /// Waits until every running replica serves and has the digest of its shard, and returns the status of one of them.
    pub async fn wait_until_converged(&self, timeout: Duration) -> Result<Status> {
        poll_until("the digests are equal", timeout, async || {
            let mut first_by_cluster = BTreeMap::new();
            for name in self.list_names()?.iter().filter(|name| self.is_running(name)) {
                let status = match self.get_status(name, true).await {
                    Ok(status) if status.is_serving && status.digest.is_some() => status,
                    Ok(_) => return Ok(Err(format!("{name} is not serving"))),
                    Err(error) => return Ok(Err(error.to_string())),
                };
                let first = first_by_cluster.entry(status.cluster_id.clone()).or_insert_with(|| status.clone());
                if first.digest != status.digest {
                    let describe = |x: &Status| format!("{} has {:?} with {} keys", x.name, x.digest, x.key_count);
                    return Ok(Err(format!("{}, and {}", describe(first), describe(&status))));
                }
            }
            Ok(first_by_cluster.into_values().next().ok_or_else(|| "no replica is running".to_owned()))
        })
        .await
    }
}
