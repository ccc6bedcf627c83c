//! Fetches chunks from a remote source on behalf of the region, and keeps them for its other replicas.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::ReplicaId;
use latchdb_replication::Micros;

use crate::host::Host;
use crate::message::{ChunkContent, ChunkGroup, DeltaId, DeltaMessage};
use crate::snapshot_shard::get_buffer_length;
use crate::timing::{REPAIR_PERIOD, RESPONSE_TIMEOUT};

/// A message with its destinations, among which this replica may be.
pub(crate) type Reply = (Vec<ReplicaId>, DeltaMessage);

struct PendingChunk {
    requested_at: Micros,
    waiters: Vec<ReplicaId>,
}

#[derive(Default)]
struct Stripe {
    pending: BTreeMap<u32, PendingChunk>,
    chunks: BTreeMap<u32, ChunkGroup>,
    chunk_count: Option<u32>,
    /// The members that have requested an index past the last chunk, and have no answer yet.
    end_waiters: BTreeSet<ReplicaId>,
    received_at: Micros,
    used_at: Micros,
}

impl Stripe {
    fn report_completion(&mut self, id: DeltaId) -> Option<Reply> {
        let chunk_count = self.chunk_count.filter(|_| self.pending.is_empty())?;
        Some((Vec::from_iter(std::mem::take(&mut self.end_waiters)), DeltaMessage::StripeComplete { id, chunk_count }))
    }
}

#[derive(Default)]
pub(crate) struct StripeCache {
    stripes: BTreeMap<DeltaId, Stripe>,
}

impl StripeCache {
    /// Returns the cached chunks among `indexes`, and requests the others from the source.
    pub fn request_chunks(
        &mut self,
        host: &mut impl Host,
        requester: ReplicaId,
        id: DeltaId,
        indexes: Vec<u32>,
    ) -> Vec<Reply> {
        let stripe = self.stripes.entry(id).or_default();
        stripe.used_at = host.get_time();
        let (mut replies, mut missing) = (Vec::new(), Vec::new());
        for index in indexes {
            if let Some(chunk) = stripe.chunks.get(&index) {
                let content = ChunkContent::Data(chunk.clone());
                replies.push((vec![requester], DeltaMessage::Chunk { id, index, content }));
            } else if stripe.chunk_count.is_some_and(|chunk_count| index >= chunk_count) {
                stripe.end_waiters.insert(requester);
            } else {
                let pending = stripe.pending.entry(index).or_insert_with(|| {
                    missing.push(index);
                    PendingChunk { requested_at: host.get_time(), waiters: Vec::new() }
                });
                if !pending.waiters.contains(&requester) {
                    pending.waiters.push(requester);
                }
                // While the source sends anything, the chunk may be queued behind others.
                if host.get_time() >= pending.requested_at.max(stripe.received_at) + RESPONSE_TIMEOUT {
                    pending.requested_at = host.get_time();
                    missing.push(index);
                }
            }
        }
        if !missing.is_empty() {
            host.send_message(id.source, DeltaMessage::RequestChunks { id, indexes: missing });
        }
        replies.extend(stripe.report_completion(id));
        replies
    }

    pub fn handle_chunk(&mut self, now: Micros, id: DeltaId, index: u32, content: ChunkContent) -> Vec<Reply> {
        let Some(stripe) = self.stripes.get_mut(&id) else { return Vec::new() };
        stripe.received_at = now;
        let waiters = match &content {
            ChunkContent::Data(chunk) => {
                let Some(pending) = stripe.pending.remove(&index) else { return Vec::new() };
                stripe.chunks.insert(index, chunk.clone());
                pending.waiters
            }
            ChunkContent::End { chunk_count } => {
                stripe.chunk_count = Some(*chunk_count);
                stripe.end_waiters.append(&mut collect_waiters(stripe.pending.split_off(chunk_count)));
                Vec::new()
            }
            ChunkContent::Discarded => stripe.pending.remove(&index).map_or(Vec::new(), |pending| pending.waiters),
            ChunkContent::Gone => Vec::from_iter(collect_waiters(std::mem::take(&mut stripe.pending))),
        };
        [(waiters, DeltaMessage::Chunk { id, index, content })]
            .into_iter()
            .chain(stripe.report_completion(id))
            .collect()
    }

    pub fn expire_chunks(&mut self, host: &impl Host) {
        for Stripe { chunks, .. } in self.stripes.values_mut() {
            while chunks.len() > get_buffer_length(host) {
                chunks.pop_first();
            }
        }
        self.stripes.retain(|_, stripe| host.get_time() < stripe.used_at.max(stripe.received_at) + REPAIR_PERIOD);
    }
}

fn collect_waiters(chunks: BTreeMap<u32, PendingChunk>) -> BTreeSet<ReplicaId> {
    chunks.into_values().flat_map(|pending| pending.waiters).collect()
}
