//! Cold files that repair their damaged sectors.

use std::sync::Arc;

use latchdb_disk::{
    BlockCursor, ColdError, ColdFile, ColdFileId, ColdLayout, ColdRecord, ColdWriter, DataDirectory, FileSystem,
    LABEL_BYTES, MemoryFileSystem, Owner,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FILE_NAME: &str = "cold-0000000000000001";
const SECTOR_BYTES: usize = 4096;
const BODY_BYTES: usize = 1000;
/// Fills three segments.
const LARGE_RECORD_COUNT: u64 = 2500;

struct Fixture {
    disk: Arc<MemoryFileSystem>,
    id: ColdFileId,
    record_count: u64,
    /// The file with its label.
    contents: Vec<u8>,
}

fn open_directory(disk: &Arc<MemoryFileSystem>) -> Arc<DataDirectory> {
    let owner = Owner { cluster_id: 1, genesis_hash: 2, replica_name: "eu-1".into() };
    Arc::new(DataDirectory::open(disk.clone(), &owner).unwrap().0)
}

fn read_contents(disk: &MemoryFileSystem) -> Vec<u8> {
    disk.open_file(FILE_NAME).unwrap().unwrap().read_all().unwrap()
}

impl Fixture {
    /// The filter has room for `capacity` records.
    fn new(record_count: u64, capacity: u64, body_bytes: usize) -> Fixture {
        let (disk, mut random) = (Arc::new(MemoryFileSystem::new(0)), ChaCha8Rng::seed_from_u64(0));
        let (directory, mut body) = (open_directory(&disk), vec![0; body_bytes]);
        let layout = ColdLayout::Paged { is_filter_loaded: false };
        let mut writer = ColdWriter::create(directory.clone(), 1, capacity, layout).unwrap();
        for hash in (0..record_count).map(|index| u64::MAX / record_count * index) {
            random.fill_bytes(&mut body);
            writer.write_record(ColdRecord { hash, name: b"a", stamp: 1, body: &body }).unwrap();
        }
        let id = writer.finish_file().unwrap().get_id();
        directory.sync_directory().unwrap();
        Fixture { contents: read_contents(&disk), disk, id, record_count }
    }

    /// Opens the file, and reads all its blocks and pages.
    fn verify_file(&self, disk: &Arc<MemoryFileSystem>) -> Result<(), ColdError> {
        let (file, mut cursor) = (ColdFile::open(&*open_directory(disk), self.id)?, BlockCursor::default());
        let mut record_count = 0;
        while let Some(block) = file.read_next_block(&mut cursor)? {
            record_count += block.iter_records().count() as u64;
        }
        assert_eq!(record_count, self.record_count);
        file.load_filter()
    }

    fn copy_with_zeros(&self, offset: usize, byte_count: usize) -> Arc<MemoryFileSystem> {
        let disk = Arc::new(self.disk.clone_disk());
        let file = disk.open_file(FILE_NAME).unwrap().unwrap();
        file.write_all_at(&vec![0; byte_count.min(self.contents.len() - offset)], offset as u64).unwrap();
        file.sync_data().unwrap();
        disk
    }
}

#[test]
fn any_flipped_bit_of_a_small_file_is_repaired() {
    let fixture = Fixture::new(5, 5, BODY_BYTES);
    for offset in LABEL_BYTES + 48..fixture.contents.len() {
        let disk = Arc::new(fixture.disk.clone_disk());
        assert!(disk.flip_bit(FILE_NAME, offset, offset as u32 % 8));
        fixture.verify_file(&disk).unwrap_or_else(|error| panic!("offset {offset}: {error}"));
        let is_in_chunk = offset < LABEL_BYTES + fixture.id.index_offset as usize;
        assert!(!is_in_chunk || read_contents(&disk) == fixture.contents, "offset {offset} was not rewritten");
    }
}

#[test]
fn any_erased_or_unreadable_sector_is_repaired() {
    for fixture in [Fixture::new(LARGE_RECORD_COUNT, LARGE_RECORD_COUNT, BODY_BYTES), Fixture::new(1, 1, 2 << 20)] {
        // Each sector of a parity record and next to it, and a sample of the others.
        let is_near_parity = |offset: usize| {
            let sectors = fixture.contents[offset.saturating_sub(6 * SECTOR_BYTES)..].chunks(SECTOR_BYTES);
            sectors.take(8).any(|sector| sector.starts_with(latchdb_disk::PARITY_MARKER))
        };
        let offsets = (SECTOR_BYTES..fixture.contents.len()).step_by(SECTOR_BYTES);
        for offset in offsets.filter(|&offset| offset / SECTOR_BYTES % 61 == 1 || is_near_parity(offset)) {
            let unreadable = Arc::new(fixture.disk.clone_disk());
            unreadable.set_unreadable_offset(FILE_NAME, offset);
            for disk in [fixture.copy_with_zeros(offset, SECTOR_BYTES), unreadable] {
                fixture.verify_file(&disk).unwrap_or_else(|error| panic!("offset {offset}: {error}"));
            }
        }
    }
}

#[test]
fn four_adjacent_sectors_are_repaired_and_five_are_reported() {
    let fixture = Fixture::new(LARGE_RECORD_COUNT, LARGE_RECORD_COUNT, BODY_BYTES);
    let disk = fixture.copy_with_zeros(300 * SECTOR_BYTES, 4 * SECTOR_BYTES);
    fixture.verify_file(&disk).unwrap();
    assert!(read_contents(&disk) == fixture.contents);
    let result = fixture.verify_file(&fixture.copy_with_zeros(300 * SECTOR_BYTES, 5 * SECTOR_BYTES));
    assert!(matches!(result, Err(ColdError::Damaged { .. })), "{result:?}");
    let data_bytes = LARGE_RECORD_COUNT as usize * (BODY_BYTES + 13);
    assert!(fixture.contents.len() < data_bytes * 104 / 100, "{} bytes", fixture.contents.len());
}

#[test]
fn repair_that_a_power_loss_has_torn_is_repeated() {
    let fixture = Fixture::new(100, 100, BODY_BYTES);
    let disk = fixture.copy_with_zeros(3 * SECTOR_BYTES, 2 * SECTOR_BYTES);
    for _ in 0..10 {
        fixture.verify_file(&disk).unwrap();
        disk.lose_power();
    }
}
