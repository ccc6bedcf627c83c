//! The signal handlers of a replica process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::{NextStep, ServerError};

/// Until the replica has loaded, SIGTERM and SIGINT exit the process with status 0, and SIGHUP stays pending.
pub struct Signals {
    termination: TerminationSignals,
    restart: RestartSignals,
    hangup: Signal,
    /// Runs the task that exits, since the thread that starts the replica blocks on files.
    startup_runtime: Runtime,
}

impl Signals {
    /// Call it before anything that can block. Without handlers, SIGHUP ends the process, and the first process of a
    /// container ignores SIGTERM.
    pub fn install_handlers() -> Result<Signals, ServerError> {
        let install = || -> std::io::Result<Signals> {
            let startup_runtime =
                Builder::new_multi_thread().worker_threads(1).thread_name("signals").enable_io().build()?;
            let _context = startup_runtime.enter();
            let (hangup, mut startup_termination) = (signal(SignalKind::hangup())?, TerminationSignals::new()?);
            // SIGXFSZ terminates by default. With a handler, which outlives its `Signal`, the write fails as on a full disk.
            drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
            tokio::spawn(async move {
                startup_termination.wait_for_signal().await;
                // Exiting is safe at any time.
                std::process::exit(0)
            });
            let (termination, restart) = (TerminationSignals::new()?, RestartSignals::new()?);
            Ok(Signals { termination, restart, hangup, startup_runtime })
        };
        install().map_err(ServerError::wrap_system("install the signal handlers"))
    }

    /// Returns the termination signals and SIGHUP, which the caller handles from now on. Earlier ones are still pending.
    pub(crate) fn finish_startup(self) -> (TerminationSignals, RestartSignals, Signal) {
        self.startup_runtime.shutdown_background();
        (self.termination, self.restart, self.hangup)
    }
}

/// Handles SIGTERM and SIGINT during a restart, when no task awaits them, and `exec` would discard their notification.
pub(crate) struct RestartSignals {
    is_termination_requested: Arc<AtomicBool>,
    is_restarting: Arc<AtomicBool>,
}

impl RestartSignals {
    fn new() -> std::io::Result<RestartSignals> {
        let signals = RestartSignals { is_termination_requested: Arc::default(), is_restarting: Arc::default() };
        // The handler and `begin_restart` each set one flag before they read the other, so one of them sees both.
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register(signal, signals.is_termination_requested.clone())?;
            signal_hook::flag::register_conditional_shutdown(signal, 0, signals.is_restarting.clone())?;
        }
        Ok(signals)
    }

    /// Returns `NextStep::Exit` if SIGTERM or SIGINT has arrived. A later one exits the process with status 0.
    pub fn begin_restart(&self) -> NextStep {
        self.is_restarting.store(true, Ordering::SeqCst);
        if self.is_termination_requested.load(Ordering::SeqCst) { NextStep::Exit } else { NextStep::Restart }
    }
}

pub(crate) struct TerminationSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl TerminationSignals {
    fn new() -> std::io::Result<TerminationSignals> {
        Ok(TerminationSignals {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
