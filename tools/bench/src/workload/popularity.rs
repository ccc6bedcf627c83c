//! Draws popularity ranks in constant time.

use rand_distr::Distribution as _;
use rand_distr::weighted::WeightedAliasIndex;

use super::{Distribution, SplitMix};

const ZIPF_EXPONENT: f64 = 0.99;
/// A bucket spans at most this fraction of its first rank, which keeps each rank's probability within 1% of Zipf's.
const BUCKET_WIDTH_DIVISOR: u64 = 64;

/// A distribution over the ranks `0..rank_count`: an alias table over buckets, uniform within a bucket.
pub struct Popularity {
    /// The first rank and the width of each bucket.
    buckets: Vec<(u64, u64)>,
    alias: WeightedAliasIndex<u64>,
}

impl Popularity {
    /// Treats a `rank_count` of 0 as 1.
    pub fn new(distribution: Distribution, rank_count: u64) -> Popularity {
        let rank_count = rank_count.max(1);
        let mut buckets = Vec::new();
        let mut start = 0;
        while start < rank_count {
            let width = match distribution {
                Distribution::Zipf => (start / BUCKET_WIDTH_DIVISOR).clamp(1, rank_count - start),
                Distribution::Uniform => rank_count,
            };
            buckets.push((start, width));
            start += width;
        }
        // Rounding to integers hides differences between the `powf` implementations of generator machines.
        let compute_weight = |&(start, width): &(u64, u64)| {
            let middle = start as f64 + (width + 1) as f64 / 2.0;
            (width as f64 * middle.powf(-ZIPF_EXPONENT) * 1e7) as u64
        };
        let alias = WeightedAliasIndex::new(buckets.iter().map(compute_weight).collect());
        Popularity { buckets, alias: alias.expect("there is a bucket, and every weight is positive") }
    }

    #[inline(always)]
    pub fn draw_rank(&self, random: &mut SplitMix) -> u64 {
        let (start, width) = self.buckets[self.alias.sample(random)];
        start + random.draw_below(width)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_frequencies_match_the_exact_distribution() {
        let (rank_count, draw_count) = (100_000, 2_000_000);
        let popularity = Popularity::new(Distribution::Zipf, rank_count);
        let ranks: Vec<u64> = (0..draw_count).map(|index| popularity.draw_rank(&mut SplitMix::new(1, index))).collect();
        let sum_weights = |limit: u64| (1..=limit).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)).sum::<f64>();
        for limit in [1, 10, 1_000, 50_000, rank_count] {
            let actual = ranks.iter().filter(|&&rank| rank < limit).count() as f64 / draw_count as f64;
            let expected = sum_weights(limit) / sum_weights(rank_count);
            assert!((actual - expected).abs() < 0.002, "ranks below {limit}: {actual}, expected {expected}");
        }
    }
}
