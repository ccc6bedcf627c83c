//! Copies committed batches from the log of a peer into this replica's log.
//!
//! The next chunk is requested once the last is synced. A transfer that loses a message stops, and the next audit
//! requests the rest.

use std::collections::BTreeMap;
use std::ops::Range;

use latchdb_command::{ReplicaId, StreamId};
use latchdb_stream::{Batch, Descriptor, HeldStreams};

use crate::clock::Micros;
use crate::message::{LogChunk, Message};
use crate::outbox::Outbox;
use crate::view::ClusterView;

/// Commits wait behind the sync of a chunk, which takes about a millisecond longer at this size.
const CHUNK_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct LogRefiller {
    /// When the read that is in flight for each stream and source counts as lost. Every replica of the region requests
    /// the same copy.
    deadlines: BTreeMap<(StreamId, ReplicaId), Micros>,
}

impl LogRefiller {
    pub fn begin_transfer(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        held: &HeldStreams,
        source: ReplicaId,
        descriptor: Descriptor,
        sequences: Range<u64>,
    ) {
        self.deadlines.retain(|_, deadline| view.now < *deadline);
        if view.status.can_vote
            && view.status.can_mirror
            && !self.deadlines.contains_key(&(descriptor.stream, source))
            && let Some(first) = held.find_unlogged_batch(descriptor.stream, &sequences)
        {
            self.deadlines
                .insert((descriptor.stream, source), view.now + view.overload.scale_timeout(view.get_round_interval()));
            outbox.send_after_sync(source, Message::ReadLog { descriptor, sequences: first..sequences.end });
        }
    }

    pub fn handle_chunk(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        held: &mut HeldStreams,
        source: ReplicaId,
        chunk: LogChunk,
    ) {
        let LogChunk { descriptor, batches, end } = chunk;
        let Some(last) = batches.last().map(|batch| batch.sequence).filter(|_| view.status.can_vote) else { return };
        // `can_mirror` is as old as the last timer run, since when other transfers may have filled the log.
        let mut held_bytes = held.get_byte_count(|_| true);
        let has_room = |batch: &Batch| {
            let is_below_limit = held_bytes <= view.settings.log_limit_bytes;
            held_bytes += batch.get_size();
            is_below_limit
        };
        let records = batches
            .into_iter()
            .take_while(has_room)
            .filter_map(|batch| held.store_batch_copy(&view.table, descriptor, batch));
        // A duplicate of a chunk must not start a second transfer.
        if records.map(|record| outbox.write_record(record)).max().is_some() {
            self.deadlines.remove(&(descriptor.stream, source));
            self.begin_transfer(view, outbox, held, source, descriptor, last + 1..end);
        }
    }
}

/// Answers a `ReadLog`.
pub(crate) fn read_chunk(held: &HeldStreams, descriptor: Descriptor, sequences: Range<u64>) -> LogChunk {
    let mut byte_count = 0;
    let has_room = |batch: &&Batch| {
        byte_count += batch.get_size();
        byte_count - batch.get_size() < CHUNK_BYTES
    };
    let stored = held.list_batches(descriptor.stream, sequences.start..=sequences.end.saturating_sub(1));
    LogChunk { descriptor, batches: stored.take_while(has_room).cloned().collect(), end: sequences.end }
}
