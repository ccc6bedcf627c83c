//! The keys that have fired one trigger here, or that one of its groups has acknowledged.

use super::hash_sums::HashSums;
use crate::Epoch;
use crate::table::{EntryId, HashedName, IndexAllocator, KeyTable, NameHasher, OpenValue};

/// Keys are hashed to partitions, and partitions are assigned to shards. Shards beyond this count are empty.
pub const PARTITION_COUNT: usize = 1024;
const LOCATION_BYTES: usize = 12;
/// The bits of the partition and the key index. Chosen names can put every key in one partition.
const POSITION_BITS: u32 = 48;

/// The indexes by which groups refer to a key. It is the value of the key's table entry.
#[derive(Clone, Copy)]
pub struct Location {
    pub partition: usize,
    /// The index among the keys of the partition. That of a removed key is reused.
    pub key_index: usize,
    /// The sequence number of the event, once the key has fired.
    pub sequence: Option<u64>,
}

impl Location {
    pub fn decode(value: &[u8]) -> Location {
        let mut bytes = [0; size_of::<u128>()];
        bytes[..LOCATION_BYTES].copy_from_slice(&value[..LOCATION_BYTES]);
        let word = u128::from_le_bytes(bytes);
        let (low, high) = (word as usize & ((1 << POSITION_BITS) - 1), (word >> POSITION_BITS) as u64);
        Location {
            partition: low % PARTITION_COUNT,
            key_index: low / PARTITION_COUNT,
            sequence: (high > 0).then_some(high),
        }
    }

    fn encode(self, value: &mut [u8]) {
        let word = u128::from(self.sequence.unwrap_or(0)) << POSITION_BITS
            | (self.key_index * PARTITION_COUNT + self.partition) as u128;
        value[..LOCATION_BYTES].copy_from_slice(&word.to_le_bytes()[..LOCATION_BYTES]);
    }
}

#[derive(Clone, Copy)]
pub struct Event {
    /// Starts at 1, and counts the events of all partitions.
    pub sequence: u64,
    pub id: EntryId,
}

#[derive(Default)]
struct Partition {
    key_indexes: IndexAllocator,
    events: Vec<Event>,
}

impl Partition {
    fn find_event_index(&self, location: Location) -> Option<usize> {
        count_events_through(&self.events, location.sequence?).checked_sub(1)
    }
}

/// Returns the number of `events` up to `sequence`. It searches from the end, where consumers read and acknowledge: a binary
/// search of the whole would miss the cache at most of its steps.
pub(super) fn count_events_through(events: &[Event], sequence: u64) -> usize {
    let (mut end, mut step) = (events.len(), 1);
    while step <= end && events[end - step].sequence > sequence {
        (end, step) = (end - step, 2 * step);
    }
    let start = end.saturating_sub(step - 1);
    start + events[start..end].partition_point(|event| event.sequence <= sequence)
}

#[derive(Default)]
pub struct Events {
    /// The stamp of an entry is at least that of its newest acknowledgement.
    table: KeyTable,
    /// Empty until the first key is inserted.
    partitions: Vec<Partition>,
    hash_sums: HashSums,
    event_count: u64,
    removed_hash_sum: u64,
}

pub(super) fn compute_partition(key: HashedName<'_>) -> usize {
    (key.hash >> 32) as usize % PARTITION_COUNT
}

pub(super) fn shrink_sparse_vector<T>(elements: &mut Vec<T>) {
    if elements.capacity() > 4 * elements.len() {
        elements.shrink_to(2 * elements.len());
    }
}

impl Events {
    pub fn get_table(&self) -> &KeyTable {
        &self.table
    }

    pub(super) fn get_partition(&self, partition: usize) -> &[Event] {
        self.partitions.get(partition).map_or(&[], |partition| &partition.events)
    }

    pub(super) fn find_location(&self, key: HashedName<'_>) -> Option<Location> {
        self.table.find_entry(key).map(|(_, entry)| Location::decode(entry.value))
    }

    /// Inserts `key`, which must be absent, as not fired.
    fn insert_key(&mut self, key: HashedName<'_>, epoch: Epoch) -> (EntryId, Location) {
        if self.partitions.is_empty() {
            self.partitions.resize_with(PARTITION_COUNT, Partition::default);
        }
        let partition = compute_partition(key);
        let location =
            Location { partition, key_index: self.partitions[partition].key_indexes.allocate_index(), sequence: None };
        let (id, mut value) = self.table.insert_entry(key, LOCATION_BYTES, epoch);
        location.encode(&mut value);
        (id, location)
    }

    /// Returns `None` if `key` has fired before, and otherwise its location and whether it was in the table.
    pub(super) fn add_event(&mut self, key: HashedName<'_>, epoch: Epoch) -> Option<(Location, bool)> {
        let stored = self.table.find_entry(key).map(|(id, entry)| (id, Location::decode(entry.value)));
        let (id, mut location) = stored.unwrap_or_else(|| self.insert_key(key, epoch));
        if location.sequence.is_some() {
            return None;
        }
        let sequence = *location.sequence.insert(self.hash_sums.add_event(key.hash));
        self.partitions[location.partition].events.push(Event { sequence, id });
        self.event_count += 1;
        location.encode(&mut self.raise_stamp(id, epoch));
        Some((location, stored.is_some()))
    }

    /// Returns the value of the entry `id`. The records of a stamped snapshot are not in the order of their epochs.
    fn raise_stamp(&mut self, id: EntryId, epoch: Epoch) -> OpenValue<'_> {
        self.table.stamp_entry(id, epoch.max(self.table.get_entry(id).epoch))
    }

    /// Inserts `key` if it is absent, and stamps its entry.
    pub(super) fn stamp_key(&mut self, key: HashedName<'_>, epoch: Epoch) -> Location {
        match self.table.find_entry(key) {
            Some((id, _)) => Location::decode(&self.raise_stamp(id, epoch)),
            None => self.insert_key(key, epoch).1,
        }
    }

    /// Returns the index of the key's event in `get_partition`, if it has fired.
    pub(super) fn find_event_index(&self, location: Location) -> Option<usize> {
        self.partitions[location.partition].find_event_index(location)
    }

    /// Returns the location and the event index that `key` had, if it was present.
    pub(super) fn remove_key(&mut self, key: HashedName<'_>) -> Option<(Location, Option<usize>)> {
        let (id, location) = self.table.find_entry(key).map(|(id, entry)| (id, Location::decode(entry.value)))?;
        self.table.remove_entry(key, id);
        let partition = &mut self.partitions[location.partition];
        partition.key_indexes.free_index(location.key_index);
        let event_index = partition.find_event_index(location);
        if let Some(index) = event_index {
            self.hash_sums.remove_event(partition.events.remove(index).sequence);
            shrink_sparse_vector(&mut partition.events);
            self.event_count -= 1;
            self.removed_hash_sum = self.removed_hash_sum.wrapping_add(key.hash);
        }
        Some((location, event_index))
    }

    /// Returns one more than the highest `Location::key_index` in `partition`.
    pub(super) fn count_key_indexes(&self, partition: usize) -> usize {
        self.partitions[partition].key_indexes.get_length()
    }

    /// See `KeyTable::begin_compaction`.
    pub(super) fn begin_compaction(&mut self, divisor: usize) -> bool {
        self.table.begin_compaction(divisor)
    }

    /// See `KeyTable::advance_compaction`. `move_key` gets the old location of each key whose index falls, its new index,
    /// and `count_key_indexes` of its partition.
    pub(super) fn advance_compaction(
        &mut self,
        hasher: &NameHasher,
        budget: &mut usize,
        mut move_key: impl FnMut(Location, usize, usize),
    ) -> bool {
        self.table.advance_compaction(hasher, budget, |_, id, value| {
            let location = Location::decode(value);
            let partition = &mut self.partitions[location.partition];
            partition.find_event_index(location).into_iter().for_each(|index| partition.events[index].id = id);
            let key_index = partition.key_indexes.lower_index(location.key_index);
            if key_index < location.key_index {
                Location { key_index, ..location }.encode(value);
                move_key(location, key_index, partition.key_indexes.get_length());
            }
        })
    }

    pub(super) fn get_event_count(&self) -> u64 {
        self.event_count
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.hash_sums.get_last_sequence()
    }

    /// Returns a hash of the set of events up to `sequence`, unless that event and its neighbors are removed.
    pub(super) fn find_hash_sum(&self, sequence: u64) -> Option<u64> {
        self.hash_sums.find_sum(sequence)
    }

    /// Returns a hash of the set of events that have been removed.
    pub(super) fn get_removed_hash_sum(&self) -> u64 {
        self.removed_hash_sum
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.table.get_memory_bytes()
            + self.hash_sums.get_memory_bytes()
            + size_of_val(self.partitions.as_slice())
            + self.event_count as usize * size_of::<Event>()
    }

    /// Frees a bounded part of the events, and returns whether there was one. They may only be dropped afterwards.
    pub fn release_part(&mut self) -> bool {
        self.partitions.pop();
        self.table.release_block()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_from_the_end_equals_a_count() {
        for length in 0..40 {
            let events = Vec::from_iter((1..=length).map(|index| Event { sequence: 2 * index, id: 0 }));
            for sequence in 0..=2 * length + 1 {
                assert_eq!(count_events_through(&events, sequence) as u64, sequence / 2, "{length} {sequence}");
            }
        }
    }

    #[test]
    fn location_holds_the_largest_key_index_of_a_single_partition() {
        let (mut value, key_index) = ([0; LOCATION_BYTES], EntryId::MAX as usize);
        for sequence in [None, Some((1 << 48) - 1)] {
            Location { partition: PARTITION_COUNT - 1, key_index, sequence }.encode(&mut value);
            let decoded = Location::decode(&value);
            assert_eq!((decoded.partition, decoded.key_index), (PARTITION_COUNT - 1, key_index));
            assert_eq!(decoded.sequence, sequence);
        }
    }
}
