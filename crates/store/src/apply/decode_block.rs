//! Sorting the records of a number block into the groups in which they are joined.

use latchdb_command::Path;

use super::decode::{CellRecord, CellRecords, Scratch};
use crate::codec::number_block::{BlockReader, BlockRecord};
use crate::codec::payload::{Change, LoggedDot, NumberKind, UpdateBatch};

impl Scratch {
    /// Decodes records of `batch` until `block` has none or a group is full. Returns `None` if a record is corrupt.
    #[inline(never)]
    pub(super) fn decode_block(
        &mut self,
        block: &mut BlockReader<'_>,
        batch: &UpdateBatch<'_>,
        cell_records: &mut CellRecords<'_>,
    ) -> Option<()> {
        while block.has_records() && self.has_capacity() {
            let record = block.read_record(&mut self.names)?;
            if let Some(dot) = record.first_dot {
                self.dots.begin_run(batch, Some(LoggedDot { dot, is_legacy: false }));
            }
            let dot_index = self.dots.extend_run(record.kind == NumberKind::Increment);
            if self.number_lists.get(record.keyspace_index as usize)?.kind == Some(record.kind) {
                self.push_number(record.keyspace_index, record.name, record.operand, dot_index, batch.region.0);
                continue;
            }
            self.push_cell_number(record, dot_index, batch.region.0, cell_records);
            if cell_records.is_full() {
                break;
            }
        }
        Some(())
    }

    /// Adds a record of a keyspace whose numbers are not inline.
    #[cold]
    fn push_cell_number(
        &mut self,
        record: BlockRecord,
        dot_index: u32,
        column: u8,
        cell_records: &mut CellRecords<'_>,
    ) {
        self.cell_names.extend_from_slice(self.names.get_name(record.name));
        let (keyspace_index, name_end) = (record.keyspace_index, self.cell_names.len() as u32);
        let change = Change::Update(record.to_update(column));
        cell_records.push(CellRecord { keyspace_index, name_end, path: Path::ROOT, change, dot_index });
    }
}
