//! Structural checks of decoded messages and log records.
//!
//! Peers are authenticated and frames are checksummed, so these checks guard against bugs and version skew, not against
//! a replica that lies. They establish what the rest of the crate indexes by without checking again. A batch must also match the
//! checksum of its origin, so a copy that was corrupted in some replica's memory is never stored, passed on or applied.

use latchdb_command::{Frontier, StreamId};

use crate::copies::MissingCopy;
use crate::entry::{Batch, Close, Descriptor, Entry};
use crate::membership::Membership;
use crate::message::{Promise, Reply, Request};
use crate::record::{Ballot, CloseValue, Record};

/// Leaves room to add to any sequence, timestamp, round or generation.
const MAX_NUMBER: u64 = 1 << 62;

pub fn are_in_range<const N: usize>(numbers: [u64; N]) -> bool {
    numbers.iter().all(|&number| number < MAX_NUMBER)
}

impl Membership {
    pub fn is_valid_stream(&self, stream: StreamId) -> bool {
        self.is_known(stream.get_origin())
    }

    pub fn is_valid_frontier(&self, frontier: &Frontier) -> bool {
        frontier.get_positions().iter().all(|&(stream, sequence)| self.is_valid_stream(stream) && sequence < MAX_NUMBER)
    }

    pub fn is_valid_descriptor(&self, descriptor: &Descriptor) -> bool {
        descriptor.holders[0].replica == descriptor.stream.get_origin()
            && descriptor.holders.iter().all(|holder| self.is_known(holder.replica))
            && descriptor.generation < MAX_NUMBER
    }

    pub fn is_valid_batch(&self, batch: &Batch) -> bool {
        let descriptor = batch.control.as_ref().and_then(|control| control.descriptor);
        self.is_valid_stream(batch.stream)
            && batch.is_intact()
            && are_in_range([batch.sequence.wrapping_sub(1), batch.timestamp])
            && descriptor.map(|descriptor| descriptor.stream) == (batch.sequence == 1).then_some(batch.stream)
            && batch.control.iter().all(|control| {
                descriptor.iter().chain(&control.admitted).all(|descriptor| self.is_valid_descriptor(descriptor))
                    && control.list_retirements().all(|(stream, _)| self.is_valid_stream(stream))
            })
    }

    pub fn is_valid_close(&self, close: &Close) -> bool {
        close.length < MAX_NUMBER
            && close.successor.iter().chain([&close.descriptor]).all(|descriptor| self.is_valid_descriptor(descriptor))
            && self.are_in_stream_region(close.descriptor.stream, &close.admitted)
    }

    /// Whether `descriptors` are valid, and are genesis streams or belong to the region of `stream`.
    fn are_in_stream_region(&self, stream: StreamId, descriptors: &[Descriptor]) -> bool {
        descriptors.iter().all(|descriptor| {
            self.is_valid_stream(stream)
                && self.is_valid_descriptor(descriptor)
                && (self.get_stream_region(descriptor.stream) == self.get_stream_region(stream)
                    || *descriptor == self.get_genesis_descriptor(self.get_stream_region(descriptor.stream)))
        })
    }

    fn is_valid_promise(&self, promise: &Promise) -> bool {
        promise.length < MAX_NUMBER
            && self.are_valid_batches(promise.stream, &promise.tail)
            && promise.accepted.as_ref().is_none_or(|(ballot, value)| self.is_valid_vote(ballot, Some(value)))
    }

    fn is_valid_vote(&self, ballot: &Ballot, value: Option<&CloseValue>) -> bool {
        self.is_known(ballot.proposer.replica)
            && ballot.round < MAX_NUMBER
            && value.is_none_or(|value| {
                self.is_valid_close(&value.close) && self.are_valid_batches(value.close.descriptor.stream, &value.tail)
            })
    }

    pub fn are_valid_batches(&self, stream: StreamId, batches: &[Batch]) -> bool {
        batches.iter().all(|batch| batch.stream == stream && self.is_valid_batch(batch))
    }

    pub fn are_valid_entries(&self, entries: &[Entry]) -> bool {
        entries.iter().all(|entry| match entry {
            Entry::Batch(batch) => self.is_valid_batch(batch),
            Entry::Close(close) => self.is_valid_close(close),
        })
    }

    pub fn is_valid_request(&self, request: &Request) -> bool {
        match request {
            Request::Append { descriptor, committed, batch } => {
                self.is_valid_descriptor(descriptor)
                    && *committed < batch.sequence
                    && self.are_valid_batches(descriptor.stream, std::slice::from_ref(batch))
            }
            Request::Prepare { descriptor, ballot, forced, .. } => {
                let unapplied_close = forced.as_ref().and_then(|forced| forced.unapplied_close.as_ref());
                self.is_valid_descriptor(descriptor)
                    && self.is_valid_vote(ballot, None)
                    && unapplied_close.is_none_or(|close| close.descriptor == *descriptor && self.is_valid_close(close))
            }
            Request::Accept { ballot, value, .. } => self.is_valid_vote(ballot, Some(value)),
        }
    }

    pub fn is_valid_reply(&self, reply: &Reply) -> bool {
        match reply {
            Reply::Fenced { .. } | Reply::Accepted { .. } => true,
            Reply::Appended { stream, sequence } => self.is_valid_stream(*stream) && *sequence < MAX_NUMBER,
            Reply::Promise(promise) => self.is_valid_promise(promise),
            Reply::ForcedPromise { promise, surviving_streams } => {
                self.is_valid_promise(promise) && self.are_in_stream_region(promise.stream, surviving_streams)
            }
            Reply::Rejected { promised, .. } => self.is_valid_vote(promised, None),
            Reply::Closed(close) => self.is_valid_close(close),
        }
    }

    pub fn is_valid_copy(&self, copy: &MissingCopy) -> bool {
        match copy {
            MissingCopy::Batches { descriptor, source, .. } => {
                self.is_valid_descriptor(descriptor) && self.is_known(*source)
            }
            MissingCopy::Close(close) => self.is_valid_close(close),
            MissingCopy::Checkpoint | MissingCopy::MajorityCheckpoint => true,
        }
    }

    pub fn is_valid_record(&self, record: &Record) -> bool {
        match record {
            Record::Batch { batch, committed, descriptor } => {
                self.is_valid_batch(batch)
                    && *committed < MAX_NUMBER
                    && descriptor.iter().all(|own| own.stream == batch.stream && self.is_valid_descriptor(own))
            }
            Record::Promise { descriptor, ballot, .. } => {
                self.is_valid_descriptor(descriptor) && self.is_valid_vote(ballot, None)
            }
            Record::Accept { ballot, value } => self.is_valid_vote(ballot, Some(value)),
            Record::Close(close) => self.is_valid_close(close),
            Record::Removed(_) | Record::Probe => true,
        }
    }
}
