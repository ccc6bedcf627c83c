//! Answers the requests of replicas that are far behind with offers of snapshots.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_replication::Micros;
use latchdb_store::SnapshotShard;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::history::EpochHistory;
use crate::host::Host;
use crate::message::{DeltaId, DeltaMessage, DeltaOffer, DeltaRequest, ShardAssignment};
use crate::pacing::RepairShare;
use crate::selection::{select_delegate, select_secondary_sources};
use crate::snapshot_shard::SnapshotShardServer;
use crate::timing::{EVENT_SPREAD, REPAIR_PERIOD, RESPONSE_TIMEOUT, ROUND_TRIP};

/// Bounds the memory for snapshots, each of which is at most the encoded state.
const MAX_SNAPSHOT_COUNT: usize = 3;
/// A snapshot that has had no request for this long is released if a new one would exceed the limit. An assignment waits longer.
const REPLACED_IDLE_TIMEOUT: Micros = 2 * ROUND_TRIP;

struct Snapshot {
    offer: DeltaOffer,
    /// The regions in which a further requester gets the offer alone.
    offered_regions: RegionSet,
    /// The position of every stream, retired ones included.
    applied: Frontier,
    created_at: Micros,
}

impl Snapshot {
    /// `required` is the part of the requester's frontier that the snapshot must dominate.
    fn can_answer(&self, request: &DeltaRequest, required: &Frontier) -> bool {
        let is_newer = |state: &latchdb_stream::StreamState| {
            state.region == request.region && state.sequence > request.frontier.get_sequence(state.descriptor.stream)
        };
        request.frontier.dominates(&self.offer.base)
            && self.applied.dominates(required)
            && self.offer.position.streams.iter().any(is_newer)
            && self.offer.complete_regions.contains(request.region)
            && (self.offer.secondary_sources.is_empty() || !request.secondary_source_candidates.is_empty())
    }

    /// The first requester of another region starts the download for all its members.
    fn send_offer(&mut self, host: &mut impl Host, requester: ReplicaId, waiting: &WaitingRequest) {
        let (membership, addressee) = (host.get_membership(), waiting.addressee);
        let (region, mut destinations) = (membership.get_region(requester), vec![requester]);
        self.offer.regions = waiting.request.regions;
        if !self.offered_regions.contains(region) {
            self.offered_regions.insert(region);
            destinations = membership.get_region_members(region).to_vec();
            self.offer.owners.extend(&waiting.request.owners);
        }
        for is_bulk in [false, true] {
            host.multicast_message(
                destinations.clone(),
                DeltaMessage::Offer { addressee, offer: Box::new(self.offer.clone()), is_bulk },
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
    pub snapshot_shards: SnapshotShardServer,
    /// By requester.
    requests: BTreeMap<ReplicaId, WaitingRequest>,
    /// The replica that serves each remote region, and until when. It must not change while the region's requests arrive.
    delegates: BTreeMap<RegionId, (ReplicaId, Micros)>,
    snapshots: Vec<Snapshot>,
    random: ChaCha8Rng,
}

impl DeltaSource {
    pub fn new(history: EpochHistory, random: ChaCha8Rng) -> DeltaSource {
        let (snapshot_shards, requests, delegates, snapshots) = Default::default();
        DeltaSource { history, snapshot_shards, requests, delegates, snapshots, random }
    }

    pub fn handle_request(&mut self, host: &mut impl Host, requester: ReplicaId, request: DeltaRequest) {
        if !host.is_local(requester) {
            self.delegates.retain(|_, delegate| host.get_time() < delegate.1);
            let (region, candidates) =
                (host.get_membership().get_region(requester), &request.secondary_source_candidates);
            let entry = self.delegates.entry(region);
            let (delegate, _) = *entry
                .or_insert_with(|| (select_delegate(host, host.get_id(), candidates), host.get_time() + EVENT_SPREAD));
            if delegate != host.get_id() && candidates.contains(&delegate) {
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
            let (addressee, is_remote) = (waiting.addressee, !host.is_local(requester));
            if let Some(index) = self.find_snapshot(host, is_remote, &waiting.request) {
                self.snapshots[index].send_offer(host, requester, &waiting);
                self.snapshot_shards.record_offer(host.get_time(), self.snapshots[index].offer.id, is_remote);
            } else if host.get_time() + ROUND_TRIP >= waiting.received_at + RESPONSE_TIMEOUT {
                host.send_message(requester, DeltaMessage::Decline { addressee });
            } else {
                self.requests.insert(requester, waiting);
            }
        }
    }

    /// Returns the index of a snapshot that can answer `request`, and takes one if necessary.
    fn find_snapshot(&mut self, host: &mut impl Host, is_remote: bool, request: &DeltaRequest) -> Option<usize> {
        let mut required = select_regions(host, request.frontier.clone(), RegionSet::from_iter([request.region]));
        required.retain(|stream, sequence| !host.get_table().is_foreign_recovery_dependency(stream, sequence));
        if !host.get_table().dominates(&required) {
            return None;
        }
        // No snapshot lists a stream that this replica has forgotten.
        required.retain(|stream, _| host.get_table().get_stream(stream).is_some());
        // An old snapshot leaves much to replay, but a second one would cross to the requester's region again.
        let sharing_period = if is_remote { REPAIR_PERIOD } else { EVENT_SPREAD };
        let is_shareable = |snapshot: &Snapshot| {
            host.get_time() < snapshot.created_at + sharing_period
                && snapshot.can_answer(request, &required)
                && self.snapshot_shards.has_all_groups(snapshot.offer.id)
        };
        if let Some(index) = self.snapshots.iter().position(is_shareable) {
            return Some(index);
        }
        if !host.can_take_snapshot() || host.get_replicator().is_backlogged() || !self.reserve_snapshot(host) {
            return None;
        }
        self.take_snapshot(host, is_remote, request);
        Some(self.snapshots.len() - 1)
    }

    /// Returns whether another snapshot is permitted, if necessary in place of an idle one.
    fn reserve_snapshot(&mut self, host: &mut impl Host) -> bool {
        if self.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            self.release_snapshots(host, REPLACED_IDLE_TIMEOUT);
        }
        self.snapshots.len() < MAX_SNAPSHOT_COUNT
    }

    fn take_snapshot(&mut self, host: &mut impl Host, is_remote: bool, request: &DeltaRequest) {
        // Other members of the requester's region may have been cut off earlier.
        let (epoch, base) = self.history.find_base(&request.frontier, if is_remote { EVENT_SPREAD } else { 0 });
        // The regions whose batches the requester has were on its side, and need a delta too.
        let receiver_count =
            host.get_membership().list_regions().filter(|&region| !request.regions.contains(region)).count();
        let mut secondary_sources = match request.secondary_source_candidates[..] {
            // A paced scan yields to joins, so even a busy peer shortens it.
            [peer] if !is_remote && peer != host.get_id() && host.get_local_members().contains(&peer) => vec![peer],
            ref candidates => select_secondary_sources(host, host.get_id(), candidates, receiver_count),
        };
        // Counters are a small part of a delta, so a single secondary source would scan nearly all of it.
        if secondary_sources.len() == 1 && receiver_count <= 1 {
            secondary_sources.push(host.get_id());
        }
        let (snapshot_shard, complete_regions) = match secondary_sources.is_empty() {
            true => (SnapshotShard::Everything, RegionSet::ALL),
            false => (SnapshotShard::Counters, request.regions.union(host.get_absent_regions())),
        };
        let offer = DeltaOffer {
            id: DeltaId { source: host.get_id(), number: self.random.random() },
            base: base.clone(),
            position: host.get_snapshot_position(),
            regions: request.regions,
            owners: Vec::new(),
            secondary_sources,
            complete_regions,
        };
        self.snapshot_shards.begin_scan(host, offer.id, (epoch, base), snapshot_shard);
        assign_shards(
            host,
            &mut self.snapshot_shards,
            &offer,
            &request.frontier,
            if is_remote { &request.owners } else { &[] },
        );
        self.snapshots.push(Snapshot {
            applied: offer.position.streams.iter().map(|state| (state.descriptor.stream, state.sequence)).collect(),
            offer,
            offered_regions: RegionSet::from_iter([host.get_region()]),
            created_at: host.get_time(),
        });
        // A shard of this replica needs an empty bulk queue too, and the scan that has just begun keeps that from recurring.
        self.begin_assigned_scan(host);
    }

    fn release_snapshots(&mut self, host: &mut impl Host, idle_timeout: Micros) {
        self.snapshot_shards.release_idle_snapshot_shards(host, idle_timeout);
        self.snapshots.retain(|snapshot| self.snapshot_shards.has_snapshot_shard(snapshot.offer.id));
    }

    fn begin_assigned_scan(&mut self, host: &mut impl Host) {
        let max_count = MAX_SNAPSHOT_COUNT + host.get_membership().get_region_count();
        if self.snapshot_shards.count_snapshots() >= max_count && self.snapshot_shards.has_startable_assignment(host) {
            // The receiver of a more recent one may only be waiting for its installation.
            let idle_time = self.snapshot_shards.find_longest_idle_time(host.get_time());
            self.release_snapshots(host, idle_time.max(REPLACED_IDLE_TIMEOUT));
        }
        if self.snapshot_shards.count_snapshots() < max_count {
            self.snapshot_shards.begin_assigned_scan(host, &self.history);
        }
    }

    pub fn run_turn(&mut self, host: &mut impl Host, share: RepairShare) {
        self.begin_assigned_scan(host);
        self.snapshot_shards.produce_chunks(host, share);
    }

    pub fn run_timers(&mut self, host: &mut impl Host) {
        self.history.run_timers(host);
        self.release_snapshots(host, REPAIR_PERIOD);
        self.answer_requests(host);
    }
}

fn select_regions(host: &impl Host, mut frontier: Frontier, regions: RegionSet) -> Frontier {
    frontier.retain(|stream, _| regions.contains(host.get_membership().get_stream_region(stream)));
    frontier
}

fn assign_shards(
    host: &mut impl Host,
    own_shards: &mut SnapshotShardServer,
    offer: &DeltaOffer,
    requester_frontier: &Frontier,
    owners: &[ReplicaId],
) {
    let required = select_regions(host, host.get_table().get_frontier(), offer.complete_regions);
    let base = offer.get_shard_base(requester_frontier);
    for (shard_index, &secondary_source) in (0..).zip(&offer.secondary_sources) {
        let assignment = ShardAssignment {
            number: offer.get_shard_id(secondary_source).number,
            shard_index,
            shard_count: offer.secondary_sources.len() as u32,
            required: required.clone(),
            base: base.clone(),
            owners: owners.to_vec(),
        };
        match secondary_source == host.get_id() {
            true => own_shards.handle_assignment(host, assignment),
            false => host.send_message(secondary_source, DeltaMessage::Assign(assignment)),
        }
    }
}
