//! A backup file: the layout of a checkpoint under its own magic, at any path.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use crate::disk::open_read_only;
use crate::header::Magic;
use crate::{CheckpointError, CheckpointReader, CheckpointWriter, DiskFileSystem};

const MAGIC: &Magic = b"LTCHBKUP";

/// Fails if `path` exists. The file appears there, complete and synced, in `CheckpointWriter::finish`.
pub fn create_backup_file(path: &Path) -> io::Result<CheckpointWriter> {
    let path = std::path::absolute(path)?;
    if path.try_exists()? {
        return Err(io::Error::new(ErrorKind::AlreadyExists, format!("{path:?} exists, and is not overwritten")));
    }
    let Some((directory, name)) = path.parent().zip(path.file_name().and_then(|name| name.to_str())) else {
        return Err(io::Error::new(ErrorKind::InvalidInput, format!("{path:?} does not end in a UTF-8 file name")));
    };
    CheckpointWriter::create_named(Arc::new(DiskFileSystem::open_unlocked(directory)?), MAGIC, name.to_owned())
}

pub fn open_backup_file(path: &Path) -> Result<CheckpointReader, CheckpointError> {
    CheckpointReader::read_header(open_read_only(path)?, MAGIC, "backup")
}
