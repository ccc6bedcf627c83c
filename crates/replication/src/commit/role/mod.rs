//! Decides whether this replica is an origin, which owns a stream, or a learner, which forwards updates to an origin.
//!
//! Each replica decides alone, from the membership and its probes. Any number of origins is safe, so replicas that
//! disagree only cost a `Close`.

mod load;
mod stalls;

use latchdb_command::ReplicaId;
use latchdb_stream::Scope;
use serde::{Deserialize, Serialize};

use self::load::LoadMonitor;
use self::stalls::StallDetector;
use crate::clock::{MILLISECOND, Micros};
use crate::commit::demotion::{Backoff, DebouncedFlag, StallMeter, SyncMeter, is_sync_slow};
use crate::failure_detection::health::Health;
use crate::failure_detection::readiness::ServiceLevel;
use crate::view::ClusterView;

/// For this many failure timeouts, a learner leaves it to the first candidates of its failure group to become origins.
const OUTRANKED_TIMEOUT_COUNT: u64 = 3;
/// For this many failure timeouts, a vacancy is reserved for learners that do not stall. Their statuses may be outdated.
const STEADY_TIMEOUT_COUNT: u64 = 2 * OUTRANKED_TIMEOUT_COUNT;

/// The part of a probe reply from which peers derive their own roles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleStatus {
    pub is_origin: bool,
    /// Whether it is an origin beyond the quota of its failure group, because the others were busy.
    pub is_additional: bool,
    /// Whether it has a backlog, or delays the messages of nearly all its peers.
    pub is_busy: bool,
    /// Whether it works as an origin, or would.
    pub is_eligible: bool,
    /// Whether its stream may carry updates to sealable keys.
    pub is_admitted: bool,
    /// Whether it appends or forwards updates.
    pub accepts_updates: bool,
    /// Whether no replica can have a newer schema, which only an origin can know.
    pub is_schema_current: bool,
    pub sync_delay_us: u32,
    /// Whether its syncs have long been much slower than those of the other origins.
    pub has_slow_disk: bool,
}

#[derive(Default)]
pub(crate) struct RoleSelector {
    /// Since when this replica's failure group has had too few origins.
    below_quota_since: Option<Micros>,
    /// Since when this replica could have become one of those.
    vacant_since: Option<Micros>,
    /// Since when every other origin of the region has been unreachable or silent.
    isolated_since: Option<Micros>,
    /// The origin to which this replica forwards updates while it has no stream.
    target: Option<ReplicaId>,
    pub sync_meter: SyncMeter,
    pub stall_meter: StallMeter,
    pub stalls: StallDetector,
    slow_disk: DebouncedFlag,
    overwhelmed: DebouncedFlag,
    load: LoadMonitor,
    backoff: Backoff,
    is_demoted: bool,
}

/// Whether the region is large enough for some members to own no stream.
pub(crate) fn has_learners(view: &ClusterView) -> bool {
    view.membership.get_region_members(view.region).len() > view.get_grid().origin_quota.saturating_mul(3)
        && !view.membership.has_single_failure_group(view.replica)
}

fn get_role(view: &ClusterView, replica: ReplicaId) -> RoleStatus {
    view.get_live_status(replica).map(|status| status.role).unwrap_or_default()
}

pub(crate) fn is_working_origin(view: &ClusterView, replica: ReplicaId) -> bool {
    matches!(get_role(view, replica), RoleStatus { is_origin: true, is_eligible: true, .. })
}

pub(crate) fn is_unimpaired(view: &ClusterView, replica: ReplicaId) -> bool {
    view.get_live_status(replica).is_some_and(|status| status.readiness.offered_level == ServiceLevel::Full)
}

/// Whether a replica at its memory limit refuses the updates of learners, although another origin would accept them.
fn has_origin_with_free_memory(view: &ClusterView) -> bool {
    has_learners(view) && view.list_local_peers().any(|peer| is_working_origin(view, peer) && is_unimpaired(view, peer))
}

fn counts_toward_quota(view: &ClusterView, replica: ReplicaId) -> bool {
    is_working_origin(view, replica) && !get_role(view, replica).is_additional
}

/// Whether `replica` has the time to be an origin. One that has not would soon be demoted.
fn has_spare_time(view: &ClusterView, replica: ReplicaId) -> bool {
    view.get_live_status(replica).is_some_and(|status| !status.role.is_busy && status.health < Health::Congested)
}

/// Whether `replica` is a learner that answers, and could work as an origin.
fn is_eligible_learner(view: &ClusterView, replica: ReplicaId) -> bool {
    matches!(get_role(view, replica), RoleStatus { is_origin: false, is_eligible: true, .. })
        && is_responsive(view, replica)
}

fn is_responsive(view: &ClusterView, replica: ReplicaId) -> bool {
    !view.detector.is_silent(replica, view.now)
}

fn has_counted_stream(view: &ClusterView, replica: ReplicaId) -> bool {
    let mut counted = Scope::BOTH.into_iter().flat_map(|scope| view.table.list_counted_streams(view.region, scope));
    counted.any(|(state, _)| state.descriptor.stream.get_origin() == replica)
}

fn list_group_peers(view: &ClusterView) -> impl Iterator<Item = ReplicaId> {
    view.list_local_peers().filter(|&peer| view.membership.is_same_failure_group(peer, view.replica))
}

fn get_index_in_group(view: &ClusterView) -> usize {
    list_group_peers(view).filter(|&peer| peer < view.replica).count()
}

/// Returns the members that the learners of a large region probe when they lack origins: twice the quota from the start of each
/// failure group, and as many that are not known to have failed. Late probes do not extend the list, since that would delay more.
fn list_first_candidates(view: &ClusterView) -> Vec<ReplicaId> {
    let grid = view.get_grid();
    let max_count = if grid.has_forwarders() { grid.origin_quota.saturating_mul(2) } else { usize::MAX };
    let mut candidates = Vec::new();
    for group in view.membership.list_failure_groups(view.region) {
        let running = group.iter().filter(|&&member| view.is_live(member) && !view.detector.is_omitted(member));
        candidates.extend(group.iter().take(max_count).chain(running.take(max_count)));
    }
    candidates.sort_unstable();
    candidates.dedup();
    candidates
}

/// Whether this replica is none of `list_first_candidates`, and one of those in its failure group responds.
fn is_outranked(view: &ClusterView) -> bool {
    let candidates = list_first_candidates(view);
    let is_rival = |&peer: &ReplicaId| {
        view.membership.is_same_failure_group(peer, view.replica) && view.is_live(peer) && is_responsive(view, peer)
    };
    !candidates.contains(&view.replica) && candidates.iter().any(is_rival)
}

/// Whether enough origins of this failure group outrank this one. A working origin with a counted stream outranks
/// one without, and membership order decides among the former.
fn is_surplus_origin(view: &ClusterView) -> bool {
    let is_established = |replica| is_working_origin(view, replica) && has_counted_stream(view, replica);
    let rivals = list_group_peers(view)
        .filter(|&peer| is_established(peer) && counts_toward_quota(view, peer) && is_responsive(view, peer));
    rivals.filter(|&peer| peer < view.replica || !is_established(view.replica)).count() >= view.get_grid().origin_quota
}

impl RoleSelector {
    pub fn get_target(&self) -> Option<ReplicaId> {
        self.target
    }

    /// Whether this replica's failure group has fewer other origins than its quota.
    pub fn lacks_origins(&self) -> bool {
        self.below_quota_since.is_some()
    }

    fn is_isolated(&self, view: &ClusterView) -> bool {
        self.target.is_none_or(|target| !is_responsive(view, target))
    }

    /// Compares this replica's syncs with those of the median origin, so that a region of slow disks keeps its roles.
    pub fn is_last_sync_slow(&self, view: &ClusterView) -> bool {
        let origins = view.list_local_peers().filter(|&peer| is_working_origin(view, peer));
        let mut delays = Vec::from_iter(origins.map(|origin| get_role(view, origin).sync_delay_us));
        delays.sort_unstable();
        view.status.can_vote
            && delays
                .get(delays.len() / 2)
                .is_some_and(|&median| is_sync_slow(view.status.role.sync_delay_us.into(), median.into()))
    }

    pub fn detect_slow_disk(&mut self, view: &ClusterView) -> bool {
        self.slow_disk.update_flag(view.now, self.is_last_sync_slow(view), view.get_failure_timeout())
    }

    /// Returns whether this replica must leave its updates to another origin. Call it before `select_role`.
    /// `is_full` says whether it is at its memory limit.
    /// `has_failed` says whether, since the last call, it has stalled again or mirrors have closed its stream.
    pub fn update_demotion(
        &mut self,
        view: &ClusterView,
        is_overwhelmed: bool,
        is_full: bool,
        has_failed: bool,
    ) -> bool {
        self.load.observe_origins(view);
        self.load.update_expansion(view);
        self.stalls.observe_origins(view);
        self.select_target(view);
        if self.target.is_none() {
            // A slow origin is better than none.
            self.backoff = Backoff::default();
        }
        let is_stalling =
            has_learners(view) && self.stalls.is_stalling(view) && (self.is_demoted || self.has_steady_learner(view));
        let is_replaceable = (is_overwhelmed || is_stalling)
            && (self.is_demoted || view.status.role.is_origin && self.load.has_spare_capacity(view))
            || is_full && has_origin_with_free_memory(view);
        // The scaled failure timeout would grow with the delay that this replica itself causes.
        let timeout = view.settings.failure_timeout_ms * MILLISECOND;
        let is_slow = self.overwhelmed.update_flag(view.now, is_replaceable, timeout) || view.status.role.has_slow_disk;
        let is_backing_off = self.backoff.update_demotion(view.now, is_slow || has_failed);
        self.is_demoted = (is_slow || is_backing_off) && self.target.is_some();
        self.is_demoted
    }

    /// Returns whether this replica is an origin from now on. `has_mirror` says whether a new stream would have one.
    pub fn select_role(&mut self, view: &ClusterView, has_mirror: bool) -> bool {
        if self.is_demoted || !has_learners(view) {
            (self.vacant_since, self.isolated_since) = (None, None);
            return !self.is_demoted || view.membership.has_single_failure_group(view.replica);
        }
        let RoleStatus { is_origin, is_eligible, .. } = view.status.role;
        let origin_count = list_group_peers(view).filter(|&peer| counts_toward_quota(view, peer)).count();
        let vacancy_count = view.get_grid().origin_quota.saturating_sub(origin_count);
        let is_isolated = self.is_isolated(view);
        let is_outranked = (vacancy_count > 0 || is_isolated) && is_outranked(view);
        let delay = if is_outranked { OUTRANKED_TIMEOUT_COUNT * view.get_failure_timeout() } else { 0 };
        self.below_quota_since = (vacancy_count > 0).then(|| self.below_quota_since.unwrap_or(view.now));
        let has_vacancy = self.below_quota_since.is_some_and(|since| view.now >= since + delay)
            && self.is_candidate(view, view.replica);
        for (since, holds) in [(&mut self.vacant_since, has_vacancy), (&mut self.isolated_since, is_isolated)] {
            *since = (holds && is_eligible && !is_origin).then(|| since.unwrap_or(view.now));
        }
        if is_origin {
            // One that was cut off returns as a learner, and so does not displace its replacement.
            return has_mirror && (self.load.is_expanded() || !is_surplus_origin(view));
        }
        let timeout = view.get_failure_timeout() + delay;
        self.may_fill_vacancy(view, vacancy_count)
            || self.isolated_since.is_some_and(|since| view.now >= since + timeout)
            || (!view.heal.is_recovering(view.now)
                && self.is_next_additional_origin(view)
                && self.load.try_expand(view))
    }

    pub fn is_additional_origin(&self) -> bool {
        self.load.is_expanded()
    }

    /// Whether the learner `replica` would become an origin. While the region has none, a busy one does too.
    fn is_candidate(&self, view: &ClusterView, replica: ReplicaId) -> bool {
        let is_reserved = || {
            let timeout = STEADY_TIMEOUT_COUNT * view.get_failure_timeout();
            self.below_quota_since.is_some_and(|since| view.now < since + timeout) && self.has_steady_learner(view)
        };
        is_eligible_learner(view, replica)
            && (self.target.is_none()
                || has_spare_time(view, replica) && (self.stalls.is_steady(view, replica) || !is_reserved()))
    }

    /// Whether this failure group has a learner that would fill a vacancy, and does not stall.
    fn has_steady_learner(&self, view: &ClusterView) -> bool {
        list_group_peers(view).chain([view.replica]).any(|member| {
            is_eligible_learner(view, member) && has_spare_time(view, member) && self.stalls.is_steady(view, member)
        })
    }

    fn count_preferred_candidates(&self, view: &ClusterView) -> usize {
        list_group_peers(view).filter(|&peer| peer < view.replica && self.is_candidate(view, peer)).count()
    }

    /// A failure group may exceed its quota by half, with which two groups replace a third. Half of it stay learners, and
    /// pass frames on.
    fn is_next_additional_origin(&self, view: &ClusterView) -> bool {
        let group_size = list_group_peers(view).count() + 1;
        let limit = (3 * view.get_grid().origin_quota).div_ceil(2).min(group_size / 2);
        let origin_count = list_group_peers(view).filter(|&peer| is_working_origin(view, peer)).count();
        // The other learners may not be probed, so each of the first `limit` members decides for itself.
        origin_count < limit && get_index_in_group(view) < limit && self.is_candidate(view, view.replica)
    }

    /// Whether a stream of this replica is of no use: another origin takes its updates, and it has no vacancy to fill.
    pub fn should_give_up_stream(&self, view: &ClusterView) -> bool {
        !view.status.role.is_origin && self.target.is_some() && self.vacant_since.is_none()
    }

    /// Vacancies go to the first eligible learners of the failure group, once new probes have had time to return.
    fn may_fill_vacancy(&self, view: &ClusterView, vacancy_count: usize) -> bool {
        let Some(vacant_since) = self.vacant_since else { return false };
        let own_index = get_index_in_group(view);
        // The longer delay lets the preferred members go first when a whole failure group starts.
        let probe_count = if own_index < view.get_grid().origin_quota { 1 } else { 3 };
        view.now > vacant_since + probe_count * view.settings.probe_interval_ms * MILLISECOND
            && self.count_preferred_candidates(view) < vacancy_count
    }

    /// Spreads the learners of a failure group over its origins, or over those of other groups that are more available.
    fn select_target(&mut self, view: &ClusterView) {
        let mut origins = Vec::from_iter(view.list_local_peers().filter(|&peer| is_working_origin(view, peer)));
        let rank_origin = |&origin: &ReplicaId| {
            let is_in_other_group = !view.membership.is_same_failure_group(origin, view.replica);
            (!is_responsive(view, origin), !get_role(view, origin).is_admitted, is_in_other_group)
        };
        let best_rank = origins.iter().map(rank_origin).min();
        origins.retain(|origin| Some(rank_origin(origin)) == best_rank);
        // Each origin has its own clients too, so only learners are counted.
        let learner_index =
            list_group_peers(view).filter(|peer| *peer < view.replica && !origins.contains(peer)).count();
        self.target = origins.get(learner_index % origins.len().max(1)).copied();
    }

    /// Returns the peers whose status `select_role` needs promptly. Without a responsive origin those include the candidates
    /// of every failure group, since they may have to mirror a stream of this replica.
    pub fn list_probed_peers(&self, view: &ClusterView) -> Vec<ReplicaId> {
        if !has_learners(view) {
            return Vec::new();
        }
        let is_isolated = self.is_isolated(view);
        let mut peers =
            if is_isolated || self.vacant_since.is_some() { list_first_candidates(view) } else { Vec::new() };
        peers.retain(|&peer| {
            peer != view.replica && (is_isolated || view.membership.is_same_failure_group(peer, view.replica))
        });
        peers.extend(view.list_local_peers().filter(|&peer| get_role(view, peer).is_origin));
        peers.extend(view.table.list_open_streams(view.region).map(|state| state.descriptor.stream.get_origin()));
        peers
    }
}
