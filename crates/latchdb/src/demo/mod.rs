//! `latchdb demo`: plays a tournament on a temporary cluster, through a crash and a partition, and checks every answer.

mod narrator;
mod tournament;

use std::process::ExitCode;

use anyhow::Context;
use clap::Args;

/// The exit code of a process that SIGINT ended.
const INTERRUPTED_EXIT_CODE: u8 = 130;

#[derive(Args)]
pub struct Arguments {
    /// The round trip between regions.
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(..=1000))]
    round_trip_ms: u32,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let binary = std::env::current_exe().context("cannot find the latchdb executable")?;
    tokio::runtime::Runtime::new()?.block_on(async {
        // Dropping the tournament's future drops its cluster, which kills the processes and removes the files.
        tokio::select! {
            biased;
            result = tokio::signal::ctrl_c() => Ok(result.map(|()| ExitCode::from(INTERRUPTED_EXIT_CODE))?),
            result = tournament::play_tournament(&binary, arguments.round_trip_ms) => result.map(|()| ExitCode::SUCCESS),
        }
    })
}
