//! Reads the schema of a shard from the replica with the newest catalog.
//!
//! A replica that is cut off from its peers still returns its outdated schema, so the client never fails over by itself.

use anyhow::bail;
use latchdb_client::{AdminRequest, AdminResponse, Client};

pub struct SchemaReader {
    client: Client,
    shard_index: usize,
    /// `None` selects the client's preferred replica.
    selected_replica: Option<String>,
    comparison_count: usize,
}

impl SchemaReader {
    pub fn new(client: Client, shard_index: usize) -> SchemaReader {
        SchemaReader { client, shard_index, selected_replica: None, comparison_count: 0 }
    }

    pub async fn fetch_text(&mut self) -> anyhow::Result<String> {
        if let Some(name) = &self.selected_replica
            && let Ok(text) = self.fetch_replica_text(Some(name)).await
        {
            return Ok(text);
        }
        self.selected_replica = None;
        self.fetch_replica_text(None).await
    }

    /// Selects the next of the connected replicas if its schema differs from `current_text` and is newer. Each call asks
    /// only one, so that the load does not grow with their number.
    pub async fn compare_next_replica(&mut self, current_text: &str) -> anyhow::Result<()> {
        let names = self.client.list_connected_replicas(self.shard_index)?;
        self.comparison_count += 1;
        let Some(name) = self.comparison_count.checked_rem(names.len()).map(|index| &names[index]) else {
            return Ok(());
        };
        if self.fetch_replica_text(Some(name)).await? != current_text
            && self.fetch_catalog_version(Some(name)).await?
                > self.fetch_catalog_version(self.selected_replica.as_deref()).await?
        {
            self.selected_replica = Some(name.clone());
        }
        Ok(())
    }

    async fn fetch_replica_text(&self, replica_name: Option<&str>) -> anyhow::Result<String> {
        match self.send_request(replica_name, AdminRequest::GetSchema).await? {
            AdminResponse::Schema(text) => Ok(text),
            _ => bail!("the replica sent an unexpected response to GetSchema"),
        }
    }

    async fn fetch_catalog_version(&self, replica_name: Option<&str>) -> anyhow::Result<u32> {
        match self.send_request(replica_name, AdminRequest::GetStatus { include_digest: false }).await? {
            AdminResponse::Status(status) => Ok(status.catalog_version),
            _ => bail!("the replica sent an unexpected response to GetStatus"),
        }
    }

    async fn send_request(&self, replica_name: Option<&str>, request: AdminRequest) -> anyhow::Result<AdminResponse> {
        Ok(match replica_name {
            Some(name) => self.client.send_replica_request(self.shard_index, name, request).await?,
            None => self.client.send_shard_request(self.shard_index, request).await?,
        })
    }
}
