//! The first chunk of a backup, and what a restore or an export derives from it.

use bytes::Bytes;
use latchdb_command::admin::MemberDefinition;
use latchdb_command::{ClusterId, Frontier, ReplicaId, Timestamp};
use latchdb_repair::SnapshotPosition;
use latchdb_store::Store;
use latchdb_stream::StreamState;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, CatalogChange};
use crate::checkpoint::CheckpointHeader;
use crate::genesis::{Genesis, StartError};
use crate::state::ReplicatedState;
use crate::wire::encode_value;

/// The version of the header that this release writes and reads.
pub const BACKUP_VERSION: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct BackupHeader {
    genesis: Genesis,
    catalog: Vec<CatalogChange>,
    /// Whether the snapshot has a proposal for the change after `catalog`.
    is_next_change_proposed: bool,
    max_timestamp: Timestamp,
    finality_watermarks: (Timestamp, Vec<Timestamp>),
    pub key_count: u64,
    /// The replica that took the snapshot.
    pub source: String,
    /// The members that did not report their frontier. Updates that they had acknowledged may be missing.
    pub unreachable: Vec<String>,
}

impl BackupHeader {
    /// Describes a snapshot that starts in the same turn.
    pub(super) fn new(state: &mut ReplicatedState, genesis: &Genesis, unreachable: &[ReplicaId]) -> BackupHeader {
        let is_next_change_proposed = state.is_next_change_proposed();
        let get_name = |&replica: &ReplicaId| state.get_catalog().get_member(replica).name.clone();
        BackupHeader {
            genesis: genesis.clone(),
            catalog: state.get_catalog().get_changes().to_vec(),
            is_next_change_proposed,
            max_timestamp: state.get_table().get_max_timestamp(),
            finality_watermarks: state.get_finality_watermarks(),
            key_count: state.get_store().get_statistics().key_count,
            source: get_name(&state.get_id()),
            unreachable: unreachable.iter().map(get_name).collect(),
        }
    }

    pub(super) fn encode(&self) -> Bytes {
        encode_value(&(BACKUP_VERSION, self))
    }

    pub fn decode(chunk: &[u8]) -> Result<BackupHeader, StartError> {
        let describe_error = |error| StartError(format!("the backup header is malformed: {error}"));
        match postcard::take_from_bytes(chunk).map_err(describe_error)? {
            (BACKUP_VERSION, remainder) => postcard::from_bytes(remainder).map_err(describe_error),
            (version, _) => Err(StartError(format!("the backup has version {version}: expected {BACKUP_VERSION}"))),
        }
    }

    /// Returns an empty store with the backup's schema. Install the chunks, and then call `apply_finality`.
    pub fn create_store(&self) -> Result<Store, StartError> {
        let (mut catalog, _, mut store) = Catalog::load_genesis(&self.genesis)?;
        for change in &self.catalog {
            catalog.apply_change(change.clone(), &mut store);
        }
        Ok(store)
    }

    /// Makes those keys final that were final at the source.
    pub fn apply_finality(&self, store: &mut Store) {
        store.advance_finality(self.finality_watermarks.0, &self.finality_watermarks.1);
    }

    /// Returns the genesis of a new cluster that can start from this backup. Its keyspaces keep their indexes, and its
    /// feed events their IDs.
    pub fn derive_genesis(&self, cluster_id: ClusterId, members: Vec<MemberDefinition>) -> Result<Genesis, StartError> {
        for keyspace in self.create_store()?.get_schema().get_keyspaces() {
            if let Some(home) = &keyspace.home_region
                && members.iter().all(|member| member.region != *home)
            {
                let name = &keyspace.name;
                return Err(StartError(format!("the topology lacks region {home:?}, the home of keyspace {name:?}")));
            }
        }
        Ok(Genesis { cluster_id, members, ..self.genesis.clone() })
    }

    /// Returns the chunk that replaces this header in the first checkpoint of every member of `genesis`, which is a
    /// result of `derive_genesis`.
    pub fn encode_checkpoint_header(&self, genesis: &Genesis) -> Result<Bytes, StartError> {
        // Each change keeps its version, because the snapshot holds the `$catalog` keys.
        let translate_change = |change: &CatalogChange| match change.clone() {
            CatalogChange::AddReplicas(_) => CatalogChange::Void,
            CatalogChange::Activate { changes, .. } => {
                CatalogChange::Activate { changes, frontier: Frontier::default() }
            }
            change => change,
        };
        // An undecided proposal would become final in the new cluster, and could add members of the old one.
        let overruled = self.is_next_change_proposed.then_some(CatalogChange::Void);
        let (_, membership, _) = Catalog::load_genesis(genesis)?;
        let streams: Vec<_> = (membership.list_regions())
            .map(|region| StreamState::new_restored(&membership, region, self.max_timestamp))
            .collect();
        let visible = streams.iter().map(|stream| (stream.descriptor.stream, stream.sequence)).collect();
        Ok(encode_value(&CheckpointHeader {
            catalog: self.catalog.iter().map(translate_change).chain(overruled).collect(),
            removed: Vec::new(),
            position: SnapshotPosition { streams, visible },
        }))
    }
}
