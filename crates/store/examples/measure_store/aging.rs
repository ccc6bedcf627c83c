//! Compares the designs of checkpoints on a store that ages under the `peak` mix. See `journal/endurance.md`.
//!
//! Time is virtual, and the update rate is in proportion to `--keys`. Every figure is extrapolated to 30 million keys.

use std::sync::Arc;
use std::time::Instant;

use latchdb_command::RegionSet;
use latchdb_disk::{CheckpointWriter, FileSystem, MemoryFileSystem};
use latchdb_store::{ColdJob, Epoch, PayloadBuilder, ScanId, SnapshotStep, Store, UpdateBatch};
use rand::RngExt;

use crate::workload::{KEYSPACE_SHARES, REGIONS, Workload};
use crate::{START_TIMESTAMP, create_store, prepare_payload};

pub const PEAK_KEY_COUNT: u64 = 30_000_000;
pub const PEAK_UPDATES_PER_MINUTE: u64 = 120_000_000;
const BATCH_LENGTH: u64 = 100;

struct AgingStore<'a> {
    store: &'a mut Store,
    workload: &'a mut Workload,
    disk: Arc<MemoryFileSystem>,
    builder: PayloadBuilder,
}

pub fn read_chunks(store: &mut Store, scan: ScanId) -> Vec<Vec<u8>> {
    let mut chunks = Vec::new();
    loop {
        match store.poll_snapshot(scan) {
            SnapshotStep::Chunk(chunk) => chunks.push(chunk),
            SnapshotStep::InProgress => store.take_cold_jobs().into_iter().for_each(ColdJob::execute),
            SnapshotStep::Finished => return chunks,
        }
    }
}

fn measure_file_bytes(chunks: &[Vec<u8>]) -> u64 {
    let disk = Arc::new(MemoryFileSystem::new(0));
    let mut writer = CheckpointWriter::create(disk.clone()).unwrap();
    chunks.iter().for_each(|chunk| writer.write_chunk(chunk).unwrap());
    writer.finish_file().unwrap();
    disk.open_file("checkpoint").unwrap().unwrap().get_size().unwrap()
}

pub fn measure_seconds<T>(call: impl FnOnce() -> T) -> (T, f64) {
    let started_at = Instant::now();
    (call(), started_at.elapsed().as_secs_f64())
}

impl AgingStore<'_> {
    fn commit_batch(&mut self, region_index: usize, timestamp: u64) {
        let region = REGIONS[region_index];
        let payload = &prepare_payload(self.store, region, &self.workload.packer.finish(), &mut self.builder);
        self.store.join_batches(&[UpdateBatch { region, timestamp, payload }]).unwrap();
    }

    /// Only tallies and rounds age a store, so the other updates are omitted unless `is_measured`.
    fn run_minute(&mut self, minute: u64, is_measured: bool) {
        let (key_count, timestamp) = (self.workload.arguments.keys, START_TIMESTAMP + minute * 60_000_000);
        for (keyspace, share) in KEYSPACE_SHARES {
            let update_count = PEAK_UPDATES_PER_MINUTE * key_count / PEAK_KEY_COUNT * u64::from(share) / 1000;
            let is_included = is_measured || matches!(keyspace, "wins" | "rounds");
            for _ in 0..if is_included { update_count / BATCH_LENGTH } else { 0 } {
                let region_index = self.workload.random.random_range(0..REGIONS.len());
                for _ in 0..BATCH_LENGTH {
                    let player = self.workload.choose_player(keyspace, region_index);
                    self.workload.push_update(keyspace, player, region_index, 1);
                }
                self.commit_batch(region_index, timestamp);
            }
        }
        self.store.advance_finality(timestamp, &[]);
        self.store.finish_cold_work();
        self.workload.push_round_acknowledgements();
        self.commit_batch(0, timestamp);
        // A minute is one period of routine eviction, as it is at 30 million keys.
        self.store.set_wall_clock(timestamp);
        self.store.finish_cold_work();
    }

    /// `changed_since` is the epoch that began the last minute.
    fn print_costs(&mut self, minute: u64, changed_since: Epoch) {
        let (store, scale) = (&mut *self.store, PEAK_KEY_COUNT as f64 / self.workload.arguments.keys as f64);
        let convert_to_mb = |byte_count: u64| byte_count as f64 * scale / 1e6;
        let scan = store.begin_snapshot(changed_since);
        let changed_bytes = measure_file_bytes(&read_chunks(store, scan));
        let (manifest, scan) = (store.create_cold_manifest(&[]), store.begin_stamped_snapshot(Vec::new()));
        let (chunks, scan_s) = measure_seconds(|| read_chunks(store, scan));
        store.confirm_cold_manifest(&manifest);
        let mut copy = create_store();
        copy.enable_eviction(self.disk.clone(), u64::MAX, 0);
        let ((), load_s) = measure_seconds(|| {
            copy.open_cold_files(&manifest).unwrap();
            chunks.iter().for_each(|chunk| copy.install_chunk(chunk, RegionSet::ALL).unwrap());
        });
        let scan = store.begin_digest();
        let ((), digest_s) = measure_seconds(|| {
            while store.poll_digest(scan).is_none() {
                store.take_cold_jobs().into_iter().for_each(ColdJob::execute);
            }
        });
        let cold = store.get_cold_statistics();
        println!(
            "minute {minute}: memory {:.0} MB, checkpoint {:.0} MB, changed keys {:.0} MB, cold files {:.0} MB, \
             cold writes {:.1} MB/s, scan {:.1} s, load {:.1} s, digest {:.1} s",
            convert_to_mb(store.measure_memory()),
            convert_to_mb(measure_file_bytes(&chunks)),
            convert_to_mb(changed_bytes),
            convert_to_mb(cold.file_bytes),
            convert_to_mb(cold.flushed_bytes + cold.merged_bytes) / (60 * minute) as f64,
            scan_s * scale,
            load_s * scale,
            digest_s * scale,
        );
    }
}

/// Prints the costs after one minute, and whenever the age has doubled from one hour on.
pub fn measure_aging(store: &mut Store, workload: &mut Workload, hour_count: u64) {
    let disk = Arc::new(MemoryFileSystem::new(0));
    store.enable_eviction(disk.clone(), u64::MAX, 0);
    if !workload.arguments.no_routine_eviction {
        store.enable_routine_eviction(0);
    }
    let mut aging_store = AgingStore { store, workload, disk, builder: PayloadBuilder::default() };
    for minute in 1..=60 * hour_count {
        let is_measured = minute == 1 || minute % 60 == 0 && (minute / 60).is_power_of_two();
        let epoch = aging_store.store.advance_epoch();
        aging_store.run_minute(minute, is_measured);
        if is_measured {
            aging_store.print_costs(minute, epoch);
        }
    }
}
