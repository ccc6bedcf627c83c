//! The digest of a store: the sum of one hash per key and per acknowledgement.
//!
//! It covers names, values and whether a key is closed, but no index, timestamp or dot. A closed key is hashed as if it
//! were frozen, so the digest depends neither on the watermarks nor on the progress of maintenance.

use latchdb_lattice::{Digester, Releaser, inline_counter};
use latchdb_schema::Schema;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use super::Sink;
use crate::cell::{Cell, RELEASE_COST};
use crate::keyspace::{CATALOG_INDEX, Keyspace, Layout};
use crate::table::Entry;

/// A value with a larger heap size is hashed over several steps.
const LARGE_VALUE_BYTES: usize = 8 << 10;
const ENTRY_COST: usize = 4;
const CELL_COST: usize = 30;

pub struct DigestSink {
    sum: u128,
    /// The hash of the name of each keyspace, catalog included, and of each group.
    keyspace_seeds: Vec<u64>,
    group_seeds: Vec<u64>,
    /// Copy-on-write clones that are being hashed, with the seeds of their keys.
    large_values: Vec<(u64, Digester)>,
    releaser: Releaser,
    buffer: Vec<u8>,
}

impl DigestSink {
    pub fn new(schema: &Schema) -> DigestSink {
        let keyspace_seeds = schema.get_keyspaces().iter().map(|keyspace| xxh3_64(keyspace.name.as_bytes()));
        let group_seeds = schema.get_groups().iter().map(|group| {
            xxh3_64(format!("{}/{}", schema.get_triggers()[group.trigger_index as usize].name, group.name).as_bytes())
        });
        DigestSink {
            sum: 0,
            keyspace_seeds: [0].into_iter().chain(keyspace_seeds).collect(),
            group_seeds: group_seeds.collect(),
            large_values: Vec::new(),
            releaser: Releaser::default(),
            buffer: Vec::new(),
        }
    }

    pub fn get_sum(&self) -> u128 {
        self.sum
    }

    #[inline(always)]
    fn hash_key(&self, keyspace: &Keyspace, name: &[u8]) -> u64 {
        xxh3_64_with_seed(name, self.keyspace_seeds[keyspace.index as usize])
    }

    #[inline(always)]
    fn add_hash(&mut self, seed: u64, bytes: &[u8]) {
        self.sum = self.sum.wrapping_add(xxh3_128_with_seed(bytes, seed));
    }
}

impl Sink for DigestSink {
    fn includes_keyspace(&self, keyspace: &Keyspace) -> bool {
        keyspace.index != CATALOG_INDEX
    }

    #[inline(always)]
    fn put_inline_entry(&mut self, keyspace: &Keyspace, entry: Entry<'_>) -> usize {
        let is_counter = keyspace.layout == Layout::Counter;
        let value = if is_counter { inline_counter::trim_padding(entry.value) } else { &entry.value[..8] };
        self.add_hash(self.hash_key(keyspace, entry.name), value);
        ENTRY_COST + entry.name.len() / 16
    }

    fn put_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell) -> usize {
        let is_closed = cell.get_close_timestamp().is_some();
        let (seed, heap_bytes) = (self.hash_key(keyspace, name) ^ u64::from(is_closed), cell.value.get_heap_size());
        if heap_bytes > LARGE_VALUE_BYTES {
            self.large_values.push((seed, Digester::new(cell.value.clone(), is_closed)));
            return CELL_COST + LARGE_VALUE_BYTES;
        }
        let digest = cell.value.compute_digest_in(is_closed, &mut self.buffer);
        self.add_hash(seed, &digest.to_le_bytes());
        CELL_COST + (name.len() + heap_bytes) / 4
    }

    fn put_acknowledgement(&mut self, group_index: u32, name: &[u8]) -> usize {
        self.add_hash(self.group_seeds[group_index as usize], name);
        ENTRY_COST + name.len() / 16
    }

    fn process_large_value(&mut self) -> Option<usize> {
        if self.releaser.poll() {
            return Some(RELEASE_COST);
        }
        let (seed, digester) = self.large_values.last_mut()?;
        if let (seed, Some(digest)) = (*seed, digester.poll()) {
            self.releaser.push(self.large_values.pop()?.1.into_value());
            self.add_hash(seed, &digest.to_le_bytes());
        }
        Some(LARGE_VALUE_BYTES)
    }
}
