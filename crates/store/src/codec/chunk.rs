//! The format of a snapshot chunk: a version byte, then records.
//!
//! A record is a varint (its payload length times 2, plus 1 if a table ordinal follows), the ordinal, a front-coded
//! name, and a payload whose format depends on the table. A large value spans several records, each of which can be
//! joined alone. In a stamped chunk, a [`Stamp`] follows each payload. Files and the transport add checksums.

use std::collections::VecDeque;
use std::num::NonZeroU8;

use latchdb_encoding::{Reader, put_varint};

use super::DecodeError;
use super::name::{NameDecoder, NameEncoder, NameSpan};
use crate::table::table_id::TableId;
use crate::table::{CACHE_LINE_BYTES, prefetch_address};

pub(super) const CHUNK_VERSION: u8 = 1;
const STAMPED_CHUNK_VERSION: u8 = 2;

/// The epoch that a record gets when it is installed.
pub type Stamp = NonZeroU8;

/// A chunk is complete at this size. Installing one takes well under a millisecond for typical keys.
const CHUNK_BYTES: usize = 64 << 10;
/// How far a reader prefetches ahead.
const PREFETCH_BYTES: usize = 2 << 10;

/// Cuts a sequence of records into chunks.
#[derive(Default)]
pub struct ChunkWriter {
    /// The stamp of the next records. Either every record has one, or none.
    pub stamp: Option<Stamp>,
    complete_chunks: VecDeque<Vec<u8>>,
    chunk: Vec<u8>,
    table: Option<TableId>,
    names: NameEncoder,
}

impl ChunkWriter {
    pub fn put_record(&mut self, table: TableId, name: &[u8], payload: &[u8]) {
        self.put_record_with(table, name, |output| output.extend_from_slice(payload));
    }

    /// `write_payload` appends the payload to its argument. Returns the size of the payload.
    #[inline(always)]
    pub fn put_record_with(&mut self, table: TableId, name: &[u8], write_payload: impl FnOnce(&mut Vec<u8>)) -> usize {
        let payload_size = self.append_record(table, name, write_payload);
        if self.chunk.len() >= CHUNK_BYTES {
            self.complete_chunk();
            self.chunk.reserve(CHUNK_BYTES + CHUNK_BYTES / 64);
        }
        payload_size
    }

    /// Adds a record that is in the same chunk as the next one.
    #[cold]
    pub fn put_prefix_record(&mut self, table: TableId, name: &[u8], payload: &[u8]) {
        self.append_record(table, name, |output| output.extend_from_slice(payload));
    }

    #[inline(always)]
    fn append_record(&mut self, table: TableId, name: &[u8], write_payload: impl FnOnce(&mut Vec<u8>)) -> usize {
        let has_ordinal = self.table != Some(table);
        if has_ordinal && self.table.replace(table).is_none() {
            self.chunk.push(if self.stamp.is_some() { STAMPED_CHUNK_VERSION } else { CHUNK_VERSION });
        }
        // The first varint usually has one byte.
        let header_offset = self.chunk.len();
        self.chunk.push(0);
        if has_ordinal {
            put_varint(&mut self.chunk, table.get_ordinal().into());
        }
        self.names.put_name(&mut self.chunk, name);
        let payload_offset = self.chunk.len();
        write_payload(&mut self.chunk);
        let payload_size = self.chunk.len() - payload_offset;
        match 2 * payload_size as u64 + u64::from(has_ordinal) {
            header @ 0..0x80 => self.chunk[header_offset] = header as u8,
            header => self.write_long_header(header_offset, header),
        }
        if let Some(stamp) = self.stamp {
            self.chunk.push(stamp.get());
        }
        payload_size
    }

    /// Replaces the byte at `offset` with the varint `header`.
    fn write_long_header(&mut self, offset: usize, header: u64) {
        let end = self.chunk.len();
        put_varint(&mut self.chunk, header >> 7);
        let added_size = self.chunk.len() - end;
        self.chunk[offset] = header as u8 | 0x80;
        self.chunk[offset + 1..].rotate_right(added_size);
    }

    /// Completes the current chunk, unless it is empty.
    #[cold]
    pub fn complete_chunk(&mut self) {
        if self.table.take().is_some() {
            self.complete_chunks.push_back(std::mem::take(&mut self.chunk));
            self.names.reset();
        }
    }

    pub fn take_chunk(&mut self) -> Option<Vec<u8>> {
        self.complete_chunks.pop_front()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.complete_chunks.len() * CHUNK_BYTES + self.chunk.len()
    }
}

#[derive(Clone, Copy)]
pub struct ChunkRecord<'a> {
    pub table: TableId,
    pub name: NameSpan,
    pub payload: &'a [u8],
    pub stamp: Option<Stamp>,
}

/// Yields the table and the end offset of each of the first few records of `chunk`.
pub fn sample_records(chunk: &[u8]) -> impl Iterator<Item = (TableId, usize)> {
    const SAMPLE_LENGTH: usize = 32;
    let (mut reader, mut names) = (ChunkReader::new(chunk).ok(), Box::<NameDecoder>::default());
    let read_record = move || {
        let reader = reader.as_mut()?;
        names.begin_group();
        Some((reader.read_record(&mut names)?.table, chunk.len() - reader.reader.get_remainder().len()))
    };
    std::iter::from_fn(read_record).take(SAMPLE_LENGTH)
}

pub struct ChunkReader<'a> {
    reader: Reader<'a>,
    table: Option<TableId>,
    is_stamped: bool,
}

impl<'a> ChunkReader<'a> {
    pub fn new(chunk: &'a [u8]) -> Result<ChunkReader<'a>, DecodeError> {
        match chunk.split_first() {
            Some((&version @ (CHUNK_VERSION | STAMPED_CHUNK_VERSION), records)) => Ok(ChunkReader {
                reader: Reader::new(records),
                table: None,
                is_stamped: version == STAMPED_CHUNK_VERSION,
            }),
            Some((version, _)) => Err(DecodeError::new(format!(
                "snapshot chunk has version {version}: expected {CHUNK_VERSION} or {STAMPED_CHUNK_VERSION}"
            ))),
            None => Err(DecodeError::new("snapshot chunk is empty")),
        }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.reader.is_empty()
    }

    /// Returns `None` if the record is corrupt.
    #[inline(always)]
    pub fn read_record(&mut self, names: &mut NameDecoder) -> Option<ChunkRecord<'a>> {
        // A chunk is rarely in the cache, and each record's address depends on the previous record's header.
        let ahead = self.reader.get_remainder().as_ptr().wrapping_add(PREFETCH_BYTES);
        [ahead, ahead.wrapping_add(CACHE_LINE_BYTES)].into_iter().for_each(prefetch_address);
        let header = self.reader.read_u32()? as usize;
        if header % 2 == 1 {
            self.table = Some(TableId::from_ordinal(self.reader.read_u32()?));
        }
        let name = names.read_name(&mut self.reader)?;
        let (payload, mut remainder) = self.reader.get_remainder().split_at_checked(header / 2)?;
        let stamp = if self.is_stamped { Some(Stamp::new(*remainder.split_off_first()?)?) } else { None };
        self.reader = Reader::new(remainder);
        Some(ChunkRecord { table: self.table?, name, payload, stamp })
    }
}
