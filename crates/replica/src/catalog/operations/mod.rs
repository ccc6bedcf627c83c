//! Operator requests that change the schema or the members.
//!
//! Each step plans against the current catalog, so a request that timed out or lost a race can simply be repeated.

mod barrier;
mod bulk_pacer;
mod checkpoint_barrier;
mod clock_poll;
mod completion;
mod deadline_sealer;
mod dropping;
mod key_move;
mod keyspace_close;
mod keyspace_seal;
mod loss_acceptance;
mod members;
mod report_requests;
mod rule_sources;
mod rule_steps;
mod schema_checks;
mod seal_requests;
mod task;
mod timeout_causes;
mod undecided_requests;
mod upgrade;
pub(crate) mod window_marks;

use std::collections::BTreeMap;

use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};
use latchdb_command::{CommandError, ErrorCode, Frontier, PackedUpdates, ReplicaId, Timestamp};
use latchdb_replication::{Micros, SECOND};
use latchdb_schema::{Schema, SchemaChange, SchemaError};
use latchdb_store::MoveCursor;
use rand_chacha::ChaCha8Rng;

pub(crate) use self::clock_poll::ClockQuery;
use self::completion::Completion;
use self::deadline_sealer::DeadlineSealer;
pub(crate) use self::deadline_sealer::has_open_appeal_window;
use self::key_move::{KeyMover, plan_move_cancellation, plan_named_cancellation};
use self::keyspace_seal::is_finality_held;
pub(crate) use self::keyspace_seal::resolve_deferred_seals;
use self::members::{has_removed_voter, plan_additions, plan_address_changes};
use self::report_requests::RequestRelay;
use self::rule_sources::RuleBacklogWait;
use self::rule_steps::plan_rule_wait;
use self::schema_checks::check_schema_changes;
use self::seal_requests::SealRequestReader;
use self::task::Task;
use self::timeout_causes::add_timeout_causes;
use self::undecided_requests::{adjust_error, build_outdated_schema_error, depends_on_catalog};
use self::upgrade::{VersionActivation, find_automatic_activation};
use crate::catalog::CatalogChange;
use crate::catalog::join_catalog::JoinCatalog;
use crate::interface::RequestId;
use crate::membership::peer_reports::ReportCollector;
use crate::membership::region_start::list_region_genesis_proposers;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;
use crate::wire::{OldEventCheck, PairReport, PeerReport, StreamReport};

const OPERATION_TIMEOUT: Micros = 4 * SECOND;
/// How long a final schema change waits for the other members to confirm it, within `OPERATION_TIMEOUT`.
const CONFIRMATION_TIMEOUT: Micros = 2 * SECOND;
/// While a voter change is due, a schema change starts this late, so that a series of them leaves it the catalog in between.
const VOTER_CHANGE_DELAY: Micros = SECOND;
const MAX_OPERATION_COUNT: usize = 16;
const NOT_FINAL: CommandError =
    CommandError::new_static(ErrorCode::Unknown, "the change is not final yet; repeat the request");

/// By schema index, the search of `DrainRegion` or `RetireKeyspace` in each sealed keyspace, or `None` once it has ended.
type DisputeCursors = BTreeMap<u32, Option<MoveCursor>>;

enum Step {
    Done,
    /// With the reply if the request times out during this wait.
    Wait(CommandError),
    Propose(CatalogChange, Vec<String>),
    /// Submits privileged updates, and then plans again.
    Submit(PackedUpdates),
}

struct CatalogOperation {
    /// `None` if this replica has made the request itself.
    id: Option<RequestId>,
    request: AdminRequest,
    deadline: Micros,
    timeout_error: CommandError,
    task: Task,
    /// The changes that `Completion` must make before the request succeeds.
    awaited_changes: Vec<SchemaChange>,
    /// The keyspaces whose races `Completion` must confirm before the request succeeds.
    awaited_race_keyspaces: Vec<String>,
    /// Starts once the schema is final here. A peer answers only when it has this replica's catalog version.
    collector: Option<ReportCollector>,
    /// Set if the change is no catalog version. A peer confirms it with these positions, and an unreachable one is not awaited.
    confirmed_frontier: Option<Frontier>,
    move_cursor: MoveCursor,
    /// What the search of `move_cursor` has found and passed.
    inconvertible_key: Option<Vec<u8>>,
    dispute_cursors: DisputeCursors,
    rule_backlogs: RuleBacklogWait,
    version_activation: Option<VersionActivation>,
    /// The key that must become final before `AcceptLoss` succeeds.
    finality_check_key: Option<Vec<u8>>,
    memory_limit_bytes: Option<u64>,
    /// A rejection that waits for a confirmation of the catalog, with the version against which it was planned.
    unconfirmed_rejection: Option<(u32, CommandError)>,
}

pub(crate) struct Operations {
    running: Vec<CatalogOperation>,
    completion_task: Task,
    /// The proposal of `run_rule_step`, with its deadline.
    rule_task: Option<(Task, Micros)>,
    key_mover: KeyMover,
    deadline_sealer: DeadlineSealer,
    seal_requests: SealRequestReader,
    /// The last search for disputes, which a repeated request resumes, with its expiry. A cursor keeps cold files open.
    saved_dispute_cursors: Option<(Micros, DisputeCursors)>,
    pub relay: RequestRelay,
    memory_limit_bytes: Option<u64>,
    random: ChaCha8Rng,
}

impl Operations {
    pub fn new(
        memory_limit_bytes: Option<u64>,
        window_marks: window_marks::WindowMarks,
        mut random: ChaCha8Rng,
    ) -> Operations {
        Operations {
            running: Vec::new(),
            completion_task: Task::new(&mut random),
            rule_task: None,
            key_mover: KeyMover::new(&mut random),
            deadline_sealer: DeadlineSealer::new(window_marks, random.clone()),
            seal_requests: SealRequestReader::default(),
            saved_dispute_cursors: None,
            relay: RequestRelay::default(),
            memory_limit_bytes,
            random,
        }
    }

    pub fn take_job(&mut self) -> Option<latchdb_store::ColdJob> {
        self.deadline_sealer.marks.take_job()
    }

    pub fn submit_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        request: AdminRequest,
    ) {
        if self.running.len() >= MAX_OPERATION_COUNT {
            return outbox.send_admin_response(
                id,
                Err(CommandError::new(ErrorCode::Overloaded, "too many catalog changes are in progress")),
            );
        }
        self.start_operation(state, Some(id), request);
    }

    fn start_operation(&mut self, state: &ReplicatedState, id: Option<RequestId>, request: AdminRequest) {
        let version_activation = match request {
            AdminRequest::ActivateWireVersion { version, is_dry_run } => {
                Some(VersionActivation::new(version, is_dry_run, &mut self.random))
            }
            _ => None,
        };
        let mut task = Task::new(&mut self.random);
        if matches!(request, AdminRequest::ApplySchema { .. }) && has_removed_voter(state) {
            task.delay_next_step(state.get_time() + VOTER_CHANGE_DELAY);
        }
        let saved_cursors = self
            .saved_dispute_cursors
            .take_if(|_| matches!(request, AdminRequest::DrainRegion { .. } | AdminRequest::RetireKeyspace { .. }));
        self.running.push(CatalogOperation {
            id,
            request,
            deadline: state.get_time() + OPERATION_TIMEOUT,
            timeout_error: NOT_FINAL,
            task,
            awaited_changes: Vec::new(),
            awaited_race_keyspaces: Vec::new(),
            collector: None,
            confirmed_frontier: None,
            move_cursor: MoveCursor::default(),
            inconvertible_key: None,
            dispute_cursors: saved_cursors.map(|(_, cursors)| cursors).unwrap_or_default(),
            rule_backlogs: RuleBacklogWait::default(),
            version_activation,
            finality_check_key: None,
            memory_limit_bytes: self.memory_limit_bytes,
            unconfirmed_rejection: None,
        });
    }

    pub fn handle_report(&mut self, source: ReplicaId, collector_id: u64, report: &PeerReport) {
        let has_frontier = |frontier: &Frontier| report.frontier.as_ref().is_some_and(|own| own.dominates(frontier));
        let confirmed =
            self.running.iter_mut().filter(|operation| operation.confirmed_frontier.iter().all(has_frontier));
        for collector in confirmed.filter_map(|operation| operation.collector.as_mut()) {
            collector.handle_report(source, collector_id, report);
        }
        for activation in self.running.iter_mut().filter_map(|operation| operation.version_activation.as_mut()) {
            activation.handle_report(source, collector_id, report);
        }
    }

    pub fn handle_clock_report(
        &mut self,
        state: &ReplicatedState,
        source: ReplicaId,
        query: ClockQuery,
        wall_clock: Timestamp,
    ) {
        self.deadline_sealer.clocks.record_reading(state, source, query, wall_clock);
    }

    fn iter_tasks(&mut self) -> impl Iterator<Item = &mut Task> {
        self.running
            .iter_mut()
            .map(|operation| &mut operation.task)
            .chain([&mut self.completion_task, &mut self.key_mover.task, &mut self.deadline_sealer.task])
            .chain(self.rule_task.as_mut().map(|(task, _)| task))
    }

    pub fn handle_stream_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        source: ReplicaId,
        barrier_id: u64,
        check: Option<OldEventCheck>,
    ) {
        Completion { task: &mut self.completion_task, state, outbox, updates }
            .handle_stream_request(source, barrier_id, check);
    }

    pub fn handle_stream_report(
        &mut self,
        state: &ReplicatedState,
        source: ReplicaId,
        barrier_id: u64,
        report: &StreamReport,
        pairs: &PairReport,
    ) {
        let positions = report.frontier.get_positions().iter().chain(&report.last_appended);
        let mut streams = positions.map(|(stream, _)| stream).chain(&report.held_streams);
        if streams.all(|stream| usize::from(stream.get_origin().0) < state.get_catalog().get_members().len()) {
            self.iter_tasks().for_each(|task| task.handle_stream_report(source, barrier_id, report, pairs));
            self.key_mover.handle_checkpoint_report(source, barrier_id);
        }
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, updates: &mut UpdatePipeline) {
        self.seal_requests.run_timers(state);
        for (task_id, result) in updates.open.take_operation_results() {
            self.iter_tasks().for_each(|task| task.handle_update_result(state.get_time(), task_id, &result));
        }
        if let Err(error) = (Completion { task: &mut self.completion_task, state, outbox, updates }).run_step() {
            tracing::error!(%error, "cannot complete a schema change");
        }
        if let Err(error) = self.key_mover.run_step(state, outbox, updates) {
            tracing::error!(%error, "cannot move a keyspace");
        }
        if let Err(error) = self.deadline_sealer.run_step(state, outbox, updates) {
            tracing::error!(%error, "cannot log the seals that are due");
        }
        self.key_mover.task.yield_to_task(&self.completion_task);
        self.completion_task.yield_to_task(&self.key_mover.task);
        if let Some(request) = find_automatic_activation(state)
            && self.running.iter().all(|operation| operation.version_activation.is_none())
        {
            self.start_operation(state, None, request);
        }
        self.saved_dispute_cursors.take_if(|(expiry, _)| *expiry <= state.get_time());
        self.running.retain_mut(|operation| {
            let response = match operation.poll_confirmed_result(state, outbox, updates, &mut self.random) {
                Ok(true) => Ok(AdminResponse::Done(std::mem::take(&mut operation.task.report))),
                Ok(false) if state.get_time() < operation.deadline => return true,
                Ok(false) => Err(add_timeout_causes(state, &operation.request, &operation.timeout_error)),
                Err(error) => Err(error),
            };
            let response = response.map_err(|error| adjust_error(state, &operation.request, error));
            if response.is_err() && !operation.dispute_cursors.is_empty() {
                let cursors = std::mem::take(&mut operation.dispute_cursors);
                self.saved_dispute_cursors = Some((state.get_time() + OPERATION_TIMEOUT, cursors));
            }
            if let Some(id) = operation.id {
                outbox.send_admin_response(id, response);
            }
            false
        });
    }
}

/// Returns the activation of each group of `requested` that is inactive in `schema`.
fn list_activations(schema: &Schema, requested: &Schema) -> Vec<SchemaChange> {
    (schema.list_inactive_groups().into_iter())
        .filter(|(trigger, group)| requested.find_group(trigger, group).is_some())
        .map(|(trigger, group)| SchemaChange::ActivateGroup { trigger, group })
        .collect()
}

/// Returns the keyspaces that have a race in `requested`, and await `CatalogChange::ConfirmRaces`.
fn list_unconfirmed_race_keyspaces(state: &ReplicatedState, requested: &Schema) -> Vec<String> {
    let has_race = |name: &&String| {
        (requested.find_keyspace(name.as_bytes()))
            .is_some_and(|keyspace| requested.iter_triggers(keyspace).any(|trigger| trigger.winner_count.is_some()))
    };
    state.get_catalog().get_unconfirmed_race_keyspaces().iter().filter(has_race).cloned().collect()
}

impl CatalogOperation {
    /// Like `advance_operation`, but holds a rejection until the catalog is confirmed, and plans again if that changes.
    fn poll_confirmed_result(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        random: &mut ChaCha8Rng,
    ) -> Result<bool, CommandError> {
        let version = state.get_catalog().get_version();
        let error = match self.unconfirmed_rejection.take() {
            Some((planned_version, error)) if planned_version == version => error,
            _ => match self.advance_operation(state, outbox, updates, random) {
                Err(error) if depends_on_catalog(&self.request, &error) => error,
                result => return result,
            },
        };
        if state.poll_schema_confirmation(self.deadline - OPERATION_TIMEOUT) || state.get_replicator().is_in_minority()
        {
            return Err(error);
        }
        if state.get_time() >= self.deadline {
            return Err(build_outdated_schema_error(&error));
        }
        self.unconfirmed_rejection = Some((version, error));
        Ok(false)
    }

    /// Returns whether the operation is complete.
    fn advance_operation(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        random: &mut ChaCha8Rng,
    ) -> Result<bool, CommandError> {
        if self.collector.is_some() {
            return Ok(self.poll_confirmations(state, outbox));
        }
        if !self.task.poll_ready(state, outbox, updates)? {
            if matches!(self.request, AdminRequest::SealKeyspace { .. }) && self.task.has_proposal() {
                self.explain_proposed_seal(state, outbox);
            }
            return Ok(false);
        }
        let step = match &mut self.version_activation {
            Some(activation) => activation.plan_step(state, outbox, &mut self.task)?,
            None => self.plan_step(state, outbox)?,
        };
        match step {
            Step::Done => {
                self.task.report.extend(self.awaited_changes.iter().map(ToString::to_string));
                if matches!(
                    self.request,
                    AdminRequest::ApplySchema { .. }
                        | AdminRequest::SealKeyspace { .. }
                        | AdminRequest::DropGroup { is_dry_run: false, .. }
                        | AdminRequest::DropTrigger { is_dry_run: false, .. }
                ) {
                    self.collector = Some(ReportCollector::new(random, |_| true));
                    self.deadline = self.deadline.min(state.get_time() + CONFIRMATION_TIMEOUT);
                }
                return Ok(self.poll_confirmations(state, outbox));
            }
            Step::Wait(timeout_error) => self.timeout_error = timeout_error,
            Step::Submit(packed) => self.task.submit_updates(state, outbox, updates, packed),
            Step::Propose(change, description) => {
                if let CatalogChange::Schema(changes) = &change {
                    check_schema_changes(state, changes)?;
                }
                self.timeout_error = NOT_FINAL;
                self.task.propose_change(state, change, description);
            }
        }
        Ok(false)
    }

    /// Returns whether the wait has ended. The change is final, so a timeout only adds a line to the report.
    fn poll_confirmations(&mut self, state: &ReplicatedState, outbox: &mut Outbox) -> bool {
        let Some(collector) = &mut self.collector else { return true };
        let missing_peers = collector.list_missing_peers(state);
        if missing_peers.is_empty() {
            return true;
        }
        let is_awaited = |&peer: &ReplicaId| {
            self.confirmed_frontier.is_none() || state.get_replicator().is_reported_reachable(peer) != Some(false)
        };
        if state.get_time() < self.deadline && missing_peers.iter().any(is_awaited) {
            collector.send_requests(state, outbox);
            return false;
        }
        let names: Vec<_> =
            missing_peers.iter().map(|&peer| state.get_catalog().get_member(peer).name.as_str()).collect();
        self.task.report.push(format!("the schema is final, but not yet confirmed by: {}", names.join(", ")));
        true
    }

    fn plan_step(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> Result<Step, CommandError> {
        if let Some(step) = plan_rule_wait(state, &self.request)? {
            return Ok(step);
        }
        match &self.request {
            AdminRequest::AddReplicas { replicas } => {
                plan_additions(state, replicas).map_err(CommandError::new_malformed)
            }
            AdminRequest::SetAddresses { replicas } => {
                let step = plan_address_changes(state, replicas).map_err(CommandError::new_malformed)?;
                // After a crash, deciding the change again needs the moved replica, which no peer could dial.
                if matches!(step, Step::Done) && !outbox.sync_catalog(state.get_catalog()) {
                    let message = "the new addresses are final, but not in this replica's log: repeat the command";
                    return Ok(Step::Wait(CommandError::new(ErrorCode::Unknown, message)));
                }
                Ok(step)
            }
            AdminRequest::DrainRegion { region } | AdminRequest::CheckDrain { region } => {
                self.plan_drain(state, outbox, &region.clone())
            }
            AdminRequest::ApplySchema { schema: text, backfill }
                if self.awaited_changes.is_empty() && self.awaited_race_keyspaces.is_empty() =>
            {
                let (schema, regions) = (state.get_store().get_schema(), &state.get_catalog().list_home_regions());
                // A keyspace of `text` can be retired or moved after the changes of this request have taken effect.
                let code = if self.task.report.is_empty() { ErrorCode::Malformed } else { ErrorCode::Unknown };
                let changes = (schema.plan_changes(text, regions, *backfill))
                    .map_err(|error| CommandError::new(code, error.to_string()))?;
                if !changes.is_empty() {
                    let wait = self.rule_backlogs.plan_wait(state, outbox, &mut self.task, &changes);
                    return Ok(wait.unwrap_or_else(|| propose_schema_changes(changes)));
                }
                let requested = Schema::parse_formatted(text).map_err(convert_schema_error)?;
                self.awaited_changes = list_activations(schema, &requested);
                self.awaited_race_keyspaces = list_unconfirmed_race_keyspaces(state, &requested);
                Ok(self.await_activations(state, outbox))
            }
            AdminRequest::ApplySchema { .. } => Ok(self.await_activations(state, outbox)),
            AdminRequest::PlanSchema { schema: text, backfill } => {
                let (schema, regions) = (state.get_store().get_schema(), &state.get_catalog().list_home_regions());
                let mut changes = schema.plan_changes(text, regions, *backfill).map_err(convert_schema_error)?;
                check_schema_changes(state, &changes)?;
                if let Some(wait) = self.rule_backlogs.plan_wait(state, outbox, &mut self.task, &changes) {
                    return Ok(wait);
                }
                changes.extend(list_activations(schema, &Schema::parse_formatted(text).map_err(convert_schema_error)?));
                self.task.report.extend(changes.iter().map(|change| format!("would have {change}")));
                Ok(Step::Done)
            }
            AdminRequest::RetireKeyspace { keyspace, discard_events } => {
                self.plan_retirement(state, outbox, keyspace.clone(), *discard_events)
            }
            AdminRequest::MoveKeyspace { source, destination, schema }
            | AdminRequest::PrepareMove { source, destination, schema }
            | AdminRequest::PlanMove { source, destination, schema } => {
                let (source, destination, schema) = (source.clone(), destination.clone(), schema.clone());
                self.plan_move(state, outbox, [&source, &destination], &schema)
            }
            AdminRequest::SealKeyspace { keyspace } => self.plan_seal(state, outbox, keyspace.clone()),
            &AdminRequest::DropGroup { ref trigger, ref group, discard_events, is_dry_run } => {
                self.plan_drop(state, outbox, (&trigger.clone(), Some(&group.clone())), discard_events, is_dry_run)
            }
            &AdminRequest::DropTrigger { ref trigger, discard_events, is_dry_run } => {
                self.plan_drop(state, outbox, (&trigger.clone(), None), discard_events, is_dry_run)
            }
            AdminRequest::CancelMove { source } => {
                plan_move_cancellation(state, source, self.deadline - OPERATION_TIMEOUT)
            }
            AdminRequest::PlanMoveCancellation { source } => {
                if let Some(destination) = state.get_store().get_schema().find_move_destination(source) {
                    self.task.report.push(destination.name.clone());
                    return Ok(Step::Done);
                }
                plan_move_cancellation(state, source, self.deadline - OPERATION_TIMEOUT)
            }
            AdminRequest::CancelNamedMove { source, destination } => {
                plan_named_cancellation(state, source, destination)
            }
            AdminRequest::CheckKeyspace { keyspace } => {
                let schema = state.get_store().get_schema();
                if schema.find_keyspace(keyspace.as_bytes()).is_some() {
                    schema.plan_retirement(keyspace).map_err(convert_schema_error)?;
                }
                Ok(Step::Done)
            }
            AdminRequest::AcceptLoss => self.plan_loss_acceptance(state, None),
            AdminRequest::AcceptNamedLosses { loss_ids } => self.plan_loss_acceptance(state, Some(&loss_ids.clone())),
            _ => Ok(Step::Done),
        }
    }

    fn await_activations(&mut self, state: &ReplicatedState, outbox: &mut Outbox) -> Step {
        let is_inactive = |change: &SchemaChange| {
            matches!(change, SchemaChange::ActivateGroup { trigger, group }
                if state.get_store().get_schema().find_group(trigger, group).is_some_and(|group| !group.is_active))
        };
        let unconfirmed = state.get_catalog().get_unconfirmed_race_keyspaces();
        if self.awaited_changes.iter().any(is_inactive) {
            self.await_completion(state, outbox, "the groups are added, and their activation")
        } else if self.awaited_race_keyspaces.iter().any(|name| unconfirmed.contains(name)) {
            self.await_completion(state, outbox, "the race is added, and the order of its finishers")
        } else {
            Step::Done
        }
    }

    /// Waits for `Completion`, which may run at another replica. A barrier here finds the replicas that delay it.
    fn await_completion(&mut self, state: &ReplicatedState, outbox: &mut Outbox, subject: &str) -> Step {
        let message = match self.task.poll_barrier(state, outbox, None) {
            Some(names) => format!("{subject} waits for these replicas: {names}; repeat the request"),
            None => format!("{subject} is in progress; repeat the request"),
        };
        Step::Wait(CommandError::new(ErrorCode::Unknown, message))
    }

    /// Counts the events before it stops updates, so that a retirement that cannot succeed refuses no update.
    fn plan_retirement(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        keyspace: String,
        discard_events: bool,
    ) -> Result<Step, CommandError> {
        let schema = state.get_store().get_schema();
        let Some(retirement) = schema.plan_retirement(&keyspace).map_err(convert_schema_error)? else {
            return Ok(Step::Done);
        };
        let definition = schema.find_keyspace(keyspace.as_bytes()).expect("its retirement is planned");
        if discard_events || schema.iter_triggers(definition).all(|trigger| trigger.group_indexes.is_empty()) {
            return Ok(propose_schema_changes(vec![retirement]));
        }
        if is_finality_held(state) {
            let code = if definition.is_retiring { ErrorCode::Unknown } else { ErrorCode::Malformed };
            let message = format!(
                "replayed updates can fire events in keyspace {keyspace:?} until `replica accept-loss`: run that first, \
                 or pass --discard-events"
            );
            return Err(CommandError::new(code, message));
        }
        if !definition.is_retiring
            && let Some(step) = self.plan_source_completion(state, outbox, definition)?
        {
            return Ok(step);
        }
        self.awaited_changes = vec![retirement];
        if definition.is_retiring {
            return Ok(self.await_completion(state, outbox, "the keyspace refuses updates, and its retirement"));
        }
        let backlogs = state.get_store().list_keyspace_backlogs(definition.index).into_iter();
        let counts = Vec::from_iter(backlogs.map(|backlog| {
            format!("{} for group {:?} of trigger {:?}", backlog.event_count, backlog.group, backlog.trigger)
        }));
        let backlog_error = CommandError::new_malformed(format!(
            "keyspace {keyspace:?} has unacknowledged events: {}. Acknowledge them, or pass --discard-events",
            counts.join(", ")
        ));
        match (self.task.poll_barrier(state, outbox, None), counts.is_empty()) {
            (None, true) => {
                Ok(Step::Propose(CatalogChange::Schema(vec![SchemaChange::BeginRetirement { keyspace }]), Vec::new()))
            }
            (None, false) => Err(backlog_error),
            (Some(_), false) => Ok(Step::Wait(backlog_error)),
            (Some(names), true) => Ok(Step::Wait(CommandError::new(
                ErrorCode::Refused,
                format!(
                    "cannot count the unacknowledged events of keyspace {keyspace:?} without these replicas: {names}. \
                     Start or remove them, or pass --discard-events"
                ),
            ))),
        }
    }
}

fn convert_schema_error(error: SchemaError) -> CommandError {
    CommandError::new_malformed(error.to_string())
}

fn propose_schema_changes(changes: Vec<SchemaChange>) -> Step {
    let description = changes.iter().map(ToString::to_string).collect();
    Step::Propose(CatalogChange::Schema(changes), description)
}

/// Returns what the directory of a new replica needs.
pub(crate) fn describe_join(state: &ReplicatedState) -> Result<AdminResponse, CommandError> {
    if !state.get_replicator().is_serving() {
        return Err(CommandError::new(ErrorCode::Refused, "this replica is catching up"));
    }
    let streams = state.get_table().list_active_streams();
    let unstarted = streams.filter(|stream| stream.descriptor.is_genesis() && stream.close.is_none());
    let initial_members = unstarted.flat_map(|stream| list_region_genesis_proposers(state, &stream.descriptor));
    Ok(AdminResponse::JoinCatalog {
        catalog: Binary(JoinCatalog::encode(state)),
        initial_members: initial_members
            .map(|initial_member| state.get_member_name(initial_member).to_owned())
            .collect(),
    })
}
