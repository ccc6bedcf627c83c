//! A product of lattices of different types.

use std::sync::Arc;

use latchdb_encoding::{Reader, put_varint};

use super::lattice_type::Field;
use crate::checksum::combine_words;
use crate::decode::{DecodeError, read_bounded, read_list};
use crate::lattice::{Stamp, get_arc_size};
use crate::pieces::{PieceWriter, Split};
use crate::{Counter, Lattice, Value};

/// Values that are joined field by field. The parameter lists the fields, and a field's index is its index there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// The values up to the last one that is not bottom.
    values: Arc<[Value]>,
}

impl Record {
    pub fn get(&self, field_index: usize) -> &Value {
        self.values.get(field_index).unwrap_or(Value::BOTTOM)
    }

    /// Does for a field what [`Map::update`](crate::Map::update) does for a member.
    pub fn update(&mut self, field_index: usize, raise_value: impl FnOnce(&mut Value) -> bool) -> bool {
        if field_index < self.values.len() {
            return raise_value(&mut Arc::make_mut(&mut self.values)[field_index]);
        }
        let mut value = Value::Bottom;
        let is_changed = raise_value(&mut value);
        if !value.is_bottom() {
            self.values = (0..field_index).map(|index| self.get(index).clone()).chain([value]).collect();
        }
        is_changed
    }

    pub(crate) fn get_values(&self) -> &[Value] {
        &self.values
    }

    pub(crate) fn join_columns(&mut self, other: &Record, fields: &[Field], column_mask: u32) -> bool {
        // Descending order allocates at most once.
        other.values.iter().zip(fields).enumerate().rev().fold(false, |is_changed, (index, (other_value, field))| {
            self.update(index, |value| value.join_columns(other_value, &field.lattice_type, column_mask)) | is_changed
        })
    }

    pub(crate) fn decode(input: &mut Reader<'_>, fields: &[Field]) -> Result<Record, DecodeError> {
        let mut record = Record::default();
        read_list(input, |input| {
            let index = read_bounded(input, "field index", fields.len() as u64)? as usize;
            let lattice_type = &fields[index].lattice_type;
            let decoded = Value::decode(lattice_type, input)?;
            record.update(index, |value| value.join_owned(decoded, lattice_type));
            Ok(())
        })?;
        Ok(record)
    }
}

impl Split for Record {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        writer.write_slice(&self.values, |writer, index, value| {
            put_varint(writer.output, index as u64);
            value.write_piece(writer)
        })
    }
}

impl Lattice for Record {
    type Parameters = Vec<Field>;

    fn join_with(&mut self, other: &Record, fields: &Vec<Field>) -> bool {
        self.join_columns(other, fields, Counter::ALL_COLUMNS)
    }

    fn is_bottom(&self) -> bool {
        self.values.is_empty()
    }

    fn set_stamp(&mut self, stamp: Stamp) {
        Arc::make_mut(&mut self.values).iter_mut().for_each(|value| value.set_stamp(stamp));
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.values.iter().fold(0, |checksum, value| combine_words([checksum, value.compute_checksum()]))
    }

    fn get_heap_size(&self) -> usize {
        get_arc_size::<()>() + size_of_val(&*self.values) + self.values.iter().map(Value::get_heap_size).sum::<usize>()
    }
}
