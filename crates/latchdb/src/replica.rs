//! `latchdb replica`: changes the members of a running cluster. Every action is safe to repeat.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use latchdb_client::{CommandError, ErrorCode};
use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition, MemberStatus, Status};
use latchdb_server::{ClusterDirectory, JoinOptions, ListenConfig, Topology, TopologyReplica};

use crate::bootstrap::print_start_steps;
use crate::confirmation::require_confirmation;
use crate::connection::{Connection, ConnectionArguments, build_response_error, retry_until_timeout};
use crate::input_file::InputFile;

/// A replica probes every member of a healthy region within this time, so the first status is normally fresh enough.
const PROBE_DELAY: Duration = Duration::from_millis(300);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Add replicas or a region, and write a directory for each new replica.
    Add(TopologyChange),
    /// Give members the addresses in --topology, and write a certificate for each.
    SetAddress(TopologyChange),
    /// Remove a stopped replica. No acknowledged update is lost.
    Remove {
        name: String,
        #[command(flatten)]
        removal: Removal,
    },
    /// Remove a running region, through a replica of another one. No acknowledged update is lost.
    RemoveRegion {
        region: String,
        #[command(flatten)]
        removal: Removal,
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
    },
    /// Add replicas, wait until they have been started and are ready, and then remove the stopped replica NAME.
    Replace {
        name: String,
        #[command(flatten)]
        addition: TopologyChange,
        /// How long to wait for the new replicas.
        #[arg(long, default_value_t = 3600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
        start_timeout_seconds: u64,
    },
    /// Give up the disks of replicas that will never return, so that seals go on. Acknowledged updates can be lost.
    DeclareDestroyed {
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        removal: Removal,
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
    },
    /// Let final answers resume after a restore or a detected loss. First replay what can be replayed.
    AcceptLoss {
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
    },
    /// Wait until stopping the replica at --address would stall no write or seal, or fail at the timeout.
    CheckRestart,
    /// Finish an upgrade: switch to a wire version that every member supports. Older releases cannot run afterwards.
    ActivateVersion {
        /// The newest wire version in `latchdb --version` of the new release.
        #[arg(value_name = "VERSION")]
        wire_version: u16,
        /// Only check that every member supports it.
        #[arg(long)]
        dry_run: bool,
    },
}

#[derive(Args)]
struct TopologyChange {
    /// A TOML file with one [[replicas]] table per new or moved replica. A new region needs three failure groups.
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// The output directory of `latchdb init`.
    #[arg(long, value_name = "DIRECTORY")]
    cluster_directory: PathBuf,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Removal {
    /// The output directory of `latchdb init`, whose join-catalog.bin then records the removal.
    #[arg(long, value_name = "DIRECTORY")]
    cluster_directory: Option<PathBuf>,
    /// That directory is unavailable. Until join-catalog.bin is updated, an empty replica can trust the removed ones.
    #[arg(long)]
    no_cluster_directory: bool,
}

impl Removal {
    fn send_requests(&self, connection: &Connection, requests: &[AdminRequest]) -> anyhow::Result<()> {
        remove_replicas(connection, requests, self.cluster_directory.as_deref())?;
        if self.no_cluster_directory {
            eprintln!(
                "warning: join-catalog.bin lacks this removal, so a replica that loses its disk can copy from the removed \
                 ones. Keep them off, and repeat this command with --cluster-directory."
            );
        }
        Ok(())
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let connection = arguments.connection.open_connection()?;
    match arguments.action {
        Action::Add(addition) => drop(add_replicas(&connection, &addition)?),
        Action::SetAddress(change) => set_addresses(&connection, &change)?,
        Action::RemoveRegion { region, removal, yes } => {
            if !yes {
                let warning = format!(
                    "the replicas of region {region} will refuse updates, and then exit. They can never rejoin"
                );
                require_confirmation(&warning, &region)?;
            }
            let requests = [
                AdminRequest::DrainRegion { region: region.clone() },
                AdminRequest::RemoveRegion { region: region.clone() },
            ];
            let mut spanning_members = connection.get_status()?.members;
            spanning_members.retain(|member| member.region == SPANNING_REGION_NAME && member.failure_group == region);
            removal.send_requests(&connection, &requests)?;
            for MemberStatus { name, .. } in spanning_members {
                println!("The spanning member {name} remains. To remove it, stop it and run `latchdb replica remove`.");
            }
        }
        Action::Remove { name, removal } => {
            removal.send_requests(&connection, &[AdminRequest::RemoveReplica { name }])?
        }
        Action::Replace { name, addition, start_timeout_seconds } => {
            let is_member = connection.get_status()?.members.iter().any(|member| member.name == name);
            let removal = [AdminRequest::RemoveReplica { name }];
            if !is_member {
                // This rejects an unknown name before any addition, and finishes the removal of an interrupted command.
                remove_replicas(&connection, &removal, None)?;
            }
            for replica in add_replicas(&connection, &addition)? {
                wait_until_ready(&arguments.connection, &replica, Duration::from_secs(start_timeout_seconds))?;
            }
            remove_replicas(&connection, &removal, Some(&addition.cluster_directory))?;
        }
        Action::DeclareDestroyed { names, removal, yes } => {
            let is_loss_held = connection.get_status()?.wire_version >= 5;
            if !is_loss_held {
                eprintln!(
                    "In wire version 4, this command accepts the loss itself: closed keys become final at once, so replay \
                     the lost updates before it."
                );
            }
            if !yes {
                require_confirmation(&describe_destruction(&names), &names.join(" "))?;
            }
            removal.send_requests(&connection, &[AdminRequest::DeclareDestroyed { names }])?;
            if is_loss_held {
                println!(
                    "If disks of two failure groups are gone, final answers and member changes now wait: replay the lost \
                 updates, and then run `latchdb replica accept-loss`."
                );
            }
        }
        Action::AcceptLoss { yes } => {
            if !yes {
                let warning = "closed keys become final without the acknowledged updates that have not been replayed, \
                               and their outcomes may contradict earlier answers";
                require_confirmation(warning, "accept loss")?;
            }
            apply_change(&connection, &AdminRequest::AcceptLoss)?;
            println!("Every known loss is accepted, so final answers resume.");
        }
        Action::ActivateVersion { wire_version: version, dry_run: is_dry_run } => {
            apply_change(&connection, &AdminRequest::ActivateWireVersion { version, is_dry_run })?
        }
        Action::CheckRestart => {
            let started_at = Instant::now();
            std::thread::sleep(PROBE_DELAY);
            let name = retry_until_timeout(connection.get_timeout(), || check_restart(&connection, started_at));
            println!("{} is safe to restart.", name.context("the replica is not safe to restart")?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_destruction(names: &[String]) -> String {
    format!(
        "declaring {} destroyed gives up every acknowledged update that only those disks hold. They can never rejoin, \
         even if their disks return",
        names.join(", ")
    )
}

fn apply_change(connection: &Connection, request: &AdminRequest) -> anyhow::Result<()> {
    match connection.retry_request(request)? {
        AdminResponse::Done(changes) => changes.iter().for_each(|change| println!("{change}")),
        response => return Err(build_response_error(&response)),
    }
    Ok(())
}

fn open_cluster_directory(connection: &Connection, path: &Path) -> anyhow::Result<ClusterDirectory> {
    let directory = ClusterDirectory::open(path)?;
    let (expected_id, status) = (directory.get_genesis().cluster_id.to_string(), connection.get_status()?);
    ensure!(
        status.cluster_id == expected_id,
        "--address leads to cluster {}, but --cluster-directory belongs to cluster {expected_id}",
        status.cluster_id
    );
    Ok(directory)
}

/// Returns the join catalog, and the initial members of the regions that have not started.
fn fetch_join_catalog(connection: &Connection) -> anyhow::Result<(Vec<u8>, Vec<String>)> {
    match connection.retry_request(&AdminRequest::GetJoinCatalog)? {
        AdminResponse::JoinCatalog { catalog, initial_members } => Ok((catalog.0.into(), initial_members)),
        response => Err(build_response_error(&response)),
    }
}

fn write_join_catalog(directory: &ClusterDirectory, catalog: &[u8]) -> anyhow::Result<()> {
    let path = directory.update_join_catalogs(&directory.extend_join_catalog(catalog)?)?;
    println!("Copy {} into the directory of every other replica. None needs a restart.", path.display());
    Ok(())
}

fn remove_replicas(
    connection: &Connection,
    requests: &[AdminRequest],
    cluster_directory: Option<&Path>,
) -> anyhow::Result<()> {
    let directory = cluster_directory.map(|path| open_cluster_directory(connection, path)).transpose()?;
    requests.iter().try_for_each(|request| apply_change(connection, request))?;
    let Some(directory) = directory else { return Ok(()) };
    let _lock = directory.lock_directory()?;
    let (catalog, initial_members) = fetch_join_catalog(connection)?;
    transfer_permits(connection, &directory, &initial_members)?;
    write_join_catalog(&directory, &catalog)
}

fn transfer_permits(
    connection: &Connection,
    directory: &ClusterDirectory,
    initial_members: &[String],
) -> anyhow::Result<()> {
    let members = connection.get_status()?.members;
    Ok(directory
        .transfer_permits(&Vec::from_iter(members.iter().map(|member| member.name.as_str())), initial_members)?)
}

/// Waits until the replica has every change that `directory` records, whose members would otherwise count as removed.
fn wait_for_recorded_changes(connection: &Connection, directory: &ClusterDirectory) -> anyhow::Result<()> {
    let is_current = || -> anyhow::Result<bool> {
        let (catalog, _) = fetch_join_catalog(connection)?;
        Ok(directory.extend_join_catalog(&catalog)? == catalog)
    };
    let reason = "the replica at --address lacks a change that join-catalog.bin in --cluster-directory has";
    let attempt = || match is_current() {
        Ok(false) => Err(build_transient_error(reason.to_owned())),
        result => Ok(result.map(drop)),
    };
    retry_until_timeout(connection.get_timeout(), attempt)?
}

/// Validates the topology together with the current members, and only then changes the cluster. Also returns the lock of
/// the directory.
fn apply_topology(
    connection: &Connection,
    change: &TopologyChange,
    build_request: fn(Vec<MemberDefinition>) -> AdminRequest,
) -> anyhow::Result<(Topology, ClusterDirectory, File)> {
    let topology = Topology::load(&InputFile::open(&change.topology)?.path)?;
    ensure!(!topology.replicas.is_empty(), "{:?} lists no replica", change.topology);
    let directory = open_cluster_directory(connection, &change.cluster_directory)?;
    let lock = directory.lock_directory()?;
    wait_for_recorded_changes(connection, &directory)?;
    let status = connection.get_status()?;
    let member_names = Vec::from_iter(status.members.iter().map(|member| member.name.as_str()));
    let members = directory.plan_members(&member_names, &topology)?;
    apply_change(connection, &build_request(topology.replicas.iter().map(TopologyReplica::to_member).collect()))?;
    directory.record_members(&members)?;
    Ok((topology, directory, lock))
}

fn set_addresses(connection: &Connection, change: &TopologyChange) -> anyhow::Result<()> {
    let (topology, directory, _lock) =
        apply_topology(connection, change, |replicas| AdminRequest::SetAddresses { replicas })?;
    for replica in &topology.replicas {
        let ListenConfig { resp, http, peer } = replica.get_listen_config()?;
        println!("Before you restart {}:", replica.name);
        if let Some(path) = directory.reissue_certificate(replica)? {
            println!("  copy the files of {} into its directory", path.display());
        }
        println!("  set [listen] in its latchdb.toml to resp = \"{resp}\", http = \"{http}\", peer = \"{peer}\"");
    }
    write_join_catalog(&directory, &fetch_join_catalog(connection)?.0)
}

fn add_replicas(connection: &Connection, addition: &TopologyChange) -> anyhow::Result<Vec<TopologyReplica>> {
    let (topology, directory, _lock) =
        apply_topology(connection, addition, |replicas| AdminRequest::AddReplicas { replicas })?;
    let (catalog, initial_members) = fetch_join_catalog(connection)?;
    for replica in topology.replicas.iter().filter(|replica| !directory.get_config_path(&replica.name).exists()) {
        let options = JoinOptions {
            join_catalog: catalog.clone(),
            is_region_initial_member: initial_members.contains(&replica.name),
            limits: topology.limits.clone(),
            settings: topology.settings.clone(),
        };
        directory.create_replica_directory(replica, &options)?;
    }
    transfer_permits(connection, &directory, &initial_members)?;
    print_start_steps(&addition.cluster_directory, topology.replicas.iter().map(|replica| &replica.name))?;
    write_join_catalog(&directory, &catalog)?;
    Ok(topology.replicas)
}

fn build_transient_error(reason: String) -> CommandError {
    CommandError::new(ErrorCode::Refused, reason)
}

fn check_readiness(status: anyhow::Result<Status>) -> Result<Status, CommandError> {
    let status = status.map_err(|error| build_transient_error(format!("{error:#}")))?;
    if status.is_ready {
        return Ok(status);
    }
    let reason = status.impairment.map(|impairment| impairment.description).unwrap_or_default();
    Err(build_transient_error(format!("{} is not ready: {reason}", status.name)))
}

fn wait_until_ready(
    arguments: &ConnectionArguments,
    replica: &TopologyReplica,
    timeout: Duration,
) -> anyhow::Result<()> {
    let TopologyReplica { name, resp_address, .. } = replica;
    let status = retry_until_timeout(timeout, || {
        check_readiness(
            arguments.open_connection_to_address(resp_address).and_then(|connection| connection.get_status()),
        )
    });
    let status = status.with_context(|| format!("{name} did not become ready, so nothing was removed"))?;
    ensure!(status.name == *name, "resp_address {resp_address} leads to {}: expected {name}", status.name);
    Ok(())
}

/// Returns the replica's name if it is safe to stop, according to reports of its region from after `started_at`.
fn check_restart(connection: &Connection, started_at: Instant) -> Result<String, CommandError> {
    let max_age = started_at.elapsed();
    let Status { name, region, members, restart_blocker, peer_status_age_ms, .. } =
        check_readiness(connection.get_status())?;
    // The `restart_blocker` of release 0.2.0 omits unreachable members.
    let unreachable = members.iter().find(|member| member.region == region && member.is_reachable == Some(false));
    match restart_blocker.or(unreachable.map(|member| format!("{} is unreachable", member.name))) {
        Some(reason) => Err(build_transient_error(reason)),
        None if Duration::from_millis(peer_status_age_ms) >= max_age => {
            Err(build_transient_error("a member of the region has not answered since this command started".to_owned()))
        }
        None => Ok(name),
    }
}
