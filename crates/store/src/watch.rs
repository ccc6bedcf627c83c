//! The watches of waiting queries.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::table_id::TableId;

/// Sharding bounds the cost of one rehash when a million queries wait.
const SHARD_COUNT: usize = 64;
const TABLE_CLASS_COUNT: usize = 64;
const HASH_BITS: u32 = 40;

/// Identifies a key or a feed that a pending query depends on. Two keys may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

impl WatchId {
    /// `hash` is that of a key's name.
    #[inline(always)]
    pub(crate) fn new(table: TableId, hash: u64) -> WatchId {
        WatchId(u64::from(table.get_ordinal()) << HASH_BITS | hash >> (u64::BITS - HASH_BITS))
    }

    /// Returns the watch that all groups of a trigger share. Group tables have no other watches, so it uses their IDs.
    #[inline(always)]
    pub(crate) fn for_trigger(trigger_index: u32) -> WatchId {
        WatchId::new(TableId::Group(trigger_index), 0)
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

    #[inline(always)]
    fn get_table_class(self) -> usize {
        get_table_class((self.0 >> HASH_BITS) as u32)
    }
}

#[inline(always)]
fn get_table_class(ordinal: u32) -> usize {
    ordinal as usize % TABLE_CLASS_COUNT
}

pub struct Watches {
    /// The number of watches by `get_table_class`, which spares most changes the lookup in `shards`.
    watch_counts: [u32; TABLE_CLASS_COUNT],
    /// Empty until the first registration.
    shards: Vec<HashTable<WatchId>>,
    triggered: Vec<WatchId>,
    /// The tables that have changed without triggering their watches.
    deferred_tables: Vec<TableId>,
}

impl Default for Watches {
    fn default() -> Watches {
        Watches {
            watch_counts: [0; TABLE_CLASS_COUNT],
            shards: Vec::new(),
            triggered: Vec::new(),
            deferred_tables: Vec::new(),
        }
    }
}

impl Watches {
    pub fn add_watch(&mut self, watch: WatchId) {
        self.shards.resize_with(SHARD_COUNT, HashTable::new);
        let shard = &mut self.shards[watch.get_shard_index()];
        if let Entry::Vacant(entry) = shard.entry(watch.compute_hash(), |&other| other == watch, WatchId::compute_hash)
        {
            entry.insert(watch);
            self.watch_counts[watch.get_table_class()] += 1;
        }
    }

    /// Returns whether `watch` was registered.
    pub fn remove_watch(&mut self, watch: WatchId) -> bool {
        let Some(shard) = self.shards.get_mut(watch.get_shard_index()) else { return false };
        let Ok(entry) = shard.find_entry(watch.compute_hash(), |&other| other == watch) else { return false };
        entry.remove();
        self.watch_counts[watch.get_table_class()] -= 1;
        true
    }

    /// Returns `false` only if no watch is on `table`.
    #[inline(always)]
    pub fn may_watch_table(&self, table: TableId) -> bool {
        self.watch_counts[get_table_class(table.get_ordinal())] > 0
    }

    #[inline(always)]
    pub fn trigger_watch(&mut self, watch: WatchId) {
        if self.watch_counts[watch.get_table_class()] > 0 && self.remove_watch(watch) {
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
        self.watch_counts[get_table_class(table.get_ordinal())] -= (self.triggered.len() - start) as u32;
        self.triggered[start..].sort_unstable();
    }

    pub fn defer_table(&mut self, table: TableId) {
        if !self.deferred_tables.contains(&table) {
            self.deferred_tables.push(table);
        }
    }

    pub fn trigger_deferred_tables(&mut self) {
        std::mem::take(&mut self.deferred_tables).into_iter().for_each(|table| self.trigger_table(table));
    }

    pub fn take_triggered(&mut self) -> Vec<WatchId> {
        std::mem::take(&mut self.triggered)
    }
}
