//! A random number generator that is cheap enough to seed once per update.

use std::convert::Infallible;

use rand::TryRng;

/// The SplitMix64 generator. Seeding it from an update's index gives random access to a schedule.
#[derive(Clone, Debug)]
pub struct SplitMix(u64);

/// A bijective hash.
pub(super) fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

impl SplitMix {
    /// Returns independent sequences for different pairs of `seed` and `index`.
    pub fn new(seed: u64, index: u64) -> SplitMix {
        SplitMix(mix_bits(seed) ^ mix_bits(!index))
    }

    pub fn draw_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix_bits(self.0)
    }

    /// Returns a value in `0..limit`, or 0 if `limit` is 0.
    pub fn draw_below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.draw_bits()) * u128::from(limit)) >> 64) as u64
    }

    /// Returns a value in `0.0..100.0`.
    pub fn draw_percent(&mut self) -> f64 {
        f64::from(self.draw_bits() as u32) * (100.0 / (1u64 << 32) as f64)
    }
}

impl TryRng for SplitMix {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.draw_bits() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.draw_bits())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        destination.fill_with(|| self.draw_bits() as u8);
        Ok(())
    }
}
