//! The log thread and the checkpoint thread. The replica limits how many commands it has outstanding.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Instant;

use latchdb_replica::{CheckpointCommand, CheckpointWorker, Input, LogCommand, LogWorker};

use super::{EngineHandle, Event};
use crate::ServerError;
use crate::metrics::Metrics;
use crate::system::{lower_thread_priority, spawn_thread};

/// Commands that arrive during one sync are executed together by the next.
pub(super) fn start_log_thread(
    mut worker: LogWorker,
    engine: Arc<EngineHandle>,
    metrics: Arc<Metrics>,
) -> Result<Sender<Vec<LogCommand>>, ServerError> {
    let (sender, receiver) = mpsc::channel::<Vec<LogCommand>>();
    spawn_thread("log", move || {
        while let Ok(mut commands) = receiver.recv() {
            commands.extend(receiver.try_iter().flatten());
            let started_at = Instant::now();
            engine.push_event(Event::Input(Input::Disk(worker.execute(commands))));
            metrics.log_sync_seconds.observe(started_at.elapsed().as_secs_f64());
        }
    })?;
    Ok(sender)
}

pub(super) fn start_checkpoint_thread(
    mut worker: CheckpointWorker,
    engine: Arc<EngineHandle>,
) -> Result<Sender<CheckpointCommand>, ServerError> {
    let (sender, receiver) = mpsc::channel();
    spawn_thread("checkpoint", move || {
        lower_thread_priority();
        for command in receiver {
            engine.push_event(Event::Input(Input::Disk(worker.execute(command))));
        }
    })?;
    Ok(sender)
}
