//! The argument of `RULE`: one value for each disputed slot of a round.

use latchdb_encoding::{Reader, put_bytes, put_varint};

use crate::CommandError;
use crate::limits::{MAX_RULING_BYTES, MAX_SLOT_VALUE_BYTES, validate_range};

/// Slot indexes with their values, packed in order of index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ruling<'a>(pub(crate) &'a [u8]);

impl<'a> Ruling<'a> {
    /// Packs `slots`, which may be in any order, into `buffer`, replacing its content.
    pub fn pack<V: AsRef<[u8]>>(slots: impl IntoIterator<Item = (u32, V)>, buffer: &'a mut Vec<u8>) -> Ruling<'a> {
        let mut slots = Vec::from_iter(slots);
        slots.sort_by_key(|&(index, _)| index);
        buffer.clear();
        for (index, value) in slots {
            put_varint(buffer, index.into());
            put_bytes(buffer, value.as_ref());
        }
        Ruling(buffer)
    }

    /// Returns the ruling whose packed form is `bytes`, or `None` if it is malformed or exceeds a limit.
    pub fn parse(bytes: &'a [u8]) -> Option<Ruling<'a>> {
        Some(Ruling(bytes)).filter(|&ruling| validate_ruling(ruling).is_ok())
    }

    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    pub fn iter(self) -> impl Iterator<Item = (u32, &'a [u8])> {
        let mut reader = Reader::new(self.0);
        std::iter::from_fn(move || read_slot(&mut reader))
    }
}

fn read_slot<'a>(reader: &mut Reader<'a>) -> Option<(u32, &'a [u8])> {
    Some((reader.read_u32()?, reader.read_bytes()?))
}

#[cold]
pub(crate) fn validate_ruling(ruling: Ruling<'_>) -> Result<(), CommandError> {
    if ruling.0.is_empty() {
        return Err(CommandError::new_malformed("the ruling has no slot: expected an index and a value"));
    }
    validate_range("ruling length", ruling.0.len() as u64, 1..=MAX_RULING_BYTES as u64)?;
    let (mut reader, mut previous_index) = (Reader::new(ruling.0), None);
    while !reader.is_empty() {
        let (index, value) =
            read_slot(&mut reader).ok_or_else(|| CommandError::new_malformed("the ruling has a truncated slot"))?;
        validate_range("value length", value.len() as u64, 0..=MAX_SLOT_VALUE_BYTES as u64)?;
        if previous_index.replace(index) >= Some(index) {
            return Err(CommandError::new_malformed(format!("slot index {index} is repeated or out of order")));
        }
    }
    Ok(())
}
