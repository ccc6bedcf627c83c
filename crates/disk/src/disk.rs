//! A data directory on a real disk.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::cold::is_cold_file_name;
use crate::cold_descriptors::ReopenableFile;
use crate::{File, FileSystem};

/// A process that was just killed holds its lock until the kernel has released its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// A failed read is repeated for this long, because network storage has short outages that damage nothing.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// A directory that this value locks exclusively until it is dropped.
pub struct DiskFileSystem {
    path: PathBuf,
    directory: fs::File,
}

impl DiskFileSystem {
    /// Creates the directory if it does not exist. Fails if another `DiskFileSystem`, in any process, has it open.
    pub fn open(path: impl AsRef<Path>) -> io::Result<DiskFileSystem> {
        let path = std::path::absolute(path)?;
        let directory = create_durable_directory(&path, 0o777)
            .and_then(|()| fs::File::open(&path))
            .map_err(|error| add_context(error, "open directory", &path))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match directory.try_lock() {
                Ok(()) => return Ok(DiskFileSystem { path, directory }),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(10));
                }
                Err(TryLockError::WouldBlock) => {
                    let message = format!("data directory {path:?} is locked by another process");
                    return Err(io::Error::new(ErrorKind::ResourceBusy, message));
                }
                Err(TryLockError::Error(error)) => return Err(add_context(error, "lock", &path)),
            }
        }
    }

    /// Opens an existing directory that other processes may use too.
    pub(crate) fn open_unlocked(path: &Path) -> io::Result<DiskFileSystem> {
        let directory = fs::File::open(path).map_err(|error| add_context(error, "open directory", path))?;
        Ok(DiskFileSystem { path: path.to_owned(), directory })
    }
}

pub(crate) fn open_read_only(path: &Path) -> io::Result<Box<dyn File>> {
    Ok(Box::new(DiskFile::open_read_only(path)?))
}

/// Creates `path` and its missing ancestors with the permissions `mode`, and makes their names durable.
///
/// A process may have been killed before it synced the last directory that it created, so the name of the deepest
/// existing one is synced too, unless this user may not read its parent.
pub fn create_durable_directory(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    let is_new = !path.is_dir();
    if is_new {
        create_durable_directory(parent, mode)?;
        fs::DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    }
    match fs::File::open(parent).and_then(|parent| count_failure(parent.sync_all())) {
        Err(error) if !is_new && is_sync_unsupported(&error) => Ok(()),
        result => result,
    }
}

static FAILED_SYNC_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how many syncs of this process have failed, not counting those that a file system does not support.
pub fn get_failed_sync_count() -> u64 {
    FAILED_SYNC_COUNT.load(Ordering::Relaxed)
}

fn count_failure(sync_result: io::Result<()>) -> io::Result<()> {
    let is_failure = sync_result.as_ref().is_err_and(|error| !is_sync_unsupported(error));
    FAILED_SYNC_COUNT.fetch_add(is_failure.into(), Ordering::Relaxed);
    sync_result
}

/// A read-only file system can reject a sync as an invalid operation.
fn is_sync_unsupported(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem)
}

fn add_context(error: io::Error, operation: &str, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {operation} {path:?}: {error}"))
}

impl FileSystem for DiskFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.remove_file(name)?;
        Ok(Box::new(DiskFile::open(self.path.join(name), fs::OpenOptions::new().create_new(true).mode(0o600))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        match DiskFile::open(self.path.join(name), &mut fs::OpenOptions::new()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result if is_cold_file_name(name) => Ok(Some(Box::new(ReopenableFile::new(result?)))),
            result => Ok(Some(Box::new(result?))),
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)
            .and_then(|entries| entries.collect::<io::Result<Vec<_>>>())
            .map_err(|error| add_context(error, "list", &self.path))?;
        let files = entries.iter().filter(|entry| !entry.path().is_dir());
        let mut names: Vec<_> = files.filter_map(|entry| entry.file_name().into_string().ok()).collect();
        names.sort();
        Ok(names)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let source = self.path.join(source);
        fs::rename(&source, self.path.join(destination)).map_err(|error| add_context(error, "rename", &source))
    }

    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let source = self.path.join(source);
        fs::hard_link(&source, self.path.join(destination)).map_err(|error| add_context(error, "link", &source))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(add_context(error, "remove", &path)),
            _ => Ok(()),
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        count_failure(self.directory.sync_all()).map_err(|error| add_context(error, "sync", &self.path))
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let status =
            rustix::fs::fstatvfs(&self.directory).map_err(|error| add_context(error.into(), "stat", &self.path))?;
        Ok(status.f_bavail.saturating_mul(status.f_frsize))
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }

    fn is_deterministic(&self) -> bool {
        false
    }
}

pub(crate) struct DiskFile {
    file: fs::File,
    /// The path at the time of opening.
    pub path: PathBuf,
}

impl DiskFile {
    /// Opens `path` for reading and writing.
    pub fn open(path: PathBuf, options: &mut fs::OpenOptions) -> io::Result<DiskFile> {
        let file = options.read(true).write(true).open(&path).map_err(|error| add_context(error, "open", &path))?;
        Ok(DiskFile { file, path })
    }

    pub fn open_read_only(path: &Path) -> io::Result<DiskFile> {
        let file = fs::File::open(path).map_err(|error| add_context(error, "open", path))?;
        Ok(DiskFile { file, path: path.to_owned() })
    }
}

/// Repeats `read` for up to `READ_RETRY_TIMEOUT`, unless its error is permanent.
pub(crate) fn retry_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut deadline = None;
    loop {
        let result = read();
        let Err(error) = &result else { return result };
        let now = Instant::now();
        if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::IsADirectory | ErrorKind::NotFound)
            || now >= *deadline.get_or_insert(now + READ_RETRY_TIMEOUT)
        {
            return result;
        }
        std::thread::sleep(READ_RETRY_INTERVAL);
    }
}

impl File for DiskFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(|error| add_context(error, "stat", &self.path))?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        retry_read(|| self.file.read_exact_at(buffer, offset)).map_err(|error| add_context(error, "read", &self.path))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(|error| add_context(error, "write", &self.path))
    }

    fn truncate_unlinked(&self, size: u64) -> io::Result<()> {
        // A file that an operator has hard-linked, as a backup for example, must keep its contents.
        let result = (self.file.metadata())
            .and_then(|metadata| if metadata.nlink() == 0 { self.file.set_len(size) } else { Ok(()) });
        result.map_err(|error| add_context(error, "truncate", &self.path))
    }

    fn sync_data(&self) -> io::Result<()> {
        count_failure(self.file.sync_data()).map_err(|error| add_context(error, "sync", &self.path))
    }

    fn evict_cache(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)
            .map_err(|error| add_context(error.into(), "evict the cache of", &self.path))?;
        Ok(())
    }

    fn has_original_name(&self) -> io::Result<bool> {
        let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(&self.path).and_then(|named| Ok(get_inode(named) == get_inode(self.file.metadata()?))) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => result.map_err(|error| add_context(error, "stat", &self.path)),
        }
    }
}
