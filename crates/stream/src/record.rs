//! What a holder logs. The encoding is positional, so new variants go last.

use std::collections::BTreeMap;
use std::ops::Range;

use latchdb_command::{Frontier, ReplicaId, StreamId};
use serde::{Deserialize, Serialize};

use crate::entry::{Batch, Close, Descriptor};
use crate::message::{Ballot, CloseValue};

/// A log record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    Batch {
        batch: Batch,
        committed: u64,
        /// Present while no batch is committed. If the first record is corrupt, no peer may know of the stream.
        descriptor: Option<Box<Descriptor>>,
    },
    Promise {
        descriptor: Descriptor,
        ballot: Ballot,
        is_forced: bool,
    },
    Accept {
        ballot: Ballot,
        value: Box<CloseValue>,
    },
    Close(Box<Close>),
    /// Every removed member. The newest such record is never obsolete.
    Removed(Vec<ReplicaId>),
    /// Tests whether a failed log works again.
    Probe,
}

impl Record {
    /// Groups the `Removed` records. Real streams have a nonzero number, and genesis streams a low origin.
    pub(crate) const REMOVED_STREAM: StreamId = StreamId(u64::MAX - 1);

    /// Returns the stream of the record, and the position that truncation must reach before it is obsolete.
    pub fn get_position(&self) -> (StreamId, u64) {
        match self {
            Record::Batch { batch, .. } => (batch.stream, batch.sequence),
            Record::Promise { descriptor, .. } => (descriptor.stream, u64::MAX),
            Record::Accept { value, .. } => (value.close.descriptor.stream, u64::MAX),
            Record::Close(close) => (close.descriptor.stream, u64::MAX),
            Record::Removed(removed) => (Self::REMOVED_STREAM, removed.len() as u64),
            Record::Probe => (Self::REMOVED_STREAM, 0),
        }
    }
}

/// The records of one stream in one log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedEntries {
    pub batches: Vec<Range<u64>>,
    pub has_close: bool,
}

/// What one replica has synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub checkpoint: Frontier,
    /// Whether `checkpoint` counts toward a majority; see `may_report_checkpoint`.
    pub is_voter: bool,
    pub log: BTreeMap<StreamId, LoggedEntries>,
}
