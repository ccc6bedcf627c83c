//! The tallies of a state delta between two stores that have cold files. See `journal/aged-heals.md`.
//!
//! Time is virtual, and the update rate is in proportion to `--keys`. Every figure is extrapolated to 30 million keys.

use std::sync::Arc;

use latchdb_command::RegionSet;
use latchdb_disk::MemoryFileSystem;
use latchdb_store::{PayloadBuilder, Store, UpdateBatch, find_chunk_keyspace, pack_chunks};
use rand::RngExt;

use crate::aging::{PEAK_KEY_COUNT, PEAK_UPDATES_PER_MINUTE, measure_seconds, read_chunks};
use crate::workload::{REGIONS, Workload};
use crate::{START_TIMESTAMP, create_store, prepare_payload};

/// The share of tallies in the `peak` mix is one in this many.
const TALLY_DIVISOR: u64 = 20;
const BATCH_LENGTH: u64 = 1000;
const STEPS_PER_MINUTE: u64 = 10;
const AGING_STEP_COUNT: u64 = 100;
const EVENT_BYTES: u64 = 8;

struct AgedPartition<'a> {
    /// The majority and the minority.
    stores: [Store; 2],
    workload: &'a mut Workload,
    builder: PayloadBuilder,
    timestamp: u64,
}

impl AgedPartition<'_> {
    /// Adds `win_count` wins in one step of time. Returns how many the majority has logged.
    fn run_step(&mut self, win_count: u64, is_partitioned: bool) -> u64 {
        let initial_count = self.stores[0].get_statistics().applied_update_count;
        for _ in 0..win_count.div_ceil(BATCH_LENGTH) {
            let region_index = self.workload.random.random_range(0..REGIONS.len());
            for _ in 0..BATCH_LENGTH {
                let player = match is_partitioned {
                    true => self.workload.choose_player("wins", region_index),
                    false => self.workload.random.random_range(0..self.workload.count_keys("wins")),
                };
                self.workload.push_update("wins", player, region_index, 1);
            }
            let (region, side) = (REGIONS[region_index], usize::from(region_index + 1 == REGIONS.len()));
            let updates = self.workload.packer.finish();
            let payload = &prepare_payload(&mut self.stores[side], region, &updates, &mut self.builder);
            for store in &mut self.stores[if is_partitioned { side..side + 1 } else { 0..2 }] {
                store.join_batches(&[UpdateBatch { region, timestamp: self.timestamp, payload }]).unwrap();
            }
        }
        self.advance_time();
        self.stores[0].get_statistics().applied_update_count - initial_count
    }

    fn advance_time(&mut self) {
        self.timestamp += 60_000_000 / STEPS_PER_MINUTE;
        for store in &mut self.stores {
            store.set_wall_clock(self.timestamp);
            store.finish_cold_work();
        }
    }
}

pub fn measure_aged_repair(mut majority: Store, workload: &mut Workload, earlier_wins: u64, partition_s: u64) {
    let (mut minority, scan) = (create_store(), majority.begin_snapshot(0));
    read_chunks(&mut majority, scan).iter().for_each(|chunk| minority.install_chunk(chunk, RegionSet::ALL).unwrap());
    let (arguments, mut stores) = (&workload.arguments, [majority, minority]);
    let (scale, is_tracking) = (PEAK_KEY_COUNT / arguments.keys, !arguments.no_recent_events);
    for store in &mut stores {
        store.enable_eviction(Arc::new(MemoryFileSystem::new(0)), (arguments.threshold_mib << 20) / scale, 0);
        store.enable_routine_eviction(0);
        store.enable_stamped_records();
        if !arguments.no_event_stamps {
            store.enable_event_stamps();
        }
    }
    let aging_count = earlier_wins * workload.count_keys("wins") / AGING_STEP_COUNT;
    let mut model = AgedPartition { stores, workload, builder: PayloadBuilder::default(), timestamp: START_TIMESTAMP };
    let ((), aging_s) = measure_seconds(|| (0..AGING_STEP_COUNT).for_each(|_| _ = model.run_step(aging_count, false)));
    let since = model.stores[0].advance_epoch();
    model.stores.iter_mut().for_each(|store| store.track_recent_events(is_tracking));
    let step_win_count = PEAK_UPDATES_PER_MINUTE / TALLY_DIVISOR / STEPS_PER_MINUTE / scale;
    let run_step = |step| {
        // As in a replica.
        model.stores.iter_mut().for_each(|store| store.defer_routine_eviction(step < 15 * STEPS_PER_MINUTE));
        model.run_step(step_win_count, true)
    };
    let event_count: u64 = (0..partition_s * STEPS_PER_MINUTE / 60).map(run_step).sum();
    let [majority, minority] = &mut model.stores;
    let scan = majority.begin_snapshot(since);
    let (mut chunks, scan_s) = measure_seconds(|| read_chunks(majority, scan));
    chunks.retain(|chunk| find_chunk_keyspace(chunk).is_some());
    let (packed, pack_s) = measure_seconds(|| pack_chunks(chunks.into_iter()));
    let initial = minority.get_cold_statistics();
    minority.defer_routine_eviction(false);
    minority.set_max_install_bytes((model.workload.arguments.threshold_mib << 20) / scale * 88 / 70);
    let ((), install_s) = measure_seconds(|| {
        for chunk in &packed {
            minority.defer_eviction(true);
            minority.install_chunk(chunk, RegionSet::ALL).unwrap();
            minority.finish_cold_work();
        }
    });
    let (cold, convert_to_mb) = (minority.get_cold_statistics(), |byte_count| byte_count * scale / 1_000_000);
    println!(
        "new events {} MB, delta {} MB, scan {:.2} s, packing {:.2} s, installation {:.2} s, with {} loads and {} MB \
         evicted; cold files {} MB, aging {:.0} s",
        convert_to_mb(event_count * EVENT_BYTES),
        convert_to_mb(packed.iter().map(|chunk| chunk.len() as u64).sum()),
        scan_s * scale as f64,
        pack_s * scale as f64,
        install_s * scale as f64,
        (cold.load_count - initial.load_count) * scale,
        convert_to_mb(cold.flushed_bytes - initial.flushed_bytes),
        convert_to_mb(initial.file_bytes),
        aging_s * scale as f64,
    );
}
