//! The state that every part of the protocol reads.

use latchdb_command::{Frontier, RegionId, ReplicaId, Timestamp};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::clock::{MILLISECOND, Micros};
use crate::detector::FailureDetector;
use crate::entry::Holder;
use crate::grid::Grid;
use crate::membership::Membership;
use crate::message::PeerStatus;
use crate::outbox::Outbox;
use crate::settings::ReplicationSettings;
use crate::table::StreamTable;
use crate::watermark::Scope;

/// The mean interval between two frames of one replica, in its region and to other regions. A tick is one per peer.
const FRAME_INTERVAL: Micros = 1500;
/// Long enough that the intervals do not oscillate under a steady load.
const CONGESTION_PERIOD: Micros = 30_000 * MILLISECOND;

pub(crate) struct Context {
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
    /// The frontier of this replica's checkpoint.
    pub checkpoint: Frontier,
    /// Until then, a peer is waiting for this replica's next checkpoint.
    pub checkpoint_urgent_until: Micros,
    pub detector: FailureDetector,
    pub outbox: Outbox,
    pub congested_until: Micros,
    pub random: ChaCha8Rng,
}

impl Context {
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

    /// Whether the other failure groups of this region are destroyed, so that no update can reach two of them.
    pub fn has_single_failure_group(&self) -> bool {
        let own_group = self.membership.get_failure_group(self.replica);
        self.list_local_peers().all(|peer| self.membership.get_failure_group(peer) == own_group)
    }

    /// Returns the status of `replica` if messages flow both ways.
    pub fn get_live_status(&self, replica: ReplicaId) -> Option<PeerStatus> {
        if replica == self.replica {
            return Some(self.status);
        }
        self.detector.get_live_status(replica, self.now).filter(|_| self.membership.is_member(replica))
    }

    pub fn is_live(&self, replica: ReplicaId) -> bool {
        self.get_live_status(replica).is_some()
    }

    /// Whether the process `holder` is reachable and has a working log.
    pub fn is_running(&self, holder: Holder) -> bool {
        self.get_live_status(holder.replica)
            .is_some_and(|status| status.incarnation == holder.incarnation && status.can_vote)
    }

    pub fn get_watermark(&self, scope: Scope) -> Timestamp {
        self.table.get_lowest_marks(scope, self.region).timestamp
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

    /// Notes whether some replica of the region cannot keep up.
    pub fn update_congestion(&mut self) {
        let members = self.membership.get_region_members(self.region);
        if members.iter().any(|&member| self.get_live_status(member).is_some_and(|status| status.is_backlogged)) {
            self.congested_until = self.now + CONGESTION_PERIOD;
        }
    }

    /// In a congested region, fewer and larger messages leave more CPU for joins. See `journal/broadcast.md`.
    fn scale_interval(&self, interval: Micros) -> Micros {
        if self.now < self.congested_until { interval * 7 / 4 } else { interval }
    }

    pub fn get_broadcast_tick(&self) -> Micros {
        self.settings
            .broadcast_tick_us
            .unwrap_or(self.scale_interval(FRAME_INTERVAL * self.get_grid().get_degree() as u64))
    }

    pub fn get_wide_area_tick(&self) -> Micros {
        let relay_count = (self.grids.len() - 1) * self.settings.wide_area_copies;
        self.settings
            .wide_area_tick_us
            .or(self.settings.broadcast_tick_us)
            .unwrap_or(self.scale_interval(FRAME_INTERVAL * relay_count as u64))
    }

    /// Every replica handles every batch, so the interval bounds the batch headers per second. With several regions it
    /// is at least what leaves the CPU for their frames.
    pub fn get_batch_interval(&self) -> Micros {
        let cluster_size = self.membership.get_member_regions().len() as u64;
        let minimum = if self.grids.len() > 1 { 1500 } else { 200 };
        self.settings.batch_interval_us.unwrap_or(self.scale_interval((25 * cluster_size).clamp(minimum, 5000)))
    }

    pub fn request_checkpoint(&mut self) {
        self.checkpoint_urgent_until = self.now + 2 * self.settings.timer_interval_ms * MILLISECOND;
    }

    /// Returns a time between `delay` and twice `delay` from now.
    pub fn draw_deadline(&mut self, delay: Micros) -> Micros {
        self.now + self.random.random_range(delay..=2 * delay)
    }
}
