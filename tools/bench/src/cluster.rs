//! The replicas under test, and each generator's share of them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use serde::Deserialize;

use crate::connection::Credentials;
use crate::coordination::Group;
use crate::workload::Lane;

/// A client connects to all of its addresses, so whole regions would take a quadratic number of connections.
const MAX_FAILOVER_REPLICA_COUNT: usize = 16;
/// A client also lists this many of the first replicas of each failure group: its origins, and their replacements.
const ORIGIN_CANDIDATE_COUNT: usize = 10;

#[derive(Clone, Debug, Args)]
pub struct ClusterOptions {
    /// A cluster.json: {"replicas": [{"name", "region", "resp_address"}, ..]}
    #[arg(long = "cluster", value_name = "FILE")]
    pub cluster_file: PathBuf,
    #[command(flatten)]
    pub credentials: Credentials,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Replica {
    pub name: String,
    pub region: String,
    #[serde(default)]
    pub failure_group: String,
    pub resp_address: String,
    #[serde(default)]
    pub shard: usize,
}

/// Regions are in order of first appearance in the file, and replicas in file order within their region. A lane has the
/// replica with its index in each shard.
pub struct Cluster {
    regions: Vec<Vec<Replica>>,
}

impl Cluster {
    pub fn read_file(path: &Path) -> anyhow::Result<Cluster> {
        #[derive(Deserialize)]
        struct ClusterFile {
            replicas: Vec<Member>,
        }
        #[derive(Deserialize)]
        struct Member {
            #[serde(default, rename = "spanning")]
            is_spanning: bool,
            #[serde(flatten)]
            replica: Replica,
        }
        let read = || {
            let mut file: ClusterFile = crate::json::parse_json(&std::fs::read(path)?)?;
            // Clients do not connect to spanning members.
            file.replicas.retain(|member| !member.is_spanning);
            ensure!(!file.replicas.is_empty(), "it lists no replica");
            Ok(file.replicas)
        };
        let mut regions: Vec<Vec<Replica>> = Vec::new();
        for Member { replica, .. } in read().with_context(|| format!("cannot read --cluster {}", path.display()))? {
            match regions.iter_mut().find(|region| region[0].region == replica.region) {
                Some(region) => region.push(replica),
                None => regions.push(vec![replica]),
            }
        }
        let cluster = Cluster { regions };
        for (region, replicas) in cluster.regions.iter().enumerate() {
            let is_missing = |&shard: &usize| cluster.list_shard_replicas(region, shard).is_empty();
            if let Some(shard) = (0..cluster.count_shards()).find(is_missing) {
                bail!("--cluster lists no replica of shard {shard} in region {:?}", replicas[0].region);
            }
        }
        Ok(cluster)
    }

    pub fn count_shards(&self) -> usize {
        self.regions.iter().flatten().map(|replica| replica.shard.saturating_add(1)).max().unwrap_or(1)
    }

    pub fn list_shard_replicas(&self, region: usize, shard: usize) -> Vec<&Replica> {
        self.regions[region].iter().filter(|replica| replica.shard == shard).collect()
    }

    /// Returns the name and the lane count of each region, which is the replica count of its largest shard.
    pub fn list_regions(&self) -> Vec<(String, usize)> {
        let count_lanes = |region| {
            (0..self.count_shards()).map(|shard| self.list_shard_replicas(region, shard).len()).max().unwrap_or(0)
        };
        self.regions
            .iter()
            .zip(0..)
            .map(|(replicas, region)| (replicas[0].region.clone(), count_lanes(region)))
            .collect()
    }

    pub fn list_lanes(&self) -> Vec<Lane> {
        Lane::list_all(self.list_regions().into_iter().map(|(_, lane_count)| lane_count))
    }

    pub fn get_first_replica(&self) -> &Replica {
        &self.regions[0][0]
    }

    /// Returns the replica of `lane` in `shard`, followed by others of its region and shard, with the failure groups
    /// taking turns. Each group starts at the lane's index in its own group, so that lanes fail over to different replicas.
    pub fn list_failover_replicas(&self, lane: Lane, shard: usize) -> Vec<&Replica> {
        let shard_replicas = self.list_shard_replicas(lane.region, shard);
        let own = shard_replicas[lane.index % shard_replicas.len()];
        let mut groups: BTreeMap<(bool, &str), Vec<&Replica>> = BTreeMap::new();
        for replica in shard_replicas {
            groups
                .entry((replica.failure_group < own.failure_group, &replica.failure_group))
                .or_default()
                .push(replica);
        }
        let own_index = groups.values().flatten().position(|replica| *replica == own).expect("its group is the first");
        let mut replicas = Vec::new();
        for group in groups.values() {
            let rotated = group.iter().enumerate().cycle().skip(own_index).take(group.len());
            replicas.extend(rotated.enumerate().map(|(turn, (index, replica))| (turn, index, *replica)));
        }
        replicas.sort_by_key(|&(turn, ..)| turn);
        let select_replica = |(rank, (_, index, replica))| {
            (rank < MAX_FAILOVER_REPLICA_COUNT || index < ORIGIN_CANDIDATE_COUNT).then_some(replica)
        };
        replicas.into_iter().enumerate().filter_map(select_replica).collect()
    }

    /// Returns this generator's lanes. Every generator of `group` must call it.
    pub async fn assign_lanes(&self, group: &mut Group, region: Option<&str>) -> anyhow::Result<Vec<Lane>> {
        let requested_regions = group.gather_values(region.map(str::to_owned)).await?;
        Ok(self.divide_lanes(&requested_regions)?.swap_remove(group.index))
    }

    fn divide_lanes(&self, requested_regions: &[Option<String>]) -> anyhow::Result<Vec<Vec<Lane>>> {
        let mut shares = Vec::new();
        for (index, region) in requested_regions.iter().enumerate() {
            let mut lanes = self.list_lanes();
            lanes.retain(|&lane| region.as_ref().is_none_or(|region| *region == self.regions[lane.region][0].region));
            let count_peers = |generators: &[Option<String>]| generators.iter().filter(|peer| *peer == region).count();
            let (rank, peer_count) = (count_peers(&requested_regions[..index]), count_peers(requested_regions));
            let share = &lanes[lanes.len() * rank / peer_count..lanes.len() * (rank + 1) / peer_count];
            ensure!(!share.is_empty(), "generator {index} has no replica: its --region {region:?} has {}", lanes.len());
            shares.push(share.to_vec());
        }
        let mut assigned = shares.concat();
        assigned.sort_unstable();
        ensure!(
            assigned == self.list_lanes(),
            "--region must be given to no generator, or to all and for every region"
        );
        Ok(shares)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lane_fails_over_to_other_failure_groups_and_then_to_the_rest_of_its_region() {
        let create_replica = |(index, failure_group): (usize, char)| Replica {
            name: index.to_string(),
            region: "eu".to_owned(),
            failure_group: failure_group.to_string(),
            resp_address: String::new(),
            shard: 0,
        };
        let cluster = Cluster { regions: vec!["aabbcc".chars().enumerate().map(create_replica).collect()] };
        for (index, expected) in [(2, "240351"), (3, "351240")] {
            let replicas = cluster.list_failover_replicas(cluster.list_lanes()[index], 0);
            assert_eq!(String::from_iter(replicas.iter().map(|replica| replica.name.as_str())), expected);
        }
    }

    #[test]
    fn generators_must_cover_every_replica_once() {
        let create_region = |region: &str| {
            let [name, failure_group, resp_address] = Default::default();
            vec![Replica { name, region: region.to_owned(), failure_group, resp_address, shard: 0 }; 3]
        };
        let cluster = Cluster { regions: vec![create_region("eu"), create_region("us")] };
        let count_lanes = |regions: &[Option<&str>]| {
            let regions = Vec::from_iter(regions.iter().map(|region| region.map(str::to_owned)));
            cluster.divide_lanes(&regions).ok().map(|shares| Vec::from_iter(shares.iter().map(Vec::len)))
        };
        assert_eq!(count_lanes(&[None, None]), Some(vec![3, 3]));
        assert_eq!(count_lanes(&[Some("us"), Some("eu"), Some("us")]), Some(vec![1, 3, 2]));
        assert_eq!(count_lanes(&[Some("us")]), None);
        assert_eq!(count_lanes(&[Some("us"), None]), None);
        assert_eq!(count_lanes(&[None; 7]), None);
    }
}
