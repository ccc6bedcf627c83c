//! The disk work before and after the downloads of one listing.

use std::io;

use latchdb_disk::{CheckpointError, ColdError, FileIdentity, MAX_STAGED_APPEND_BYTES, StagingArea};

use super::download::Download;
use super::{Listing, PIECE_BYTES};
use crate::persistence::checkpoint::CheckpointHeader;
use crate::state::ReplicatedState;
use crate::wire::encoding::encode_value;

/// What to do with the staged files after a new listing.
pub(super) struct Preparation {
    /// Every other staged file is removed.
    pub kept_files: Vec<FileIdentity>,
    /// Each with its size.
    pub missing_files: Vec<(FileIdentity, u64)>,
    /// The disk space that must be left after the downloads.
    pub reserve_bytes: u64,
}

impl Preparation {
    /// Returns the downloads of `missing_files`, each from the end of what is certainly synced.
    pub fn plan_downloads(self, staging: &StagingArea) -> io::Result<Vec<Download>> {
        staging.retain_files(&self.kept_files)?;
        let (mut downloads, mut required_bytes) = (Vec::new(), self.reserve_bytes);
        for (identity, size) in self.missing_files {
            let staged_bytes = staging.read_size(identity)?.min(size);
            required_bytes = required_bytes.saturating_add(size - staged_bytes);
            let offset = staged_bytes.saturating_sub(MAX_STAGED_APPEND_BYTES) / PIECE_BYTES * PIECE_BYTES;
            downloads.push(Download::new(identity, offset, size));
        }
        let available_bytes = staging.file_system.get_available_bytes()?;
        if available_bytes < required_bytes {
            let [available_mib, required_mib] = [available_bytes >> 20, required_bytes.div_ceil(1 << 20)];
            let message = format!("the disk has {available_mib} MiB free, expected at least {required_mib}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(downloads)
    }
}

/// Returns the job that commits the staged files of `listing`, whose position dominates `state`.
///
/// The new checkpoint is the one that this replica would write after a state delta to that position. So it has the
/// catalog, the removals and the stored lengths of this replica.
pub(super) fn build_commit_job(
    state: &ReplicatedState,
    staging: StagingArea,
    listing: &Listing,
) -> impl FnOnce() -> Result<(), ColdError> + Send + use<> {
    let (catalog, removed) = (state.get_catalog().get_changes().to_vec(), state.get_membership().list_removed());
    let (wire_versions, mut own_provenance) =
        (state.get_supported_wire_versions(), state.get_replicator().build_checkpoint_provenance());
    let salt = listing.checkpoint_salt;
    let commit_files = move || {
        let mut reader = staging.open_checkpoint(salt)?;
        let (mut header, recent_batches, history, manifest, provenance, deferred_increments) =
            CheckpointHeader::read(&mut reader, wire_versions)?;
        header.catalog = std::cmp::max_by_key(header.catalog, catalog, Vec::len);
        header.removed.extend(removed);
        header.removed.sort_unstable();
        header.removed.dedup();
        own_provenance.cover_timestamps(&provenance);
        let cold_files = Vec::from_iter(manifest.iter_file_ids().map(FileIdentity::Cold));
        let first_chunk = (header, recent_batches, history, manifest, own_provenance, deferred_increments);
        staging.commit_files(&encode_value(&first_chunk), reader, &cold_files)
    };
    || {
        commit_files().map_err(|error| match error {
            CheckpointError::Corrupt(reason) => ColdError::Damaged { file_name: "checkpoint".to_owned(), reason },
            CheckpointError::Io(error) => ColdError::Io(error),
        })
    }
}
