//! Sends committed entries to every replica: from an origin to both hubs of its region, from each hub to a relay in every
//! other region, from these roots to the forwarders, and from those to their columns.
//!
//! Only origins and hubs wait for a tick. Nothing depends on agreement about the roles: a replica acts on whatever it
//! receives, and differing views only cost frames. See `journal/two-hubs.md`.

use std::collections::BTreeSet;

use latchdb_command::{RegionId, ReplicaId, StreamId};
use latchdb_stream::{Entry, Holder, StreamMap};

use crate::clock::Micros;
use crate::frame_queue::FrameQueue;
use crate::grid::HUB_COUNT;
use crate::health::Health;
use crate::hub::HubQueues;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::send_window::SendWindow;
use crate::view::ClusterView;

/// The number of contacts or relays that are probed in another region. Two remain after the loss of a failure group.
const CANDIDATE_COUNT: usize = 4;

/// The recent sequences of one stream that have been fanned out.
#[derive(Clone, Default)]
struct SequenceWindow {
    highest: u64,
    /// Bit `n` stands for `highest - n`.
    bits: u128,
}

impl SequenceWindow {
    /// Returns whether `sequence` is new. One that is older than the window is left to repair.
    fn insert_sequence(&mut self, sequence: u64) -> bool {
        let to_shift = |distance: u64| u32::try_from(distance).unwrap_or(u32::MAX);
        self.bits = self.bits.unbounded_shl(to_shift(sequence.saturating_sub(self.highest)));
        self.highest = self.highest.max(sequence);
        let new_bit = 1u128.unbounded_shl(to_shift(self.highest - sequence)) & !self.bits;
        self.bits |= new_bit;
        new_bit != 0
    }

    /// Whether `sequence` is not new, and a later one has followed it.
    fn is_overtaken(&self, sequence: u64) -> bool {
        sequence < self.highest && !self.clone().insert_sequence(sequence)
    }
}

#[derive(Default)]
pub(crate) struct Broadcaster {
    /// Entries that this replica committed or decided.
    own: FrameQueue,
    window: SendWindow,
    hub: HubQueues,
    /// Entries that this replica received as a forwarder in this turn, one list for each frame.
    unforwarded: Vec<Vec<Entry>>,
    /// What this replica's column has been sent, by any of its members.
    fanned_out: StreamMap<SequenceWindow>,
    /// The members of this region, in the order in which they become hubs.
    hub_candidates: Vec<ReplicaId>,
    /// The same for the relays of each other region that has members.
    relay_candidates: Vec<Vec<ReplicaId>>,
    /// The replicas of other regions with which this one exchanges probes and gossip, ordered by region.
    contacts: Vec<ReplicaId>,
    /// Whether this replica has been a hub or is among the next, and therefore keeps connections to the relays open.
    is_probing_relays: bool,
    /// The peers that have been sent a frame to pass on since their last probe.
    neighbors: BTreeSet<ReplicaId>,
}

impl Broadcaster {
    pub fn update_membership(&mut self, view: &ClusterView) {
        self.hub_candidates = view.get_grid().rank_roots(view.region);
        let own_rank = self.hub_candidates.iter().position(|&member| member == view.replica).unwrap_or(0);
        self.is_probing_relays |= own_rank < CANDIDATE_COUNT;
        // Between regions of equal size, replicas then probe those that probe them, over the same connections.
        let first_contact_index = own_rank - own_rank % CANDIDATE_COUNT;
        (self.relay_candidates, self.contacts) = Default::default();
        for (region, grid) in view.membership.list_regions().zip(&view.grids) {
            if region != view.region && !view.membership.get_region_members(region).is_empty() {
                self.relay_candidates.push(grid.rank_roots(view.region).into_iter().take(CANDIDATE_COUNT).collect());
                self.contacts.extend(grid.rank_contacts(first_contact_index).into_iter().take(CANDIDATE_COUNT));
            }
        }
    }

    /// Returns the replicas of other regions that this one probes, ordered by region.
    pub fn list_remote_peers(&self, view: &ClusterView) -> Vec<ReplicaId> {
        let relays = self.relay_candidates.iter().flatten().filter(|_| self.is_probing_relays);
        let mut peers = Vec::from_iter(self.contacts.iter().chain(relays).copied());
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
        self.own.push_entry(entry);
    }

    /// Whether this origin must append no updates until more of its batches have passed the hubs.
    pub fn is_window_full(&self, view: &ClusterView) -> bool {
        self.window.is_full(view.local_stream_count)
    }

    /// Queues `entries` for the next frame of this replica as a hub.
    pub fn gather_entries(&mut self, hub_index: u8, entries: &[Entry]) {
        self.is_probing_relays = true;
        self.hub.push_entries(hub_index.into(), entries);
    }

    /// Notes that `first_hub` has just sent a frame.
    pub fn handle_hub_tick(&mut self, view: &ClusterView, first_hub: ReplicaId) {
        let tick = view.get_wide_area_tick();
        // One late probe must not move the phase far.
        let delay = (view.detector.get_last_round_trip(first_hub).unwrap_or(0) / 2).min(tick / 8);
        self.hub.align_phase(view.now.saturating_sub(delay), tick);
    }

    /// Sends `entries` down this region's tree for the hub `hub_index` of the region `source`.
    pub fn relay_entries(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        source: RegionId,
        hub_index: u8,
        entries: Vec<Entry>,
    ) {
        if !view.get_grid().has_forwarders() {
            return self.unforwarded.push(entries);
        }
        // After a retransmission, a round trip's frames arrive at once, long after the other tree has delivered them.
        let is_overtaken = |entry: &Entry| {
            self.fanned_out.get(&entry.get_stream()).is_some_and(|window| window.is_overtaken(entry.get_sequence()))
        };
        if entries.iter().all(is_overtaken) {
            return;
        }
        let forwarders = view.get_grid().select_forwarders(source, hub_index.into(), |peer| view.rate_carrier(peer));
        self.send_to_neighbors(outbox, forwarders, Message::Forward { entries });
    }

    /// Queues `entries` for this replica's column, until the other messages of this turn have been read.
    pub fn forward_entries(&mut self, view: &ClusterView, entries: &[Entry]) {
        self.confirm_entries(view, entries);
        self.unforwarded.push(entries.to_vec());
    }

    /// Notes that another member has sent `entries` to this replica's column.
    pub fn observe_entries(&mut self, view: &ClusterView, entries: &[Entry]) {
        self.confirm_entries(view, entries);
        entries.iter().for_each(|entry| _ = self.mark_fanned_out(entry));
    }

    fn confirm_entries(&mut self, view: &ClusterView, entries: &[Entry]) {
        let own_entries = entries.iter().filter(|entry| entry.get_stream().get_origin() == view.replica);
        own_entries.for_each(|entry| self.window.confirm_entry(entry));
    }

    /// Returns whether `entry` is new to this replica's column.
    fn mark_fanned_out(&mut self, entry: &Entry) -> bool {
        self.fanned_out.entry(entry.get_stream()).or_default().insert_sequence(entry.get_sequence())
    }

    pub fn prune_closed_streams(&mut self, view: &ClusterView) {
        self.fanned_out.retain(|&stream, _| view.table.get_close(stream).is_none());
    }

    pub fn expire_window(&mut self, view: &ClusterView) {
        self.window.expire_entries(view.now.saturating_sub(view.get_failure_timeout()));
    }

    pub fn get_deadline(&self, view: &ClusterView) -> Option<Micros> {
        let own = self.own.get_deadline(view.get_broadcast_tick());
        let unforwarded = (!self.unforwarded.is_empty()).then_some(0);
        [own, self.hub.get_deadline(view.get_wide_area_tick()), unforwarded].into_iter().flatten().min()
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
        let mut hubs = Vec::new();
        if has_forwarders || !self.relay_candidates.is_empty() {
            // Origins that disagree multiply the frames of the whole cluster, so one late probe does not replace a hub.
            hubs = select_roots(view, &self.hub_candidates, |peer| view.rate_peer(peer));
        }
        for (&hub, hub_index) in hubs.iter().zip(0..) {
            self.send_to_neighbors(outbox, vec![hub], Message::Gather { entries: entries.clone(), hub_index });
        }
        if !has_forwarders {
            let peers = view.list_local_peers().filter(|peer| !hubs.contains(peer)).collect();
            send_to_peers(view, outbox, peers, entries, mirrored);
        }
    }

    /// Sends the frames of this replica as a hub, if they are due.
    pub fn flush_hub_frames(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        for (index, hub_index) in (0..HUB_COUNT).zip(0..) {
            let Some(entries) = self.hub.take_due_entries(index, view.now, view.get_wide_area_tick()) else { continue };
            let select_relay =
                |candidates: &Vec<ReplicaId>| select_roots(view, candidates, |peer| view.rate_carrier(peer))[index];
            let relays = self.relay_candidates.iter().map(select_relay).collect();
            if index == 0 {
                let hubs = select_roots(view, &self.hub_candidates, |peer| view.rate_peer(peer));
                self.send_to_neighbors(outbox, hubs.into_iter().skip(1).collect(), Message::HubTick);
            }
            self.send_to_neighbors(outbox, relays, Message::Relay { entries: entries.clone(), hub_index });
            if view.get_grid().has_forwarders() {
                self.relay_entries(view, outbox, view.region, hub_index, entries);
            }
        }
    }

    /// Sends this replica's column what it has not been sent yet.
    ///
    /// The two hubs use different forwarders, and each is a leaf of the other. While both are prompt, each therefore sends
    /// half of the entries. When one is late or dead, the other sends all, without having to detect that.
    pub fn flush_column_frames(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        for mut entries in std::mem::take(&mut self.unforwarded) {
            entries.retain(|entry| self.mark_fanned_out(entry));
            if !entries.is_empty() {
                let peers = view.get_grid().list_column_peers(view.replica);
                outbox.multicast_message(peers, Message::Frame { entries, commit: None });
            }
        }
    }

    fn send_to_neighbors(&mut self, outbox: &mut Outbox, neighbors: Vec<ReplicaId>, message: Message) {
        self.neighbors.extend(&neighbors);
        outbox.multicast_message(neighbors, message);
    }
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
        outbox.send_message(peers.remove(index), Message::Frame { entries: unmirrored, commit });
    }
    outbox.multicast_message(peers, Message::Frame { entries, commit: None });
}
