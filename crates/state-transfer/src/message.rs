//! The messages of a state delta. No file stores a type of this module.

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_store::SnapshotSection;
use latchdb_stream::{Membership, StreamIdSet};
use serde::{Deserialize, Serialize};

use crate::position::SnapshotPosition;

/// Names one replica's snapshot shard of a snapshot.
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
    /// The replicas that may assist the source or replace it as its delegate. None has failed in an earlier download.
    #[serde(rename = "assistant_candidates")]
    pub(crate) secondary_source_candidates: Vec<ReplicaId>,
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
    /// From wire version 6 on, they may include the source.
    #[serde(rename = "assistants")]
    pub(crate) secondary_sources: Vec<ReplicaId>,
    /// The regions in which every snapshot shard dominates `position`. No other may be adopted.
    pub(crate) complete_regions: RegionSet,
}

impl DeltaOffer {
    pub(crate) fn list_sources(&self) -> impl Iterator<Item = ReplicaId> {
        [self.id.source].into_iter().chain(self.secondary_sources.iter().copied())
    }

    /// Returns the ID of the snapshot shard of `secondary_source`. The numbers after that of the offer are for replacements.
    pub(crate) fn get_shard_id(&self, secondary_source: ReplicaId) -> DeltaId {
        let number = self.id.number.wrapping_sub((secondary_source == self.id.source).into());
        DeltaId { source: secondary_source, number }
    }

    /// Returns the `ShardAssignment::base` for a receiver at `full_frontier`.
    pub(crate) fn get_shard_base(&self, full_frontier: &Frontier) -> Frontier {
        if self.base.is_empty() {
            return Frontier::default();
        }
        // The base of the offer omits retired streams, which a secondary source's samples may still list.
        let mut base = full_frontier.clone();
        base.retain(|stream, _| self.base.get_sequence(stream) == 0);
        base.join(&self.base);
        base
    }
}

/// Asks for one shard of the keys without counters. The source sends it, and so does a receiver whose secondary source
/// has failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The number in the `DeltaId` of the snapshot shard.
    pub(crate) number: u64,
    pub(crate) shard_index: u32,
    pub(crate) shard_count: u32,
    /// What the source had applied from the regions that a receiver may adopt.
    pub(crate) required: Frontier,
    /// What the receivers are expected to have applied.
    pub(crate) base: Frontier,
    /// The replicas of another region that will request the chunks.
    pub(crate) owners: Vec<ReplicaId>,
}

/// A snapshot shard omits keys that have not changed since its source's state was within `base`, and has nothing beyond
/// `visible`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotShardBounds {
    pub(crate) base: Frontier,
    pub(crate) visible: Frontier,
    /// The incarnation and the `ScanId`. A repeated assignment can start a second scan, whose groups do not fit the first's.
    pub(crate) scan_id: (u64, u64),
}

/// The unit of a transfer, which an index names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkGroup {
    pub(crate) bounds: Arc<SnapshotShardBounds>,
    pub(crate) section: SnapshotSection,
    pub(crate) is_last: bool,
    /// The number of groups of acknowledgements in the snapshot shard, up to this one.
    pub(crate) acknowledgement_count: u32,
    /// The store's chunks, each with its first keyspace.
    pub(crate) chunks: Vec<(Option<u32>, Bytes)>,
}

impl ChunkGroup {
    pub(crate) fn get_size(&self) -> usize {
        self.chunks.iter().map(|(_, chunk)| chunk.len()).sum()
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
    /// The supplier no longer has this one group. An owner that fetched it earlier may.
    Discarded,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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
    Assign(ShardAssignment),
    /// Sent to the source, or to the owner of a stripe. Without `indexes`, it only keeps the snapshot shard from
    /// expiring.
    RequestChunks {
        id: DeltaId,
        indexes: Vec<u32>,
    },
    Chunk {
        id: DeltaId,
        index: u32,
        content: ChunkContent,
    },
    /// An owner's answer to an index past the last chunk, once it holds every chunk that it was asked for. It overtakes them.
    StripeComplete {
        id: DeltaId,
        chunk_count: u32,
    },
    /// Only opens the connection of its lane.
    Keepalive {
        is_bulk: bool,
    },
    /// A `Request` with the streams that its frontier omits, because the requester has applied and forgotten them.
    RequestWithForgottenStreams {
        request: DeltaRequest,
        forgotten_sets: Vec<StreamIdSet>,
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
            DeltaMessage::Request(request) | DeltaMessage::RequestWithForgottenStreams { request, .. } => {
                membership.is_valid_frontier(&request.frontier)
            }
            DeltaMessage::Delegate { requester, request } => {
                membership.is_member(*requester) && membership.is_valid_frontier(&request.frontier)
            }
            DeltaMessage::Offer { offer, .. } => {
                offer.position.is_valid(membership) && offer.list_sources().all(|source| membership.is_member(source))
            }
            DeltaMessage::Assign(assignment) => {
                assignment.shard_index < assignment.shard_count
                    && assignment.owners.iter().all(|&owner| membership.is_known(owner))
            }
            DeltaMessage::Chunk { content: ChunkContent::Data(group), .. } => {
                membership.is_valid_frontier(&group.bounds.visible)
            }
            DeltaMessage::RequestChunks { id, .. } => membership.is_known(id.source),
            DeltaMessage::Decline { .. }
            | DeltaMessage::Chunk { .. }
            | DeltaMessage::StripeComplete { .. }
            | DeltaMessage::Keepalive { .. } => true,
        }
    }
}
