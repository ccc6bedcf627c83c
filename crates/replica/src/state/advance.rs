//! Moves the stream table, the store and the catalog forward together.

use latchdb_command::{Frontier, RegionId, RegionSet, Timestamp};
use latchdb_state_transfer::SnapshotPosition;
use latchdb_store::{DecodeError, Epoch, ParallelInstall, ScanId, SnapshotSection, SnapshotShard};
use latchdb_stream::StreamTable;

use super::ReplicatedState;
use crate::catalog::{CatalogChange, EncodedChange, select_new_changes};

impl ReplicatedState {
    /// Starts the installation of the snapshot at `position`.
    pub fn begin_install(&mut self, position: &SnapshotPosition) {
        assert!(!std::mem::replace(&mut self.is_installing, true), "two snapshots are being installed at once");
        self.begin_merge(position);
        self.preview_install(position);
        self.cover_positions(&position.visible);
    }

    /// Makes session tokens cover `visible`, so that keys with its updates may be installed.
    pub fn cover_positions(&mut self, visible: &Frontier) {
        self.unapplied_positions.join(visible);
        self.track_early_keys(visible);
        self.token = None;
        self.propagate_frontier();
    }

    /// See `Store::defer_routine_eviction`.
    pub fn defer_routine_eviction(&mut self, is_delta_expected: bool) {
        self.store.defer_routine_eviction(is_delta_expected);
    }

    /// See `Store::track_recent_events`.
    pub fn track_recent_events(&mut self, is_tracking: bool) {
        self.store.track_recent_events(is_tracking);
    }

    /// See `Store::begin_snapshot_sections`.
    pub fn begin_snapshot_sections(
        &mut self,
        since: Epoch,
        snapshot_shard: SnapshotShard,
    ) -> Vec<(SnapshotSection, ScanId)> {
        self.get_installed_store().begin_snapshot_sections(since, snapshot_shard)
    }

    pub fn get_snapshot_position(&self) -> SnapshotPosition {
        SnapshotPosition { streams: self.get_table().get_streams().to_vec(), visible: self.get_session_frontier() }
    }

    /// Installs a chunk of a checkpoint, a restored backup or a saved state delta at a start. If it `may_evict`, it blocks until
    /// the store is within its memory limit.
    pub fn load_chunk(&mut self, chunk: &[u8], adopted: RegionSet, may_evict: bool) -> Result<(), DecodeError> {
        assert!(self.is_installing || adopted.is_empty(), "counter columns were adopted before begin_install");
        self.read_merged_chunk(chunk)?;
        self.store.install_chunk(chunk, adopted)?;
        if may_evict {
            self.finish_cold_work();
        }
        Ok(())
    }

    /// See `Store::install_in_parallel`.
    pub fn install_in_parallel(&mut self, work: &ParallelInstall<'_>, adopted: RegionSet) -> Result<(), DecodeError> {
        assert!(self.is_installing || adopted.is_empty(), "counter columns were adopted before begin_install");
        let worker_chunks = work.worker_share.into_iter().flat_map(|(_, chunks)| chunks);
        work.chunks.iter().chain(worker_chunks).try_for_each(|chunk| self.read_merged_chunk(chunk))?;
        self.store.install_in_parallel(work, adopted)
    }

    /// Adopts the positions of a snapshot whose last chunk is installed.
    pub fn finish_install(&mut self, position: &SnapshotPosition, adopted: RegionSet) {
        assert!(std::mem::take(&mut self.is_installing), "finish_install was called before begin_install");
        self.bulk.discard_replaced_sections();
        assert!(!self.bulk.has_any_region(adopted), "an adopted region has queued increments, which would count twice");
        self.finish_merge(adopted);
        self.store.finish_install(adopted);
        for region in self.replicator.adopt_streams(&position.streams, adopted).iter() {
            // Neither writer table has all dots of a merged region, so a retry could count twice.
            self.store.expire_writers(region, self.get_table().get_max_timestamp());
        }
        self.detect_orphaned_keys();
        self.propagate_frontier();
    }

    /// Applies those of `changes`, which follow `previous_version`, that continue the current version.
    pub fn extend_catalog(&mut self, previous_version: u32, changes: Vec<EncodedChange>) {
        let changes = select_new_changes(self.catalog.get_version(), previous_version, changes);
        self.apply_catalog_changes(changes.map(|change| change.decode()));
    }

    pub(super) fn apply_catalog_changes(&mut self, changes: impl IntoIterator<Item = CatalogChange>) {
        let version = self.catalog.get_version();
        let added_members =
            Vec::from_iter(changes.into_iter().flat_map(|change| self.catalog.apply_change(change, &mut self.store)));
        if version == self.catalog.get_version() {
            return;
        }
        tracing::info!(version = self.catalog.get_version(), "applied a catalog change");
        self.replicator.set_draining(self.catalog.is_draining(self.id));
        self.replicator.set_drained(self.catalog.is_closing_streams(self.id));
        self.replicator.set_wire_version(self.get_wire_version());
        self.replicator.set_restored(self.catalog.is_restored());
        if !added_members.is_empty() {
            let members = added_members.iter().map(|(region, group)| (*region, group.as_str()));
            self.replicator.add_members(members, self.catalog.get_regions());
        }
        self.catalog.list_voters().for_each(|(region, voters)| self.replicator.set_voters(region, voters));
        self.token = None;
        self.propagate_frontier();
    }

    /// The restored keys count as the batch of each genesis stream. That of the first region also has the counters.
    pub(super) fn find_restored_timestamp(&self, table: &StreamTable) -> Option<Timestamp> {
        self.store.get_suspension_release_key().and(self.find_backup_timestamp(table))
    }

    /// Like `find_restored_timestamp`, but also after the loss is accepted.
    fn find_backup_timestamp(&self, table: &StreamTable) -> Option<Timestamp> {
        let genesis = table.get_stream(self.get_membership().get_genesis_descriptor(RegionId(0)).stream)?;
        (genesis.get_batch_count() > 0).then(|| genesis.get_timestamp())
    }

    /// Updates everything that is derived from the stream table.
    pub(super) fn propagate_frontier(&mut self) {
        self.update_accepted_losses();
        self.replicator.await_finality(self.store.get_awaited_timestamp());
        if let Some(timestamp) = self.find_backup_timestamp(self.get_table()) {
            self.store.set_backup_timestamp(timestamp);
        }
        if let Some(timestamp) = self.find_restored_timestamp(self.get_table()) {
            self.store.confirm_restored_keys(timestamp);
        }
        let (global, regional) = self.get_finality_watermarks();
        self.store.advance_finality(global, &regional);
        self.bulk.close_stale_streams(self.replicator.get_table());
        self.bulk.claim_sections(&self.unapplied_positions);
        self.detect_orphaned_keys();
        self.prune_unapplied_positions();
        let table = self.replicator.get_table();
        // A stream whose logs were lost may have closed before a position that an activation waits for. A sealed
        // keyspace would then lack updates, so that loss must be accepted first.
        let lossy_streams = Vec::from_iter(self.list_unaccepted_losses().map(|descriptor| descriptor.stream));
        let is_lost = |(stream, sequence)| lossy_streams.contains(&stream) && table.is_lost_position(stream, sequence);
        let is_decided = |&position: &_| self.bulk.is_decided(table, position) && !is_lost(position);
        self.catalog.apply_due_activations(&mut self.store, |frontier| frontier.get_positions().iter().all(is_decided));
        self.check_schema_currency();
    }
}
