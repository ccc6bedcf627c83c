//! Reads a cold file. Any number of threads can share one.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use super::index::Index;
use super::{ColdBlock, ColdError, ColdFileId, ColdRecord, MAGIC, build_damage_error, format_file_name};
use crate::{CheckpointError, CheckpointReader, FileSystem};

/// The number of reads of a block while its whole file is unreadable. On a real disk they take about a minute.
const OUTAGE_ATTEMPT_COUNT: usize = 15;

pub struct ColdFile {
    pub(super) id: ColdFileId,
    pub(super) reader: CheckpointReader,
    pub(super) index: Index,
    /// Why the read of a block has failed, by its index, or `None` if it has succeeded since.
    pub(super) block_errors: Mutex<BTreeMap<usize, Option<String>>>,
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
        Ok(ColdFile { id, reader, index, block_errors: Mutex::default() })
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

    /// Returns the memory that `may_contain` reads, for the caller to prefetch.
    #[inline]
    pub fn get_filter_address(&self, hash: u64) -> *const u8 {
        self.index.filter.get_block(hash).as_ptr().cast()
    }

    pub fn build_damage_error(&self, reason: &str) -> ColdError {
        build_damage_error(self.id.number, reason)
    }

    /// Every error is `Damaged`. A read can take a minute to fail, so that block then fails at once until `retry_blocks`.
    pub fn read_block(&self, block_index: usize) -> Result<ColdBlock, ColdError> {
        let known_error = self.block_errors.lock().unwrap().get(&block_index).cloned().flatten();
        known_error.map_or_else(|| self.read_with_retries(block_index), Err).map_err(|reason| {
            let error = self.build_damage_error(&reason);
            self.block_errors.lock().unwrap().insert(block_index, Some(reason));
            error
        })
    }

    /// A failed read is repeated, because the repair of a damaged file is expensive.
    fn read_with_retries(&self, block_index: usize) -> Result<ColdBlock, String> {
        let read_chunk = || self.reader.read_chunk_at(&mut { self.index.blocks[block_index][1] });
        let mut result = read_chunk().or_else(|_| read_chunk());
        for _ in 2..OUTAGE_ATTEMPT_COUNT {
            if let Err(CheckpointError::Io(_)) = result {
                result = read_chunk();
            }
        }
        let chunk = result.map_err(|error| error.to_string())?;
        chunk.and_then(ColdBlock::decode).ok_or_else(|| "a block is malformed".to_owned())
    }

    /// Reads the blocks that have failed again. Returns whether any has ever failed, and all are readable now.
    pub fn retry_blocks(&self) -> bool {
        let block_errors = self.block_errors.lock().unwrap().clone();
        for (&index, _) in block_errors.iter().filter(|(_, error)| error.is_some()) {
            if self.read_with_retries(index).is_err() {
                return false;
            }
            self.block_errors.lock().unwrap().insert(index, None);
        }
        !block_errors.is_empty()
    }

    pub fn remove_file(self, file_system: &dyn FileSystem) -> io::Result<()> {
        file_system.remove_file(&format_file_name(self.id.number))?;
        // This fails without a writable descriptor. The blocks are then released at once.
        let _ = self.reader.release_blocks();
        Ok(())
    }
}

/// Finds records in a series of files. It keeps the last block of each, so lookups in hash order read no block twice.
pub struct ColdLookup<'a> {
    files: &'a [Arc<ColdFile>],
    blocks: Vec<(Option<usize>, ColdBlock)>,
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
                (*block, *cached_index) = (file.read_block(block_index)?, Some(block_index));
            }
            if let Some(record) = block.find_record(hash, name) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}
