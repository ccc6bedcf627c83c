//! Queues the saved entries of other regions that did not fit into memory at the start, once the replica runs.
//!
//! Their region may be lost. The running replica reaches the entries that make keys final, and can therefore evict.

use std::sync::{Arc, Mutex};

use latchdb_command::{ClusterId, Frontier};
use latchdb_disk::{DataDirectory, FileSystem};
use latchdb_store::{ColdJob, ColdLane};
use latchdb_stream::Entry;

use super::remote_log::{FILE_PREFIX, RemoteRecord};
use super::remote_record::{format_file_name, read_record};
use crate::state::ReplicatedState;

/// One read ends with the record that reaches this size.
const READ_BYTES: u64 = 1 << 20;
/// A read starts while the inbox has less than this fraction of its limit, and of the memory limit.
const INBOX_DIVISOR: u64 = 8;

struct Cursor {
    /// The unread files, last first.
    numbers: Vec<u64>,
    offset: u64,
    records: Vec<RemoteRecord>,
}

impl Cursor {
    fn read_records(&mut self, directory: &DataDirectory, cluster_id: ClusterId) {
        let Some(&number) = self.numbers.last() else { return };
        let file = directory.open_file(&format_file_name(FILE_PREFIX, number)).ok().flatten();
        let end_offset = self.offset + READ_BYTES;
        while self.offset < end_offset {
            let Some(record) = file.as_ref().and_then(|file| read_record(&**file, &mut self.offset, cluster_id)) else {
                self.numbers.pop();
                self.offset = 0;
                return;
            };
            self.records.push(record);
        }
    }
}

pub(super) struct ResumedReplay {
    /// It is empty while a job has the cursor.
    cursor: Arc<Mutex<Option<Cursor>>>,
    job: Option<ColdJob>,
    /// The last entries that were passed to the inbox.
    queued: Frontier,
    max_inbox_bytes: u64,
}

impl ResumedReplay {
    /// Reads the files `numbers` from their start. The inbox ignores the applied entries.
    pub fn new(state: &ReplicatedState, numbers: &[u64], memory_limit_bytes: u64) -> ResumedReplay {
        let cursor = Cursor { numbers: numbers.iter().rev().copied().collect(), offset: 0, records: Vec::new() };
        let limit_bytes = memory_limit_bytes.min(state.get_replicator().get_delta_buffer_bytes() as u64);
        ResumedReplay {
            cursor: Arc::new(Mutex::new(Some(cursor))),
            job: None,
            queued: Frontier::default(),
            max_inbox_bytes: limit_bytes / INBOX_DIVISOR,
        }
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    fn queue_entry(&mut self, state: &mut ReplicatedState, entry: Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        state.load_remote_entry(entry);
        if state.get_replicator().has_entry(stream, sequence) {
            self.queued.join(&Frontier::from(vec![(stream, sequence)]));
        }
    }

    /// Returns whether every entry that the files can supply is applied.
    pub fn advance_replay(&mut self, directory: &Arc<DataDirectory>, state: &mut ReplicatedState) -> bool {
        let has_room = state.get_replicator().get_inbox_bytes() as u64 <= self.max_inbox_bytes;
        let Some(mut cursor) = self.cursor.lock().unwrap().take_if(|_| has_room) else { return false };
        for record in std::mem::take(&mut cursor.records) {
            if record.is_usable(state) {
                record.entries.into_iter().for_each(|entry| self.queue_entry(state, entry));
            }
        }
        let table = state.get_table();
        self.queued.retain(|stream, sequence| table.get_sequence(stream) < sequence && !table.is_closed(stream));
        if cursor.numbers.is_empty() {
            *self.cursor.lock().unwrap() = Some(cursor);
            return self.queued.is_empty();
        }
        let (directory, slot, cluster_id) = (directory.clone(), self.cursor.clone(), state.get_cluster_id());
        self.job = Some(ColdJob::new(ColdLane::Repair, move || {
            cursor.read_records(&directory, cluster_id);
            *slot.lock().unwrap() = Some(cursor);
        }));
        false
    }
}
