//! State deltas: catching up at the cost of the keys changed, not the updates missed.
//!
//! The receiver pauses the regions in which it is far behind and asks a source for a snapshot of the keys that changed
//! since its frontier. It downloads every chunk before it installs the first, so a source that dies leaves nothing
//! half done. It adopts counter columns, dots and stream positions for the regions in which the snapshot dominates.
//!
//! Regions that no one source is current in get concurrent transfers.
//!
//! A source offers its snapshot to the whole region of a remote requester, so the first replica that notices a heal
//! starts the download for all. Each chunk crosses to the region once, through the replica that owns its stripe.

mod compression;
mod download;
mod forecast;
mod history;
mod receiver;
mod selection;
mod source;
mod stripe;

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_replication::{Membership, Micros, SECOND};
use serde::{Deserialize, Serialize};

use self::compression::EncodedChunk;
use self::forecast::RepairForecast;
use self::receiver::DeltaReceiver;
use self::source::DeltaSource;
use self::stripe::StripeCache;
use crate::node::{Node, SnapshotPosition};
use crate::wire::PeerMessage;

/// How long a source and a stripe owner keep chunks that nobody requests. A receiver requests a whole window at once,
/// and asks again for the chunks of a broken connection only after the others have arrived.
const IDLE_TIMEOUT: Micros = 10 * SECOND;

/// Names one snapshot of one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DeltaId {
    source: ReplicaId,
    number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeltaRequest {
    /// What the requester has applied. It lists retired streams too: a source that was cut off has not seen their
    /// retirement, and would fall back to a base from before they were opened.
    frontier: Frontier,
    /// The snapshot must dominate `frontier` in this region.
    region: RegionId,
    /// Every region that the requester would adopt.
    regions: RegionSet,
    /// Asks for every key, to repair a digest mismatch.
    is_full: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeltaOffer {
    id: DeltaId,
    /// The snapshot omits keys that have not changed since the source's state was within this frontier.
    base: Frontier,
    position: SnapshotPosition,
    /// The regions that the snapshot was requested for.
    regions: RegionSet,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ChunkContent {
    Data(EncodedChunk),
    /// The index is past the last chunk. It answers every such index of the requester.
    End {
        chunk_count: u32,
    },
    /// The source no longer has the snapshot.
    Gone,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DeltaMessage {
    Request(DeltaRequest),
    /// Passes the request of a replica in another region to a faster replica of this one.
    Delegate {
        requester: ReplicaId,
        request: DeltaRequest,
    },
    /// `addressee` is the replica that the request was sent to: the source, or the one that delegated to it.
    Offer {
        addressee: ReplicaId,
        offer: Box<DeltaOffer>,
        /// An offer is sent on two lanes. The bulk copy opens the connection for the chunks, but may wait behind those of
        /// a stripe. The other may be lost with a connection attempt from before the heal.
        is_bulk: bool,
    },
    Decline {
        addressee: ReplicaId,
    },
    /// Sent to the source, or to the owner of a stripe.
    RequestChunks {
        id: DeltaId,
        indexes: Vec<u32>,
    },
    Chunk {
        id: DeltaId,
        index: u32,
        content: ChunkContent,
    },
}

impl DeltaMessage {
    pub fn is_bulk(&self) -> bool {
        matches!(self, DeltaMessage::Offer { is_bulk: true, .. } | DeltaMessage::Chunk { .. })
    }

    fn is_valid(&self, membership: &Membership) -> bool {
        match self {
            DeltaMessage::Request(request) => membership.is_valid_frontier(&request.frontier),
            DeltaMessage::Delegate { requester, request } => {
                membership.is_member(*requester) && membership.is_valid_frontier(&request.frontier)
            }
            DeltaMessage::Offer { offer, .. } => offer.position.is_valid(membership),
            DeltaMessage::RequestChunks { id, .. } => membership.is_known(id.source),
            DeltaMessage::Decline { .. } | DeltaMessage::Chunk { .. } => true,
        }
    }

    fn send_to(self, node: &mut Node, destination: ReplicaId) {
        self.multicast_to(node, vec![destination]);
    }

    fn multicast_to(self, node: &mut Node, destinations: Vec<ReplicaId>) {
        if !destinations.is_empty() {
            node.multicast_message(destinations, &PeerMessage::Delta(self));
        }
    }
}

/// The three roles of a replica in state deltas.
pub(crate) struct DeltaExchange {
    receiver: DeltaReceiver,
    source: DeltaSource,
    stripes: StripeCache,
    forecast: RepairForecast,
}

impl DeltaExchange {
    pub fn new(now: Micros) -> DeltaExchange {
        DeltaExchange {
            receiver: DeltaReceiver::new(now),
            source: DeltaSource::default(),
            stripes: StripeCache::default(),
            forecast: RepairForecast::default(),
        }
    }

    pub fn is_receiving(&self) -> bool {
        self.receiver.is_active()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_receiving() && !self.source.is_producing()
    }

    /// Whether a scan needs most of this replica's time.
    pub fn has_urgent_scan(&self, now: Micros) -> bool {
        self.source.has_urgent_scan(now)
    }

    pub fn get_expected_repair_bytes(&self) -> u64 {
        self.forecast.expected_bytes
    }

    /// Joins the whole state of `peer`, which is at the same frontier and has another digest.
    pub fn request_full_state(&mut self, node: &mut Node, peer: ReplicaId) {
        self.receiver.request_full_state(node, peer);
    }

    pub fn handle_message(&mut self, node: &mut Node, sender: ReplicaId, message: DeltaMessage) {
        match message {
            _ if !message.is_valid(node.replicator.get_membership()) => {
                tracing::warn!("dropped an invalid state delta message")
            }
            DeltaMessage::Request(request) => self.source.handle_request(node, sender, request),
            DeltaMessage::Delegate { requester, request } => {
                self.source.accept_request(node, requester, sender, request)
            }
            DeltaMessage::Offer { addressee, offer, .. } if offer.id.source == sender => {
                self.receiver.handle_offer(node, addressee, *offer)
            }
            DeltaMessage::Offer { .. } => {}
            DeltaMessage::Decline { addressee } => self.receiver.handle_decline(node, addressee),
            DeltaMessage::RequestChunks { id, indexes } if id.source == node.id => {
                self.source.handle_chunk_request(node, sender, id, indexes)
            }
            DeltaMessage::RequestChunks { id, indexes } => self.request_stripe_chunks(node, sender, id, indexes),
            DeltaMessage::Chunk { id, index, content } => {
                if sender == id.source {
                    self.stripes.handle_chunk(node, id, index, &content);
                }
                self.receiver.handle_chunk(node, id, index, content);
            }
        }
    }

    fn request_stripe_chunks(&mut self, node: &mut Node, requester: ReplicaId, id: DeltaId, indexes: Vec<u32>) {
        for (index, content) in self.stripes.request_chunks(node, requester, id, indexes) {
            if requester == node.id {
                self.receiver.handle_chunk(node, id, index, content);
            } else {
                DeltaMessage::Chunk { id, index, content }.send_to(node, requester);
            }
        }
    }

    pub fn run_timers(&mut self, node: &mut Node) {
        self.receiver.run_timers(node);
        self.source.run_timers(node);
        self.stripes.expire_chunks(node);
        self.forecast.run_timers(node);
    }

    pub fn run_turn(&mut self, node: &mut Node) {
        self.source.produce_chunks(node);
        for (supplier, id, indexes) in self.receiver.plan_requests(node) {
            if supplier == node.id {
                self.request_stripe_chunks(node, supplier, id, indexes);
            } else {
                DeltaMessage::RequestChunks { id, indexes }.send_to(node, supplier);
            }
        }
        if !self.source.has_urgent_scan(node.now) && self.receiver.install_chunk(node) {
            // A peer that has installed the same snapshot must not be sent its keys again.
            self.source.history.take_sample(node);
        }
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        (self.source.is_producing() || self.receiver.is_installing()).then_some(0)
    }
}
