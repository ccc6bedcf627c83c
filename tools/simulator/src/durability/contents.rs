//! What the durable bytes of one disk hold.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use latchdb_command::{Frontier, StreamId};
use latchdb_disk::{FileSystem, LABEL_BYTES, MemoryFileSystem};
use latchdb_replica::{read_checkpointed_batch_counts, read_log_records};
use latchdb_stream::Record;

struct FileContents {
    version: (u64, u64),
    /// For a checkpoint, its number of batches of each stream.
    checkpoint: Frontier,
    /// For a log segment, the positions of its batches, in the order of writing.
    batches: Vec<(StreamId, u64)>,
}

impl FileContents {
    fn decode(name: &str, version: (u64, u64), bytes: &[u8]) -> FileContents {
        let directory = Arc::new(MemoryFileSystem::new(0));
        write_file(&directory, name, bytes.get(LABEL_BYTES..).unwrap_or_default());
        let records = read_log_records(directory.clone()).unwrap_or_default();
        FileContents {
            version,
            checkpoint: read_checkpointed_batch_counts(directory).unwrap_or_default(),
            batches: records
                .iter()
                .flat_map(Record::list_batches)
                .map(|batch| (batch.stream, batch.sequence))
                .collect(),
        }
    }

    fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.checkpoint.is_empty()
    }

    fn contains(&self, earlier_version: &FileContents) -> bool {
        self.batches.starts_with(&earlier_version.batches) && self.checkpoint.dominates(&earlier_version.checkpoint)
    }
}

#[derive(Clone, Default)]
pub struct DiskContents {
    files: BTreeMap<String, Rc<FileContents>>,
}

impl DiskContents {
    /// Decodes the files of `disk` that have changed since the previous call, which read the same disk. Returns
    /// whether one has lost a batch.
    pub fn read_disk(&mut self, disk: &MemoryFileSystem) -> bool {
        let (mut file_count, mut has_lost_batch) = (0, false);
        disk.visit_durable_files(|name, version, bytes| {
            file_count += 1;
            if self.files.get(name).is_none_or(|file| file.version != version) {
                let file = Rc::new(FileContents::decode(name, version, bytes));
                let previous = self.files.insert(name.to_owned(), file.clone());
                has_lost_batch |= previous.is_some_and(|previous| !file.contains(&previous));
            }
        });
        if file_count < self.files.len() {
            let mut deleted_files = std::mem::take(&mut self.files);
            disk.visit_durable_files(|name, _, _| self.files.extend(deleted_files.remove_entry(name)));
            has_lost_batch |= deleted_files.values().any(|file| !file.is_empty());
        }
        has_lost_batch
    }

    pub fn list_checkpoints(&self) -> impl Iterator<Item = &Frontier> {
        self.files.values().map(|file| &file.checkpoint).filter(|checkpoint| !checkpoint.is_empty())
    }

    pub fn list_logged_batches(&self) -> impl Iterator<Item = (StreamId, u64)> {
        self.files.values().flat_map(|file| file.batches.iter().copied())
    }

    /// Returns the names of the files that have a batch.
    pub fn list_data_files(&self) -> impl Iterator<Item = &str> {
        self.files.iter().filter(|(_, file)| !file.is_empty()).map(|(name, _)| name.as_str())
    }
}

/// Durably creates or replaces the file `name`. `disk` must have no fault.
pub fn write_file(disk: &MemoryFileSystem, name: &str, bytes: &[u8]) {
    let write = || {
        let file = disk.create_file(name)?;
        file.write_all_at(bytes, 0)?;
        file.sync_data()?;
        disk.sync_directory()
    };
    write().expect("a disk without faults can be written");
}
