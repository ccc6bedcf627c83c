//! Which later updates of a key must not overtake the retry of an update that has had a transient error.

use std::collections::BTreeSet;

use crate::{CommandError, Operation, ReasonCode, Update};

/// The error of an update that a `RetryBarrier` blocks.
pub const EARLIER_UPDATE_FAILED: CommandError = CommandError::new_refused(
    ReasonCode::EarlierUpdate,
    "an earlier update of the key has failed: retry that one first",
);

/// The later updates of its key that are refused after an update has had a transient error.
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
            _ if !error.code.is_transient() => None,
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
