//! A split-block Bloom filter. Its bit positions are part of the file format.

pub const BLOCK_WORD_COUNT: usize = 8;
/// 16 bits a hash give about one false positive in 1,000 probes.
const HASHES_PER_BLOCK: u64 = 32;

/// Has at least one block. A hash sets one bit in each word of one block.
pub struct Filter(pub Vec<[u64; BLOCK_WORD_COUNT]>);

#[inline(always)]
fn get_bit_index(hash: u64, word_index: usize) -> u64 {
    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (16 + 6 * word_index) & 63
}

impl Filter {
    pub fn with_capacity(hash_count: u64) -> Filter {
        Filter(vec![[0; BLOCK_WORD_COUNT]; (hash_count / HASHES_PER_BLOCK + 1) as usize])
    }

    #[inline]
    fn get_block_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.0.len() as u128) >> u64::BITS) as usize
    }

    #[inline]
    pub fn get_block(&self, hash: u64) -> &[u64; BLOCK_WORD_COUNT] {
        &self.0[self.get_block_index(hash)]
    }

    pub fn insert_hash(&mut self, hash: u64) {
        let block_index = self.get_block_index(hash);
        for (word_index, word) in self.0[block_index].iter_mut().enumerate() {
            *word |= 1 << get_bit_index(hash, word_index);
        }
    }

    /// Reads every word, because a branch on each bit would be mispredicted about once a call.
    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (block, mut common_bit) = (self.get_block(hash), 1);
        for (word_index, word) in block.iter().enumerate() {
            common_bit &= word >> get_bit_index(hash, word_index);
        }
        common_bit != 0
    }
}
