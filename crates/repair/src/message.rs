//! The messages of a state delta.

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_replication::{Micros, SECOND};
use latchdb_stream::{Membership, StreamState, are_valid_streams};
use serde::{Deserialize, Serialize};

use crate::compression::EncodedChunk;

/// How long a source and a stripe owner keep chunks that nobody requests. A receiver requests a whole window at once,
/// and asks again for the chunks of a broken connection only after the others have arrived.
pub(crate) const IDLE_TIMEOUT: Micros = 10 * SECOND;

/// Where a snapshot stands in every stream. Checkpoints store it too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotPosition {
    pub streams: Vec<StreamState>,
    /// Covers everything that the snapshot's keys may contain.
    pub visible: Frontier,
}

impl SnapshotPosition {
    pub fn is_valid(&self, membership: &Membership) -> bool {
        are_valid_streams(&self.streams, membership) && membership.is_valid_frontier(&self.visible)
    }
}

/// Names one snapshot of one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeltaId {
    pub(crate) source: ReplicaId,
    pub(crate) number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeltaRequest {
    /// What the requester has applied. It lists retired streams too: a source that was cut off has not seen their
    /// retirement, and would fall back to a base from before they were opened.
    pub(crate) frontier: Frontier,
    /// The snapshot must dominate `frontier` in this region.
    pub(crate) region: RegionId,
    /// Every region that the requester would adopt.
    pub(crate) regions: RegionSet,
    /// The members of the requester's region that should own stripes.
    pub(crate) owners: Vec<ReplicaId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeltaOffer {
    pub(crate) id: DeltaId,
    /// The snapshot omits keys that have not changed since the source's state was within this frontier.
    pub(crate) base: Frontier,
    pub(crate) position: SnapshotPosition,
    /// The regions that the snapshot was requested for.
    pub(crate) regions: RegionSet,
    /// The owners in the first request from each region. A chunk for which two members chose different owners would
    /// cross twice.
    pub(crate) owners: Vec<ReplicaId>,
}

/// The unit of a transfer, which an index names. It has several of the store's chunks, each with its first keyspace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChunkGroup(pub(crate) Vec<(Option<u32>, EncodedChunk)>);

impl ChunkGroup {
    pub(crate) fn get_size(&self) -> usize {
        self.0.iter().map(|(_, chunk)| chunk.get_size()).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChunkContent {
    Data(ChunkGroup),
    /// The index is past the last chunk. It answers every such index of the requester.
    End {
        chunk_count: u32,
    },
    /// The source no longer has the snapshot.
    Gone,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum DeltaMessage {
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
    /// Only opens the connection of its lane.
    Keepalive {
        is_bulk: bool,
    },
}

impl DeltaMessage {
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            DeltaMessage::Offer { is_bulk: true, .. }
                | DeltaMessage::Keepalive { is_bulk: true }
                | DeltaMessage::Chunk { .. }
        )
    }

    pub(crate) fn is_valid(&self, membership: &Membership) -> bool {
        match self {
            DeltaMessage::Request(request) => membership.is_valid_frontier(&request.frontier),
            DeltaMessage::Delegate { requester, request } => {
                membership.is_member(*requester) && membership.is_valid_frontier(&request.frontier)
            }
            DeltaMessage::Offer { offer, .. } => offer.position.is_valid(membership),
            DeltaMessage::RequestChunks { id, .. } => membership.is_known(id.source),
            DeltaMessage::Decline { .. } | DeltaMessage::Chunk { .. } | DeltaMessage::Keepalive { .. } => true,
        }
    }
}
