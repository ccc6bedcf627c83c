//! Merges cold files into one, in steps.

use std::io;
use std::sync::Arc;

use super::{BlockCursor, ColdBlock, ColdError, ColdFile, ColdLayout, ColdRecord, ColdWriter};
use crate::FileSystem;

struct Input {
    file: Arc<ColdFile>,
    cursor: BlockCursor,
    block: ColdBlock,
    record_index: usize,
}

impl Input {
    fn get_record(&self) -> Option<ColdRecord<'_>> {
        self.block.get_record(self.record_index)
    }

    /// Afterwards, `get_record` returns `None` only at the end of the file.
    fn refill_block(&mut self) -> Result<(), ColdError> {
        while self.get_record().is_none()
            && let Some(block) = self.file.read_next_block(&mut self.cursor)?
        {
            (self.block, self.record_index) = (block, 0);
        }
        Ok(())
    }
}

/// Keeps the newest record of each name.
pub struct ColdMerger {
    /// Newest first.
    inputs: Vec<Input>,
    writer: ColdWriter,
}

impl ColdMerger {
    /// `files` are in the order of their age, oldest first.
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        number: u64,
        files: Vec<Arc<ColdFile>>,
        layout: ColdLayout,
    ) -> io::Result<ColdMerger> {
        let writer =
            ColdWriter::create(file_system, number, files.iter().map(|file| file.index.record_count).sum(), layout)?;
        let create_input =
            |file| Input { file, cursor: BlockCursor::default(), block: ColdBlock::default(), record_index: 0 };
        Ok(ColdMerger { inputs: files.into_iter().rev().map(create_input).collect(), writer })
    }

    /// Copies about `max_bytes` of records. Returns whether all are copied.
    pub fn copy_records(&mut self, max_bytes: usize) -> Result<bool, ColdError> {
        let (mut byte_count, mut name) = (0, Vec::new());
        while byte_count < max_bytes {
            self.inputs.iter_mut().try_for_each(Input::refill_block)?;
            let records = self.inputs.iter().filter_map(Input::get_record);
            let Some(record) = records.min_by_key(ColdRecord::get_key) else { return Ok(true) };
            self.writer.write_record(record)?;
            byte_count += size_of_val(&record) + record.name.len() + record.body.len();
            record.name.clone_into(&mut name);
            let key = (record.hash, name.as_slice());
            for input in &mut self.inputs {
                input.record_index += usize::from(input.get_record().is_some_and(|other| other.get_key() == key));
            }
        }
        Ok(false)
    }

    /// Call it once `copy_records` has returned `true`.
    pub fn finish_merge(self) -> Result<ColdFile, ColdError> {
        self.writer.finish_file()
    }
}
