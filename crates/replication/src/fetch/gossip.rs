//! Tells peers what this replica has applied, and remembers what they have.

pub(crate) mod site_copies;

use std::collections::BTreeMap;

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use rand::seq::IndexedRandom;

use self::site_copies::SiteCopies;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::message::{Gossip, Message};
use crate::outbox::Outbox;
use crate::view::{ClusterView, Random};

/// How long gossip describes its sender.
const PROGRESS_LIFETIME: Micros = 3 * SECOND;
/// Bounds the retired streams of each region in a reply, since the requester sends a fetch for each.
const MAX_ADVERTISED_STREAM_COUNT: usize = 512;

/// What a peer had applied when it last gossiped.
#[derive(Clone, Debug)]
pub struct PeerProgress {
    pub peer: ReplicaId,
    pub region_bytes: Vec<u64>,
    /// The positions of the peer's own streams.
    pub own_positions: Frontier,
    /// A lower bound on the time at which the peer sent it, from the probe reply that preceded it.
    pub sent_after: Micros,
    received_at: Micros,
}

impl PeerProgress {
    pub fn get_bytes(&self, region: RegionId) -> u64 {
        self.region_bytes.get(usize::from(region.0)).copied().unwrap_or(0)
    }
}

#[derive(Default)]
pub(crate) struct Gossiper {
    progress: BTreeMap<ReplicaId, PeerProgress>,
    next_gossip_at: Micros,
    gossip_count: u64,
    pub site_copies: SiteCopies,
}

pub(crate) fn build_gossip(view: &ClusterView) -> Box<Gossip> {
    Box::new(Gossip {
        frontier: view.table.get_frontier(),
        region_bytes: view.table.get_region_bytes().to_vec(),
        removed: view.membership.list_removed_ranges(),
        is_blocked: false,
        reply_request: None,
        reply_to: None,
    })
}

/// Makes each of `peers` gossip to this replica.
pub(crate) fn request_gossip(view: &ClusterView, outbox: &mut Outbox, peers: Vec<ReplicaId>) {
    if !peers.is_empty() {
        let mut gossip = build_gossip(view);
        gossip.is_blocked = true;
        outbox.multicast_message(peers, Message::Gossip(gossip));
    }
}

/// Answers `request` with a frontier that also names the oldest retired streams that the requester lacks. Found only
/// through the batches that retired them, those streams would cost a round trip for each link of their chain.
pub(crate) fn build_gossip_reply(view: &ClusterView, request: &Gossip) -> Box<Gossip> {
    let mut reply = build_gossip(view);
    for region in view.table.list_regions() {
        let unimplied = view.table.list_unimplied_streams(&request.frontier, RegionSet::from_iter([region]));
        let positions = unimplied.iter().rev().map(|state| state.get_position());
        let missing = positions.filter(|&(stream, sequence)| sequence > request.frontier.get_sequence(stream));
        reply.frontier.join(&missing.take(MAX_ADVERTISED_STREAM_COUNT).collect());
    }
    reply.reply_to = request.reply_request;
    reply
}

impl Gossiper {
    /// Gossips to one peer in the region. Every other time, it adds one live relay, and one unreachable relay of each
    /// region. That gossip waits for its connection, and so reports a heal before a probe could return. `probed_peers` has
    /// those of this region first, and then the relays, ordered by region.
    pub fn run_timers(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        probed_peers: &[ReplicaId],
        is_blocked: bool,
    ) {
        self.progress.retain(|_, peer| view.now < peer.received_at + PROGRESS_LIFETIME);
        request_gossip(view, outbox, self.site_copies.poll_destinations(view, probed_peers));
        if view.now < self.next_gossip_at {
            return;
        }
        self.next_gossip_at = view.now + view.scale_routine_interval(view.settings.gossip_interval_ms * MILLISECOND);
        self.gossip_count += 1;
        // Only probed peers have a connection anyway. Each member also hears from its predecessor, which is seldom an
        // origin, and therefore a better source of repairs.
        let (probed, relays) = probed_peers.split_at(probed_peers.partition_point(|&peer| view.is_local(peer)));
        let mut local = Vec::from_iter(probed.iter().copied().filter(|&peer| view.is_live(peer)));
        let members = view.membership.get_region_members(view.region);
        let (earlier, later) = members.split_at(members.partition_point(|&member| member <= view.replica));
        let successor = later.iter().chain(earlier).find(|&&peer| peer != view.replica && view.is_live(peer));
        local.extend(successor.filter(|successor| !probed.contains(successor)));
        let relays = if self.gossip_count.is_multiple_of(2) { relays } else { &[] };
        let (live, unreachable): (Vec<ReplicaId>, Vec<_>) = relays.iter().partition(|&&relay| view.is_live(relay));
        let get_region = |&relay: &ReplicaId| view.membership.get_region(relay);
        let unreachable_by_region = unreachable.chunk_by(|left, right| get_region(left) == get_region(right));
        let groups = [&local[..], &live].into_iter().chain(unreachable_by_region);
        let destinations = groups.filter_map(|group| group.choose(random)).copied().collect();
        let mut gossip = build_gossip(view);
        gossip.is_blocked = is_blocked;
        outbox.multicast_message(destinations, Message::Gossip(gossip));
    }

    pub fn record_progress(
        &mut self,
        view: &ClusterView,
        peer: ReplicaId,
        frontier: &Frontier,
        region_bytes: Vec<u64>,
    ) {
        self.site_copies.record_frontier(view, peer, frontier);
        let own_positions =
            frontier.get_positions().iter().copied().filter(|(stream, _)| stream.get_origin() == peer).collect();
        let sent_after = view.detector.get_status_time(peer);
        self.progress
            .insert(peer, PeerProgress { peer, region_bytes, own_positions, sent_after, received_at: view.now });
    }

    pub fn list_peer_progress(&self) -> impl Iterator<Item = &PeerProgress> {
        self.progress.values()
    }
}
