//! The increments that a key has received while memory lacked its cold record.
//!
//! Such an increment is added to the partial cell like any other, and is **deferred** for the record: it is added to that
//! after the load. Addition distributes over the join of a column, so the join of both results is the exact value, whatever
//! state deltas have raised the cell in between. A key with deferred increments is `Unknown`, so no eviction selects it.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::Path;
use latchdb_lattice::{LatticeType, MAX_TOTAL, Update};
use serde::{Deserialize, Serialize};

use crate::keyspace::cell::Cell;

/// The memory of a key and of one of its counters, without the name and the path.
const KEY_BYTES: u64 = 512;
const COUNTER_BYTES: u64 = 80;

/// The sum of the amounts, by packed path and column.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyIncrements(BTreeMap<(Vec<u8>, u8), u64>);

impl KeyIncrements {
    /// Ignores every `update` but an increment. Returns the memory that it has added.
    pub fn add_update(&mut self, path: Path<'_>, update: &Update<'_>) -> u64 {
        let &Update::Increment { column, amount: amount @ 1.. } = update else { return 0 };
        let sum = self.0.entry((path.as_bytes().to_vec(), column)).or_default();
        let old_sum = std::mem::replace(sum, sum.saturating_add(amount).min(MAX_TOTAL));
        if old_sum == 0 { COUNTER_BYTES + path.as_bytes().len() as u64 } else { 0 }
    }

    /// `record` is the cell of the key's newest cold record.
    pub fn apply_to_record(&self, record: &mut Cell, lattice_type: &LatticeType) {
        for (&(ref path, column), &amount) in &self.0 {
            let path = Path::parse(path).expect("the path of a joined increment is valid");
            let result = record.value.apply_update(lattice_type, path.iter(), &Update::Increment { column, amount });
            result.expect("a joined increment is valid for its keyspace");
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct DeferredKey {
    byte_count: u64,
    increments: Arc<KeyIncrements>,
}

/// The deferred increments of one keyspace. A clone shares those of each key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeferredIncrements {
    keys: BTreeMap<Vec<u8>, DeferredKey>,
    byte_count: u64,
}

impl DeferredIncrements {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn add_update(&mut self, name: &[u8], path: Path<'_>, update: &Update<'_>) {
        let deferred = self.keys.entry(name.to_vec()).or_default();
        let key_bytes = if deferred.byte_count == 0 { KEY_BYTES + name.len() as u64 } else { 0 };
        let added_bytes = key_bytes + Arc::make_mut(&mut deferred.increments).add_update(path, update);
        deferred.byte_count += added_bytes;
        self.byte_count += added_bytes;
    }

    pub fn iter_names(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.keys().map(Vec::as_slice)
    }

    pub fn find_increments(&self, name: &[u8]) -> Option<&KeyIncrements> {
        self.keys.get(name).map(|deferred| &*deferred.increments)
    }

    pub fn take_increments(&mut self, name: &[u8]) -> Option<Arc<KeyIncrements>> {
        let deferred = self.keys.remove(name)?;
        self.byte_count -= deferred.byte_count;
        Some(deferred.increments)
    }
}
