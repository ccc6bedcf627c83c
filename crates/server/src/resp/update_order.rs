//! Finds the updates of a pipeline that must not overtake a request in flight.
//!
//! Requests take effect in any order, because a replica may defer, repeat or forward each of them. That matters only
//! between two updates of one key of which at least one can close it or is a `FEEDACK`. All other updates commute,
//! except that the order of a race's updates decides its winners. A replica keeps that order in a request, and on one route.
//! The owner of a writer, or a failover in another home region, can give the next request a faster route.

use std::hash::BuildHasher;

use hashbrown::hash_map::Entry;
use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use latchdb_command::{Operation, PackedUpdates, Update, WriterId};

use super::group::GroupIndex;

/// The hash of an update's key, and whether the update is order-sensitive. A collision only delays an update.
type KeyAccess = (u64, bool);

/// The writers of a pipeline's unanswered increments. Each increment goes to the owner of its writer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum PendingWriters {
    #[default]
    None,
    Single(WriterId),
    Multiple,
}

impl PendingWriters {
    /// Returns the writers that include that of `update`, or `None` if it is no increment.
    #[inline]
    pub fn include_update(self, update: &Update<'_>) -> Option<PendingWriters> {
        let Operation::Increment { dot, .. } = update.operation else { return None };
        let single = PendingWriters::Single(dot.writer_id);
        Some(if self == PendingWriters::None || self == single { single } else { PendingWriters::Multiple })
    }
}

/// The other kinds of a pipeline's unanswered updates that a later finisher of a race could overtake.
#[derive(Default)]
pub(super) struct PendingKinds {
    /// An increment and another update can add the same member of a map, and take different routes.
    has_nested_increment: bool,
    has_other_nested_update: bool,
    /// A `FEEDACK` can postpone the later updates of its key.
    has_acknowledgement: bool,
}

impl PendingKinds {
    /// Returns whether `update` could overtake one of the earlier updates.
    #[inline]
    pub fn record_update(&mut self, update: &Update<'_>) -> bool {
        match update.operation {
            Operation::FeedAck { .. } => {
                self.has_acknowledgement = true;
                false
            }
            _ if update.path.is_root() => self.has_acknowledgement,
            Operation::Increment { .. } => {
                self.has_nested_increment = true;
                self.has_acknowledgement || self.has_other_nested_update
            }
            _ => {
                self.has_other_nested_update = true;
                self.has_acknowledgement || self.has_nested_increment
            }
        }
    }
}

/// The groups of updates that are submitted and not answered.
#[derive(Default)]
pub(super) struct UpdatesInFlight {
    /// Groups are indexed on demand, so that a pipeline without order-sensitive updates hashes no key.
    unindexed_groups: HashMap<GroupIndex, PackedUpdates>,
    indexed_groups: HashMap<GroupIndex, Vec<KeyAccess>>,
    access_counts: HashMap<KeyAccess, u32>,
    order_sensitive_groups: HashMap<GroupIndex, PackedUpdates>,
    /// The keyspaces that each group updates, if they have a race and their home is another region.
    race_groups: HashMap<GroupIndex, HashSet<Vec<u8>>>,
    key_hasher: DefaultHashBuilder,
}

impl UpdatesInFlight {
    pub fn is_empty(&self) -> bool {
        self.unindexed_groups.is_empty() && self.indexed_groups.is_empty()
    }

    pub fn insert_group(&mut self, group: GroupIndex, updates: PackedUpdates, is_order_sensitive: bool) {
        if is_order_sensitive {
            self.order_sensitive_groups.insert(group, updates.clone());
        }
        self.unindexed_groups.insert(group, updates);
    }

    /// Returns all updates of `group` if any of them is order-sensitive.
    pub fn find_order_sensitive_group(&self, group: GroupIndex) -> Option<&PackedUpdates> {
        self.order_sensitive_groups.get(&group)
    }

    pub fn mark_race_group(&mut self, group: GroupIndex, keyspaces: HashSet<Vec<u8>>) {
        self.race_groups.insert(group, keyspaces);
    }

    pub fn has_race_group(&self, keyspace: &[u8]) -> bool {
        self.race_groups.values().any(|keyspaces| keyspaces.contains(keyspace))
    }

    /// Returns whether `group` was in flight.
    pub fn remove_group(&mut self, group: GroupIndex) -> bool {
        self.race_groups.remove(&group);
        self.order_sensitive_groups.remove(&group);
        let Some(accesses) = self.indexed_groups.remove(&group) else {
            return self.unindexed_groups.remove(&group).is_some();
        };
        for access in accesses {
            if let Entry::Occupied(entry) = self.access_counts.entry(access) {
                entry.replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            }
        }
        true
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
            self.indexed_groups.insert(group, accesses);
        }
    }
}
