//! Joins the same updates into N stores, partitioned by key hash, on N threads.
//!
//! `cargo run --release -- KEY_COUNT LEADERBOARD_PERCENT THREAD_COUNT..`
//!
//! The origin splits each batch by shard, which is not timed. Each shard has its own writers, so that its dots stay
//! consecutive. Both favour sharding. With a barrier, the threads meet after each turn, as they must if queries and
//! snapshots are to see one frontier.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use latchdb_command::{ClusterId, Dot, Operation, Path, RegionId, StreamId, Update, UpdatePacker, WriterId};
use latchdb_store::{MemoryPressure, OriginContext, PayloadBuilder, Store, UpdateBatch};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use xxhash_rust::xxh3::xxh3_64;

const SCHEMA: &str = r#"keyspaces = { shots.type = "counter", best.type = "max", board.type = "map(max)" }"#;
const STREAM: StreamId = StreamId(1);
const WRITER: WriterId = WriterId(1);
const REGION: RegionId = RegionId(0);
const BOARD_KEY: &[u8] = b"board:season";
const BOARD_MEMBER_COUNT: u64 = 1_000_000;
const UPDATES_PER_BATCH: usize = 30;
const BATCHES_PER_TURN: usize = 32;
const TURN_COUNT: usize = 4_000;
const REPEAT_COUNT: u64 = 3;

struct Shard {
    index: usize,
    shard_count: usize,
    store: Store,
    packer: UpdatePacker,
    builder: PayloadBuilder,
    last_sequence: u64,
}

impl Shard {
    fn new(index: usize, shard_count: usize, key_count: u64) -> Shard {
        let mut store = Store::new(ClusterId(1), 1);
        for change in store.get_schema().plan_changes(SCHEMA, &[], None).unwrap() {
            store.apply_schema_change(&change).unwrap();
        }
        let (packer, builder) = Default::default();
        let mut shard = Shard { index, shard_count, store, packer, builder, last_sequence: 0 };
        shard.builder.register_writer(WRITER, STREAM);
        let registration = shard.builder.take_payload();
        shard.join_payloads(&[registration]);
        for player in 0..key_count {
            shard.push_player_update(player, 0);
            if player < BOARD_MEMBER_COUNT {
                shard.push_board_update(player, 0);
            }
            if player % 1000 == 999 {
                let payload = shard.finish_payload();
                shard.join_payloads(&[payload]);
            }
        }
        shard
    }

    fn owns_key(&self, key: &[u8]) -> bool {
        xxh3_64(key) as usize % self.shard_count == self.index
    }

    /// Seven players in ten have a counter, and the others a maximum.
    fn push_player_update(&mut self, player: u64, score: i64) {
        let is_counter = player % 10 < 7;
        let key = format!("{}:player:{player:08}", if is_counter { "shots" } else { "best" }).into_bytes();
        if self.owns_key(&key) {
            self.last_sequence += u64::from(is_counter);
            let dot = Dot { writer_id: WRITER, sequence: self.last_sequence };
            let operation = if is_counter { Operation::Increment { amount: 1, dot } } else { Operation::Max(score) };
            self.packer.push(&Update { key: &key, path: Path::ROOT, operation }).unwrap();
        }
    }

    fn push_board_update(&mut self, player: u64, score: i64) {
        if self.owns_key(BOARD_KEY) {
            let (member, mut buffer) = (format!("player:{:08}", player % BOARD_MEMBER_COUNT), Vec::new());
            let path = Path::pack([member.as_bytes()], &mut buffer);
            self.packer.push(&Update { key: BOARD_KEY, path, operation: Operation::Max(score) }).unwrap();
        }
    }

    fn finish_payload(&mut self) -> Vec<u8> {
        let context = OriginContext {
            is_token_applied: &|_, _| true,
            may_lack_race: None,
            may_lack_proposal: false,
            region: REGION,
            stream: STREAM,
            streams: &STREAM,
            replica_regions: &[REGION],
            is_admitted_globally: true,
            is_admitted_regionally: true,
            is_counted_globally: true,
            is_counted_regionally: true,
            memory_pressure: MemoryPressure::Normal,
            is_state_durable: true,
            is_privileged: false,
            denied_creators: &[],
            is_baseline: false,
            is_import: false,
            is_rule: false,
        };
        let mut exceptions = Vec::new();
        self.store.prepare_updates(&self.packer.finish(), &context, &mut self.builder, &mut exceptions);
        assert_eq!(exceptions, []);
        self.builder.get_unapplied_dots().record_append(STREAM, 1);
        self.builder.get_unapplied_dots().remove_decided_batches(|_, _| true);
        self.builder.take_payload()
    }

    /// Returns this shard's part of each batch. `seed` selects the batches, and must rise so that scores do.
    fn generate_payloads(&mut self, key_count: u64, board_percent: f64, seed: u64) -> Vec<Vec<u8>> {
        let (mut random, zipf) = (SmallRng::seed_from_u64(seed), Zipf::new(key_count as f64, 0.99).unwrap());
        let generate_payload = |batch_index: usize| {
            let score = (seed << 32) as i64 + batch_index as i64 + 1;
            for _ in 0..UPDATES_PER_BATCH {
                let rank: f64 = zipf.sample(&mut random);
                let player = xxh3_64(&rank.to_le_bytes()) % key_count;
                match random.random_bool(board_percent / 100.0) {
                    true => self.push_board_update(player, score),
                    false => self.push_player_update(player, score),
                }
            }
            self.finish_payload()
        };
        (0..TURN_COUNT * BATCHES_PER_TURN).map(generate_payload).collect()
    }

    fn join_payloads(&mut self, payloads: &[Vec<u8>]) {
        let payloads = payloads.iter().filter(|payload| !payload.is_empty());
        let batches = Vec::from_iter(payloads.map(|payload| UpdateBatch { region: REGION, timestamp: 1, payload }));
        self.store.join_batches(&batches).unwrap();
    }
}

fn map_in_parallel<T: Send, R: Send>(items: impl Iterator<Item = T>, function: impl Fn(T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.map(|item| scope.spawn(|| function(item))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Returns the joined updates per second, in millions.
fn measure_joins(shards: &mut [Shard], payloads: &[Vec<Vec<u8>>], has_barrier: bool) -> f64 {
    let count_updates =
        |shards: &[Shard]| shards.iter().map(|shard| shard.store.get_statistics().applied_update_count).sum::<u64>();
    let (initial_count, arrival_count, start) = (count_updates(shards), AtomicUsize::new(0), Instant::now());
    map_in_parallel(shards.iter_mut().zip(payloads), |(shard, payloads)| {
        for (turn, turn_number) in payloads.chunks(BATCHES_PER_TURN).zip(1..) {
            shard.join_payloads(turn);
            if has_barrier {
                arrival_count.fetch_add(1, Ordering::AcqRel);
                while arrival_count.load(Ordering::Acquire) < turn_number * shard.shard_count {
                    std::hint::spin_loop();
                }
            }
        }
    });
    (count_updates(shards) - initial_count) as f64 / start.elapsed().as_secs_f64() / 1e6
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [key_count, board_percent, thread_counts @ ..] = &arguments[..] else {
        panic!("expected KEY_COUNT LEADERBOARD_PERCENT THREAD_COUNT..");
    };
    let (key_count, board_percent) = (key_count.parse().unwrap(), board_percent.parse().unwrap());
    for thread_count in thread_counts.iter().map(|text| text.parse().unwrap()) {
        let mut shards = map_in_parallel(0..thread_count, |index| Shard::new(index, thread_count, key_count));
        let mut rates = [Vec::new(), Vec::new()];
        for seed in 0..2 * REPEAT_COUNT {
            let generate_payloads = |shard: &mut Shard| shard.generate_payloads(key_count, board_percent, seed);
            let payloads = map_in_parallel(shards.iter_mut(), generate_payloads);
            rates[seed as usize % 2].push(measure_joins(&mut shards, &payloads, seed % 2 == 1));
        }
        let [independent, with_barrier] = rates;
        println!("board {board_percent}%, {thread_count} threads, M/s: {independent:.1?}, barrier {with_barrier:.1?}");
    }
}
