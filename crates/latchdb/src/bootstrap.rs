//! `latchdb bootstrap`: starts the new regions whose replicas run away from the cluster directory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use latchdb_client::{AdminRequest, ClientOptions, CommandError, ErrorCode};
use latchdb_command::SPANNING_REGION_NAME;
use latchdb_server::{ClusterDirectory, Permit};

use crate::connection::{Connection, RETRY_INTERVAL, retry_until_timeout};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory of `latchdb init` or `latchdb restore`
    #[arg(long, value_name = "DIRECTORY")]
    cluster_directory: PathBuf,
    /// How long to wait for each region
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_seconds: u64,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let directory = ClusterDirectory::open(&arguments.cluster_directory)?;
    let (ca_path, token_path) = (directory.get_ca_path(), directory.get_token_path("admin"));
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for (region, permit) in list_permits(&arguments.cluster_directory)? {
        let options = ClientOptions::new([&permit.resp_address])
            .load_credentials(ca_path.as_deref(), ca_path.is_some().then_some(&token_path))?;
        regions.entry(region).or_default().push((permit, options));
    }
    if regions.is_empty() {
        println!(
            "Every region has been started before, and none starts twice. If its data is lost, use `latchdb restore`."
        );
    }
    let mut failures = Vec::new();
    for (region, replicas) in regions {
        if let Err(error) = wait_for_start(&replicas, Duration::from_secs(arguments.timeout_seconds)) {
            failures
                .push(format!("region {region} has not started: start its replicas, and repeat this command: {error}"));
            continue;
        }
        replicas.iter().try_for_each(|(permit, _)| permit.remove_file())?;
        match region.strip_prefix(SPANNING_REGION_NAME) {
            Some(shard_suffix) => println!("The spanning members{shard_suffix} have started."),
            None => println!("Region {region} has started."),
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(ExitCode::SUCCESS)
}

/// Returns the permits of all shards, each with the description of its region.
fn list_permits(cluster_directory: &Path) -> anyhow::Result<Vec<(String, Permit)>> {
    let mut permits = Vec::new();
    for directory in ClusterDirectory::open_shards(cluster_directory)? {
        let suffix = directory
            .get_genesis()
            .shard
            .as_ref()
            .map(|shard| format!(" of shard {}", shard.index))
            .unwrap_or_default();
        permits.extend(
            directory.list_member_permits()?.into_iter().map(|permit| (format!("{}{suffix}", permit.region), permit)),
        );
    }
    Ok(permits)
}

/// The first request only starts the vote, so a refusal is printed only once the vote should have ended.
fn wait_for_start(replicas: &[(Permit, ClientOptions)], timeout: Duration) -> Result<(), CommandError> {
    const VOTE_TIMEOUT: Duration = Duration::from_secs(3);
    let start_time = Instant::now();
    loop {
        match start_region(replicas) {
            Err(_) if start_time.elapsed() < timeout.min(VOTE_TIMEOUT) => thread::sleep(RETRY_INTERVAL),
            Err(_) if start_time.elapsed() < timeout => {
                return retry_until_timeout(timeout.saturating_sub(start_time.elapsed()), || start_region(replicas));
            }
            result => return result,
        }
    }
}

/// Sends every permit to its replica, and succeeds if one of them reports that the region has started.
fn start_region(replicas: &[(Permit, ClientOptions)]) -> Result<(), CommandError> {
    thread::scope(|scope| {
        let threads =
            Vec::from_iter(replicas.iter().map(|(permit, options)| scope.spawn(|| send_permit(permit, options))));
        let mut names_by_reason = BTreeMap::<_, Vec<_>>::new();
        for ((permit, _), thread) in replicas.iter().zip(threads) {
            let Err(error) = thread.join().expect("send_permit does not panic") else { return Ok(()) };
            let reason = format!("{error:#}").replace(&permit.resp_address, "resp_address");
            names_by_reason.entry(reason).or_default().push(permit.name.as_str());
        }
        let reasons =
            Vec::from_iter(names_by_reason.iter().map(|(reason, names)| format!("{}: {reason}", names.join(", "))));
        Err(CommandError::new(ErrorCode::Refused, reasons.join("; ")))
    })
}

fn send_permit(permit: &Permit, options: &ClientOptions) -> anyhow::Result<()> {
    let connection = Connection::open_without_retries(options.clone())?;
    let (actual_id, Permit { cluster_id, resp_address, .. }) = (connection.get_status()?.cluster_id, permit);
    ensure!(actual_id == *cluster_id, "{resp_address} leads to cluster {actual_id}: expected {cluster_id}");
    Ok(connection.send_request(AdminRequest::StartRegion).map(drop)?)
}

/// Prints the steps that start the new replicas `names`.
pub fn print_start_steps<'a>(cluster_directory: &Path, names: impl Iterator<Item = &'a String>) -> anyhow::Result<()> {
    let directory = ClusterDirectory::open(cluster_directory)?;
    println!("Move each directory to its machine, and run `latchdb serve --config DIRECTORY` there:");
    names.for_each(|name| println!("  {}", directory.get_replica_directory(name).display()));
    if !list_permits(cluster_directory)?.is_empty() {
        println!("Then run this once, here:\n  latchdb bootstrap --cluster-directory {}", cluster_directory.display());
    }
    Ok(())
}
