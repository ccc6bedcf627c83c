//! Delay, loss, duplication, reordering and partitions between replicas.

mod datagrams;

use latchdb_replica::Lane;

use self::datagrams::LinkQueue;
pub use self::datagrams::{MAX_YIELDING_DELAY, NarrowLinks};
use super::tcp::{TcpConnection, TcpLoss};
use crate::random::Random;
use crate::time::{MILLISECOND, Micros, SECOND};

/// The maximum number of nodes in a schedule, including those that join.
pub const MAX_NODE_COUNT: usize = 64;

/// The maximum number of sites in a schedule, including one that joins.
const MAX_SITE_COUNT: usize = 6;

/// An index into the nodes of a cluster. It equals the node's `ReplicaId`.
pub type NodeIndex = usize;

/// A source and a destination.
pub type Link = (NodeIndex, NodeIndex);

/// One message to one destination.
#[derive(Clone, Copy)]
pub struct Transmission {
    pub link: Link,
    /// The sites of the source and the destination.
    pub sites: (usize, usize),
    pub lane: Lane,
    pub byte_count: usize,
    /// Whether its source is a second hub.
    pub is_second_copy: bool,
}

/// What happens to messages on links that are not cut.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    /// The share of messages that leave their connection's order and take up to `max_reorder_delay` longer.
    pub reorder_percent: u32,
    pub max_reorder_delay: Micros,
    /// Replaces `Network::wide_area_loss`.
    pub packet_loss: Option<TcpLoss>,
    /// The most that a frame between sites takes longer than the ones that follow it.
    pub max_datagram_jitter: Micros,
    pub narrow_links: Option<NarrowLinks>,
}

impl Conditions {
    pub const NORMAL: Conditions = Conditions {
        loss_percent: 0,
        duplicate_percent: 0,
        reorder_percent: 0,
        max_reorder_delay: 0,
        packet_loss: None,
        max_datagram_jitter: 0,
        narrow_links: None,
    };
}

impl Default for Conditions {
    fn default() -> Conditions {
        Conditions::NORMAL
    }
}

#[derive(Clone, Copy, Default)]
struct LinkState {
    /// The number of active faults that cut the link.
    cut_count: u32,
    /// Until then messages are buffered, as by a TCP connection that outlives a short outage.
    stall_end: Micros,
    /// By lane.
    connections: [TcpConnection; 3],
}

pub struct Network {
    random: Random,
    /// The maximum number of nodes.
    capacity: usize,
    links: Vec<LinkState>,
    /// One-way delays, indexed by the sites of the source and the destination.
    pub region_delays: Vec<Vec<Micros>>,
    pub conditions: Conditions,
    /// The loss that the transport hides on the links between sites.
    pub wide_area_loss: Option<TcpLoss>,
    /// Whether those links use QUIC except for repair. Frames then arrive in any order.
    pub uses_datagrams: bool,
    /// By the sites of the source and the destination.
    link_queues: [[LinkQueue; MAX_SITE_COUNT]; MAX_SITE_COUNT],
    /// The bandwidth of each connection of `Lane::Repair`. `None` is unlimited.
    pub repair_bytes_per_second: Option<u64>,
}

impl Network {
    pub fn new(mut random: Random, initial_node_count: usize) -> Network {
        let local_delay = random.draw_logarithmic(50..=2 * MILLISECOND);
        let mut draw_delay =
            |is_local| if is_local { local_delay } else { random.draw_range(10 * MILLISECOND..=130 * MILLISECOND) };
        let region_delays =
            (0..MAX_SITE_COUNT).map(|a| (0..MAX_SITE_COUNT).map(|b| draw_delay(a == b)).collect()).collect();
        let capacity = initial_node_count.max(MAX_NODE_COUNT);
        let links = vec![LinkState::default(); capacity * capacity];
        Network {
            random,
            capacity,
            links,
            region_delays,
            conditions: Conditions::default(),
            wide_area_loss: None,
            uses_datagrams: false,
            link_queues: Default::default(),
            repair_bytes_per_second: None,
        }
    }

    fn get_link(&mut self, (source, destination): Link) -> &mut LinkState {
        &mut self.links[source * self.capacity + destination]
    }

    pub fn cut_links(&mut self, links: &[Link]) {
        links.iter().for_each(|&link| self.get_link(link).cut_count += 1);
    }

    /// Reverts one call of `cut_links`.
    pub fn restore_links(&mut self, links: &[Link]) {
        links.iter().for_each(|&link| self.get_link(link).cut_count -= 1);
    }

    pub fn stall_links(&mut self, links: &[Link], end: Micros) {
        for &link in links {
            let state = self.get_link(link);
            state.stall_end = state.stall_end.max(end);
        }
    }

    /// Delays the messages of one lane until `end`, as a long queue does.
    #[cfg(test)]
    pub fn stall_lane(&mut self, (source, destination): Link, lane: Lane, end: Micros) {
        self.links[source * self.capacity + destination].connections[lane as usize].order_arrival(end);
    }

    pub fn is_cut(&self, (source, destination): Link) -> bool {
        self.links[source * self.capacity + destination].cut_count > 0
    }

    pub fn get_delay(&self, source_site: usize, destination_site: usize) -> Micros {
        self.region_delays[source_site][destination_site]
    }

    /// Returns when the last message on `link` and `lane` was sent.
    pub fn get_departure_time(&mut self, link: Link, lane: Lane) -> Micros {
        self.get_link(link).connections[lane as usize].sent_at
    }

    /// Returns the delay of the frames that wait for the link between `sites`, and its capacity, if it is narrow.
    pub fn find_backlog(&self, now: Micros, sites: (usize, usize)) -> Option<(Micros, u64)> {
        let narrow = self.conditions.narrow_links.filter(|narrow| narrow.contains(sites))?;
        Some((self.link_queues[sites.0][sites.1].get_delay(now), narrow.bytes_per_second))
    }

    /// Returns the arrival time of each copy of `message`, which is sent at `now`.
    pub fn route_message(&mut self, now: Micros, message: &Transmission) -> [Option<Micros>; 2] {
        let Transmission { link, sites, lane, byte_count, is_second_copy } = *message;
        let (conditions, delay) = (self.conditions, self.get_delay(sites.0, sites.1));
        if self.is_cut(link) || self.random.draw_percent(conditions.loss_percent) {
            return [None; 2];
        }
        let jitter = self.random.draw_range(0..=delay.min(4 * MILLISECOND));
        let is_reordered = self.random.draw_percent(conditions.reorder_percent);
        let round_trip = delay + self.get_delay(sites.1, sites.0);
        let is_datagram = self.uses_datagrams && sites.0 != sites.1 && lane != Lane::Repair;
        let state = &mut self.links[link.0 * self.capacity + link.1];
        let connection = &mut state.connections[lane as usize];
        let mut arrival = now.max(state.stall_end) + delay + jitter;
        if let Some(narrow) = conditions.narrow_links.filter(|narrow| narrow.contains(sites) && lane != Lane::Control) {
            let (queue, is_yielding) =
                (&mut self.link_queues[sites.0][sites.1], is_second_copy || lane == Lane::Repair);
            let Some(wait) = queue.push_message(now, byte_count, narrow.bytes_per_second, is_yielding) else {
                return [None; 2];
            };
            arrival += wait;
        }
        if is_datagram && conditions.max_datagram_jitter > 0 {
            arrival += self.random.draw_range(0..=conditions.max_datagram_jitter);
        }
        if let Some(loss) = conditions.packet_loss.or(self.wide_area_loss).filter(|_| sites.0 != sites.1) {
            arrival += match is_datagram {
                true => datagrams::draw_retransmission_delay(&mut self.random, loss, byte_count, round_trip),
                false => connection.draw_retransmission_delay(&mut self.random, loss, now, byte_count, round_trip),
            };
        }
        if let Some(bytes_per_second) = self.repair_bytes_per_second.filter(|_| lane == Lane::Repair) {
            arrival = connection.order_arrival(arrival) + byte_count as u64 * SECOND / bytes_per_second;
        }
        connection.sent_at = now;
        if is_reordered {
            arrival += self.random.draw_logarithmic(1..=conditions.max_reorder_delay);
        } else if !(is_datagram && lane == Lane::Broadcast) {
            arrival = connection.order_arrival(arrival);
        }
        let is_duplicated = self.random.draw_percent(conditions.duplicate_percent);
        [Some(arrival), is_duplicated.then(|| arrival + self.random.draw_logarithmic(1..=2_000 * MILLISECOND))]
    }
}

/// Returns every link from one of `sources` to one of `destinations`.
pub fn list_links(sources: &[NodeIndex], destinations: &[NodeIndex]) -> Vec<Link> {
    sources.iter().flat_map(|&source| destinations.iter().map(move |&destination| (source, destination))).collect()
}

/// Returns the links between `left` and `right` in both directions.
pub fn list_two_way_links(left: &[NodeIndex], right: &[NodeIndex]) -> Vec<Link> {
    [list_links(left, right), list_links(right, left)].concat()
}
