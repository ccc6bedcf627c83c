//! Routes inputs to the parts of a replica, and runs them in turns.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition, Status};
use latchdb_command::{Frontier, PackedUpdates, ReplicaId, Request, WriterId};
use latchdb_replication::{MILLISECOND, Micros, Refusal, Replicator};
use latchdb_schema::Schema;
use latchdb_storage::FileSystem;
use rand::RngExt;

use crate::audit::Auditor;
use crate::backup::BackupSource;
use crate::checkpoint::Checkpointer;
use crate::delta::DeltaExchange;
use crate::disk::{CheckpointWorker, DiskEvent, DiskOutcome, LogWorker};
use crate::forward::NOT_CONFIRMED;
use crate::genesis::StartError;
use crate::interface::{Input, Output, RequestId};
use crate::memory::check_memory;
use crate::node::Node;
use crate::open_requests::Requester;
use crate::operations::{Operations, describe_join};
use crate::queries::QueryPipeline;
use crate::removal::Removals;
use crate::startup::{StartOptions, load_node};
use crate::status::{build_status, explain_key};
use crate::survey::answer_survey;
use crate::updates::UpdatePipeline;
use crate::wire::{PeerMessage, encode_value};

const CATALOG_REQUEST_INTERVAL: Micros = 50 * MILLISECOND;
const MAX_POSTPONED_BYTES: usize = 32 << 20;

/// Messages from peers that have a newer catalog, which wait until this replica has it too.
#[derive(Default)]
struct PostponedMessages {
    messages: VecDeque<(ReplicaId, Bytes)>,
    byte_count: usize,
    catalog_version: u32,
    next_request_at: Micros,
}

pub struct Replica {
    node: Node,
    updates: UpdatePipeline,
    queries: QueryPipeline,
    operations: Operations,
    removals: Removals,
    backups: BackupSource,
    checkpointer: Checkpointer,
    deltas: DeltaExchange,
    auditor: Auditor,
    postponed: PostponedMessages,
    next_timer_at: Micros,
    has_store_maintenance: bool,
    next_writer_number: u64,
    log_bytes: u64,
    was_serving: bool,
    is_shutting_down: bool,
}

impl Replica {
    /// Loads the checkpoint and the log with blocking I/O.
    pub fn start(
        options: StartOptions,
        file_system: Arc<dyn FileSystem>,
        now: Micros,
    ) -> Result<(Replica, LogWorker, CheckpointWorker), StartError> {
        let (mut node, log) = load_node(&options, file_system.clone(), now)?;
        if !node.replicator.get_membership().is_member(node.id) {
            return Err(StartError(format!("replica {:?} has been removed from the cluster", options.name)));
        }
        node.announce_members();
        let replica = Replica {
            updates: UpdatePipeline::default(),
            queries: QueryPipeline::default(),
            operations: Operations::default(),
            removals: Removals::default(),
            backups: BackupSource::new(options.genesis),
            checkpointer: Checkpointer::default(),
            deltas: DeltaExchange::new(now),
            auditor: Auditor::default(),
            postponed: PostponedMessages::default(),
            next_timer_at: now,
            has_store_maintenance: true,
            next_writer_number: node.random.random::<u64>() >> 1,
            log_bytes: log.get_size(),
            was_serving: false,
            is_shutting_down: false,
            node,
        };
        Ok((replica, LogWorker::new(log), CheckpointWorker::new(file_system)))
    }

    pub fn get_id(&self) -> ReplicaId {
        self.node.id
    }

    pub fn get_catalog_version(&self) -> u32 {
        self.node.catalog.get_version()
    }

    pub fn get_schema(&self) -> &Schema {
        self.node.store.get_schema()
    }

    /// Returns every member ever added, indexed by `ReplicaId`.
    pub fn get_members(&self) -> &[MemberDefinition] {
        self.node.catalog.get_members()
    }

    pub fn get_replicator(&self) -> &Replicator {
        &self.node.replicator
    }

    /// Returns the value of `StartOptions::join_catalog` for the members that this replica knows.
    pub fn encode_join_catalog(&self) -> Vec<u8> {
        encode_value(&self.node.catalog.get_changes()).into()
    }

    /// Whether the store holds nothing beyond the applied frontier, so that its digest is a function of that frontier.
    pub fn is_at_frontier(&self) -> bool {
        self.node.ahead.is_empty() && !self.node.is_installing
    }

    /// Returns about how much memory the repair of the current partition will allocate, or 0 if there is none.
    pub fn get_expected_repair_bytes(&self) -> u64 {
        self.deltas.get_expected_repair_bytes()
    }

    /// Scans the whole state in one call.
    pub fn compute_digest(&mut self) -> u128 {
        let scan = self.node.store.begin_digest();
        loop {
            if let Some(digest) = self.node.store.poll_digest(scan) {
                return digest;
            }
        }
    }

    pub fn get_status(&self, digest: Option<u128>) -> Status {
        Status {
            log_bytes: self.log_bytes,
            waiting_request_count: self.queries.get_open_count() as u64,
            is_repairing: self.deltas.is_receiving() || self.node.replicator.is_fetching(),
            ..build_status(&self.node, digest)
        }
    }

    fn set_time(&mut self, now: Micros) {
        self.node.now = self.node.now.max(now);
        self.node.replicator.set_time(now);
    }

    pub fn handle_input(&mut self, now: Micros, input: Input) {
        self.set_time(now);
        let node = &mut self.node;
        match input {
            Input::Request { id, request: Request::Updates(updates) } => {
                self.updates.submit_request(node, Requester::Client(id), updates)
            }
            Input::Request { id, request: Request::Queries { queries, after, wait_ms } } => {
                self.queries.submit_request(node, id, queries, after, wait_ms)
            }
            Input::CancelRequest { id } => self.queries.cancel_request(node, id),
            Input::Admin { id, request } => self.handle_admin_request(id, request),
            Input::Message { source, message } if node.replicator.get_membership().is_member(source) => {
                node.counters.peer_bytes_received += message.len() as u64;
                node.counters.cross_region_bytes_received +=
                    if node.is_local(source) { 0 } else { message.len() as u64 };
                self.handle_message(source, message);
            }
            Input::Message { .. } => {}
            Input::PeerDisconnected { peer } => node.replicator.handle_disconnect(peer),
            Input::Disk(event) => self.handle_disk_event(event),
            Input::BeginShutdown => {
                self.is_shutting_down = true;
                node.replicator.begin_shutdown();
            }
        }
    }

    fn handle_admin_request(&mut self, id: RequestId, request: AdminRequest) {
        let node = &mut self.node;
        let response = match request {
            AdminRequest::GetStatus { include_digest: false } => return self.send_status(id, None),
            AdminRequest::GetStatus { include_digest: true } => {
                return match self.auditor.get_current_digest(node) {
                    Some(digest) => self.send_status(id, Some(digest)),
                    None => self.auditor.request_digest(node, id),
                };
            }
            AdminRequest::Explain { key } => explain_key(node, key).map(AdminResponse::Explanation),
            AdminRequest::CreateWriter => {
                self.next_writer_number += 1;
                let writer_id = WriterId::new(node.id, self.next_writer_number).0.to_string();
                Ok(AdminResponse::Writer { writer_id, region: node.catalog.get_member(node.id).region.clone() })
            }
            AdminRequest::GetSchema => Ok(AdminResponse::Schema(node.store.get_schema().format_toml())),
            AdminRequest::GetJoinCatalog => describe_join(node),
            AdminRequest::RemoveReplica { name } => return self.removals.submit_request(node, id, vec![name], false),
            AdminRequest::DeclareDestroyed { names } => return self.removals.submit_request(node, id, names, true),
            AdminRequest::BeginBackup => return self.backups.begin_backup(node, id),
            AdminRequest::ReadBackup { backup_id, chunk_index } => {
                return self.backups.read_backup(node, id, backup_id, chunk_index);
            }
            AdminRequest::ImportBaseline { updates } => match PackedUpdates::parse(updates.0) {
                Ok(updates) => return self.updates.submit_request(node, Requester::Baseline(id), updates),
                Err(error) => Err(error),
            },
            AdminRequest::ApplySchema { .. }
            | AdminRequest::RetireKeyspace { .. }
            | AdminRequest::AddReplicas { .. } => {
                return self.operations.submit_request(node, id, request);
            }
        };
        node.send_admin_response(id, response);
    }

    fn send_status(&mut self, id: RequestId, digest: Option<u128>) {
        let status = Box::new(self.get_status(digest));
        self.node.send_admin_response(id, Ok(AdminResponse::Status(status)));
    }

    fn handle_message(&mut self, source: ReplicaId, encoded: Bytes) {
        let node = &mut self.node;
        let Ok((header, message)) = PeerMessage::decode(&encoded) else {
            return tracing::warn!(source = source.0, "dropped a malformed peer message");
        };
        if !node.check_history(source, header.history_ids) {
            return;
        }
        match message {
            PeerMessage::Catalog(changes) => {
                node.extend_catalog(changes);
                self.release_postponed_messages();
            }
            _ if header.catalog_version > node.catalog.get_version() => self.postpone_message(source, encoded),
            PeerMessage::RequestCatalog => {
                node.send_message(source, PeerMessage::Catalog(node.catalog.get_changes().to_vec()))
            }
            PeerMessage::Replication(message) => node.replicator.handle_message(source, message),
            PeerMessage::Delta(message) => self.deltas.handle_message(node, source, message),
            PeerMessage::Forward { incarnation, issuer, id, updates } => {
                let Ok(updates) = PackedUpdates::parse(updates) else { return };
                if incarnation != node.replicator.get_incarnation() {
                    // The earlier process may have accepted another copy of this message.
                    let failures = (0..updates.get_count()).map(|index| (index, NOT_CONFIRMED)).collect();
                    let frontier = Frontier::default();
                    node.send_message(source, PeerMessage::ForwardReply { issuer, id, failures, frontier });
                } else if self.updates.forwarder.accept_request(issuer, id) {
                    self.updates.submit_request(node, Requester::Peer { source, issuer, id }, updates);
                }
            }
            PeerMessage::ForwardReply { issuer, id, failures, frontier } => {
                if issuer == node.issuer {
                    self.updates.forwarder.handle_reply(id, failures, frontier);
                }
            }
            PeerMessage::Survey { id, removed } => answer_survey(node, source, id, &removed),
            PeerMessage::SurveyReply { id, report } => {
                self.operations.handle_report(source, id, &report);
                self.removals.handle_report(source, id, &report);
                self.backups.handle_report(node, source, id, &report);
            }
            PeerMessage::ReportDigest { position_hash, digest } => {
                if !self.deltas.is_receiving() && self.auditor.check_report(node, source, position_hash, digest) {
                    self.deltas.request_full_state(node, source);
                }
            }
        }
    }

    fn postpone_message(&mut self, source: ReplicaId, encoded: Bytes) {
        let postponed = &mut self.postponed;
        if postponed.byte_count < MAX_POSTPONED_BYTES {
            postponed.byte_count += encoded.len();
            postponed.messages.push_back((source, encoded));
        }
        if self.node.now >= postponed.next_request_at {
            postponed.next_request_at = self.node.now + CATALOG_REQUEST_INTERVAL;
            self.node.send_message(source, PeerMessage::RequestCatalog);
        }
    }

    fn release_postponed_messages(&mut self) {
        let catalog_version = self.node.catalog.get_version();
        if std::mem::replace(&mut self.postponed.catalog_version, catalog_version) != catalog_version {
            self.postponed.byte_count = 0;
            for (source, encoded) in std::mem::take(&mut self.postponed.messages) {
                self.handle_message(source, encoded);
            }
        }
    }

    fn handle_disk_event(&mut self, event: DiskEvent) {
        let node = &mut self.node;
        match event.0 {
            DiskOutcome::Checkpoint(result) => self.checkpointer.handle_completion(node, result),
            DiskOutcome::Log { result, log_bytes, written_bytes } => {
                self.log_bytes = log_bytes;
                node.counters.log_bytes_written += written_bytes;
                match result {
                    Ok(ticket) => node.replicator.handle_sync(ticket),
                    Err(error) => {
                        node.raise_alarm("log_failed", format!("cannot write the log: {error}"));
                        node.logged_catalog_version = 0;
                        node.replicator.handle_sync_failure();
                    }
                }
            }
        }
    }

    /// Outputs what the inputs so far have caused, and the frames that are due. `run_turn` does so too, but later.
    pub fn send_due_messages(&mut self) {
        self.node.replicator.flush_frames();
        self.node.collect_outputs();
    }

    /// Runs timers and about a millisecond of queued work at most.
    pub fn run_turn(&mut self, now: Micros) {
        self.set_time(now);
        self.node.apply_entries(self.deltas.has_urgent_scan(self.node.now));
        if self.node.now >= self.next_timer_at {
            self.run_timers();
        }
        let node = &mut self.node;
        self.deltas.run_turn(node);
        self.has_store_maintenance = node.store.run_maintenance();
        self.updates.run_turn(node);
        self.queries.run_turn(node);
        node.replicator.run_timers();
        self.checkpointer.run_turn(node);
        self.backups.run_turn(node);
        if let Some((digest, requests)) = self.auditor.run_turn(node) {
            requests.into_iter().for_each(|id| self.send_status(id, Some(digest)));
        }
        self.node.collect_outputs();
    }

    fn run_timers(&mut self) {
        self.node.learn_final_changes();
        self.release_postponed_messages();
        let node = &mut self.node;
        self.next_timer_at = node.now + node.settings.replication.timer_interval_ms * MILLISECOND;
        self.updates.expire_parts(node);
        self.queries.check_lagging_requests(node);
        self.operations.run_timers(node, &mut self.updates);
        self.removals.run_timers(node);
        self.backups.run_timers(node);
        self.updates.is_memory_exhausted = check_memory(node);
        self.deltas.run_timers(node);
        self.auditor.run_timers(node, self.deltas.is_idle());
        // A replica that has caught up may be the second copy of batches that its disk had lost.
        if node.replicator.is_serving() && !std::mem::replace(&mut self.was_serving, true) {
            tracing::info!("caught up");
            self.checkpointer.request_checkpoint(node);
        }
        self.checkpointer.run_timers(node);
        if node.replicator.find_refusal() != Some(Refusal::LogFailed) {
            node.alarms.remove("log_failed");
        }
        if self.is_shutting_down && self.updates.is_idle() && !node.replicator.is_handover_pending() {
            self.is_shutting_down = false;
            node.outputs.push_back(Output::ShutdownReady);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.node.outputs.pop_front()
    }

    /// Returns when `run_turn` is next due. It is not in the future while work remains.
    pub fn get_next_deadline(&self) -> Micros {
        let deadlines = [
            Some(self.node.replicator.get_next_deadline()),
            self.updates.get_deadline(&self.node),
            self.queries.get_deadline(),
            self.checkpointer.get_deadline(),
            self.backups.get_deadline(),
            self.deltas.get_deadline(),
            (self.has_store_maintenance || self.auditor.has_work()).then_some(0),
        ];
        deadlines.into_iter().flatten().fold(self.next_timer_at, Micros::min).max(self.node.now)
    }
}
