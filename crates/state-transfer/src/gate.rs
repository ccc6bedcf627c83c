//! Delays the installation of a state delta until a second partition could not leave session tokens uncovered.
//!
//! A delta has keys of every region, and tokens must cover them. The receiver adopts the positions of some regions only,
//! so it needs the other entries too. No query with such a token is answered until they are applied.

use latchdb_command::{Frontier, RegionId, ReplicaId, StreamId};
use latchdb_replication::Micros;
use latchdb_stream::{get_close_alias, get_urgent_alias};

use crate::host::Host;
use crate::position::SnapshotPosition;
use crate::timing::REPAIR_PERIOD;

/// If the entries stop arriving for this long although the source's region answers, no peer may have them.
const FETCH_TIMEOUT: Micros = REPAIR_PERIOD / 2;

pub(crate) enum GateState {
    Open,
    Waiting,
    /// The source's region is cut off. The paused regions must resume, since another replica may have their entries.
    Expired,
}

#[derive(Default)]
pub(crate) struct MissingEntries {
    count: u64,
    /// The last missing entry of each stream that a snapshot describes. Any other ID may be an alias.
    positions: Frontier,
}

#[derive(Default)]
pub(crate) struct InstallGate {
    /// The fewest missing entries so far, and when that count was reached.
    progress: Option<(u64, Micros)>,
    /// The positions that were last reported to the repairer.
    requested: Frontier,
}

impl InstallGate {
    /// Fetches the `missing` entries. `has_open_request` says that another delta has no source yet.
    pub fn poll_state(
        &mut self,
        host: &mut impl Host,
        source: ReplicaId,
        missing: MissingEntries,
        has_open_request: bool,
    ) -> GateState {
        // Gossip omits closed streams, so nothing else may reveal these gaps.
        if missing.positions != self.requested {
            host.handle_frontier(source, &missing.positions);
            self.requested = missing.positions;
        }
        let (now, missing_count) = (host.get_time(), missing.count);
        let progress = self.progress.filter(|&(count, _)| count <= missing_count);
        let (_, progressed_at) = *self.progress.insert(progress.unwrap_or((missing_count, now)));
        let is_reachable =
            |&peer: &ReplicaId| peer != host.get_id() && host.get_replicator().is_reachable(peer) == Some(true);
        let members = host.get_membership().get_region_members(host.get_membership().get_region(source));
        // Waiting would then delay the entries too: the paused regions fill the inbox, and the addressee of the request
        // may wait at a gate of its own.
        let replicator = host.get_replicator();
        let is_contended = has_open_request || replicator.get_inbox_bytes() >= replicator.get_delta_buffer_bytes();
        let is_evicted = self.requested.get_positions().iter().any(|&(stream, _)| replicator.is_gap_evicted(stream));
        let should_stop_waiting = is_contended || is_evicted || now >= progressed_at + FETCH_TIMEOUT;
        if missing_count == 0 || (should_stop_waiting && members.iter().any(is_reachable)) {
            GateState::Open
        } else if now >= progressed_at + REPAIR_PERIOD {
            GateState::Expired
        } else {
            GateState::Waiting
        }
    }
}

/// Finds the entries within `visible` that this replica could not apply without another region. `find_snapshot` returns
/// the snapshot that will be adopted for a region, if its chunks need no other region either.
pub(crate) fn find_missing_entries<'a>(
    host: &impl Host,
    visible: &Frontier,
    find_snapshot: impl Fn(RegionId) -> Option<&'a SnapshotPosition>,
) -> MissingEntries {
    let table = host.get_table();
    let mut positions = Vec::new();
    let count_entries = |&(id, last): &(StreamId, u64)| {
        let applied = table.get_sequence(id);
        if applied >= last || table.is_lost_position(id, last) || table.is_foreign_recovery_dependency(id, last) {
            return 0;
        }
        let Some(snapshot) = find_snapshot(host.get_membership().get_stream_region(id)) else { return last - applied };
        // The alias of an unverified `Close` accompanies the position of the last batch.
        let (closed, length) = (get_close_alias(id), visible.get_sequence(get_close_alias(id)));
        if host.get_replicator().has_entry(closed, length + 1)
            || snapshot.streams.iter().any(|state| state.descriptor.stream == closed && state.close.is_some())
        {
            return 0;
        }
        let streams = [id, get_urgent_alias(id)];
        let state = snapshot.streams.iter().find(|state| streams.contains(&state.descriptor.stream));
        // A stale stream appears only in `visible`, under an alias.
        let adopted = state.map_or_else(|| snapshot.visible.get_sequence(id), |state| state.sequence).max(applied);
        let is_received =
            |&sequence: &u64| streams.iter().any(|&stream| host.get_replicator().has_entry(stream, sequence));
        let Some(first) = (adopted + 1..=last).find(|sequence| !is_received(sequence)) else { return 0 };
        positions.extend(state.map(|state| (state.descriptor.stream, last)));
        last - first + 1
    };
    let count = visible.get_positions().iter().map(count_entries).fold(0, u64::saturating_add);
    MissingEntries { count, positions: Frontier::from_iter(positions) }
}
