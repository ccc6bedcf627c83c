//! The exchange of state deltas after a partition that separated the last region from the others.

use latchdb_command::Timestamp;
use latchdb_store::{PayloadBuilder, Store, UpdateBatch, find_chunk_keyspace, pack_chunks};
use rand::RngExt;

use crate::timer::Timer;
use crate::workload::{KEYSPACE_SHARES, REGIONS, Workload};
use crate::{START_TIMESTAMP, create_store, measure_digest, measure_install, measure_scan, prepare_payload};

const UPDATE_RATE: u64 = 2_000_000;
const BATCH_LENGTH: u64 = 1000;

/// One store on each side of the partition.
struct Partition<'a> {
    majority: &'a mut Store,
    minority: Store,
    builder: PayloadBuilder,
    timestamp: Timestamp,
}

impl Partition<'_> {
    /// Commits the pending updates of `workload` in a region, and applies them on its side.
    fn commit_batch(&mut self, workload: &mut Workload, region_index: usize) {
        let store = if region_index + 1 == REGIONS.len() { &mut self.minority } else { &mut *self.majority };
        let region = REGIONS[region_index];
        let payload = &prepare_payload(store, region, &workload.packer.finish(), &mut self.builder);
        self.timestamp += 1000;
        store.join_batches(&[UpdateBatch { region, timestamp: self.timestamp, payload }]).unwrap();
    }

    /// Applies the effect of `update_count` updates to `keyspace`.
    fn apply_updates(&mut self, workload: &mut Workload, keyspace: &str, update_count: u64) {
        if matches!(keyspace, "shots" | "best") {
            // Their values are inline, so one update for each key and region gives the same memory layout.
            for region_index in 0..REGIONS.len() {
                let choices = workload.count_choices(keyspace, region_index, update_count / REGIONS.len() as u64);
                for batch in choices.chunks(BATCH_LENGTH as usize) {
                    batch
                        .iter()
                        .for_each(|&(player, count)| workload.push_update(keyspace, player, region_index, count));
                    self.commit_batch(workload, region_index);
                }
            }
            return;
        }
        // A batch has fewer fills than there are open rounds, so the slots of a round come from all regions.
        let batch_length = if keyspace == "rounds" { 20 } else { BATCH_LENGTH };
        for _ in 0..update_count / batch_length {
            let region_index = workload.random.random_range(0..REGIONS.len());
            for _ in 0..batch_length {
                let player = workload.choose_player(keyspace, region_index);
                workload.push_update(keyspace, player, region_index, 1);
            }
            self.commit_batch(workload, region_index);
        }
    }
}

fn print_memory(side: &str, store: &Store) {
    println!("{side:<22}{:>7} MB", store.get_statistics().memory_bytes / 1_000_000);
}

/// Times are per byte.
fn measure_packing(chunks: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let mut packed = Vec::new();
    let count_bytes = |chunks: &[Vec<u8>]| chunks.iter().map(Vec::len).sum::<usize>();
    for run in chunks.chunk_by(|left, right| find_chunk_keyspace(left) == find_chunk_keyspace(right)) {
        let (mut timer, start) = (Timer::default(), packed.len());
        packed.extend(timer.time_call(|| pack_chunks(run.iter().cloned())));
        let [size, packed_size] = [run, &packed[start..]].map(|chunks| count_bytes(chunks) as f64 / 1e6);
        if let Some(index) = find_chunk_keyspace(&run[0]) {
            timer.print_report(&format!("pack {index}: {size:.1} to {packed_size:.1} MB"), count_bytes(run));
        }
    }
    packed
}

/// Leaves `majority` with the updates of both sides. Every figure is per key of the store.
pub fn measure_repair(majority: &mut Store, workload: &mut Workload, partition_s: u64) {
    let (mut minority, key_count) = (create_store(), majority.get_key_count());
    measure_install(&mut minority, measure_scan(majority, 0, "snapshot"), key_count, "install into empty");
    let epochs = [majority.advance_epoch(), minority.advance_epoch()];
    let mut partition =
        Partition { majority, minority, builder: PayloadBuilder::default(), timestamp: START_TIMESTAMP };
    for (keyspace, share) in KEYSPACE_SHARES {
        if workload.is_selected(keyspace) {
            partition.apply_updates(workload, keyspace, partition_s * UPDATE_RATE * u64::from(share) / 1000);
        }
    }
    let Partition { majority, mut minority, timestamp, .. } = partition;
    print_memory("majority", majority);
    print_memory("minority", &minority);
    let majority_chunks = measure_packing(measure_scan(majority, epochs[0], "scan of majority"));
    let minority_chunks = measure_packing(measure_scan(&mut minority, epochs[1], "scan of minority"));
    let key_count = majority.get_key_count();
    measure_install(&mut minority, majority_chunks, key_count, "install at minority");
    measure_install(majority, minority_chunks, key_count, "install at majority");
    print_memory("repaired", majority);
    let mut timer = Timer::default();
    timer.time_call(|| majority.advance_finality(timestamp, &[]));
    while timer.time_call(|| majority.run_maintenance()) {}
    timer.print_report("finality", key_count as usize);
    assert_eq!(measure_digest(&mut minority), measure_digest(majority));
}
