//! Reads packed bytes without copying them.

use crate::varint::split_varint;

/// Returns the integer that `put_signed` wrote as the varint `value`.
#[inline]
pub fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// A cursor over packed bytes. Each method returns `None` if the input is truncated or out of range.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader(bytes)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn get_remainder(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Option<u64> {
        let (value, remainder) = split_varint(self.0)?;
        self.0 = remainder;
        Some(value)
    }

    #[inline]
    pub fn read_u32(&mut self) -> Option<u32> {
        self.read_varint()?.try_into().ok()
    }

    #[inline]
    pub fn read_signed(&mut self) -> Option<i64> {
        self.read_varint().map(decode_zigzag)
    }

    #[inline]
    pub fn read_fixed(&mut self) -> Option<u64> {
        let (bytes, remainder) = self.0.split_first_chunk()?;
        self.0 = remainder;
        Some(u64::from_le_bytes(*bytes))
    }

    /// Reads the number of elements that follow. It is at most the remaining byte count, which bounds allocations.
    #[inline]
    pub fn read_count(&mut self) -> Option<usize> {
        usize::try_from(self.read_varint()?).ok().filter(|&count| count <= self.0.len())
    }

    #[inline(always)]
    pub fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length = if *self.0.first()? < 0x80 { self.read_byte()?.into() } else { self.read_count()? };
        self.0.split_off(..length)
    }

    pub fn read_text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.read_bytes()?).ok()
    }

    /// Reads a count, then that many elements with `read_element`.
    pub fn read_list<T>(&mut self, mut read_element: impl FnMut(&mut Reader<'a>) -> Option<T>) -> Option<Vec<T>> {
        (0..self.read_count()?).map(|_| read_element(self)).collect()
    }
}
