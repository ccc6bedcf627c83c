//! The write-ahead log and checkpoint files.
#![allow(unused_variables, dead_code)]

use std::io;
use std::sync::Arc;

use bytes::Bytes;

/// The files of one data directory. The simulator supplies an implementation that loses unsynced writes.
pub trait FileSystem: Send + Sync {}

/// One log record. `stream` and `sequence` decide when its segment can be deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    pub stream: u64,
    pub sequence: u64,
    pub payload: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    pub segment_bytes: u64,
}

pub struct Log {}

impl Log {
    /// Passes every intact record to `visit`, oldest first, and makes what it read durable. Returns a description of
    /// each corrupt range that it skipped. A torn tail is not corruption.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: LogOptions,
        visit: impl FnMut(LogRecord),
    ) -> io::Result<(Log, Vec<String>)> {
        todo!()
    }

    /// Writes `records` and syncs them. After an error the segment is abandoned, and the next call starts a new one.
    pub fn append_and_sync(&mut self, records: &[LogRecord]) -> io::Result<()> {
        todo!()
    }

    /// Deletes each full segment in which `is_obsolete(stream, highest_sequence)` holds for every stream.
    pub fn delete_segments(&mut self, is_obsolete: impl Fn(u64, u64) -> bool) -> io::Result<()> {
        todo!()
    }

    pub fn get_size(&self) -> u64 {
        todo!()
    }
}

/// Writes a checkpoint, which replaces the previous one atomically in `finish`. Dropping it removes the partial file.
pub struct CheckpointWriter {}

impl CheckpointWriter {
    pub fn create(file_system: Arc<dyn FileSystem>) -> io::Result<CheckpointWriter> {
        todo!()
    }

    /// Compresses, checksums and writes one chunk.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        todo!()
    }

    pub fn finish(self) -> io::Result<()> {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    /// The replica discards the checkpoint and repairs itself from its peers.
    #[error("{0}")]
    Corrupt(String),
    /// The replica must not start: an I/O error, or a format version from a later release.
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct CheckpointReader {}

impl CheckpointReader {
    /// Returns `None` if there is no checkpoint.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Option<CheckpointReader>, CheckpointError> {
        todo!()
    }

    /// Returns the chunks in the order of writing, and `None` only after a valid end marker.
    pub fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, CheckpointError> {
        todo!()
    }
}
