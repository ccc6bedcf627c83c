//! The primitives of the binary encoding: LEB128 varints, zigzag integers, byte strings and lists.

/// The input is not the encoding of a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("encoded value is truncated")]
    Truncated,
    #[error("encoded varint exceeds 64 bits")]
    VarintOverflow,
    #[error("encoded {name} is {value}: expected less than {limit}")]
    OutOfRange { name: &'static str, value: u64, limit: u64 },
}

pub const MAX_VARINT_BYTES: usize = 10;
/// The continuation bits of 8 varint bytes.
pub const HIGH_BITS: u64 = 0x8080_8080_8080_8080;

#[inline]
pub fn get_varint_size(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Yields the `get_varint_size(value)` bytes of `value`.
#[inline]
pub fn iter_varint_bytes(value: u64) -> impl Iterator<Item = u8> {
    let size = get_varint_size(value);
    (0..size).map(move |index| (value >> (7 * index)) as u8 & 0x7f | u8::from(index + 1 < size) << 7)
}

/// Moves each 7 of the low 56 bits of `value` to a byte of their own.
#[inline(always)]
fn spread_septets(mut value: u64) -> u64 {
    value = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    value = value & 0x0000_3fff_0000_3fff | (value & 0x0fff_c000_0fff_c000) << 2;
    value & 0x007f_007f_007f_007f | (value & 0x3f80_3f80_3f80_3f80) << 1
}

/// The inverse of `spread_septets`. It ignores the continuation bits.
#[inline(always)]
pub fn gather_septets(mut word: u64) -> u64 {
    word = word & 0x007f_007f_007f_007f | word >> 1 & 0x3f80_3f80_3f80_3f80;
    word = word & 0x0000_3fff_0000_3fff | word >> 2 & 0x0fff_c000_0fff_c000;
    word & 0x0fff_ffff | word >> 4 & 0x00ff_ffff_f000_0000
}

#[inline(always)]
pub fn write_varint(output: &mut Vec<u8>, value: u64) {
    if value < 0x80 {
        return output.push(value as u8);
    }
    let size = get_varint_size(value);
    if size > 8 {
        return output.extend(iter_varint_bytes(value));
    }
    let end = output.len() + size;
    output.extend_from_slice(&(spread_septets(value) | HIGH_BITS >> (8 * (9 - size))).to_le_bytes());
    output.truncate(end);
}

#[inline]
pub fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, (value << 1 ^ value >> 63) as u64);
}

#[inline(always)]
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

#[inline(always)]
pub fn read_varint(input: &mut &[u8]) -> Result<u64, DecodeError> {
    if let [byte @ ..0x80, remainder @ ..] = *input {
        *input = remainder;
        return Ok((*byte).into());
    }
    if let Some(word) = input.first_chunk().copied().map(u64::from_le_bytes)
        && let last_bytes @ 1.. = !word & HIGH_BITS
    {
        *input = &input[last_bytes.trailing_zeros() as usize / 8 + 1..];
        return Ok(gather_septets(word & (last_bytes ^ (last_bytes - 1))));
    }
    // Passing a copy lets the caller's slice stay in registers.
    let mut copy = *input;
    let result = read_varint_bytewise(&mut copy);
    *input = copy;
    result
}

fn read_varint_bytewise(input: &mut &[u8]) -> Result<u64, DecodeError> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first().ok_or(DecodeError::Truncated)?;
        if shift == 63 && byte > 1 {
            break;
        }
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(DecodeError::VarintOverflow)
}

/// Reads a varint that must be less than `limit`.
#[inline(always)]
pub fn read_bounded(input: &mut &[u8], name: &'static str, limit: u64) -> Result<u64, DecodeError> {
    match read_varint(input)? {
        value if value < limit => Ok(value),
        value => Err(DecodeError::OutOfRange { name, value, limit }),
    }
}

#[inline]
pub fn read_signed(input: &mut &[u8]) -> Result<i64, DecodeError> {
    read_varint(input).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

#[inline]
pub fn read_slice<'a>(input: &mut &'a [u8], length: u64) -> Result<&'a [u8], DecodeError> {
    usize::try_from(length).ok().and_then(|length| input.split_off(..length)).ok_or(DecodeError::Truncated)
}

#[inline(always)]
pub fn read_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = read_varint(input)?;
    read_slice(input, length)
}

#[inline]
pub fn read_u64(input: &mut &[u8]) -> Result<u64, DecodeError> {
    let (bytes, rest) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
    *input = rest;
    Ok(u64::from_le_bytes(*bytes))
}

/// Reads an item count and then each item. `read_item` must consume input, so that the input's length bounds the work.
#[inline]
pub fn read_list<'a>(
    input: &mut &'a [u8],
    mut read_item: impl FnMut(&mut &'a [u8]) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    (0..read_varint(input)?).try_for_each(|_| read_item(input))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn varints_match_their_bytewise_form(bits: u64, shift in 0..64u32, suffix: Vec<u8>) {
            let (value, mut output) = (bits >> shift, Vec::new());
            write_varint(&mut output, value);
            assert_eq!(output, Vec::from_iter(iter_varint_bytes(value)));
            for suffix in [&suffix[..], &[]] {
                let encoding = [&output, suffix].concat();
                let mut input = encoding.as_slice();
                assert_eq!((read_varint(&mut input), input), (Ok(value), suffix));
            }
        }
    }
}
