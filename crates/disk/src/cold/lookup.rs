//! Finds records by their names.

use std::sync::Arc;

use super::filter::{FilterBlock, PAGE_BLOCK_COUNT, get_filter_block_index, may_have_hash};
use super::index::BlockList;
use super::{ColdBlock, ColdError, ColdFile, ColdRecord};

/// The last value that was read, and the partition index or the offset that it was read for.
#[derive(Default)]
struct LastRead<T>(Option<u64>, T);

impl<T> LastRead<T> {
    fn get_or_read(&mut self, key: u64, read: impl FnOnce() -> Result<T, ColdError>) -> Result<&T, ColdError> {
        if self.0 != Some(key) {
            *self = LastRead(Some(key), read()?);
        }
        Ok(&self.1)
    }
}

#[derive(Default)]
struct FileLookup {
    filter_page: LastRead<Vec<FilterBlock>>,
    block_list: LastRead<BlockList>,
    block: LastRead<ColdBlock>,
}

impl FileLookup {
    /// Returns the only block of `file` that can have records with `hash`.
    fn find_block(&mut self, file: &ColdFile, hash: u64) -> Result<Option<&ColdBlock>, ColdError> {
        let filter_index = get_filter_block_index(hash, file.index.filter_block_count);
        let partition_index = file.index.get_partition_index(filter_index);
        let is_match = match file.probe_loaded_filter(hash) {
            Some(is_match) => is_match,
            None => {
                let page =
                    self.filter_page.get_or_read(partition_index as u64, || file.read_filter_page(partition_index))?;
                may_have_hash(&page[filter_index % PAGE_BLOCK_COUNT], hash)
            }
        };
        if !is_match {
            return Ok(None);
        }
        let blocks = self.block_list.get_or_read(partition_index as u64, || file.read_block_list(partition_index))?;
        let Some(&[_, offset]) = blocks[..blocks.partition_point(|block| block[0] <= hash)].last() else {
            return Ok(None);
        };
        self.block.get_or_read(offset, || file.read_block(offset)).map(Some)
    }
}

/// Finds records in a series of files. It keeps the last pages and block of each, so lookups in hash order read none twice.
pub struct ColdLookup<'a> {
    files: &'a [Arc<ColdFile>],
    lookups: Vec<FileLookup>,
}

impl<'a> ColdLookup<'a> {
    /// `files` are in the order of their age, oldest first.
    pub fn new(files: &'a [Arc<ColdFile>]) -> ColdLookup<'a> {
        ColdLookup { files, lookups: files.iter().map(|_| FileLookup::default()).collect() }
    }

    /// Returns the newest record of `name`.
    pub fn find_record(&mut self, hash: u64, name: &[u8]) -> Result<Option<ColdRecord<'_>>, ColdError> {
        for (file, lookup) in self.files.iter().zip(&mut self.lookups).rev() {
            if let Some(record) = lookup.find_block(file, hash)?.and_then(|block| block.find_record(hash, name)) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}
