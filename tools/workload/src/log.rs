//! The history file that all sessions of a recorder share, and its clock.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use latchdb_checker::history::{Event, Header, HistoryWriter, Outcome};

use crate::recorder::lock_mutex;

pub(crate) struct HistoryLog {
    /// After an error the history lacks an event, so it is useless and nothing more is written.
    writer: Mutex<io::Result<HistoryWriter>>,
    start_instant: Instant,
    start_unix_us: u64,
    acknowledged_count: AtomicU64,
}

impl HistoryLog {
    /// Fails if `path` exists, because a history cannot be recorded again.
    pub fn create(path: &Path, header: &Header) -> io::Result<HistoryLog> {
        Ok(HistoryLog {
            writer: Mutex::new(Ok(HistoryWriter::new(File::create_new(path)?, header)?)),
            start_instant: Instant::now(),
            start_unix_us: SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?.as_micros() as u64,
            acknowledged_count: AtomicU64::new(0),
        })
    }

    /// Unix time, read once and then advanced by the monotonic clock.
    pub fn get_time_us(&self) -> u64 {
        self.start_unix_us + self.start_instant.elapsed().as_micros() as u64
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count.load(Ordering::Relaxed)
    }

    pub fn append_event(&self, event: &Event) {
        if matches!(event, Event::Update(update) if update.outcome == Outcome::Acknowledged) {
            self.acknowledged_count.fetch_add(1, Ordering::Relaxed);
        }
        let mut writer = lock_mutex(&self.writer);
        if let Ok(Err(error)) = writer.as_mut().map(|writer| writer.write_event(event)) {
            *writer = Err(error);
        }
    }

    /// Flushes the file, or returns the first write error.
    pub fn close_file(&self) -> io::Result<()> {
        let writer =
            std::mem::replace(&mut *lock_mutex(&self.writer), Err(io::Error::other("the history file is closed")));
        writer?.finish_history().map(drop)
    }
}
