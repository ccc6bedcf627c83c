//! A small slot array without conflicts, stored as its encoding.

use std::ops::Range;

use latchdb_encoding::Reader;
use latchdb_encoding::varint::MAX_VARINT_BYTES;

use super::Slots;
use super::encoding::{Candidate, CandidateReader, EncodedCandidate, write_header};

/// The length of the list stays one byte.
const MAX_CANDIDATE_COUNT: u8 = 127;
/// Bounds the copy that a change or a clone makes.
const MAX_BYTES: usize = 4 << 10;
/// Covers a header, and what [`EncodedCandidate::copy_bytes`] writes past the end.
const SPARE_BYTES: usize = 48;
const BOTTOM_ENCODING: &[u8] = &[0, 0];
const LENGTH_BYTES: usize = size_of::<u16>();
/// An array that is filled slot by slot doubles up to this size, and then grows by it.
const CAPACITY_STEP: usize = 256;

/// An array that has at most one value in each slot: the length of its canonical encoding, that encoding, and spare
/// capacity. It is empty for bottom.
#[derive(Clone, Debug, Default)]
pub struct PackedSlots(Box<[u8]>);

#[inline(always)]
fn read_valid_candidate<'a>(reader: &mut CandidateReader<'a>) -> Option<EncodedCandidate<'a>> {
    reader.read_candidate().expect("a packed array is a valid encoding")
}

/// Unlike `iter::from_fn`, it is always inlined, so the reader stays in registers.
struct PackedCandidates<'a>(CandidateReader<'a>);

impl<'a> Iterator for PackedCandidates<'a> {
    type Item = Candidate<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Candidate<'a>> {
        Some(read_valid_candidate(&mut self.0)?.candidate)
    }
}

impl PackedSlots {
    fn from_encoding(encoding: &[u8]) -> PackedSlots {
        PackedSlots([&(encoding.len() as u16).to_le_bytes(), encoding].concat().into())
    }

    #[inline]
    pub fn get_encoding(&self) -> &[u8] {
        self.0
            .split_first_chunk()
            .map_or(BOTTOM_ENCODING, |(&length, bytes)| &bytes[..u16::from_le_bytes(length).into()])
    }

    #[inline]
    pub fn get_heap_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline(always)]
    fn create_reader(&self) -> CandidateReader<'_> {
        CandidateReader::new(Reader::new(self.get_encoding()), Slots::SLOT_LIMIT)
            .expect("a packed array has a valid header")
    }

    /// Returns the offset in the encoding at which `reader` continues.
    #[inline(always)]
    fn get_offset(&self, reader: &CandidateReader<'_>) -> usize {
        self.get_encoding().len() - reader.input.get_remainder().len()
    }

    pub fn get_filled_count(&self) -> u32 {
        self.create_reader().remaining_count as u32
    }

    pub fn get_frozen_timestamp(&self) -> Option<u64> {
        self.create_reader().frozen_timestamp
    }

    #[inline(always)]
    pub fn iter_candidates(&self) -> impl Iterator<Item = Candidate<'_>> {
        PackedCandidates(self.create_reader())
    }

    /// Returns the greatest timestamp of any candidate.
    pub fn find_latest_timestamp(&self) -> Option<u64> {
        self.get_frozen_timestamp().or_else(|| self.iter_candidates().map(|candidate| candidate.timestamp).max())
    }

    pub fn find_value(&self, index: u32) -> Option<&[u8]> {
        let candidate = self.iter_candidates().find(|candidate| candidate.index >= index)?;
        (candidate.index == index).then_some(candidate.value)
    }

    /// Appends the list of candidates as a frozen array has it.
    pub fn write_list_without_timestamps(&self, output: &mut Vec<u8>) {
        let mut reader = self.create_reader();
        output.reserve(reader.input.get_remainder().len() + SPARE_BYTES);
        output.push(reader.remaining_count as u8);
        if reader.frozen_timestamp.is_some() {
            return output.extend_from_slice(reader.input.get_remainder());
        }
        while let Some(encoded) = read_valid_candidate(&mut reader) {
            encoded.copy_bytes(output, false);
        }
    }

    pub fn set_frozen_timestamp(&mut self, close_timestamp: u64) {
        let mut frozen = Vec::new();
        write_header(&mut frozen, Some(close_timestamp));
        self.write_list_without_timestamps(&mut frozen);
        *self = PackedSlots::from_encoding(&frozen);
    }

    /// Returns whether `self` changed, or `None`, without a change, if the result cannot be packed.
    pub fn join_candidate(&mut self, new: Candidate<'_>) -> Option<bool> {
        let mut reader = self.create_reader();
        let (count_offset, has_timestamps) = (self.get_offset(&reader) - 1, reader.frozen_timestamp.is_none());
        let replaced = loop {
            let start = self.get_offset(&reader);
            match read_valid_candidate(&mut reader).map(|encoded| encoded.candidate) {
                Some(old) if old.index < new.index => {}
                Some(old) if old.index > new.index => break start..start,
                Some(old) if old.value != new.value => return None,
                Some(old) if has_timestamps && new.timestamp < old.timestamp => break start..self.get_offset(&reader),
                Some(_) => return Some(false),
                None => break start..start,
            }
        };
        let candidate_count = self.get_encoding()[count_offset] + u8::from(replaced.is_empty());
        if candidate_count > MAX_CANDIDATE_COUNT || self.get_encoding().len() + new.value.len() > MAX_BYTES {
            return None;
        }
        let mut inserted = Vec::with_capacity(new.value.len() + 3 * MAX_VARINT_BYTES);
        new.encode(&mut inserted, has_timestamps);
        self.replace_range(replaced, &inserted);
        self.0[LENGTH_BYTES + count_offset] = candidate_count;
        Some(true)
    }

    /// Replaces the bytes at `range` of the encoding with `inserted`.
    fn replace_range(&mut self, range: Range<usize>, inserted: &[u8]) {
        let old_length = self.get_encoding().len();
        let length = old_length - range.len() + inserted.len();
        let size = LENGTH_BYTES + length;
        if size > self.0.len() {
            let mut grown = vec![0; size.next_power_of_two().min(size.next_multiple_of(CAPACITY_STEP))];
            grown[LENGTH_BYTES..][..old_length].copy_from_slice(self.get_encoding());
            self.0 = grown.into();
        }
        let (length_bytes, encoding) = self.0.split_at_mut(LENGTH_BYTES);
        length_bytes.copy_from_slice(&(length as u16).to_le_bytes());
        encoding.copy_within(range.end..old_length, range.start + inserted.len());
        encoding[range.start..][..inserted.len()].copy_from_slice(inserted);
    }

    /// Joins the candidates of `reader` in one pass, and returns whether `self` changed. Returns `None`, without a
    /// change to `self`, if the input is not canonical or the result cannot be packed.
    ///
    /// `self` is frozen if the input is.
    pub fn join_canonical(&mut self, reader: &mut CandidateReader<'_>) -> Option<bool> {
        let mut own_reader = self.create_reader();
        let (count_offset, has_timestamps) = (self.get_offset(&own_reader) - 1, own_reader.frozen_timestamp.is_none());
        let mut joined =
            Vec::with_capacity(MAX_BYTES.min(self.0.len() + reader.input.get_remainder().len()) + SPARE_BYTES);
        joined.extend_from_slice(&self.get_encoding()[..=count_offset]);
        let (mut next_own, mut candidate_count, mut lowest_index) = (read_valid_candidate(&mut own_reader), 0, 0);
        while let Some(mut other) = reader.read_candidate().ok()? {
            let Candidate { index, value, timestamp } = other.candidate;
            if index < lowest_index || !other.is_canonical() || joined.len() + value.len() > MAX_BYTES {
                return None;
            }
            while let Some(own) = next_own.filter(|own| own.candidate.index <= index) {
                if own.candidate.index < index {
                    own.copy_bytes(&mut joined, has_timestamps);
                    candidate_count += 1;
                } else if own.candidate.value != value {
                    return None;
                } else if own.candidate.timestamp < timestamp {
                    other = own;
                }
                next_own = read_valid_candidate(&mut own_reader);
            }
            other.copy_bytes(&mut joined, has_timestamps);
            (candidate_count, lowest_index) = (candidate_count + 1, index + 1);
        }
        if let Some(own) = next_own {
            joined.extend_from_slice(own.input);
            candidate_count += 1 + own_reader.remaining_count;
        }
        if candidate_count > MAX_CANDIDATE_COUNT.into() || joined.len() > MAX_BYTES {
            return None;
        }
        joined[count_offset] = candidate_count as u8;
        let is_changed = joined != self.get_encoding();
        if is_changed {
            *self = PackedSlots::from_encoding(&joined);
        }
        Some(is_changed)
    }
}
