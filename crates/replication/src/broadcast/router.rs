//! Passes frames on as a hub, a relay or a forwarder.
//!
//! The router reads nothing of the replica but its `Routes`, so the thread that receives a frame can run it while the
//! engine joins. Nothing depends on agreement about the roles: a replica acts on whatever it receives.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId};
use latchdb_stream::{Entry, Membership, StreamMap};

use crate::broadcast::applied_frontier::{AppliedFrontier, list_last_positions};
use crate::broadcast::backpressure::{LinkBacklog, UrgentBytesCounter};
use crate::broadcast::column_frames::{ColumnFrame, ColumnFrames};
use crate::broadcast::grid::HUB_COUNT;
use crate::broadcast::held_frames::{HeldFrames, TreeFrame};
use crate::broadcast::hub::HubQueues;
use crate::broadcast::sequence_window::SequenceWindow;
use crate::broadcast::wide_area::WideAreaLinks;
use crate::clock::Micros;
use crate::message::{Hop, Message};

/// A message and its destinations.
pub type Multicast = (Vec<ReplicaId>, Message);

/// Where this replica sends frames in each role.
#[derive(Default)]
pub(crate) struct Routes {
    /// By hub index.
    pub relays: [Vec<ReplicaId>; HUB_COUNT],
    /// By source region and hub index. It is empty in a region of one column.
    pub forwarders: Vec<[Vec<ReplicaId>; HUB_COUNT]>,
    /// By source region.
    pub column_peers: Vec<Vec<ReplicaId>>,
    /// Whether this replica is a learner that sends no frames to other sites, and is not among the next hubs.
    pub is_plain_learner: bool,
    /// Whether a relay applies a frame before it passes it on.
    pub holds_frames: bool,
    pub second_hub: Option<ReplicaId>,
    /// Whether this replica is the second hub, and not also the first.
    pub is_second_hub: bool,
    /// The one-way delay from the first hub.
    pub first_hub_delay: Micros,
    pub hub_tick: Micros,
    pub accepts_other_regions: bool,
}

#[derive(Default)]
pub(crate) struct Router {
    pub replica: ReplicaId,
    pub membership: Membership,
    pub routes: Routes,
    /// The peers that have been sent a frame to pass on since the engine last took them.
    pub neighbors: BTreeSet<ReplicaId>,
    pub applied: AppliedFrontier,
    hub: HubQueues,
    held: HeldFrames,
    pub wide_area: WideAreaLinks,
    unforwarded: ColumnFrames,
    /// What this replica's column has been sent, by any of its members.
    fanned_out: StreamMap<SequenceWindow>,
    outgoing: Vec<Multicast>,
    /// A message header that is valid for every queued entry. Without one, only the engine uses the router.
    header: Option<Bytes>,
}

impl Router {
    /// Queues a frame that the engine has accepted, perhaps under a newer catalog than `header` names.
    pub fn route_engine_frame(
        &mut self,
        now: Micros,
        source: ReplicaId,
        hop: Hop,
        entries: &[Entry],
        applied: Option<&Frontier>,
    ) {
        self.header = None;
        self.route_frame(now, source, hop, entries, applied);
    }

    /// `applied` is the frontier of a `Message::FrameWithFrontier`.
    fn route_frame(&mut self, now: Micros, source: ReplicaId, hop: Hop, entries: &[Entry], applied: Option<&Frontier>) {
        match hop {
            Hop::Hub(hub_index) => self.hub.push_entries(hub_index.into(), entries),
            Hop::HubTick => self.hub.align_phase(now.saturating_sub(self.routes.first_hub_delay), self.routes.hub_tick),
            Hop::Relay(hub_index) => self.relay_hub_frame(now, source, hub_index, entries, RegionSet(0)),
            Hop::Transit { hub_index, targets } => self.relay_hub_frame(now, source, hub_index, entries, targets),
            Hop::Detour { hub_index, region } => self.relay_remote_entries(now, region, hub_index, entries),
            Hop::Forwarder(region) => {
                let is_applied = self.membership.get_region(source) == self.membership.get_region(self.replica)
                    && applied.is_some_and(|applied| applied.dominates(&list_last_positions(entries)));
                self.queue_column_frame(ColumnFrame { source: region, entries: entries.to_vec(), is_applied });
            }
            Hop::Leaf => entries.iter().for_each(|entry| _ = self.mark_fanned_out(entry)),
            Hop::Direct => {}
        }
    }

    /// Passes a frame of `hub` on within this region, and to the regions `targets`.
    fn relay_hub_frame(&mut self, now: Micros, hub: ReplicaId, hub_index: u8, entries: &[Entry], targets: RegionSet) {
        let region = self.membership.get_region(hub);
        for (peers, message) in self.wide_area.route_relay_frame(now, (hub, region, hub_index), entries, targets) {
            self.multicast_frame(peers, message);
        }
        self.relay_remote_entries(now, region, hub_index, entries);
    }

    /// The entries of the spanning region need no sync in this one.
    fn relay_remote_entries(&mut self, now: Micros, source: RegionId, hub_index: u8, entries: &[Entry]) {
        let frame = TreeFrame { source, hub_index: hub_index.into(), entries: entries.to_vec(), is_applied: false };
        let needs_sync = self.routes.holds_frames && self.membership.get_spanning_region() != Some(source);
        if let Some(frame) = if needs_sync { self.held.hold_frame(now, frame) } else { Some(frame) } {
            self.relay_frame(frame);
        }
    }

    fn relay_frame(&mut self, TreeFrame { source, hub_index, entries, is_applied }: TreeFrame) {
        let Some(trees) = self.routes.forwarders.get(usize::from(source.0)) else {
            return self.queue_column_frame(ColumnFrame { source, entries, is_applied });
        };
        // After a retransmission, a round trip's frames arrive at once, long after the other tree has delivered them.
        let is_overtaken = |entry: &Entry| {
            self.fanned_out.get(&entry.get_stream()).is_some_and(|window| window.is_overtaken(entry.get_sequence()))
        };
        if entries.iter().all(is_overtaken) {
            return;
        }
        let mut forwarders = trees[hub_index].clone();
        if forwarders.extract_if(.., |forwarder| *forwarder == self.replica).count() > 0 {
            self.queue_column_frame(ColumnFrame { source, entries: entries.clone(), is_applied });
        }
        self.multicast_frame(forwarders, self.applied.build_tree_frame(Hop::Forwarder(source), entries, is_applied));
    }

    fn queue_column_frame(&mut self, frame: ColumnFrame) {
        self.unforwarded.push_frame(frame, !self.routes.forwarders.is_empty());
    }

    /// Returns whether `entry` is new to this replica's column.
    fn mark_fanned_out(&mut self, entry: &Entry) -> bool {
        self.fanned_out.entry(entry.get_stream()).or_default().insert_sequence(entry.get_sequence())
    }

    /// Returns the highest sequence of `stream` that this replica's column has been sent.
    pub fn get_fanned_out_sequence(&self, stream: StreamId) -> u64 {
        self.fanned_out.get(&stream).map_or(0, SequenceWindow::get_highest)
    }

    pub fn retain_streams(&mut self, is_open: impl Fn(StreamId) -> bool) {
        self.fanned_out.retain(|&stream, _| is_open(stream));
    }

    pub fn expedite_hub_frames(&mut self, now: Micros) {
        self.hub.expedite_frames(now, self.routes.hub_tick);
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let column_deadline = self.unforwarded.get_deadline(|entry| is_fanned_out(&self.fanned_out, entry));
        let deadlines =
            [self.hub.get_deadline(self.routes.hub_tick), self.held.get_deadline(&self.applied), column_deadline];
        if self.outgoing.is_empty() { deadlines.into_iter().flatten().min() } else { Some(0) }
    }

    pub fn take_due_frames(&mut self, now: Micros) -> Vec<Multicast> {
        self.flush_hub_frames(now);
        self.held.take_due_frames(now, &self.applied).into_iter().for_each(|frame| self.relay_frame(frame));
        self.flush_column_frames(now);
        std::mem::take(&mut self.outgoing)
    }

    fn flush_hub_frames(&mut self, now: Micros) {
        for (index, hub_index) in (0..HUB_COUNT).zip(0..) {
            let Some(entries) = self.hub.take_due_entries(index, now, self.routes.hub_tick) else { continue };
            match self.routes.second_hub.filter(|_| index == 0) {
                Some(hub) if hub == self.replica => self.hub.align_phase(now, self.routes.hub_tick),
                hub => self.send_to_neighbors(Vec::from_iter(hub), Hop::HubTick, Vec::new()),
            }
            if index == 0 {
                self.outgoing.extend(self.wide_area.record_hub_frame(now, self.routes.hub_tick, &entries));
            }
            let hops =
                self.wide_area.route_hub_frame(now, &self.membership, hub_index, self.routes.relays[index].clone());
            for (relays, hop) in hops.into_iter().filter(|(relays, _)| !relays.is_empty()) {
                self.send_to_neighbors(relays, hop, entries.clone());
            }
            if !self.routes.forwarders.is_empty() {
                let source = self.membership.get_region(self.replica);
                self.relay_frame(TreeFrame { source, hub_index: index, entries, is_applied: false });
            }
        }
    }

    /// Sends this replica's column what it has not been sent yet.
    ///
    /// The two hubs use different forwarders, and each is a leaf of the other. While both are prompt, each therefore sends
    /// half of the entries. When one is late or dead, the other sends all, without having to detect that.
    fn flush_column_frames(&mut self, now: Micros) {
        let frames = self.unforwarded.take_due_frames(now, |entry| is_fanned_out(&self.fanned_out, entry));
        for ColumnFrame { source, mut entries, is_applied } in frames {
            entries.retain(|entry| self.mark_fanned_out(entry));
            if let Some(peers) = self
                .routes
                .column_peers
                .get(usize::from(source.0))
                .filter(|peers| !peers.is_empty() && !entries.is_empty())
            {
                self.outgoing.push((peers.clone(), self.applied.build_tree_frame(Hop::Leaf, entries, is_applied)));
            }
        }
    }

    fn send_to_neighbors(&mut self, neighbors: Vec<ReplicaId>, hop: Hop, entries: Vec<Entry>) {
        self.multicast_frame(neighbors, self.applied.build_frame(hop, entries));
    }

    fn multicast_frame(&mut self, neighbors: Vec<ReplicaId>, frame: Message) {
        if !neighbors.is_empty() {
            self.neighbors.extend(&neighbors);
            self.outgoing.push((neighbors, frame));
        }
    }
}

fn is_fanned_out(fanned_out: &StreamMap<SequenceWindow>, entry: &Entry) -> bool {
    fanned_out.get(&entry.get_stream()).is_some_and(|window| entry.get_sequence() <= window.get_highest())
}

/// The router of a `Replicator`, for the threads that receive its messages.
#[derive(Clone, Default)]
pub struct SharedRouter(Arc<Mutex<Router>>);

impl SharedRouter {
    pub(crate) fn lock_router(&self) -> MutexGuard<'_, Router> {
        self.0.lock().unwrap()
    }

    /// Sets the encoded header of this replica's messages. The engine calls it after it has handled inputs.
    pub fn publish_header(&self, header: &[u8]) {
        let mut router = self.lock_router();
        router.applied.publish_frontier();
        if router.header.as_deref() != Some(header) {
            router.header = Some(Bytes::copy_from_slice(header));
        }
    }

    /// Whether the frames of this replica to other regions repeat those of another one.
    pub fn is_second_hub(&self) -> bool {
        self.lock_router().routes.is_second_hub
    }

    /// Whether this replica's control messages to other sites need the protection against loss that datagrams have.
    pub fn needs_datagrams(&self) -> bool {
        !self.lock_router().routes.is_plain_learner
    }

    /// Tells this crate, to which payloads are opaque, which of their bytes no origin refuses for a narrow link.
    pub fn set_urgent_bytes_counter(&self, count_urgent_bytes: UrgentBytesCounter) {
        self.lock_router().wide_area.backpressure.count_urgent_bytes = Some(count_urgent_bytes);
    }

    /// Notes that a new frame to `relay` waits `delay` for a congestion window. The capacity excludes parity and packet
    /// headers. Returns whether those frames also take a detour.
    pub fn record_backlog(&self, now: Micros, relay: ReplicaId, delay: Micros, capacity_bytes_per_second: u64) -> bool {
        let Router { membership, wide_area, .. } = &mut *self.lock_router();
        let backlog = LinkBacklog { delay, capacity_bytes_per_second };
        membership.is_known(relay) && wide_area.record_backlog(now, membership.get_region(relay), backlog)
    }

    /// Notes that the link to `relay` had no room for a second copy.
    pub fn record_dropped_frame(&self, now: Micros, relay: ReplicaId) {
        let Router { membership, wide_area, .. } = &mut *self.lock_router();
        wide_area.drop_times.extend(membership.is_known(relay).then(|| (membership.get_region(relay), now)));
    }

    /// Returns the bytes a second of this region's link to that of `peer`, if it cannot carry one copy of the frames.
    pub fn find_narrow_capacity(&self, now: Micros, peer: ReplicaId) -> Option<u64> {
        let Router { membership, wide_area, .. } = &*self.lock_router();
        membership.is_known(peer).then(|| wide_area.find_narrow_capacity(now, membership.get_region(peer)))?
    }

    /// Notes that `relay` acknowledges frames on a congested path.
    pub fn record_congested_delivery(&self, now: Micros, relay: ReplicaId) {
        self.lock_router().wide_area.delivery_times.insert(relay, now);
    }

    /// Returns a member of each region that has a detour, and one of the region through which that leads.
    pub fn list_detours(&self, now: Micros) -> Vec<[ReplicaId; 2]> {
        let router = self.lock_router();
        router.wide_area.list_detours(now, router.routes.is_second_hub.into())
    }

    /// Whether `encoded` starts with the published header.
    pub fn has_own_header(&self, encoded: &[u8]) -> bool {
        self.lock_router().header.as_deref().is_some_and(|header| encoded.starts_with(header))
    }

    /// Queues `message` if it is a frame that the engine would accept, and then changes its hop to `Hop::Direct`.
    /// Returns whether the engine must handle `message` before its next deadline.
    pub fn route_message(&self, now: Micros, source: ReplicaId, message: &mut Message) -> bool {
        let router = &mut *self.lock_router();
        let Router { replica, membership, routes, .. } = &*router;
        let is_accepted = membership.is_member(source)
            && (routes.accepts_other_regions || membership.get_region(source) == membership.get_region(*replica))
            && matches!(message, Message::Frame { .. } | Message::FrameWithFrontier { .. })
            && message.is_valid(membership);
        let (hop, entries, applied) = match message {
            Message::Frame { hop, entries, .. } if is_accepted => (hop, entries, None),
            Message::FrameWithFrontier { hop, entries, frontier } if is_accepted => (hop, entries, Some(&*frontier)),
            _ => return true,
        };
        let (hop, previous_deadline) = (std::mem::replace(hop, Hop::Direct), router.get_deadline());
        router.route_frame(now, source, hop, entries, applied);
        // No other member of a large region has these entries before this hub's tick.
        let can_wait = matches!(hop, Hop::Hub(_)) && !router.routes.forwarders.is_empty();
        !can_wait || router.get_deadline() != previous_deadline
    }

    /// Returns the frames that are due, if any are, and their header.
    pub fn take_due_frames(&self, now: Micros) -> Option<(Bytes, Vec<Multicast>)> {
        let mut router = self.lock_router();
        Some((router.header.clone()?, router.take_due_frames(now)))
    }

    pub fn has_due_frames(&self, now: Micros) -> bool {
        self.lock_router().get_deadline().is_some_and(|deadline| deadline <= now)
    }
}

#[cfg(test)]
mod tests {
    use latchdb_stream::Close;

    use super::*;

    const LEAF: ReplicaId = ReplicaId(2);

    /// Returns the router of replica 0, whose column has `LEAF`, and the entries of one frame.
    fn build_forwarder() -> (SharedRouter, Vec<Entry>) {
        let mut router = Router::default();
        ["a", "b", "c"].into_iter().for_each(|group| _ = router.membership.add_member(RegionId(0), group));
        router.routes.column_peers = vec![vec![LEAF]];
        let descriptor = router.membership.get_genesis_descriptor(RegionId(0));
        let shared = SharedRouter(Arc::new(router.into()));
        shared.publish_header(b"old");
        (
            shared,
            vec![Entry::Close(Box::new(Close {
                descriptor,
                length: 0,
                successor: None,
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            }))],
        )
    }

    #[test]
    fn forwards_a_frame_of_a_member_once_and_without_the_engine() {
        let (router, entries) = build_forwarder();
        let build_frame = |hop| Message::Frame { hop, entries: entries.clone(), commit: None };
        for (source, expected) in [(3, vec![]), (1, vec![(vec![LEAF], build_frame(Hop::Leaf))]), (1, vec![])] {
            let mut frame = build_frame(Hop::Forwarder(RegionId(0)));
            router.route_message(0, ReplicaId(source), &mut frame);
            assert_eq!(router.take_due_frames(0).unwrap().1, expected);
            assert_eq!(frame == build_frame(Hop::Direct), source == 1);
        }
    }

    #[test]
    fn entries_from_the_engine_are_not_sent_under_an_earlier_header() {
        let (router, entries) = build_forwarder();
        router.lock_router().route_engine_frame(0, ReplicaId(1), Hop::Forwarder(RegionId(0)), &entries, None);
        assert_eq!(router.take_due_frames(0), None);
        router.publish_header(b"new");
        let (header, frames) = router.take_due_frames(0).unwrap();
        assert_eq!((header, frames.len()), ("new".into(), 1));
        assert_eq!(["old1", "new1"].map(|encoded| router.has_own_header(encoded.as_bytes())), [false, true]);
    }
}
