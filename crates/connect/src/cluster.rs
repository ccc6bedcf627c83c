//! The connection to the cluster, and a copy of the schema of each shard.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use latchdb_client::{Client, ClientOptions, ConnectError};
use latchdb_schema::{Schema, parse_move_sources};
use serde::Deserialize;
use tokio::sync::watch;

use crate::backoff::Backoff;
use crate::monitoring::Health;
use crate::region_clients::{RegionClients, connect_regions};
use crate::schema_reader::SchemaReader;

const SCHEMA_POLL_INTERVAL: Duration = Duration::from_secs(1);
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    addresses: Vec<String>,
    ca_file: Option<PathBuf>,
    token_file: Option<PathBuf>,
}

impl ClusterConfig {
    pub fn build_client_options(&self) -> anyhow::Result<ClientOptions> {
        ensure!(!self.addresses.is_empty(), "cluster.addresses is empty: expected at least one host:port");
        for address in &self.addresses {
            let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            ensure!(has_port && !address.contains('/'), "cluster.addresses has an entry that is not host:port");
        }
        Ok(ClientOptions::new(&self.addresses).load_credentials(self.ca_file.as_deref(), self.token_file.as_deref())?)
    }
}

#[derive(Clone)]
pub struct Cluster {
    client: Client,
    /// `None` for a shard that has not replied yet.
    schemas: watch::Receiver<Vec<Option<Arc<Schema>>>>,
    /// The source of each finished move, by its destination. A move is added before a schema has its destination.
    move_sources: watch::Receiver<BTreeMap<String, String>>,
    region_clients: watch::Receiver<RegionClients>,
}

impl Cluster {
    /// Waits until a replica has returned its schema. Fails if the options or the credentials are rejected.
    pub async fn connect(
        options: ClientOptions,
        needs_region_clients: bool,
        health: Arc<Health>,
    ) -> anyhow::Result<Cluster> {
        let mut backoff = Backoff::default();
        let client = loop {
            match Client::connect(options.clone()).await {
                Ok(client) => break client,
                Err(ConnectError::Rejected { error, .. }) if error.code.is_transient() => health.record_failure(&error),
                Err(error @ ConnectError::Unreachable { .. }) => health.record_failure(&error),
                Err(error) => return Err(error.into()),
            }
            backoff.wait_for_retry().await;
        };
        let (sender, mut schemas) = watch::channel(vec![None; client.get_shard_count()]);
        let (move_sender, move_sources) = watch::channel(BTreeMap::new());
        for shard_index in 0..client.get_shard_count() {
            tokio::spawn(poll_schema(client.clone(), shard_index, sender.clone(), move_sender.clone(), health.clone()));
        }
        schemas.changed().await?;
        tracing::info!("connected to the cluster");
        let (sender, region_clients) = watch::channel(RegionClients::default());
        if needs_region_clients {
            tokio::spawn(connect_regions(options, sender));
        }
        Ok(Cluster { client, schemas, move_sources, region_clients })
    }

    /// Sessions are short, because one that has used both sides of a partition cannot read until the heal.
    pub fn create_session(&self) -> Client {
        self.client.create_session()
    }

    /// Returns the regions that have a client, unless there is only one.
    pub fn list_regions(&self) -> Vec<String> {
        let clients = &self.region_clients.borrow().clients;
        clients.keys().filter(|_| clients.len() > 1).cloned().collect()
    }

    /// Fails if `list_regions` may lack a region of the addresses.
    pub fn check_region_coverage(&self) -> anyhow::Result<()> {
        self.region_clients.borrow().check_coverage()
    }

    /// Returns a session that uses only the replicas of `region`, which `list_regions` must have returned.
    pub fn create_region_session(&self, region: &str) -> Client {
        self.region_clients.borrow().clients[region].create_session()
    }

    pub fn get_shard_count(&self) -> usize {
        self.client.get_shard_count()
    }

    pub fn find_shard(&self, key: &[u8]) -> usize {
        self.client.find_shard(key)
    }

    /// Returns the schema of each shard. They differ during a change. Until a shard has replied, it has that of another.
    pub fn list_schemas(&self) -> Vec<Arc<Schema>> {
        let schemas = self.schemas.borrow();
        let default_schema = schemas.iter().flatten().next().expect("connect has waited for a schema");
        schemas.iter().map(|schema| schema.as_ref().unwrap_or(default_schema).clone()).collect()
    }

    /// Returns the names that the keyspace `name` had before its moves, newest first. No name is used twice, so moves have no cycle.
    pub fn list_previous_names(&self, name: &str) -> Vec<String> {
        let move_sources = self.move_sources.borrow();
        std::iter::successors(move_sources.get(name), |name| move_sources.get(*name)).cloned().collect()
    }
}

/// `health` is shared, so it fails only if no shard replies.
async fn poll_schema(
    client: Client,
    shard_index: usize,
    sender: watch::Sender<Vec<Option<Arc<Schema>>>>,
    move_sender: watch::Sender<BTreeMap<String, String>>,
    health: Arc<Health>,
) {
    let (mut reader, mut previous_text) = (SchemaReader::new(client, shard_index), None);
    loop {
        let refresh = async {
            let text = reader.fetch_text().await?;
            if previous_text.as_ref() != Some(&text) {
                let schema = Arc::new(Schema::parse_formatted(&text)?);
                move_sender.send_modify(|sources| sources.extend(parse_move_sources(&text)));
                sender.send_modify(|schemas| schemas[shard_index] = Some(schema));
                previous_text = Some(text);
            }
            anyhow::Ok(())
        };
        health.record_result(&refresh.await.with_context(|| format!("cannot read the schema of shard {shard_index}")));
        let comparison = async {
            if let Some(text) = &previous_text {
                // A replica that fails or times out is compared again in the next cycle.
                let _ = tokio::time::timeout(COMPARISON_TIMEOUT, reader.compare_next_replica(text)).await;
            }
        };
        tokio::join!(comparison, tokio::time::sleep(SCHEMA_POLL_INTERVAL));
    }
}
