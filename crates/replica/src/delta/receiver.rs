//! Requests, downloads and installs a state delta.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use latchdb_command::{RegionId, RegionSet, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros, PeerProgress, SECOND};
use rand::seq::IndexedRandom;

use super::{ChunkContent, DeltaId, DeltaMessage, DeltaOffer, DeltaRequest};
use crate::node::Node;

const OFFER_TIMEOUT: Micros = 1200 * MILLISECOND;
/// After a failure the regions are resumed for this long, so that two replicas that each need the other's batches
/// cannot stay paused together.
const RETRY_DELAY: Micros = 250 * MILLISECOND;
/// After a start, lets the peers in the region answer, so that no remote source is chosen. After a delta, lets the
/// replay of the queued batches show whether another is needed.
const SETTLE_DELAY: Micros = 300 * MILLISECOND;
const CHUNK_TIMEOUT: Micros = SECOND;
const MAX_STALL_COUNT: usize = 3;
/// Keeps one connection's share below the transport's queue limit.
const WINDOW_PER_SUPPLIER: usize = 512;
const MAX_WINDOW: usize = 2048;
/// Keeps a small delta from costing a full window of requests.
const INITIAL_WINDOW: usize = 32;
const MAX_CHUNK_BYTES: usize = 16 << 20;
/// The number of sources that a whole region tries in the same order.
const SHARED_SOURCE_COUNT: usize = 2;

struct Download {
    offer: DeltaOffer,
    adopted: RegionSet,
    /// The owners of the stripes, or only the source.
    suppliers: Vec<ReplicaId>,
    chunks: BTreeMap<u32, Bytes>,
    outstanding: BTreeSet<u32>,
    next_index: u32,
    chunk_count: Option<u32>,
    progressed_at: Micros,
    stall_count: usize,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Requested {
        source: ReplicaId,
        paused: RegionSet,
        region: RegionId,
        deadline: Micros,
    },
    Downloading(Box<Download>),
    Installing(Box<Download>),
}

pub(super) struct DeltaReceiver {
    phase: Phase,
    next_request_at: Micros,
    failure_count: usize,
}

impl DeltaReceiver {
    pub fn new(now: Micros) -> DeltaReceiver {
        DeltaReceiver { phase: Phase::Idle, next_request_at: now + SETTLE_DELAY, failure_count: 0 }
    }

    pub fn is_active(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.phase, Phase::Installing(_))
    }

    pub fn run_timers(&mut self, node: &mut Node) {
        match &self.phase {
            Phase::Idle if node.now >= self.next_request_at => {
                let lagging = node.replicator.find_lagging_regions(node.store.get_key_count());
                if lagging.is_empty() {
                    self.failure_count = 0;
                    return;
                }
                // Every replica of a region picks the same region first, and another one if that keeps failing.
                let regions: Vec<RegionId> = lagging.iter().collect();
                let region = regions[self.failure_count / (SHARED_SOURCE_COUNT + 1) % regions.len()];
                match self.select_source(node, region) {
                    Some(source) => self.send_request(node, source, lagging, region, false),
                    None => self.abort_transfer(node),
                }
            }
            Phase::Requested { deadline, .. } if node.now >= *deadline => self.abort_transfer(node),
            Phase::Downloading(download) if download.stall_count > MAX_STALL_COUNT => self.abort_transfer(node),
            _ => {}
        }
    }

    pub fn request_full_state(&mut self, node: &mut Node, peer: ReplicaId) {
        if !self.is_active() {
            self.send_request(node, peer, RegionSet::ALL, node.region, true);
        }
    }

    /// Prefers a peer in this region that is nearly current, then the sources that the whole region shares.
    fn select_source(&self, node: &mut Node, region: RegionId) -> Option<ReplicaId> {
        let membership = node.replicator.get_membership();
        let get_bytes =
            |progress: &PeerProgress| progress.region_bytes.get(usize::from(region.0)).copied().unwrap_or(0);
        let own_bytes = node.replicator.get_table().get_region_bytes()[usize::from(region.0)];
        let is_usable =
            |peer: ReplicaId| membership.is_member(peer) && node.replicator.is_reachable(peer) != Some(false);
        let ahead: Vec<&PeerProgress> = node
            .replicator
            .list_peer_progress()
            .filter(|progress| is_usable(progress.peer) && get_bytes(progress) > own_bytes)
            .collect();
        let highest_bytes = ahead.iter().map(|progress| get_bytes(progress)).max().unwrap_or(own_bytes);
        let is_nearly_current = |progress: &PeerProgress| get_bytes(progress) >= own_bytes.midpoint(highest_bytes);
        let local: Vec<ReplicaId> = ahead
            .iter()
            .filter(|progress| node.is_local(progress.peer) && is_nearly_current(progress))
            .map(|progress| progress.peer)
            .collect();
        let attempt = self.failure_count % (SHARED_SOURCE_COUNT + 1);
        let members = membership.get_region_members(region);
        let candidates = if !local.is_empty() && attempt < SHARED_SOURCE_COUNT {
            local
        } else if region != node.region && attempt < SHARED_SOURCE_COUNT && !members.is_empty() {
            let shared = members[(usize::from(node.region.0) * SHARED_SOURCE_COUNT + attempt) % members.len()];
            Vec::from_iter(Some(shared).filter(|&source| is_usable(source)))
        } else {
            ahead.iter().map(|progress| progress.peer).collect()
        };
        candidates.choose(&mut node.random).copied()
    }

    fn send_request(
        &mut self,
        node: &mut Node,
        source: ReplicaId,
        lagging: RegionSet,
        region: RegionId,
        is_full: bool,
    ) {
        tracing::info!(source = node.catalog.get_member(source).name, regions = lagging.0, "requesting a state delta");
        // Columns of regions that do not exist yet may hold restored data.
        let existing: RegionSet = node.replicator.get_membership().list_regions().collect();
        let paused = RegionSet(lagging.0 | !existing.0);
        node.replicator.set_paused_regions(paused);
        DeltaMessage::Request(DeltaRequest {
            frontier: node.replicator.get_table().get_full_frontier(),
            region,
            is_full,
        })
        .send_to(node, source);
        self.phase = Phase::Requested { source, paused, region, deadline: node.now + OFFER_TIMEOUT };
    }

    fn abort_transfer(&mut self, node: &mut Node) {
        tracing::debug!("abandoned a state delta");
        self.failure_count += 1;
        self.next_request_at = if self.is_active() { node.draw_deadline(RETRY_DELAY) } else { node.now };
        self.phase = Phase::Idle;
        node.replicator.set_paused_regions(RegionSet::EMPTY);
    }

    pub fn handle_decline(&mut self, node: &mut Node, sender: ReplicaId) {
        if matches!(self.phase, Phase::Requested { source, .. } if source == sender) {
            self.abort_transfer(node);
        }
    }

    pub fn handle_offer(&mut self, node: &mut Node, sender: ReplicaId, offer: DeltaOffer) {
        let Phase::Requested { source, paused, region, .. } = self.phase else { return };
        let table = node.replicator.get_table();
        let adopted = RegionSet(paused.0 & table.find_dominating_regions(&offer.position.streams).0);
        // The offer may answer an earlier request, even one of an earlier process.
        if sender != source || offer.id.source != source || !table.dominates(&offer.base) || !adopted.contains(region) {
            return;
        }
        node.replicator.set_paused_regions(adopted);
        let suppliers = if node.is_local(source) { vec![source] } else { node.list_reachable_members(node.region) };
        self.phase = Phase::Downloading(Box::new(Download {
            offer,
            adopted,
            suppliers,
            chunks: BTreeMap::new(),
            outstanding: BTreeSet::new(),
            next_index: 0,
            chunk_count: None,
            progressed_at: node.now,
            stall_count: 0,
        }));
    }

    /// Returns the chunks to request from each supplier.
    pub fn plan_requests(&mut self, node: &Node) -> Vec<(ReplicaId, DeltaId, Vec<u32>)> {
        let Phase::Downloading(download) = &mut self.phase else { return Vec::new() };
        let id = download.offer.id;
        let mut indexes = Vec::new();
        if node.now >= download.progressed_at + CHUNK_TIMEOUT {
            download.progressed_at = node.now;
            download.stall_count += 1;
            download
                .suppliers
                .retain(|&supplier| supplier == id.source || node.replicator.is_reachable(supplier) == Some(true));
            indexes.extend(&download.outstanding);
        }
        let window = (WINDOW_PER_SUPPLIER * download.suppliers.len())
            .min(MAX_WINDOW)
            .min(INITIAL_WINDOW + 32 * download.chunks.len());
        // Refilling an eighth of the window at a time keeps the requests few.
        if download.chunk_count.is_none() && download.outstanding.len() <= window - window / 8 {
            let first = download.next_index;
            download.next_index += (window - download.outstanding.len()) as u32;
            download.outstanding.extend(first..download.next_index);
            indexes.extend(first..download.next_index);
        }
        let mut indexes_by_supplier: BTreeMap<ReplicaId, Vec<u32>> = BTreeMap::new();
        for index in indexes {
            // After a stall, each chunk goes through another stripe owner.
            let supplier = download.suppliers[(index as usize + download.stall_count) % download.suppliers.len()];
            indexes_by_supplier.entry(supplier).or_default().push(index);
        }
        indexes_by_supplier.into_iter().map(|(supplier, indexes)| (supplier, id, indexes)).collect()
    }

    pub fn handle_chunk(&mut self, node: &mut Node, id: DeltaId, index: u32, content: ChunkContent) {
        let Phase::Downloading(download) = &mut self.phase else { return };
        if id != download.offer.id {
            return;
        }
        match content {
            ChunkContent::Gone => return self.abort_transfer(node),
            ChunkContent::End { chunk_count } => {
                download.chunk_count = Some(chunk_count);
                download.outstanding.retain(|&outstanding| outstanding < chunk_count);
            }
            // A stripe owner receives chunks that its peers asked for before it does.
            ChunkContent::Data(chunk) if download.outstanding.remove(&index) => {
                node.counters.state_delta_bytes += chunk.len() as u64;
                download.chunks.insert(index, chunk);
                download.progressed_at = node.now;
                download.stall_count = 0;
            }
            ChunkContent::Data(_) => {}
        }
        if download.chunk_count == Some(download.chunks.len() as u32)
            && let Phase::Downloading(download) = std::mem::take(&mut self.phase)
        {
            tracing::info!(chunk_count = download.chunks.len(), "installing a state delta");
            node.begin_install(&download.offer.position);
            self.phase = Phase::Installing(download);
        }
    }

    /// Installs one chunk. Returns whether the delta is complete.
    pub fn install_chunk(&mut self, node: &mut Node) -> bool {
        let Phase::Installing(download) = &mut self.phase else { return false };
        if let Some((_, chunk)) = download.chunks.pop_first() {
            // Some columns are already raised, so the only way back from a malformed chunk is the checkpoint.
            let chunk = decompress_chunk(&chunk).expect("a state delta chunk is not valid LZ4");
            node.store.install_chunk(&chunk, download.adopted).expect("a state delta chunk is malformed");
            return false;
        }
        tracing::info!("installed a state delta");
        node.finish_install(&download.offer.position, download.adopted);
        node.replicator.set_paused_regions(RegionSet::EMPTY);
        node.counters.state_deltas += 1;
        *self = DeltaReceiver::new(node.now);
        true
    }
}

fn decompress_chunk(chunk: &[u8]) -> Option<Vec<u8>> {
    let (size, block) = lz4_flex::block::uncompressed_size(chunk).ok()?;
    if size > MAX_CHUNK_BYTES { None } else { lz4_flex::block::decompress(block, size).ok() }
}
