//! The seeded random number generator behind every choice of a schedule.

use std::ops::RangeInclusive;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// ChaCha8 gives the same sequence on every platform, so a seed replays anywhere.
pub struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Returns an independent generator, so that one component's draws do not shift those of another.
    pub fn fork(&mut self) -> Random {
        Random::new(self.draw_u64())
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }

    pub fn draw_seed(&mut self) -> [u8; 32] {
        self.0.random()
    }

    pub fn draw_range(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.draw_range(0..=length as u64 - 1) as usize
    }

    /// Draws from `range` so that each order of magnitude is equally likely. `range` must start above 0.
    pub fn draw_logarithmic(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let exponent = self.draw_range(low.ilog2().into()..=high.ilog2().into());
        self.draw_range(low.max(1 << exponent)..=high.min((2 << exponent) - 1))
    }

    /// Returns `true` with a probability of `percent` / 100.
    pub fn draw_percent(&mut self, percent: u32) -> bool {
        percent > 0 && self.0.random_range(0..100) < percent
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }

    /// Returns `None` if `items` is empty.
    pub fn choose_from<T: Copy>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items = Vec::from_iter(items);
        (!items.is_empty()).then(|| self.choose_item(&items))
    }

    /// Chooses an item in proportion to its weight. The weights must not all be 0.
    pub fn choose_weighted<T: Copy>(&mut self, items: &[(T, u32)]) -> T {
        let total: u64 = items.iter().map(|item| u64::from(item.1)).sum();
        let mut remainder = self.draw_range(0..=total - 1);
        for &(item, weight) in items {
            match remainder.checked_sub(weight.into()) {
                Some(rest) => remainder = rest,
                None => return item,
            }
        }
        unreachable!("the draw is below the total weight {total}")
    }

    /// Swarm testing: keeps each item with a probability of `percent` / 100, and scales its weight by 1 to 4.
    /// A schedule that omits most features drives the remaining ones further than a uniform mix does.
    pub fn choose_swarm<T: Copy>(&mut self, items: &[(T, u32)], percent: u32) -> Vec<(T, u32)> {
        let mut swarm = Vec::new();
        for &(item, weight) in items {
            if self.draw_percent(percent) {
                swarm.push((item, weight * self.draw_range(1..=4) as u32));
            }
        }
        if swarm.is_empty() {
            swarm.push(self.choose_item(items));
        }
        swarm
    }
}
