//! Reads a cold file. Any number of threads can share one.

use std::io;
use std::sync::Arc;

use super::index::Index;
use super::{ColdBlock, ColdError, ColdFileId, ColdRecord, MAGIC, build_damage_error, format_file_name};
use crate::{CheckpointError, CheckpointReader, FileSystem};

/// The number of reads of a block while its whole file is unreadable. On a real disk they take about a minute.
const OUTAGE_ATTEMPT_COUNT: usize = 15;

pub struct ColdFile {
    pub(super) id: ColdFileId,
    pub(super) reader: CheckpointReader,
    pub(super) index: Index,
}

fn convert_error(id: ColdFileId, error: CheckpointError) -> ColdError {
    match error {
        CheckpointError::Corrupt(reason) => build_damage_error(id.number, reason),
        CheckpointError::Io(error) => ColdError::Io(error),
    }
}

pub(super) fn open_reader(file_system: &dyn FileSystem, id: ColdFileId) -> Result<CheckpointReader, ColdError> {
    let file = file_system.open_file(&format_file_name(id.number))?;
    let file = file.ok_or_else(|| build_damage_error(id.number, "the file is missing"))?;
    let reader = CheckpointReader::read_header(file, MAGIC, "file").map_err(|error| convert_error(id, error))?;
    if reader.get_salt() != id.salt {
        return Err(build_damage_error(id.number, "it is not the file that the checkpoint names"));
    }
    Ok(reader)
}

impl ColdFile {
    /// Reads only the index.
    pub fn open(file_system: &dyn FileSystem, id: ColdFileId) -> Result<ColdFile, ColdError> {
        let (reader, mut offset, mut bytes) = (open_reader(file_system, id)?, id.index_offset, Vec::new());
        while let Some(chunk) = reader.read_chunk_at(&mut offset).map_err(|error| convert_error(id, error))? {
            bytes.extend(chunk);
        }
        let index = Index::decode(bytes).ok_or_else(|| build_damage_error(id.number, "its index is malformed"))?;
        Ok(ColdFile { id, reader, index })
    }

    pub fn get_id(&self) -> ColdFileId {
        self.id
    }

    pub fn get_name(&self) -> String {
        format_file_name(self.id.number)
    }

    pub fn get_size(&self) -> u64 {
        self.reader.get_size()
    }

    pub fn get_newest_stamp(&self) -> u64 {
        self.index.newest_stamp
    }

    pub fn get_block_count(&self) -> usize {
        self.index.blocks.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.index.blocks.as_slice()) + size_of_val(self.index.filter.0.as_slice())
    }

    /// Returns `false` only if no record has `hash`. It does no I/O.
    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        self.index.filter.may_contain(hash)
    }

    pub fn build_damage_error(&self, reason: &str) -> ColdError {
        build_damage_error(self.id.number, reason)
    }

    /// A failed read is repeated, because the repair of a damaged file is expensive. Every error is `Damaged`.
    pub fn read_block(&self, block_index: usize) -> Result<ColdBlock, ColdError> {
        let read_chunk = || self.reader.read_chunk_at(&mut { self.index.blocks[block_index][1] });
        let mut result = read_chunk().or_else(|_| read_chunk());
        for _ in 2..OUTAGE_ATTEMPT_COUNT {
            if let Err(CheckpointError::Io(_)) = result {
                result = read_chunk();
            }
        }
        let chunk = result.map_err(|error| build_damage_error(self.id.number, error))?;
        chunk.and_then(ColdBlock::decode).ok_or_else(|| self.build_damage_error("a block is malformed"))
    }

    pub fn remove_file(self, file_system: &dyn FileSystem) -> io::Result<()> {
        file_system.remove_file(&format_file_name(self.id.number))?;
        self.reader.release_blocks()
    }
}

/// Finds records in a series of files. It keeps the last block of each, so lookups in hash order read no block twice.
pub struct ColdLookup<'a> {
    files: &'a [Arc<ColdFile>],
    /// For each file, the index of the last block, and that block unless it was unreadable.
    blocks: Vec<(Option<usize>, Option<ColdBlock>)>,
}

impl<'a> ColdLookup<'a> {
    /// `files` are in the order of their age, oldest first.
    pub fn new(files: &'a [Arc<ColdFile>]) -> ColdLookup<'a> {
        ColdLookup { files, blocks: files.iter().map(|_| Default::default()).collect() }
    }

    /// Returns the newest record of `name`.
    pub fn find_record(&mut self, hash: u64, name: &[u8]) -> Result<Option<ColdRecord<'_>>, ColdError> {
        for (file, (cached_index, block)) in self.files.iter().zip(&mut self.blocks).rev() {
            let Some(block_index) = file.index.find_block(hash) else { continue };
            if *cached_index != Some(block_index) {
                (*block, *cached_index) = (None, Some(block_index));
                *block = Some(file.read_block(block_index)?);
            }
            let block = block.as_ref().ok_or_else(|| file.build_damage_error("a block is unreadable"))?;
            if let Some(record) = block.iter_records().find(|record| record.get_key() == (hash, name)) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}
