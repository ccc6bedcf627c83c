//! The `latchdb` command line. Each subcommand is one module with an `Arguments` type and a `run_command` function.

#[macro_use]
mod printing;

mod allocator;
mod backup;
mod backup_directory;
mod bench;
mod bootstrap;
mod check;
mod cluster;
mod confirmation;
mod connection;
mod demo;
mod download;
mod explain;
mod export;
mod import;
mod init;
mod input_file;
mod log_queue;
mod loss_scope;
mod member_shards;
mod output_file;
mod replay_order;
mod replica;
mod restore;
mod retired_keyspaces;
mod rotation;
mod row;
mod s3_object;
mod schema;
mod schema_change;
mod serve;
mod shard_option;
mod shard_schemas;
mod shards;
mod status;
mod survival_default;
mod table;
mod token;
mod transfer_progress;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(name = "latchdb", version, long_version = describe_versions(), about)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Play a tournament on a temporary cluster, through a crash and a partition.
    Demo(demo::Arguments),
    /// Run a local cluster and inject faults.
    Cluster(cluster::Arguments),
    /// Create a production cluster: a directory for each replica, certificates and tokens.
    Init(init::Arguments),
    /// Run one replica.
    Serve(serve::Arguments),
    /// Start a new cluster or region, once its replicas run on their machines.
    Bootstrap(bootstrap::Arguments),
    /// Create an access token and print its secret.
    Token(token::Arguments),
    /// Print the state of a replica, and of every shard.
    Status(status::Arguments),
    /// Say why a key is pending.
    Explain(explain::Arguments),
    /// Show or change the schema of a running cluster.
    Schema(schema::Arguments),
    /// Add, remove or replace the replicas of a running cluster.
    Replica(replica::Arguments),
    /// Write a point-in-time backup of a running cluster.
    Backup(backup::Arguments),
    /// Create a new cluster from a backup.
    Restore(restore::Arguments),
    /// Write every value as JSON Lines or CSV, from a backup or a running replica.
    Export(export::Arguments),
    /// Load rows from CSV or JSON Lines. It is safe to repeat.
    Import(import::Arguments),
    /// Check a history against the guarantees, or record one.
    Check(check::Arguments),
    /// Generate load, measure it and verify the answers.
    Bench(bench::Arguments),
}

/// Names the formats that decide whether two releases can run in one cluster, and read each other's files.
fn describe_versions() -> &'static str {
    let (wire, storage, backup) =
        (latchdb_replica::WireVersions::SUPPORTED, latchdb_disk::FORMAT_VERSION, latchdb_server::NEWEST_BACKUP_VERSION);
    let release = env!("CARGO_PKG_VERSION");
    format!("{release} ({wire}, storage version {storage}, backup version {backup})").leak()
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(arguments) => demo::run_command(arguments),
        Command::Cluster(arguments) => cluster::run_command(arguments),
        Command::Init(arguments) => init::run_command(arguments),
        Command::Serve(arguments) => serve::run_command(arguments),
        Command::Bootstrap(arguments) => bootstrap::run_command(arguments),
        Command::Token(arguments) => token::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Explain(arguments) => explain::run_command(arguments),
        Command::Replica(arguments) => replica::run_command(arguments),
        Command::Backup(arguments) => backup::run_command(arguments),
        Command::Restore(arguments) => restore::run_command(arguments),
        Command::Export(arguments) => export::run_command(arguments),
        Command::Import(arguments) => import::run_command(arguments),
        Command::Check(arguments) => check::run_command(arguments),
        Command::Schema(arguments) => schema::run_command(arguments),
        Command::Bench(arguments) => bench::run_command(arguments),
    }
}

fn main() -> ExitCode {
    run_command(CommandLine::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
