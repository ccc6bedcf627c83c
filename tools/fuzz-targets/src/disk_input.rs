//! Targets for what a replica reads from its disk: the log and checkpoint files, and the payloads in them.
//!
//! A mutation almost never keeps a checksum valid, so the file targets recompute the checksums from the layout in
//! `docs/storage-format.md`, and the payload targets store their input through the production writers.

use std::sync::Arc;

use bytes::Bytes;
use latchdb_disk::{
    CheckpointError, CheckpointReader, CheckpointWriter, FileSystem, LOG_ID_FILE, Log, LogOptions, LogRecord,
    MemoryFileSystem, write_small_file,
};

use crate::assertions::catch_invariant_violation;
use crate::parts::{join_parts, split_parts};
use crate::recording::{Process, RECORDING, create_disk, open_data_directory};

const SEGMENT_NAME: &str = "log-000000000001";
const CHECKPOINT_NAME: &str = "checkpoint";
const FILE_HEADER_BYTES: usize = 48;
const RECORD_HEADER_BYTES: usize = 36;
const CHUNK_HEADER_BYTES: usize = 12;
const SAMPLE_PAYLOADS: [&[u8]; 3] = [b"", b"abcde", &[7; 200]];

pub(crate) fn create_disk_with_file(name: &str, contents: &[u8]) -> Arc<MemoryFileSystem> {
    let disk = Arc::new(MemoryFileSystem::new(0));
    disk.create_file(name).unwrap().write_all_at(contents, 0).unwrap();
    disk
}

fn read_u32(file: &[u8], offset: usize) -> Option<u32> {
    file.get(offset..)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// Recomputes the checksum at `checksum_offset` of the record at `start..end`. Returns `None` if it is out of bounds.
fn repair_checksum(file: &mut [u8], start: usize, checksum_offset: usize, end: usize) -> Option<()> {
    let covered = [file.get(8..16)?, &(start as u64).to_le_bytes(), file.get(checksum_offset + 4..end)?].concat();
    file[checksum_offset..][..4].copy_from_slice(&crc32fast::hash(&covered).to_le_bytes());
    Some(())
}

fn write_log(disk: Arc<dyn FileSystem>, payloads: &[&[u8]]) {
    let build_record = |(sequence, payload): (u64, &&[u8])| LogRecord {
        stream: 1,
        sequence,
        payload: Bytes::copy_from_slice(payload),
    };
    let (mut log, _) = Log::open(disk, LogOptions::default(), drop).unwrap();
    log.append_and_sync(&(1..).zip(payloads).map(build_record).collect::<Vec<_>>()).unwrap();
}

/// Returns the payloads, and whether the log is free of corruption.
fn read_log(disk: Arc<dyn FileSystem>) -> (Vec<Bytes>, bool) {
    let mut payloads = Vec::new();
    let result = Log::open(disk, LogOptions::default(), |record| payloads.push(record.payload));
    (payloads, result.is_ok_and(|(_, corruptions)| corruptions.is_empty()))
}

fn write_checkpoint(disk: Arc<dyn FileSystem>, chunks: &[&[u8]]) {
    let mut writer = CheckpointWriter::create(disk).unwrap();
    chunks.iter().for_each(|chunk| writer.write_chunk(chunk).unwrap());
    writer.finish_file().unwrap();
}

fn read_checkpoint(disk: Arc<dyn FileSystem>) -> Result<Vec<Vec<u8>>, CheckpointError> {
    let mut reader = CheckpointReader::open(disk)?.expect("the disk has a checkpoint");
    std::iter::from_fn(|| reader.read_chunk().transpose()).collect()
}

/// Recovery ends, and returns no more bytes than the segment holds.
pub(crate) fn check_log_segment(input: &[u8]) -> bool {
    let mut repaired = input.to_vec();
    let tag = read_u32(input, 12).map(|salt_bits| salt_bits | 1);
    for start in (FILE_HEADER_BYTES..input.len()).step_by(4).filter(|&start| read_u32(input, start) == tag) {
        let length = read_u32(input, start + 8).filter(|&length| length != u32::MAX).unwrap_or(0) as usize;
        repair_checksum(&mut repaired, start, start + 4, start + RECORD_HEADER_BYTES + length.next_multiple_of(4));
    }
    let (payloads, is_intact) = read_log(create_disk_with_file(SEGMENT_NAME, &repaired));
    assert!(payloads.iter().map(|payload| RECORD_HEADER_BYTES + payload.len()).sum::<usize>() <= input.len());
    read_log(create_disk_with_file(SEGMENT_NAME, input));
    is_intact && !payloads.is_empty()
}

pub(crate) fn build_segment_seeds() -> Vec<Vec<u8>> {
    let disk = Arc::new(MemoryFileSystem::new(0));
    write_log(disk.clone(), &SAMPLE_PAYLOADS);
    let mut segment = disk.open_file(SEGMENT_NAME).unwrap().unwrap().read_all().unwrap();
    // The rest is preallocated space.
    segment.truncate(512);
    vec![segment]
}

pub(crate) fn repair_chunk_checksums(input: &[u8]) -> Vec<u8> {
    let (mut repaired, mut start) = (input.to_vec(), FILE_HEADER_BYTES);
    while let Some(end) = read_u32(input, start + 4).map(|length| start + CHUNK_HEADER_BYTES + length as usize)
        && repair_checksum(&mut repaired, start, start, end).is_some()
    {
        start = end;
    }
    repaired
}

pub(crate) fn check_checkpoint_file(input: &[u8]) -> bool {
    let [_, is_valid] = [input, &repair_chunk_checksums(input)]
        .map(|file| read_checkpoint(create_disk_with_file(CHECKPOINT_NAME, file)).is_ok());
    is_valid
}

pub(crate) fn build_file_seeds() -> Vec<Vec<u8>> {
    let disk = Arc::new(MemoryFileSystem::new(0));
    write_checkpoint(disk.clone(), &SAMPLE_PAYLOADS);
    vec![disk.open_file(CHECKPOINT_NAME).unwrap().unwrap().read_all().unwrap()]
}

/// A replica starts from the parts, which `write_parts` stores. It reports malformed ones as an alarm.
fn check_startup(input: &[u8], write_parts: fn(Arc<dyn FileSystem>, &[&[u8]])) -> bool {
    let disk = create_disk(0);
    write_parts(open_data_directory(0, disk.clone()), &split_parts(input));
    catch_invariant_violation(|| {
        // A checkpoint may state that this replica has been removed.
        let Ok(mut process) = Process::start(0, disk) else { return false };
        process.exercise_state();
        process.replica.compute_digest();
        process.replica.get_status(None).alarms.is_empty()
    })
}

pub(crate) fn check_log_records(input: &[u8]) -> bool {
    check_startup(input, |directory, payloads| {
        // A log without an ID counts as damaged.
        write_small_file(&*directory, LOG_ID_FILE, &[1]).unwrap();
        write_log(directory, payloads)
    })
}

pub(crate) fn check_checkpoint_chunks(input: &[u8]) -> bool {
    check_startup(input, write_checkpoint)
}

pub(crate) fn build_record_seeds() -> Vec<Vec<u8>> {
    let (payloads, _) = read_log(open_data_directory(0, Arc::new(RECORDING.disk.clone_disk())));
    // A record is valid only after the catalog record that it needs, so every seed is a prefix of the log.
    [4, 16, payloads.len()].map(|count| join_parts(payloads.iter().take(count))).into()
}

pub(crate) fn build_chunk_seeds() -> Vec<Vec<u8>> {
    let chunks = read_checkpoint(open_data_directory(0, Arc::new(RECORDING.disk.clone_disk()))).unwrap();
    vec![chunks[0].clone(), join_parts(chunks)]
}
