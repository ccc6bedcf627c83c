//! Keeps the order of a `SEAL` and the other updates of its key, although each update of a batch is retried by itself.
//!
//! A `SEAL` is held until the earlier updates of its key need no further attempt. A later update is sent only behind the
//! `SEAL`, in one request, since another replica may not have applied that yet. Any `FILL` may have closed its round, so
//! the retry of a later one repeats it too, and goes only to a replica at which that repetition closes the round again.

use std::collections::{HashMap, HashSet};

use latchdb_command::{Operation, PackedUpdates};

/// The indexes of the first `SEAL` of a key, and of the other updates of that key.
struct KeyOrder {
    seal: usize,
    predecessors: Vec<usize>,
    successors: Vec<usize>,
}

pub(super) struct SealOrder(Vec<KeyOrder>);

impl SealOrder {
    pub(super) fn new(updates: &PackedUpdates) -> SealOrder {
        let (mut orders, mut order_indexes) = (Vec::new(), HashMap::new());
        for (seal, update) in updates.iter().enumerate().filter(|item| item.1.operation == Operation::Seal) {
            order_indexes.entry(update.key).or_insert_with(|| {
                orders.push(KeyOrder { seal, predecessors: Vec::new(), successors: Vec::new() });
                orders.len() - 1
            });
        }
        if orders.is_empty() {
            return SealOrder(orders);
        }
        // A `FEEDACK` changes no value, and is retried until its event has fired.
        for (index, update) in updates.iter().enumerate() {
            match order_indexes.get(update.key).map(|&order_index| &mut orders[order_index]) {
                _ if matches!(update.operation, Operation::FeedAck { .. }) => {}
                Some(order) if index < order.seal => order.predecessors.push(index),
                Some(order) if index > order.seal => order.successors.push(index),
                _ => {}
            }
        }
        SealOrder(orders)
    }

    /// Returns the ascending indexes of the updates that must not be sent yet.
    pub(super) fn list_held_indexes(&self, is_retryable: impl Fn(usize) -> bool) -> Vec<usize> {
        let held = self.0.iter().filter(|order| order.predecessors.iter().copied().any(&is_retryable));
        let mut indexes = Vec::from_iter(held.flat_map(|order| order.successors.iter().copied().chain([order.seal])));
        indexes.sort_unstable();
        indexes
    }

    /// Returns the indexes of the updates after an acknowledged `SEAL` of their key.
    pub(super) fn list_sealed_indexes(&self, is_acknowledged: impl Fn(usize) -> bool) -> HashSet<usize> {
        let sealed = self.0.iter().filter(|order| is_acknowledged(order.seal));
        sealed.flat_map(|order| order.successors.iter().copied()).collect()
    }

    /// Adds to `ascending_indexes` each acknowledged `SEAL` that has to precede one of those updates.
    pub(super) fn add_seals(&self, ascending_indexes: &mut Vec<usize>, is_acknowledged: impl Fn(usize) -> bool) {
        let is_sent = |index: &usize| ascending_indexes.binary_search(index).is_ok();
        let needed = self.0.iter().filter(|order| is_acknowledged(order.seal) && order.successors.iter().any(is_sent));
        let seals = Vec::from_iter(needed.map(|order| order.seal));
        if !seals.is_empty() {
            ascending_indexes.extend(seals);
            ascending_indexes.sort_unstable();
        }
    }
}

/// Adds to `ascending_indexes` each acknowledged `FILL` that precedes a `FILL` of its key among those updates.
pub(super) fn add_fills(
    updates: &PackedUpdates,
    ascending_indexes: &mut Vec<usize>,
    is_acknowledged: impl Fn(usize) -> bool,
) {
    if ascending_indexes.len() == updates.get_count() as usize {
        return;
    }
    let fills = updates
        .iter()
        .enumerate()
        .filter(|item| matches!(item.1.operation, Operation::Fill { .. } | Operation::ConcurrentFill { .. }));
    let (mut sent_keys, mut repeated_indexes) = (HashSet::new(), Vec::new());
    for (index, update) in Vec::from_iter(fills).into_iter().rev() {
        if ascending_indexes.binary_search(&index).is_ok() {
            sent_keys.insert(update.key);
        } else if is_acknowledged(index) && sent_keys.contains(update.key) {
            repeated_indexes.push(index);
        }
    }
    ascending_indexes.extend(repeated_indexes);
    ascending_indexes.sort_unstable();
}

/// Whether a `FILL` follows a `FILL` or a `SEAL` of its key, which may close the round at one replica and not at another.
pub(super) fn may_have_late_fill(updates: &PackedUpdates) -> bool {
    let mut filled_keys = HashSet::new();
    updates.iter().any(|update| match update.operation {
        Operation::Fill { .. } => !filled_keys.insert(update.key),
        Operation::Seal => {
            filled_keys.insert(update.key);
            false
        }
        _ => false,
    })
}

/// Returns the ascending indexes of the retryable `FILL`s after an acknowledged `FILL` or `SEAL` of their key, which may have closed the
/// round. Another replica may lack the fills of other batches. It would then accept such a `FILL`, and dispute the round.
pub(super) fn list_late_fills(
    updates: &PackedUpdates,
    is_acknowledged: impl Fn(usize) -> bool,
    is_retryable: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let (mut filled_keys, mut indexes) = (HashSet::new(), Vec::new());
    if !(0..updates.get_count() as usize).any(&is_retryable) {
        return indexes;
    }
    for (index, update) in updates.iter().enumerate() {
        match update.operation {
            Operation::Fill { .. } | Operation::Seal if is_acknowledged(index) => _ = filled_keys.insert(update.key),
            Operation::Fill { .. } if is_retryable(index) && filled_keys.contains(update.key) => indexes.push(index),
            _ => {}
        }
    }
    indexes
}

/// Returns the retryable `FILL`s after a `FILL` or `SEAL` of their key that has had an unknown attempt, each as its index and
/// whether it contradicts an earlier `FILL` of `updates`.
///
/// That attempt may have closed the round, and no token covers it. Its repetition closes the round again at a replica that
/// has the earlier fills, so these need one that covers their session. Other sessions may have filled slots too, so a
/// contradiction gets no further attempt.
pub(super) fn list_fills_after_unknown(
    updates: &PackedUpdates,
    has_unknown_attempt: impl Fn(usize) -> bool,
    is_retryable: impl Fn(usize) -> bool,
) -> Vec<(usize, bool)> {
    let (mut unknown_keys, mut first_values, mut fills) = (HashSet::new(), HashMap::new(), Vec::new());
    if !(0..updates.get_count() as usize).any(&has_unknown_attempt) {
        return fills;
    }
    for (index, update) in updates.iter().enumerate() {
        if let Operation::Fill { index: slot_index, value } = update.operation {
            let first_value = *first_values.entry((update.key, update.path, slot_index)).or_insert(value);
            if is_retryable(index) && unknown_keys.contains(update.key) {
                fills.push((index, value != first_value));
            }
        }
        if matches!(update.operation, Operation::Fill { .. } | Operation::Seal) && has_unknown_attempt(index) {
            unknown_keys.insert(update.key);
        }
    }
    fills
}
