//! Fetches chunks from a remote source on behalf of the region, and keeps them for its other replicas.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};

use super::{ChunkContent, DeltaId, DeltaMessage};
use crate::node::Node;
use crate::wire::PeerMessage;

const RETRY_TIMEOUT: Micros = SECOND;
const IDLE_TIMEOUT: Micros = 4 * SECOND;

enum Slot {
    Requested { requested_at: Micros, waiters: Vec<ReplicaId> },
    Ready(ChunkContent),
}

#[derive(Default)]
struct Stripe {
    slots: BTreeMap<u32, Slot>,
    used_at: Micros,
}

#[derive(Default)]
pub(super) struct StripeCache {
    stripes: BTreeMap<DeltaId, Stripe>,
}

impl StripeCache {
    /// Returns the cached chunks among `indexes`, and requests the others from the source.
    pub fn request_chunks(
        &mut self,
        node: &mut Node,
        requester: ReplicaId,
        id: DeltaId,
        indexes: Vec<u32>,
    ) -> Vec<(u32, ChunkContent)> {
        let stripe = self.stripes.entry(id).or_default();
        stripe.used_at = node.now;
        let (mut cached, mut missing) = (Vec::new(), Vec::new());
        for index in indexes {
            let slot = stripe.slots.entry(index).or_insert_with(|| {
                missing.push(index);
                Slot::Requested { requested_at: node.now, waiters: Vec::new() }
            });
            match slot {
                Slot::Ready(content) => cached.push((index, content.clone())),
                Slot::Requested { requested_at, waiters } => {
                    if requester != node.id && !waiters.contains(&requester) {
                        waiters.push(requester);
                    }
                    if node.now >= *requested_at + RETRY_TIMEOUT {
                        *requested_at = node.now;
                        missing.push(index);
                    }
                }
            }
        }
        if !missing.is_empty() {
            DeltaMessage::RequestChunks { id, indexes: missing }.send_to(node, id.source);
        }
        cached
    }

    pub fn handle_chunk(&mut self, node: &mut Node, id: DeltaId, index: u32, content: &ChunkContent) {
        let Some(slot) = self.stripes.get_mut(&id).and_then(|stripe| stripe.slots.get_mut(&index)) else { return };
        if let Slot::Requested { waiters, .. } = std::mem::replace(slot, Slot::Ready(content.clone())) {
            let chunk = DeltaMessage::Chunk { id, index, content: content.clone() };
            node.multicast_message(waiters, &PeerMessage::Delta(chunk));
        }
    }

    pub fn expire_chunks(&mut self, node: &Node) {
        self.stripes.retain(|_, stripe| node.now < stripe.used_at + IDLE_TIMEOUT);
    }
}
