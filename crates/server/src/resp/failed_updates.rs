//! The `RetryBarrier`s of a connection, which outlast the requests whose updates have failed.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use latchdb_command::{
    CommandError, EARLIER_UPDATE_FAILED, ErrorCode, Operation, PackedUpdates, Path, RetryBarrier, Update, UpdatePacker,
    get_keyspace,
};

use super::backlog_barriers::BacklogBarriers;
use super::group::GroupIndex;
use super::replay_barriers::ReplayBarriers;
use crate::engine::TriggerIndex;

/// Beyond this size, the oldest failures are forgotten. A pool retries most of them on other connections.
const MAX_FAILURE_BYTES: usize = 128 << 10;
/// This many are kept whatever their size.
const MIN_FAILURE_COUNT: usize = 16;
/// For this long, a failure is kept even beyond `MAX_FAILURE_BYTES`, and refuses the first `SEAL` whatever the state contains.
const MIN_FAILURE_AGE: Duration = Duration::from_secs(5);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// An estimate of the memory of a failure besides its update.
const FAILURE_OVERHEAD_BYTES: usize = 160;

/// What the failures of a connection mean for a group of updates.
#[derive(Default)]
pub(super) struct Barriers {
    /// The updates that get `EARLIER_UPDATE_FAILED` without being submitted.
    pub refused_indexes: Vec<u32>,
    /// For `UpdateContext::failed_updates`.
    pub failed_updates: Vec<PackedUpdates>,
}

#[derive(Default)]
pub(super) struct FailedUpdates {
    key_barriers: KeyBarriers,
    seal_barriers: SealBarriers,
    replay_barriers: ReplayBarriers,
    hasher: DefaultHashBuilder,
}

impl FailedUpdates {
    pub fn is_empty(&self) -> bool {
        self.key_barriers.is_empty() && self.seal_barriers.failures.is_empty() && self.replay_barriers.is_empty()
    }

    pub fn get_heap_size(&self) -> usize {
        self.seal_barriers.byte_count + self.key_barriers.get_heap_size() + self.replay_barriers.get_heap_size()
    }

    /// Records that the update at `index` of the open group starts at `input_offset` of the connection.
    #[inline]
    pub fn record_open_update(&mut self, index: u32, input_offset: u64) {
        if !self.key_barriers.is_empty() {
            self.key_barriers.input_offsets.push_back((index, input_offset));
        }
    }

    /// Records that the replies of the groups before `group_end` were written while `read_bytes` of input had been read.
    /// `submitted_bytes` is the offset before which every update is submitted, if that is known.
    #[inline]
    pub fn record_written_groups(&mut self, group_end: GroupIndex, read_bytes: u64, submitted_bytes: Option<u64>) {
        if !self.key_barriers.is_empty() {
            self.key_barriers.end_barriers(group_end, read_bytes);
            submitted_bytes.into_iter().for_each(|offset| self.key_barriers.remove_barriers_before(offset));
        }
    }

    /// Returns the barriers that wait for the end of the unread input, if there are any.
    #[inline]
    pub fn find_open_barriers(&mut self) -> Option<&mut BacklogBarriers> {
        Some(&mut self.key_barriers.backlog).filter(|backlog| backlog.has_open_barrier())
    }

    /// Records the outcomes of the `updates` of `group`. `errors` is sorted.
    pub fn record_outcomes(
        &mut self,
        keyspaces: &TriggerIndex,
        group: GroupIndex,
        updates: &PackedUpdates,
        errors: Vec<(u32, &CommandError)>,
    ) {
        let (mut errors, now) = (errors.into_iter().peekable(), Instant::now());
        if !keyspaces.is_replay_open {
            self.replay_barriers = ReplayBarriers::default();
        }
        for (update, index) in updates.iter().zip(0..) {
            let error = errors.next_if(|error| error.0 == index).map(|error| error.1);
            let barrier = error.and_then(|error| RetryBarrier::from_failure(&update.operation, error));
            if barrier == Some(RetryBarrier::AllUpdates) {
                self.key_barriers.insert_barrier(self.hasher.hash_one(update.key), group);
            }
            if let Operation::FeedAck { trigger, .. } = update.operation
                && error.is_some_and(|error| error.code.is_transient())
                && keyspaces.race_keyspaces.contains(get_keyspace(update.key))
            {
                let trigger_hash = compute_trigger_hash(&self.hasher, trigger);
                self.key_barriers.insert_barrier(trigger_hash, group);
                if keyspaces.is_replay_open {
                    self.replay_barriers.insert_failure(trigger_hash, self.hasher.hash_one(update));
                }
            }
            if keyspaces.unsealable_keyspaces.contains(get_keyspace(update.key)) {
                continue;
            }
            let id = compute_failure_id(&self.hasher, &update);
            match error.filter(|_| barrier.is_some()) {
                Some(error) => self.seal_barriers.insert_failure(id, &update, error, &self.hasher, now),
                None if error.is_none() && update.operation == Operation::Seal => {
                    self.seal_barriers.remove_failures(id.0, |_| true)
                }
                None => self.seal_barriers.remove_failure(id),
            }
        }
        self.seal_barriers.evict_failures(now);
    }

    /// Returns the barriers for the `updates` of the open group, which is being submitted. The first arrived at `arrived_at`.
    pub fn take_barriers(&mut self, updates: &PackedUpdates, arrived_at: Instant) -> Barriers {
        let mut input_offsets = std::mem::take(&mut self.key_barriers.input_offsets);
        if self.is_empty() {
            return Barriers::default();
        }
        let (mut retried_ids, mut sealed_keys, mut failed_updates) = (HashSet::new(), HashSet::new(), Vec::new());
        let refused_indexes = RetryBarrier::list_blocked_offsets(updates.iter(), |index, update| {
            // An update without an offset was read before every barrier.
            let input_offset = input_offsets.pop_front_if(|entry| entry.0 == index).map_or(0, |entry| entry.1);
            let id = compute_failure_id(&self.hasher, update);
            if self.key_barriers.is_blocked(id.0, input_offset) {
                return Some(RetryBarrier::AllUpdates);
            }
            if let Operation::FeedAck { trigger, .. } = update.operation
                && let trigger_hash = compute_trigger_hash(&self.hasher, trigger)
                && (self.key_barriers.is_blocked(trigger_hash, input_offset)
                    || !self.replay_barriers.admit_acknowledgement(trigger_hash, id.1))
            {
                return Some(RetryBarrier::AllUpdates);
            }
            // The client of a retry has read the error, so it has sent the rest of the input after that.
            if self.seal_barriers.failures.contains_key(&id) {
                self.key_barriers.backlog.remove_barrier(id.0);
            } else if self.key_barriers.backlog.is_blocked(id.0, input_offset) {
                return Some(RetryBarrier::AllUpdates);
            }
            if update.operation != Operation::Seal {
                // The replica lets a later `SEAL` of the request wait for the outcome of this attempt.
                retried_ids.extend(self.seal_barriers.failures.contains_key(&id).then_some(id));
            } else if sealed_keys.insert(id.0) {
                let failures = self.seal_barriers.failures.range((id.0, 0)..=(id.0, u64::MAX));
                let failures = failures.filter(|entry| *entry.0 != id && !retried_ids.contains(entry.0));
                let is_recent =
                    |failure: &Failure| !failure.has_refused_seal && arrived_at < failure.failed_at + MIN_FAILURE_AGE;
                if failures.clone().any(|entry| is_recent(entry.1)) {
                    return Some(RetryBarrier::Seals);
                }
                failed_updates.extend(failures.map(|entry| entry.1.update.clone()));
            }
            None
        });
        Barriers { refused_indexes, failed_updates }
    }
}

/// The barriers `AllUpdates`. Each blocks the updates that were read before its error was written: none of them is a retry.
#[derive(Default)]
struct KeyBarriers {
    /// By the hash of a key, the last group in which its `SEAL` or `FILL` has failed. See also `compute_trigger_hash`.
    last_groups: HashMap<u64, GroupIndex>,
    groups: BTreeMap<GroupIndex, FailedGroup>,
    /// The index and the input offset of each update of the open group that was parsed while a barrier existed.
    input_offsets: VecDeque<(u32, u64)>,
    backlog: BacklogBarriers,
}

#[derive(Default)]
struct FailedGroup {
    key_hashes: Vec<u64>,
    /// How much input had been read when its replies were written.
    end_offset: Option<u64>,
}

impl KeyBarriers {
    #[inline]
    fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.backlog.is_empty()
    }

    fn get_heap_size(&self) -> usize {
        3 * size_of::<(u64, GroupIndex)>() * self.last_groups.len() + self.backlog.get_heap_size()
    }

    fn insert_barrier(&mut self, key_hash: u64, group: GroupIndex) {
        if self.last_groups.get(&key_hash).is_none_or(|&last_group| last_group < group) {
            self.last_groups.insert(key_hash, group);
            self.groups.entry(group).or_default().key_hashes.push(key_hash);
        }
    }

    fn is_blocked(&self, key_hash: u64, input_offset: u64) -> bool {
        let group = self.last_groups.get(&key_hash).map(|group| &self.groups[group]);
        group.is_some_and(|group| group.end_offset.is_none_or(|end_offset| input_offset < end_offset))
    }

    fn end_barriers(&mut self, group_end: GroupIndex, end_offset: u64) {
        let written_groups = self.groups.range_mut(..group_end).rev().map(|entry| entry.1);
        for group in written_groups.take_while(|group| group.end_offset.is_none()) {
            group.end_offset = Some(end_offset);
            group.key_hashes.iter().for_each(|&key_hash| self.backlog.insert_barrier(key_hash, end_offset));
        }
    }

    fn remove_barriers_before(&mut self, input_offset: u64) {
        self.backlog.remove_barriers_before(input_offset);
        while let Some(entry) = self.groups.first_entry()
            && entry.get().end_offset.is_some_and(|end_offset| end_offset <= input_offset)
        {
            let (index, group) = entry.remove_entry();
            for key_hash in group.key_hashes {
                if self.last_groups.get(&key_hash) == Some(&index) {
                    self.last_groups.remove(&key_hash);
                }
            }
        }
        if self.groups.is_empty() {
            self.last_groups = HashMap::new();
        }
    }
}

/// The hash of the key of an update, and that of the whole update.
type FailureId = (u64, u64);

fn compute_failure_id(hasher: &DefaultHashBuilder, update: &Update<'_>) -> FailureId {
    (hasher.hash_one(update.key), hasher.hash_one(update))
}

/// Identifies the barrier between the `FEEDACK`s of an undecided race. During a replay, their order gives the positions.
fn compute_trigger_hash(hasher: &DefaultHashBuilder, trigger: &str) -> u64 {
    hasher.hash_one(("FEEDACK", trigger))
}

/// The last attempts that have had a retryable error, of `SEAL`s too. Each of the others blocks the `SEAL` of its key until
/// the replica finds it settled, since its retry may use another connection.
#[derive(Default)]
struct SealBarriers {
    failures: BTreeMap<FailureId, Failure>,
    byte_count: usize,
    next_eviction_at: Option<Instant>,
}

struct Failure {
    update: PackedUpdates,
    failed_at: Instant,
    /// Whether it blocks only one `SEAL`, because its client may never retry it before that `SEAL`.
    is_single_use: bool,
    has_refused_seal: bool,
}

impl Failure {
    fn get_byte_count(&self) -> usize {
        self.update.as_bytes().len() + FAILURE_OVERHEAD_BYTES
    }
}

impl SealBarriers {
    fn insert_failure(
        &mut self,
        id: FailureId,
        update: &Update<'_>,
        error: &CommandError,
        hasher: &DefaultHashBuilder,
        now: Instant,
    ) {
        let is_refused_by_barrier = *error == EARLIER_UPDATE_FAILED;
        if update.operation == Operation::Seal && is_refused_by_barrier {
            self.remove_failures(id.0, |failure| failure.is_single_use);
            self.failures.range_mut((id.0, 0)..=(id.0, u64::MAX)).for_each(|entry| entry.1.has_refused_seal = true);
        }
        // Such an increment is replaced by one with another dot.
        let is_replaced = matches!(error.code, ErrorCode::Expired | ErrorCode::WrongRegion);
        if let Some(failure) = self.failures.get_mut(&id) {
            (failure.failed_at, failure.has_refused_seal) = (now, false);
            failure.is_single_use |= is_replaced;
            return;
        }
        // A client that retries in order retries such an update only after the `SEAL`.
        let seal = Update { operation: Operation::Seal, path: Path::ROOT, key: update.key };
        let follows_seal = self.failures.contains_key(&compute_failure_id(hasher, &seal));
        let mut packer = UpdatePacker::default();
        if !(follows_seal && is_refused_by_barrier) && packer.push(update).is_ok() {
            let failure = Failure {
                update: packer.finish(),
                failed_at: now,
                is_single_use: is_replaced || follows_seal,
                has_refused_seal: false,
            };
            self.byte_count += failure.get_byte_count();
            self.failures.insert(id, failure);
        }
    }

    fn remove_failure(&mut self, id: FailureId) {
        self.byte_count -= self.failures.remove(&id).map_or(0, |failure| failure.get_byte_count());
    }

    fn remove_failures(&mut self, key_hash: u64, is_selected: impl Fn(&Failure) -> bool) {
        let removed = self.failures.extract_if((key_hash, 0)..=(key_hash, u64::MAX), |_, failure| is_selected(failure));
        self.byte_count -= removed.map(|entry| entry.1.get_byte_count()).sum::<usize>();
    }

    fn evict_failures(&mut self, now: Instant) {
        if self.byte_count <= MAX_FAILURE_BYTES || self.next_eviction_at.is_some_and(|eviction_at| now < eviction_at) {
            return;
        }
        self.next_eviction_at = Some(now + EVICTION_INTERVAL);
        let failures = self.failures.iter().map(|(&id, failure)| (failure.failed_at, id));
        let mut old_failures = Vec::from_iter(failures.filter(|&(failed_at, _)| failed_at + MIN_FAILURE_AGE <= now));
        old_failures.sort_unstable();
        for (_, id) in old_failures {
            if self.byte_count > MAX_FAILURE_BYTES && self.failures.len() > MIN_FAILURE_COUNT {
                self.remove_failure(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_failures_beyond_the_size_limit_are_forgotten() {
        let (mut barriers, hasher, start) = (SealBarriers::default(), DefaultHashBuilder::default(), Instant::now());
        let error = CommandError::new(ErrorCode::Unknown, "model");
        let ids = Vec::from_iter((0..2000).map(|value| {
            let update = Update { key: b"best:a", path: Path::ROOT, operation: Operation::Max(value) };
            let id = compute_failure_id(&hasher, &update);
            barriers.insert_failure(id, &update, &error, &hasher, start + Duration::from_millis(value as u64));
            id
        }));
        barriers.evict_failures(start + MIN_FAILURE_AGE / 2);
        assert_eq!(barriers.failures.len(), ids.len());
        barriers.evict_failures(start + Duration::from_secs(3600));
        assert!((MAX_FAILURE_BYTES - 2 * FAILURE_OVERHEAD_BYTES..=MAX_FAILURE_BYTES).contains(&barriers.byte_count));
        assert!(ids[ids.len() - barriers.failures.len()..].iter().all(|id| barriers.failures.contains_key(id)));
    }
}
