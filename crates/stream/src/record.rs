//! What a holder logs. The encoding is positional, so new variants go last.

use latchdb_command::{ReplicaId, StreamId};
use serde::{Deserialize, Serialize};

use crate::entry::{Batch, Close, Descriptor, Holder};

/// Orders the attempts to close a stream. Round 0 is below every real ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub proposer: Holder,
}

/// A proposed `Close`, with the batches below its length that may be on one disk only.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CloseValue {
    pub close: Close,
    pub tail: Vec<Batch>,
}

/// A log record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    Batch {
        batch: Batch,
        committed: u64,
        /// Present in a holder's first record, and while no batch is committed. If the first record is corrupt, no peer may
        /// know of the stream.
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

    pub fn list_batches(&self) -> &[Batch] {
        match self {
            Record::Batch { batch, .. } => std::slice::from_ref(batch),
            Record::Accept { value, .. } => &value.tail,
            _ => &[],
        }
    }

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
