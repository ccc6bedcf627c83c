//! Packs a snapshot chunk for a transfer between regions. `journal/delta-encoding.md` has the measurements.
//!
//! The fields of a record are a few bytes each and have different distributions, which defeats a general compressor. A
//! packed chunk is a version byte and one length-prefixed Zstandard frame for each [`Column`].

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Mutex;

use latchdb_encoding::{Reader, put_bytes};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, get_frame_content_size};

use super::DecodeError;
use super::chunk::CHUNK_VERSION;
use super::name::measure_name_suffix;
use crate::worker_thread::run_with_worker;

const PACKED_CHUNK_VERSION: u8 = 3;
/// Larger chunks are not packed, which bounds what a corrupt one can allocate.
const MAX_CHUNK_BYTES: usize = 1 << 20;
/// Packing a smaller chunk takes less time than waking the worker thread.
const MIN_WORKER_CHUNK_BYTES: usize = 16 << 10;
/// The tags and the length with which a cell starts, or most of a number.
const PAYLOAD_HEAD_BYTES: usize = 4;

#[derive(Clone, Copy)]
enum Column {
    Header,
    NameLengths,
    NameSuffix,
    PayloadHead,
    PayloadTail,
}

const COLUMN_COUNT: usize = Column::PayloadTail as usize + 1;

/// Copies records from `INPUTS` to `OUTPUTS` sequences of bytes. Each count is 1 or `COLUMN_COUNT`.
struct Transposition<'a, const INPUTS: usize, const OUTPUTS: usize> {
    inputs: [&'a [u8]; INPUTS],
    /// The parts that are not written yet.
    outputs: [&'a mut [u8]; OUTPUTS],
}

/// Inlined, it would be merged with the copy of fixed size.
#[inline(never)]
fn copy_long_field(source: &[u8], destination: &mut [u8]) {
    destination.copy_from_slice(source);
}

impl<'a, const INPUTS: usize, const OUTPUTS: usize> Transposition<'a, INPUTS, OUTPUTS> {
    #[inline(always)]
    fn get_input(&self, column: Column) -> &'a [u8] {
        self.inputs[column as usize % INPUTS]
    }

    #[inline(always)]
    fn copy_field(&mut self, column: Column, size: usize) -> Option<()> {
        let (input, output) = (self.get_input(column), std::mem::take(&mut self.outputs[column as usize % OUTPUTS]));
        // A copy of fixed size needs no library call.
        match (input.first_chunk::<16>(), output.first_chunk_mut()) {
            (Some(source), Some(destination)) if size <= source.len() => *destination = *source,
            _ => copy_long_field(input.get(..size)?, output.get_mut(..size)?),
        }
        self.inputs[column as usize % INPUTS] = &input[size..];
        self.outputs[column as usize % OUTPUTS] = &mut output[size..];
        Some(())
    }

    /// Returns the unused size of each output, or `None` unless the inputs consist of whole records.
    #[inline(always)]
    fn copy_records(mut self) -> Option<[usize; OUTPUTS]> {
        while let input @ [_, ..] = self.get_input(Column::Header) {
            let mut reader = Reader::new(input);
            let header = reader.read_u32()? as usize;
            if header % 2 == 1 {
                reader.read_u32()?;
            }
            self.copy_field(Column::Header, input.len() - reader.get_remainder().len())?;
            let lengths = *self.get_input(Column::NameLengths).first()?;
            self.copy_field(Column::NameLengths, 1)?;
            self.copy_field(Column::NameSuffix, measure_name_suffix(lengths, self.get_input(Column::NameSuffix))?)?;
            let head_size = PAYLOAD_HEAD_BYTES.min(header / 2);
            self.copy_field(Column::PayloadHead, head_size)?;
            self.copy_field(Column::PayloadTail, header / 2 - head_size)?;
        }
        self.inputs.iter().all(|input| input.is_empty()).then(|| self.outputs.map(|output| output.len()))
    }
}

struct ChunkPacker {
    compressor: Compressor<'static>,
    columns: [Vec<u8>; COLUMN_COUNT],
}

impl Default for ChunkPacker {
    fn default() -> ChunkPacker {
        let mut compressor = Compressor::new(1).expect("1 is a compression level");
        // Short matches occur by chance, and cost more bits and time than their literals.
        compressor.set_parameter(CParameter::MinMatch(7)).expect("7 is the greatest minimum match length");
        ChunkPacker { compressor, columns: Default::default() }
    }
}

impl ChunkPacker {
    /// Returns a chunk with the same records that is no larger than `chunk`.
    fn pack_chunk(&mut self, chunk: Vec<u8>) -> Vec<u8> {
        let Some((&CHUNK_VERSION, records)) = chunk.split_first().filter(|_| chunk.len() <= MAX_CHUNK_BYTES) else {
            return chunk;
        };
        let outputs = self.columns.each_mut().map(|column| {
            column.resize(column.len().max(records.len()), 0);
            &mut column[..]
        });
        let unused_sizes =
            Transposition { inputs: [records], outputs }.copy_records().expect("a scan writes whole records");
        let mut packed = vec![PACKED_CHUNK_VERSION];
        for (column, unused_size) in self.columns.iter().zip(unused_sizes) {
            let frame = self.compressor.compress(&column[..column.len() - unused_size]);
            put_bytes(&mut packed, &frame.expect("compression in memory cannot fail"));
        }
        packed.shrink_to_fit();
        std::cmp::min_by_key(chunk, packed, Vec::len)
    }
}

/// Packs `chunks` on the worker thread while this one produces them, and then on both. The order stays the same.
pub fn pack_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    thread_local!(static PACKER: RefCell<ChunkPacker> = RefCell::default());
    let (pending, packed) = (Mutex::new(Vec::new()), Mutex::new(BTreeMap::new()));
    let pack_pending_chunks = || {
        for (index, chunk) in std::iter::from_fn(|| pending.lock().unwrap().pop()) {
            let chunk = PACKER.with_borrow_mut(|packer| packer.pack_chunk(chunk));
            packed.lock().unwrap().insert(index, chunk);
        }
    };
    run_with_worker(|scope| {
        for (index, chunk) in chunks.enumerate() {
            let is_large = chunk.len() >= MIN_WORKER_CHUNK_BYTES;
            pending.lock().unwrap().push((index, chunk));
            if is_large {
                scope.spawn(|_| pack_pending_chunks());
            }
        }
        pack_pending_chunks();
    });
    packed.into_inner().unwrap().into_values().collect()
}

fn measure_column(frame: &[u8]) -> Option<usize> {
    get_frame_content_size(frame).ok()?.filter(|&size| size <= MAX_CHUNK_BYTES as u64).map(|size| size as usize)
}

/// Returns the number of records of a packed `chunk`, and their size.
pub fn measure_packed_chunk(chunk: &[u8]) -> Option<(usize, usize)> {
    let (mut reader, mut sizes) = (Reader::new(chunk.strip_prefix(&[PACKED_CHUNK_VERSION])?), [0; COLUMN_COUNT]);
    for size in &mut sizes {
        *size = measure_column(reader.read_bytes()?)?;
    }
    Some((sizes[Column::NameLengths as usize], sizes.iter().sum()))
}

fn decompress_column(frame: &[u8]) -> Option<Vec<u8>> {
    thread_local!(static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default());
    DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frame, measure_column(frame)?).ok())
}

fn unpack_columns(mut reader: Reader<'_>) -> Option<Vec<u8>> {
    let mut columns: [Vec<u8>; COLUMN_COUNT] = Default::default();
    for column in &mut columns {
        *column = decompress_column(reader.read_bytes()?)?;
    }
    let mut chunk = vec![CHUNK_VERSION; 1 + columns.iter().map(Vec::len).sum::<usize>()];
    Transposition { inputs: columns.each_ref().map(Vec::as_slice), outputs: [&mut chunk[1..]] }.copy_records()?;
    reader.is_empty().then_some(chunk)
}

/// Returns a chunk that is not packed as it is.
pub fn unpack_chunk(chunk: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let Some((&PACKED_CHUNK_VERSION, columns)) = chunk.split_first() else { return Ok(Cow::Borrowed(chunk)) };
    unpack_columns(Reader::new(columns))
        .map(Cow::Owned)
        .ok_or_else(|| DecodeError::new("packed snapshot chunk is corrupt"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::chunk::ChunkWriter;
    use crate::table::table_id::TableId;

    /// The names use every kind of suffix. Repeating the records makes the chunk compressible.
    fn generate_chunk() -> impl Strategy<Value = Vec<u8>> {
        let name = "(a-prefix-of-many-bytes:)?([0-9]{0,15}|[a-z]{0,200}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})";
        let record = (0..200u32, name, prop::collection::vec(any::<u8>(), 0..80));
        prop::collection::vec(record, 1..5).prop_map(|records| {
            let mut writer = ChunkWriter::default();
            for (index, name, payload) in records.iter().cycle().take(200) {
                writer.put_record(TableId::Keyspace(*index), name.as_bytes(), payload);
            }
            writer.complete_chunk();
            writer.take_chunk().unwrap()
        })
    }

    proptest! {
        #[test]
        fn unpacking_restores_a_chunk_and_rejects_a_truncated_one(chunk in generate_chunk(), index: prop::sample::Index) {
            let packed = ChunkPacker::default().pack_chunk(chunk.clone());
            prop_assert!(packed.len() < chunk.len());
            prop_assert_eq!(unpack_chunk(&packed).unwrap(), chunk);
            prop_assert!(unpack_chunk(&packed[..1 + index.index(packed.len() - 1)]).is_err());
        }

        #[test]
        fn corrupt_chunk_is_rejected_or_has_a_bounded_size(chunk in generate_chunk(), index: prop::sample::Index, byte: u8) {
            let mut packed = ChunkPacker::default().pack_chunk(chunk);
            *index.get_mut(&mut packed) = byte;
            prop_assert!(unpack_chunk(&packed).map_or(0, |chunk| chunk.len()) <= 1 + COLUMN_COUNT * MAX_CHUNK_BYTES);
        }
    }

    #[test]
    fn rejects_a_column_of_excessive_size() {
        let compress_zeros = |size| zstd::bulk::compress(&vec![0; size], 1).unwrap();
        assert!(decompress_column(&compress_zeros(MAX_CHUNK_BYTES)).is_some());
        assert!(decompress_column(&compress_zeros(MAX_CHUNK_BYTES + 1)).is_none());
    }
}
