//! Session tokens, queries and scans. They update caches and cursors of the store, and change no value.

use std::sync::Arc;

use latchdb_command::{Answer, CommandError, Frontier, PackedQueries, PackedUpdates, SessionToken, StreamId};
use latchdb_replication::Micros;
use latchdb_state_transfer::SnapshotPosition;
use latchdb_store::{Epoch, QueryBudget, ScanId, SnapshotStep, Store, UpdateBatch, WatchId};

use super::ReplicatedState;
use crate::membership::region_departure::is_empty_drained_stream;

/// About 30 ms of `Store::track_unmarked_values`.
const SCANNED_BYTES_PER_TURN: usize = 256 << 10;

impl ReplicatedState {
    pub fn get_token(&mut self) -> Arc<SessionToken> {
        let version = self.get_version();
        if let Some((_, token)) = self.token.as_ref().filter(|cached| cached.0 == version) {
            return token.clone();
        }
        let token = Arc::new(SessionToken {
            cluster_id: self.get_cluster_id(),
            // A state delta brings only a part of the unapplied batches, so this state does not cover such a token.
            issuer: if self.unapplied_positions.is_empty() { self.issuer } else { 0 },
            catalog_version: self.catalog.get_session_version(),
            frontier: self.get_session_frontier(),
        });
        self.token = Some((version, token.clone()));
        token
    }

    /// Whether the table has every update that this position of a session token covers or implies.
    pub fn covers_position(&self, (stream, sequence): (StreamId, u64)) -> bool {
        self.get_table().covers_session_position(stream, sequence) || is_empty_drained_stream(self, stream)
    }

    /// Whether the store has both sections of every batch that the `frontier` of a session token covers or implies.
    pub fn has_joined_frontier(&self, frontier: &Frontier) -> bool {
        frontier.get_positions().iter().all(|&position| self.covers_position(position))
            && !self.bulk.has_section_within(frontier)
    }

    /// Returns the results of a prefix of a client's queries. `watches` receives what the first undecided one waits for.
    pub fn evaluate_queries(
        &mut self,
        queries: &PackedQueries,
        received_at: Micros,
        watches: Option<&mut Vec<WatchId>>,
        budget: &mut QueryBudget,
    ) -> Vec<Result<Answer, CommandError>> {
        let mut results = Vec::new();
        // A learner knows that a name is undefined only once its origin has answered a later probe.
        let is_schema_current = self.store.is_schema_current();
        self.store.set_schema_current(is_schema_current || self.replicator.is_schema_confirmed_since(received_at));
        self.store.evaluate_query_prefix(queries, false, &mut results, watches, budget);
        self.store.set_schema_current(is_schema_current);
        if !is_schema_current && self.catalog.has_spanning_home() {
            results
                .iter()
                .filter_map(|result| result.as_ref().err())
                .any(|error| self.request_name_confirmation(error));
        }
        results
    }

    pub fn add_watch(&mut self, watch: WatchId) {
        self.store.add_watch(watch);
    }

    pub fn remove_watch(&mut self, watch: WatchId) {
        self.store.remove_watch(watch);
    }

    pub fn take_triggered_watches(&mut self) -> Vec<WatchId> {
        self.store.take_triggered_watches()
    }

    /// See `Store::list_old_events`.
    pub fn list_old_events(&mut self, group_indexes: &[u32]) -> Option<PackedUpdates> {
        let is_decided =
            |frontier: &Frontier| frontier.get_positions().iter().all(|&position| self.is_decided(position));
        let is_complete = !self.store.has_untracked_groups()
            && !self.store.is_scanning_logged_keys()
            && self.store.iter_tracked_positions(group_indexes).all(is_decided);
        self.store.list_old_events(group_indexes).filter(|updates| is_complete || updates.get_count() > 0)
    }

    /// Does one step of the scan of the log that follows a change of the inactive groups.
    pub(super) fn track_unmarked_values(&mut self) {
        if self.store.has_untracked_groups() {
            self.begin_unmarked_values();
        }
        let batches = &mut self.deferral.unscanned_batches;
        if !self.store.is_scanning_logged_keys() {
            return batches.clear();
        }
        let (mut start, mut byte_count) = (batches.len(), 0);
        while start > 0 && byte_count < SCANNED_BYTES_PER_TURN {
            start -= 1;
            byte_count += batches[start].1.payload.len();
        }
        let step = batches[start..].iter().map(|(region, batch)| UpdateBatch {
            region: *region,
            timestamp: batch.timestamp,
            payload: &batch.payload,
        });
        self.store.track_unmarked_values(&Vec::from_iter(step), start == 0);
        batches.truncate(start);
    }

    fn begin_unmarked_values(&mut self) {
        let (held, table) = (self.replicator.get_held_streams(), self.replicator.get_table());
        let (positions, mut batches) = (held.get_lengths(), Vec::new());
        for &(stream, length) in positions.get_positions() {
            let region = self.replicator.get_membership().get_region(stream.get_origin());
            let logged = held.list_batches(stream, 1..=length).rev();
            let undecided = logged.take_while(|batch| !self.bulk.is_decided(table, (stream, batch.sequence)));
            batches.extend(undecided.map(|batch| (region, batch.clone())));
        }
        self.deferral.unscanned_batches = batches;
        self.store.begin_unmarked_values(&positions);
    }

    /// Does a step of the store's deferred work, and returns whether more remains.
    pub fn run_maintenance(&mut self) -> bool {
        self.forget_streams();
        let has_backlog = self.replicator.has_applicable_entries() || self.has_joinable_sections();
        self.store.set_update_backlog(has_backlog || self.replicator.is_saturated());
        let has_more_work = self.store.run_maintenance();
        self.retry_batches_after_loads();
        has_more_work
    }

    /// See `Store::sample_events`.
    pub fn sample_events(&mut self) {
        self.store.sample_events();
    }

    /// See `Store::limit_ranking_memory`.
    pub fn limit_ranking_memory(&mut self, max_bytes: u64) {
        self.store.limit_ranking_memory(max_bytes);
    }

    /// Starts an epoch, and returns it with a frontier that covers the whole store at its start.
    pub fn advance_epoch(&mut self) -> (Epoch, Frontier) {
        (self.store.advance_epoch(), self.get_visible_frontier())
    }

    /// Starts a scan of the keys that changed in or after the epoch `since`, and returns it with its position.
    pub fn begin_snapshot(&mut self, since: Epoch) -> (ScanId, SnapshotPosition) {
        (self.get_installed_store().begin_snapshot(since), self.get_snapshot_position())
    }

    /// See `Store::begin_stamped_snapshot`.
    pub fn begin_stamped_snapshot(&mut self, epochs: Vec<Epoch>) -> (ScanId, SnapshotPosition) {
        let streams = self.get_table().get_streams().to_vec();
        let position = SnapshotPosition { streams, visible: self.get_session_frontier() };
        (self.get_installed_store().begin_stamped_snapshot(epochs), position)
    }

    pub(super) fn get_installed_store(&mut self) -> &mut Store {
        assert!(self.can_take_snapshot(), "a snapshot started during an installation, or with queued bulk sections");
        &mut self.store
    }

    pub fn poll_snapshot(&mut self, scan: ScanId) -> SnapshotStep {
        self.store.poll_snapshot(scan)
    }

    /// See `Store::take_cold_chunk`.
    pub fn take_cold_chunk(&mut self, scan: ScanId) -> Option<Vec<u8>> {
        self.store.take_cold_chunk(scan)
    }

    pub fn get_snapshot_backlog(&mut self, scan: ScanId) -> usize {
        self.store.get_snapshot_backlog(scan)
    }

    pub fn begin_digest(&mut self) -> ScanId {
        self.store.begin_digest()
    }

    pub fn begin_partial_digest(&mut self, excluded_indexes: &[u32]) -> ScanId {
        self.store.begin_partial_digest(excluded_indexes)
    }

    pub fn poll_digest(&mut self, scan: ScanId) -> Option<u128> {
        self.store.poll_digest(scan)
    }

    pub fn cancel_scan(&mut self, scan: ScanId) {
        self.store.cancel_scan(scan);
    }
}
