//! Exclusive access to a data directory.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use latchdb_storage::FileSystem;

use crate::ServerError;

/// Holds an advisory lock on the directory itself, which the kernel releases when the process ends.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Creates the directory if it is absent. Fails at once if another process holds the lock.
    pub fn lock(path: &Path) -> Result<DataDirectory, ServerError> {
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path));
        let lock = lock.map_err(|error| ServerError::from_file(path, error))?;
        match lock.try_lock() {
            Ok(()) => Ok(DataDirectory { path: path.to_owned(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(ServerError::DataDirectoryLocked(path.to_owned())),
            Err(TryLockError::Error(error)) => Err(ServerError::from_file(path, error)),
        }
    }

    pub fn get_file_system(&self) -> Arc<dyn FileSystem> {
        todo!("{:?}", self.path)
    }
}
