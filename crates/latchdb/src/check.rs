//! `latchdb check`: records a history with an adversarial workload, and checks histories against the guarantees.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use latchdb_checker::check_files_with_progress;
use latchdb_client::ClientOptions;
use latchdb_cluster::Manifest;
use latchdb_encoding::describe_json_error;
use latchdb_workload::{Workload, WorkloadError, WorkloadOptions};

use crate::input_file::InputFile;

const PROGRESS_STEPS: u64 = 1_000;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Distinguishes a violated guarantee from an error, which exits with 1, and from invalid arguments, with 2.
const VIOLATION_EXIT_CODE: u8 = 3;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The files that together form one history.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run an adversarial workload on a test cluster, and record its history. It adds keyspaces to the cluster.
    Record(RecordArguments),
}

#[derive(Args)]
struct RecordArguments {
    /// The cluster.json of a local cluster.
    #[arg(long, required_unless_present = "addresses", conflicts_with_all = ["addresses", "ca_file", "token_file"])]
    cluster: Option<PathBuf>,
    /// The RESP addresses of the replicas, separated by commas.
    #[arg(long, value_delimiter = ',')]
    addresses: Vec<String>,
    /// Use TLS, and trust the certificate authority in this PEM file.
    #[arg(long)]
    ca_file: Option<PathBuf>,
    /// The file that holds an access token with every right.
    #[arg(long)]
    token_file: Option<PathBuf>,
    /// The history file to write. It must not exist.
    #[arg(long)]
    output: PathBuf,
    /// How long to send requests. End every fault before this time is over.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    duration_seconds: u64,
    /// After --duration-seconds, keep sending requests until standard input ends.
    #[arg(long)]
    wait_for_stdin: bool,
    /// The prefix of the keyspaces. The recorders of a run share it, and each run on a cluster needs a new one.
    #[arg(long, default_value = "check")]
    run_name: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of processes that record this run. Each waits for the others at the start and at the end.
    #[arg(long, default_value_t = 1)]
    recorder_count: u32,
    /// Which of those processes this is, from 0.
    #[arg(long, default_value_t = 0)]
    recorder_index: u32,
    /// The number of concurrent sessions.
    #[arg(long, default_value_t = WorkloadOptions::DEFAULT_SESSION_COUNT)]
    session_count: u32,
    /// The mean pause between two requests of a session.
    #[arg(long, default_value_t = WorkloadOptions::DEFAULT_PAUSE_MS, value_parser = clap::value_parser!(u64).range(..=10_000))]
    pause_ms: u64,
    /// The largest error of this machine's clock. It only matters with several recorders.
    #[arg(long, default_value_t = 100)]
    clock_uncertainty_ms: u32,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Some(Command::Record(arguments)) => record_history(arguments),
        None => check_history(&arguments.files, arguments.json),
    }
}

fn check_history(files: &[PathBuf], is_json: bool) -> anyhow::Result<ExitCode> {
    let inputs = files.iter().map(|path| InputFile::open(path)).collect::<Result<Vec<_>, _>>()?;
    let paths = Vec::from_iter(inputs.iter().map(|input| input.path.clone()));
    let progress = create_progress_bar("checking")?;
    let result = check_files_with_progress(&paths, &|fraction| set_progress(&progress, fraction));
    progress.finish_and_clear();
    let report = result?;
    println!("{}", if is_json { serde_json::to_string_pretty(&report)? } else { report.to_string() });
    Ok(if report.is_valid() { ExitCode::SUCCESS } else { ExitCode::from(VIOLATION_EXIT_CODE) })
}

/// The history of a single recorder is complete, so it is checked at once.
fn record_history(arguments: RecordArguments) -> anyhow::Result<ExitCode> {
    let (options, duration) = (build_workload_options(&arguments)?, Duration::from_secs(arguments.duration_seconds));
    let progress = create_progress_bar("recording")?;
    let result = tokio::runtime::Runtime::new()?.block_on(async {
        let workload = Workload::start_recording(options).await?;
        let start = tokio::time::Instant::now();
        let retire_keyspace = async {
            if arguments.recorder_index == 0 {
                tokio::time::sleep(duration / 2).await;
                workload.retire_keyspace().await;
            }
        };
        let show_progress = async {
            while start.elapsed() < duration {
                set_progress(&progress, start.elapsed().div_duration_f64(duration));
                tokio::time::sleep(PROGRESS_INTERVAL).await;
            }
        };
        tokio::join!(retire_keyspace, show_progress);
        if arguments.wait_for_stdin {
            eprintln!("waiting for the end of standard input");
            // A read error ends the input too.
            _ = tokio::task::spawn_blocking(|| std::io::copy(&mut std::io::stdin(), &mut std::io::sink())).await;
        }
        progress.set_message("reading the final state");
        Ok::<_, WorkloadError>(workload.finish_recording().await)
    });
    progress.finish_and_clear();
    let final_reads_result = result?;
    eprintln!("wrote {}", arguments.output.display());
    let exit_code = match arguments.recorder_count {
        1 => check_history(&[arguments.output], false)?,
        _ => ExitCode::SUCCESS,
    };
    final_reads_result?;
    Ok(exit_code)
}

fn build_workload_options(arguments: &RecordArguments) -> anyhow::Result<WorkloadOptions> {
    let (addresses, ca_file, token_file) = match &arguments.cluster {
        Some(path) => {
            let text = std::fs::read_to_string(path).with_context(|| format!("cannot read --cluster {path:?}"))?;
            let manifest: Manifest = serde_json::from_str(&text).map_err(|error| {
                anyhow::anyhow!("invalid --cluster {path:?}: {}", describe_json_error(text.as_bytes(), error))
            })?;
            let addresses = manifest.replicas.iter().map(|replica| replica.resp_address.to_string()).collect();
            (addresses, manifest.ca_file, manifest.token_file)
        }
        None => (arguments.addresses.clone(), arguments.ca_file.clone(), arguments.token_file.clone()),
    };
    let client_options = ClientOptions::new(addresses).load_credentials(ca_file.as_deref(), token_file.as_deref())?;
    let clock_uncertainty_ms = if arguments.recorder_count > 1 { arguments.clock_uncertainty_ms } else { 0 };
    Ok(WorkloadOptions {
        client_options,
        history_path: arguments.output.clone(),
        run_name: arguments.run_name.clone(),
        seed: arguments.seed,
        recorder_index: arguments.recorder_index,
        recorder_count: arguments.recorder_count,
        session_count: arguments.session_count,
        pause: Duration::from_millis(arguments.pause_ms),
        clock_uncertainty: Duration::from_millis(clock_uncertainty_ms.into()),
    })
}

fn create_progress_bar(message: &'static str) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%")?;
    Ok(ProgressBar::new(PROGRESS_STEPS).with_style(style).with_message(message))
}

fn set_progress(progress: &ProgressBar, fraction: f64) {
    progress.set_position((fraction * PROGRESS_STEPS as f64) as u64);
}
