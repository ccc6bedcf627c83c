//! The signal handlers of a replica process.

use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::ServerError;

/// Until the replica has loaded, SIGTERM and SIGINT exit the process with status 0, and SIGHUP stays pending.
pub struct Signals {
    termination: TerminationSignals,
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
            Ok(Signals { termination: TerminationSignals::new()?, hangup, startup_runtime })
        };
        install().map_err(ServerError::wrap_system("install the signal handlers"))
    }

    /// Returns the termination signals and SIGHUP, which the caller handles from now on. Earlier ones are still pending.
    pub(crate) fn finish_startup(self) -> (TerminationSignals, Signal) {
        self.startup_runtime.shutdown_background();
        (self.termination, self.hangup)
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
