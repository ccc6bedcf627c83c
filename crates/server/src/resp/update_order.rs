//! Finds the updates of a pipeline that must not overtake a request in flight.
//!
//! Requests take effect in any order, because a replica may defer, repeat or forward each of them. That matters only
//! between two updates of one key of which at least one can close it or is a `FEEDACK`. All other updates commute.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use hashbrown::hash_map::Entry;
use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use latchdb_command::{
    CommandError, EARLIER_UPDATE_FAILED, Operation, PackedUpdates, RetryBarrier, Update, get_keyspace,
};

use super::group::GroupIndex;
use crate::engine::TriggerIndex;

/// A failure blocks a `SEAL` of its key that arrives within this time. Its retry may use another connection.
const SEAL_BARRIER_TIMEOUT: Duration = Duration::from_secs(5);

/// The hash of an update's key, and whether the update is order-sensitive. A collision only delays an update.
type KeyAccess = (u64, bool);

/// The `RetryBarrier`s of a pipeline's answered groups.
#[derive(Default)]
pub(super) struct FailedUpdates {
    /// The keys with an `AllUpdates` barrier, each with the number of updates that were held at its failure. A later one may
    /// be the retry.
    held_counts: HashMap<Vec<u8>, u32>,
    /// By the hash of the key and that of the update, when each failure stops blocking a `SEAL`. A connection cannot tell
    /// whether its client has read the error, so an idle connection keeps them too.
    seal_deadlines: BTreeMap<(u64, u64), Instant>,
    next_removal_at: Option<Instant>,
    hasher: DefaultHashBuilder,
}

impl FailedUpdates {
    fn is_empty(&self) -> bool {
        self.held_counts.is_empty() && self.seal_deadlines.is_empty()
    }

    pub fn get_heap_size(&self) -> usize {
        2 * self.seal_deadlines.len() * size_of::<((u64, u64), Instant)>()
    }

    /// Records the sorted `errors` of `updates`. `held_count` later updates are not submitted yet.
    pub fn record_errors(
        &mut self,
        keyspaces: &TriggerIndex,
        updates: &PackedUpdates,
        errors: Vec<(u32, &CommandError)>,
        held_count: u32,
    ) {
        let (mut updates, deadline) = (updates.iter().zip(0..), Instant::now() + SEAL_BARRIER_TIMEOUT);
        for (index, error) in errors {
            let Some((update, _)) = updates.find(|item| item.1 == index) else { break };
            let Some(barrier) = RetryBarrier::from_failure(&update.operation, error) else { continue };
            if barrier == RetryBarrier::AllUpdates && held_count > 0 {
                self.held_counts.insert(update.key.to_vec(), held_count);
            }
            // Neither the failure of a `SEAL` nor a refusal by a barrier may block the retry of that `SEAL`.
            if update.operation != Operation::Seal
                && *error != EARLIER_UPDATE_FAILED
                && !keyspaces.unsealable_keyspaces.contains(get_keyspace(update.key))
            {
                self.seal_deadlines.insert(self.compute_hashes(&update), deadline);
            }
        }
    }

    fn compute_hashes(&self, update: &Update<'_>) -> (u64, u64) {
        (self.hasher.hash_one(update.key), self.hasher.hash_one(update))
    }

    /// Returns the indexes of the `updates` that a barrier blocks. The first of them arrived at `arrived_at`.
    pub fn take_blocked_indexes(&mut self, updates: &PackedUpdates, arrived_at: Instant) -> Vec<u32> {
        if self.is_empty() {
            return Vec::new();
        }
        if self.next_removal_at.is_none_or(|removal_at| removal_at <= arrived_at) {
            self.next_removal_at = Some(arrived_at + SEAL_BARRIER_TIMEOUT / 5);
            self.seal_deadlines.retain(|_, deadline| *deadline > arrived_at);
        }
        let (held_counts, mut sealed_keys) = (std::mem::take(&mut self.held_counts), HashSet::new());
        RetryBarrier::list_blocked_offsets(updates.iter(), |index, update| {
            let is_held = Some(&index) < held_counts.get(update.key);
            // A retry that is submitted replaces its failed attempt, and a `SEAL` waits for its outcome.
            if !is_held && !sealed_keys.contains(update.key) {
                self.seal_deadlines.remove(&self.compute_hashes(update));
            }
            let is_first_seal = update.operation == Operation::Seal && sealed_keys.insert(update.key);
            let has_seal_barrier = is_first_seal && self.take_seal_barrier(update.key, arrived_at);
            match is_held {
                true => Some(RetryBarrier::AllUpdates),
                false => has_seal_barrier.then_some(RetryBarrier::Seals),
            }
        })
    }

    /// Returns whether a `SEAL` of `key` that arrived at `arrived_at` is refused. One that arrives after that refusal is not.
    fn take_seal_barrier(&mut self, key: &[u8], arrived_at: Instant) -> bool {
        let (key_hash, mut is_blocked) = (self.hasher.hash_one(key), false);
        for (_, deadline) in self.seal_deadlines.range_mut((key_hash, 0)..=(key_hash, u64::MAX)) {
            is_blocked |= arrived_at < *deadline;
            *deadline = Instant::now().min(*deadline);
        }
        is_blocked
    }
}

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
