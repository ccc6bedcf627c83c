//! A split-block Bloom filter. Its bit positions are part of the file format.

pub const BLOCK_WORD_COUNT: usize = 8;
/// 16 bits a hash give about one false positive in 1,000 probes.
const HASHES_PER_BLOCK: u64 = 32;

/// Has at least one block. A hash sets one bit in each word of one block.
pub struct Filter(pub Vec<[u64; BLOCK_WORD_COUNT]>);

impl Filter {
    pub fn with_capacity(hash_count: u64) -> Filter {
        Filter(vec![[0; BLOCK_WORD_COUNT]; (hash_count / HASHES_PER_BLOCK + 1) as usize])
    }

    /// Returns the index of the block of `hash`, and its bit in each word.
    #[inline]
    fn locate_hash(&self, hash: u64) -> (usize, [u64; BLOCK_WORD_COUNT]) {
        let block_index = (u128::from(hash) * self.0.len() as u128) >> u64::BITS;
        let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (block_index as usize, std::array::from_fn(|index| 1 << (mixed >> (16 + 6 * index) & 63)))
    }

    pub fn insert_hash(&mut self, hash: u64) {
        let (block_index, bits) = self.locate_hash(hash);
        self.0[block_index].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (block_index, bits) = self.locate_hash(hash);
        self.0[block_index].iter().zip(bits).all(|(word, bit)| word & bit != 0)
    }
}
