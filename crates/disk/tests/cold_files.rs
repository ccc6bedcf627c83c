//! Cold files under merges, bit flips and crashes.

use std::ops::Range;
use std::sync::Arc;

use latchdb_disk::{
    BlockCursor, CheckpointWriter, ColdError, ColdFile, ColdLayout, ColdLookup, ColdMerger, ColdRecord, ColdWriter,
    DiskFileSystem, FileSystem, MemoryFileSystem, PARITY_MARKER, remove_other_cold_files,
};

const PAGED: ColdLayout = ColdLayout::Paged { is_filter_loaded: false };
const LAYOUTS: [ColdLayout; 3] = [ColdLayout::Unpaged, PAGED, ColdLayout::Paged { is_filter_loaded: true }];

/// Pairs of keys collide.
fn hash_key(key: u64) -> u64 {
    let product = (key / 2).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// The stamp of each record is `number`.
fn write_file(
    disk: &Arc<impl FileSystem + 'static>,
    number: u64,
    keys: Range<u64>,
) -> Result<Arc<ColdFile>, ColdError> {
    write_file_with_layout(disk, number, keys, PAGED)
}

fn write_file_with_layout(
    disk: &Arc<impl FileSystem + 'static>,
    number: u64,
    keys: Range<u64>,
    layout: ColdLayout,
) -> Result<Arc<ColdFile>, ColdError> {
    let mut keys = Vec::from_iter(keys.map(|key| (hash_key(key), key.to_be_bytes())));
    keys.sort_unstable();
    let mut writer = ColdWriter::create(disk.clone(), number, keys.len() as u64, layout)?;
    for (hash, name) in &keys {
        writer.write_record(ColdRecord { hash: *hash, name, stamp: number, body: &name.repeat(100) })?;
    }
    writer.finish_file().map(Arc::new)
}

fn find_stamp(files: &[Arc<ColdFile>], key: u64) -> Result<Option<u64>, ColdError> {
    let mut lookup = ColdLookup::new(files);
    let found = lookup.find_record(hash_key(key), &key.to_be_bytes())?;
    Ok(found.inspect(|record| assert_eq!(record.body, record.name.repeat(100))).map(|record| record.stamp))
}

#[test]
fn newest_record_wins_before_and_after_a_merge() {
    LAYOUTS.into_iter().for_each(check_merge);
}

fn check_merge(layout: ColdLayout) {
    let disk = Arc::new(MemoryFileSystem::new(0));
    let old_file = write_file_with_layout(&disk, 1, 0..600, ColdLayout::Unpaged).unwrap();
    let files = vec![old_file, write_file_with_layout(&disk, 2, 401..1000, layout).unwrap()];
    let mut merger = ColdMerger::create(disk.clone(), 3, files.clone(), layout).unwrap();
    while !merger.copy_records(10_000).unwrap() {}
    let id = merger.finish_merge().unwrap().get_id();
    remove_other_cold_files(&*disk, &[3]).unwrap();
    assert_eq!(disk.list_files().unwrap(), ["cold-0000000000000003"]);
    let merged = [Arc::new(ColdFile::open(&*disk, id).unwrap())];
    for key in 0..1200 {
        let expected = (key < 1000).then_some(if key > 400 { 2 } else { 1 });
        assert_eq!([find_stamp(&files, key).unwrap(), find_stamp(&merged, key).unwrap()], [expected; 2]);
    }
}

#[test]
fn filter_rejects_nearly_every_absent_key() {
    let file = write_file(&Arc::new(MemoryFileSystem::new(0)), 1, 0..5000).unwrap();
    assert!(file.may_contain(hash_key(5000)), "a filter that is not loaded rejects nothing");
    file.load_filter().unwrap();
    assert!((0..5000).all(|key| file.may_contain(hash_key(key))));
    assert!((5000..105_000).filter(|&key| file.may_contain(hash_key(key))).count() < 200);
}

/// The file has several extents of partitions. With 20 records, most partitions are empty.
#[test]
fn paged_file_has_every_record_in_little_memory() {
    const CAPACITY: u64 = 300_000;
    for (record_count, is_filter_loaded) in [(CAPACITY, false), (CAPACITY, true), (20, false), (0, false)] {
        let (disk, mut hashes) =
            (Arc::new(MemoryFileSystem::new(0)), Vec::from_iter((0..record_count).map(|key| hash_key(2 * key))));
        hashes.sort_unstable();
        let mut writer = ColdWriter::create(disk.clone(), 1, CAPACITY, ColdLayout::Paged { is_filter_loaded }).unwrap();
        hashes
            .iter()
            .for_each(|&hash| writer.write_record(ColdRecord { hash, name: b"a", stamp: 1, body: b"b" }).unwrap());
        let files = [Arc::new(writer.finish_file().unwrap())];
        let (mut lookup, mut cursor, mut scanned) = (ColdLookup::new(&files), BlockCursor::default(), Vec::new());
        assert!(hashes.iter().all(|&hash| lookup.find_record(hash, b"a").unwrap().is_some()));
        assert!([1, u64::MAX].iter().all(|&hash| lookup.find_record(hash, b"a").unwrap().is_none()));
        let file = ColdFile::open(&*disk, files[0].get_id()).unwrap();
        while let Some(block) = file.read_next_block(&mut cursor).unwrap() {
            scanned.extend(block.iter_records().map(|record| record.hash));
        }
        assert!(scanned == hashes && file.is_at_end(&cursor));
        drop(files[0].unload_filter());
        assert_eq!([file.get_memory_bytes(), files[0].get_memory_bytes()], [16 * CAPACITY.div_ceil(2048) as usize; 2]);
    }
}

#[test]
fn verification_finds_a_flip_in_any_block_or_page() {
    let disk = Arc::new(MemoryFileSystem::new(0));
    let id = write_file(&disk, 1, 0..24).unwrap().get_id();
    for offset in 48..id.index_offset as usize {
        disk.flip_bit_and_parity("cold-0000000000000001", offset, 0);
        let result = ColdFile::open(&*disk, id).unwrap().verify_blocks(&mut BlockCursor::default(), 24);
        assert!(matches!(result, Err(ColdError::Damaged { .. })), "offset {offset}");
        disk.flip_bit_and_parity("cold-0000000000000001", offset, 0);
    }
}

#[test]
fn no_bit_flip_makes_a_record_absent() {
    LAYOUTS.into_iter().for_each(check_bit_flips);
}

fn check_bit_flips(layout: ColdLayout) {
    let disk = Arc::new(MemoryFileSystem::new(0));
    let original = write_file_with_layout(&disk, 1, 0..24, layout).unwrap();
    let (name, mut error_count) = (&disk.list_files().unwrap()[0], 0);
    let contents = disk.open_file(name).unwrap().unwrap().read_all().unwrap();
    // The last chunk is the end marker, whose length is `u32::MAX`.
    let marker_offset = contents.windows(PARITY_MARKER.len()).position(|window| window == PARITY_MARKER);
    let chunks_end =
        1 + contents[..marker_offset.unwrap_or(contents.len())].iter().rposition(|&byte| byte != 0).unwrap();
    for offset in 0..chunks_end {
        disk.flip_bit_and_parity(name, offset, offset as u32 % 8);
        let stamps = ColdFile::open(&*disk, original.get_id())
            .map(|file| [Arc::new(file)])
            .and_then(|files| (0..24).map(|key| find_stamp(&files, key)).collect::<Result<Vec<_>, _>>());
        match stamps {
            Ok(stamps) => assert_eq!(stamps, [Some(1); 24]),
            Err(error) => error_count += u64::from(matches!(error, ColdError::Damaged { .. })),
        }
        disk.flip_bit_and_parity(name, offset, offset as u32 % 8);
    }
    assert_eq!(error_count, chunks_end as u64 - 48, "only the header is stored twice");
}

#[test]
fn rejects_another_file_with_the_same_number() {
    let disk = Arc::new(MemoryFileSystem::new(0));
    let id = write_file(&disk, 1, 0..4).unwrap().get_id();
    write_file(&disk, 1, 0..4).unwrap();
    assert!(matches!(ColdFile::open(&*disk, id), Err(ColdError::Damaged { .. })));
}

#[test]
fn finished_file_survives_a_power_loss_with_the_next_checkpoint() {
    for (seed, operation_count) in (0..200).map(|seed| (seed, seed % 10)) {
        let disk = Arc::new(MemoryFileSystem::new(seed));
        let id = write_file(&disk, 1, 0..40).unwrap().get_id();
        disk.crash_after_operations(Some(operation_count));
        let is_written = CheckpointWriter::create(disk.clone()).and_then(CheckpointWriter::finish_file).is_ok();
        assert!(is_written || operation_count < 9);
        disk.lose_power();
        if is_written || disk.open_file("checkpoint").unwrap().is_some() {
            assert_eq!(find_stamp(&[Arc::new(ColdFile::open(&*disk, id).unwrap())], 7).unwrap(), Some(1));
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn files_beyond_the_descriptor_limit_are_read_and_removed() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let files = Vec::from_iter((0..150).map(|number| write_file(&disk, number, number..number + 1).unwrap()));
    (0..150).for_each(|key| assert_eq!(find_stamp(&files, key).unwrap(), Some(key)));
    let descriptor_count = std::fs::read_dir("/proc/self/fd").unwrap().count();
    assert!(descriptor_count < 100, "{descriptor_count} descriptors are open");
    files.into_iter().for_each(|file| Arc::into_inner(file).unwrap().remove_file(&*disk).unwrap());
    assert_eq!(disk.list_files().unwrap(), [""; 0]);
}
