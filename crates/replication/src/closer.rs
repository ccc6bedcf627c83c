//! Decides when a stream must be closed, and by whom. A mistake here costs time, never a wrong answer.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{ReplicaId, StreamId, Timestamp};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::entry::Descriptor;
use crate::holder::HeldStreams;
use crate::message::{Ballot, CloseValue, Promise};
use crate::origin::Origin;
use crate::proposal::{Proposal, Quorum};
use crate::watermark::{Marks, Scope};

/// Separates the attempts of the holders, so that they rarely compete.
const PROPOSER_STAGGER: Micros = 150 * MILLISECOND;
/// How long another holder has to finish its ballot, or a live origin to close its own stream.
const COMPETITOR_TIMEOUT: Micros = 400 * MILLISECOND;
const RETRANSMIT_TIMEOUT: Micros = 200 * MILLISECOND;
/// How long a stream may hold back seals that this replica is ready for, in addition to a few ticks. Every seal waits for
/// the slowest origin, so this is what one failing machine can add to all of them.
const LAG_TIMEOUT: Micros = 300 * MILLISECOND;
/// The lag timeout when many streams lag, so that closing them would only add load, and for a region that another one admits.
const LONG_LAG_TIMEOUT: Micros = 2 * SECOND;

/// Why a stream must end.
#[derive(Clone, Copy, Debug)]
enum CloseReason {
    /// It has no batches, and its `Close` starts its region.
    Genesis,
    /// Its origin has restarted, or has stopped appending to it.
    Abandoned,
    OriginRemoved,
    OriginUnreachable,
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
    highest_round: u64,
}

/// What a healthy origin should show by the lag timeout after `taken_at`, by scope.
#[derive(Clone, Copy, Default)]
struct Expectation {
    taken_at: Micros,
    /// What this replica could show.
    marks: [Marks; 2],
    /// The highest watermarks that any reachable replica of the region expects.
    peer_watermarks: [Timestamp; 2],
}

#[derive(Default)]
pub(crate) struct Closer {
    candidates: BTreeMap<StreamId, Candidate>,
    /// Oldest first.
    expectations: VecDeque<Expectation>,
}

impl Closer {
    /// Returns the open streams that name this replica as a holder, and those whose holders are removed.
    pub fn list_open_streams(&self) -> impl Iterator<Item = &Descriptor> {
        self.candidates.values().map(|candidate| &candidate.descriptor)
    }

    /// Returns the newest expectation that is at least `age` old.
    fn find_expectation(&self, now: Micros, age: Micros) -> Expectation {
        self.expectations.iter().rfind(|expectation| expectation.taken_at + age <= now).copied().unwrap_or_default()
    }

    /// Whether the stream `descriptor`, whose origin has `watermarks`, would not be closed for lagging. Its mirrors
    /// judge that, and they may have entries that neither its origin nor this replica can get during a partition.
    pub fn is_admissible(&self, context: &Context, descriptor: Descriptor, watermarks: [Timestamp; 2]) -> bool {
        // Half of the timeout keeps an origin near the limit from being closed and admitted in turn.
        let age = if context.is_local(descriptor.stream.get_origin()) {
            get_lag_timeout(context, LAG_TIMEOUT) / 2
        } else {
            LONG_LAG_TIMEOUT
        };
        let expected = self.find_expectation(context.now, age).peer_watermarks;
        let is_reached = |scope: Scope| watermarks[scope.get_index()] >= expected[scope.get_index()];
        is_reached(Scope::Global) && (is_reached(Scope::Regional) || !context.is_local(descriptor.stream.get_origin()))
    }

    /// Returns the marks below which a stream is closed. The short timeout is for a few slow machines, not for overload.
    fn select_expected_marks(&self, context: &Context) -> [Marks; 2] {
        let recent = self.find_expectation(context.now, get_lag_timeout(context, LAG_TIMEOUT)).marks;
        let expected = recent[Scope::Global.get_index()];
        let counted = context.table.list_counted_streams(context.region, Scope::Global);
        let lagging_count = counted.filter(|(_, marks)| marks.meet(expected) != expected).count();
        let member_count = context.membership.get_region_members(context.region).len();
        if context.overload.is_overloaded() || lagging_count > member_count.div_ceil(16) {
            self.find_expectation(context.now, get_lag_timeout(context, LONG_LAG_TIMEOUT)).marks
        } else {
            recent
        }
    }

    fn sample_expectation(&mut self, context: &Context, is_current: bool) {
        if !is_current {
            return self.expectations.clear();
        }
        let timestamp = context.table.get_sealable_timestamp();
        let mut peer_watermarks = Scope::BOTH.map(|scope| context.get_watermark(scope));
        let marks = peer_watermarks.map(|watermark| Marks { timestamp, watermark: watermark.min(timestamp) });
        for (state, _) in context.table.list_counted_streams(context.region, Scope::Regional) {
            if context.is_running(state.descriptor.holders[0]) {
                peer_watermarks =
                    Scope::BOTH.map(|scope| state.get_watermark(scope).max(peer_watermarks[scope.get_index()]));
            }
        }
        let peer_watermarks = peer_watermarks.map(|watermark| watermark.min(timestamp));
        self.expectations.push_back(Expectation { taken_at: context.now, marks, peer_watermarks });
        let max_age = get_lag_timeout(context, LONG_LAG_TIMEOUT);
        while self.expectations.get(1).is_some_and(|next| next.taken_at + max_age <= context.now) {
            self.expectations.pop_front();
        }
    }

    fn update_candidates(&mut self, context: &Context, held: &HeldStreams) {
        // The streams of another region are this replica's concern only once that region has no member.
        let regions = (context.membership.list_regions())
            .filter(|&region| region == context.region || context.membership.get_region_members(region).is_empty());
        let known = regions.flat_map(|region| context.table.list_open_streams(region)).map(|state| state.descriptor);
        for descriptor in known.chain(held.list_streams().filter_map(|(_, stream)| stream.descriptor)) {
            let is_relevant = descriptor.find_holder(context.replica).is_some()
                || descriptor.holders.iter().any(|holder| !context.membership.is_member(holder.replica));
            if is_relevant && held.find_close(context, descriptor.stream).is_none() {
                self.candidates.entry(descriptor.stream).or_insert(Candidate {
                    descriptor,
                    first_seen_at: context.now,
                    suspected_at: None,
                    proposal: None,
                    next_attempt_at: 0,
                    highest_round: 0,
                });
            }
        }
        self.candidates.retain(|&stream, _| held.find_close(context, stream).is_none());
    }

    /// Starts, repeats or withholds a ballot for each stream that must end. `is_current` says whether this replica is
    /// caught up; one that is not lets others propose first, since its own stream becomes the successor.
    pub fn run_timers(&mut self, context: &mut Context, held: &HeldStreams, origin: &mut Origin, is_current: bool) {
        self.sample_expectation(context, is_current);
        self.update_candidates(context, held);
        let expected_marks = self.select_expected_marks(context);
        for candidate in self.candidates.values_mut() {
            let Some((reason, delay)) = candidate.find_close_reason(context, held, origin, expected_marks) else {
                candidate.suspected_at = None;
                continue;
            };
            let delay = context.overload.scale_timeout(delay + if is_current { 0 } else { COMPETITOR_TIMEOUT });
            let suspected_at = *candidate.suspected_at.get_or_insert(context.now);
            if context.now >= (suspected_at + delay).max(candidate.next_attempt_at) {
                candidate.attempt_close(context, held, origin, reason);
            }
        }
    }

    fn find_proposal(&mut self, stream: StreamId) -> Option<&mut Proposal> {
        self.candidates.get_mut(&stream)?.proposal.as_mut()
    }

    pub fn handle_promise(&mut self, context: &mut Context, source: ReplicaId, promise: Promise) {
        if let Some(proposal) = self.find_proposal(promise.stream) {
            proposal.handle_promise(context, source, promise);
        }
    }

    /// Returns the value if this vote decides it.
    pub fn handle_accepted(
        &mut self,
        context: &mut Context,
        source: ReplicaId,
        stream: StreamId,
        ballot: Ballot,
        is_certain: bool,
    ) -> Option<CloseValue> {
        let value = self.find_proposal(stream)?.handle_accepted(context, source, ballot, is_certain)?;
        self.candidates.remove(&stream);
        Some(value)
    }

    pub fn handle_rejected(&mut self, context: &mut Context, stream: StreamId, promised: Ballot) {
        let Some(candidate) = self.candidates.get_mut(&stream) else { return };
        candidate.highest_round = candidate.highest_round.max(promised.round);
        if candidate.proposal.take_if(|proposal| proposal.ballot < promised).is_some() {
            candidate.next_attempt_at = context.draw_deadline(context.overload.scale_timeout(COMPETITOR_TIMEOUT));
        }
    }
}

/// Returns `base_timeout` plus the time that the hops of a heartbeat take at the current load.
fn get_lag_timeout(context: &Context, base_timeout: Micros) -> Micros {
    context.overload.scale_timeout(base_timeout) + 4 * (context.get_broadcast_tick() + context.get_batch_interval())
}

impl Candidate {
    /// Returns why the stream must end and how long to wait before proposing, or `None` if it may stay open.
    fn find_close_reason(
        &self,
        context: &Context,
        held: &HeldStreams,
        origin: &Origin,
        expected: [Marks; 2],
    ) -> Option<(CloseReason, Micros)> {
        let descriptor = &self.descriptor;
        let stream_origin = descriptor.holders[0];
        if origin.get_descriptor().as_ref() == Some(descriptor) {
            return None;
        }
        let Some(rank) = descriptor.find_holder(context.replica) else {
            let is_orphaned = descriptor.holders.iter().all(|holder| !context.membership.is_member(holder.replica));
            let members =
                context.membership.get_region_members(context.membership.get_stream_region(descriptor.stream));
            // The successor must be in the stream's region, for as long as that region has a member.
            let is_eligible = members.is_empty() || members.contains(&context.replica);
            let delay = SECOND + PROPOSER_STAGGER * u64::from(context.replica.0 % 16);
            return (is_orphaned && is_eligible).then_some((CloseReason::OriginRemoved, delay));
        };
        let stagger = PROPOSER_STAGGER * rank.saturating_sub(1) as u64;
        if descriptor.is_genesis() || rank == 0 {
            let reason = if descriptor.is_genesis() { CloseReason::Genesis } else { CloseReason::Abandoned };
            return Some((reason, PROPOSER_STAGGER * rank as u64));
        }
        if !context.membership.is_member(stream_origin.replica) {
            return Some((CloseReason::OriginRemoved, stagger));
        }
        // The second mirror may have been unreachable when the stream opened, so it judges the origin's silence only once
        // it has heard from it. Otherwise a replica that is cut off from the origin alone would close each of its streams.
        let is_confirmed = context.detector.is_confirmed_since(stream_origin.replica, self.first_seen_at);
        let may_judge = descriptor.holders.contains(&context.get_identity()) && (rank == 1 || is_confirmed);
        match context.get_live_status(stream_origin.replica) {
            None if may_judge => {
                return Some((
                    CloseReason::OriginUnreachable,
                    stagger + if is_confirmed { 0 } else { COMPETITOR_TIMEOUT },
                ));
            }
            Some(status) if is_confirmed && status.incarnation != stream_origin.incarnation => {
                return Some((CloseReason::Abandoned, stagger));
            }
            Some(status) if is_confirmed && status.active_generation > descriptor.generation => {
                return Some((
                    CloseReason::Abandoned,
                    stagger + if status.is_leaving { 0 } else { COMPETITOR_TIMEOUT },
                ));
            }
            _ => {}
        }
        if held.get_stream(descriptor.stream).is_some_and(|stream| stream.is_fenced()) {
            return Some((CloseReason::Fenced, stagger));
        }
        let is_lagging = |(scope, expected): (Scope, Marks)| {
            context
                .table
                .get_counted_marks(descriptor.stream, scope)
                .is_some_and(|marks| marks.meet(expected) != expected)
        };
        // A stream that has just become counted needs a moment to show its marks.
        (may_judge && Scope::BOTH.into_iter().zip(expected).any(is_lagging))
            .then_some((CloseReason::Lagging, stagger + COMPETITOR_TIMEOUT))
    }

    /// Returns the quorum that the reachable acceptors can form.
    fn find_reachable_quorum(&self, context: &Context) -> Option<Quorum> {
        let holders = self.descriptor.holders;
        let voters = holders
            .iter()
            .filter(|holder| context.get_live_status(holder.replica).is_some_and(|status| status.can_vote));
        let votes = voters.map(|&holder| (holder.replica, context.is_running(holder))).collect();
        // One of three holders may vote without a working log.
        let are_all_live = holders.iter().all(|holder| context.is_live(holder.replica));
        if Quorum::Holders.is_reached(context, &self.descriptor, &votes) || (are_all_live && votes.len() == 2) {
            return Some(Quorum::Holders);
        }
        let is_member = |replica| context.membership.is_member(replica);
        let are_survivors_live =
            holders.iter().all(|holder| votes.contains_key(&holder.replica) || !is_member(holder.replica));
        are_survivors_live.then_some(Quorum::AllMembers)
    }

    fn attempt_close(&mut self, context: &mut Context, held: &HeldStreams, origin: &mut Origin, reason: CloseReason) {
        let Some(quorum) = self.find_reachable_quorum(context) else { return };
        let may_vote = context.status.can_vote && held.is_acceptor(&self.descriptor, quorum == Quorum::AllMembers);
        // A leaving replica has no stream to offer as the successor.
        if !may_vote || context.status.is_leaving {
            return;
        }
        let slowdown = if quorum == Quorum::AllMembers { 5 } else { 1 };
        let [competitor_timeout, retransmit_timeout] =
            [COMPETITOR_TIMEOUT, RETRANSMIT_TIMEOUT].map(|timeout| context.overload.scale_timeout(slowdown * timeout));
        if self
            .proposal
            .as_ref()
            .is_none_or(|proposal| proposal.quorum != quorum || proposal.ballot.proposer != context.get_identity())
        {
            let promise = held.get_stream(self.descriptor.stream).map(|stream| (stream.promised, stream.promised_at));
            let (promised, promised_at) = promise.unwrap_or_default();
            let is_contested = promised.round > 0 && promised.proposer.replica != context.replica;
            if is_contested && context.now < promised_at + 2 * competitor_timeout && self.next_attempt_at < promised_at
            {
                self.next_attempt_at = context.draw_deadline(competitor_timeout);
                return;
            }
            self.highest_round = self.highest_round.max(promised.round) + 1;
            let ballot = Ballot { round: self.highest_round, proposer: context.get_identity() };
            let successor =
                context.is_local(self.descriptor.stream.get_origin()).then(|| self.select_successor(context, origin));
            tracing::debug!(stream = ?self.descriptor.stream, ?reason, ?ballot, ?quorum, "proposing to close a stream");
            self.proposal = Some(Proposal::new(ballot, quorum, self.descriptor, successor));
        }
        self.next_attempt_at = context.now + retransmit_timeout;
        self.proposal.iter().for_each(|proposal| proposal.send_requests(context));
    }

    /// Returns the current stream, after opening one of a greater generation if necessary.
    fn select_successor(&self, context: &mut Context, origin: &mut Origin) -> Descriptor {
        let current = origin.get_descriptor().filter(|current| current.generation > self.descriptor.generation);
        current.unwrap_or_else(|| origin.open_stream(context, self.descriptor.generation))
    }
}
