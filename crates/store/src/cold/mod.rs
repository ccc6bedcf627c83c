//! Keeps closed keys, their acknowledged events and the event IDs of tallies on disk, once they are idle or memory is short.
//!
//! **The value of a key is the join of its cell in memory and its newest cold record.** So batches and snapshots are
//! joined into memory without a read, and increments are repeated on the record later. Whatever judges a value (a query, validation or a trigger) first asks
//! `Keyspace::request_if_cold`, and waits for the load. Each replica decides alone what it evicts.
//!
//! The store does no I/O itself. It queues [`ColdJob`]s, and `run_maintenance` collects their results.
//!
//! | Module | Job |
//! |---|---|
//! | `eviction` | Selects keys, and frees them once they are on disk |
//! | `routine` | When and what to evict while memory is not short |
//! | `flush` | Writes the selected keys to a new file |
//! | `auxiliary`, `auxiliary_flush` | The records that hold the parts of a large key |
//! | `split_record`, `split_eviction`, `split_reads` | A `map(tally)` with a record for each member |
//! | `rank_index`, `rank_reads` | The blocks that answer the queries on a final map |
//! | `load` | Brings requested keys back |
//! | `late_increments` | Whether a batch that increments closed keys waits for loads |
//! | `deferred_increments` | The increments that a record has yet to get |
//! | `recent_events` | Which events the tallies in memory have gained during a partition |
//! | `event_stamps` | When each event of a cold tally was added |
//! | `read_cache` | Bounds the keys that requests have loaded |
//! | `files` | Merges, verifies and deletes files |
//! | `filter_cache` | Which filters of files stay in memory |
//! | `manifest` | What a checkpoint records |
//! | `memory_reserve` | Which keyspaces may grow once eviction cannot keep the store within its limit |
//! | `pacing` | Whether a repair waits for eviction, or eviction for the repair |
//! | `install_preview` | Which keys of a snapshot are final before its end |
//! | `scan` | The resumable scan of the files |
//! | `spool` | The temporary file of a state delta |
//! | `stamped_payload` | The pieces of a large record |
//! | `sweep` | Evaluates cold keys for a new consumer group |
//!
//! See `journal/cold-data.md` for the alternatives.

mod auxiliary;
mod auxiliary_flush;
mod deferred_increments;
mod event_stamps;
mod eviction;
mod files;
mod filter_cache;
mod flush;
mod install_preview;
mod job;
mod late_increments;
mod load;
mod manifest;
mod memory_reserve;
mod pacing;
mod rank_index;
mod rank_reads;
mod read_cache;
mod recent_events;
mod record;
mod routine;
mod scan;
mod split_eviction;
mod split_reads;
mod split_record;
mod spool;
mod stamped_payload;
mod sweep;

use std::sync::Arc;

pub use auxiliary::AuxiliaryKind;
pub use deferred_increments::{DeferredIncrements, KeyIncrements};
use eviction::Eviction;
use files::FileUpkeep;
use filter_cache::FilterCache;
pub use install_preview::InstallPreview;
use install_preview::Installation;
pub use job::{ColdDamage, ColdJob, ColdLane, Jobs, Task};
use latchdb_disk::{ColdFile, FileSystem};
use late_increments::LateIncrements;
use load::Loads;
pub use load::{LoadPriority, LoadRequests, QueuedLoadFlag};
use manifest::StampMap;
pub use manifest::{ColdManifest, SeriesTotals};
use memory_reserve::MemoryReserve;
use pacing::Pacing;
pub use rank_index::{PAGE_LENGTH, RankDirectory, decode_page, find_score_type, search_bucket};
use rank_reads::RankReads;
pub use read_cache::CachedKeys;
use read_cache::Pins;
pub use recent_events::{Growth, RecentEvents};
pub use record::{Record, Series, decode_stub, encode_stub};
use routine::Routine;
pub use scan::ColdScan;
use split_reads::SplitDemands;
pub use split_reads::SplitRead;
pub use split_record::{Head, find_tally_element};
pub use spool::{Spool, SpoolRange};
use sweep::Sweeps;

use crate::Store;

/// Above the threshold by this fraction of it, keys are evicted even if they have just been used.
const URGENCY_DIVISOR: u64 = 14;

#[derive(Clone, Copy, Debug, Default)]
pub struct ColdStatistics {
    /// Keys of which nothing is in memory.
    pub key_count: u64,
    pub file_count: u64,
    pub file_bytes: u64,
    /// The memory of filters and block indexes.
    pub index_bytes: u64,
    pub load_count: u64,
    /// The size of the files that evictions have written, and of those that merges have written.
    pub flushed_bytes: u64,
    pub merged_bytes: u64,
}

#[derive(Clone)]
struct ColdDisk {
    file_system: Arc<dyn FileSystem>,
    /// No cold file is written into this much of the free space, which the log and the checkpoint need.
    reserve_bytes: u64,
}

#[derive(Default)]
pub struct ColdTier {
    /// `None` in a store that evicts nothing.
    disk: Option<ColdDisk>,
    threshold_bytes: u64,
    /// See `enable_early_disk_check`.
    disk_check_bytes: Option<u64>,
    /// The result of the last `measure_memory`.
    memory_bytes: u64,
    /// See `enable_sealed_keyspace_eviction`.
    can_evict_sealed_keyspaces: bool,
    /// See `enable_sealed_number_eviction`.
    can_evict_sealed_numbers: bool,
    /// See `enable_acknowledged_tally_eviction`.
    can_evict_acknowledged_tallies: bool,
    /// See `enable_presumed_loser_eviction`.
    can_evict_presumed_losers: bool,
    /// See `enable_stamped_records`.
    can_stamp_pieces: bool,
    /// See `enable_event_stamps`.
    can_stamp_events: bool,
    /// See `enable_auxiliary_records`.
    can_write_auxiliary_records: bool,
    /// See `track_recent_events`.
    is_tracking_events: bool,
    late_increments: LateIncrements,
    pub jobs: Jobs,
    pub installation: Installation,
    stamps: StampMap,
    eviction: Eviction,
    routine: Routine,
    pacing: Pacing,
    memory_reserve: MemoryReserve,
    loads: Loads,
    split_demands: SplitDemands,
    rank_reads: RankReads,
    pins: Pins,
    files: FileUpkeep,
    filter_cache: FilterCache,
    sweeps: Sweeps,
    counters: ColdStatistics,
}

impl ColdTier {
    fn is_over_threshold(&self) -> bool {
        self.disk.is_some() && self.memory_bytes >= self.threshold_bytes
    }

    fn get_urgent_bytes(&self) -> u64 {
        self.threshold_bytes.saturating_add(self.threshold_bytes / URGENCY_DIVISOR)
    }

    fn is_urgent(&self) -> bool {
        self.disk.is_some() && self.memory_bytes >= self.get_urgent_bytes()
    }

    /// Deletes the files of a retired keyspace once no checkpoint and no scan needs them.
    pub fn discard_files(&mut self, files: Vec<Arc<ColdFile>>) {
        self.files.add_obsolete_files(files);
    }

    /// Returns `false` only if no keyspace has cold files.
    #[inline(always)]
    pub fn is_in_use(&self) -> bool {
        self.files.next_number > 0
    }
}

impl Store {
    /// Makes the store evict to `file_system` while it has `threshold_bytes` or more, and the disk has `reserve_bytes` free.
    pub fn enable_eviction(&mut self, file_system: Arc<dyn FileSystem>, threshold_bytes: u64, reserve_bytes: u64) {
        (self.cold.disk, self.cold.threshold_bytes) = (Some(ColdDisk { file_system, reserve_bytes }), threshold_bytes);
    }

    /// Makes the store measure the free space of its disk once it has `memory_bytes`, and not only after its first eviction.
    pub fn enable_early_disk_check(&mut self, memory_bytes: u64) {
        self.cold.disk_check_bytes = Some(memory_bytes);
    }

    /// Lets abandoned rounds and the keys of a sealed keyspace leave memory although they are not closed. Release 0.2.0
    /// would compute a wrong digest from their records.
    pub fn enable_sealed_keyspace_eviction(&mut self) {
        self.cold.can_evict_sealed_keyspaces = true;
    }

    /// Extends that to a `counter`, `max` or `min` keyspace that is not sealable. Release 0.3.0 would reject its files.
    pub fn enable_sealed_number_eviction(&mut self) {
        self.cold.can_evict_sealed_numbers = true;
    }

    /// Lets an open tally leave memory with its acknowledged events. Release 0.4.0 would compute a wrong digest from its record.
    pub fn enable_acknowledged_tally_eviction(&mut self) {
        self.cold.can_evict_acknowledged_tallies = true;
    }

    /// Lets a key leave memory during a repair or a restore if others fill its undecided race. Release 0.4.0 would not load
    /// it for a later claim.
    pub fn enable_presumed_loser_eviction(&mut self) {
        self.cold.can_evict_presumed_losers = true;
    }

    /// Makes the record of a large value show when each piece has changed. Release 0.4.0 would reject such a record.
    pub fn enable_stamped_records(&mut self) {
        self.cold.can_stamp_pieces = true;
    }

    /// Makes the record of a tally show when each event was added. Release 0.5.0 would reject such a record.
    pub fn enable_event_stamps(&mut self) {
        self.cold.can_stamp_events = true;
    }

    /// Returns the memory of everything but caches. Eviction follows the last result, so call it regularly.
    pub fn measure_memory(&mut self) -> u64 {
        self.cold.memory_bytes = self.get_statistics().memory_bytes - self.get_ranking_bytes();
        self.cold.memory_bytes
    }

    /// Does one step of each kind of work on cold data. Returns the cost, or `None` if all of them wait.
    pub(crate) fn advance_cold_tier(&mut self) -> Option<usize> {
        if !self.cold.is_in_use() {
            if self.cold.disk_check_bytes.is_some_and(|byte_count| self.cold.memory_bytes >= byte_count) {
                self.scrub_files();
            }
            return self.advance_eviction();
        }
        let tasks = [
            Store::finish_loads,
            Store::finish_split_reads,
            Store::finish_rank_read,
            Store::advance_eviction,
            Store::advance_sweeps,
            Store::maintain_files,
        ];
        tasks.iter().filter_map(|run_task| run_task(self)).reduce(|total, cost| total + cost)
    }

    /// Returns the disk work that is due. Call `run_maintenance` after each job has been executed.
    pub fn take_cold_jobs(&mut self) -> Vec<ColdJob> {
        if self.cold.is_in_use() {
            self.start_loads();
            self.start_split_reads();
        }
        self.cold.jobs.take_jobs()
    }

    /// Does all deferred work and its I/O on the calling thread.
    pub fn finish_cold_work(&mut self) {
        self.measure_memory();
        loop {
            while self.run_maintenance() {}
            let jobs = self.take_cold_jobs();
            if jobs.is_empty() {
                return;
            }
            jobs.into_iter().for_each(ColdJob::execute);
        }
    }

    /// Returns damage that a job has found. Whatever needs the damaged block waits.
    pub fn get_cold_damage(&self) -> Option<ColdDamage> {
        self.cold.jobs.get_damage()
    }

    /// Returns a number that increases whenever a load has finished.
    pub fn get_load_count(&self) -> u64 {
        self.cold.counters.load_count
    }

    pub fn get_cold_statistics(&self) -> ColdStatistics {
        let mut statistics = self.cold.counters;
        for keyspace in self.keyspaces.iter_resident().filter(|keyspace| !keyspace.is_retired()) {
            statistics.key_count = statistics.key_count.saturating_add_signed(keyspace.count_evicted_keys());
            statistics.file_count += keyspace.cold.files.len() as u64;
            statistics.file_bytes += keyspace.cold.files.iter().map(|file| file.get_size()).sum::<u64>();
            statistics.index_bytes += keyspace.cold.get_index_bytes() as u64;
        }
        statistics
    }
}
