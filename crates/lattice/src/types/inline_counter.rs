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

use std::hint::select_unpredictable;

use latchdb_encoding::varint::{HIGH_BITS, get_varint_size, iter_varint_bytes};
use latchdb_encoding::{Reader, put_varint};

use super::counter::{Counter, add_amount};
use crate::MAX_TOTAL;

const ONES: u64 = HIGH_BITS >> 7;

#[inline]
fn iter_columns(buffer: &[u8]) -> impl Iterator<Item = u64> {
    let mut reader = Reader::new(buffer);
    std::iter::from_fn(move || reader.read_varint())
}

#[inline]
fn store_varint(buffer: &mut [u8], value: u64) {
    buffer.iter_mut().zip(iter_varint_bytes(value)).for_each(|(target, byte)| *target = byte);
}

/// Returns a word in which each byte holds the number of varints of `word` that end before that byte.
#[inline(always)]
fn get_column_indexes(word: u64) -> u64 {
    ((!word & HIGH_BITS) >> 7).wrapping_mul(ONES << 8)
}

/// Adds `amount` to `column`, given the first 8 bytes of a buffer as a little-endian word, without a branch on them.
/// Returns `None` unless `amount` is below 128 and the sum fits in the column's present bytes within the word.
#[inline(always)]
pub fn add_to_word(word: u64, column: u8, amount: u64) -> Option<u64> {
    let reached_bytes = (get_column_indexes(word) + ONES * (0x80 - u64::from(column & 0x7f))) & HIGH_BITS;
    let unit = (reached_bytes & reached_bytes.wrapping_neg()) >> 7;
    // A carry passes through a continuation bit and clears it. Setting one means that the varint has grown.
    let sum = word.checked_add(unit.wrapping_mul(amount))?;
    let is_valid = unit != 0 && (amount | u64::from(column)) < 0x80 && sum & !word & HIGH_BITS == 0;
    is_valid.then_some(sum | word & HIGH_BITS)
}

/// Does what [`Counter::add`] does. Returns `None`, and leaves `buffer` unchanged, if the result does not fit.
#[inline]
pub fn add(buffer: &mut [u8], column: u8, amount: u64) -> Option<bool> {
    match add_in_place(buffer, column, amount) {
        Some(()) => Some(amount > 0),
        None => add_to_any_column(buffer, column, amount),
    }
}

/// Calls `add_to_word` for one of two words, which together cover the first 16 bytes of `buffer`.
#[inline(always)]
fn add_in_place(buffer: &mut [u8], column: u8, amount: u64) -> Option<()> {
    let second_offset = buffer.len().checked_sub(8)?.min(8);
    let top_bits = !u64::from_le_bytes(*buffer.first_chunk()?) & HIGH_BITS;
    // The second word may start inside a varint, so it serves only the columns after that one.
    let skipped_count = top_bits.unbounded_shl(64 - 8 * second_offset as u32).count_ones() as u8;
    let (offset, column) =
        select_unpredictable(column > skipped_count, (second_offset, column.wrapping_sub(skipped_count)), (0, column));
    let bytes = buffer[offset..].first_chunk_mut()?;
    *bytes = add_to_word(u64::from_le_bytes(*bytes), column, amount)?.to_le_bytes();
    Some(())
}

fn add_to_any_column(buffer: &mut [u8], column: u8, amount: u64) -> Option<bool> {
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
    let old_value = Reader::new(tail).read_varint()?;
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
    iter_columns(trim_padding(buffer)).fold(0, add_amount)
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
#[inline(always)]
pub fn trim_padding(buffer: &[u8]) -> &[u8] {
    let length = match load_short_counter(buffer) {
        Some(word) => count_used_bytes(word),
        None => buffer.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1),
    };
    &buffer[..length]
}

/// Appends the result of [`trim_padding`] to `output`.
#[inline(always)]
pub fn append_columns(buffer: &[u8], output: &mut Vec<u8>) {
    let Some(word) = load_short_counter(buffer) else { return output.extend_from_slice(trim_padding(buffer)) };
    let end = output.len() + count_used_bytes(word);
    output.extend_from_slice(&word.to_le_bytes());
    output.truncate(end);
}

#[inline(always)]
fn count_used_bytes(word: u64) -> usize {
    (u64::BITS - word.leading_zeros()).div_ceil(8) as usize
}

/// Returns `buffer` as a little-endian word, if it has at most 16 bytes of which only the first 8 are not zero.
#[inline(always)]
fn load_short_counter(buffer: &[u8]) -> Option<u64> {
    let length = buffer.len();
    match length {
        0 => Some(0),
        1..4 => {
            let shift_byte = |index: usize| u64::from(buffer[index]) << (8 * index);
            Some(shift_byte(0) | shift_byte(length / 2) | shift_byte(length - 1))
        }
        4..8 => {
            let [first, last] = [buffer.first_chunk()?, buffer.last_chunk()?].map(|&half| u32::from_le_bytes(half));
            Some(u64::from(first) | u64::from(last) << (8 * (length - 4)))
        }
        8..=16 => {
            let padding = u64::from_le_bytes(*buffer.last_chunk()?).unbounded_shr(8 * (16 - length) as u32);
            (padding == 0).then_some(u64::from_le_bytes(*buffer.first_chunk()?))
        }
        _ => None,
    }
}

/// Returns whether every varint in `word` is complete and has no redundant zero byte.
#[inline(always)]
fn is_canonical(word: u64) -> bool {
    let nonzero_bytes = (word | ((word & !HIGH_BITS) + !HIGH_BITS)) & HIGH_BITS;
    word & HIGH_BITS & !(nonzero_bytes >> 8) == 0
}

/// Removes the first varint from the canonical `word`, and returns its bytes and their number of bits.
#[inline(always)]
fn split_first_varint(word: &mut u64) -> (u64, u32) {
    let last_bytes = !*word & HIGH_BITS;
    let (varint, bit_count) = (*word & (last_bytes ^ last_bytes.wrapping_sub(1)), last_bytes.trailing_zeros() + 1);
    *word = word.unbounded_shr(bit_count);
    (varint, bit_count)
}

/// Joins two canonical counters without decoding them: read as little-endian integers, canonical varints have the
/// order of their values. Returns `None` if the result exceeds a word.
#[inline(always)]
fn join_short_counters(mut word: u64, mut other_word: u64, mut column_mask: u32) -> Option<u64> {
    if word == other_word || (word == 0 && column_mask as u8 == u8::MAX) {
        return Some(other_word);
    }
    let (mut joined, mut offset) = (0, 0);
    while word | other_word != 0 {
        let (own, other) = (split_first_varint(&mut word), split_first_varint(&mut other_word));
        let (varint, bit_count) = select_unpredictable((column_mask & 1 == 1) & (other.0 > own.0), other, own);
        if offset + bit_count > u64::BITS {
            return None;
        }
        joined |= varint << offset;
        (offset, column_mask) = (offset + bit_count, column_mask >> 1);
    }
    Some(joined)
}

/// Does what [`join_columns`] does, given the first 8 bytes of a buffer as a little-endian word, for all columns at once.
/// Returns `None` unless `other` fits in a word, and each of its columns has the same size as in `word`.
#[inline(always)]
pub fn join_into_word(word: u64, other: &[u8], column_mask: u32) -> Option<u64> {
    let other_word = load_short_counter(other)?;
    if (word ^ other_word) & HIGH_BITS != 0 || word >> 63 == 1 {
        return None;
    }
    // The top bit of each varint is 0. Once set, it survives the subtraction exactly if the other varint is not smaller.
    let top_bits = !word & HIGH_BITS;
    let mut selected = ((other_word | top_bits) - word) & top_bits;
    let mut excluded_columns = !column_mask as u8;
    while excluded_columns != 0 {
        selected &= (get_column_indexes(word) ^ (ONES * u64::from(excluded_columns.trailing_zeros()))) + !HIGH_BITS;
        excluded_columns &= excluded_columns - 1;
    }
    // Each step doubles the distance over which a selection has spread to the lower bytes of its varint.
    let mut continued = word & HIGH_BITS;
    for shift in [8, 16, 32] {
        selected |= selected >> shift & continued;
        continued &= continued >> shift;
    }
    Some(word ^ (word ^ other_word) & ((selected >> 7) * 0xff))
}

/// Does what [`Counter::join_columns`] does, but writes the result to `joined`, with padding up to at most 8 bytes.
/// Returns whether it differs from `buffer`.
///
/// `other` may be any bytes; its columns end at the first invalid varint.
#[inline(always)]
pub fn join_columns(buffer: &[u8], other: &[u8], column_mask: u32, joined: &mut Vec<u8>) -> bool {
    joined.clear();
    if let (Some(word), Some(other_word)) = (load_short_counter(buffer), load_short_counter(other))
        && is_canonical(word) & is_canonical(other_word)
        && let Some(joined_word) = join_short_counters(word, other_word, column_mask)
    {
        // Eight bytes let the caller copy the result as one word.
        joined.extend_from_slice(&joined_word.to_le_bytes());
        return joined_word != word;
    }
    join_long_counters(buffer, other, column_mask, joined)
}

fn join_long_counters(buffer: &[u8], other: &[u8], column_mask: u32, joined: &mut Vec<u8>) -> bool {
    let (mut columns, mut other_columns) = (iter_columns(trim_padding(buffer)), iter_columns(other).fuse());
    let mut is_changed = false;
    for column in 0..Counter::COLUMN_LIMIT {
        let (value, other_value) = match (columns.next(), other_columns.next()) {
            (None, None) => break,
            (value, other_value) => (value.unwrap_or(0), other_value.unwrap_or(0).min(MAX_TOTAL)),
        };
        let is_raised = column_mask >> column & 1 == 1 && other_value > value;
        is_changed |= is_raised;
        put_varint(joined, if is_raised { other_value } else { value });
    }
    joined.truncate(trim_padding(joined).len());
    is_changed
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn adding_to_a_word_matches_adding_to_the_decoded_column(
            columns in prop::collection::vec((0..64u32, 0..130u64), 0..9),
            column in prop_oneof![9 => 0..9u8, 1 => any::<u8>()],
            amount in 0..140u64,
            padding_length in 0..12usize,
        ) {
            // Values just below a power of 2 make carries frequent.
            let mut expected = Vec::new();
            for (bit_count, distance) in columns {
                put_varint(&mut expected, ((1u64 << bit_count) - 1).saturating_sub(distance));
            }
            expected.resize(expected.len() + padding_length, 0);
            let mut actual = expected.clone();
            assert_eq!(add(&mut actual, column, amount), add_to_any_column(&mut expected, column, amount));
            assert_eq!(actual, expected);
        }

        #[test]
        fn joining_into_a_word_matches_joining_decoded_columns(
            columns in prop::collection::vec((prop_oneof![4 => 1..3u32, 1 => 1..9u32], any::<[u64; 2]>()), 0..10),
            other_length in 0..12usize,
            column_mask in prop_oneof![any::<u32>(), Just(u32::MAX)],
        ) {
            let (mut buffer, mut other, mut expected) = (Vec::new(), Vec::new(), Vec::new());
            for (size, bits) in columns {
                put_varint(&mut buffer, bits[0] >> (64 - 7 * size));
                put_varint(&mut other, bits[1] >> (64 - 7 * size));
            }
            buffer.resize(buffer.len() + 8, 0);
            other.truncate(other_length);
            join_long_counters(&buffer, &other, column_mask, &mut expected);
            let bytes = buffer.first_chunk_mut().unwrap();
            assert!(bytes[7] >= 0x80 || join_into_word(u64::from_le_bytes(*bytes), bytes, column_mask).is_some());
            if let Some(word) = join_into_word(u64::from_le_bytes(*bytes), &other, column_mask) {
                *bytes = word.to_le_bytes();
                assert_eq!(trim_padding(&buffer), expected);
            }
        }

        #[test]
        fn joining_words_matches_joining_decoded_columns(
            columns in prop::collection::vec(prop_oneof![Just(0), 0..128u64, 0..40_000u64, 0..1u64 << 56], 0..7),
            other in prop::collection::vec(prop_oneof![Just(0), Just(0x80), 0..128u8, any::<u8>()], 0..11),
            column_mask in prop_oneof![any::<u32>(), Just(u32::MAX)],
            padding_length in 0..12usize,
        ) {
            let mut buffer = Vec::new();
            columns.iter().for_each(|&value| put_varint(&mut buffer, value));
            buffer.resize(buffer.len() + padding_length, 0);
            let (mut actual, mut expected) = (Vec::new(), Vec::new());
            assert_eq!(
                join_columns(&buffer, &other, column_mask, &mut actual),
                join_long_counters(&buffer, &other, column_mask, &mut expected)
            );
            assert_eq!(trim_padding(&actual), expected);
            assert_eq!(trim_padding(&other).len(), other.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        }
    }
}
