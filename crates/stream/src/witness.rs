//! Detects a rollback to a snapshot of the process that a stream names, which no process tag reveals.
//!
//! A *witness* is any member that has entries of the stream. A holder that has restarted asks the witnesses that it reaches
//! before it votes, so no `Close` drops what they have. Their reports also show whether its own disk has lost records.

use std::collections::BTreeMap;

use latchdb_command::{ReplicaId, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::entry::Descriptor;
use crate::holder::HeldStreams;
use crate::membership::Membership;
use crate::origin::MAX_UNCOMMITTED_BATCH_COUNT;
use crate::table::StreamTable;
use crate::watermark::Scope;

/// What a replica knows of the `Close` of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CloseProgress {
    #[default]
    Open,
    /// It has accepted a value, or has a `Close` without all of its batches.
    Accepted,
    /// It has every entry, or has forgotten the stream.
    Complete,
}

/// The committed entries of one stream that a replica has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessedPrefix {
    pub batch_count: u64,
    pub close_progress: CloseProgress,
}

impl WitnessedPrefix {
    pub fn join(self, other: WitnessedPrefix) -> WitnessedPrefix {
        WitnessedPrefix {
            batch_count: self.batch_count.max(other.batch_count),
            close_progress: self.close_progress.max(other.close_progress),
        }
    }
}

/// What one process knows of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessReport {
    pub prefix: WitnessedPrefix,
    /// The last batch that its disk had at its start, or that it has logged since. `None` if it has opened the stream, and
    /// may therefore commit further batches.
    pub stored_length: Option<u64>,
}

/// Whether the restarted holder `replica` must count its log of the stream as lost. `reports` includes its own.
///
/// The origin logs every committed batch, so a missing one proves its rollback. A mirror may never have been sent that batch.
/// If no holder has it, the origin and one of the mirrors have lost it, and each restarted mirror counts as that one.
/// If both other holders satisfy `has_new_log`, those are that pair, and their records of copies decide whether it is a loss.
pub fn is_rollback_witnessed(
    replica: ReplicaId,
    descriptor: &Descriptor,
    reports: &BTreeMap<ReplicaId, WitnessReport>,
    has_new_log: impl Fn(ReplicaId) -> bool,
) -> bool {
    let witnessed =
        reports.values().map(|report| report.prefix).fold(WitnessedPrefix::default(), WitnessedPrefix::join);
    let lacks_batch = |holder: ReplicaId, sequence: u64| {
        reports.get(&holder).and_then(|report| report.stored_length).is_some_and(|length| length < sequence)
    };
    let is_open = witnessed.close_progress == CloseProgress::Open;
    if replica == descriptor.stream.get_origin() {
        // A `Close` also commits the batches that a mirror had logged before the origin.
        let appended = reports.values().filter_map(|report| report.stored_length).fold(witnessed.batch_count, u64::max);
        return (is_open && lacks_batch(replica, witnessed.batch_count))
            || lacks_batch(replica, appended.saturating_sub(MAX_UNCOMMITTED_BATCH_COUNT as u64));
    }
    // Truncation frees every record of a closed stream.
    is_open
        && descriptor.list_known_holders().all(|holder| lacks_batch(holder.replica, witnessed.batch_count))
        && descriptor.list_known_holders().filter(|holder| has_new_log(holder.replica)).count() < 2
}

/// Whether one of the announced `watermarks`, by scope, exceeds the last batch of the counted `stream` at its origin's replica.
///
/// Some replica has then applied a later entry, even if no disk has that any more. If `is_close_undecided` holds for reports
/// from after this call, that entry was a batch, and the origin has lost it.
pub fn is_passed_by_watermark(
    table: &StreamTable,
    held: &HeldStreams,
    stream: StreamId,
    watermarks: [Timestamp; 2],
) -> bool {
    let logged_timestamp = held.list_batches(stream, 1..=u64::MAX).next_back().map_or(0, |batch| batch.timestamp);
    Scope::BOTH.into_iter().zip(watermarks).any(|(scope, watermark)| {
        table.get_counted_bounds(stream, scope).is_some_and(|bounds| bounds.timestamp.max(logged_timestamp) < watermark)
    })
}

/// Whether every holder that is a member has reported, and no report shows a vote for a `Close`.
pub fn is_close_undecided(
    membership: &Membership,
    descriptor: &Descriptor,
    reports: &BTreeMap<ReplicaId, WitnessReport>,
) -> bool {
    descriptor.list_replicas().iter().all(|holder| reports.contains_key(holder) || !membership.is_member(*holder))
        && reports.values().all(|report| report.prefix.close_progress == CloseProgress::Open)
}
