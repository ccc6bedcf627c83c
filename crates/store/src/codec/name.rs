//! Front coding of key names, shared by batch payloads and snapshot chunks.
//!
//! A name starts with one byte. Its high nibble is the length of the prefix shared with the previous name; 15 means
//! that a varint with the remainder follows. Its low nibble is the length of a suffix of decimal digits, which follows
//! at two digits a byte; 14 means a lowercase UUID in 16 bytes instead, and 15 a length-prefixed literal.

use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_encoding::{Reader, format_eight_digits, put_bytes, put_varint};
use wide::{i8x16, u8x16, u16x8};

use crate::table::short_slice::copy_short_slice;

const ESCAPE: usize = 15;
const UUID_SUFFIX: usize = 14;
const UUID_LENGTH: usize = 36;
const UUID_HYPHENS: [usize; 4] = [8, 13, 18, 23];
/// The offsets of the groups of four hexadecimal digits in a UUID.
const UUID_GROUPS: [usize; 8] = [0, 4, 9, 14, 19, 24, 28, 32];
const ONES: u64 = u64::MAX / 0xff;

/// The number of bytes of a name that one vector holds.
const HEAD_BYTES: usize = 16;
/// Short prefixes are copied as one fixed-size block, which may write this far past the start of a name.
const COPY_BYTES: usize = 32;
/// A power of two, so that reducing an offset modulo it spares a bounds check.
const BUFFER_BYTES: usize = 16 << 10;

/// The 16 bytes that start `n` bytes before the middle select the first `n` bytes of a vector.
static PREFIX_MASK_BYTES: [[u8; HEAD_BYTES]; 2] = [[0xff; HEAD_BYTES], [0; HEAD_BYTES]];

#[derive(Debug, Default)]
pub struct NameEncoder {
    previous_name: Vec<u8>,
}

#[inline(always)]
fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let length = left.len().min(right.len());
    let Some(last_offset) = length.checked_sub(8) else {
        return left.iter().zip(right).take_while(|(left, right)| left == right).count();
    };
    let read_word = |name: &[u8], offset: usize| u64::from_le_bytes(*name[offset..].first_chunk().expect("in range"));
    let mut offset = 0;
    loop {
        let difference = read_word(left, offset) ^ read_word(right, offset);
        if difference != 0 || offset == last_offset {
            return offset + difference.trailing_zeros() as usize / 8;
        }
        // The last word may overlap the one before it.
        offset = last_offset.min(offset + 8);
    }
}

/// Collects the low nibbles of 8 bytes whose high nibbles are zero.
#[inline(always)]
fn gather_nibbles(mut word: u64) -> u32 {
    word = (word | word >> 4) & 0x00ff_00ff_00ff_00ff;
    word = (word | word >> 8) & 0x0000_ffff_0000_ffff;
    (word | word >> 16) as u32
}

/// Returns the nibbles of the last `digit_count` bytes of `name`, or `None` if they are too many or not all digits.
#[inline(always)]
fn pack_decimal(name: &[u8], digit_count: usize) -> Option<u64> {
    if let (Some(&text), 1..=8) = (name.last_chunk(), digit_count) {
        let values = (u64::from_le_bytes(text) ^ (ONES * u64::from(b'0'))) >> (64 - 8 * digit_count);
        // Adding 6 carries into the high nibble of every value above 9.
        let are_digits = (values | values.wrapping_add(ONES * 6)) & (ONES * 0xf0) == 0;
        return are_digits.then(|| gather_nibbles(values).into());
    }
    let digits = &name[name.len() - digit_count..];
    (digit_count < UUID_SUFFIX && digits.iter().all(u8::is_ascii_digit))
        .then(|| digits.iter().rev().fold(0, |nibbles, digit| nibbles << 4 | u64::from(digit & 0xf)))
}

#[inline(always)]
fn put_lengths(output: &mut Vec<u8>, prefix_length: usize, suffix_code: usize) {
    output.push((prefix_length.min(ESCAPE) << 4 | suffix_code) as u8);
    if prefix_length >= ESCAPE {
        put_varint(output, (prefix_length - ESCAPE) as u64);
    }
}

/// Returns the nibbles of `uuid` in the order of its text, or `None` if it is not a lowercase UUID.
#[inline]
fn pack_uuid(uuid: &[u8; UUID_LENGTH]) -> Option<[u8; 16]> {
    if UUID_HYPHENS.iter().any(|&offset| uuid[offset] != b'-') {
        return None;
    }
    let (mut packed, mut is_valid) = ([0; 16], true);
    for (nibbles, offsets) in packed.as_chunks_mut().0.iter_mut().zip(UUID_GROUPS.as_chunks::<2>().0) {
        let [low, high] = offsets.map(|offset| u32::from_le_bytes(*uuid[offset..].first_chunk().expect("in range")));
        let text = u64::from(low) | u64::from(high) << 32;
        // A letter has bit 6 set, and its low nibble is 9 less than its value.
        *nibbles = gather_nibbles(((text & (ONES * 0xf)) + (text >> 6 & ONES) * 9) & (ONES * 0xf)).to_le_bytes();
        is_valid &= expand_hexadecimal(u32::from_le_bytes(*nibbles)) == text.to_le_bytes();
    }
    is_valid.then_some(packed)
}

#[inline]
fn unpack_uuid(packed: &[u8; 16], uuid: &mut [u8; UUID_LENGTH]) {
    let low = u8x16::from_array(*packed);
    let high: u8x16 = bytemuck::cast(bytemuck::cast::<_, u16x8>(low) >> 4);
    let text = [u8x16::interleave_low(low, high), u8x16::interleave_high(low, high)].map(|nibbles| {
        let values: i8x16 = bytemuck::cast(nibbles & u8x16::splat(0xf));
        let letter_offsets = values.simd_gt(i8x16::splat(9)) & i8x16::splat((b'a' - b'0' - 10) as i8);
        values + i8x16::splat(b'0' as i8) + letter_offsets
    });
    UUID_HYPHENS.iter().for_each(|&offset| uuid[offset] = b'-');
    for (group, offset) in bytemuck::cast::<_, [[u8; 4]; 8]>(text).iter().zip(UUID_GROUPS) {
        uuid[offset..offset + 4].copy_from_slice(group);
    }
}

impl NameEncoder {
    #[inline(always)]
    pub fn put_name(&mut self, output: &mut Vec<u8>, name: &[u8]) {
        let prefix_length = count_common_prefix(&self.previous_name, name);
        let suffix = &name[prefix_length..];
        if let Some(nibbles) = pack_decimal(name, suffix.len()) {
            put_lengths(output, prefix_length, suffix.len());
            let end = output.len() + suffix.len().div_ceil(2);
            output.extend_from_slice(&nibbles.to_le_bytes());
            output.truncate(end);
        } else if let Some((head, uuid)) = name.split_last_chunk()
            && suffix.len() > 16
            && prefix_length >= head.len()
            && let Some(packed) = pack_uuid(uuid)
        {
            put_lengths(output, head.len(), UUID_SUFFIX);
            output.extend_from_slice(&packed);
        } else {
            put_lengths(output, prefix_length, ESCAPE);
            put_bytes(output, suffix);
        }
        if self.previous_name.len() != name.len() {
            self.previous_name.resize(name.len(), 0);
        }
        copy_short_slice(&mut self.previous_name, name);
    }

    pub fn reset(&mut self) {
        self.previous_name.clear();
    }
}

/// Returns how many bytes of `input` belong to the name whose first byte, `lengths`, precedes them.
#[inline(always)]
pub fn measure_name_suffix(lengths: u8, input: &[u8]) -> Option<usize> {
    let mut reader = Reader::new(input);
    if usize::from(lengths >> 4) == ESCAPE {
        reader.read_u32()?;
    }
    let size = match usize::from(lengths & 0xf) {
        ESCAPE => reader.read_u32()? as usize,
        UUID_SUFFIX => 16,
        digit_count => digit_count.div_ceil(2),
    };
    Some(input.len() - reader.get_remainder().len() + size)
}

/// The position of a decoded name in its [`NameDecoder`].
#[derive(Clone, Copy, Debug, Default)]
pub struct NameSpan {
    start: u16,
    length: u16,
}

/// Decodes a group of names into one buffer, where they stay until `begin_group`.
pub struct NameDecoder {
    buffer: [u8; BUFFER_BYTES + COPY_BYTES],
    previous: NameSpan,
    end: usize,
}

/// Moves each of 8 nibbles to a byte of its own.
#[inline(always)]
fn spread_nibbles(nibbles: u32) -> u64 {
    let mut word = u64::from(nibbles);
    word = (word | word << 16) & 0x0000_ffff_0000_ffff;
    word = (word | word << 8) & 0x00ff_00ff_00ff_00ff;
    (word | word << 4) & 0x0f0f_0f0f_0f0f_0f0f
}

#[inline(always)]
fn expand_decimal(nibbles: u64) -> u8x16 {
    let [low, high]: [u8x16; 2] = [nibbles, nibbles >> 4].map(|word| bytemuck::cast([word.to_le_bytes(), [0; 8]]));
    u8x16::interleave_low(low, high) & u8x16::splat(0xf) | u8x16::splat(b'0')
}

#[inline(always)]
fn load_vector(bytes: &[u8], offset: usize) -> u8x16 {
    u8x16::from_array(*bytes[offset..].first_chunk().expect("offset is at least 16 bytes before the end"))
}

#[inline(always)]
fn expand_hexadecimal(nibbles: u32) -> [u8; 8] {
    let word = spread_nibbles(nibbles);
    let letters = (word + ONES * 6) >> 4 & ONES;
    (word + ONES * u64::from(b'0') + letters * u64::from(b'a' - b'0' - 10)).to_le_bytes()
}

/// Returns the first 8 of `bytes`, or all of them and zeros.
#[inline(always)]
pub(super) fn load_short_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Reads `length` bytes, at most 8, into the low bytes of a word. The other bytes are unspecified.
#[inline(always)]
fn read_short_word(reader: &mut Reader<'_>, length: usize) -> Option<u64> {
    let bytes = reader.get_remainder();
    *reader = Reader::new(bytes.get(length..)?);
    Some(load_short_word(bytes))
}

/// The common start of many names.
#[derive(Clone, Copy)]
pub struct NamePrefix<'a> {
    bytes: &'a [u8],
    /// Its first bytes, padded so that their copy has a fixed size.
    head: [u8; HEAD_BYTES],
}

impl NamePrefix<'_> {
    pub fn new(bytes: &[u8]) -> NamePrefix<'_> {
        let (mut head, length) = ([0; HEAD_BYTES], bytes.len().min(HEAD_BYTES));
        head[..length].copy_from_slice(&bytes[..length]);
        NamePrefix { bytes, head }
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }
}

/// The first `HEAD_BYTES` of a name, and the length of all of it.
#[derive(Clone, Copy)]
pub struct NameHead {
    bytes: u8x16,
    length: usize,
}

impl NameHead {
    /// Decodes the following name from `input` if it is of the usual form: it fits a head, and its suffix is decimal.
    /// Returns it and its encoded size, at most 8.
    #[inline(always)]
    pub fn decode_next(self, &[lengths, nibbles @ ..]: &[u8; 9]) -> Option<(NameHead, usize)> {
        let (prefix_length, digit_count) = (usize::from(lengths >> 4), usize::from(lengths & 0xf));
        let length = prefix_length + digit_count;
        if prefix_length == ESCAPE || digit_count >= UUID_SUFFIX || length > HEAD_BYTES || prefix_length > self.length {
            return None;
        }
        let mask = load_vector(PREFIX_MASK_BYTES.as_flattened(), HEAD_BYTES - prefix_length);
        let digits = expand_decimal(u64::from_le_bytes(nibbles) << (4 * prefix_length));
        Some((NameHead { bytes: digits ^ ((digits ^ self.bytes) & mask), length }, (digit_count + 3) / 2))
    }
}

impl Default for NameDecoder {
    fn default() -> NameDecoder {
        NameDecoder { buffer: [0; BUFFER_BYTES + COPY_BYTES], previous: NameSpan::default(), end: 0 }
    }
}

impl NameDecoder {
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
        if let Some(input) = reader.get_remainder().first_chunk()
            && let Some((name, encoded_size)) = self.get_previous_head().decode_next(input)
        {
            *reader = Reader::new(&reader.get_remainder()[encoded_size..]);
            return Some(self.push_short_name(name));
        }
        // Passing a copy lets the caller's reader stay in registers.
        let mut copy = reader.clone();
        let span = self.read_any_name(&mut copy);
        *reader = copy;
        span
    }

    #[inline(always)]
    pub fn is_previous_short(&self) -> bool {
        usize::from(self.previous.length) <= HEAD_BYTES
    }

    #[inline(always)]
    pub fn get_previous_head(&self) -> NameHead {
        let bytes = load_vector(&self.buffer, usize::from(self.previous.start) % BUFFER_BYTES);
        NameHead { bytes, length: self.previous.length.into() }
    }

    /// Adds a name from `NameHead::decode_next`, with one store, which later loads can reuse.
    #[inline(always)]
    pub fn push_short_name(&mut self, name: NameHead) -> NameSpan {
        self.buffer[self.end % BUFFER_BYTES..][..HEAD_BYTES].copy_from_slice(name.bytes.as_array());
        self.complete_name(name.length)
    }

    /// Adds the name that has `prefix` and the last `digit_count` digits of `suffix`, at most 16. It does not become the
    /// previous name.
    #[inline(always)]
    pub fn push_numbered_name(&mut self, prefix: &NamePrefix<'_>, suffix: u64, digit_count: usize) -> NameSpan {
        const GROUP_LIMIT: u64 = 100_000_000;
        let (start, prefix_length) = (self.end % BUFFER_BYTES, prefix.bytes.len());
        match prefix_length <= HEAD_BYTES {
            true => self.buffer[start..][..HEAD_BYTES].copy_from_slice(&prefix.head),
            false => self.buffer[start..][..prefix_length].copy_from_slice(prefix.bytes),
        }
        let mut put_digits = |offset: usize, number: u64, count: usize| {
            let digits = u64::from_le_bytes(format_eight_digits(number as u32)).wrapping_shr(64 - 8 * count as u32);
            self.buffer[(start + prefix_length + offset) % BUFFER_BYTES..][..8].copy_from_slice(&digits.to_le_bytes());
        };
        if digit_count <= 8 {
            put_digits(0, suffix, digit_count);
        } else {
            put_digits(0, suffix / GROUP_LIMIT, digit_count - 8);
            put_digits(digit_count - 8, suffix % GROUP_LIMIT, 8);
        }
        self.end += prefix_length + digit_count;
        NameSpan { start: start as u16, length: (prefix_length + digit_count) as u16 }
    }

    #[inline(always)]
    fn complete_name(&mut self, length: usize) -> NameSpan {
        self.previous = NameSpan { start: self.end as u16, length: length as u16 };
        self.end += length;
        self.previous
    }

    #[inline(never)]
    fn read_any_name(&mut self, reader: &mut Reader<'_>) -> Option<NameSpan> {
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
        } else if suffix_length == UUID_SUFFIX {
            let (packed, remainder) = reader.get_remainder().split_first_chunk()?;
            (*reader, suffix_length) = (Reader::new(remainder), UUID_LENGTH);
            unpack_uuid(packed, suffix_buffer.first_chunk_mut()?);
        } else {
            let nibbles = read_short_word(reader, suffix_length.div_ceil(2))?;
            suffix_buffer[..HEAD_BYTES].copy_from_slice(expand_decimal(nibbles).as_array());
        }
        let length = prefix_length + suffix_length;
        (length <= MAX_KEY_BYTES).then(|| self.complete_name(length))
    }
}
