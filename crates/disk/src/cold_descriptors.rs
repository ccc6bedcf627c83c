//! Bounds the descriptors that cold files keep open, since their number grows with the keyspaces and the data.

use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::File;
use crate::disk::{DiskFile, retry_read};

/// The number of descriptors that the cold files of a process can always keep.
const RESERVED_COLD_DESCRIPTOR_COUNT: usize = 64;

static SPARE_DESCRIPTOR_COUNT: AtomicUsize = AtomicUsize::new(0);
static HELD_DESCRIPTOR_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Lets the cold files of this process keep `spare_count` descriptors beyond the reserved ones.
pub fn set_spare_descriptor_count(spare_count: usize) {
    SPARE_DESCRIPTOR_COUNT.store(spare_count, Ordering::Relaxed);
}

/// A file that counts toward `HELD_DESCRIPTOR_COUNT`.
struct HeldFile(DiskFile);

impl Drop for HeldFile {
    fn drop(&mut self) {
        HELD_DESCRIPTOR_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A complete cold file, which keeps its name for as long as it is read. Beyond the limit, each operation opens it again.
pub(crate) struct ReopenableFile {
    path: PathBuf,
    held: OnceLock<HeldFile>,
}

impl ReopenableFile {
    pub fn new(file: DiskFile) -> ReopenableFile {
        let reopenable = ReopenableFile { path: file.path.clone(), held: OnceLock::new() };
        reopenable.keep_or_close(file);
        reopenable
    }

    fn keep_or_close(&self, file: DiskFile) {
        let limit = SPARE_DESCRIPTOR_COUNT.load(Ordering::Relaxed).saturating_add(RESERVED_COLD_DESCRIPTOR_COUNT);
        let increment_count = |count| (count < limit).then_some(count + 1);
        if HELD_DESCRIPTOR_COUNT.try_update(Ordering::Relaxed, Ordering::Relaxed, increment_count).is_ok() {
            // Another thread may have been first.
            let _ = self.held.set(HeldFile(file));
        }
    }

    /// Write access only serves to release the blocks in steps, so a file system that has become read-only fails no read.
    fn reopen_file(&self) -> io::Result<DiskFile> {
        DiskFile::open(self.path.clone(), &mut std::fs::OpenOptions::new())
            .or_else(|_| DiskFile::open_read_only(&self.path))
    }

    fn run_operation<T>(&self, operation: impl FnOnce(&DiskFile) -> io::Result<T>) -> io::Result<T> {
        if let Some(HeldFile(file)) = self.held.get() {
            return operation(file);
        }
        let file = retry_read(|| self.reopen_file())?;
        let result = operation(&file);
        self.keep_or_close(file);
        result
    }
}

impl File for ReopenableFile {
    fn get_size(&self) -> io::Result<u64> {
        self.run_operation(DiskFile::get_size)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.run_operation(|file| file.read_exact_at(buffer, offset))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.run_operation(|file| file.write_all_at(bytes, offset))
    }

    fn truncate_unlinked(&self, size: u64) -> io::Result<()> {
        self.run_operation(|file| file.truncate_unlinked(size))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.run_operation(DiskFile::sync_data)
    }

    fn evict_cache(&self) -> io::Result<()> {
        self.run_operation(DiskFile::evict_cache)
    }

    fn has_original_name(&self) -> io::Result<bool> {
        self.run_operation(DiskFile::has_original_name)
    }
}
