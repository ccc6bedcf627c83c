//! A cache of the member order of final collections. Large ones are sorted in bounded steps.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use latchdb_command::Path;
use latchdb_lattice::{LatticeType, Ranking, RankingBuilder, Value};

use crate::keyspace::Target;
use crate::watch::{WatchId, Watches};

/// Applies to finished rankings, and separately to those being built.
const MAX_RANKINGS: usize = 1024;
/// A collection up to this size is sorted for each query.
const UNCACHED_MEMBERS: usize = 16;
/// The number of members of larger collections that one request may sort without deferring.
const IMMEDIATE_MEMBERS: usize = 4096;

/// The keyspace index, the key's name and the packed path.
type RankingKey = (u32, Vec<u8>, Vec<u8>);

#[derive(Default)]
pub struct Rankings {
    /// Each ranking with the number of the request that last used it.
    finished: BTreeMap<RankingKey, (Arc<Ranking>, u64)>,
    builders: VecDeque<(RankingKey, WatchId, RankingBuilder)>,
    request_number: u64,
    sorted_member_count: usize,
    heap_bytes: usize,
}

pub fn count_members(value: &Value) -> usize {
    match value {
        Value::Set(set) => set.len(),
        Value::Map(map) => map.len(),
        Value::Top(top) => top.get_entries().len(),
        _ => 0,
    }
}

impl Rankings {
    pub fn begin_request(&mut self) {
        self.request_number += 1;
        self.sorted_member_count = 0;
    }

    /// Returns the order of the final `value` at `path`, or `None` until `build_next` triggers the key's watch.
    pub fn request_ranking(
        &mut self,
        target: Target<'_>,
        path: Path<'_>,
        value: &Value,
        lattice_type: &LatticeType,
    ) -> Option<Arc<Ranking>> {
        let create_builder = || RankingBuilder::new(value.clone(), lattice_type);
        let member_count = count_members(value);
        if member_count <= UNCACHED_MEMBERS {
            return Some(create_builder().finish().into());
        }
        let key = (target.keyspace_index, target.key.name.to_vec(), path.as_bytes().to_vec());
        if let Some((ranking, last_use)) = self.finished.get_mut(&key) {
            *last_use = self.request_number;
            return Some(ranking.clone());
        }
        if self.builders.iter().any(|(other, ..)| *other == key) {
            return None;
        }
        if self.sorted_member_count + member_count <= IMMEDIATE_MEMBERS {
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
        if self.finished.len() >= MAX_RANKINGS
            && let Some((oldest, _)) = self.finished.iter().min_by_key(|(_, (_, last_use))| *last_use)
            && let Some((evicted, _)) = self.finished.remove(&oldest.clone())
        {
            self.heap_bytes -= evicted.get_heap_size();
        }
        self.heap_bytes += ranking.get_heap_size();
        let ranking = Arc::new(ranking);
        self.finished.insert(key, (ranking.clone(), self.request_number));
        ranking
    }

    /// Does one step of one ranking, in rotation. Returns whether there was one to build.
    pub fn build_next(&mut self, watches: &mut Watches) -> bool {
        let Some((key, watch, mut builder)) = self.builders.pop_front() else { return false };
        match builder.poll() {
            Some(ranking) => {
                self.insert_ranking(key, ranking);
                watches.trigger_watch(watch);
            }
            None => self.builders.push_back((key, watch, builder)),
        }
        true
    }

    pub fn remove_keyspace(&mut self, keyspace_index: u32) {
        self.finished.retain(|key, _| key.0 != keyspace_index);
        self.builders.retain(|(key, ..)| key.0 != keyspace_index);
        self.heap_bytes = self.finished.values().map(|(ranking, _)| ranking.get_heap_size()).sum();
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.heap_bytes
    }
}
