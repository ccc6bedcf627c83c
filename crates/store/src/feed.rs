//! The events of one consumer group: which keys have fired here, and which are acknowledged.
//!
//! Acknowledgements are replicated state. The order of pending events is local: each gets the next sequence number
//! when it fires. A cursor is a sequence number and a fingerprint of the set of events up to it. A replica that saw a
//! different set, or restarted, finds another fingerprint and starts from its first pending event, so a cursor only
//! ever skips events that its consumer has been given.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use latchdb_command::{CommandError, quote_bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Epoch;
use crate::table::{Entry, EntryId, HashedName, KeyTable, Slab};

/// Keys are hashed to partitions, and partitions are dealt to shards. Shards beyond this count are empty.
const PARTITION_COUNT: u64 = 1024;
/// The value of an acknowledged entry. A pending entry holds its sequence number, which starts at 1.
const ACKNOWLEDGED: u32 = 0;
/// The approximate size of a pending event outside the key table.
const PENDING_EVENT_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventState {
    Absent,
    Pending,
    Acknowledged,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    pub const ALL: Shard = Shard { index: 0, count: 1 };
}

pub struct Feed {
    keyspace_index: usize,
    table: KeyTable,
    /// The pending events of each non-empty partition, by sequence number.
    partitions: BTreeMap<u32, BTreeMap<u32, EntryId>>,
    pending_count: usize,
    /// Element `i` is the sum of the name hashes of the events with sequence numbers up to `i + 1`.
    fingerprints: Slab<u64>,
}

fn get_sequence(entry: Entry<'_>) -> u32 {
    u32::from_le_bytes(*entry.value.first_chunk().expect("an event has a 4-byte value"))
}

fn get_partition(key: HashedName<'_>) -> u32 {
    ((key.hash >> 32) % PARTITION_COUNT) as u32
}

pub fn is_acknowledged(entry: Entry<'_>) -> bool {
    get_sequence(entry) == ACKNOWLEDGED
}

impl Feed {
    pub fn new(keyspace_index: usize) -> Feed {
        let (table, partitions, fingerprints) = Default::default();
        Feed { keyspace_index, table, partitions, pending_count: 0, fingerprints }
    }

    pub fn get_keyspace_index(&self) -> usize {
        self.keyspace_index
    }

    pub fn get_table(&self) -> &KeyTable {
        &self.table
    }

    pub fn get_event_state(&self, key: HashedName<'_>) -> EventState {
        match self.table.find_entry(key) {
            None => EventState::Absent,
            Some((_, entry)) if is_acknowledged(entry) => EventState::Acknowledged,
            Some(_) => EventState::Pending,
        }
    }

    /// Records that the trigger has fired for `key`. Returns whether this made an event pending.
    pub fn add_event(&mut self, key: HashedName<'_>, epoch: Epoch) -> bool {
        if self.table.find_entry(key).is_some() {
            return false;
        }
        let previous_sum = self.get_hash_sum(self.get_last_sequence());
        let sequence = self.fingerprints.push(previous_sum.wrapping_add(key.hash)) + 1;
        let (id, value) = self.table.insert_entry(key, size_of::<u32>(), epoch);
        value[..4].copy_from_slice(&sequence.to_le_bytes());
        self.partitions.entry(get_partition(key)).or_default().insert(sequence, id);
        self.pending_count += 1;
        true
    }

    /// Acknowledges `key`, whether or not it has fired here. Returns whether it was unacknowledged.
    ///
    /// Scans need no copy of the old entry, because they omit every entry that is not acknowledged.
    pub fn acknowledge_event(&mut self, key: HashedName<'_>, epoch: Epoch) -> bool {
        let Some((id, entry)) = self.table.find_entry(key) else {
            self.table.insert_entry(key, size_of::<u32>(), epoch);
            return true;
        };
        let sequence = get_sequence(entry);
        if sequence == ACKNOWLEDGED {
            return false;
        }
        self.table.stamp_entry(id, epoch)[..4].copy_from_slice(&ACKNOWLEDGED.to_le_bytes());
        let events = self.partitions.get_mut(&get_partition(key)).expect("a pending event is in its partition");
        events.remove(&sequence);
        if events.is_empty() {
            self.partitions.remove(&get_partition(key));
        }
        self.pending_count -= 1;
        true
    }

    fn get_last_sequence(&self) -> u32 {
        self.fingerprints.get_length() as u32
    }

    fn get_hash_sum(&self, sequence: u32) -> u64 {
        sequence.checked_sub(1).map_or(0, |index| self.fingerprints[index])
    }

    /// Includes the shard, because a cursor says nothing about the events of other shards.
    fn compute_fingerprint(&self, sequence: u32, shard: Shard) -> u64 {
        let seed = u64::from(shard.count) << 32 | u64::from(shard.index);
        xxh3_64_with_seed(&self.get_hash_sum(sequence).to_le_bytes(), seed)
    }

    /// Returns the sequence number after which a page starts.
    pub fn parse_cursor(&self, cursor: &[u8], shard: Shard) -> Result<u32, CommandError> {
        if matches!(cursor, b"" | b"0") {
            return Ok(0);
        }
        let fields = str::from_utf8(cursor).ok().and_then(|text| text.split_once('-'));
        let (sequence, fingerprint) = fields
            .and_then(|(sequence, fingerprint)| sequence.parse().ok().zip(u64::from_str_radix(fingerprint, 16).ok()))
            .ok_or_else(|| {
                CommandError::new_malformed(format!("cursor {} was not returned by FEED", quote_bytes(cursor)))
            })?;
        let is_valid = sequence <= self.get_last_sequence() && self.compute_fingerprint(sequence, shard) == fingerprint;
        Ok(if is_valid { sequence } else { 0 })
    }

    /// Returns the cursor after `sequence`, or after every event so far.
    pub fn format_cursor(&self, sequence: Option<u32>, shard: Shard) -> Vec<u8> {
        let sequence = sequence.unwrap_or(self.get_last_sequence());
        format!("{sequence}-{:016x}", self.compute_fingerprint(sequence, shard)).into_bytes()
    }

    /// Returns the sequence numbers and names of the pending events of `shard` after `sequence`, in order.
    pub fn list_events(&self, shard: Shard, sequence: u32) -> impl Iterator<Item = (u32, &[u8])> {
        let partitions = self.partitions.iter().filter(|(partition, _)| *partition % shard.count == shard.index);
        let mut ranges: Vec<_> = partitions.map(|(_, events)| events.range(sequence + 1..)).collect();
        let mut heads: BinaryHeap<_> =
            ranges.iter_mut().enumerate().filter_map(|(index, range)| Some(Reverse((range.next()?, index)))).collect();
        std::iter::from_fn(move || {
            let Reverse(((&sequence, &id), index)) = heads.pop()?;
            heads.extend(ranges[index].next().map(|event| Reverse((event, index))));
            Some((sequence, self.table.get_entry(id).name))
        })
    }

    /// Returns the number of partitions that `list_events` inspects.
    pub fn get_partition_count(&self) -> usize {
        self.partitions.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.table.get_memory_bytes() + self.fingerprints.get_memory_bytes() + self.pending_count * PENDING_EVENT_BYTES
    }

    /// Frees a bounded part of the feed, and returns whether there was one. The feed may only be dropped afterwards.
    pub fn release_part(&mut self) -> bool {
        self.partitions.pop_last().is_some() || self.table.release_block()
    }
}
