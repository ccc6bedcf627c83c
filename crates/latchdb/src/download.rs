//! Receives the snapshot behind `backup` and `export` from one replica.

use std::collections::VecDeque;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};

use crate::connection::{Connection, build_response_error};

pub fn warn_about_unreachable_replicas(names: &[String]) {
    if !names.is_empty() {
        eprintln!(
            "warning: the snapshot may lack updates that these unreachable replicas had acknowledged: {}",
            names.join(", ")
        );
    }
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
    pub fn request_snapshot(connection: Connection) -> anyhow::Result<Download> {
        let (backup_id, header) = match connection.retry_request(&AdminRequest::BeginBackup)? {
            AdminResponse::BackupStarted { backup_id, header } => (backup_id, header),
            response => return Err(build_response_error(&response)),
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
