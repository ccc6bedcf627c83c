//! Executes the disk work of a store, and restarts it from a checkpoint.

use std::cell::Cell;
use std::sync::Arc;

use latchdb_command::RegionSet;
use latchdb_disk::{ColdError, MemoryFileSystem, remove_other_cold_files};
use latchdb_store::{ColdJob, ColdLane, ColdManifest, Epoch};
use proptest::sample::Index;

use crate::harness::Replica;

pub struct Checkpoint {
    pub manifest: ColdManifest,
    pub chunks: Vec<Vec<u8>>,
}

impl Replica {
    fn collect_cold_jobs(&mut self) {
        let jobs = self.take_cold_jobs();
        self.cold_jobs.extend(jobs);
    }

    pub fn execute_cold_jobs(&mut self) {
        self.collect_cold_jobs();
        self.cold_jobs.drain(..).for_each(ColdJob::execute);
    }

    /// Ends every pause and idle period of eviction, and lets it start.
    pub fn advance_cold_clock(&mut self) {
        // Tests that share a process must not advance each other's clocks.
        thread_local!(static CLOCK: Cell<u64> = const { Cell::new(0) });
        for _ in 0..2 {
            self.set_wall_clock(CLOCK.replace(CLOCK.get() + 2_000_000));
            self.finish_maintenance();
        }
        self.measure_memory();
        self.finish_maintenance();
        self.collect_cold_jobs();
    }

    pub fn execute_one_cold_job(&mut self, choice: Index) {
        self.advance_cold_clock();
        if !self.cold_jobs.is_empty() {
            self.cold_jobs.remove(choice.index(self.cold_jobs.len())).execute();
        }
    }

    pub fn finish_eviction(&mut self) {
        self.advance_cold_clock();
        self.execute_cold_jobs();
        self.finish_cold_work();
    }

    /// Executes the jobs that load keys, and returns whether there were any.
    pub fn finish_loads(&mut self) -> bool {
        self.collect_cold_jobs();
        let reads = Vec::from_iter(self.cold_jobs.extract_if(.., |job| job.lane == ColdLane::Read));
        let (has_reads, load_count) = (!reads.is_empty(), self.get_load_count());
        reads.into_iter().for_each(ColdJob::execute);
        if self.get_cold_statistics().file_count > 0 {
            self.finish_maintenance();
            self.collect_cold_jobs();
        }
        has_reads || self.get_load_count() > load_count || self.cold_jobs.iter().any(|job| job.lane == ColdLane::Read)
    }

    pub fn take_checkpoint(&mut self, epochs: Vec<Epoch>) -> Checkpoint {
        let (manifest, mut chunks) = (self.create_cold_manifest(&epochs), Vec::new());
        let scan = self.begin_stamped_snapshot(epochs);
        self.finish_snapshot(scan, &mut chunks);
        self.confirm_cold_manifest(&manifest);
        Checkpoint { manifest, chunks }
    }

    /// The store then evicts everything that it can.
    pub fn load_checkpoint(&mut self, disk: &Arc<MemoryFileSystem>, checkpoint: &Checkpoint) -> Result<(), ColdError> {
        self.enable_eviction(disk.clone(), 0, 0);
        remove_other_cold_files(&**disk, &checkpoint.manifest.list_file_numbers())?;
        self.open_cold_files(&checkpoint.manifest)?;
        checkpoint.chunks.iter().for_each(|chunk| self.install_chunk(chunk, RegionSet::ALL).unwrap());
        self.finish_install(RegionSet::ALL);
        Ok(())
    }
}
