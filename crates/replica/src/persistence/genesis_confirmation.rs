//! Keeps the genesis of a converted directory provisional, until a peer has the same one.
//!
//! Storage version 1 records no genesis, so the migration cannot detect every edit of it. While the marker exists, a start
//! with another genesis relabels the files, and no checkpoint is written, since it would store the state under that genesis.

use std::sync::Arc;

use latchdb_disk::{DataDirectory, FileSystem};
use latchdb_store::{ColdJob, ColdLane};

use crate::state::ReplicatedState;

pub(crate) const UNCONFIRMED_MARKER_FILE: &str = "genesis_unconfirmed";

pub(crate) struct GenesisConfirmation {
    /// `None` once the genesis is confirmed.
    directory: Option<Arc<DataDirectory>>,
    job: Option<ColdJob>,
}

impl GenesisConfirmation {
    /// Looks for the marker with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>) -> std::io::Result<GenesisConfirmation> {
        let has_marker = directory.open_file(UNCONFIRMED_MARKER_FILE)?.is_some();
        Ok(GenesisConfirmation { directory: has_marker.then_some(directory), job: None })
    }

    pub fn is_confirmed(&self) -> bool {
        self.directory.is_none()
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    /// The peer handshake compares the genesis, and a replica serves only once it has heard from its peers.
    pub fn run_timers(&mut self, state: &ReplicatedState) {
        let Some(directory) = self.directory.take_if(|_| state.get_replicator().is_serving()) else { return };
        self.job = Some(ColdJob::new(ColdLane::Background, move || {
            if let Err(error) = directory.remove_file(UNCONFIRMED_MARKER_FILE).and_then(|()| directory.sync_directory())
            {
                tracing::warn!(%error, "cannot remove the file {UNCONFIRMED_MARKER_FILE}");
            }
        }));
    }
}
