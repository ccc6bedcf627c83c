//! Sorting the records of payloads into the groups in which they are joined.

use arrayvec::ArrayVec;
use latchdb_command::Path;
use latchdb_encoding::Reader;
use latchdb_lattice::Update;

use super::dot_runs::DotRuns;
use crate::GROUP_LENGTH;
use crate::codec::name::{NameDecoder, NameSpan};
use crate::codec::payload::{Change, NumberKind, RecordHead, ShortRecord, UpdateBatch};
use crate::keyspace::{Keyspace, Layout};

/// An increment of an inline counter, or an update to an inline `max` or `min`.
pub struct NumberRecord {
    /// An amount, or the zigzag form of a number.
    pub operand: u64,
    pub name: NameSpan,
    /// For an increment, its index in `DotRuns`.
    pub dot_index: u32,
    pub column: u8,
}

/// The pending updates to the inline values of one keyspace.
pub struct NumberList {
    /// `None` for a keyspace of cells.
    pub kind: Option<NumberKind>,
    pub records: Vec<NumberRecord>,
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

/// The buffers that `join_batches` and `install_chunk` reuse. They hold nothing between calls.
#[derive(Default)]
pub struct Scratch {
    pub names: NameDecoder,
    /// The names of the pending cell records, back to back. They outlive the groups of `names`.
    pub(super) cell_names: Vec<u8>,
    pub(super) dots: DotRuns,
    /// Indexed by keyspace.
    pub(super) number_lists: Vec<NumberList>,
    /// The indexes of the lists that are not empty.
    pub(super) active_indexes: Vec<u32>,
    /// The number of records in all lists.
    pub(super) number_count: usize,
}

pub type CellRecords<'a> = ArrayVec<CellRecord<'a>, GROUP_LENGTH>;

impl Scratch {
    /// Adds a list for each keyspace that has none.
    pub(super) fn add_number_lists(&mut self, keyspaces: &[Keyspace]) {
        for keyspace in &keyspaces[self.number_lists.len()..] {
            let kind = match keyspace.layout {
                Layout::Counter => Some(NumberKind::Increment),
                Layout::Max => Some(NumberKind::Max),
                Layout::Min => Some(NumberKind::Min),
                Layout::Cell => None,
            };
            self.number_lists.push(NumberList { kind, records: Vec::new() });
        }
    }

    /// Decodes records from `input`, the remainder of the payload of `batch`, until it is empty or a group is full.
    /// Returns `None` if a record is corrupt.
    #[inline(never)]
    pub(super) fn decode_records<'a>(
        &mut self,
        input: &mut Reader<'a>,
        batch: &UpdateBatch<'a>,
        cell_records: &mut CellRecords<'a>,
    ) -> Option<()> {
        // The reader stays in registers as long as only inlined functions borrow it.
        let mut reader = input.clone();
        loop {
            if self.names.is_previous_short() {
                reader = Reader::new(self.decode_short_numbers(reader.get_remainder(), batch.region.0));
            }
            if !self.has_capacity() || reader.is_empty() {
                break;
            }
            let head = RecordHead::read(&mut reader, &mut self.names)?;
            let kind = self.number_lists.get(head.keyspace_index as usize)?.kind;
            if kind.is_some_and(|kind| head.is_number(kind)) {
                let dot_index = self.dots.extend_run(kind == Some(NumberKind::Increment));
                self.push_number(head.keyspace_index, head.name, reader.read_varint()?, dot_index, batch.region.0);
            } else {
                reader = self.decode_other_record(head, reader, batch, cell_records)?;
                if cell_records.is_full() {
                    break;
                }
            }
        }
        *input = reader;
        Some(())
    }

    #[inline(always)]
    pub(super) fn has_capacity(&self) -> bool {
        self.number_count < GROUP_LENGTH && self.names.has_capacity()
    }

    /// Decodes the leading records of `input` that are short numbers for an active list with spare capacity, and returns
    /// the remainder. The loop makes no call, so its state stays in registers.
    #[inline(never)]
    fn decode_short_numbers<'a>(&mut self, mut input: &'a [u8], column: u8) -> &'a [u8] {
        let mut previous_name = self.names.get_previous_head();
        while self.has_capacity()
            && let Some(record) = input.first_chunk().and_then(|input| ShortRecord::decode(input, previous_name))
            && let Some(NumberList { kind: Some(kind), records }) =
                self.number_lists.get_mut(record.keyspace_index as usize)
            && record.is_number(*kind)
            && (1..records.capacity()).contains(&records.len())
        {
            let (name, dot_index) =
                (self.names.push_short_name(record.name), self.dots.extend_run(*kind == NumberKind::Increment));
            records.push(NumberRecord { operand: record.operand.into(), name, dot_index, column });
            self.number_count += 1;
            (input, previous_name) = (&input[record.size..], record.name);
        }
        input
    }

    #[inline(always)]
    pub(super) fn push_number(
        &mut self,
        keyspace_index: u32,
        name: NameSpan,
        operand: u64,
        dot_index: u32,
        column: u8,
    ) {
        let records = &mut self.number_lists[keyspace_index as usize].records;
        records.push(NumberRecord { operand, name, dot_index, column });
        if records.len() == 1 {
            self.active_indexes.push(keyspace_index);
        }
        self.number_count += 1;
    }

    /// Decodes the part of a record after its `head`, and returns the advanced `reader`.
    #[inline(never)]
    fn decode_other_record<'a>(
        &mut self,
        head: RecordHead,
        mut reader: Reader<'a>,
        batch: &UpdateBatch<'a>,
        cell_records: &mut CellRecords<'a>,
    ) -> Option<Reader<'a>> {
        let (path, change, dot) = head.read_body(&mut reader, batch)?;
        let (keyspace_index, mut dot_index) = (head.keyspace_index, 0);
        if let Change::Registration(registration) = change {
            self.dots.add_registration(batch, registration);
            return Some(reader);
        }
        if let Change::Update(Update::Increment { column, amount }) = change {
            if dot.is_some() {
                self.dots.begin_run(batch, dot);
            }
            dot_index = self.dots.extend_run(true);
            if path.is_root() && self.number_lists[keyspace_index as usize].kind == Some(NumberKind::Increment) {
                self.push_number(keyspace_index, head.name, amount, dot_index, column);
                return Some(reader);
            }
        }
        self.cell_names.extend_from_slice(self.names.get_name(head.name));
        let name_end = self.cell_names.len() as u32;
        cell_records.push(CellRecord { keyspace_index, name_end, path, change, dot_index });
        Some(reader)
    }
}
