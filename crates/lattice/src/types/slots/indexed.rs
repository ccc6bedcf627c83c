//! A slot array of any size, with any number of conflicts.

use super::encoding::Candidate;
use crate::Member;
use crate::checksum::{combine_words, require_integrity};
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
    /// One for each filled slot, in index order.
    PerSlot(Vec<SlotTimestamp>),
    /// The close timestamp. It is above every `PerSlot` value, and the earlier of two wins.
    Frozen(u64),
}

/// The earliest timestamp of a slot.
#[derive(Clone, Copy, Debug)]
struct SlotTimestamp {
    index: u32,
    checksum: u32,
    timestamp: u64,
}

impl SlotTimestamp {
    fn new(index: u32, timestamp: u64) -> SlotTimestamp {
        SlotTimestamp { index, checksum: combine_words([index.into(), timestamp]) as u32, timestamp }
    }

    fn get_verified_timestamp(&self) -> u64 {
        require_integrity(self.checksum == SlotTimestamp::new(self.index, self.timestamp).checksum);
        self.timestamp
    }
}

/// Returns the offset of slot `index`, or the offset at which to insert it. Verifies the two entries that prove the result.
fn search_timestamps(timestamps: &[SlotTimestamp], index: u32) -> Result<usize, usize> {
    let offset = timestamps.partition_point(|entry| entry.index < index);
    timestamps[offset.saturating_sub(1)..].iter().take(2).for_each(|entry| _ = entry.get_verified_timestamp());
    if timestamps.get(offset).is_some_and(|entry| entry.index == index) { Ok(offset) } else { Err(offset) }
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

    fn get_checksum(&self) -> u64 {
        self.hash
    }

    fn is_value_intact(&self) -> bool {
        self.hash == hash_value(self.get_index(), &self.value)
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
            match search_timestamps(timestamps, index) {
                Ok(offset) if timestamps[offset].timestamp > timestamp => {
                    self.latest.slot_count -= u32::from(timestamps[offset].timestamp == self.latest.timestamp);
                    (timestamps[offset], is_changed) = (SlotTimestamp::new(index, timestamp), true);
                    if self.latest.slot_count == 0 {
                        self.latest = LatestTimestamp::default();
                        timestamps.iter().for_each(|entry| self.latest.add_slot(entry.get_verified_timestamp()));
                    }
                }
                Ok(_) => {}
                Err(offset) => {
                    timestamps.insert(offset, SlotTimestamp::new(index, timestamp));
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

    pub fn compute_checksum(&self) -> u64 {
        let (counts, timestamp) = (
            u64::from(self.filled_count) << u32::BITS | u64::from(self.latest.slot_count),
            self.find_latest_timestamp().unwrap_or(0),
        );
        combine_words([self.values.compute_checksum(), counts, timestamp, self.disputed_indexes.len() as u64])
    }

    /// Returns one of the values of slot `index`.
    pub fn find_value(&self, index: u32) -> Option<&[u8]> {
        let entry = self.values.iter_from_hash(get_first_hash(index)).next()?;
        (entry.get_index() == index).then_some(&*entry.value)
    }

    pub fn is_filled(&self, index: u32) -> bool {
        match &self.timestamps {
            Timestamps::PerSlot(timestamps) => search_timestamps(timestamps, index).is_ok(),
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
                        Some(next) if next.index == index => 1,
                        _ => search_timestamps(&timestamps[offset..], index).expect("a filled slot has a timestamp"),
                    };
                    timestamps[offset].get_verified_timestamp()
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn change_of_a_value_an_index_or_a_timestamp_of_a_large_round_is_detected() {
        let corruptions: [fn(&mut IndexedSlots); 3] = [
            |slots| {
                slots.values.corrupt_entry(hash_value(500, b"ada"), b"ada", |entry| entry.value = b"adc"[..].into())
            },
            |slots| {
                slots.values.corrupt_entry(hash_value(500, b"ada"), b"ada", |entry| entry.hash ^= get_first_hash(1))
            },
            |slots| {
                let Timestamps::PerSlot(timestamps) = &mut slots.timestamps else { unreachable!() };
                timestamps[500].timestamp ^= 1;
            },
        ];
        for corrupt_slots in corruptions {
            let mut slots = IndexedSlots::default();
            (0..1000).for_each(|index| _ = slots.join_candidate(Candidate { index, value: b"ada", timestamp: 7 }));
            corrupt_slots(&mut slots);
            assert!(is_corruption_reported(|| slots.iter_from(Position::default()).count()));
            let candidate = Candidate { index: 500, value: b"ada", timestamp: 7 };
            assert!(is_corruption_reported(|| slots.join_candidate(candidate)));
        }
    }
}
