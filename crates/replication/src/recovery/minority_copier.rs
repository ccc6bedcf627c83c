//! Makes a replica that reaches no majority of its region log every batch of that region which it applies.
//!
//! The counters of two sides of a partition can be joined exactly only from all batches of one side. Those of a minority
//! are bounded by `minority_backlog_bytes`. With these copies, any of its replicas can supply what it has applied, even
//! after a restart and the loss of the holders' disks. Truncation removes them like any other record.

use std::collections::VecDeque;

use latchdb_stream::{Batch, HeldStreams};

use crate::clock::Micros;
use crate::outbox::Outbox;
use crate::view::ClusterView;

/// A partition is detected within this many failure timeouts, also by a learner, which relies on the reports of its origin.
const DETECTION_TIMEOUT_COUNT: u64 = 3;

/// Queues the applied batches of this region until it is known whether a partition preceded them.
#[derive(Default)]
pub(crate) struct MinorityCopier {
    /// Each batch has the time at which it was applied.
    queue: VecDeque<(Micros, Batch)>,
    byte_count: usize,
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

    /// Call it while a majority is reachable.
    pub fn expire_batches(&mut self, view: &ClusterView) {
        let retention = DETECTION_TIMEOUT_COUNT * view.get_failure_timeout();
        while let Some(&(applied_at, _)) = self.queue.front()
            && view.now > applied_at + retention
        {
            self.pop_batch();
        }
    }

    /// Logs the queued batches up to the last one with an update. Call it while no majority is reachable.
    pub fn write_copies(&mut self, view: &ClusterView, outbox: &mut Outbox, held: &mut HeldStreams) {
        let Some(last_index) = self.queue.iter().rposition(|(_, batch)| !batch.payload.is_empty()) else { return };
        // The rest of the log is reserved for commits.
        let mut available_bytes = (view.settings.log_limit_bytes / 4 * 3).saturating_sub(held.get_byte_count(|_| true));
        for batch in std::iter::from_fn(|| self.pop_batch()).take(last_index + 1) {
            if let Some(remaining_bytes) = available_bytes.checked_sub(batch.get_size())
                && let Some(state) = view.table.get_stream(batch.stream)
                && let Some(record) = held.store_batch_copy(&view.table, state.descriptor, batch)
            {
                available_bytes = remaining_bytes;
                outbox.write_record(record);
            }
        }
    }
}
