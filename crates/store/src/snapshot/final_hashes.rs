//! Hashes single final keys. Unlike a digest of the store, such a hash is the same at every frontier.

use std::collections::BTreeSet;

use latchdb_schema::SealState;

use super::scan::KeyHasher;
use crate::Store;
use crate::keyspace::{CATALOG_INDEX, Keyspace};
use crate::table::Entry;

/// Bounds the work for one key.
const MAX_VALUE_BYTES: usize = 8 << 10;

fn is_comparable(keyspace: &Keyspace, entry: Entry<'_>) -> bool {
    let cell = keyspace.read_entry(entry);
    keyspace.get_residency(entry).is_complete()
        && keyspace.is_final(&cell)
        && cell.value.get_heap_size() <= MAX_VALUE_BYTES
}

fn can_have_final_keys(keyspace: &Keyspace) -> bool {
    (keyspace.definition.is_sealable || keyspace.definition.seal_state == SealState::Sealed)
        && keyspace.index != CATALOG_INDEX
        && !keyspace.is_retired()
}

impl Store {
    /// Returns the keys with a `find_final_hash` in `bucket_count` random buckets of up to eight keys.
    pub fn sample_final_keys(&self, bucket_count: usize, mut draw_bits: impl FnMut() -> u32) -> Vec<Vec<u8>> {
        let resident = self.keyspaces.iter_resident().filter(|keyspace| keyspace.table.get_key_count() > 0);
        let (keyspaces, mut keys) =
            (Vec::from_iter(resident.filter(|keyspace| can_have_final_keys(keyspace))), BTreeSet::new());
        for _ in 0..if keyspaces.is_empty() { 0 } else { bucket_count } {
            let keyspace = keyspaces[draw_bits() as usize % keyspaces.len()];
            let entries = keyspace.table.sample_entries(draw_bits()).filter(|&entry| is_comparable(keyspace, entry));
            keys.extend(entries.map(|entry| keyspace.format_key(entry.name)));
        }
        keys.into_iter().collect()
    }

    /// Returns `None` unless `key` is final, small and in memory.
    pub fn find_final_hash(&self, key: &[u8]) -> Option<u64> {
        let (keyspace, name) =
            self.keyspaces.split_key(key, false).filter(|(keyspace, _)| can_have_final_keys(keyspace))?;
        let (_, entry) = keyspace.table.find_entry(self.keyspaces.hash_name(name))?;
        is_comparable(keyspace, entry).then(|| {
            KeyHasher::new(self.get_schema(), keyspace).hash_cell(name, &keyspace.read_exact_entry(entry)) as u64
        })
    }
}
