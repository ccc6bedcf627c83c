//! A slot array of any size, with any number of conflicts.

use super::encoding::Candidate;
use crate::Member;
use crate::lattice::get_arc_size;
use crate::member::hash_member;
use crate::pieces::Position;
use crate::trie::{Entry, Trie};

pub const INDEX_BITS: u32 = 16;

/// The product of two lattices: the set of values, and the timestamps.
#[derive(Clone, Debug, Default)]
pub struct IndexedSlots {
    values: Trie<SlotValue>,
    filled_count: u32,
    /// The slots with at least two values, in ascending order.
    disputed_indexes: Vec<u32>,
    latest: LatestTimestamp,
    timestamps: Timestamps,
}

/// The greatest timestamp in `Timestamps::PerSlot`, and the number of slots that have it.
#[derive(Clone, Copy, Debug, Default)]
struct LatestTimestamp {
    timestamp: u64,
    slot_count: u32,
}

impl LatestTimestamp {
    fn add_slot(&mut self, timestamp: u64) {
        if timestamp > self.timestamp {
            *self = LatestTimestamp { timestamp, slot_count: 0 };
        }
        self.slot_count += u32::from(timestamp == self.timestamp);
    }
}

#[derive(Clone, Debug)]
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

#[derive(Clone, Debug, Default)]
struct SlotValue {
    /// The slot index in the high bits keeps the values in index order.
    hash: u64,
    value: Member,
}

fn get_first_hash(index: u32) -> u64 {
    u64::from(index) << (u64::BITS - INDEX_BITS)
}

fn hash_value(index: u32, value: &[u8]) -> u64 {
    get_first_hash(index) | hash_member(value) >> INDEX_BITS
}

impl SlotValue {
    fn get_index(&self) -> u32 {
        (self.hash >> (u64::BITS - INDEX_BITS)) as u32
    }
}

impl Entry for SlotValue {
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

impl IndexedSlots {
    /// Returns whether `self` changed.
    pub fn join_candidate(&mut self, Candidate { index, value, timestamp }: Candidate<'_>) -> bool {
        let was_filled = self.is_filled(index);
        self.filled_count += u32::from(!was_filled);
        let hash = hash_value(index, value);
        let mut is_changed = self.values.insert_with(hash, value, || SlotValue { hash, value: value.into() });
        if is_changed
            && was_filled
            && let Err(offset) = self.disputed_indexes.binary_search(&index)
        {
            self.disputed_indexes.insert(offset, index);
        }
        if let Timestamps::PerSlot(timestamps) = &mut self.timestamps {
            match timestamps.binary_search_by_key(&index, |entry| entry.0) {
                Ok(offset) if timestamps[offset].1 > timestamp => {
                    self.latest.slot_count -= u32::from(timestamps[offset].1 == self.latest.timestamp);
                    (timestamps[offset].1, is_changed) = (timestamp, true);
                    if self.latest.slot_count == 0 {
                        self.latest = LatestTimestamp::default();
                        timestamps.iter().for_each(|entry| self.latest.add_slot(entry.1));
                    }
                }
                Ok(_) => {}
                Err(offset) => {
                    timestamps.insert(offset, (index, timestamp));
                    self.latest.add_slot(timestamp);
                }
            }
        }
        is_changed
    }

    pub fn set_frozen_timestamp(&mut self, close_timestamp: u64) {
        self.timestamps = Timestamps::Frozen(close_timestamp);
    }

    pub fn get_frozen_timestamp(&self) -> Option<u64> {
        if let Timestamps::Frozen(close_timestamp) = self.timestamps { Some(close_timestamp) } else { None }
    }

    /// Returns the greatest timestamp of any candidate.
    pub fn find_latest_timestamp(&self) -> Option<u64> {
        match &self.timestamps {
            Timestamps::PerSlot(timestamps) => (!timestamps.is_empty()).then_some(self.latest.timestamp),
            Timestamps::Frozen(close_timestamp) => Some(*close_timestamp),
        }
    }

    pub fn get_filled_count(&self) -> u32 {
        self.filled_count
    }

    pub fn get_candidate_count(&self) -> usize {
        self.values.len()
    }

    pub fn iter_slot_values(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let (mut entries, mut next_index) = (self.values.iter_from_hash(0), 0);
        std::iter::from_fn(move || {
            let mut entry = entries.next()?;
            if entry.get_index() < next_index {
                entries =
                    self.values.iter_from_hash((next_index >> INDEX_BITS == 0).then(|| get_first_hash(next_index))?);
                entry = entries.next()?;
            }
            next_index = entry.get_index() + 1;
            Some((entry.get_index(), &*entry.value))
        })
    }

    pub fn has_conflict(&self) -> bool {
        self.values.len() > self.filled_count as usize
    }

    pub fn contains(&self, index: u32, value: &[u8]) -> bool {
        self.values.get(hash_value(index, value), value).is_some()
    }

    pub fn get_disputed_indexes(&self) -> &[u32] {
        &self.disputed_indexes
    }

    /// Returns one of the values of slot `index`.
    pub fn find_value(&self, index: u32) -> Option<&[u8]> {
        let entry = self.values.iter_from_hash(get_first_hash(index)).next()?;
        (entry.get_index() == index).then_some(&*entry.value)
    }

    pub fn is_filled(&self, index: u32) -> bool {
        match &self.timestamps {
            Timestamps::PerSlot(timestamps) => timestamps.binary_search_by_key(&index, |entry| entry.0).is_ok(),
            Timestamps::Frozen(_) => self.find_value(index).is_some(),
        }
    }

    /// Yields the candidates from `start` on, each with the position that resumes at it.
    pub fn iter_from(&self, start: Position) -> impl Iterator<Item = (Position, Candidate<'_>)> {
        // The offset of the current slot in `Timestamps::PerSlot`.
        let mut offset = 0;
        self.values.iter_from(start).map(move |(position, entry)| {
            let index = entry.get_index();
            let timestamp = match &self.timestamps {
                Timestamps::PerSlot(timestamps) => {
                    offset += match timestamps.get(offset + 1) {
                        Some(next) if next.0 == index => 1,
                        _ => timestamps[offset..].partition_point(|entry| entry.0 < index),
                    };
                    timestamps[offset].1
                }
                Timestamps::Frozen(close_timestamp) => *close_timestamp,
            };
            (position, Candidate { index, value: &entry.value, timestamp })
        })
    }

    /// Includes the allocation of `self`.
    pub fn get_heap_size(&self) -> usize {
        let timestamps_size = match &self.timestamps {
            Timestamps::PerSlot(timestamps) => size_of_val(timestamps.as_slice()),
            Timestamps::Frozen(_) => 0,
        };
        get_arc_size::<IndexedSlots>()
            + self.values.get_heap_size()
            + timestamps_size
            + size_of_val(self.get_disputed_indexes())
    }
}
