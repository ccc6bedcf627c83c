//! Bounds the memory of ranked keyspaces. Their keys never leave it, and would otherwise take the space of all other keyspaces.

use latchdb_command::{CommandError, ReasonCode};
use latchdb_schema::Schema;

use crate::Store;
use crate::keyspace::{Keyspace, Keyspaces};

/// The share of the memory limit that ranked keys may take. It is below the threshold of eviction.
pub const RANKED_MEMORY_PERCENT: u64 = 60;
/// Ranked statistics stop here, so that they cannot make a replica refuse wins and results.
const BULK_MEMORY_PERCENT: u64 = 54;

pub const RANKED_MEMORY_FULL: CommandError = CommandError::new_overloaded(
    ReasonCode::MemoryLimit,
    "key cannot be created: it is ranked or feeds a ranked keyspace, and those have their share of memory_limit_bytes. Retire \
     one, or raise the limit",
);

impl Keyspace {
    /// Returns the memory that no eviction frees, if the keyspace is ranked.
    fn measure_ranked_bytes(&self) -> usize {
        self.get_memory_bytes() - self.heap_bytes
    }
}

/// Adds the schema index of each keyspace from which rules lead to `target_index`, and that index itself.
fn add_feeding_keyspaces(schema: &Schema, target_index: u32, indexes: &mut Vec<u32>) {
    if !indexes.contains(&target_index) {
        indexes.push(target_index);
        for trigger in schema.iter_writing_triggers(target_index) {
            add_feeding_keyspaces(schema, trigger.keyspace_index, indexes);
        }
    }
}

impl Store {
    /// Call it regularly. Returns whether a ranked keyspace refuses new keys, because all have their share of `limit_bytes`.
    ///
    /// A rule's update belongs to an acknowledged result, so the source of the rule refuses new keys instead.
    pub fn limit_ranked_memory(&mut self, limit_bytes: u64) -> bool {
        let keyspaces = self.maintenance.ranked_keyspaces.iter().map(|&index| &self.keyspaces[index]);
        let keyspaces = keyspaces.filter(|keyspace| !keyspace.is_retired());
        let ranked_bytes = keyspaces.clone().map(Keyspace::measure_ranked_bytes).sum::<usize>() as u64;
        let mut indexes = Vec::new();
        for keyspace in keyspaces.filter(|_| ranked_bytes > limit_bytes / 100 * BULK_MEMORY_PERCENT) {
            let index = keyspace.definition.index;
            let is_bulk = !keyspace.is_urgent() && self.schema.iter_writing_triggers(index).next().is_none();
            if is_bulk || ranked_bytes > limit_bytes / 100 * RANKED_MEMORY_PERCENT {
                add_feeding_keyspaces(&self.schema, index, &mut indexes);
            }
        }
        self.maintenance.full_keyspaces = indexes.into_iter().map(Keyspaces::convert_schema_index).collect();
        !self.maintenance.full_keyspaces.is_empty()
    }

    #[inline(always)]
    pub(crate) fn is_refusing_new_keys(&self, keyspace: &Keyspace) -> bool {
        !self.maintenance.full_keyspaces.is_empty()
            && self.maintenance.full_keyspaces.contains(&(keyspace.index as usize))
    }
}
