//! Makes a replica that reaches at most half of its region log every batch of that region which it applies.
//!
//! The counters of two sides of a partition can be joined exactly only from all batches of one side. Those of a minority
//! are bounded by `minority_backlog_bytes`. With these copies, any of its replicas can supply what it has applied, even
//! after a restart and the loss of the holders' disks. Truncation removes them like any other record.
//!
//! A copy can be replayed only if the disk has every earlier batch of its stream, so the cached batches since the checkpoint
//! are copied too.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{Frontier, StreamId};
use latchdb_stream::{Batch, HeldStreams, StreamState};

use crate::clock::Micros;
use crate::fetch::cache::BatchCache;
use crate::outbox::Outbox;
use crate::truncation::disk::DiskState;
use crate::view::ClusterView;

/// A partition is detected within this many failure timeouts, also by a learner, which relies on the reports of its origin.
const DETECTION_TIMEOUT_COUNT: u64 = 3;

/// Queues the applied batches of this region until it is known whether a partition preceded them.
#[derive(Default)]
pub(crate) struct MinorityCopier {
    /// Each batch has the time at which it was applied.
    queue: VecDeque<(Micros, Batch)>,
    byte_count: usize,
    /// The last batch of each stream that `write_copies` has handled during this partition.
    copied_sequences: BTreeMap<StreamId, u64>,
    /// The positions without which the copies cannot be replayed, and which neither the log nor the checkpoint may have.
    required_checkpoint: Frontier,
}

impl MinorityCopier {
    pub fn push_batch(&mut self, view: &ClusterView, batch: Batch) {
        self.byte_count += batch.get_size();
        self.queue.push_back((view.now, batch));
        while self.byte_count > view.settings.minority_copy_bytes {
            self.pop_batch();
        }
    }

    fn pop_batch(&mut self) -> Option<Batch> {
        let (_, batch) = self.queue.pop_front()?;
        self.byte_count -= batch.get_size();
        Some(batch)
    }

    /// Call it while over half of the region is reachable.
    pub fn expire_batches(&mut self, view: &ClusterView) {
        self.copied_sequences.clear();
        let retention = DETECTION_TIMEOUT_COUNT * view.get_failure_timeout();
        while let Some(&(applied_at, _)) = self.queue.front()
            && view.now > applied_at + retention
        {
            self.pop_batch();
        }
    }

    /// Logs the queued batches up to the last one with an update, as long as the log stays within `limit_bytes`. Requests a
    /// checkpoint if the log cannot replay them.
    pub fn write_copies(
        &mut self,
        view: &ClusterView,
        cache: &BatchCache,
        limit_bytes: usize,
        outbox: &mut Outbox,
        held: &mut HeldStreams,
        disk: &mut DiskState,
    ) {
        let copy_count =
            self.queue.iter().rposition(|(_, batch)| !batch.payload.is_empty()).map_or(0, |index| index + 1);
        let mut available_bytes = limit_bytes.saturating_sub(held.get_byte_count(|_| true));
        let mut write_copy = |held: &mut HeldStreams, batch: Batch| {
            if let Some(remaining_bytes) = available_bytes.checked_sub(batch.get_size())
                && let Some(state) = view.table.get_stream(batch.stream)
                && let Some(record) = held.store_batch_copy(&view.table, state.descriptor, batch)
            {
                available_bytes = remaining_bytes;
                outbox.write_record(record);
            }
        };
        for batch in Vec::from_iter(std::iter::from_fn(|| self.pop_batch()).take(copy_count)) {
            let (stream, previous_sequence) = (batch.stream, batch.sequence - 1);
            if self.copied_sequences.insert(stream, batch.sequence) != Some(previous_sequence) {
                let gap = disk.get_checkpoint().get_sequence(stream).min(previous_sequence) + 1..batch.sequence;
                let cached = cache.list_batches_backward(stream, previous_sequence);
                let cached = Vec::from_iter(cached.take_while(|earlier| gap.contains(&earlier.sequence)));
                cached.into_iter().rev().for_each(|earlier| write_copy(held, earlier.clone()));
                if held.find_unlogged_batch(stream, &gap).is_some() {
                    self.required_checkpoint.join(&vec![(stream, previous_sequence)].into());
                }
            }
            write_copy(held, batch);
        }
        if copy_count > 0 {
            // A batch is replayed only after the streams that it retires.
            let unsaved = view.table.list_unimplied_streams(disk.get_checkpoint(), [view.region].into_iter().collect());
            let closed = unsaved.into_iter().filter(|state| state.close.is_some());
            self.required_checkpoint.join(&closed.map(StreamState::get_position).collect());
        }
        let saved = view.table.expand_frontier(disk.get_checkpoint(), self.required_checkpoint.list_streams());
        self.required_checkpoint.retain(|stream, sequence| saved.get_sequence(stream) < sequence);
        if !self.required_checkpoint.is_empty() {
            disk.request_checkpoint(view);
        }
    }
}
