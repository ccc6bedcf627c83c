//! Deletes the quarantined files, once they can no longer hold the last copy of an update.

use std::sync::Arc;

use latchdb_disk::{DataDirectory, FileSystem, list_quarantined_files};
use latchdb_replication::Micros;
use latchdb_store::{ColdJob, ColdLane};

use crate::state::ReplicatedState;

pub(crate) struct QuarantineCleaner {
    directory: Arc<DataDirectory>,
    /// The files that were quarantined when this process started.
    names: Vec<String>,
    /// Since when `is_state_repaired` has held.
    repaired_since: Option<Micros>,
    job: Option<ColdJob>,
}

impl QuarantineCleaner {
    /// Lists the directory with blocking I/O.
    pub fn new(directory: Arc<DataDirectory>) -> std::io::Result<QuarantineCleaner> {
        let names = list_quarantined_files(&*directory)?;
        if !names.is_empty() {
            tracing::warn!(?names, "keeping quarantined files until this replica and its region are repaired");
        }
        Ok(QuarantineCleaner { directory, names, repaired_since: None, job: None })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    /// `has_checkpoint` is whether this process has written a checkpoint.
    pub fn run_timers(&mut self, state: &ReplicatedState, has_checkpoint: bool) {
        if self.names.is_empty() {
            return;
        }
        self.repaired_since =
            (has_checkpoint && is_state_repaired(state)).then(|| self.repaired_since.unwrap_or(state.get_time()));
        if self.repaired_since.is_some_and(|time| state.get_replicator().have_peers_reported_two_copies_since(time)) {
            let (directory, names) = (self.directory.clone(), std::mem::take(&mut self.names));
            self.job = Some(ColdJob::new(ColdLane::Background, move || {
                match names.iter().try_for_each(|name| directory.remove_file(name)) {
                    Ok(()) => tracing::info!(?names, "deleted the quarantined files"),
                    Err(error) => tracing::warn!(%error, "cannot delete the quarantined files"),
                }
            }));
        }
    }
}

/// Whether this replica has caught up, and every stream that its earlier log held is closed without an unaccepted loss.
fn is_state_repaired(state: &ReplicatedState) -> bool {
    let replicator = state.get_replicator();
    let has_ended_holder = state.get_table().list_open_streams(state.get_region()).any(|stream| {
        let mut holders = stream.descriptor.holders.iter().filter(|holder| holder.replica == state.get_id());
        stream.descriptor.is_genesis()
            || holders.any(|holder| ![0, replicator.get_incarnation()].contains(&holder.incarnation))
    });
    replicator.is_serving()
        && !has_ended_holder
        && !replicator.has_single_failure_group()
        && replicator.find_unverified_member().is_none()
        && !replicator.is_loss_suspected()
        && state.list_unaccepted_losses().chain(replicator.list_unclosed_losses()).next().is_none()
}
