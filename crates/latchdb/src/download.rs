//! Receives the snapshots behind `backup` and `export` from one replica of each shard.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use latchdb_command::ErrorCode;
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};
use latchdb_replica::{BackupHeader, BackupLink};
use latchdb_server::{Backup, BackupWriter, ShardChain};

use crate::connection::{Connection, build_response_error};
use crate::shards::{Shards, format_shards};
use crate::transfer_progress::TransferProgress;

/// A replica cancels a snapshot that is read too slowly, so only this many shards share the link and the disk at a time.
const CONCURRENT_DOWNLOAD_COUNT: usize = 4;
/// About two replies wait for the thread that compresses and writes them.
const QUEUED_CHUNK_COUNT: usize = 64;

#[derive(Clone, Copy, clap::Args)]
pub struct CompletenessArguments {
    /// If acknowledged updates may be missing, continue instead of failing. A backup or an export is then marked as incomplete.
    #[arg(long)]
    pub allow_incomplete: bool,
    /// Require only the keyspaces with survives = "region" to be complete, as they can be while a region is unreachable.
    #[arg(long, conflicts_with = "allow_incomplete")]
    spanning_keyspaces: bool,
}

impl CompletenessArguments {
    /// Fails if the snapshot is incomplete, unless that is allowed.
    pub fn decode_header(self, chunk: &[u8]) -> anyhow::Result<BackupHeader> {
        let header = BackupHeader::decode(chunk)?;
        self.check_header(&header).map(|()| header)
    }

    /// Fails if `backup` lacks a shard or has an incomplete one, unless that is allowed.
    pub fn check_backup(self, backup: &Backup) -> anyhow::Result<()> {
        let missing_indexes = backup.list_missing_shards();
        if !missing_indexes.is_empty() {
            let description =
                format!("the snapshot is marked as incomplete, and lacks {}", format_shards(&missing_indexes));
            ensure!(self.allow_incomplete, "{description}: pass --allow-incomplete to use it");
            eprintln!("warning: {description}");
        }
        self.check_snapshots(backup)
    }

    /// Fails if `backup` has an incomplete shard, unless that is allowed.
    pub fn check_snapshots(self, backup: &Backup) -> anyhow::Result<()> {
        backup.iter_snapshots().try_for_each(|snapshot| self.check_header(&snapshot.header))
    }

    fn check_header(self, header: &BackupHeader) -> anyhow::Result<()> {
        if let Some(description) = describe_omission(header) {
            let is_allowed = self.allow_incomplete || self.spanning_keyspaces && header.has_complete_spanning_keyspaces;
            ensure!(is_allowed, "{description}: pass --allow-incomplete to use it");
            eprintln!("warning: {description}");
        }
        Ok(())
    }
}

fn describe_omission(header: &BackupHeader) -> Option<String> {
    let reason = header.omission.as_ref()?;
    let scope =
        if header.has_complete_spanning_keyspaces { " of the keyspaces without survives = \"region\"" } else { "" };
    let shard = header.get_shard().map(|shard| format!(" of shard {}", shard.index)).unwrap_or_default();
    Some(format!("the snapshot{shard} is marked as incomplete, and may lack acknowledged updates{scope} ({reason})"))
}

/// A snapshot that a replica is serving.
pub struct Download<'a> {
    connection: &'a Connection,
    backup_id: u64,
    pub header: Binary,
    received_count: u64,
    chunks: VecDeque<Binary>,
    is_finished: bool,
    progress: ProgressBar,
}

/// Makes a backup the next part of a chain.
#[derive(Clone, Copy)]
pub struct PartOptions<'a> {
    pub name: &'a str,
    /// By shard index. A shard without one gets a full backup.
    pub chains: &'a BTreeMap<usize, ShardChain>,
}

pub struct DownloadedShard {
    pub index: usize,
    pub header: BackupHeader,
    /// Only a part has one.
    pub link: Option<BackupLink>,
    /// See `ChainLink::applied_chunk_count`.
    pub applied_chunk_count: usize,
}

/// Writes the remaining chunks of `download` on another thread, and returns the number of those before an empty one.
fn copy_chunks(download: &mut Download<'_>, writer: &BackupWriter, shard_index: usize) -> anyhow::Result<usize> {
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(QUEUED_CHUNK_COUNT);
        let write_chunks = move || receiver.into_iter().try_for_each(|chunk| writer.write_chunk(shard_index, chunk));
        let writer_thread = std::thread::Builder::new().name("writer".to_owned()).spawn_scoped(scope, write_chunks)?;
        let (mut chunk_count, mut applied_chunk_count) = (0, None);
        while let Some(chunk) = download.read_chunk()? {
            if chunk.is_empty() {
                applied_chunk_count = Some(chunk_count);
            } else if sender.send(chunk).is_err() {
                break;
            }
            chunk_count += 1;
        }
        drop(sender);
        writer_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok(applied_chunk_count.unwrap_or(chunk_count))
    })
}

/// Writes a snapshot of each selected shard to the new file `path`.
pub fn download_backup(
    shards: &Shards<'_>,
    completeness: CompletenessArguments,
    path: &Path,
    part: Option<PartOptions<'_>>,
) -> anyhow::Result<Vec<DownloadedShard>> {
    let writer = BackupWriter::create(path, shards.get_map(), part.map(|part| part.name))?;
    let progress = TransferProgress::start("received", None)?;
    let download_shard = |index, connection: &Connection| {
        let base_position =
            part.map(|part| part.chains.get(&index).map_or(Binary(Default::default()), |chain| chain.position.clone()));
        let mut download = Download::request_snapshot(connection, completeness, base_position, progress.bar.clone())?;
        let header = completeness.decode_header(&download.header.0)?;
        writer.write_chunk(index, download.header.0.to_vec())?;
        let link = part.map(|_| download.read_link()).transpose()?;
        let applied_chunk_count = copy_chunks(&mut download, &writer, index)?;
        writer.finish_shard(index)?;
        Ok(DownloadedShard { index, header, link, applied_chunk_count })
    };
    let mut results = shards.collect_results([]);
    for indexes in shards.list_selected().chunks(CONCURRENT_DOWNLOAD_COUNT) {
        results.append_results(shards.run_on_shards(indexes.to_vec(), download_shard));
    }
    drop(progress);
    let has_any_shard = !results.values.is_empty();
    for (index, error) in results.errors.extract_if(.., |_| has_any_shard && completeness.allow_incomplete) {
        eprintln!("warning: the snapshot is marked as incomplete, and lacks shard {index}: {error:#}");
    }
    let downloads = match results.require_success() {
        Err(error) if has_any_shard => {
            return Err(
                error.context("nothing was written, since a shard is missing and --allow-incomplete is not given")
            );
        }
        result => result?,
    };
    writer.finish_file()?;
    Ok(downloads.into_iter().map(|(_, download)| download).collect())
}

impl<'a> Download<'a> {
    pub fn request_snapshot(
        connection: &'a Connection,
        completeness: CompletenessArguments,
        base_position: Option<Binary>,
        progress: ProgressBar,
    ) -> anyhow::Result<Download<'a>> {
        let CompletenessArguments { allow_incomplete, spanning_keyspaces: is_spanning_only } = completeness;
        let request = AdminRequest::BeginBackup { allow_incomplete, is_spanning_only, base_position };
        let (backup_id, header) = match connection.retry_request(&request) {
            Ok(AdminResponse::BackupStarted { backup_id, header }) => (backup_id, header),
            Ok(response) => return Err(build_response_error(&response)),
            Err(error) if error.code == ErrorCode::Lagging && !allow_incomplete => {
                let has_spanning_members = || connection.get_status().is_ok_and(|status| status.spanning.is_some());
                let hint = match !is_spanning_only && has_spanning_members() {
                    true => {
                        ". While one region is unreachable, --spanning-keyspaces still copies the keyspaces that survive it"
                    }
                    false => "",
                };
                bail!("nothing was written: {}. Try again later, or pass --allow-incomplete{hint}", error.message)
            }
            Err(error) => return Err(error.into()),
        };
        let chunks = VecDeque::new();
        Ok(Download { connection, backup_id, header, received_count: 0, chunks, is_finished: false, progress })
    }

    fn read_link(&mut self) -> anyhow::Result<BackupLink> {
        let link = self.read_chunk()?.and_then(|chunk| BackupLink::decode_chunk(&chunk));
        link.context("the snapshot does not start with its position")
    }

    /// Returns `None` after the last chunk.
    pub fn read_chunk(&mut self) -> anyhow::Result<Option<Vec<u8>>> {
        while self.chunks.is_empty() && !self.is_finished {
            let request = AdminRequest::ReadBackup { backup_id: self.backup_id, chunk_index: self.received_count };
            match self.connection.send_request(request).context("the snapshot was interrupted")? {
                AdminResponse::BackupChunks { chunks, is_finished } => {
                    self.received_count += chunks.len() as u64;
                    self.progress.inc(chunks.iter().map(|chunk| chunk.0.len() as u64).sum());
                    (self.chunks, self.is_finished) = (chunks.into(), is_finished);
                }
                response => return Err(build_response_error(&response)),
            }
        }
        Ok(self.chunks.pop_front().map(|chunk| chunk.0.into()))
    }
}
