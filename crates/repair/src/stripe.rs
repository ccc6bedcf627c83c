//! Fetches chunks from a remote source on behalf of the region, and keeps them for its other replicas.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};

use crate::host::Host;
use crate::message::{ChunkContent, ChunkGroup, DeltaId, DeltaMessage, IDLE_TIMEOUT};

/// A chunk is requested again only if the source has sent nothing for this long: it may be queued behind others.
const RETRY_TIMEOUT: Micros = SECOND;

struct PendingChunk {
    requested_at: Micros,
    /// This replica is not listed, since it sees every chunk that arrives.
    waiters: Vec<ReplicaId>,
}

#[derive(Default)]
struct Stripe {
    pending: BTreeMap<u32, PendingChunk>,
    chunks: BTreeMap<u32, ChunkGroup>,
    chunk_count: Option<u32>,
    received_at: Micros,
    used_at: Micros,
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
    ) -> Vec<(u32, ChunkContent)> {
        let stripe = self.stripes.entry(id).or_default();
        stripe.used_at = host.get_time();
        let (mut cached, mut missing, mut end) = (Vec::new(), Vec::new(), None);
        for index in indexes {
            if let Some(chunk) = stripe.chunks.get(&index) {
                cached.push((index, ChunkContent::Data(chunk.clone())));
            } else if let Some(chunk_count) = stripe.chunk_count.filter(|&chunk_count| index >= chunk_count) {
                end = Some((index, ChunkContent::End { chunk_count }));
            } else {
                let pending = stripe.pending.entry(index).or_insert_with(|| {
                    missing.push(index);
                    PendingChunk { requested_at: host.get_time(), waiters: Vec::new() }
                });
                if requester != host.get_id() && !pending.waiters.contains(&requester) {
                    pending.waiters.push(requester);
                }
                if host.get_time() >= pending.requested_at.max(stripe.received_at) + RETRY_TIMEOUT {
                    pending.requested_at = host.get_time();
                    missing.push(index);
                }
            }
        }
        if !missing.is_empty() {
            host.send_message(id.source, DeltaMessage::RequestChunks { id, indexes: missing });
        }
        cached.extend(end);
        cached
    }

    pub fn handle_chunk(&mut self, host: &mut impl Host, id: DeltaId, index: u32, content: &ChunkContent) {
        let Some(stripe) = self.stripes.get_mut(&id) else { return };
        stripe.received_at = host.get_time();
        let answered = match content {
            ChunkContent::Data(chunk) => {
                let Some(pending) = stripe.pending.remove_entry(&index) else { return };
                stripe.chunks.insert(index, chunk.clone());
                BTreeMap::from([pending])
            }
            ChunkContent::End { chunk_count } => {
                stripe.chunk_count = Some(*chunk_count);
                stripe.pending.split_off(chunk_count)
            }
            ChunkContent::Gone => std::mem::take(&mut stripe.pending),
        };
        let waiters: BTreeSet<ReplicaId> = answered.into_values().flat_map(|pending| pending.waiters).collect();
        host.multicast_message(Vec::from_iter(waiters), DeltaMessage::Chunk { id, index, content: content.clone() });
    }

    pub fn expire_chunks(&mut self, host: &impl Host) {
        self.stripes.retain(|_, stripe| host.get_time() < stripe.used_at.max(stripe.received_at) + IDLE_TIMEOUT);
    }
}
