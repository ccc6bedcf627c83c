//! The `latchdb` command line. Each subcommand is one module with an `Arguments` type and a `run_command` function.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(name = "latchdb", version, about)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {}
}

#[allow(unreachable_code)]
fn main() -> ExitCode {
    run_command(CommandLine::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
