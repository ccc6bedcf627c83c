//! What this replica knows about the cluster. The parts of the protocol read it, and only the `Replicator` changes it.

use latchdb_command::{Frontier, RegionId, ReplicaId, Timestamp};
use latchdb_stream::{Holder, Membership, Scope, StreamTable};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::clock::{MILLISECOND, Micros};
use crate::detector::FailureDetector;
use crate::grid::Grid;
use crate::health::{Health, PeerStatus};
use crate::overload::OverloadEstimate;
use crate::settings::ReplicationSettings;

/// The mean interval between two frames of one replica, in its region and to other regions. A tick is one per peer.
const FRAME_INTERVAL: Micros = 1500;
/// The same in a grid, where a member sends to its row or to its column, and only for one region.
const GRID_FRAME_INTERVAL: Micros = 750;
const ROUND_INTERVAL: Micros = 250 * MILLISECOND;
/// Bounds the queries per second in a large region.
const ROUND_INTERVAL_PER_MEMBER: Micros = 50 * MILLISECOND;

/// The seeded generator that all parts share.
pub(crate) type Random = ChaCha8Rng;

pub(crate) struct ClusterView {
    pub now: Micros,
    pub replica: ReplicaId,
    pub region: RegionId,
    /// What this replica reports about itself.
    pub status: PeerStatus,
    pub settings: ReplicationSettings,
    pub membership: Membership,
    /// Indexed by region.
    pub grids: Vec<Grid>,
    pub table: StreamTable,
    pub detector: FailureDetector,
    pub overload: OverloadEstimate,
}

impl ClusterView {
    pub fn get_identity(&self) -> Holder {
        Holder { replica: self.replica, incarnation: self.status.incarnation }
    }

    pub fn is_local(&self, replica: ReplicaId) -> bool {
        self.membership.get_region(replica) == self.region
    }

    /// Returns the other members of this replica's region.
    pub fn list_local_peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership.get_region_members(self.region).iter().copied().filter(|&peer| peer != self.replica)
    }

    /// Returns the positions of `frontier` in the streams of this region.
    pub fn select_local_streams(&self, frontier: &Frontier) -> Frontier {
        frontier.get_positions().iter().copied().filter(|(stream, _)| self.is_local(stream.get_origin())).collect()
    }

    /// Returns the status of `replica` if messages flow both ways.
    pub fn get_live_status(&self, replica: ReplicaId) -> Option<PeerStatus> {
        if replica == self.replica {
            return Some(self.status);
        }
        self.detector.get_live_status(replica, self.now).filter(|_| self.membership.is_member(replica))
    }

    /// Returns the last known incarnation of `replica`, or 0.
    pub fn get_last_incarnation(&self, replica: ReplicaId) -> u64 {
        if replica == self.replica { self.status.incarnation } else { self.detector.get_last_incarnation(replica) }
    }

    pub fn is_live(&self, replica: ReplicaId) -> bool {
        self.get_live_status(replica).is_some()
    }

    pub fn has_unreachable_region(&self) -> bool {
        let mut regions = self.membership.list_regions().map(|region| self.membership.get_region_members(region));
        regions.any(|members| !members.is_empty() && !members.iter().any(|&member| self.is_live(member)))
    }

    /// Whether the process `holder` is reachable and has a working log.
    pub fn is_running(&self, holder: Holder) -> bool {
        self.get_live_status(holder.replica)
            .is_some_and(|status| status.incarnation == holder.incarnation && status.can_vote)
    }

    pub fn get_watermark(&self, scope: Scope) -> Timestamp {
        self.table.get_watermark(scope, self.region)
    }

    pub fn update_grids(&mut self) {
        self.grids = self.membership.list_regions().map(|region| Grid::new(&self.membership, region)).collect();
    }

    pub fn get_grid(&self) -> &Grid {
        &self.grids[usize::from(self.region.0)]
    }

    /// Returns the members of `region` in the order in which `origin` prefers them as relays.
    pub fn rank_relays(&self, origin: ReplicaId, region: RegionId) -> Vec<ReplicaId> {
        let origin_index = self.grids[usize::from(self.membership.get_region(origin).0)].find_index(origin);
        self.grids[usize::from(region.0)].rank_relays(origin_index)
    }

    /// Returns the number of relays in each other region that receive a frame.
    pub fn get_copy_count(&self) -> usize {
        self.settings.wide_area_copies.max(1)
    }

    pub fn rate_peer(&self, replica: ReplicaId) -> Health {
        match self.get_live_status(replica) {
            None => Health::Unreachable,
            Some(_) if self.detector.is_silent(replica, self.now) => Health::Unreachable,
            Some(status) if status.is_leaving => Health::Congested,
            Some(status) => status.health,
        }
    }

    /// Rates `replica` as the sender or the receiver of frames between regions. What a failed one loses takes seconds to
    /// repair, so one overdue probe is enough to pass it over.
    pub fn rate_carrier(&self, replica: ReplicaId) -> Health {
        let best = if self.detector.is_overdue(replica, self.now) { Health::Congested } else { Health::Normal };
        self.rate_peer(replica).max(best)
    }

    /// Returns the minimum interval between two frames to a peer in this region. In a grid it is half of the hub's
    /// interval, so that a forwarder seldom delays the hub's frames.
    pub fn get_broadcast_tick(&self) -> Micros {
        let interval = if self.get_grid().has_rows() { GRID_FRAME_INTERVAL / 2 } else { FRAME_INTERVAL };
        self.settings
            .broadcast_tick_us
            .unwrap_or(self.overload.scale_interval(interval * self.get_grid().get_degree() as u64))
    }

    /// Returns the minimum interval between two frames to the other regions, which in a grid is that of a hub.
    pub fn get_wide_area_tick(&self) -> Micros {
        let interval = if self.get_grid().has_rows() {
            GRID_FRAME_INTERVAL * self.get_grid().get_degree() as u64
        } else {
            FRAME_INTERVAL * ((self.grids.len() - 1) * self.get_copy_count()) as u64
        };
        self.settings
            .wide_area_tick_us
            .or(self.settings.broadcast_tick_us)
            .unwrap_or(self.overload.scale_interval(interval))
    }

    /// Returns the interval at which a batch reaches the peers in this region, so that more heartbeats gain little.
    /// Every replica handles every heartbeat, so in a very large cluster it is longer.
    pub fn get_heartbeat_tick(&self) -> Micros {
        let tick = if self.get_grid().has_rows() { self.get_wide_area_tick() } else { self.get_broadcast_tick() };
        tick.max(2 * self.get_batch_interval())
    }

    /// Every replica handles every batch, so the interval bounds the batch headers per second. With several regions it
    /// is at least what leaves the CPU for their frames.
    pub fn get_batch_interval(&self) -> Micros {
        let cluster_size = self.membership.get_member_regions().len() as u64;
        let minimum = if self.grids.len() > 1 { 1500 } else { 200 };
        self.settings
            .batch_interval_us
            .unwrap_or(self.overload.scale_interval((20 * cluster_size).clamp(minimum, 20_000)))
    }

    /// Returns the interval between two queries to every member of this region.
    pub fn get_round_interval(&self) -> Micros {
        ROUND_INTERVAL.max(ROUND_INTERVAL_PER_MEMBER * self.membership.get_region_members(self.region).len() as u64)
    }

    /// Returns a time between `delay` and twice `delay` from now.
    pub fn draw_deadline(&self, random: &mut Random, delay: Micros) -> Micros {
        self.now + random.random_range(delay..=2 * delay)
    }
}
