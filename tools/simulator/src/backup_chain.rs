//! Extends one chain of backups throughout a schedule, at random replicas and amid all its faults.

use latchdb_command::RegionSet;
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};
use latchdb_replica::{BackupHeader, BackupLink, RequestId};

use crate::backup::Backup;
use crate::cluster::{Cluster, NodeIndex, Reply};
use crate::random::Random;
use crate::scenario::{Round, Scenario};
use crate::time::{Micros, SECOND};
use crate::workload::keyspaces::TALLY_MAP_KEYSPACES;

/// The 10 million schedules from this seed on have a chain, maps of tallies and copies of files. So do those after each further 100 million.
pub const FIRST_CHAIN_SEED: u64 = 40_000_000;

pub fn add_backup_chain(mut scenario: Scenario, seed: u64) -> Scenario {
    scenario.has_backup_chain = (FIRST_CHAIN_SEED..FIRST_CHAIN_SEED + 10_000_000).contains(&(seed % 100_000_000));
    if scenario.has_backup_chain {
        scenario.keyspaces.extend(TALLY_MAP_KEYSPACES);
        scenario.genesis.schema.extend(TALLY_MAP_KEYSPACES.iter().map(|(keyspace, _)| keyspace.format_toml("")));
        let settings = &mut scenario.settings;
        settings.file_copy_threshold_bytes = Some(0);
        // An empty replica then needs a state delta, and is offered the files of a peer.
        if seed.is_multiple_of(2) && !scenario.rounds.iter().any(Round::is_timed) {
            (settings.eviction_threshold_bytes, settings.checkpoint_interval_ms) = (Some(0), 300);
            settings.replication.state_delta_threshold_bytes = Some(1 << 10);
        }
    }
    scenario
}

/// The backups of a directory, as a restore joins them.
pub struct Chain {
    /// It has the chunks of the whole chain.
    pub backup: Backup,
    pub link: BackupLink,
    /// The chunks of `backup` that precede those of undecided batches.
    applied_chunk_count: usize,
}

impl Chain {
    pub fn get_position(base: Option<&Chain>) -> Binary {
        Binary(base.map(|base| base.link.position.clone()).unwrap_or_default())
    }

    /// `backup` was requested with the position of `base`.
    pub fn join_backup(base: Option<&Chain>, mut backup: Backup) -> Chain {
        let link = BackupLink::decode_chunk(&backup.chunks.remove(0).0).expect("a part starts with its link");
        let store = backup.header.create_store().expect("the header has a valid catalog");
        let base = base.filter(|_| link.is_incremental);
        let base_chunks = base.map_or(&[][..], |base| &base.backup.chunks[..base.applied_chunk_count]).iter();
        let base_chunks = base_chunks.flat_map(|chunk| store.remove_superseded_records(&chunk.0).expect("valid chunk"));
        backup.chunks.splice(0..0, base_chunks.map(|chunk| Binary(chunk.into())));
        let applied_chunk_count =
            backup.chunks.iter().position(|chunk| chunk.0.is_empty()).expect("a part has an empty chunk");
        backup.chunks.remove(applied_chunk_count);
        Chain { backup, link, applied_chunk_count }
    }

    pub fn compute_digest(&self) -> u128 {
        let mut store = self.backup.header.create_store().expect("the header has a valid catalog");
        for chunk in &self.backup.chunks {
            store.install_chunk(&chunk.0, RegionSet::ALL).expect("each chunk matches the last schema");
        }
        let scan = store.begin_digest();
        std::iter::repeat_with(|| store.poll_digest(scan)).flatten().next().expect("the iterator is endless")
    }
}

struct Download {
    node: NodeIndex,
    request_id: RequestId,
    requested_at: Micros,
    /// With its ID, once the replica has started it.
    backup: Option<(u64, Backup)>,
}

pub struct ChainWriter {
    random: Random,
    pub chain: Option<Chain>,
    download: Option<Download>,
    /// Why the last backup has failed, if it has.
    pub failure: Option<String>,
    /// `Micros::MAX` suspends the backups of `run_timers`.
    pub next_backup_at: Micros,
}

impl ChainWriter {
    pub fn new(seed: u64) -> ChainWriter {
        ChainWriter { random: Random::new(!seed), chain: None, download: None, failure: None, next_backup_at: 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.download.is_none()
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.download.as_ref().is_some_and(|download| download.request_id == id)
    }

    pub fn run_timers(&mut self, cluster: &mut Cluster) {
        if self.is_idle() && cluster.get_time() >= self.next_backup_at {
            self.next_backup_at = cluster.get_time() + self.random.draw_range(0..=2 * SECOND);
            let (node, allow_incomplete) =
                (self.random.draw_index(cluster.get_node_count()), self.random.draw_percent(50));
            self.begin_backup(cluster, node, allow_incomplete);
        }
    }

    pub fn begin_backup(&mut self, cluster: &mut Cluster, node: NodeIndex, allow_incomplete: bool) {
        let base_position = Some(Chain::get_position(self.chain.as_ref()));
        let request = AdminRequest::BeginBackup { allow_incomplete, is_spanning_only: false, base_position };
        let (requested_at, request_id) = (cluster.get_time(), cluster.submit_admin_request(node, request));
        (self.download, self.failure) = (Some(Download { node, request_id, requested_at, backup: None }), None);
    }

    pub fn handle_reply(&mut self, cluster: &mut Cluster, reply: Reply) {
        let Some(Download { node, requested_at, backup, .. }) = self.download.take() else { return };
        let (backup_id, backup) = match (reply, backup) {
            (Reply::Admin(Ok(AdminResponse::BackupStarted { backup_id, header })), None) => {
                let header = BackupHeader::decode(&header.0).expect("the header is valid");
                (backup_id, Backup { requested_at, header, chunks: Vec::new() })
            }
            (Reply::Admin(Ok(AdminResponse::BackupChunks { chunks, is_finished })), Some((backup_id, mut backup))) => {
                backup.chunks.extend(chunks);
                if is_finished {
                    let chain = Chain::join_backup(self.chain.as_ref(), backup);
                    cluster.coverage.add_count("operator.incremental_backup", chain.link.is_incremental.into());
                    return self.chain = Some(chain);
                }
                (backup_id, backup)
            }
            (reply, _) => return self.failure = Some(format!("{reply:?}")),
        };
        let request = AdminRequest::ReadBackup { backup_id, chunk_index: backup.chunks.len() as u64 };
        let request_id = cluster.submit_admin_request(node, request);
        self.download = Some(Download { node, request_id, requested_at, backup: Some((backup_id, backup)) });
    }
}
