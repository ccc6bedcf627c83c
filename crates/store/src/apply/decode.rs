//! Sorting the records of a payload by kind.

use arrayvec::ArrayVec;
use latchdb_command::Path;
use latchdb_command::encoding::Reader;
use latchdb_lattice::Update;

use super::dots::PendingDots;
use crate::GROUP_LENGTH;
use crate::codec::delta::{Change, Delta, NumberKind, RecordHead};
use crate::codec::name::{NameDecoder, NameSpan};
use crate::keyspace::{Keyspace, Layout};

/// An increment of an inline counter.
pub struct Increment {
    pub keyspace_index: u32,
    pub name: NameSpan,
    pub amount: u64,
    /// The result of `PendingDots::extend_run`.
    pub dot_index: u32,
    pub column: u8,
}

/// An update to an inline `max` or `min`.
pub struct Extremum {
    pub keyspace_index: u32,
    pub name: NameSpan,
    pub number: i64,
}

/// Any other record.
pub struct CellRecord<'a> {
    pub keyspace_index: u32,
    /// Where the name ends in `Scratch::cell_names`.
    pub name_end: u32,
    pub path: Path<'a>,
    pub change: Change<'a>,
    /// Meaningful only for an increment.
    pub dot_index: u32,
}

/// The buffers that `apply_deltas` and `install_chunk` reuse. They hold nothing between calls.
#[derive(Default)]
pub struct Scratch {
    pub names: NameDecoder,
    /// The names of the pending cell records, back to back. They outlive the groups of `names`.
    pub(super) cell_names: Vec<u8>,
    pub(super) dots: PendingDots,
}

/// Decoded records that have not been joined.
pub struct PendingRecords<'a> {
    pub increments: ArrayVec<Increment, GROUP_LENGTH>,
    pub extrema: ArrayVec<Extremum, GROUP_LENGTH>,
    pub cell_records: ArrayVec<CellRecord<'a>, GROUP_LENGTH>,
}

impl<'a> PendingRecords<'a> {
    /// Decodes records from `input`, the remainder of the payload of `delta`, until it is empty or a group is full.
    /// Returns their number, or `None` if one is corrupt.
    #[inline(never)]
    pub fn decode_records(
        &mut self,
        input: &mut Reader<'a>,
        delta: &Delta<'a>,
        keyspaces: &[Keyspace],
        scratch: &mut Scratch,
    ) -> Option<usize> {
        let limit = GROUP_LENGTH - (self.increments.len() + self.extrema.len()).max(self.cell_records.len());
        // The reader stays in registers as long as only inlined functions borrow it.
        let (mut reader, mut record_count) = (input.clone(), 0);
        while record_count < limit && !reader.is_empty() && scratch.names.has_capacity() {
            record_count += 1;
            let head = RecordHead::read(&mut reader, &mut scratch.names)?;
            let (keyspace_index, name) = (head.keyspace_index, head.name);
            let keyspace = keyspaces.get(keyspace_index as usize)?;
            if head.is_number(NumberKind::Increment) && keyspace.layout == Layout::Counter {
                let (amount, dot_index) = (reader.read_varint()?, scratch.dots.extend_run());
                self.increments.push(Increment { keyspace_index, name, amount, dot_index, column: delta.region.0 });
            } else if (head.is_number(NumberKind::Max) && keyspace.layout == Layout::Max)
                || (head.is_number(NumberKind::Min) && keyspace.layout == Layout::Min)
            {
                self.extrema.push(Extremum { keyspace_index, name, number: reader.read_signed()? });
            } else {
                reader = self.decode_other_record(head, reader, delta, keyspace, scratch)?;
            }
        }
        *input = reader;
        Some(record_count)
    }

    /// Decodes the part of a record after its `head`, and returns the advanced `reader`.
    #[inline(never)]
    fn decode_other_record(
        &mut self,
        head: RecordHead,
        mut reader: Reader<'a>,
        delta: &Delta<'a>,
        keyspace: &Keyspace,
        scratch: &mut Scratch,
    ) -> Option<Reader<'a>> {
        let (path, change, dot) = head.read_body(&mut reader, delta)?;
        let (keyspace_index, name, mut dot_index) = (head.keyspace_index, head.name, 0);
        if let Change::Update(Update::Increment { column, amount }) = change {
            if dot.is_some() {
                scratch.dots.begin_run(delta.region, dot);
            }
            dot_index = scratch.dots.extend_run();
            if path.is_root() && keyspace.layout == Layout::Counter {
                self.increments.push(Increment { keyspace_index, name, amount, dot_index, column });
                return Some(reader);
            }
        }
        if !keyspace.is_retired() {
            scratch.cell_names.extend_from_slice(scratch.names.get_name(name));
            let name_end = scratch.cell_names.len() as u32;
            self.cell_records.push(CellRecord { keyspace_index, name_end, path, change, dot_index });
        }
        Some(reader)
    }
}
