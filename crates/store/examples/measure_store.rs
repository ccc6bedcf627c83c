//! Measures the store on one core: joins, validation, queries, snapshots and memory.
//!
//! `cargo run --release -p latchdb-store --example measure_store -- --keys 30000000 --distribution zipf`

use std::hint::black_box;
use std::io::Write;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use latchdb_command::{
    ClusterId, Condition, Dot, Operation, PackedUpdates, Path, Query, QueryPacker, RegionId, RegionSet, ReplicaId,
    Threshold, Update, UpdatePacker, WriterId,
};
use latchdb_schema::SchemaChange;
use latchdb_store::{Delta, DeltaBuilder, Epoch, OriginContext, SnapshotStep, Store};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SCHEMA: &str = r#"
    keyspaces.wins = { type = "tally(100)", triggers.prize = { at_least = 100, groups = ["payer"] } }
    keyspaces.shots = { type = "counter" }
    keyspaces.best = { type = "max" }
    keyspaces.board = { type = "map(max)" }
    keyspaces.rounds = { type = "slots(64)" }
"#;
const REGIONS: [RegionId; 5] = [RegionId(0), RegionId(1), RegionId(2), RegionId(3), RegionId(4)];
const WRITER_COUNT: usize = 1000;
/// The keyspaces of the `peak` mix, with their shares of the updates in thousandths.
const KEYSPACE_SHARES: [(&str, u32); 5] = [("shots", 700), ("best", 215), ("wins", 50), ("board", 25), ("rounds", 10)];
/// The number of rounds that are being filled at any time.
const OPEN_ROUND_COUNT: u64 = 100;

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
    /// The number of items in one request and in one delta.
    #[arg(long, default_value_t = 50)]
    batch_items: usize,
    /// The number of deltas in one call of `apply_deltas`.
    #[arg(long, default_value_t = 20)]
    turn_batches: usize,
    #[arg(long, value_enum, default_value_t = KeyDistribution::Uniform)]
    distribution: KeyDistribution,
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
    /// Stops after the joins and the queries.
    #[arg(long)]
    skip_scans: bool,
}

struct Workload {
    arguments: Arguments,
    random: ChaCha8Rng,
    sequences: Vec<u64>,
    fill_count: u64,
    update_count: u64,
    packer: UpdatePacker,
}

impl Workload {
    fn count_keys(&self, keyspace: &str) -> u64 {
        let thirtieths = match keyspace {
            _ if !self.is_selected(keyspace) => 0,
            "wins" => 10,
            "shots" => 14,
            "best" => 6,
            _ => 1,
        };
        self.arguments.keys * thirtieths / 30
    }

    fn is_selected(&self, keyspace: &str) -> bool {
        self.arguments.keyspaces.iter().any(|name| name == keyspace)
    }

    /// Player `p` lives in region `p % 5`, and a tenth of the updates are for another region's players. Popularity is
    /// unrelated to the order of creation, so hot keys are scattered in memory.
    fn choose_player(&mut self, keyspace: &str, region_index: usize) -> u64 {
        let region_count = REGIONS.len() as u64;
        let player_count = (self.count_keys(keyspace) / region_count).max(1);
        let region_offset = if self.random.random_ratio(1, 10) { self.random.random_range(1..region_count) } else { 0 };
        let player_index = match self.arguments.distribution {
            KeyDistribution::Uniform => self.random.random_range(0..player_count),
            KeyDistribution::Zipf => {
                let rank: f64 = Zipf::new(player_count as f64, 0.99).unwrap().sample(&mut self.random);
                xxh3_64(&rank.to_le_bytes()) % player_count
            }
        };
        player_index * region_count + (region_index as u64 + region_offset) % region_count
    }

    fn format_key(&self, keyspace: &str, player: u64) -> Vec<u8> {
        let mut key = Vec::with_capacity(48);
        if self.arguments.uuid {
            let hex = format!("{:032x}", xxh3_128(&player.to_le_bytes()));
            write!(key, "{keyspace}:{}-{}-{}-{}-{}", &hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..])
        } else {
            // Multiplication by a number that is coprime to 10^8 permutes the last 8 digits.
            let number = player / 100_000_000 * 100_000_000 + player % 100_000_000 * 61_803_399 % 100_000_000;
            write!(key, "{keyspace}:player:{number:08}")
        }
        .unwrap();
        key
    }

    fn push_update(&mut self, keyspace: &str, player: u64, writer_index: usize, tally_amount: u64) {
        let (mut key, mut path, mut path_buffer) = (self.format_key(keyspace, player), Path::ROOT, Vec::new());
        let event_id = self.random.random::<u64>().to_le_bytes();
        // A rising floor keeps the origin from dropping most maxima as already contained.
        self.update_count += 1;
        let score = self.random.random_range(0..1000) + self.update_count as i64 / 200;
        let operation = match keyspace {
            "wins" => Operation::Tally { event_id: &event_id, amount: tally_amount },
            "best" => Operation::Max(score),
            "shots" => {
                self.sequences[writer_index] += 1;
                let writer_id = WriterId::new(ReplicaId((writer_index % REGIONS.len()) as u16), writer_index as u64);
                let dot = Dot { writer_id, sequence: self.sequences[writer_index] };
                Operation::Increment { amount: self.random.random_range(1..20), dot }
            }
            "board" => {
                path = Path::pack([&key["board:".len()..]], &mut path_buffer);
                key = b"board:season".to_vec();
                Operation::Max(score)
            }
            _ => {
                self.fill_count += 1;
                let (step, lane) = (self.fill_count / OPEN_ROUND_COUNT, self.fill_count % OPEN_ROUND_COUNT);
                key = format!("rounds:{}", step / 64 * OPEN_ROUND_COUNT + lane).into_bytes();
                Operation::Fill { index: (step * 37 % 64) as u32, value: &event_id }
            }
        };
        self.packer.push(&Update { key: &key, path, operation }).unwrap();
    }

    fn generate_batches(&mut self) -> Vec<(RegionId, PackedUpdates)> {
        let batch_count = self.arguments.updates / self.arguments.batch_items;
        let shares = KEYSPACE_SHARES.map(|(keyspace, share)| if self.is_selected(keyspace) { share } else { 0 });
        let keyspace_indexes = WeightedIndex::new(shares).expect("--keyspaces names a keyspace of the mix");
        let generate_batch = |_| {
            let writer_index = self.random.random_range(0..WRITER_COUNT);
            for _ in 0..self.arguments.batch_items {
                let keyspace = KEYSPACE_SHARES[keyspace_indexes.sample(&mut self.random)].0;
                let player = if keyspace != "board" && self.random.random_ratio(self.arguments.new_key_percent, 100) {
                    100_000_000 + self.update_count
                } else {
                    self.choose_player(keyspace, writer_index % REGIONS.len())
                };
                self.push_update(keyspace, player, writer_index, 1);
            }
            (REGIONS[writer_index % REGIONS.len()], self.packer.finish())
        };
        (0..batch_count).map(generate_batch).collect()
    }
}

/// The durations of the calls of one phase.
#[derive(Default)]
struct Timer(Vec<Duration>);

impl Timer {
    fn time_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(call());
        self.0.push(start.elapsed());
        result
    }

    fn print_report(mut self, phase: &str, item_count: usize) {
        if self.0.is_empty() {
            return;
        }
        self.0.sort_unstable();
        let total: Duration = self.0.iter().sum();
        println!(
            "{phase:<22}{:>7.1} ns/item{:>7.2} s   call p5 {:>6.1} us, p50 {:>6.1} us, p99 {:>5} us, max {:>5} us",
            total.as_nanos() as f64 / item_count as f64,
            total.as_secs_f64(),
            self.0[self.0.len() / 20].as_secs_f64() * 1e6,
            self.0[self.0.len() / 2].as_secs_f64() * 1e6,
            self.0[self.0.len() * 99 / 100].as_micros(),
            self.0[self.0.len() - 1].as_micros(),
        );
    }
}

fn create_store() -> Store {
    let mut store = Store::new(ClusterId(0x5eed), 7);
    for change in store.get_schema().plan_changes(SCHEMA, &[], None).unwrap() {
        store.apply_schema_change(&change).unwrap();
    }
    store
}

fn prepare_payload(
    store: &mut Store,
    region: RegionId,
    updates: &PackedUpdates,
    builder: &mut DeltaBuilder,
) -> Vec<u8> {
    let context = OriginContext {
        region,
        replica_regions: &REGIONS,
        is_admitted_globally: true,
        is_admitted_regionally: true,
        is_memory_exhausted: false,
        is_privileged: false,
        is_baseline: false,
    };
    let mut exceptions = Vec::new();
    store.prepare_updates(updates, &context, builder, &mut exceptions);
    assert_eq!(exceptions, []);
    builder.finish()
}

fn update_all_keys(store: &mut Store, workload: &mut Workload, phase: &str) {
    let initial_count = store.get_statistics().applied_update_count;
    let (mut timer, mut builder) = (Timer::default(), DeltaBuilder::default());
    for keyspace in ["shots", "best", "wins", "board"] {
        let (key_count, initial_bytes) = (workload.count_keys(keyspace), store.get_statistics().memory_bytes);
        // A batch has 1,000 players of one region. A tally's event stands for earlier matches.
        for batch_index in 0..key_count.div_ceil(5000) as usize * REGIONS.len() {
            let first = (batch_index / REGIONS.len() * 5000 + batch_index % REGIONS.len()) as u64;
            for player in (first..key_count).step_by(REGIONS.len()).take(1000) {
                workload.push_update(keyspace, player, batch_index % WRITER_COUNT, 1 + player % 50);
            }
            let region = REGIONS[batch_index % REGIONS.len()];
            let payload = prepare_payload(store, region, &workload.packer.finish(), &mut builder);
            timer.time_call(|| store.apply_deltas(&[Delta { region, timestamp: 1, payload: &payload }])).unwrap();
        }
        if key_count > 0 {
            let bytes = store.get_statistics().memory_bytes - initial_bytes;
            println!("{keyspace:<22}{:>7.1} bytes/item", bytes as f64 / key_count as f64);
        }
    }
    timer.print_report(phase, (store.get_statistics().applied_update_count - initial_count) as usize);
}

/// Calls `between_turns` after each call of `apply_deltas`.
fn measure_joins(store: &mut Store, workload: &mut Workload, phase: &str, mut between_turns: impl FnMut(&mut Store)) {
    let (batches, mut timer, mut builder) = (workload.generate_batches(), Timer::default(), DeltaBuilder::default());
    let prepare_batch = |(region, updates): &(RegionId, PackedUpdates)| {
        timer.time_call(|| prepare_payload(store, *region, updates, &mut builder))
    };
    let payloads: Vec<Vec<u8>> = batches.iter().map(prepare_batch).collect();
    let update_count = batches.len() * workload.arguments.batch_items;
    timer.print_report("prepare", update_count);
    let deltas: Vec<Delta<'_>> = batches
        .iter()
        .zip(&payloads)
        .map(|(batch, payload)| Delta { region: batch.0, timestamp: 2, payload })
        .collect();
    let (mut timer, initial_count) = (Timer::default(), store.get_statistics().applied_update_count);
    for turn in deltas.chunks(workload.arguments.turn_batches) {
        timer.time_call(|| store.apply_deltas(turn)).unwrap();
        between_turns(store);
    }
    let applied_count = (store.get_statistics().applied_update_count - initial_count) as usize;
    timer.print_report(phase, applied_count);
    let payload_bytes: usize = payloads.iter().map(Vec::len).sum();
    let (size, share) = (payload_bytes as f64 / applied_count as f64, 100 * applied_count / update_count);
    println!("{:<22}{size:>7.1} bytes/item, {share}% of the updates sent", "delta");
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
    println!("{:<22}{:>7.1} bytes/item", "chunks", chunk_bytes as f64 / key_count as f64);
    chunks
}

fn measure_install(store: &mut Store, chunks: &[Vec<u8>], key_count: u64, phase: &str) {
    let mut timer = Timer::default();
    chunks.iter().for_each(|chunk| timer.time_call(|| store.install_chunk(chunk, RegionSet::ALL)).unwrap());
    timer.print_report(phase, key_count as usize);
}

/// Every figure is per key of `store`, also for the state delta that has only a part of them.
fn measure_snapshots(store: &mut Store, workload: &mut Workload) {
    let (mut copy, key_count) = (create_store(), store.get_key_count());
    measure_install(&mut copy, &measure_scan(store, 0, "snapshot"), key_count, "install into empty");
    let epoch = store.advance_epoch();
    measure_joins(store, workload, "join", |_| {});
    measure_scan(store, epoch, "snapshot of changes");
    update_all_keys(store, workload, "update all");
    measure_install(&mut copy, &measure_scan(store, epoch, "snapshot, all changed"), key_count, "install all changed");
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
    let (arguments, random) = (Arguments::parse(), ChaCha8Rng::seed_from_u64(1));
    let sequences = vec![0; WRITER_COUNT];
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(arguments.small_pages).unwrap();
    let packer = UpdatePacker::default();
    let mut workload = Workload { arguments, random, sequences, fill_count: 0, update_count: 0, packer };
    let mut store = create_store();
    update_all_keys(&mut store, &mut workload, "insert");
    measure_joins(&mut store, &mut workload, "first join", |_| {});
    measure_joins(&mut store, &mut workload, "join", |_| {});
    measure_queries(&mut store, &mut workload);
    if workload.arguments.skip_scans {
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
