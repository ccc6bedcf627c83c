//! The target for a cold file. Its input is the offset of the index in two bytes, followed by the file.

use std::sync::Arc;

use latchdb_disk::{
    BlockCursor, ColdError, ColdFile, ColdFileId, ColdLayout, ColdLookup, ColdMerger, ColdRecord, ColdWriter,
    FileSystem, MemoryFileSystem,
};

use crate::disk_input::{create_disk_with_file, repair_chunk_checksums};

const FILE_NAME: &str = "cold-0000000000000000";

/// Reads every block, looks up every record, and merges the file with itself.
fn exercise_file(contents: &[u8], id: ColdFileId) -> Result<(), ColdError> {
    let disk = create_disk_with_file(FILE_NAME, contents);
    let file = Arc::new(ColdFile::open(&*disk, id)?);
    let files = vec![file.clone(), file];
    let mut lookup = ColdLookup::new(&files);
    let mut cursor = BlockCursor::default();
    while let Some(block) = files[0].read_next_block(&mut cursor)? {
        for record in block.iter_records() {
            let found = lookup.find_record(record.hash, record.name)?;
            assert!(found.is_none_or(|found| found.get_key() == record.get_key()));
        }
    }
    files[0].load_filter()?;
    let mut merger = ColdMerger::create(disk, 1, files, ColdLayout::Paged { is_filter_loaded: false })?;
    while !merger.copy_records(1000)? {}
    merger.finish_merge().map(drop)
}

pub(crate) fn check_cold_file(input: &[u8]) -> bool {
    let Some((&index_offset, contents)) = input.split_first_chunk() else { return false };
    let Some(&salt) = contents.get(8..).and_then(<[u8]>::first_chunk) else { return false };
    let id =
        ColdFileId { number: 0, salt: u64::from_le_bytes(salt), index_offset: u16::from_le_bytes(index_offset).into() };
    let [_, is_valid] =
        [contents, &repair_chunk_checksums(contents)].map(|contents| exercise_file(contents, id).is_ok());
    is_valid
}

pub(crate) fn build_cold_seeds() -> Vec<Vec<u8>> {
    [ColdLayout::Unpaged, ColdLayout::Paged { is_filter_loaded: false }].map(build_cold_seed).into()
}

fn build_cold_seed(layout: ColdLayout) -> Vec<u8> {
    let disk = Arc::new(MemoryFileSystem::new(0));
    let mut writer = ColdWriter::create(disk.clone(), 0, 6, layout).unwrap();
    for index in 0..6 {
        let record = ColdRecord { hash: u64::from(index) << 61, name: &[index], stamp: 1, body: &[index; 3000] };
        writer.write_record(record).unwrap();
    }
    let index_offset = writer.finish_file().unwrap().get_id().index_offset as u16;
    [&index_offset.to_le_bytes()[..], &disk.open_file(FILE_NAME).unwrap().unwrap().read_all().unwrap()].concat()
}
