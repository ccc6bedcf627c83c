//! The part of a cold file that stays in memory. It and the pages are stored as little-endian 64-bit words.

use std::io;
use std::sync::Arc;

use super::filter::{BLOCK_WORD_COUNT, FilterBlock, PAGE_BLOCK_COUNT};
use crate::CheckpointWriter;

const WORDS_PER_CHUNK: usize = 1 << 16;
/// The first word of a paged index. An unpaged one starts with its record count.
const PAGED_INDEX_TAG: u64 = u64::MAX;

/// The first hash and the offset of each block of one partition.
pub type BlockList = Arc<[[u64; 2]]>;

pub enum Partitions {
    /// The layout of releases up to 0.5.0: one partition, whose block list and filter are part of the index.
    Unpaged(BlockList),
    /// The offsets of the filter page and of the block list of each partition.
    Paged(Vec<[u64; 2]>),
}

pub struct Index {
    pub record_count: u64,
    pub newest_stamp: u64,
    pub filter_block_count: usize,
    pub partitions: Partitions,
}

pub fn encode_words(words: &[u64]) -> Vec<u8> {
    Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()))
}

/// Returns `None` unless `bytes` consists of whole rows.
pub fn decode_rows<const WIDTH: usize>(bytes: &[u8]) -> Option<Vec<[u64; WIDTH]>> {
    let (words, []) = bytes.as_chunks() else { return None };
    let (rows, []) = words.as_chunks::<WIDTH>() else { return None };
    Some(rows.iter().map(|row| row.map(u64::from_le_bytes)).collect())
}

impl Index {
    /// `filter` is written only for `Partitions::Unpaged`.
    pub fn write_chunks(&self, filter: &[FilterBlock], writer: &mut CheckpointWriter) -> io::Result<()> {
        let Index { record_count, newest_stamp, filter_block_count, .. } = *self;
        let sections: [&[u64]; _] = match &self.partitions {
            Partitions::Unpaged(blocks) => {
                [&[record_count, newest_stamp, blocks.len() as u64], blocks.as_flattened(), filter.as_flattened()]
            }
            Partitions::Paged(offsets) => {
                [&[PAGED_INDEX_TAG, record_count, newest_stamp, filter_block_count as u64], offsets.as_flattened(), &[]]
            }
        };
        let mut chunks = sections.into_iter().flat_map(|words| words.chunks(WORDS_PER_CHUNK));
        chunks.try_for_each(|words| writer.write_chunk(&encode_words(words)))
    }

    /// `bytes` is the concatenation of the chunks. Also returns the filter of an unpaged file.
    pub fn decode(bytes: Vec<u8>) -> Option<(Index, Option<Vec<FilterBlock>>)> {
        let words = decode_rows::<1>(&bytes)?.into_flattened();
        drop(bytes);
        let (index, filter) = match words[..] {
            // Later releases may append sections.
            [PAGED_INDEX_TAG, record_count, newest_stamp, filter_block_count, ref offsets @ ..] => {
                let filter_block_count = usize::try_from(filter_block_count).ok()?;
                let offsets = offsets.as_chunks().0.get(..filter_block_count.div_ceil(PAGE_BLOCK_COUNT))?;
                let partitions = Partitions::Paged(offsets.to_vec());
                (Index { record_count, newest_stamp, filter_block_count, partitions }, None)
            }
            [record_count, newest_stamp, block_count, ref words @ ..] => {
                let (blocks, filter) = words.split_at_checked(usize::try_from(block_count).ok()?.checked_mul(2)?)?;
                let partitions = Partitions::Unpaged(blocks.as_chunks().0.into());
                let filter_block_count = filter.len() / BLOCK_WORD_COUNT;
                let index = Index { record_count, newest_stamp, filter_block_count, partitions };
                (index, Some(filter.as_chunks().0.to_vec()))
            }
            _ => return None,
        };
        // A merge sizes its filter by `record_count`.
        (index.filter_block_count > 0 && index.record_count <= index.get_filter_bytes() as u64)
            .then_some((index, filter))
    }

    pub fn get_filter_bytes(&self) -> usize {
        self.filter_block_count * size_of::<FilterBlock>()
    }

    pub fn get_memory_bytes(&self) -> usize {
        match &self.partitions {
            Partitions::Unpaged(blocks) => size_of_val(&blocks[..]),
            Partitions::Paged(offsets) => size_of_val(&offsets[..]),
        }
    }

    pub fn get_partition_count(&self) -> usize {
        match &self.partitions {
            Partitions::Unpaged(_) => 1,
            Partitions::Paged(offsets) => offsets.len(),
        }
    }

    /// Returns the partition of the hashes in one block of the filter.
    pub fn get_partition_index(&self, filter_block_index: usize) -> usize {
        match self.partitions {
            Partitions::Unpaged(_) => 0,
            Partitions::Paged(_) => filter_block_index / PAGE_BLOCK_COUNT,
        }
    }

    /// Returns the number of filter blocks of a partition of a paged file.
    pub fn count_page_blocks(&self, partition_index: usize) -> usize {
        PAGE_BLOCK_COUNT.min(self.filter_block_count - partition_index * PAGE_BLOCK_COUNT)
    }
}
