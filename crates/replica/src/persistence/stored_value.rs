//! Keeps a small file equal to a value in memory, without blocking the engine thread.

use std::io;
use std::sync::{Arc, Mutex};

use latchdb_disk::{DataDirectory, FileSystem, write_small_file};
use latchdb_replication::{Micros, SECOND};
use latchdb_store::{ColdJob, ColdLane};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::persistence::identity::read_value;
use crate::wire::encoding::encode_value;

const RETRY_INTERVAL: Micros = SECOND;

/// The state that a `StoredValue` shares with its job.
struct LastWrite<T> {
    value: T,
    is_running: bool,
    has_failed: bool,
}

/// An absent file stands for the default value.
pub(crate) struct StoredValue<T> {
    directory: Arc<DataDirectory>,
    file_name: &'static str,
    last_write: Arc<Mutex<LastWrite<T>>>,
    retry_at: Micros,
    job: Option<ColdJob>,
}

impl<T: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + 'static> StoredValue<T> {
    /// Reads the file with blocking I/O, and also returns its value.
    pub fn load(directory: Arc<DataDirectory>, file_name: &'static str) -> io::Result<(StoredValue<T>, T)> {
        let value: T = read_value(&*directory, file_name)?.unwrap_or_default();
        let last_write = Arc::new(Mutex::new(LastWrite { value: value.clone(), is_running: false, has_failed: false }));
        Ok((StoredValue { directory, file_name, last_write, retry_at: 0, job: None }, value))
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    /// Whether the file has `value`.
    pub fn is_synced(&self, value: &T) -> bool {
        self.has_synced_value(|synced| synced == value)
    }

    /// Whether the file has a value that satisfies `predicate`.
    pub fn has_synced_value(&self, predicate: impl FnOnce(&T) -> bool) -> bool {
        let last_write = self.last_write.lock().unwrap();
        !last_write.is_running && !last_write.has_failed && predicate(&last_write.value)
    }

    /// Starts a job if the file may differ from `value`, and none is running. Call it at every timer run.
    pub fn store_value(&mut self, now: Micros, value: T) {
        let mut last_write = self.last_write.lock().unwrap();
        let is_due = if last_write.has_failed { now >= self.retry_at } else { last_write.value != value };
        if last_write.is_running || !is_due {
            return;
        }
        (last_write.is_running, self.retry_at) = (true, now + RETRY_INTERVAL);
        let (directory, file_name, last_write) = (self.directory.clone(), self.file_name, self.last_write.clone());
        self.job = Some(ColdJob::new(ColdLane::Background, move || {
            let result = if value == T::default() {
                directory.remove_file(file_name).and_then(|()| directory.sync_directory())
            } else {
                write_small_file(&*directory, file_name, &encode_value(&value))
            };
            let mut last_write = last_write.lock().unwrap();
            if let Err(error) = &result
                && !last_write.has_failed
            {
                tracing::warn!(%error, "cannot update the file {file_name}");
            }
            *last_write = LastWrite { value, is_running: false, has_failed: result.is_err() };
        }));
    }
}
