//! Appends what a [`Reader`](crate::Reader) reads.

use crate::put_varint;

#[inline(always)]
pub fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

#[inline]
pub fn put_signed(output: &mut Vec<u8>, value: i64) {
    put_varint(output, encode_zigzag(value));
}

/// Appends `value` as 8 little-endian bytes.
#[inline]
pub fn put_fixed(output: &mut Vec<u8>, value: u64) {
    output.extend_from_slice(&value.to_le_bytes());
}

#[inline(always)]
pub fn put_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}
