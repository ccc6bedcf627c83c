//! The streams that this replica holds: their batches, and its votes on their `Close`.
//!
//! Memory mirrors the log. A reply that vouches for a record is sent only after the record is synced. The one
//! exception is the last of three votes; see `Quorum::Holders`.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId, StreamId};
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::context::Context;
use crate::entry::{Batch, Close, Descriptor, Entry};
use crate::message::{Ballot, CloseValue, Message, Promise};

/// These cover the batches that an origin has committed, and that may still be on their way out of its region.
const MAX_LAST_BATCH_COUNT: u64 = 16;
const MAX_LAST_BATCH_BYTES: usize = 64 << 10;

/// A log record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Default)]
pub(crate) struct HeldStream {
    /// Unknown after a restart if the first batch was truncated; the stream table has it then.
    pub descriptor: Option<Descriptor>,
    batches: BTreeMap<u64, Batch>,
    /// The number of batches that are known to be committed.
    committed: u64,
    pub promised: Ballot,
    pub promised_at: Micros,
    accepted: Option<(Ballot, CloseValue)>,
    pub close: Option<Close>,
    /// Set by a forced close, whose length is the longest applied prefix: no batch may be applied until it is decided.
    is_frozen: bool,
    byte_count: usize,
}

impl HeldStream {
    pub fn is_fenced(&self) -> bool {
        self.promised.round > 0 || self.close.is_some()
    }

    /// Returns the consecutive stored batches that follow `sequence`.
    fn list_batches_after(&self, sequence: u64) -> impl Iterator<Item = &Batch> {
        let stored = self.batches.range(sequence + 1..).zip(sequence + 1..);
        stored.take_while(|((sequence, _), expected)| **sequence == *expected).map(|((_, batch), _)| batch)
    }

    fn get_length(&self) -> u64 {
        self.committed + self.list_batches_after(self.committed).count() as u64
    }

    fn insert_batch(&mut self, batch: Batch) {
        self.byte_count += batch.get_size();
        self.byte_count -= self.batches.insert(batch.sequence, batch).map_or(0, |replaced| replaced.get_size());
    }

    fn raise_committed(&mut self, committed: u64) {
        self.committed = self.committed.max(committed);
    }
}

pub(crate) struct HeldStreams {
    streams: BTreeMap<StreamId, HeldStream>,
    /// Whether the data directory comes from the initialization of its region. Without this rule, wiping three
    /// directories would let their replicas close a genesis stream a second time.
    may_vote_on_genesis: bool,
}

impl HeldStreams {
    pub fn new(may_vote_on_genesis: bool) -> HeldStreams {
        HeldStreams { streams: BTreeMap::new(), may_vote_on_genesis }
    }

    pub fn get_stream(&self, stream: StreamId) -> Option<&HeldStream> {
        self.streams.get(&stream)
    }

    pub fn list_streams(&self) -> impl Iterator<Item = (StreamId, &HeldStream)> {
        self.streams.iter().map(|(&stream, held)| (stream, held))
    }

    /// Returns the size of the stored batches whose origin satisfies `is_included`.
    pub fn get_byte_count(&self, is_included: impl Fn(ReplicaId) -> bool) -> usize {
        self.list_streams()
            .filter(|(stream, _)| is_included(stream.get_origin()))
            .map(|(_, held)| held.byte_count)
            .sum()
    }

    pub fn is_acceptor(&self, descriptor: &Descriptor, is_forced: bool) -> bool {
        is_forced || self.may_vote_on_genesis || !descriptor.is_genesis()
    }

    pub fn is_frozen(&self, stream: StreamId) -> bool {
        self.streams.get(&stream).is_some_and(|held| held.is_frozen && held.close.is_none())
    }

    /// Returns the entry at `sequence` if it is stored and known to be committed.
    pub fn get_committed_entry(&self, stream: StreamId, sequence: u64) -> Option<Entry> {
        let held = self.streams.get(&stream)?;
        match held.close {
            Some(close) if sequence == close.length + 1 => Some(Entry::Close(Box::new(close))),
            _ if sequence <= held.committed => held.batches.get(&sequence).cloned().map(Entry::Batch),
            _ => None,
        }
    }

    /// Returns the stored ones of the last batches before `close`, oldest first, within the two limits.
    pub fn list_last_batches(&self, close: &Close) -> Vec<Batch> {
        let Some(held) = self.streams.get(&close.descriptor.stream) else { return Vec::new() };
        let newest_first =
            held.batches.range(close.length.saturating_sub(MAX_LAST_BATCH_COUNT - 1)..=close.length).rev();
        let mut byte_count = 0;
        let is_within_limit = |batch: &&Batch| {
            byte_count += batch.get_size();
            byte_count <= MAX_LAST_BATCH_BYTES
        };
        let mut batches = Vec::from_iter(newest_first.map(|(_, batch)| batch).take_while(is_within_limit).cloned());
        batches.reverse();
        batches
    }

    pub fn raise_committed(&mut self, stream: StreamId, committed: u64) {
        if let Some(held) = self.streams.get_mut(&stream) {
            held.raise_committed(committed);
        }
    }

    /// Updates memory from a record that is being written or replayed.
    pub fn apply_record(&mut self, record: Record) {
        if matches!(record, Record::Removed(_) | Record::Probe) {
            return;
        }
        let held = self.streams.entry(record.get_position().0).or_default();
        match record {
            Record::Batch { batch, committed, descriptor } => {
                held.descriptor = held.descriptor.or(descriptor.as_deref().copied());
                held.insert_batch(batch);
                held.raise_committed(committed);
            }
            Record::Promise { descriptor, ballot, is_forced } => {
                held.descriptor = Some(descriptor);
                held.promised = held.promised.max(ballot);
                held.is_frozen |= is_forced;
            }
            Record::Accept { ballot, value } => {
                held.descriptor = Some(value.close.descriptor);
                held.promised = held.promised.max(ballot);
                value.tail.iter().for_each(|batch| held.insert_batch(batch.clone()));
                held.accepted = Some((ballot, *value));
            }
            Record::Close(close) => {
                held.descriptor = Some(close.descriptor);
                held.committed = close.length;
                held.close = Some(*close);
            }
            Record::Removed(_) | Record::Probe => {}
        }
    }

    fn write_record(&mut self, context: &mut Context, record: Record) {
        context.outbox.write_record(record.clone());
        self.apply_record(record);
    }

    /// Logs the vote `record`. While the log has failed, only memory gets it.
    fn record_vote(&mut self, context: &mut Context, record: Record) {
        if context.status.can_vote { self.write_record(context, record) } else { self.apply_record(record) }
    }

    pub fn find_close(&self, context: &Context, stream: StreamId) -> Option<Close> {
        context.table.get_close(stream).or_else(|| self.streams.get(&stream)?.close)
    }

    /// Logs a decided `close` of a stream that this replica holds. Returns whether it is new.
    pub fn record_close(&mut self, context: &mut Context, close: &Close) -> bool {
        let is_new = self.streams.get(&close.descriptor.stream).is_some_and(|held| held.close.is_none());
        if is_new {
            self.write_record(context, Record::Close(Box::new(*close)));
        }
        is_new
    }

    pub fn handle_append(&mut self, context: &mut Context, descriptor: Descriptor, committed: u64, batch: Batch) {
        let (stream, origin) = (descriptor.stream, descriptor.stream.get_origin());
        // A later incarnation cannot know what an earlier one promised.
        if !descriptor.holders.contains(&context.get_identity())
            || context.table.get_close(stream).is_some()
            || self.streams.get(&stream).is_some_and(HeldStream::is_fenced)
        {
            let incarnation = context.status.incarnation;
            return context.outbox.send_message(origin, Message::Fenced { stream, incarnation });
        }
        let is_full = self.get_byte_count(|_| true) > context.settings.log_limit_bytes;
        if !context.status.can_vote || (is_full && origin != context.replica) {
            return;
        }
        let held = self.streams.entry(stream).or_default();
        held.descriptor = Some(descriptor);
        held.raise_committed(committed);
        // A committed batch is still stored, since this replica applies it from here.
        if batch.sequence <= held.get_length() + 1 && !held.batches.contains_key(&batch.sequence) {
            let committed = held.committed;
            let descriptor = (committed == 0).then(|| Box::new(descriptor));
            self.write_record(context, Record::Batch { batch, committed, descriptor });
        }
        let sequence = self.streams[&stream].get_length();
        context.outbox.send_after_sync(origin, Message::Appended { stream, sequence });
    }

    /// Answers a ballot that cannot be granted. Returns whether `ballot` may proceed.
    fn check_ballot(
        &mut self,
        context: &mut Context,
        descriptor: &Descriptor,
        ballot: Ballot,
        is_forced: bool,
        is_last_vote: bool,
    ) -> bool {
        let (stream, proposer) = (descriptor.stream, ballot.proposer.replica);
        if let Some(close) = self.find_close(context, stream) {
            let entries = vec![Entry::Close(Box::new(close))];
            context.outbox.send_message(proposer, Message::Frame { entries, commit: None });
            return false;
        }
        if !(self.is_acceptor(descriptor, is_forced) && (context.status.can_vote || (is_last_vote && !is_forced))) {
            return false;
        }
        let held = self.streams.entry(stream).or_default();
        if ballot < held.promised {
            context.outbox.send_message(proposer, Message::Rejected { stream, promised: held.promised });
            return false;
        }
        held.promised_at = context.now;
        true
    }

    pub fn handle_prepare(
        &mut self,
        context: &mut Context,
        descriptor: Descriptor,
        ballot: Ballot,
        is_forced: bool,
        is_last_vote: bool,
    ) {
        if !self.check_ballot(context, &descriptor, ballot, is_forced, is_last_vote) {
            return;
        }
        let stream = descriptor.stream;
        self.record_vote(context, Record::Promise { descriptor, ballot, is_forced });
        let applied = context.table.get_sequence(stream);
        self.raise_committed(stream, applied);
        let held = &self.streams[&stream];
        let (length, tail) = if is_forced {
            // No other copy may exist, so the promise covers only what this disk could supply after a restart.
            let checkpointed = context.checkpoint.get_sequence(stream);
            let length = checkpointed + held.list_batches_after(checkpointed).count() as u64;
            if length < applied {
                return context.request_checkpoint();
            }
            // Committed batches are fetched from this log. After a restart they could exceed the size of a message.
            (
                length,
                held.batches
                    .range(applied.max(held.committed.min(length)) + 1..)
                    .map(|(_, batch)| batch.clone())
                    .collect(),
            )
        } else {
            (held.get_length(), held.list_batches_after(held.committed).cloned().collect())
        };
        let promise = Promise {
            stream,
            ballot,
            is_certain: descriptor.holders.contains(&context.get_identity()),
            length,
            tail,
            accepted: held.accepted.clone(),
        };
        send_vote(context, ballot, Message::Promise(Box::new(promise)));
    }

    pub fn handle_accept(&mut self, context: &mut Context, ballot: Ballot, value: Box<CloseValue>, is_last_vote: bool) {
        let descriptor = value.close.descriptor;
        let is_forced = self.is_frozen(descriptor.stream);
        if self.check_ballot(context, &descriptor, ballot, is_forced, is_last_vote) {
            self.record_vote(context, Record::Accept { ballot, value });
            let is_certain = descriptor.holders.contains(&context.get_identity());
            send_vote(context, ballot, Message::Accepted { stream: descriptor.stream, ballot, is_certain });
        }
    }

    /// Frees what `frontier` covers. A position of `u64::MAX` covers the stream's `Close` and the votes on it.
    pub fn truncate(&mut self, frontier: &Frontier) {
        self.streams.retain(|&stream, held| {
            let position = frontier.get_sequence(stream);
            while let Some(entry) = held.batches.first_entry().filter(|entry| *entry.key() <= position) {
                held.byte_count -= entry.remove().get_size();
            }
            position != u64::MAX
        });
    }

    /// Whether `truncate` would free anything if this replica's own `checkpoint` were the only limit.
    pub fn has_truncatable_records(&self, context: &Context, checkpoint: &Frontier) -> bool {
        self.list_streams().any(|(stream, held)| {
            let position = checkpoint.get_sequence(stream);
            held.batches.first_key_value().is_some_and(|(&first, _)| first <= position)
                || context.table.get_close(stream).is_some_and(|close| close.length < position)
        })
    }
}

/// Call after `record_vote`.
fn send_vote(context: &mut Context, ballot: Ballot, vote: Message) {
    if context.status.can_vote {
        context.outbox.send_after_sync(ballot.proposer.replica, vote);
    } else {
        context.outbox.send_message(ballot.proposer.replica, vote);
    }
}
