//! The encoding of a slot array.
//!
//! It is a tag, the close timestamp if the array is frozen, and a list of candidates in index order. A candidate is its
//! slot index, its value and, unless the array is frozen, the earliest timestamp of its slot.

use latchdb_encoding::varint::{HIGH_BITS, gather_septets, get_varint_size, write_varint};
use latchdb_encoding::{Reader, put_bytes, put_varint};

use super::Slots;
use crate::decode::{DecodeError, read_bounded};

/// One value of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate<'a> {
    pub index: u32,
    pub value: &'a [u8],
    /// The earliest timestamp of the slot, or the close timestamp if the array is frozen.
    pub timestamp: u64,
}

impl Candidate<'_> {
    #[inline(always)]
    pub fn encode(&self, output: &mut Vec<u8>, has_timestamp: bool) {
        put_varint(output, self.index.into());
        put_bytes(output, self.value);
        if has_timestamp {
            put_varint(output, self.timestamp);
        }
    }

    #[inline(always)]
    pub fn get_encoded_size(&self, has_timestamp: bool) -> usize {
        let timestamp_size = if has_timestamp { get_varint_size(self.timestamp) } else { 0 };
        get_varint_size(self.index.into())
            + get_varint_size(self.value.len() as u64)
            + self.value.len()
            + timestamp_size
    }

    /// Does what `encode` does. `output` has `get_encoded_size` bytes.
    #[inline(always)]
    pub fn encode_into(&self, output: &mut [u8], has_timestamp: bool) {
        let output = write_varint(write_varint(output, self.index.into()), self.value.len() as u64);
        let (value, output) = output.split_at_mut(self.value.len());
        value.copy_from_slice(self.value);
        if has_timestamp {
            write_varint(output, self.timestamp);
        }
    }
}

/// A candidate with its location in an encoding.
#[derive(Clone, Copy)]
pub struct EncodedCandidate<'a> {
    pub candidate: Candidate<'a>,
    /// The bytes from the start of the candidate to the end of the input.
    pub input: &'a [u8],
    value_end: usize,
    end: usize,
}

impl EncodedCandidate<'_> {
    /// Returns whether no varint has a redundant byte.
    #[inline(always)]
    pub fn is_canonical(&self) -> bool {
        self.value_end == self.candidate.get_encoded_size(false)
            && (self.end == self.value_end || self.end - self.value_end == get_varint_size(self.candidate.timestamp))
    }

    /// Does what [`Candidate::encode`] does. With `has_timestamp`, the input is not that of a frozen array.
    #[inline(always)]
    pub fn copy_bytes(&self, output: &mut Vec<u8>, has_timestamp: bool) {
        let size = if has_timestamp { self.end } else { self.value_end };
        // A copy of fixed size needs no library call.
        match self.input.first_chunk::<32>() {
            Some(block) if size <= block.len() => {
                let end = output.len() + size;
                output.extend_from_slice(block);
                output.truncate(end);
            }
            _ => output.extend_from_slice(&self.input[..size]),
        }
    }
}

/// Writes what precedes the list of candidates.
#[inline]
pub fn write_header(output: &mut Vec<u8>, frozen_timestamp: Option<u64>) {
    output.push(frozen_timestamp.is_some().into());
    frozen_timestamp.into_iter().for_each(|timestamp| put_varint(output, timestamp));
}

/// Does what `read_varint` does. Microseconds since 1970 take 8 bytes, and a branch on that size lets the processor read
/// the next candidate without waiting for this one.
#[inline(always)]
fn read_timestamp(input: &mut Reader<'_>) -> Result<u64, DecodeError> {
    if let Some((&bytes, remainder)) = input.get_remainder().split_first_chunk()
        && u64::from_le_bytes(bytes) & HIGH_BITS == HIGH_BITS >> 8
    {
        *input = Reader::new(remainder);
        return Ok(gather_septets(u64::from_le_bytes(bytes)));
    }
    input.read_varint().ok_or(DecodeError::Malformed)
}

#[derive(Clone)]
pub struct CandidateReader<'a> {
    /// The bytes after the last candidate that was read.
    pub input: Reader<'a>,
    /// The close timestamp of a frozen array.
    pub frozen_timestamp: Option<u64>,
    pub remaining_count: u64,
    slot_count: u32,
}

impl<'a> CandidateReader<'a> {
    #[inline(always)]
    pub fn new(mut input: Reader<'a>, slot_count: u32) -> Result<CandidateReader<'a>, DecodeError> {
        let is_frozen = read_bounded(&mut input, "slots tag", 2)? == 1;
        let frozen_timestamp = is_frozen.then(|| input.read_varint().ok_or(DecodeError::Malformed)).transpose()?;
        let remaining_count = input.read_varint().ok_or(DecodeError::Malformed)?;
        Ok(CandidateReader { input, frozen_timestamp, remaining_count, slot_count: slot_count.min(Slots::SLOT_LIMIT) })
    }

    /// Returns `None` at the end of the list.
    #[inline(always)]
    pub fn read_candidate(&mut self) -> Result<Option<EncodedCandidate<'a>>, DecodeError> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        let input = self.input.get_remainder();
        let index = read_bounded(&mut self.input, "slot index", self.slot_count.into())? as u32;
        let value = self.input.read_bytes().ok_or(DecodeError::Malformed)?;
        let value_end = input.len() - self.input.get_remainder().len();
        let timestamp = match self.frozen_timestamp {
            Some(timestamp) => timestamp,
            None => read_timestamp(&mut self.input)?,
        };
        let candidate = Candidate { index, value, timestamp };
        Ok(Some(EncodedCandidate { candidate, input, value_end, end: input.len() - self.input.get_remainder().len() }))
    }
}
