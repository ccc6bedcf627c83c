//! Loads a data directory.

use std::io::ErrorKind;
use std::sync::Arc;

use latchdb_command::{ClusterId, RegionSet, ReplicaId};
use latchdb_replication::{Micros, Record, ReplicatorOptions};
use latchdb_storage::{
    CheckpointError, CheckpointReader, FileSystem, Log, LogOptions, discard_checkpoint, read_small_file,
    write_small_file,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::alarms::Alarms;
use crate::catalog::{Catalog, CatalogChange};
use crate::checkpoint::CheckpointHeader;
use crate::disk::LogPayload;
use crate::genesis::{Genesis, StartError};
use crate::settings::Settings;
use crate::state::ReplicatedState;
use crate::wire::encode_value;

const IDENTITY_FILE: &str = "identity";

pub struct StartOptions {
    pub genesis: Genesis,
    pub name: String,
    /// The encoded catalog at the time when this replica was added. Empty for an initial member.
    pub join_catalog: Vec<u8>,
    pub settings: Settings,
    /// Fresh entropy for every process start.
    pub seed: [u8; 32],
    /// Microseconds since the Unix epoch. It only initializes the hybrid logical clock.
    pub wall_clock: u64,
}

/// Whose data a directory holds.
#[derive(Serialize, Deserialize)]
struct Identity {
    cluster_id: ClusterId,
    name: String,
    may_vote_on_genesis: bool,
}

/// Marks an empty data directory as allowed to vote on the genesis stream of its region. Call it only when a cluster or
/// a region is created. A replica whose directory was wiped starts without the mark.
pub fn initialize_data_directory(
    file_system: Arc<dyn FileSystem>,
    cluster_id: ClusterId,
    name: &str,
) -> Result<(), StartError> {
    let identity = Identity { cluster_id, name: name.to_owned(), may_vote_on_genesis: true };
    Ok(write_small_file(&*file_system, IDENTITY_FILE, &encode_value(&identity))?)
}

/// Rejects the directory of another replica. Returns whether this one may vote on its region's genesis.
fn check_identity(file_system: &dyn FileSystem, options: &StartOptions) -> Result<bool, StartError> {
    let stored = match read_small_file(file_system, IDENTITY_FILE) {
        Err(error) if error.kind() == ErrorKind::InvalidData => None,
        result => result?.and_then(|bytes| postcard::from_bytes::<Identity>(&bytes).ok()),
    };
    let Some(identity) = stored else {
        let identity =
            Identity { cluster_id: options.genesis.cluster_id, name: options.name.clone(), may_vote_on_genesis: false };
        write_small_file(file_system, IDENTITY_FILE, &encode_value(&identity))?;
        return Ok(false);
    };
    if identity.cluster_id != options.genesis.cluster_id || identity.name != options.name {
        return Err(StartError(format!(
            "the data directory belongs to replica {:?} of cluster {:016x}; expected replica {:?} of cluster {:016x}",
            identity.name, identity.cluster_id.0, options.name, options.genesis.cluster_id.0
        )));
    }
    Ok(identity.may_vote_on_genesis)
}

/// Everything that a process needs before it loads the checkpoint.
struct Loader<'a> {
    options: &'a StartOptions,
    may_vote_on_genesis: bool,
    /// The longest catalog in the join file and the log.
    catalog: Vec<CatalogChange>,
    now: Micros,
}

impl Loader<'_> {
    fn create_state(&self, checkpoint_catalog: &[CatalogChange]) -> Result<ReplicatedState, StartError> {
        let options = self.options;
        let (mut catalog, mut membership, mut store) = Catalog::load_genesis(&options.genesis)?;
        let initial_region_count = membership.get_region_count();
        for change in std::cmp::max_by_key(checkpoint_catalog, &self.catalog, |changes| changes.len()) {
            for (region, failure_group) in catalog.apply_change(change.clone(), &mut store) {
                membership.add_member(region, &failure_group);
            }
        }
        let id: ReplicaId = catalog
            .find_member(&options.name)
            .ok_or_else(|| StartError(format!("no member of the cluster is named {:?}", options.name)))?;
        let mut random = ChaCha8Rng::from_seed(options.seed);
        let replicator_options = ReplicatorOptions {
            replica: id,
            membership,
            initial_region_count,
            may_vote_on_genesis: self.may_vote_on_genesis,
            settings: options.settings.replication.clone(),
            seed: random.random(),
            wall_clock: options.wall_clock,
        };
        let issuer = random.random_range(1..=u64::MAX);
        Ok(ReplicatedState::new(replicator_options, catalog, store, options.genesis.cluster_id, issuer, self.now))
    }

    /// Returns a state only if the whole checkpoint is intact, so that no part of a corrupt one is ever served.
    fn load_checkpoint(&self, file_system: Arc<dyn FileSystem>) -> Result<Option<ReplicatedState>, CheckpointError> {
        let Some(mut reader) = CheckpointReader::open(file_system)? else { return Ok(None) };
        let header: CheckpointHeader = postcard::from_bytes(&reader.read_chunk()?.unwrap_or_default())
            .map_err(|error| CheckpointError::Corrupt(format!("the checkpoint header is malformed: {error}")))?;
        let mut state = self.create_state(&header.catalog).map_err(std::io::Error::other)?;
        if !header.position.is_valid(state.get_membership()) {
            return Err(CheckpointError::Corrupt("the checkpoint names unknown replicas or streams".to_owned()));
        }
        state.remove_members(&header.removed);
        state.begin_install(&header.position);
        while let Some(chunk) = reader.read_chunk()? {
            state.install_chunk(&chunk, RegionSet::ALL).map_err(|error| CheckpointError::Corrupt(error.to_string()))?;
        }
        state.finish_install(&header.position, RegionSet::ALL);
        state.handle_checkpoint(state.get_table().get_frontier());
        Ok(Some(state))
    }
}

/// Whatever is corrupt is left out, with an alarm. The protocol treats every restarted replica as if its disk were old.
pub(crate) fn load_state(
    options: &StartOptions,
    file_system: Arc<dyn FileSystem>,
    alarms: &mut Alarms,
    now: Micros,
) -> Result<(ReplicatedState, Log), StartError> {
    let may_vote_on_genesis = check_identity(&*file_system, options)?;
    let mut catalog: Vec<CatalogChange> = match options.join_catalog.as_slice() {
        [] => Vec::new(),
        bytes => postcard::from_bytes(bytes)
            .map_err(|error| StartError(format!("the join catalog is malformed: {error}")))?,
    };
    let mut records: Vec<(u32, Record)> = Vec::new();
    let mut malformed_count = 0;
    let log_options = LogOptions { segment_bytes: options.settings.log_segment_bytes };
    let (log, mut corruptions) =
        Log::open(file_system.clone(), log_options, |record| match postcard::from_bytes(&record.payload) {
            Ok(LogPayload::Replication { catalog_version, record }) => records.push((catalog_version, record)),
            Ok(LogPayload::Catalog(changes)) if changes.len() > catalog.len() => catalog = changes,
            Ok(LogPayload::Catalog(_)) => {}
            Err(_) => malformed_count += 1,
        })?;

    let loader = Loader { options, may_vote_on_genesis, catalog, now };
    let mut state = match loader.load_checkpoint(file_system.clone()) {
        Ok(Some(state)) => state,
        Ok(None) => loader.create_state(&[])?,
        Err(CheckpointError::Io(error)) => return Err(error.into()),
        Err(CheckpointError::Corrupt(description)) => {
            discard_checkpoint(&*file_system)?;
            alarms.raise_alarm(
                "checkpoint_corrupt",
                format!("discarded a corrupt checkpoint and repaired from peers: {description}"),
            );
            loader.create_state(&[])?
        }
    };
    for (catalog_version, record) in records {
        if catalog_version > state.get_catalog().get_version() || !state.replay_record(record) {
            malformed_count += 1;
        }
    }
    if malformed_count > 0 {
        corruptions.push(format!("{malformed_count} records cannot be decoded"));
    }
    if !corruptions.is_empty() {
        alarms.raise_alarm(
            "log_corrupt",
            format!("skipped corrupt log records and repaired from peers: {}", corruptions.join("; ")),
        );
    }
    Ok((state, log))
}
