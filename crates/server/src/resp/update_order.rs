//! Finds the updates of a pipeline that must not overtake a request in flight.
//!
//! Requests take effect in any order, because a replica may defer, repeat or forward each of them. That matters only
//! between two updates of one key of which at least one can close it or is a `FEEDACK`. All other updates commute.

use std::hash::BuildHasher;

use hashbrown::hash_map::Entry;
use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use latchdb_command::{PackedUpdates, Update};

use super::group::GroupIndex;

/// The hash of an update's key, and whether the update is order-sensitive. A collision only delays an update.
type KeyAccess = (u64, bool);

/// The groups of updates that are submitted and not answered.
#[derive(Default)]
pub(super) struct UpdatesInFlight {
    /// Groups are indexed on demand, so that a pipeline without order-sensitive updates hashes no key.
    unindexed_groups: HashMap<GroupIndex, PackedUpdates>,
    indexed_groups: HashMap<GroupIndex, (PackedUpdates, Vec<KeyAccess>)>,
    access_counts: HashMap<KeyAccess, u32>,
    order_sensitive_groups: HashSet<GroupIndex>,
    key_hasher: DefaultHashBuilder,
}

impl UpdatesInFlight {
    pub fn is_empty(&self) -> bool {
        self.unindexed_groups.is_empty() && self.indexed_groups.is_empty()
    }

    pub fn insert_group(&mut self, group: GroupIndex, updates: PackedUpdates, is_order_sensitive: bool) {
        if is_order_sensitive {
            self.order_sensitive_groups.insert(group);
        }
        self.unindexed_groups.insert(group, updates);
    }

    /// Returns the updates of `group` if it was in flight.
    pub fn remove_group(&mut self, group: GroupIndex) -> Option<PackedUpdates> {
        self.order_sensitive_groups.remove(&group);
        let Some((updates, accesses)) = self.indexed_groups.remove(&group) else {
            return self.unindexed_groups.remove(&group);
        };
        for access in accesses {
            if let Entry::Occupied(entry) = self.access_counts.entry(access) {
                entry.replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            }
        }
        Some(updates)
    }

    /// Whether the outcome can depend on the order of `update` and an update in flight.
    #[inline]
    pub fn conflicts_with(&mut self, update: &Update<'_>) -> bool {
        let is_order_sensitive = update.operation.is_order_sensitive();
        (is_order_sensitive || !self.order_sensitive_groups.is_empty())
            && self.has_conflicting_access(update.key, is_order_sensitive)
    }

    fn has_conflicting_access(&mut self, key: &[u8], is_order_sensitive: bool) -> bool {
        if !self.unindexed_groups.is_empty() {
            self.index_groups();
        }
        let key_hash = self.key_hasher.hash_one(key);
        self.access_counts.contains_key(&(key_hash, true))
            || is_order_sensitive && self.access_counts.contains_key(&(key_hash, false))
    }

    fn index_groups(&mut self) {
        for (group, updates) in std::mem::take(&mut self.unindexed_groups) {
            let accesses: Vec<KeyAccess> = updates
                .iter()
                .map(|update| (self.key_hasher.hash_one(update.key), update.operation.is_order_sensitive()))
                .collect();
            accesses.iter().for_each(|&access| *self.access_counts.entry(access).or_default() += 1);
            self.indexed_groups.insert(group, (updates, accesses));
        }
    }
}
