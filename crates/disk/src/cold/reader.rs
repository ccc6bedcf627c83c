//! Reads a cold file. Any number of threads can share one.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, RwLock};

use super::filter::{FilterBlock, get_filter_block_index, may_have_hash};
use super::index::{BlockList, Index, Partitions, decode_rows};
use super::{ColdBlock, ColdError, ColdFileId, MAGIC, build_damage_error, format_file_name};
use crate::{CheckpointError, CheckpointReader, File, FileSystem};

/// The number of reads of a block while its whole file is unreadable. On a real disk they take about a minute.
const OUTAGE_ATTEMPT_COUNT: usize = 15;

pub struct ColdFile {
    id: ColdFileId,
    reader: CheckpointReader,
    pub(super) index: Index,
    /// `None` while a lookup has to read a page of it. That of an unpaged file is always here.
    filter: RwLock<Option<Vec<FilterBlock>>>,
    /// Follows `filter`. Each measurement of memory reads it for every file.
    is_filter_loaded: AtomicBool,
    /// Why the read of a block or a page has failed, by its offset, or `None` if it has succeeded since.
    block_errors: Mutex<BTreeMap<u64, Option<String>>>,
}

/// A position in the blocks of one file. The default is its start.
#[derive(Default)]
pub struct BlockCursor {
    next_partition_index: usize,
    /// Those of the previous partition.
    blocks: BlockList,
    next_block_index: usize,
}

fn convert_error(id: ColdFileId, error: CheckpointError) -> ColdError {
    match error {
        CheckpointError::Corrupt(reason) => build_damage_error(id.number, reason),
        CheckpointError::Io(error) => ColdError::Io(error),
    }
}

pub(super) fn open_file(file_system: &dyn FileSystem, id: ColdFileId) -> Result<Box<dyn File>, ColdError> {
    let file = file_system.open_file(&format_file_name(id.number))?;
    file.ok_or_else(|| build_damage_error(id.number, "the file is missing"))
}

pub(super) fn create_reader(file: Box<dyn File>, id: ColdFileId) -> Result<CheckpointReader, ColdError> {
    let reader = CheckpointReader::read_header(file, MAGIC, "file").map_err(|error| convert_error(id, error))?;
    if reader.get_salt() != id.salt {
        return Err(build_damage_error(id.number, "it is not the file that the checkpoint names"));
    }
    Ok(reader)
}

impl ColdFile {
    pub(super) fn new(
        id: ColdFileId,
        reader: CheckpointReader,
        index: Index,
        filter: Option<Vec<FilterBlock>>,
    ) -> ColdFile {
        let is_filter_loaded = filter.is_some().into();
        ColdFile { id, reader, index, is_filter_loaded, filter: RwLock::new(filter), block_errors: Mutex::default() }
    }

    /// Reads only the index. The filter of a paged file is not loaded.
    pub fn open(file_system: &dyn FileSystem, id: ColdFileId) -> Result<ColdFile, ColdError> {
        ColdFile::read_index(open_file(file_system, id)?, id)
    }

    pub(crate) fn read_index(file: Box<dyn File>, id: ColdFileId) -> Result<ColdFile, ColdError> {
        let (reader, mut offset, mut bytes) = (create_reader(file, id)?, id.index_offset, Vec::new());
        let name = format_file_name(id.number);
        while let Some(chunk) =
            reader.read_or_repair_chunk(&name, &mut offset).map_err(|error| convert_error(id, error))?
        {
            bytes.extend(chunk);
        }
        let (index, filter) =
            Index::decode(bytes).ok_or_else(|| build_damage_error(id.number, "its index is malformed"))?;
        Ok(ColdFile::new(id, reader, index, filter))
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

    pub fn is_paged(&self) -> bool {
        matches!(self.index.partitions, Partitions::Paged(_))
    }

    pub fn get_filter_bytes(&self) -> usize {
        self.index.get_filter_bytes()
    }

    pub fn is_filter_loaded(&self) -> bool {
        self.is_filter_loaded.load(Ordering::Relaxed)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes() + if self.is_filter_loaded() { self.get_filter_bytes() } else { 0 }
    }

    /// Reads every page of the filter into memory.
    pub fn load_filter(&self) -> Result<(), ColdError> {
        if !self.is_filter_loaded() {
            let mut filter = Vec::with_capacity(self.index.filter_block_count);
            for partition_index in 0..self.index.get_partition_count() {
                filter.extend(self.read_filter_page(partition_index)?);
            }
            self.replace_filter(Some(filter));
        }
        Ok(())
    }

    /// Takes the filter of a paged file out of memory. The caller drops the result, which can take milliseconds.
    pub fn unload_filter(&self) -> impl Send + use<> {
        self.is_paged().then(|| self.replace_filter(None))
    }

    fn replace_filter(&self, filter: Option<Vec<FilterBlock>>) -> Option<Vec<FilterBlock>> {
        let mut current = self.filter.write().unwrap();
        self.is_filter_loaded.store(filter.is_some(), Ordering::Relaxed);
        std::mem::replace(&mut current, filter)
    }

    /// Returns whether a record may have `hash`, or `None` if the filter is not loaded.
    #[inline]
    pub(super) fn probe_loaded_filter(&self, hash: u64) -> Option<bool> {
        let filter = self.filter.read().unwrap();
        filter.as_ref().map(|filter| may_have_hash(&filter[get_filter_block_index(hash, filter.len())], hash))
    }

    /// Returns `false` only if no record has `hash`. It does no I/O, so it returns `true` while the filter is not loaded.
    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        self.probe_loaded_filter(hash).unwrap_or(true)
    }

    /// Returns the memory that `may_contain` reads, for the caller to prefetch.
    #[inline]
    pub fn get_filter_address(&self, hash: u64) -> *const u8 {
        match &*self.filter.read().unwrap() {
            Some(filter) => filter[get_filter_block_index(hash, filter.len())].as_ptr().cast(),
            None => std::ptr::from_ref(self).cast(),
        }
    }

    pub fn build_damage_error(&self, reason: &str) -> ColdError {
        build_damage_error(self.id.number, reason)
    }

    /// Returns the next block in the order of the hashes, or `None` after the last. Every error is `Damaged`.
    pub fn read_next_block(&self, cursor: &mut BlockCursor) -> Result<Option<ColdBlock>, ColdError> {
        while cursor.next_block_index == cursor.blocks.len() {
            if cursor.next_partition_index == self.index.get_partition_count() {
                return Ok(None);
            }
            let blocks = self.read_block_list(cursor.next_partition_index)?;
            *cursor =
                BlockCursor { next_partition_index: cursor.next_partition_index + 1, blocks, next_block_index: 0 };
        }
        let block = self.read_block(cursor.blocks[cursor.next_block_index][1])?;
        cursor.next_block_index += 1;
        Ok(Some(block))
    }

    /// Whether the last block has been read. The result can be `false` although only empty partitions remain.
    pub fn is_at_end(&self, cursor: &BlockCursor) -> bool {
        cursor.next_block_index == cursor.blocks.len()
            && cursor.next_partition_index == self.index.get_partition_count()
    }

    /// Reads the next `block_count` blocks, and every page of their partitions.
    pub fn verify_blocks(&self, cursor: &mut BlockCursor, block_count: usize) -> Result<(), ColdError> {
        let first_partition_index = cursor.next_partition_index;
        (0..block_count).try_for_each(|_| self.read_next_block(cursor).map(drop))?;
        (first_partition_index..cursor.next_partition_index)
            .try_for_each(|index| self.read_filter_page(index).map(drop))
    }

    /// Returns no blocks for an unpaged file.
    pub(super) fn read_filter_page(&self, partition_index: usize) -> Result<Vec<FilterBlock>, ColdError> {
        let Partitions::Paged(offsets) = &self.index.partitions else { return Ok(Vec::new()) };
        let page = decode_rows(&self.read_chunk(offsets[partition_index][0])?);
        page.filter(|page| page.len() == self.index.count_page_blocks(partition_index))
            .ok_or_else(|| self.build_damage_error("a page of its filter is malformed"))
    }

    pub(super) fn read_block_list(&self, partition_index: usize) -> Result<BlockList, ColdError> {
        match &self.index.partitions {
            Partitions::Unpaged(blocks) => Ok(blocks.clone()),
            Partitions::Paged(offsets) => (decode_rows(&self.read_chunk(offsets[partition_index][1])?)
                .map(BlockList::from))
            .ok_or_else(|| self.build_damage_error("a list of its blocks is malformed")),
        }
    }

    pub(super) fn read_block(&self, offset: u64) -> Result<ColdBlock, ColdError> {
        ColdBlock::decode(self.read_chunk(offset)?).ok_or_else(|| self.build_damage_error("a block is malformed"))
    }

    /// Every error is `Damaged`. A read can take a minute to fail, so that chunk then fails at once until `retry_blocks`.
    fn read_chunk(&self, offset: u64) -> Result<Vec<u8>, ColdError> {
        let known_error = self.block_errors.lock().unwrap().get(&offset).cloned().flatten();
        known_error.map_or_else(|| self.read_with_retries(offset), Err).map_err(|reason| {
            let error = self.build_damage_error(&reason);
            self.block_errors.lock().unwrap().insert(offset, Some(reason));
            error
        })
    }

    /// A failed read is repeated, and repaired from the parity, because replacing a damaged file is expensive.
    fn read_with_retries(&self, offset: u64) -> Result<Vec<u8>, String> {
        let read_chunk = || self.reader.read_chunk_at(&mut { offset });
        let retry_chunk = || match self.is_paged() {
            true => self.reader.read_or_repair_chunk(&self.get_name(), &mut { offset }),
            false => read_chunk(),
        };
        let mut result = read_chunk().or_else(|_| retry_chunk());
        for _ in 2..OUTAGE_ATTEMPT_COUNT {
            if let Err(CheckpointError::Io(_)) = result {
                result = retry_chunk();
            }
        }
        result.map_err(|error| error.to_string())?.ok_or_else(|| "its index points to the end marker".to_owned())
    }

    /// Reads the blocks that have failed again. Returns whether any has ever failed, and all are readable now.
    pub fn retry_blocks(&self) -> bool {
        let block_errors = self.block_errors.lock().unwrap().clone();
        for (&offset, _) in block_errors.iter().filter(|(_, error)| error.is_some()) {
            if self.read_with_retries(offset).is_err() {
                return false;
            }
            self.block_errors.lock().unwrap().insert(offset, None);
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
