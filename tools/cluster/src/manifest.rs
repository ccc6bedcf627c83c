//! `cluster.json`: the replicas of a local cluster and the faults that are in effect.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use latchdb_server::{ListenConfig, TopologyReplica};
use serde::{Deserialize, Serialize};

use crate::error::{ClusterError, Context, Result};
use crate::network::{LinkConditions, Partition};

const FILE_NAME: &str = "cluster.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: FormatVersion,
    /// The index of a replica among those of its shard is its `ReplicaId`.
    pub replicas: Vec<LocalReplica>,
    /// By shard. It is empty in a cluster with one shard.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cluster_ids: Vec<String>,
    pub control_address: SocketAddr,
    /// Set in a cluster with TLS.
    pub ca_file: Option<PathBuf>,
    /// The access token with every right. Set in a cluster with TLS.
    pub token_file: Option<PathBuf>,
    pub conditions: LinkConditions,
    pub partition: Partition,
}

/// Deserializes only from the version that this release writes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> u32 {
        FORMAT_VERSION
    }
}

impl TryFrom<u32> for FormatVersion {
    type Error = String;

    fn try_from(version: u32) -> std::result::Result<FormatVersion, String> {
        let is_supported = version == FORMAT_VERSION;
        is_supported.then_some(FormatVersion).ok_or_else(|| format!("version is {version}, expected {FORMAT_VERSION}"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalReplica {
    pub name: String,
    pub region: String,
    pub failure_group: String,
    /// Whether it is a spanning member. For delays and faults, it belongs to `region` like any other.
    #[serde(default, rename = "spanning")]
    pub is_spanning: bool,
    #[serde(default)]
    pub shard: usize,
    pub resp_address: SocketAddr,
    pub http_address: SocketAddr,
    /// What other replicas connect to: the proxy, or `peer_listen_address` in a cluster without one.
    pub peer_address: SocketAddr,
    pub peer_listen_address: SocketAddr,
    pub config_file: PathBuf,
    pub data_directory: PathBuf,
    /// The most recent process, which may have exited. `None` before the first start.
    pub pid: Option<u32>,
}

impl LocalReplica {
    pub fn is_proxied(&self) -> bool {
        self.peer_address != self.peer_listen_address
    }

    pub fn to_topology_replica(&self) -> TopologyReplica {
        TopologyReplica {
            name: self.name.clone(),
            region: self.region.clone(),
            failure_group: self.failure_group.clone(),
            is_spanning: self.is_spanning,
            shard: Some(self.shard),
            peer_address: self.peer_address.to_string(),
            resp_address: self.resp_address.to_string(),
            http_address: self.http_address.to_string(),
            listen: Some(ListenConfig {
                resp: self.resp_address,
                http: self.http_address,
                peer: self.peer_listen_address,
            }),
        }
    }
}

impl Manifest {
    pub(crate) fn get_path(directory: &Path) -> PathBuf {
        directory.join(FILE_NAME)
    }

    pub(crate) fn load(directory: &Path) -> Result<Manifest> {
        let path = Manifest::get_path(directory);
        serde_json::from_slice(&fs::read(&path).with_path("read", &path)?).with_path("parse", &path)
    }

    /// Replaces the file atomically, so readers need no lock.
    pub(crate) fn save_file(&self, directory: &Path) -> Result<()> {
        let path = Manifest::get_path(directory);
        let temporary_path = path.with_extension("partial");
        let text = serde_json::to_string_pretty(self).with_path("encode", &path)? + "\n";
        fs::write(&temporary_path, text).and_then(|()| fs::rename(&temporary_path, &path)).with_path("write", &path)
    }

    /// Loads, modifies and saves the manifest under a lock on `directory`. An error leaves the file unchanged.
    pub(crate) fn update<T>(directory: &Path, modify: impl FnOnce(&mut Manifest) -> Result<T>) -> Result<T> {
        let lock = File::open(directory).with_path("open", directory)?;
        lock.lock().with_path("lock", directory)?;
        let mut manifest = Manifest::load(directory)?;
        let result = modify(&mut manifest)?;
        manifest.save_file(directory)?;
        Ok(result)
    }

    /// Returns the index in `replicas` of the replica of `shard` that has `replica_id`.
    pub(crate) fn find_replica_index(&self, shard: usize, replica_id: u16) -> Option<usize> {
        (0..self.replicas.len()).filter(|&index| self.replicas[index].shard == shard).nth(replica_id.into())
    }

    /// Returns the replicas that `names` select, in index order. A name is that of a replica or a region, or `shard-INDEX`.
    pub fn select_replicas(&self, names: &[impl AsRef<str>]) -> Result<Vec<LocalReplica>> {
        let is_match = |replica: &LocalReplica, name: &str| {
            replica.name == name
                || replica.region == name
                || name.strip_prefix("shard-").is_some_and(|index| index.parse() == Ok(replica.shard))
        };
        let names = names.iter().map(AsRef::as_ref);
        if let Some(name) = names.clone().find(|name| !self.replicas.iter().any(|replica| is_match(replica, name))) {
            let known_names: Vec<_> = self.replicas.iter().take(20).map(|replica| replica.name.as_str()).collect();
            return Err(ClusterError::InvalidArgument(format!(
                "no replica or region is named {name:?}; the replicas include {}",
                known_names.join(", ")
            )));
        }
        Ok(self.replicas.iter().filter(|replica| names.clone().any(|name| is_match(replica, name))).cloned().collect())
    }
}
