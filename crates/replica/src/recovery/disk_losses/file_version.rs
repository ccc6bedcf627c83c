//! Detects a copy of `peer_logs` from before a loss that is repaired or reported by now.
//!
//! Such a copy names lost logs, and would raise their alarm again. So after each loss, a replica raises the version of that
//! file, and then fills a catalog key for the previous version. No rollback of one disk removes that key.

use std::sync::Arc;

use latchdb_disk::DataDirectory;
use latchdb_store::{CATALOG_KEYSPACE, ColdJob};
use serde::{Deserialize, Serialize};

use crate::persistence::stored_value::StoredValue;
use crate::state::ReplicatedState;

/// The dot keeps it out of the manifest. Without it, `peer_logs` counts as outdated after the first loss.
const VERSION_FILE: &str = "peer_logs.version";

/// The contents of `VERSION_FILE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeerLogsVersion {
    number: u64,
    /// Whether a peer has lost its log since `number` was raised.
    has_new_loss: bool,
}

pub(super) struct VersionTracker {
    file: StoredValue<PeerLogsVersion>,
    version: PeerLogsVersion,
    /// The versions below this one have their keys in the store.
    published_number: u64,
}

fn format_version_key(state: &ReplicatedState, number: u64) -> Vec<u8> {
    format!("{CATALOG_KEYSPACE}:peer-logs-{}-{number}", state.get_id().0).into_bytes()
}

impl VersionTracker {
    /// Reads `VERSION_FILE` with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>) -> std::io::Result<VersionTracker> {
        let (file, version) = StoredValue::load(directory, VERSION_FILE)?;
        Ok(VersionTracker { file, version, published_number: 0 })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn record_loss(&mut self) {
        self.version.has_new_loss = true;
    }

    /// Returns whether the store has a newer version, which then becomes this one. The caller discards what it has loaded.
    pub fn adopt_published_version(&mut self, state: &ReplicatedState) -> bool {
        while state
            .get_store()
            .find_catalog_close_timestamp(&format_version_key(state, self.published_number))
            .is_some()
        {
            self.published_number += 1;
        }
        let is_outdated = self.version.number < self.published_number;
        self.version.number = self.version.number.max(self.published_number);
        is_outdated
    }

    /// Call it while `peer_logs` is on disk. `is_settled` says whether that has no pair.
    pub fn store_version(&mut self, state: &ReplicatedState, is_settled: bool) {
        if is_settled && self.version.has_new_loss && self.version.number == self.published_number {
            self.version = PeerLogsVersion { number: self.published_number + 1, has_new_loss: false };
        }
        self.file.store_value(state.get_time(), self.version);
    }

    /// Returns the key to fill. If it preceded the file, a mere restart would discard `peer_logs`.
    pub fn find_unfilled_key(&self, state: &ReplicatedState) -> Option<Vec<u8>> {
        (self.published_number < self.version.number && self.file.is_synced(&self.version))
            .then(|| format_version_key(state, self.published_number))
    }
}
