//! Serves a backup: catches up with every reachable member, then scans the store at the pace of the client's reads.

use latchdb_command::admin::{AdminResponse, Binary};
use latchdb_command::{CommandError, ErrorCode, Frontier, ReplicaId};
use latchdb_replication::{Micros, SECOND};
use latchdb_store::{ScanId, SnapshotStep};
use rand::RngExt;

use super::BackupHeader;
use crate::checkpoint::STEP_INTERVAL;
use crate::genesis::Genesis;
use crate::interface::RequestId;
use crate::node::{Node, REQUEST_TIMEOUT};
use crate::survey::{PeerReport, Survey};

/// A member that has not reported by then counts as unreachable.
const SURVEY_TIMEOUT: Micros = 2 * SECOND;
/// A scan whose client has not read for this long is cancelled.
const IDLE_TIMEOUT: Micros = 10 * SECOND;
const MAX_BACKUP_COUNT: usize = 2;
const REPLY_BYTES: usize = 1 << 20;
/// A scan buffers the old state of the keys that are written ahead of it, up to this or an eighth of the store.
const MIN_BACKLOG_LIMIT_BYTES: u64 = 64 << 20;

/// A `BeginBackup` request that waits until this replica has what its peers had.
struct Preparation {
    id: RequestId,
    started_at: Micros,
    survey: Survey,
    target: Frontier,
}

/// A `ReadBackup` request.
struct Read {
    id: RequestId,
    chunks: Vec<Binary>,
    byte_count: usize,
}

struct Transfer {
    backup_id: u64,
    scan: ScanId,
    sent_chunk_count: u64,
    read: Option<Read>,
    /// When the last read arrived or was answered.
    active_at: Micros,
}

pub(crate) struct BackupSource {
    genesis: Genesis,
    preparations: Vec<Preparation>,
    transfers: Vec<Transfer>,
    next_step_at: Micros,
}

impl BackupSource {
    pub fn new(genesis: Genesis) -> BackupSource {
        BackupSource { genesis, preparations: Vec::new(), transfers: Vec::new(), next_step_at: 0 }
    }

    pub fn begin_backup(&mut self, node: &mut Node, id: RequestId) {
        if self.preparations.len() + self.transfers.len() >= MAX_BACKUP_COUNT {
            let message = format!("this replica is serving {MAX_BACKUP_COUNT} backups already");
            return node.send_admin_response(id, Err(CommandError::new(ErrorCode::Overloaded, message)));
        }
        let survey = Survey::new(node, |report| report.frontier.is_some());
        self.preparations.push(Preparation { id, started_at: node.now, survey, target: Frontier::default() });
    }

    pub fn handle_report(&mut self, node: &mut Node, source: ReplicaId, survey_id: u64, report: &PeerReport) {
        for preparation in &mut self.preparations {
            if preparation.survey.is_expected(source, survey_id, report)
                && let Some(frontier) = &report.frontier
                && node.replicator.get_membership().is_valid_frontier(frontier)
            {
                preparation.survey.handle_report(source, survey_id, report);
                preparation.target.join(frontier);
                node.replicator.handle_frontier(source, frontier);
            }
        }
    }

    pub fn read_backup(&mut self, node: &mut Node, id: RequestId, backup_id: u64, chunk_index: u64) {
        let message = match self.transfers.iter_mut().find(|transfer| transfer.backup_id == backup_id) {
            Some(transfer) if transfer.read.is_none() && transfer.sent_chunk_count == chunk_index => {
                transfer.active_at = node.now;
                transfer.read = Some(Read { id, chunks: Vec::new(), byte_count: 0 });
                return;
            }
            Some(transfer) => {
                format!("chunk_index is {chunk_index}: expected one read at a time, at {}", transfer.sent_chunk_count)
            }
            None => format!("backup_id {backup_id} is not running: it has ended, or was read too slowly"),
        };
        node.send_admin_response(id, Err(CommandError::new_malformed(message)));
    }

    pub fn run_timers(&mut self, node: &mut Node) {
        for mut preparation in std::mem::take(&mut self.preparations) {
            let missing_peers = preparation.survey.list_missing_peers(node);
            if (missing_peers.is_empty() || node.now >= preparation.started_at + SURVEY_TIMEOUT)
                && node.replicator.is_serving()
                && node.replicator.get_table().dominates(&preparation.target)
                && !node.is_installing
                // A restore activates every group at once, so the snapshot must hold the acknowledgements.
                && !node.catalog.has_deferred_activations()
            {
                self.begin_transfer(node, preparation.id, &missing_peers);
            } else if node.now >= preparation.started_at + REQUEST_TIMEOUT {
                let error = CommandError::new(ErrorCode::Lagging, "this replica is behind its peers");
                node.send_admin_response(preparation.id, Err(error));
            } else {
                preparation.survey.send_requests(node);
                self.preparations.push(preparation);
            }
        }
        self.transfers.retain_mut(|transfer| transfer.check_client(node));
    }

    fn begin_transfer(&mut self, node: &mut Node, id: RequestId, unreachable: &[ReplicaId]) {
        let header = Binary(BackupHeader::new(node, &self.genesis, unreachable).encode());
        let (backup_id, scan) = (u64::from(node.random.random::<u32>()), node.store.begin_snapshot(0));
        self.transfers.push(Transfer { backup_id, scan, sent_chunk_count: 0, read: None, active_at: node.now });
        tracing::info!(backup_id, "started a backup");
        node.send_admin_response(id, Ok(AdminResponse::BackupStarted { backup_id, header }));
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.transfers.iter().any(|transfer| transfer.read.is_some()).then_some(self.next_step_at)
    }

    pub fn run_turn(&mut self, node: &mut Node) {
        if self.get_deadline().is_some_and(|deadline| deadline <= node.now) {
            self.next_step_at = node.now + STEP_INTERVAL;
            self.transfers.retain_mut(|transfer| transfer.advance_scan(node));
        }
    }
}

impl Transfer {
    /// Returns whether the scan is still running.
    fn advance_scan(&mut self, node: &mut Node) -> bool {
        let Some(read) = &mut self.read else { return true };
        let step = node.store.poll_snapshot(self.scan);
        let is_finished = matches!(step, SnapshotStep::Finished);
        if let SnapshotStep::Chunk(chunk) = step {
            read.byte_count += chunk.len();
            read.chunks.push(Binary(chunk.into()));
        }
        let is_due = is_finished || read.byte_count >= REPLY_BYTES || node.now >= self.active_at + SECOND;
        if let Some(Read { id, chunks, .. }) = self.read.take_if(|_| is_due) {
            self.sent_chunk_count += chunks.len() as u64;
            self.active_at = node.now;
            node.send_admin_response(id, Ok(AdminResponse::BackupChunks { chunks, is_finished }));
        }
        !is_finished
    }

    /// Cancels the scan if its client has vanished or cannot keep up. Returns whether the scan is still running.
    fn check_client(&mut self, node: &mut Node) -> bool {
        let backlog_limit = MIN_BACKLOG_LIMIT_BYTES.max(node.store.get_statistics().memory_bytes / 8);
        let reason = if self.read.is_none() && node.now >= self.active_at + IDLE_TIMEOUT {
            "its client stopped reading"
        } else if node.store.get_snapshot_backlog(self.scan) as u64 > backlog_limit {
            "keys change faster than its client reads them"
        } else {
            return true;
        };
        tracing::warn!(backup_id = self.backup_id, reason, "cancelled a backup");
        node.store.cancel_scan(self.scan);
        if let Some(read) = self.read.take() {
            let error = CommandError::new(ErrorCode::Overloaded, format!("the backup was cancelled: {reason}"));
            node.send_admin_response(read.id, Err(error));
        }
        false
    }
}
