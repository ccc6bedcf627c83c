//! Removes replicas. Removal is not a catalog change, because it must work while seals are stuck.
//!
//! An unreachable replica may still run, and commit batches that this replica has never heard of. Each such batch is
//! also in the log of a *witness*: a member of another failure group of its region. A removal without loss therefore
//! checks twice that every witness answers, and that what they have logged has two copies on the remaining disks. The
//! first check decides the removal. The second shows that every witness has logged it, and has committed nothing more.
//!
//! A witness may have lost its log, so it counts only once it has caught up, and what it has applied must be copied too.
//! The removal is refused if this replica or a witness knows of an `UnverifiedLoss` whose survivor is the one that leaves,
//! unless the running process of the lost replica has copied the survivor's log, or another member knows that it is intact.
//!
//! The witnesses set a `Fence` for the first check, which therefore confirms that nothing is lost. Without every fence,
//! only the process of the first check can confirm that, so its second check outlives the request.

use std::collections::BTreeSet;

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode, Frontier, ReplicaId};
use latchdb_replication::{Micros, SECOND};
use latchdb_stream::{Descriptor, LogId};
use rand_chacha::ChaCha8Rng;

use crate::interface::RequestId;
use crate::membership::fences::{Fence, Fences, is_witness};
use crate::membership::leaver_poll::{LeaverPoll, LeaverReport};
use crate::membership::peer_reports::ReportCollector;
use crate::membership::region_departure::{
    checkpoint_drained_updates, find_other_region, find_unclosed_drained_stream,
};
use crate::outbox::Outbox;
use crate::recovery::disk_losses::{DiskLossTracker, UnverifiedLoss};
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::{PeerMessage, PeerReport};

/// Seals count as stuck once one catalog proposal has been undecided for this long, which is within `REQUEST_TIMEOUT`.
const STUCK_PROPOSAL_TIMEOUT: Micros = 3 * SECOND;
/// A declaration waits this long for the reports of the members that seem reachable.
const LEAVER_REPORT_TIMEOUT: Micros = SECOND;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Nothing has changed yet.
    FirstCheck,
    /// The first check starts again, with fences, once every witness seems reachable. Nothing else has changed yet.
    FencedCheck,
    /// The removal takes effect once a member has its confirmation on disk.
    Confirmed,
    SecondCheck,
    /// Both checks have passed. The next stop must not leave the region without a majority.
    VoterChange,
    /// The members of a drained region stay until its updates are in two checkpoints here. Then they count as destroyed.
    Drained,
    /// Nothing has changed yet. A declaration waits until no member reaches the replicas.
    Declaration {
        report_deadline: Micros,
    },
    /// The disks are declared destroyed, and the response waits until the removal, and what the reachable members have
    /// applied, are on two disks.
    Destroyed,
}

struct PendingRemoval {
    /// `None` once the request has timed out.
    id: Option<RequestId>,
    replicas: Vec<ReplicaId>,
    phase: Phase,
    deadline: Micros,
    /// Whether it has passed the first check in this process, and the second is to confirm it. `replicas` may otherwise
    /// have been declared destroyed with the last copy of an update, which no second check reveals.
    can_confirm: bool,
    /// When the report of a witness was last missing. The check ends `REQUEST_TIMEOUT` later.
    witness_awaited_at: Micros,
    collector: ReportCollector,
    leaver_poll: LeaverPoll,
    /// The join of what this replica and the witnesses have logged, committed or not, and what those have applied.
    logged: Frontier,
    /// What this replica and the witnesses have known of during the request.
    losses: BTreeSet<UnverifiedLoss>,
    /// The members that have answered at all. Of another region, only a few are probed.
    responders: BTreeSet<ReplicaId>,
    /// The catalog version whose successor is undecided, and since when.
    undecided_since: Option<(u32, Micros)>,
}

pub(crate) struct Removals {
    pending: Vec<PendingRemoval>,
    pub loss_tracker: DiskLossTracker,
    pub fences: Fences,
    random: ChaCha8Rng,
}

impl Removals {
    pub fn new(loss_tracker: DiskLossTracker, fences: Fences, random: ChaCha8Rng) -> Removals {
        Removals { pending: Vec::new(), loss_tracker, fences, random }
    }

    pub fn submit_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        names: Vec<String>,
        is_destroyed: bool,
    ) {
        let replicas = match validate_request(state, &names, is_destroyed) {
            Ok(replicas) => replicas,
            Err(error) => return outbox.send_admin_response(id, Err(error)),
        };
        let has_member = replicas.iter().any(|&replica| state.get_membership().is_member(replica));
        let phase = if is_destroyed && has_member && needs_leaver_reports(state, &replicas) {
            Phase::Declaration { report_deadline: state.get_time() + LEAVER_REPORT_TIMEOUT }
        } else if is_destroyed {
            state.remove_members(&replicas);
            Phase::Destroyed
        } else if has_member {
            Phase::FirstCheck
        } else {
            Phase::SecondCheck
        };
        self.start_removal(state, id, replicas, phase);
    }

    pub fn remove_region(&mut self, state: &ReplicatedState, id: RequestId, name: &str) -> Result<(), CommandError> {
        let replicas = state.get_membership().get_region_members(find_other_region(state, name)?).to_vec();
        if !replicas.iter().all(|&replica| state.get_catalog().is_drained(replica)) {
            return Err(CommandError::new(ErrorCode::Refused, format!("region {name:?} is not drained")));
        }
        self.start_removal(state, id, replicas, Phase::Drained);
        Ok(())
    }

    fn start_removal(&mut self, state: &ReplicatedState, id: RequestId, replicas: Vec<ReplicaId>, phase: Phase) {
        let collector = match phase {
            Phase::Drained => ReportCollector::new(&mut self.random, |report| report.has_drained_updates),
            _ => create_collector(&mut self.random),
        };
        let deadline = state.get_time() + REQUEST_TIMEOUT;
        let logged = state.get_replicator().get_held_streams().get_lengths();
        let (losses, responders, undecided_since) = Default::default();
        self.pending.push(PendingRemoval {
            id: Some(id),
            replicas,
            phase,
            deadline,
            can_confirm: false,
            witness_awaited_at: state.get_time(),
            leaver_poll: LeaverPoll::new(collector.get_id()),
            collector,
            logged,
            losses,
            responders,
            undecided_since,
        });
    }

    pub fn send_report(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        source: ReplicaId,
        id: u64,
        removed: &[ReplicaId],
    ) {
        state.remove_members(removed);
        self.loss_tracker.observe_members(state);
        let report = PeerReport {
            frontier: state.get_replicator().is_serving().then(|| state.get_visible_frontier()),
            are_removals_durable: state.get_replicator().are_removals_durable(),
            log_lengths: state.get_replicator().get_held_streams().get_lengths(),
            is_awaiting_copies: state.get_replicator().is_awaiting_copies(),
            has_drained_updates: state.is_local(source) && checkpoint_drained_updates(state),
            losses: self.loss_tracker.list_losses(),
            newest_wire_version: state.get_supported_wire_versions().newest,
        };
        outbox.send_message(state, source, PeerMessage::Report { id, report });
    }

    /// Sets `fence`, and reports once it is on disk. A replica that runs is not fenced, and the losses that concern a removed
    /// one are forgotten, so neither gets a report.
    pub fn handle_fence_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        source: ReplicaId,
        id: u64,
        removed: &[ReplicaId],
        fence: Fence,
    ) {
        state.remove_members(removed);
        if fence.is_valid(state)
            && state.get_membership().is_member(fence.leaver)
            && state.get_replicator().is_reachable(fence.leaver) != Some(true)
            && self.fences.set_fence(state, &mut self.random, fence)
        {
            self.send_report(state, outbox, source, id, removed);
        }
    }

    /// Answers a `PeerMessage::RequestLiftPermit` with the permit, with the confirmation of the removal, or not at all.
    pub fn send_lift_permit(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        source: ReplicaId,
        id: u64,
        fence: Fence,
    ) {
        if self.loss_tracker.confirmed_removals.replicas.contains(&fence.leaver) {
            self.loss_tracker.confirmed_removals.send_reply(state, outbox, source, fence.leaver);
        } else if fence.is_valid(state)
            && may_lift_fence(state, &self.pending, &self.loss_tracker, fence)
            && self.fences.poll_coordinator(state, outbox, fence)
        {
            let incarnation = state.get_replicator().get_incarnation();
            outbox.send_message(state, source, PeerMessage::PermitLift { id, incarnation });
        }
    }

    /// The fences must count the loss of the previous log of `peer` before its new log commits updates.
    pub fn confirm_registration(&self, state: &ReplicatedState, outbox: &mut Outbox, peer: ReplicaId, log_id: LogId) {
        if self.fences.is_synced() {
            self.loss_tracker.confirm_registration(state, outbox, peer, log_id);
        }
    }

    pub fn send_leaver_report(
        &self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        source: ReplicaId,
        id: u64,
        leavers: &[ReplicaId],
    ) {
        let report = LeaverReport::new(state, &self.loss_tracker, leavers);
        outbox.send_message(state, source, PeerMessage::ReportLeavers { id, report });
    }

    pub fn handle_leaver_report(&mut self, source: ReplicaId, id: u64, report: LeaverReport) {
        if let Some(removal) = self.pending.iter_mut().find(|removal| removal.leaver_poll.get_id() == id) {
            removal.leaver_poll.handle_report(source, report);
        }
    }

    pub fn handle_report(
        &mut self,
        state: &ReplicatedState,
        source: ReplicaId,
        collector_id: u64,
        report: &PeerReport,
    ) {
        for removal in &mut self.pending {
            removal.responders.insert(source);
            if removal.phase == Phase::Destroyed && report.is_awaiting_copies {
                continue;
            }
            if removal.collector.is_expected(source, collector_id, report) && removal.is_witness(state, source) {
                if (removal.can_confirm || removal.is_in_first_check())
                    && !self.loss_tracker.has_reported_losses(state, source)
                {
                    continue;
                }
                let member_count = state.get_catalog().get_members().len();
                removal.losses.extend(report.losses.iter().filter(|loss| usize::from(loss.lost.0) < member_count));
                match &report.frontier {
                    Some(applied) => {
                        let local =
                            applied.get_positions().iter().filter(|position| state.is_local(position.0.get_origin()));
                        removal.logged.join(&local.chain(report.log_lengths.get_positions()).copied().collect());
                    }
                    None if removal.phase == Phase::Destroyed => {}
                    None => continue,
                }
            }
            removal.collector.handle_report(source, collector_id, report);
        }
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.fences.end_fences(state, &mut self.loss_tracker);
        self.loss_tracker.run_timers(state, outbox);
        self.loss_tracker.apply_stored_confirmations(state);
        let lost_peers = self.loss_tracker.take_lost_peers();
        self.fences.record_lost_logs(state.get_membership(), &lost_peers);
        self.pending.retain_mut(|removal| {
            // A witness that has lost its log before its second report may have committed batches with the removed replica.
            let is_unchecked =
                |&peer: &ReplicaId| removal.is_witness(state, peer) && !removal.collector.has_report(peer);
            if removal.can_confirm
                && let Some(witness) = lost_peers.iter().copied().find(is_unchecked)
            {
                self.loss_tracker.record_lost_pair(removal.replicas[0], witness);
            }
            removal.losses.extend(self.loss_tracker.list_losses());
            let previous_phase = removal.phase;
            let result = removal.advance_removal(state, &mut self.fences, &mut self.random);
            if removal.phase == Phase::Confirmed && previous_phase != Phase::Confirmed {
                self.loss_tracker.confirmed_removals.announce_removal(state, outbox, removal.replicas[0]);
            }
            if !removal.list_missing_witnesses(state).is_empty() {
                removal.witness_awaited_at = state.get_time();
            }
            let response = match result {
                Ok(()) => {
                    if removal.phase == Phase::SecondCheck {
                        self.loss_tracker.confirm_removal(state, &removal.replicas);
                        let mut peers = state.get_membership().get_region_members(state.get_region()).to_vec();
                        peers.retain(|&peer| peer != state.get_id());
                        for &removed in removal.replicas.iter().filter(|_| removal.can_confirm) {
                            self.loss_tracker.confirmed_removals.announce_removal(state, outbox, removed);
                        }
                        outbox.multicast_message(state, peers, &PeerMessage::ConfirmRemoval(removal.replicas.clone()));
                        (removal.phase, removal.can_confirm) = (Phase::VoterChange, false);
                        return removal.id.is_some();
                    }
                    let describe = |&replica| format!("removed replica {}", state.get_member_name(replica));
                    let mut lines = Vec::from_iter(removal.replicas.iter().map(describe));
                    if removal.phase == Phase::VoterChange && state.get_replicator().is_awaiting_voter_change() {
                        lines.push("seals are stuck, so it counts as a failed replica until they resume".to_owned());
                    }
                    Ok(AdminResponse::Done(lines))
                }
                Err(_) if state.get_time() < removal.deadline => {
                    removal.send_requests(state, outbox, &self.loss_tracker);
                    return true;
                }
                Err(reason) if removal.is_in_first_check() || matches!(removal.phase, Phase::Declaration { .. }) => {
                    Err(CommandError::new(ErrorCode::Refused, reason))
                }
                Err(reason) => {
                    let message =
                        format!("the removal has begun, but {reason}. Keep the disks, and repeat the request");
                    Err(CommandError::new(ErrorCode::Unknown, message))
                }
            };
            if let Some(id) = removal.id.take() {
                outbox.send_admin_response(id, response);
            }
            removal.deadline = removal.witness_awaited_at + REQUEST_TIMEOUT;
            removal.can_confirm && state.get_time() < removal.deadline
        });
        let unconfirmed = self.pending.iter().filter(|removal| removal.can_confirm);
        self.loss_tracker.confirmed_removals.pending =
            unconfirmed.flat_map(|removal| removal.replicas.iter().copied()).collect();
        let may_lift = |state: &_, fence| may_lift_fence(state, &self.pending, &self.loss_tracker, fence);
        self.fences.run_timers(state, outbox, &mut self.random, may_lift);
    }
}

/// Whether this replica has no confirmation of the removal for which `fence` was set, and is not checking it.
fn may_lift_fence(
    state: &ReplicatedState,
    pending: &[PendingRemoval],
    tracker: &DiskLossTracker,
    fence: Fence,
) -> bool {
    state.get_membership().is_member(fence.leaver)
        && !tracker.confirmed_removals.replicas.contains(&fence.leaver)
        && !pending.iter().any(|removal| removal.phase == Phase::FencedCheck && removal.replicas == [fence.leaver])
}

fn create_collector(random: &mut ChaCha8Rng) -> ReportCollector {
    ReportCollector::new(random, |report| report.are_removals_durable)
}

impl PendingRemoval {
    fn send_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox, tracker: &DiskLossTracker) {
        let mut members = state.get_membership().list_members().collect::<Vec<_>>();
        match self.phase {
            Phase::Declaration { .. } | Phase::Confirmed => {}
            Phase::FencedCheck => {
                self.collector.send_fence_requests(state, outbox, Fence::new(state, self.replicas[0]))
            }
            _ => self.collector.send_requests(state, outbox),
        }
        if !matches!(self.phase, Phase::Declaration { .. }) {
            let is_blocked = self.is_in_first_check() && self.list_blocking_losses(state).next().is_some();
            members.retain(|&member| is_blocked && state.is_local(member));
        }
        self.leaver_poll.send_queries(state, outbox, tracker, &self.replicas, members);
    }

    fn is_in_first_check(&self) -> bool {
        matches!(self.phase, Phase::FirstCheck | Phase::FencedCheck)
    }

    fn begin_check(&mut self, state: &ReplicatedState, random: &mut ChaCha8Rng, phase: Phase) {
        self.logged.join(&state.get_replicator().get_held_streams().get_lengths());
        (self.phase, self.collector) = (phase, create_collector(random));
    }

    /// Fails with what the removal waits for.
    fn advance_removal(
        &mut self,
        state: &mut ReplicatedState,
        fences: &mut Fences,
        random: &mut ChaCha8Rng,
    ) -> Result<(), String> {
        let version = state.get_catalog().get_version();
        let unchanged = self.undecided_since.filter(|&(previous_version, _)| previous_version == version);
        self.undecided_since = state.has_catalog_proposal().then(|| unchanged.unwrap_or((version, state.get_time())));
        if self.phase == Phase::VoterChange {
            return self.check_votes(state);
        }
        if self.phase == Phase::Drained {
            if let Some(open) = find_unclosed_drained_stream(state) {
                let names =
                    Vec::from_iter(open.descriptor.list_replicas().into_iter().map(|id| state.get_member_name(id)));
                return Err(format!("the stream that {} hold is not closed yet", names.join(", ")));
            }
            let has_second_copy =
                state.get_membership().spans_failure_groups(state.get_id(), |peer| self.collector.has_report(peer));
            if !(checkpoint_drained_updates(state) && has_second_copy) {
                return Err(
                    "two failure groups of this region have not yet checkpointed the drained updates".to_owned()
                );
            }
            state.remove_members(&self.replicas);
            (self.phase, self.collector) = (Phase::Destroyed, create_collector(random));
        }
        if let Phase::Declaration { report_deadline } = self.phase {
            check_unreached(state, &self.replicas, |replica| self.leaver_poll.find_peer_that_reaches(replica))?;
            if state.get_time() < report_deadline && !self.leaver_poll.have_reachable_members_reported(state) {
                return Err("the members have not yet reported whether they reach those replicas".to_owned());
            }
            state.remove_members(&self.replicas);
            self.phase = Phase::Destroyed;
        }
        if self.is_in_first_check() {
            self.run_first_check(state, fences, random)?;
        }
        if self.phase == Phase::Confirmed {
            if state.get_membership().is_member(self.replicas[0]) {
                return Err("no member has stored its confirmation yet".to_owned());
            }
            self.begin_check(state, random, Phase::SecondCheck);
        }
        if self.phase == Phase::SecondCheck {
            self.check_copies(state)?;
        }
        self.check_durability(state)?;
        if self.phase == Phase::Destroyed {
            self.check_survivors(state)?;
            self.check_closes(state)?;
        }
        Ok(())
    }

    fn run_first_check(
        &mut self,
        state: &mut ReplicatedState,
        fences: &mut Fences,
        random: &mut ChaCha8Rng,
    ) -> Result<(), String> {
        let leaver = self.replicas[0];
        if !state.get_membership().is_member(leaver) {
            self.begin_check(state, random, Phase::SecondCheck);
            return Ok(());
        }
        let is_reachable = |peer: &ReplicaId| state.get_replicator().find_incarnation(*peer).is_some();
        if self.phase == Phase::FirstCheck && self.list_missing_witnesses(state).iter().all(is_reachable) {
            check_stopped(state, leaver)?;
            self.begin_check(state, random, Phase::FencedCheck);
        }
        let is_fenced = self.phase == Phase::FencedCheck;
        let has_own_fence = is_fenced && fences.set_fence(state, random, Fence::new(state, leaver));
        self.check_copies(state)?;
        self.check_losses(state)?;
        check_stopped(state, leaver)?;
        if is_fenced && !has_own_fence {
            return Err("the disk of this replica has not completed a write".to_owned());
        }
        let registrars = self.list_unfenced_registrars(state);
        if is_fenced && registrars.is_empty() {
            self.phase = Phase::Confirmed;
            return Ok(());
        }
        let mut registrars = registrars.into_iter().filter(|_| is_fenced);
        if let Some(peer) = registrars.find(|&peer| state.get_replicator().find_incarnation(peer).is_some()) {
            return Err(format!("no answer came from {}", state.get_member_name(peer)));
        }
        state.remove_members(&self.replicas);
        self.begin_check(state, random, Phase::SecondCheck);
        self.can_confirm = true;
        Ok(())
    }

    /// Returns the members of the leaver's failure group that have not reported, if a witness with a new log could register at
    /// those and the leaver alone. No fence would then count the loss of its previous log.
    fn list_unfenced_registrars(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        let (membership, leaver) = (state.get_membership(), self.replicas[0]);
        let mut peers = self.collector.list_missing_peers(state);
        peers.retain(|&peer| peer != leaver && state.is_local(peer) && membership.is_same_failure_group(peer, leaver));
        let members = membership.get_region_members(state.get_region());
        let can_register = |&witness: &ReplicaId| {
            let is_included = |member| member == witness || member == leaver || peers.contains(&member);
            membership.is_majority_of_members(state.get_region(), is_included)
        };
        // The members of a smaller failure group have greater shares of its vote, so every witness needs its own check.
        let is_any_unnoticed = members.iter().filter(|&&member| self.is_witness(state, member)).any(can_register);
        if is_any_unnoticed { peers } else { Vec::new() }
    }

    /// Closed keys accept a replay only after the lossy `Close`, on which every member votes.
    fn check_closes(&self, state: &ReplicatedState) -> Result<(), String> {
        let membership = state.get_membership();
        let has_destroyed_pair = |descriptor: &Descriptor| {
            let removed = descriptor.list_known_holders().filter(|holder| !membership.is_member(holder.replica));
            let removed = Vec::from_iter(removed.map(|holder| holder.replica));
            removed.len() >= 2 && removed.iter().any(|replica| self.replicas.contains(replica))
        };
        let mut streams = membership.list_regions().flat_map(|region| state.get_table().list_open_streams(region));
        if !streams.any(|open| has_destroyed_pair(&open.descriptor)) {
            return Ok(());
        }
        let missing =
            Vec::from_iter(self.collector.list_missing_peers(state).into_iter().map(|id| state.get_member_name(id)));
        Err(if missing.is_empty() {
            "the streams of the destroyed replicas are not closed yet".to_owned()
        } else {
            format!(
                "lost updates can be replayed only once every member has answered: start {}, or declare them destroyed too",
                missing.join(", ")
            )
        })
    }

    /// A voter change needs seals, and a removal must succeed without them.
    fn check_votes(&self, state: &mut ReplicatedState) -> Result<(), String> {
        let may_seals_be_stuck = state.list_unaccepted_losses().next().is_some()
            || self.undecided_since.is_some_and(|(_, since)| state.get_time() >= since + STUCK_PROPOSAL_TIMEOUT);
        if state.get_replicator().is_awaiting_voter_change() && !may_seals_be_stuck {
            return Err("the remaining replicas have not yet checkpointed, and taken over its vote".to_owned());
        }
        Ok(())
    }

    fn list_blocking_losses(&self, state: &ReplicatedState) -> impl Iterator<Item = UnverifiedLoss> {
        let losses = self.losses.iter().copied().filter(|loss| self.replicas.contains(&loss.survivor));
        losses.filter(|&loss| !self.leaver_poll.is_loss_repaired(state, loss))
    }

    fn check_losses(&self, state: &ReplicatedState) -> Result<(), String> {
        let Some(loss) = self.list_blocking_losses(state).next() else { return Ok(()) };
        let [survivor, lost] = [loss.survivor, loss.lost].map(|replica| state.get_member_name(replica));
        Err(format!(
            "{survivor} may have the last copy of updates that it acknowledged together with {lost}, whose log has \
             since been lost or removed: run it until 10 s after `replica check-restart` passes, or declare its disk \
             destroyed"
        ))
    }

    /// A survivor may have an update of the destroyed replicas in memory only.
    fn check_survivors(&self, state: &ReplicatedState) -> Result<(), String> {
        let replicator = state.get_replicator();
        let is_running = |peer: &ReplicaId| replicator.is_reachable(*peer).unwrap_or(self.responders.contains(peer));
        let awaited = (replicator.is_awaiting_copies().then_some(state.get_id()))
            .or_else(|| self.collector.list_missing_peers(state).into_iter().find(is_running));
        let Some(name) = awaited.map(|replica| state.get_member_name(replica)) else { return Ok(()) };
        Err(format!("what {name} has applied is not yet known to be on disk in two failure groups"))
    }

    fn is_witness(&self, state: &ReplicatedState, peer: ReplicaId) -> bool {
        self.replicas.iter().any(|&replica| is_witness(state.get_membership(), replica, peer))
    }

    fn list_missing_witnesses(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        self.collector.list_missing_peers(state).into_iter().filter(|&peer| self.is_witness(state, peer)).collect()
    }

    fn check_copies(&self, state: &mut ReplicatedState) -> Result<(), String> {
        let missing_witnesses = self.list_missing_witnesses(state);
        if !missing_witnesses.is_empty() {
            let names = Vec::from_iter(missing_witnesses.iter().map(|&peer| state.get_member_name(peer))).join(", ");
            return Err(format!(
                "no answer came from {names}, which may have acknowledged updates together with the replica that \
                 leaves: let them start, reconnect and catch up, or declare their disks destroyed"
            ));
        }
        if let Some((stream, _)) = self.logged.get_positions().iter().find(|&&position| !state.is_decided(position)) {
            return Err(format!(
                "this replica has not yet applied all that its region has logged, in a stream of {}. If that lasts, a \
                 stopped replica holds an open stream that cannot close without it: start it, or declare its disk destroyed",
                state.get_member_name(stream.get_origin())
            ));
        }
        if !state.has_two_copies_without(&self.replicas) {
            return Err("the remaining replicas do not yet have two copies of every update".to_owned());
        }
        Ok(())
    }

    /// The removal must be logged here and in another failure group, if the cluster still has one.
    fn check_durability(&self, state: &ReplicatedState) -> Result<(), String> {
        let membership = state.get_membership();
        let is_independent = |&peer: &ReplicaId| {
            !state.is_local(peer) || membership.get_failure_group(peer) != membership.get_failure_group(state.get_id())
        };
        let mut peers = membership.list_members().filter(is_independent).peekable();
        let is_durable = state.get_replicator().are_removals_durable()
            && (peers.peek().is_none() || peers.any(|peer| self.collector.has_report(peer)));
        if is_durable { Ok(()) } else { Err("it is not yet logged in two failure groups".to_owned()) }
    }
}

/// A single replica that no member of its region reaches commits nothing, which the probes of that region show at once.
fn needs_leaver_reports(state: &ReplicatedState, replicas: &[ReplicaId]) -> bool {
    let (region, replicator) = (state.get_region(), state.get_replicator());
    let is_isolated = matches!(*replicas, [replica] if state.is_local(replica)
        && state.list_reachable_members(region).len() + 1 == state.get_membership().get_region_members(region).len()
        && replicator.find_peer_that_may_reach(replica).is_none());
    !is_isolated
}

/// This replica's own links to `replicas` may be broken, so `find_peer` returns another member that reaches one.
fn check_unreached(
    state: &ReplicatedState,
    replicas: &[ReplicaId],
    find_peer: impl Fn(ReplicaId) -> Option<ReplicaId>,
) -> Result<(), String> {
    for &replica in replicas.iter().filter(|&&replica| state.get_membership().is_member(replica)) {
        if let Some(peer) = find_peer(replica) {
            let [name, peer_name] = [replica, peer].map(|member| state.get_member_name(member));
            return Err(format!("replica {name:?} is running, according to {peer_name}; stop it first"));
        }
    }
    Ok(())
}

/// Repeats the checks of the request, since another removal may have taken effect meanwhile.
fn check_stopped(state: &ReplicatedState, leaver: ReplicaId) -> Result<(), String> {
    check_unreached(state, &[leaver], |replica| state.get_replicator().find_peer_that_may_reach(replica))?;
    check_removable(state, leaver, false)
}

fn validate_request(
    state: &ReplicatedState,
    names: &[String],
    is_destroyed: bool,
) -> Result<Vec<ReplicaId>, CommandError> {
    let find_member = |name: &String| {
        let member = state.get_catalog().find_member(name);
        member.ok_or_else(|| CommandError::new_malformed(format!("no replica is named {name:?}")))
    };
    let replicas: Vec<ReplicaId> = names.iter().map(find_member).collect::<Result<_, _>>()?;
    // The last survivor of a region cannot catch up until the destroyed replicas are removed.
    let may_remove = state.get_replicator().is_serving() || (is_destroyed && state.get_replicator().has_probed_peers());
    if !may_remove {
        return Err(CommandError::new(ErrorCode::Refused, "this replica is catching up"));
    }
    for &replica in &replicas {
        check_removable(state, replica, is_destroyed)
            .map_err(|reason| CommandError::new(ErrorCode::Refused, reason))?;
    }
    Ok(replicas)
}

/// Unless its disk is declared destroyed, no open stream may depend on `replica`, and three failure groups must remain.
fn check_removable(state: &ReplicatedState, replica: ReplicaId, is_destroyed: bool) -> Result<(), String> {
    let (membership, name) = (state.get_membership(), state.get_member_name(replica));
    let (region, is_member) = (membership.get_region(replica), membership.is_member(replica));
    if is_member && state.get_replicator().is_reachable(replica) == Some(true) {
        return Err(format!("replica {name:?} is running; stop it first"));
    }
    let needs_its_region = !is_destroyed || (is_member && !state.list_reachable_members(region).is_empty());
    if region != state.get_region() && needs_its_region {
        if membership.is_spanning(replica) {
            let peers = state.list_reachable_members(region).into_iter().map(|peer| state.get_member_name(peer));
            return Err(format!(
                "only another spanning member can tell whether {name:?} is running: send the request to one of {:?}",
                Vec::from_iter(peers)
            ));
        }
        return Err(format!(
            "send the request to a replica in the region of {name:?}, which can tell whether it is running"
        ));
    }
    if is_destroyed || !is_member {
        return Ok(());
    }
    if membership.list_failure_groups(region).iter().filter(|group| **group != [replica]).count() < 3 {
        return Err(format!("without {name:?} its region would have fewer than 3 failure groups; add a replica first"));
    }
    let mut open_streams = state.get_table().list_open_streams(region);
    if open_streams.any(|stream| stream.descriptor.list_known_holders().any(|holder| holder.replica == replica)) {
        return Err(format!(
            "replica {name:?} still holds an open stream; retry shortly, or declare its disk destroyed"
        ));
    }
    Ok(())
}
