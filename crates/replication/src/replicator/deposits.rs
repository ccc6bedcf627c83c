//! Routes the messages of a `Deposit`.

use latchdb_command::ReplicaId;
use latchdb_stream::{Holder, LogId, ProcessTag};
use rand::RngExt;

use super::Replicator;
use crate::clock::Micros;
use crate::failure_detection::health::RESPONSE_TIMEOUT;
use crate::message::Message;
use crate::truncation::deposit::{Deposit, ReturnedDeposits};

#[derive(Default)]
pub(super) struct DepositState {
    /// Whether the active wire version has deposits.
    pub is_enabled: bool,
    /// When this process began to stop.
    leaving_since: Option<Micros>,
    /// The deposit of this process, which is stopping, and the witnesses that have not been sent it.
    outgoing: Option<(Deposit, Vec<ReplicaId>)>,
    /// The tag for the reserved incarnation, until the caller has tried to store it. The deposit is not sent before.
    unstored_tag: Option<ProcessTag>,
    returned: ReturnedDeposits,
    /// The incarnation that this process had before it took the reserved one. Further witnesses still answer that.
    initial_incarnation: Option<u64>,
}

impl Replicator {
    /// Call it at each timer run, since a peer may fail or begin to stop during the handover.
    pub(super) fn begin_deposit(&mut self) {
        if self.view.status.is_leaving {
            self.deposits.leaving_since.get_or_insert(self.view.now);
        }
        if self.view.status.is_leaving
            && self.deposits.is_enabled
            && self.deposits.outgoing.is_none()
            && self.catch_up.is_caught_up()
            && let Some(deposit) = Deposit::create_if_needed(&self.view, self.catch_up.is_voter(), self.random.random())
        {
            self.catch_up.has_deposited_vote = true;
            self.deposits.outgoing = Some((deposit.clone(), deposit.witnesses));
            self.deposits.unstored_tag = Some(ProcessTag::from_random_bits(self.random.random()));
            // Such a process has failed to write that file or its log.
            if !self.view.status.can_vote || ProcessTag::from_incarnation(self.view.status.incarnation).is_none() {
                self.handle_tag_write(false);
            }
        }
    }

    /// Returns the contents for the file of the log ID, if a deposit or a renewal waits for them. Then call `handle_tag_write`.
    pub fn find_unstored_tags(&self) -> Option<(LogId, Vec<ProcessTag>)> {
        let tag = self.deposits.unstored_tag.or(self.renewal.unstored_tag);
        let tags = tag.map(|tag| [&self.disk.history.process_tags[..], &[tag]].concat());
        tags.map(|tags| (LogId::from_incarnation(self.view.status.incarnation), tags))
    }

    /// If the tag `is_stored`, the reserved incarnation has it, so that its streams reveal an older copy of this disk.
    pub fn handle_tag_write(&mut self, is_stored: bool) {
        self.finish_renewal(is_stored && self.deposits.unstored_tag.is_none());
        let (Some(tag), Some((deposit, _))) = (self.deposits.unstored_tag.take(), &mut self.deposits.outgoing) else {
            return;
        };
        if is_stored {
            self.disk.history.add_process(tag);
            deposit.reserved_incarnation =
                LogId::from_incarnation(deposit.reserved_incarnation).create_tagged_incarnation(tag);
        }
        self.outbox.multicast_message(deposit.witnesses.clone(), Message::RequestProbe);
    }

    /// Whether a reachable witness has not been sent the deposit of this process, or one may yet be needed: while a member is
    /// down, an origin whose mirror has just stopped may name this process before it learns that this is stopping too.
    pub(super) fn is_deposit_pending(&self) -> bool {
        let is_recent = self.deposits.leaving_since.is_some_and(|since| self.view.now < since + RESPONSE_TIMEOUT);
        (self.deposits.is_enabled && is_recent && self.find_unreachable_peer().is_some())
            || self.is_deposit_deferred()
            || self.deposits.outgoing.iter().flat_map(|(_, unsent)| unsent).any(|&witness| self.view.is_live(witness))
    }

    /// Whether this process is stopping, and leaves a deposit once it has caught up. Until then it asks its peers for their
    /// frontiers, which has used up the deposit of its predecessor, and would use up its own.
    fn is_deposit_deferred(&self) -> bool {
        self.deposits.is_enabled
            && self.view.status.is_leaving
            && self.deposits.outgoing.is_none()
            && Deposit::create_if_needed(&self.view, self.catch_up.is_voter(), 0).is_some()
    }

    /// Answers the probe that the process `prober` has sent at `probed_at`.
    pub(super) fn send_deposit(&mut self, prober: Holder, probed_at: Micros) {
        if let Some((deposit, unsent)) = &mut self.deposits.outgoing
            && deposit.witnesses.contains(&prober.replica)
            && self.deposits.unstored_tag.is_none()
        {
            unsent.retain(|&witness| witness != prober.replica);
            let message =
                Message::StoreDeposit { incarnation: prober.incarnation, probed_at, deposit: deposit.clone() };
            self.outbox.send_message(prober.replica, message);
        }
    }

    pub(super) fn store_deposit(&mut self, depositor: ReplicaId, probed_at: Micros, mut deposit: Deposit) {
        if self.view.is_local(depositor) {
            deposit.has_vote &= deposit.has_majority(&self.view, depositor);
            self.view.deposits.store_deposit(depositor, probed_at, deposit);
        }
    }

    /// Call for each request of a process for this replica's frontier.
    pub(super) fn return_deposit(&mut self, requester: Holder) {
        if let Some(deposit) = self.view.deposits.handle_catch_up(self.view.now, requester) {
            let message = Message::ReturnDeposit { incarnation: requester.incarnation, deposit };
            self.outbox.send_message(requester.replica, message);
        }
    }

    /// A witness returns a deposit to one incarnation, so no second process takes the reserved one, and none takes it twice.
    pub(super) fn receive_deposit(&mut self, witness: ReplicaId, incarnation: u64, deposit: Deposit) {
        if incarnation != self.view.status.incarnation && Some(incarnation) != self.deposits.initial_incarnation {
            return;
        }
        let (returned, view) = (&mut self.deposits.returned, &self.view);
        returned.insert_deposit(witness, deposit.clone());
        if returned.is_vote_returned(&deposit) {
            self.catch_up.predecessor_frontier = Some(deposit.frontier.clone());
        }
        let is_in_other_group = |witness| {
            !(view.membership.is_member(witness) && view.membership.is_same_failure_group(witness, view.replica))
        };
        if self.deposits.initial_incarnation.is_some() || !returned.is_returned(&deposit, is_in_other_group) {
            return;
        }
        let [own_log, reserved_log] =
            [self.view.status.incarnation, deposit.reserved_incarnation].map(LogId::from_incarnation);
        let is_same_log = own_log == reserved_log
            && ProcessTag::from_incarnation(deposit.reserved_incarnation)
                .is_none_or(|tag| self.disk.history.process_tags.contains(&tag));
        // A stream of this process names its present incarnation.
        if is_same_log && self.view.status.can_vote && self.origin.get_active_generation() == 0 {
            self.deposits.initial_incarnation = Some(incarnation);
            self.view.status.incarnation = deposit.reserved_incarnation;
            self.renewal.reserved_incarnation = Some(deposit.reserved_incarnation);
            self.outbox.multicast_message(self.view.list_local_peers().collect(), Message::RequestProbe);
        }
    }
}
