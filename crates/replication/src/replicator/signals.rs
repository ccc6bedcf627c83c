//! What this replica tells load balancers and operators about itself and its peers.

use latchdb_command::{CommandError, ReasonCode, ReplicaId, Timestamp};

use super::{Refusal, Replicator};
use crate::clock::{MILLISECOND, Micros};
use crate::failure_detection::readiness::ServiceLevel;

/// The round trip between two availability zones of one site is shorter than this.
const MIN_SITE_DISTANCE: Micros = 3 * MILLISECOND;

/// Why clients may be better off at another replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Impairment {
    #[error("{0}")]
    Refusing(Refusal),
    #[error("syncs of the log are blocked, or much slower than at other replicas")]
    SlowDisk,
    #[error("this replica reaches only a minority of its region")]
    Minority,
    #[error("this replica trails its region by more than failure_timeout_ms")]
    Lagging,
    #[error("this replica applies updates more slowly than they arrive")]
    Backlogged,
    #[error("the store is at or near memory_limit_bytes, and refuses updates that allocate")]
    MemoryLimit,
    #[error("a client listener is at its connection limit")]
    ConnectionLimit,
    #[error("this replica does not yet accept updates to sealable keys")]
    NotAdmitted,
    #[error("this replica pauses much more often than its peers")]
    Stalling,
}

impl Impairment {
    pub fn get_name(self) -> &'static str {
        match self {
            Impairment::Refusing(refusal) => refusal.get_kind().get_name(),
            Impairment::SlowDisk => "slow_disk",
            Impairment::Minority => "minority",
            Impairment::Lagging => ReasonCode::Lagging.get_name(),
            Impairment::Backlogged => ReasonCode::Backlogged.get_name(),
            Impairment::MemoryLimit => ReasonCode::MemoryLimit.get_name(),
            Impairment::ConnectionLimit => "connection_limit",
            Impairment::NotAdmitted => ReasonCode::NotAdmitted.get_name(),
            Impairment::Stalling => "stalling",
        }
    }
}

impl Refusal {
    pub fn to_error(self) -> CommandError {
        match self {
            Refusal::LogFull => CommandError::new_overloaded(self.get_kind(), self.into()),
            _ => CommandError::new_refused(self.get_kind(), self.into()),
        }
    }

    pub fn get_kind(self) -> ReasonCode {
        match self {
            Refusal::LogFailed => ReasonCode::LogFailed,
            Refusal::Leaving | Refusal::Draining => ReasonCode::ShuttingDown,
            Refusal::CatchingUp | Refusal::Unregistered => ReasonCode::CatchingUp,
            Refusal::RegionNotStarted => ReasonCode::RegionNotStarted,
            Refusal::NoMirror | Refusal::NoSpanningMirror => ReasonCode::NoMirror,
            Refusal::RegionNotAdmitted => ReasonCode::NotAdmitted,
            Refusal::NoOrigin => ReasonCode::NoOrigin,
            Refusal::SingleFailureGroup => ReasonCode::SingleFailureGroup,
            Refusal::MinorityBacklog => ReasonCode::MinorityBacklog,
            Refusal::LogFull => ReasonCode::LogFull,
        }
    }
}

impl Replicator {
    /// Returns the round trip to `replica` without queues, or `None` before its first reply.
    pub fn find_round_trip(&self, replica: ReplicaId) -> Option<Micros> {
        self.view.detector.get_base_round_trip(replica)
    }

    /// Whether `peer` has answered a probe that was sent after `time`. If not, such a probe is scheduled.
    pub fn has_answered_probe_since(&self, peer: ReplicaId, time: Micros) -> bool {
        self.view.detector.is_confirmed_since(peer, time)
    }

    /// Whether this replica's region is large enough for some members to own no stream.
    pub fn has_learners(&self) -> bool {
        crate::commit::role::has_learners(&self.view)
    }

    /// Whether this replica has joined less than two thirds of its peers in the region have reported.
    pub fn trails_region(&self) -> bool {
        self.lag.get_lag() > 0
    }

    /// Reports a limit that this replica has reached outside replication.
    pub fn set_reached_limit(&mut self, limit: Option<Impairment>) {
        self.reached_limit = limit;
    }

    pub fn has_reached_memory_limit(&self) -> bool {
        self.reached_limit == Some(Impairment::MemoryLimit)
    }

    /// Returns the worst current impairment.
    pub fn find_impairment(&self) -> Option<Impairment> {
        let is_sync_blocked = self.roles.sync_meter.get_current_delay() > self.view.get_failure_timeout();
        // The clients of one member of a small region would overload the others.
        let is_stalling = self.view.get_grid().has_forwarders() && self.roles.stalls.is_stalling(&self.view);
        (self.find_refusal().map(Impairment::Refusing))
            .or((self.has_slow_disk() || is_sync_blocked).then_some(Impairment::SlowDisk))
            .or(self.is_in_minority().then_some(Impairment::Minority))
            .or(self.is_lagging().then_some(Impairment::Lagging))
            .or(self.is_backlogged().then_some(Impairment::Backlogged))
            .or(self.reached_limit)
            .or((!self.accepts_sealable_updates()).then_some(Impairment::NotAdmitted))
            .or(is_stalling.then_some(Impairment::Stalling))
    }

    fn get_service_level(&self) -> ServiceLevel {
        match self.find_impairment() {
            _ if !self.is_serving() || self.view.status.is_leaving || self.find_open_genesis().is_some() => {
                ServiceLevel::Unavailable
            }
            // The members of an added region catch up with each other, even if none has copied anything yet.
            _ if !self.is_region_admitted() => ServiceLevel::Unavailable,
            Some(Impairment::Refusing(Refusal::Draining)) => ServiceLevel::Unavailable,
            Some(Impairment::Refusing(_)) => ServiceLevel::QueriesOnly,
            Some(_) => ServiceLevel::Degraded,
            None => ServiceLevel::Full,
        }
    }

    /// Whether a load balancer should send traffic to this replica.
    pub fn is_routable(&self) -> bool {
        // The ordinary replicas in its site still accept the updates of other keyspaces.
        self.readiness.is_routable(self.get_service_level()) && self.find_refusal() != Some(Refusal::NoSpanningMirror)
    }

    pub(super) fn update_readiness(&mut self) {
        let (level, has_majority) = (self.get_service_level(), self.is_serving() && !self.is_in_minority());
        self.view.status.readiness = self.readiness.update_status(&self.view, level, has_majority);
    }

    /// Extends `is_reachable` by what other regions report of their own members.
    pub fn is_reported_reachable(&self, member: ReplicaId) -> Option<bool> {
        if self.view.is_local(member) {
            return self.is_reachable(member);
        }
        Some(self.members.is_reported_reachable(&self.view, self.prober.get_regular_peers(), member))
            .filter(|&is_reachable| is_reachable || self.has_probed_peers())
    }

    /// Returns a reachable peer in this region that has not just reported `member` as unreachable.
    pub fn find_peer_that_may_reach(&self, member: ReplicaId) -> Option<ReplicaId> {
        let (view, since) = (&self.view, self.view.now.saturating_sub(self.view.get_failure_timeout()));
        let peers = view.list_local_peers().filter(|&peer| peer != member && view.is_live(peer));
        // Each call of `is_confirmed_since` also schedules the probe of its peer, so none is skipped.
        peers
            .filter(|&peer| {
                !(view.detector.is_confirmed_since(peer, since) && self.members.is_reported_unreachable(peer, member))
            })
            .min()
    }

    /// Returns a member of which two processes are running.
    pub fn find_cloned_member(&self) -> Option<ReplicaId> {
        self.members.find_cloned_member(self.view.now)
    }

    /// Returns the reachable spanning members of other sites that are as near to this spanning member as if they were in its own.
    pub fn list_colocated_members(&self) -> impl Iterator<Item = ReplicaId> {
        let view = &self.view;
        let distant_peers = view.list_local_peers().filter(|&peer| !view.is_same_site(peer) && view.is_live(peer));
        distant_peers.filter(|&peer| view.get_distance(peer) < MIN_SITE_DISTANCE)
    }

    /// Reads the hybrid logical clock.
    pub fn read_clock(&self) -> Timestamp {
        self.origin.clock.read(self.view.now)
    }
}
