//! The keys that the queries of a pipeline read.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::{DefaultHashBuilder, HashMap};
use latchdb_command::{Query, get_keyspace};

use super::group::GroupIndex;
use crate::engine::TriggerIndex;

/// Stands for every key.
const ANY_KEY: u64 = 0;

/// Maps the hash of each key to the last group that reads it. A collision only delays an update.
pub(super) struct ReadSet {
    last_readers: HashMap<u64, GroupIndex>,
    key_hasher: DefaultHashBuilder,
    schema: Arc<TriggerIndex>,
}

impl ReadSet {
    pub fn new(schema: Arc<TriggerIndex>) -> ReadSet {
        ReadSet { last_readers: HashMap::new(), key_hasher: DefaultHashBuilder::default(), schema }
    }

    /// Whether the keyspace of `key` was missing from the schema. Any query may wait for the change that adds it.
    #[inline]
    pub fn is_keyspace_unknown(&self, key: &[u8]) -> bool {
        let keyspace = get_keyspace(key);
        keyspace.len() < key.len() && !self.schema.keyspace_names.contains(keyspace)
    }

    pub fn get_key_count(&self) -> usize {
        self.last_readers.len()
    }

    /// Call it in order of `group`.
    #[inline]
    pub fn insert_query(&mut self, query: &Query<'_>, group: GroupIndex) {
        if matches!(query, Query::Feed { .. } | Query::Ranked { .. }) {
            self.last_readers.insert(ANY_KEY, group);
        }
        query.visit_keys(&mut |key| {
            self.last_readers.insert(self.key_hasher.hash_one(key), group);
        });
    }

    /// Whether `first_group` or a later one reads `key`.
    #[inline]
    pub fn is_read_from(&self, key: &[u8], first_group: GroupIndex) -> bool {
        [self.key_hasher.hash_one(key), ANY_KEY]
            .iter()
            .any(|hash| self.last_readers.get(hash).is_some_and(|&group| group >= first_group))
    }

    pub fn remove_groups_before(&mut self, first_group: GroupIndex) {
        self.last_readers.retain(|_, group| *group >= first_group);
    }
}
