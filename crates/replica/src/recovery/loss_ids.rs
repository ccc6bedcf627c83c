//! Names the losses that an operator has seen, so that `replica accept-loss` gives up no other.
//!
//! Two lost disks end several streams, which close one after the other. So the IDs name not only the streams that the alarm
//! concerns, but also the pairs of processes that have held them, and the removed members.

use std::ops::Range;

use latchdb_command::{CommandError, ReplicaId, StreamId};
use latchdb_stream::{Descriptor, Holder};

use crate::recovery::disk_losses::is_removed_writer_record;
use crate::recovery::loss_alarm::{list_lost_streams, list_members_blocking_close, list_origin_names};
use crate::state::ReplicatedState;

const REMOVED_PREFIX: &str = "removed-";

fn format_stream_id(stream: StreamId) -> String {
    format!("stream-{:x}", stream.0)
}

/// Returns an ID for each two processes of `descriptor`. If the stream is lost, at least one of each pair has ended, so no later
/// stream has that pair. A log would not do, since it keeps its ID in a rollback. A record of late updates names no process.
fn list_process_pair_ids(descriptor: &Descriptor) -> Vec<String> {
    let format_process = |holder: Holder| format!("{}.{:x}", holder.replica.0, holder.incarnation);
    let holders = descriptor.list_known_holders().filter(|_| !is_removed_writer_record(descriptor));
    let processes = Vec::from_iter(holders.map(format_process));
    let pairs = processes.iter().flat_map(|first| processes.iter().map(move |second| (first, second)));
    pairs
        .filter(|(first, second)| first < second)
        .map(|(first, second)| format!("processes-{first}-{second}"))
        .collect()
}

/// Returns `Status::loss_ids`. They omit a stream whose `Close` waits for a member, since no closed key has accepted its replay.
pub(crate) fn list_loss_ids(state: &ReplicatedState) -> Vec<String> {
    if !list_members_blocking_close(state).is_empty() {
        return state.list_unaccepted_losses().map(|descriptor| format_stream_id(descriptor.stream)).collect();
    }
    let format_range = |range: Range<ReplicaId>| format!("{REMOVED_PREFIX}{}-{}", range.start.0, range.end.0);
    let mut ids = Vec::from_iter(state.get_membership().list_removed_ranges().into_iter().map(format_range));
    ids.extend(list_lost_streams(state).map(format_stream_id));
    let unclosed = state.list_unclosed_losses().filter_map(|stream| state.get_table().get_stream(stream));
    let descriptors = (state.list_unaccepted_losses().chain(state.get_replicator().list_unclosed_losses()))
        .chain(unclosed.map(|stream| stream.descriptor));
    ids.extend(descriptors.flat_map(|descriptor| list_process_pair_ids(&descriptor)));
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// Returns the removed members that `loss_ids` name.
pub(crate) fn list_named_removals(state: &ReplicatedState, loss_ids: &[String]) -> Vec<ReplicaId> {
    let parse_range = |id: &String| {
        let (start, end) = id.strip_prefix(REMOVED_PREFIX)?.split_once('-')?;
        Some(ReplicaId(start.parse().ok()?)..ReplicaId(end.parse().ok()?))
    };
    let ranges = Vec::from_iter(loss_ids.iter().filter_map(parse_range));
    let removed = state.get_membership().list_removed().into_iter();
    removed.filter(|replica| ranges.iter().any(|range| range.contains(replica))).collect()
}

/// `removed` is the result of `list_named_removals`. A removal does not name the updates that follow it.
fn is_loss_named(descriptor: &Descriptor, loss_ids: &[String], removed: &[ReplicaId]) -> bool {
    let holders = descriptor.list_replicas();
    let removed_count = holders.iter().filter(|holder| removed.contains(holder)).count();
    loss_ids.contains(&format_stream_id(descriptor.stream))
        || list_process_pair_ids(descriptor).iter().any(|id| loss_ids.contains(id))
        || removed_count >= holders.len().min(2) && !is_removed_writer_record(descriptor)
}

/// Fails if a closed stream still accepts a replay, and `loss_ids` do not name its loss.
pub(crate) fn check_named_losses(state: &ReplicatedState, loss_ids: &[String]) -> Result<(), CommandError> {
    let removed = list_named_removals(state, loss_ids);
    let unnamed = state.list_unaccepted_losses().filter(|descriptor| {
        state.find_acceptance_timestamp(descriptor.stream).is_none() && !is_loss_named(descriptor, loss_ids, &removed)
    });
    let origins = list_origin_names(state, unnamed.map(|descriptor| descriptor.stream));
    if origins.is_empty() {
        return Ok(());
    }
    Err(CommandError::new_malformed(format!(
        "a loss in the streams of {} was detected or closed after this command had started, and is not accepted: replay those updates, \
         and then repeat the command",
        origins.join(", ")
    )))
}

#[cfg(test)]
mod tests {
    use latchdb_stream::LogId;

    use super::*;

    /// Each holder is a replica and the random bits of its log.
    fn build_descriptor(holders: [(u16, u64); 3]) -> Descriptor {
        let holders = holders.map(|(replica, bits)| Holder {
            replica: ReplicaId(replica),
            incarnation: LogId::from_random_bits(bits).create_incarnation(0),
        });
        Descriptor { stream: StreamId::new(holders[0].replica, 1), generation: 1, holders }
    }

    #[test]
    fn names_other_streams_of_the_same_logs_and_none_of_later_logs() {
        let [first, second, third, later] = [1 << 60, 2 << 60, 3 << 60, 4 << 60];
        let loss_ids = list_process_pair_ids(&build_descriptor([(0, first), (1, second), (2, third)]));
        assert!(is_loss_named(&build_descriptor([(1, second), (3, later), (0, first)]), &loss_ids, &[]));
        assert!(!is_loss_named(&build_descriptor([(2, third), (0, later), (1, later)]), &loss_ids, &[]));
    }

    #[test]
    fn names_no_stream_of_later_processes_of_the_same_logs() {
        let mut descriptor = build_descriptor([(0, 1 << 60), (1, 2 << 60), (2, 3 << 60)]);
        let loss_ids = list_process_pair_ids(&descriptor);
        descriptor.holders[..2].iter_mut().for_each(|holder| holder.incarnation += 1);
        assert!(!is_loss_named(&descriptor, &loss_ids, &[]));
    }

    #[test]
    fn names_streams_of_two_removed_members_and_none_of_their_later_updates() {
        let (descriptor, removed) = (build_descriptor([(0, 1), (1, 1), (2, 1)]), [ReplicaId(0), ReplicaId(1)]);
        assert!(is_loss_named(&descriptor, &[], &removed));
        assert!(!is_loss_named(&descriptor, &[], &removed[..1]));
        assert!(!is_loss_named(&build_descriptor([(0, u64::MAX), (1, u64::MAX), (1, u64::MAX)]), &[], &removed));
    }
}
