//! Joins the batches of a large region into one frame a tick.
//!
//! A frame costs about the same whatever its size, so every replica should receive few. A **route** is a row of the
//! grid and a **hub**. An origin sends its batches to the **collector** where its column meets that row, and the
//! collectors send them to the hub. The hub's frame returns to the row, which passes it down the columns and to the
//! other regions without waiting. Nothing depends on agreement about these roles: a replica acts on whatever it
//! receives, and differing views only cost frames. See `journal/broadcast.md`.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::ReplicaId;
use latchdb_stream::Entry;

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::detector::NEIGHBOR_PERIOD;
use crate::frame_queue::FrameQueue;
use crate::health::select_best;
use crate::message::{GatherStage, Message, RelayAssignment};
use crate::outbox::Outbox;
use crate::view::ClusterView;

/// How long the hops from an origin to the hub and back may take, in addition to their ticks.
const ECHO_TIMEOUT: Micros = 40 * MILLISECOND;
/// The hops of a large batch take longer, all the more if every origin sends one at once.
const ECHO_TIMEOUT_PER_BYTE: Micros = 2;
/// A route that delivers other frames is slow and not broken, so a second copy would only add load, up to this time.
const SLOW_ROUTE_TIMEOUT: Micros = SECOND;
/// With this much on its way to the hub and back, an origin appends no updates. Overload of the network then reaches the
/// update queue, which sheds it.
const WINDOW_BYTES: usize = 64 << 10;
/// How long an origin avoids a route that returned no echo. By then the failure detector has replaced a dead member.
const FAILOVER_PERIOD: Micros = 2 * SECOND;
/// Each failover within that period doubles the timeout, up to this many times, so that overload is not amplified.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;
/// A region uses one more route for each such size of its batches in a tick, which bounds the traffic of a hub.
const ROUTE_BYTES_PER_TICK: u64 = 80 << 10;
const RATE_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(crate) struct Gatherer {
    own: FrameQueue,
    /// Own batches that have not returned from a hub, each with the time at which it was sent.
    unconfirmed: VecDeque<(Micros, Entry)>,
    /// The collector of the last own frame, and when a frame of this region last came back through it.
    collector: Option<ReplicaId>,
    echoed_at: Micros,
    /// Until then, another timeout moves this origin to the next route.
    suspected_until: Micros,
    failover_count: u32,
    failover_until: Micros,
    /// The entries that this replica holds as a collector or as a hub, by route.
    queues: BTreeMap<(GatherStage, u8), FrameQueue>,
    /// Rotates the forwarders and relays that carry a hub's frames.
    frame_count: usize,
    extra_route_count: usize,
    /// A time, and the applied bytes of this region at that time.
    rate_sample: (Micros, u64),
}

impl Gatherer {
    pub fn publish_batch(&mut self, entry: Entry) {
        self.own.push_entry(entry);
    }

    pub fn collect_entry(&mut self, stage: GatherStage, route: u8, entry: Entry) {
        self.queues.entry((stage, route)).or_default().push_entry(entry);
    }

    /// Notes that a hub has sent `entry` out, and that it came from `source`.
    pub fn confirm_entry(&mut self, view: &ClusterView, source: ReplicaId, entry: &Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        let is_on_route = self.collector.is_some_and(|collector| collector == source || collector == view.replica);
        if is_on_route && view.is_local(stream.get_origin()) {
            self.echoed_at = view.now;
        }
        if stream.get_origin() == view.replica {
            self.unconfirmed.retain(|(_, own)| own.get_stream() != stream || own.get_sequence() != sequence);
        }
    }

    pub fn is_window_full(&self) -> bool {
        self.unconfirmed.iter().map(|(_, entry)| entry.get_size()).sum::<usize>() > WINDOW_BYTES
    }

    /// `region_bytes` is the size of this region's applied batches.
    pub fn update_route_count(&mut self, view: &ClusterView, region_bytes: u64) {
        let (sampled_at, sampled_bytes) = self.rate_sample;
        if view.now >= sampled_at + RATE_INTERVAL {
            let tick_count = (view.now - sampled_at) / view.get_wide_area_tick().max(1);
            let bytes_per_tick = region_bytes.saturating_sub(sampled_bytes) / tick_count.max(1);
            self.extra_route_count = (bytes_per_tick / ROUTE_BYTES_PER_TICK) as usize;
            self.rate_sample = (view.now, region_bytes);
        }
    }

    /// Returns the number of routes that this origin avoids.
    fn get_failover_count(&self, view: &ClusterView) -> u32 {
        if view.now < self.failover_until { self.failover_count } else { 0 }
    }

    /// Returns the route that is `offset` after the one in use.
    fn select_route(&self, view: &ClusterView, offset: usize) -> u8 {
        let grid = view.get_grid();
        let preferred = grid.find_row(view.replica) % (1 + self.extra_route_count);
        ((preferred + self.get_failover_count(view) as usize + offset) % grid.get_route_count()) as u8
    }

    /// Returns the peers to which this replica sends, as an origin, a collector or a hub.
    pub fn list_neighbors(&self, view: &ClusterView) -> Vec<ReplicaId> {
        let mut neighbors = Vec::new();
        if view.get_grid().has_rows() {
            neighbors.push(select_collector(view, self.select_route(view, 0)));
        }
        neighbors.extend(self.list_recent_routes(view, GatherStage::Collector).map(|route| select_hub(view, route)));
        neighbors.extend(self.list_recent_routes(view, GatherStage::Hub).flat_map(|route| list_row(view, route)));
        neighbors
    }

    fn list_recent_routes(&self, view: &ClusterView, stage: GatherStage) -> impl Iterator<Item = u8> {
        let is_recent = move |queue: &FrameQueue| view.now < queue.get_flush_time() + NEIGHBOR_PERIOD;
        self.queues.iter().filter(move |(key, queue)| key.0 == stage && is_recent(queue)).map(|(key, _)| key.1)
    }

    fn get_echo_timeout(&self, view: &ClusterView) -> Micros {
        let timeout =
            view.overload.scale_timeout(ECHO_TIMEOUT) + 2 * view.get_broadcast_tick() + view.get_wide_area_tick();
        timeout << self.get_failover_count(view).min(MAX_TIMEOUT_DOUBLING_COUNT)
    }

    fn get_echo_deadline(&self, view: &ClusterView) -> Option<Micros> {
        let (sent_at, entry) = self.unconfirmed.front()?;
        let timeout = self.get_echo_timeout(view) + ECHO_TIMEOUT_PER_BYTE * entry.get_size() as u64;
        Some((self.echoed_at.max(*sent_at) + timeout).min(sent_at + view.overload.scale_timeout(SLOW_ROUTE_TIMEOUT)))
    }

    pub fn get_deadline(&self, view: &ClusterView) -> Option<Micros> {
        let queues = self.queues.iter().map(|(&(stage, _), queue)| queue.get_deadline(get_tick(view, stage)));
        queues.chain([self.own.get_deadline(view.get_broadcast_tick()), self.get_echo_deadline(view)]).flatten().min()
    }

    pub fn flush_frames(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        if self.get_echo_deadline(view).is_some_and(|deadline| deadline <= view.now) {
            tracing::debug!(batch_count = self.unconfirmed.len(), "a hub returned no echo");
            let spare_route = self.select_route(view, 1);
            // One timeout is usually a short pause of some machine, and a second route costs every replica more frames.
            if view.now < self.suspected_until {
                self.failover_count = self.get_failover_count(view) + 1;
                self.failover_until = view.now + FAILOVER_PERIOD;
                self.suspected_until = 0;
            } else {
                self.suspected_until = view.now + self.get_echo_timeout(view) * 3 / 2;
            }
            // A batch is sent again only once. If that copy is lost too, its receivers fetch it.
            let entries = self.unconfirmed.drain(..).map(|(_, entry)| entry).collect();
            send_to_collector(view, outbox, spare_route, entries);
        }
        if let Some(entries) = self.own.take_due_entries(view.now, view.get_broadcast_tick()) {
            self.unconfirmed.extend(entries.iter().map(|entry| (view.now, entry.clone())));
            self.collector = Some(send_to_collector(view, outbox, self.select_route(view, 0), entries));
        }
        for (&(stage, route), queue) in &mut self.queues {
            let Some(entries) = queue.take_due_entries(view.now, get_tick(view, stage)) else { continue };
            match stage {
                GatherStage::Collector => {
                    let message = Message::Gather { entries, stage: GatherStage::Hub, route };
                    outbox.send_message(select_hub(view, route), message);
                }
                GatherStage::Hub => {
                    self.frame_count += 1;
                    let forwarders = list_row(view, route);
                    let assignment = assign_relay_senders(view, route, &forwarders, self.frame_count);
                    outbox.multicast_message(forwarders, Message::Forward { entries, assignment });
                }
            }
        }
    }
}

fn send_to_collector(view: &ClusterView, outbox: &mut Outbox, route: u8, entries: Vec<Entry>) -> ReplicaId {
    let collector = select_collector(view, route);
    outbox.send_message(collector, Message::Gather { entries, stage: GatherStage::Collector, route });
    collector
}

fn get_tick(view: &ClusterView, stage: GatherStage) -> Micros {
    match stage {
        GatherStage::Collector => view.get_broadcast_tick(),
        GatherStage::Hub => view.get_wide_area_tick(),
    }
}

/// Returns the forwarder of each column on `route`. It is also the column's collector.
fn list_row(view: &ClusterView, route: u8) -> Vec<ReplicaId> {
    let grid = view.get_grid();
    grid.select_forwarders(grid.get_route_row(view.region, route), |peer| view.rate_peer(peer))
}

fn select_collector(view: &ClusterView, route: u8) -> ReplicaId {
    list_row(view, route)[view.get_grid().find_column(view.replica)]
}

fn select_hub(view: &ClusterView, route: u8) -> ReplicaId {
    view.get_grid().select_hub(route, |peer| view.rate_peer(peer))
}

/// Chooses the forwarders that send frame `frame_number` to the other regions, one for each copy.
///
/// The frames rotate over the forwarders and over their relays. Each connection then carries so few that a lost packet
/// delays hardly any other, and its congestion window does not limit the region.
fn assign_relay_senders(
    view: &ClusterView,
    route: u8,
    forwarders: &[ReplicaId],
    frame_number: usize,
) -> RelayAssignment {
    let (grid, copy_count) = (view.get_grid(), view.get_copy_count());
    // A replica's relays are in the row that it has itself, and copies are merged only within one row.
    let row = grid.get_route_row(view.region, route);
    let rate_sender = |&peer: &ReplicaId| (view.rate_carrier(peer), grid.find_row(peer) != row);
    let mut senders = select_best(forwarders.to_vec(), copy_count, rate_sender);
    let sender_count = senders.len();
    senders.rotate_left(frame_number % sender_count);
    senders.truncate(copy_count);
    RelayAssignment { senders, relay_index: (frame_number / sender_count) as u8 }
}
