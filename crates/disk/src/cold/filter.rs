//! A split-block Bloom filter, which is stored in pages. Its bit positions are part of the file format.

pub const BLOCK_WORD_COUNT: usize = 8;
/// A page has 4 KiB, and covers the hashes of one partition.
pub const PAGE_BLOCK_COUNT: usize = 64;
/// 16 bits a hash give about one false positive in 1,000 probes.
const HASHES_PER_BLOCK: u64 = 32;

/// A hash sets one bit in each word of one block.
pub type FilterBlock = [u64; BLOCK_WORD_COUNT];

#[inline(always)]
fn get_bit_index(hash: u64, word_index: usize) -> u64 {
    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (16 + 6 * word_index) & 63
}

/// Returns the number of blocks for `hash_count` hashes, which is at least 1.
pub fn count_filter_blocks(hash_count: u64) -> usize {
    (hash_count / HASHES_PER_BLOCK + 1) as usize
}

/// The result rises with `hash`.
#[inline]
pub fn get_filter_block_index(hash: u64, block_count: usize) -> usize {
    ((u128::from(hash) * block_count as u128) >> u64::BITS) as usize
}

pub fn insert_hash(block: &mut FilterBlock, hash: u64) {
    for (word_index, word) in block.iter_mut().enumerate() {
        *word |= 1 << get_bit_index(hash, word_index);
    }
}

/// Reads every word, because a branch on each bit would be mispredicted about once a call.
#[inline]
pub fn may_have_hash(block: &FilterBlock, hash: u64) -> bool {
    let mut common_bit = 1;
    for (word_index, word) in block.iter().enumerate() {
        common_bit &= word >> get_bit_index(hash, word_index);
    }
    common_bit != 0
}
