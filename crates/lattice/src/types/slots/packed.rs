//! A small slot array without conflicts, stored as its encoding.

use std::ops::Range;

use latchdb_encoding::Reader;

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
/// An array that is filled slot by slot gets a skip table at this many candidates. Its entry `i` is the offset in the
/// encoding after all candidates with an index below `i * SKIP_INTERVAL`.
const SKIP_TABLE_CANDIDATE_COUNT: u8 = 20;
const SKIP_INTERVAL: usize = 8;
const SKIP_ENTRY_COUNT: usize = 8;
const SKIP_TABLE_BYTES: usize = SKIP_ENTRY_COUNT * size_of::<u16>();
/// Set in the length of an array that has a skip table.
const SKIP_TABLE_FLAG: u16 = 1 << 15;

/// An array that has at most one value in each slot: the length of its canonical encoding, that encoding, spare
/// capacity, and any skip table. It is empty for bottom.
#[derive(Clone, Debug, Default)]
pub struct PackedSlots(Box<[u8]>);

fn find_skip_entry(index: u32) -> usize {
    (index as usize / SKIP_INTERVAL).min(SKIP_ENTRY_COUNT - 1)
}

#[inline(always)]
fn read_valid_candidate<'a>(reader: &mut CandidateReader<'a>) -> Option<EncodedCandidate<'a>> {
    // The count of a reader from `seek_reader` includes the skipped candidates.
    if reader.input.is_empty() {
        return None;
    }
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
        self.0.split_first_chunk().map_or(BOTTOM_ENCODING, |(&length, bytes)| {
            &bytes[..(u16::from_le_bytes(length) & !SKIP_TABLE_FLAG).into()]
        })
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

    fn has_skip_table(&self) -> bool {
        self.0.first_chunk().is_some_and(|&length| u16::from_le_bytes(length) & SKIP_TABLE_FLAG != 0)
    }

    /// Returns a reader that has skipped some or all of the candidates below `index`.
    #[inline(always)]
    fn seek_reader(&self, index: u32) -> CandidateReader<'_> {
        let mut reader = self.create_reader();
        if self.has_skip_table() {
            let entries = self.0[self.0.len() - SKIP_TABLE_BYTES..].as_chunks().0;
            reader.input =
                Reader::new(&self.get_encoding()[u16::from_le_bytes(entries[find_skip_entry(index)]).into()..]);
        }
        reader
    }

    /// Returns the stored skip table, or else computes one.
    fn read_skip_table(&self) -> [u16; SKIP_ENTRY_COUNT] {
        if self.has_skip_table() {
            let entries = self.0[self.0.len() - SKIP_TABLE_BYTES..].as_chunks().0;
            return std::array::from_fn(|entry| u16::from_le_bytes(entries[entry]));
        }
        let mut reader = self.create_reader();
        let mut offsets = [self.get_offset(&reader) as u16; SKIP_ENTRY_COUNT];
        while let Some(encoded) = read_valid_candidate(&mut reader) {
            offsets[find_skip_entry(encoded.candidate.index) + 1..].fill(self.get_offset(&reader) as u16);
        }
        offsets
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
        let candidate = PackedCandidates(self.seek_reader(index)).find(|candidate| candidate.index >= index)?;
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
        let mut reader = self.seek_reader(new.index);
        let (count_offset, has_timestamps) =
            (self.get_offset(&self.create_reader()) - 1, reader.frozen_timestamp.is_none());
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
        let inserted_size = new.get_encoded_size(has_timestamps);
        let skip_table = (candidate_count >= SKIP_TABLE_CANDIDATE_COUNT).then(|| {
            let (offsets, growth) = (self.read_skip_table(), inserted_size.wrapping_sub(replaced.len()) as u16);
            let is_after = |entry| entry > find_skip_entry(new.index);
            std::array::from_fn(|entry| offsets[entry].wrapping_add(if is_after(entry) { growth } else { 0 }))
        });
        new.encode_into(self.resize_range(replaced, inserted_size, skip_table), has_timestamps);
        self.0[LENGTH_BYTES + count_offset] = candidate_count;
        Some(true)
    }

    /// Replaces the bytes at `range` of the encoding with `inserted_size` bytes, and returns those for the caller to write.
    #[inline(always)]
    fn resize_range(
        &mut self,
        range: Range<usize>,
        inserted_size: usize,
        skip_table: Option<[u16; SKIP_ENTRY_COUNT]>,
    ) -> &mut [u8] {
        let old_length = self.get_encoding().len();
        let length = old_length - range.len() + inserted_size;
        let size = LENGTH_BYTES + length + skip_table.map_or(0, |_| SKIP_TABLE_BYTES);
        if size > self.0.len() {
            let mut grown = vec![0; size.next_power_of_two().min(size.next_multiple_of(CAPACITY_STEP))];
            grown[LENGTH_BYTES..][..old_length].copy_from_slice(self.get_encoding());
            self.0 = grown.into();
        }
        let (length_bytes, encoding) = self.0.split_at_mut(LENGTH_BYTES);
        length_bytes.copy_from_slice(&(length as u16 | skip_table.map_or(0, |_| SKIP_TABLE_FLAG)).to_le_bytes());
        encoding.copy_within(range.end..old_length, range.start + inserted_size);
        if let Some(offsets) = skip_table {
            let table_start = encoding.len() - SKIP_TABLE_BYTES;
            encoding[table_start..].copy_from_slice(offsets.map(u16::to_le_bytes).as_flattened());
        }
        &mut encoding[range.start..][..inserted_size]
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn skip_table_changes_no_result(fills in prop::collection::vec((0..140u32, 0..60u32), 0..300)) {
            let mut slots = PackedSlots::default();
            for (index, timestamp_bits) in fills {
                let candidate = Candidate { index, value: &[7; 9][..index as usize % 9], timestamp: 1 << timestamp_bits };
                let mut plain = PackedSlots::from_encoding(slots.get_encoding());
                prop_assert_eq!(slots.find_value(index), plain.find_value(index));
                prop_assert_eq!(slots.join_candidate(candidate), plain.join_candidate(candidate));
                prop_assert_eq!(slots.get_encoding(), plain.get_encoding());
            }
        }
    }
}
