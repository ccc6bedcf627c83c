//! The watches of waiting queries.

use hashbrown::HashTable;

use crate::table_id::TableId;

/// Sharding bounds the cost of one rehash when a million queries wait.
const SHARD_COUNT: usize = 64;
const HASH_BITS: u32 = 40;

/// Identifies a key or a feed that a pending query depends on. Two keys may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

impl WatchId {
    /// `hash` is that of a key's name, or 0 for a feed.
    #[inline(always)]
    pub(crate) fn new(table: TableId, hash: u64) -> WatchId {
        WatchId(u64::from(table.get_ordinal()) << HASH_BITS | hash >> (u64::BITS - HASH_BITS))
    }

    #[inline(always)]
    fn compute_hash(&self) -> u64 {
        let product = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ product >> 32
    }

    #[inline(always)]
    fn get_shard_index(self) -> usize {
        self.0 as usize % SHARD_COUNT
    }
}

#[derive(Default)]
pub struct Watches {
    /// Empty until the first registration.
    shards: Vec<HashTable<WatchId>>,
    triggered: Vec<WatchId>,
}

impl Watches {
    pub fn add_watch(&mut self, watch: WatchId) {
        self.shards.resize_with(SHARD_COUNT, HashTable::new);
        let shard = &mut self.shards[watch.get_shard_index()];
        shard.entry(watch.compute_hash(), |&other| other == watch, WatchId::compute_hash).or_insert(watch);
    }

    /// Returns whether `watch` was registered.
    #[inline(always)]
    pub fn remove_watch(&mut self, watch: WatchId) -> bool {
        let Some(shard) = self.shards.get_mut(watch.get_shard_index()).filter(|shard| !shard.is_empty()) else {
            return false;
        };
        shard.find_entry(watch.compute_hash(), |&other| other == watch).map(|entry| entry.remove()).is_ok()
    }

    #[inline(always)]
    pub fn trigger_watch(&mut self, watch: WatchId) {
        if self.remove_watch(watch) {
            self.triggered.push(watch);
        }
    }

    /// Triggers every watch on `table`.
    pub fn trigger_table(&mut self, table: TableId) {
        let start = self.triggered.len();
        let high_bits = WatchId::new(table, 0).0 >> HASH_BITS;
        for shard in &mut self.shards {
            self.triggered.extend(shard.extract_if(|watch| watch.0 >> HASH_BITS == high_bits));
        }
        self.triggered[start..].sort_unstable();
    }

    pub fn take_triggered(&mut self) -> Vec<WatchId> {
        std::mem::take(&mut self.triggered)
    }
}
