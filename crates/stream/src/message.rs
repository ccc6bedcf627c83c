//! What origins and proposers ask of holders, and what holders answer. No file stores a type of this module.

use std::collections::BTreeMap;
use std::ops::Range;

use latchdb_command::{Frontier, ReplicaId, StreamId};
use serde::{Deserialize, Serialize};

use crate::entry::{Batch, Close, Descriptor};
use crate::record::{Ballot, CloseValue};

/// Makes every member of the cluster an acceptor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ForcedClose {
    pub removed: Vec<ReplicaId>,
    /// A decided `Close` whose batches the proposer lacks. It is superseded if no member has them.
    pub unapplied_close: Option<Close>,
}

/// An acceptor's reply to `Prepare`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub stream: StreamId,
    pub ballot: Ballot,
    /// Whether the acceptor has not restarted since the stream opened, so that it cannot have lost a record.
    pub is_original_incarnation: bool,
    /// Empty unless the acceptor has lost its log of the stream: then the holders that it has not caught up with since.
    pub uncopied_holders: Vec<ReplicaId>,
    pub length: u64,
    /// The stored batches that the acceptor does not know to be committed. In a forced close, also those beyond a gap
    /// that another acceptor may fill.
    pub tail: Vec<Batch>,
    pub accepted: Option<(Ballot, CloseValue)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// From an origin to each holder, itself included.
    Append { descriptor: Descriptor, committed: u64, batch: Batch },
    /// `is_last_vote` says that the two other holders have logged their votes, so that one whose log has failed may
    /// vote from memory.
    Prepare { descriptor: Descriptor, ballot: Ballot, forced: Option<Box<ForcedClose>>, is_last_vote: bool },
    /// Follows the promises of a quorum.
    Accept { ballot: Ballot, value: Box<CloseValue>, is_last_vote: bool },
}

impl Request {
    pub fn get_descriptor(&self) -> Descriptor {
        match self {
            Request::Append { descriptor, .. } | Request::Prepare { descriptor, .. } => *descriptor,
            Request::Accept { value, .. } => value.close.descriptor,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The holder has on disk every batch up to `sequence` that was not committed without it.
    Appended {
        stream: StreamId,
        sequence: u64,
    },
    /// The holder, whose process is `incarnation`, stores no more batches of `stream`.
    Fenced {
        stream: StreamId,
        incarnation: u64,
    },
    Promise(Box<Promise>),
    Accepted {
        stream: StreamId,
        ballot: Ballot,
        is_original_incarnation: bool,
    },
    Rejected {
        stream: StreamId,
        promised: Ballot,
    },
    /// Answers a ballot for a stream whose `Close` is decided.
    Closed(Box<Close>),
    /// Replaces `Promise` in a forced close, since wire version 5. See `HeldStreams::list_surviving_streams`.
    ForcedPromise {
        promise: Box<Promise>,
        surviving_streams: Vec<Descriptor>,
    },
}

impl Reply {
    pub fn get_stream(&self) -> StreamId {
        match self {
            Reply::Appended { stream, .. }
            | Reply::Fenced { stream, .. }
            | Reply::Accepted { stream, .. }
            | Reply::Rejected { stream, .. } => *stream,
            Reply::Promise(promise) | Reply::ForcedPromise { promise, .. } => promise.stream,
            Reply::Closed(close) => close.descriptor.stream,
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
