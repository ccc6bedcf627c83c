//! The state that every part of the protocol reads.

use latchdb_command::{Frontier, RegionId, ReplicaId, Timestamp};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::clock::Micros;
use crate::detector::FailureDetector;
use crate::entry::Holder;
use crate::membership::Membership;
use crate::message::PeerStatus;
use crate::outbox::Outbox;
use crate::settings::ReplicationSettings;
use crate::table::StreamTable;
use crate::watermark::Scope;

pub(crate) const MILLISECOND: Micros = 1000;
pub(crate) const SECOND: Micros = 1000 * MILLISECOND;

pub(crate) struct Context {
    pub now: Micros,
    pub replica: ReplicaId,
    pub region: RegionId,
    /// What this replica reports about itself.
    pub status: PeerStatus,
    pub settings: ReplicationSettings,
    pub membership: Membership,
    pub table: StreamTable,
    /// The frontier of this replica's checkpoint.
    pub checkpoint: Frontier,
    /// Until then, a peer is waiting for this replica's next checkpoint.
    pub checkpoint_urgent_until: Micros,
    pub detector: FailureDetector,
    pub outbox: Outbox,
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

    /// Each replica sends a frame per tick to every peer in its region, so the tick bounds the frames per second.
    pub fn get_broadcast_tick(&self) -> Micros {
        let region_size = self.membership.get_region_members(self.region).len() as u64;
        self.settings.broadcast_tick_us.unwrap_or(300 * region_size)
    }

    /// Every replica handles every batch, so the interval bounds the batch headers per second.
    pub fn get_batch_interval(&self) -> Micros {
        let cluster_size = self.membership.get_member_regions().len() as u64;
        self.settings.batch_interval_us.unwrap_or((15 * cluster_size).clamp(200, 4000))
    }

    pub fn request_checkpoint(&mut self) {
        self.checkpoint_urgent_until = self.now + 2 * self.settings.timer_interval_ms * MILLISECOND;
    }

    /// Returns a time between `delay` and twice `delay` from now.
    pub fn draw_deadline(&mut self, delay: Micros) -> Micros {
        self.now + self.random.random_range(delay..=2 * delay)
    }
}
