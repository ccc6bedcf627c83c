//! Measures the store on one core: joins, validation, queries, snapshots and memory.
//!
//! `cargo run --release -p latchdb-store --example measure_store -- --keys 30000000 --distribution zipf`

mod aged_partition;
mod aging;
mod partition;
mod timer;
mod workload;

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use latchdb_command::{
    ClusterId, Condition, PackedUpdates, Path, Query, QueryPacker, RegionId, RegionSet, StreamId, Threshold, Timestamp,
};
use latchdb_schema::SchemaChange;
use latchdb_store::{
    Epoch, MemoryPressure, OriginContext, PayloadBuilder, SnapshotStep, Store, UpdateBatch, ValidationOutcome,
};

use crate::timer::Timer;
use crate::workload::{REGIONS, WRITER_COUNT, Workload, get_writer_id};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SCHEMA: &str = r#"
    keyspaces.wins = { type = "tally(100)", triggers.prize = { at_least = 100, groups = ["payer"] } }
    keyspaces.shots = { type = "counter" }
    keyspaces.best = { type = "max" }
    keyspaces.board = { type = "map(max)" }
    keyspaces.rounds = { type = "slots(64)", triggers.sealed = { outcome = "sealed", groups = ["brackets"] } }
"#;
/// A time in 2027, so that timestamps have their usual size.
const START_TIMESTAMP: Timestamp = 1_800_000_000_000_000;
const STREAM: StreamId = StreamId(1);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum KeyDistribution {
    Uniform,
    Zipf,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 30_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 6_000_000)]
    updates: usize,
    /// The number of items in one request and in one batch.
    #[arg(long, default_value_t = 50)]
    batch_items: usize,
    /// The number of batches in one call of `join_batches`.
    #[arg(long, default_value_t = 20)]
    turn_batches: usize,
    /// Sleeps between the calls of `join_batches`, to join this many updates a second. Caches cool meanwhile.
    #[arg(long)]
    rate: Option<NonZeroU32>,
    /// The number of times that `--updates` updates are joined before the measurement, so that hot values have grown.
    #[arg(long, default_value_t = 1)]
    warmups: usize,
    #[arg(long, value_enum, default_value_t = KeyDistribution::Uniform)]
    distribution: KeyDistribution,
    /// Packs the numbers of each bulk section into a block, as the origins of a large cluster do.
    #[arg(long)]
    pack_numbers: bool,
    /// Names keys with 36-byte UUIDs instead of `player:12345678`.
    #[arg(long)]
    uuid: bool,
    /// The keyspaces to load and update, in the proportions of the `peak` mix.
    #[arg(long, value_delimiter = ',', default_value = "shots,best,wins,board,rounds")]
    keyspaces: Vec<String>,
    /// The share of the updates that create a key.
    #[arg(long, default_value_t = 0)]
    new_key_percent: u32,
    /// Disables transparent huge pages, to imitate a host on which address translation is slow.
    #[arg(long)]
    small_pages: bool,
    /// Measures CPU time instead of wall time, so that two builds can be compared at once on one core.
    #[arg(long)]
    cpu_time: bool,
    /// Stops after the joins and the queries, and prints the digest.
    #[arg(long)]
    skip_scans: bool,
    /// Creates keys in order of popularity, as `latchdb bench preload` does. Otherwise hot keys are scattered in memory.
    #[arg(long)]
    popular_first: bool,
    /// Measures the repair after one region was partitioned for this many seconds at 2 million updates/s.
    #[arg(long)]
    partition_s: Option<u64>,
    /// Gives the average player this many wins before that partition, and evicts. Only tallies are measured then.
    #[arg(long, requires = "partition_s")]
    earlier_wins: Option<u64>,
    /// The eviction threshold during that partition, for 30 million keys.
    #[arg(long, default_value_t = 2150, requires = "earlier_wins")]
    threshold_mib: u64,
    /// Writes the cold records of release 0.5.0.
    #[arg(long, requires = "earlier_wins")]
    no_event_stamps: bool,
    /// Sends each changed tally in memory whole.
    #[arg(long, requires = "earlier_wins")]
    no_recent_events: bool,
    /// Measures only the costs of checkpoints, while the store ages for this many hours at peak.
    #[arg(long)]
    age_hours: Option<u64>,
    /// Keeps all data in memory meanwhile.
    #[arg(long, requires = "age_hours")]
    no_routine_eviction: bool,
}

fn create_store() -> Store {
    let mut store = Store::new(ClusterId(0x5eed), 7);
    for change in store.get_schema().plan_changes(SCHEMA, &[], None).unwrap() {
        store.apply_schema_change(&change).unwrap();
    }
    store.set_own_region(REGIONS[0]);
    let mut builder = PayloadBuilder::default();
    for (writer_index, &region) in (0..WRITER_COUNT).zip(REGIONS.iter().cycle()) {
        builder.register_writer(get_writer_id(writer_index), STREAM);
        store.join_batches(&[UpdateBatch { region, timestamp: 1, payload: &builder.take_payload() }]).unwrap();
    }
    store
}

fn prepare_payload(
    store: &mut Store,
    region: RegionId,
    updates: &PackedUpdates,
    builder: &mut PayloadBuilder,
) -> Vec<u8> {
    prepare_updates(store, region, updates, builder);
    builder.take_payload()
}

fn prepare_updates(store: &mut Store, region: RegionId, updates: &PackedUpdates, builder: &mut PayloadBuilder) {
    let context = OriginContext {
        region,
        stream: STREAM,
        streams: &STREAM,
        replica_regions: &REGIONS,
        is_admitted_globally: true,
        is_admitted_regionally: true,
        is_counted_globally: true,
        is_counted_regionally: true,
        is_token_applied: &|_, _| true,
        may_lack_race: None,
        may_lack_proposal: false,
        memory_pressure: MemoryPressure::Normal,
        is_privileged: false,
        denied_creators: &[],
        is_baseline: false,
        is_import: false,
        is_rule: false,
        is_state_durable: true,
    };
    let mut exceptions = Vec::new();
    store.prepare_updates(updates, &context, builder, &mut exceptions);
    if exceptions.iter().any(|(_, outcome)| *outcome == ValidationOutcome::Loading) {
        store.finish_cold_work();
        builder.take_payload();
        return prepare_updates(store, region, updates, builder);
    }
    assert_eq!(exceptions, []);
    builder.get_unapplied_dots().record_append(STREAM, 1);
    builder.get_unapplied_dots().remove_decided_batches(|_, _| true);
}

fn update_all_keys(store: &mut Store, workload: &mut Workload, phase: &str) {
    let initial_count = store.get_statistics().applied_update_count;
    let (mut timer, mut builder) = (Timer::default(), PayloadBuilder::default());
    for keyspace in ["shots", "best", "wins", "board"] {
        let (key_count, initial_bytes) = (workload.count_keys(keyspace), store.get_statistics().memory_bytes);
        // A batch has 1,000 players of one region. A tally's event stands for earlier matches.
        for batch_index in 0..key_count.div_ceil(5000) as usize * REGIONS.len() {
            let first = (batch_index / REGIONS.len() * 5000 + batch_index % REGIONS.len()) as u64;
            for player in (first..key_count).step_by(REGIONS.len()).take(1000) {
                let weight = 1 + player % if keyspace == "wins" { 50 } else { 400 };
                workload.push_update(keyspace, player, batch_index % WRITER_COUNT, weight);
            }
            let region = REGIONS[batch_index % REGIONS.len()];
            let payload = prepare_payload(store, region, &workload.packer.finish(), &mut builder);
            timer.time_call(|| store.join_batches(&[UpdateBatch { region, timestamp: 1, payload: &payload }])).unwrap();
        }
        if key_count > 0 {
            let bytes = store.get_statistics().memory_bytes - initial_bytes;
            println!("{keyspace:<22}{:>7.1} bytes/item", bytes as f64 / key_count as f64);
        }
    }
    timer.print_report(phase, (store.get_statistics().applied_update_count - initial_count) as usize);
}

/// Calls `between_turns` after each call of `join_batches`.
fn measure_joins(store: &mut Store, workload: &mut Workload, phase: &str, mut between_turns: impl FnMut(&mut Store)) {
    let (batches, mut timer, mut builder) = (workload.generate_batches(), Timer::default(), PayloadBuilder::default());
    let prepare_batch = |(region, updates): &(RegionId, PackedUpdates)| {
        timer.time_call(|| {
            prepare_updates(store, *region, updates, &mut builder);
            if workload.arguments.pack_numbers {
                builder.pack_bulk_numbers();
            }
            builder.take_payload()
        })
    };
    let payloads: Vec<Vec<u8>> = batches.iter().map(prepare_batch).collect();
    let update_count = batches.len() * workload.arguments.batch_items;
    timer.print_report("prepare", update_count);
    let batches: Vec<UpdateBatch<'_>> = batches
        .iter()
        .zip(&payloads)
        .map(|(batch, payload)| UpdateBatch { region: batch.0, timestamp: START_TIMESTAMP, payload })
        .collect();
    let (mut timer, initial_count) = (Timer::default(), store.get_statistics().applied_update_count);
    let Arguments { turn_batches, batch_items, rate, .. } = workload.arguments;
    let turn_interval =
        rate.map_or(Duration::ZERO, |rate| Duration::from_secs((turn_batches * batch_items) as u64) / rate.get());
    for turn in batches.chunks(turn_batches) {
        let started_at = Instant::now();
        timer.time_call(|| store.join_batches(turn)).unwrap();
        between_turns(store);
        std::thread::sleep(turn_interval.saturating_sub(started_at.elapsed()));
    }
    let applied_count = (store.get_statistics().applied_update_count - initial_count) as usize;
    timer.print_report(phase, applied_count);
    let payload_bytes: usize = payloads.iter().map(Vec::len).sum();
    let (size, share) = (payload_bytes as f64 / applied_count as f64, 100 * applied_count / update_count);
    println!("{:<22}{size:>7.1} bytes/item, {share}% of the updates sent", "batch");
}

fn measure_queries(store: &mut Store, workload: &mut Workload) {
    let (mut packer, request_count) =
        (QueryPacker::default(), workload.arguments.updates / workload.arguments.batch_items / 2);
    let keyspace = if workload.is_selected("wins") { "wins" } else { "shots" };
    let generate_request = |_| {
        for _ in 0..workload.arguments.batch_items {
            let player = workload.choose_player(keyspace, 0);
            let (key, threshold) = (&workload.format_key(keyspace, player), Threshold::AtLeast(100));
            packer.push(&Query::Condition(Condition::Threshold { key, path: Path::ROOT, threshold })).unwrap();
        }
        packer.finish()
    };
    let requests: Vec<_> = (0..request_count).map(generate_request).collect();
    let (mut timer, mut results) = (Timer::default(), Vec::new());
    for queries in &requests {
        results.clear();
        timer.time_call(|| store.evaluate_queries(queries, false, &mut results, None));
        assert!(results.iter().all(Result::is_ok));
    }
    timer.print_report("query", requests.len() * workload.arguments.batch_items);
}

/// Leaves the watches of a few waiting queries on `wins`, after many have been answered.
fn add_watches(store: &mut Store) {
    let (mut packer, mut watches) = (QueryPacker::default(), Vec::new());
    for index in 0..1000 {
        let (key, threshold) = (&format!("wins:waiting:{index}").into_bytes(), Threshold::AtLeast(100));
        packer.push(&Query::Condition(Condition::Threshold { key, path: Path::ROOT, threshold })).unwrap();
        store.evaluate_queries(&packer.finish(), false, &mut Vec::new(), Some(&mut watches));
    }
    watches.iter().for_each(|&watch| store.add_watch(watch));
    watches[10..].iter().for_each(|&watch| store.remove_watch(watch));
}

fn measure_digest(store: &mut Store) -> u128 {
    let (mut timer, scan) = (Timer::default(), store.begin_digest());
    let digest = std::iter::repeat_with(|| timer.time_call(|| store.poll_digest(scan))).flatten().next().unwrap();
    timer.print_report("digest", store.get_statistics().key_count as usize);
    digest
}

/// Returns the chunks of the keys that changed in `since` or later.
fn measure_scan(store: &mut Store, since: Epoch, phase: &str) -> Vec<Vec<u8>> {
    let key_count = store.get_key_count() as usize;
    let (mut timer, mut chunks, scan) = (Timer::default(), Vec::new(), store.begin_snapshot(since));
    loop {
        match timer.time_call(|| store.poll_snapshot(scan)) {
            // The copy lets the store reuse the chunk's memory, as it does when a checkpoint is written.
            SnapshotStep::Chunk(chunk) => chunks.push(chunk.to_vec()),
            SnapshotStep::InProgress => {}
            SnapshotStep::Finished => break,
        }
    }
    timer.print_report(phase, key_count);
    let chunk_bytes: usize = chunks.iter().map(Vec::len).sum();
    println!(
        "{:<22}{:>7.1} bytes/item, {} MB",
        "chunks",
        chunk_bytes as f64 / key_count as f64,
        chunk_bytes / 1_000_000
    );
    chunks
}

fn measure_install(store: &mut Store, chunks: Vec<Vec<u8>>, key_count: u64, phase: &str) {
    let mut timer = Timer::default();
    // As in a replica, each chunk is freed once it is installed.
    chunks.into_iter().for_each(|chunk| timer.time_call(|| store.install_chunk(&chunk, RegionSet::ALL)).unwrap());
    timer.print_report(phase, key_count as usize);
}

/// Every figure is per key of `store`, also for the state delta that has only a part of them.
fn measure_snapshots(store: &mut Store, workload: &mut Workload) {
    let (mut copy, key_count) = (create_store(), store.get_key_count());
    measure_install(&mut copy, measure_scan(store, 0, "snapshot"), key_count, "install into empty");
    let epoch = store.advance_epoch();
    measure_joins(store, workload, "join", |_| {});
    measure_scan(store, epoch, "snapshot of changes");
    update_all_keys(store, workload, "update all");
    measure_install(&mut copy, measure_scan(store, epoch, "snapshot, all changed"), key_count, "install all changed");
    assert_eq!(measure_digest(&mut copy), measure_digest(store));
}

fn measure_retirement(store: &mut Store) {
    let (key_count, mut timer) = (store.get_statistics().key_count as usize, Timer::default());
    for keyspace in ["shots", "best", "wins", "board", "rounds"] {
        let change = SchemaChange::RetireKeyspace { keyspace: keyspace.to_owned() };
        timer.time_call(|| store.apply_schema_change(&change)).unwrap();
    }
    while timer.time_call(|| store.run_maintenance()) {}
    timer.print_report("retire", key_count);
}

fn main() {
    let mut workload = Workload::new(Arguments::parse());
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(workload.arguments.small_pages).unwrap();
    if workload.arguments.cpu_time {
        timer::CLOCK.set(rustix::time::ClockId::ThreadCPUTime).unwrap();
    }
    let mut store = create_store();
    update_all_keys(&mut store, &mut workload, "insert");
    if let Some(hour_count) = workload.arguments.age_hours {
        return aging::measure_aging(&mut store, &mut workload, hour_count);
    }
    if let Arguments { partition_s: Some(partition_s), earlier_wins: Some(earlier_wins), .. } = workload.arguments {
        return aged_partition::measure_aged_repair(store, &mut workload, earlier_wins, partition_s);
    }
    if let Some(partition_s) = workload.arguments.partition_s {
        partition::measure_repair(&mut store, &mut workload, partition_s);
    }
    add_watches(&mut store);
    for _ in 0..workload.arguments.warmups {
        measure_joins(&mut store, &mut workload, "warmup", |_| {});
    }
    measure_joins(&mut store, &mut workload, "join", |_| {});
    measure_queries(&mut store, &mut workload);
    if workload.arguments.skip_scans {
        println!("state digest {:032x}", measure_digest(&mut store));
        return;
    }
    let (mut scan, mut timer) = (Some(store.begin_snapshot(0)), Timer::default());
    measure_joins(&mut store, &mut workload, "join during snapshot", |store| {
        scan.take_if(|scan| matches!(timer.time_call(|| store.poll_snapshot(*scan)), SnapshotStep::Finished));
    });
    scan.into_iter().for_each(|scan| store.cancel_scan(scan));
    timer.print_report("snapshot during joins", workload.arguments.keys as usize);
    measure_snapshots(&mut store, &mut workload);
    measure_retirement(&mut store);
}
