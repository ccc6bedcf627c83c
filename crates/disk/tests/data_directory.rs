//! Owners, the migration from version 1, and files that are lost while a replica runs or is stopped.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use latchdb_disk::{
    CheckpointError, CheckpointReader, CheckpointWriter, DataDirectory, DiskFileSystem, FileSystem, IDENTITY_FILE,
    LABEL_BYTES, LOG_ID_FILE, Log, LogOptions, LogRecord, MemoryFileSystem, Migration, Owner, list_quarantined_files,
    read_small_file, write_small_file,
};

const OPTIONS: LogOptions = LogOptions { segment_bytes: 256 };
const FIRST_SEGMENT: &str = "log-000000000001";
const RECORD_COUNT: u64 = 5;

fn build_owner() -> Owner {
    Owner { cluster_id: 1, genesis_hash: 2, replica_name: "eu-1".into() }
}

fn build_record(sequence: u64) -> LogRecord {
    LogRecord { stream: 1, sequence, payload: vec![sequence as u8; 40].into() }
}

fn open_directory(disk: &Arc<MemoryFileSystem>, owner: &Owner) -> io::Result<Arc<DataDirectory>> {
    let (directory, damage) = DataDirectory::open(disk.clone(), owner)?;
    assert_eq!(damage, Vec::<String>::new());
    Ok(Arc::new(directory))
}

fn write_checkpoint(file_system: Arc<dyn FileSystem>) -> io::Result<()> {
    let mut writer = CheckpointWriter::create(file_system)?;
    writer.write_chunk(b"chunk")?;
    writer.finish_file()
}

/// Without a `DataDirectory`, the files have version 1.
fn write_files(file_system: Arc<dyn FileSystem>) -> Log {
    write_small_file(&*file_system, IDENTITY_FILE, b"identity").unwrap();
    write_checkpoint(file_system.clone()).unwrap();
    let (mut log, _) = Log::open(file_system, OPTIONS, drop).unwrap();
    (0..RECORD_COUNT).for_each(|sequence| log.append_and_sync(&[build_record(sequence)]).unwrap());
    log
}

fn assert_files(directory: Arc<DataDirectory>) {
    assert_eq!(read_small_file(&*directory, IDENTITY_FILE).unwrap().unwrap(), b"identity");
    assert_eq!(CheckpointReader::open(directory.clone()).unwrap().unwrap().read_chunk().unwrap().unwrap(), b"chunk");
    let mut records = Vec::new();
    let (_, corruptions) = Log::open(directory, OPTIONS, |record| records.push(record)).unwrap();
    assert_eq!((records, corruptions), ((0..RECORD_COUNT).map(build_record).collect(), vec![]));
}

fn create_disk(owner: Option<&Owner>, seed: u64) -> Arc<MemoryFileSystem> {
    let disk = Arc::new(MemoryFileSystem::new(seed));
    write_files(owner.map_or(disk.clone(), |owner| open_directory(&disk, owner).unwrap()));
    disk
}

fn read_files(disk: &dyn FileSystem) -> BTreeMap<String, Vec<u8>> {
    let read_file = |name: String| (name.clone(), disk.open_file(&name).unwrap().unwrap().read_all().unwrap());
    disk.list_files().unwrap().into_iter().map(read_file).collect()
}

#[test]
fn refuses_any_one_foreign_file_and_changes_nothing() {
    for (other_owner, expected) in [
        (Some(Owner { cluster_id: 7, ..build_owner() }), "belongs to cluster 0000000000000007"),
        (Some(Owner { replica_name: "eu-2".into(), ..build_owner() }), "belongs to replica \"eu-2\""),
        (Some(Owner { genesis_hash: 7, ..build_owner() }), "was written under a genesis"),
        (None, "has storage version 1"),
    ] {
        for (name, contents) in read_files(&*create_disk(other_owner.as_ref(), 1)) {
            let disk = create_disk(Some(&build_owner()), 2);
            disk.create_file(&name).unwrap().write_all_at(&contents, 0).unwrap();
            let files = read_files(&*disk);
            let message = open_directory(&disk, &build_owner()).err().unwrap().to_string();
            assert!(message.starts_with(&format!("file {name:?} {expected}")), "{message}");
            assert!(read_files(&*disk) == files);
            let is_migrated = matches!(Migration::find(&*disk, &build_owner()), Ok(Some(_)));
            assert_eq!(is_migrated, other_owner.is_none() && name == IDENTITY_FILE);
        }
    }
}

#[test]
fn identifies_the_owner_after_any_bit_flip_in_the_label() {
    for offset in 0..LABEL_BYTES {
        let disk = Arc::new(MemoryFileSystem::new(1));
        write_small_file(&*open_directory(&disk, &build_owner()).unwrap(), IDENTITY_FILE, b"a").unwrap();
        disk.remove_file("manifest").unwrap();
        assert!(disk.flip_bit(IDENTITY_FILE, offset, offset as u32 % 8));
        assert!(open_directory(&disk, &Owner { cluster_id: 7, ..build_owner() }).is_err());
        let directory = open_directory(&disk, &build_owner()).unwrap();
        assert_eq!(read_small_file(&*directory, IDENTITY_FILE).unwrap().unwrap(), b"a");
    }
}

#[test]
fn reader_of_version_1_stops_at_the_version() {
    let error = read_small_file(&*create_disk(Some(&build_owner()), 1), IDENTITY_FILE).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported);
}

#[test]
fn completes_migration_after_power_loss_at_every_operation() {
    let migrate_disk = |disk: &MemoryFileSystem| {
        Migration::find(disk, &build_owner()).unwrap().map_or(Ok(()), Migration::convert_files)
    };
    for seed in 0..20 {
        for operation_count in 0.. {
            let disk = create_disk(None, seed);
            disk.crash_after_operations(Some(operation_count));
            let is_complete = migrate_disk(&disk).is_ok();
            disk.lose_power();
            migrate_disk(&disk).unwrap();
            assert_files(open_directory(&disk, &build_owner()).unwrap());
            if is_complete {
                assert!(operation_count > 30);
                break;
            }
        }
    }
}

#[test]
fn reports_no_damage_after_power_loss_at_any_operation() {
    for (seed, operation_count) in (0..2_000).map(|seed| (seed, seed % 50)) {
        let disk = Arc::new(MemoryFileSystem::new(seed));
        let directory = open_directory(&disk, &build_owner()).unwrap();
        let mut log = write_files(directory.clone());
        disk.crash_after_operations(Some(operation_count));
        disk.set_sync_failing(seed % 7 == 0);
        disk.set_full(seed % 3 == 0);
        let _ = log.delete_segments(|_, _| true);
        disk.set_sync_failing(false);
        let _ = write_checkpoint(directory.clone());
        let _ = log.append_and_sync(&[build_record(8), build_record(9)]);
        directory.verify_files().unwrap();
        disk.lose_power();
        open_directory(&disk, &build_owner()).unwrap();
    }
}

#[test]
fn reports_deleted_and_truncated_files_at_one_start() {
    for name in [FIRST_SEGMENT, "log-000000000003", "checkpoint"] {
        for (size, expected) in [(None, "is missing"), (Some(0), "has 0 bytes"), (Some(310), "has 310 bytes")] {
            let disk = create_disk(Some(&build_owner()), 1);
            let contents = &read_files(&*disk)[name];
            disk.remove_file(name).unwrap();
            if let Some(size) = size {
                disk.create_file(name).unwrap().write_all_at(&contents[..size], 0).unwrap();
            }
            let (_, damage) = DataDirectory::open(disk.clone(), &build_owner()).unwrap();
            assert!(damage.len() == 1 && damage[0].starts_with(&format!("{name} {expected}")), "{damage:?}");
            open_directory(&disk, &build_owner()).unwrap();
        }
    }
}

#[test]
fn treats_unreadable_checkpoint_as_damage() {
    let disk = create_disk(Some(&build_owner()), 1);
    disk.set_unreadable_offset("checkpoint", LABEL_BYTES + 62);
    let mut reader = CheckpointReader::open(open_directory(&disk, &build_owner()).unwrap()).unwrap().unwrap();
    assert!(matches!(reader.read_chunk(), Err(CheckpointError::Corrupt(_))));

    disk.set_unreadable_offset("checkpoint", 0);
    let (directory, damage) = DataDirectory::open(disk.clone(), &build_owner()).unwrap();
    assert_eq!(list_quarantined_files(&*disk).unwrap(), ["quarantine.0.checkpoint"]);
    assert_eq!(damage, ["checkpoint cannot be read"]);
    assert!(CheckpointReader::open(Arc::new(directory)).unwrap().is_none());
}

fn open_log_on_disk(path: &Path) -> (Arc<DataDirectory>, Log) {
    let disk = Arc::new(DiskFileSystem::open(path).unwrap());
    let directory = Arc::new(DataDirectory::open(disk, &build_owner()).unwrap().0);
    write_checkpoint(directory.clone()).unwrap();
    let (mut log, _) = Log::open(directory.clone(), LogOptions::default(), drop).unwrap();
    log.append_and_sync(&[build_record(0)]).unwrap();
    // The background thread creates no file after this one.
    while !path.join("log-000000000002").exists() {
        std::thread::yield_now();
    }
    (directory, log)
}

/// Takes the data directory, and another one of the same replica.
type Fault = fn(&Path, &Path) -> io::Result<()>;

/// Repeats the removal if the log's background thread has created a segment meanwhile.
fn remove_live_directory(path: &Path) -> io::Result<()> {
    loop {
        match fs::remove_dir_all(path) {
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
            result => return result,
        }
    }
}

#[test]
fn appends_nothing_after_its_files_are_deleted_renamed_or_replaced() {
    let faults_of_active_segment: [Fault; 7] = [
        |data, _| remove_live_directory(data),
        |data, _| fs::rename(data, data.with_extension("old")),
        |data, other| fs::rename(data, data.with_extension("old")).and_then(|()| fs::rename(other, data)),
        |data, _| fs::remove_file(data.join(FIRST_SEGMENT)),
        |data, _| fs::write(data.join(FIRST_SEGMENT), b""),
        |data, other| fs::rename(other.join(FIRST_SEGMENT), data.join(FIRST_SEGMENT)),
        |data, other| fs::copy(other.join(FIRST_SEGMENT), data.join(FIRST_SEGMENT)).map(drop),
    ];
    let faults_of_other_file: [Fault; 3] = [
        |data, _| fs::remove_file(data.join("checkpoint")),
        |data, _| fs::File::options().write(true).open(data.join("checkpoint"))?.set_len(310),
        |data, other| fs::copy(other.join("checkpoint"), data.join("checkpoint")).map(drop),
    ];
    for (index, inject_fault) in faults_of_active_segment.iter().chain(&faults_of_other_file).enumerate() {
        let parent = tempfile::tempdir().unwrap();
        let [data, other] = ["data", "other"].map(|name| parent.path().join(name));
        drop(open_log_on_disk(&other));
        let (directory, mut log) = open_log_on_disk(&data);
        directory.verify_files().unwrap();
        inject_fault(&data, &other).unwrap();
        if index >= faults_of_active_segment.len() {
            directory.verify_files().unwrap_err();
        }
        for _ in 0..2 {
            assert!(log.append_and_sync(&[build_record(1)]).is_err(), "fault {index}");
        }
        assert!(write_checkpoint(directory.clone()).is_err() && directory.verify_files().is_err(), "fault {index}");
    }
}

#[test]
fn appends_nothing_after_a_segment_is_overwritten_with_an_older_copy() {
    for is_idle in [false, true] {
        let disk = Arc::new(MemoryFileSystem::new(1));
        let directory = open_directory(&disk, &build_owner()).unwrap();
        write_small_file(&*directory, LOG_ID_FILE, b"id").unwrap();
        let (mut log, _) = Log::open(directory.clone(), LogOptions::default(), drop).unwrap();
        log.append_and_sync(&[build_record(0)]).unwrap();
        let older_contents = &read_files(&*disk)[FIRST_SEGMENT];
        log.append_and_sync(&[build_record(1)]).unwrap();
        disk.open_file(FIRST_SEGMENT).unwrap().unwrap().write_all_at(older_contents, 0).unwrap();
        let result = if is_idle { directory.verify_files() } else { log.append_and_sync(&[build_record(2)]) };
        assert!(result.unwrap_err().to_string().contains("replaced by an older copy"));
        assert_eq!(list_quarantined_files(&*disk).unwrap(), ["quarantine.1.log_id"]);
    }
}

#[test]
fn quarantines_a_segment_with_an_unreadable_page_and_keeps_its_other_records() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    let (mut log, _) = Log::open(open_directory(&disk, &build_owner()).unwrap(), LogOptions::default(), drop).unwrap();
    log.append_and_sync(&Vec::from_iter((0..150).map(build_record))).unwrap();
    disk.set_unreadable_offset(FIRST_SEGMENT, 5000);
    for expected_count in [2, 0] {
        let (directory, mut sequences) = (open_directory(&disk, &build_owner()).unwrap(), Vec::new());
        let (_, corruptions) = Log::open(directory, OPTIONS, |record| sequences.push(record.sequence)).unwrap();
        // Records of 76 bytes start at offset 304, and the page has the offsets 4096..8192.
        assert_eq!((sequences, corruptions.len()), ((0..49).chain(104..150).collect(), expected_count));
        assert_eq!(list_quarantined_files(&*disk).unwrap(), [format!("quarantine.0.{FIRST_SEGMENT}")]);
    }
}

#[test]
fn reports_no_damage_after_a_read_outage_of_any_start_and_length() {
    for (success_count, failure_count) in (0..30).flat_map(|start| (1..20).map(move |length| (start, length))) {
        let disk = create_disk(Some(&build_owner()), 1);
        disk.schedule_read_outage(success_count, failure_count);
        if let Ok(directory) = open_directory(&disk, &build_owner()) {
            let result = CheckpointReader::open(directory.clone()).and_then(|reader| reader.unwrap().read_chunk());
            assert!(!matches!(result, Err(CheckpointError::Corrupt(_))), "{success_count}, {failure_count}");
            assert!(Log::open(directory, OPTIONS, drop).map_or(true, |(_, corruptions)| corruptions.is_empty()));
        }
        disk.schedule_read_outage(0, 0);
        assert_files(open_directory(&disk, &build_owner()).unwrap());
    }
}

#[test]
fn migration_converts_no_file_before_the_identity() {
    for (seed, operation_count) in (0..5).flat_map(|seed| (0..40).map(move |count| (seed, count))) {
        let disk = create_disk(None, seed);
        disk.lose_power();
        let old_files = read_files(&*disk);
        disk.crash_after_operations(Some(operation_count));
        let _ = Migration::find(&*disk, &build_owner()).unwrap().unwrap().convert_files();
        disk.lose_power();
        let files = read_files(&*disk);
        let is_unchanged = |name: &str| files[name] == old_files[name];
        assert!(!is_unchanged(IDENTITY_FILE) || old_files.keys().all(|name| is_unchanged(name)), "{operation_count}");
    }
}

#[test]
fn ignores_the_deletion_of_a_copy_under_another_name() {
    for name in ["checkpoint-old", "checkpoint2", "log-1", "log-000000000001-copy", "cold-1", "identity_backup"] {
        let disk = create_disk(Some(&build_owner()), 1);
        disk.create_file(name).unwrap().write_all_at(&read_files(&*disk)["checkpoint"], 0).unwrap();
        let directory = open_directory(&disk, &build_owner()).unwrap();
        disk.remove_file(name).unwrap();
        directory.verify_files().unwrap();
        assert_files(open_directory(&disk, &build_owner()).unwrap());
    }
}
