//! The keys that have fired one trigger here, or that one of its groups has acknowledged.

use crate::Epoch;
use crate::table::{EntryId, HashedName, KeyTable, Slab};

/// Keys are hashed to partitions, and partitions are assigned to shards. Shards beyond this count are empty.
pub const PARTITION_COUNT: usize = 1024;
const LOCATION_BYTES: usize = 8;

/// The indexes by which groups refer to a key. It is the value of the key's table entry.
#[derive(Clone, Copy)]
pub struct Location {
    pub partition: usize,
    /// The index among the keys of the partition, in order of insertion.
    pub key_index: usize,
    /// The index among the events of the partition, once the key has fired.
    pub event_index: Option<usize>,
}

impl Location {
    pub fn decode(value: &[u8]) -> Location {
        let word = u64::from_le_bytes(*value.first_chunk().expect("a location has 8 bytes"));
        let (low, high) = (word as u32 as usize, (word >> 32) as usize);
        Location {
            partition: low % PARTITION_COUNT,
            key_index: low / PARTITION_COUNT,
            event_index: high.checked_sub(1),
        }
    }

    fn encode(self, value: &mut [u8]) {
        let low = self.key_index * PARTITION_COUNT + self.partition;
        let high = self.event_index.map_or(0, |index| index + 1);
        value[..LOCATION_BYTES].copy_from_slice(&((high as u64) << 32 | low as u64).to_le_bytes());
    }
}

#[derive(Clone, Copy)]
pub struct Event {
    /// Starts at 1, and counts the events of all partitions.
    pub sequence: u32,
    pub id: EntryId,
}

#[derive(Default)]
struct Partition {
    key_count: usize,
    events: Vec<Event>,
}

#[derive(Default)]
pub struct Events {
    /// The stamp of an entry is at least that of its newest acknowledgement.
    table: KeyTable,
    /// Empty until the first key is inserted.
    partitions: Vec<Partition>,
    /// Element `i` is the sum of the name hashes of the events with sequence numbers up to `i + 1`.
    hash_sums: Slab<u64>,
}

pub(super) fn compute_partition(key: HashedName<'_>) -> usize {
    (key.hash >> 32) as usize % PARTITION_COUNT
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
        let location = Location { partition, key_index: self.partitions[partition].key_count, event_index: None };
        self.partitions[partition].key_count += 1;
        let (id, value) = self.table.insert_entry(key, LOCATION_BYTES, epoch);
        location.encode(value);
        (id, location)
    }

    /// Returns `None` if `key` has fired before, and otherwise its location and whether it was in the table.
    pub(super) fn add_event(&mut self, key: HashedName<'_>, epoch: Epoch) -> Option<(Location, bool)> {
        let stored = self.table.find_entry(key).map(|(id, entry)| (id, Location::decode(entry.value)));
        let (id, mut location) = stored.unwrap_or_else(|| self.insert_key(key, epoch));
        if location.event_index.is_some() {
            return None;
        }
        let hash_sum = self.get_hash_sum(self.get_last_sequence()).wrapping_add(key.hash);
        let events = &mut self.partitions[location.partition].events;
        location.event_index = Some(events.len());
        events.push(Event { sequence: self.hash_sums.push(hash_sum) + 1, id });
        location.encode(self.raise_stamp(id, epoch));
        Some((location, stored.is_some()))
    }

    /// Returns the value of the entry `id`. The records of a stamped snapshot are not in the order of their epochs.
    fn raise_stamp(&mut self, id: EntryId, epoch: Epoch) -> &mut [u8] {
        self.table.stamp_entry(id, epoch.max(self.table.get_entry(id).epoch))
    }

    /// Inserts `key` if it is absent, and stamps its entry.
    pub(super) fn stamp_key(&mut self, key: HashedName<'_>, epoch: Epoch) -> Location {
        match self.table.find_entry(key) {
            Some((id, _)) => Location::decode(self.raise_stamp(id, epoch)),
            None => self.insert_key(key, epoch).1,
        }
    }

    pub fn get_last_sequence(&self) -> u32 {
        self.hash_sums.get_length() as u32
    }

    /// Returns a hash of the set of events up to `sequence`.
    pub(super) fn get_hash_sum(&self, sequence: u32) -> u64 {
        sequence.checked_sub(1).map_or(0, |index| self.hash_sums[index])
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.table.get_memory_bytes()
            + self.hash_sums.get_memory_bytes()
            + size_of_val(self.partitions.as_slice())
            + self.hash_sums.get_length() * size_of::<Event>()
    }

    /// Frees a bounded part of the events, and returns whether there was one. They may only be dropped afterwards.
    pub fn release_part(&mut self) -> bool {
        self.partitions.pop();
        self.table.release_block()
    }
}
