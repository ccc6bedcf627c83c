//! The rule that the updates of one key in a pipeline or a request keep their order.
//!
//! Two updates conflict if they have the same key, and one of them `is_order_sensitive`. The later one is then validated only
//! once the earlier one has its outcome. If that is a transient error, a `RetryBarrier` refuses what would overtake its retry.
//! Updates can overtake each other at four points, and one type guards each:
//!
//! | Point | Type |
//! |---|---|
//! | A library retries some updates of a batch | `SealOrder` in `latchdb-client` |
//! | A connection has several requests in flight | `UpdatesInFlight`, with `FailedUpdates`, in `latchdb-server` |
//! | A request is divided into sub-requests | `SubRequestOrder` in `latchdb-replica` |
//! | Validation does not see the earlier updates of its batch | `RequestOrder` in `latchdb-store` |

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::{CommandError, ErrorCode, Operation, PackedUpdates, ReasonCode, Update};

impl Operation<'_> {
    /// Whether it can close or decide its key, or needs an event that an update of its key can fire. Any two other
    /// operations have the same effect in either order.
    #[inline]
    pub fn is_order_sensitive(&self) -> bool {
        use Operation::{ConcurrentFill, FeedAck, Fill, Rule, Seal};
        matches!(self, Seal | Rule(_) | Fill { .. } | ConcurrentFill { .. } | FeedAck { .. })
    }

    /// Whether it can give its key a rank in a race: as a finisher, or as a `FEEDACK` that is replayed after a loss.
    #[inline]
    pub fn can_rank_key(&self) -> bool {
        !self.is_order_sensitive() || matches!(self, Operation::FeedAck { .. })
    }
}

/// The error of an update that a `RetryBarrier` blocks.
pub const EARLIER_UPDATE_FAILED: CommandError = CommandError::new_refused(
    ReasonCode::EarlierUpdate,
    "an earlier update of the key has failed: retry that one first",
);

/// Whether an update can still take effect after `error`. An expired increment needs another writer for that.
fn is_retryable(error: &CommandError) -> bool {
    error.code.is_transient() || error.code == ErrorCode::Expired
}

/// The later updates of its key that are refused after an update has had a retryable error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RetryBarrier {
    /// A `SEAL` would omit the update from the final value.
    Seals,
    /// The update may close its key.
    AllUpdates,
}

impl RetryBarrier {
    /// Returns the barrier of an `operation` that has failed with `error`.
    pub fn from_failure(operation: &Operation<'_>, error: &CommandError) -> Option<RetryBarrier> {
        match operation {
            _ if !is_retryable(error) => None,
            // Neither is part of the final value, and a `RULE` succeeds only after the `SEAL`.
            Operation::FeedAck { .. } | Operation::Rule(_) => None,
            Operation::Seal | Operation::Fill { .. } => Some(RetryBarrier::AllUpdates),
            _ => Some(RetryBarrier::Seals),
        }
    }

    /// Returns the offsets of the `updates` that get `EARLIER_UPDATE_FAILED`. `find_barrier` returns the greatest barrier
    /// that failures outside `updates` have put before the update at an offset. A refused `SEAL` is such a failure too.
    pub fn list_blocked_offsets<'a>(
        updates: impl IntoIterator<Item = Update<'a>>,
        mut find_barrier: impl FnMut(u32, &Update<'a>) -> Option<RetryBarrier>,
    ) -> Vec<u32> {
        let (mut offsets, mut blocked_keys) = (Vec::new(), BTreeSet::new());
        for (offset, update) in (0..).zip(updates) {
            let is_blocking = |barrier| barrier == RetryBarrier::AllUpdates || update.operation == Operation::Seal;
            if find_barrier(offset, &update).is_some_and(is_blocking) || blocked_keys.contains(update.key) {
                blocked_keys.extend((update.operation == Operation::Seal).then_some(update.key));
                offsets.push(offset);
            }
        }
        offsets
    }
}

/// The barriers of the failed updates of one request.
pub struct RetryBarriers<'a> {
    /// The index of the first failure with each key and barrier.
    first_indexes: BTreeMap<(&'a [u8], RetryBarrier), u32>,
}

impl<'a> RetryBarriers<'a> {
    /// `failures` has indexes into `updates`, in any order. In a baseline, a `FEEDACK` precedes the updates that would
    /// fire its event.
    pub fn from_failures(
        updates: &'a PackedUpdates,
        failures: &[(u32, CommandError)],
        is_baseline: bool,
    ) -> RetryBarriers<'a> {
        let failures = failures.iter().filter(|failure| is_retryable(&failure.1));
        let errors = BTreeMap::from_iter(failures.map(|(index, error)| (*index, error)));
        let mut first_indexes = BTreeMap::new();
        for (update, index) in updates.iter().zip(0..errors.keys().last().map_or(0, |last| last + 1)) {
            let find_barrier = |error| match update.operation {
                Operation::FeedAck { .. } if is_baseline => Some(RetryBarrier::AllUpdates),
                _ => RetryBarrier::from_failure(&update.operation, error),
            };
            if let Some(barrier) = errors.get(&index).copied().and_then(find_barrier) {
                first_indexes.entry((update.key, barrier)).or_insert(index);
            }
        }
        RetryBarriers { first_indexes }
    }

    pub fn is_empty(&self) -> bool {
        self.first_indexes.is_empty()
    }

    /// Returns the greatest barrier of `key` before the update at `index`.
    pub fn find_barrier(&self, key: &[u8], index: u32) -> Option<RetryBarrier> {
        let is_earlier =
            |&barrier: &RetryBarrier| self.first_indexes.get(&(key, barrier)).is_some_and(|&first| first < index);
        [RetryBarrier::AllUpdates, RetryBarrier::Seals].into_iter().find(is_earlier)
    }
}

/// The offsets of the updates of a divided request.
#[derive(Default)]
pub struct Division {
    /// For the next batch.
    pub first: Vec<u32>,
    /// They must follow an update of their key in `first`.
    pub blocked: Vec<u32>,
    pub independent: Vec<u32>,
}

/// A key whose updates have to keep their order.
#[derive(Default)]
struct OrderedKey {
    is_in_prefix: bool,
    /// A `ConcurrentFill` disputes a last slot only in the batch that fills it, so no division may precede this offset.
    indivisible_end: u32,
}

/// Divides `updates` after about the first `prefix_count`. `is_round` tells whether a key has slots.
pub fn divide_updates(updates: &PackedUpdates, prefix_count: u32, is_round: impl Fn(&[u8]) -> bool) -> Division {
    let mut ordered_keys = HashMap::<&[u8], OrderedKey>::new();
    for (update, offset) in updates.iter().zip(0..).filter(|(update, _)| update.operation.is_order_sensitive()) {
        let key = ordered_keys.entry(update.key).or_default();
        if matches!(update.operation, Operation::ConcurrentFill { .. }) && is_round(update.key) {
            key.indivisible_end = offset + 1;
        }
    }
    let mut division = Division::default();
    for (update, offset) in updates.iter().zip(0..) {
        let offsets = match ordered_keys.get_mut(update.key) {
            Some(key) if offset < prefix_count || key.is_in_prefix && offset < key.indivisible_end => {
                key.is_in_prefix = true;
                &mut division.first
            }
            Some(key) if key.is_in_prefix => &mut division.blocked,
            _ if offset < prefix_count => &mut division.first,
            _ => &mut division.independent,
        };
        offsets.push(offset);
    }
    division
}
