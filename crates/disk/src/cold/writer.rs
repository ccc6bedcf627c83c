//! Writes a cold file.

use std::io;
use std::sync::Arc;

use super::filter::{FilterBlock, PAGE_BLOCK_COUNT, count_filter_blocks, get_filter_block_index, insert_hash};
use super::index::{Index, Partitions, encode_words};
use super::reader::{create_reader, open_file};
use super::{ColdError, ColdFile, ColdFileId, ColdRecord, MAGIC, format_file_name};
use crate::{CheckpointWriter, FileSystem};

/// The size limit of a block with several records.
const BLOCK_BYTES: usize = 8 << 10;
/// The filter pages of this many partitions are adjacent, so that they share no page of the page cache with blocks.
const EXTENT_PARTITION_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColdLayout {
    /// Releases up to 0.5.0 read only this one. Its whole index and filter stay in memory.
    Unpaged,
    /// Without `is_filter_loaded`, the file is written and read with about 16 bytes of memory for 2,048 records.
    Paged { is_filter_loaded: bool },
}

/// Dropping it removes the partial file.
pub struct ColdWriter {
    file_system: Arc<dyn FileSystem>,
    number: u64,
    layout: ColdLayout,
    chunks: CheckpointWriter,
    index: Index,
    /// The blocks from `first_filter_index` on, up to the end of the current partition.
    filter: Vec<FilterBlock>,
    first_filter_index: usize,
    /// The number of partitions that have begun.
    partition_count: usize,
    /// Those of the partitions whose pages are not written yet.
    block_lists: Vec<Vec<[u64; 2]>>,
    block: Vec<u8>,
    last_hash: u64,
}

impl ColdWriter {
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        number: u64,
        max_record_count: u64,
        layout: ColdLayout,
    ) -> io::Result<ColdWriter> {
        let mut chunks = CheckpointWriter::create_named(file_system.clone(), MAGIC, format_file_name(number))?;
        chunks.has_parity = layout != ColdLayout::Unpaged;
        let filter_block_count = count_filter_blocks(max_record_count);
        let partitions = match layout {
            ColdLayout::Unpaged => Partitions::Unpaged(Arc::default()),
            ColdLayout::Paged { .. } => {
                Partitions::Paged(Vec::with_capacity(filter_block_count.div_ceil(PAGE_BLOCK_COUNT)))
            }
        };
        Ok(ColdWriter {
            file_system,
            number,
            layout,
            chunks,
            index: Index { record_count: 0, newest_stamp: 0, filter_block_count, partitions },
            filter: Vec::with_capacity(if layout.keeps_filter() { filter_block_count } else { 0 }),
            first_filter_index: 0,
            partition_count: 0,
            block_lists: Vec::new(),
            block: Vec::new(),
            last_hash: 0,
        })
    }

    /// Records must be in ascending order of `ColdRecord::get_key`.
    pub fn write_record(&mut self, record: ColdRecord<'_>) -> io::Result<()> {
        if record.hash < self.last_hash {
            return Err(io::Error::other(format!(
                "record hash {} follows the greater {}",
                record.hash, self.last_hash
            )));
        }
        let filter_index = get_filter_block_index(record.hash, self.index.filter_block_count);
        self.begin_partitions_through(filter_index)?;
        if self.block.len() + record.body.len() > BLOCK_BYTES && record.hash != self.last_hash {
            self.write_block()?;
        }
        if self.block.is_empty() {
            let blocks = self.block_lists.last_mut().expect("a partition has begun");
            blocks.push([record.hash, self.chunks.get_next_offset()]);
        }
        record.encode(&mut self.block);
        self.last_hash = record.hash;
        insert_hash(&mut self.filter[filter_index - self.first_filter_index], record.hash);
        self.index.record_count += 1;
        self.index.newest_stamp = self.index.newest_stamp.max(record.stamp);
        Ok(())
    }

    /// Ends every partition before that of the filter block `filter_index`.
    fn begin_partitions_through(&mut self, filter_index: usize) -> io::Result<()> {
        while self.partition_count <= self.index.get_partition_index(filter_index) {
            self.write_block()?;
            if self.block_lists.len() == EXTENT_PARTITION_COUNT {
                self.write_pages()?;
            }
            let added_count = match self.layout {
                ColdLayout::Unpaged => self.index.filter_block_count,
                ColdLayout::Paged { .. } => self.index.count_page_blocks(self.partition_count),
            };
            self.filter.resize(self.filter.len() + added_count, FilterBlock::default());
            self.block_lists.push(Vec::new());
            self.partition_count += 1;
        }
        Ok(())
    }

    fn write_block(&mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            self.chunks.write_chunk(&self.block)?;
            self.block.clear();
        }
        Ok(())
    }

    /// Moves `block_lists` into the index, or to the disk with their filter pages.
    fn write_pages(&mut self) -> io::Result<()> {
        let offsets = match &mut self.index.partitions {
            Partitions::Unpaged(blocks) => {
                *blocks = self.block_lists.pop().unwrap_or_default().into();
                return Ok(());
            }
            Partitions::Paged(offsets) => offsets,
        };
        let first_partition_index = offsets.len();
        for page in
            self.filter[first_partition_index * PAGE_BLOCK_COUNT - self.first_filter_index..].chunks(PAGE_BLOCK_COUNT)
        {
            offsets.push([self.chunks.get_next_offset(), 0]);
            self.chunks.write_uncompressed_chunk(&encode_words(page.as_flattened()))?;
        }
        for ([_, offset], blocks) in offsets[first_partition_index..].iter_mut().zip(self.block_lists.drain(..)) {
            *offset = self.chunks.get_next_offset();
            self.chunks.write_uncompressed_chunk(&encode_words(blocks.as_flattened()))?;
        }
        if !self.layout.keeps_filter() {
            self.first_filter_index += self.filter.drain(..).len();
        }
        Ok(())
    }

    /// On success, the contents are on the disk. The name becomes durable before that of the next checkpoint.
    pub fn finish_file(mut self) -> Result<ColdFile, ColdError> {
        self.begin_partitions_through(self.index.filter_block_count - 1)?;
        self.write_block()?;
        self.write_pages()?;
        let (salt, index_offset) = (self.chunks.get_salt(), self.chunks.get_next_offset());
        self.chunks.is_in_last_segment = self.chunks.has_parity;
        self.index.write_chunks(&self.filter, &mut self.chunks)?;
        self.chunks.finish_contents()?;
        let id = ColdFileId { number: self.number, salt, index_offset };
        let filter = self.layout.keeps_filter().then_some(self.filter);
        Ok(ColdFile::new(id, create_reader(open_file(&*self.file_system, id)?, id)?, self.index, filter))
    }
}

impl ColdLayout {
    fn keeps_filter(self) -> bool {
        self != ColdLayout::Paged { is_filter_loaded: false }
    }
}
