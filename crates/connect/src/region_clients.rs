//! One client for each region of `cluster.addresses`, if they have several.
//!
//! A region that is cut off still answers a feed of an ordinary keyspace, with only the events that it has. A client with
//! all addresses therefore never learns of the events of the other regions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::bail;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use latchdb_client::{AdminRequest, AdminResponse, Client, ClientOptions};
use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::Status;
use latchdb_command::shards::ShardReplica;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::backoff::Backoff;
use crate::monitoring::format_single_line;

/// With shards, the other replicas of a region are used once none of its addresses has replied for this long.
const SUBSTITUTION_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RegionClients {
    /// By the name of the region. An entry is replaced when another address of its region first replies, and is never removed.
    pub clients: BTreeMap<String, Client>,
    /// The regions of the addresses, as far as they are known.
    listed_regions: BTreeSet<String>,
    cluster_regions: BTreeSet<String>,
    /// Some address whose region is not known.
    unknown_address: Option<String>,
}

impl RegionClients {
    /// Fails if a region of the addresses may lack a client.
    pub fn check_coverage(&self) -> anyhow::Result<()> {
        let mut regions = self.listed_regions.iter().filter(|_| self.listed_regions.len() > 1);
        if let Some(region) = regions.find(|region| !self.clients.contains_key(*region)) {
            bail!("no replica of region {region} has replied");
        }
        match self.unknown_address.as_ref().zip(self.cluster_regions.difference(&self.listed_regions).next()) {
            Some((address, region)) => bail!("{address} has never replied, and may be the address for region {region}"),
            None => Ok(()),
        }
    }
}

async fn retry_until_success<T, F: Future<Output = anyhow::Result<T>>>(attempt: impl Fn() -> F) -> T {
    let mut backoff = Backoff::default();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::debug!("cannot connect to a region: {}", format_single_line(&error)),
        }
        backoff.wait_for_retry().await;
    }
}

/// What the replica at one address reports.
struct AddressReport {
    address_index: usize,
    status: Box<Status>,
    /// Empty in a cluster without shards.
    listed_replicas: Vec<ShardReplica>,
}

async fn fetch_report(options: &ClientOptions, address_index: usize) -> anyhow::Result<AddressReport> {
    let pinned_options = ClientOptions::new_pinned(&options.addresses[address_index]);
    let options = ClientOptions { tls: options.tls.clone(), auth_token: options.auth_token.clone(), ..pinned_options };
    let client = Client::connect(options).await?;
    let AdminResponse::Status(status) =
        client.send_admin_request(AdminRequest::GetStatus { include_digest: false }).await?
    else {
        bail!("the replica sent an unexpected response to GetStatus");
    };
    let mut listed_replicas = Vec::new();
    if status.shard.is_some() {
        let AdminResponse::Shards(listing) = client.send_admin_request(AdminRequest::ListShards).await? else {
            bail!("the replica sent an unexpected response to ListShards");
        };
        listed_replicas = listing.replicas;
    }
    Ok(AddressReport { address_index, status, listed_replicas })
}

async fn connect_region(region: String, options: ClientOptions, delay: Duration, sender: watch::Sender<RegionClients>) {
    tokio::time::sleep(delay).await;
    let client = retry_until_success(|| async { Ok(Client::connect(options.clone()).await?) }).await;
    sender.send_modify(|state| _ = state.clients.insert(region, client));
}

/// Returns once every address has replied, and each region has its client.
pub async fn connect_regions(options: ClientOptions, sender: watch::Sender<RegionClients>) {
    let options = &options;
    let mut reports = FuturesUnordered::from_iter(
        (0..options.addresses.len()).map(|index| retry_until_success(move || fetch_report(options, index))),
    );
    let (mut address_indexes, mut tasks) = (BTreeMap::<String, BTreeSet<usize>>::new(), JoinSet::new());
    let mut task_handles = BTreeMap::<String, tokio::task::AbortHandle>::new();
    let mut unknown_addresses = BTreeSet::from_iter(options.addresses.iter().cloned());
    while let Some(AddressReport { address_index, status, listed_replicas }) = reports.next().await {
        unknown_addresses.remove(&options.addresses[address_index]);
        address_indexes.entry(status.region.clone()).or_default().insert(address_index);
        task_handles.remove(&status.region).inspect(|handle| handle.abort());
        for replica in listed_replicas.iter().filter(|replica| unknown_addresses.remove(&replica.resp_address)) {
            address_indexes.entry(replica.region.clone()).or_default();
        }
        sender.send_modify(|state| {
            state.listed_regions = address_indexes.keys().cloned().collect();
            let regions = status.members.iter().map(|member| member.region.clone());
            state.cluster_regions.extend(regions.filter(|region| region != SPANNING_REGION_NAME));
            state.unknown_address = unknown_addresses.first().cloned();
        });
        for (region, indexes) in address_indexes.iter().filter(|_| address_indexes.len() > 1) {
            task_handles.entry(region.clone()).or_insert_with(|| {
                let (addresses, delay) = if indexes.is_empty() {
                    let replicas = listed_replicas.iter().filter(|replica| replica.region == *region);
                    (replicas.map(|replica| replica.resp_address.clone()).collect(), SUBSTITUTION_DELAY)
                } else {
                    (indexes.iter().map(|&index| options.addresses[index].clone()).collect(), Duration::ZERO)
                };
                let options = ClientOptions { addresses, ..options.clone() };
                tasks.spawn(connect_region(region.clone(), options, delay, sender.clone()))
            });
        }
    }
    while tasks.join_next().await.is_some() {}
}
