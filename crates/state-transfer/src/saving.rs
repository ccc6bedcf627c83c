//! Delays the installation of a state delta from another region until it is on this replica's disk.
//!
//! Otherwise, a crash of this region could forget answers that rest on the delta, while the source's region is lost. A
//! replica that cannot save the delta abandons it, and gets the keys from a member of its own region.
//!
//! A spanning member saves every delta. The other members of its region are lost together with the regions of their sites.

use latchdb_command::{RegionId, RegionSet, ReplicaId};
use latchdb_replication::Micros;

use crate::host::Host;
use crate::position::SnapshotPosition;
use crate::timing::RESPONSE_TIMEOUT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveState {
    Writing {
        queued_bytes: usize,
    },
    /// A start from this replica's disk would install the delta.
    Durable,
    Failed,
}

/// Whether a delta from `source` must be on this replica's disk before it is installed.
pub(crate) fn must_save_delta(host: &impl Host, source: ReplicaId) -> bool {
    !host.is_local(source) || host.get_membership().is_spanning(host.get_id())
}

pub(crate) struct DeltaSaver {
    pub file_number: u64,
    /// Whether `Host::commit_delta_file` was called.
    pub is_commit_requested: bool,
    /// How long the delta has waited for the disk since a member of this region has had its keys.
    avoidable_delay: Micros,
    checked_at: Micros,
}

impl DeltaSaver {
    pub fn new(host: &mut impl Host) -> DeltaSaver {
        DeltaSaver {
            file_number: host.create_delta_file(),
            is_commit_requested: false,
            avoidable_delay: 0,
            checked_at: host.get_time(),
        }
    }

    /// Whether the download must wait for the writes.
    pub fn is_queue_full(&self, host: &impl Host) -> bool {
        let max_bytes = host.get_replicator().get_delta_buffer_bytes();
        matches!(host.get_save_state(self.file_number), SaveState::Writing { queued_bytes } if queued_bytes >= max_bytes)
    }

    /// Returns why the delta at `position`, which adopts `regions`, should be abandoned.
    pub fn find_failure_reason(
        &mut self,
        host: &impl Host,
        position: &SnapshotPosition,
        regions: RegionSet,
    ) -> Option<&'static str> {
        let (state, now) = (host.get_save_state(self.file_number), host.get_time());
        if state == SaveState::Failed || !host.can_save_delta(regions) {
            return Some("it cannot be written to disk");
        }
        let is_blocked = state != SaveState::Durable && (self.is_commit_requested || self.is_queue_full(host));
        let elapsed = now - std::mem::replace(&mut self.checked_at, now);
        if is_blocked && list_local_sources(host, position, regions).next().is_some() {
            self.avoidable_delay += elapsed;
        }
        (self.avoidable_delay >= RESPONSE_TIMEOUT).then_some("the disk is slower than that of a peer")
    }
}

/// Yields the members of this region that have reached `position` in `regions`, and whose delta would need no disk.
pub(crate) fn list_local_sources(
    host: &impl Host,
    position: &SnapshotPosition,
    regions: RegionSet,
) -> impl Iterator<Item = ReplicaId> {
    let count_bytes = move |region: RegionId| -> u64 {
        position.streams.iter().filter(|state| state.region == region).map(|state| state.get_byte_count()).sum()
    };
    let peers = host.get_replicator().list_peer_progress().filter(|progress| !must_save_delta(host, progress.peer));
    let current =
        peers.filter(move |progress| regions.iter().all(|region| progress.get_bytes(region) >= count_bytes(region)));
    current.map(|progress| progress.peer)
}
