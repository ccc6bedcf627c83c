//! The updates of the `peak` mix.

use std::io::Write;

use latchdb_command::{Dot, Operation, PackedUpdates, Path, RegionId, ReplicaId, Update, UpdatePacker, WriterId};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Poisson, Zipf};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Arguments, KeyDistribution};

pub const REGIONS: [RegionId; 5] = [RegionId(0), RegionId(1), RegionId(2), RegionId(3), RegionId(4)];
pub const WRITER_COUNT: usize = 1000;
/// The keyspaces of the `peak` mix, with their shares of the updates in thousandths.
pub const KEYSPACE_SHARES: [(&str, u32); 5] =
    [("shots", 700), ("best", 215), ("wins", 50), ("board", 25), ("rounds", 10)];
/// The number of rounds that are being filled at any time.
const OPEN_ROUND_COUNT: u64 = 300;
const ZIPF_EXPONENT: f64 = 0.99;
/// The share of a region's updates that are for the players of other regions.
const REMOTE_SHARE: f64 = 0.1;

pub fn get_writer_id(writer_index: usize) -> WriterId {
    WriterId::new(ReplicaId((writer_index % REGIONS.len()) as u16), writer_index as u64)
}

pub struct Workload {
    pub arguments: Arguments,
    pub random: ChaCha8Rng,
    sequences: Vec<u64>,
    fill_count: u64,
    acknowledged_round_count: u64,
    update_count: u64,
    pub packer: UpdatePacker,
}

impl Workload {
    pub fn new(arguments: Arguments) -> Workload {
        let (random, sequences) = (ChaCha8Rng::seed_from_u64(1), vec![0; WRITER_COUNT]);
        Workload {
            arguments,
            random,
            sequences,
            fill_count: 0,
            acknowledged_round_count: 0,
            update_count: 0,
            packer: UpdatePacker::default(),
        }
    }

    pub fn count_keys(&self, keyspace: &str) -> u64 {
        let thirtieths = match keyspace {
            _ if !self.is_selected(keyspace) => 0,
            "wins" => 10,
            "shots" => 14,
            "best" => 6,
            _ => 1,
        };
        self.arguments.keys * thirtieths / 30
    }

    pub fn is_selected(&self, keyspace: &str) -> bool {
        self.arguments.keyspaces.iter().any(|name| name == keyspace)
    }

    fn count_ranks(&self, keyspace: &str) -> u64 {
        (self.count_keys(keyspace) / REGIONS.len() as u64).max(1)
    }

    /// Returns the player with `rank` in a region. Player `p` lives in region `p % 5`.
    fn find_player(&self, rank: u64, rank_count: u64, region_index: usize) -> u64 {
        // Multiplication by a large prime permutes the ranks.
        let multiplier = if self.arguments.popular_first { 1 } else { 2_654_435_761 };
        rank * multiplier % rank_count * REGIONS.len() as u64 + region_index as u64
    }

    pub fn choose_player(&mut self, keyspace: &str, region_index: usize) -> u64 {
        let rank_count = self.count_ranks(keyspace);
        let offset = if self.random.random_bool(REMOTE_SHARE) { self.random.random_range(1..REGIONS.len()) } else { 0 };
        let rank = match self.arguments.distribution {
            KeyDistribution::Uniform => self.random.random_range(0..rank_count),
            KeyDistribution::Zipf => {
                Zipf::new(rank_count as f64, ZIPF_EXPONENT).unwrap().sample(&mut self.random) as u64 - 1
            }
        };
        self.find_player(rank, rank_count, (region_index + offset) % REGIONS.len())
    }

    /// Returns each player that `draw_count` calls of `choose_player` would choose, and how often, in time that does not
    /// depend on `draw_count`.
    pub fn count_choices(&mut self, keyspace: &str, region_index: usize, draw_count: u64) -> Vec<(u64, u64)> {
        let exponent = if self.arguments.distribution == KeyDistribution::Zipf { ZIPF_EXPONENT } else { 0.0 };
        let rank_count = self.count_ranks(keyspace);
        let weights = Vec::from_iter((1..=rank_count).map(|rank| (rank as f64).powf(-exponent)));
        let (scale, mut choices) = (draw_count as f64 / weights.iter().sum::<f64>(), Vec::new());
        for home_index in 0..REGIONS.len() {
            let remote_share = REMOTE_SHARE / (REGIONS.len() - 1) as f64;
            let share = if home_index == region_index { 1.0 - REMOTE_SHARE } else { remote_share };
            for (rank, weight) in (0..).zip(&weights) {
                let count = Poisson::new(weight * scale * share).map_or(0.0, |counts| counts.sample(&mut self.random));
                if count > 0.0 {
                    choices.push((self.find_player(rank, rank_count, home_index), count as u64));
                }
            }
        }
        choices
    }

    pub fn format_key(&self, keyspace: &str, player: u64) -> Vec<u8> {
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

    /// `weight` is the amount of a tally event, and the number of increments that an increment stands for.
    pub fn push_update(&mut self, keyspace: &str, player: u64, writer_index: usize, weight: u64) {
        let (mut key, mut path, mut path_buffer) = (self.format_key(keyspace, player), Path::ROOT, Vec::new());
        let event_id: [u8; 12] = self.random.random();
        // A rising floor keeps the origin from dropping most maxima as already contained.
        self.update_count += 1;
        let score = self.random.random_range(0..1000) + self.update_count as i64 / 200;
        let operation = match keyspace {
            "wins" => Operation::Tally { event_id: &event_id, amount: weight },
            "best" => Operation::Max(score),
            "shots" => {
                self.sequences[writer_index] += 1;
                let writer_id = get_writer_id(writer_index);
                let dot = Dot { writer_id, sequence: self.sequences[writer_index] };
                Operation::Increment { amount: self.random.random_range(1..=4) * weight, dot }
            }
            "board" => {
                path = Path::pack([&key["board:".len()..]], &mut path_buffer);
                key = b"board:player:season".to_vec();
                Operation::Max(score)
            }
            _ => {
                self.fill_count += 1;
                let (step, lane) = (self.fill_count / OPEN_ROUND_COUNT, self.fill_count % OPEN_ROUND_COUNT);
                key = format!("rounds:player:0:{}", step / 64 * OPEN_ROUND_COUNT + lane).into_bytes();
                Operation::Fill { index: (step * 37 % 64) as u32, value: &event_id }
            }
        };
        self.packer.push(&Update { key: &key, path, operation }).unwrap();
    }

    /// Acknowledges the events of the rounds that have been filled since the last call.
    pub fn push_round_acknowledgements(&mut self) {
        let filled_count = self.fill_count / OPEN_ROUND_COUNT / 64 * OPEN_ROUND_COUNT;
        // Round 0 lacks its first fill.
        for round in std::mem::replace(&mut self.acknowledged_round_count, filled_count).max(1)..filled_count {
            let operation = Operation::FeedAck { trigger: "sealed", group: "brackets" };
            let key = &format!("rounds:player:0:{round}").into_bytes();
            self.packer.push(&Update { key, path: Path::ROOT, operation }).unwrap();
        }
    }

    pub fn generate_batches(&mut self) -> Vec<(RegionId, PackedUpdates)> {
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
