//! Atomic replacement and corruption detection for checkpoints and small files.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use latchdb_disk::{
    CheckpointError, CheckpointReader, CheckpointWriter, FileSystem, MemoryFileSystem, quarantine_checkpoint,
    read_small_file, write_small_file,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Chunks = Vec<Vec<u8>>;

fn write_checkpoint(disk: &Arc<MemoryFileSystem>, chunks: &Chunks) -> io::Result<()> {
    let mut writer = CheckpointWriter::create(disk.clone())?;
    chunks.iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
    writer.finish_file()
}

fn read_checkpoint(disk: &Arc<MemoryFileSystem>) -> Result<Option<Chunks>, CheckpointError> {
    let Some(mut reader) = CheckpointReader::open(disk.clone())? else { return Ok(None) };
    std::iter::from_fn(|| reader.read_chunk().transpose()).collect::<Result<_, _>>().map(Some)
}

fn create_incompressible_chunk(length: usize) -> Vec<u8> {
    let mut chunk = vec![0; length];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut chunk);
    chunk
}

#[test]
fn reads_back_empty_compressible_and_large_chunks() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let chunks = vec![vec![], vec![0; 8 << 20], create_incompressible_chunk(5 << 20), vec![1]];
    write_checkpoint(&disk, &chunks).unwrap();
    disk.lose_power();
    assert!(read_checkpoint(&disk).unwrap() == Some(chunks));
    quarantine_checkpoint(&*disk).unwrap();
    disk.lose_power();
    assert!(read_checkpoint(&disk).unwrap().is_none());
}

#[test]
fn leaves_the_old_or_the_new_contents_at_every_crash_point() {
    let (old, new) = (vec![vec![1; 100]], vec![vec![2; 50], create_incompressible_chunk(300)]);
    for (seed, operation_count) in (0..650).map(|seed| (seed, seed % 13)) {
        let disk = Arc::new(MemoryFileSystem::new(seed));
        write_checkpoint(&disk, &old).unwrap();
        write_small_file(&*disk, "identity", b"old").unwrap();
        disk.crash_after_operations(Some(operation_count));
        let is_checkpoint_written = write_checkpoint(&disk, &new).is_ok();
        let is_identity_written = write_small_file(&*disk, "identity", b"new").is_ok();
        assert_eq!(is_identity_written, operation_count == 12);
        disk.lose_power();

        let chunks = read_checkpoint(&disk).unwrap().unwrap();
        assert!(chunks == new || (chunks == old && !is_checkpoint_written), "seed {seed}");
        let identity = read_small_file(&*disk, "identity").unwrap().unwrap();
        assert!(identity == b"new" || (identity == b"old" && !is_identity_written), "seed {seed}");
    }
}

#[test]
fn detects_every_bit_flip_outside_the_duplicated_header() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let chunks = vec![vec![3; 200], create_incompressible_chunk(40)];
    write_checkpoint(&disk, &chunks).unwrap();
    write_small_file(&*disk, "identity", b"contents").unwrap();
    for (offset, bit_index) in (0..200 * 8).map(|index| (index / 8, index as u32 % 8)) {
        let damaged = Arc::new(disk.clone_disk());
        if damaged.flip_bit("checkpoint", offset, bit_index) && offset >= 48 {
            assert!(matches!(read_checkpoint(&damaged), Err(CheckpointError::Corrupt(_))), "offset {offset}");
        } else {
            assert_eq!(read_checkpoint(&damaged).unwrap().unwrap(), chunks);
        }
        if damaged.flip_bit("identity", offset, bit_index) && offset >= 48 {
            assert_eq!(read_small_file(&*damaged, "identity").unwrap_err().kind(), ErrorKind::InvalidData);
        } else {
            assert_eq!(read_small_file(&*damaged, "identity").unwrap().unwrap(), b"contents");
        }
    }
}

#[test]
fn detects_a_checkpoint_truncated_at_any_length() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    write_checkpoint(&disk, &vec![vec![3; 200], vec![4; 10]]).unwrap();
    let contents = disk.open_file("checkpoint").unwrap().unwrap().read_all().unwrap();
    for length in 0..contents.len() {
        disk.create_file("checkpoint").unwrap().write_all_at(&contents[..length], 0).unwrap();
        assert!(matches!(read_checkpoint(&disk), Err(CheckpointError::Corrupt(_))), "length {length}");
    }
}

#[test]
fn read_ahead_keeps_the_order_and_ends_at_the_first_error() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let chunks = Chunks::from_iter((0..=u8::MAX).map(|index| vec![index; 10]));
    write_checkpoint(&disk, &chunks).unwrap();
    let visit_chunks = |max_count: usize| {
        let (reader, mut visited) = (CheckpointReader::open(disk.clone()).unwrap().unwrap(), Chunks::new());
        let result = reader.visit_chunks(false, |chunk| {
            visited.push(chunk.to_vec());
            if visited.len() < max_count { Ok(()) } else { Err(io::Error::other("max_count is reached").into()) }
        });
        assert!(chunks.starts_with(&visited));
        (result, visited.len())
    };
    assert!(matches!(visit_chunks(usize::MAX), (Ok(()), 256)));
    assert!(matches!(visit_chunks(3), (Err(CheckpointError::Io(_)), 3)));
    let file = disk.open_file("checkpoint").unwrap().unwrap();
    file.write_all_at(&[0xff; 30], file.get_size().unwrap() / 2).unwrap();
    assert!(matches!(visit_chunks(usize::MAX), (Err(CheckpointError::Corrupt(_)), 100..156)));
}

#[test]
fn refuses_to_finish_a_checkpoint_after_a_failed_sync() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let mut writer = CheckpointWriter::create(disk.clone()).unwrap();
    disk.set_sync_failing(true);
    writer.write_chunk(&create_incompressible_chunk(1 << 20)).unwrap_err();
    disk.set_sync_failing(false);
    writer.finish_file().unwrap_err();
    assert_eq!(disk.list_files().unwrap(), Vec::<String>::new());
}
