//! Finds the updates that a removed replica has acknowledged after its loss was accepted.
//!
//! It reports them when it learns of its removal. By then it may have restarted, and may accept no further update.

use std::collections::BTreeMap;

use latchdb_command::{ReplicaId, StreamId, Timestamp};

use crate::membership::confirmed_removals::find_removal_acceptance_timestamp;
use crate::recovery::disk_losses::is_removed_writer_record;
use crate::state::ReplicatedState;

/// Returns the timestamp of the last applied or logged update in each stream of this region.
pub(crate) fn list_last_updates(state: &ReplicatedState) -> Vec<(StreamId, Timestamp)> {
    let local = state.get_table().get_streams().iter().filter(|stream| stream.region == state.get_region());
    let mut updates =
        BTreeMap::from_iter(local.map(|stream| (stream.descriptor.stream, stream.get_update_timestamp())));
    let held = state.get_replicator().get_held_streams();
    for stream in held.list_streams() {
        if let Some(batch) = held.list_batches(stream, 1..=u64::MAX).rfind(|batch| !batch.payload.is_empty()) {
            let timestamp = updates.entry(stream).or_default();
            *timestamp = batch.timestamp.max(*timestamp);
        }
    }
    updates.into_iter().collect()
}

/// Returns the timestamp of the last `replica accept-loss` of the removal of `removed`, or of the later updates of the removed
/// replicas of its region.
fn find_last_acceptance_timestamp(state: &ReplicatedState, removed: ReplicaId) -> Option<Timestamp> {
    let membership = state.get_membership();
    let descriptors = state.get_table().list_lossy_closes().map(|close| close.descriptor);
    let records = descriptors.filter(|descriptor| {
        is_removed_writer_record(descriptor)
            && membership.get_region(descriptor.stream.get_origin()) == membership.get_region(removed)
    });
    (records.filter_map(|record| state.find_acceptance_timestamp(record.stream)))
        .chain(find_removal_acceptance_timestamp(state, removed))
        .max()
}

/// Whether the `list_last_updates` of `removed` show an update that this replica will never get, and that is later than
/// `find_last_acceptance_timestamp`.
pub(crate) fn has_unaccepted_update(
    state: &ReplicatedState,
    removed: ReplicaId,
    last_updates: &[(StreamId, Timestamp)],
) -> bool {
    let (table, membership) = (state.get_table(), state.get_membership());
    let accepted_at = find_last_acceptance_timestamp(state, removed).unwrap_or(0);
    let is_lost = |stream: StreamId, timestamp| match table.get_stream(stream) {
        Some(known) => {
            known.close.as_ref().is_some_and(|close| close.loss.is_some()) && known.get_update_timestamp() < timestamp
        }
        None => state.get_replicator().is_caught_up() && !table.is_forgotten(stream),
    };
    last_updates.iter().any(|&(stream, timestamp)| {
        timestamp > accepted_at
            && membership.is_valid_stream(stream)
            && !membership.is_member(stream.get_origin())
            && is_lost(stream, timestamp)
    })
}
