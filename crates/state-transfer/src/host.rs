//! What state deltas need from their replica.

use bytes::Bytes;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_replication::{Micros, Pause, Replicator};
use latchdb_store::{DecodeError, Epoch, ParallelInstall, ScanId, SnapshotSection, SnapshotShard, SnapshotStep, Store};
use latchdb_stream::{Membership, StreamTable};

use crate::message::DeltaMessage;
use crate::position::SnapshotPosition;
use crate::saving::SaveState;

/// The replica that runs a `DeltaExchange`. It keeps its stream table and its store consistent with each other.
pub trait Host {
    fn get_time(&self) -> Micros;
    fn get_id(&self) -> ReplicaId;
    fn get_member_name(&self, replica: ReplicaId) -> &str;
    fn get_wire_version(&self) -> u16;
    fn get_replicator(&self) -> &Replicator;
    fn get_store(&self) -> &Store;
    /// Reports that `peer` has applied `frontier`, so that the batches missing here are fetched.
    fn handle_frontier(&mut self, peer: ReplicaId, frontier: &Frontier);
    /// Stops applying the streams of `pause.regions`, and resumes all others.
    fn set_pause(&mut self, pause: Pause);
    /// Starts an epoch, and returns it with a frontier that covers the whole store at its start.
    fn advance_epoch(&mut self) -> (Epoch, Frontier);
    fn can_take_snapshot(&self) -> bool;
    /// If a state delta should replace the queued bulk sections, returns the frontier before them.
    fn find_replacement_base(&self) -> Option<Frontier>;
    /// Joins some queued bulk sections. Returns `false` instead once `regions` have none that a complete delta from `base` to
    /// `position` may omit, which their adoption requires. `finish_install` must follow, and discards their other sections.
    fn join_omitted_bulk(&mut self, regions: RegionSet, position: &SnapshotPosition, base: &Frontier) -> bool;
    fn get_snapshot_position(&self) -> SnapshotPosition;
    /// See `Store::begin_snapshot_sections`. Panics unless `can_take_snapshot`.
    fn begin_snapshot(&mut self, since: Epoch, snapshot_shard: SnapshotShard) -> Vec<(SnapshotSection, ScanId)>;
    fn poll_snapshot(&mut self, scan: ScanId) -> SnapshotStep;
    fn cancel_scan(&mut self, scan: ScanId);

    /// See `Store::defer_eviction`.
    fn defer_eviction(&mut self, is_repairing: bool);
    /// See `Store::defer_routine_eviction`.
    fn defer_routine_eviction(&mut self, is_delta_expected: bool);
    /// See `Store::track_recent_events`.
    fn track_recent_events(&mut self, is_tracking: bool);
    /// Makes session tokens cover `visible`. Call it before installing a chunk that may have those updates.
    fn cover_positions(&mut self, visible: &Frontier);
    /// Whether `try_begin_install` has succeeded, and `finish_install` was not called yet.
    fn is_installing(&self) -> bool;
    /// Returns `false` instead while cold keys are being loaded that a merge with `position` needs.
    fn try_begin_install(&mut self, position: &SnapshotPosition) -> bool;
    /// Joins `work`, with the counter columns and dots of the regions `adopted`, which is empty unless `is_installing`.
    fn install_in_parallel(&mut self, work: &ParallelInstall<'_>, adopted: RegionSet) -> Result<(), DecodeError>;
    /// Adopts the stream positions of the regions `adopted`. `file_number` names the file of a saved delta.
    fn finish_install(&mut self, position: &SnapshotPosition, adopted: RegionSet, file_number: Option<u64>);

    /// Whether this replica's disk works, and has every applied entry of `regions`, which a saved delta would continue.
    fn can_save_delta(&self, regions: RegionSet) -> bool;
    /// Returns the number of a new file.
    fn create_delta_file(&mut self) -> u64;
    fn append_delta_chunk(&mut self, file_number: u64, section: SnapshotSection, chunk: Bytes);
    /// Call it after the last chunk, while `adopted` are paused.
    fn commit_delta_file(&mut self, file_number: u64, position: SnapshotPosition, adopted: RegionSet);
    fn discard_delta_file(&mut self, file_number: u64);
    fn get_save_state(&self, file_number: u64) -> SaveState;

    /// `destinations` may be empty.
    fn multicast_message(&mut self, destinations: Vec<ReplicaId>, message: DeltaMessage);

    fn send_message(&mut self, destination: ReplicaId, message: DeltaMessage) {
        self.multicast_message(vec![destination], message);
    }

    fn get_table(&self) -> &StreamTable {
        self.get_replicator().get_table()
    }

    fn get_membership(&self) -> &Membership {
        self.get_replicator().get_membership()
    }

    fn get_region(&self) -> RegionId {
        self.get_membership().get_region(self.get_id())
    }

    /// Whether a delta that omits the keys within `base` is complete for this replica.
    fn has_base(&self, base: &Frontier) -> bool {
        self.get_table().dominates(base)
    }

    fn get_local_members(&self) -> &[ReplicaId] {
        self.get_membership().get_region_members(self.get_region())
    }

    /// Returns the regions that do not exist yet. Their columns may hold restored data, so a delta adopts them too.
    fn get_absent_regions(&self) -> RegionSet {
        RegionSet::ALL.difference(self.get_membership().list_regions().collect())
    }

    /// Whether clients wait for batches or updates that this replica has received, so that repair should take short turns.
    fn is_busy(&self) -> bool {
        let replicator = self.get_replicator();
        replicator.is_serving() && (replicator.has_applicable_entries() || replicator.is_saturated())
    }

    fn is_local(&self, replica: ReplicaId) -> bool {
        self.get_membership().get_region(replica) == self.get_region()
    }
}
