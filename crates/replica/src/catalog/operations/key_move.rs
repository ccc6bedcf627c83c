//! Moves the keys of a keyspace to a new one.
//!
//! A request only proposes `BeginMove`. The member that runs `Completion` then waits until it has applied every update
//! to the source, and copies the keys. `FinishMove` deletes the source, so it is proposed only once the checkpoints with the
//! copy survive two lost disks or a lost region. After a restart, or as a substitute, a member copies the keys again, which changes nothing.
//!
//! One of several shards must not finish a move that another cancels. Between the check of its keys and the copy, the member
//! therefore fills the catalog key of `MovePhase::Prepared`, and waits until `MoveKeyspace` has filled that of `Committed`.
//!
//! Until a loss is accepted, an origin accepts replays to the source while the next catalog version cannot be
//! `FinishMove`, or the `Void` that release 0.4.0 proposes before it. Any later one follows a barrier, which shows that loss to the
//! member. It then waits for the acceptance, and copies again.

mod takeover;

use std::ops::ControlFlow;

use latchdb_command::admin::AdminRequest;
use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_command::shards::find_hash_tag;
use latchdb_command::{CommandError, ErrorCode, Frontier, PackedUpdates, ReplicaId, Timestamp, quote_bytes};
use latchdb_replication::Micros;
use latchdb_schema::{Keyspace, SchemaChange};
use latchdb_store::{CATALOG_KEYSPACE, MoveCursor};
use rand_chacha::ChaCha8Rng;

use self::takeover::Takeover;
use super::checkpoint_barrier::CheckpointBarrier;
use super::completion::should_complete_changes;
use super::keyspace_seal::has_open_stream_of_removed_origin;
use super::loss_acceptance::{find_unused_check_key, plan_fills};
use super::task::Task;
use super::{CatalogOperation, OPERATION_TIMEOUT, Step, convert_schema_error, propose_schema_changes};
use crate::catalog::CatalogChange;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;

#[derive(Clone, Copy)]
enum MovePhase {
    Prepared,
    Committed,
}

/// Returns the catalog key that records `phase` of the move to `destination`, if this is a shard that has not reached it.
fn find_unfilled_phase_key(state: &ReplicatedState, destination: &Keyspace, phase: MovePhase) -> Option<String> {
    let key = match phase {
        MovePhase::Prepared => format!("{CATALOG_KEYSPACE}:move-prepared-{}", destination.index),
        MovePhase::Committed => format!("{CATALOG_KEYSPACE}:move-committed-{}", destination.index),
    };
    (state.get_catalog().is_sharded() && state.get_store().find_catalog_close_timestamp(key.as_bytes()).is_none())
        .then_some(key)
}

impl CatalogOperation {
    /// Looks for every reason for a failure before the source stops accepting updates.
    pub(super) fn plan_move(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        [source_name, destination_name]: [&str; 2],
        schema_text: &str,
    ) -> Result<Step, CommandError> {
        let (store, schema) = (state.get_store(), state.get_store().get_schema());
        let reject = |reason: String| {
            Err(CommandError::new_malformed(format!("keyspace {source_name:?} cannot be moved: {reason}")))
        };
        let destination = schema.find_keyspace(destination_name.as_bytes());
        if destination.is_some_and(|destination| destination.is_retired) {
            return reject(format!(
                "{destination_name:?} is retired, as after `schema cancel-move`, or if a key was too long or had reached \
                 its cap or k. Choose another name"
            ));
        }
        let regions = (state.get_membership().list_regions().zip(state.get_catalog().get_regions()))
            .filter(|&(region, _)| !state.get_membership().get_region_members(region).is_empty())
            .filter(|&(region, _)| state.get_catalog().get_departure(region).is_none());
        let regions = Vec::from_iter(regions.map(|(_, name)| name.clone()));
        let changes =
            schema.plan_move(source_name, destination_name, schema_text, &regions).map_err(convert_schema_error)?;
        if changes.is_empty() && !destination.is_some_and(|destination| store.is_keyspace_moving(destination)) {
            return Ok(Step::Done);
        }
        if (schema.find_keyspace(source_name.as_bytes()).zip(schema.find_move_destination(source_name)))
            .is_some_and(|(source, destination)| store.is_move_held(source, destination))
        {
            return reject("an earlier release has restored it amid a move: run `schema cancel-move`".to_owned());
        }
        let is_dry_run = matches!(self.request, AdminRequest::PlanMove { .. });
        let is_preparation = matches!(self.request, AdminRequest::PrepareMove { .. });
        if is_preparation && !state.get_catalog().is_sharded() {
            return reject("prepare_move requires several shards".to_owned());
        }
        if !is_dry_run && !is_preparation {
            self.awaited_changes = vec![SchemaChange::FinishMove { source: source_name.to_owned(), copy_timestamp: 0 }];
        }
        if let Some(destination) = destination.filter(|_| changes.is_empty()) {
            let [prepared_key, committed_key] = [MovePhase::Prepared, MovePhase::Committed]
                .map(|phase| find_unfilled_phase_key(state, destination, phase));
            if is_dry_run || is_preparation && (prepared_key.is_none() || committed_key.is_none()) {
                return Ok(Step::Done);
            }
            if !is_preparation && committed_key.is_some() {
                return plan_fills(committed_key, b"");
            }
            return Ok(self.await_completion(state, outbox, "the keyspace refuses updates, and its move"));
        }
        // Moves run one at a time, and a prepared one can wait indefinitely.
        if let Some((other, _)) = store.find_unfinished_move().filter(|_| state.get_catalog().is_sharded()) {
            return reject(format!("the move of keyspace {:?} is unfinished: repeat or cancel it first", other.name));
        }
        super::check_schema_changes(state, &changes)?;
        let mut planned = schema.clone();
        changes.iter().try_for_each(|change| planned.apply_change(change)).map_err(convert_schema_error)?;
        let [source, destination] = [source_name, destination_name]
            .map(|name| planned.find_keyspace(name.as_bytes()).expect("the move is planned"));
        let required_bytes = store.get_statistics().memory_bytes + store.get_keyspace_memory_bytes(source);
        let awaited_names = self.task.poll_barrier(state, outbox, None);
        // The keys can have changed since an earlier attempt, whose proposal only the barrier is certain to bring here.
        let reject = |reason: String| match &awaited_names {
            None => reject(reason),
            Some(names) => Ok(Step::Wait(CommandError::new(
                ErrorCode::Unknown,
                format!(
                    "keyspace {source_name:?} cannot be moved: {reason}. An earlier attempt may still take effect, since \
                     these replicas have not replied: {names}"
                ),
            ))),
        };
        if let Some(limit) = self.memory_limit_bytes.filter(|&limit| required_bytes > limit) {
            return reject(format!(
                "with the copy, it needs {required_bytes} bytes, and memory_limit_bytes is {limit}"
            ));
        }
        let wait = |reason: String| Ok(Step::Wait(CommandError::new(ErrorCode::Refused, reason)));
        let is_sharded = state.get_catalog().is_sharded();
        let search_result = match self.inconvertible_key.take() {
            Some(key) => ControlFlow::Break(Some(key)),
            None => store.find_inconvertible_key(source, destination, is_sharded, &mut self.move_cursor),
        };
        if let ControlFlow::Break(key) = &search_result {
            self.inconvertible_key.clone_from(key);
        }
        match (search_result, &awaited_names) {
            (ControlFlow::Break(Some(key)), _) if !destination.accepts_key(&key) => {
                reject(format!("key {} lacks the hash_tag of keyspace {destination_name:?}", quote_bytes(&key)))
            }
            (ControlFlow::Break(Some(key)), _) if is_sharded && find_hash_tag(&key).is_none() => reject(format!(
                "key {} has no {{tag}}, so its new name could belong to another shard",
                quote_bytes(&key)
            )),
            (ControlFlow::Break(Some(key)), _) => reject(format!(
                "key {} has reached a cap or k of {} or of {}, so it lacks or would lose event IDs or members; or \
                 it exceeds {MAX_KEY_BYTES} bytes in keyspace {destination_name:?}",
                quote_bytes(&key),
                source.lattice_type,
                destination.lattice_type
            )),
            (_, Some(names)) => wait(format!("a move needs these replicas: {names}. Start or remove them")),
            // `KeyMover` checks every key, so this search need not reach the end of a large keyspace.
            (ControlFlow::Continue(()), None) if state.get_time() + OPERATION_TIMEOUT / 2 < self.deadline => {
                wait("the keys are being checked".to_owned())
            }
            _ if is_dry_run => Ok(Step::Done),
            _ => Ok(propose_schema_changes(changes)),
        }
    }
}

pub(super) fn plan_move_cancellation(
    state: &ReplicatedState,
    source: &str,
    received_at: Micros,
) -> Result<Step, CommandError> {
    let schema = state.get_store().get_schema();
    if schema.find_keyspace(source.as_bytes()).is_some_and(|keyspace| keyspace.is_receiving_keys()) {
        return Err(CommandError::new_malformed(format!(
            "keyspace {source:?} is the destination of a move: name its source"
        )));
    }
    if schema.find_keyspace(source.as_bytes()).is_some_and(|keyspace| keyspace.moved_to.is_none()) {
        if state.get_store().is_schema_current() || state.get_replicator().is_schema_confirmed_since(received_at) {
            return Ok(Step::Done);
        }
        let message = "a catalog change that is not final here may begin a move; repeat the request";
        return Ok(Step::Wait(CommandError::new(ErrorCode::Unknown, message)));
    }
    if schema.find_move_destination(source).is_none() {
        return Err(CommandError::new_malformed(format!("keyspace {source:?} has no unfinished move")));
    }
    Ok(propose_schema_changes(vec![SchemaChange::CancelMove { source: source.to_owned() }]))
}

/// Succeeds only on a retired `destination`, which no later catalog version reverts, so an old schema confirms nothing.
pub(super) fn plan_named_cancellation(
    state: &ReplicatedState,
    source: &str,
    destination: &str,
) -> Result<Step, CommandError> {
    let schema = state.get_store().get_schema();
    if schema.find_move_destination(source).is_some_and(|unfinished| unfinished.name == destination) {
        return Ok(propose_schema_changes(vec![SchemaChange::CancelMove { source: source.to_owned() }]));
    }
    let moved_to = schema.find_keyspace(source.as_bytes()).and_then(|keyspace| keyspace.moved_to.as_deref());
    match schema.find_keyspace(destination.as_bytes()) {
        Some(keyspace) if keyspace.is_retired && moved_to != Some(destination) => Ok(Step::Done),
        Some(_) => {
            Err(CommandError::new_malformed(format!("keyspace {source:?} has no unfinished move to {destination:?}")))
        }
        None => Ok(Step::Wait(CommandError::new(
            ErrorCode::Unknown,
            format!("this replica knows no move of keyspace {source:?} to {destination:?}; repeat the request"),
        ))),
    }
}

/// The progress of the move to the keyspace with `destination_index`.
#[derive(Default)]
struct CopyProgress {
    destination_index: u32,
    /// The number of lossy closes in the table at the start, all of them accepted. It is `None` before the start.
    loss_count: Option<usize>,
    /// The frontier at the start. It has every replay of those losses, some perhaps in queued bulk sections.
    start_frontier: Frontier,
    check_cursor: MoveCursor,
    copy_cursor: MoveCursor,
    submitted_updates: Option<PackedUpdates>,
    /// Set once the whole copy is acknowledged.
    copy_timestamp: Option<Timestamp>,
    /// Starts once finality has passed `copy_timestamp`.
    checkpoint_barrier: Option<CheckpointBarrier>,
}

pub(super) struct KeyMover {
    pub task: Task,
    progress: CopyProgress,
    takeover: Takeover,
}

impl KeyMover {
    pub fn new(random: &mut ChaCha8Rng) -> KeyMover {
        KeyMover { task: Task::new(random), progress: CopyProgress::default(), takeover: Takeover::default() }
    }

    pub fn handle_checkpoint_report(&mut self, source: ReplicaId, barrier_id: u64) {
        if let Some(barrier) = &mut self.progress.checkpoint_barrier {
            barrier.handle_report(source, barrier_id);
        }
    }

    pub fn run_step(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
    ) -> Result<(), CommandError> {
        if !self.task.poll_ready(state, outbox, updates)? {
            return Ok(());
        }
        let (store, progress) = (state.get_store(), &mut self.progress);
        let Some((source, destination)) = store.find_unfinished_move() else {
            // The cursors of an unfinished copy would keep the files of the source.
            *progress = CopyProgress::default();
            return Ok(());
        };
        if !(should_complete_changes(state) || self.takeover.poll_takeover(state, destination.index)) {
            return Ok(());
        }
        if state.list_unaccepted_losses().next().is_some() {
            *progress = CopyProgress::default();
            self.permit_replays(state);
            return Ok(());
        }
        // A proposal just before a lossy `Close` would keep the source from accepting replays.
        if has_open_stream_of_removed_origin(state) || state.is_loss_suspected() {
            return Ok(());
        }
        let loss_count = Some(state.get_table().list_lossy_closes().count());
        if progress.destination_index != destination.index || progress.loss_count != loss_count {
            let (destination_index, start_frontier) = (destination.index, state.get_table().get_frontier());
            *progress = CopyProgress { destination_index, loss_count, start_frontier, ..CopyProgress::default() };
        }
        let source_name = source.name.clone();
        if let Some(copy_timestamp) = progress.copy_timestamp {
            return self.finish_move(state, outbox, updates, source_name, copy_timestamp);
        }
        if store.is_move_held(source, destination)
            || self.task.poll_barrier(state, outbox, None).is_some()
            || !progress.start_frontier.get_positions().iter().all(|&position| state.is_decided(position))
        {
            return Ok(());
        }
        match store.find_inconvertible_key(
            source,
            destination,
            state.get_catalog().is_sharded(),
            &mut progress.check_cursor,
        ) {
            ControlFlow::Continue(()) => {}
            ControlFlow::Break(Some(key)) => {
                tracing::warn!(
                    key = quote_bytes(&key),
                    "cancelling a move, because a key is too long, lacks a hash tag, or has reached its cap or k"
                );
                self.cancel_move(state, source_name);
            }
            ControlFlow::Break(None) if find_unfilled_phase_key(state, destination, MovePhase::Committed).is_some() => {
                if let Some(key) = find_unfilled_phase_key(state, destination, MovePhase::Prepared)
                    && let Step::Submit(packed) = plan_fills([key], b"")?
                {
                    self.task.submit_updates(state, outbox, updates, packed);
                }
            }
            ControlFlow::Break(None) if !self.task.poll_bulk_window(state, outbox) => {}
            ControlFlow::Break(None) => {
                if progress.submitted_updates.is_none() || !self.task.have_updates_failed {
                    match store.read_moved_keys(source, destination, &mut progress.copy_cursor) {
                        Ok(updates) => progress.submitted_updates = updates,
                        Err(error) => {
                            self.cancel_move(state, source_name);
                            return Err(error);
                        }
                    }
                }
                match progress.submitted_updates.clone() {
                    Some(packed) => self.task.submit_bulk_updates(state, outbox, updates, packed),
                    None => progress.copy_timestamp = Some(state.get_table().get_max_timestamp()),
                }
            }
        }
        Ok(())
    }

    /// Proposes the change that shows every origin that the next catalog version does not finish the move.
    fn permit_replays(&mut self, state: &ReplicatedState) {
        if state.get_time() >= self.task.backoff_until
            && !state.get_catalog().are_seals_held()
            && !state.list_unfilled_acceptance_keys().is_empty()
        {
            self.task.propose_change(state, CatalogChange::HoldSeals, Vec::new());
        }
    }

    /// The proposal can lose to another, and the next attempt must then find the same reason.
    fn cancel_move(&mut self, state: &ReplicatedState, source: String) {
        self.progress = CopyProgress::default();
        self.task.propose_change(state, CatalogChange::Schema(vec![SchemaChange::CancelMove { source }]), Vec::new());
    }

    /// The destination opens once finality has passed `copy_timestamp`. The checkpoints must have that finality too, or a
    /// region that restarts while another is down would refuse both keyspaces.
    fn finish_move(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        source: String,
        copy_timestamp: Timestamp,
    ) -> Result<(), CommandError> {
        if state.get_catalog().are_seals_held() {
            self.task.propose_change(state, CatalogChange::Void, Vec::new());
            return Ok(());
        }
        let are_replays_excluded = self.task.poll_barrier(state, outbox, None).is_none();
        // Idle origins advance finality only for a closed key. A proposal would end the replay before the checkpoints.
        if self.progress.checkpoint_barrier.is_none() && state.get_finality_watermarks().0 < copy_timestamp {
            let key = find_unused_check_key(state);
            if state.get_store().find_catalog_close_timestamp(&key).is_none()
                && let Step::Submit(packed) = plan_fills([key], b"")?
            {
                self.task.submit_updates(state, outbox, updates, packed);
            }
            return Ok(());
        }
        let barrier = (self.progress.checkpoint_barrier)
            .get_or_insert_with(|| CheckpointBarrier::new(state, self.task.draw_id()));
        if barrier.poll_completion(state, outbox) && are_replays_excluded {
            let change = SchemaChange::FinishMove { source, copy_timestamp };
            self.task.propose_change(state, CatalogChange::Schema(vec![change]), Vec::new());
        }
        Ok(())
    }
}
