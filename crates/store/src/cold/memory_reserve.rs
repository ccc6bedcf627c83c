//! Lets the urgent keyspaces that have not filled the memory grow a little beyond its limit.

use std::collections::BTreeMap;

use crate::Store;
use crate::keyspace::Keyspace;

/// The growth of each keyspace counts from this share of the limit on.
const BASELINE_PERCENT: u64 = 80;
/// A keyspace has filled the memory if it has this fraction of the greatest growth.
const GROWTH_DIVISOR: u64 = 4;
/// The others may together add this share of the limit, but not in a store that has `MAX_PERCENT`.
const RESERVE_PERCENT: u64 = 5;
const MAX_PERCENT: u64 = 110;

#[derive(Default)]
pub struct MemoryReserve {
    /// The memory of each keyspace when the store reached `BASELINE_PERCENT`. Empty after a start with a full store.
    baseline_bytes: Option<BTreeMap<u32, u64>>,
    /// While the store is full: the keyspaces that have filled it, and the memory up to which the others may grow.
    allowance: Option<(Vec<u32>, u64)>,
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

    /// Call it regularly, with the `percent` of `limit_bytes` that the store has.
    pub fn update_memory_reserve(&mut self, percent: u64, limit_bytes: u64) {
        let mut reserve = std::mem::take(&mut self.cold.memory_reserve);
        match percent {
            ..BASELINE_PERCENT => reserve = MemoryReserve::default(),
            BASELINE_PERCENT..100 => {
                let baseline_bytes = reserve.baseline_bytes.or_else(|| Some(self.measure_keyspaces()));
                reserve = MemoryReserve { baseline_bytes, ..MemoryReserve::default() };
            }
            100.. => {
                let (sizes, baseline) = (self.measure_keyspaces(), reserve.baseline_bytes.get_or_insert_default());
                let sum_others = |indexes: &[u32]| -> u64 {
                    sizes.iter().filter(|(index, _)| indexes.binary_search(index).is_err()).map(|(_, size)| size).sum()
                };
                let (full_indexes, max_bytes) = reserve.allowance.get_or_insert_with(|| {
                    let get_growth =
                        |index: &u32| sizes[index].saturating_sub(baseline.get(index).copied().unwrap_or(0));
                    let min_growth = sizes.keys().map(get_growth).max().unwrap_or(0) / GROWTH_DIVISOR;
                    let indexes = Vec::from_iter(sizes.keys().copied().filter(|index| get_growth(index) >= min_growth));
                    let max_bytes = sum_others(&indexes) + limit_bytes / 100 * RESERVE_PERCENT;
                    (indexes, max_bytes)
                });
                reserve.is_available = percent < MAX_PERCENT && sum_others(full_indexes) < *max_bytes;
            }
        }
        self.cold.memory_reserve = reserve;
    }

    /// Whether every urgent keyspace may grow although the store has reached its limit.
    pub fn can_urgent_keyspaces_grow(&self) -> bool {
        let MemoryReserve { allowance, is_available, .. } = &self.cold.memory_reserve;
        let is_urgent = |&index: &u32| self.keyspaces[index as usize].is_urgent();
        *is_available && allowance.as_ref().is_some_and(|(full_indexes, _)| !full_indexes.iter().any(is_urgent))
    }

    /// Whether `keyspace` may grow although the store has reached its limit.
    pub(crate) fn has_memory_reserve(&self, keyspace: &Keyspace) -> bool {
        let MemoryReserve { allowance, is_available, .. } = &self.cold.memory_reserve;
        *is_available
            && keyspace.is_urgent()
            && allowance.as_ref().is_some_and(|(full_indexes, _)| full_indexes.binary_search(&keyspace.index).is_err())
    }
}
