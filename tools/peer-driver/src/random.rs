//! The random players and match IDs of the job.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::client::Win;
use crate::job::PLAYER_COUNT;

const ZIPF_EXPONENT: f64 = 0.99;
const ZIPF_SAMPLE_COUNT: usize = 1 << 23;

static NEXT_SEED: AtomicU64 = AtomicU64::new(1);

/// A 128-bit Lehmer generator.
pub struct Random(u128);

impl Random {
    pub fn create_unique() -> Random {
        Random(u128::from(NEXT_SEED.fetch_add(1, Relaxed)).wrapping_mul(0x9e3779b97f4a7c15f39cc0605cedc835) << 1 | 1)
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_mul(0xda942042e4dd58b5);
        (self.0 >> 64) as u64
    }

    pub fn draw_below(&mut self, limit: usize) -> usize {
        ((u128::from(self.draw_u64()) * limit as u128) >> 64) as usize
    }

    pub fn draw_fraction(&mut self) -> f64 {
        self.draw_u64() as f64 / u64::MAX as f64
    }

    pub fn draw_win(&mut self, player: u32) -> Win {
        Win { player, match_id: u128::from(self.draw_u64()) << 64 | u128::from(self.draw_u64()) }
    }
}

pub fn draw_zipf_samples() -> Vec<u32> {
    let mut total = 0.0;
    let cumulative_weights = Vec::from_iter((1..=PLAYER_COUNT).map(|rank| {
        total += f64::from(rank).powf(-ZIPF_EXPONENT);
        total
    }));
    let mut random = Random::create_unique();
    let draw_player = |_| {
        let target = random.draw_fraction() * total;
        let rank = cumulative_weights.partition_point(|&weight| weight < target) as u64;
        (rank * 387_420_489 % u64::from(PLAYER_COUNT)) as u32
    };
    (0..ZIPF_SAMPLE_COUNT).map(draw_player).collect()
}
