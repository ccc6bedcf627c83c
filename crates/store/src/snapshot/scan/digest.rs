//! The digest of a store: the sum of one hash per key, per acknowledgement and per table of proposals.
//!
//! It covers names, values and whether a key is closed, but no index, timestamp or dot. A closed key is hashed as if it
//! were frozen, so the digest depends neither on the watermarks nor on the progress of maintenance.

use std::collections::BTreeMap;

use latchdb_lattice::{Digester, Releaser};
use latchdb_schema::{Group, Schema};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use super::Sink;
use super::cold_digest::ColdDigest;
use crate::cold::{Head, Record};
use crate::keyspace::cell::{Cell, RELEASE_COST};
use crate::keyspace::{CATALOG_INDEX, Keyspace, Keyspaces, Layout, Residency, Summary};
use crate::table::Entry;

/// A value with a larger heap size is hashed over several steps.
const LARGE_VALUE_BYTES: usize = 8 << 10;
const ENTRY_COST: usize = 4;
const CELL_COST: usize = 30;

fn compute_group_seed(schema: &Schema, group: &Group) -> u64 {
    xxh3_64(format!("{}/{}", schema.get_triggers()[group.trigger_index as usize].name, group.name).as_bytes())
}

/// Returns the seed for the digest of the value of `cell`, and whether the cell is closed.
fn compute_cell_seed(keyspace_seed: u64, name: &[u8], cell: &Cell) -> (u64, bool) {
    let is_closed = cell.get_close_timestamp().is_some();
    (xxh3_64_with_seed(name, keyspace_seed) ^ u64::from(is_closed), is_closed)
}

/// Computes, outside the engine thread, what the keys of one keyspace add to a digest.
pub struct KeyHasher {
    layout: Layout,
    keyspace_seed: u64,
    group_seeds: BTreeMap<u32, u64>,
}

impl KeyHasher {
    pub fn new(schema: &Schema, keyspace: &Keyspace) -> KeyHasher {
        let groups = keyspace.iter_stored_groups().map(|index| &schema.get_groups()[index as usize]);
        let group_seeds = groups.map(|group| (group.index, compute_group_seed(schema, group))).collect();
        KeyHasher { layout: keyspace.layout, keyspace_seed: xxh3_64(keyspace.definition.name.as_bytes()), group_seeds }
    }

    pub fn hash_cell(&self, name: &[u8], cell: &Cell) -> u128 {
        let (seed, is_closed) = compute_cell_seed(self.keyspace_seed, name, cell);
        match self.layout {
            _ if cell.is_bottom() => 0,
            Layout::Cell => self.hash_value_digest(name, cell, cell.value.compute_digest(is_closed)),
            layout => xxh3_128_with_seed(layout.trim_number(&layout.encode_number(cell)), seed),
        }
    }

    /// Returns what `hash_cell` would if the value of `cell` had `value_digest`.
    pub fn hash_value_digest(&self, name: &[u8], cell: &Cell, value_digest: u128) -> u128 {
        xxh3_128_with_seed(&value_digest.to_le_bytes(), compute_cell_seed(self.keyspace_seed, name, cell).0)
    }

    /// Returns what `hash_record` would for the whole value of a split map. `head` is the payload of `record`.
    pub fn hash_head(&self, record: &Record, head: &Head<'_>) -> u128 {
        let value_hash = self.hash_value_digest(&record.name, &head.cell, head.value_digest);
        self.hash_record(record, &Cell::default()).wrapping_add(value_hash)
    }

    /// Covers `cell`, the value of `record`, and its acknowledgements.
    pub fn hash_record(&self, record: &Record, cell: &Cell) -> u128 {
        let seeds = record.group_indexes.iter().filter_map(|index| self.group_seeds.get(index));
        seeds
            .map(|&seed| xxh3_128_with_seed(&record.name, seed))
            .fold(self.hash_cell(&record.name, cell), u128::wrapping_add)
    }
}

pub struct DigestSink {
    pub cold: ColdDigest,
    sum: u128,
    excluded_indexes: Vec<u32>,
    /// The hash of the name of each keyspace, catalog included, and of each group.
    keyspace_seeds: Vec<u64>,
    group_seeds: Vec<u64>,
    /// Copy-on-write clones that are being hashed, with the seeds of their keys.
    large_values: Vec<(u64, Digester)>,
    releaser: Releaser,
    buffer: Vec<u8>,
}

impl DigestSink {
    pub fn new(schema: &Schema, keyspaces: &Keyspaces, proposal_hash: u128, excluded_indexes: &[u32]) -> DigestSink {
        let keyspace_seeds = schema.get_keyspaces().iter().map(|keyspace| xxh3_64(keyspace.name.as_bytes()));
        let group_seeds = schema.get_groups().iter().map(|group| compute_group_seed(schema, group));
        DigestSink {
            cold: ColdDigest::new(schema, keyspaces, excluded_indexes),
            sum: proposal_hash,
            excluded_indexes: excluded_indexes.to_vec(),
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
        keyspace.index != CATALOG_INDEX && !self.excluded_indexes.contains(&keyspace.index)
    }

    fn includes_acknowledgements(&self, keyspace: &Keyspace) -> bool {
        !self.excluded_indexes.contains(&keyspace.index)
    }

    #[inline(always)]
    fn put_inline_entry(&mut self, keyspace: &Keyspace, entry: Entry<'_>) -> usize {
        if keyspace.cold.has_files() && self.cold.includes_keyspace(keyspace) {
            return self.put_cold_cell(keyspace, entry.name, &keyspace.read_exact_entry(entry), Residency::Stored);
        }
        self.add_hash(self.hash_key(keyspace, entry.name), keyspace.layout.trim_number(entry.value));
        ENTRY_COST + entry.name.len() / 16
    }

    fn put_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell) -> usize {
        let (seed, is_closed) = compute_cell_seed(self.keyspace_seeds[keyspace.index as usize], name, cell);
        let heap_bytes = cell.value.get_heap_size();
        if heap_bytes > LARGE_VALUE_BYTES {
            self.large_values.push((seed, Digester::new(cell.value.clone(), is_closed)));
            return CELL_COST + LARGE_VALUE_BYTES;
        }
        let digest = cell.value.compute_digest_in(is_closed, &mut self.buffer);
        self.add_hash(seed, &digest.to_le_bytes());
        CELL_COST + (name.len() + heap_bytes) / 4
    }

    fn put_cold_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell, residency: Residency) -> usize {
        match residency {
            _ if !self.cold.includes_keyspace(keyspace) => return self.put_cell(keyspace, name, cell),
            Residency::Stub(Summary::Tally { total })
                if cell.is_bottom() || i64::from(total) == keyspace.get_tally_cap() =>
            {
                if keyspace.count_groups() == 0 {
                    return ENTRY_COST;
                }
                // The record can have acknowledgements that memory has too. It is read only if memory has any.
                self.cold.add_key(keyspace, name, Cell::default());
            }
            Residency::Stub(Summary::Closed { .. }) => self.cold.add_key(keyspace, name, Cell::default()),
            _ => self.cold.add_key(keyspace, name, cell.clone()),
        }
        3 * CELL_COST + cell.value.get_heap_size().min(LARGE_VALUE_BYTES) / 4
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
