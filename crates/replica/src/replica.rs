//! Routes inputs to the parts of a replica, and runs them in turns.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, AdminResponse, Counters, MemberDefinition, Status};
use latchdb_command::{
    CommandError, ErrorCode, Frontier, PackedQueries, PackedUpdates, ReplicaId, Request, Response, SessionToken,
    UpdateTokens,
};
use latchdb_disk::FileSystem;
use latchdb_replication::{Impairment, MILLISECOND, Micros, Replicator};
use latchdb_schema::Schema;
use latchdb_state_transfer::DeltaExchange;
use latchdb_store::{ColdJob, MemoryPressure, Shard, find_unknown_name_error};
use latchdb_stream::LogId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::backup::{BackupOptions, BackupSource};
use crate::catalog::genesis::StartError;
use crate::catalog::join_catalog::JoinCatalog;
use crate::catalog::operations::window_marks::WindowMarks;
use crate::catalog::operations::{Operations, describe_join, has_open_appeal_window};
use crate::catalog::shard_requests::unwrap_shard_request;
use crate::interface::{Input, Output, RequestId};
use crate::membership::fences::Fences;
use crate::membership::minority_baseline::MinorityBaseline;
use crate::membership::region_start::{check_region_start, start_region};
use crate::membership::removal::Removals;
use crate::membership::tie_pledges::TiePledges;
use crate::monitoring::alarms::Alarms;
use crate::monitoring::memory::check_memory;
use crate::monitoring::overload_alarm::OverloadAlarm;
use crate::monitoring::replication_alarms::check_replication;
use crate::monitoring::schema_confirmations::SchemaConfirmations;
use crate::monitoring::status::{ArrivalTimes, build_status, explain_key};
use crate::monitoring::sync_checks::SyncChecks;
use crate::monitoring::unknown_explanations::UnknownExplanations;
use crate::outbox::Outbox;
use crate::persistence::checkpoint::Checkpointer;
use crate::persistence::disk::{CheckpointWorker, DiskEvent, DiskOutcome, LogWorker};
use crate::persistence::genesis_confirmation::GenesisConfirmation;
use crate::persistence::remote_log::RemoteLog;
use crate::persistence::reserved_tag::ReservedTagWriter;
use crate::persistence::startup::{StartOptions, load_state};
use crate::queries::QueryPipeline;
use crate::recovery::cold_monitor::ColdMonitor;
use crate::recovery::digest_check::DigestChecker;
use crate::recovery::disk_losses::{DiskLossTracker, build_copy_report};
use crate::recovery::divergence::DivergenceMonitor;
use crate::recovery::file_copy::FileExchange;
use crate::recovery::loss_alarm::{LossReporter, check_lost_logs, check_restore_suspension, check_rollback};
use crate::recovery::partial_digest_check::PartialDigestChecker;
use crate::recovery::quarantine_cleaner::QuarantineCleaner;
use crate::recovery::removed_updates::{has_unaccepted_update, list_last_updates};
use crate::recovery::sample_check::SampleChecker;
use crate::recovery::state_transfer_host::RepairHost;
use crate::rules::Rules;
use crate::settings::Settings;
use crate::state::ReplicatedState;
use crate::updates::open_requests::Requester;
use crate::updates::{ForwardOptions, UpdatePipeline, WriterRequester};
use crate::wire::frame_router::FrameRouter;
use crate::wire::{Envelope, MessageHeader, PeerMessage};

const CATALOG_REQUEST_INTERVAL: Micros = 50 * MILLISECOND;
const MAX_POSTPONED_BYTES: usize = 32 << 20;
const WIRE_VERSION_ALARM_KIND: &str = "wire_version";

/// Messages from peers that have a newer catalog, which wait until this replica has it too.
#[derive(Default)]
struct PostponedMessages {
    messages: VecDeque<(ReplicaId, Bytes)>,
    byte_count: usize,
    catalog_version: u32,
    next_request_at: Micros,
}

pub struct Replica {
    settings: Settings,
    state: ReplicatedState,
    outbox: Outbox,
    alarms: Alarms,
    overload_alarm: OverloadAlarm,
    updates: UpdatePipeline,
    queries: QueryPipeline,
    operations: Operations,
    rules: Rules,
    unknown_explanations: UnknownExplanations,
    schema_confirmations: SchemaConfirmations,
    sync_checks: SyncChecks,
    removals: Removals,
    tie_pledges: TiePledges,
    minority_baseline: MinorityBaseline,
    loss_reporter: LossReporter,
    backups: BackupSource,
    checkpointer: Checkpointer,
    remote_log: RemoteLog,
    cold_monitor: ColdMonitor,
    quarantine_cleaner: QuarantineCleaner,
    genesis_confirmation: GenesisConfirmation,
    reserved_tag: ReservedTagWriter,
    deltas: DeltaExchange,
    files: FileExchange,
    digest_checker: DigestChecker,
    sample_checker: SampleChecker,
    partial_digest_checker: PartialDigestChecker,
    arrivals: ArrivalTimes,
    postponed: PostponedMessages,
    next_timer_at: Micros,
    has_store_maintenance: bool,
    log_bytes: u64,
    log_bytes_written: u64,
    peer_bytes_received: u64,
    cross_region_bytes_received: u64,
    was_serving: bool,
    is_at_connection_limit: bool,
    is_shutting_down: bool,
}

impl Replica {
    /// Loads the checkpoint and the log with blocking I/O.
    pub fn start(
        options: StartOptions,
        file_system: Arc<dyn FileSystem>,
        now: Micros,
    ) -> Result<(Replica, LogWorker, CheckpointWorker), StartError> {
        let (mut alarms, mut outbox) = (Alarms::default(), Outbox::default());
        let (mut state, history, log, directory) = load_state(&options, file_system, &mut alarms, now)?;
        if !state.get_membership().is_member(state.get_id()) {
            return Err(StartError::Removed(format!("replica {:?} has been removed from the cluster", options.name)));
        }
        outbox.announce_changed_members(&state);
        state.configure_writers(options.settings.memory_limit_bytes);
        let mut random = ChaCha8Rng::from_seed(options.seed);
        // `load_state` draws from stream 0 of the same seed.
        random.set_stream(1);
        let replica = Replica {
            updates: UpdatePipeline::new(&options.settings, ChaCha8Rng::from_rng(&mut random)),
            queries: QueryPipeline::new(options.settings.max_waiting_requests),
            unknown_explanations: UnknownExplanations::default(),
            schema_confirmations: SchemaConfirmations::default(),
            operations: Operations::new(
                options.settings.memory_limit_bytes,
                WindowMarks::load(directory.clone())?,
                ChaCha8Rng::from_rng(&mut random),
            ),
            removals: Removals::new(
                DiskLossTracker::load(directory.clone(), &mut state)?,
                Fences::load(directory.clone(), &mut state)?,
                ChaCha8Rng::from_rng(&mut random),
            ),
            tie_pledges: TiePledges::load(directory.clone(), &mut state)?,
            minority_baseline: MinorityBaseline::load(directory.clone(), &state)?,
            backups: BackupSource::new(options.genesis, ChaCha8Rng::from_rng(&mut random)),
            checkpointer: Checkpointer::new(&options.settings, ChaCha8Rng::from_rng(&mut random)),
            cold_monitor: ColdMonitor::new(directory.clone()),
            quarantine_cleaner: QuarantineCleaner::new(directory.clone())?,
            genesis_confirmation: GenesisConfirmation::load(directory.clone())?,
            reserved_tag: ReservedTagWriter::new(directory.clone()),
            deltas: DeltaExchange::new(now, history, &mut random),
            files: FileExchange::load(directory.clone(), &options.settings)?,
            sample_checker: SampleChecker::new(ChaCha8Rng::seed_from_u64(state.get_issuer())),
            partial_digest_checker: PartialDigestChecker::new(ChaCha8Rng::seed_from_u64(!state.get_issuer())),
            digest_checker: DigestChecker::new(
                DivergenceMonitor::load(directory.clone(), &mut state)?,
                ChaCha8Rng::from_rng(&mut random),
            ),
            remote_log: RemoteLog::replay(directory.clone(), &mut state, options.settings.memory_limit_bytes)?,
            rules: Rules::new(options.settings.memory_limit_bytes),
            sync_checks: SyncChecks::default(),
            loss_reporter: LossReporter::default(),
            arrivals: ArrivalTimes::default(),
            postponed: PostponedMessages::default(),
            next_timer_at: now,
            has_store_maintenance: true,
            log_bytes: log.get_size(),
            log_bytes_written: 0,
            peer_bytes_received: 0,
            cross_region_bytes_received: 0,
            was_serving: false,
            is_at_connection_limit: false,
            is_shutting_down: false,
            settings: options.settings,
            state,
            outbox,
            alarms,
            overload_alarm: OverloadAlarm::default(),
        };
        let log_id = LogId::from_incarnation(replica.get_replicator().get_incarnation());
        Ok((replica, LogWorker::new(log, directory.clone(), log_id), CheckpointWorker::new(directory)))
    }

    pub fn get_id(&self) -> ReplicaId {
        self.state.get_id()
    }

    pub fn get_catalog_version(&self) -> u32 {
        self.state.get_catalog().get_version()
    }

    /// Returns the catalog version while this replica has not caught up with any peer, and has no entry or reaches none. Its
    /// catalog may then lack every running member.
    pub fn get_empty_catalog_version(&self) -> Option<u32> {
        let is_empty = self.state.get_table().get_region_bytes().iter().all(|&byte_count| byte_count == 0);
        let replicator = self.state.get_replicator();
        let is_isolated = || replicator.has_probed_peers() && replicator.list_connected_peers().is_empty();
        (!replicator.is_caught_up() && (is_empty || is_isolated())).then(|| self.get_catalog_version())
    }

    pub fn get_schema(&self) -> &Schema {
        self.state.get_store().get_schema()
    }

    /// Yields the names of the keyspaces with an undecided race. They change only with the catalog and `get_decision_count`.
    pub fn iter_race_keyspaces(&self) -> impl Iterator<Item = &str> {
        self.state.get_store().iter_race_keyspaces()
    }

    /// See `Store::is_replay_open`.
    pub fn is_replay_open(&self) -> bool {
        self.state.get_store().is_replay_open()
    }

    pub fn get_decision_count(&self) -> u64 {
        self.state.get_store().get_decision_count()
    }

    /// Whether no replica can have a newer schema.
    pub fn is_schema_current(&self) -> bool {
        self.state.get_store().is_schema_current()
    }

    /// Whether other replicas of this region probably have updates long before this one.
    pub fn is_stale(&self) -> bool {
        let replicator = self.state.get_replicator();
        replicator.is_in_minority()
            || replicator.is_lagging()
            || replicator.is_backlogged() && !replicator.is_region_backlogged()
    }

    /// Lets checkpoints and joins time their steps with a monotonic clock. Without one, all steps count as equally long.
    pub fn set_step_clock(&mut self, read_clock: impl Fn() -> Micros + Clone + Send + 'static) {
        self.state.set_step_clock(Box::new(read_clock.clone()));
        self.checkpointer.read_step_clock = Some(Box::new(read_clock));
    }

    /// Reports whether a client listener refuses connections, which makes other replicas preferable.
    pub fn set_connection_limit_reached(&mut self, is_reached: bool) {
        self.is_at_connection_limit = is_reached;
    }

    /// Returns every member ever added, indexed by `ReplicaId`.
    pub fn get_members(&self) -> &[MemberDefinition] {
        self.state.get_catalog().get_members()
    }

    pub fn get_replicator(&self) -> &Replicator {
        self.state.get_replicator()
    }

    /// Whether this replica has applied every update that the `frontier` of a session token covers or implies.
    pub fn covers_session_frontier(&self, frontier: &Frontier) -> bool {
        frontier.get_positions().iter().all(|&position| self.state.covers_position(position))
    }

    /// Whether `seal_after` is yet to make this replica seal a full round.
    pub fn has_open_appeal_window(&self) -> bool {
        has_open_appeal_window(&self.state)
    }

    /// Returns the group index and the local sequence of each pending event in memory, for the active groups of `keyspace`.
    pub fn list_pending_events(&self, keyspace: &str) -> Vec<(u32, u64)> {
        let (store, schema) = (self.state.get_store(), self.get_schema());
        let triggers =
            schema.find_keyspace(keyspace.as_bytes()).into_iter().flat_map(|keyspace| schema.iter_triggers(keyspace));
        let groups = triggers.flat_map(|trigger| schema.iter_groups(trigger)).filter(|group| group.is_active);
        let list_events = |index| store.iter_pending_events(index, Shard::ALL, 0).map(move |event| (index, event.0));
        groups.flat_map(|group| list_events(group.index)).collect()
    }

    /// Returns the number of race finishers that can get no claim, because their home region has no member.
    pub fn count_unclaimable_finishers(&self) -> u64 {
        let membership = self.state.get_membership();
        let regions = membership.list_regions().filter(|&region| membership.get_region_members(region).is_empty());
        regions.map(|region| self.state.get_store().count_due_claims(region) as u64).sum()
    }

    /// Returns the value of `StartOptions::join_catalog` for the members that this replica knows.
    pub fn encode_join_catalog(&self) -> Vec<u8> {
        JoinCatalog::encode(&self.state).into()
    }

    /// Whether the store holds exactly the applied frontier, so that its digest is a function of that frontier.
    pub fn is_at_frontier(&self) -> bool {
        self.state.is_at_frontier()
    }

    /// Returns about how much memory the repair of the current partition will allocate, or 0 if there is none.
    pub fn get_expected_repair_bytes(&self) -> u64 {
        self.deltas.get_expected_repair_bytes()
    }

    /// A fault for tests: bulk sections stay queued while `is_paused`, as behind a long backlog.
    pub fn pause_bulk_joins(&mut self, is_paused: bool) {
        self.state.pause_bulk_joins(is_paused);
    }

    /// Returns how many updates this process has validated, repetitions included.
    pub fn get_validated_update_count(&self) -> u64 {
        self.updates.validated_update_count
    }

    /// Scans the whole state in one call, with blocking I/O. Returns `None` if that meets a damaged cold file.
    pub fn compute_digest(&mut self) -> Option<u128> {
        let scan = self.state.begin_digest();
        loop {
            if let Some(digest) = self.state.poll_digest(scan) {
                return Some(digest);
            }
            self.state.take_cold_jobs().into_iter().for_each(ColdJob::execute);
            if self.state.get_store().is_scan_waiting(scan) {
                self.state.cancel_scan(scan);
                return None;
            }
        }
    }

    pub fn get_status(&self, digest: Option<u128>) -> Status {
        Status {
            log_bytes: self.log_bytes,
            waiting_request_count: self.queries.get_open_count() as u64,
            is_repairing: self.deltas.is_receiving() || self.state.get_replicator().is_repairing(),
            memory_limit_bytes: self.settings.memory_limit_bytes,
            alarms: self.alarms.list_descriptions(),
            rules: self.rules.list_statuses(&self.state),
            counters: self.collect_counters(),
            refusals: self.outbox.list_refusal_counts().collect(),
            ..build_status(&self.state, &self.arrivals, &self.removals.loss_tracker, digest)
        }
    }

    fn collect_counters(&self) -> Counters {
        let (updates, deltas) = (self.updates.open.get_counters(), self.deltas.get_counters());
        let replication = self.state.get_replicator().get_counters();
        let cold = self.state.get_store().get_cold_statistics();
        let [rule_updates, rejected_rule_updates] = self.rules.get_update_counts();
        Counters {
            rule_updates,
            rejected_rule_updates,
            acknowledged_updates: updates.acknowledged_updates,
            refused_updates: updates.refused_updates,
            unknown_updates: updates.unknown_updates,
            applied_updates: self.state.get_store().get_statistics().applied_update_count,
            queries: self.queries.get_query_count(),
            closed_streams: replication.closed_streams,
            fetched_batches: replication.fetched_batches,
            state_deltas: deltas.installed_count,
            state_delta_bytes: deltas.downloaded_bytes,
            checkpoints: self.checkpointer.get_checkpoint_count(),
            digest_mismatches: self.get_digest_mismatch_count(),
            log_bytes_written: self.log_bytes_written,
            cold_loads: cold.load_count,
            cold_flushed_bytes: cold.flushed_bytes,
            cold_merged_bytes: cold.merged_bytes,
            peer_bytes_sent: self.outbox.get_peer_bytes_sent(),
            peer_bytes_received: self.peer_bytes_received,
            cross_region_bytes_received: self.cross_region_bytes_received,
        }
    }

    pub fn handle_input(&mut self, now: Micros, input: Input) {
        self.state.set_time(now);
        let Replica { state, outbox, .. } = self;
        if !matches!(
            input,
            Input::Message { .. }
                | Input::RoutedMessage { .. }
                | Input::ShardResponse { .. }
                | Input::Admin { request: AdminRequest::GetStatus { .. } | AdminRequest::GetRuleReport, .. }
        ) {
            state.record_activity();
        }
        match input {
            Input::Request { id, request: Request::Updates(updates) } => {
                self.updates.submit_request(state, outbox, Requester::Client(id), updates)
            }
            Input::CreateBoundWriter { id, is_spanning, creator } => {
                self.updates.writer_issuer.submit_bound_request(state, outbox, id, is_spanning, creator)
            }
            Input::UpdatesWithContext { id, updates, context } => {
                self.updates.submit_request_with_context(state, outbox, id, updates, context)
            }
            Input::Request { id, request: Request::Queries { queries, after, wait_ms } } => {
                self.queries.submit_request(state, outbox, id, queries, after, wait_ms)
            }
            Input::ShortenWait { id } => self.queries.shorten_wait(now, id),
            Input::BackdateQueries { id, delay } => self.queries.backdate_request(id, delay),
            Input::CancelRequest { id } => self.queries.cancel_request(state, id),
            Input::Admin { id, request } => self.handle_admin_request(id, request),
            Input::Message { source, message } if state.get_membership().is_member(source) => {
                self.count_received_bytes(source, message.len());
                self.handle_message(source, message);
            }
            Input::RoutedMessage { source, message, byte_count } if state.get_membership().is_member(source) => {
                state.handle_message(source, *message);
                self.count_received_bytes(source, byte_count);
            }
            Input::PeerDisconnected { peer } if state.get_membership().is_member(peer) => {
                state.handle_disconnect(peer);
            }
            Input::Message { .. } | Input::RoutedMessage { .. } | Input::PeerDisconnected { .. } => {}
            Input::RemovedPeerAcceptsUpdates { peer } => self.removals.loss_tracker.record_removed_writer(state, peer),
            Input::RemovalAnnounced { peer } => {
                outbox.send_message(state, peer, PeerMessage::ReportLastUpdates(list_last_updates(state)))
            }
            Input::RemovedPeerReport { peer, last_updates } => {
                if has_unaccepted_update(state, peer, &last_updates) {
                    self.removals.loss_tracker.record_removed_writer(state, peer);
                }
            }
            Input::CatalogRequested { peer, version } => {
                if state.get_membership().is_member(peer) && version < state.get_catalog().get_version() {
                    send_catalog(state, outbox, peer, version);
                }
            }
            Input::UnknownPeerCatalog { message } => {
                if let Ok(PeerMessage::Catalog { previous_version, changes }) =
                    Envelope::decode(&message).and_then(|envelope| envelope.decode_body())
                    && self.get_empty_catalog_version().is_some()
                {
                    self.state.extend_catalog(previous_version, changes);
                    self.handle_catalog_changes();
                }
            }
            Input::ShardResponse { id, response } => self.rules.handle_shard_response(now, id, *response),
            Input::Disk(event) => self.handle_disk_event(event),
            Input::BeginShutdown => {
                self.is_shutting_down = true;
                self.checkpointer.begin_shutdown(state.get_time());
                state.begin_shutdown();
            }
        }
    }

    pub fn get_frame_router(&self) -> FrameRouter {
        self.outbox.get_frame_router(&self.state)
    }

    fn count_received_bytes(&mut self, source: ReplicaId, byte_count: usize) {
        self.peer_bytes_received += byte_count as u64;
        self.cross_region_bytes_received += if self.state.is_local(source) { 0 } else { byte_count as u64 };
    }

    fn handle_admin_request(&mut self, id: RequestId, request: AdminRequest) {
        let Replica { state, outbox, .. } = self;
        let request = match unwrap_shard_request(state, request) {
            Ok(request) => request,
            Err(error) => return outbox.send_admin_response(id, Err(error)),
        };
        let response = match request {
            AdminRequest::GetStatus { include_digest: false } => return self.send_status(id, None),
            AdminRequest::GetStatus { include_digest: true } => {
                return match self.digest_checker.get_current_digest(state) {
                    Some(digest) => self.send_status(id, Some(digest)),
                    None => self.digest_checker.request_digest(state, id),
                };
            }
            AdminRequest::Explain { key } => match explain_key(state, &self.arrivals, &self.rules, key) {
                Err(error) if find_unknown_name_error(&error).is_some() => {
                    return self.unknown_explanations.insert_request(state, id, error);
                }
                result => result.map(Box::new).map(AdminResponse::Explanation),
            },
            AdminRequest::CreateWriter => {
                return self.updates.writer_issuer.submit_request(WriterRequester::Client(id), None, state.get_time());
            }
            AdminRequest::CreateSpanningWriter => {
                return self.updates.writer_issuer.submit_spanning_request(state, outbox, id, None);
            }
            // The server answers it in a deployment with shards.
            AdminRequest::ListShards => Err(CommandError::new_malformed("this cluster has no shards")),
            AdminRequest::InShard { .. } => unreachable!("unwrap_shard_request returns no InShard"),
            AdminRequest::ListOrigins => {
                let origins = state.get_replicator().list_origins().into_iter();
                Ok(AdminResponse::Origins(origins.map(|origin| state.get_member_name(origin).to_owned()).collect()))
            }
            AdminRequest::GetSchema => Ok(AdminResponse::Schema(state.format_schema())),
            AdminRequest::GetConfirmedSchema => return self.schema_confirmations.submit_request(state, outbox, id),
            AdminRequest::StartRegion => start_region(state),
            AdminRequest::GetJoinCatalog => describe_join(state),
            AdminRequest::RemoveReplica { name } => {
                return self.removals.submit_request(state, outbox, id, vec![name], false);
            }
            AdminRequest::DeclareDestroyed { names } => {
                return self.removals.submit_request(state, outbox, id, names, true);
            }
            AdminRequest::RemoveRegion { region } => match self.removals.remove_region(state, id, &region) {
                Ok(()) => return,
                Err(error) => Err(error),
            },
            AdminRequest::BeginBackup { .. } | AdminRequest::ReadBackup { .. }
                if state.get_replicator().is_suspended() =>
            {
                Err(CommandError::new(ErrorCode::Refused, "the state of this replica differs from that of a peer"))
            }
            AdminRequest::BeginBackup { allow_incomplete, is_spanning_only, base_position } => {
                let options = BackupOptions { allow_incomplete, is_spanning_only, base_position };
                return self.backups.begin_backup(state, outbox, id, options);
            }
            AdminRequest::ReadBackup { backup_id, chunk_index } => {
                return self.backups.read_backup(state.get_time(), outbox, id, backup_id, chunk_index);
            }
            AdminRequest::ImportBaseline { updates } => match PackedUpdates::parse(updates.0) {
                Ok(updates) => return self.updates.submit_request(state, outbox, Requester::Baseline(id), updates),
                Err(error) => Err(error),
            },
            AdminRequest::ImportUpdates { updates } => match PackedUpdates::parse(updates.0) {
                Ok(updates) => return self.updates.submit_request(state, outbox, Requester::Import(id), updates),
                Err(error) => Err(error),
            },
            AdminRequest::ImportWithSchema { updates, mode, group_count } => match PackedUpdates::parse(updates.0) {
                Ok(updates) => return self.updates.submit_import(state, outbox, id, updates, mode, group_count),
                Err(error) => Err(error),
            },
            AdminRequest::ApplyRuleUpdates { updates } => match self.rules.admit_remote_updates(state, updates.0) {
                Ok(updates) => return self.updates.submit_request(state, outbox, Requester::RemoteRule(id), updates),
                Err(error) => Err(error),
            },
            AdminRequest::GetRuleReport => Ok(AdminResponse::RuleReport(self.rules.build_report(state))),
            AdminRequest::CheckPeerSyncs => return self.sync_checks.begin_check(state, outbox, id),
            AdminRequest::CheckAdditions { replicas } => Operations::check_additions(state, &replicas),
            AdminRequest::CheckAddresses { replicas } => Operations::check_addresses(state, &replicas),
            AdminRequest::ApplySchema { .. }
            | AdminRequest::PlanSchema { .. }
            | AdminRequest::CheckKeyspace { .. }
            | AdminRequest::RetireKeyspace { .. }
            | AdminRequest::SealKeyspace { .. }
            | AdminRequest::DropGroup { .. }
            | AdminRequest::DropTrigger { .. }
            | AdminRequest::MoveKeyspace { .. }
            | AdminRequest::PlanMove { .. }
            | AdminRequest::PrepareMove { .. }
            | AdminRequest::CancelMove { .. }
            | AdminRequest::PlanMoveCancellation { .. }
            | AdminRequest::CancelNamedMove { .. }
            | AdminRequest::AcceptLoss
            | AdminRequest::AcceptNamedLosses { .. }
            | AdminRequest::ActivateWireVersion { .. }
            | AdminRequest::SetAddresses { .. }
            | AdminRequest::DrainRegion { .. }
            | AdminRequest::CheckDrain { .. }
            | AdminRequest::AddReplicas { .. } => {
                return self.operations.submit_request(state, outbox, id, request);
            }
        };
        outbox.send_admin_response(id, response);
    }

    fn send_status(&mut self, id: RequestId, digest: Option<u128>) {
        let status = Box::new(self.get_status(digest));
        self.outbox.send_admin_response(id, Ok(AdminResponse::Status(status)));
    }

    fn handle_message(&mut self, source: ReplicaId, encoded: Bytes) {
        match self.decode_message(source, &encoded) {
            Ok(Some((header, message))) => self.dispatch_message(source, &header, message),
            Ok(None) => {}
            Err(_) => tracing::warn!(source = source.0, "dropped a malformed peer message"),
        }
    }

    /// Returns `None` if the message is postponed or dropped because of its header.
    fn decode_message<'a>(
        &mut self,
        source: ReplicaId,
        encoded: &'a Bytes,
    ) -> postcard::Result<Option<(MessageHeader<'a>, PeerMessage)>> {
        let envelope = Envelope::decode(encoded)?;
        if !check_history(&mut self.state, &mut self.alarms, source, envelope.header.history_ids) {
            return Ok(None);
        }
        if envelope.header.catalog_version > self.get_catalog_version() && !envelope.is_catalog() {
            self.postpone_message(source, encoded.clone());
            return Ok(None);
        }
        if envelope.is_versioned() && !self.accept_wire_version(source, &envelope.header) {
            return Ok(None);
        }
        envelope.decode_body().map(|message| Some((envelope.header, message)))
    }

    /// Returns whether a message of `source`, whose catalog is not newer, has a supported version that has been active.
    fn accept_wire_version(&mut self, source: ReplicaId, header: &MessageHeader<'_>) -> bool {
        let supported = self.state.get_supported_wire_versions();
        if header.wire_version >= supported.oldest {
            return header.wire_version <= self.state.get_wire_version();
        }
        if header.catalog_version < self.get_catalog_version() {
            // The header of this request makes `source` fetch the activations that it lacks.
            self.request_catalog(source);
        } else if !self.alarms.is_raised(WIRE_VERSION_ALARM_KIND) {
            let description = format!(
                "replica {:?} sends wire version {}, but this executable supports only {supported}: go back to a \
                 release that supports both, and run `latchdb replica activate-version {}` before this upgrade",
                self.state.get_member_name(source),
                header.wire_version,
                supported.oldest
            );
            self.alarms.raise_alarm(WIRE_VERSION_ALARM_KIND, description);
        }
        false
    }

    /// Returns how often a digest of the state or of a final key has differed from that of a peer.
    pub fn get_digest_mismatch_count(&self) -> u64 {
        self.digest_checker.get_mismatch_count()
            + self.sample_checker.get_mismatch_count()
            + self.partial_digest_checker.get_mismatch_count()
    }

    fn dispatch_message(&mut self, source: ReplicaId, header: &MessageHeader<'_>, message: PeerMessage) {
        let Replica { state, outbox, alarms, .. } = self;
        if !matches!(
            message,
            PeerMessage::Replication(_)
                | PeerMessage::ReportDigest { .. }
                | PeerMessage::QueryPartialDigest(_)
                | PeerMessage::ReportPartialDigest(_)
                | PeerMessage::QueryClock(_)
                | PeerMessage::ReportClock { .. }
                | PeerMessage::VerifySamples(_)
                | PeerMessage::ReportSampleVerdicts { .. }
        ) {
            state.record_activity();
        }
        match message {
            PeerMessage::Catalog { previous_version, changes } => {
                state.extend_catalog(previous_version, changes);
                self.handle_catalog_changes();
            }
            PeerMessage::QueryClock(query) => outbox.send_message(
                state,
                source,
                PeerMessage::ReportClock { query, wall_clock: state.read_wall_clock() },
            ),
            PeerMessage::ReportClock { query, wall_clock } => {
                self.operations.handle_clock_report(state, source, query, wall_clock)
            }
            PeerMessage::RequestCatalog => send_catalog(state, outbox, source, header.catalog_version),
            PeerMessage::Replication(message) => state.handle_message(source, message),
            PeerMessage::Delta(_) | PeerMessage::Forward(_) | PeerMessage::ForwardWithTokens { .. } => {}
            PeerMessage::DeltaWithTimestamp { message, max_timestamp } => {
                state.observe_delta_timestamp(max_timestamp);
                let host = &mut RepairHost { state, outbox, remote_log: &mut self.remote_log };
                self.files.inspect_delta_message(host, source, &message);
                self.deltas.handle_message(host, source, message)
            }
            PeerMessage::FileCopy(message) => {
                let host = &mut RepairHost { state, outbox, remote_log: &mut self.remote_log };
                self.files.handle_message(host, (&mut self.deltas, &mut self.checkpointer), source, message)
            }
            PeerMessage::ForwardWithTimeouts {
                request,
                tokens,
                token_timeout,
                timeouts,
                ranks,
                connection_schema,
                denied_creators,
                memory_pressure,
            } => {
                if let Some(tokens) =
                    tokens.map_or(Some(UpdateTokens::default()), |tokens| UpdateTokens::decode(&tokens))
                {
                    let tokens = (tokens, token_timeout);
                    self.updates.submit_forwarded_request(
                        state,
                        outbox,
                        source,
                        request,
                        tokens,
                        ForwardOptions { timeouts, ranks, connection_schema, denied_creators, memory_pressure },
                    )
                }
            }
            PeerMessage::ForwardReply { issuer, id, failures, frontier } => {
                if issuer == state.get_issuer() {
                    self.updates.forwarder.handle_reply(id, failures, frontier);
                }
            }
            PeerMessage::RequestWriter { id } => {
                self.updates.writer_issuer.submit_request(WriterRequester::Peer { source, id }, None, state.get_time())
            }
            PeerMessage::RequestBoundWriter { id, creator } => {
                let requester = WriterRequester::Peer { source, id };
                self.updates.writer_issuer.submit_request(requester, Some(creator), state.get_time())
            }
            PeerMessage::RequestAudit { id, frontier } => {
                self.updates.redeliveries.audit_requests.insert_request(state.get_time(), source, id, frontier)
            }
            PeerMessage::ConfirmAudit { id } => self.updates.redeliveries.handle_confirmation(source, id),
            PeerMessage::RequestSync { id } => self.sync_checks.handle_request(state, source, id),
            PeerMessage::ConfirmSync { id } => self.sync_checks.handle_confirmation(source, id),
            PeerMessage::Writer { id, result } => self.updates.writer_issuer.handle_reply(state, outbox, id, result),
            PeerMessage::BackupLog(message) => self.backups.handle_message(state, outbox, source, message),
            PeerMessage::RequestReport { id, removed } => {
                self.removals.send_report(state, outbox, source, id, &removed)
            }
            PeerMessage::ReportUnclosedLosses(streams) => state.handle_loss_report(streams),
            PeerMessage::QueryProcess { incarnation } => {
                let is_rolled_back = state.check_rollback(incarnation);
                outbox.send_message(state, source, PeerMessage::ReportProcess { incarnation, is_rolled_back })
            }
            PeerMessage::ReportProcess { incarnation, is_rolled_back } => {
                self.removals.loss_tracker.handle_process_report(source, incarnation, is_rolled_back)
            }
            PeerMessage::QueryCopy { log, processes } => {
                outbox.send_message(state, source, build_copy_report(state, log, &processes))
            }
            PeerMessage::ReportCopy { log, is_copied } => {
                self.removals.loss_tracker.processes.handle_copy_report(source, log, is_copied)
            }
            PeerMessage::RegisterLog(log_id) => self.removals.confirm_registration(state, outbox, source, log_id),
            PeerMessage::ConfirmLogRegistration(log_id) => {
                self.removals.loss_tracker.registration.handle_confirmation(state, source, log_id)
            }
            PeerMessage::QueryLeavers { id, leavers } => {
                self.removals.send_leaver_report(state, outbox, source, id, &leavers)
            }
            PeerMessage::ReportLeavers { id, report } => self.removals.handle_leaver_report(source, id, report),
            PeerMessage::RequestFence { id, removed, fence } => {
                self.removals.handle_fence_request(state, outbox, source, id, &removed, fence)
            }
            PeerMessage::RequestLiftPermit { id, fence } => {
                self.removals.send_lift_permit(state, outbox, source, id, fence)
            }
            PeerMessage::PermitLift { id, incarnation } => {
                self.removals.fences.handle_lift_permit(source, id, incarnation)
            }
            PeerMessage::RequestTiePledge { id, request } => {
                self.tie_pledges.handle_request(state, outbox, source, id, request)
            }
            PeerMessage::ReportTiePledge { id, held } => self.tie_pledges.handle_report(source, id, held),
            PeerMessage::QueryMinorityBaseline => self.minority_baseline.send_report(state, outbox, source),
            PeerMessage::ReportMinorityBaseline(bytes) => self.minority_baseline.handle_report(source, bytes),
            PeerMessage::QueryRemoval(removed) => {
                self.removals.loss_tracker.confirmed_removals.send_reply(state, outbox, source, removed)
            }
            PeerMessage::ReportRemoval { removed, is_confirmed } => {
                self.removals.loss_tracker.confirmed_removals.handle_reply(source, removed, is_confirmed)
            }
            PeerMessage::ConfirmRemoval(replicas) => self.removals.loss_tracker.confirm_removal(state, &replicas),
            PeerMessage::Report { id, report } => {
                self.operations.handle_report(source, id, &report);
                self.removals.handle_report(state, source, id, &report);
            }
            PeerMessage::RequestStreams { id, old_event_check } => {
                self.operations.handle_stream_request(state, outbox, &mut self.updates, source, id, old_event_check)
            }
            PeerMessage::ReportStreams { .. } | PeerMessage::ReportLastUpdates(_) => {}
            PeerMessage::ReportStreams2 { id, report, pairs } => {
                self.operations.handle_stream_report(state, source, id, &report, &pairs);
                self.operations.relay.relay_report(state, outbox, source, id, report, pairs)
            }
            PeerMessage::RelayStreamRequest { id, old_event_check, destinations } => {
                self.operations.relay.relay_request(state, outbox, source, id, old_event_check, destinations)
            }
            PeerMessage::RelayedStreamReport { id, reporter, report, pairs } => {
                if state.get_membership().is_member(reporter) {
                    self.operations.handle_stream_report(state, reporter, id, &report, &pairs)
                }
            }
            PeerMessage::QueryPartialDigest(query) => self.partial_digest_checker.handle_query(source, query),
            PeerMessage::ReportPartialDigest(report) => self.partial_digest_checker.handle_report(source, report),
            PeerMessage::VerifySamples(query) => self.sample_checker.handle_query(state.get_time(), source, query),
            PeerMessage::ReportSampleVerdicts { round_id, verdicts } => {
                self.sample_checker.handle_report(source, round_id, verdicts)
            }
            PeerMessage::ReportDigest { position_hash, digest } => {
                if !self.deltas.is_receiving() {
                    self.digest_checker.check_report(state, outbox, alarms, source, position_hash, digest);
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
        self.request_catalog(source);
    }

    fn request_catalog(&mut self, source: ReplicaId) {
        if self.state.get_time() >= self.postponed.next_request_at {
            self.postponed.next_request_at = self.state.get_time() + CATALOG_REQUEST_INTERVAL;
            self.outbox.send_message(&self.state, source, PeerMessage::RequestCatalog);
        }
    }

    /// Announces added members, and handles the messages that waited for a newer catalog.
    fn handle_catalog_changes(&mut self) {
        let catalog_version = self.state.get_catalog().get_version();
        if std::mem::replace(&mut self.postponed.catalog_version, catalog_version) != catalog_version {
            self.outbox.announce_changed_members(&self.state);
            self.alarms.clear_alarm(WIRE_VERSION_ALARM_KIND);
            self.postponed.byte_count = 0;
            for (source, encoded) in std::mem::take(&mut self.postponed.messages) {
                self.handle_message(source, encoded);
            }
        }
    }

    fn handle_disk_event(&mut self, event: DiskEvent) {
        let Replica { state, outbox, alarms, .. } = self;
        match event.0 {
            DiskOutcome::Checkpoint(result) => self.checkpointer.handle_completion(state, outbox, alarms, result),
            DiskOutcome::Log { result, catalog_version, log_bytes, written_bytes } => {
                outbox.handle_catalog_sync(catalog_version);
                self.log_bytes = log_bytes;
                self.log_bytes_written += written_bytes;
                self.checkpointer.record_log_write(written_bytes);
                match result {
                    Ok(ticket) => state.handle_sync(ticket),
                    Err(error) => {
                        alarms.raise_alarm("log_failed", format!("cannot write the log: {error}"));
                        outbox.handle_log_failure();
                        state.handle_sync_failure();
                    }
                }
            }
        }
    }

    /// Outputs what the inputs so far have caused, and the frames that are due. `run_turn` does so too, but later.
    pub fn send_due_messages(&mut self) {
        self.state.flush_frames();
        self.outbox.collect_outputs(&mut self.state);
    }

    /// Runs timers and about a millisecond of queued work at most.
    pub fn run_turn(&mut self, now: Micros) {
        self.begin_turn(now);
        self.finish_turn();
    }

    /// The part of `run_turn` before the joins of bulk sections. If there are many, it outputs what need not wait for them,
    /// and returns `true`. No input may precede `finish_turn`. See `journal/early-outputs.md`.
    pub fn begin_turn(&mut self, now: Micros) -> bool {
        let Replica { state, outbox, .. } = self;
        state.set_time(now);
        self.remote_log.report_synced_entries(state, outbox);
        let has_postponed_sections = state.join_urgent_sections(self.deltas.has_urgent_scan(state.get_time()));
        if has_postponed_sections {
            self.updates.run_turn(state, outbox);
            self.queries.answer_woken_requests(state, outbox);
            // The timers measure the backlog, so they must follow the bulk joins.
            state.flush_frames();
            self.remote_log.write_entries(state, outbox);
            self.collect_turn_outputs();
        }
        has_postponed_sections
    }

    pub fn finish_turn(&mut self) {
        self.state.join_postponed_sections();
        self.next_timer_at = self.next_timer_at.min(self.state.get_time() + self.get_replicator().get_timer_interval());
        if self.state.get_time() >= self.next_timer_at {
            self.run_timers();
        }
        let Replica { state, outbox, .. } = self;
        let host = &mut RepairHost { state, outbox, remote_log: &mut self.remote_log };
        self.files.run_turn(host, &mut self.deltas, &mut self.alarms);
        self.deltas.run_turn(host);
        self.has_store_maintenance = state.run_maintenance();
        self.rules.run_turn(state, outbox, &mut self.updates, !self.is_shutting_down);
        self.updates.run_turn(state, outbox);
        state.record_update_queue_delay(self.updates.get_queue_delay(state.get_time()));
        self.queries.run_turn(state, outbox);
        state.run_timers();
        self.remote_log.write_entries(state, outbox);
        self.checkpointer.run_turn(state, outbox);
        self.backups.run_turn(state, outbox);
        self.partial_digest_checker.run_turn(state);
        if let Some((digest, requests)) = self.digest_checker.run_turn(state) {
            requests.into_iter().for_each(|id| self.send_status(id, digest));
        }
        self.collect_turn_outputs();
    }

    /// The frames that a relay holds become due when `collect_outputs` publishes what it has applied.
    fn collect_turn_outputs(&mut self) {
        self.outbox.collect_outputs(&mut self.state);
        if self.get_replicator().get_router().has_due_frames(self.state.get_time()) {
            self.send_due_messages();
        }
    }

    /// Runs only the part of a turn that evaluates queries. It suffices after `Input::Request` with queries, as long as
    /// the deadline of the last turn has not passed.
    pub fn run_query_turn(&mut self) {
        self.queries.run_turn(&mut self.state, &mut self.outbox);
        self.outbox.collect_outputs(&mut self.state);
    }

    /// Returns the response to `queries` without a wait, unless they need `Input::Request`. It causes no output, and must be
    /// called before the deadline of the last turn.
    pub fn answer_immediately(
        &mut self,
        now: Micros,
        queries: &PackedQueries,
        token: Option<Arc<SessionToken>>,
    ) -> Option<Response> {
        self.check_wire_version().ok()?;
        self.queries.answer_immediately(&mut self.state, now, queries, token)
    }

    fn run_timers(&mut self) {
        self.state.update_deferral();
        self.state.run_loss_timers();
        self.state.learn_final_changes();
        self.handle_catalog_changes();
        let Replica { state, outbox, alarms, .. } = self;
        self.next_timer_at = state.get_time() + state.get_replicator().get_timer_interval();
        self.updates.expire_sub_requests(state, outbox);
        self.queries.check_lagging_requests(state, outbox);
        self.operations.run_timers(state, outbox, &mut self.updates);
        let rule_step = self.rules.run_timers(state, outbox);
        self.operations.run_rule_step(state, outbox, &mut self.updates, rule_step);
        self.unknown_explanations.run_timers(state, outbox);
        self.schema_confirmations.run_timers(state, outbox);
        self.sync_checks.run_timers(state, outbox);
        self.removals.run_timers(state, outbox);
        self.removals.fences.update_alarm(state, alarms);
        self.tie_pledges.run_timers(state, outbox);
        self.minority_baseline.run_timers(state, outbox);
        self.backups.run_timers(state, &self.deltas, outbox);
        self.updates.memory_pressure = check_memory(state, alarms, self.settings.memory_limit_bytes);
        let memory_limit = (self.updates.memory_pressure != MemoryPressure::Normal).then_some(Impairment::MemoryLimit);
        state.set_reached_limit(memory_limit.or(self.is_at_connection_limit.then_some(Impairment::ConnectionLimit)));
        self.arrivals.run_timers(state);
        self.cold_monitor.run_timers(state, alarms, &self.settings);
        self.quarantine_cleaner.run_timers(state, self.checkpointer.get_checkpoint_count() > 0);
        check_region_start(state, alarms);
        self.deltas.run_timers(&mut RepairHost { state, outbox, remote_log: &mut self.remote_log });
        self.digest_checker.run_timers(state, outbox, self.deltas.is_idle());
        self.sample_checker.run_timers(state, outbox, alarms, &mut self.digest_checker.divergence);
        let divergence = &mut self.digest_checker.divergence;
        self.partial_digest_checker.run_timers(state, outbox, alarms, divergence, self.deltas.is_idle());
        self.digest_checker.divergence.run_timers(state, alarms);
        // A replica that has caught up may be the second copy of batches that its disk had lost.
        if state.get_replicator().is_serving() && !std::mem::replace(&mut self.was_serving, true) {
            tracing::info!("caught up");
            self.checkpointer.request_checkpoint(state.get_time());
        }
        self.reserved_tag.run_timers(state);
        self.genesis_confirmation.run_timers(state);
        if self.genesis_confirmation.is_confirmed() {
            self.checkpointer.run_timers(state, outbox, &self.deltas);
        }
        self.remote_log.run_timers(state, &mut self.checkpointer);
        self.loss_reporter.run_timers(state, outbox);
        check_lost_logs(state, alarms);
        check_rollback(state, alarms);
        check_restore_suspension(state, alarms);
        check_replication(state, alarms);
        self.overload_alarm.run_timers(state.get_time(), alarms, |reason| outbox.get_refusal_count(reason));
        if self.is_shutting_down
            && self.updates.is_idle()
            && !state.get_replicator().is_handover_pending()
            && !self.tie_pledges.is_handover_pending(state)
            && self.checkpointer.poll_shutdown(state)
        {
            self.is_shutting_down = false;
            outbox.announce_shutdown();
        }
    }

    /// Fails once the cluster has activated a wire version that this replica does not support. It has no output from
    /// then on, as if it had crashed, and the driver must stop it.
    pub fn check_wire_version(&self) -> Result<(), StartError> {
        self.settings.wire_versions.check_activation(self.state.get_catalog().get_activated_wire_version())
    }

    /// Whether this replica has copied the files of a peer. It applies nothing any more, and the driver must start a new process.
    pub fn is_restart_due(&self) -> bool {
        self.files.is_committed()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.check_wire_version().ok()?;
        self.outbox.poll_output()
    }

    /// Returns disk work that the driver executes in any order, on other threads. It runs a turn after each job.
    pub fn take_cold_jobs(&mut self) -> impl Iterator<Item = ColdJob> + use<> {
        let jobs = [
            self.cold_monitor.take_job(),
            self.quarantine_cleaner.take_job(),
            self.genesis_confirmation.take_job(),
            self.reserved_tag.take_job(),
            self.remote_log.take_job(),
            self.digest_checker.divergence.take_job(),
            self.removals.loss_tracker.take_job(),
            self.removals.fences.take_job(),
            self.tie_pledges.take_job(),
            self.minority_baseline.take_job(),
            self.operations.take_job(),
        ];
        self.state.take_cold_jobs().into_iter().chain(jobs.into_iter().flatten()).chain(self.files.take_jobs())
    }

    /// Returns when `run_turn` is next due. It is not in the future while work remains.
    pub fn get_next_deadline(&self) -> Micros {
        let deadlines = [
            Some(self.state.get_replicator().get_next_deadline(self.state.may_apply_entries())),
            self.updates.get_deadline(&self.state),
            self.updates.forwarder.get_deadline(),
            self.queries.get_deadline(),
            self.rules.get_deadline(&self.state, &self.updates),
            self.checkpointer.get_deadline(),
            self.backups.get_deadline(),
            self.deltas.get_deadline(),
            (self.state.has_joinable_sections()
                || self.has_store_maintenance
                || self.partial_digest_checker.has_work(&self.state)
                || self.digest_checker.has_work(&self.state))
            .then_some(0),
        ];
        deadlines.into_iter().flatten().fold(self.next_timer_at, Micros::min).max(self.state.get_time())
    }
}

fn send_catalog(state: &ReplicatedState, outbox: &mut Outbox, peer: ReplicaId, previous_version: u32) {
    let changes = state.get_catalog().list_page(previous_version);
    outbox.send_message(state, peer, PeerMessage::Catalog { previous_version, changes })
}

/// Returns whether `peer`, which sent `history_ids`, has this replica's history, which it may thereby select. Raises an
/// alarm otherwise.
fn check_history(state: &mut ReplicatedState, alarms: &mut Alarms, peer: ReplicaId, history_ids: &[u8]) -> bool {
    const ALARM_KIND: &str = "history_mismatch";
    let Err(region) = state.bind_histories(history_ids) else { return true };
    if !alarms.is_raised(ALARM_KIND) {
        let description = format!(
            "replica {:?} has another history of region {:?}, and its messages are dropped: one of the two \
             histories was started from copies of newly initialized data directories",
            state.get_member_name(peer),
            state.get_catalog().get_regions()[usize::from(region.0)]
        );
        alarms.raise_alarm(ALARM_KIND, description);
    }
    false
}
