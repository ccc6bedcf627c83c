//! The erasure code of one block.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::congestion::PathStatistics;
use crate::wire::MAX_HEADER_BYTES;
use crate::{MAX_BLOCK_BYTES, MIN_DATAGRAM_BYTES};

/// Parity beyond what this loss needs would add to the congestion that has probably caused it.
const MAX_COMPENSATED_LOSS: f64 = 0.1;
/// One lost packet exceeds this share for about 5 MB.
const MAX_NEGLIGIBLE_LOSS: f64 = 5e-5;
/// The shards of a block are equal, so each of several is at least half as large as the limit.
const MIN_SHARD_BYTES: usize = (MIN_DATAGRAM_BYTES - MAX_HEADER_BYTES) / 2;

/// How a block is cut. The data shards come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub block_bytes: u32,
    pub shard_bytes: u16,
    pub parity_count: u16,
}

/// Returns one parity shard for ten, or as many as restore about 999 of 1,000 blocks if that is more.
fn choose_parity_count(data_count: usize, loss_fraction: f64) -> usize {
    let loss_fraction = loss_fraction.clamp(0.0, MAX_COMPENSATED_LOSS);
    let mean_loss_count = data_count as f64 * loss_fraction / (1.0 - loss_fraction);
    let quantile = mean_loss_count + 3.0 * mean_loss_count.sqrt() + 0.35;
    data_count.div_ceil(10).max(quantile.ceil() as usize)
}

impl Layout {
    pub fn new(block_bytes: usize, max_datagram_bytes: usize, loss_fraction: f64) -> Layout {
        // The code works on pairs of bytes.
        let max_shard_bytes = (max_datagram_bytes.min(u16::MAX.into()) - MAX_HEADER_BYTES) & !1;
        let data_count = block_bytes.div_ceil(max_shard_bytes);
        let shard_bytes = block_bytes.div_ceil(data_count).next_multiple_of(2);
        let parity_count = choose_parity_count(block_bytes.div_ceil(shard_bytes), loss_fraction);
        Layout { block_bytes: block_bytes as u32, shard_bytes: shard_bytes as u16, parity_count: parity_count as u16 }
    }

    /// On a narrow path, parity against a loss that does not occur would take up to half of the capacity.
    pub fn choose_for_path(block_bytes: usize, max_datagram_bytes: usize, path: &PathStatistics) -> Layout {
        let layout = Layout::new(block_bytes, max_datagram_bytes, path.random_loss_fraction);
        let omits_parity = path.is_narrow && path.random_loss_fraction <= MAX_NEGLIGIBLE_LOSS;
        if omits_parity { Layout { parity_count: 0, ..layout } } else { layout }
    }

    /// Whether a sender can have chosen the layout. The other methods need that.
    pub fn is_valid(self) -> bool {
        let (block_bytes, shard_bytes) = (self.block_bytes as usize, usize::from(self.shard_bytes));
        (1..=MAX_BLOCK_BYTES).contains(&block_bytes)
            && shard_bytes >= block_bytes.min(MIN_SHARD_BYTES)
            && shard_bytes.is_multiple_of(2)
            && usize::from(self.parity_count) <= choose_parity_count(self.count_data_shards(), 1.0)
    }

    pub fn count_data_shards(self) -> usize {
        self.block_bytes.div_ceil(self.shard_bytes.into()) as usize
    }

    pub fn count_shards(self) -> u16 {
        self.count_data_shards() as u16 + self.parity_count
    }

    /// Returns every shard. The parity of a single data shard is copies of it.
    pub fn encode_block(self, mut block: Vec<u8>) -> Vec<Bytes> {
        let (data_count, shard_bytes) = (self.count_data_shards(), usize::from(self.shard_bytes));
        block.resize(data_count * shard_bytes, 0);
        let block = Bytes::from(block);
        if data_count == 1 {
            return vec![block; self.count_shards().into()];
        }
        let data = block.chunks(shard_bytes).map(|shard| block.slice_ref(shard));
        if self.parity_count == 0 {
            return data.collect();
        }
        let parity = reed_solomon_simd::encode(data_count, self.parity_count.into(), block.chunks(shard_bytes));
        data.chain(parity.expect("the layout is valid").into_iter().map(Bytes::from)).collect()
    }

    /// `shards` has `count_data_shards` shards of `shard_bytes` each, by index.
    pub fn decode_block(self, mut shards: BTreeMap<u16, Bytes>) -> Bytes {
        let data_count = self.count_data_shards();
        if data_count == 1 {
            return shards.into_values().next().expect("one shard is present").split_to(self.block_bytes as usize);
        }
        let parity = shards.split_off(&(data_count as u16));
        if !parity.is_empty() {
            let restored = reed_solomon_simd::decode(
                data_count,
                self.parity_count.into(),
                shards.iter().map(|(&index, shard)| (usize::from(index), shard)),
                parity.iter().map(|(&index, shard)| (usize::from(index) - data_count, shard)),
            );
            let restored = restored.expect("enough valid shards are present");
            shards.extend(restored.into_iter().map(|(index, shard)| (index as u16, shard.into())));
        }
        let mut block = Vec::from_iter(shards.into_values()).concat();
        block.truncate(self.block_bytes as usize);
        block.into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    proptest! {
        #[test]
        fn any_shards_restore_a_block(
            block_bytes in prop_oneof![1..3000usize, 1..200_000usize],
            max_datagram_bytes in MIN_DATAGRAM_BYTES..7000,
            loss_fraction in 0.0..0.2,
            seed: u64,
        ) {
            let (mut random, mut block) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), vec![0; block_bytes]);
            random.fill_bytes(&mut block);
            let layout = Layout::new(block_bytes, max_datagram_bytes, loss_fraction);
            prop_assert!(layout.is_valid() && usize::from(layout.shard_bytes) + MAX_HEADER_BYTES <= max_datagram_bytes);
            let mut shards = Vec::from_iter((0..).zip(layout.encode_block(block.clone())));
            shards.shuffle(&mut random);
            prop_assert_eq!(layout.decode_block(shards.into_iter().take(layout.count_data_shards()).collect()), block);
        }
    }

    #[test]
    fn adds_one_parity_shard_for_ten_and_more_under_loss() {
        assert_eq!([0.0, 0.01, 0.05, 0.9].map(|loss_fraction| choose_parity_count(40, loss_fraction)), [4, 4, 7, 12]);
    }

    #[test]
    fn narrow_path_has_parity_only_against_measured_loss() {
        let choose_layout = |(is_narrow, random_loss_fraction)| {
            let path = PathStatistics { is_narrow, random_loss_fraction, ..PathStatistics::default() };
            Layout::choose_for_path(3000, MIN_DATAGRAM_BYTES, &path)
        };
        let layouts = [(true, 0.0), (true, 0.001), (false, 0.0)].map(choose_layout);
        assert_eq!(layouts.map(|layout| (layout.is_valid(), layout.parity_count)), [(true, 0), (true, 1), (true, 1)]);
        let shards = (0..).zip(layouts[0].encode_block(vec![7; 3000])).collect();
        assert_eq!(layouts[0].decode_block(shards), vec![7; 3000]);
    }

    #[test]
    fn encodes_the_largest_block_in_the_smallest_datagrams() {
        let layout = Layout::new(MAX_BLOCK_BYTES, MIN_DATAGRAM_BYTES, 1.0);
        assert!(layout.is_valid());
        assert_eq!(layout.encode_block(vec![1; MAX_BLOCK_BYTES]).len(), layout.count_shards().into());
    }
}
