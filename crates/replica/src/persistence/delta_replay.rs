//! Installs the state deltas of `DeltaLog` again at a start, each as soon as the replayed entries have reached its base.

use std::io;

use latchdb_command::{RegionSet, StreamId};
use latchdb_disk::{DataDirectory, File, FileSystem};
use latchdb_store::SnapshotSection;
use latchdb_stream::{Entry, StreamTable};

use super::delta_log::{ChunkRecord, DELTA_FILE_PREFIX, DeltaCommit};
use super::remote_record::{format_file_name, read_record};
use crate::state::ReplicatedState;

pub(super) struct SavedDelta {
    pub number: u64,
    file: Box<dyn File>,
    commit_offset: u64,
    commit: DeltaCommit,
    snapshot_table: StreamTable,
}

impl SavedDelta {
    /// Returns `None` unless the whole file is intact, since the installation of counters cannot be undone.
    pub fn open(directory: &DataDirectory, number: u64, state: &mut ReplicatedState) -> Option<SavedDelta> {
        let file = directory.open_file(&format_file_name(DELTA_FILE_PREFIX, number)).ok()??;
        let (mut trailer, cluster_id) = ([0; size_of::<u64>()], state.get_cluster_id());
        let trailer_offset = file.get_size().ok()?.checked_sub(trailer.len() as u64)?;
        file.read_exact_at(&mut trailer, trailer_offset).ok()?;
        let commit_offset = Some(u64::from_le_bytes(trailer)).filter(|&offset| offset < trailer_offset)?;
        let commit: DeltaCommit = read_record(&*file, &mut { commit_offset }, cluster_id)?;
        let mut offset = 0;
        while offset < commit_offset {
            read_record::<ChunkRecord>(&*file, &mut offset, cluster_id)?;
        }
        if commit.catalog_version > state.get_catalog().get_version()
            || !commit.position.is_valid(state.get_membership())
            || state.bind_histories(&commit.history_ids).is_err()
        {
            return None;
        }
        // The earlier process may have crashed before its last sync.
        if let Err(error) = file.sync_data() {
            tracing::warn!(%error, "cannot sync the file of a state delta");
        }
        let snapshot_table = state.get_table().build_peer_table(state.get_membership(), &commit.position.streams);
        Some(SavedDelta { number, file, commit_offset, commit, snapshot_table })
    }

    /// Whether `entry` must be applied after this delta, which would otherwise not dominate in the entry's region.
    pub fn precedes_entry(&self, state: &ReplicatedState, entry: &Entry) -> bool {
        let get_last_sequence =
            |stream: StreamId| self.snapshot_table.get_sequence(stream).max(self.commit.base.get_sequence(stream));
        entry.get_sequence() > get_last_sequence(entry.get_stream()) && self.adopts_region_of(state, entry)
    }

    /// Whether the base of this delta may include `entry`.
    pub fn may_need_entry(&self, state: &ReplicatedState, entry: &Entry) -> bool {
        self.adopts_region_of(state, entry) && !self.precedes_entry(state, entry)
    }

    fn adopts_region_of(&self, state: &ReplicatedState, entry: &Entry) -> bool {
        state.get_membership().is_known(entry.get_stream().get_origin())
            && self.commit.regions.contains(state.get_membership().get_stream_region(entry.get_stream()))
    }

    pub fn has_base(&self, state: &ReplicatedState) -> bool {
        state.get_table().dominates(&self.commit.base)
    }

    /// After an error, `state` is unusable.
    pub fn install_chunks(&self, directory: &DataDirectory, state: &mut ReplicatedState) -> io::Result<()> {
        let position = &self.commit.position;
        let is_applied = |&(stream, sequence): &_| state.get_table().get_sequence(stream) >= sequence;
        if position.visible.get_positions().iter().all(is_applied) {
            return Ok(());
        }
        let adopted = state.get_table().find_dominating_regions(&position.streams).intersection(self.commit.regions);
        let has_adopted_region = state.get_membership().list_regions().any(|region| adopted.contains(region));
        let adopted = if has_adopted_region { adopted } else { RegionSet::EMPTY };
        while state.join_queued_bulk(adopted) {}
        if has_adopted_region {
            state.begin_install(position)
        } else {
            state.cover_positions(&position.visible)
        }
        let (name, mut offset) = (format_file_name(DELTA_FILE_PREFIX, self.number), 0);
        while offset < self.commit_offset {
            let ChunkRecord { section, chunk } = read_record(&*self.file, &mut offset, state.get_cluster_id())
                .ok_or_else(|| {
                    io::Error::other(format!("cannot read file {name:?}: start again once the disk works"))
                })?;
            if (has_adopted_region || section != SnapshotSection::Counters)
                && let Err(error) = state.load_chunk(&chunk, adopted, true)
            {
                directory.remove_file(&name)?;
                return Err(io::Error::other(format!("removed file {name:?} with a malformed chunk: {error}")));
            }
        }
        if has_adopted_region {
            state.finish_install(position, adopted);
        }
        Ok(())
    }
}
