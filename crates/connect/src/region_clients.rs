//! One client for each region of `cluster.addresses`, if they have several.
//!
//! A region that is cut off still answers a feed of an ordinary keyspace, with only the events that it has. A client with
//! all addresses therefore never learns of the events of the other regions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use latchdb_client::{AdminRequest, AdminResponse, Client, ClientOptions};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::backoff::Backoff;
use crate::monitoring::format_single_line;

/// By the name of the region. An entry is replaced when another address of its region first replies, and is never removed.
pub type RegionClients = BTreeMap<String, Client>;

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

async fn fetch_region(options: &ClientOptions, address_index: usize) -> anyhow::Result<(usize, String)> {
    let pinned_options = ClientOptions::new_pinned(&options.addresses[address_index]);
    let options = ClientOptions { tls: options.tls.clone(), auth_token: options.auth_token.clone(), ..pinned_options };
    match Client::connect(options).await?.send_admin_request(AdminRequest::GetStatus { include_digest: false }).await? {
        AdminResponse::Status(status) => Ok((address_index, status.region)),
        _ => bail!("the replica sent an unexpected response to GetStatus"),
    }
}

async fn connect_region(region: String, options: ClientOptions, sender: watch::Sender<RegionClients>) {
    let client = retry_until_success(|| async { Ok(Client::connect(options.clone()).await?) }).await;
    sender.send_modify(|clients| _ = clients.insert(region, client));
}

/// Returns once every address has replied, and each region has its client.
pub async fn connect_regions(options: ClientOptions, sender: watch::Sender<RegionClients>) {
    let options = &options;
    let mut replies = FuturesUnordered::from_iter(
        (0..options.addresses.len()).map(|index| retry_until_success(move || fetch_region(options, index))),
    );
    let (mut address_indexes, mut tasks) = (BTreeMap::<String, BTreeSet<usize>>::new(), JoinSet::new());
    let mut task_handles = BTreeMap::<String, tokio::task::AbortHandle>::new();
    while let Some((index, new_region)) = replies.next().await {
        address_indexes.entry(new_region.clone()).or_default().insert(index);
        task_handles.remove(&new_region).inspect(|handle| handle.abort());
        for (region, indexes) in address_indexes.iter().filter(|_| address_indexes.len() > 1) {
            task_handles.entry(region.clone()).or_insert_with(|| {
                let addresses = indexes.iter().map(|&index| options.addresses[index].clone()).collect();
                tasks.spawn(connect_region(
                    region.clone(),
                    ClientOptions { addresses, ..options.clone() },
                    sender.clone(),
                ))
            });
        }
    }
    while tasks.join_next().await.is_some() {}
}
