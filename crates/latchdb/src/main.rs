//! The `latchdb` command line. Each subcommand is one module with an `Arguments` type and a `run_command` function.

mod bench;
mod check;
mod cluster;
mod connection;
mod demo;
mod explain;
mod init;
mod schema;
mod serve;
mod status;
mod table;
mod token;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "latchdb", version, about)]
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
    /// Create an access token and print its secret.
    Token(token::Arguments),
    /// Print the state of a replica.
    Status(status::Arguments),
    /// Say why a key is pending.
    Explain(explain::Arguments),
    /// Show or change the schema of a running cluster.
    Schema(schema::Arguments),
    /// Check a history against the guarantees, or record one.
    Check(check::Arguments),
    /// Generate load, measure it and verify the answers.
    Bench(bench::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(arguments) => demo::run_command(arguments),
        Command::Cluster(arguments) => cluster::run_command(arguments),
        Command::Init(arguments) => init::run_command(arguments),
        Command::Serve(arguments) => serve::run_command(arguments),
        Command::Token(arguments) => token::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Explain(arguments) => explain::run_command(arguments),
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
