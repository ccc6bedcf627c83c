//! The methods of the `Replicator` that leave the frontier unchanged, and so need no matching change to the store.

use latchdb_command::{Frontier, RegionId, ReplicaId, StreamId};
use latchdb_replication::{CheckpointProvenance, Impairment, MILLISECOND, Message, Micros, Output, Pause, SyncTicket};
use latchdb_stream::{Batch, Descriptor, Entry, LogHistory, ProcessTag, Record};

use super::ReplicatedState;

/// During a shorter pause, the mirrors of this replica's stream cannot close it, and decide a catalog change without it.
const MIN_PAUSE: Micros = 300 * MILLISECOND;

impl ReplicatedState {
    pub fn set_time(&mut self, now: Micros) {
        let has_resumed = now > self.now + MIN_PAUSE + self.replicator.get_timer_interval();
        self.now = self.now.max(now);
        self.replicator.set_time(now);
        if has_resumed {
            // The requests that have arrived meanwhile are handled before the timers.
            self.resumed_at = now;
            self.check_schema_currency();
        }
        self.store.set_wall_clock(self.read_wall_clock());
    }

    pub fn read_wall_clock(&self) -> Micros {
        self.now.wrapping_add(self.wall_clock_offset)
    }

    pub fn handle_message(&mut self, source: ReplicaId, message: Message) {
        match &message {
            Message::Gossip(gossip) => self.check_closed_streams(source, &gossip.frontier),
            Message::ReportWitness(reply) => self.check_closed_streams(source, &reply.get_min_close_positions()),
            _ => {}
        }
        self.replicator.handle_message(source, message);
    }

    pub fn handle_frontier(&mut self, peer: ReplicaId, frontier: &Frontier) {
        self.replicator.handle_frontier(peer, frontier);
    }

    pub fn record_activity(&mut self) {
        self.replicator.record_activity();
    }

    pub fn handle_disconnect(&mut self, peer: ReplicaId) {
        self.replicator.handle_disconnect(peer);
    }

    pub fn handle_sync(&mut self, ticket: SyncTicket) {
        self.replicator.handle_sync(ticket);
    }

    pub fn handle_sync_failure(&mut self) {
        self.replicator.handle_sync_failure();
    }

    pub fn handle_checkpoint(&mut self, frontier: Frontier) {
        self.replicator.handle_checkpoint(frontier);
    }

    pub fn set_state_damaged(&mut self, is_damaged: bool) {
        self.replicator.set_state_damaged(is_damaged);
    }

    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.replicator.set_suspended(is_suspended);
    }

    pub fn set_log_registered(&mut self, is_registered: bool) {
        self.replicator.set_log_registered(is_registered);
    }

    pub fn replay_record(&mut self, record: Record) -> bool {
        self.replicator.replay_record(record)
    }

    pub fn load_process_tags(&mut self, process_tags: Vec<ProcessTag>, own_tag: Option<ProcessTag>) {
        self.replicator.load_process_tags(process_tags, own_tag);
    }

    pub fn get_log_history_mut(&mut self) -> &mut LogHistory {
        self.replicator.get_log_history_mut()
    }

    pub fn check_rollback(&mut self, incarnation: u64) -> bool {
        self.replicator.check_rollback(incarnation)
    }

    pub fn request_close(&mut self, descriptor: Descriptor) {
        self.replicator.request_close(descriptor);
    }

    pub fn request_entries(&mut self, stream: StreamId, sequence: u64) {
        self.replicator.request_entries(stream, sequence);
    }

    pub fn query_site_copies(&mut self, origin: ReplicaId, timestamp: latchdb_command::Timestamp) -> bool {
        self.replicator.query_site_copies(origin, timestamp)
    }

    pub fn request_own_positions(&mut self, origin: ReplicaId, time: Micros) {
        self.replicator.request_own_positions(origin, time);
    }

    pub fn write_probe_record(&mut self) -> latchdb_replication::SyncTicket {
        self.replicator.write_probe_record()
    }

    pub fn set_reached_limit(&mut self, limit: Option<Impairment>) {
        self.replicator.set_reached_limit(limit);
    }

    pub fn set_full_keyspaces(&mut self, keyspaces: Option<latchdb_replication::FullKeyspaces>) {
        self.replicator.set_full_keyspaces(keyspaces);
    }

    pub fn set_pause(&mut self, pause: Pause) {
        self.replicator.set_pause(pause);
    }

    pub fn has_two_copies_without(&mut self, replicas: &[ReplicaId]) -> bool {
        self.replicator.has_two_copies_without(replicas)
    }

    pub fn request_audit(&mut self) -> u64 {
        self.replicator.request_audit()
    }

    pub fn checkpoint_frontier(&mut self, frontier: &Frontier) -> bool {
        self.replicator.checkpoint_frontier(frontier)
    }

    pub fn remove_members(&mut self, replicas: &[ReplicaId]) {
        self.replicator.remove_members(replicas);
    }

    pub fn set_fenced_peers(&mut self, peers: Vec<ReplicaId>) {
        self.replicator.set_fenced_peers(peers);
    }

    pub fn set_tie_pledged(&mut self, is_pledged: bool) {
        self.replicator.set_tie_pledged(is_pledged);
    }

    pub fn inherit_tie_pledge(&mut self, frontier: Frontier) {
        self.replicator.inherit_tie_pledge(frontier);
    }

    pub fn set_minority_baseline(&mut self, byte_count: u64) {
        self.replicator.set_minority_baseline(byte_count);
    }

    pub fn bind_histories(&mut self, history_ids: &[u8]) -> Result<(), RegionId> {
        self.replicator.bind_histories(history_ids)
    }

    pub fn permit_genesis_vote(&mut self) {
        self.replicator.permit_genesis_vote();
    }

    pub fn handle_tag_write(&mut self, is_stored: bool) {
        self.replicator.handle_tag_write(is_stored);
    }

    pub fn begin_shutdown(&mut self) {
        self.replicator.begin_shutdown();
    }

    pub fn flush_frames(&mut self) {
        self.replicator.flush_frames();
    }

    pub fn run_timers(&mut self) {
        self.replicator.run_timers();
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.replicator.poll_output()
    }

    pub fn restart_write_ahead(&mut self) {
        self.replicator.restart_write_ahead();
    }

    pub fn take_remote_entries(&mut self) -> Vec<Entry> {
        self.replicator.take_remote_entries()
    }

    pub fn collect_write_ahead_entries(&mut self, entries: &mut Vec<Entry>) -> Frontier {
        self.replicator.collect_write_ahead_entries(entries)
    }

    pub fn handle_remote_sync(&mut self, positions: &Frontier) {
        self.replicator.handle_remote_sync(positions);
    }

    pub fn load_remote_entry(&mut self, entry: Entry) {
        self.replicator.load_remote_entry(entry);
    }

    pub fn load_checkpoint_provenance(&mut self, provenance: CheckpointProvenance) {
        self.replicator.load_checkpoint_provenance(provenance);
    }

    pub fn load_recent_batches(&mut self, batches: &[Batch]) {
        self.replicator.load_recent_batches(batches);
    }
}
