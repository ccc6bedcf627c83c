//! The entries of a stream: batches, then one `Close`.

mod checksum;

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::{ReplicaId, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::log_id::LogId;
use crate::watermark::{Scope, StreamBounds};

/// One process of a replica. Incarnation 0 names a replica that the origin of a stream had not heard from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    pub replica: ReplicaId,
    pub incarnation: u64,
}

/// What is fixed when a stream opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Descriptor {
    pub stream: StreamId,
    /// Less than the generation of the stream's successor, so that a chain of `Close` records ends in an open stream.
    pub generation: u64,
    /// The origin and its two mirrors, in three failure groups of one region.
    ///
    /// In a region of two failure groups, the second mirror repeats the first, with incarnation 0. Such a stream has two
    /// holders, and every commit and every quorum needs the logs of both.
    pub holders: [Holder; 3],
}

impl Descriptor {
    /// A genesis stream has no batches. Its `Close` names the first counted stream of its region.
    pub fn is_genesis(&self) -> bool {
        self.generation == 0
    }

    pub fn find_holder(&self, replica: ReplicaId) -> Option<usize> {
        self.holders.iter().position(|holder| holder.replica == replica)
    }

    /// Returns the holders that the origin had heard from. The others are sent no batch.
    pub fn list_known_holders(&self) -> impl Iterator<Item = Holder> {
        self.holders.into_iter().filter(|holder| holder.incarnation != 0)
    }

    /// Whether `process` belongs to a holder, and demonstrably has another log than when the stream opened.
    pub fn has_lost_log(&self, process: Holder) -> bool {
        let log_id = LogId::from_incarnation(process.incarnation);
        log_id != LogId::UNKNOWN
            && self.list_known_holders().any(|holder| {
                holder.replica == process.replica && LogId::from_incarnation(holder.incarnation) != log_id
            })
    }

    /// Returns each holder once.
    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        let mut replicas = self.holders.map(|holder| holder.replica).to_vec();
        replicas.dedup();
        replicas
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    pub stream: StreamId,
    /// Starts at 1.
    pub sequence: u64,
    /// Greater than every timestamp that the origin had applied.
    pub timestamp: Timestamp,
    /// The origin's global and regional watermarks, as distances below `timestamp`, which encode in fewer bytes.
    pub watermark_lags: [u64; 2],
    pub has_sealable_update: bool,
    pub control: Option<Arc<Control>>,
    pub payload: Bytes,
    /// The origin's result of `compute_checksum`. Batches from before wire version 6 have none.
    pub checksum: Option<[u8; 4]>,
}

impl Batch {
    /// The approximate size of a batch in memory, without its payload.
    const OVERHEAD_BYTES: usize = 128;

    pub fn get_bounds(&self, scope: Scope) -> StreamBounds {
        StreamBounds {
            timestamp: self.timestamp,
            watermark: self.timestamp.saturating_sub(self.watermark_lags[scope.get_index()]),
        }
    }

    pub fn clone_header(&self) -> Batch {
        Batch { control: self.control.clone(), payload: Bytes::new(), ..*self }
    }

    pub fn get_size(&self) -> usize {
        Self::OVERHEAD_BYTES + self.payload.len()
    }
}

/// Changes to the set of streams that a batch carries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Control {
    /// Present in the first batch of a stream.
    pub descriptor: Option<Descriptor>,
    /// Streams that count from this batch on, and inherit its timestamp and watermarks.
    pub admitted: Vec<Descriptor>,
    /// Closed streams of the same region that must be applied before this batch. A frontier that includes this batch
    /// implies them, so it omits them. Since wire version 6, each appears twice in a row, and its fingerprint follows.
    pub retired: Vec<StreamId>,
}

impl Control {
    /// Returns each stream of `retired`, with the fingerprint that it had at the origin.
    pub fn list_retirements(&self) -> impl Iterator<Item = (StreamId, Option<u64>)> {
        let mut items = self.retired.iter().copied().peekable();
        std::iter::from_fn(move || {
            let stream = items.next()?;
            Some((stream, items.next_if_eq(&stream).and_then(|_| Some(items.next()?.0))))
        })
    }
}

/// The last entry of a stream, at sequence `length + 1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedClose", into = "EncodedClose")]
pub struct Close {
    pub descriptor: Descriptor,
    pub length: u64,
    /// `None` only if every replica of the region is destroyed.
    pub successor: Option<Descriptor>,
    /// Why committed batches may have followed `length`, if they may.
    pub loss: Option<Loss>,
    /// Whether `length` rests on the disks of restarted holders, so that an undetected rollback may have shortened the
    /// stream. A `Close` with a `loss`, of a genesis stream, or from before wire version 6 is never marked.
    pub is_unverified: bool,
    /// The streams of the same region that lost entries may have named. Like the successor, they inherit this stream's
    /// bounds, so that finality waits for their updates.
    pub admitted: Vec<Descriptor>,
}

impl Close {
    /// The approximate size in memory, without `admitted`. Replicas of all releases add it to a stream's byte count.
    const OVERHEAD_BYTES: usize = 152;

    /// Returns the admitted streams and the successor.
    pub fn list_named_streams(&self) -> impl Iterator<Item = &Descriptor> {
        self.admitted.iter().chain(&self.successor)
    }

    /// Whether this `Close` replaces `earlier`, which no replica can apply because some of its batches are lost.
    pub fn supersedes(&self, earlier: &Close) -> bool {
        self.loss.is_some() && self.length < earlier.length
    }
}

/// How a stream has lost the logs of two holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Loss {
    /// An operator has removed both before wire version 5, and thereby accepted the loss.
    Declared,
    /// At least one of them is a member that has returned without its log.
    Detected,
    /// An operator has removed both. It replaces `Declared` since wire version 5.
    Destroyed,
}

impl Loss {
    /// Whether the stream limits finality until an operator accepts the loss.
    pub fn needs_acceptance(self) -> bool {
        self != Loss::Declared
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedClose(Descriptor, u64, EncodedEnding);

/// In postcard, the first two variants are the `Option<Descriptor>` that storage version 1 has here.
#[derive(Serialize, Deserialize)]
enum EncodedEnding {
    NoSuccessor,
    Successor(Descriptor),
    Lossy(Loss, Option<Descriptor>),
    /// Since wire version 5.
    Admitting(Option<Loss>, Option<Descriptor>, Vec<Descriptor>),
    /// Since wire version 6.
    Unverified(Option<Descriptor>),
}

impl From<Close> for EncodedClose {
    fn from(close: Close) -> EncodedClose {
        let ending = match (close.loss, close.successor) {
            (loss, successor) if !close.admitted.is_empty() => {
                EncodedEnding::Admitting(loss, successor, close.admitted)
            }
            (None, successor) if close.is_unverified => EncodedEnding::Unverified(successor),
            (None, None) => EncodedEnding::NoSuccessor,
            (None, Some(successor)) => EncodedEnding::Successor(successor),
            (Some(loss), successor) => EncodedEnding::Lossy(loss, successor),
        };
        EncodedClose(close.descriptor, close.length, ending)
    }
}

impl From<EncodedClose> for Close {
    fn from(EncodedClose(descriptor, length, ending): EncodedClose) -> Close {
        let is_unverified = matches!(ending, EncodedEnding::Unverified(_));
        let (loss, successor, admitted) = match ending {
            EncodedEnding::Unverified(successor) => (None, successor, Vec::new()),
            EncodedEnding::NoSuccessor => (None, None, Vec::new()),
            EncodedEnding::Successor(successor) => (None, Some(successor), Vec::new()),
            EncodedEnding::Lossy(loss, successor) => (Some(loss), successor, Vec::new()),
            EncodedEnding::Admitting(loss, successor, admitted) => (loss, successor, admitted),
        };
        Close { descriptor, length, successor, loss, is_unverified, admitted }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Entry {
    Batch(Batch),
    Close(Box<Close>),
}

impl Entry {
    pub fn get_stream(&self) -> StreamId {
        match self {
            Entry::Batch(batch) => batch.stream,
            Entry::Close(close) => close.descriptor.stream,
        }
    }

    pub fn get_sequence(&self) -> u64 {
        match self {
            Entry::Batch(batch) => batch.sequence,
            Entry::Close(close) => close.length + 1,
        }
    }

    pub fn get_size(&self) -> usize {
        match self {
            Entry::Batch(batch) => batch.get_size(),
            Entry::Close(close) => Close::OVERHEAD_BYTES + size_of_val(&close.admitted[..]),
        }
    }
}
