//! Writes each state delta of another region to a file before it is installed, and keeps that until a checkpoint has it.
//!
//! A file has `ChunkRecord`s in the order of their installation, one `DeltaCommit`, and the 8-byte offset of that commit.
//! The jobs of `RemoteLog` run the writes, so a commit is on disk only after the entries that its delta continues.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use latchdb_command::{ClusterId, Frontier, RegionSet};
use latchdb_disk::{DataDirectory, FileSystem};
use latchdb_replication::{Micros, SECOND};
use latchdb_state_transfer::{SaveState, SnapshotPosition};
use latchdb_store::{ColdJob, ColdLane, SnapshotSection};
use serde::{Deserialize, Serialize};

use super::remote_record::{encode_record, format_file_name};

pub(super) const DELTA_FILE_PREFIX: &str = "remote-delta-";
/// Entries share the job, and wait for its sync.
const MAX_JOB_BYTES: usize = 8 << 20;
/// The delay after a failed write, in which a member of this region can install the delta and become its source.
const RETRY_DELAY: Micros = 2 * SECOND;

#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkRecord {
    pub section: SnapshotSection,
    pub chunk: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DeltaCommit {
    pub catalog_version: u32,
    pub history_ids: Vec<u8>,
    /// Its `visible` covers the chunks of all snapshot shards.
    pub position: SnapshotPosition,
    /// The adopted regions, except the replica's own.
    pub regions: RegionSet,
    /// What the replica had applied of `regions`. The delta may omit the keys of those entries.
    pub base: Frontier,
}

#[derive(Default)]
struct DeltaFile {
    queued: VecDeque<ChunkRecord>,
    queued_bytes: usize,
    commit: Option<DeltaCommit>,
    is_created: bool,
    is_committed: bool,
    /// Set by the installation. The checkpoint with this number makes the file obsolete.
    replacing_checkpoint: Option<u64>,
}

/// The part of one job that concerns one file.
pub(super) struct DeltaWrite {
    number: u64,
    is_new: bool,
    chunks: Vec<ChunkRecord>,
    commit: Option<DeltaCommit>,
}

impl DeltaWrite {
    fn append_records(&self, directory: &DataDirectory, cluster_id: ClusterId) -> io::Result<()> {
        let name = format_file_name(DELTA_FILE_PREFIX, self.number);
        let file = match self.is_new {
            true => directory.create_file(&name)?,
            false => directory.open_file(&name)?.ok_or(io::ErrorKind::NotFound)?,
        };
        // One record at a time stays in the processor's cache.
        let mut offset = file.get_size()?;
        for encoded in self.chunks.iter().map(|chunk| encode_record(chunk, cluster_id)) {
            file.write_all_at(&encoded, offset)?;
            offset += encoded.len() as u64;
        }
        if let Some(commit) = &self.commit {
            file.write_all_at(&[&encode_record(commit, cluster_id)[..], &offset.to_le_bytes()].concat(), offset)?;
        }
        file.sync_data()?;
        if self.commit.is_some() { directory.sync_directory() } else { Ok(()) }
    }
}

pub(super) struct DeltaJob {
    write: DeltaWrite,
    is_ok: Arc<OnceLock<bool>>,
}

impl DeltaJob {
    pub fn execute_writes(self, directory: &DataDirectory, cluster_id: ClusterId) {
        let result = self.write.append_records(directory, cluster_id);
        self.is_ok
            .get_or_init(|| result.inspect_err(|error| tracing::warn!(%error, "cannot save a state delta")).is_ok());
    }
}

struct RunningWrite {
    number: u64,
    has_commit: bool,
    is_ok: Arc<OnceLock<bool>>,
}

pub(crate) struct DeltaLog {
    /// A file leaves it when a write fails.
    files: BTreeMap<u64, DeltaFile>,
    next_number: u64,
    obsolete_numbers: Vec<u64>,
    running: Option<RunningWrite>,
    retry_at: Micros,
}

impl DeltaLog {
    /// The files `kept_numbers` stay until the first checkpoint. The other ones of `numbers` are removed.
    pub(super) fn new(numbers: &[u64], kept_numbers: &[u64]) -> DeltaLog {
        let create_file = |&number| (number, DeltaFile { replacing_checkpoint: Some(1), ..DeltaFile::default() });
        DeltaLog {
            files: kept_numbers.iter().map(create_file).collect(),
            next_number: numbers.last().map_or(0, |last| last + 1),
            obsolete_numbers: numbers.iter().copied().filter(|number| !kept_numbers.contains(number)).collect(),
            running: None,
            retry_at: 0,
        }
    }

    pub(super) fn has_recent_failure(&self, now: Micros) -> bool {
        now < self.retry_at
    }

    pub(super) fn has_uninstalled_file(&self) -> bool {
        self.files.values().any(|file| file.replacing_checkpoint.is_none())
    }

    pub fn create_file(&mut self) -> u64 {
        self.files.insert(self.next_number, DeltaFile::default());
        self.next_number += 1;
        self.next_number - 1
    }

    pub fn append_chunk(&mut self, number: u64, record: ChunkRecord) {
        if let Some(file) = self.files.get_mut(&number) {
            file.queued_bytes += record.chunk.len();
            file.queued.push_back(record);
        }
    }

    pub fn append_commit(&mut self, number: u64, commit: DeltaCommit) {
        self.files.entry(number).and_modify(|file| file.commit = Some(commit));
    }

    pub fn discard_file(&mut self, number: u64) {
        self.obsolete_numbers.extend(self.files.remove(&number).map(|_| number));
    }

    pub(super) fn get_save_state(&self, number: u64) -> SaveState {
        match self.files.get(&number) {
            None => SaveState::Failed,
            Some(file) if file.is_committed => SaveState::Durable,
            Some(file) => SaveState::Writing { queued_bytes: file.queued_bytes },
        }
    }

    pub(super) fn record_installation(&mut self, number: u64, next_checkpoint: u64) {
        self.files.entry(number).and_modify(|file| file.replacing_checkpoint = Some(next_checkpoint));
    }

    pub(super) fn handle_checkpoint(&mut self, checkpoint_number: u64) {
        let is_replaced = |file: &DeltaFile| file.replacing_checkpoint.is_some_and(|first| first <= checkpoint_number);
        self.obsolete_numbers.extend(self.files.extract_if(.., |_, file| is_replaced(file)).map(|(number, _)| number));
    }

    /// Call it when no job runs, and every applied entry is written or part of the same job.
    pub(super) fn plan_job(&mut self) -> Option<DeltaJob> {
        let has_work = |file: &DeltaFile| !file.queued.is_empty() || file.commit.is_some();
        self.files.iter_mut().find(|(_, file)| has_work(file)).map(|(&number, file)| {
            let (mut chunks, initial_bytes) = (Vec::new(), file.queued_bytes);
            while initial_bytes - file.queued_bytes < MAX_JOB_BYTES
                && let Some(record) = file.queued.pop_front()
            {
                file.queued_bytes -= record.chunk.len();
                chunks.push(record);
            }
            let (commit, is_ok) = (file.commit.take_if(|_| file.queued.is_empty()), Arc::<OnceLock<bool>>::default());
            self.running = Some(RunningWrite { number, has_commit: commit.is_some(), is_ok: is_ok.clone() });
            let write = DeltaWrite { number, is_new: !std::mem::replace(&mut file.is_created, true), chunks, commit };
            DeltaJob { write, is_ok }
        })
    }

    /// Returns the removal of the obsolete files that no write uses. Freeing a large file takes a quarter of a second, for
    /// which the entries of other regions must not wait.
    pub(super) fn take_removal_job(&mut self, directory: &Arc<DataDirectory>) -> Option<ColdJob> {
        let is_unused = |number: &mut u64| self.running.as_ref().is_none_or(|write| write.number != *number);
        let numbers = Vec::from_iter(self.obsolete_numbers.extract_if(.., is_unused));
        let directory = (!numbers.is_empty()).then(|| directory.clone())?;
        // A full disk needs the space, and merges can occupy the background lane for minutes.
        Some(ColdJob::new(ColdLane::Repair, move || {
            for number in numbers {
                if let Err(error) = directory.remove_file(&format_file_name(DELTA_FILE_PREFIX, number)) {
                    tracing::warn!(%error, "cannot remove the file of a state delta");
                }
            }
        }))
    }

    /// Call it when the job has ended.
    pub(super) fn finish_job(&mut self, now: Micros) {
        let Some(RunningWrite { number, has_commit, is_ok }) = self.running.take() else { return };
        if is_ok.get() == Some(&true) {
            self.files.entry(number).and_modify(|file| file.is_committed = has_commit);
        } else {
            self.discard_file(number);
            self.retry_at = now + RETRY_DELAY;
        }
    }
}
