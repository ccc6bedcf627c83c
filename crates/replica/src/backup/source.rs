//! Serves a backup: collects every acknowledged update, then scans the store at the pace of the client's reads.

use bytes::Bytes;
use latchdb_command::admin::{AdminResponse, Binary};
use latchdb_command::{CommandError, ErrorCode, ReplicaId};
use latchdb_replication::{Micros, SECOND};
use latchdb_state_transfer::DeltaExchange;
use latchdb_store::{ScanId, SnapshotStep, Store, UpdateBatch};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::BackupHeader;
use super::logs::{LogCollector, read_logged_batches};
use super::position::{BackupLink, BackupPosition};
use super::survey::StreamSurvey;
use crate::catalog::genesis::Genesis;
use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::persistence::checkpoint_pacer::STEP_INTERVAL;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::{LogMessage, PeerMessage};

/// A member that has not reported by then counts as unreachable, and undecided batches are read from the logs.
const REPORT_TIMEOUT: Micros = 2 * SECOND;
/// A scan whose client has not read for this long is cancelled.
const IDLE_TIMEOUT: Micros = 10 * SECOND;
const MAX_BACKUP_COUNT: usize = 2;
/// A preparation that is complete at its deadline may wait this much longer for cold keys.
const LOAD_TIMEOUT: Micros = SECOND;
/// The scan prepares one reply while the client processes the previous one.
const REPLY_BYTES: usize = 2 << 20;
/// A scan buffers the old state of the keys that are written ahead of it, up to this or an eighth of the store.
const MIN_BACKLOG_LIMIT_BYTES: u64 = 64 << 20;

/// The fields of a `BeginBackup` request.
pub(crate) struct BackupOptions {
    pub allow_incomplete: bool,
    pub is_spanning_only: bool,
    pub base_position: Option<Binary>,
}

/// A `BeginBackup` request that waits until this replica has what its peers had.
struct Preparation {
    id: RequestId,
    started_at: Micros,
    options: BackupOptions,
    collector: LogCollector,
}

#[derive(Default)]
struct Reply {
    chunks: Vec<Binary>,
    byte_count: usize,
    is_finished: bool,
}

impl Reply {
    fn push_chunk(&mut self, chunk: impl Into<Bytes>) {
        self.byte_count += self.chunks.push_mut(Binary(chunk.into())).0.len();
    }

    fn is_complete(&self) -> bool {
        self.is_finished || self.byte_count >= REPLY_BYTES
    }
}

struct Transfer {
    backup_id: u64,
    scan: ScanId,
    is_scan_finished: bool,
    /// The result of the undecided batches. Its snapshot follows `scan`, as those batches would follow this state: a key
    /// must not fire before its marks are installed.
    preview: Option<(Box<Store>, ScanId)>,
    /// Whether the backup starts with a `BackupLink`.
    is_linked: bool,
    sent_chunk_count: u64,
    reply: Reply,
    /// The `ReadBackup` request that waits for `reply`.
    read: Option<RequestId>,
    /// When the last read arrived or was answered.
    active_at: Micros,
}

pub(crate) struct BackupSource {
    genesis: Genesis,
    survey: StreamSurvey,
    preparations: Vec<Preparation>,
    transfers: Vec<Transfer>,
    next_step_at: Micros,
    random: ChaCha8Rng,
}

fn list_undecided_batches<'a>(state: &ReplicatedState, collector: &'a LogCollector) -> Vec<UpdateBatch<'a>> {
    let batches = collector.list_undecided_batches(state).0.into_iter().map(|batch| UpdateBatch {
        region: state.get_membership().get_stream_region(batch.stream),
        timestamp: batch.timestamp,
        payload: &batch.payload,
    });
    batches.collect()
}

impl BackupSource {
    pub fn new(genesis: Genesis, random: ChaCha8Rng) -> BackupSource {
        BackupSource {
            genesis,
            survey: StreamSurvey::default(),
            preparations: Vec::new(),
            transfers: Vec::new(),
            next_step_at: 0,
            random,
        }
    }

    pub fn begin_backup(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        options: BackupOptions,
    ) {
        if options.is_spanning_only && state.get_membership().get_spanning_region().is_none() {
            let error = CommandError::new_malformed("--spanning-keyspaces needs a cluster with spanning members");
            return outbox.send_admin_response(id, Err(error));
        }
        if self.preparations.len() + self.transfers.len() >= MAX_BACKUP_COUNT {
            let message = format!("this replica is serving {MAX_BACKUP_COUNT} backups already");
            return outbox.send_admin_response(id, Err(CommandError::new(ErrorCode::Overloaded, message)));
        }
        let mut collector = LogCollector::new(self.random.random());
        let (report, unsurveyed_members) = (self.survey.build_report(state), self.survey.list_missing_members(state));
        collector.handle_report(state, state.get_id(), report, unsurveyed_members);
        self.preparations.push(Preparation { id, started_at: state.get_time(), options, collector });
    }

    pub fn handle_message(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        source: ReplicaId,
        message: LogMessage,
    ) {
        let mut collectors = self.preparations.iter_mut().map(|preparation| &mut preparation.collector);
        let (collector_id, report, unsurveyed_members) = match message {
            LogMessage::RequestReport { collector_id } => return self.send_report(state, outbox, source, collector_id),
            LogMessage::RequestBatches { stream, first_sequence } => {
                let reply = LogMessage::Batches(read_logged_batches(state, stream, first_sequence));
                return outbox.send_message(state, source, PeerMessage::BackupLog(reply));
            }
            LogMessage::Batches(batches) => return collectors.for_each(|collector| collector.handle_batches(&batches)),
            LogMessage::Report { .. } => return,
            LogMessage::Report2 { collector_id, report, unsurveyed_members } => {
                (collector_id, report, unsurveyed_members)
            }
        };
        self.survey.handle_report(state, source, collector_id, &report);
        if let Some(collector) = collectors.find(|collector| collector.get_id() == collector_id) {
            collector.handle_report(state, source, report, unsurveyed_members);
        }
    }

    fn send_report(&mut self, state: &ReplicatedState, outbox: &mut Outbox, requester: ReplicaId, collector_id: u64) {
        self.survey.handle_request(requester);
        let report = self.survey.build_report(state);
        let reply =
            LogMessage::Report2 { collector_id, report, unsurveyed_members: self.survey.list_missing_members(state) };
        outbox.send_message(state, requester, PeerMessage::BackupLog(reply));
    }

    pub fn read_backup(&mut self, now: Micros, outbox: &mut Outbox, id: RequestId, backup_id: u64, chunk_index: u64) {
        let message = match self.transfers.iter_mut().find(|transfer| transfer.backup_id == backup_id) {
            Some(transfer) if transfer.read.is_none() && transfer.sent_chunk_count == chunk_index => {
                transfer.active_at = now;
                transfer.read = Some(id);
                return;
            }
            Some(transfer) => {
                format!("chunk_index is {chunk_index}: expected one read at a time, at {}", transfer.sent_chunk_count)
            }
            None => format!("backup_id {backup_id} is not running: it has ended, or was read too slowly"),
        };
        outbox.send_admin_response(id, Err(CommandError::new_malformed(message)));
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, deltas: &DeltaExchange, outbox: &mut Outbox) {
        self.survey.run_timers(state, outbox);
        for mut preparation in std::mem::take(&mut self.preparations) {
            let (collector, elapsed) = (&mut preparation.collector, state.get_time() - preparation.started_at);
            let (options, is_expired) = (&preparation.options, elapsed >= REQUEST_TIMEOUT);
            collector.send_requests(state, outbox, elapsed >= REPORT_TIMEOUT);
            // The other keyspaces get that long to become complete too.
            let is_spanning_only = options.is_spanning_only && elapsed >= REPORT_TIMEOUT;
            let is_ready = (collector.list_missing_members(state).is_empty() || elapsed >= REPORT_TIMEOUT)
                && (collector.find_omission(state, is_spanning_only).is_none()
                    || (is_expired && options.allow_incomplete))
                && state.can_take_snapshot();
            if is_ready && state.load_incremented_keys(&list_undecided_batches(state, collector)) {
                outbox.send_admin_response(preparation.id, self.begin_transfer(state, deltas, collector, options));
            } else if is_expired && !(is_ready && elapsed < REQUEST_TIMEOUT + LOAD_TIMEOUT) {
                let message = match collector
                    .find_omission(state, options.is_spanning_only)
                    .filter(|_| !options.allow_incomplete)
                {
                    Some(reason) => format!("acknowledged updates may be missing, because {reason}"),
                    None => "this replica is behind its peers".to_owned(),
                };
                outbox.send_admin_response(preparation.id, Err(CommandError::new(ErrorCode::Lagging, message)));
            } else {
                self.preparations.push(preparation);
            }
        }
        self.transfers.retain_mut(|transfer| transfer.check_client(state, outbox));
    }

    fn begin_transfer(
        &mut self,
        state: &mut ReplicatedState,
        deltas: &DeltaExchange,
        collector: &LogCollector,
        options: &BackupOptions,
    ) -> Result<AdminResponse, CommandError> {
        let mut header = BackupHeader::new(state, &self.genesis, collector.find_omission(state, false));
        header.has_complete_spanning_keyspaces =
            state.get_membership().get_spanning_region().is_some() && collector.find_omission(state, true).is_none();
        let batches = list_undecided_batches(state, collector);
        let mut preview = None;
        if !batches.is_empty() {
            let mut store = header
                .include_batches(state.get_store(), &batches)
                .map_err(|error| CommandError::new_malformed(error.to_string()))?;
            let scan = store.begin_snapshot(0);
            preview = Some((Box::new(store), scan));
        }
        let (mut reply, mut first_epoch) = (Reply::default(), 0);
        if let Some(base_position) = &options.base_position {
            let position = BackupPosition::new(state, self.genesis.cluster_id);
            first_epoch = position.find_first_epoch(state, deltas, &base_position.0);
            reply.push_chunk(BackupLink::encode_chunk(&position, first_epoch > 0));
        }
        let (backup_id, (scan, _)) = (u64::from(self.random.random::<u32>()), state.begin_snapshot(first_epoch));
        let active_at = state.get_time();
        self.transfers.push(Transfer {
            backup_id,
            scan,
            is_scan_finished: false,
            preview,
            is_linked: options.base_position.is_some(),
            sent_chunk_count: 0,
            reply,
            read: None,
            active_at,
        });
        tracing::info!(backup_id, undecided_batch_count = batches.len(), "started a backup");
        Ok(AdminResponse::BackupStarted { backup_id, header: Binary(header.encode()) })
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let has_work = |transfer: &Transfer| transfer.read.is_some() || !transfer.reply.is_complete();
        self.transfers.iter().any(has_work).then_some(self.next_step_at)
    }

    pub fn run_turn(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if self.get_deadline().is_some_and(|deadline| deadline <= state.get_time()) {
            self.next_step_at = state.get_time() + STEP_INTERVAL;
            self.transfers.retain_mut(|transfer| transfer.run_step(state, outbox));
        }
    }
}

impl Transfer {
    fn advance_scan(&mut self, state: &mut ReplicatedState) {
        let mut step = if self.is_scan_finished { SnapshotStep::Finished } else { state.poll_snapshot(self.scan) };
        if matches!(step, SnapshotStep::Finished)
            && !std::mem::replace(&mut self.is_scan_finished, true)
            && self.is_linked
        {
            self.reply.push_chunk(Vec::new());
        }
        if let Some((preview, scan)) = self.preview.as_mut().filter(|_| self.is_scan_finished) {
            step = preview.poll_snapshot(*scan);
        }
        match step {
            SnapshotStep::Chunk(chunk) => self.reply.push_chunk(chunk),
            SnapshotStep::InProgress => {}
            SnapshotStep::Finished => self.reply.is_finished = true,
        }
        while !self.is_scan_finished
            && !self.reply.is_complete()
            && let Some(chunk) = state.take_cold_chunk(self.scan)
        {
            self.reply.push_chunk(chunk);
        }
    }

    /// Returns whether the transfer is still running.
    fn run_step(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        if !self.reply.is_complete() {
            self.advance_scan(state);
        }
        let is_due = self.reply.is_complete() || state.get_time() >= self.active_at + SECOND;
        let Some(id) = self.read.take_if(|_| is_due) else { return true };
        let Reply { chunks, is_finished, .. } = std::mem::take(&mut self.reply);
        self.sent_chunk_count += chunks.len() as u64;
        self.active_at = state.get_time();
        outbox.send_admin_response(id, Ok(AdminResponse::BackupChunks { chunks, is_finished }));
        !is_finished
    }

    /// Cancels the scan if its client has vanished or cannot keep up. Returns whether the scan is still running.
    fn check_client(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        let backlog_limit = MIN_BACKLOG_LIMIT_BYTES.max(state.get_store().get_statistics().memory_bytes / 8);
        let reason = if self.read.is_none() && state.get_time() >= self.active_at + IDLE_TIMEOUT {
            "its client stopped reading"
        } else if state.get_store().get_cold_damage().is_some() {
            "a cold file of this replica is damaged"
        } else if !self.is_scan_finished && state.get_snapshot_backlog(self.scan) as u64 > backlog_limit {
            "keys change faster than its client reads them"
        } else {
            return true;
        };
        tracing::warn!(backup_id = self.backup_id, reason, "cancelled a backup");
        state.cancel_scan(self.scan);
        if let Some(id) = self.read.take() {
            let error = CommandError::new(ErrorCode::Overloaded, format!("the backup was cancelled: {reason}"));
            outbox.send_admin_response(id, Err(error));
        }
        false
    }
}
