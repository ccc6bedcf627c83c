//! What the decoders of all types share.

use latchdb_encoding::Reader;

/// The input is not the encoding of a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("encoded value is truncated, or has a varint that exceeds 64 bits")]
    Malformed,
    #[error("encoded {name} is {value}: expected less than {limit}")]
    OutOfRange { name: &'static str, value: u64, limit: u64 },
}

/// Reads a varint that must be less than `limit`.
#[inline(always)]
pub fn read_bounded(input: &mut Reader<'_>, name: &'static str, limit: u64) -> Result<u64, DecodeError> {
    match input.read_varint().ok_or(DecodeError::Malformed)? {
        value if value < limit => Ok(value),
        value => Err(DecodeError::OutOfRange { name, value, limit }),
    }
}

/// Reads an item count and then each item. `read_item` must consume input, so that the input's length bounds the work.
#[inline]
pub fn read_list<'a>(
    input: &mut Reader<'a>,
    mut read_item: impl FnMut(&mut Reader<'a>) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    (0..input.read_varint().ok_or(DecodeError::Malformed)?).try_for_each(|_| read_item(input))
}
