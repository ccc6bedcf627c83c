//! LEB128 varints. Those of up to 8 bytes are converted as one word.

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
pub fn put_varint(output: &mut Vec<u8>, value: u64) {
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

/// Writes `value` at the start of `output`, which has at least `get_varint_size(value)` bytes, and returns the bytes after it.
#[inline(always)]
pub fn write_varint(output: &mut [u8], value: u64) -> &mut [u8] {
    let (bytes, remainder) = output.split_at_mut(get_varint_size(value));
    match bytes.len() {
        1 => bytes[0] = value as u8,
        8 => bytes.copy_from_slice(&(spread_septets(value) | HIGH_BITS >> 8).to_le_bytes()),
        _ => bytes.iter_mut().zip(iter_varint_bytes(value)).for_each(|(byte, encoded)| *byte = encoded),
    }
    remainder
}

/// Returns the varint at the start of `input`, and the bytes after it. Returns `None` if it is truncated or exceeds 64
/// bits.
#[inline(always)]
pub(crate) fn split_varint(input: &[u8]) -> Option<(u64, &[u8])> {
    if let [byte @ ..0x80, remainder @ ..] = input {
        return Some(((*byte).into(), remainder));
    }
    if let Some(word) = input.first_chunk().copied().map(u64::from_le_bytes)
        && let last_bytes @ 1.. = !word & HIGH_BITS
    {
        let size = last_bytes.trailing_zeros() as usize / 8 + 1;
        return Some((gather_septets(word & (last_bytes ^ (last_bytes - 1))), &input[size..]));
    }
    split_varint_bytewise(input)
}

fn split_varint_bytewise(mut input: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first().filter(|&&byte| shift < 63 || byte <= 1)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((value, input));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_varint_agrees_with_put_varint_at_every_size() {
        for value in (0..u64::BITS).flat_map(|shift| [1 << shift, (1 << shift) - 1, 0x9e37_79b9_7f4a_7c15 >> shift]) {
            let (mut expected, mut output) = (Vec::new(), [0; MAX_VARINT_BYTES]);
            put_varint(&mut expected, value);
            let size = MAX_VARINT_BYTES - write_varint(&mut output, value).len();
            assert_eq!(output[..size], expected, "value {value}");
        }
    }
}
