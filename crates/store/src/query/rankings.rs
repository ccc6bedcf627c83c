//! A cache of the member order of final collections. Large ones are sorted in bounded steps.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use latchdb_command::Path;
use latchdb_lattice::{LatticeType, RankSelection, Ranking, RankingBuilder, Value};

use crate::Store;
use crate::keyspace::Target;
use crate::query::watch::{WatchId, Watches};

/// Applies to finished rankings, and separately to those being built.
const MAX_RANKINGS: usize = 1024;
/// A collection up to this size is sorted for each query.
const UNCACHED_MEMBERS: usize = 16;
/// A collection up to this size is sorted without deferring.
const IMMEDIATE_MEMBERS: usize = 4096;

/// The keyspace index, the key's name and the packed path.
type RankingKey = (u32, Vec<u8>, Vec<u8>);

#[derive(Default)]
pub struct Rankings {
    /// Each ranking with the number of the request that last used it.
    finished: BTreeMap<RankingKey, (Arc<Ranking>, u64)>,
    builders: VecDeque<(RankingKey, WatchId, RankingBuilder)>,
    /// Freed one block at a time.
    evicted: Vec<Ranking>,
    request_number: u64,
    sorted_member_count: usize,
    heap_bytes: usize,
}

impl Rankings {
    pub fn begin_request(&mut self) {
        self.request_number += 1;
        self.sorted_member_count = 0;
    }

    pub fn get_sorted_member_count(&self) -> usize {
        self.sorted_member_count
    }

    /// Returns the order of the final `value` at `path`, in which `selection` is readable, or `None` until `build_next`
    /// triggers the key's watch.
    pub fn request_ranking(
        &mut self,
        target: Target<'_>,
        path: Path<'_>,
        value: &Value,
        lattice_type: &LatticeType,
        selection: RankSelection<'_>,
    ) -> Option<Arc<Ranking>> {
        let create_builder = || RankingBuilder::new(value.clone(), lattice_type);
        let member_count = value.count_members();
        if member_count <= UNCACHED_MEMBERS {
            return Some(create_builder().finish().into());
        }
        let key = (target.keyspace_index, target.key.name.to_vec(), path.as_bytes().to_vec());
        if let Some((ranking, last_use)) = self.finished.get_mut(&key) {
            *last_use = self.request_number;
            let unshared = Arc::get_mut(ranking).expect("a query releases its ranking");
            self.sorted_member_count += unshared.sort_selection(value, selection);
            return Some(ranking.clone());
        }
        if self.builders.iter().any(|(other, ..)| *other == key) {
            return None;
        }
        if member_count <= IMMEDIATE_MEMBERS {
            self.sorted_member_count += member_count;
            return Some(self.insert_ranking(key, create_builder().finish()));
        }
        if self.builders.len() < MAX_RANKINGS {
            self.builders.push_back((key, super::get_watch(target), create_builder()));
        }
        None
    }

    /// Evicts the least recently used ranking if the cache is full.
    fn insert_ranking(&mut self, key: RankingKey, ranking: Ranking) -> Arc<Ranking> {
        if self.finished.len() >= MAX_RANKINGS {
            self.evict_oldest_ranking();
        }
        self.heap_bytes += ranking.get_heap_size();
        let ranking = Arc::new(ranking);
        self.finished.insert(key, (ranking.clone(), self.request_number));
        ranking
    }

    fn evict_oldest_ranking(&mut self) {
        if let Some((oldest, _)) = self.finished.iter().min_by_key(|(_, (_, last_use))| *last_use)
            && let Some((ranking, _)) = self.finished.remove(&oldest.clone())
        {
            self.heap_bytes -= ranking.get_heap_size();
            self.evicted.extend(Arc::into_inner(ranking));
        }
    }

    /// Keeps the most recently used ranking in any case, so that reading it page by page sorts only once.
    pub fn limit_memory(&mut self, max_bytes: usize) {
        while self.heap_bytes > max_bytes && self.finished.len() > 1 {
            self.evict_oldest_ranking();
        }
    }

    /// Frees a block of each evicted ranking, and does one step of one builder, in rotation. Returns whether there was
    /// any work.
    pub fn build_next(&mut self, watches: &mut Watches) -> bool {
        self.evicted.retain_mut(Ranking::release_block);
        let Some((key, watch, mut builder)) = self.builders.pop_front() else { return !self.evicted.is_empty() };
        match builder.poll() {
            Some(ranking) => {
                self.request_number += 1;
                self.insert_ranking(key, ranking);
                watches.trigger_watch(watch);
            }
            None => self.builders.push_back((key, watch, builder)),
        }
        true
    }

    pub fn is_building(&self) -> bool {
        !self.builders.is_empty()
    }

    pub fn is_building_key(&self, keyspace_index: u32, name: &[u8]) -> bool {
        self.builders.iter().any(|(key, ..)| key.0 == keyspace_index && key.1 == name)
    }

    pub fn remove_keyspace(&mut self, keyspace_index: u32) {
        let removed = self.finished.extract_if(.., |key, _| key.0 == keyspace_index);
        self.evicted.extend(removed.filter_map(|(_, (ranking, _))| Arc::into_inner(ranking)));
        self.builders.retain(|(key, ..)| key.0 != keyspace_index);
        self.heap_bytes = self.finished.values().map(|(ranking, _)| ranking.get_heap_size()).sum();
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.heap_bytes
    }
}

impl Store {
    /// Returns the part of `StoreStatistics::memory_bytes` that cached rankings take.
    pub fn get_ranking_bytes(&self) -> u64 {
        self.rankings.get_memory_bytes() as u64
    }

    /// Evicts the least recently used rankings until at most `max_bytes` or one ranking remains.
    pub fn limit_ranking_memory(&mut self, max_bytes: u64) {
        self.rankings.limit_memory(max_bytes as usize);
    }
}
