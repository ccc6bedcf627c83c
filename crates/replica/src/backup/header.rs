//! The first chunk of a backup, and what a restore or an export derives from it.

use bytes::Bytes;
use latchdb_command::admin::MemberDefinition;
use latchdb_command::shards::ShardAssignment;
use latchdb_command::{ClusterId, Frontier, RegionId, Timestamp};
use latchdb_schema::{SchemaChange, SealState};
use latchdb_state_transfer::SnapshotPosition;
use latchdb_store::{Store, UpdateBatch};
use latchdb_stream::StreamState;
use serde::{Deserialize, Serialize};

use super::logs::NO_DATA_REASON;
use crate::catalog::genesis::{Genesis, StartError};
use crate::catalog::operations::resolve_deferred_seals;
use crate::catalog::{Catalog, CatalogChange, check_encoded_changes};
use crate::persistence::checkpoint::CheckpointHeader;
use crate::state::ReplicatedState;
use crate::wire::encoding::encode_value;
use crate::wire::version::WireVersions;

/// The version of the header that this release writes. It also reads version 1.
pub const BACKUP_VERSION: u32 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub struct BackupHeader {
    genesis: Genesis,
    catalog: Vec<CatalogChange>,
    max_timestamp: Timestamp,
    /// The finality watermark of each keyspace, by schema index.
    watermarks: Vec<Timestamp>,
    pub key_count: u64,
    /// The replica that took the snapshot.
    pub source: String,
    /// Why the backup may lack an update that was acknowledged before it began, if it may.
    pub omission: Option<String>,
    /// Whether `omission` concerns no spanning keyspace. It follows the header, where earlier releases ignore it.
    #[serde(skip)]
    pub has_complete_spanning_keyspaces: bool,
}

#[derive(Deserialize)]
struct HeaderVersion1 {
    genesis: Genesis,
    catalog: Vec<CatalogChange>,
    _is_next_change_proposed: bool,
    max_timestamp: Timestamp,
    global_watermark: Timestamp,
    regional_watermarks: Vec<Timestamp>,
    key_count: u64,
    source: String,
    unreachable_names: Vec<String>,
}

impl HeaderVersion1 {
    fn upgrade_header(self) -> Result<BackupHeader, StartError> {
        let HeaderVersion1 { genesis, catalog, max_timestamp, key_count, source, unreachable_names: names, .. } = self;
        let omission = (!names.is_empty()).then(|| format!("the logs of {} are unreachable", names.join(", ")));
        let header = BackupHeader {
            genesis,
            catalog,
            max_timestamp,
            watermarks: Vec::new(),
            key_count,
            source,
            omission,
            has_complete_spanning_keyspaces: false,
        };
        let mut store = header.create_store()?;
        store.advance_finality(self.global_watermark, &self.regional_watermarks);
        Ok(BackupHeader { watermarks: store.list_keyspace_watermarks(), ..header })
    }
}

impl BackupHeader {
    /// Describes a snapshot that starts in the same turn.
    pub(super) fn new(state: &ReplicatedState, genesis: &Genesis, omission: Option<String>) -> BackupHeader {
        let seals = state.get_store().list_equivalent_seals();
        BackupHeader {
            genesis: genesis.clone(),
            catalog: (state.get_catalog().get_changes().iter())
                .map(|change| resolve_deferred_seals(&change.decode(), state.get_store().get_schema()))
                .chain((!seals.is_empty()).then_some(CatalogChange::Schema(seals)))
                .collect(),
            max_timestamp: state.get_replicator().get_max_observed_timestamp(),
            watermarks: state.get_store().list_keyspace_watermarks(),
            key_count: state.get_store().get_statistics().key_count,
            source: state.get_member_name(state.get_id()).to_owned(),
            omission,
            has_complete_spanning_keyspaces: false,
        }
    }

    /// Accounts for `batches`, which `store` has not applied, and returns the keys that they change.
    pub(super) fn include_batches(&mut self, store: &Store, batches: &[UpdateBatch<'_>]) -> Result<Store, StartError> {
        let mut preview = self.create_store()?;
        self.key_count +=
            store.preview_batches(batches, &mut preview).map_err(|error| StartError::Failed(error.to_string()))?;
        self.max_timestamp = batches.iter().map(|batch| batch.timestamp).fold(self.max_timestamp, Timestamp::max);
        Ok(preview)
    }

    pub(super) fn encode(&self) -> Bytes {
        let header = encode_value(&(BACKUP_VERSION, self, self.has_complete_spanning_keyspaces));
        [&header[..], &self.genesis.encode_shard()].concat().into()
    }

    /// Whether the source had an empty disk, and no peer from which to repair it.
    pub fn lacks_all_data(&self) -> bool {
        self.key_count == 0 && self.omission.as_ref().is_some_and(|omission| omission.contains(NO_DATA_REASON))
    }

    /// Returns the shard whose keys the backup has, or `None` if its deployment had one shard.
    pub fn get_shard(&self) -> Option<&ShardAssignment> {
        self.genesis.shard.as_ref()
    }

    pub fn decode(chunk: &[u8]) -> Result<BackupHeader, StartError> {
        let describe_error = |error| StartError::Failed(format!("the backup header is malformed: {error}"));
        match postcard::take_from_bytes(chunk).map_err(describe_error)? {
            (BACKUP_VERSION, remainder) => {
                let (_, changes) = postcard::take_from_bytes::<Genesis>(remainder).map_err(describe_error)?;
                check_encoded_changes(changes, WireVersions::SUPPORTED)?;
                let (mut header, flags): (BackupHeader, _) =
                    postcard::take_from_bytes(remainder).map_err(describe_error)?;
                if let [_, shard @ ..] = flags
                    && !shard.is_empty()
                {
                    header.genesis.shard = Some(postcard::from_bytes(shard).map_err(describe_error)?);
                }
                Ok(BackupHeader { has_complete_spanning_keyspaces: postcard::from_bytes(flags) == Ok(true), ..header })
            }
            (1, remainder) => {
                postcard::from_bytes::<HeaderVersion1>(remainder).map_err(describe_error)?.upgrade_header()
            }
            (version, _) => {
                Err(StartError::Failed(format!("the backup has version {version}: expected 1 to {BACKUP_VERSION}")))
            }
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

    /// Returns the changes that have begun each move which is not cancelled, oldest first.
    pub fn list_moves(&self) -> Result<Vec<Vec<SchemaChange>>, StartError> {
        let store = self.create_store()?;
        let moves = self.catalog.iter().filter_map(|change| {
            let CatalogChange::Schema(changes) = change else { return None };
            let SchemaChange::BeginMove { source, destination, .. } = changes.first()? else { return None };
            (store.get_schema().find_keyspace(source.as_bytes())?.moved_to.as_ref() == Some(destination))
                .then(|| changes.clone())
        });
        Ok(moves.collect())
    }

    /// Begins the first of `moves` that this shard lacks and could begin. They come from `list_moves` of other shards. The
    /// restored shard could not begin it before `accept-loss`, since only `list_suspension_limits` keeps its final keys final.
    pub fn begin_missing_move(&mut self, moves: &[Vec<SchemaChange>]) -> Result<(), StartError> {
        let store = self.create_store()?;
        let schema = store.get_schema();
        if store.find_unfinished_move().is_some() {
            return Ok(());
        }
        let can_begin = |changes: &&Vec<SchemaChange>| {
            let Some(SchemaChange::BeginMove { source, destination, .. }) = changes.first() else { return false };
            let (Some(source), None) =
                (schema.find_keyspace(source.as_bytes()), schema.find_keyspace(destination.as_bytes()))
            else {
                return false;
            };
            let mut planned = schema.clone();
            source.seal_state == SealState::Open
                && schema
                    .iter_triggers(source)
                    .flat_map(|trigger| schema.iter_groups(trigger))
                    .all(|group| group.is_active)
                && changes.iter().all(|change| planned.apply_change(change).is_ok())
        };
        self.catalog.extend(moves.iter().find(can_begin).cloned().map(CatalogChange::Schema));
        Ok(())
    }

    /// Makes those keys final that were final at the source, and gives the winners of races their positions.
    pub fn apply_finality(&self, store: &mut Store) {
        store.suspend_finality(self.catalog.len() as u32 + 1, self.watermarks.clone());
        store.advance_finality(self.max_timestamp, &[self.max_timestamp; RegionId::LIMIT]);
        while store.run_maintenance() {}
    }

    /// Returns the genesis of a new cluster that can start from this backup. Its keyspaces keep their indexes, and its
    /// feed events their IDs.
    pub fn derive_genesis(&self, cluster_id: ClusterId, members: Vec<MemberDefinition>) -> Result<Genesis, StartError> {
        for keyspace in self.create_store()?.get_schema().get_keyspaces() {
            if let Some(home) = &keyspace.home_region
                && !keyspace.is_retired
                && (keyspace.seal_state != SealState::Sealed || keyspace.is_spanning())
                && members.iter().all(|member| member.region != *home)
            {
                let name = &keyspace.name;
                return Err(StartError::Failed(match keyspace.is_spanning() {
                    true => format!(
                        "the topology lacks replicas with spanning = true, which keyspace {name:?} requires: add one to \
                         each of at least 3 regions (with `latchdb cluster start`, pass --spanning and 3 or more --regions)"
                    ),
                    false => format!(
                        "the topology lacks region {home:?}, the home of keyspace {name:?} (with `latchdb cluster start`, \
                         list it in --regions)"
                    ),
                }));
            }
        }
        let genesis = Genesis { cluster_id, members, shard: None, ..self.genesis.clone() };
        Catalog::load_genesis(&genesis)?;
        Ok(genesis)
    }

    /// Returns the highest finality watermark of each keyspace until `accept-loss`. The restored cluster completes each
    /// unfinished move, and the keys that were final in its source must be final in its destination.
    fn list_suspension_limits(&self) -> Result<Vec<Timestamp>, StartError> {
        let store = self.create_store()?;
        let limits = store.get_schema().get_keyspaces().iter().map(|keyspace| {
            let source = keyspace.moved_from.filter(|_| keyspace.is_receiving_keys());
            let watermark = self.watermarks.get(source.map_or(keyspace.index, |source| source.keyspace_index) as usize);
            // The watermark of a destroyed home region is infinite, and must not cover the keys that close from now on.
            watermark.map_or(0, |&watermark| watermark.min(self.max_timestamp))
        });
        Ok(limits.collect())
    }

    /// Returns the chunk that replaces this header in the first checkpoint of every member of `genesis`, which is a
    /// result of `derive_genesis`.
    pub fn encode_checkpoint_header(&self, genesis: &Genesis) -> Result<Bytes, StartError> {
        let (_, membership, _) = Catalog::load_genesis(genesis)?;
        let streams: Vec<_> = (membership.list_regions())
            .map(|region| StreamState::new_restored(&membership, region, self.max_timestamp))
            .collect();
        let visible: Frontier = streams.iter().map(|stream| (stream.descriptor.stream, stream.sequence)).collect();
        // A replica can have the catalog before the restored keys and acknowledgements.
        let defer_changes = |changes| CatalogChange::Activate { changes, frontier: visible.clone() };
        // Each change keeps its version, because the snapshot holds the `$catalog` keys.
        let translate_change = |change: &CatalogChange| match change.clone() {
            CatalogChange::AddReplicas(_)
            | CatalogChange::SetAddresses(_)
            | CatalogChange::BeginVoterChange { .. }
            | CatalogChange::BeginTieLoserChange { .. }
            | CatalogChange::FinishVoterChange(_)
            | CatalogChange::DropInitialVoters(_)
            | CatalogChange::SetCatalogHome
            | CatalogChange::BeginDrain(_)
            | CatalogChange::FinishDrain { .. } => CatalogChange::Void,
            CatalogChange::Activate { changes, .. } => defer_changes(changes),
            CatalogChange::Schema(changes) if matches!(changes[..], [SchemaChange::FinishSeal { .. }, ..]) => {
                defer_changes(changes)
            }
            change => change,
        };
        // This also overrules an undecided proposal for its version, which could add members of the old cluster.
        let hold = CatalogChange::HoldFinality { watermarks: self.list_suspension_limits()? };
        let activation = CatalogChange::ActivateWireVersion(WireVersions::SUPPORTED.newest);
        let additions = [hold, activation, CatalogChange::SetHoldEnd(Timestamp::MAX)];
        // No event of the old cluster can follow the snapshot, so the rekeying needs no barrier.
        let rekeying = self.create_store()?.begin_rekeying().then(|| defer_changes(vec![SchemaChange::FinishRekeying]));
        let changes = self.catalog.iter().map(translate_change).chain(additions).chain(rekeying);
        Ok(encode_value(&CheckpointHeader {
            catalog: changes.map(Into::into).collect(),
            removed: Vec::new(),
            position: SnapshotPosition { streams, visible },
        }))
    }
}
