//! Sends the updates of an import in batches.

use std::collections::{BTreeMap, HashSet};

use anyhow::Context;
use indicatif::ProgressBar;
use latchdb_client::{CommandError, PackedUpdates, UpdateBatch};
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary, IMPORT_SCHEMA_CHANGED, ImportMode};
use latchdb_command::limits::{MAX_ITEM_BYTES, MAX_REQUEST_BYTES, MAX_REQUEST_ITEMS};
use latchdb_command::{Dot, ErrorCode, Operation, Path, Update, UpdatePacker};

use super::joint_events::JointEvents;
use crate::connection::{Connection, build_response_error, retry_until_timeout};

/// Small enough not to delay the updates of applications.
const BATCH_ROW_COUNT: usize = 4096;
const BATCH_BYTES: usize = 512 << 10;
/// Leaves room for the acknowledgements of one key.
const MAX_REQUEST_ROW_COUNT: usize = MAX_REQUEST_ITEMS as usize - 1024;
const MAX_PRINTED_REJECTIONS: u64 = 20;

/// Updates with their line numbers.
#[derive(Default)]
pub struct RowBatch {
    packer: UpdatePacker,
    line_numbers: Vec<u64>,
    first_key: Vec<u8>,
}

impl RowBatch {
    pub fn push_row(&mut self, line_number: u64, update: &Update<'_>) -> Result<(), CommandError> {
        if self.line_numbers.is_empty() {
            self.first_key = update.key.to_vec();
        }
        self.packer.push(update).map(|()| self.line_numbers.push(line_number))
    }

    pub fn get_first_key(&self) -> &[u8] {
        &self.first_key
    }

    /// Whether another row might not fit a request that has only these rows and their key's acknowledgements.
    pub fn is_request_full(&self) -> bool {
        const ACKNOWLEDGEMENT_BYTES: usize = 16 << 10;
        // `UpdateBatch` leaves room for a dot in each row.
        let byte_count = self.packer.get_byte_count() + self.line_numbers.len() * size_of::<Dot>();
        self.line_numbers.len() >= MAX_REQUEST_ROW_COUNT
            || byte_count + ACKNOWLEDGEMENT_BYTES > MAX_REQUEST_BYTES - MAX_ITEM_BYTES
    }
}

fn is_batch_full(packer: &UpdatePacker) -> bool {
    packer.get_count() as usize >= BATCH_ROW_COUNT || packer.get_byte_count() >= BATCH_BYTES
}

pub struct Upload<'a> {
    connection: &'a Connection,
    mode: ImportMode,
    /// If set, the upload stops once one of its keyspaces has a later group. See `AdminRequest::ImportWithSchema`.
    group_count: Option<u32>,
    joint_events: &'a JointEvents<'a>,
    batch: RowBatch,
    /// The keys whose `joint_events` are acknowledged in `batch`.
    acknowledged_keys: HashSet<Vec<u8>>,
    /// The keys that were closed before their `joint_events` were acknowledged, each with one of its line numbers.
    closed_keys: BTreeMap<Vec<u8>, u64>,
    /// The keys with `joint_events` and a rejected row.
    rejected_keys: HashSet<Vec<u8>>,
    rejected_count: u64,
    progress: ProgressBar,
}

impl<'a> Upload<'a> {
    pub fn new(
        connection: &'a Connection,
        mode: ImportMode,
        group_count: Option<u32>,
        joint_events: &'a JointEvents<'a>,
        progress: ProgressBar,
    ) -> Upload<'a> {
        let (batch, acknowledged_keys, closed_keys, rejected_keys) = Default::default();
        Upload {
            connection,
            mode,
            group_count,
            joint_events,
            batch,
            acknowledged_keys,
            closed_keys,
            rejected_keys,
            rejected_count: 0,
            progress,
        }
    }

    pub fn push_row(&mut self, line_number: u64, update: &Update<'_>) -> anyhow::Result<()> {
        self.append_row(line_number, update)?;
        self.flush_full_batch()
    }

    /// Sends all of `rows` in the same request.
    pub fn push_inseparable_rows(&mut self, mut rows: RowBatch) -> anyhow::Result<()> {
        if is_batch_full(&rows.packer) && !self.batch.line_numbers.is_empty() {
            self.flush_batch()?;
        }
        for (update, line_number) in rows.packer.finish().iter().zip(rows.line_numbers) {
            self.append_row(line_number, &update)?;
        }
        self.flush_full_batch()
    }

    /// Replicas can apply requests in any order, so each has the acknowledgements of its keys.
    fn append_row(&mut self, line_number: u64, update: &Update<'_>) -> Result<(), CommandError> {
        let acknowledgements = self.joint_events.list_acknowledgements(update.key);
        if !acknowledgements.is_empty() && self.acknowledged_keys.insert(update.key.to_vec()) {
            for operation in acknowledgements {
                self.batch.push_row(line_number, &Update { key: update.key, path: Path::ROOT, operation })?;
            }
        }
        self.batch.push_row(line_number, update)
    }

    fn flush_full_batch(&mut self) -> anyhow::Result<()> {
        if is_batch_full(&self.batch.packer) {
            self.flush_batch()?;
        }
        Ok(())
    }

    /// Returns the number of rows that the cluster has rejected for good, such as those of sealed keys.
    pub fn finish_upload(&mut self) -> anyhow::Result<u64> {
        if !self.batch.line_numbers.is_empty() {
            self.flush_batch()?;
        }
        self.acknowledge_closed_keys()?;
        self.progress.finish_and_clear();
        Ok(self.rejected_count)
    }

    /// A closed key has the events of the file only if it contains all of its rows. They have fired without the import,
    /// so an ordinary acknowledgement suffices. That is rejected for an event that can never fire.
    fn acknowledge_closed_keys(&self) -> anyhow::Result<()> {
        let keys = Vec::from_iter(self.closed_keys.iter().filter(|(key, _)| !self.rejected_keys.contains(*key)));
        let mut packer = UpdatePacker::default();
        for (index, &(key, line_number)) in keys.iter().enumerate() {
            for operation in self.joint_events.list_acknowledgements(key) {
                packer.push(&Update { key, path: Path::ROOT, operation })?;
            }
            if index + 1 == keys.len() || is_batch_full(&packer) {
                self.retry_updates(&ImportMode::Admin, &packer.finish()).with_context(|| {
                    format!("cannot acknowledge the event of line {line_number}, or an earlier one")
                })?;
            }
        }
        Ok(())
    }

    /// Returns the updates that are rejected for good.
    fn retry_updates(
        &self,
        mode: &ImportMode,
        updates: &PackedUpdates,
    ) -> Result<Vec<(u32, CommandError)>, CommandError> {
        retry_until_timeout(self.connection.get_timeout(), || {
            let failures = self.send_updates(mode, updates)?;
            match failures.iter().find(|failure| failure.1.code.is_transient() || failure.1 == IMPORT_SCHEMA_CHANGED) {
                Some((_, error)) => Err(error.clone()),
                None => Ok(failures),
            }
        })
    }

    fn flush_batch(&mut self) -> anyhow::Result<()> {
        let RowBatch { mut packer, line_numbers, .. } = std::mem::take(&mut self.batch);
        let acknowledged_keys = std::mem::take(&mut self.acknowledged_keys);
        let packed = packer.finish();
        let mut rejections = (self.retry_updates(&self.mode, &packed))
            .with_context(|| format!("cannot write from line {} on", line_numbers[0]))?;
        let updates = if rejections.is_empty() { Vec::new() } else { packed.iter().collect() };
        rejections.retain(|(index, error)| {
            let Update { key, operation, .. } = updates[*index as usize];
            if matches!(operation, Operation::FeedAck { .. }) && error.code == ErrorCode::Sealed {
                self.closed_keys.insert(key.to_vec(), line_numbers[*index as usize]);
                return false;
            }
            self.rejected_keys.extend(acknowledged_keys.get(key).cloned());
            true
        });
        // A row shares its line number with its acknowledgements, and a ruling with its `SEAL`.
        rejections.dedup_by_key(|(index, _)| line_numbers[*index as usize]);
        for (index, error) in rejections {
            self.rejected_count += 1;
            if self.rejected_count <= MAX_PRINTED_REJECTIONS {
                self.progress.suspend(|| eprintln!("line {}: {error}", line_numbers[index as usize]));
            }
        }
        self.progress.inc(line_numbers.chunk_by(PartialEq::eq).count() as u64);
        Ok(())
    }

    /// Returns the updates that are not acknowledged.
    fn send_updates(
        &self,
        mode: &ImportMode,
        updates: &PackedUpdates,
    ) -> Result<Vec<(u32, CommandError)>, CommandError> {
        let bytes = Binary(updates.as_bytes().clone());
        let request = match (*mode, self.group_count) {
            (mode, Some(group_count)) => AdminRequest::ImportWithSchema { updates: bytes, mode, group_count },
            (ImportMode::Client, None) => return self.submit_client_updates(updates),
            (ImportMode::Admin, None) => AdminRequest::ImportUpdates { updates: bytes },
            (ImportMode::Baseline, None) => AdminRequest::ImportBaseline { updates: bytes },
        };
        match self.connection.send_request(request)? {
            AdminResponse::Imported { failures } => Ok(failures),
            response => Err(CommandError::new_malformed(build_response_error(&response).to_string())),
        }
    }

    fn submit_client_updates(&self, updates: &PackedUpdates) -> Result<Vec<(u32, CommandError)>, CommandError> {
        let mut batch = UpdateBatch::default();
        updates.iter().try_for_each(|update| batch.push(&update))?;
        let outcome = self.connection.submit_updates(batch);
        Ok(outcome.get_failures().iter().map(|failure| (failure.index, failure.error.clone())).collect())
    }
}
