//! Executes the steps of one catalog operation: proposals, privileged updates and barriers.

use latchdb_command::{CommandError, Operation, PackedUpdates, Path, ReplicaId, Update, UpdatePacker};
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_store::CATALOG_KEYSPACE;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::barrier::Barrier;
use super::bulk_pacer::BulkPacer;
use super::checkpoint_barrier::CheckpointBarrier;
use super::loss_acceptance::is_key_final;
use crate::catalog::CatalogChange;
use crate::catalog::proposals::format_version_key;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::draw_deadline;
use crate::updates::UpdatePipeline;
use crate::updates::open_requests::Requester;
use crate::wire::encoding::encode_value;
use crate::wire::{OldEventCheck, PairReport, StreamReport};

const RETRY_DELAY: Micros = 150 * MILLISECOND;
/// Two proposals conflict unless they are a trip between regions apart, which can exceed `RETRY_DELAY`.
const BACKOFF_DELAY: Micros = 1500 * MILLISECOND;
/// Several trips between regions, so that the earliest of the competing proposals usually closes the version alone.
const MAX_JITTER: Micros = 800 * MILLISECOND;

pub(super) struct Task {
    id: u64,
    random: ChaCha8Rng,
    next_step_at: Micros,
    /// Until then, a change that no request waits for leaves the catalog to the competitor of the last proposal.
    pub backoff_until: Micros,
    /// The version that this task has proposed, with the change and its description.
    proposal: Option<(u32, CatalogChange, Vec<String>)>,
    /// A new global key that must be final before `proposal` is sent to the spanning region.
    check_key: Option<Vec<u8>>,
    /// The number of this task's proposals to the spanning region that conflicts have voided since its last decided one.
    conflict_count: u32,
    /// Whether `proposal` waits for a random delay before it is sent. The delay starts once `check_key` is final.
    needs_jitter: bool,
    /// The catalog keys that are filled in the same request as `proposal`.
    pub accompanying_keys: Vec<Vec<u8>>,
    has_updates_in_flight: bool,
    /// Whether some of the updates that were submitted last are not acknowledged.
    pub have_updates_failed: bool,
    barrier: Option<Barrier>,
    /// Starts once `barrier` is complete, and again after any further update of this task.
    checkpoint_barrier: Option<CheckpointBarrier>,
    bulk_pacer: BulkPacer,
    /// The descriptions of the proposals that were decided.
    pub report: Vec<String>,
}

impl Task {
    pub fn new(random: &mut ChaCha8Rng) -> Task {
        Task {
            id: random.random(),
            random: ChaCha8Rng::from_rng(random),
            next_step_at: 0,
            backoff_until: 0,
            proposal: None,
            check_key: None,
            conflict_count: 0,
            needs_jitter: false,
            accompanying_keys: Vec::new(),
            has_updates_in_flight: false,
            have_updates_failed: false,
            barrier: None,
            checkpoint_barrier: None,
            bulk_pacer: BulkPacer::default(),
            report: Vec::new(),
        }
    }

    /// Repeats the proposal until its version is decided. Returns whether the next step can be planned.
    pub fn poll_ready(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
    ) -> Result<bool, CommandError> {
        self.barrier.take_if(|barrier| barrier.is_outdated(state));
        if let Some((version, change, description)) =
            self.proposal.take_if(|proposal| proposal.0 <= state.get_catalog().get_version())
        {
            let decided_change = state.get_catalog().get_changes()[version as usize - 1].decode();
            let is_spanning_conflict = decided_change == CatalogChange::Void && state.find_catalog_home().is_some();
            self.conflict_count += u32::from(is_spanning_conflict);
            if decided_change == change {
                self.conflict_count = 0;
                self.report.extend(description);
                self.next_step_at = state.get_time();
            } else {
                self.next_step_at = draw_deadline(&mut self.random, state.get_time(), RETRY_DELAY);
                // A competitor that has won needs no further version.
                if decided_change == CatalogChange::Void {
                    self.backoff_until = draw_deadline(&mut self.random, state.get_time(), BACKOFF_DELAY);
                }
            }
        }
        if self.has_updates_in_flight || state.get_time() < self.next_step_at || !state.get_replicator().is_serving() {
            return Ok(false);
        }
        // The check keys of competing tasks become final together, which cancels any earlier random delay.
        if self.proposal.is_some()
            && self.check_key.as_ref().is_none_or(|key| is_key_final(state, key))
            && std::mem::take(&mut self.needs_jitter)
        {
            self.next_step_at = state.get_time() + self.random.random_range(0..MAX_JITTER);
            return Ok(false);
        }
        self.check_key.take_if(|key| is_key_final(state, key));
        // The change was planned without knowledge of this loss.
        if self.check_key.take_if(|_| state.list_unaccepted_losses().next().is_some()).is_some() {
            self.proposal = None;
        }
        let Some((version, change, _)) = &self.proposal else { return Ok(true) };
        let (key, value) = match &self.check_key {
            Some(key) if state.get_store().find_catalog_close_timestamp(key).is_some() => return Ok(false),
            Some(key) => (key.clone(), Default::default()),
            None => (format_version_key(*version, state.get_catalog_scope()), encode_value(change)),
        };
        let mut packer = UpdatePacker::default();
        for (key, value) in self.accompanying_keys.iter().map(|key| (key, &[][..])).chain([(&key, &value[..])]) {
            packer.push(&Update { key, path: Path::ROOT, operation: Operation::Fill { index: 0, value } })?;
        }
        self.submit_updates(state, outbox, updates, packer.finish());
        Ok(false)
    }

    /// Proposes `change` as the next version, so it takes effect only on the catalog that it was planned against.
    pub fn propose_change(&mut self, state: &ReplicatedState, change: CatalogChange, description: Vec<String>) {
        let needs_check =
            state.find_catalog_home().is_some() && change.needs_global_finality(state.get_store().get_schema());
        self.check_key =
            needs_check.then(|| format!("{CATALOG_KEYSPACE}:change-check-{:x}", self.draw_id()).into_bytes());
        self.needs_jitter = self.conflict_count > 1;
        self.proposal = Some((state.get_catalog().get_version() + 1, change, description));
    }

    pub fn delay_next_step(&mut self, time: Micros) {
        self.next_step_at = time;
    }

    pub fn draw_id(&mut self) -> u64 {
        self.random.random()
    }

    pub fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    /// Withdraws a proposal that still waits for its check key if `other` has one too. The two keys become final together, so
    /// their proposals would void every version.
    pub fn yield_to_task(&mut self, other: &Task) {
        if other.has_proposal() && self.check_key.take().is_some() {
            self.proposal = None;
        }
    }

    pub fn submit_updates(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        packed: PackedUpdates,
    ) {
        self.has_updates_in_flight = true;
        self.checkpoint_barrier = None;
        updates.submit_request(state, outbox, Requester::Operation(self.id), packed);
    }

    /// Returns whether the members have room for another call of `submit_bulk_updates`.
    pub fn poll_bulk_window(&mut self, state: &ReplicatedState, outbox: &mut Outbox) -> bool {
        self.bulk_pacer.poll_window(state, outbox, &mut self.random)
    }

    /// Submits updates that load cold keys at every member.
    pub fn submit_bulk_updates(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        packed: PackedUpdates,
    ) {
        self.bulk_pacer.count_updates(&packed);
        self.submit_updates(state, outbox, updates, packed);
    }

    pub fn handle_update_result(&mut self, now: Micros, task_id: u64, result: &Result<(), CommandError>) {
        if task_id == self.id {
            self.has_updates_in_flight = false;
            self.have_updates_failed = result.is_err();
            if result.is_err() || self.proposal.is_some() {
                self.next_step_at = draw_deadline(&mut self.random, now, RETRY_DELAY);
            }
        }
    }

    /// Runs a barrier for the current catalog. Returns the names of the replicas that it waits for, or `None` once it is
    /// complete. It starts again if `old_event_check` names other groups than before, or if a reported stream stays unknown.
    pub fn poll_barrier(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        old_event_check: Option<OldEventCheck>,
    ) -> Option<String> {
        self.barrier.take_if(|barrier| !barrier.has_same_groups(old_event_check.as_ref()));
        self.barrier.take_if(|barrier| barrier.has_unknown_stream_timed_out(state));
        self.checkpoint_barrier.take_if(|_| self.barrier.is_none());
        let barrier = self.barrier.get_or_insert_with(|| Barrier::new(state, &mut self.random, old_event_check));
        let awaited = barrier.poll_awaited_replicas(state, outbox);
        let names: Vec<_> = awaited.into_iter().map(|replica| state.get_member_name(replica)).collect();
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// Returns whether every member has checkpointed the updates that `poll_barrier` has waited for, and those of this task.
    pub fn poll_checkpoints(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        self.start_checkpoint_barrier(state).poll_all_members(state, outbox)
    }

    /// Like `poll_checkpoints`, for the failure groups of `CheckpointBarrier::poll_completion`.
    pub fn poll_checkpoint_quorum(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> bool {
        self.start_checkpoint_barrier(state).poll_completion(state, outbox)
    }

    fn start_checkpoint_barrier(&mut self, state: &ReplicatedState) -> &mut CheckpointBarrier {
        self.checkpoint_barrier.get_or_insert_with(|| CheckpointBarrier::new(state, self.random.random()))
    }

    pub fn handle_stream_report(
        &mut self,
        source: ReplicaId,
        barrier_id: u64,
        report: &StreamReport,
        pairs: &PairReport,
    ) {
        self.bulk_pacer.handle_report(source, barrier_id);
        if let Some(barrier) = &mut self.barrier {
            barrier.handle_report(source, barrier_id, report, pairs);
        }
        if let Some(barrier) = &mut self.checkpoint_barrier {
            barrier.handle_report(source, barrier_id);
        }
    }
}
