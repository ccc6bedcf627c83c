//! Stores the process tag of the incarnation that a stopping process reserves for its successor.

use std::sync::{Arc, OnceLock};

use latchdb_storage::{DataDirectory, LOG_ID_FILE};
use latchdb_store::{ColdJob, ColdLane};

use crate::identity::write_log_id;
use crate::state::ReplicatedState;

pub(crate) struct ReservedTagWriter {
    /// `None` once the write has started.
    directory: Option<Arc<DataDirectory>>,
    is_stored: Arc<OnceLock<bool>>,
    job: Option<ColdJob>,
}

impl ReservedTagWriter {
    pub fn new(directory: Arc<DataDirectory>) -> ReservedTagWriter {
        ReservedTagWriter { directory: Some(directory), is_stored: Arc::default(), job: None }
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState) {
        let Some((log_id, tags)) = state.get_replicator().find_unstored_tags() else { return };
        if let Some(directory) = self.directory.take() {
            let is_stored = self.is_stored.clone();
            // A merge of cold files can occupy the lane for writes until the shutdown has timed out.
            self.job = Some(ColdJob::new(ColdLane::Read, move || {
                let result = write_log_id(&*directory, log_id, &tags)
                    .inspect_err(|error| tracing::warn!(%error, "cannot write the file {LOG_ID_FILE}"));
                is_stored.get_or_init(|| result.is_ok());
            }));
        } else if let Some(&is_stored) = self.is_stored.get() {
            state.handle_tag_write(is_stored);
        }
    }
}
