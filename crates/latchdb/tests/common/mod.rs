//! What the tests against real processes share: a schema, cluster start-up, and plain RESP through a stock client.
// Each test binary uses a different subset.
#![allow(dead_code)]

use std::path::Path;
use std::process::Command;

use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT};
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, FromRedisValue, RedisResult};

pub const BINARY: &str = env!("CARGO_BIN_EXE_latchdb");

/// The value of `WAIT` for an answer that must come.
pub const WAIT_MS: u64 = 30_000;

pub const SCHEMA: &str = r#"
[keyspaces.wins]
type = "tally(100)"
triggers.prize = { at_least = 100, groups = ["payer"] }

[keyspaces.rounds]
type = "slots(64)"
triggers.round_sealed = { outcome = "sealed", groups = ["brackets"] }
triggers.round_disputed = { outcome = "conflict", groups = ["referee"] }

[keyspaces.shots]
type = "counter"

[keyspaces.best]
type = "max"
"#;

/// Starts three replicas in each of `regions` with `SCHEMA`, and a 20 ms round trip between regions.
pub async fn start_cluster(regions: &[&str]) -> TestCluster {
    let mut options = ClusterOptions::new(regions, SCHEMA);
    options.conditions.round_trip_ms = 20;
    TestCluster::start(BINARY, &options).await
}

/// Runs `latchdb` in `working_directory`. Returns its standard output, or its standard error if it fails.
pub fn run_latchdb(working_directory: &Path, arguments: &str) -> Result<String, String> {
    let output = Command::new(BINARY).current_dir(working_directory).args(arguments.split(' ')).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

/// Runs `latchdb` in the cluster's directory, connected to the replica `eu-1`.
pub fn run_against_cluster(cluster: &Cluster, arguments: &str) -> Result<String, String> {
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    run_latchdb(cluster.get_directory(), &format!("{arguments} --address {address}"))
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Waits until the process of replica `name` has exited with an error that contains `expected`.
pub async fn wait_for_exit(cluster: &Cluster, name: &str, expected: &str) {
    latchdb_cluster::wait_until("the replica exits", async || (!cluster.is_running(name)).then_some(()).ok_or(name))
        .await;
    assert_contains(std::fs::read_to_string(cluster.get_log_path(name)).unwrap().lines().last().unwrap(), expected);
}

pub async fn assert_start_fails(cluster: &Cluster, name: &str, expected: &str) {
    cluster.spawn_replicas(&[name]).await.unwrap();
    wait_for_exit(cluster, name, expected).await;
}

/// One connection to one replica, with a session. It never retries.
pub struct RespConnection {
    pub replica_name: String,
    connection: MultiplexedConnection,
}

impl RespConnection {
    pub async fn open(cluster: &Cluster, replica_name: &str) -> RespConnection {
        let address = cluster.find_replica(replica_name).unwrap().resp_address;
        let timeout = Some(WAIT_TIMEOUT);
        let config = AsyncConnectionConfig::new().set_connection_timeout(timeout).set_response_timeout(timeout);
        let client = redis::Client::open(format!("redis://{address}")).unwrap();
        let connection = client.get_multiplexed_async_connection_with_config(&config).await.unwrap();
        let connection = RespConnection { replica_name: replica_name.to_owned(), connection };
        connection.run_command::<()>("SESSION NEW").await;
        connection
    }

    /// Opens a connection to every running replica.
    pub async fn open_all(cluster: &Cluster) -> Vec<RespConnection> {
        let mut connections = Vec::new();
        for name in cluster.list_names().unwrap().iter().filter(|name| cluster.is_running(name)) {
            connections.push(RespConnection::open(cluster, name).await);
        }
        connections
    }

    /// `command` is split at whitespace. An error reply's first word is `RedisError::code`.
    pub async fn try_command<T: FromRedisValue>(&self, command: &str) -> RedisResult<T> {
        let arguments: Vec<_> = command.split_whitespace().collect();
        redis::Cmd::new().arg(arguments).query_async(&mut self.connection.clone()).await
    }

    /// Panics on an error reply.
    pub async fn run_command<T: FromRedisValue>(&self, command: &str) -> T {
        let result = self.try_command(command).await;
        result.unwrap_or_else(|error| panic!("{command:?} failed at {}: {error}", self.replica_name))
    }

    /// Repeats an update until it is acknowledged.
    pub async fn retry_update(&self, command: &str) {
        let condition = format!("{} acknowledges {command:?}", self.replica_name);
        latchdb_cluster::wait_until(&condition, async || self.try_command::<()>(command).await).await
    }

    /// Returns the code of the error reply, or `None` if `command` succeeds.
    pub async fn get_error_code(&self, command: &str) -> Option<String> {
        let error = self.try_command::<redis::Value>(command).await.err()?;
        Some(error.code().unwrap_or_else(|| panic!("{command:?} got no reply: {error}")).to_owned())
    }

    /// Returns `true` for yes, and `false` for not yet known.
    pub async fn is_at_least(&self, key: &str, threshold: u64) -> bool {
        self.run_command::<Option<i64>>(&format!("ATLEAST {key} {threshold}")).await == Some(1)
    }

    /// Returns the key and event ID of each unacknowledged event.
    pub async fn read_feed(&self, trigger: &str, group: &str, wait_ms: u64) -> Vec<(String, String)> {
        let command = format!("FEED {trigger} {group} WAIT {wait_ms}");
        let (_cursor, events): (String, Vec<(String, String)>) = self.run_command(&command).await;
        events
    }
}
