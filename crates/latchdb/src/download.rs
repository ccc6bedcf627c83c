//! Receives the snapshot behind `backup` and `export` from one replica.

use std::collections::VecDeque;

use anyhow::{Context, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use latchdb_command::ErrorCode;
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};
use latchdb_replica::BackupHeader;

use crate::connection::{Connection, build_response_error};

#[derive(Clone, Copy, clap::Args)]
pub struct CompletenessArguments {
    /// If acknowledged updates may be missing, mark the result as incomplete instead of failing.
    #[arg(long)]
    allow_incomplete: bool,
    /// Require only the keyspaces with survives = "region" to be complete, as they can be while a region is unreachable.
    #[arg(long, conflicts_with = "allow_incomplete")]
    spanning_keyspaces: bool,
}

impl CompletenessArguments {
    /// Fails if the snapshot is incomplete, unless that is allowed.
    pub fn decode_header(self, chunk: &[u8]) -> anyhow::Result<BackupHeader> {
        let header = BackupHeader::decode(chunk)?;
        if let Some(description) = describe_omission(&header) {
            let is_allowed = self.allow_incomplete || self.spanning_keyspaces && header.has_complete_spanning_keyspaces;
            ensure!(is_allowed, "{description}: pass --allow-incomplete to use it");
            eprintln!("warning: {description}");
        }
        Ok(header)
    }
}

pub fn describe_omission(header: &BackupHeader) -> Option<String> {
    let reason = header.omission.as_ref()?;
    let scope =
        if header.has_complete_spanning_keyspaces { " of the keyspaces without survives = \"region\"" } else { "" };
    Some(format!("the snapshot is marked as incomplete, and may lack acknowledged updates{scope} ({reason})"))
}

/// A snapshot that a replica is serving.
pub struct Download {
    connection: Connection,
    backup_id: u64,
    pub header: Binary,
    received_count: u64,
    chunks: VecDeque<Binary>,
    is_finished: bool,
    progress: ProgressBar,
}

impl Download {
    pub fn request_snapshot(connection: Connection, completeness: CompletenessArguments) -> anyhow::Result<Download> {
        let CompletenessArguments { allow_incomplete, spanning_keyspaces: is_spanning_only } = completeness;
        let request = AdminRequest::BeginBackup { allow_incomplete, is_spanning_only };
        let (backup_id, header) = match connection.retry_request(&request) {
            Ok(AdminResponse::BackupStarted { backup_id, header }) => (backup_id, header),
            Ok(response) => return Err(build_response_error(&response)),
            Err(error) if error.code == ErrorCode::Lagging && !allow_incomplete => {
                bail!("nothing was written: {}. Try again later, or pass --allow-incomplete", error.message)
            }
            Err(error) => return Err(error.into()),
        };
        let style = ProgressStyle::with_template("{spinner} received {bytes} ({bytes_per_sec})")?;
        let (chunks, progress) = (VecDeque::new(), ProgressBar::new_spinner().with_style(style));
        Ok(Download { connection, backup_id, header, received_count: 0, chunks, is_finished: false, progress })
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
        if self.is_finished {
            self.progress.finish_and_clear();
        }
        Ok(self.chunks.pop_front().map(|chunk| chunk.0.into()))
    }
}
