//! The store's cold data. Where a key is kept changes no value.

use std::sync::Arc;

use latchdb_command::{RegionSet, Timestamp};
use latchdb_disk::{ColdError, FileSystem};
use latchdb_schema::SchemaChange;
use latchdb_state_transfer::SnapshotPosition;
use latchdb_store::{ColdJob, ColdManifest, Epoch, FinalityWatermarks, InstallPreview, UpdateBatch};
use latchdb_stream::{BatchOutcome, Scope, StreamTable};

use super::ReplicatedState;
use crate::monitoring::memory::MAX_INSTALL_PERCENT;
use crate::settings::Settings;

/// From this wire version on, cold files can have the open keys of a sealed keyspace.
const SEALED_EVICTION_WIRE_VERSION: u16 = 5;
/// From this one on, that includes the numbers of a `counter`, `max` or `min` keyspace that is not sealable.
const NUMBER_EVICTION_WIRE_VERSION: u16 = 6;
/// From this one on, the record of an open tally can have acknowledgements in any keyspace, a large record has stamped
/// pieces, and a key with counters can have a record before it is final.
const TALLY_EVICTION_WIRE_VERSION: u16 = 7;
/// From this one on, cold files are paged and have auxiliary records, and the record of a tally has the stamps of its events.
const PAGED_FILE_WIRE_VERSION: u16 = 8;
/// The filters and indexes of cold files may take this fraction of the memory limit: 171 MiB of 4 GiB.
const FILTER_CACHE_DIVISOR: u64 = 24;
/// A smaller store is checkpointed and loaded within a fraction of a second, so it gains nothing from cold files.
const MIN_ROUTINE_EVICTION_BYTES: u64 = 64 << 20;
/// About 25,000 keys a second, for 6% of the engine thread. See `journal/background-pacing.md`.
const ROUTINE_EVICTION_STEP_INTERVAL: Timestamp = 2_000;

/// Entries that wait for their sync are not applicable, and a few always do.
const MAX_DRAINED_INBOX_BYTES: usize = 16 << 10;

/// Why entries wait for cold data.
#[derive(Default)]
pub(super) struct ThrottleState {
    /// Whether the entries that arrived during a start or a replay are not all applied.
    has_replay_backlog: bool,
    is_throttled: bool,
    /// `Store::get_load_count` when the postponed batches were last retried.
    load_count: u64,
}

impl ReplicatedState {
    pub fn enable_eviction(&mut self, file_system: Arc<dyn FileSystem>, settings: &Settings) {
        self.store.enable_eviction(file_system, settings.get_eviction_threshold(), settings.get_disk_reserve());
        self.store.set_max_install_bytes(settings.memory_limit_bytes.unwrap_or(0) / 100 * MAX_INSTALL_PERCENT);
        self.store
            .limit_filter_cache(settings.memory_limit_bytes.map_or(u64::MAX, |limit| limit / FILTER_CACHE_DIVISOR));
        let is_default = settings.eviction_threshold_bytes.is_none();
        if is_default {
            self.store.enable_routine_eviction(MIN_ROUTINE_EVICTION_BYTES);
            self.store.pace_routine_eviction(ROUTINE_EVICTION_STEP_INTERVAL);
        }
        if settings.memory_limit_bytes.is_some() {
            // The default threshold follows the machine's memory, and says nothing of how large a small store will be.
            self.store.enable_early_disk_check(if is_default { settings.get_eviction_threshold() / 2 } else { 0 });
        }
    }

    pub fn defer_eviction(&mut self, is_repairing: bool) {
        self.store.defer_eviction(is_repairing);
        let is_replaying = !self.replicator.is_caught_up() || self.replicator.is_replaying();
        self.store.track_recovery(is_replaying || self.is_installing || !self.unapplied_positions.is_empty());
    }

    /// Makes a replay wait for eviction. A replica that serves keeps applying the entries of its own region, for which its
    /// clients wait, unless they have taken the store beyond its memory limit.
    pub(super) fn throttle_replay(&mut self) {
        let is_replaying = !self.replicator.is_caught_up() || self.is_in_replay_period();
        let has_backlog =
            self.replicator.has_applicable_entries() || self.replicator.get_inbox_bytes() > MAX_DRAINED_INBOX_BYTES;
        let throttle = &mut self.deferral.throttle;
        throttle.has_replay_backlog =
            is_replaying || throttle.has_replay_backlog && (throttle.is_throttled || has_backlog);
        let regions = match self.replicator.is_caught_up() {
            false => RegionSet::ALL,
            true if throttle.has_replay_backlog && self.store.is_far_above_install_ceiling() => RegionSet::ALL,
            true if throttle.has_replay_backlog => RegionSet::ALL.difference(RegionSet::from_iter([self.region])),
            true => RegionSet::EMPTY,
        };
        // A replay can add tens of megabytes between two runs of the timers.
        if !regions.is_empty() && self.replicator.has_applicable_entries() {
            self.measure_memory();
        }
        let is_throttled = !regions.is_empty() && self.store.must_replay_wait();
        self.deferral.throttle.is_throttled = is_throttled;
        self.replicator.set_throttled_regions(if is_throttled { regions } else { RegionSet::EMPTY });
    }

    /// Whether a long turn could take the store far beyond the install ceiling.
    pub(super) fn is_replay_short_of_memory(&self) -> bool {
        self.deferral.throttle.has_replay_backlog && self.store.is_near_install_ceiling()
    }

    pub(super) fn retry_batches_after_loads(&mut self) {
        let load_count = self.store.get_load_count();
        if std::mem::replace(&mut self.deferral.throttle.load_count, load_count) != load_count {
            self.replicator.retry_postponed_batches();
        }
    }

    /// See `Store::load_incremented_keys`.
    pub fn load_incremented_keys(&mut self, batches: &[UpdateBatch<'_>]) -> bool {
        self.store.load_incremented_keys(batches)
    }

    /// See `Store::preview_install`. A loss that is not accepted here can reopen keys, so it limits finality.
    pub(super) fn preview_install(&mut self, position: &SnapshotPosition) {
        let (own_table, membership) = (self.get_table(), self.get_membership());
        let table = own_table.build_peer_table(membership, &position.streams);
        let lossy_streams = table.list_lossy_closes().map(|close| close.descriptor.stream);
        let lossy_streams = Vec::from_iter(lossy_streams.filter(|&stream| !self.store.is_loss_accepted(stream)));
        let compute_watermark = |scope, region| {
            let limits = lossy_streams.iter().filter_map(|&stream| table.get_last_counted_bounds(stream, scope));
            limits.map(|bounds| bounds.watermark).fold(table.get_finality_watermark(scope, region), Timestamp::min)
        };
        let can_seal = lossy_streams.is_empty() && self.bulk.is_empty();
        let preview = InstallPreview {
            lagging_regions: RegionSet::ALL.difference(table.find_dominating_regions(own_table.get_streams())),
            watermarks: FinalityWatermarks {
                global: compute_watermark(Scope::Global, self.region),
                regional: membership.list_regions().map(|region| compute_watermark(Scope::Regional, region)).collect(),
                restored: self.find_restored_timestamp(&table).unwrap_or(0),
            },
            sealed_keyspaces: if can_seal { self.list_sealed_keyspaces(&table) } else { Vec::new() },
        };
        self.store.preview_install(preview);
    }

    /// Returns the names of the keyspaces whose deferred `FinishSeal` takes effect at the frontier of `table`.
    fn list_sealed_keyspaces(&self, table: &StreamTable) -> Vec<String> {
        let is_decided = |&(stream, sequence): &_| table.get_batch_outcome(stream, sequence) != BatchOutcome::Undecided;
        let activations = self.catalog.get_deferred_activations().iter();
        let due = activations.filter(|(frontier, _)| frontier.get_positions().iter().all(is_decided));
        let get_name = |change: &SchemaChange| match change {
            SchemaChange::FinishSeal { keyspace } => Some(keyspace.clone()),
            _ => None,
        };
        due.flat_map(|(_, changes)| changes).filter_map(get_name).collect()
    }

    pub fn open_cold_files(&mut self, manifest: &ColdManifest) -> Result<(), ColdError> {
        self.store.open_cold_files(manifest)
    }

    pub fn create_cold_manifest(&mut self, epochs: &[Epoch]) -> ColdManifest {
        self.store.create_cold_manifest(epochs)
    }

    pub fn confirm_cold_manifest(&mut self, manifest: &ColdManifest) {
        self.store.confirm_cold_manifest(manifest);
    }

    fn update_eviction_rules(&mut self) {
        if self.catalog.get_activated_wire_version() >= SEALED_EVICTION_WIRE_VERSION {
            self.store.enable_sealed_keyspace_eviction();
        }
        if self.catalog.get_activated_wire_version() >= NUMBER_EVICTION_WIRE_VERSION {
            self.store.enable_sealed_number_eviction();
        }
        if self.catalog.get_activated_wire_version() >= TALLY_EVICTION_WIRE_VERSION {
            self.store.enable_acknowledged_tally_eviction();
            self.store.enable_stamped_records();
            self.store.enable_closed_counter_eviction();
            self.store.enable_presumed_loser_eviction();
        }
        if self.catalog.get_activated_wire_version() >= PAGED_FILE_WIRE_VERSION {
            self.store.enable_paged_files();
            self.store.enable_event_stamps();
            self.store.enable_auxiliary_records();
        }
    }

    pub fn measure_memory(&mut self) -> u64 {
        self.update_eviction_rules();
        self.store.measure_memory()
    }

    /// See `Store::update_memory_reserve`.
    pub fn update_memory_reserve(&mut self, percent: u64, limit_bytes: u64) {
        self.store.update_memory_reserve(percent, limit_bytes);
    }

    pub fn limit_ranked_memory(&mut self, limit_bytes: u64) -> bool {
        self.store.limit_ranked_memory(limit_bytes)
    }

    pub fn set_log_memory_budget(&mut self, byte_count: u64) {
        self.replicator.set_log_memory_budget(byte_count as usize);
    }

    pub fn take_cold_jobs(&mut self) -> Vec<ColdJob> {
        self.store.take_cold_jobs()
    }

    /// For the start of a replica, during which no turn runs and the clock of the store stands still.
    pub fn finish_cold_work(&mut self) {
        self.update_eviction_rules();
        self.store.track_recovery(true);
        self.store.finish_cold_work();
        self.retry_batches_after_loads();
    }
}
