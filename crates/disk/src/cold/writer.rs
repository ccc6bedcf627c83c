//! Writes a cold file.

use std::io;
use std::sync::Arc;

use super::filter::Filter;
use super::index::Index;
use super::reader::open_reader;
use super::{ColdError, ColdFile, ColdFileId, ColdRecord, MAGIC, format_file_name};
use crate::{CheckpointWriter, FileSystem};

/// The size limit of a block with several records. Each block takes 16 bytes of memory.
const BLOCK_BYTES: usize = 8 << 10;

/// Dropping it removes the partial file.
pub struct ColdWriter {
    file_system: Arc<dyn FileSystem>,
    number: u64,
    chunks: CheckpointWriter,
    index: Index,
    block: Vec<u8>,
    last_hash: u64,
}

impl ColdWriter {
    pub fn create(file_system: Arc<dyn FileSystem>, number: u64, max_record_count: u64) -> io::Result<ColdWriter> {
        let chunks = CheckpointWriter::create_named(file_system.clone(), MAGIC, format_file_name(number))?;
        let filter = Filter::with_capacity(max_record_count);
        let index = Index { record_count: 0, newest_stamp: 0, blocks: Vec::new(), filter };
        Ok(ColdWriter { file_system, number, chunks, index, block: Vec::new(), last_hash: 0 })
    }

    /// Records must be in ascending order of `ColdRecord::get_key`.
    pub fn write_record(&mut self, record: ColdRecord<'_>) -> io::Result<()> {
        if self.block.len() + record.body.len() > BLOCK_BYTES && record.hash != self.last_hash {
            self.write_block()?;
        }
        if self.block.is_empty() {
            self.index.blocks.push([record.hash, self.chunks.get_next_offset()]);
        }
        record.encode(&mut self.block);
        self.last_hash = record.hash;
        self.index.filter.insert_hash(record.hash);
        self.index.record_count += 1;
        self.index.newest_stamp = self.index.newest_stamp.max(record.stamp);
        Ok(())
    }

    fn write_block(&mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            self.chunks.write_chunk(&self.block)?;
            self.block.clear();
        }
        Ok(())
    }

    /// On success, the contents are on the disk. The name becomes durable before that of the next checkpoint.
    pub fn finish_file(mut self) -> Result<ColdFile, ColdError> {
        self.write_block()?;
        let (salt, index_offset) = (self.chunks.get_salt(), self.chunks.get_next_offset());
        self.index.blocks.shrink_to_fit();
        self.index.write_chunks(&mut self.chunks)?;
        self.chunks.finish_contents()?;
        let id = ColdFileId { number: self.number, salt, index_offset };
        Ok(ColdFile {
            id,
            reader: open_reader(&*self.file_system, id)?,
            index: self.index,
            block_errors: Default::default(),
        })
    }
}
