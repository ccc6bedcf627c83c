//! The connection arguments of every subcommand that talks to a running cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use clap::Args;
use latchdb_client::{AdminRequest, AdminResponse, Client, ClientOptions};

#[derive(Args)]
pub struct ConnectionArguments {
    /// The RESP address of a replica, as host:port.
    #[arg(long, global = true, env = "LATCHDB_ADDRESS")]
    address: Option<String>,
    /// Use TLS, and trust the certificate authority in this PEM file.
    #[arg(long, global = true, env = "LATCHDB_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// The file that holds an access token.
    #[arg(long, global = true, env = "LATCHDB_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// How long to wait for the reply to one request.
    #[arg(long, global = true, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_seconds: u64,
}

impl ConnectionArguments {
    pub fn build_client_options(&self) -> anyhow::Result<ClientOptions> {
        // Clap cannot require an argument that is global.
        let address = self.address.as_ref().ok_or_else(|| anyhow!("--address or LATCHDB_ADDRESS is required"))?;
        let timeout = Duration::from_secs(self.timeout_seconds);
        let options =
            ClientOptions { request_timeout: timeout, silence_timeout: timeout, ..ClientOptions::new([address]) };
        Ok(options.load_credentials(self.ca_file.as_deref(), self.token_file.as_deref())?)
    }

    /// Connects, sends `request` and blocks until its response. Do not call it from asynchronous code.
    pub fn send_request(&self, request: AdminRequest) -> anyhow::Result<AdminResponse> {
        let options = self.build_client_options()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { Ok(Client::connect(options).await?.send_admin_request(request).await?) })
    }
}

pub fn build_response_error(response: &AdminResponse) -> anyhow::Error {
    anyhow!("the replica sent the unexpected response {response:?}")
}
