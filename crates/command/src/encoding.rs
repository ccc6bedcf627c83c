//! The primitives of the packed formats: LEB128 varints, zigzag integers and length-prefixed byte strings.

#[inline]
pub fn put_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub fn put_signed(output: &mut Vec<u8>, value: i64) {
    put_varint(output, ((value << 1) ^ (value >> 63)) as u64);
}

/// Returns the integer that [`put_signed`] wrote as the varint `value`.
#[inline]
pub fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Appends `value` as 8 little-endian bytes.
#[inline]
pub fn put_fixed(output: &mut Vec<u8>, value: u64) {
    output.extend_from_slice(&value.to_le_bytes());
}

#[inline]
pub fn put_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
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

    #[inline]
    pub fn read_varint(&mut self) -> Option<u64> {
        let first_byte = self.read_byte()?;
        if first_byte < 0x80 {
            return Some(first_byte.into());
        }
        let mut value = u64::from(first_byte & 0x7f);
        for shift in (7..63).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        self.read_byte().filter(|&byte| byte <= 1).map(|byte| value | u64::from(byte) << 63)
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
