//! Gives the `state-transfer` crate its view of a replica.

use bytes::Bytes;
use latchdb_command::{Frontier, RegionSet, ReplicaId};
use latchdb_replication::{Micros, Pause, Replicator};
use latchdb_state_transfer::{DeltaMessage, Host, SaveState, SnapshotPosition};
use latchdb_store::{DecodeError, Epoch, ParallelInstall, ScanId, SnapshotSection, SnapshotShard, SnapshotStep, Store};

use crate::outbox::Outbox;
use crate::persistence::delta_log::ChunkRecord;
use crate::persistence::remote_log::RemoteLog;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

pub(crate) struct RepairHost<'a> {
    pub state: &'a mut ReplicatedState,
    pub outbox: &'a mut Outbox,
    pub remote_log: &'a mut RemoteLog,
}

impl Host for RepairHost<'_> {
    fn get_time(&self) -> Micros {
        self.state.get_time()
    }

    fn get_id(&self) -> ReplicaId {
        self.state.get_id()
    }

    fn get_member_name(&self, replica: ReplicaId) -> &str {
        self.state.get_member_name(replica)
    }

    fn get_wire_version(&self) -> u16 {
        self.state.get_wire_version()
    }

    fn get_replicator(&self) -> &Replicator {
        self.state.get_replicator()
    }

    fn get_store(&self) -> &Store {
        self.state.get_store()
    }

    fn handle_frontier(&mut self, peer: ReplicaId, frontier: &Frontier) {
        self.state.handle_frontier(peer, frontier);
    }

    fn set_pause(&mut self, pause: Pause) {
        self.state.set_delta_offer(!pause.positions.is_empty());
        self.state.set_pause(pause);
    }

    fn advance_epoch(&mut self) -> (Epoch, Frontier) {
        self.state.advance_epoch()
    }

    fn can_take_snapshot(&self) -> bool {
        self.state.can_take_snapshot() && !self.state.get_replicator().is_suspended()
    }

    fn find_replacement_base(&self) -> Option<Frontier> {
        self.state.find_replacement_base()
    }

    fn join_omitted_bulk(&mut self, regions: RegionSet, position: &SnapshotPosition, base: &Frontier) -> bool {
        self.state.join_omitted_bulk(regions, position, base)
    }

    fn get_snapshot_position(&self) -> SnapshotPosition {
        self.state.get_snapshot_position()
    }

    fn begin_snapshot(&mut self, since: Epoch, snapshot_shard: SnapshotShard) -> Vec<(SnapshotSection, ScanId)> {
        self.state.begin_snapshot_sections(since, snapshot_shard)
    }

    fn poll_snapshot(&mut self, scan: ScanId) -> SnapshotStep {
        self.state.poll_snapshot(scan)
    }

    fn cancel_scan(&mut self, scan: ScanId) {
        self.state.cancel_scan(scan);
    }

    fn defer_eviction(&mut self, is_repairing: bool) {
        self.state.defer_eviction(is_repairing);
    }

    fn defer_routine_eviction(&mut self, is_delta_expected: bool) {
        self.state.defer_routine_eviction(is_delta_expected);
    }

    fn track_recent_events(&mut self, is_tracking: bool) {
        self.state.track_recent_events(is_tracking);
    }

    fn cover_positions(&mut self, visible: &Frontier) {
        self.state.cover_positions(visible);
    }

    fn is_installing(&self) -> bool {
        self.state.is_installing()
    }

    fn try_begin_install(&mut self, position: &SnapshotPosition) -> bool {
        let is_loaded = self.state.load_merged_keys(position);
        if is_loaded {
            self.state.begin_install(position);
        }
        is_loaded
    }

    fn install_in_parallel(&mut self, work: &ParallelInstall<'_>, adopted: RegionSet) -> Result<(), DecodeError> {
        self.state.install_in_parallel(work, adopted)?;
        // Installation waits for eviction, and can add tens of megabytes between two runs of the timers.
        self.state.measure_memory();
        Ok(())
    }

    fn finish_install(&mut self, position: &SnapshotPosition, adopted: RegionSet, file_number: Option<u64>) {
        self.remote_log.record_installation(self.state, position, adopted, file_number);
        self.state.finish_install(position, adopted);
    }

    fn can_save_delta(&self, regions: RegionSet) -> bool {
        self.remote_log.can_save_delta(self.state, regions)
    }

    fn create_delta_file(&mut self) -> u64 {
        self.remote_log.deltas.create_file()
    }

    fn append_delta_chunk(&mut self, file_number: u64, section: SnapshotSection, chunk: Bytes) {
        self.remote_log.deltas.append_chunk(file_number, ChunkRecord { section, chunk });
    }

    fn commit_delta_file(&mut self, file_number: u64, position: SnapshotPosition, adopted: RegionSet) {
        self.remote_log.commit_delta(self.state, self.outbox, file_number, position, adopted);
    }

    fn discard_delta_file(&mut self, file_number: u64) {
        self.remote_log.deltas.discard_file(file_number);
    }

    fn get_save_state(&self, file_number: u64) -> SaveState {
        self.remote_log.get_save_state(file_number)
    }

    fn multicast_message(&mut self, destinations: Vec<ReplicaId>, message: DeltaMessage) {
        if !destinations.is_empty() {
            let max_timestamp = self.state.get_replicator().get_max_observed_timestamp();
            let message = PeerMessage::DeltaWithTimestamp { message, max_timestamp };
            self.outbox.multicast_message(self.state, destinations, &message);
        }
    }
}
