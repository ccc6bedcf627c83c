//! Clients of a local cluster.

use latchdb_client::{AdminRequest, AdminResponse, Client, ClientOptions};
use latchdb_command::admin::Status;
use latchdb_command::shards::ShardListing;

use crate::Cluster;
use crate::error::{Context, Result};

impl Cluster {
    /// Returns options with the cluster's credentials for a client that prefers the replicas in the order of `names`.
    pub fn get_client_options(&self, names: &[impl AsRef<str>]) -> Result<ClientOptions> {
        let manifest = self.load_manifest()?;
        let mut addresses = Vec::new();
        for name in names {
            addresses.extend(manifest.select_replicas(&[name])?.iter().map(|replica| replica.resp_address));
        }
        self.add_credentials(ClientOptions::new(addresses))
    }

    fn add_credentials(&self, options: ClientOptions) -> Result<ClientOptions> {
        let manifest = self.load_manifest()?;
        (options.load_credentials(manifest.ca_file.as_deref(), manifest.token_file.as_deref()))
            .with_operation("load the client credentials")
    }

    /// Connects a client that retries, hedges and fails over among `names`.
    pub async fn connect_client(&self, names: &[impl AsRef<str>]) -> Result<Client> {
        Client::connect(self.get_client_options(names)?).await.with_operation("connect a client")
    }

    /// Connects a client that sends each request once, to the replica `name`.
    pub async fn connect_pinned_client(&self, name: &str) -> Result<Client> {
        let options = self.add_credentials(ClientOptions::new_pinned(self.find_replica(name)?.resp_address))?;
        Client::connect(options).await.with_operation(format_args!("reach {name}"))
    }

    pub async fn get_status(&self, name: &str, include_digest: bool) -> Result<Status> {
        let client = self.connect_pinned_client(name).await?;
        let result = match client.send_admin_request(AdminRequest::GetStatus { include_digest }).await {
            Ok(AdminResponse::Status(status)) => Ok(*status),
            Ok(response) => Err(format!("unexpected response {response:?}")),
            Err(error) => Err(error.to_string()),
        };
        result.with_operation(format_args!("get the status of {name}"))
    }

    pub(crate) async fn list_shards(&self, name: &str) -> Result<ShardListing> {
        let client = self.connect_pinned_client(name).await?;
        let result = match client.send_admin_request(AdminRequest::ListShards).await {
            Ok(AdminResponse::Shards(listing)) => Ok(listing),
            Ok(response) => Err(format!("unexpected response {response:?}")),
            Err(error) => Err(error.to_string()),
        };
        result.with_operation(format_args!("list the shards at {name}"))
    }
}
