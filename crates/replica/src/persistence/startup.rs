//! Loads a data directory.

use std::fmt::Display;
use std::sync::Arc;

use latchdb_command::{RegionSet, ReplicaId};
use latchdb_disk::{
    CheckpointError, CheckpointReader, ColdError, DataDirectory, FileSystem, IDENTITY_FILE, LOG_ID_FILE, Log,
    LogOptions, Migration, Owner, activate_staged_files, invalidate_log_id, list_quarantined_files,
    quarantine_checkpoint, quarantine_files, relabel_files, remove_other_cold_files, write_small_file,
};
use latchdb_replication::{Micros, ReplicatorOptions};
use latchdb_state_transfer::SavedHistory;
use latchdb_stream::{LogHistory, LogId, ProcessTag, Record};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::catalog::genesis::{Genesis, StartError};
use crate::catalog::join_catalog::JoinCatalog;
use crate::catalog::{Catalog, EncodedChange, check_encoded_changes, select_new_changes};
use crate::membership::fences::FENCES_FILE;
use crate::membership::removal_marker::{describe_removal, read_removal_marker};
use crate::membership::tie_pledges::TIE_PLEDGE_FILE;
use crate::monitoring::alarms::Alarms;
use crate::persistence::checkpoint::CheckpointHeader;
use crate::persistence::disk::LogPayload;
use crate::persistence::genesis_confirmation::UNCONFIRMED_MARKER_FILE;
use crate::persistence::identity::{
    HISTORY_IDS_FILE, LogIdFile, derive_owner, list_corrupt_files, read_identity, read_value, update_identity,
    write_log_id,
};
use crate::persistence::migration_check::check_single_history;
use crate::recovery::disk_losses::PEER_LOGS_FILE;
use crate::settings::Settings;
use crate::state::ReplicatedState;

pub struct StartOptions {
    pub genesis: Genesis,
    pub name: String,
    /// The encoded catalog at the time when this replica was added. Empty for an initial member.
    pub join_catalog: Vec<u8>,
    /// Allows this process to vote on the genesis stream of its region. Set it only for a replica that was created together
    /// with its region, and never again once a process of it has seen that region start.
    pub is_initial_member: bool,
    pub settings: Settings,
    /// Fresh entropy for every process start.
    pub seed: [u8; 32],
    /// Microseconds since the Unix epoch. It only initializes the hybrid logical clock.
    pub wall_clock: u64,
}

/// Everything that a process needs before it loads the checkpoint.
struct Loader<'a> {
    options: &'a StartOptions,
    /// `None` while a checkpoint of storage version 1 is checked, which must change no file.
    directory: Option<Arc<DataDirectory>>,
    may_vote_on_genesis: bool,
    log_id: LogId,
    /// The longest catalog in the join file and the log.
    catalog: Vec<EncodedChange>,
    now: Micros,
}

impl Loader<'_> {
    fn create_state(&self, checkpoint_catalog: &[EncodedChange]) -> Result<ReplicatedState, StartError> {
        let options = self.options;
        let (mut catalog, mut membership, mut store) = Catalog::load_genesis(&options.genesis)?;
        options.settings.max_writers_per_region.into_iter().for_each(|count| store.limit_writer_count(count));
        let initial_region_count = membership.get_region_count();
        for change in std::cmp::max_by_key(checkpoint_catalog, &self.catalog, |changes| changes.len()) {
            for (region, failure_group) in catalog.apply_change(change.decode(), &mut store) {
                membership.add_member(region, &failure_group);
            }
        }
        membership.assign_sites(catalog.get_regions());
        let id: ReplicaId = catalog
            .find_member(&options.name)
            .ok_or_else(|| StartError::Failed(format!("no member of the cluster is named {:?}", options.name)))?;
        let mut random = ChaCha8Rng::from_seed(options.seed);
        let replicator_options = ReplicatorOptions {
            replica: id,
            membership,
            initial_region_count,
            may_vote_on_genesis: self.may_vote_on_genesis,
            log_id: self.log_id,
            settings: options.settings.replication.clone(),
            seed: random.random(),
            wall_clock: options.wall_clock,
        };
        let issuer = random.random_range(1..=u64::MAX);
        let (genesis, wire_versions) = (options.genesis.clone(), options.settings.wire_versions);
        let mut state =
            ReplicatedState::new(replicator_options, catalog, store, genesis, wire_versions, issuer, self.now);
        let count_urgent_bytes = |payload: &[u8]| latchdb_store::Sections::split_payload(payload).urgent.len();
        state.get_replicator().get_router().set_urgent_bytes_counter(count_urgent_bytes);
        self.directory.iter().for_each(|directory| state.enable_eviction(directory.clone(), &options.settings));
        Ok(state)
    }

    fn remove_other_cold_files(&self, kept_numbers: &[u64]) -> std::io::Result<()> {
        self.directory.iter().try_for_each(|directory| remove_other_cold_files(&**directory, kept_numbers))
    }

    /// The checkpoint is absent or corrupt. If the directory `is_damaged`, its cold files may hold the last copy of a key.
    fn create_empty_state(&self, is_damaged: bool) -> Result<(ReplicatedState, SavedHistory), StartError> {
        if is_damaged {
            self.directory.iter().try_for_each(|directory| quarantine_checkpoint(&**directory))?;
        }
        self.remove_other_cold_files(&[])?;
        Ok((self.create_state(&[])?, SavedHistory::default()))
    }

    /// Returns a state only if the whole checkpoint is intact, so that no part of a corrupt one is ever served.
    fn load_checkpoint(
        &self,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<Option<(ReplicatedState, SavedHistory)>, CheckpointError> {
        let is_deterministic = file_system.is_deterministic();
        let Some(mut reader) = CheckpointReader::open(file_system)? else { return Ok(None) };
        let (header, recent_batches, history, mut cold_manifest, provenance, deferred_increments) =
            CheckpointHeader::read(&mut reader, self.options.settings.wire_versions)?;
        let mut state = self.create_state(&header.catalog).map_err(std::io::Error::other)?;
        if !header.position.is_valid(state.get_membership()) {
            return Err(build_mismatch_error("it names unknown replicas or streams"));
        }
        state.remove_members(&header.removed);
        cold_manifest.deferred_increments = deferred_increments;
        let cold_numbers = cold_manifest.list_file_numbers();
        state.open_cold_files(&cold_manifest).map_err(|error| match error {
            ColdError::Io(error) => CheckpointError::Io(error),
            damage => CheckpointError::Corrupt(damage.to_string()),
        })?;
        self.remove_other_cold_files(&cold_numbers)?;
        state.begin_install(&header.position);
        reader.visit_chunks(is_deterministic, |chunk| {
            // A restored backup can exceed the memory limit. A checkpoint with cold files was in memory before, and none
            // of its keys may be loaded before its marks are installed.
            state.load_chunk(chunk, RegionSet::ALL, cold_numbers.is_empty()).map_err(build_mismatch_error)
        })?;
        state.finish_install(&header.position, RegionSet::ALL);
        state.load_recent_batches(&recent_batches);
        state.load_checkpoint_provenance(provenance);
        state.handle_checkpoint(state.get_table().get_frontier());
        Ok(Some((state, history)))
    }
}

/// Valid checksums rule out damage, so the checkpoint is kept: every replica may have the same problem.
pub(crate) fn build_mismatch_error(reason: impl Display) -> CheckpointError {
    std::io::Error::other(format!("the checkpoint is intact, but does not fit genesis_file: {reason}")).into()
}

/// Converts a directory of storage version 1, unless its files contradict `owner` or each other.
fn migrate_directory(
    options: &StartOptions,
    file_system: &Arc<dyn FileSystem>,
    owner: &Owner,
) -> Result<(), StartError> {
    if file_system.open_file(UNCONFIRMED_MARKER_FILE)?.is_some() {
        relabel_files(&**file_system, owner)?;
    }
    let Some(migration) = Migration::find(&**file_system, owner)? else { return Ok(()) };
    if migration.includes_file(IDENTITY_FILE) {
        read_identity(&**file_system, owner)?;
    }
    let loader = Loader {
        options,
        directory: None,
        may_vote_on_genesis: false,
        log_id: LogId::UNKNOWN,
        catalog: Vec::new(),
        now: 0,
    };
    let checkpoint = match migration.includes_checkpoint().then(|| loader.load_checkpoint(file_system.clone())) {
        Some(Err(CheckpointError::Io(error))) => return Err(error.into()),
        Some(Ok(Some((state, _)))) => Some(state),
        _ => None,
    };
    check_single_history(&migration, checkpoint.as_ref())?;
    tracing::info!("converting the data directory from storage version 1");
    if file_system.open_file(LOG_ID_FILE)?.is_none() {
        write_log_id(&**file_system, LogId::UNKNOWN, &[])?;
    }
    if file_system.open_file(UNCONFIRMED_MARKER_FILE)?.is_none() {
        write_small_file(&**file_system, UNCONFIRMED_MARKER_FILE, &[])?;
    }
    // The search is repeated to include those files.
    Ok(Migration::find(&**file_system, owner)?.map_or(Ok(()), Migration::convert_files)?)
}

/// Opens the directory, and quarantines its corrupt small files. Also returns a description of each damaged file.
fn open_directory(file_system: Arc<dyn FileSystem>, owner: &Owner) -> std::io::Result<(DataDirectory, Vec<String>)> {
    let (directory, mut damage) = DataDirectory::open(file_system, owner)?;
    let corrupt_names =
        list_corrupt_files(&directory, &[IDENTITY_FILE, LOG_ID_FILE, PEER_LOGS_FILE, FENCES_FILE, TIE_PLEDGE_FILE])?;
    if !corrupt_names.is_empty() {
        quarantine_files(&directory, |name| corrupt_names.contains(&name))?;
    }
    damage.extend(corrupt_names.iter().map(|name| format!("{name} is corrupt")));
    Ok((directory, damage))
}

/// Whatever is corrupt is quarantined, with an alarm and a new log ID. The protocol treats every restarted replica as if
/// its disk were old.
pub(crate) fn load_state(
    options: &StartOptions,
    file_system: Arc<dyn FileSystem>,
    alarms: &mut Alarms,
    now: Micros,
) -> Result<(ReplicatedState, SavedHistory, Log, Arc<DataDirectory>), StartError> {
    let owner = derive_owner(&options.genesis, &options.name);
    migrate_directory(options, &file_system, &owner)?;
    let (directory, mut damage) = open_directory(file_system, &owner)?;
    let directory = Arc::new(directory);
    let stored_log_id: Option<LogId> = read_value(&*directory, LOG_ID_FILE)?;
    let stored_tags = read_value::<LogIdFile>(&*directory, LOG_ID_FILE)?.map(|(_, tags)| tags);
    let was_quarantined = !list_quarantined_files(&*directory)?.is_empty();
    update_identity(&directory, &owner)?;
    if let Some(informant) = read_removal_marker(&*directory)? {
        return Err(StartError::Removed(describe_removal(&options.name, &informant)));
    }
    activate_staged_files(&*directory)?;
    let supported = options.settings.wire_versions;
    check_encoded_changes(&options.join_catalog, supported)?;
    let JoinCatalog { changes: mut catalog, removed } = JoinCatalog::decode(&options.join_catalog)?;
    let mut records: Vec<(u32, Record)> = Vec::new();
    let mut malformed_count = 0;
    let log_options = LogOptions { segment_bytes: options.settings.log_segment_bytes };
    let mut version_error = None;
    let (log, mut corruptions) = Log::open_and_verify(directory.clone(), log_options, |record| {
        if let Some(changes) = LogPayload::find_encoded_changes(&record.payload)
            && let Err(error) = check_encoded_changes(changes, supported)
        {
            version_error = Some(error);
        }
        match LogPayload::decode(&record.payload) {
            Ok(Some(LogPayload::Replication { catalog_version, record })) => records.push((catalog_version, record)),
            Ok(Some(LogPayload::Catalog(changes))) => {
                catalog.extend(select_new_changes(catalog.len() as u32, 0, changes))
            }
            Ok(Some(LogPayload::CatalogSuffix { previous_version, changes })) => {
                catalog.extend(select_new_changes(catalog.len() as u32, previous_version, changes))
            }
            Ok(None) => return false,
            // A later release may have written it, so it stays in its segment.
            Err(_) => malformed_count += 1,
        }
        true
    })?;
    version_error.map_or(Ok(()), Err)?;

    if stored_log_id.is_none() && damage.is_empty() && (was_quarantined || !records.is_empty()) {
        damage.push(format!("{LOG_ID_FILE} is missing, or an earlier process has found damage and quarantined it"));
    }
    if !damage.is_empty() {
        alarms
            .raise_alarm("files_damaged", format!("found damaged files, to repair from peers: {}", damage.join("; ")));
    }
    let mut is_damaged = !damage.is_empty() || !corruptions.is_empty() || malformed_count > 0;
    let is_empty =
        !is_damaged && stored_log_id.is_none() && matches!(CheckpointReader::open(directory.clone()), Ok(None));
    let new_log_id = LogId::from_random_bits(xxh3_64(&options.seed)).with_empty_directory_flag(is_empty);
    let create_loader = |is_damaged: bool| Loader {
        options,
        directory: Some(directory.clone()),
        may_vote_on_genesis: options.is_initial_member && !is_damaged,
        log_id: stored_log_id.filter(|_| !is_damaged).unwrap_or(new_log_id),
        catalog: catalog.clone(),
        now,
    };
    let (mut state, history) = match create_loader(is_damaged).load_checkpoint(directory.clone()) {
        Ok(Some(loaded)) => loaded,
        Ok(None) => create_loader(is_damaged).create_empty_state(is_damaged)?,
        Err(CheckpointError::Io(error)) => return Err(error.into()),
        Err(CheckpointError::Corrupt(description)) => {
            alarms.raise_alarm(
                "checkpoint_corrupt",
                format!("quarantined a corrupt checkpoint, to repair from peers: {description}"),
            );
            // The checkpoint has replaced the truncated part of the log.
            is_damaged = true;
            create_loader(is_damaged).create_empty_state(is_damaged)?
        }
    };
    if removed.contains(&state.get_id()) {
        return Err(StartError::Removed(describe_removal(&options.name, "join_catalog_file")));
    }
    state.remove_members(&removed);
    let history_ids: Vec<u8> = read_value(&*directory, HISTORY_IDS_FILE)?.unwrap_or_default();
    if state.bind_histories(&history_ids).is_err() {
        return Err(StartError::Failed(format!(
            "the checkpoint and the file {HISTORY_IDS_FILE} belong to different histories: empty the data directory"
        )));
    }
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
            format!("skipped corrupt log records, to repair from peers: {}", corruptions.join("; ")),
        );
    }
    if is_damaged {
        invalidate_log_id(&*directory)?;
    }
    let tag = ProcessTag::from_random_bits(xxh3_64_with_seed(&options.seed, 1));
    let process_tags = stored_tags.filter(|_| !is_damaged).unwrap_or_default();
    let mut log_history = LogHistory::from_process_tags(process_tags);
    log_history.add_process(tag);
    // A replica must start on a full disk too. Without the file, the next start draws another ID.
    let log_id = stored_log_id.filter(|_| !is_damaged).unwrap_or(new_log_id);
    let result = write_log_id(&*directory, log_id, &log_history.process_tags)
        .inspect_err(|error| tracing::warn!(%error, "cannot write the file {LOG_ID_FILE}"));
    state.load_process_tags(log_history.process_tags, result.is_ok().then_some(tag));
    Ok((state, history, log, directory))
}
