//! A stream at its origin: numbering batches, announcing watermarks, admitting streams, and the commit rule.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::{RegionId, ReplicaId, Timestamp};

use crate::entry::{Batch, Control, Descriptor};
use crate::membership::Membership;
use crate::message::Request;
use crate::table::StreamTable;
use crate::watermark::Scope;

/// The caller appends no batch while this many are uncommitted. Updates then accumulate into a larger batch.
///
/// It bounds how far the log of a mirror can be ahead of the origin's. That of a spanning stream never is, so it may have more.
pub const MAX_UNCOMMITTED_BATCH_COUNT: usize = 4;

/// What the caller chooses about a batch. Any timestamp and any watermarks are safe.
#[derive(Default)]
pub struct BatchContent {
    pub payload: Bytes,
    pub has_sealable_update: bool,
    pub min_timestamp: Timestamp,
    /// By scope. Announcing a watermark above the origin's own keeps seals from waiting for it, and ends its admission
    /// until it has reached that watermark.
    pub min_watermarks: [Timestamp; 2],
}

/// Dropping it abandons the stream, whose `Close` then decides the outcome of the uncommitted batches.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OwnStream {
    descriptor: Descriptor,
    region: RegionId,
    is_unmirrored: bool,
    is_spanning: bool,
    /// Control records for the next batch.
    control: Control,
    uncommitted: VecDeque<Batch>,
    committed: u64,
    /// The synced sequence of each holder.
    synced: [u64; 3],
    /// The timestamp and the announced watermarks of the last batch.
    timestamp: Timestamp,
    watermarks: [Timestamp; 2],
}

impl OwnStream {
    /// No process has used `descriptor.stream` before.
    pub fn new(descriptor: Descriptor, membership: &Membership) -> OwnStream {
        let region = membership.get_stream_region(descriptor.stream);
        OwnStream {
            descriptor,
            region,
            is_unmirrored: membership.has_single_failure_group(descriptor.stream.get_origin()),
            is_spanning: membership.is_spanning(descriptor.stream.get_origin()),
            control: Control { descriptor: Some(descriptor), ..Control::default() },
            uncommitted: VecDeque::new(),
            committed: 0,
            synced: [0; 3],
            timestamp: 0,
            watermarks: [0; 2],
        }
    }

    pub fn get_descriptor(&self) -> Descriptor {
        self.descriptor
    }

    /// Whether the region had one failure group when the stream opened. Such a stream commits on the origin's disk
    /// alone, and may carry only heartbeats and the catalog changes that give the region new replicas.
    pub fn is_unmirrored(&self) -> bool {
        self.is_unmirrored
    }

    pub fn is_spanning(&self) -> bool {
        self.is_spanning
    }

    /// Returns the last batch that a mirror may get. A spanning origin must have synced it, and have committed the first
    /// batch before it sends the second.
    pub fn get_sendable_sequence(&self) -> u64 {
        match self.is_spanning {
            true if self.committed == 0 => self.synced[0].min(1),
            true => self.synced[0],
            false => u64::MAX,
        }
    }

    /// Whether the holder at `holder_index` may lack the batch at `sequence`, and may get it.
    pub fn may_send_batch(&self, holder_index: usize, sequence: u64) -> bool {
        self.synced[holder_index] < sequence && (holder_index == 0 || sequence <= self.get_sendable_sequence())
    }

    pub fn get_committed_sequence(&self) -> u64 {
        self.committed
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.committed + self.uncommitted.len() as u64
    }

    pub fn get_synced_sequence(&self, holder_index: usize) -> u64 {
        self.synced[holder_index]
    }

    pub fn get_uncommitted_batches(&self) -> &VecDeque<Batch> {
        &self.uncommitted
    }

    pub fn has_pending_control(&self) -> bool {
        self.control != Control::default()
    }

    /// Whether an empty batch would bring a key with `close_timestamp` closer to finality.
    pub fn can_advance_finality(&self, table: &StreamTable, close_timestamp: Timestamp) -> bool {
        let can_raise = |(scope, announced)| announced < close_timestamp.min(table.get_watermark(scope, self.region));
        self.timestamp < close_timestamp || Scope::BOTH.into_iter().zip(self.watermarks).any(can_raise)
    }

    /// Whether the next batch may update the sealable keys of `scope`: the stream is counted, and its origin knows of
    /// every key that is closed below a watermark that the stream has inherited or announced.
    pub fn is_admitted(&self, table: &StreamTable, scope: Scope) -> bool {
        let inherited = table.get_inherited_bounds(self.descriptor.stream, scope);
        inherited.is_some_and(|inherited| table.get_watermark(scope, self.region) >= inherited.watermark)
            && !self.is_behind_announced_watermark(table, scope)
    }

    pub fn is_behind_announced_watermark(&self, table: &StreamTable, scope: Scope) -> bool {
        table.get_watermark(scope, self.region) < self.watermarks[scope.get_index()]
    }

    /// Returns the timestamp that `append_batch` would assign to a batch with `min_timestamp`.
    pub fn get_next_timestamp(&self, table: &StreamTable, min_timestamp: Timestamp) -> Timestamp {
        min_timestamp.max(self.timestamp + 1).max(table.get_max_timestamp() + 1)
    }

    /// Assigns the sequence, the timestamp and the watermarks. The caller has validated the payload against the state at
    /// `table`: an entry applied in between could close a key below the watermark that this batch announces.
    pub fn append_batch(&mut self, table: &StreamTable, content: BatchContent) -> &Batch {
        self.timestamp = self.get_next_timestamp(table, content.min_timestamp);
        self.watermarks = Scope::BOTH.map(|scope| {
            let minimum = content.min_watermarks[scope.get_index()].max(self.watermarks[scope.get_index()]);
            table.get_watermark(scope, self.region).max(minimum).min(self.timestamp)
        });
        let mut batch = Batch {
            stream: self.descriptor.stream,
            sequence: self.get_last_sequence() + 1,
            timestamp: self.timestamp,
            watermark_lags: self.watermarks.map(|watermark| self.timestamp - watermark),
            has_sealable_update: content.has_sealable_update,
            control: self.has_pending_control().then(|| Arc::new(std::mem::take(&mut self.control))),
            payload: content.payload,
            checksum: None,
        };
        batch.checksum = Some(batch.compute_checksum());
        self.uncommitted.push_back_mut(batch)
    }

    /// Returns the request that stores `batch`. If `may_send_batch` holds, it may be sent any number of times.
    pub fn build_append(&self, batch: &Batch) -> Request {
        Request::Append { descriptor: self.descriptor, committed: self.committed, batch: batch.clone() }
    }

    /// Records a `Reply::Appended`. Returns the index of the holder `source`, or `None` if the reply is invalid.
    pub fn record_sync(&mut self, source: ReplicaId, sequence: u64) -> Option<usize> {
        // Recording a sequence that was never appended would commit later batches before the holder has them.
        let index = self.descriptor.find_holder(source).filter(|_| sequence <= self.get_last_sequence())?;
        self.synced[index] = self.synced[index].max(sequence);
        Some(index)
    }

    /// Returns the newly committed batches: those on the disks of the origin and of either mirror.
    pub fn commit_batches(&mut self) -> Vec<Batch> {
        let mirrored = if self.is_unmirrored { u64::MAX } else { self.synced[1].max(self.synced[2]) };
        let batch_count = self.synced[0].min(mirrored) - self.committed;
        self.committed += batch_count;
        self.uncommitted.drain(..batch_count as usize).collect()
    }

    /// Admits the stream `descriptor` of `region` in the next batch, if that makes it counted.
    pub fn admit_stream(&mut self, table: &StreamTable, descriptor: Descriptor, region: RegionId) {
        // A region that was once destroyed has no counted stream in its own scope, and never gets one.
        let is_regional = region == self.region && table.get_watermark(Scope::Regional, region) != Timestamp::MAX;
        let scope = if is_regional { Scope::Regional } else { Scope::Global };
        let is_needed = match table.is_closed(descriptor.stream) {
            true => descriptor.is_genesis(),
            false => !table.is_counted(descriptor.stream, scope),
        };
        // An admission in a stream that does not count has no effect, so the request would be repeated without end.
        if is_needed && table.is_counted(self.descriptor.stream, scope) && !self.control.admitted.contains(&descriptor)
        {
            self.control.admitted.push(descriptor);
        }
    }

    /// Retires the closed streams of this region in the next batch, so that frontiers and session tokens omit them.
    pub fn retire_closed_streams(&mut self, table: &StreamTable) {
        self.control.retired = table.list_due_retirements(self.region);
    }
}
