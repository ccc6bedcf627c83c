//! `latchdb cluster`: runs a local cluster and injects faults.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Subcommand};
use latchdb_cluster::{
    Cluster, ClusterError, ClusterOptions, Direction, FlapSchedule, LinkConditions, NarrowLink, RegionLink,
    WAIT_TIMEOUT, run_supervisor,
};
use latchdb_server::Backup;

use crate::download::CompletenessArguments;
use crate::input_file::InputFile;
use crate::schema::read_schema_file;
use crate::table::format_table;

/// How long `restart` waits for readiness while a partition or another stopped replica may be preventing it.
const DEGRADED_READY_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Args)]
pub struct Arguments {
    /// The directory of the cluster's configuration, data and logs.
    #[arg(long, global = true, env = "LATCHDB_CLUSTER_DIRECTORY", default_value = "latchdb-cluster")]
    directory: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Start one process per replica on loopback, and return when all are ready.
    Start(StartArguments),
    /// Stop the whole cluster, or gracefully stop some replicas. The data remains.
    Stop {
        /// Replica or region names.
        names: Vec<String>,
    },
    /// Send SIGKILL to replicas.
    Kill(Selection),
    /// Send SIGKILL to replicas, and delete their data.
    Destroy(Selection),
    /// Start replicas again on the same addresses, first stopping those that run.
    Restart {
        /// Replica or region names. The default is the whole cluster.
        names: Vec<String>,
    },
    /// Freeze replicas with SIGSTOP.
    Pause(Selection),
    /// Continue paused replicas.
    Resume(Selection),
    /// Block peer traffic between sides. A replica on no side reaches all. Clients are not affected.
    Partition {
        /// Each side is a comma-separated list of replica or region names.
        #[arg(required = true, num_args = 2..)]
        sides: Vec<String>,
        /// Block only the messages from a side to the sides after it.
        #[arg(long)]
        one_way: bool,
    },
    /// Partition replicas, such as a whole region, from all others.
    Isolate(Isolation),
    /// Isolate replicas and heal the network repeatedly. It returns after the last heal.
    Flap(FlapArguments),
    /// End the partition.
    Heal,
    /// Replace the delay, loss and bandwidth between regions.
    Network(NetworkArguments),
    /// List the replicas and their state.
    List,
    /// Run the supervisor process of a cluster.
    #[command(hide = true)]
    Supervise {
        #[arg(long)]
        temporary: bool,
    },
}

#[derive(Args)]
struct Selection {
    /// Replica or region names.
    #[arg(required = true)]
    names: Vec<String>,
}

#[derive(Args)]
struct Isolation {
    /// Replica or region names.
    #[arg(required = true)]
    names: Vec<String>,
    /// Which of their messages are blocked: both, inbound or outbound.
    #[arg(long, default_value = "both", value_parser = parse_direction)]
    direction: Direction,
}

#[derive(Args)]
struct FlapArguments {
    #[command(flatten)]
    isolation: Isolation,
    /// The length of each cut.
    #[arg(long, default_value_t = 1_000)]
    cut_ms: u32,
    /// The time between two cuts.
    #[arg(long, default_value_t = 1_000)]
    healed_ms: u32,
    /// The number of cuts.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
}

#[derive(Args)]
struct StartArguments {
    /// Comma-separated region names.
    #[arg(long, value_delimiter = ',', default_value = "local")]
    regions: Vec<String>,
    /// At least 3. They are spread over three failure groups.
    #[arg(long, default_value_t = 3)]
    replicas_per_region: usize,
    /// Divide the keys among this many shards, each with --replicas-per-region [default: 1, or as in the backup].
    #[arg(long, value_name = "N")]
    shards: Option<NonZeroUsize>,
    /// Add a spanning member to each region, for keyspaces with survives = "region". Needs at least 3 regions.
    #[arg(long)]
    spanning: bool,
    /// The schema file.
    #[arg(long, required_unless_present = "restore")]
    schema: Option<PathBuf>,
    /// Start from this backup, with its schema.
    #[arg(long, value_name = "FILE", conflicts_with = "schema")]
    restore: Option<PathBuf>,
    #[command(flatten)]
    completeness: CompletenessArguments,
    /// The first of 4 consecutive ports per replica plus one, RESP ports first. The default is free ports.
    #[arg(long)]
    base_port: Option<u16>,
    #[command(flatten)]
    network: NetworkArguments,
    /// Use TLS and access tokens.
    #[arg(long)]
    tls: bool,
    /// Connect replicas directly, for benchmarks. Partitions, delay and loss are then unavailable.
    #[arg(long)]
    no_proxy: bool,
    /// Override a configuration value of every replica, such as limits.network_threads=2. Repeatable.
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    config_overrides: Vec<String>,
}

#[derive(Args)]
struct NetworkArguments {
    /// The round trip between regions.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u32,
    /// The round trip between two particular regions, such as eu:us=85. Repeatable.
    #[arg(long = "link", value_name = "REGION:REGION=MS", value_parser = parse_link)]
    links: Vec<RegionLink>,
    /// The packet loss between regions, in each direction.
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// The share of datagrams between regions that arrive up to 10 ms late.
    #[arg(long, default_value_t = 0.0)]
    reorder_percent: f64,
    /// Drop every datagram between regions, as a firewall that admits only TCP does.
    #[arg(long)]
    block_udp: bool,
    /// Two regions that cannot reach each other, such as eu:us. Repeatable.
    #[arg(long = "cut-link", value_name = "REGION:REGION", value_parser = parse_regions)]
    cut_links: Vec<[String; 2]>,
    /// The bandwidth in each direction between two regions, such as eu:us=8000. Repeatable.
    #[arg(long = "narrow-link", value_name = "REGION:REGION=KBIT_PER_S", value_parser = parse_narrow_link)]
    narrow_links: Vec<NarrowLink>,
}

fn parse_direction(text: &str) -> Result<Direction, &'static str> {
    match text {
        "both" => Ok(Direction::Both),
        "inbound" => Ok(Direction::Inbound),
        "outbound" => Ok(Direction::Outbound),
        _ => Err("expected both, inbound or outbound"),
    }
}

fn parse_regions(text: &str) -> Result<[String; 2], &'static str> {
    let (first, second) = text.split_once(':').ok_or("expected REGION:REGION, such as eu:us")?;
    Ok([first.into(), second.into()])
}

/// Parses `REGION:REGION=VALUE`.
fn parse_link_value<T: FromStr>(text: &str) -> Option<([String; 2], T)> {
    let (regions, value) = text.split_once('=')?;
    Some((parse_regions(regions).ok()?, value.parse().ok()?))
}

fn parse_link(text: &str) -> Result<RegionLink, &'static str> {
    let (regions, round_trip_ms) = parse_link_value(text).ok_or("expected REGION:REGION=MS, such as eu:us=85")?;
    Ok(RegionLink { regions, round_trip_ms })
}

fn parse_narrow_link(text: &str) -> Result<NarrowLink, &'static str> {
    let (regions, kbit_per_s) =
        parse_link_value(text).ok_or("expected REGION:REGION=KBIT_PER_S with a rate above 0, such as eu:us=8000")?;
    Ok(NarrowLink { regions, kbit_per_s })
}

impl From<NetworkArguments> for LinkConditions {
    fn from(arguments: NetworkArguments) -> LinkConditions {
        LinkConditions {
            round_trip_ms: arguments.round_trip_ms,
            links: arguments.links,
            loss_percent: arguments.loss_percent,
            reorder_percent: arguments.reorder_percent,
            blocks_udp: arguments.block_udp,
            cut_links: arguments.cut_links,
            narrow_links: arguments.narrow_links,
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    tokio::runtime::Runtime::new()?.block_on(run_action(&arguments.directory, arguments.action))?;
    Ok(ExitCode::SUCCESS)
}

async fn run_action(directory: &Path, action: Action) -> anyhow::Result<()> {
    let binary = std::env::current_exe().context("cannot find the latchdb executable")?;
    let open_cluster = || Cluster::open(&binary, directory);
    match action {
        Action::Start(arguments) => start_cluster(&binary, directory, arguments).await?,
        Action::Stop { names } if names.is_empty() => open_cluster()?.stop_all()?,
        Action::Stop { names } => open_cluster()?.stop_replicas(&names).await?,
        Action::Kill(selection) => open_cluster()?.kill_replicas(&selection.names)?,
        Action::Destroy(selection) => open_cluster()?.destroy_replicas(&selection.names)?,
        Action::Restart { names } => restart_replicas(&open_cluster()?, names).await?,
        Action::Pause(selection) => open_cluster()?.pause_replicas(&selection.names)?,
        Action::Resume(selection) => open_cluster()?.resume_replicas(&selection.names)?,
        Action::Partition { sides, one_way: false } => open_cluster()?.partition_network(&sides).await?,
        Action::Partition { sides, one_way: true } => open_cluster()?.partition_network_one_way(&sides).await?,
        Action::Isolate(Isolation { names, direction }) => open_cluster()?.isolate_replicas(&names, direction).await?,
        Action::Flap(FlapArguments { isolation, cut_ms, healed_ms, count }) => {
            let [cut_duration, healed_duration] = [cut_ms, healed_ms].map(|ms| Duration::from_millis(ms.into()));
            let schedule = FlapSchedule { cut_duration, healed_duration, cut_count: count };
            open_cluster()?.flap_replicas(&isolation.names, isolation.direction, schedule).await?;
        }
        Action::Heal => open_cluster()?.heal_network().await?,
        Action::Network(arguments) => open_cluster()?.set_conditions(arguments.into()).await?,
        Action::List => print_replicas(&open_cluster()?)?,
        Action::Supervise { temporary } => run_supervisor(directory, temporary).await?,
    }
    Ok(())
}

async fn start_cluster(binary: &Path, directory: &Path, arguments: StartArguments) -> anyhow::Result<()> {
    // A download from S3 runs a runtime of its own.
    let backup = tokio::task::block_in_place(|| arguments.restore.as_deref().map(InputFile::open_backup).transpose())?;
    if let Some(input) = &backup {
        arguments.completeness.check_snapshots(&Backup::open(&input.path)?)?;
    }
    let options = ClusterOptions {
        schema: arguments.schema.as_deref().map(read_schema_file).transpose()?.unwrap_or_default(),
        backup_file: backup.as_ref().map(|backup| backup.path.clone()),
        regions: arguments.regions,
        replicas_per_region: arguments.replicas_per_region,
        shard_count: arguments.shards.map_or(0, NonZeroUsize::get),
        has_spanning_members: arguments.spanning,
        base_port: arguments.base_port,
        conditions: arguments.network.into(),
        is_secure: arguments.tls,
        has_proxy: !arguments.no_proxy,
        config_overrides: arguments.config_overrides,
    };
    let cluster = Cluster::start(binary, directory, &options).await?;
    print_replicas(&cluster)?;
    println!("\nWrote {}", cluster.get_manifest_path().display());
    Ok(())
}

async fn restart_replicas(cluster: &Cluster, mut names: Vec<String>) -> anyhow::Result<()> {
    let manifest = cluster.load_manifest()?;
    if names.is_empty() || manifest.select_replicas(&names)?.len() == manifest.replicas.len() {
        names = cluster.list_names()?;
        cluster.kill_replicas(&names)?;
    }
    cluster.stop_replicas(&names).await?;
    cluster.spawn_replicas(&names).await?;
    cluster.wait_until_responding(&names, WAIT_TIMEOUT).await?;

    let is_degraded = !manifest.partition.sides.is_empty()
        || manifest.replicas.iter().any(|replica| !cluster.is_running(&replica.name));
    match cluster.wait_until_ready(&names, if is_degraded { DEGRADED_READY_TIMEOUT } else { WAIT_TIMEOUT }).await {
        Err(ClusterError::Timeout(reason)) if is_degraded => {
            eprintln!("warning: restarted, but a partition or a stopped replica may be preventing readiness: {reason}");
        }
        result => result?,
    }
    if !is_degraded && let Err(error) = cluster.wait_until_routing(&names, DEGRADED_READY_TIMEOUT).await {
        eprintln!("warning: restarted, but the keys of a paused shard are refused: {error}");
    }
    Ok(())
}

fn print_replicas(cluster: &Cluster) -> anyhow::Result<()> {
    let manifest = cluster.load_manifest()?;
    let rows = manifest.replicas.into_iter().map(|replica| {
        let pid = replica.pid.filter(|_| cluster.is_running(&replica.name));
        let pid = pid.map_or("stopped".to_owned(), |pid| pid.to_string());
        let (resp_address, http_address) = (replica.resp_address.to_string(), replica.http_address.to_string());
        [replica.name, replica.region, replica.failure_group, resp_address, http_address, pid]
    });
    print!("{}", format_table(["NAME", "REGION", "FAILURE GROUP", "RESP", "HTTP", "PID"], rows));
    if !manifest.partition.sides.is_empty() {
        let sides: Vec<_> = manifest.partition.sides.iter().map(|side| side.join(",")).collect();
        println!("\nPartition: {}", sides.join(if manifest.partition.is_one_way { " |< " } else { " | " }));
    }
    Ok(())
}
