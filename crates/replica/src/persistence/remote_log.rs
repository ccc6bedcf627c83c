//! Writes the applied entries of other regions to disk, until a checkpoint has them.
//!
//! No log of this region has those entries, so they would be lost if their region were destroyed and this one crashed. Two
//! members of each region write them behind their answers. No commit, vote or audit relies on these files, so whatever is
//! missing or corrupt in them is skipped.

use std::io;
use std::sync::{Arc, Mutex, OnceLock};

use latchdb_command::ClusterId;
use latchdb_disk::{DataDirectory, File, FileSystem};
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_store::{ColdJob, ColdLane};
use latchdb_stream::Entry;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::outbox::Outbox;
use crate::persistence::checkpoint::Checkpointer;
use crate::state::ReplicatedState;
use crate::wire::encoding::encode_value;

const FILE_PREFIX: &str = "remote-";
/// The number of failure groups in which one member writes the entries.
const WRITER_COUNT: usize = 2;
/// The length and the checksum of a record.
const HEADER_BYTES: usize = 16;
/// Each sync delays those of the log, and only a power loss needs it.
const SYNC_INTERVAL: Micros = 100 * MILLISECOND;
/// A file of this size makes a checkpoint due, and all together do not grow beyond twice this size.
const CHECKPOINT_BYTES: u64 = 1 << 30;
/// Entries beyond this size are dropped while a write is running.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct RemoteRecord {
    catalog_version: u32,
    history_ids: Vec<u8>,
    entries: Vec<Entry>,
}

/// What the jobs share. One runs at a time.
#[derive(Default)]
struct Writer {
    /// The open file, its number and its size.
    file: Option<(Box<dyn File>, u64, u64)>,
}

impl Writer {
    fn append_record(&mut self, directory: &DataDirectory, number: u64, encoded: &[u8]) -> io::Result<()> {
        if let Some((previous, ..)) = self.file.take_if(|(_, open_number, _)| *open_number != number) {
            previous.sync_data()?;
        }
        let is_new = self.file.is_none();
        let (file, _, size) = match &mut self.file {
            Some(open) => open,
            none => none.insert((directory.create_file(&format_file_name(number))?, number, 0)),
        };
        file.write_all_at(encoded, *size)?;
        *size += encoded.len() as u64;
        if is_new { directory.sync_directory() } else { Ok(()) }
    }
}

fn format_file_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number:012}")
}

fn list_file_numbers(directory: &DataDirectory) -> io::Result<Vec<u64>> {
    let parse_name = |name: &String| {
        name.strip_prefix(FILE_PREFIX)?.parse().ok().filter(|&number| format_file_name(number) == *name)
    };
    Ok(directory.list_files()?.iter().filter_map(parse_name).collect())
}

fn remove_files(directory: &DataDirectory, end_number: u64) -> io::Result<()> {
    let mut numbers = list_file_numbers(directory)?.into_iter().filter(|&number| number < end_number);
    numbers.try_for_each(|number| directory.remove_file(&format_file_name(number)))
}

/// The seed rejects the files of another cluster.
fn encode_record(record: &RemoteRecord, cluster_id: ClusterId) -> Vec<u8> {
    let payload = encode_value(record);
    let [length, checksum] = [payload.len() as u64, xxh3_64_with_seed(&payload, cluster_id.0)].map(u64::to_le_bytes);
    [&length[..], &checksum, &payload].concat()
}

/// Returns the record at `offset`, and advances that. Returns `None` at the end of the intact records.
fn read_record(file: &dyn File, offset: &mut u64, cluster_id: ClusterId) -> Option<RemoteRecord> {
    let mut header = [[0; HEADER_BYTES / 2]; 2];
    file.read_exact_at(header.as_flattened_mut(), *offset).ok()?;
    let [length, checksum] = header.map(u64::from_le_bytes);
    let start = *offset + HEADER_BYTES as u64;
    let mut payload = (length <= file.get_size().ok()?.saturating_sub(start)).then(|| vec![0; length as usize])?;
    file.read_exact_at(&mut payload, start).ok()?;
    *offset = start + length;
    (xxh3_64_with_seed(&payload, cluster_id.0) == checksum).then(|| postcard::from_bytes(&payload).ok())?
}

/// Selects the middle voter of a failure group, since the first ones are origins and the last ones broadcast. An added member
/// has no vote until it runs.
fn is_writing_member(state: &ReplicatedState) -> bool {
    let mut groups = state.get_membership().list_failure_groups(state.get_region());
    if let Some(voters) = state.get_membership().get_voters(state.get_region()) {
        groups.iter_mut().for_each(|group| group.retain(|member| voters.current.contains(member)));
        groups.retain(|group| !group.is_empty());
    }
    groups.iter().take(WRITER_COUNT).any(|group| group.get(group.len() / 2) == Some(&state.get_id()))
}

pub(crate) struct RemoteLog {
    directory: Arc<DataDirectory>,
    writer: Arc<Mutex<Writer>>,
    /// The result of `is_writing_member`, with the catalog version and the number of removals for which it holds.
    selection: Option<((u32, usize), bool)>,
    /// Whether the running job has succeeded, once it has ended.
    running: Option<Arc<OnceLock<bool>>>,
    job: Option<ColdJob>,
    /// The file for the entries since the last checkpoint began, and their size.
    file_number: u64,
    byte_count: u64,
    /// The size of the earlier files that are not obsolete.
    earlier_byte_count: u64,
    /// The files before this number are obsolete, and those before `removed_number` are gone.
    obsolete_number: u64,
    removed_number: u64,
    sync_due_at: Option<Micros>,
    /// The numbers of checkpoints that have begun, and that have been completed.
    checkpoint_counts: (u64, u64),
    /// Whether this member writes. One that is replaced continues until its next checkpoint begins, to cover its successor's gap.
    is_selected: bool,
    /// Whether a job has failed since the last checkpoint was completed.
    has_failed: bool,
    /// Whether entries were skipped. The later ones of their streams are useless until a checkpoint has those.
    has_gap: bool,
    queued: Vec<Entry>,
    queued_bytes: usize,
}

impl RemoteLog {
    /// Applies the entries in the files of earlier processes, with blocking I/O.
    ///
    /// It stops once the store and the inbox are near `memory_limit_bytes`, since keys that wait for finality cannot be
    /// evicted without a network. The other entries are then fetched from their regions.
    pub fn replay(
        directory: Arc<DataDirectory>,
        state: &mut ReplicatedState,
        memory_limit_bytes: Option<u64>,
    ) -> io::Result<RemoteLog> {
        let max_bytes = memory_limit_bytes
            .map_or(u64::MAX, |limit| (limit - limit / 4).max(state.measure_memory().saturating_add(limit / 16)));
        let numbers = list_file_numbers(&directory)?;
        'files: for &number in &numbers {
            let Ok(Some(file)) = directory.open_file(&format_file_name(number)) else { continue };
            let mut offset = 0;
            while let Some(record) = read_record(&*file, &mut offset, state.get_cluster_id())
                && record.catalog_version <= state.get_catalog().get_version()
                && state.bind_histories(&record.history_ids).is_ok()
            {
                for entry in record.entries {
                    if state.measure_memory() + state.get_replicator().get_inbox_bytes() as u64 >= max_bytes {
                        break 'files;
                    }
                    state.load_remote_entry(entry);
                    let mut version = None;
                    while version.replace(state.get_version()) != version {
                        state.apply_entries(false);
                        state.run_maintenance();
                    }
                    state.finish_cold_work();
                }
            }
        }
        let find_size = |&number: &u64| directory.open_file(&format_file_name(number)).ok()??.get_size().ok();
        let earlier_byte_count = numbers.iter().filter_map(find_size).sum();
        let removed_number = numbers.first().copied().unwrap_or(0);
        Ok(RemoteLog {
            directory,
            writer: Arc::default(),
            selection: None,
            running: None,
            job: None,
            file_number: numbers.last().map_or(0, |last| last + 1),
            byte_count: 0,
            earlier_byte_count,
            obsolete_number: removed_number,
            removed_number,
            sync_due_at: None,
            checkpoint_counts: (0, 0),
            is_selected: false,
            has_failed: false,
            has_gap: false,
            queued: Vec::new(),
            queued_bytes: 0,
        })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    /// Call it after `Checkpointer::run_timers`, before any entry is applied.
    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, checkpointer: &mut Checkpointer) {
        let counts = (checkpointer.get_started_count(), checkpointer.get_checkpoint_count());
        let (started_count, completed_count) = std::mem::replace(&mut self.checkpoint_counts, counts);
        if completed_count < counts.1 {
            (self.obsolete_number, self.earlier_byte_count, self.has_failed) = (self.file_number, 0, false);
        }
        if started_count < counts.0 && (self.byte_count > 0 || self.removed_number < self.file_number) {
            self.file_number += 1;
            self.earlier_byte_count += std::mem::take(&mut self.byte_count);
        }
        // The files stay even on a full disk, since they may be the only copy in this region.
        if self.running.take_if(|is_ok| is_ok.get().is_some()).is_some_and(|is_ok| is_ok.get() == Some(&false)) {
            (self.has_failed, self.sync_due_at) = (true, None);
            (self.queued, self.queued_bytes) = (Vec::new(), 0);
            checkpointer.request_checkpoint(state.get_time());
        }
        if self.byte_count >= CHECKPOINT_BYTES {
            checkpointer.request_checkpoint(state.get_time());
        }
        let membership_version = (state.get_catalog().get_version(), state.get_membership().get_removed_count());
        self.selection.take_if(|(version, _)| *version != membership_version);
        let (_, is_selected) = *self.selection.get_or_insert_with(|| (membership_version, is_writing_member(state)));
        self.is_selected = is_selected || (self.is_selected && started_count == counts.0);
        let is_enabled =
            self.is_selected && !self.has_failed && self.earlier_byte_count + self.byte_count < 2 * CHECKPOINT_BYTES;
        self.has_gap |= !is_enabled;
        for entry in state.take_remote_entries(is_enabled) {
            if is_enabled && self.queued_bytes < MAX_QUEUED_BYTES {
                if std::mem::take(&mut self.has_gap) {
                    checkpointer.request_checkpoint(state.get_time());
                }
                self.queued_bytes += entry.get_size();
                self.queued.push(entry);
            }
        }
        if self.running.is_none() {
            self.start_job(state, outbox);
        }
    }

    fn start_job(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let record = (!self.queued.is_empty()).then(|| {
            outbox.sync_catalog(state.get_catalog());
            self.byte_count += std::mem::take(&mut self.queued_bytes) as u64;
            self.sync_due_at.get_or_insert(state.get_time() + SYNC_INTERVAL);
            RemoteRecord {
                catalog_version: state.get_catalog().get_version(),
                history_ids: state.get_table().get_history_ids().to_vec(),
                entries: std::mem::take(&mut self.queued),
            }
        });
        let is_sync_due = self.sync_due_at.take_if(|due_at| state.get_time() >= *due_at).is_some();
        let is_removal_due = std::mem::replace(&mut self.removed_number, self.obsolete_number) < self.obsolete_number;
        if record.is_none() && !is_sync_due && !is_removal_due {
            return;
        }
        let (directory, writer, is_ok) =
            (self.directory.clone(), self.writer.clone(), self.running.insert(Arc::default()).clone());
        let (file_number, obsolete_number, cluster_id) =
            (self.file_number, self.obsolete_number, state.get_cluster_id());
        let write_files = move || {
            let mut writer = writer.lock().unwrap();
            if is_removal_due {
                writer.file.take_if(|(_, number, _)| *number < obsolete_number);
                remove_files(&directory, obsolete_number)?;
            }
            if let Some(record) = record {
                writer.append_record(&directory, file_number, &encode_record(&record, cluster_id))?;
            }
            writer.file.iter().filter(|_| is_sync_due).try_for_each(|(file, ..)| file.sync_data())
        };
        // A merge of cold files can occupy the lane for writes for minutes.
        self.job = Some(ColdJob::new(ColdLane::Read, move || {
            let result =
                write_files().inspect_err(|error| tracing::warn!(%error, "cannot write the entries of other regions"));
            is_ok.get_or_init(|| result.is_ok());
        }));
    }
}
