//! An array of write-once slots that keeps conflicting writes.

use std::ops::Range;
use triomphe::Arc;

use crate::codec::{DecodeError, read_bounded, read_bytes, read_list, read_varint, write_bytes, write_varint};
use crate::lattice::{get_address_range, get_arc_size};
use crate::member::hash_member;
use crate::pieces::{PieceWriter, Split};
use crate::trie::{Entry, Trie};
use crate::{Lattice, Member};

const INDEX_BITS: u32 = 16;

/// For each slot, every value written to it and the timestamp of its earliest write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Slots(Arc<State>);

/// The product of two lattices: the set of candidates, and the timestamps.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct State {
    candidates: Trie<Candidate>,
    filled_count: u32,
    timestamps: Timestamps,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Timestamps {
    /// The index and earliest timestamp of each filled slot, in index order.
    PerSlot(Vec<(u32, u64)>),
    /// The close timestamp. It is above every `PerSlot` value, and the earlier of two wins.
    Frozen(u64),
}

impl Default for Timestamps {
    fn default() -> Timestamps {
        Timestamps::PerSlot(Vec::new())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Candidate {
    /// The slot index in the high bits keeps the candidates in index order.
    hash: u64,
    value: Member,
}

fn get_first_hash(index: u32) -> u64 {
    u64::from(index) << (u64::BITS - INDEX_BITS)
}

fn hash_candidate(index: u32, value: &[u8]) -> u64 {
    get_first_hash(index) | hash_member(value) >> INDEX_BITS
}

impl Candidate {
    fn get_index(&self) -> u32 {
        (self.hash >> (u64::BITS - INDEX_BITS)) as u32
    }
}

impl Entry for Candidate {
    const LEAF_CAPACITY: usize = 128;
    const IS_HASH_UNIFORM: bool = false;

    fn get_hash(&self) -> u64 {
        self.hash
    }

    fn get_key(&self) -> &[u8] {
        &self.value
    }

    fn get_heap_size(&self) -> usize {
        self.value.get_heap_size()
    }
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
        let is_new_slot = !self.is_filled(index);
        let state = Arc::make_mut(&mut self.0);
        state.filled_count += u32::from(is_new_slot);
        let hash = hash_candidate(index, value);
        let mut is_changed = state.candidates.insert_with(hash, value, || Candidate { hash, value: value.into() });
        if let Timestamps::PerSlot(timestamps) = &mut state.timestamps {
            match timestamps.binary_search_by_key(&index, |entry| entry.0) {
                Ok(offset) if timestamps[offset].1 > timestamp => {
                    (timestamps[offset].1, is_changed) = (timestamp, true)
                }
                Ok(_) => {}
                Err(offset) => timestamps.insert(offset, (index, timestamp)),
            }
        }
        is_changed
    }

    pub fn contains(&self, index: u32, value: &[u8]) -> bool {
        index < Self::SLOT_LIMIT && self.0.candidates.get(hash_candidate(index, value), value).is_some()
    }

    pub fn is_filled(&self, index: u32) -> bool {
        match &self.0.timestamps {
            Timestamps::PerSlot(timestamps) => timestamps.binary_search_by_key(&index, |entry| entry.0).is_ok(),
            Timestamps::Frozen(_) => {
                let mut candidates = self.0.candidates.iter_from_hash(get_first_hash(index));
                candidates.next().is_some_and(|next| next.get_index() == index)
            }
        }
    }

    /// Returns the memory that `get_content_ranges` reads.
    pub(crate) fn get_header_range(&self) -> Range<*const u8> {
        get_address_range(std::slice::from_ref(&*self.0))
    }

    /// Returns the memory of the candidates and the timestamps, if there are few enough that a write reads much of it.
    pub(crate) fn get_content_ranges(&self) -> [Range<*const u8>; 2] {
        match &self.0.timestamps {
            Timestamps::PerSlot(timestamps) if self.0.candidates.len() <= Candidate::LEAF_CAPACITY => {
                [self.0.candidates.get_search_range(0), get_address_range(timestamps)]
            }
            _ => Default::default(),
        }
    }

    /// Yields the indexes of the filled slots in ascending order.
    pub fn iter_filled_indexes(&self) -> impl Iterator<Item = u32> {
        let mut previous = None;
        self.0.candidates.iter().map(Candidate::get_index).filter(move |&index| previous.replace(index) != Some(index))
    }

    /// Returns whether any slot holds two values.
    pub fn has_conflict(&self) -> bool {
        self.0.candidates.len() > self.0.filled_count as usize
    }

    /// Returns the index and the values of each filled slot, both in ascending order.
    pub fn list_candidates(&self) -> Vec<(u32, Vec<&[u8]>)> {
        let mut slots: Vec<(u32, Vec<&[u8]>)> = Vec::with_capacity(self.0.filled_count as usize);
        for candidate in self.0.candidates.iter() {
            match slots.last_mut() {
                Some((index, values)) if *index == candidate.get_index() => values.push(&candidate.value),
                _ => slots.push((candidate.get_index(), vec![&candidate.value])),
            }
        }
        slots.iter_mut().for_each(|(_, values)| values.sort_unstable());
        slots
    }

    /// Returns the latest of the slots' earliest timestamps, or `None` until all `slot_count` slots are filled.
    pub fn get_close_timestamp(&self, slot_count: u32) -> Option<u64> {
        match &self.0.timestamps {
            _ if self.0.filled_count < slot_count => None,
            Timestamps::PerSlot(timestamps) => timestamps.iter().map(|entry| entry.1).max(),
            Timestamps::Frozen(close_timestamp) => Some(*close_timestamp),
        }
    }

    /// Replaces the slots' timestamps by the close timestamp, if there is one; returns whether `self` changed.
    ///
    /// Joins no longer lower the close timestamp, so freeze only a value that contains every write at any replica.
    pub fn freeze(&mut self, slot_count: u32) -> bool {
        self.get_close_timestamp(slot_count).is_some_and(|close_timestamp| self.join_frozen_timestamp(close_timestamp))
    }

    fn join_frozen_timestamp(&mut self, close_timestamp: u64) -> bool {
        let is_changed = !matches!(self.0.timestamps, Timestamps::Frozen(current) if current <= close_timestamp);
        if is_changed {
            Arc::make_mut(&mut self.0).timestamps = Timestamps::Frozen(close_timestamp);
        }
        is_changed
    }

    /// Returns the earliest timestamp of the filled slot `index`, or the close timestamp if `self` is frozen.
    fn get_timestamp(&self, index: u32) -> u64 {
        match &self.0.timestamps {
            Timestamps::PerSlot(timestamps) => timestamps[timestamps.partition_point(|entry| entry.0 < index)].1,
            Timestamps::Frozen(close_timestamp) => *close_timestamp,
        }
    }

    pub(crate) fn decode(input: &mut &[u8], slot_count: u32) -> Result<Slots, DecodeError> {
        let mut slots = Slots::default();
        let is_frozen = read_bounded(input, "slots tag", 2)? == 1;
        if is_frozen {
            slots.join_frozen_timestamp(read_varint(input)?);
        }
        read_list(input, |input| {
            let index = read_bounded(input, "slot index", slot_count.min(Self::SLOT_LIMIT).into())? as u32;
            slots.fill(index, read_bytes(input)?, if is_frozen { 0 } else { read_varint(input)? });
            Ok(())
        })?;
        Ok(slots)
    }
}

impl Split for Slots {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        let mut has_slot_timestamps = false;
        match self.0.timestamps {
            _ if writer.omissions.slot_timestamps => {}
            Timestamps::PerSlot(_) => {
                writer.output.push(0);
                has_slot_timestamps = true;
            }
            Timestamps::Frozen(close_timestamp) => {
                writer.output.push(1);
                write_varint(writer.output, close_timestamp);
            }
        }
        self.0.candidates.write_entries(writer, |writer, candidate| {
            write_varint(writer.output, candidate.get_index().into());
            write_bytes(writer.output, &candidate.value);
            if has_slot_timestamps {
                write_varint(writer.output, self.get_timestamp(candidate.get_index()));
            }
            true
        })
    }
}

impl Lattice for Slots {
    type Parameters = ();

    fn join_with(&mut self, other: &Slots, _: &()) -> bool {
        let is_changed = match other.0.timestamps {
            Timestamps::PerSlot(_) => false,
            Timestamps::Frozen(close_timestamp) => self.join_frozen_timestamp(close_timestamp),
        };
        other.0.candidates.iter().fold(is_changed, |is_changed, candidate| {
            let index = candidate.get_index();
            self.fill(index, &candidate.value, other.get_timestamp(index)) | is_changed
        })
    }

    fn is_bottom(&self) -> bool {
        self.0.filled_count == 0 && matches!(self.0.timestamps, Timestamps::PerSlot(_))
    }

    fn get_heap_size(&self) -> usize {
        let timestamps_size = match &self.0.timestamps {
            Timestamps::PerSlot(timestamps) => size_of_val(timestamps.as_slice()),
            Timestamps::Frozen(_) => 0,
        };
        get_arc_size::<State>() + self.0.candidates.get_heap_size() + timestamps_size
    }
}
