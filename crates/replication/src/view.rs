//! What this replica knows about the cluster. The parts of the protocol read it, and only the `Replicator` changes it.

use latchdb_command::{RegionId, ReplicaId, StreamId, Timestamp};
use latchdb_stream::{Descriptor, Holder, Membership, Scope, StreamTable};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::broadcast::grid::{ForwarderRating, Grid, HUB_COUNT};
use crate::clock::{MILLISECOND, Micros};
use crate::failure_detection::detector::{FailureDetector, MemberReport};
use crate::failure_detection::heal_period::HealPeriod;
use crate::failure_detection::health::{Health, PeerStatus};
use crate::failure_detection::overload::OverloadEstimate;
use crate::failure_detection::readiness::ServiceLevel;
use crate::settings::ReplicationSettings;
use crate::truncation::shutdown_record::HeldShutdownRecords;

/// The mean interval between two frames that one replica sends. A tick is one per peer.
const FRAME_INTERVAL: Micros = 1500;
/// The mean interval between two frames that a hub of a large region receives. A tick is one per origin.
const GATHER_INTERVAL: Micros = 300;
/// The same for the messages with forwarded updates that a spanning member receives from a large region.
const SPANNING_GATHER_INTERVAL: Micros = 700;
/// The batch interval of a spanning member grows with the cluster up to this, which is small beside its round trips.
const MAX_SPANNING_BATCH_INTERVAL: Micros = 10 * MILLISECOND;
const ROUND_INTERVAL: Micros = 250 * MILLISECOND;
/// Bounds the queries per second in a large region.
const ROUND_INTERVAL_PER_MEMBER: Micros = 50 * MILLISECOND;
/// See `ClusterView::has_many_members`.
const MAX_UNSCALED_MEMBER_COUNT: usize = 64;
/// The distance to another site until a probe has measured it.
const UNMEASURED_DISTANCE: Micros = 250 * MILLISECOND;

/// The seeded generator that all parts share.
pub(crate) type Random = ChaCha8Rng;

pub(crate) struct ClusterView {
    pub now: Micros,
    pub replica: ReplicaId,
    pub region: RegionId,
    /// What this replica reports about itself.
    pub status: PeerStatus,
    /// The incarnations of this process before and after its last rotation.
    pub last_rotation: Option<[u64; 2]>,
    pub settings: ReplicationSettings,
    pub membership: Membership,
    /// Indexed by region.
    pub grids: Vec<Grid>,
    pub table: StreamTable,
    /// The number of open streams of this region at the last timer run.
    pub local_stream_count: usize,
    /// `HealthMeter::round_trip` at the last timer run.
    pub round_trip: Micros,
    /// The streams with a decided `Close` of which no reachable member has every batch.
    pub incomplete_streams: Vec<StreamId>,
    pub detector: FailureDetector,
    pub shutdown_records: HeldShutdownRecords,
    pub overload: OverloadEstimate,
    pub heal: HealPeriod,
}

impl ClusterView {
    pub fn get_identity(&self) -> Holder {
        Holder { replica: self.replica, incarnation: self.status.incarnation }
    }

    /// Returns the identity that a rotation has replaced, unless a failed write has since ended the new one.
    pub fn find_previous_identity(&self) -> Option<Holder> {
        let [previous, renewed] = self.last_rotation?;
        (renewed == self.status.incarnation).then_some(Holder { replica: self.replica, incarnation: previous })
    }

    /// Whether `holder` is this process, now or before a rotation.
    pub fn is_own_process(&self, holder: Holder) -> bool {
        holder == self.get_identity() || Some(holder) == self.find_previous_identity()
    }

    pub fn is_local(&self, replica: ReplicaId) -> bool {
        self.membership.get_region(replica) == self.region
    }

    pub fn is_spanning(&self) -> bool {
        self.membership.is_spanning(self.replica)
    }

    pub fn is_same_site(&self, replica: ReplicaId) -> bool {
        self.membership.is_same_site(self.replica, replica)
    }

    /// Returns the base round trip to `peer` if that is in this region and in another site, and otherwise 0. The timeouts
    /// within a region are those for one site plus a multiple of it.
    pub fn get_distance(&self, peer: ReplicaId) -> Micros {
        let is_distant = self.is_local(peer) && !self.is_same_site(peer);
        if is_distant { self.detector.get_base_round_trip(peer).unwrap_or(UNMEASURED_DISTANCE) } else { 0 }
    }

    pub fn get_max_distance(&self, peers: impl IntoIterator<Item = ReplicaId>) -> Micros {
        if self.is_spanning() { peers.into_iter().map(|peer| self.get_distance(peer)).max().unwrap_or(0) } else { 0 }
    }

    /// Returns the greatest distance to a holder of `descriptor`.
    pub fn get_holder_distance(&self, descriptor: &Descriptor) -> Micros {
        self.get_max_distance(descriptor.holders.map(|holder| holder.replica))
    }

    /// Returns the part of the last round trip to `peer` that its distance does not explain.
    pub fn get_excess_round_trip(&self, peer: ReplicaId) -> Option<Micros> {
        Some(self.detector.get_last_round_trip(peer)?.saturating_sub(self.get_distance(peer)))
    }

    /// Returns the spanning members in the site of this replica, unless it is one itself.
    pub fn list_spanning_neighbors(&self) -> Vec<ReplicaId> {
        let region = self.membership.get_spanning_region().filter(|_| !self.is_spanning());
        let members = region.into_iter().flat_map(|region| self.membership.get_region_members(region));
        members.copied().filter(|&member| self.is_same_site(member)).collect()
    }

    /// Returns the other members of this replica's region.
    pub fn list_local_peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership.get_region_members(self.region).iter().copied().filter(|&peer| peer != self.replica)
    }

    /// Returns the status of `replica` if messages flow both ways.
    pub fn get_live_status(&self, replica: ReplicaId) -> Option<PeerStatus> {
        if replica == self.replica {
            return Some(self.status);
        }
        self.detector.get_live_status(replica, self.now).filter(|_| self.membership.is_member(replica))
    }

    /// `reports` answer a probe from `sent_at`.
    pub fn handle_member_reports<'a>(&mut self, reports: impl Iterator<Item = &'a MemberReport>, sent_at: Micros) {
        self.detector.handle_reports(self.membership.get_region_members(self.region), reports, sent_at, self.now);
    }

    /// Returns the last known incarnation of `replica`, or 0.
    pub fn get_last_incarnation(&self, replica: ReplicaId) -> u64 {
        if replica == self.replica { self.status.incarnation } else { self.detector.get_last_incarnation(replica) }
    }

    pub fn is_live(&self, replica: ReplicaId) -> bool {
        self.get_live_status(replica).is_some()
    }

    /// Returns the time of the newest status of a member of another failure group of this region, or 0.
    pub fn get_other_group_status_time(&self) -> Micros {
        let own_group = self.membership.get_failure_group(self.replica);
        let peers = self.list_local_peers().filter(|&peer| self.membership.get_failure_group(peer) != own_group);
        peers.map(|peer| self.detector.get_status_time(peer)).max().unwrap_or(0)
    }

    pub fn is_region_reachable(&self, region: RegionId) -> bool {
        self.membership.get_region_members(region).iter().any(|&member| self.is_live(member))
    }

    pub fn has_unreachable_region(&self) -> bool {
        let mut regions = self.membership.list_regions();
        regions
            .any(|region| !self.membership.get_region_members(region).is_empty() && !self.is_region_reachable(region))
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
        self.grids =
            self.membership.list_regions().map(|region| Grid::new(&self.membership, region, &self.settings)).collect();
    }

    pub fn get_grid(&self) -> &Grid {
        &self.grids[usize::from(self.region.0)]
    }

    /// Returns the members of `region` in the order in which they become relays for the region of `origin`.
    pub fn rank_relays(&self, origin: ReplicaId, region: RegionId) -> Vec<ReplicaId> {
        self.grids[usize::from(region.0)].rank_roots(self.membership.get_region(origin))
    }

    pub fn get_failure_timeout(&self) -> Micros {
        self.overload.scale_timeout(self.settings.failure_timeout_ms * MILLISECOND)
    }

    pub fn rate_peer(&self, replica: ReplicaId) -> Health {
        match self.get_live_status(replica) {
            None => Health::Unreachable,
            Some(_) if self.detector.is_silent(replica, self.now) => Health::Unreachable,
            Some(status) if status.is_leaving => Health::Congested,
            Some(status) => status.health,
        }
    }

    /// Rates `replica` as a relay or a forwarder. One replica chooses those, so a change costs no frames, and one late
    /// probe is enough.
    pub fn rate_carrier(&self, replica: ReplicaId) -> Health {
        let best = if self.detector.is_overdue(replica, self.now) { Health::Congested } else { Health::Normal };
        self.rate_peer(replica).max(best)
    }

    /// `is_hub` says whether `replica` is a hub of this region.
    pub fn rate_forwarder(&self, replica: ReplicaId, is_hub: bool) -> ForwarderRating {
        let (health, status) = (self.rate_carrier(replica), self.get_live_status(replica).unwrap_or_default());
        let has_failed = health == Health::Unreachable
            || self.detector.is_overdue(replica, self.now)
            || status.readiness.offered_level == ServiceLevel::Unavailable;
        ForwarderRating { health, has_failed, has_role: is_hub || status.role.is_origin }
    }

    /// Returns the minimum interval between two frames of an origin. In a large region with few origins it is shorter than
    /// the batch interval, so that no batch waits for it.
    pub fn get_broadcast_tick(&self) -> Micros {
        let interval = if self.get_grid().has_forwarders() {
            GATHER_INTERVAL * self.local_stream_count as u64
        } else {
            FRAME_INTERVAL * self.get_grid().get_degree() as u64
        };
        self.settings.broadcast_tick_us.unwrap_or(self.overload.scale_interval(interval))
    }

    /// Returns the minimum interval between two frames of one hub.
    pub fn get_wide_area_tick(&self) -> Micros {
        let site_count = self.grids.len() - usize::from(self.membership.get_spanning_region().is_some());
        let interval =
            FRAME_INTERVAL * self.get_grid().get_degree().max(HUB_COUNT * site_count.saturating_sub(1)) as u64;
        self.settings
            .wide_area_tick_us
            .or(self.settings.broadcast_tick_us)
            .unwrap_or(self.overload.scale_interval(interval))
    }

    /// Returns the interval at which a batch reaches the peers in this region, so that more heartbeats gain little.
    /// Every replica handles every heartbeat, so in a very large cluster it is longer.
    pub fn get_heartbeat_tick(&self) -> Micros {
        let hub_interval = if self.get_grid().has_forwarders() { self.get_wide_area_tick() / 2 } else { 0 };
        self.get_broadcast_tick().max(hub_interval).max(2 * self.scale_batch_interval(0))
    }

    /// Returns the minimum interval between two rounds of updates that this replica forwards to a spanning member.
    pub fn get_spanning_forward_interval(&self) -> Micros {
        let origin_count = if self.get_grid().has_forwarders() { self.local_stream_count as u64 } else { 0 };
        (SPANNING_GATHER_INTERVAL * origin_count).min(MAX_SPANNING_BATCH_INTERVAL)
    }

    /// Each batch of a spanning member costs it a reply to every origin of its site, and it may mirror every other site.
    /// See `journal/spanning-packets.md`.
    pub fn get_batch_interval(&self) -> Micros {
        let interval_per_member = if self.is_spanning() { 150 } else { 0 };
        let interval = interval_per_member * self.membership.get_member_count() as u64;
        self.scale_batch_interval(interval.min(MAX_SPANNING_BATCH_INTERVAL))
    }

    /// Every replica handles every batch, so the interval bounds the batch headers per second. With several regions it
    /// is at least what leaves the CPU for their frames.
    fn scale_batch_interval(&self, min_interval: Micros) -> Micros {
        let cluster_size = self.membership.get_member_count() as u64;
        let minimum = if self.is_spanning() {
            3000
        } else if self.grids.len() > 1 {
            1500
        } else {
            200
        };
        self.settings
            .batch_interval_us
            .unwrap_or(self.overload.scale_interval((20 * cluster_size).clamp(minimum.max(min_interval), 20_000)))
    }

    /// Returns the interval between the timer runs of an idle replica. In a large region, a learner wakes only to gossip.
    pub fn get_max_timer_interval(&self) -> Micros {
        let settings = &self.settings;
        let is_learner = !self.status.role.is_origin && self.get_grid().has_forwarders();
        let interval_ms = if is_learner { settings.gossip_interval_ms.min(settings.probe_interval_ms / 2) } else { 0 };
        interval_ms.max(settings.timer_interval_ms) * MILLISECOND
    }

    /// Whether this region is so large that routine work for each member can itself overload it.
    pub fn has_many_members(&self) -> bool {
        self.membership.get_region_members(self.region).len() > MAX_UNSCALED_MEMBER_COUNT
    }

    /// Whether an unanswered request to `peer` is repeated now. With many members, it waits until `peer` answers probes.
    pub fn should_repeat_request(&self, peer: ReplicaId) -> bool {
        !self.has_many_members() || self.is_live(peer)
    }

    /// Lengthens the `interval` of a learner's routine work in an overloaded region with many members.
    pub fn scale_routine_interval(&self, interval: Micros) -> Micros {
        if self.has_many_members() && !self.status.role.is_origin {
            self.overload.scale_interval(interval)
        } else {
            interval
        }
    }

    /// Returns the interval between two queries to every member of this region.
    pub fn get_round_interval(&self) -> Micros {
        ROUND_INTERVAL.max(ROUND_INTERVAL_PER_MEMBER * self.membership.get_region_members(self.region).len() as u64)
            + self.get_max_distance(self.list_local_peers())
    }

    /// Returns a time between `delay` and twice `delay` from now.
    pub fn draw_deadline(&self, random: &mut Random, delay: Micros) -> Micros {
        self.now + random.random_range(delay..=2 * delay)
    }
}
