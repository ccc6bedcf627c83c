//! Staged copies of another replica's files, under power loss and a full disk.

use std::sync::Arc;

use latchdb_disk::{
    BlockCursor, CheckpointReader, CheckpointWriter, ColdFile, ColdFileId, ColdLayout, ColdRecord, ColdWriter,
    DataDirectory, FileIdentity, FileSystem, MemoryFileSystem, Owner, StagingArea, activate_staged_files,
};

fn open_directory(disk: &Arc<MemoryFileSystem>, replica_name: &str) -> Arc<DataDirectory> {
    let owner = Owner { cluster_id: 1, genesis_hash: 2, replica_name: replica_name.into() };
    let (directory, damage) = DataDirectory::open(disk.clone(), &owner).unwrap();
    assert_eq!(damage, Vec::<String>::new());
    Arc::new(directory)
}

/// Writes the cold files 0 and 1, and a checkpoint with the chunk `contents` twice.
fn write_state(directory: &Arc<DataDirectory>, contents: &[u8]) -> Vec<ColdFileId> {
    let write_cold_file = |number| {
        let layout = ColdLayout::Paged { is_filter_loaded: false };
        let mut writer = ColdWriter::create(directory.clone(), number, 1, layout).unwrap();
        writer.write_record(ColdRecord { hash: 1, name: b"key", stamp: 1, body: contents }).unwrap();
        writer.finish_file().unwrap().get_id()
    };
    let ids = Vec::from_iter((0..2).map(write_cold_file));
    let mut writer = CheckpointWriter::create(directory.clone()).unwrap();
    (0..2).for_each(|_| writer.write_chunk(contents).unwrap());
    writer.finish_file().unwrap();
    ids
}

/// Returns `None` after the first error.
fn copy_state(source: &Arc<DataDirectory>, ids: &[ColdFileId], destination: Arc<DataDirectory>) -> Option<()> {
    let staging = StagingArea { file_system: destination, source_id: 7 };
    let salt = CheckpointReader::open(source.clone()).unwrap().unwrap().get_salt();
    let cold_files = Vec::from_iter(ids.iter().copied().map(FileIdentity::Cold));
    for &identity in cold_files.iter().chain(&[FileIdentity::Checkpoint { salt }]) {
        let contents = identity.read_piece(&**source, 0, identity.read_size(&**source).unwrap() as usize).unwrap();
        let (head, tail) = contents.split_at(60);
        staging.append_pieces(identity, 0, &[head]).ok()?;
        staging.append_pieces(identity, 60, &[tail]).ok()?;
    }
    let mut reader = staging.open_checkpoint(salt).ok()?;
    reader.read_chunk().ok()?;
    staging.commit_files(b"first", reader, &cold_files).ok()
}

#[test]
fn power_loss_at_any_step_leaves_the_old_or_the_new_state() {
    let source = open_directory(&Arc::new(MemoryFileSystem::new(1_000)), "eu-1");
    let new_ids = write_state(&source, b"new");
    let mut outcomes = Vec::new();
    for (operation_count, seed) in (0..70).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let disk = Arc::new(MemoryFileSystem::new(seed));
        let directory = open_directory(&disk, "eu-2");
        let old_ids = write_state(&directory, b"old");
        disk.crash_after_operations(Some(operation_count));
        let is_activated = copy_state(&source, &new_ids, directory.clone())
            .is_some_and(|()| activate_staged_files(&*directory).is_ok());
        disk.lose_power();

        let directory = open_directory(&disk, "eu-2");
        disk.set_full(true);
        activate_staged_files(&*directory).unwrap();
        let mut reader = CheckpointReader::open(directory.clone()).unwrap().unwrap();
        let chunks = Vec::from_iter(std::iter::from_fn(|| reader.read_chunk().unwrap()));
        let is_new = chunks == [&b"first"[..], b"new"];
        assert!(is_new || !is_activated && chunks == [b"old"; 2], "{chunks:?} after {operation_count} operations");
        for &id in if is_new { &new_ids } else { &old_ids } {
            let block = ColdFile::open(&*directory, id).unwrap().read_next_block(&mut BlockCursor::default());
            assert_eq!(block.unwrap().unwrap().iter_records().next().unwrap().body, chunks[1]);
        }
        outcomes.push((is_new, is_activated));
    }
    assert!([(false, false), (true, false), (true, true)].iter().all(|outcome| outcomes.contains(outcome)));
}

#[test]
fn replaced_checkpoint_is_not_read() {
    let source = open_directory(&Arc::new(MemoryFileSystem::new(0)), "eu-1");
    write_state(&source, b"old");
    let identity =
        FileIdentity::Checkpoint { salt: CheckpointReader::open(source.clone()).unwrap().unwrap().get_salt() };
    assert!(identity.read_piece(&*source, 0, 60).is_ok());
    write_state(&source, b"new");
    assert!(identity.read_piece(&*source, 0, 60).is_err());
}

#[test]
fn commit_fails_without_a_cold_file_of_its_checkpoint() {
    let source = open_directory(&Arc::new(MemoryFileSystem::new(0)), "eu-1");
    let ids = write_state(&source, b"new");
    let destination = open_directory(&Arc::new(MemoryFileSystem::new(1)), "eu-2");
    let staging = StagingArea { file_system: destination.clone(), source_id: 7 };
    let reader = CheckpointReader::open(source).unwrap().unwrap();
    assert!(staging.commit_files(b"first", reader, &[FileIdentity::Cold(ids[0])]).is_err());
    activate_staged_files(&*destination).unwrap();
    assert!(destination.open_file("checkpoint").unwrap().is_none());
}
