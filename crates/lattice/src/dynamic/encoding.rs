//! The encoding of a value: 0 for bottom, or 1 followed by the encoding of its lattice.

use crate::codec::{DecodeError, read_bounded, read_bytes, read_list, read_signed, write_signed};
use crate::pieces::{PieceWriter, Split, append_encoding};
use crate::{Counter, Lattice, LatticeType, MAX_TOTAL, Map, Max, Min, Record, Set, Slots, Tally, TopK, Value};

impl Value {
    /// Appends the canonical encoding: values of one type are equal exactly when their encodings are. It has no
    /// version or checksum, which belong to the enclosing format.
    pub fn encode(&self, output: &mut Vec<u8>) {
        append_encoding(self, output);
    }

    /// Decodes one value or piece from the start of `input`, and advances `input` past it.
    ///
    /// Memory is proportional to the length of `input`, and recursion is bounded by the type. Elements are joined as
    /// they are read, so any input yields a valid value or an error, even if its order is not canonical.
    pub fn decode(lattice_type: &LatticeType, input: &mut &[u8]) -> Result<Value, DecodeError> {
        if read_bounded(input, "value tag", 2)? == 0 {
            return Ok(Value::Bottom);
        }
        Ok(match lattice_type {
            LatticeType::Max => Max::new(read_signed(input)?).into(),
            LatticeType::Min => Min::new(read_signed(input)?).into(),
            LatticeType::Counter => Counter::decode(input)?.into(),
            LatticeType::Tally { cap } => Tally::decode(input, cap.unwrap_or(MAX_TOTAL))?.into(),
            LatticeType::Set => Set::decode(input)?.into(),
            LatticeType::Slots { slot_count } => Slots::decode(input, *slot_count)?.into(),
            LatticeType::Top { capacity } => TopK::decode(input, *capacity)?.into(),
            LatticeType::Map(element) => decode_map(input, element)?.into(),
            LatticeType::Record(fields) => Record::decode(input, fields)?.into(),
        })
    }
}

fn decode_map(input: &mut &[u8], element: &LatticeType) -> Result<Map<Value>, DecodeError> {
    let mut map = Map::<Value>::default();
    read_list(input, |input| {
        let member = read_bytes(input)?;
        let decoded = Value::decode(element, input)?;
        map.update(member, |value| value.join_owned(decoded, element));
        Ok(())
    })?;
    Ok(map)
}

impl Split for Value {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        writer.output.push(u8::from(!self.is_bottom()));
        match self {
            Value::Bottom => {}
            Value::Max(max) => write_signed(writer.output, max.get().expect("Value::Max is not bottom")),
            Value::Min(min) => write_signed(writer.output, min.get().expect("Value::Min is not bottom")),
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
