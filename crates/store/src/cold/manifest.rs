//! What a checkpoint records of the cold data. A start deletes every file that its checkpoint does not name.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::Timestamp;
use latchdb_disk::{ColdError, ColdFile, ColdFileId};
use latchdb_schema::SealState;
use serde::{Deserialize, Serialize};

use super::DeferredIncrements;
use crate::keyspace::Layout;
use crate::snapshot::scan::FIRST_EPOCH;
use crate::{Epoch, Store};

/// Describes the newest records of a keyspace's files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SeriesTotals {
    pub key_count: u64,
    /// Their part of the store's digest.
    pub digest: u128,
    pub flush_count: u64,
    /// None of the keyspace's first groups, this many, has a pending event of a key without an entry.
    pub swept_group_count: usize,
    /// The newest close timestamp and the number of the keys that left memory before they were final, by `flush_count`.
    closed_keys: BTreeMap<u64, (Timestamp, u64)>,
}

impl SeriesTotals {
    pub fn add_evicted_key(&mut self, close_timestamp: Timestamp, watermark: Timestamp) {
        self.add_closed_keys(close_timestamp, watermark, 1);
    }

    /// Makes `has_closed_keys` cover a key that keeps a stub.
    pub fn add_stub(&mut self, close_timestamp: Timestamp, watermark: Timestamp) {
        self.add_closed_keys(close_timestamp, watermark, 0);
    }

    fn add_closed_keys(&mut self, close_timestamp: Timestamp, watermark: Timestamp, added_count: u64) {
        if let Some(oldest) = self.closed_keys.first_entry().filter(|oldest| oldest.get().0 <= watermark) {
            oldest.remove();
        }
        if close_timestamp > watermark {
            let (newest_timestamp, key_count) = self.closed_keys.entry(self.flush_count).or_default();
            (*newest_timestamp, *key_count) =
                (close_timestamp.max(*newest_timestamp), key_count.saturating_add(added_count));
        }
    }

    /// Returns `false` only if every key is final that was passed to `add_evicted_key` or `add_stub`.
    pub fn has_closed_keys(&self, watermark: Timestamp) -> bool {
        self.closed_keys.values().rev().any(|group| group.0 > watermark)
    }

    /// Returns at least the number of keys without an entry that are not final, and 0 if there is none.
    pub fn count_closed_keys(&self, watermark: Timestamp) -> u64 {
        self.closed_keys.values().filter(|group| group.0 > watermark).map(|group| group.1).fold(0, u64::saturating_add)
    }

    pub(super) fn add_flush(&mut self, new_key_count: u64, digest_increase: u128) {
        self.key_count = self.key_count.wrapping_add(new_key_count);
        self.digest = self.digest.wrapping_add(digest_increase);
        self.flush_count = self.flush_count.wrapping_add(1);
    }
}

/// Converts epochs, which a start renumbers, to the stamps of records, which never change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StampMap {
    /// The stamp of each `Store::get_restored_epoch`.
    restored_stamps: Vec<u64>,
    /// At least every stamp of an earlier process.
    base: u64,
}

impl StampMap {
    pub fn convert_epoch(&self, epoch: Epoch) -> u64 {
        match epoch.checked_sub(Store::get_restored_epoch(0)) {
            _ if epoch >= FIRST_EPOCH => self.base.saturating_add(epoch.into()),
            Some(index) => self.restored_stamps.get(index as usize).copied().unwrap_or(self.base),
            None => 0,
        }
    }

    /// Returns the greatest epoch whose stamp is at most `stamp`.
    pub fn convert_stamp(&self, stamp: u64) -> Epoch {
        match stamp.checked_sub(self.base).map(|epoch| Epoch::try_from(epoch).unwrap_or(Epoch::MAX)) {
            Some(epoch @ FIRST_EPOCH..) => epoch,
            _ => (0..FIRST_EPOCH).rfind(|&epoch| self.convert_epoch(epoch) <= stamp).unwrap_or(0),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColdManifest {
    stamps: StampMap,
    /// The index, the totals and the files of each keyspace that has files.
    series: Vec<(u32, SeriesTotals, Vec<ColdFileId>)>,
    /// By keyspace index. A checkpoint has them in a section of their own, which earlier releases lack.
    #[serde(skip)]
    pub deferred_increments: BTreeMap<u32, DeferredIncrements>,
}

impl ColdManifest {
    pub fn iter_file_ids(&self) -> impl Iterator<Item = ColdFileId> {
        self.series.iter().flat_map(|(_, _, ids)| ids).copied()
    }

    pub fn list_file_numbers(&self) -> Vec<u64> {
        self.iter_file_ids().map(|id| id.number).collect()
    }
}

impl Store {
    pub(crate) fn convert_to_stamp(&self, epoch: Epoch) -> u64 {
        self.cold.stamps.convert_epoch(epoch)
    }

    /// Returns what completes `begin_stamped_snapshot(epochs)` if that is called next. Its files are kept until
    /// `confirm_cold_manifest` gets a later manifest.
    pub fn create_cold_manifest(&mut self, epochs: &[Epoch]) -> ColdManifest {
        let keyspaces =
            self.keyspaces.iter_resident().filter(|keyspace| keyspace.cold.has_files() && !keyspace.is_retired());
        let series = keyspaces.map(|keyspace| {
            (
                keyspace.index,
                keyspace.cold.totals.clone(),
                keyspace.cold.files.iter().map(|file| file.get_id()).collect(),
            )
        });
        let restored_stamps = epochs.iter().map(|&epoch| self.convert_to_stamp(epoch)).collect();
        let stamps = StampMap { restored_stamps, base: self.convert_to_stamp(self.observers.epoch) };
        let deferred_increments = (self.keyspaces.iter_with_cold_files())
            .filter(|keyspace| !keyspace.cold.deferred_increments.is_empty())
            .map(|keyspace| (keyspace.index, keyspace.cold.deferred_increments.clone()))
            .collect();
        let manifest = ColdManifest { stamps, series: series.collect(), deferred_increments };
        self.cold.files.checkpointed_numbers.extend(manifest.list_file_numbers());
        manifest
    }

    /// Reports that the checkpoint with the newest `manifest` is durable.
    pub fn confirm_cold_manifest(&mut self, manifest: &ColdManifest) {
        self.cold.files.checkpointed_numbers = manifest.list_file_numbers().into_iter().collect();
    }

    /// Opens the files of `manifest` with blocking I/O. Call it after `enable_eviction`, and before the first chunk of
    /// its checkpoint is installed.
    pub fn open_cold_files(&mut self, manifest: &ColdManifest) -> Result<(), ColdError> {
        let reject_manifest = || std::io::Error::other("the checkpoint has cold files that do not match its schema");
        self.cold.stamps = manifest.stamps.clone();
        self.confirm_cold_manifest(manifest);
        for (keyspace_index, totals, ids) in &manifest.series {
            let disk = self.cold.disk.as_ref().ok_or_else(reject_manifest)?;
            let files = ids.iter().map(|&id| ColdFile::open(&*disk.file_system, id).map(Arc::new));
            let files = files.collect::<Result<Vec<_>, _>>()?;
            self.cold.files.next_number =
                ids.iter().map(|id| id.number + 1).fold(self.cold.files.next_number, u64::max);
            match self.keyspaces.get_mut(*keyspace_index as usize) {
                Some(keyspace) if keyspace.is_retired() => self.cold.files.add_obsolete_files(files),
                Some(keyspace)
                    if keyspace.layout == Layout::Cell || keyspace.definition.seal_state != SealState::Open =>
                {
                    (keyspace.cold.files, keyspace.cold.totals) = (files, totals.clone());
                    keyspace.cold.deferred_increments =
                        manifest.deferred_increments.get(keyspace_index).cloned().unwrap_or_default();
                    self.cold.late_increments.track_keyspace(keyspace);
                }
                _ => return Err(reject_manifest().into()),
            }
        }
        self.fill_filter_cache();
        Ok(())
    }
}
