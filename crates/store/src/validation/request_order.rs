//! Keeps the order of one request's updates to a key.
//!
//! Order matters only between an update that can close a key, or a `FEEDACK`, and the other updates to that key. The store
//! shows no effect of the request until its batch is applied, and some updates leave that batch for another origin.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use latchdb_command::{ErrorCode, Operation, PackedUpdates, RetryBarrier, Update};
use latchdb_lattice::{LatticeType, Value};
use latchdb_schema::SealState;

use crate::ValidationOutcome;
use crate::keyspace::{Keyspace, Target};

/// The index of a keyspace, and a name.
type KeyId<'a> = (u32, &'a [u8]);

fn get_key_id<'a>(target: &Target<'a>) -> KeyId<'a> {
    (target.keyspace_index, target.key.name)
}

pub struct RequestOrder<'a> {
    updates: &'a PackedUpdates,
    is_baseline: bool,
    /// By key, the index of the first update that is no `FEEDACK`. It is built when it is first needed.
    first_change_indexes: Option<HashMap<&'a [u8], u32>>,
    /// The keys with an earlier `FEEDACK` that may be validated again, because its event has not fired or is not loaded.
    undecided_keys: HashSet<&'a [u8]>,
    /// The keys that an earlier update closes, or may close once it is validated.
    closing_keys: HashSet<KeyId<'a>>,
    /// The keys with an earlier `SEAL` that is in the batch or in the state. Another one has the same outcome.
    sealed_keys: HashSet<KeyId<'a>>,
    /// The keys with an earlier `SEAL` that goes to their home region.
    forwarded_seal_keys: HashSet<KeyId<'a>>,
    /// The keys with an earlier update that is validated later or elsewhere, or that its client may retry.
    postponed_keys: HashSet<KeyId<'a>>,
    added_slots: HashMap<KeyId<'a>, AddedSlots>,
}

/// The slots of one key that are empty in the store and that the request fills. A round of up to 64 slots needs no allocation.
#[derive(Default)]
struct AddedSlots {
    low_index_bits: u64,
    high_indexes: BTreeSet<u32>,
}

impl AddedSlots {
    fn insert_index(&mut self, index: u32) {
        match 1u64.checked_shl(index) {
            Some(bit) => self.low_index_bits |= bit,
            None => _ = self.high_indexes.insert(index),
        }
    }

    fn count_indexes(&self) -> u32 {
        self.low_index_bits.count_ones() + self.high_indexes.len() as u32
    }
}

impl<'a> RequestOrder<'a> {
    pub fn new(updates: &'a PackedUpdates, is_baseline: bool) -> RequestOrder<'a> {
        RequestOrder {
            updates,
            is_baseline,
            first_change_indexes: None,
            undecided_keys: HashSet::new(),
            closing_keys: HashSet::new(),
            sealed_keys: HashSet::new(),
            forwarded_seal_keys: HashSet::new(),
            postponed_keys: HashSet::new(),
            added_slots: HashMap::new(),
        }
    }

    /// Whether `update` has to wait for the outcome of earlier updates.
    #[inline(always)]
    pub fn is_blocked(&self, update: &Update<'a>, keyspace: &Keyspace, target: &Target<'a>) -> bool {
        keyspace.definition.is_sealable && self.is_blocked_by_close(target, &update.operation)
            || !self.undecided_keys.is_empty()
                && !matches!(update.operation, Operation::FeedAck { .. })
                && self.undecided_keys.contains(update.key)
    }

    /// Records the `result` of `update`, which is at `index`. Replaces it with `Blocked` if it would change their order.
    #[inline(always)]
    pub fn record_result(
        &mut self,
        (index, update): (u32, &Update<'a>),
        keyspace: &Keyspace,
        target: &Target<'a>,
        result: &mut Result<(), ValidationOutcome>,
    ) {
        if let Err(exception) = result
            && self.record_outcome(index, update, exception)
        {
            *exception = ValidationOutcome::Blocked;
        }
        if keyspace.definition.is_sealable {
            self.record_sealable_result(keyspace, target, &update.operation, result);
        }
    }

    /// Returns whether `update` would be validated again before an earlier update of its key has its outcome.
    #[cold]
    fn record_outcome(&mut self, index: u32, update: &Update<'a>, exception: &ValidationOutcome) -> bool {
        match (update.operation, exception) {
            // The rows of a baseline must not fire their event before the retry of its acknowledgement.
            (Operation::FeedAck { .. }, ValidationOutcome::Rejected(error))
                if self.is_baseline && error.code.is_transient() =>
            {
                _ = self.undecided_keys.insert(update.key)
            }
            // An origin that is behind the sender of the request defers the update instead of replying `LAGGING`.
            (_, ValidationOutcome::Rejected(error)) if error.code != ErrorCode::Lagging => return false,
            (Operation::FeedAck { .. }, _) => _ = self.undecided_keys.insert(update.key),
            // The stub of a cold tally accepts events, and only its `SEAL` waits for the load.
            (Operation::Seal, ValidationOutcome::Loading) => {}
            _ => return false,
        }
        let first_change_indexes = self.first_change_indexes.get_or_insert_with(|| {
            let mut indexes = HashMap::new();
            for (update, index) in self.updates.iter().zip(0..) {
                if !matches!(update.operation, Operation::FeedAck { .. }) {
                    indexes.entry(update.key).or_insert(index);
                }
            }
            indexes
        });
        first_change_indexes.get(update.key).is_some_and(|&first| first < index)
    }

    #[inline]
    fn is_blocked_by_close(&self, target: &Target<'a>, operation: &Operation<'_>) -> bool {
        let key = get_key_id(target);
        if *operation == Operation::Seal && self.sealed_keys.contains(&key) {
            return false;
        }
        !matches!(operation, Operation::ConcurrentFill { .. }) && self.closing_keys.contains(&key)
            || *operation == Operation::Seal && self.postponed_keys.contains(&key)
    }

    /// Blocks an increment that would reach the home region on another route than an earlier `SEAL`.
    #[inline]
    fn record_sealable_result(
        &mut self,
        keyspace: &Keyspace,
        target: &Target<'a>,
        operation: &Operation<'_>,
        result: &mut Result<(), ValidationOutcome>,
    ) {
        let key = get_key_id(target);
        if matches!(result, Err(ValidationOutcome::Undecided(_))) && self.forwarded_seal_keys.contains(&key) {
            *result = Err(ValidationOutcome::Blocked);
        }
        match (*operation, &*result) {
            // The client retries it, and a later increment could be accepted at another origin meanwhile.
            (Operation::Seal, Err(ValidationOutcome::Rejected(error))) if error.code.is_transient() => {
                _ = self.closing_keys.insert(key)
            }
            (_, Err(ValidationOutcome::Rejected(error))) if RetryBarrier::from_failure(operation, error).is_some() => {
                _ = self.postponed_keys.insert(key)
            }
            (_, Err(ValidationOutcome::Rejected(_))) => {}
            // These updates go to the home region in one request, and keep their order there.
            (Operation::Seal, Err(ValidationOutcome::Forward(_))) => _ = self.forwarded_seal_keys.insert(key),
            // In a sealed keyspace, a later `SEAL` does not go with them: it succeeds here.
            (_, Err(ValidationOutcome::Forward(_)))
                if keyspace.home_region.is_some() && keyspace.definition.seal_state != SealState::Sealed => {}
            (Operation::Seal, Ok(())) => {
                self.closing_keys.insert(key);
                self.sealed_keys.insert(key);
            }
            (Operation::Seal | Operation::Rule(_), _) => _ = self.closing_keys.insert(key),
            // The fills of one key are all postponed for the same reason, so they stay together.
            (_, Err(_)) => _ = self.postponed_keys.insert(key),
            (Operation::Fill { index, .. } | Operation::ConcurrentFill { index, .. }, Ok(())) => {
                self.record_fill(keyspace, target, index);
            }
            _ => {}
        }
    }

    fn record_fill(&mut self, keyspace: &Keyspace, target: &Target<'a>, index: u32) {
        let LatticeType::Slots { slot_count } = *keyspace.get_type() else { return };
        let stored_count = match &keyspace.read_key(target).value {
            Value::Slots(slots) if slots.is_filled(index) => return,
            Value::Slots(slots) => slots.get_filled_count(),
            _ => 0,
        };
        let key = get_key_id(target);
        let added_slots = self.added_slots.entry(key).or_default();
        added_slots.insert_index(index);
        if stored_count + added_slots.count_indexes() == slot_count {
            self.closing_keys.insert(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn added_slots_count_each_index_once() {
        let mut added_slots = AddedSlots::default();
        [0, 63, 64, 0, 128, 64, 63, 65].into_iter().for_each(|index| added_slots.insert_index(index));
        assert_eq!(added_slots.count_indexes(), 5);
    }
}
