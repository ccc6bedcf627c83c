//! Finds the replicas of each shard in the regions of `ClientOptions::addresses`, and follows their replacement.
//!
//! The slots of a shard never change, and a pool uses only replicas with its shard's cluster ID. An outdated address
//! therefore costs only time.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Weak;
use std::time::Duration;

use futures::future::join_all;
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::shards::{ShardAssignment, ShardListing, ShardReplica};
use rand::seq::IteratorRandom;

use super::{ShardTable, Shared};
use crate::admin::run_admin_request;
use crate::transport::{Pool, build_unexpected_reply_error, fetch_replica_name, lock_mutex};
use crate::{ClientOptions, ConnectError};

/// How often the replicas are listed again while one is disconnected.
const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
/// For each shard and region.
const MAX_ADDRESS_COUNT: usize = 6;

pub(super) struct Discovery {
    options: ClientOptions,
    listing: ShardListing,
    /// The replica that has answered at each of `options.addresses`.
    replica_names: Vec<Option<String>>,
    /// The last known region of each of `options.addresses`. It outlasts the removal of that address's replica.
    address_regions: Vec<Option<String>>,
    /// Gives each client its own order of replicas, which spreads the queries.
    hasher: RandomState,
    /// By name, how often a replica has failed together with all others that were selected from its shard and region.
    failure_counts: HashMap<String, u32>,
}

impl Discovery {
    pub(super) async fn start(pool: Pool) -> Result<Discovery, ConnectError> {
        let (options, listing) = (pool.get_options().clone(), fetch_listing(&pool).await?);
        let mut discovery = Discovery {
            address_regions: vec![None; options.addresses.len()],
            options,
            listing,
            replica_names: pool.list_replica_names(),
            hasher: RandomState::new(),
            failure_counts: HashMap::new(),
        };
        discovery.record_regions();
        Ok(discovery)
    }

    fn record_regions(&mut self) {
        for index in 0..self.address_regions.len() {
            if let Some(replica) = self.find_replica(index) {
                self.address_regions[index] = Some(replica.region.clone());
            }
        }
    }

    pub(super) fn get_assignment(&self) -> &ShardAssignment {
        &self.listing.assignment
    }

    pub(super) fn start_pool(&self, table: &ShardTable, shard_index: usize) -> Pool {
        let options = ClientOptions { addresses: self.select_addresses(shard_index), ..self.options.clone() };
        let cluster_id = self.get_assignment().map.get_shards()[shard_index].cluster_id;
        Pool::start(options, Some(cluster_id), table.counters.clone())
    }

    /// Returns the replica to which the caller's address at `address_index` leads.
    fn find_replica(&self, address_index: usize) -> Option<&ShardReplica> {
        let (address, name) = (&self.options.addresses[address_index], self.replica_names[address_index].as_ref());
        self.listing.replicas.iter().find(|replica| replica.resp_address == *address || Some(&replica.name) == name)
    }

    /// Returns addresses in order of preference: by region as in the caller's list, and the caller's replicas first.
    fn select_addresses(&self, shard_index: usize) -> Vec<String> {
        let given = Vec::from_iter((0..self.replica_names.len()).filter_map(|index| self.find_replica(index)));
        let mut regions = Vec::new();
        for region in self.address_regions.iter().flatten().chain([&self.listing.region]) {
            if !regions.contains(&region) {
                regions.push(region);
            }
        }
        let rank_replica = |replica: &&ShardReplica| {
            let given_index = given.iter().position(|other| other.name == replica.name);
            (given_index.unwrap_or(usize::MAX), replica.is_spanning, self.hasher.hash_one(&replica.name))
        };
        let select_replicas = |region: &String| {
            let replicas = self.listing.replicas.iter();
            let mut replicas =
                Vec::from_iter(replicas.filter(|replica| replica.shard == shard_index && replica.region == *region));
            replicas.sort_by_cached_key(|replica| {
                (replica.is_ready == Some(false), self.failure_counts.get(&replica.name), rank_replica(replica))
            });
            replicas.truncate(MAX_ADDRESS_COUNT);
            // Readiness does not affect the order, so that a failure in a small region replaces no pool.
            replicas.sort_by_cached_key(rank_replica);
            replicas
        };
        regions.into_iter().flat_map(select_replicas).map(|replica| replica.resp_address.clone()).collect()
    }

    /// Makes `select_addresses` prefer other replicas in each region in which all of `addresses` have failed. A listing has
    /// the readiness of only a few.
    fn record_failures(&mut self, addresses: &[String], failed_addresses: &[&String]) {
        let selected =
            Vec::from_iter(self.listing.replicas.iter().filter(|replica| addresses.contains(&replica.resp_address)));
        for replica in &selected {
            let mut neighbors = selected.iter().filter(|other| other.region == replica.region);
            if neighbors.all(|other| failed_addresses.contains(&&other.resp_address)) {
                *self.failure_counts.entry(replica.name.clone()).or_default() += 1;
            }
        }
    }

    /// Runs until the client is dropped.
    pub(super) async fn follow_addresses(mut self, table: Weak<ShardTable>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            self.identify_addresses().await;
            let Some(table) = table.upgrade() else { return };
            let shard_indexes = 0..table.get_shard_count();
            if !shard_indexes.clone().all(|index| table.get_shared(index).pool.is_fully_connected())
                && let Err(error) = self.refresh_listing(&table).await
            {
                tracing::debug!(%error, "cannot list the replicas of the shards");
            }
            for index in shard_indexes {
                let shared = table.get_shared(index);
                self.record_failures(&shared.pool.get_options().addresses, &shared.pool.list_failed_addresses());
                if self.select_addresses(index) != shared.pool.get_options().addresses {
                    let pool = self.start_pool(&table, index);
                    pool.wait_for_preferred_connection().await;
                    *lock_mutex(&table.entries[index]) = Shared::new(pool);
                }
            }
        }
    }

    /// Learns the region of each address that is not in the listing, such as that of a load balancer.
    async fn identify_addresses(&mut self) {
        let indexes = Vec::from_iter((0..self.replica_names.len()).filter(|&index| self.find_replica(index).is_none()));
        let requests = indexes.iter().map(|&index| fetch_replica_name(&self.options.addresses[index], &self.options));
        for (&index, name) in indexes.iter().zip(join_all(requests).await) {
            self.replica_names[index] = name;
        }
        self.record_regions();
    }

    async fn refresh_listing(&mut self, table: &ShardTable) -> Result<(), ConnectError> {
        let entries = (0..table.get_shard_count()).map(|index| table.get_shared(index));
        let connected_entry = entries.filter(|shared| shared.pool.count_connections() > 0).choose(&mut rand::rng());
        let listing = match connected_entry {
            Some(shared) => fetch_listing(&shared.pool).await?,
            None => fetch_listing(&Pool::connect(self.options.clone(), table.counters.clone()).await?.0).await?,
        };
        if listing.assignment.map == self.listing.assignment.map {
            self.listing.replicas = listing.replicas;
            self.record_regions();
        }
        Ok(())
    }
}

async fn fetch_listing(pool: &Pool) -> Result<ShardListing, ConnectError> {
    let error = match run_admin_request(pool, AdminRequest::ListShards).await {
        Ok(AdminResponse::Shards(listing)) => return Ok(listing),
        result => result.err().unwrap_or_else(build_unexpected_reply_error),
    };
    Err(ConnectError::Rejected { address: pool.get_options().addresses.join(", "), error })
}

#[cfg(test)]
mod tests {
    use latchdb_command::ClusterId;
    use latchdb_command::shards::ShardMap;

    use super::*;

    /// Each replica's name and address are `REGION-SHARD-INDEX`.
    fn build_discovery(addresses: &[&str], region_size: usize) -> Discovery {
        let mut replicas = Vec::new();
        for (shard, region) in (0..2).flat_map(|shard| ["ap", "eu", "us"].map(|region| (shard, region))) {
            replicas.extend((0..region_size).map(|index| format!("{region}-{shard}-{index}")).map(|name| {
                ShardReplica {
                    resp_address: name.clone(),
                    http_address: String::new(),
                    name,
                    shard,
                    region: region.to_owned(),
                    is_spanning: false,
                    is_ready: None,
                    is_reachable: false,
                }
            }));
        }
        let assignment =
            ShardAssignment { index: 0, map: ShardMap::divide_evenly(&[ClusterId(1), ClusterId(2)]).unwrap() };
        let mut discovery = Discovery {
            address_regions: vec![None; addresses.len()],
            options: ClientOptions::new(addresses),
            listing: ShardListing {
                assignment,
                region: "eu".to_owned(),
                replicas,
                removed_replicas: Default::default(),
            },
            replica_names: vec![None; addresses.len()],
            hasher: RandomState::new(),
            failure_counts: HashMap::new(),
        };
        discovery.record_regions();
        discovery
    }

    #[test]
    fn keeps_the_region_of_a_removed_replica() {
        let mut discovery = build_discovery(&["us-0-0", "eu-0-0"], 1);
        discovery.listing.replicas.retain(|replica| replica.name != "us-0-0");
        discovery.record_regions();
        assert_eq!(discovery.select_addresses(1), ["us-1-0", "eu-1-0"]);
    }

    #[test]
    fn uses_only_the_regions_of_the_given_addresses_in_their_order() {
        let mut discovery = build_discovery(&["balancer", "eu-0-0"], 1);
        assert_eq!(discovery.select_addresses(1), ["eu-1-0"]);
        discovery.replica_names[0] = Some("us-0-0".to_owned());
        discovery.record_regions();
        assert_eq!(discovery.select_addresses(1), ["us-1-0", "eu-1-0"]);
    }

    #[test]
    fn tries_every_replica_of_a_region_whose_selected_ones_have_all_failed() {
        let mut discovery = build_discovery(&["eu-0-0"], 3 * MAX_ADDRESS_COUNT);
        let mut tried_addresses = std::collections::HashSet::new();
        for _ in 0..3 {
            let addresses = discovery.select_addresses(1);
            let failed_addresses = Vec::from_iter(&addresses);
            discovery.record_failures(&addresses, &failed_addresses[1..]);
            assert_eq!(discovery.select_addresses(1), addresses);
            discovery.record_failures(&addresses, &failed_addresses);
            tried_addresses.extend(addresses);
        }
        assert_eq!(tried_addresses.len(), 3 * MAX_ADDRESS_COUNT);
    }

    #[test]
    fn prefers_a_given_replica_and_omits_failed_ones_of_a_large_region() {
        let mut discovery = build_discovery(&["eu-1-17"], 40);
        let addresses = discovery.select_addresses(1);
        assert_eq!((addresses[0].as_str(), addresses.len()), ("eu-1-17", MAX_ADDRESS_COUNT));
        for replica in discovery.listing.replicas.iter_mut().filter(|replica| addresses.contains(&replica.name)) {
            replica.is_ready = Some(false);
        }
        let replacements = discovery.select_addresses(1);
        assert_eq!(replacements.iter().filter(|address| !addresses.contains(address)).count(), MAX_ADDRESS_COUNT);
    }
}
