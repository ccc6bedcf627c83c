//! Sends committed entries to every replica: from an origin to both hubs of its region, from each hub to a relay in every
//! other region, from these roots to the forwarders, and from those to their columns.
//!
//! Only origins and hubs wait for a tick, which a rare batch that decides an answer skips. This module sends an origin's frames, and selects the routes on which `router`
//! passes frames on. See `journal/two-hubs.md`.
//!
//! The spanning region has no trees, since each hop would cross between sites. Each of its members acts as both hubs for the
//! entries that it publishes, and is a leaf of the trees in its site.

pub(crate) mod applied_frontier;
mod backpressure;
mod column_frames;
mod detour;
mod frame_queue;
pub(crate) mod grid;
mod held_frames;
mod hub;
mod recent_frames;
pub(crate) mod router;
mod send_window;
mod sequence_window;
mod wide_area;

use std::cell::OnceCell;
use std::collections::BTreeSet;

use latchdb_command::{RegionId, ReplicaId, StreamId};
use latchdb_stream::{Entry, Holder};

use crate::broadcast::applied_frontier::FRAME_FRONTIER_WIRE_VERSION;
use crate::broadcast::detour::list_remote_regions;
use crate::broadcast::frame_queue::FrameQueue;
use crate::broadcast::grid::HUB_COUNT;
use crate::broadcast::router::{Routes, SharedRouter};
use crate::broadcast::send_window::SendWindow;
use crate::broadcast::wide_area::WideAreaRoutes;
use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::{Health, RESPONSE_TIMEOUT};
use crate::message::{Hop, Message};
use crate::outbox::Outbox;
use crate::view::ClusterView;

/// The number of contacts or relays that are probed in another region. Two remain after the loss of a failure group.
const CANDIDATE_COUNT: usize = 4;
/// While no contact in a region answers, each of its other members is probed for this long in turn.
const SUBSTITUTE_PROBE_PERIOD: Micros = 3 * SECOND;
/// The batches of a spanning origin exceed this size beyond about 1 MB/s.
pub(crate) const MAX_DUPLICATED_BATCH_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Broadcaster {
    /// Entries that this replica committed or decided.
    own: FrameQueue,
    window: SendWindow,
    router: SharedRouter,
    accepts_other_regions: bool,
    pub wire_version: u16,
    /// The members of this region, in the order in which they become hubs.
    hub_candidates: Vec<ReplicaId>,
    /// The same for the relays of each other ordinary region that has members.
    relay_candidates: Vec<Vec<ReplicaId>>,
    /// The replicas of other regions with which this one exchanges probes and gossip, by region and in order of preference.
    contacts: Vec<Vec<ReplicaId>>,
    /// Whether this replica has been a hub or is among the next, and therefore keeps connections to the relays open.
    is_probing_relays: bool,
    /// The peers that have been sent a frame to pass on since their last probe.
    neighbors: BTreeSet<ReplicaId>,
    /// A copy of the router's, which each request can read without a lock.
    pub bulk_paused_until: Micros,
}

impl Broadcaster {
    pub fn update_membership(&mut self, view: &ClusterView) {
        self.hub_candidates = view.get_grid().rank_roots(view.region);
        let own_rank = self.hub_candidates.iter().position(|&member| member == view.replica).unwrap_or(0);
        self.is_probing_relays |= own_rank < CANDIDATE_COUNT || view.is_spanning();
        // Between regions of equal size, replicas then probe those that probe them, over the same connections.
        let first_contact_index = own_rank - own_rank % CANDIDATE_COUNT;
        (self.relay_candidates, self.contacts) = Default::default();
        for (region, grid) in view.membership.list_regions().zip(&view.grids) {
            if region != view.region && !view.membership.get_region_members(region).is_empty() {
                let mut contacts = grid.rank_contacts(first_contact_index);
                if view.membership.get_spanning_region() == Some(region) {
                    contacts.sort_by_key(|&contact| !view.is_same_site(contact));
                    self.contacts.push(contacts.into_iter().take(CANDIDATE_COUNT).collect());
                    continue;
                }
                self.relay_candidates.push(grid.rank_roots(view.region).into_iter().take(CANDIDATE_COUNT).collect());
                contacts.truncate(CANDIDATE_COUNT);
                let pair_index = (own_rank - first_contact_index) / HUB_COUNT * HUB_COUNT % contacts.len();
                contacts.rotate_left(pair_index);
                self.contacts.push(contacts);
            }
        }
        let (routes, router) = (self.select_routes(view), &mut *self.router.lock_router());
        (router.replica, router.membership) = (view.replica, view.membership.clone());
        (router.routes, router.wide_area.routes) = routes;
    }

    pub fn get_router(&self) -> &SharedRouter {
        &self.router
    }

    pub fn run_timers(&mut self, view: &ClusterView, accepts_other_regions: bool) {
        self.accepts_other_regions = accepts_other_regions;
        self.window.expire_entries(view.now.saturating_sub(view.get_failure_timeout()));
        self.window.adjust_limit(view.now, view.get_wide_area_tick() + RESPONSE_TIMEOUT, view.local_stream_count);
        let (routes, mut router) = (self.select_routes(view), self.router.lock_router());
        (router.routes, router.wide_area.routes) = routes;
        router.wide_area.expire_frames(view.now);
        self.is_probing_relays |= router.neighbors.iter().any(|&neighbor| !view.is_local(neighbor));
        self.neighbors.append(&mut router.neighbors);
    }

    /// Origins that disagree multiply the frames of the whole cluster, so one late probe does not replace a hub.
    fn select_hubs(&self, view: &ClusterView) -> Vec<ReplicaId> {
        if view.is_spanning() {
            return vec![view.replica; HUB_COUNT];
        }
        select_roots(view, &self.hub_candidates, |peer| view.rate_peer(peer))
    }

    /// In a region of one column, about as many members are relays as wait for them.
    pub fn do_relays_hold_frames(&self, view: &ClusterView) -> bool {
        view.get_grid().has_forwarders() && self.wire_version >= FRAME_FRONTIER_WIRE_VERSION
    }

    fn select_routes(&self, view: &ClusterView) -> (Routes, WideAreaRoutes) {
        let (grid, hubs, hub_tick) = (view.get_grid(), self.select_hubs(view), view.get_wide_area_tick());
        let rate_carrier = |peer| view.rate_carrier(peer);
        let congested_relays = self.router.lock_router().wide_area.list_congested_relays(view.now);
        let rate_congested = |peer| {
            let status =
                view.get_live_status(peer).filter(|status| !status.is_leaving && congested_relays.contains(&peer));
            status.map(|status| status.health)
        };
        let rate_relay = |peer| rate_congested(peer).unwrap_or_else(|| rate_carrier(peer));
        let select_relays = |candidates: &Vec<ReplicaId>| {
            let substitutes = list_live_substitutes(view, candidates);
            select_roots(view, if substitutes.is_empty() { candidates } else { &substitutes }, rate_relay)
        };
        let relay_pairs = Vec::from_iter(self.relay_candidates.iter().map(select_relays));
        // Each tree rates every member whose column has no healthy forwarder, which in an overload is the whole region.
        let last_member = view.membership.get_region_members(view.region).last();
        let ratings = vec![OnceCell::new(); last_member.map_or(0, |last| usize::from(last.0) + 1)];
        let rate_forwarder = |peer: ReplicaId| {
            let compute_rating = || view.rate_forwarder(peer, hubs.contains(&peer));
            ratings.get(usize::from(peer.0)).map_or_else(compute_rating, |rating| *rating.get_or_init(compute_rating))
        };
        let select_trees = |source| [0, 1].map(|hub_index| grid.select_forwarders(source, hub_index, rate_forwarder));
        let round_trip = hubs.first().and_then(|&hub| view.detector.get_last_round_trip(hub));
        let direct_receivers = list_direct_receivers(view, &relay_pairs);
        let list_relays = |hub_index: usize| relay_pairs.iter().map(move |pair| &pair[hub_index]);
        let remote_regions = list_remote_regions(view, &relay_pairs, rate_relay);
        let wide_area_routes = WideAreaRoutes::new(view, self.wire_version, &hubs, remote_regions);
        let routes = Routes {
            relays: [0, 1].map(|hub_index| direct_receivers.iter().chain(list_relays(hub_index)).copied().collect()),
            forwarders: view.membership.list_regions().filter(|_| grid.has_forwarders()).map(select_trees).collect(),
            column_peers: view.membership.list_regions().map(|source| list_leaves(view, source)).collect(),
            is_plain_learner: !self.is_probing_relays && !view.status.role.is_origin,
            holds_frames: self.do_relays_hold_frames(view),
            second_hub: hubs.get(1).copied(),
            is_second_hub: hubs.iter().position(|&hub| hub == view.replica) == Some(1),
            // One late probe must not move the phase far.
            first_hub_delay: (round_trip.unwrap_or(0) / 2).min(hub_tick / 8),
            hub_tick,
            accepts_other_regions: self.accepts_other_regions,
        };
        (routes, wide_area_routes)
    }

    /// Returns the replicas of other regions that this one probes, ordered by region.
    ///
    /// A learner of a large region needs only two healthy contacts in each, so that the loss of one leaves another. Once this
    /// replica `has_probed_peers`, other members replace the contacts of a region if none of those answers.
    pub fn list_remote_peers(&self, view: &ClusterView, has_probed_peers: bool) -> Vec<ReplicaId> {
        let needs_all = view.status.role.is_origin || !view.get_grid().has_forwarders();
        let is_healthy = |peer| {
            view.rate_peer(peer) != Health::Unreachable
                && view.get_live_status(peer).is_some_and(|status| status.has_two_copies && status.role.accepts_updates)
        };
        let contacts = self.contacts.iter().flat_map(|contacts| {
            let last_index = (0..contacts.len()).filter(|&index| !needs_all && is_healthy(contacts[index])).nth(1);
            &contacts[..last_index.map_or(contacts.len(), |index| index + 1)]
        });
        let relays = self.relay_candidates.iter().flatten().filter(|_| self.is_probing_relays);
        let mut peers = Vec::from_iter(contacts.chain(relays).copied());
        for contacts in self.contacts.iter().filter(|_| has_probed_peers) {
            peers.extend(select_substitute_contacts(view, contacts));
        }
        peers.sort_by_key(|&peer| (view.membership.get_region(peer), peer));
        peers.dedup();
        peers
    }

    pub fn list_neighbors(&self) -> impl Iterator<Item = ReplicaId> {
        self.neighbors.iter().copied()
    }

    pub fn record_probes(&mut self, peers: &[ReplicaId]) {
        self.neighbors.retain(|neighbor| !peers.contains(neighbor));
    }

    /// Queues an entry that this replica committed or decided.
    pub fn publish_entry(&mut self, view: &ClusterView, entry: Entry) {
        if view.get_grid().has_forwarders() && entry.get_stream().get_origin() == view.replica {
            self.window.insert_entry(view.now, &entry);
        }
        if !view.is_spanning() {
            return self.own.push_entry(entry);
        }
        let hub_indexes = select_spanning_trees(view, &entry);
        let (mut router, entries) = (self.router.lock_router(), [entry]);
        for &hub_index in hub_indexes {
            router.route_engine_frame(view.now, view.replica, Hop::Hub(hub_index), &entries, None);
        }
    }

    pub fn expedite_frames(&mut self, view: &ClusterView) {
        self.own.expedite_frame(view.now, view.get_broadcast_tick());
        self.router.lock_router().expedite_hub_frames(view.now);
    }

    /// Makes later frames report what this replica has applied of other regions.
    pub fn record_applied_frontier(&mut self, view: &ClusterView) {
        let mut frontier = view.table.get_frontier();
        frontier.retain(|stream, _| !view.is_local(stream.get_origin()));
        self.router.lock_router().applied.set_frontier(frontier);
    }

    /// Returns how many bytes this origin may append before more of its batches have passed the hubs.
    pub fn get_window_bytes(&self, view: &ClusterView, is_replaying: bool) -> usize {
        match view.get_grid().has_forwarders() {
            true if is_replaying => self.window.get_free_bytes_in_replay(view.local_stream_count),
            true => self.window.get_free_bytes(view.local_stream_count),
            false => usize::MAX,
        }
    }

    #[cfg(test)]
    pub fn confirm_all_entries(&mut self, now: Micros) {
        self.window.confirm_entries(now, |_| true);
    }

    pub fn prune_closed_streams(&mut self, view: &ClusterView) {
        self.router.lock_router().retain_streams(|stream| !view.table.is_closed(stream));
    }

    pub fn get_deadline(&self, view: &ClusterView) -> Option<Micros> {
        self.own
            .get_deadline(view.get_broadcast_tick())
            .into_iter()
            .chain(self.router.lock_router().get_deadline())
            .min()
    }

    /// Sends this replica's own entries, if they are due. A region of one column gets them directly, and needs its hubs
    /// only for other regions.
    pub fn flush_own_frame(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        mirrored: Option<(Holder, StreamId, u64)>,
    ) {
        let Some(entries) = self.own.take_due_entries(view.now, view.get_broadcast_tick()) else { return };
        let has_forwarders = view.get_grid().has_forwarders();
        let hubs =
            if has_forwarders || !self.relay_candidates.is_empty() { self.select_hubs(view) } else { Vec::new() };
        self.neighbors.extend(&hubs);
        for (&hub, hub_index) in hubs.iter().zip(0..) {
            outbox
                .send_message(hub, Message::Frame { hop: Hop::Hub(hub_index), entries: entries.clone(), commit: None });
        }
        if !has_forwarders {
            let peers = view
                .list_local_peers()
                .filter(|peer| !hubs.contains(peer))
                .chain(view.list_spanning_neighbors())
                .collect();
            send_to_peers(view, outbox, peers, entries, mirrored);
        }
    }

    /// Sends the frames of this replica's other roles that are due, and that no network thread has sent.
    pub fn flush_routed_frames(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        let mut router = self.router.lock_router();
        for (destinations, frame) in router.take_due_frames(view.now) {
            outbox.multicast_message(destinations, frame);
        }
        self.bulk_paused_until = router.wide_area.bulk_paused_until;
        self.window.confirm_entries(view.now, |(stream, sequence)| {
            sequence <= router.get_fanned_out_sequence(stream) || view.table.is_closed(stream)
        });
    }
}

/// Returns the other members of the region of `preferred` if none of those is reachable. They may not have started yet.
fn list_substitutes(view: &ClusterView, preferred: &[ReplicaId]) -> Vec<ReplicaId> {
    if preferred.iter().any(|&member| view.is_live(member)) {
        return Vec::new();
    }
    let members = view.membership.get_region_members(view.membership.get_region(preferred[0]));
    members.iter().copied().filter(|member| !preferred.contains(member)).collect()
}

fn list_live_substitutes(view: &ClusterView, preferred: &[ReplicaId]) -> Vec<ReplicaId> {
    list_substitutes(view, preferred).into_iter().filter(|&member| view.is_live(member)).take(CANDIDATE_COUNT).collect()
}

/// Returns the reachable substitutes of `contacts`. While there are fewer than two, it adds the two oldest, and two others in turn.
fn select_substitute_contacts(view: &ClusterView, contacts: &[ReplicaId]) -> Vec<ReplicaId> {
    let mut selected = list_live_substitutes(view, contacts);
    if selected.len() < HUB_COUNT {
        let substitutes = list_substitutes(view, contacts);
        let mut pairs = substitutes.chunks(HUB_COUNT);
        selected.extend(pairs.next().unwrap_or_default());
        let pair_index = (view.now / SUBSTITUTE_PROBE_PERIOD) as usize % pairs.len().max(1);
        selected.extend(pairs.nth(pair_index).unwrap_or_default());
    }
    selected
}

/// Returns the hub indexes under which this spanning member sends `entry`. Using both hides a retransmission on the path through the
/// nearer mirror. A large batch is not worth four copies, so each mirror then uses one.
fn select_spanning_trees(view: &ClusterView, entry: &Entry) -> &'static [u8] {
    let state = view.table.get_stream(entry.get_stream()).filter(|_| entry.get_size() > MAX_DUPLICATED_BATCH_BYTES);
    match state.and_then(|state| state.descriptor.find_holder(view.replica)) {
        Some(1) => &[0],
        Some(2) => &[1],
        _ => &[0, 1],
    }
}

/// Returns the spanning members to which this replica sends as a hub, since no relay of `relay_pairs` passes its frames to them.
fn list_direct_receivers(view: &ClusterView, relay_pairs: &[Vec<ReplicaId>]) -> Vec<ReplicaId> {
    if view.is_spanning() {
        return view.list_local_peers().collect();
    }
    let membership = &view.membership;
    let has_relay = |member: ReplicaId| {
        let mut relays = relay_pairs.iter().flatten().chain([&view.replica]);
        relays.any(|&relay| membership.is_same_site(relay, member) && view.rate_peer(relay) != Health::Unreachable)
    };
    let members = membership.get_spanning_region().into_iter().flat_map(|region| membership.get_region_members(region));
    members.copied().filter(|&member| !has_relay(member)).collect()
}

/// Returns the peers to which this replica sends the frames of `source` as a forwarder.
fn list_leaves(view: &ClusterView, source: RegionId) -> Vec<ReplicaId> {
    if view.is_spanning() {
        return Vec::new();
    }
    let mut leaves = view.get_grid().list_column_peers(source, view.replica);
    if view.membership.get_spanning_region().is_some_and(|region| region != source)
        && view.get_grid().is_in_first_column(source, view.replica, |peer| view.rate_peer(peer) == Health::Unreachable)
    {
        // Seals wait for the spanning members, so only the other forwarder precedes them.
        let index = leaves.len().min(1);
        leaves.splice(index..index, view.list_spanning_neighbors());
    }
    leaves
}

/// Returns the root of each hub's tree: the first two `candidates`, or substitutes in different failure groups. The
/// failure of one root does not move the other.
fn select_roots(
    view: &ClusterView,
    candidates: &[ReplicaId],
    rate_peer: impl Fn(ReplicaId) -> Health,
) -> Vec<ReplicaId> {
    let mut roots = Vec::from_iter(candidates.iter().copied().cycle().take(HUB_COUNT));
    for index in 0..roots.len() {
        if rate_peer(roots[index]) == Health::Normal {
            continue;
        }
        let (preferred, other) = (roots[index], roots[1 - index]);
        // The members after the first candidates replace only unreachable ones. Otherwise a congested region would move
        // its hubs to whichever member has recovered last.
        let rate_candidate = |&(rank, peer): &(usize, ReplicaId)| {
            let (health, is_same_group) = (rate_peer(peer), view.membership.is_same_failure_group(peer, other));
            (
                health == Health::Unreachable,
                is_same_group,
                peer == other,
                rank >= CANDIDATE_COUNT,
                health,
                peer != preferred,
            )
        };
        roots[index] =
            candidates.iter().copied().enumerate().min_by_key(rate_candidate).map_or(preferred, |best| best.1);
    }
    roots
}

/// Sends own `entries` to `peers`. The primary mirror gets only the commit point of the batches that it has.
fn send_to_peers(
    view: &ClusterView,
    outbox: &mut Outbox,
    mut peers: Vec<ReplicaId>,
    entries: Vec<Entry>,
    mirrored: Option<(Holder, StreamId, u64)>,
) {
    if let Some((mirror, stream, first)) = mirrored.filter(|mirrored| view.is_running(mirrored.0))
        && let Some(index) = peers.iter().position(|&peer| peer == mirror.replica)
    {
        let is_mirrored =
            |entry: &&Entry| matches!(entry, Entry::Batch(batch) if batch.stream == stream && batch.sequence >= first);
        let commit = entries.iter().rfind(is_mirrored).map(|entry| (stream, entry.get_sequence()));
        let unmirrored = entries.iter().filter(|entry| !is_mirrored(entry)).cloned().collect();
        outbox.send_message(peers.remove(index), Message::Frame { hop: Hop::Direct, entries: unmirrored, commit });
    }
    outbox.multicast_message(peers, Message::Frame { hop: Hop::Direct, entries, commit: None });
}
