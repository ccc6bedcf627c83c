//! Front coding of key names, shared by delta payloads and snapshot chunks.
//!
//! A name starts with one byte. Its high nibble is the length of the prefix shared with the previous name; 15 means
//! that a varint with the remainder follows. Its low nibble is the length of a suffix of decimal digits, which follows
//! at two digits a byte; 15 means that a length-prefixed literal suffix follows instead.

use latchdb_command::encoding::{Reader, put_bytes, put_varint};
use latchdb_command::limits::MAX_KEY_BYTES;

const ESCAPE: usize = 15;
const ASCII_ZEROS: u64 = 0x3030_3030_3030_3030;

/// Short prefixes are copied as one fixed-size block, which may write this far past the start of a name.
const COPY_BYTES: usize = 32;
const BUFFER_BYTES: usize = 8 << 10;

#[derive(Debug, Default)]
pub struct NameEncoder {
    previous_name: Vec<u8>,
}

#[inline(always)]
fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let mut length = 0;
    for (left_word, right_word) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        let difference = u64::from_le_bytes(*left_word) ^ u64::from_le_bytes(*right_word);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    length + left[length..].iter().zip(&right[length..]).take_while(|(left, right)| left == right).count()
}

impl NameEncoder {
    #[inline(always)]
    pub fn put_name(&mut self, output: &mut Vec<u8>, name: &[u8]) {
        let prefix_length = count_common_prefix(&self.previous_name, name);
        let suffix = &name[prefix_length..];
        let is_packed = suffix.len() < ESCAPE && suffix.iter().all(u8::is_ascii_digit);
        output.push((prefix_length.min(ESCAPE) << 4 | if is_packed { suffix.len() } else { ESCAPE }) as u8);
        if prefix_length >= ESCAPE {
            put_varint(output, (prefix_length - ESCAPE) as u64);
        }
        if is_packed {
            let nibbles = suffix.iter().rev().fold(0, |nibbles, digit| nibbles << 4 | u64::from(digit & 0xf));
            let end = output.len() + suffix.len().div_ceil(2);
            output.extend_from_slice(&nibbles.to_le_bytes());
            output.truncate(end);
        } else {
            put_bytes(output, suffix);
        }
        self.previous_name.clear();
        self.previous_name.extend_from_slice(name);
    }

    pub fn reset(&mut self) {
        self.previous_name.clear();
    }
}

/// The position of a decoded name in its [`NameDecoder`].
#[derive(Clone, Copy, Debug, Default)]
pub struct NameSpan {
    start: u16,
    length: u16,
}

/// Decodes a group of names into one buffer, where they stay until `begin_group`.
pub struct NameDecoder {
    buffer: [u8; BUFFER_BYTES],
    previous: NameSpan,
    end: usize,
}

/// Expands 8 nibbles to 8 ASCII digits.
#[inline(always)]
fn expand_digits(nibbles: u32) -> [u8; 8] {
    let mut word = u64::from(nibbles);
    word = (word | word << 16) & 0x0000_ffff_0000_ffff;
    word = (word | word << 8) & 0x00ff_00ff_00ff_00ff;
    word = (word | word << 4) & 0x0f0f_0f0f_0f0f_0f0f;
    (word | ASCII_ZEROS).to_le_bytes()
}

/// Reads `length` bytes, at most 8, into the low bytes of a word. The other bytes are unspecified.
#[inline(always)]
fn read_short_word(reader: &mut Reader<'_>, length: usize) -> Option<u64> {
    let bytes = reader.get_remainder();
    *reader = Reader::new(bytes.get(length..)?);
    Some(match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    })
}

impl NameDecoder {
    pub fn new() -> NameDecoder {
        NameDecoder { buffer: [0; BUFFER_BYTES], previous: NameSpan::default(), end: 0 }
    }

    /// Invalidates every span. The next name is still decoded against the previous one.
    #[inline]
    pub fn begin_group(&mut self) {
        let start = usize::from(self.previous.start);
        self.end = self.previous.length.into();
        self.buffer.copy_within(start..start + self.end, 0);
        self.previous.start = 0;
    }

    /// Forgets the previous name, at the start of a payload.
    #[inline]
    pub fn reset(&mut self) {
        self.previous.length = 0;
    }

    /// Returns whether `read_name` may be called again in this group.
    #[inline(always)]
    pub fn has_capacity(&self) -> bool {
        self.end + MAX_KEY_BYTES + COPY_BYTES <= BUFFER_BYTES
    }

    #[inline(always)]
    pub fn get_name(&self, span: NameSpan) -> &[u8] {
        &self.buffer[span.start.into()..][..span.length.into()]
    }

    #[inline(always)]
    pub fn read_name(&mut self, reader: &mut Reader<'_>) -> Option<NameSpan> {
        let lengths = usize::from(reader.read_byte()?);
        let mut prefix_length = lengths >> 4;
        if prefix_length == ESCAPE {
            prefix_length = prefix_length.checked_add(reader.read_u32()? as usize)?;
        }
        if prefix_length > self.previous.length.into() {
            return None;
        }
        let (source, start) = (usize::from(self.previous.start), self.end);
        if prefix_length <= COPY_BYTES {
            self.buffer.copy_within(source..source + COPY_BYTES, start);
        } else {
            self.buffer.copy_within(source..source + prefix_length, start);
        }
        let suffix_buffer = &mut self.buffer[start + prefix_length..];
        let mut suffix_length = lengths & 0xf;
        if suffix_length == ESCAPE {
            let suffix = reader.read_bytes()?;
            suffix_length = suffix.len();
            suffix_buffer.get_mut(..suffix_length)?.copy_from_slice(suffix);
        } else {
            let nibbles = read_short_word(reader, suffix_length.div_ceil(2))?;
            suffix_buffer[..8].copy_from_slice(&expand_digits(nibbles as u32));
            suffix_buffer[8..16].copy_from_slice(&expand_digits((nibbles >> 32) as u32));
        }
        let length = Some(prefix_length + suffix_length).filter(|&length| length <= MAX_KEY_BYTES)?;
        self.previous = NameSpan { start: start as u16, length: length as u16 };
        self.end = start + length;
        Some(self.previous)
    }
}
