//! Takes snapshots for replicas that are far behind, and serves their chunks.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::{ScanId, SnapshotStep, find_chunk_keyspace};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::compression::ChunkEncoder;
use crate::history::EpochHistory;
use crate::host::Host;
use crate::message::{ChunkContent, ChunkGroup, DeltaId, DeltaMessage, DeltaOffer, DeltaRequest, IDLE_TIMEOUT};
use crate::selection::select_delegate;

/// About 256 KiB. Each message costs every member a wakeup and a partly filled packet.
const CHUNKS_PER_GROUP: usize = 4;
/// Bounds the memory for snapshots, each of which is at most the encoded state.
const MAX_SNAPSHOT_COUNT: usize = 3;
/// How long a request waits for this replica to dominate the requester, or for a free snapshot.
const REQUEST_TIMEOUT: Micros = 700 * MILLISECOND;
/// A requester of an older snapshot would have too much to replay afterwards.
const LOCAL_SHARING_PERIOD: Micros = 2 * SECOND;
/// A second snapshot would cross to the requester's region again.
const REMOTE_SHARING_PERIOD: Micros = 10 * SECOND;
/// The replicas of a region were cut off at slightly different frontiers, so the base is this much older than the
/// first requester needs.
const REMOTE_BASE_MARGIN: Micros = 2 * SECOND;
/// How long a scan for another region goes before this replica's own joins and installation. The batches that the whole
/// region receives meanwhile must fit into its inboxes.
const PRIORITY_PERIOD: Micros = 20 * SECOND;
const DELEGATION_PERIOD: Micros = 3 * SECOND;
/// While the source is falling behind on its own joins, its other scans run only this often, and get about a fifth of
/// its time.
const BUSY_STEP_INTERVAL: Micros = 3 * MILLISECOND;
/// About half a millisecond.
const STEPS_PER_TURN: usize = 4;
/// About three times as long as the joins of a turn.
const URGENT_STEPS_PER_TURN: usize = 8;
/// A snapshot that has been idle this long gives way to a new one.
const EVICTION_TIMEOUT: Micros = 500 * MILLISECOND;

struct Snapshot {
    offer: DeltaOffer,
    /// The regions in which a further requester gets the offer alone.
    offered_regions: RegionSet,
    /// The position of every stream, retired ones included.
    applied: Frontier,
    /// `None` once every chunk is produced.
    scan: Option<ScanId>,
    encoder: ChunkEncoder,
    open_group: ChunkGroup,
    chunks: Vec<ChunkGroup>,
    /// Requests for chunks that are not produced yet.
    waiting: BTreeSet<(u32, ReplicaId)>,
    created_at: Micros,
    urgent_until: Micros,
    used_at: Micros,
}

impl Snapshot {
    fn is_urgent(&self, now: Micros) -> bool {
        self.scan.is_some() && now < self.urgent_until
    }

    /// The first requester of another region starts the download for all its members.
    fn send_offer(&mut self, host: &mut impl Host, requester: ReplicaId, waiting: &WaitingRequest) {
        let (membership, addressee) = (host.get_membership(), waiting.addressee);
        let (region, mut destinations) = (membership.get_region(requester), vec![requester]);
        if !self.offered_regions.contains(region) {
            self.offered_regions = self.offered_regions.union(RegionSet::from_iter([region]));
            self.urgent_until = self.created_at + PRIORITY_PERIOD;
            destinations = membership.get_region_members(region).to_vec();
            self.offer.owners.extend(&waiting.request.owners);
        }
        self.used_at = host.get_time();
        for is_bulk in [false, true] {
            host.multicast_message(
                destinations.clone(),
                DeltaMessage::Offer { addressee, offer: Box::new(self.offer.clone()), is_bulk },
            );
        }
    }

    fn advance_scan(&mut self, host: &mut impl Host) {
        match self.scan.map(|scan| host.poll_snapshot(scan)) {
            None | Some(SnapshotStep::InProgress) => {}
            Some(SnapshotStep::Chunk(chunk)) => {
                self.open_group.0.push((find_chunk_keyspace(&chunk), self.encoder.encode_chunk(chunk)));
                if self.open_group.0.len() >= CHUNKS_PER_GROUP {
                    self.chunks.push(std::mem::take(&mut self.open_group));
                }
            }
            Some(SnapshotStep::Finished) => {
                self.chunks.extend(Some(std::mem::take(&mut self.open_group)).filter(|group| !group.0.is_empty()));
                let byte_count: usize = self.chunks.iter().map(ChunkGroup::get_size).sum();
                tracing::info!(chunk_count = self.chunks.len(), byte_count, "scanned a state delta");
                self.scan = None;
            }
        }
    }

    fn send_available_chunks(&mut self, host: &mut impl Host) {
        let chunk_count = self.chunks.len() as u32;
        let id = self.offer.id;
        for (index, requester) in self.waiting.extract_if(..(chunk_count, ReplicaId(0)), |_| true) {
            let content = ChunkContent::Data(self.chunks[index as usize].clone());
            host.send_message(requester, DeltaMessage::Chunk { id, index, content });
        }
        if self.scan.is_none() && !self.waiting.is_empty() {
            let requesters: BTreeSet<ReplicaId> = std::mem::take(&mut self.waiting).iter().map(|pair| pair.1).collect();
            host.multicast_message(
                Vec::from_iter(requesters),
                DeltaMessage::Chunk { id, index: chunk_count, content: ChunkContent::End { chunk_count } },
            );
        }
    }
}

struct WaitingRequest {
    request: DeltaRequest,
    addressee: ReplicaId,
    received_at: Micros,
}

pub(crate) struct DeltaSource {
    pub history: EpochHistory,
    /// By requester.
    requests: BTreeMap<ReplicaId, WaitingRequest>,
    /// The replica that serves each remote region, and until when. It must not change while the region's requests arrive.
    delegates: BTreeMap<RegionId, (ReplicaId, Micros)>,
    snapshots: Vec<Snapshot>,
    produced_at: Micros,
    random: ChaCha8Rng,
}

impl DeltaSource {
    pub fn new(history: EpochHistory, random: ChaCha8Rng) -> DeltaSource {
        DeltaSource {
            history,
            requests: BTreeMap::new(),
            delegates: BTreeMap::new(),
            snapshots: Vec::new(),
            produced_at: 0,
            random,
        }
    }

    pub fn handle_request(&mut self, host: &mut impl Host, requester: ReplicaId, request: DeltaRequest) {
        if !host.is_local(requester) {
            self.delegates.retain(|_, delegate| host.get_time() < delegate.1);
            let region = host.get_membership().get_region(requester);
            let entry = self.delegates.entry(region);
            let (delegate, _) = *entry
                .or_insert_with(|| (select_delegate(host, host.get_id(), region), host.get_time() + DELEGATION_PERIOD));
            if delegate != host.get_id() {
                return host.send_message(delegate, DeltaMessage::Delegate { requester, request });
            }
        }
        self.accept_request(host, requester, host.get_id(), request);
    }

    pub fn accept_request(
        &mut self,
        host: &mut impl Host,
        requester: ReplicaId,
        addressee: ReplicaId,
        request: DeltaRequest,
    ) {
        // Whatever the requester has and this replica lacks must be replayed here first.
        host.handle_frontier(requester, &request.frontier);
        self.requests.insert(requester, WaitingRequest { request, addressee, received_at: host.get_time() });
        self.answer_requests(host);
    }

    fn answer_requests(&mut self, host: &mut impl Host) {
        for (requester, waiting) in std::mem::take(&mut self.requests) {
            let addressee = waiting.addressee;
            if let Some(snapshot) = self.find_snapshot(host, requester, &waiting.request) {
                snapshot.send_offer(host, requester, &waiting);
            } else if host.get_time() >= waiting.received_at + REQUEST_TIMEOUT {
                host.send_message(requester, DeltaMessage::Decline { addressee });
            } else {
                self.requests.insert(requester, waiting);
            }
        }
    }

    /// Returns a snapshot that can answer `request`, and takes one if necessary.
    fn find_snapshot(
        &mut self,
        host: &mut impl Host,
        requester: ReplicaId,
        request: &DeltaRequest,
    ) -> Option<&mut Snapshot> {
        let table = host.get_table();
        let mut required = request.frontier.clone();
        required.retain(|stream, _| host.get_membership().get_stream_region(stream) == request.region);
        if !table.dominates(&required) {
            return None;
        }
        let (sharing_period, base_margin) = if host.is_local(requester) {
            (LOCAL_SHARING_PERIOD, 0)
        } else {
            (REMOTE_SHARING_PERIOD, REMOTE_BASE_MARGIN)
        };
        let is_shareable = |snapshot: &Snapshot| {
            let is_newer = |state: &latchdb_stream::StreamState| {
                state.region == request.region
                    && state.sequence > request.frontier.get_sequence(state.descriptor.stream)
            };
            host.get_time() < snapshot.created_at + sharing_period
                && request.frontier.dominates(&snapshot.offer.base)
                && snapshot.applied.dominates(&required)
                && snapshot.offer.position.streams.iter().any(is_newer)
        };
        if let Some(index) = self.snapshots.iter().position(is_shareable) {
            self.snapshots[index].offer.regions = request.regions;
            return Some(&mut self.snapshots[index]);
        }
        if self.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            self.release_snapshots(host, EVICTION_TIMEOUT);
        }
        if host.is_installing() || host.get_replicator().is_backlogged() || self.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            return None;
        }
        let (epoch, base) = self.history.find_base(&request.frontier, base_margin);
        let id = DeltaId { source: host.get_id(), number: self.random.random() };
        let (scan, position) = host.begin_snapshot(epoch);
        let offer = DeltaOffer { id, base, position, regions: request.regions, owners: Vec::new() };
        tracing::info!(epoch, "taking a snapshot for a state delta");
        Some(self.snapshots.push_mut(Snapshot {
            applied: offer.position.streams.iter().map(|state| (state.descriptor.stream, state.sequence)).collect(),
            offer,
            offered_regions: RegionSet::from_iter([host.get_region()]),
            scan: Some(scan),
            encoder: ChunkEncoder::default(),
            open_group: ChunkGroup::default(),
            chunks: Vec::new(),
            waiting: BTreeSet::new(),
            created_at: host.get_time(),
            urgent_until: 0,
            used_at: host.get_time(),
        }))
    }

    pub fn handle_chunk_request(&mut self, host: &mut impl Host, requester: ReplicaId, id: DeltaId, indexes: Vec<u32>) {
        let Some(snapshot) = self.snapshots.iter_mut().find(|snapshot| snapshot.offer.id == id) else {
            let index = indexes.first().copied().unwrap_or(0);
            return host.send_message(requester, DeltaMessage::Chunk { id, index, content: ChunkContent::Gone });
        };
        snapshot.used_at = host.get_time();
        snapshot.waiting.extend(indexes.into_iter().map(|index| (index, requester)));
        snapshot.send_available_chunks(host);
    }

    pub fn is_producing(&self) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.scan.is_some())
    }

    /// Whether a whole region waits for a scan.
    pub fn has_urgent_scan(&self, now: Micros) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.is_urgent(now))
    }

    pub fn produce_chunks(&mut self, host: &mut impl Host) {
        let step_count = match host.get_replicator().is_falling_behind() {
            true if host.get_time() < self.produced_at + BUSY_STEP_INTERVAL => 0,
            false if host.get_replicator().has_applicable_entries() => 1,
            _ => STEPS_PER_TURN,
        };
        if step_count > 0 {
            self.produced_at = host.get_time();
        }
        for snapshot in self.snapshots.iter_mut().filter(|snapshot| snapshot.scan.is_some()) {
            let step_count = if snapshot.is_urgent(host.get_time()) { URGENT_STEPS_PER_TURN } else { step_count };
            (0..step_count).for_each(|_| snapshot.advance_scan(host));
            snapshot.send_available_chunks(host);
        }
    }

    fn release_snapshots(&mut self, host: &mut impl Host, idle_timeout: Micros) {
        let now = host.get_time();
        let idle = self
            .snapshots
            .extract_if(.., |snapshot| snapshot.waiting.is_empty() && now >= snapshot.used_at + idle_timeout);
        idle.filter_map(|snapshot| snapshot.scan).for_each(|scan| host.cancel_scan(scan));
    }

    pub fn run_timers(&mut self, host: &mut impl Host) {
        self.history.run_timers(host);
        self.release_snapshots(host, IDLE_TIMEOUT);
        self.answer_requests(host);
    }
}
