//! The watches of waiting queries.

use std::collections::BTreeSet;
use std::ops::Range;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::feed::{PARTITION_COUNT, Shard};
use crate::table::table_id::TableId;

/// Sharding bounds the cost of one rehash when a million queries wait.
const SHARD_COUNT: usize = 64;
const TABLE_CLASS_COUNT: usize = 64;
const HASH_BITS: u32 = 40;
const FEED_FLAG: u64 = 1 << 63;
const SHARD_BITS: u32 = PARTITION_COUNT.ilog2() + 1;

/// Identifies a key or a feed that a pending query depends on. Two keys may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

impl WatchId {
    /// Triggered when any keyspace is retired. It is stored with the watches of feeds, after those of every trigger.
    pub(crate) const RETIREMENT: WatchId = WatchId(u64::MAX);

    /// `hash` is that of a key's name.
    #[inline(always)]
    pub(crate) fn new(table: TableId, hash: u64) -> WatchId {
        WatchId(u64::from(table.get_ordinal()) << HASH_BITS | hash >> (u64::BITS - HASH_BITS))
    }

    /// Returns the watch that all groups of a trigger share for `shard`. These sort by trigger, shard count and shard index.
    pub(crate) fn for_shard(trigger_index: u32, shard: Shard) -> WatchId {
        // Larger values select the same partitions as `PARTITION_COUNT` does.
        let [count, index] = [shard.count, shard.index].map(|value| u64::from(value).min(PARTITION_COUNT as u64));
        WatchId(FEED_FLAG | (u64::from(trigger_index) << SHARD_BITS | count) << SHARD_BITS | index)
    }

    fn is_feed(self) -> bool {
        self.0 & FEED_FLAG != 0
    }

    fn get_shard_count(self) -> u32 {
        (self.0 >> SHARD_BITS) as u32 % (1 << SHARD_BITS)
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

fn get_feed_range(trigger_index: u32) -> Range<WatchId> {
    let get_start = |trigger_index| WatchId::for_shard(trigger_index, Shard { index: 0, count: 0 });
    get_start(trigger_index)..get_start(trigger_index + 1)
}

pub struct Watches {
    /// The number of watches by `get_table_class`, which spares most changes the lookup in `shards`.
    watch_counts: [u32; TABLE_CLASS_COUNT],
    /// Empty until the first registration.
    shards: Vec<HashTable<WatchId>>,
    feed_watches: BTreeSet<WatchId>,
    triggered: Vec<WatchId>,
    /// The tables that have changed without triggering their watches.
    deferred_tables: Vec<TableId>,
}

impl Default for Watches {
    fn default() -> Watches {
        Watches {
            watch_counts: [0; TABLE_CLASS_COUNT],
            shards: Vec::new(),
            feed_watches: BTreeSet::new(),
            triggered: Vec::new(),
            deferred_tables: Vec::new(),
        }
    }
}

impl Watches {
    pub fn add_watch(&mut self, watch: WatchId) {
        if watch.is_feed() {
            self.feed_watches.insert(watch);
            return;
        }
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
        if watch.is_feed() {
            return self.feed_watches.remove(&watch);
        }
        // Most shards are usually empty, and their buckets are not in the cache.
        let Some(shard) = self.shards.get_mut(watch.get_shard_index()).filter(|shard| !shard.is_empty()) else {
            return false;
        };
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

    /// Triggers the watches of the shards that include `partition`: one for each shard count that a consumer uses.
    pub fn trigger_shards(&mut self, trigger_index: u32, partition: u32) {
        let mut remaining = get_feed_range(trigger_index);
        while let Some(count) =
            self.feed_watches.range(remaining.clone()).next_back().map(|watch| watch.get_shard_count())
        {
            let watch = WatchId::for_shard(trigger_index, Shard { index: partition % count, count });
            self.triggered.extend(self.feed_watches.take(&watch));
            remaining.end = WatchId::for_shard(trigger_index, Shard { index: 0, count });
        }
    }

    pub fn trigger_feeds(&mut self, trigger_index: u32) {
        self.triggered.extend(self.feed_watches.extract_if(get_feed_range(trigger_index), |_| true));
    }

    pub fn trigger_retirement(&mut self) {
        self.triggered.extend(self.feed_watches.take(&WatchId::RETIREMENT));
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
