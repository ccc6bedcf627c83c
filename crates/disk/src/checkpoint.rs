//! The checkpoint file: compressed chunks and an end marker, replaced atomically. A backup has the same layout.

use std::io;
use std::sync::{Arc, mpsc};

use crate::compression::{ChunkCompressor, encode_literal_header};
use crate::file_system::{WRITEBACK_BYTES, install_file};
use crate::header::{HEADER_BYTES, Magic, compute_checksum, decode_header, encode_header, read_u32};
use crate::parity::{append_parity, repair_segment};
use crate::{COLD_FILE_PREFIX, File, FileSystem, quarantine_files};

pub(crate) const MAGIC: &Magic = b"LTCHCKPT";
pub(crate) const NAME: &str = "checkpoint";

/// The maximum uncompressed size of a chunk.
pub const MAX_CHUNK_BYTES: usize = 1 << 30;

/// The checksum, the compressed length and the uncompressed length.
const CHUNK_HEADER_BYTES: usize = 12;

/// The uncompressed length of the end marker.
const END_MARKER_LENGTH: u32 = u32::MAX;

const MAX_COMPRESSION_RATIO: usize = 255;

/// About 4 MiB.
const READ_AHEAD_CHUNK_COUNT: usize = 64;
const RELEASE_STEP_BYTES: u64 = 16 << 20;

/// Writes a checkpoint, which replaces the previous one atomically in `finish`. Dropping it removes the partial file.
///
/// A directory has at most one writer at a time.
pub struct CheckpointWriter {
    file_system: Arc<dyn FileSystem>,
    file: Box<dyn File>,
    name: String,
    partial_name: String,
    salt: u64,
    length: u64,
    buffer: Vec<u8>,
    compressor: ChunkCompressor,
    /// After a failed sync, a later one can succeed although data was lost.
    has_failed: bool,
    /// Whether each write is a segment with its parity. A reader must then know the offset of each chunk.
    pub(crate) has_parity: bool,
    /// Whether all further chunks belong to the current segment, so that a reader finds them in sequence.
    pub(crate) is_in_last_segment: bool,
}

impl CheckpointWriter {
    pub fn create(file_system: Arc<dyn FileSystem>) -> io::Result<CheckpointWriter> {
        CheckpointWriter::create_named(file_system, MAGIC, NAME.to_owned())
    }

    pub(crate) fn create_named(
        file_system: Arc<dyn FileSystem>,
        magic: &Magic,
        name: String,
    ) -> io::Result<CheckpointWriter> {
        let partial_name = format!("{name}.partial");
        let file = file_system.create_file(&partial_name)?;
        let salt = file_system.generate_salt();
        let buffer = encode_header(magic, salt);
        Ok(CheckpointWriter {
            file_system,
            file,
            name,
            partial_name,
            salt,
            length: 0,
            buffer,
            compressor: ChunkCompressor::default(),
            has_failed: false,
            has_parity: false,
            is_in_last_segment: false,
        })
    }

    pub(crate) fn get_salt(&self) -> u64 {
        self.salt
    }

    /// Returns the offset of the next chunk.
    pub(crate) fn get_next_offset(&self) -> u64 {
        self.length + self.buffer.len() as u64
    }

    /// Compresses, checksums and writes one chunk.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.append_chunk(chunk, true)
    }

    /// Like `write_chunk`, for a chunk that says nothing about how well its neighbors compress.
    pub(crate) fn write_uncompressed_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.append_chunk(chunk, false)
    }

    fn append_chunk(&mut self, chunk: &[u8], should_compress: bool) -> io::Result<()> {
        self.check_not_failed()?;
        self.has_failed = true;
        if chunk.len() > MAX_CHUNK_BYTES {
            let message = format!("checkpoint chunk of {} bytes exceeds the limit of {MAX_CHUNK_BYTES}", chunk.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let (head, tail) = match should_compress {
            true => self.compressor.compress_chunk(chunk),
            false => (encode_literal_header(chunk.len()), chunk),
        };
        self.encode_chunk([&head, tail], chunk.len() as u32);
        if self.buffer.len() as u64 >= WRITEBACK_BYTES && !self.is_in_last_segment {
            self.end_segment(false);
            for part in self.buffer.chunks(2 * WRITEBACK_BYTES as usize) {
                self.file.write_all_at(part, self.length)?;
                self.file.sync_data()?;
                self.length += part.len() as u64;
            }
            self.buffer.clear();
            self.file.evict_cache()?;
        }
        self.has_failed = false;
        Ok(())
    }

    fn end_segment(&mut self, is_last: bool) {
        if self.has_parity {
            append_parity(&mut self.buffer, self.salt, self.length, is_last);
        }
    }

    fn write_end_marker(&mut self) -> io::Result<()> {
        self.check_not_failed()?;
        self.encode_chunk([&[], &[]], END_MARKER_LENGTH);
        self.end_segment(true);
        self.file.write_all_at(&self.buffer, self.length)
    }

    /// Like `finish_file` for a new name, but only the next sync of the directory makes that name durable.
    pub(crate) fn finish_contents(mut self) -> io::Result<()> {
        self.write_end_marker()?;
        self.file.sync_data()?;
        self.file_system.rename_file(&self.partial_name, &self.name)
    }

    pub fn finish_file(mut self) -> io::Result<()> {
        self.write_end_marker()?;
        if self.name == NAME {
            // The names of its cold files become durable first.
            self.file_system.sync_directory()?;
        }
        let previous = self.file_system.open_file(&self.name)?;
        install_file(&*self.file_system, &*self.file, &self.partial_name, &self.name)?;
        // After an error, closing the file releases the remaining blocks at once.
        let _ = previous.as_deref().map(release_blocks);
        Ok(())
    }

    fn check_not_failed(&self) -> io::Result<()> {
        if self.has_failed { Err(io::Error::other("an earlier write to this checkpoint failed")) } else { Ok(()) }
    }

    fn encode_chunk(&mut self, [head, tail]: [&[u8]; 2], uncompressed_length: u32) {
        let lengths = [((head.len() + tail.len()) as u32).to_le_bytes(), uncompressed_length.to_le_bytes()];
        let offset = self.get_next_offset();
        self.buffer.extend(compute_checksum(self.salt, offset, &[lengths.as_flattened(), head, tail]).to_le_bytes());
        self.buffer.extend_from_slice(lengths.as_flattened());
        self.buffer.extend_from_slice(head);
        self.buffer.extend_from_slice(tail);
    }
}

/// Shrinks a replaced file in steps. Releasing a gigabyte at once stalls log syncs for tens of milliseconds.
pub(crate) fn release_blocks(file: &dyn File) -> io::Result<()> {
    for step_index in (1..file.get_size()?.div_ceil(RELEASE_STEP_BYTES)).rev() {
        file.truncate_unlinked(step_index * RELEASE_STEP_BYTES)?;
        file.sync_data()?;
    }
    Ok(())
}

impl Drop for CheckpointWriter {
    fn drop(&mut self) {
        // A partial file that remains is replaced by the next writer.
        let _ = self.file_system.remove_file(&self.partial_name);
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    /// Bytes are wrong or permanently unreadable. The replica quarantines the checkpoint and repairs itself from its peers.
    #[error("{0}")]
    Corrupt(String),
    /// The replica must not start: the disk fails, or the file has a format version from a later release.
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct CheckpointReader {
    file: Box<dyn File>,
    /// What error messages call the file.
    kind: &'static str,
    size: u64,
    salt: u64,
    offset: u64,
}

impl CheckpointReader {
    /// Returns `None` if there is no checkpoint.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Option<CheckpointReader>, CheckpointError> {
        let Some(file) = file_system.open_file(NAME)? else { return Ok(None) };
        // The previous process may have crashed after the rename, and the caller deletes log segments on this evidence.
        file_system.sync_directory()?;
        CheckpointReader::read_header(file, MAGIC, NAME).map(Some)
    }

    pub(crate) fn read_header(
        file: Box<dyn File>,
        magic: &Magic,
        kind: &'static str,
    ) -> Result<CheckpointReader, CheckpointError> {
        let mut reader = CheckpointReader { size: file.get_size()?, file, kind, salt: 0, offset: HEADER_BYTES as u64 };
        let header = reader.read_range(0, HEADER_BYTES)?;
        reader.salt =
            decode_header(magic, kind, &header)?.ok_or_else(|| reader.describe_corruption(0, "invalid header"))?;
        Ok(reader)
    }

    fn describe_corruption(&self, offset: u64, reason: &str) -> CheckpointError {
        CheckpointError::Corrupt(format!("the {} is corrupt at offset {offset}: {reason}", self.kind))
    }

    /// Returns the chunks in the order of writing, and `None` only after a valid end marker.
    pub fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, CheckpointError> {
        let mut offset = self.offset;
        self.read_chunk_at(&mut offset).inspect(|_| self.offset = offset)
    }

    /// Calls `visit_chunk` with each remaining chunk, up to the first error. Unless `is_deterministic`, another thread
    /// reads and decompresses the next chunks meanwhile.
    pub fn visit_chunks(
        mut self,
        is_deterministic: bool,
        mut visit_chunk: impl FnMut(&[u8]) -> Result<(), CheckpointError>,
    ) -> Result<(), CheckpointError> {
        let mut results = std::iter::from_fn(|| self.read_chunk().transpose());
        let visit_result = |result: Result<Vec<u8>, CheckpointError>| visit_chunk(&result?);
        if is_deterministic {
            return results.try_for_each(visit_result);
        }
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(READ_AHEAD_CHUNK_COUNT);
            let send_results = move || {
                for result in results {
                    let is_failed = result.is_err();
                    if sender.send(result).is_err() || is_failed {
                        break;
                    }
                }
            };
            std::thread::Builder::new().name("read-ahead".to_owned()).spawn_scoped(scope, send_results)?;
            receiver.into_iter().try_for_each(visit_result)
        })
    }

    pub fn get_salt(&self) -> u64 {
        self.salt
    }

    /// Returns the offset of the chunk that `read_chunk` returns next.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// The file must have no name any more.
    pub(crate) fn release_blocks(self) -> io::Result<()> {
        release_blocks(&*self.file)
    }

    /// Reads the chunk at `*cursor`, and advances `cursor` past it.
    pub fn read_chunk_at(&self, cursor: &mut u64) -> Result<Option<Vec<u8>>, CheckpointError> {
        let offset = *cursor;
        let header = self.read_range(offset, CHUNK_HEADER_BYTES)?;
        let compressed = self.read_range(offset + CHUNK_HEADER_BYTES as u64, read_u32(&header, 4) as usize)?;
        if compute_checksum(self.salt, offset, &[&header[4..], &compressed]) != read_u32(&header, 0) {
            return Err(self.describe_corruption(offset, "checksum mismatch"));
        }
        let length = match read_u32(&header, 8) {
            END_MARKER_LENGTH => return Ok(None),
            length => length as usize,
        };
        if length > MAX_CHUNK_BYTES.min(compressed.len() * MAX_COMPRESSION_RATIO) {
            return Err(self.describe_corruption(offset, &format!("chunk length {length} is out of range")));
        }
        let mut chunk = vec![0; length];
        if lz4_flex::block::decompress_into(&compressed, &mut chunk).ok() != Some(length) {
            return Err(self.describe_corruption(offset, "invalid compressed data"));
        }
        *cursor += (CHUNK_HEADER_BYTES + compressed.len()) as u64;
        Ok(Some(chunk))
    }

    /// Like `read_chunk_at`, for the file `name`, which has parity. A corrupt chunk is repaired if that suffices.
    pub(crate) fn read_or_repair_chunk(
        &self,
        name: &str,
        cursor: &mut u64,
    ) -> Result<Option<Vec<u8>>, CheckpointError> {
        let result = self.read_chunk_at(cursor);
        let Err(CheckpointError::Corrupt(reason)) = &result else { return result };
        match repair_segment(&*self.file, self.salt, *cursor) {
            Ok(0) => {}
            Ok(sector_count) => tracing::warn!(name, sector_count, reason, "repaired a file from its parity"),
            Err(error) => tracing::warn!(name, %error, "cannot repair a file from its parity"),
        }
        // Another thread may have repaired it.
        self.read_chunk_at(cursor)
    }

    fn read_range(&self, offset: u64, length: usize) -> Result<Vec<u8>, CheckpointError> {
        if offset.saturating_add(length as u64) > self.size {
            return Err(self.describe_corruption(offset, &format!("{length} bytes extend past the end of the file")));
        }
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(bytes),
            Err(error) if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) => {
                Err(self.describe_corruption(offset, &error.to_string()))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Quarantines the cold files, and then the checkpoint, if there is one.
pub fn quarantine_checkpoint(file_system: &dyn FileSystem) -> io::Result<()> {
    quarantine_files(file_system, |name| name.starts_with(COLD_FILE_PREFIX))?;
    quarantine_files(file_system, |name| name == NAME)
}
