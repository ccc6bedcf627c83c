//! Decides when a replica that has started may answer clients and vote on truncation.
//!
//! Its disk may be old or empty, so it first applies everything that its peers had applied when it started.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionSet, ReplicaId};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::gossip::build_gossip;
use crate::message::Message;

const REQUEST_INTERVAL: Micros = 200 * MILLISECOND;
/// How long to wait for peers that have not answered.
const PEER_TIMEOUT: Micros = 1500 * MILLISECOND;
/// How long to wait for the `Close` of the streams that ended with a restart, which may release acknowledged batches.
const CLOSE_TIMEOUT: Micros = 3 * SECOND;

pub(crate) struct CatchUp {
    started_at: Micros,
    next_request_at: Micros,
    /// The first frontier of each peer that is not yet dominated.
    targets: BTreeMap<ReplicaId, Frontier>,
    matched: BTreeSet<ReplicaId>,
    heard_regions: RegionSet,
    caught_up_at: Option<Micros>,
    is_serving: bool,
    is_voter: bool,
}

impl CatchUp {
    pub fn new(now: Micros) -> CatchUp {
        CatchUp {
            started_at: now,
            next_request_at: now,
            targets: BTreeMap::new(),
            matched: BTreeSet::new(),
            heard_regions: RegionSet::EMPTY,
            caught_up_at: None,
            is_serving: false,
            is_voter: false,
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up_at.is_some()
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving
    }

    /// Whether this replica has matched a member of every majority that one of its lost checkpoints could have joined.
    pub fn is_voter(&self) -> bool {
        self.is_voter
    }

    pub fn has_waited_for_peers(&self, now: Micros) -> bool {
        now >= self.started_at + PEER_TIMEOUT
    }

    fn is_heard(&self, peer: ReplicaId) -> bool {
        self.targets.contains_key(&peer) || self.matched.contains(&peer)
    }

    /// `frontier` is from gossip that answers a request of this incarnation.
    pub fn record_frontier(&mut self, context: &Context, peer: ReplicaId, frontier: Frontier) {
        let region = context.membership.get_region(peer);
        if !self.is_heard(peer) && (region == context.region || !self.heard_regions.contains(region)) {
            self.heard_regions.insert(region);
            self.targets.insert(peer, frontier);
        }
    }

    pub fn run_timers(&mut self, context: &mut Context, relays: &[ReplicaId], has_unclosed_streams: bool) {
        if self.is_serving && self.is_voter {
            return;
        }
        let is_region_unheard = |relay: &ReplicaId| !self.heard_regions.contains(context.membership.get_region(*relay));
        let unheard_relays = relays.iter().copied().filter(|relay| !self.is_caught_up() && is_region_unheard(relay));
        let unheard: Vec<ReplicaId> =
            context.list_local_peers().filter(|&peer| !self.is_heard(peer)).chain(unheard_relays).collect();
        let is_waiting_for_peers = if !self.has_waited_for_peers(context.now) {
            !unheard.is_empty()
        } else {
            unheard.iter().any(|&peer| context.is_live(peer))
        };
        if context.now >= self.next_request_at && !unheard.is_empty() {
            self.next_request_at = context.now + REQUEST_INTERVAL;
            let mut request = build_gossip(context);
            request.reply_request = Some(context.status.incarnation);
            context.outbox.multicast_message(unheard, Message::Gossip(request));
        }
        self.matched
            .extend(self.targets.extract_if(.., |_, frontier| context.table.dominates(frontier)).map(|(peer, _)| peer));

        let own_group = context.membership.get_failure_group(context.replica);
        let is_witness =
            |&peer: &ReplicaId| context.is_local(peer) && context.membership.get_failure_group(peer) != own_group;
        if !is_waiting_for_peers
            && (context.has_single_failure_group() || self.matched.iter().any(is_witness))
            && !self.targets.keys().any(|&peer| context.is_live(peer))
        {
            self.caught_up_at.get_or_insert(context.now);
        }
        if let Some(caught_up_at) = self.caught_up_at {
            self.is_serving |= !has_unclosed_streams || context.now >= caught_up_at + CLOSE_TIMEOUT;
            self.is_voter |= context.list_local_peers().all(|peer| self.matched.contains(&peer))
                || !context.membership.is_majority(context.region, |member| !self.matched.contains(&member));
        }
    }
}
