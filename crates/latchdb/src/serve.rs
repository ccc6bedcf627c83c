//! `latchdb serve`: runs one replica.

use std::io::IsTerminal;
use std::num::NonZeroU64;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use latchdb_replica::StartError;
use latchdb_server::{Config, NextStep, ServeOptions, ServerError, Signals, run_server};
use latchdb_trace::TraceOptions;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::log_queue::LogQueue;

/// `RestartPreventExitStatus` in `deploy/latchdb.service`.
const PERMANENT_FAILURE_EXIT_STATUS: u8 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica's latchdb.toml, or the directory that holds it
    #[arg(long, value_name = "PATH")]
    config: PathBuf,
    /// Permit a listener beyond loopback without TLS or access tokens
    #[arg(long)]
    allow_insecure: bool,
    /// Format of the log on standard error. RUST_LOG selects the level
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// Record the stages of sampled batches in this file. {name} stands for the replica's name
    #[arg(long, value_name = "FILE", env = "LATCHDB_TRACE_FILE")]
    trace_file: Option<String>,
    /// Trace one batch in this many. Give every replica the same value
    #[arg(long, value_name = "COUNT", env = "LATCHDB_TRACE_SAMPLE", default_value = "128")]
    trace_sample: NonZeroU64,
    /// The size limit of the trace, which keeps its newest records
    #[arg(long, value_name = "MIB", env = "LATCHDB_TRACE_MAX_MIB", default_value = "128")]
    trace_max_mib: NonZeroU64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let trace = arguments.trace_file.map(|path_template| TraceOptions {
        path_template,
        sample_divisor: arguments.trace_sample,
        max_bytes: arguments.trace_max_mib.get().saturating_mul(1 << 20),
    });
    let options = ServeOptions { allow_insecure: arguments.allow_insecure, trace, ..ServeOptions::default() };
    crate::allocator::configure_for_replica(options.expected_repair_bytes.clone())?;
    let signals = Signals::install_handlers()?;
    restore_process_name();
    let log = LogQueue::start()?;
    install_logger(arguments.log_format, log.clone());
    install_panic_hook(log.clone());
    let result = Config::load(&arguments.config).and_then(|config| run_server(&config, options, signals));
    let result = result.and_then(|next_step| match next_step {
        NextStep::Exit => Ok(()),
        NextStep::Restart => {
            log.wait_until_written();
            let operation = "restart itself, so the next start loads the copied files";
            Err(ServerError::System { operation, reason: Box::new(replace_process()) })
        }
    });
    let exit_code = match &result {
        Ok(()) => ExitCode::SUCCESS,
        Err(ServerError::Replica(StartError::Removed(_) | StartError::Outdated { .. })) => {
            ExitCode::from(PERMANENT_FAILURE_EXIT_STATUS)
        }
        Err(_) => ExitCode::FAILURE,
    };
    if let Err(error) = result {
        log.write_last_line(format!("error: {:#}\n", anyhow::Error::from(error)));
    }
    log.wait_until_written();
    Ok(exit_code)
}

/// Runs this executable again with the same arguments. The process ID stays, so a supervisor notices no exit.
fn replace_process() -> std::io::Error {
    // After a package upgrade, the path of this executable no longer exists, but the link in `/proc` still opens it.
    let path = std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    let mut arguments = std::env::args_os();
    Command::new(path).arg0(arguments.next().unwrap_or_default()).args(arguments).exec()
}

/// The kernel calls a process `exe` after it executes `/proc/self/exe`, so `pgrep` and monitors would not find it.
fn restore_process_name() {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    if let Some(name) = program.file_name()
        && std::fs::read("/proc/self/comm").is_ok_and(|current_name| current_name == b"exe\n")
    {
        let _ = std::fs::write("/proc/self/comm", name.as_encoded_bytes());
    }
}

fn install_logger(format: LogFormat, log: LogQueue) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || log.clone());
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

/// A replica with a dead thread or a broken invariant must stop: its peers recover from a crash, not from a wrong answer.
fn install_panic_hook(log: LogQueue) {
    std::panic::set_hook(Box::new(move |panic| {
        let backtrace = std::backtrace::Backtrace::force_capture();
        tracing::error!(thread = std::thread::current().name(), %backtrace, "{panic}");
        log.wait_until_written();
        std::process::abort();
    }));
}
