//! The encoding of a value: 0 for bottom, or 1 followed by the encoding of its lattice.

use latchdb_encoding::{Reader, put_signed};

use super::value::Variant;
use crate::decode::{DecodeError, read_bounded, read_list};
use crate::pieces::{PieceWriter, Split, append_encoding};
use crate::{Counter, Lattice, LatticeType, MAX_TOTAL, Map, Max, Min, Record, Set, Slots, Tally, TopK, Value};

impl Value {
    /// Appends the canonical encoding: values of one type are equal exactly when their encodings are. It has no
    /// version or checksum, which belong to the enclosing format.
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        append_encoding(self, output);
    }

    /// Decodes one value or piece from the start of `input`, and advances `input` past it.
    ///
    /// Memory is proportional to the length of `input`, and recursion is bounded by the type. Elements are joined as
    /// they are read, so any input yields a valid value or an error, even if its order is not canonical.
    pub fn decode(lattice_type: &LatticeType, input: &mut Reader<'_>) -> Result<Value, DecodeError> {
        let mut value = Value::Bottom;
        value.join_encoded(lattice_type, input, Counter::ALL_COLUMNS)?;
        Ok(value)
    }

    /// Does what [`decode`](Value::decode) followed by [`join_columns`](Value::join_columns) does, but builds no second
    /// tally, slot array or map. After an error, `self` is valid and may contain a part of the input.
    #[inline(always)]
    pub fn join_encoded(
        &mut self,
        lattice_type: &LatticeType,
        input: &mut Reader<'_>,
        column_mask: u32,
    ) -> Result<bool, DecodeError> {
        if read_bounded(input, "value tag", 2)? == 0 {
            return Ok(false);
        }
        match lattice_type {
            LatticeType::Tally { cap } => {
                self.raise_fallibly(|tally: &mut Tally| tally.join_encoded(input, cap.unwrap_or(MAX_TOTAL)))
            }
            _ => self.join_encoded_content(lattice_type, input, column_mask),
        }
    }

    /// Joins what follows the tag of a value that is not bottom.
    fn join_encoded_content(
        &mut self,
        lattice_type: &LatticeType,
        input: &mut Reader<'_>,
        column_mask: u32,
    ) -> Result<bool, DecodeError> {
        let other: Value = match lattice_type {
            LatticeType::Max => Max::new(input.read_signed().ok_or(DecodeError::Malformed)?).into(),
            LatticeType::Min => Min::new(input.read_signed().ok_or(DecodeError::Malformed)?).into(),
            LatticeType::Counter => Counter::decode(input)?.into(),
            LatticeType::Tally { .. } => unreachable!("join_encoded handles tallies"),
            LatticeType::Set => Set::decode(input)?.into(),
            LatticeType::Slots { slot_count } => {
                return self.raise_fallibly(|slots: &mut Slots| slots.join_encoded(input, *slot_count));
            }
            LatticeType::Top { capacity } => TopK::decode(input, *capacity)?.into(),
            LatticeType::Map(element) => {
                return self.raise_fallibly(|map| join_encoded_map(map, element, input, column_mask));
            }
            LatticeType::Record(fields) => Record::decode(input, fields)?.into(),
        };
        Ok(if column_mask == Counter::ALL_COLUMNS || !lattice_type.has_counter() {
            self.join_owned(other, lattice_type)
        } else {
            self.join_columns(&other, lattice_type, column_mask)
        })
    }

    #[inline(always)]
    fn raise_fallibly<T: Variant>(
        &mut self,
        raise_inner: impl FnOnce(&mut T) -> Result<bool, DecodeError>,
    ) -> Result<bool, DecodeError> {
        let mut result = Ok(false);
        self.raise(|inner| {
            result = raise_inner(inner);
            true
        });
        result
    }
}

fn join_encoded_map(
    map: &mut Map<Value>,
    element: &LatticeType,
    input: &mut Reader<'_>,
    column_mask: u32,
) -> Result<bool, DecodeError> {
    let mut is_changed = false;
    read_list(input, |input| {
        let mut result = Ok(false);
        map.update(input.read_bytes().ok_or(DecodeError::Malformed)?, |value| {
            result = value.join_encoded(element, input, column_mask);
            true
        });
        is_changed |= result?;
        Ok(())
    })?;
    Ok(is_changed)
}

impl Split for Value {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        writer.output.push(u8::from(!self.is_bottom()));
        match self {
            Value::Bottom => {}
            Value::Max(max) => put_signed(writer.output, max.get().expect("Value::Max is not bottom")),
            Value::Min(min) => put_signed(writer.output, min.get().expect("Value::Min is not bottom")),
            Value::Counter(counter) => counter.encode(writer.output),
            Value::Tally(tally) => return tally.write_piece(writer),
            Value::Set(set) => return set.write_piece(writer),
            Value::Slots(slots) => return slots.write_piece(writer),
            Value::Top(top) => return top.write_piece(writer),
            Value::Map(map) => return map.write_piece(writer),
            Value::Record(record) => return record.write_piece(writer),
        }
        true
    }
}
