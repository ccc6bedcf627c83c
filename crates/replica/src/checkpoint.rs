//! Writes point-in-time checkpoints while updates continue.

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::{ScanId, SnapshotStep};
use serde::{Deserialize, Serialize};

use crate::catalog::CatalogChange;
use crate::disk::{CATALOG_STREAM, CheckpointAction, CheckpointCommand, LogAction, LogCommand};
use crate::interface::Output;
use crate::node::{Node, SnapshotPosition};
use crate::wire::encode_value;

/// Holds the scan to about a third of the engine thread.
pub(crate) const STEP_INTERVAL: Micros = 900;
/// While received batches wait to be applied, a checkpoint takes only enough steps to finish at all.
const BUSY_STEP_INTERVAL: Micros = 20 * MILLISECOND;
/// The interval between checkpoints doubles at this many keys, so that their share of the CPU stays near 1%.
const KEYS_PER_INTERVAL: u64 = 6_000_000;
const MAX_PENDING_COMMAND_COUNT: usize = 16;
/// The delay of a checkpoint that truncation or durability is waiting for.
const URGENT_DELAY: Micros = SECOND;

/// The first chunk of a checkpoint. The store's chunks follow.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointHeader {
    pub catalog: Vec<CatalogChange>,
    pub removed: Vec<ReplicaId>,
    pub position: SnapshotPosition,
}

struct RunningCheckpoint {
    /// `None` once the last chunk is issued, or after an error.
    scan: Option<ScanId>,
    frontier: Frontier,
    catalog_version: u32,
    table_version: u64,
    pending_command_count: usize,
    next_step_at: Micros,
    is_failed: bool,
}

impl RunningCheckpoint {
    fn issue_command(&mut self, node: &mut Node, action: CheckpointAction) {
        self.pending_command_count += 1;
        node.outputs.push_back(Output::Checkpoint(CheckpointCommand(action)));
    }
}

#[derive(Default)]
pub(crate) struct Checkpointer {
    running: Option<RunningCheckpoint>,
    /// Set when the state first differs from the last checkpoint.
    due_at: Option<Micros>,
    retry_at: Micros,
    checkpointed_version: u64,
    checkpointed_log_bytes: u64,
}

impl Checkpointer {
    /// Schedules a checkpoint soon, because the state holds data that this replica's disk does not.
    pub fn request_checkpoint(&mut self, node: &mut Node) {
        let deadline = node.draw_deadline(URGENT_DELAY);
        self.due_at = Some(self.due_at.map_or(deadline, |due_at| due_at.min(deadline)));
    }

    pub fn run_timers(&mut self, node: &mut Node) {
        if self.running.is_some()
            || node.is_installing
            || node.now < self.retry_at
            || self.checkpointed_version == node.get_table_version()
        {
            return;
        }
        if self.due_at.is_none() {
            let interval_count = 1 + node.store.get_statistics().key_count / KEYS_PER_INTERVAL;
            self.due_at = Some(node.draw_deadline(interval_count * node.settings.checkpoint_interval_ms * MILLISECOND));
        }
        if node.replicator.is_checkpoint_urgent() {
            self.request_checkpoint(node);
        }
        let log_growth = node.counters.log_bytes_written - self.checkpointed_log_bytes;
        if self.due_at <= Some(node.now) || log_growth >= node.settings.checkpoint_log_bytes {
            self.begin_checkpoint(node);
        }
    }

    fn begin_checkpoint(&mut self, node: &mut Node) {
        self.due_at = None;
        self.checkpointed_log_bytes = node.counters.log_bytes_written;
        let header = CheckpointHeader {
            catalog: node.catalog.get_changes().to_vec(),
            removed: node.replicator.get_membership().list_removed(),
            position: node.get_snapshot_position(),
        };
        let running = self.running.insert(RunningCheckpoint {
            scan: Some(node.store.begin_snapshot(0)),
            frontier: node.replicator.get_table().get_frontier(),
            catalog_version: node.catalog.get_version(),
            table_version: node.get_table_version(),
            pending_command_count: 0,
            next_step_at: node.now,
            is_failed: false,
        });
        running.issue_command(node, CheckpointAction::Begin);
        running.issue_command(node, CheckpointAction::Write(encode_value(&header).into()));
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let running = self.running.as_ref()?;
        (running.scan.is_some() && running.pending_command_count < MAX_PENDING_COMMAND_COUNT)
            .then_some(running.next_step_at)
    }

    pub fn run_turn(&mut self, node: &mut Node) {
        if self.get_deadline().is_some_and(|deadline| deadline <= node.now)
            && let Some(running) = &mut self.running
            && let Some(scan) = running.scan
            && (!node.replicator.has_applicable_entries() || node.now >= running.next_step_at + BUSY_STEP_INTERVAL)
        {
            running.next_step_at = node.now + STEP_INTERVAL;
            match node.store.poll_snapshot(scan) {
                SnapshotStep::InProgress => {}
                SnapshotStep::Chunk(chunk) => running.issue_command(node, CheckpointAction::Write(chunk)),
                SnapshotStep::Finished => {
                    running.scan = None;
                    running.issue_command(node, CheckpointAction::Finish);
                }
            }
        }
    }

    pub fn handle_completion(&mut self, node: &mut Node, result: Result<(), String>) {
        let Some(running) = &mut self.running else { return };
        running.pending_command_count -= 1;
        if let Err(error) = result
            && !std::mem::replace(&mut running.is_failed, true)
        {
            running.scan.take().into_iter().for_each(|scan| node.store.cancel_scan(scan));
            node.raise_alarm("checkpoint_failed", format!("cannot write a checkpoint: {error}"));
        }
        let Some(finished) =
            self.running.take_if(|running| running.scan.is_none() && running.pending_command_count == 0)
        else {
            return;
        };
        if finished.is_failed {
            self.retry_at = node.draw_deadline(2 * URGENT_DELAY);
            self.due_at = Some(self.retry_at);
            return;
        }
        tracing::debug!("wrote a checkpoint");
        node.alarms.remove("checkpoint_failed");
        node.counters.checkpoints += 1;
        self.checkpointed_version = finished.table_version;
        node.replicator.handle_checkpoint(finished.frontier);
        // The newest catalog record stays, so that the log can be replayed even if the checkpoint is corrupt.
        let superseded = finished.catalog_version.min(node.logged_catalog_version).saturating_sub(1);
        let obsolete = Frontier::from(vec![(CATALOG_STREAM, u64::from(superseded))]);
        node.outputs.push_back(Output::Log(LogCommand(LogAction::Truncate(obsolete))));
    }
}
