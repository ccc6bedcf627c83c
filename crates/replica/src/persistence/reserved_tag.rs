//! Stores the process tag of an incarnation before its use: one that a stopping process reserves for its successor, or one
//! that replaces the incarnation of this process.

use std::sync::{Arc, OnceLock};

use latchdb_disk::{DataDirectory, LOG_ID_FILE};
use latchdb_store::{ColdJob, ColdLane};

use crate::persistence::identity::{LogIdFile, write_log_id};
use crate::state::ReplicatedState;

pub(crate) struct ReservedTagWriter {
    directory: Arc<DataDirectory>,
    /// The contents of the running write, and whether it has succeeded.
    running: Option<(LogIdFile, Arc<OnceLock<bool>>)>,
    job: Option<ColdJob>,
}

impl ReservedTagWriter {
    pub fn new(directory: Arc<DataDirectory>) -> ReservedTagWriter {
        ReservedTagWriter { directory, running: None, job: None }
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState) {
        if let Some((contents, is_stored)) = self.running.take_if(|(_, is_stored)| is_stored.get().is_some())
            && state.get_replicator().find_unstored_tags() == Some(contents)
        {
            state.handle_tag_write(is_stored.get() == Some(&true));
        }
        if self.running.is_none()
            && let Some((log_id, tags)) = state.get_replicator().find_unstored_tags()
        {
            let (directory, is_stored) = (self.directory.clone(), Arc::<OnceLock<bool>>::default());
            self.running = Some(((log_id, tags.clone()), is_stored.clone()));
            // A merge of cold files can occupy the lane for writes until the shutdown has timed out.
            self.job = Some(ColdJob::new(ColdLane::Read, move || {
                let result = write_log_id(&*directory, log_id, &tags)
                    .inspect_err(|error| tracing::warn!(%error, "cannot write the file {LOG_ID_FILE}"));
                is_stored.get_or_init(|| result.is_ok());
            }));
        }
    }
}
