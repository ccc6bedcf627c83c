//! Creates the files of a local cluster.
//!
//! ```text
//! cluster.json  logs/NAME.log  pids/NAME.pid
//! deployment/   the output of `latchdb init`, with each replica's configuration and data
//! ```

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use latchdb_command::shards::validate_shard_count;
use latchdb_server::{Backup, ClusterDirectory, Config, InitOptions, Topology, initialize_cluster};
use xxhash_rust::xxh3::Xxh3;

use crate::error::{ClusterError, Context, Result};
use crate::manifest::FormatVersion;
use crate::ports::PortReservations;
use crate::{LinkConditions, LocalReplica, Manifest, Partition};

const FAILURE_GROUPS: [&str; 3] = ["a", "b", "c"];
const MAX_REPLICA_COUNT: usize = 4096;

/// Identifies the backup from which the cluster in a directory was restored.
const BACKUP_CHECKSUM_FILE: &str = "backup.checksum";

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub regions: Vec<String>,
    /// Replica `N` of a region is named `REGION-N`, from 1. The failure groups `REGION-a` to `REGION-c` alternate.
    pub replicas_per_region: usize,
    /// Each shard has all those replicas, named as in `REGION-s0-N`. 0 stands for the count of the backup, or else for 1.
    pub shard_count: usize,
    /// Whether each region also has a spanning member, named `REGION-spanning`. These follow all other replicas.
    pub has_spanning_members: bool,
    /// The schema as TOML.
    pub schema: String,
    /// The first of consecutive ports, RESP ports first. `None` uses free ports.
    pub base_port: Option<u16>,
    pub conditions: LinkConditions,
    /// Whether to use TLS and access tokens.
    pub is_secure: bool,
    /// Without the proxy, replicas connect directly, and network faults are unavailable.
    pub has_proxy: bool,
    /// TOML lines for every replica's configuration, such as `settings.memory_limit_bytes = 1000000`.
    pub config_overrides: Vec<String>,
    /// The backup to restore. It replaces `schema`.
    pub backup_file: Option<PathBuf>,
}

impl ClusterOptions {
    /// Returns options for three replicas per region, with a proxy and without faults.
    pub fn new(regions: &[impl AsRef<str>], schema: &str) -> ClusterOptions {
        ClusterOptions {
            regions: regions.iter().map(|region| region.as_ref().to_owned()).collect(),
            replicas_per_region: FAILURE_GROUPS.len(),
            shard_count: 0,
            has_spanning_members: false,
            schema: schema.to_owned(),
            base_port: None,
            conditions: LinkConditions::default(),
            is_secure: false,
            has_proxy: true,
            config_overrides: Vec::new(),
            backup_file: None,
        }
    }

    /// Returns a topology without replicas.
    fn parse_overrides(&self) -> Result<Topology> {
        let overrides = format!("{}\nreplicas = []", self.config_overrides.join("\n"));
        toml::from_str(&overrides).with_operation("apply the configuration overrides")
    }

    fn resolve_shard_count(&self) -> Result<usize> {
        let shard_count = match (self.shard_count, &self.backup_file) {
            (0, Some(path)) => Backup::open(path)?.map.map_or(1, |map| map.get_shard_count()),
            (shard_count, _) => shard_count.max(1),
        };
        validate_shard_count(shard_count).map_err(|error| ClusterError::InvalidArgument(error.to_string()))?;
        Ok(shard_count)
    }

    fn list_placements(&self) -> Result<Vec<Placement>> {
        let ClusterOptions { regions, replicas_per_region, .. } = self;
        let shard_count = self.resolve_shard_count()?;
        let allowed_counts = FAILURE_GROUPS.len()..=MAX_REPLICA_COUNT / regions.len().max(1) / shard_count;
        if !allowed_counts.contains(replicas_per_region) {
            let message = format!("replicas_per_region is {replicas_per_region}, expected {allowed_counts:?}");
            return Err(ClusterError::InvalidArgument(message));
        }
        let (mut placements, mut spanning_members) = (Vec::new(), Vec::new());
        for region in regions {
            if regions.iter().filter(|&other| other == region).count() > 1 {
                return Err(ClusterError::InvalidArgument(format!("regions lists {region:?} twice")));
            }
            for shard in 0..shard_count {
                let prefix = if shard_count > 1 { format!("{region}-s{shard}") } else { region.clone() };
                let create_placement = |suffix: &str, group: &str, is_spanning| {
                    let (name, failure_group) = (format!("{prefix}-{suffix}"), format!("{region}-{group}"));
                    Placement { name, region: region.clone(), failure_group, is_spanning, shard }
                };
                let numbers = (1..=*replicas_per_region).zip(FAILURE_GROUPS.iter().cycle());
                placements.extend(numbers.map(|(number, group)| create_placement(&number.to_string(), group, false)));
                spanning_members
                    .extend(self.has_spanning_members.then(|| create_placement("spanning", "spanning", true)));
            }
        }
        placements.extend(spanning_members);
        match placements.iter().find(|placement| regions.contains(&placement.name)) {
            Some(placement) => {
                Err(ClusterError::InvalidArgument(format!("region {:?} has the name of a replica", placement.name)))
            }
            None => Ok(placements),
        }
    }
}

/// A replica that has no addresses yet.
#[derive(Clone, Debug)]
pub struct Placement {
    pub name: String,
    pub region: String,
    pub failure_group: String,
    pub is_spanning: bool,
    pub shard: usize,
}

pub(crate) fn get_deployment_path(directory: &Path) -> PathBuf {
    directory.join("deployment")
}

/// Assigns ports, by kind. The paths are empty until `assign_paths`.
pub(crate) fn allocate_replicas(
    placements: Vec<Placement>,
    has_proxy: bool,
    ports: &mut PortReservations,
) -> Result<Vec<LocalReplica>> {
    let mut allocate_addresses = || placements.iter().map(|_| ports.allocate_address()).collect::<Result<Vec<_>>>();
    let (resp, http, peer_listen) = (allocate_addresses()?, allocate_addresses()?, allocate_addresses()?);
    let peer = if has_proxy { allocate_addresses()? } else { peer_listen.clone() };
    let replicas = placements.into_iter().enumerate().map(|(index, placement)| LocalReplica {
        name: placement.name,
        region: placement.region,
        failure_group: placement.failure_group,
        is_spanning: placement.is_spanning,
        shard: placement.shard,
        resp_address: resp[index],
        http_address: http[index],
        peer_address: peer[index],
        peer_listen_address: peer_listen[index],
        config_file: PathBuf::new(),
        data_directory: PathBuf::new(),
        pid: None,
    });
    Ok(replicas.collect())
}

pub(crate) fn assign_paths(replicas: &mut [LocalReplica], deployment: &ClusterDirectory) {
    for replica in replicas {
        replica.config_file = deployment.get_config_path(&replica.name);
        replica.data_directory = deployment.get_data_directory(&replica.name);
    }
}

/// Initializes a cluster in `directory`. Keep the result until the supervisor runs.
pub(crate) fn create_files(directory: &Path, options: &ClusterOptions) -> Result<PortReservations> {
    let mut ports = PortReservations::new(options.base_port);
    let mut replicas = allocate_replicas(options.list_placements()?, options.has_proxy, &mut ports)?;
    let control_address = ports.allocate_address()?;
    options.conditions.validate(&replicas)?;

    let mut topology = options.parse_overrides()?;
    topology.replicas = replicas.iter().map(LocalReplica::to_topology_replica).collect();
    let mut backup = options.backup_file.as_deref().map(Backup::open).transpose()?;
    backup.as_mut().map(Backup::begin_partial_moves).transpose()?;
    let init_options = InitOptions {
        topology,
        schema: options.schema.clone(),
        is_secure: options.is_secure,
        backup,
        shard_count: options.shard_count,
    };
    let deployment = initialize_cluster(&get_deployment_path(directory), init_options)?;
    assign_paths(&mut replicas, &deployment);
    if let Some(path) = &options.backup_file {
        std::fs::write(directory.join(BACKUP_CHECKSUM_FILE), compute_checksum(path)?)
            .with_operation("record the checksum of the backup")?;
    }

    let shards = deployment.get_genesis().shard.iter().flat_map(|shard| shard.map.get_shards());
    let manifest = Manifest {
        version: FormatVersion,
        replicas,
        cluster_ids: shards.map(|shard| shard.cluster_id.to_string()).collect(),
        control_address,
        ca_file: deployment.get_ca_path(),
        token_file: options.is_secure.then(|| deployment.get_token_path("admin")),
        conditions: options.conditions.clone(),
        partition: Partition::default(),
    };
    manifest.save_file(directory)?;
    Ok(ports)
}

fn compute_checksum(backup_file: &Path) -> Result<String> {
    let mut hasher = Xxh3::new();
    let mut reader = BufReader::new(File::open(backup_file).with_operation("open the backup")?);
    while let bytes @ [_, ..] = reader.fill_buf().with_operation("read the backup")? {
        hasher.update(bytes);
        let byte_count = bytes.len();
        reader.consume(byte_count);
    }
    Ok(format!("{:032x}", hasher.digest128()))
}

/// Prepares the stopped cluster in `directory` to start again. Fails unless `options` describe that same cluster.
pub(crate) fn reuse_files(directory: &Path, options: &ClusterOptions) -> Result<()> {
    let shards = ClusterDirectory::open_shards(&get_deployment_path(directory))?;
    let (genesis, mut placements) = (shards[0].get_genesis(), options.list_placements()?);
    placements.retain(|placement| placement.shard == 0);
    let Topology { limits, settings, .. } = options.parse_overrides()?;
    let has_overrides = |replica: &LocalReplica| {
        Config::load(&replica.config_file).is_ok_and(|config| config.limits == limits && config.settings == settings)
    };
    let backup_checksum = options.backup_file.as_deref().map(compute_checksum).transpose()?;
    let restored_checksum = std::fs::read_to_string(directory.join(BACKUP_CHECKSUM_FILE)).ok();
    Manifest::update(directory, |manifest| {
        let first_port = manifest.replicas.first().map(|replica| replica.resp_address.port());
        let comparisons = [
            ("shards", shards.len() == options.resolve_shard_count()?),
            ("spanning", manifest.replicas.iter().any(|replica| replica.is_spanning) == options.has_spanning_members),
            (
                "regions or replicas_per_region",
                genesis.members.iter().map(|replica| &replica.name).eq(placements.iter().map(|replica| &replica.name)),
            ),
            ("restore", backup_checksum.is_none() || backup_checksum == restored_checksum),
            ("schema", backup_checksum.is_some() || genesis.get_schema_text() == options.schema),
            ("base_port", options.base_port.is_none() || options.base_port == first_port),
            ("tls", manifest.ca_file.is_some() == options.is_secure),
            ("no_proxy", manifest.replicas.iter().all(|replica| replica.is_proxied() == options.has_proxy)),
            ("set", options.config_overrides.is_empty() || manifest.replicas.first().is_some_and(has_overrides)),
        ];
        if let Some((parameter, _)) = comparisons.iter().find(|(_, is_equal)| !is_equal) {
            return Err(ClusterError::InvalidArgument(format!(
                "directory {directory:?} holds a stopped cluster, whose {parameter} cannot be changed: \
                 run `latchdb cluster restart` to start it as it is, or use another directory"
            )));
        }
        options.conditions.validate(&manifest.replicas)?;
        manifest.conditions = options.conditions.clone();
        manifest.partition = Partition::default();
        Ok(())
    })
}
