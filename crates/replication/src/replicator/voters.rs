//! Decides when the voters of this region change. `latchdb-stream` has the rule, and the caller orders the changes.

use latchdb_command::{RegionId, ReplicaId};
use latchdb_stream::Voters;

use super::Replicator;
use crate::clock::{Micros, SECOND};
use crate::failure_detection::readiness::ServiceLevel;

/// A new tie loser takes two catalog changes, so it waits until the failure has lasted this long.
const TIE_BREAKER_DELAY: Micros = SECOND;
/// The same for one voter of a larger failure group, whose routine restart is not worth those changes.
pub(super) const SINGLE_FAILURE_DELAY: Micros = 10 * SECOND;

/// The next change to the `Voters` of a region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoterChange {
    Begin(Vec<ReplicaId>),
    BeginTieLoser(ReplicaId),
    Finish,
}

impl Replicator {
    pub fn set_voters(&mut self, region: RegionId, voters: &Voters) {
        if !self.view.membership.set_voters(region, voters) || region != self.view.region {
            return;
        }
        // A report proves something only about the voters that its sender knew, so the open queries are dropped.
        self.truncator.cancel_round();
        self.view.shutdown_records.revoke_votes();
        self.redundancy.cancel_audit();
        if voters.next.is_some() {
            self.disk.write_voter_change(&mut self.outbox);
        }
    }

    fn is_available(&self, member: ReplicaId) -> bool {
        let status = self.view.get_live_status(member);
        status.is_some_and(|status| status.can_vote && status.readiness.offered_level != ServiceLevel::Unavailable)
    }

    /// Whether this replica is the first available member of its region. Two that both assume so do no harm.
    fn is_voter_coordinator(&self) -> bool {
        let mut members = self.view.membership.get_region_members(self.view.region).iter().copied();
        members.find(|&member| self.is_available(member)) == Some(self.view.replica)
    }

    pub(super) fn update_handover(&mut self) {
        let is_changing = self.view.membership.get_voters(self.view.region).is_some_and(|voters| voters.next.is_some());
        self.truncator.update_handover(&self.view, is_changing && self.is_voter_coordinator());
    }

    pub(super) fn update_tie_breaker_timer(&mut self) {
        let (is_needed, since) = (self.plan_tie_loser().is_some(), self.tie_breaker_lost_since);
        self.tie_breaker_lost_since = is_needed.then(|| since.unwrap_or(self.view.now));
    }

    /// Returns a failed voter, if the reachable peers of a voter that restarts would be a majority only
    /// with that tie loser. The restarted voter must catch up with a majority of its peers.
    fn plan_tie_loser(&self) -> Option<ReplicaId> {
        let (view, membership) = (&self.view, &self.view.membership);
        let voters = membership.get_voters(view.region).filter(|voters| voters.next.is_none())?;
        if !self.is_voter_coordinator() {
            return None;
        }
        let list_voters = || voters.current.iter().copied();
        let list_live_voters = || list_voters().filter(|&voter| view.is_live(voter));
        // Behind a partial cut, each side would otherwise make the other one the loser, in turn.
        let has_failed = |voter| {
            let is_confirmed = |peer| peer == view.replica || self.members.is_reported_unreachable(peer, voter);
            !view.is_live(voter) && list_live_voters().all(is_confirmed)
        };
        let loser = list_voters().find(|&voter| has_failed(voter))?;
        let (mut planned, mut planned_voters) = (membership.clone(), voters.clone());
        planned_voters.begin_tie_loser_change(loser);
        planned_voters.finish_change();
        planned.set_voters(view.region, &planned_voters);
        let loses_tie = |restarted| {
            let is_peer = |member| member != restarted && view.is_live(member);
            !membership.is_majority(view.region, is_peer) && planned.is_majority(view.region, is_peer)
        };
        list_live_voters().any(loses_tie).then_some(loser)
    }

    /// Whether `failed` is the only voter that `is_present` rejects, and is not alone in its failure group.
    pub(super) fn is_single_failure(
        &self,
        voters: &Voters,
        failed: ReplicaId,
        is_present: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let mut others = voters.current.iter().copied().filter(|&voter| voter != failed);
        others.clone().all(is_present) && others.any(|voter| self.view.membership.is_same_failure_group(voter, failed))
    }

    fn choose_tie_loser_delay(&self, voters: &Voters, loser: ReplicaId) -> Micros {
        let is_single_failure = self.is_single_failure(voters, loser, |voter| self.view.is_live(voter));
        if is_single_failure { SINGLE_FAILURE_DELAY } else { TIE_BREAKER_DELAY }
    }

    /// Whether this region cannot lose a failure group yet, because removed members have votes or running ones have none.
    pub fn is_awaiting_voter_change(&self) -> bool {
        let (membership, region) = (&self.view.membership, self.view.region);
        let Some(Voters { current: voters, .. }) = membership.get_voters(region) else { return false };
        let lacks_vote = |member: &ReplicaId| !voters.contains(member) && self.view.is_live(*member);
        let is_needed = |group: &Vec<ReplicaId>| !membership.is_majority(region, |member| !group.contains(&member));
        (voters.iter().any(|&voter| !membership.is_member(voter))
            || membership.get_region_members(region).iter().any(lacks_vote))
            && membership.list_failure_groups(region).iter().any(is_needed)
    }

    /// Returns the change that this replica should propose for its region, if any.
    pub fn plan_voter_change(&self) -> Option<VoterChange> {
        let (membership, region) = (&self.view.membership, self.view.region);
        let voters = membership.get_voters(region)?;
        if !self.is_voter_coordinator() {
            return None;
        }
        if voters.next.is_some() {
            return self.truncator.is_handover_finished().then_some(VoterChange::Finish);
        }
        let mut next = membership.get_region_members(region).to_vec();
        next.retain(|member| voters.current.contains(member) || self.is_available(*member));
        // In a rebuilt region, the first replica to start could not vote alone: it would first have to match every member.
        let is_rebuilt = !voters.current.iter().any(|&voter| membership.is_member(voter));
        if is_rebuilt && 2 * next.len() <= membership.get_region_members(region).len() {
            return None;
        }
        let mut planned_voters = voters.clone();
        let change = if next.len() == voters.current.len() && next.iter().all(|member| voters.current.contains(member))
        {
            let since = self.tie_breaker_lost_since?;
            let loser = self
                .plan_tie_loser()
                .filter(|&loser| self.view.now >= since + self.choose_tie_loser_delay(voters, loser))?;
            planned_voters.begin_tie_loser_change(loser);
            VoterChange::BeginTieLoser(loser)
        } else {
            planned_voters.begin_change(next.clone());
            VoterChange::Begin(next)
        };
        // A change that cannot finish would only raise the number of members that a majority needs.
        let mut planned = membership.clone();
        planned.set_voters(region, &planned_voters);
        planned.is_majority(region, |member| self.view.is_live(member)).then_some(change)
    }
}
