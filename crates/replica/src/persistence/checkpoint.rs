//! Writes point-in-time checkpoints while updates continue.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId, Timestamp};
use latchdb_disk::{CheckpointError, CheckpointReader};
use latchdb_replication::{CheckpointProvenance, MILLISECOND, Micros, SECOND};
use latchdb_state_transfer::{DeltaExchange, SavedHistory, SnapshotPosition};
use latchdb_store::{ColdManifest, DeferredIncrements, ScanId, SnapshotStep};
use latchdb_stream::Batch;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::catalog::{EncodedChange, check_encoded_changes};
use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::persistence::checkpoint_pacer::{CheckpointPacer, Demand, NOMINAL_STEP_DURATION};
use crate::persistence::disk::CheckpointAction;
use crate::persistence::startup::build_mismatch_error;
use crate::settings::Settings;
use crate::state::ReplicatedState;
use crate::timing::draw_deadline;
use crate::wire::version::WireVersions;

/// The interval between checkpoints doubles at this many keys, so that their share of the CPU stays near 1%.
const KEYS_PER_INTERVAL: u64 = 6_000_000;
/// The log must grow by this many times the size of a checkpoint to cause the next, which bounds their share of the writes.
const LOG_GROWTH_FACTOR: u64 = 3;
/// About 4 MiB of chunks, so that the scan continues while the checkpoint thread syncs.
const MAX_PENDING_COMMAND_COUNT: usize = 64;
/// The delay of a checkpoint that truncation or durability is waiting for.
const URGENT_DELAY: Micros = SECOND;
/// The number of failure groups in which one member checkpoints as soon as another region is unreachable.
const REGION_LOSS_COPY_COUNT: usize = 2;
/// A checkpoint has this much of the last batches of each region, which is half a second of a region at peak load.
///
/// Two checkpoints that are taken while batches are in flight can each have some that the other lacks, and counters cannot
/// be merged from two such states. If the logs of that region are then destroyed, only these batches reconcile them.
const RECENT_BYTES_PER_REGION: usize = 2 << 20;

/// Starts the first chunk of a checkpoint, in which the recent batches and the epoch history may follow.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointHeader {
    pub catalog: Vec<EncodedChange>,
    pub removed: Vec<ReplicaId>,
    pub position: SnapshotPosition,
}

/// The sections of the first chunk. They take up to 10 MB, so the checkpoint thread encodes them.
pub(crate) type FirstChunk =
    (CheckpointHeader, Vec<Batch>, SavedHistory, ColdManifest, CheckpointProvenance, BTreeMap<u32, DeferredIncrements>);

impl CheckpointHeader {
    /// Reads the first chunk. A section that an earlier release did not write has its default value.
    pub fn read(reader: &mut CheckpointReader, supported: WireVersions) -> Result<FirstChunk, CheckpointError> {
        let chunk = reader.read_chunk()?.unwrap_or_default();
        check_encoded_changes(&chunk, supported).map_err(std::io::Error::other)?;
        let (header, remainder) =
            postcard::take_from_bytes::<CheckpointHeader>(&chunk).map_err(build_mismatch_error)?;
        let (recent_batches, remainder) = take_optional_section(remainder).map_err(build_mismatch_error)?;
        let (history, remainder) = take_optional_section(remainder).map_err(build_mismatch_error)?;
        let (cold_manifest, remainder) = take_optional_section(remainder).map_err(build_mismatch_error)?;
        let (provenance, remainder) = take_optional_section(remainder).map_err(build_mismatch_error)?;
        let (deferred_increments, _) = take_optional_section(remainder).map_err(build_mismatch_error)?;
        Ok((header, recent_batches, history, cold_manifest, provenance, deferred_increments))
    }
}

fn take_optional_section<'a, T: Default + Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<(T, &'a [u8])> {
    if bytes.is_empty() { Ok((T::default(), bytes)) } else { postcard::take_from_bytes(bytes) }
}

/// Whether this replica should now save the entries of an unreachable region, whose disks may be destroyed. Without them,
/// this region could accept no sealable update after a restart: it has announced watermarks past them.
fn is_saving_unreachable_region(state: &ReplicatedState) -> bool {
    let replicator = state.get_replicator();
    if !replicator.has_unsaved_entries_of_unreachable_region() {
        return false;
    }
    let groups = state.get_membership().list_failure_groups(state.get_region());
    let writers =
        groups.iter().filter_map(|group| group.iter().find(|&&member| replicator.is_reachable(member) == Some(true)));
    writers.take(REGION_LOSS_COPY_COUNT).any(|&writer| writer == state.get_id())
}

struct RunningCheckpoint {
    /// `None` once the last chunk is issued, or after an error.
    scan: Option<ScanId>,
    frontier: Frontier,
    cold_manifest: ColdManifest,
    table_version: u64,
    pending_command_count: usize,
    pacer: CheckpointPacer,
    chunk_bytes: u64,
    is_failed: bool,
}

impl RunningCheckpoint {
    fn find_runnable_scan(&self) -> Option<ScanId> {
        self.scan.filter(|_| self.pending_command_count < MAX_PENDING_COMMAND_COUNT)
    }

    fn issue_command(&mut self, outbox: &mut Outbox, action: CheckpointAction) {
        self.pending_command_count += 1;
        outbox.issue_checkpoint_command(action);
    }
}

pub(crate) struct Checkpointer {
    running: Option<RunningCheckpoint>,
    /// Set when the state first differs from the last checkpoint.
    due_at: Option<Micros>,
    retry_at: Micros,
    /// When the last checkpoint of this process was complete.
    finished_at: Option<Micros>,
    /// When the shutdown began, and what was applied when this replica stopped serving.
    shutdown: Option<(Micros, Option<Frontier>)>,
    checkpointed_version: u64,
    /// The result of `Store::get_retirement_version` when the last checkpoint began.
    retirement_version: usize,
    /// Batches up to this timestamp may have keys of retired keyspaces.
    retirement_timestamp: Timestamp,
    /// The size of the log records written since the last checkpoint began.
    log_growth: u64,
    log_fill_percent: u64,
    /// The uncompressed size of the last complete checkpoint.
    checkpointed_bytes: u64,
    /// The value of `ColdStatistics::flushed_bytes` when the last checkpoint began.
    checkpointed_flush_bytes: u64,
    /// Whether truncation or durability has asked for a checkpoint since the last complete one.
    is_awaited: bool,
    /// Whether finality was held when a checkpoint could last have started.
    has_seen_suspension: bool,
    /// Whether an installation has cancelled a checkpoint since the last complete one.
    was_cancelled: bool,
    started_count: u64,
    checkpoint_count: u64,
    checkpoint_interval_ms: u64,
    checkpoint_log_bytes: u64,
    random: ChaCha8Rng,
    /// See `Replica::set_step_clock`.
    pub read_step_clock: Option<Box<dyn Fn() -> Micros + Send>>,
}

impl Checkpointer {
    pub fn new(settings: &Settings, random: ChaCha8Rng) -> Checkpointer {
        Checkpointer {
            running: None,
            due_at: None,
            retry_at: 0,
            finished_at: None,
            shutdown: None,
            checkpointed_version: 0,
            retirement_version: 0,
            retirement_timestamp: 0,
            log_growth: 0,
            log_fill_percent: 0,
            checkpointed_bytes: 0,
            checkpointed_flush_bytes: 0,
            is_awaited: false,
            has_seen_suspension: false,
            was_cancelled: false,
            started_count: 0,
            checkpoint_count: 0,
            checkpoint_interval_ms: settings.checkpoint_interval_ms,
            checkpoint_log_bytes: settings.checkpoint_log_bytes,
            random,
            read_step_clock: None,
        }
    }

    pub fn get_started_count(&self) -> u64 {
        self.started_count
    }

    pub fn get_checkpoint_count(&self) -> u64 {
        self.checkpoint_count
    }

    pub fn record_log_write(&mut self, written_bytes: u64) {
        self.log_growth += written_bytes;
    }

    pub fn begin_shutdown(&mut self, now: Micros) {
        self.shutdown.get_or_insert((now, None));
    }

    /// Returns whether the process may exit. Otherwise a checkpoint starts, if one is needed.
    ///
    /// No log of this region has the batches of other regions. Unless peers that keep running can save them, they would
    /// be lost with their own region, although this replica has answered from them.
    pub fn poll_shutdown(&mut self, state: &ReplicatedState) -> bool {
        let (replicator, now) = (state.get_replicator(), state.get_time());
        let Some((started_at, frontier)) = &mut self.shutdown else { return true };
        let frontier = frontier.get_or_insert_with(|| state.get_table().get_frontier());
        // A replica that is catching up has given no answer, and a checkpoint that has failed would fail again.
        if !replicator.is_serving() || self.retry_at > *started_at || !replicator.has_unsaved_remote_entries(frontier) {
            return true;
        }
        if !replicator.have_peers_kept_running(None) && self.running.is_none() {
            (self.due_at, self.is_awaited) = (Some(now), true);
        }
        replicator.have_peers_kept_running(Some(*started_at))
    }

    /// Schedules a checkpoint soon, because the state holds data that this replica's disk does not.
    pub fn request_checkpoint(&mut self, now: Micros) {
        self.is_awaited = true;
        let deadline = draw_deadline(&mut self.random, now, URGENT_DELAY);
        self.due_at = Some(self.due_at.map_or(deadline, |due_at| due_at.min(deadline)));
    }

    /// Like `request_checkpoint`, but also if the last checkpoint has the current state.
    pub fn force_checkpoint(&mut self, now: Micros) {
        self.checkpointed_version = 0;
        self.request_checkpoint(now);
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, deltas: &DeltaExchange) {
        if deltas.has_priority(state.get_time()) {
            return self.cancel_for_state_delta(state);
        }
        self.log_fill_percent = state.get_replicator().get_log_fill_percent();
        self.is_awaited |= state.get_replicator().is_checkpoint_urgent();
        if self.running.is_some()
            || state.get_time() < self.retry_at
            || (self.checkpointed_version == state.get_table().get_version()
                && self.retirement_version == state.get_store().get_retirement_version()
                && !state.get_store().has_obsolete_cold_files())
        {
            return;
        }
        // The end of a suspension rests on batches of other regions, which a restart during their outage would forget.
        let is_held = state.get_store().get_suspension_release_key().is_some();
        if std::mem::replace(&mut self.has_seen_suspension, is_held) && !is_held {
            (self.due_at, self.is_awaited) = (Some(state.get_time()), true);
        }
        if self.due_at.is_none() {
            let interval_count = 1 + state.get_store().get_key_count() / KEYS_PER_INTERVAL;
            self.due_at = Some(draw_deadline(
                &mut self.random,
                state.get_time(),
                interval_count * self.checkpoint_interval_ms * MILLISECOND,
            ));
        }
        if state.poll_expedited_checkpoint() || is_saving_unreachable_region(state) {
            (self.due_at, self.is_awaited) = (Some(state.get_time()), true);
        } else if state.get_replicator().is_checkpoint_urgent() {
            // A truncation needs several checkpoints in a row, whose delays add up while the log grows.
            let delay_start = self.finished_at.filter(|_| state.get_replicator().is_truncation_overdue());
            self.request_checkpoint(delay_start.unwrap_or(state.get_time()));
        }
        // A start deletes the cold files that its checkpoint does not name, and has to evict their keys again.
        let flushed_bytes = state.get_store().get_cold_statistics().flushed_bytes - self.checkpointed_flush_bytes;
        let is_due = self.due_at <= Some(state.get_time())
            || flushed_bytes > 0 && flushed_bytes > state.get_store().get_statistics().memory_bytes
            || self.log_growth >= self.checkpoint_log_bytes.max(LOG_GROWTH_FACTOR * self.checkpointed_bytes);
        if is_due && state.can_take_snapshot() {
            self.begin_checkpoint(state, outbox, deltas);
        } else if is_due {
            state.drain_short_bulk_queue();
        }
    }

    fn begin_checkpoint(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, deltas: &DeltaExchange) {
        self.due_at = None;
        self.started_count += 1;
        self.log_growth = 0;
        self.checkpointed_flush_bytes = state.get_store().get_cold_statistics().flushed_bytes;
        let retirement_version = state.get_store().get_retirement_version();
        if std::mem::replace(&mut self.retirement_version, retirement_version) != retirement_version {
            // The last checkpoint and the log have retired keys, and an idle log would never fill its segment.
            self.checkpointed_version = 0;
            self.retirement_timestamp = state.get_table().get_max_timestamp();
            outbox.rotate_log_files(state.get_catalog());
        }
        let (epochs, history) = deltas.save_history(state.get_time());
        let mut cold_manifest = state.create_cold_manifest(&epochs);
        let deferred_increments = std::mem::take(&mut cold_manifest.deferred_increments);
        let (scan, position) = state.begin_stamped_snapshot(epochs);
        let header = CheckpointHeader {
            catalog: state.get_catalog().get_changes().to_vec(),
            removed: state.get_membership().list_removed(),
            position,
        };
        let mut recent_batches = state.get_replicator().list_recent_batches(RECENT_BYTES_PER_REGION);
        recent_batches.retain(|batch| batch.payload.is_empty() || batch.timestamp > self.retirement_timestamp);
        let recent_batches = Vec::from_iter(recent_batches.into_iter().cloned());
        let provenance = state.get_replicator().build_checkpoint_provenance();
        let first_chunk =
            Box::new((header, recent_batches, history, cold_manifest.clone(), provenance, deferred_increments));
        let running = self.running.insert(RunningCheckpoint {
            scan: Some(scan),
            cold_manifest,
            frontier: state.get_table().get_frontier(),
            table_version: state.get_table().get_version(),
            pending_command_count: 0,
            pacer: CheckpointPacer::new(state.get_time()),
            chunk_bytes: 0,
            is_failed: false,
        });
        running.issue_command(outbox, CheckpointAction::Begin(first_chunk));
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let running = self.running.as_ref()?;
        running.find_runnable_scan().map(|_| running.pacer.get_deadline())
    }

    /// A running scan makes an installation encode the old state of each key, and use one thread. The next checkpoint
    /// is not cancelled, so that a series of state deltas cannot prevent them all.
    fn cancel_for_state_delta(&mut self, state: &mut ReplicatedState) {
        if !self.was_cancelled
            && let Some(running) = &mut self.running
            && let Some(scan) = running.scan.take()
        {
            state.cancel_scan(scan);
            (running.is_failed, self.was_cancelled, self.due_at) = (true, true, Some(state.get_time()));
            self.running.take_if(|running| running.pending_command_count == 0);
        }
    }

    pub fn run_turn(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        let Some(running) = self.running.as_mut().filter(|running| running.find_runnable_scan().is_some()) else {
            return;
        };
        let demand = Demand {
            is_awaited: self.is_awaited,
            log_fill_percent: self.log_fill_percent,
            has_backlog: state.get_replicator().has_applicable_entries(),
            is_saturated: state.get_replicator().is_saturated(),
        };
        let (mut pacer, read_clock) = (running.pacer, self.read_step_clock.as_ref());
        pacer.run_due_steps(state.get_time(), demand, || {
            let (scan, start) =
                (running.find_runnable_scan()?, read_clock.map(|read_clock| (read_clock, read_clock())));
            match state.poll_snapshot(scan) {
                SnapshotStep::InProgress => {}
                SnapshotStep::Chunk(chunk) => {
                    running.chunk_bytes += chunk.len() as u64;
                    running.issue_command(outbox, CheckpointAction::Write(chunk));
                }
                SnapshotStep::Finished => {
                    running.scan = None;
                    running.issue_command(outbox, CheckpointAction::Finish);
                }
            }
            Some(start.map_or(NOMINAL_STEP_DURATION, |(read_clock, start_time)| read_clock() - start_time))
        });
        running.pacer = pacer;
    }

    pub fn handle_completion(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        alarms: &mut Alarms,
        result: Result<(), String>,
    ) {
        let Some(running) = &mut self.running else { return };
        running.pending_command_count -= 1;
        if let Err(error) = result
            && !std::mem::replace(&mut running.is_failed, true)
        {
            running.scan.take().into_iter().for_each(|scan| state.cancel_scan(scan));
            alarms.raise_alarm("checkpoint_failed", format!("cannot write a checkpoint: {error}"));
        }
        let Some(finished) =
            self.running.take_if(|running| running.scan.is_none() && running.pending_command_count == 0)
        else {
            return;
        };
        if finished.is_failed {
            self.retry_at = draw_deadline(&mut self.random, state.get_time(), 2 * URGENT_DELAY);
            self.due_at = Some(self.retry_at);
            return;
        }
        tracing::debug!("wrote a checkpoint");
        alarms.clear_alarm("checkpoint_failed");
        self.checkpoint_count += 1;
        self.finished_at = Some(state.get_time());
        (self.was_cancelled, self.is_awaited) = (false, self.due_at.is_some());
        self.checkpointed_bytes = finished.chunk_bytes;
        self.checkpointed_version = finished.table_version;
        state.confirm_cold_manifest(&finished.cold_manifest);
        state.handle_checkpoint(finished.frontier);
        outbox.compact_catalog_records(state.get_catalog());
    }
}
