//! Joins the batches of a large region into one frame a tick.
//!
//! A frame costs about the same whatever its size, so every replica should receive few. A **route** is a row of the
//! grid and a **hub**. An origin sends its batches to the **collector** where its column meets that row, and the
//! collectors send them to the hub. The hub's frame returns to the row, which passes it down the columns and to the
//! other regions without waiting. Nothing depends on agreement about these roles: a replica acts on whatever it
//! receives, and differing views only cost frames. See `journal/broadcast.md`.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::ReplicaId;

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::detector::NEIGHBOR_PERIOD;
use crate::entry::Entry;
use crate::fitness::select_best;
use crate::frame_queue::FrameQueue;
use crate::message::{GatherStage, Message, RelayDuty};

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
    pub fn confirm_entry(&mut self, context: &Context, source: ReplicaId, entry: &Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        let is_on_route = self.collector.is_some_and(|collector| collector == source || collector == context.replica);
        if is_on_route && context.is_local(stream.get_origin()) {
            self.echoed_at = context.now;
        }
        if stream.get_origin() == context.replica {
            self.unconfirmed.retain(|(_, own)| own.get_stream() != stream || own.get_sequence() != sequence);
        }
    }

    pub fn is_window_full(&self) -> bool {
        self.unconfirmed.iter().map(|(_, entry)| entry.get_size()).sum::<usize>() > WINDOW_BYTES
    }

    /// `region_bytes` is the size of this region's applied batches.
    pub fn update_route_count(&mut self, context: &Context, region_bytes: u64) {
        let (sampled_at, sampled_bytes) = self.rate_sample;
        if context.now >= sampled_at + RATE_INTERVAL {
            let tick_count = (context.now - sampled_at) / context.get_wide_area_tick().max(1);
            let bytes_per_tick = region_bytes.saturating_sub(sampled_bytes) / tick_count.max(1);
            self.extra_route_count = (bytes_per_tick / ROUTE_BYTES_PER_TICK) as usize;
            self.rate_sample = (context.now, region_bytes);
        }
    }

    /// Returns the number of routes that this origin avoids.
    fn get_failover_count(&self, context: &Context) -> u32 {
        if context.now < self.failover_until { self.failover_count } else { 0 }
    }

    /// Returns the route that is `offset` after the one in use.
    fn select_route(&self, context: &Context, offset: usize) -> u8 {
        let grid = context.get_grid();
        let preferred = grid.find_row(context.replica) % (1 + self.extra_route_count);
        ((preferred + self.get_failover_count(context) as usize + offset) % grid.get_route_count()) as u8
    }

    /// Returns the peers to which this replica sends, as an origin, a collector or a hub.
    pub fn list_neighbors(&self, context: &Context) -> Vec<ReplicaId> {
        let mut neighbors = Vec::new();
        if context.get_grid().has_rows() {
            neighbors.push(select_collector(context, self.select_route(context, 0)));
        }
        neighbors
            .extend(self.list_recent_routes(context, GatherStage::Collector).map(|route| select_hub(context, route)));
        neighbors.extend(self.list_recent_routes(context, GatherStage::Hub).flat_map(|route| list_row(context, route)));
        neighbors
    }

    fn list_recent_routes(&self, context: &Context, stage: GatherStage) -> impl Iterator<Item = u8> {
        let is_recent = move |queue: &FrameQueue| context.now < queue.get_flush_time() + NEIGHBOR_PERIOD;
        self.queues.iter().filter(move |(key, queue)| key.0 == stage && is_recent(queue)).map(|(key, _)| key.1)
    }

    fn get_echo_timeout(&self, context: &Context) -> Micros {
        let timeout = context.overload.scale_timeout(ECHO_TIMEOUT)
            + 2 * context.get_broadcast_tick()
            + context.get_wide_area_tick();
        timeout << self.get_failover_count(context).min(MAX_TIMEOUT_DOUBLING_COUNT)
    }

    fn get_echo_deadline(&self, context: &Context) -> Option<Micros> {
        let (sent_at, entry) = self.unconfirmed.front()?;
        let timeout = self.get_echo_timeout(context) + ECHO_TIMEOUT_PER_BYTE * entry.get_size() as u64;
        Some((self.echoed_at.max(*sent_at) + timeout).min(sent_at + context.overload.scale_timeout(SLOW_ROUTE_TIMEOUT)))
    }

    pub fn get_deadline(&self, context: &Context) -> Option<Micros> {
        let queues = self.queues.iter().map(|(&(stage, _), queue)| queue.get_deadline(get_tick(context, stage)));
        queues
            .chain([self.own.get_deadline(context.get_broadcast_tick()), self.get_echo_deadline(context)])
            .flatten()
            .min()
    }

    pub fn flush_frames(&mut self, context: &mut Context) {
        if self.get_echo_deadline(context).is_some_and(|deadline| deadline <= context.now) {
            tracing::debug!(batch_count = self.unconfirmed.len(), "a hub returned no echo");
            let spare_route = self.select_route(context, 1);
            // One timeout is usually a short pause of some machine, and a second route costs every replica more frames.
            if context.now < self.suspected_until {
                self.failover_count = self.get_failover_count(context) + 1;
                self.failover_until = context.now + FAILOVER_PERIOD;
                self.suspected_until = 0;
            } else {
                self.suspected_until = context.now + self.get_echo_timeout(context) * 3 / 2;
            }
            // A batch is sent again only once. If that copy is lost too, its receivers fetch it.
            let entries = self.unconfirmed.drain(..).map(|(_, entry)| entry).collect();
            send_to_collector(context, spare_route, entries);
        }
        if let Some(entries) = self.own.take_due_entries(context.now, context.get_broadcast_tick()) {
            self.unconfirmed.extend(entries.iter().map(|entry| (context.now, entry.clone())));
            self.collector = Some(send_to_collector(context, self.select_route(context, 0), entries));
        }
        for (&(stage, route), queue) in &mut self.queues {
            let Some(entries) = queue.take_due_entries(context.now, get_tick(context, stage)) else { continue };
            match stage {
                GatherStage::Collector => {
                    let message = Message::Gather { entries, stage: GatherStage::Hub, route };
                    context.outbox.send_message(select_hub(context, route), message);
                }
                GatherStage::Hub => {
                    self.frame_count += 1;
                    let forwarders = list_row(context, route);
                    let duty = assign_relay_duty(context, route, &forwarders, self.frame_count);
                    context.outbox.multicast_message(forwarders, Message::Forward { entries, duty });
                }
            }
        }
    }
}

fn send_to_collector(context: &mut Context, route: u8, entries: Vec<Entry>) -> ReplicaId {
    let collector = select_collector(context, route);
    context.outbox.send_message(collector, Message::Gather { entries, stage: GatherStage::Collector, route });
    collector
}

fn get_tick(context: &Context, stage: GatherStage) -> Micros {
    match stage {
        GatherStage::Collector => context.get_broadcast_tick(),
        GatherStage::Hub => context.get_wide_area_tick(),
    }
}

/// Returns the forwarder of each column on `route`. It is also the column's collector.
fn list_row(context: &Context, route: u8) -> Vec<ReplicaId> {
    let grid = context.get_grid();
    grid.select_forwarders(grid.get_route_row(context.region, route), |peer| context.rate_peer(peer))
}

fn select_collector(context: &Context, route: u8) -> ReplicaId {
    list_row(context, route)[context.get_grid().find_column(context.replica)]
}

fn select_hub(context: &Context, route: u8) -> ReplicaId {
    context.get_grid().select_hub(route, |peer| context.rate_peer(peer))
}

/// Chooses the forwarders that send frame `frame_number` to the other regions, one for each copy.
///
/// The frames rotate over the forwarders and over their relays. Each connection then carries so few that a lost packet
/// delays hardly any other, and its congestion window does not limit the region.
fn assign_relay_duty(context: &Context, route: u8, forwarders: &[ReplicaId], frame_number: usize) -> RelayDuty {
    let (grid, copy_count) = (context.get_grid(), context.get_copy_count());
    // A replica's relays are in the row that it has itself, and copies are merged only within one row.
    let row = grid.get_route_row(context.region, route);
    let rate_sender = |&peer: &ReplicaId| (context.rate_carrier(peer), grid.find_row(peer) != row);
    let mut senders = select_best(forwarders.to_vec(), copy_count, rate_sender);
    let sender_count = senders.len();
    senders.rotate_left(frame_number % sender_count);
    senders.truncate(copy_count);
    RelayDuty { senders, relay_index: (frame_number / sender_count) as u8 }
}
