//! Recovery of the log after crashes, corruption and I/O errors.

use std::io::ErrorKind;
use std::sync::Arc;

use latchdb_disk::{DiskFileSystem, FileSystem, Log, LogOptions, LogRecord, MemoryFileSystem};

const OPTIONS: LogOptions = LogOptions { segment_bytes: 512 };

fn create_record(sequence: u64) -> LogRecord {
    LogRecord { stream: sequence % 2, sequence, payload: vec![sequence as u8; sequence as usize * 7 % 50].into() }
}

fn create_records(sequences: std::ops::Range<u64>) -> Vec<LogRecord> {
    sequences.map(create_record).collect()
}

fn open_log(disk: &Arc<impl FileSystem + 'static>) -> (Log, Vec<LogRecord>, Vec<String>) {
    let mut records = Vec::new();
    let (log, corruptions) = Log::open(disk.clone(), OPTIONS, |record| records.push(record)).unwrap();
    (log, records, corruptions)
}

fn list_segments(disk: &dyn FileSystem) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

#[test]
fn keeps_synced_records_at_every_crash_point() {
    let mut torn_append_count = 0;
    for seed in 0..20 {
        for operation_count in 0.. {
            let disk = Arc::new(MemoryFileSystem::new(seed * 1000 + operation_count));
            let (mut log, ..) = open_log(&disk);
            disk.crash_after_operations(Some(operation_count));
            let (mut synced_end, mut obsolete_end) = (0, 0);
            while synced_end < 90 && log.append_and_sync(&create_records(synced_end..synced_end + 3)).is_ok() {
                synced_end += 3;
                if synced_end % 30 == 0 {
                    obsolete_end = synced_end - 10;
                    let _ = log.delete_segments(|_, sequence| sequence < obsolete_end);
                }
            }
            disk.lose_power();

            let (_, records, corruptions) = open_log(&disk);
            let context = format!("seed {seed}, operation_count {operation_count}");
            assert_eq!(corruptions, Vec::<String>::new(), "{context}");
            assert!(records.is_sorted_by(|a, b| a.sequence < b.sequence), "{context}");
            assert!(records.iter().all(|record| *record == create_record(record.sequence)), "{context}");
            assert!(create_records(obsolete_end..synced_end).iter().all(|x| records.contains(x)), "{context}");
            let unsynced_count = records.iter().filter(|record| record.sequence >= synced_end).count();
            torn_append_count += usize::from(matches!(unsynced_count, 1 | 2));
            if synced_end == 90 {
                break;
            }
        }
    }
    assert!(torn_append_count > 0, "no power loss tore an append");
}

#[test]
fn keeps_visited_records_after_a_later_power_loss() {
    for seed in 0..200 {
        let disk = Arc::new(MemoryFileSystem::new(seed));
        let (mut log, ..) = open_log(&disk);
        log.append_and_sync(&create_records(0..2)).unwrap();
        // The process crashes between the write and the sync, or the sync fails.
        disk.crash_after_operations((seed % 2 == 0).then_some(1));
        disk.set_sync_failing(seed % 2 == 1);
        log.append_and_sync(&create_records(2..5)).unwrap_err();
        disk.crash_after_operations(None);
        disk.set_sync_failing(false);

        let (_, visited, _) = open_log(&disk);
        disk.lose_power();
        assert_eq!(open_log(&disk).1, visited, "seed {seed}");
    }
}

#[test]
fn reports_every_bit_flip_that_loses_a_record_and_keeps_the_other_records() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let (mut log, ..) = open_log(&disk);
    let expected = create_records(0..20);
    expected.chunks(2).for_each(|records| log.append_and_sync(records).unwrap());
    open_log(&disk);

    let mut loss_count = 0;
    for name in list_segments(&*disk) {
        for offset in 0..OPTIONS.segment_bytes as usize {
            let damaged = Arc::new(disk.clone_disk());
            assert!(damaged.flip_bit(&name, offset, offset as u32 % 8));
            let (_, records, corruptions) = open_log(&damaged);
            assert!(records.iter().all(|record| expected.contains(record)), "{name} offset {offset}");
            assert!(records.len() >= expected.len() - 1, "{name} offset {offset}");
            assert_eq!(corruptions.len(), expected.len() - records.len(), "{name} offset {offset}");
            loss_count += corruptions.len();
        }
    }
    assert!(loss_count > 1000);
}

#[test]
fn reports_a_segment_without_a_valid_header() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    disk.create_file("log-000000000001").unwrap().write_all_at(&[7; 100], 0).unwrap();
    assert_eq!(open_log(&disk).2, ["bytes 0..100 of log-000000000001 are corrupt"]);
}

/// Returns a disk whose only segment has lost one of its records, and the other records.
fn create_corrupt_log(seed: u64) -> (Arc<MemoryFileSystem>, Vec<LogRecord>) {
    let disk = Arc::new(MemoryFileSystem::new(seed));
    open_log(&disk).0.append_and_sync(&create_records(0..4)).unwrap();
    open_log(&disk);
    assert!(disk.flip_bit("log-000000000001", 60, 0));
    (disk, create_records(1..4))
}

#[test]
fn reports_each_corruption_once() {
    let (disk, expected) = create_corrupt_log(1);
    disk.create_file("log-000000000002").unwrap().write_all_at(&[7; 100], 0).unwrap();
    assert_eq!(open_log(&disk).2.len(), 2);
    disk.lose_power();
    let (_, records, corruptions) = open_log(&disk);
    assert_eq!((records, corruptions), (expected, vec![]));

    assert!(disk.flip_bit("log-000000000001", 60, 0));
    let (_, records, corruptions) = open_log(&disk);
    assert_eq!((records, corruptions.len()), (create_records(2..4), 1));
}

#[test]
fn keeps_the_intact_records_of_a_corrupt_segment_at_every_crash_point() {
    for (seed, operation_count) in (0..20).flat_map(|seed| (0..12).map(move |count| (seed, count))) {
        let (disk, expected) = create_corrupt_log(seed);
        disk.crash_after_operations(Some(operation_count));
        let _ = Log::open(disk.clone(), OPTIONS, |_| {});
        disk.lose_power();
        assert_eq!(open_log(&disk).1, expected, "seed {seed}, operation_count {operation_count}");
    }
}

#[test]
fn opens_a_corrupt_log_on_a_full_disk() {
    let (disk, expected) = create_corrupt_log(1);
    disk.set_full(true);
    for _ in 0..2 {
        let (_, records, corruptions) = open_log(&disk);
        assert_eq!((&records, corruptions.len()), (&expected, 1));
    }
}

#[test]
fn resumes_in_a_new_segment_after_a_sync_failure_or_a_full_disk() {
    for inject_fault in [MemoryFileSystem::set_sync_failing, MemoryFileSystem::set_full] {
        let disk = Arc::new(MemoryFileSystem::new(1));
        let (mut log, ..) = open_log(&disk);
        log.append_and_sync(&create_records(0..2)).unwrap();
        inject_fault(&disk, true);
        for _ in 0..3 {
            log.append_and_sync(&create_records(2..30)).unwrap_err();
        }
        inject_fault(&disk, false);
        log.append_and_sync(&create_records(30..32)).unwrap();
        assert_eq!(disk.list_files().unwrap().len(), 2);
        disk.lose_power();

        let (_, mut records, corruptions) = open_log(&disk);
        records.retain(|record| !(2..30).contains(&record.sequence));
        assert_eq!((records, corruptions), ([create_records(0..2), create_records(30..32)].concat(), vec![]));
    }
}

#[test]
fn never_appends_to_a_segment_of_an_earlier_run() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    for run_index in 0..3 {
        open_log(&disk).0.append_and_sync(&[create_record(run_index)]).unwrap();
    }
    assert_eq!(list_segments(&*disk).len(), 3);
}

#[test]
fn keeps_a_segment_while_any_of_its_streams_is_needed() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    open_log(&disk).0.append_and_sync(&create_records(0..4)).unwrap();
    let (mut log, ..) = open_log(&disk);
    log.delete_segments(|stream, sequence| stream == 0 || sequence < 3).unwrap();
    assert_eq!((log.get_size(), open_log(&disk).1.len()), (512, 4));
    log.delete_segments(|_, sequence| sequence <= 3).unwrap();
    assert_eq!((log.get_size(), open_log(&disk).1.len()), (0, 0));
}

#[test]
fn refuses_a_later_format_version() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let mut header = [&b"LTCH_LOG"[..], &[0; 8], &2u32.to_le_bytes()].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    disk.create_file("log-000000000001").unwrap().write_all_at(&header.repeat(2), 0).unwrap();
    let error = Log::open(disk, OPTIONS, |_| {}).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
    assert!(error.to_string().contains("format version 2"), "{error}");
}

#[test]
fn recycles_segments_on_a_real_disk_without_reviving_their_records() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(DiskFileSystem::open(directory.path().join("new/data")).unwrap());
    let (mut log, ..) = open_log(&disk);
    for sequence in 0..300 {
        log.append_and_sync(&[create_record(sequence)]).unwrap();
        log.delete_segments(|_, highest_sequence| highest_sequence + 20 < sequence).unwrap();
    }
    drop(log);

    let (_, records, corruptions) = open_log(&disk);
    assert_eq!(corruptions, Vec::<String>::new());
    assert_eq!(records, create_records(records[0].sequence..300));
    assert!(records.len() > 20);
}

#[test]
fn refuses_a_directory_that_is_already_open() {
    let directory = tempfile::tempdir().unwrap();
    let first = DiskFileSystem::open(directory.path()).unwrap();
    assert_eq!(DiskFileSystem::open(directory.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    DiskFileSystem::open(directory.path()).unwrap();
}
