//! Tells when a voter needs a pledge that its checkpoints count only in strict majorities. The caller stores the pledge.

use latchdb_command::{Frontier, ReplicaId};

use super::Replicator;
use super::voters::SINGLE_FAILURE_DELAY;
use crate::clock::Micros;

impl Replicator {
    /// While `is_pledged`, no checkpoint that this replica reports wins a tie.
    pub fn set_tie_pledged(&mut self, is_pledged: bool) {
        self.voting.is_pledged = is_pledged;
    }

    /// Call it if no checkpoint of an earlier process beyond `frontier` has won a tie.
    pub fn inherit_tie_pledge(&mut self, frontier: Frontier) {
        self.voting.pledge_frontier = Some(frontier);
    }

    /// Whether this process has yet to catch up with the majorities that its earlier checkpoints were part of.
    pub fn is_awaiting_truncation_vote(&self) -> bool {
        self.voting.is_catching_up()
    }

    pub fn is_leaving(&self) -> bool {
        self.view.status.is_leaving
    }

    /// Returns for how long the tie must last before a pledge, if the reachable peers have half of the votes, and are a strict
    /// majority only with this replica. A replica that stops also counts the peers that will run after its restart.
    pub fn find_tie_pledge_delay(&self) -> Option<Micros> {
        let (view, membership) = (&self.view, &self.view.membership);
        let find_delay = |is_present: &dyn Fn(ReplicaId) -> bool| {
            let is_peer = |member| member != view.replica && is_present(member);
            let voters = membership.get_voters(view.region)?;
            let absent = voters.current.iter().copied().find(|&voter| !is_present(voter))?;
            let is_tied = !membership.is_majority(view.region, is_peer)
                && membership.has_half_of_votes(view.region, is_peer)
                && membership.is_strict_majority(view.region, is_present);
            // The absent voter would otherwise lose ties sooner than by a change of the tie loser.
            is_tied.then(|| if self.is_single_failure(voters, absent, is_present) { SINGLE_FAILURE_DELAY } else { 0 })
        };
        let will_run = |member| membership.is_same_failure_group(member, view.replica) || self.is_staying(member);
        find_delay(&|member| view.is_live(member)).or_else(|| find_delay(&will_run).filter(|_| view.status.is_leaving))
    }

    fn is_staying(&self, member: ReplicaId) -> bool {
        self.view.get_live_status(member).is_some_and(|status| !status.is_leaving)
    }

    /// Whether a member of this region is unreachable or stopping.
    pub fn has_absent_peer(&self) -> bool {
        self.view.list_local_peers().any(|peer| !self.is_staying(peer))
    }

    /// Whether a restart would need no pledge, or the reachable members need this replica to win a tie.
    pub fn is_tie_pledge_obsolete(&self) -> bool {
        let (view, membership) = (&self.view, &self.view.membership);
        let is_live = |member| view.is_live(member);
        self.is_majority_without_self()
            || (!view.status.is_leaving
                && membership.is_majority(view.region, is_live)
                && !membership.is_strict_majority(view.region, is_live))
    }

    /// Returns the members of the other failure groups of this region that are reachable, and not stopping.
    pub fn list_tie_witnesses(&self) -> Vec<ReplicaId> {
        let view = &self.view;
        let others = view.list_local_peers().filter(|&peer| !view.membership.is_same_failure_group(peer, view.replica));
        others.filter(|&peer| self.is_staying(peer)).collect()
    }
}
