//! Decides whether a backup may omit what an earlier one has. See `journal/incremental-backups.md`.

use bytes::Bytes;
use latchdb_command::{ClusterId, Frontier, StreamId};
use latchdb_state_transfer::DeltaExchange;
use latchdb_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::state::ReplicatedState;
use crate::wire::encoding::encode_value;

/// The state that a backup has, without its undecided batches. Any replica of the cluster can continue from it.
#[derive(Serialize, Deserialize)]
pub(super) struct BackupPosition {
    cluster_id: ClusterId,
    /// The backup has every update within this frontier, and none beyond `visible`.
    applied: Frontier,
    visible: Frontier,
    /// Their `Close` may have given up batches that an earlier backup has.
    lossy_streams: Vec<StreamId>,
}

impl BackupPosition {
    /// Describes a snapshot that starts in the same turn.
    pub fn new(state: &ReplicatedState, cluster_id: ClusterId) -> BackupPosition {
        let table = state.get_table();
        let closes = table.get_streams().iter().filter_map(|stream| stream.close.as_ref());
        let lossy_closes = closes.filter(|close| close.loss.is_some() || close.is_unverified);
        let lossy_streams = Vec::from_iter(lossy_closes.map(|close| close.descriptor.stream));
        let (applied, visible) = (table.get_full_frontier(), state.get_visible_frontier());
        BackupPosition { cluster_id, applied, visible, lossy_streams }
    }

    /// Returns the epoch from which on the changes complete the backups up to `encoded_base`, or 0 if only a full backup is
    /// right: a restore joins those backups, so they must have nothing that this state lacks.
    pub fn find_first_epoch(&self, state: &ReplicatedState, deltas: &DeltaExchange, encoded_base: &[u8]) -> Epoch {
        let Ok(base) = postcard::from_bytes::<BackupPosition>(encoded_base) else { return 0 };
        let is_contained = base.cluster_id == self.cluster_id
            && self.lossy_streams.iter().all(|stream| base.lossy_streams.contains(stream))
            && state.get_table().dominates(&base.visible);
        if is_contained { deltas.find_base_epoch(&base.applied) } else { 0 }
    }
}

/// The first chunk of a backup that was requested with a `base_position`. An empty chunk precedes those of its undecided
/// batches, which a restore takes only from the last backup of a chain.
#[derive(Debug, Serialize, Deserialize)]
pub struct BackupLink {
    /// Whether the backup omits what the backups up to `base_position` have.
    pub is_incremental: bool,
    /// The `base_position` of the next backup.
    pub position: Bytes,
}

impl BackupLink {
    pub(super) fn encode_chunk(position: &BackupPosition, is_incremental: bool) -> Bytes {
        encode_value(&BackupLink { is_incremental, position: encode_value(position) })
    }

    pub fn decode_chunk(chunk: &[u8]) -> Option<BackupLink> {
        postcard::from_bytes(chunk).ok()
    }
}
