//! The connection arguments of every subcommand that talks to a running cluster.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use clap::Args;
use latchdb_client::{AdminRequest, AdminResponse, BatchOutcome, Client, ClientOptions, CommandError, UpdateBatch};
use latchdb_command::ErrorCode;
use latchdb_command::admin::Status;
use latchdb_schema::Schema;
use tokio::runtime::{Builder, Runtime};

/// A replica replies within this time. A shorter attempt would miss the error that names what the request waits for.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
    /// How long to wait for one request to succeed.
    #[arg(long, global = true, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_seconds: u64,
    /// Act on this shard only, instead of all.
    #[arg(long, global = true, value_name = "INDEX")]
    pub shard: Option<usize>,
}

impl ConnectionArguments {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds)
    }

    fn build_client_options(&self) -> anyhow::Result<ClientOptions> {
        // Clap cannot require an argument that is global.
        let address = self.address.as_ref().ok_or_else(|| anyhow!("--address or LATCHDB_ADDRESS is required"))?;
        self.build_options_for_address(address)
    }

    fn build_options_for_address(&self, address: &str) -> anyhow::Result<ClientOptions> {
        let timeout = self.get_timeout();
        let options =
            ClientOptions { request_timeout: timeout, silence_timeout: timeout, ..ClientOptions::new([address]) };
        Ok(options.load_credentials(self.ca_file.as_deref(), self.token_file.as_deref())?)
    }

    pub fn open_connection(&self) -> anyhow::Result<Connection> {
        Connection::open_without_retries(self.build_client_options()?)
    }

    /// Connects to another replica with the same credentials.
    pub fn open_connection_to_address(&self, address: &str) -> anyhow::Result<Connection> {
        Connection::open_without_retries(self.build_options_for_address(address)?)
    }
}

/// A blocking connection to one replica. Do not use it from asynchronous code.
pub struct Connection {
    client: Client,
    runtime: Runtime,
    timeout: Duration,
}

impl Connection {
    pub fn open_without_retries(options: ClientOptions) -> anyhow::Result<Connection> {
        let (timeout, request_timeout) = (options.request_timeout, options.request_timeout.max(REPLY_TIMEOUT));
        let options = ClientOptions {
            max_retry_count: 0,
            is_hedging_enabled: false,
            is_shard_routing_enabled: false,
            request_timeout,
            ..options
        };
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Connection { client: runtime.block_on(Client::connect(options))?, runtime, timeout })
    }

    /// Returns the value of `--timeout-seconds`.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Makes one attempt.
    pub fn send_request(&self, request: AdminRequest) -> Result<AdminResponse, CommandError> {
        let send = |request| self.runtime.block_on(self.client.send_admin_request(request));
        if request.needs_shard_index()
            && let AdminResponse::Status(status) =
                send(AdminRequest::GetStatus { include_digest: false }).map_err(|error| match error.code {
                    // `request` has not been sent.
                    ErrorCode::Unknown => CommandError { code: ErrorCode::Refused, ..error },
                    _ => error,
                })?
            && let Some(shard) = status.shard
        {
            return send(AdminRequest::InShard { shard: shard.index, inner: Box::new(request) });
        }
        send(request)
    }

    /// Makes one attempt.
    pub fn submit_updates(&self, batch: UpdateBatch) -> BatchOutcome {
        self.runtime.block_on(self.client.submit_updates(batch))
    }

    /// Repeats the idempotent `request` after each transient error, until the timeout.
    pub fn retry_request(&self, request: &AdminRequest) -> Result<AdminResponse, CommandError> {
        retry_until_timeout(self.timeout, || self.send_request(request.clone()))
    }

    pub fn fetch_schema(&self) -> anyhow::Result<Schema> {
        Ok(Schema::parse_formatted(&self.fetch_schema_text()?)?)
    }

    pub fn fetch_schema_text(&self) -> anyhow::Result<String> {
        match self.retry_request(&AdminRequest::GetSchema)? {
            AdminResponse::Schema(text) => Ok(text),
            response => Err(build_response_error(&response)),
        }
    }

    pub fn get_status(&self) -> anyhow::Result<Status> {
        match self.retry_request(&AdminRequest::GetStatus { include_digest: false })? {
            AdminResponse::Status(status) => Ok(*status),
            response => Err(build_response_error(&response)),
        }
    }
}

/// Repeats `attempt` after each transient error, and prints each new reason for waiting.
pub fn retry_until_timeout<T>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Result<T, CommandError>,
) -> Result<T, CommandError> {
    let (deadline, mut last_error) = (Instant::now() + timeout, None);
    let mut may_take_effect = false;
    loop {
        match attempt() {
            Err(error) if error.code.is_transient() && Instant::now() < deadline => {
                if last_error.as_ref() != Some(&error) {
                    eprintln!("waiting: {}", error.message);
                }
                may_take_effect |= error.code == ErrorCode::Unknown;
                last_error = Some(error);
                std::thread::sleep(RETRY_INTERVAL);
            }
            Err(error) if may_take_effect && error.code.is_transient() => {
                return Err(CommandError { code: ErrorCode::Unknown, ..error });
            }
            result => return result,
        }
    }
}

pub fn build_response_error(response: &AdminResponse) -> anyhow::Error {
    anyhow!("the replica sent the unexpected response {response:?}")
}
