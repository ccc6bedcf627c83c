//! Decides when a replica that has started may answer clients and vote on truncation.
//!
//! Its disk may be old or empty, so it first applies everything that its peers had applied when it started.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionSet, ReplicaId};
use latchdb_stream::{may_report_checkpoint, may_report_checkpoint_after_pledge};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::fetch::gossip::build_gossip;
use crate::member_poll::scale_retry_interval;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::ClusterView;
use crate::voting::VotingState;

/// A request is lost while its connection is down, and the transport dials at least this often.
const REQUEST_INTERVAL: Micros = 200 * MILLISECOND;
/// How long to wait for peers that have not answered: five round trips to a distant region, for two TLS connections.
pub(crate) const PEER_TIMEOUT: Micros = 1500 * MILLISECOND;
/// How long to wait for the `Close` of the streams that ended with a restart, which may release acknowledged batches,
/// and for the batches that have queued since the start.
/// Seals normally resume within this time.
const CLOSE_TIMEOUT: Micros = 3 * SECOND;

pub(crate) struct CatchUp {
    /// Whether a part of this replica's state is unreadable or wrong. Its disk then counts as no copy.
    pub is_state_damaged: bool,
    /// Whether its state differs from that of a peer, and may be the wrong one. It then does not serve.
    pub is_suspended: bool,
    started_at: Micros,
    requested_at: Option<Micros>,
    /// The first and the latest frontier of each peer, until either is dominated. The first is lower, unless the peer has
    /// restarted since, and then its entries may exist nowhere any more.
    targets: BTreeMap<ReplicaId, [Frontier; 2]>,
    matched: BTreeSet<ReplicaId>,
    heard_regions: RegionSet,
    /// The senders of gossip, which lists the removals.
    gossip_sources: BTreeSet<ReplicaId>,
    caught_up_at: Option<Micros>,
    is_serving: bool,
}

impl CatchUp {
    pub fn new(now: Micros) -> CatchUp {
        CatchUp {
            is_state_damaged: false,
            is_suspended: false,
            started_at: now,
            requested_at: None,
            targets: BTreeMap::new(),
            matched: BTreeSet::new(),
            heard_regions: RegionSet::EMPTY,
            gossip_sources: BTreeSet::new(),
            caught_up_at: None,
            is_serving: false,
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up_at.is_some()
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving && !self.is_suspended
    }

    /// Whether this process has applied what `peer` had when it first answered.
    pub fn has_matched(&self, peer: ReplicaId) -> bool {
        self.matched.contains(&peer)
    }

    pub fn has_waited_for_peers(&self, now: Micros) -> bool {
        now >= self.started_at + PEER_TIMEOUT
    }

    /// Whether another failure group of this region, if there is one, has sent gossip to this process.
    pub fn has_learned_removals(&self, view: &ClusterView) -> bool {
        self.is_caught_up() || view.membership.spans_failure_groups(view.replica, |peer| self.is_heard(peer))
    }

    pub fn record_gossip(&mut self, source: ReplicaId) {
        self.gossip_sources.insert(source);
    }

    /// Whether this process has the gossip of another region, or of peers with which it has over half the votes of its own.
    /// Replacements count too: they get their votes only with a change of the voters, which a further failure can block.
    pub fn has_heard_beyond_minority(&self, view: &ClusterView) -> bool {
        let is_heard = |member| member == view.replica || self.gossip_sources.contains(&member);
        self.gossip_sources.iter().any(|&source| !view.is_local(source))
            || view.membership.is_strict_majority(view.region, is_heard)
            || view.membership.is_majority_of_members(view.region, is_heard)
    }

    fn is_heard(&self, peer: ReplicaId) -> bool {
        self.targets.contains_key(&peer) || self.matched.contains(&peer)
    }

    /// `frontier` is from gossip that answers a request of this incarnation.
    pub fn record_frontier(&mut self, view: &ClusterView, peer: ReplicaId, frontier: Frontier) {
        let region = view.membership.get_region(peer);
        if let Some([_, latest]) = self.targets.get_mut(&peer) {
            *latest = frontier;
        } else if !self.is_heard(peer) && (region == view.region || !self.heard_regions.contains(region)) {
            self.heard_regions.insert(region);
            self.targets.insert(peer, [frontier.clone(), frontier]);
        }
    }

    pub fn run_timers(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        voting: &mut VotingState,
        relays: &[ReplicaId],
        is_lagging: bool,
    ) {
        if self.is_serving && !voting.is_catching_up() {
            return;
        }
        let is_region_unheard = |relay: &ReplicaId| !self.heard_regions.contains(view.membership.get_region(*relay));
        let unheard_relays = relays.iter().copied().filter(|relay| !self.is_caught_up() && is_region_unheard(relay));
        let unheard: Vec<ReplicaId> =
            view.list_local_peers().filter(|&peer| !self.is_heard(peer)).chain(unheard_relays).collect();
        let is_waiting_for_peers = if !self.has_waited_for_peers(view.now) {
            !unheard.is_empty()
        } else {
            unheard.iter().any(|&peer| view.is_live(peer))
        };
        let mut addressees = unheard;
        addressees.extend(self.targets.keys().filter(|_| self.has_waited_for_peers(view.now)));
        addressees.retain(|&peer| self.requested_at.is_none() || view.should_repeat_request(peer));
        let interval = scale_retry_interval(REQUEST_INTERVAL, addressees.len());
        if self.requested_at.is_none_or(|time| view.now >= time + interval) && !addressees.is_empty() {
            self.requested_at = Some(view.now);
            let mut request = build_gossip(view);
            request.reply_request = Some(view.status.incarnation);
            outbox.multicast_message(addressees, Message::Gossip(request));
        }
        let reached =
            self.targets.extract_if(.., |_, frontiers| frontiers.iter().any(|target| view.table.dominates(target)));
        self.matched.extend(reached.map(|(peer, _)| peer));

        if !is_waiting_for_peers
            && view.membership.spans_failure_groups(view.replica, |peer| self.matched.contains(&peer))
            && !self.targets.keys().any(|&peer| view.is_live(peer))
        {
            self.caught_up_at.get_or_insert(view.now);
        }
        if let Some(caught_up_at) = self.caught_up_at {
            self.is_serving |= !is_lagging || view.now >= caught_up_at + CLOSE_TIMEOUT;
            let is_predecessor_matched =
                voting.get_predecessor_frontier().is_some_and(|last| view.table.dominates(last));
            let is_matched =
                |member| self.matched.contains(&member) || (member == view.replica && is_predecessor_matched);
            let is_pledge_matched = || {
                voting.pledge_frontier.as_ref().is_some_and(|pledged| view.table.dominates(pledged))
                    && may_report_checkpoint_after_pledge(&view.membership, view.replica, is_matched)
            };
            if voting.is_catching_up()
                && (may_report_checkpoint(&view.membership, view.replica, is_matched) || is_pledge_matched())
            {
                voting.finish_catch_up();
            }
        }
    }
}
