//! The store's cold data. Where a key is kept changes no value.

use std::sync::Arc;

use latchdb_storage::{ColdError, FileSystem};
use latchdb_store::{ColdJob, ColdManifest, Epoch};

use super::ReplicatedState;
use crate::memory::MAX_INSTALL_PERCENT;
use crate::settings::Settings;

/// From this wire version on, cold files can have the open keys of a sealed keyspace.
const SEALED_EVICTION_WIRE_VERSION: u16 = 5;

impl ReplicatedState {
    pub fn enable_eviction(&mut self, file_system: Arc<dyn FileSystem>, settings: &Settings) {
        self.store.enable_eviction(file_system, settings.get_eviction_threshold(), settings.get_disk_reserve());
        self.store.set_max_install_bytes(settings.memory_limit_bytes.unwrap_or(0) / 100 * MAX_INSTALL_PERCENT);
    }

    pub fn defer_eviction(&mut self, is_repairing: bool) {
        self.store.defer_eviction(is_repairing);
        let is_replaying = !self.replicator.is_caught_up() || self.replicator.is_replaying();
        self.store.track_recovery(is_replaying || self.is_installing || !self.unapplied_positions.is_empty());
    }

    pub fn open_cold_files(&mut self, manifest: &ColdManifest) -> Result<(), ColdError> {
        self.store.open_cold_files(manifest)
    }

    pub fn create_cold_manifest(&mut self, epochs: &[Epoch]) -> ColdManifest {
        self.store.create_cold_manifest(epochs)
    }

    pub fn confirm_cold_manifest(&mut self, manifest: &ColdManifest) {
        self.store.confirm_cold_manifest(manifest);
    }

    fn update_eviction_rules(&mut self) {
        if self.get_wire_version() >= SEALED_EVICTION_WIRE_VERSION {
            self.store.enable_sealed_keyspace_eviction();
        }
    }

    pub fn measure_memory(&mut self) -> u64 {
        self.update_eviction_rules();
        self.store.measure_memory()
    }

    pub fn take_cold_jobs(&mut self) -> Vec<ColdJob> {
        self.store.take_cold_jobs()
    }

    pub fn finish_cold_work(&mut self) {
        self.update_eviction_rules();
        self.store.finish_cold_work();
    }
}
