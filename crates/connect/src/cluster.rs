//! The connection to the cluster, and a copy of its schema.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use latchdb_client::{AdminRequest, AdminResponse, Client, ClientOptions, ConnectError};
use latchdb_schema::Schema;
use serde::Deserialize;
use tokio::sync::watch;

use crate::backoff::Backoff;
use crate::monitoring::Health;

const SCHEMA_POLL_INTERVAL: Duration = Duration::from_secs(1);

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
    schema: watch::Receiver<Arc<Schema>>,
}

impl Cluster {
    /// Waits until a replica has returned its schema. Fails if the options or the credentials are rejected.
    pub async fn connect(options: ClientOptions, health: Arc<Health>) -> anyhow::Result<Cluster> {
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
        let (sender, mut schema) = watch::channel(Arc::default());
        tokio::spawn(poll_schema(client.clone(), sender, health));
        schema.changed().await?;
        tracing::info!("connected to the cluster");
        Ok(Cluster { client, schema })
    }

    /// Sessions are short, because one that has used both sides of a partition cannot read until the heal.
    pub fn create_session(&self) -> Client {
        self.client.create_session()
    }

    pub fn get_shard_count(&self) -> usize {
        self.client.get_shard_count()
    }

    pub fn get_schema(&self) -> Arc<Schema> {
        self.schema.borrow().clone()
    }
}

pub async fn fetch_schema_text(client: &Client, shard_index: usize) -> anyhow::Result<String> {
    match client.send_shard_request(shard_index, AdminRequest::GetSchema).await? {
        AdminResponse::Schema(text) => Ok(text),
        _ => bail!("the replica sent an unexpected response"),
    }
}

/// It follows one shard, and the next one after a failure.
async fn poll_schema(client: Client, sender: watch::Sender<Arc<Schema>>, health: Arc<Health>) {
    let (mut previous_text, mut shard_index) = (None, 0);
    loop {
        let refresh = async {
            let text = fetch_schema_text(&client, shard_index).await?;
            if previous_text.as_ref() != Some(&text) {
                sender.send_replace(Arc::new(Schema::parse_formatted(&text)?));
                previous_text = Some(text);
            }
            anyhow::Ok(())
        };
        let result = refresh.await.context("cannot read the schema");
        health.record_result(&result);
        shard_index = (shard_index + usize::from(result.is_err())) % client.get_shard_count();
        tokio::time::sleep(SCHEMA_POLL_INTERVAL).await;
    }
}
