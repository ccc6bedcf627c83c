//! Bounds the keys that requests load while the store is over its eviction threshold.
//!
//! Those **cached** keys leave memory again, so up to a limit they cause no refusal. Beyond it, loads wait for eviction.
//! A large key is **pinned** for a while, because its load or its index can outlast the request that needed it.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::Timestamp;

use super::eviction::ENTRY_BYTES;
use crate::Store;
use crate::keyspace::Keyspace;
use crate::table::HashedName;

/// Cached and pinned keys may take these fractions of the install ceiling.
const CACHE_DIVISOR: u64 = 4;
const PIN_DIVISOR: u64 = 8;
/// A key stays in the cache for this long, so that its request finds it. In a full cache, only the last one does.
const MIN_CACHE_DURATION: Timestamp = 1_000_000;
const MIN_PINNED_BYTES: usize = 4 << 20;
const MAX_PIN_COUNT: usize = 16;
const PIN_DURATION: Timestamp = 30_000_000;

/// The cached keys of one keyspace.
#[derive(Default)]
pub struct CachedKeys {
    /// The size and the time of the load, by the hash of the name.
    loads: BTreeMap<u64, (usize, Timestamp)>,
    total_bytes: usize,
}

impl CachedKeys {
    fn insert_key(&mut self, key: HashedName<'_>, size: usize, now: Timestamp) {
        self.remove_key(key);
        self.loads.insert(key.hash, (size, now));
        self.total_bytes += size;
    }

    pub(super) fn remove_key(&mut self, key: HashedName<'_>) {
        self.total_bytes -= self.loads.remove(&key.hash).map_or(0, |(size, _)| size);
    }
}

struct Pin {
    /// The keyspace index and the hash of the name.
    key: (u32, u64),
    size: usize,
    created_at: Timestamp,
}

#[derive(Default)]
pub struct Pins {
    /// Oldest first.
    large_keys: VecDeque<Pin>,
    /// It may fill the cache alone, and would then be evicted before each retry of its request.
    last_cached_key: Option<(u32, u64)>,
}

impl Store {
    fn sum_cached_bytes(&self) -> u64 {
        self.keyspaces.iter_with_cold_files().map(|keyspace| keyspace.cold.cached_keys.total_bytes as u64).sum()
    }

    /// Returns the part of `measure_memory` that must cause no refusal.
    pub fn get_read_cache_bytes(&self) -> u64 {
        let keyspaces = self.keyspaces.iter_with_cold_files();
        let absent_bytes: usize = keyspaces.map(|keyspace| keyspace.cold.absent_names.get_memory_bytes()).sum();
        (self.sum_cached_bytes() + absent_bytes as u64).min(self.cold.pacing.get_max_install_bytes() / CACHE_DIVISOR)
    }

    fn is_read_cache_full(&self) -> bool {
        let max_bytes = self.cold.pacing.get_max_install_bytes();
        (1..=self.cold.memory_bytes).contains(&max_bytes) && self.sum_cached_bytes() >= max_bytes / CACHE_DIVISOR
    }

    /// Whether the loads of requests wait. They do so only for work that ends without them.
    pub(super) fn are_reads_suspended(&self) -> bool {
        self.is_read_cache_full()
            && (self.is_evicting() || self.rankings.is_building() || !self.unindexed_keys.is_empty())
    }

    /// Call it after a load for a request has added a value of `heap_bytes` to `key`.
    pub(super) fn cache_key(&mut self, keyspace_index: usize, key: HashedName<'_>, heap_bytes: usize) {
        if self.cold.is_over_threshold() {
            self.cold.pins.last_cached_key = Some((self.keyspaces[keyspace_index].index, key.hash));
            self.keyspaces[keyspace_index].cold.cached_keys.insert_key(
                key,
                heap_bytes + ENTRY_BYTES + key.name.len(),
                self.wall_clock,
            );
        }
        if heap_bytes >= MIN_PINNED_BYTES {
            self.pin_key(keyspace_index, key);
        }
    }

    /// Keeps a large key that no longer changes in memory for `PIN_DURATION`, unless later pins displace it.
    pub(crate) fn pin_key(&mut self, keyspace_index: usize, key: HashedName<'_>) {
        let keyspace = &self.keyspaces[keyspace_index];
        let cell = keyspace.table.find_entry(key).map(|(_, entry)| keyspace.read_entry(entry));
        let cell = cell.filter(|cell| cell.get_close_timestamp().is_some() || keyspace.is_final(cell));
        let Some(size @ MIN_PINNED_BYTES..) = cell.map(|cell| cell.value.get_heap_size()) else { return };
        let (pins, key) = (&mut self.cold.pins.large_keys, (keyspace.index, key.hash));
        pins.retain(|pin| pin.key != key);
        pins.push_back(Pin { key, size, created_at: self.wall_clock });
        let max_bytes = (self.cold.pacing.get_max_install_bytes() / PIN_DIVISOR) as usize;
        while pins.len() > MAX_PIN_COUNT || pins.len() > 1 && pins.iter().map(|pin| pin.size).sum::<usize>() > max_bytes
        {
            pins.pop_front();
        }
    }

    /// Whether the eviction of `key` would discard work that a request needs.
    pub(super) fn is_key_pinned(&self, keyspace: &Keyspace, key: HashedName<'_>) -> bool {
        let is_merge_dependency = |pin: &Pin| {
            pin.key == (keyspace.index, key.hash) && self.wall_clock.abs_diff(pin.created_at) < PIN_DURATION
        };
        let is_recent = |&(_, loaded_at): &_| self.wall_clock.abs_diff(loaded_at) < MIN_CACHE_DURATION;
        keyspace.cold.cached_keys.loads.get(&key.hash).is_some_and(is_recent)
            && (self.cold.pins.last_cached_key == Some((keyspace.index, key.hash)) || !self.is_read_cache_full())
            || self.cold.pins.large_keys.iter().any(is_merge_dependency)
            || self.cold.late_increments.is_key_pinned(keyspace, key)
            || self.rankings.is_building_key(keyspace.index, key.name)
            || !self.unindexed_keys.is_empty() && self.unindexed_keys.contains(&(keyspace.index, key.name.to_vec()))
    }
}
