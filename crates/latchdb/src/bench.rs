//! `latchdb bench`: generates load, measures it and verifies the answers.

use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use latchdb_bench::report::{GeneratorResult, Report, write_json_file};
use latchdb_bench::saturation::{
    CommandsOptions, SaturationOptions, WaitingOptions, measure_waiting_queries, saturate_cluster, time_commands,
};
use latchdb_bench::workload::format_schema;
use latchdb_bench::{PreloadOptions, RunOptions, preload_dataset, run_workload};
use serde::Serialize;

use crate::input_file::InputFile;

/// Each replica that a generator drives has a thread that paces its requests.
const MAX_BLOCKING_THREAD_COUNT: usize = 8_192;

#[derive(Args)]
pub struct Arguments {
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print the schema that the benchmarks need
    Schema {
        /// Add the keyspace `home_rounds`, which seals within this region
        #[arg(long)]
        home_region: Option<String>,
        /// The failure that `wins` and `rounds` survive
        #[arg(long, default_value = "failure_group", value_parser = ["failure_group", "region"])]
        survives: String,
        /// Let the tallies of `wins` keep counting beyond the prize
        #[arg(long)]
        uncapped: bool,
    },
    /// Create the keys of the workload
    Preload(PreloadOptions),
    /// Run the open-loop workload, and measure the time to a safe answer
    Run {
        /// Write this generator's result, for `bench report`. Required with several generators
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Include a row for each second in the report
        #[arg(long)]
        timeline: bool,
        #[command(flatten)]
        options: Box<RunOptions>,
    },
    /// Merge and verify the results of a run's generators
    Report {
        /// One result file from each generator
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Include a row for each second
        #[arg(long)]
        timeline: bool,
    },
    /// Measure the highest rate of increments or queries, in a closed loop
    Saturate(SaturationOptions),
    /// Post many waiting queries, and then decide them
    Waiting(WaitingOptions),
    /// Time every command through RESP and through the client library
    Commands(CommandsOptions),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT).enable_all().build()?;
    let has_passed = runtime.block_on(run_benchmark(arguments));
    // After an error, pacing threads would otherwise delay the exit until the end of their schedule.
    runtime.shutdown_background();
    Ok(if has_passed? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns whether the benchmark passed its verification.
async fn run_benchmark(Arguments { json, command }: Arguments) -> anyhow::Result<bool> {
    match command {
        Command::Schema { home_region, survives, uncapped } => {
            print!("{}", format_schema(home_region.as_deref(), &survives, uncapped));
            Ok(true)
        }
        Command::Preload(options) => print_report(&preload_dataset(&options).await?, json).map(|()| true),
        Command::Run { output, timeline, options } => {
            let is_alone = options.deployment.group.generator_count == 1;
            anyhow::ensure!(is_alone || output.is_some(), "--generators above 1 requires --output");
            if let Some(path) = &output {
                // A path that cannot be written must not cost a whole run.
                std::fs::write(path, "").with_context(|| format!("cannot write --output {}", path.display()))?;
            }
            let result = run_workload(&options).await?;
            output.map(|path| write_json_file(&path, &result)).transpose()?;
            if is_alone {
                return report_results(vec![result], timeline, json);
            }
            eprint!("`latchdb bench report` completes the verification. So far: {}", result.wrong_answers);
            anyhow::ensure!(result.generator_errors.is_empty(), "{}", result.generator_errors.join("; "));
            anyhow::ensure!(result.convergence.is_some(), "the replicas did not converge");
            Ok(result.wrong_answers.count == 0)
        }
        Command::Report { files, timeline } => {
            let results = files.iter().map(|path| GeneratorResult::read_file(&InputFile::open(path)?.path));
            report_results(results.collect::<Result<_, _>>()?, timeline, json)
        }
        Command::Saturate(options) => {
            let report = saturate_cluster(&options).await?;
            print_report(&report, json).map(|()| report.wrong_answers.count == 0)
        }
        Command::Waiting(options) => {
            let report = measure_waiting_queries(&options).await?;
            print_report(&report, json).map(|()| report.wrong_answers.count == 0)
        }
        Command::Commands(options) => {
            let report = time_commands(&options).await?;
            print_report(&report, json).map(|()| report.wrong_answers.count == 0)
        }
    }
}

fn report_results(results: Vec<GeneratorResult>, has_timeline: bool, is_json: bool) -> anyhow::Result<bool> {
    let report = Report::merge_results(results)?;
    if has_timeline && !is_json {
        print!("{report:#}");
    } else {
        print_report(&report, is_json)?;
    }
    Ok(report.has_passed())
}

fn print_report(report: &(impl Display + Serialize), is_json: bool) -> anyhow::Result<()> {
    if is_json {
        println!("{}", serde_json::to_string(report)?);
    } else {
        print!("{report}");
    }
    Ok(())
}
