//! `latchdb replica`: changes the members of a running cluster. Every action is safe to repeat.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use latchdb_client::{CommandError, ErrorCode};
use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberStatus, Status};
use latchdb_server::{ClusterDirectory, JoinOptions, ListenConfig, Topology, TopologyReplica};

use crate::bootstrap::print_start_steps;
use crate::confirmation::require_confirmation;
use crate::connection::{Connection, ConnectionArguments, build_response_error, retry_until_timeout};
use crate::input_file::InputFile;
use crate::loss_scope::{prepare_loss_acceptance, select_accepting_shards};
use crate::member_shards::{check_member_change, check_new_regions, divide_names, divide_topology};
use crate::shards::{Shards, format_shards};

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
        /// Accept the lost logs of every shard, instead of only those of the shard at --address.
        #[arg(long, conflicts_with = "shard")]
        all_shards: bool,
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
    fn warn_without_directory(&self) {
        if self.no_cluster_directory {
            eprintln!(
                "warning: join-catalog.bin lacks this removal, so a replica that loses its disk can copy from the removed \
                 ones. Keep them off, and repeat this command with --cluster-directory."
            );
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let shards = Shards::discover(&arguments.connection)?;
    let connection = shards.get_connection(shards.get_addressed_index())?;
    match arguments.action {
        Action::Add(addition) => drop(change_topology(&shards, &addition, None, build_addition_request, add_replicas)?),
        Action::SetAddress(change) => {
            drop(change_topology(&shards, &change, None, build_address_request, set_addresses)?)
        }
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
            if shards.list_selected().len() > 1 {
                let checks = shards.run_on_all(|_, connection| {
                    removal
                        .cluster_directory
                        .as_deref()
                        .map(|path| open_cluster_directory(connection, path))
                        .transpose()?;
                    check_member_change(connection, requests[0].clone())
                });
                checks.require_success().context("nothing was changed")?;
            }
            let remove_region = |_, connection: &Connection| {
                let mut spanning_members = connection.get_status()?.members;
                spanning_members
                    .retain(|member| member.region == SPANNING_REGION_NAME && member.failure_group == region);
                remove_replicas(connection, &requests, removal.cluster_directory.as_deref())?;
                for MemberStatus { name, .. } in spanning_members {
                    println!(
                        "The spanning member {name} remains. To remove it, stop it and run `latchdb replica remove`."
                    );
                }
                Ok(())
            };
            shards.run_on_all(remove_region).require_success()?;
            removal.warn_without_directory();
        }
        Action::Remove { name, removal } => {
            remove_members(&shards, &[name], build_removal_request, removal.cluster_directory.as_deref())?;
            removal.warn_without_directory();
        }
        Action::Replace { name, addition, start_timeout_seconds } => {
            let names = [name];
            let index = match divide_names(&shards, &names).into_keys().next().flatten() {
                Some(index)
                    if shards
                        .get_connection(index)?
                        .get_status()?
                        .members
                        .iter()
                        .any(|member| member.name == names[0]) =>
                {
                    index
                }
                // This rejects an unknown name before any addition, and finishes the removal of an interrupted command.
                _ => remove_members(&shards, &names, build_removal_request, None)?[0],
            };
            for replica in change_topology(&shards, &addition, Some(index), build_addition_request, add_replicas)? {
                wait_until_ready(&arguments.connection, &replica, Duration::from_secs(start_timeout_seconds))?;
            }
            remove_members(&shards, &names, build_removal_request, Some(&addition.cluster_directory))?;
        }
        Action::DeclareDestroyed { names, removal, yes } => {
            if !yes {
                require_confirmation(&describe_destruction(&names), &names.join(" "))?;
            }
            let build_request = |names: &[String]| AdminRequest::DeclareDestroyed { names: names.to_vec() };
            remove_members(&shards, &names, build_request, removal.cluster_directory.as_deref())?;
            removal.warn_without_directory();
            println!(
                "If disks of two failure groups are gone, final answers and member changes now wait: replay the lost \
                 updates, and then run `latchdb replica accept-loss`."
            );
        }
        Action::AcceptLoss { all_shards, yes } => {
            let mut results = select_accepting_shards(&shards, all_shards)?;
            let indexes = Vec::from_iter(results.values.drain(..).map(|(index, ())| index));
            let prepared = shards.run_on_shards(indexes.clone(), |_, connection| prepare_loss_acceptance(connection));
            let requests = BTreeMap::from_iter(prepared.values);
            results.errors.extend(prepared.errors);
            if !yes {
                let warning = "closed keys become final without the acknowledged updates that have not been replayed, \
                               and their outcomes may contradict earlier answers";
                require_confirmation(warning, "accept loss")?;
            }
            let accept_loss = |index, connection: &Connection| apply_change(connection, &requests[&index]);
            results.append_results(shards.run_on_shards(requests.keys().copied(), accept_loss));
            results.require_success()?;
            let scope = shards.get_map().map(|_| format!(" in {}", format_shards(&indexes))).unwrap_or_default();
            println!("Every known loss is accepted{scope}, so final answers resume.");
        }
        Action::ActivateVersion { wire_version: version, dry_run: is_dry_run } => {
            if !is_dry_run && shards.list_selected().len() > 1 {
                let check = AdminRequest::ActivateWireVersion { version, is_dry_run: true };
                let checks = shards.run_on_all(|_, connection| Ok(connection.retry_request(&check)?));
                checks.require_success().context("nothing was changed")?;
            }
            let request = AdminRequest::ActivateWireVersion { version, is_dry_run };
            shards.run_on_all(|_, connection| apply_change(connection, &request)).require_success()?;
        }
        Action::CheckRestart => {
            ensure!(
                arguments.connection.shard.is_none(),
                "--shard does not apply: this checks the replica at --address"
            );
            let started_at = Instant::now();
            std::thread::sleep(PROBE_DELAY);
            let name = retry_until_timeout(connection.get_timeout(), || check_restart(connection, started_at));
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
    print_changes(connection.retry_request(request)?)
}

fn print_changes(response: AdminResponse) -> anyhow::Result<()> {
    match response {
        AdminResponse::Done(changes) => changes.iter().for_each(|change| println!("{change}")),
        response => return Err(build_response_error(&response)),
    }
    Ok(())
}

fn open_cluster_directory(connection: &Connection, path: &Path) -> anyhow::Result<ClusterDirectory> {
    let (mut directories, cluster_id) = (ClusterDirectory::open_shards(path)?, connection.get_status()?.cluster_id);
    let expected_id = directories[0].get_genesis().cluster_id;
    directories.retain(|directory| directory.get_genesis().cluster_id.to_string() == cluster_id);
    directories.pop().with_context(|| {
        format!("--address leads to cluster {cluster_id}, but --cluster-directory belongs to cluster {expected_id}")
    })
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
    let scope =
        directory.get_genesis().shard.as_ref().map(|shard| format!(" of shard {}", shard.index)).unwrap_or_default();
    println!("Copy {} into the directory of every other replica{scope}. None needs a restart.", path.display());
    Ok(())
}

fn build_removal_request(names: &[String]) -> AdminRequest {
    AdminRequest::RemoveReplica { name: names[0].clone() }
}

/// Sends each shard the request for its own replicas among `names`. Returns the indexes of those shards.
fn remove_members(
    shards: &Shards<'_>,
    names: &[String],
    build_request: fn(&[String]) -> AdminRequest,
    cluster_directory: Option<&Path>,
) -> anyhow::Result<Vec<usize>> {
    let remove = |connection: &Connection, names: &[String]| {
        let connect = || connect_to_neighbour(shards, connection, names, cluster_directory);
        let mut neighbour = connect()?;
        let response = retry_until_timeout(connection.get_timeout(), || {
            // Another region refuses the request from the moment in which it reaches that of `names` again.
            neighbour = neighbour.take().or_else(|| connect().ok()?);
            neighbour.as_ref().unwrap_or(connection).send_request(build_request(names))
        });
        print_changes(response?)?;
        remove_replicas(neighbour.as_ref().unwrap_or(connection), &[], cluster_directory)
    };
    let (mut names_by_shard, mut successes) = (divide_names(shards, names), Vec::new());
    // Only its own shard accepts the name of a removed replica. A misspelled name fails before any member is removed.
    for name in names_by_shard.remove(&None).unwrap_or_default() {
        let mut results = shards.run_on_all(|_, connection| remove(connection, std::slice::from_ref(&name)));
        results.errors.retain(|_| results.values.is_empty());
        successes.extend(results.require_success()?);
    }
    let indexes = names_by_shard.keys().flatten().copied();
    let results = shards.run_on_shards(indexes, |index, connection| remove(connection, &names_by_shard[&Some(index)]));
    Ok(successes.into_iter().chain(results.require_success()?).map(|(index, ())| index).collect())
}

/// Only its own region can tell whether a replica has stopped. If `connection` leads to another region than that of
/// `names`, this connects to a running member of theirs, provided that an address is known.
fn connect_to_neighbour(
    shards: &Shards<'_>,
    connection: &Connection,
    names: &[String],
    cluster_directory: Option<&Path>,
) -> anyhow::Result<Option<Connection>> {
    let Status { cluster_id, region, members, .. } = connection.get_status()?;
    // The region and the address of each replica. A repeated removal names one that is no longer a member.
    let mut locations = BTreeMap::new();
    if let Some(path) = cluster_directory {
        let recorded = open_cluster_directory(connection, path)?.load_members()?.replicas.into_iter();
        locations
            .extend(recorded.map(|replica| (replica.name.clone(), (replica.to_member().region, replica.resp_address))));
    }
    for replica in shards.get_replicas() {
        let region = if replica.is_spanning { SPANNING_REGION_NAME } else { &replica.region };
        locations.insert(replica.name.clone(), (region.to_owned(), replica.resp_address.clone()));
    }
    let leaving_regions = Vec::from_iter(names.iter().filter_map(|name| Some(&locations.get(name)?.0)));
    let neighbours = members.iter().filter(|member| {
        member.is_reachable == Some(true) && member.region != region && leaving_regions.contains(&&member.region)
    });
    let addresses = neighbours.filter_map(|member| Some(locations.get(&member.name)?.1.as_str()));
    Ok(shards.connect_to_any_replica(&cluster_id, addresses).ok())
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

fn build_addition_request(topology: &Topology) -> AdminRequest {
    AdminRequest::AddReplicas { replicas: topology.replicas.iter().map(TopologyReplica::to_member).collect() }
}

fn build_address_request(topology: &Topology) -> AdminRequest {
    AdminRequest::SetAddresses { replicas: topology.replicas.iter().map(TopologyReplica::to_member).collect() }
}

/// Runs `apply` on each shard that the topology file concerns, once all accept their result of `build_request`. Returns the
/// replicas of that file.
fn change_topology(
    shards: &Shards<'_>,
    change: &TopologyChange,
    default_index: Option<usize>,
    build_request: fn(&Topology) -> AdminRequest,
    apply: fn(&Shards<'_>, &Connection, &Topology, &Path) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<TopologyReplica>> {
    let (topology, path) = (Topology::load(&InputFile::open(&change.topology)?.path)?, &change.cluster_directory);
    ensure!(!topology.replicas.is_empty(), "{:?} lists no replica", change.topology);
    let parts = divide_topology(shards, topology, default_index)?;
    if parts.len() > 1 {
        let plans = shards.run_on_shards(parts.keys().copied(), |index, connection| {
            plan_members(shards, connection, &parts[&index], path)?;
            check_member_change(connection, build_request(&parts[&index]))
        });
        plans.require_success().context("nothing was changed")?;
    }
    if parts.values().any(|part| matches!(build_request(part), AdminRequest::AddReplicas { .. })) {
        check_new_regions(shards, &parts).context("nothing was changed")?;
    }
    shards
        .run_on_shards(parts.keys().copied(), |index, connection| apply(shards, connection, &parts[&index], path))
        .require_success()?;
    Ok(parts.into_values().flat_map(|part| part.replicas).collect())
}

/// Validates `topology` together with the current members. Returns all of them, the directory at `path` and its lock.
fn plan_members(
    shards: &Shards<'_>,
    connection: &Connection,
    topology: &Topology,
    path: &Path,
) -> anyhow::Result<(Topology, ClusterDirectory, File)> {
    let directory = open_cluster_directory(connection, path)?;
    let lock = directory.lock_directory()?;
    let members = fetch_current_members(connection, &directory)?;
    let member_names = Vec::from_iter(members.iter().map(|member| member.name.as_str()));
    // The other shards are asked only if one of their recorded replicas may be in the way.
    let plan = directory.plan_members(&member_names, &[], topology).or_else(|error| match shards.get_map() {
        Some(_) => directory.plan_members(&member_names, &list_former_members(shards, path), topology),
        None => Err(error),
    });
    Ok((plan?, directory, lock))
}

fn fetch_current_members(connection: &Connection, directory: &ClusterDirectory) -> anyhow::Result<Vec<MemberStatus>> {
    wait_for_recorded_changes(connection, directory)?;
    Ok(connection.get_status()?.members)
}

/// Returns the names that the locked directory at `path` records, and that a reachable shard has removed since.
fn list_former_members(shards: &Shards<'_>, path: &Path) -> Vec<String> {
    let names = shards.run_on_shards(shards.list_indexes(), |index, connection| {
        let directory = open_cluster_directory(connection, path)?;
        let (members, mut recorded) =
            (fetch_current_members(connection, &directory)?, directory.load_members()?.replicas);
        recorded
            .retain(|replica| replica.shard == Some(index) && members.iter().all(|member| member.name != replica.name));
        Ok(recorded)
    });
    names.values.into_iter().flat_map(|(_, replicas)| replicas).map(|replica| replica.name).collect()
}

/// Changes the cluster only after `plan_members`. Returns the directory at `path` and its lock.
fn apply_topology(
    shards: &Shards<'_>,
    connection: &Connection,
    topology: &Topology,
    path: &Path,
    build_request: fn(&Topology) -> AdminRequest,
) -> anyhow::Result<(ClusterDirectory, File)> {
    let (members, directory, lock) = plan_members(shards, connection, topology, path)?;
    apply_change(connection, &build_request(topology))?;
    directory.record_members(&members)?;
    Ok((directory, lock))
}

fn set_addresses(shards: &Shards<'_>, connection: &Connection, topology: &Topology, path: &Path) -> anyhow::Result<()> {
    let (directory, _lock) = apply_topology(shards, connection, topology, path, build_address_request)?;
    for replica in &topology.replicas {
        let ListenConfig { resp, http, peer } = replica.get_listen_config()?;
        println!("Before you restart {}:", replica.name);
        if let Some(path) = directory.reissue_certificate(replica)? {
            println!("  copy the files of {} into its directory", path.display());
        }
        if directory.get_genesis().shard.is_some() {
            println!("  copy {} into its directory as shard-members.toml", directory.get_members_path().display());
        }
        println!("  set [listen] in its latchdb.toml to resp = \"{resp}\", http = \"{http}\", peer = \"{peer}\"");
    }
    write_join_catalog(&directory, &fetch_join_catalog(connection)?.0)
}

fn add_replicas(shards: &Shards<'_>, connection: &Connection, topology: &Topology, path: &Path) -> anyhow::Result<()> {
    let (directory, _lock) = apply_topology(shards, connection, topology, path, build_addition_request)?;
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
    print_start_steps(path, topology.replicas.iter().map(|replica| &replica.name))?;
    write_join_catalog(&directory, &catalog)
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
    let Status { name, restart_blocker, peer_status_age_ms, .. } = check_readiness(connection.get_status())?;
    match restart_blocker {
        Some(reason) => Err(build_transient_error(reason)),
        None if Duration::from_millis(peer_status_age_ms) >= max_age => {
            Err(build_transient_error("a member of the region has not answered since this command started".to_owned()))
        }
        None => connection.send_request(AdminRequest::CheckPeerSyncs).map(|_| name),
    }
}
