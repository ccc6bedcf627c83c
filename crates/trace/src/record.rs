//! The records, and the bounded buffer between the recording threads and the file.

use std::sync::Mutex;

use crate::Position;

/// 10 MiB. The buffer fills only while the disk of the trace file stalls.
const MAX_BUFFERED_RECORDS: usize = 1 << 18;
pub(crate) const RECORD_BYTES: usize = 40;

#[derive(Clone, Copy)]
pub enum Kind {
    /// The time is that of the submission of the oldest request. The value is its wait for the engine.
    OldestRequest = 1,
    /// The time is the mean over the requests of the batch. The value is their mean wait for the engine.
    MeanRequest,
    /// The value is the size of the payload.
    Cut,
    LogStart,
    LogEnd,
    Commit,
    Queued,
    Written,
    Read,
    Handled,
    InOrder,
    RemoteWriteStart,
    RemoteWriteEnd,
    Durable,
    /// The first outputs after the join of the urgent section.
    Applied,
    BulkApplied,
    /// The first own batch with a timestamp at or beyond a virtual seal. The value is that timestamp.
    TimestampCut,
    /// The same for the watermark that the batch carries.
    WatermarkCut,
    /// The commit of a batch of the two previous kinds.
    CrossingCommit,
    /// The value is the index of a virtual seal, and the position is the last batch that it waited for.
    WatermarkReached,
    FinalityReached,
    /// The first read of a batch of the two previous kinds.
    CrossingRead,
    /// The time is the end, the sequence is the duration, and the value is the CPU time.
    SlowTurn,
    /// The time is the end, the sequence is the duration, and the hop is the `LogKind`.
    SlowSync,
    /// Cumulative, by `LogKind`: the sequence is the time in writes, and the value is their number.
    SyncTotal,
    /// The value is an interval, and the hop is its index in `set_intervals`.
    Interval,
    /// The sequence is the time from the engine's answer to a waiting query until the client's thread has it.
    ReplyDelay,
    /// The value is the number of records that did not fit into the buffer.
    Dropped,
}

#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub time: u64,
    pub kind: Kind,
    pub position: Position,
    pub value: u64,
    pub hop: u8,
    pub peer: u16,
}

#[derive(Default)]
pub(crate) struct Buffer {
    pub records: Vec<Record>,
    pub dropped_count: u64,
}

static BUFFER: Mutex<Buffer> = Mutex::new(Buffer { records: Vec::new(), dropped_count: 0 });

impl Record {
    pub fn new(time: u64, kind: Kind, position: Position) -> Record {
        Record { time, kind, position, value: 0, hop: 0, peer: 0 }
    }

    pub fn submit(self) {
        BUFFER.lock().unwrap().push_record(self);
    }

    /// Returns five little-endian `u64`.
    pub fn encode(&self) -> impl Iterator<Item = u8> + use<> {
        let fields = self.kind as u64 | u64::from(self.hop) << 8 | u64::from(self.peer) << 16;
        [self.time, self.position.0, self.position.1, self.value, fields].into_iter().flat_map(u64::to_le_bytes)
    }
}

impl Buffer {
    fn push_record(&mut self, record: Record) {
        if self.records.len() < MAX_BUFFERED_RECORDS {
            self.records.push(record);
        } else {
            self.dropped_count += 1;
        }
    }
}

pub(crate) fn take_buffer() -> Buffer {
    std::mem::take(&mut *BUFFER.lock().unwrap())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_buffer_counts_the_records_that_it_drops() {
        let mut buffer = Buffer::default();
        (0..MAX_BUFFERED_RECORDS + 3).for_each(|_| buffer.push_record(Record::new(1, Kind::Cut, (2, 3))));
        assert_eq!((buffer.records.len(), buffer.dropped_count), (MAX_BUFFERED_RECORDS, 3));
    }
}
