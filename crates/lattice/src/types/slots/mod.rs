//! An array of write-once slots that keeps conflicting writes.

mod encoding;
mod indexed;
mod packed;

use std::ops::Range;

use latchdb_encoding::Reader;
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64;

use self::encoding::{Candidate, CandidateReader, write_header};
use self::indexed::{INDEX_BITS, IndexedSlots};
use self::packed::PackedSlots;
use crate::Lattice;
use crate::decode::DecodeError;
use crate::lattice::get_address_range;
use crate::pieces::{PieceWriter, Position, Split};

/// For each slot, every value written to it and the timestamp of its earliest write.
#[derive(Clone, Debug)]
pub struct Slots(State);

/// An array is packed until a change does not fit. Equality, encodings and digests do not depend on the variant.
#[derive(Clone, Debug)]
enum State {
    Packed(PackedSlots),
    Indexed(Arc<IndexedSlots>),
}

impl Slots {
    /// The greatest number of slots.
    pub const SLOT_LIMIT: u32 = 1 << INDEX_BITS;

    /// Records that `value` was written to slot `index` at `timestamp`; returns whether `self` changed.
    ///
    /// # Panics
    /// If `index` is not less than [`SLOT_LIMIT`](Slots::SLOT_LIMIT).
    pub fn fill(&mut self, index: u32, value: &[u8], timestamp: u64) -> bool {
        assert!(index < Self::SLOT_LIMIT, "slot index {index} is out of range: expected 0..{}", Self::SLOT_LIMIT);
        self.join_candidate(Candidate { index, value, timestamp })
    }

    fn join_candidate(&mut self, candidate: Candidate<'_>) -> bool {
        if let State::Packed(packed) = &mut self.0
            && let Some(is_changed) = packed.join_candidate(candidate)
        {
            return is_changed;
        }
        self.unpack_state().join_candidate(candidate)
    }

    /// Returns the state for modification, after converting it if it is packed.
    fn unpack_state(&mut self) -> &mut IndexedSlots {
        if let State::Packed(packed) = &self.0 {
            let mut indexed = IndexedSlots::default();
            packed.get_frozen_timestamp().into_iter().for_each(|timestamp| indexed.set_frozen_timestamp(timestamp));
            packed.iter_candidates().for_each(|candidate| _ = indexed.join_candidate(candidate));
            self.0 = State::Indexed(Arc::new(indexed));
        }
        match &mut self.0 {
            State::Indexed(indexed) => Arc::make_mut(indexed),
            State::Packed(_) => unreachable!("the state was converted"),
        }
    }

    /// Yields the candidates in index order.
    fn iter_candidates(&self) -> impl Iterator<Item = Candidate<'_>> {
        let (packed, indexed) = match &self.0 {
            State::Packed(packed) => (Some(packed.iter_candidates()), None),
            State::Indexed(indexed) => (None, Some(indexed.iter_from(Position::default()))),
        };
        packed.into_iter().flatten().chain(indexed.into_iter().flatten().map(|(_, candidate)| candidate))
    }

    pub fn get_filled_count(&self) -> u32 {
        match &self.0 {
            State::Packed(packed) => packed.get_filled_count(),
            State::Indexed(indexed) => indexed.get_filled_count(),
        }
    }

    fn get_frozen_timestamp(&self) -> Option<u64> {
        match &self.0 {
            State::Packed(packed) => packed.get_frozen_timestamp(),
            State::Indexed(indexed) => indexed.get_frozen_timestamp(),
        }
    }

    pub fn contains(&self, index: u32, value: &[u8]) -> bool {
        match &self.0 {
            State::Packed(packed) => packed.find_value(index) == Some(value),
            State::Indexed(indexed) => index < Self::SLOT_LIMIT && indexed.contains(index, value),
        }
    }

    pub fn is_filled(&self, index: u32) -> bool {
        match &self.0 {
            State::Packed(packed) => packed.find_value(index).is_some(),
            State::Indexed(indexed) => indexed.is_filled(index),
        }
    }

    /// Returns whether slot `index` holds at least two values.
    pub fn is_disputed(&self, index: u32) -> bool {
        self.get_disputed_indexes().binary_search(&index).is_ok()
    }

    /// Returns the indexes of the slots that hold at least two values, in ascending order.
    pub fn get_disputed_indexes(&self) -> &[u32] {
        if let State::Indexed(indexed) = &self.0 { indexed.get_disputed_indexes() } else { &[] }
    }

    /// Returns the value that `iter_slot_values` yields for slot `index`.
    pub fn find_value(&self, index: u32) -> Option<&[u8]> {
        match &self.0 {
            State::Packed(packed) => packed.find_value(index),
            State::Indexed(indexed) => (index < Self::SLOT_LIMIT).then(|| indexed.find_value(index))?,
        }
    }

    /// Returns the memory of a packed array.
    #[inline]
    pub(crate) fn get_search_range(&self) -> Range<*const u8> {
        get_address_range(if let State::Packed(packed) = &self.0 { packed.get_heap_bytes() } else { &[] })
    }

    /// Yields the indexes of the filled slots in ascending order.
    pub fn iter_filled_indexes(&self) -> impl Iterator<Item = u32> {
        self.iter_slot_values().map(|(index, _)| index)
    }

    /// Yields the index and one value of each filled slot, in index order. It does not visit a slot's other values.
    pub fn iter_slot_values(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let (packed, indexed) = match &self.0 {
            State::Packed(packed) => (Some(packed.iter_candidates()), None),
            State::Indexed(indexed) => (None, Some(indexed.iter_slot_values())),
        };
        let packed = packed.into_iter().flatten().map(|candidate| (candidate.index, candidate.value));
        packed.chain(indexed.into_iter().flatten())
    }

    /// Returns the number of values in all slots.
    pub fn get_candidate_count(&self) -> usize {
        match &self.0 {
            State::Packed(packed) => packed.get_filled_count() as usize,
            State::Indexed(indexed) => indexed.get_candidate_count(),
        }
    }

    /// Returns whether any slot holds two values.
    pub fn has_conflict(&self) -> bool {
        matches!(&self.0, State::Indexed(indexed) if indexed.has_conflict())
    }

    /// Returns the index and the values of each filled slot, both in ascending order.
    pub fn list_candidates(&self) -> Vec<(u32, Vec<&[u8]>)> {
        let mut slots: Vec<(u32, Vec<&[u8]>)> = Vec::with_capacity(self.get_filled_count() as usize);
        self.iter_candidates().for_each(|candidate| match slots.last_mut() {
            Some((index, values)) if *index == candidate.index => values.push(candidate.value),
            _ => slots.push((candidate.index, vec![candidate.value])),
        });
        slots.iter_mut().for_each(|(_, values)| values.sort_unstable());
        slots
    }

    /// Returns the latest of the slots' earliest timestamps, or `None` until all `slot_count` slots are filled.
    pub fn get_close_timestamp(&self, slot_count: u32) -> Option<u64> {
        match &self.0 {
            _ if self.get_filled_count() < slot_count => None,
            State::Packed(packed) => packed.find_latest_timestamp(),
            State::Indexed(indexed) => indexed.find_latest_timestamp(),
        }
    }

    /// Replaces the slots' timestamps by the close timestamp, if there is one; returns whether `self` changed.
    ///
    /// Joins no longer lower the close timestamp, so freeze only a value that contains every write at any replica.
    pub fn freeze(&mut self, slot_count: u32) -> bool {
        self.join_frozen_timestamp(self.get_close_timestamp(slot_count))
    }

    fn join_frozen_timestamp(&mut self, timestamp: Option<u64>) -> bool {
        let is_earlier = |timestamp: &u64| self.get_frozen_timestamp().is_none_or(|current| *timestamp < current);
        let Some(timestamp) = timestamp.filter(is_earlier) else { return false };
        match &mut self.0 {
            State::Packed(packed) => packed.set_frozen_timestamp(timestamp),
            State::Indexed(indexed) => Arc::make_mut(indexed).set_frozen_timestamp(timestamp),
        }
        true
    }

    /// Joins the encoded array at the start of `input`, and advances `input` past it. Returns whether `self` changed.
    pub(crate) fn join_encoded(&mut self, input: &mut Reader<'_>, slot_count: u32) -> Result<bool, DecodeError> {
        let mut reader = CandidateReader::new(input.clone(), slot_count)?;
        let mut is_changed = self.join_frozen_timestamp(reader.frozen_timestamp);
        let mut packed_reader = reader.clone();
        if let State::Packed(packed) = &mut self.0
            && let Some(has_new_candidate) = packed.join_canonical(&mut packed_reader)
        {
            *input = packed_reader.input;
            return Ok(is_changed || has_new_candidate);
        }
        while let Some(encoded) = reader.read_candidate()? {
            is_changed |= self.join_candidate(encoded.candidate);
        }
        *input = reader.input;
        Ok(is_changed)
    }
}

impl Split for Slots {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        let has_header = !writer.omissions.slot_timestamps;
        if let State::Packed(packed) = &self.0
            && writer.can_write_whole(packed.get_encoding().len())
        {
            if has_header {
                writer.output.extend_from_slice(packed.get_encoding());
            } else {
                packed.write_list_without_timestamps(writer.output);
            }
            return true;
        }
        let frozen_timestamp = self.get_frozen_timestamp();
        if has_header {
            write_header(writer.output, frozen_timestamp);
        }
        let write_candidate = |writer: &mut PieceWriter<'_>, candidate: Candidate<'_>| {
            candidate.encode(writer.output, has_header && frozen_timestamp.is_none());
            true
        };
        match &self.0 {
            State::Packed(packed) => writer.write_list(
                |start| (0..).map(Position::from_index).zip(packed.iter_candidates()).skip(start.index),
                write_candidate,
            ),
            State::Indexed(indexed) => writer.write_list(|start| indexed.iter_from(start), write_candidate),
        }
    }
}

impl Default for Slots {
    fn default() -> Slots {
        Slots(State::Packed(PackedSlots::default()))
    }
}

impl PartialEq for Slots {
    fn eq(&self, other: &Slots) -> bool {
        self.get_frozen_timestamp() == other.get_frozen_timestamp()
            && self.iter_candidates().eq(other.iter_candidates())
    }
}

impl Eq for Slots {}

impl Lattice for Slots {
    type Parameters = ();

    fn join_with(&mut self, other: &Slots, _: &()) -> bool {
        let is_changed = self.join_frozen_timestamp(other.get_frozen_timestamp());
        other.iter_candidates().fold(is_changed, |is_changed, candidate| self.join_candidate(candidate) | is_changed)
    }

    fn is_bottom(&self) -> bool {
        self.get_filled_count() == 0 && self.get_frozen_timestamp().is_none()
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        match &self.0 {
            State::Packed(packed) => xxh3_64(packed.get_heap_bytes()),
            State::Indexed(indexed) => indexed.compute_checksum(),
        }
    }

    fn get_heap_size(&self) -> usize {
        match &self.0 {
            State::Packed(packed) => packed.get_heap_bytes().len(),
            State::Indexed(indexed) => indexed.get_heap_size(),
        }
    }
}
