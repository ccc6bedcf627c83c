//! The streams that this replica holds: their batches, and its votes on their `Close`.
//!
//! Memory mirrors the log. A reply that vouches for a record is sent only after the record is synced. The one
//! exception is the last of three votes; see `Quorum::Holders`.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use latchdb_command::{Frontier, ReplicaId, StreamId};
use rangemap::RangeSet;

use crate::checksummed::Checksummed;
use crate::entry::{Batch, Close, Descriptor, Entry, Holder};
use crate::log_history::LogHistory;
use crate::loss::list_uncopied_holders;
use crate::membership::Membership;
use crate::message::{DiskReport, LoggedEntries, Promise, Reply, Request};
use crate::record::{Ballot, CloseValue, Record};
use crate::table::StreamTable;
use crate::truncated_batches::TruncatedBatches;
use crate::witness::{CloseProgress, WitnessedPrefix};

/// What a holder reads about its own process.
#[derive(Clone, Copy)]
pub struct HolderState<'a> {
    pub identity: Holder,
    /// An identity that this process has replaced by choice, and of which it has lost no record.
    pub previous_identity: Option<Holder>,
    pub is_log_working: bool,
    /// Whether it stores no more batches of other origins.
    pub is_log_full: bool,
    pub table: &'a StreamTable,
    /// The frontier of its synced checkpoint.
    pub checkpoint: &'a Frontier,
    pub history: &'a LogHistory,
    /// What the reachable members have of the stream of a ballot, or `None` until they have reported that. A process
    /// that the stream names has lost no record, and needs no report.
    pub witnessed: Option<WitnessedPrefix>,
}

impl HolderState<'_> {
    /// Whether this process has every record that it has made as one of `holders`.
    fn is_original_holder(&self, holders: &[Holder]) -> bool {
        holders.iter().any(|&holder| holder == self.identity || Some(holder) == self.previous_identity)
    }
}

/// What the caller must do for a request. A reply goes to the sender of the request.
#[must_use]
#[derive(Debug, PartialEq, Eq)]
pub enum Effect {
    None,
    /// The reply depends on no record, and may be sent at once.
    Reply(Reply),
    /// Append `record`, if any, and send `reply` once every record so far is synced.
    ReplyAfterSync {
        record: Option<Record>,
        reply: Reply,
    },
    /// Append `record`, and write a checkpoint. Only then can a repetition of the request be answered.
    Checkpoint {
        record: Record,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct HeldStream {
    /// Unknown after a restart if the first batch was truncated; the stream table has it then.
    descriptor: Option<Descriptor>,
    batches: BTreeMap<u64, Batch>,
    /// The number of batches that are known to be committed.
    committed: u64,
    /// The last batch that was stored before any vote, or as a committed copy. The tail of an accepted value does not count,
    /// since a later ballot can discard that.
    appended: u64,
    /// At the origin's replica, the sequences that it and either mirror have reported to `record_sync`.
    synced: [u64; 2],
    promised: Ballot,

    accepted: Option<(Ballot, CloseValue)>,
    close: Checksummed<Option<Close>>,
    /// Set by a forced close, whose length is the longest applied prefix: no batch may be applied until it is decided.
    is_frozen: bool,
    /// Whether `accepted` followed a forced promise.
    is_accept_forced: bool,
    /// The number of batches that some member has reported to have on disk.
    batch_limit: u64,
    byte_count: usize,
    /// The part of `batches` and `close` that the log is known to have. That is all of it, unless a write has failed.
    logged_batches: RangeSet<u64>,
    is_close_logged: bool,
}

impl HeldStream {
    fn is_fenced(&self) -> bool {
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
        self.logged_batches.insert(batch.sequence..batch.sequence + 1);
        self.byte_count += batch.get_size();
        self.byte_count -= self.batches.insert(batch.sequence, batch).map_or(0, |replaced| replaced.get_size());
    }

    fn raise_committed(&mut self, committed: u64) {
        self.committed = self.committed.max(committed);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeldStreams {
    streams: BTreeMap<StreamId, HeldStream>,
    /// Whether the operator has permitted this replica to start its region. Without this rule, wiping three directories
    /// would let their replicas close a genesis stream a second time. The last of three votes needs no permit, as it
    /// needs no log. A forced ballot needs every member, so only its proposer needs one.
    may_vote_on_genesis: bool,
}

impl HeldStreams {
    pub fn new(may_vote_on_genesis: bool) -> HeldStreams {
        HeldStreams { streams: BTreeMap::new(), may_vote_on_genesis }
    }

    pub fn list_streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    pub fn list_descriptors(&self) -> impl Iterator<Item = Descriptor> {
        self.streams.values().filter_map(|held| held.descriptor)
    }

    /// Returns the other streams of the region of `stream` that this replica holds or has in `table`. A lost entry of
    /// `stream` may have made any of them counted. That includes closed ones, which another replica may not have applied,
    /// and counted ones, whose remaining admission may have higher bounds than the lost one. It also includes the genesis
    /// streams of the regions that were added later, which any region may have admitted.
    pub fn list_surviving_streams(
        &self,
        table: &StreamTable,
        membership: &Membership,
        stream: StreamId,
    ) -> Vec<Descriptor> {
        let region = membership.get_stream_region(stream);
        let unapplied = self
            .list_descriptors()
            .filter(|held| table.get_stream(held.stream).is_none() && !table.is_forgotten(held.stream));
        let known = table.get_streams().iter().map(|state| state.descriptor).chain(unapplied);
        known
            .filter(|other| {
                other.stream != stream && !other.is_genesis() && membership.get_stream_region(other.stream) == region
            })
            .chain(table.list_added_regions().filter(|genesis| genesis.stream != stream))
            .collect()
    }

    /// Returns the size of the stored batches whose origin satisfies `is_included`.
    pub fn get_byte_count(&self, is_included: impl Fn(ReplicaId) -> bool) -> usize {
        self.streams
            .iter()
            .filter(|(stream, _)| is_included(stream.get_origin()))
            .map(|(_, held)| held.byte_count)
            .sum()
    }

    /// Returns the number of batches of `stream` that are known to be committed, or are stored and follow those.
    pub fn get_length(&self, stream: StreamId) -> u64 {
        self.streams.get(&stream).map_or(0, HeldStream::get_length)
    }

    /// Returns the last batch of `stream` that this log has or has had, as far as its records show.
    pub fn get_logged_length(&self, stream: StreamId) -> u64 {
        let get_last = |held: &HeldStream| held.batches.keys().copied().next_back().unwrap_or(0).max(held.appended);
        self.streams.get(&stream).map_or(0, get_last)
    }

    /// Never returns `CloseProgress::Complete`, which depends on what is applied.
    pub fn get_close_progress(&self, stream: StreamId) -> CloseProgress {
        match self.streams.get(&stream) {
            Some(held) if held.accepted.is_some() || held.close.is_some() => CloseProgress::Accepted,
            _ => CloseProgress::Open,
        }
    }

    /// Returns `get_length` of every held stream.
    pub fn get_lengths(&self) -> Frontier {
        self.streams.iter().map(|(&stream, held)| (stream, held.get_length())).collect()
    }

    pub fn get_promised_ballot(&self, stream: StreamId) -> Ballot {
        self.streams.get(&stream).map(|held| held.promised).unwrap_or_default()
    }

    /// Whether this holder stores no more batches from the origin of `stream`.
    pub fn is_fenced(&self, stream: StreamId) -> bool {
        self.streams.get(&stream).is_some_and(HeldStream::is_fenced)
    }

    pub fn permit_genesis_vote(&mut self) {
        self.may_vote_on_genesis = true;
    }

    /// A holder that has accepted a value for a genesis stream has its log, and needs no new permit.
    pub fn is_acceptor(&self, descriptor: &Descriptor, is_forced: bool) -> bool {
        let has_accepted = || self.streams.get(&descriptor.stream).is_some_and(|held| held.accepted.is_some());
        is_forced || self.may_vote_on_genesis || !descriptor.is_genesis() || has_accepted()
    }

    /// Whether a forced close forbids applying entries of `stream`.
    pub fn is_frozen(&self, stream: StreamId) -> bool {
        self.streams.get(&stream).is_some_and(|held| held.is_frozen && held.close.is_none())
    }

    /// Returns the last batch of `stream` that may be applied from outside this log, if a forced promise limits that.
    ///
    /// A `Close` whose batches are lost is superseded by a shorter one, so only the result of the forced ballot lifts the
    /// limit. No ballot discards a batch that some member has on disk.
    pub fn find_batch_limit(&self, table: &StreamTable, stream: StreamId) -> Option<u64> {
        let held = self.streams.get(&stream).filter(|held| held.is_frozen)?;
        let is_decided =
            held.is_accept_forced && held.accepted.as_ref().map(|(_, value)| &value.close) == held.close.as_ref();
        (!is_decided && !table.is_closed(stream)).then_some(held.batch_limit)
    }

    /// `durable_length` is the result of `get_durable_length` at some member.
    pub fn raise_batch_limit(&mut self, stream: StreamId, durable_length: u64) {
        self.streams.entry(stream).and_modify(|held| held.batch_limit = held.batch_limit.max(durable_length));
    }

    /// Returns the number of entries of `stream` that this log and `checkpoint` could supply after a restart.
    pub fn get_durable_length(&self, stream: StreamId, checkpoint: &Frontier) -> u64 {
        let checkpointed = checkpoint.get_sequence(stream);
        checkpointed + self.streams.get(&stream).map_or(0, |held| held.list_batches_after(checkpointed).count() as u64)
    }

    /// Whether this log has the first entry of `stream`, a descriptor that names `replica` as a holder, or an accepted
    /// `Close`, which its ballot may have decided.
    pub fn can_begin_or_close(&self, stream: StreamId, replica: ReplicaId) -> bool {
        let is_holder =
            |descriptor: Descriptor| !descriptor.is_placeholder() && descriptor.find_holder(replica).is_some();
        self.get_committed_entry(stream, 1).is_some()
            || (self.streams.get(&stream))
                .is_some_and(|held| held.accepted.is_some() || held.descriptor.is_some_and(is_holder))
    }

    /// Returns the entry at `sequence` if it is stored and known to be committed.
    pub fn get_committed_entry(&self, stream: StreamId, sequence: u64) -> Option<Entry> {
        let held = self.streams.get(&stream)?;
        match &*held.close {
            Some(close) if sequence == close.length + 1 => Some(Entry::Close(Box::new(close.clone()))),
            _ if sequence <= held.committed => held.batches.get(&sequence).cloned().map(Entry::Batch),
            _ => None,
        }
    }

    /// Returns the stored batches of `stream` within `sequences`, committed or not.
    pub fn list_batches(
        &self,
        stream: StreamId,
        sequences: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &Batch> {
        let held = self.streams.get(&stream).filter(|_| !sequences.is_empty());
        held.map(|held| held.batches.range(sequences)).into_iter().flatten().map(|(_, batch)| batch)
    }

    pub fn raise_committed(&mut self, stream: StreamId, committed: u64) {
        if let Some(held) = self.streams.get_mut(&stream) {
            held.raise_committed(committed);
        }
    }

    /// Returns the last `Reply::Appended` for `stream` again, unless its batches are known to be committed. Only a holder whose
    /// log works may send it, once every record so far is synced.
    pub fn repeat_append_reply(&self, stream: StreamId) -> Option<Reply> {
        let held = self.streams.get(&stream).filter(|held| held.appended > held.committed)?;
        let is_logged = self.find_unlogged_batch(stream, &(held.committed + 1..held.appended + 1)).is_none();
        is_logged.then_some(Reply::Appended { stream, sequence: held.appended })
    }

    /// Records a `Reply::Appended` for a stream that this replica has abandoned, or that an earlier process of it had.
    ///
    /// The commit rule needs no running origin. A batch that the origin and a mirror have appended is in every later promise of
    /// both, so the `Close` has it. Without this, it would stay unreadable for as long as that `Close` lacks a quorum.
    pub fn record_sync(&mut self, stream: StreamId, source: ReplicaId, sequence: u64) {
        if let Some(held) = self.streams.get_mut(&stream).filter(|held| held.close.is_none()) {
            let synced = &mut held.synced[usize::from(source != stream.get_origin())];
            *synced = sequence.max(*synced);
            held.raise_committed(held.synced[0].min(held.synced[1]));
        }
    }

    /// Commits the batch that this mirror has synced from the record of an `Append`, for which `may_commit_at_mirror` holds.
    /// Returns it, unless a `Close` or truncation has come first.
    pub fn commit_at_mirror(&mut self, stream: StreamId, sequence: u64) -> Option<Batch> {
        let held = self.streams.get_mut(&stream).filter(|held| held.close.is_none())?;
        held.raise_committed(sequence);
        held.batches.get(&sequence).cloned()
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
                held.appended = held.appended.max(batch.sequence);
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
                held.is_accept_forced = held.is_frozen;
            }
            Record::Close(close) if held.close.as_ref().is_some_and(|own| own.supersedes(&close)) => {}
            Record::Close(close) => {
                held.descriptor = Some(close.descriptor);
                held.committed = close.length;
                held.close = Some(*close).into();
                held.is_close_logged = true;
            }
            Record::Removed(_) | Record::Probe => {}
        }
    }

    pub fn find_close(&self, table: &StreamTable, stream: StreamId) -> Option<Close> {
        table.get_close(stream).or_else(|| self.streams.get(&stream)?.close.as_ref()).cloned()
    }

    /// Stores a decided `close`. Returns the record to log, if this replica holds the stream and lacked its `Close`.
    #[must_use]
    pub fn store_close(&mut self, close: &Close) -> Option<Record> {
        self.streams
            .get(&close.descriptor.stream)
            .filter(|held| held.close.as_ref().is_none_or(|own| close.supersedes(own)))?;
        Some(self.store_record(Record::Close(Box::new(close.clone()))))
    }

    /// Stores a decided `close` as a second copy. Returns the record to log, unless the log has it.
    #[must_use]
    pub fn store_close_copy(&mut self, close: Box<Close>) -> Option<Record> {
        let is_logged = self.streams.get(&close.descriptor.stream).is_some_and(|held| held.is_close_logged);
        (!is_logged).then(|| self.store_record(Record::Close(close)))
    }

    /// Stores a committed `batch` as a second copy, whether or not `descriptor` names this replica. Returns the record
    /// to log, unless the log has it.
    #[must_use]
    pub fn store_batch_copy(&mut self, table: &StreamTable, descriptor: Descriptor, batch: Batch) -> Option<Record> {
        let (stream, committed) = (batch.stream, batch.sequence);
        // A forced close may discard a committed batch that no vote has reported.
        if self.is_frozen(stream)
            || self.find_batch_limit(table, stream).is_some_and(|limit| limit < committed)
            || table.is_forgotten(stream)
            || self.find_close(table, stream).is_some_and(|close| close.length < committed)
        {
            return None;
        }
        self.find_unlogged_batch(stream, &(committed..committed + 1))?;
        Some(self.store_record(Record::Batch { batch, committed, descriptor: Some(Box::new(descriptor)) }))
    }

    /// Returns the first of `sequences` whose batch the log may lack.
    pub fn find_unlogged_batch(&self, stream: StreamId, sequences: &Range<u64>) -> Option<u64> {
        match self.streams.get(&stream) {
            Some(held) => held.logged_batches.gaps(sequences).next().map(|gap| gap.start),
            None => sequences.clone().next(),
        }
    }

    /// Returns what the disk has once every record so far is synced. A replica whose log has failed reports nothing.
    pub fn build_disk_report(&self, checkpoint: &Frontier, is_voter: bool) -> DiskReport {
        let describe = |held: &HeldStream| LoggedEntries {
            batches: held.logged_batches.iter().cloned().collect(),
            has_close: held.is_close_logged,
        };
        DiskReport {
            checkpoint: checkpoint.clone(),
            is_voter,
            log: self.streams.iter().map(|(&stream, held)| (stream, describe(held))).collect(),
        }
    }

    /// Call when a failed log works again. It may lack any record from before.
    pub fn handle_log_recovery(&mut self) {
        for held in self.streams.values_mut() {
            held.logged_batches.clear();
            held.is_close_logged = false;
        }
    }

    fn store_record(&mut self, record: Record) -> Record {
        self.apply_record(record.clone());
        record
    }

    /// The caller has removed the members that a `Prepare` names.
    pub fn handle_request(&mut self, state: HolderState<'_>, request: Request) -> Effect {
        match request {
            Request::Append { descriptor, committed, batch } => self.handle_append(state, descriptor, committed, batch),
            // The votes on a forgotten stream are gone, so a new one could decide a second `Close`.
            _ if state.table.is_forgotten(request.get_descriptor().stream) => Effect::None,
            Request::Prepare { descriptor, ballot, forced, is_last_vote } => {
                let (is_forced, unapplied_close) = (forced.is_some(), forced.and_then(|forced| forced.unapplied_close));
                self.find_decision(state, descriptor.stream, |own| unapplied_close.as_ref() == Some(own))
                    .or_else(|| self.find_ballot_refusal(state, &descriptor, ballot, is_forced, is_last_vote))
                    .unwrap_or_else(|| self.promise_ballot(state, descriptor, ballot, is_forced))
            }
            Request::Accept { ballot, value, is_last_vote } => {
                let descriptor = value.close.descriptor;
                let is_forced = self.is_frozen(descriptor.stream);
                self.find_decision(state, descriptor.stream, |own| value.close.supersedes(own))
                    .or_else(|| self.find_ballot_refusal(state, &descriptor, ballot, is_forced, is_last_vote))
                    .unwrap_or_else(|| self.accept_value(state, ballot, value))
            }
        }
    }

    fn handle_append(
        &mut self,
        state: HolderState<'_>,
        descriptor: Descriptor,
        committed: u64,
        batch: Batch,
    ) -> Effect {
        let stream = descriptor.stream;
        // A later incarnation cannot know what an earlier one promised.
        if !descriptor.holders.contains(&state.identity) || state.table.is_closed(stream) || self.is_fenced(stream) {
            return Effect::Reply(Reply::Fenced { stream, incarnation: state.identity.incarnation });
        }
        if !state.is_log_working || (state.is_log_full && stream.get_origin() != state.identity.replica) {
            return Effect::None;
        }
        let held = self.streams.entry(stream).or_default();
        held.descriptor = Some(descriptor);
        held.raise_committed(committed);
        // A committed batch is still stored, since this replica applies it from here.
        let is_storable = batch.sequence <= held.get_length() + 1 && !held.batches.contains_key(&batch.sequence);
        let committed = held.committed;
        // The other mirror may have committed the earlier batches, and only a descriptor lets this log close the stream.
        let descriptor = (committed == 0 || held.batches.is_empty()).then(|| Box::new(descriptor));
        let record = is_storable.then(|| self.store_record(Record::Batch { batch, committed, descriptor }));
        Effect::ReplyAfterSync { record, reply: Reply::Appended { stream, sequence: self.get_length(stream) } }
    }

    /// Returns the answer to a ballot for a closed stream, unless its `Close` is not applied and `may_be_superseded`.
    fn find_decision(
        &self,
        state: HolderState<'_>,
        stream: StreamId,
        may_be_superseded: impl Fn(&Close) -> bool,
    ) -> Option<Effect> {
        let is_applied = state.table.get_close(stream).is_some();
        let close = self.find_close(state.table, stream).filter(|close| is_applied || !may_be_superseded(close))?;
        Some(Effect::Reply(Reply::Closed(Box::new(close))))
    }

    /// Returns the effect of a `ballot` that cannot be granted.
    fn find_ballot_refusal(
        &self,
        state: HolderState<'_>,
        descriptor: &Descriptor,
        ballot: Ballot,
        is_forced: bool,
        is_last_vote: bool,
    ) -> Option<Effect> {
        let stream = descriptor.stream;
        if !((self.is_acceptor(descriptor, is_forced) && state.is_log_working) || (is_last_vote && !is_forced)) {
            return Some(Effect::None);
        }
        // Two old disks may have lost their votes on the `Close` that a witness has. A forced ballot asks that witness too.
        if state.witnessed.is_none_or(|witnessed| !is_forced && witnessed.close_progress == CloseProgress::Complete) {
            return Some(Effect::None);
        }
        let promised = self.get_promised_ballot(stream);
        (ballot < promised).then_some(Effect::Reply(Reply::Rejected { stream, promised }))
    }

    fn promise_ballot(
        &mut self,
        state: HolderState<'_>,
        descriptor: Descriptor,
        ballot: Ballot,
        is_forced: bool,
    ) -> Effect {
        let stream = descriptor.stream;
        let record = self.store_record(Record::Promise { descriptor, ballot, is_forced });
        let applied = state.table.get_sequence(stream);
        self.raise_committed(stream, applied);
        let held = &self.streams[&stream];
        let (length, tail) = if is_forced {
            // No other copy may exist, so the promise covers only what this disk could supply after a restart.
            let length = self.get_durable_length(stream, state.checkpoint);
            if length < applied {
                return Effect::Checkpoint { record };
            }
            // Committed batches are fetched from this log. After a restart they could exceed the size of a message.
            let first = applied.max(held.committed.min(length)) + 1;
            (length, self.list_batches(stream, first..=u64::MAX).cloned().collect())
        } else {
            let witnessed_length = state.witnessed.map_or(0, |witnessed| witnessed.batch_count);
            (held.get_length().max(witnessed_length), held.list_batches_after(held.committed).cloned().collect())
        };
        let is_original_incarnation = state.is_original_holder(&descriptor.holders);
        let uncopied_holders = list_uncopied_holders(state.identity, &descriptor, state.history);
        let promise = Promise {
            stream,
            ballot,
            is_original_incarnation,
            uncopied_holders,
            length,
            tail,
            accepted: held.accepted.clone(),
        };
        build_vote(state, record, Reply::Promise(Box::new(promise)))
    }

    fn accept_value(&mut self, state: HolderState<'_>, ballot: Ballot, value: Box<CloseValue>) -> Effect {
        let Descriptor { stream, holders, .. } = value.close.descriptor;
        let record = self.store_record(Record::Accept { ballot, value });
        build_vote(
            state,
            record,
            Reply::Accepted { stream, ballot, is_original_incarnation: state.is_original_holder(&holders) },
        )
    }

    /// Removes what `frontier` covers. A position of `u64::MAX` covers the stream's `Close` and the votes on it.
    pub(crate) fn truncate_records(&mut self, frontier: &Frontier, truncated: &mut TruncatedBatches) {
        self.streams.retain(|&stream, held| {
            let position = frontier.get_sequence(stream);
            let kept_batches = position.checked_add(1).map(|sequence| held.batches.split_off(&sequence));
            let batches = std::mem::replace(&mut held.batches, kept_batches.unwrap_or_default());
            held.byte_count -= batches.values().map(Batch::get_size).sum::<usize>();
            truncated.add_batches(batches);
            held.logged_batches.remove(0..position.saturating_add(1));
            position != u64::MAX
        });
    }

    /// Whether `truncate_records` would free anything if this replica's own `checkpoint` were the only limit.
    pub fn has_truncatable_records(&self, table: &StreamTable, checkpoint: &Frontier) -> bool {
        self.streams.iter().any(|(&stream, held)| {
            let position = checkpoint.get_sequence(stream);
            held.batches.first_key_value().is_some_and(|(&first, _)| first <= position)
                || table.includes_close(stream, position)
        })
    }
}

/// Whether `batch` is committed once `replica` has synced it from an `Append`.
///
/// A spanning origin sends only what it has synced before any promise, so two holders then have the batch. The origin commits
/// the first batch itself. See `OwnStream::get_sendable_sequence`, and the model `mirror_commit`.
pub fn may_commit_at_mirror(membership: &Membership, replica: ReplicaId, batch: &Batch) -> bool {
    let origin = batch.stream.get_origin();
    membership.is_spanning(origin) && origin != replica && batch.sequence > 1
}

/// While the log has failed, only memory has the vote.
fn build_vote(state: HolderState<'_>, record: Record, reply: Reply) -> Effect {
    if state.is_log_working { Effect::ReplyAfterSync { record: Some(record), reply } } else { Effect::Reply(reply) }
}
