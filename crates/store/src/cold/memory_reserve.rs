//! Lets the urgent keyspaces that have not filled the memory grow a little beyond its limit.

use std::collections::{BTreeMap, BTreeSet};

use crate::Store;
use crate::keyspace::{CATALOG_INDEX, Keyspace, Keyspaces};

/// The growth of each keyspace counts from this share of the limit on.
const BASELINE_PERCENT: u64 = 80;
/// A keyspace has filled the memory if it has this fraction of the greatest growth.
const GROWTH_DIVISOR: u64 = 4;
/// None has until all together have grown by this share of the limit, as after a start with a full store.
const MIN_GROWTH_PERCENT: u64 = 1;
/// The others may together add this share of the limit, but not in a store that has `MAX_PERCENT`.
const RESERVE_PERCENT: u64 = 5;
const MAX_PERCENT: u64 = 110;

#[derive(Default)]
pub struct MemoryReserve {
    /// The memory of each keyspace when this process first found the store at `BASELINE_PERCENT` or above.
    baseline_bytes: Option<BTreeMap<u32, u64>>,
    /// The keyspaces that are filling the memory.
    full_indexes: BTreeSet<u32>,
    /// The memory up to which the other keyspaces may grow. It is set while the store is full, and fixes `full_indexes`.
    max_other_bytes: Option<u64>,
    is_available: bool,
}

impl Store {
    fn measure_keyspaces(&self) -> BTreeMap<u32, u64> {
        let measure_keyspace = |keyspace: &Keyspace| {
            let feed_bytes =
                keyspace.iter_stored_triggers().map(|trigger| self.observers.feeds.get_memory_bytes(trigger.index));
            (keyspace.index, (keyspace.get_memory_bytes() + feed_bytes.sum::<usize>()) as u64)
        };
        self.keyspaces.iter_resident().map(measure_keyspace).collect()
    }

    /// Adds the keyspaces whose rules lead to one of `indexes`, because no limit refuses the updates of a rule.
    fn add_rule_sources(&self, mut indexes: Vec<u32>) -> BTreeSet<u32> {
        let mut result = BTreeSet::new();
        while let Some(index) = indexes.pop() {
            if result.insert(index) && index != CATALOG_INDEX {
                let triggers = self.schema.iter_writing_triggers(self.keyspaces[index as usize].definition.index);
                indexes.extend(triggers.map(|trigger| Keyspaces::convert_schema_index(trigger.keyspace_index) as u32));
            }
        }
        result
    }

    /// Call it regularly, with the `percent` of `limit_bytes` that the store has.
    pub fn update_memory_reserve(&mut self, percent: u64, limit_bytes: u64) {
        let mut reserve = std::mem::take(&mut self.cold.memory_reserve);
        // The order in which a repair brings the keyspaces says nothing about their growth.
        if percent < BASELINE_PERCENT || reserve.baseline_bytes.is_none() && self.cold.pacing.is_catching_up() {
            return;
        }
        let sizes = self.measure_keyspaces();
        let baseline = reserve.baseline_bytes.get_or_insert_with(|| sizes.clone());
        reserve.max_other_bytes.take_if(|_| percent < 100);
        if reserve.max_other_bytes.is_none() {
            let get_growth = |index: &u32| sizes[index].saturating_sub(baseline.get(index).copied().unwrap_or(0));
            let min_growth = sizes.keys().map(get_growth).max().unwrap_or(0) / GROWTH_DIVISOR;
            let is_known = sizes.keys().map(get_growth).sum::<u64>() >= limit_bytes / 100 * MIN_GROWTH_PERCENT;
            let indexes = sizes.keys().copied().filter(|index| is_known && get_growth(index) >= min_growth);
            reserve.full_indexes = self.add_rule_sources(indexes.collect());
        }
        let other_sizes = sizes.iter().filter(|(index, _)| !reserve.full_indexes.contains(index));
        let other_bytes: u64 = other_sizes.map(|(_, size)| size).sum();
        if percent >= 100 && !reserve.full_indexes.is_empty() {
            reserve.max_other_bytes.get_or_insert(other_bytes + limit_bytes / 100 * RESERVE_PERCENT);
        }
        reserve.is_available = percent < MAX_PERCENT && reserve.max_other_bytes.is_none_or(|max| other_bytes < max);
        self.cold.memory_reserve = reserve;
    }

    /// Whether every urgent keyspace may grow although the store has reached its limit.
    pub fn can_urgent_keyspaces_grow(&self) -> bool {
        let MemoryReserve { full_indexes, is_available, .. } = &self.cold.memory_reserve;
        *is_available && !full_indexes.iter().any(|&index| self.keyspaces[index as usize].is_urgent())
    }

    /// Whether `keyspace` may grow although this store has reached its limit, or that of the replica that forwards the update.
    pub(crate) fn has_memory_reserve(&self, keyspace: &Keyspace) -> bool {
        let MemoryReserve { full_indexes, is_available, .. } = &self.cold.memory_reserve;
        *is_available && keyspace.is_urgent() && !full_indexes.contains(&keyspace.index)
    }
}
