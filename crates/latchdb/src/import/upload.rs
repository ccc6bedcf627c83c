//! Sends the updates of an import in batches.

use anyhow::Context;
use indicatif::ProgressBar;
use latchdb_client::{CommandError, PackedUpdates, UpdateBatch};
use latchdb_command::UpdatePacker;
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};

use crate::connection::{Connection, build_response_error, retry_until_timeout};

/// Small enough not to delay the updates of applications.
const BATCH_ROW_COUNT: usize = 4096;
const BATCH_BYTES: usize = 512 << 10;
const MAX_PRINTED_REJECTIONS: u64 = 20;

pub struct Upload<'a> {
    connection: &'a Connection,
    is_baseline: bool,
    packer: UpdatePacker,
    /// The line of each update in `packer`.
    line_numbers: Vec<u64>,
    rejected_count: u64,
    progress: ProgressBar,
}

impl<'a> Upload<'a> {
    pub fn new(connection: &'a Connection, is_baseline: bool, progress: ProgressBar) -> Upload<'a> {
        let (packer, line_numbers) = Default::default();
        Upload { connection, is_baseline, packer, line_numbers, rejected_count: 0, progress }
    }

    /// `pack_update` appends exactly one update.
    pub fn push_row(
        &mut self,
        line_number: u64,
        pack_update: impl FnOnce(&mut UpdatePacker) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        pack_update(&mut self.packer).with_context(|| format!("line {line_number} changed after its validation"))?;
        self.line_numbers.push(line_number);
        if self.line_numbers.len() >= BATCH_ROW_COUNT || self.packer.get_byte_count() >= BATCH_BYTES {
            self.flush_batch()?;
        }
        Ok(())
    }

    /// Returns the number of rows that the cluster has rejected for good, such as those of sealed keys.
    pub fn finish(&mut self) -> anyhow::Result<u64> {
        if !self.line_numbers.is_empty() {
            self.flush_batch()?;
        }
        self.progress.finish_and_clear();
        Ok(self.rejected_count)
    }

    fn flush_batch(&mut self) -> anyhow::Result<()> {
        let (updates, line_numbers) = (self.packer.finish(), std::mem::take(&mut self.line_numbers));
        let rejections = retry_until_timeout(self.connection.get_timeout(), || {
            let failures = self.send_updates(&updates)?;
            match failures.iter().find(|failure| failure.1.code.is_transient()) {
                Some((_, error)) => Err(error.clone()),
                None => Ok(failures),
            }
        });
        for (index, error) in rejections.with_context(|| format!("cannot write from line {} on", line_numbers[0]))? {
            self.rejected_count += 1;
            if self.rejected_count <= MAX_PRINTED_REJECTIONS {
                self.progress.suspend(|| eprintln!("line {}: {error}", line_numbers[index as usize]));
            }
        }
        self.progress.inc(line_numbers.len() as u64);
        Ok(())
    }

    /// Returns the updates that are not acknowledged.
    fn send_updates(&self, updates: &PackedUpdates) -> Result<Vec<(u32, CommandError)>, CommandError> {
        if self.is_baseline {
            let request = AdminRequest::ImportBaseline { updates: Binary(updates.as_bytes().clone()) };
            return match self.connection.send_request(request)? {
                AdminResponse::Imported { failures } => Ok(failures),
                response => Err(CommandError::new_malformed(build_response_error(&response).to_string())),
            };
        }
        let mut batch = UpdateBatch::default();
        updates.iter().try_for_each(|update| batch.push(&update))?;
        let outcome = self.connection.submit_updates(batch);
        Ok(outcome.get_failures().iter().map(|failure| (failure.index, failure.error.clone())).collect())
    }
}
