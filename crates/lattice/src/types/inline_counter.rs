//! A [`Counter`] in a fixed-size buffer, updated without allocating.
//!
//! The buffer holds one varint per column, in column order, and is padded with zeros. A buffer of zeros is bottom.
//! Eight bytes hold, for example, five columns of which one is below 2^28 and the others are below 2^7.
//!
//! ```
//! use latchdb_lattice::inline_counter;
//!
//! let mut buffer = [0; 4];
//! assert_eq!(inline_counter::add(&mut buffer, 1, 300), Some(true));
//! assert_eq!(inline_counter::add(&mut buffer, 0, 1 << 20), None);
//! assert_eq!(inline_counter::decode(&buffer).get_columns(), [0, 300]);
//! ```

use super::counter::{Counter, add_amount};
use crate::MAX_TOTAL;
use crate::codec::{get_varint_size, iter_varint_bytes, read_varint, write_varint};

#[inline]
fn iter_columns(mut buffer: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || read_varint(&mut buffer).ok())
}

#[inline]
fn store_varint(buffer: &mut [u8], value: u64) {
    buffer.iter_mut().zip(iter_varint_bytes(value)).for_each(|(target, byte)| *target = byte);
}

/// Returns the offset of `column` if it starts within the first 9 bytes, without a branch on their content.
#[inline(always)]
fn find_early_column(buffer: &[u8], column: u8) -> Option<usize> {
    // One bit marks the start of each column, so the lowest marks that of column 0.
    let last_bytes = !u64::from_le_bytes(*buffer.first_chunk()?) & 0x8080_8080_8080_8080;
    let starts = (0..column).fold(last_bytes >> 6 | 1, |starts, _| starts & starts.wrapping_sub(1));
    (starts != 0).then(|| (starts.trailing_zeros() as usize).div_ceil(8))
}

/// Does what [`Counter::add`] does. Returns `None`, and leaves `buffer` unchanged, if the result does not fit.
#[inline(always)]
pub fn add(buffer: &mut [u8], column: u8, amount: u64) -> Option<bool> {
    // A sum that does not carry out of the low 7 bits changes one byte, and cannot pass `MAX_TOTAL`.
    if let Some(low_byte) = find_early_column(buffer, column).and_then(|start| buffer.get_mut(start))
        && amount <= u64::from(!*low_byte & 0x7f)
    {
        *low_byte += amount as u8;
        return Some(amount > 0);
    }
    add_with_carry(buffer, column, amount)
}

fn add_with_carry(buffer: &mut [u8], column: u8, amount: u64) -> Option<bool> {
    if amount == 0 {
        return Some(false);
    }
    if column >= Counter::COLUMN_LIMIT {
        return None;
    }
    let mut start = 0;
    let mut skipped_count = 0;
    while skipped_count < column {
        skipped_count += u8::from(*buffer.get(start)? < 0x80);
        start += 1;
    }
    let tail = &mut buffer[start..];
    let old_value = read_varint(&mut &*tail).ok()?;
    let new_value = add_amount(old_value, amount);
    let (old_size, new_size) = (get_varint_size(old_value), get_varint_size(new_value));
    if new_size > old_size {
        // Only a zero column contains a zero byte, so trailing zeros can be shifted out.
        let kept_end = tail.len().checked_sub(new_size)? + old_size;
        if tail[kept_end..].iter().any(|&byte| byte != 0) {
            return None;
        }
        tail.copy_within(old_size..kept_end, new_size);
    }
    store_varint(tail, new_value);
    Some(new_value != old_value)
}

#[inline]
pub fn get_total(buffer: &[u8]) -> u64 {
    iter_columns(buffer).fold(0, add_amount)
}

pub fn decode(buffer: &[u8]) -> Counter {
    let mut columns = [0; Counter::COLUMN_LIMIT as usize];
    columns.iter_mut().zip(iter_columns(buffer)).for_each(|(target, value)| *target = value.min(MAX_TOTAL));
    Counter::from_columns(&columns)
}

/// Overwrites `buffer` with `counter`. Returns `false`, and leaves `buffer` unchanged, if `counter` does not fit.
pub fn encode(counter: &Counter, buffer: &mut [u8]) -> bool {
    if counter.get_columns().iter().copied().map(get_varint_size).sum::<usize>() > buffer.len() {
        return false;
    }
    let mut bytes = counter.get_columns().iter().copied().flat_map(iter_varint_bytes);
    buffer.fill_with(|| bytes.next().unwrap_or(0));
    true
}

/// Returns `buffer` without its trailing zero columns. Equal counters give equal results.
#[inline]
pub fn trim_padding(buffer: &[u8]) -> &[u8] {
    &buffer[..buffer.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
}

/// Does what [`Counter::join_columns`] does, but writes the result to `joined`, without padding. Returns whether it
/// differs from `buffer`. `other` may be any bytes; its columns end at the first invalid varint.
#[inline]
pub fn join_columns(buffer: &[u8], other: &[u8], column_mask: u32, joined: &mut Vec<u8>) -> bool {
    let (mut columns, mut other_columns) = (iter_columns(trim_padding(buffer)), iter_columns(other).fuse());
    let mut is_changed = false;
    joined.clear();
    for column in 0..Counter::COLUMN_LIMIT {
        let (value, other_value) = match (columns.next(), other_columns.next()) {
            (None, None) => break,
            (value, other_value) => (value.unwrap_or(0), other_value.unwrap_or(0).min(MAX_TOTAL)),
        };
        let is_raised = column_mask >> column & 1 == 1 && other_value > value;
        is_changed |= is_raised;
        write_varint(joined, if is_raised { other_value } else { value });
    }
    joined.truncate(trim_padding(joined).len());
    is_changed
}
