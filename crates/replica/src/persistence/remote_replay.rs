//! Applies the entries and the state deltas that earlier processes have saved of other regions.
//!
//! Only a start can install a saved delta, so the entries of its base are applied even beyond the memory limit.

use std::io;

use latchdb_disk::{DataDirectory, FileSystem, write_small_file};
use latchdb_stream::Entry;

use super::delta_replay::SavedDelta;
use super::remote_log::{FILE_PREFIX, RemoteRecord};
use super::remote_record::{format_file_name, read_record};
use crate::state::ReplicatedState;

/// Exists while a replay exceeds the memory limit. The process that finds it stays within the limit, so that it can start.
const OVER_LIMIT_MARKER_FILE: &str = "replay.marker";

pub(super) struct Replay<'a> {
    directory: &'a DataDirectory,
    /// The deltas whose base is not reached yet.
    deltas: Vec<SavedDelta>,
    /// The entries that must follow one of `deltas`.
    deferred: Vec<Entry>,
    deferred_bytes: usize,
    max_bytes: u64,
    has_reached_limit: bool,
}

impl<'a> Replay<'a> {
    /// Once the store and the queued entries have `max_bytes`, it applies only what `deltas` need.
    pub fn new(directory: &'a DataDirectory, deltas: Vec<SavedDelta>, max_bytes: u64) -> Replay<'a> {
        Replay { directory, deltas, deferred: Vec::new(), deferred_bytes: 0, max_bytes, has_reached_limit: false }
    }

    fn has_marker(&self) -> bool {
        matches!(self.directory.open_file(OVER_LIMIT_MARKER_FILE), Ok(Some(_)))
    }

    fn handle_memory_limit(&mut self) {
        self.has_reached_limit = true;
        if self.deltas.is_empty() {
            return;
        }
        if self.has_marker() {
            tracing::warn!("dropping the saved state deltas, since the last start ended beyond memory_limit_bytes");
            return self.deltas.clear();
        }
        tracing::warn!("exceeding memory_limit_bytes to install a saved state delta");
        if let Err(error) = write_small_file(self.directory, OVER_LIMIT_MARKER_FILE, &[]) {
            tracing::warn!(%error, "cannot create the file {OVER_LIMIT_MARKER_FILE}");
        }
    }

    fn apply_entry(&mut self, state: &mut ReplicatedState, entry: Entry) {
        let queued_bytes = state.get_replicator().get_inbox_bytes() + self.deferred_bytes;
        if !self.has_reached_limit && state.measure_memory() + queued_bytes as u64 >= self.max_bytes {
            self.handle_memory_limit();
        }
        if self.has_reached_limit && !self.deltas.iter().any(|delta| delta.may_need_entry(state, &entry)) {
            return;
        }
        if self.deltas.iter().any(|delta| delta.precedes_entry(state, &entry)) {
            self.deferred_bytes += entry.get_size();
            return self.deferred.push(entry);
        }
        state.load_remote_entry(entry);
        // A batch can wait for the load of a key that it increments.
        let mut load_count = None;
        while load_count.replace(state.get_store().get_load_count()) != load_count {
            let mut version = None;
            // A step of the log scan applies no entry, and leaves the version unchanged.
            while version.replace(state.get_version()) != version || state.get_store().is_scanning_logged_keys() {
                state.apply_entries();
                state.run_maintenance();
            }
            state.finish_cold_work();
        }
    }

    fn apply_deferred_entries(&mut self, state: &mut ReplicatedState) {
        self.deferred_bytes = 0;
        std::mem::take(&mut self.deferred).into_iter().for_each(|entry| self.apply_entry(state, entry));
    }

    fn install_due_deltas(&mut self, state: &mut ReplicatedState) -> io::Result<()> {
        while let Some(index) = self.deltas.iter().position(|delta| delta.has_base(state)) {
            self.deltas.remove(index).install_chunks(self.directory, state)?;
            self.apply_deferred_entries(state);
        }
        Ok(())
    }

    /// Returns whether it has stopped at the limit.
    pub fn apply_files(mut self, state: &mut ReplicatedState, numbers: &[u64]) -> io::Result<bool> {
        self.install_due_deltas(state)?;
        for &number in numbers {
            let Ok(Some(file)) = self.directory.open_file(&format_file_name(FILE_PREFIX, number)) else { continue };
            // The earlier process may have crashed before its last sync. Its answers rest on the other records in any case.
            if let Err(error) = file.sync_data() {
                tracing::warn!(%error, "cannot sync the entries of other regions");
            }
            let mut offset = 0;
            while !(self.has_reached_limit && self.deltas.is_empty())
                && let Some(record) = read_record::<RemoteRecord>(&*file, &mut offset, state.get_cluster_id())
                && record.is_usable(state)
            {
                record.entries.into_iter().for_each(|entry| self.apply_entry(state, entry));
                self.install_due_deltas(state)?;
            }
        }
        // The base of the remaining deltas was in a file that is lost.
        self.deltas.clear();
        self.apply_deferred_entries(state);
        if self.has_marker()
            && let Err(error) = self.directory.remove_file(OVER_LIMIT_MARKER_FILE).and(self.directory.sync_directory())
        {
            tracing::warn!(%error, "cannot remove the file {OVER_LIMIT_MARKER_FILE}");
        }
        Ok(self.has_reached_limit)
    }
}
