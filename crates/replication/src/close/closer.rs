//! Decides when a stream must be closed, and by whom. Except in `may_close_genesis`, a mistake here costs only time.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{ReplicaId, StreamId, Timestamp};
use latchdb_stream::{
    Ballot, CloseValue, Descriptor, HeldStreams, Holder, Proposal, ProposalStep, Quorum, Reply, Scope, StreamBounds,
};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::commit::origin::{Origin, PEER_WATERMARK_MARGIN};
use crate::failure_detection::health::{RESPONSE_TIMEOUT, SLOW_COMMIT};
use crate::failure_detection::remote_lag::is_remote_lagging;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::{ClusterView, Random};

/// Separates the attempts of the holders by both phases of a ballot on a slow disk and a repetition, so that they rarely
/// compete.
const PROPOSER_STAGGER: Micros = 4 * SLOW_COMMIT;
/// How long another holder has to finish both phases of its ballot, or a live origin to close its own stream.
const COMPETITOR_TIMEOUT: Micros = 2 * RESPONSE_TIMEOUT;
/// The wait for a running competitor doubles with each round after this one, since a slow disk or a large batch can outlast it.
const LAST_UNDELAYED_ROUND: u64 = 2;
const MAX_BACKOFF_EXPONENT: u64 = 5;
const MAX_RETRANSMISSION_BACKOFF_FACTOR: u64 = 4;
/// How long a stream may trail this replica, in addition to a few ticks: the longest interval between two heartbeats, and
/// one retransmission. Every seal waits for the slowest origin, so this is what one failing machine can add to all of them.
const LAG_TIMEOUT: Micros = RESPONSE_TIMEOUT + RESPONSE_TIMEOUT / 2;

/// Why a stream must end.
#[derive(Clone, Copy, Debug)]
enum CloseReason {
    /// It has no batches, and its `Close` starts its region.
    Genesis,
    /// Its origin has restarted, or has stopped appending to it.
    Abandoned,
    OriginRemoved,
    OriginUnreachable,
    /// Its origin has neither answered a probe nor sent a heartbeat that was due.
    OriginSilent,
    /// Another holder has begun to close it.
    Fenced,
    Lagging,
}

/// An open stream that this replica may have to close.
struct Candidate {
    descriptor: Descriptor,
    first_seen_at: Micros,
    suspected_at: Option<Micros>,
    proposal: Option<Proposal>,
    next_attempt_at: Micros,
    next_report_at: Micros,
    /// The proposer of a higher ballot, and until when no attempt follows while that process runs.
    backoff: Option<(Holder, Micros)>,
    highest_round: u64,
    /// Whether the promises of its holders have shown that two of them lost their logs.
    is_loss_detected: bool,
}

/// What a healthy origin should show by the lag timeout after `taken_at`, by scope.
#[derive(Clone, Copy, Default)]
struct Expectation {
    taken_at: Micros,
    /// What this replica could show.
    bounds: [StreamBounds; 2],
    /// The highest watermarks that any reachable replica of the region expects.
    peer_watermarks: [Timestamp; 2],
    /// The timestamp of the newest applied update, which every working stream passes with its next heartbeat.
    update_timestamp: Timestamp,
}

#[derive(Default)]
pub(crate) struct Closer {
    candidates: BTreeMap<StreamId, Candidate>,
    /// When this replica last granted a ballot for each open stream.
    voted_at: BTreeMap<StreamId, Micros>,
    /// Oldest first.
    expectations: VecDeque<Expectation>,
    /// Whether this cluster starts from a backup.
    pub is_restored: bool,
}

impl Closer {
    /// Returns the open streams that name this replica as a holder, and those whose holders are removed.
    pub fn list_open_streams(&self) -> impl Iterator<Item = &Descriptor> {
        self.candidates.values().map(|candidate| &candidate.descriptor)
    }

    /// Returns the open streams whose logs two holders have lost. Their `Close` needs every member.
    pub fn list_unclosed_losses(&self) -> impl Iterator<Item = Descriptor> {
        self.candidates.values().filter(|candidate| candidate.is_loss_detected).map(|candidate| candidate.descriptor)
    }

    /// Returns the open streams for whose `Close` this replica is asking every member.
    pub fn list_forced_proposals(&self) -> impl Iterator<Item = Descriptor> {
        let is_forced = |candidate: &&Candidate| {
            candidate.is_loss_detected
                || candidate.proposal.as_ref().is_some_and(|proposal| proposal.get_quorum() == Quorum::AllMembers)
        };
        self.candidates.values().filter(is_forced).map(|candidate| candidate.descriptor)
    }

    pub fn is_loss_suspected(&self, view: &ClusterView) -> bool {
        self.list_open_streams().any(|descriptor| are_two_logs_missing(view, descriptor))
    }

    /// Returns the newest expectation that is at least `age` old.
    fn find_expectation(&self, now: Micros, age: Micros) -> Expectation {
        self.expectations.iter().rfind(|expectation| expectation.taken_at + age <= now).copied().unwrap_or_default()
    }

    /// Whether the stream `descriptor`, whose origin has `watermarks`, would not be closed for lagging. Its mirrors
    /// judge that, and they may have entries that neither its origin nor this replica can get during a partition.
    pub fn is_admissible(&self, view: &ClusterView, descriptor: Descriptor, watermarks: [Timestamp; 2]) -> bool {
        // Half of the timeout keeps an origin near the limit from being closed and admitted in turn.
        let age = if view.is_local(descriptor.stream.get_origin()) {
            get_lag_timeout(view, LAG_TIMEOUT) / 2 + view.get_distance(descriptor.stream.get_origin())
        } else {
            get_long_lag_timeout(view)
        };
        let expected = self.find_expectation(view.now, age).peer_watermarks;
        let is_reached = |scope: Scope| watermarks[scope.get_index()] >= expected[scope.get_index()];
        match view.is_local(descriptor.stream.get_origin()) {
            // A spanning origin announces the global watermark of its peers, and its keyspaces do not need its own.
            true => is_reached(Scope::Regional) && (view.is_spanning() || is_reached(Scope::Global)),
            false => is_reached(Scope::Global),
        }
    }

    /// Returns what a stream must show to stay open. The short timeout is for a few slow machines, not for overload.
    ///
    /// An origin at `distance` may learn of an entry half a round trip after this replica. It takes one more to commit its
    /// heartbeat, and another half to deliver that.
    fn select_expectation(&self, view: &ClusterView, distance: Micros) -> Expectation {
        let recent = self.find_expectation(view.now, get_lag_timeout(view, LAG_TIMEOUT) + 2 * distance);
        let expected = recent.bounds[Scope::Global.get_index()];
        let counted = view.table.list_counted_streams(view.region, Scope::Global);
        let lagging_count = counted.filter(|(_, bounds)| bounds.meet(expected) != expected).count();
        let member_count = view.membership.get_region_members(view.region).len();
        let old = self.find_expectation(view.now, get_lag_timeout(view, get_long_lag_timeout(view)) + 2 * distance);
        if view.overload.is_region_congested() || view.heal.is_catching_up(view.now) {
            old
        } else if lagging_count > member_count.div_ceil(16) {
            // The origins of a failure group that has lost power are still closed early, because they are silent.
            Expectation { bounds: old.bounds, ..recent }
        } else {
            recent
        }
    }

    fn sample_expectation(&mut self, view: &ClusterView, is_current: bool) {
        if !is_current {
            return self.expectations.clear();
        }
        let timestamp = view.table.get_sealable_timestamp();
        let mut peer_watermarks = Scope::BOTH.map(|scope| view.get_watermark(scope));
        if view.is_spanning() {
            // An origin announces the global watermark of its peers less this margin. That suffices while a failed site holds the
            // watermark still, and the origin has yet to fetch the last batches of that site.
            let global = &mut peer_watermarks[Scope::Global.get_index()];
            *global = global.saturating_sub(PEER_WATERMARK_MARGIN);
        }
        let bounds = peer_watermarks.map(|watermark| StreamBounds { timestamp, watermark: watermark.min(timestamp) });
        for (state, _) in view.table.list_counted_streams(view.region, Scope::Regional) {
            let origin = state.descriptor.holders[0];
            // After a restart of the region, no member may be able to reach the global watermark that its streams announce.
            // The status of a spanning origin does not say whether it has.
            let is_admitted = !view.is_spanning()
                && view.get_live_status(origin.replica).is_some_and(|status| status.role.is_admitted);
            for (scope, highest) in Scope::BOTH.into_iter().zip(&mut peer_watermarks) {
                if view.is_running(origin) && (is_admitted || scope == Scope::Regional) {
                    *highest = state.get_announced_watermark(scope).max(*highest);
                }
            }
        }
        let peer_watermarks = peer_watermarks.map(|watermark| watermark.min(timestamp));
        self.expectations.push_back(Expectation {
            taken_at: view.now,
            bounds,
            peer_watermarks,
            update_timestamp: view.table.get_update_timestamp(),
        });
        let max_age =
            get_lag_timeout(view, get_long_lag_timeout(view)) + 2 * view.get_max_distance(view.list_local_peers());
        while self.expectations.get(1).is_some_and(|next| next.taken_at + max_age <= view.now) {
            self.expectations.pop_front();
        }
    }

    fn update_candidates(&mut self, view: &ClusterView, held: &HeldStreams) {
        // The streams of another region are this replica's concern only once that region has no member.
        let regions = (view.membership.list_regions())
            .filter(|&region| region == view.region || view.membership.get_region_members(region).is_empty());
        let known = regions.flat_map(|region| view.table.list_open_streams(region)).map(|state| state.descriptor);
        for descriptor in known.chain(held.list_descriptors()) {
            let is_relevant = descriptor.find_holder(view.replica).is_some()
                || descriptor.holders.iter().any(|holder| !view.membership.is_member(holder.replica));
            if is_relevant && needs_close(view, held, &descriptor) {
                self.candidates.entry(descriptor.stream).or_insert(Candidate {
                    descriptor,
                    first_seen_at: view.now,
                    suspected_at: None,
                    proposal: None,
                    next_attempt_at: 0,
                    next_report_at: 0,
                    backoff: None,
                    highest_round: 0,
                    is_loss_detected: false,
                });
            }
        }
        self.voted_at.retain(|&stream, _| !view.table.is_closed(stream));
        self.candidates.retain(|_, candidate| needs_close(view, held, &candidate.descriptor));
    }

    /// Starts, repeats or withholds a ballot for each stream that must end. `is_current` says whether this replica is
    /// caught up; one that is not lets others propose first, since its own stream becomes the successor.
    pub fn run_timers(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        held: &HeldStreams,
        origin: &Origin,
        is_current: bool,
    ) {
        self.sample_expectation(view, is_current);
        self.update_candidates(view, held);
        let mut expectations = BTreeMap::new();
        for distance in self.candidates.keys().map(|stream| view.get_distance(stream.get_origin())) {
            expectations
                .entry(distance)
                .or_insert_with(|| excuse_remote_lag(view, self.select_expectation(view, distance)));
        }
        for candidate in self.candidates.values_mut() {
            let expected = expectations[&view.get_distance(candidate.descriptor.stream.get_origin())];
            if candidate.descriptor.is_genesis()
                && !may_close_genesis(view, held, &candidate.descriptor, self.is_restored)
            {
                continue;
            }
            let Some((reason, delay)) = candidate.find_close_reason(view, held, origin, expected) else {
                candidate.suspected_at = None;
                continue;
            };
            let delay = view.overload.scale_timeout(delay + if is_current { 0 } else { COMPETITOR_TIMEOUT })
                + get_slow_mirror_delay(view);
            let suspected_at = *candidate.suspected_at.get_or_insert(view.now);
            let is_backing_off =
                candidate.backoff.is_some_and(|(proposer, end)| view.now < end && view.is_running(proposer));
            if view.now >= (suspected_at + delay).max(candidate.next_attempt_at) && !is_backing_off {
                let voted_at = self.voted_at.get(&candidate.descriptor.stream).copied().unwrap_or(0);
                if let Some(proposal) = candidate.attempt_close(view, random, held, voted_at, reason) {
                    send_request(view, outbox, proposal);
                } else {
                    candidate.report_appended_batches(view, outbox, held);
                }
            }
        }
    }

    /// Notes that this replica has granted a ballot for `stream`, whose proposer then gets time to finish.
    pub fn record_vote(&mut self, now: Micros, stream: StreamId) {
        self.voted_at.insert(stream, now);
    }

    /// Returns the value if `vote` decides it.
    pub fn handle_vote(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        origin: &mut Origin,
        source: ReplicaId,
        vote: Reply,
    ) -> Option<CloseValue> {
        let stream = vote.get_stream();
        let candidate = self.candidates.get_mut(&stream)?;
        let proposal = candidate.proposal.as_mut()?;
        match proposal.handle_reply(&view.membership, source, vote) {
            ProposalStep::Wait => {}
            ProposalStep::SendRequest => send_request(view, outbox, proposal),
            ProposalStep::RequireAllMembers => (candidate.proposal, candidate.is_loss_detected) = (None, true),
            ProposalStep::SelectSuccessor if view.status.can_vote && !view.status.is_leaving => {
                let needs_successor = view.is_local(stream.get_origin()) && !origin.is_drained();
                // The members drop the messages of any other history than the one that the lost `Close` has started.
                if needs_successor
                    && proposal.get_quorum() == Quorum::AllMembers
                    && candidate.descriptor.is_genesis()
                    && let Some(history_id) = view.table.find_history_id(view.region)
                {
                    origin.abandon_stream();
                    origin.set_next_stream_suffix(random, history_id);
                }
                let successor =
                    needs_successor.then(|| select_successor(view, random, origin, candidate.descriptor.generation));
                proposal.mark_unverified_length();
                proposal.propose_successor(&view.membership, successor);
                send_request(view, outbox, proposal);
            }
            ProposalStep::SelectSuccessor | ProposalStep::Withdraw => candidate.proposal = None,
            ProposalStep::Decided(value) => {
                self.candidates.remove(&stream);
                return Some(*value);
            }
        }
        None
    }

    pub fn handle_rejected(&mut self, view: &ClusterView, random: &mut Random, stream: StreamId, promised: Ballot) {
        let Some(candidate) = self.candidates.get_mut(&stream) else { return };
        candidate.highest_round = candidate.highest_round.max(promised.round);
        if candidate.proposal.take_if(|proposal| proposal.get_ballot() < promised).is_some() {
            candidate.yield_to_ballot(view, random, promised, view.overload.scale_timeout(COMPETITOR_TIMEOUT));
        }
    }
}

/// While another region lags, and after a heal, the members of this one get its entries unevenly. A global watermark below that
/// of this replica is then no fault of its origin, and a successor would have the same.
fn excuse_remote_lag(view: &ClusterView, mut expected: Expectation) -> Expectation {
    if is_remote_lagging(view, Scope::BOTH.map(|scope| view.get_watermark(scope))) || view.heal.is_recovering(view.now)
    {
        expected.bounds[Scope::Global.get_index()].watermark = 0;
    }
    expected
}

fn compute_backoff_factor(round: u64) -> u64 {
    1 << round.saturating_sub(LAST_UNDELAYED_ROUND).min(MAX_BACKOFF_EXPONENT)
}

/// Whether the stream has no `Close`, or an unapplied one whose batches may be lost with the logs of two holders.
fn needs_close(view: &ClusterView, held: &HeldStreams, descriptor: &Descriptor) -> bool {
    let may_be_lost = || {
        // A holder with incarnation 0 can log the tail of a `Close`, and no probe shows the loss of that log. The stream of
        // a region with one failure group has one holder.
        let known_count = descriptor.list_known_holders().count();
        let is_every_loss_visible = known_count >= descriptor.list_replicas().len().max(2);
        count_missing_logs(view, descriptor) >= if is_every_loss_visible { 2 } else { 1 }
    };
    !view.table.is_closed(descriptor.stream)
        && (held.find_close(&view.table, descriptor.stream).is_none()
            || may_be_lost()
            || view.incomplete_streams.contains(&descriptor.stream))
}

/// Whether this replica may propose the `Close` of `genesis`, which starts a history. No acceptor checks that for a forced
/// ballot, and empty directories force one as soon as their join catalog has a removed initial member.
fn may_close_genesis(view: &ClusterView, held: &HeldStreams, genesis: &Descriptor, is_restored: bool) -> bool {
    let region = view.membership.get_stream_region(genesis.stream);
    // The `Close` of a region without members has no successor, and starts nothing.
    view.membership.get_region_members(region).is_empty()
        || (held.is_acceptor(genesis, false) || has_region_started(view, genesis))
            && !(is_restored && view.table.lacks_restored_batch(region))
}

/// Whether a batch proves that `genesis` has had a `Close`, which may be lost with two failure groups. Until that `Close`,
/// the region refuses updates, and its watermark stays at the timestamp of `genesis`.
fn has_region_started(view: &ClusterView, genesis: &Descriptor) -> bool {
    let Some(genesis) = view.table.get_stream(genesis.stream) else { return false };
    let mut streams = view
        .table
        .get_streams()
        .iter()
        .filter(|state| state.region == genesis.region && !state.descriptor.is_genesis());
    streams.any(|state| {
        state.get_update_timestamp() > 0 || state.get_announced_watermark(Scope::Regional) > genesis.get_timestamp()
    })
}

/// Whether two holders are removed, or answer probes with other logs than `descriptor` names.
fn are_two_logs_missing(view: &ClusterView, descriptor: &Descriptor) -> bool {
    count_missing_logs(view, descriptor) >= 2
}

fn count_missing_logs(view: &ClusterView, descriptor: &Descriptor) -> usize {
    let is_log_missing = |&Holder { replica, .. }: &Holder| {
        let process = view.get_live_status(replica).map(|status| Holder { replica, incarnation: status.incarnation });
        !view.membership.is_member(replica) || process.is_some_and(|process| descriptor.has_lost_log(process))
    };
    descriptor.list_known_holders().filter(is_log_missing).count()
}

fn is_known_learner(view: &ClusterView, replica: ReplicaId) -> bool {
    view.get_live_status(replica).is_some_and(|status| !status.role.is_origin)
}

fn send_request(view: &ClusterView, outbox: &mut Outbox, proposal: &Proposal) {
    let (destinations, request) = proposal.build_request(&view.membership);
    outbox.multicast_message(destinations, Message::Request(request));
}

/// Returns the lag timeout when many streams lag, so that closing them would only add load, and for a region that another
/// one admits. By then the failure detector has found any dead origin.
fn get_long_lag_timeout(view: &ClusterView) -> Micros {
    2 * view.settings.failure_timeout_ms * MILLISECOND
}

/// Returns `base_timeout` plus the time that the hops of a heartbeat take at the current load.
fn get_lag_timeout(view: &ClusterView, base_timeout: Micros) -> Micros {
    view.overload.scale_timeout(base_timeout)
        + 4 * (view.get_broadcast_tick() + view.get_batch_interval())
        + get_slow_mirror_delay(view)
}

/// Returns the time that two rounds wait for this replica's syncs, if it has a slow disk and no other can mirror in its stead.
/// The heartbeats and ballots of a healthy origin then take that much longer.
fn get_slow_mirror_delay(view: &ClusterView) -> Micros {
    let is_only_mirror = view.status.role.has_slow_disk && view.status.can_mirror;
    if is_only_mirror { 4 * view.get_failure_timeout().min(view.status.role.sync_delay_us.into()) } else { 0 }
}

impl Candidate {
    /// Returns the time that the two phases of a ballot spend between sites.
    fn get_ballot_delay(&self, view: &ClusterView) -> Micros {
        2 * view.get_holder_distance(&self.descriptor)
    }

    /// Returns why the stream must end and how long to wait before proposing, or `None` if it may stay open.
    fn find_close_reason(
        &self,
        view: &ClusterView,
        held: &HeldStreams,
        origin: &Origin,
        expected: Expectation,
    ) -> Option<(CloseReason, Micros)> {
        let descriptor = &self.descriptor;
        let stream_origin = descriptor.holders[0];
        let [proposer_stagger, competitor_timeout] =
            [PROPOSER_STAGGER, COMPETITOR_TIMEOUT].map(|timeout| timeout + self.get_ballot_delay(view));
        if origin.get_descriptor().as_ref() == Some(descriptor) {
            return None;
        }
        let Some(rank) = descriptor.find_holder(view.replica) else {
            let is_orphaned = descriptor.holders.iter().all(|holder| !view.membership.is_member(holder.replica));
            let members = view.membership.get_region_members(view.membership.get_stream_region(descriptor.stream));
            // The successor must be in the stream's region, for as long as that region has a member.
            let is_eligible = members.is_empty() || members.contains(&view.replica);
            let delay = SECOND + proposer_stagger * u64::from(view.replica.0 % 16);
            return (is_orphaned && is_eligible).then_some((CloseReason::OriginRemoved, delay));
        };
        if descriptor.is_genesis() {
            return Some((CloseReason::Genesis, proposer_stagger * rank as u64));
        }
        // A learner must open a stream to name a successor, and give it up again, so origins propose first.
        let is_learner = !view.status.role.is_origin;
        if rank == 0 {
            return Some((CloseReason::Abandoned, if is_learner { 2 * competitor_timeout } else { 0 }));
        }
        let other_mirror = descriptor.holders[3 - rank].replica;
        let is_first = (is_learner, rank) < (is_known_learner(view, other_mirror), 3 - rank);
        let stagger = if is_first { 0 } else { proposer_stagger };
        if !view.membership.is_member(stream_origin.replica) {
            return Some((CloseReason::OriginRemoved, stagger));
        }
        // The second mirror may have been unreachable when the stream opened, so it judges the origin's silence only once
        // it has heard from it. Otherwise a replica that is cut off from the origin alone would close each of its streams.
        let is_confirmed = view.detector.is_confirmed_since(stream_origin.replica, self.first_seen_at);
        let may_judge = view.is_own_process(descriptor.holders[rank]) && (rank == 1 || is_confirmed);
        match view.get_live_status(stream_origin.replica) {
            None if may_judge => {
                return Some((
                    CloseReason::OriginUnreachable,
                    stagger + if is_confirmed { 0 } else { competitor_timeout },
                ));
            }
            Some(status) if is_confirmed && status.incarnation != stream_origin.incarnation => {
                return Some((CloseReason::Abandoned, stagger));
            }
            Some(status) if is_confirmed && status.active_generation > descriptor.generation => {
                return Some((
                    CloseReason::Abandoned,
                    stagger + if status.is_leaving || !status.role.is_origin { 0 } else { competitor_timeout },
                ));
            }
            _ => {}
        }
        if held.is_fenced(descriptor.stream) {
            return Some((CloseReason::Fenced, stagger));
        }
        let timestamp = view.table.get_stream(descriptor.stream).map(|state| state.get_timestamp());
        if may_judge
            && view.detector.is_silent(stream_origin.replica, view.now)
            && timestamp.is_some_and(|timestamp| timestamp < expected.update_timestamp)
        {
            return Some((CloseReason::OriginSilent, stagger));
        }
        let is_lagging = |(scope, expected): (Scope, StreamBounds)| {
            view.table
                .get_counted_bounds(descriptor.stream, scope)
                .is_some_and(|bounds| bounds.meet(expected) != expected)
        };
        // A stream that has just become counted needs a moment to show its bounds.
        (may_judge && Scope::BOTH.into_iter().zip(expected.bounds).any(is_lagging))
            .then_some((CloseReason::Lagging, stagger + COMPETITOR_TIMEOUT))
    }

    /// Returns the quorum that the reachable acceptors can form.
    fn find_reachable_quorum(&self, view: &ClusterView) -> Option<Quorum> {
        let holders = self.descriptor.holders;
        let voters =
            holders.iter().filter(|holder| view.get_live_status(holder.replica).is_some_and(|status| status.can_vote));
        let votes =
            voters.map(|&holder| (holder.replica, view.is_running(holder) || view.is_own_process(holder))).collect();
        // One of three holders may vote without a working log.
        let are_all_live = holders.iter().all(|holder| view.is_live(holder.replica));
        if Quorum::Holders.is_reached(&view.membership, &self.descriptor, &votes) || (are_all_live && votes.len() == 2)
        {
            return Some(Quorum::Holders);
        }
        let is_member = |replica| view.membership.is_member(replica);
        let are_survivors_live =
            holders.iter().all(|holder| votes.contains_key(&holder.replica) || !is_member(holder.replica));
        are_survivors_live.then_some(Quorum::AllMembers)
    }

    /// While the `Close` lacks a quorum, lets the origin's replica commit the last batches, which may have been acknowledged.
    fn report_appended_batches(&mut self, view: &ClusterView, outbox: &mut Outbox, held: &HeldStreams) {
        let stream = self.descriptor.stream;
        if view.now >= self.next_report_at
            && view.status.can_vote
            && self.find_reachable_quorum(view).is_none()
            && let Some(reply) = held.repeat_append_reply(stream)
        {
            self.next_report_at = view.now + RESPONSE_TIMEOUT;
            outbox.send_after_sync(stream.get_origin(), Message::Reply(reply));
        }
    }

    /// Gives the proposer of `ballot` at least `timeout` to finish, and longer in a late round for as long as it runs.
    fn yield_to_ballot(&mut self, view: &ClusterView, random: &mut Random, ballot: Ballot, timeout: Micros) {
        self.next_attempt_at = view.draw_deadline(random, timeout) + self.get_ballot_delay(view);
        let backoff = (self.next_attempt_at - view.now) * compute_backoff_factor(ballot.round);
        self.backoff = Some((ballot.proposer, view.now + backoff));
    }

    /// Returns the proposal whose request is due.
    fn attempt_close(
        &mut self,
        view: &ClusterView,
        random: &mut Random,
        held: &HeldStreams,
        voted_at: Micros,
        reason: CloseReason,
    ) -> Option<&Proposal> {
        let unapplied_close = held.find_close(&view.table, self.descriptor.stream);
        // Initial members that have lost their disks have no permit, which only a forced ballot does without.
        let is_repeated_start = self.descriptor.is_genesis() && has_region_started(view, &self.descriptor);
        let quorum = if self.is_loss_detected || unapplied_close.is_some() || is_repeated_start {
            Quorum::AllMembers
        } else {
            self.find_reachable_quorum(view)?
        };
        let may_vote = view.status.can_vote && held.is_acceptor(&self.descriptor, quorum == Quorum::AllMembers);
        // A leaving replica has no stream to offer as the successor.
        if !may_vote || view.status.is_leaving {
            return None;
        }
        let promised = held.get_promised_ballot(self.descriptor.stream);
        let backoff_factor = compute_backoff_factor(promised.round);
        let slowdown = if quorum == Quorum::AllMembers { 5 } else { 1 };
        let [competitor_timeout, retransmit_timeout] =
            [COMPETITOR_TIMEOUT, RESPONSE_TIMEOUT].map(|timeout| view.overload.scale_timeout(slowdown * timeout));
        if self.proposal.as_ref().is_none_or(|proposal| {
            proposal.get_quorum() != quorum
                || proposal.get_unapplied_close() != unapplied_close.as_ref()
                || proposal.get_ballot().proposer != view.get_identity()
                // Only a reply ends a phase, and none follows if the last missing voter is removed.
                || proposal.build_request(&view.membership).0.is_empty()
        }) {
            let is_contested = promised.round > 0 && promised.proposer.replica != view.replica;
            let wait_factor = if view.is_running(promised.proposer) { backoff_factor } else { 1 };
            if is_contested
                && view.now < voted_at + 2 * wait_factor * competitor_timeout
                && self.next_attempt_at < voted_at
            {
                self.yield_to_ballot(view, random, promised, competitor_timeout);
                return None;
            }
            self.highest_round = self.highest_round.max(promised.round) + 1;
            let ballot = Ballot { round: self.highest_round, proposer: view.get_identity() };
            tracing::debug!(stream = ?self.descriptor.stream, ?reason, ?ballot, ?quorum, "proposing to close a stream");
            self.proposal = Some(match unapplied_close {
                None => Proposal::new(ballot, quorum, self.descriptor),
                Some(close) => Proposal::new_superseding(ballot, close),
            });
        }
        self.next_attempt_at = view.now
            + retransmit_timeout * backoff_factor.min(MAX_RETRANSMISSION_BACKOFF_FACTOR)
            + view.get_holder_distance(&self.descriptor);
        self.proposal.as_ref()
    }
}

/// Returns the current stream, after opening one beyond `generation` if necessary. That costs another `Close`, so only
/// a proposer that has a quorum of promises does it.
fn select_successor(view: &ClusterView, random: &mut Random, origin: &mut Origin, generation: u64) -> Descriptor {
    let current = origin.get_descriptor().filter(|current| current.generation > generation);
    current.unwrap_or_else(|| origin.open_stream(view, random, generation))
}

#[cfg(test)]
mod tests {
    use latchdb_command::SPANNING_REGION_NAME;

    use super::*;
    use crate::replicator::testing::build_view;

    #[test]
    fn only_a_spanning_stream_is_admitted_by_its_regional_watermark_alone() {
        let expectation = Expectation { peer_watermarks: [100; 2], ..Expectation::default() };
        let closer = Closer { expectations: [expectation].into(), ..Closer::default() };
        for (region_name, is_spanning) in [("eu", false), (SPANNING_REGION_NAME, true)] {
            let mut view = build_view(&[3, 3]);
            view.membership.assign_sites(&[region_name, "us"]);
            view.now = 60 * SECOND;
            let descriptor = view.membership.get_genesis_descriptor(view.region);
            let is_admissible_with_lag = |lagging_scope: Scope| {
                let mut watermarks = expectation.peer_watermarks;
                watermarks[lagging_scope.get_index()] -= 1;
                closer.is_admissible(&view, descriptor, watermarks)
            };
            assert!(closer.is_admissible(&view, descriptor, expectation.peer_watermarks), "region {region_name}");
            assert!(!is_admissible_with_lag(Scope::Regional), "region {region_name}");
            assert_eq!(is_admissible_with_lag(Scope::Global), is_spanning, "region {region_name}");
        }
    }
}
