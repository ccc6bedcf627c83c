//! The part of a cold file that stays in memory. It is stored as little-endian 64-bit words.

use std::io;

use super::filter::{BLOCK_WORD_COUNT, Filter};
use crate::CheckpointWriter;

const WORDS_PER_CHUNK: usize = 1 << 16;

pub struct Index {
    pub record_count: u64,
    pub newest_stamp: u64,
    /// The first hash and the offset of each block.
    pub blocks: Vec<[u64; 2]>,
    pub filter: Filter,
}

impl Index {
    pub fn write_chunks(&self, writer: &mut CheckpointWriter) -> io::Result<()> {
        let counts = [self.record_count, self.newest_stamp, self.blocks.len() as u64];
        let sections = [&counts, self.blocks.as_flattened(), self.filter.0.as_flattened()];
        let mut chunks = sections.into_iter().flat_map(|words| words.chunks(WORDS_PER_CHUNK));
        chunks
            .try_for_each(|words| writer.write_chunk(&Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()))))
    }

    /// `bytes` is the concatenation of the chunks.
    pub fn decode(bytes: Vec<u8>) -> Option<Index> {
        let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        drop(bytes);
        let (&[record_count, newest_stamp, block_count], words) = words.split_first_chunk()?;
        let (blocks, filter) = words.split_at_checked(usize::try_from(block_count).ok()?.checked_mul(2)?)?;
        // A merge sizes its filter by `record_count`.
        let is_valid = filter.len() >= BLOCK_WORD_COUNT && record_count <= size_of_val(filter) as u64;
        let (blocks, filter) = (blocks.as_chunks().0.to_vec(), Filter(filter.as_chunks().0.to_vec()));
        is_valid.then_some(Index { record_count, newest_stamp, blocks, filter })
    }

    /// Returns the only block that can have records with `hash`.
    pub fn find_block(&self, hash: u64) -> Option<usize> {
        self.filter.may_contain(hash).then(|| self.blocks.partition_point(|block| block[0] <= hash).checked_sub(1))?
    }
}
