//! `latchdb-connect`: turns the messages of queues into updates, and delivers the events of triggers.
//!
//! Both directions repeat their work after a failure, and rely on idempotence: of updates in the cluster, and of the
//! event ID at the destination. A connector has no state of its own. See `docs/connectors.md`.

mod backoff;
mod cluster;
mod config;
mod kafka;
mod monitoring;
mod nats;
mod publisher;
mod region_clients;
mod schema_reader;
mod sink;
mod source;

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

use crate::cluster::Cluster;
use crate::config::Config;
use crate::monitoring::Monitor;
use crate::sink::{RateLimiters, Sink};
use crate::source::Source;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Work that is unfinished by then is repeated by the next instance.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Parser)]
#[command(name = "latchdb-connect", version, about)]
struct Arguments {
    /// The TOML file with the cluster, the sources and the sinks.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Validate that file and read the credentials that it names, without connecting.
    #[arg(long)]
    check: bool,
}

async fn run_connector(arguments: Arguments, shutdown: CancellationToken) -> anyhow::Result<()> {
    let config = Config::read_file(&arguments.config)?;
    let (client_options, mut monitor) = (config.cluster.build_client_options()?, Monitor::default());
    let (mut sources, mut sinks, mut limiters) = (Vec::new(), Vec::new(), RateLimiters::default());
    for (name, source) in config.sources {
        sources.push(Source::new(&name, source, &mut monitor).with_context(|| format!("source {name:?}"))?);
    }
    for (name, sink) in config.sinks {
        sinks.push(Sink::new(&name, sink, &mut limiters, &mut monitor).with_context(|| format!("sink {name:?}"))?);
    }
    if arguments.check {
        println!("{} is valid. Sources: {}. Sinks: {}.", arguments.config.display(), sources.len(), sinks.len());
        return Ok(());
    }

    let cluster_health = monitor.add_component("cluster".to_owned());
    if let Some(address) = config.monitoring.listen {
        monitor.start_server(address).await?;
    }
    let connection = Cluster::connect(client_options, !sinks.is_empty(), cluster_health);
    let Some(cluster) = shutdown.run_until_cancelled(connection).await.transpose()? else { return Ok(()) };
    let mut tasks = JoinSet::new();
    for source in sources {
        tasks.spawn(source.consume_queue(cluster.clone(), shutdown.clone()));
    }
    for sink in sinks {
        tasks.spawn(sink.consume_feeds(cluster.clone(), config.failover.clone(), shutdown.clone()));
    }
    tasks.join_all().await;
    Ok(())
}

async fn handle_signals(shutdown: CancellationToken) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("finishing the work in progress");
    shutdown.cancel();
    tokio::select! {
        () = tokio::time::sleep(SHUTDOWN_TIMEOUT) => {}
        _ = interrupt.recv() => {}
    }
    tracing::warn!("stopping with unacknowledged messages or events, which will be delivered again");
    Ok(())
}

#[tokio::main]
async fn main() -> ExitCode {
    // A task that ended alone would leave a live process that no longer delivers.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
    let filter = EnvFilter::try_from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| "info,async_nats=warn,tokio_postgres=warn".into()))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .init();
    let shutdown = CancellationToken::new();
    let result = tokio::select! {
        biased;
        result = handle_signals(shutdown.clone()) => result,
        result = run_connector(Arguments::parse(), shutdown) => result,
    };
    if let Err(error) = result {
        eprintln!("error: {}", latchdb_command::redact_access_tokens(&format!("{error:#}")));
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
