//! One ballot of the single-decree Paxos that decides a stream's `Close`.

use std::collections::BTreeMap;

use latchdb_command::{ReplicaId, StreamId};

use crate::entry::{Batch, Close, Descriptor, Loss};
use crate::loss::classify_loss;
use crate::membership::Membership;
use crate::message::{ForcedClose, Promise, Reply, Request};
use crate::record::{Ballot, CloseValue};

/// Who must vote in each phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Quorum {
    /// Two holders that have not restarted since the stream opened, or all three. A restarted holder may have an old
    /// disk, so it cannot stand for a holder that is absent.
    ///
    /// The third vote of three need not be logged, if it is cast after the other two are. Of two such quorums, one
    /// then has both logged votes before the other has its third, and only one disk may lose a vote.
    Holders,
    /// Every member of the cluster, when removed holders make a quorum of holders impossible, or two holders have lost
    /// their logs. Any member may have applied a batch that only those holders stored.
    AllMembers,
}

impl Quorum {
    pub fn list_acceptors(&self, membership: &Membership, descriptor: &Descriptor) -> Vec<ReplicaId> {
        match self {
            Quorum::Holders => descriptor.list_replicas(),
            Quorum::AllMembers => membership.list_members().collect(),
        }
    }

    /// `votes` maps each voter to whether it is the incarnation that `descriptor` names.
    pub fn is_reached(
        &self,
        membership: &Membership,
        descriptor: &Descriptor,
        votes: &BTreeMap<ReplicaId, bool>,
    ) -> bool {
        let original_count = votes.values().filter(|&&is_original_incarnation| is_original_incarnation).count();
        (*self == Quorum::Holders && original_count >= 2)
            || self.list_acceptors(membership, descriptor).iter().all(|acceptor| votes.contains_key(acceptor))
    }
}

/// What a proposer does after a reply.
#[must_use]
#[derive(Debug, PartialEq, Eq)]
pub enum ProposalStep {
    Wait,
    /// `Proposal::build_request` has a new result.
    SendRequest,
    /// No earlier value binds this ballot. Call `Proposal::propose_successor` before the next reply, or drop it.
    SelectSuccessor,
    /// Two holders have lost their logs. The ballot has ended, and the next needs `Quorum::AllMembers`.
    RequireAllMembers,
    /// The ballot has ended, because the `Close` that it would supersede is still valid.
    Withdraw,
    /// The `Close` and its tail are committed.
    Decided(Box<CloseValue>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    ballot: Ballot,
    quorum: Quorum,
    /// The longest reported log, until the accept phase fixes the value.
    value: CloseValue,
    reported_batches: BTreeMap<u64, Batch>,
    accepted_values: BTreeMap<Ballot, CloseValue>,
    uncopied_holders: BTreeMap<ReplicaId, Vec<ReplicaId>>,
    surviving_streams: BTreeMap<StreamId, Descriptor>,
    /// Whether a `Reply::ForcedPromise` has shown that wire version 5 is active.
    has_forced_promise: bool,
    unapplied_close: Option<Close>,
    is_in_accept_phase: bool,
    votes: BTreeMap<ReplicaId, bool>,
}

impl Proposal {
    /// No other proposal for `descriptor` has used `ballot`.
    pub fn new(ballot: Ballot, quorum: Quorum, descriptor: Descriptor) -> Proposal {
        let value = CloseValue {
            close: Close {
                descriptor,
                length: 0,
                successor: None,
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            },
            tail: Vec::new(),
        };
        Proposal {
            ballot,
            quorum,
            value,
            reported_batches: BTreeMap::new(),
            accepted_values: BTreeMap::new(),
            uncopied_holders: BTreeMap::new(),
            surviving_streams: BTreeMap::new(),
            has_forced_promise: false,
            unapplied_close: None,
            is_in_accept_phase: false,
            votes: BTreeMap::new(),
        }
    }

    /// Proposes to supersede the decided `close`, if two holders have lost their logs and no member has its batches.
    pub fn new_superseding(ballot: Ballot, close: Close) -> Proposal {
        let proposal = Proposal::new(ballot, Quorum::AllMembers, close.descriptor);
        Proposal { unapplied_close: Some(close), ..proposal }
    }

    pub fn get_unapplied_close(&self) -> Option<&Close> {
        self.unapplied_close.as_ref()
    }

    pub fn get_ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn get_quorum(&self) -> Quorum {
        self.quorum
    }

    /// Returns the acceptors that have not answered the current phase, and its request.
    pub fn build_request(&self, membership: &Membership) -> (Vec<ReplicaId>, Request) {
        let (descriptor, ballot) = (self.value.close.descriptor, self.ballot);
        let mut destinations = self.quorum.list_acceptors(membership, &descriptor);
        destinations.retain(|acceptor| !self.votes.contains_key(acceptor));
        let is_last_vote = self.needs_last_vote();
        let request = if self.is_in_accept_phase {
            Request::Accept { ballot, value: Box::new(self.value.clone()), is_last_vote }
        } else {
            let forced = (self.quorum == Quorum::AllMembers).then(|| {
                Box::new(ForcedClose {
                    removed: membership.list_removed(),
                    unapplied_close: self.unapplied_close.clone(),
                })
            });
            Request::Prepare { descriptor, ballot, forced, is_last_vote }
        };
        (destinations, request)
    }

    fn needs_last_vote(&self) -> bool {
        self.quorum == Quorum::Holders && self.votes.len() == 2
    }

    /// Ignores every reply but a vote for the current phase of this ballot.
    pub fn handle_reply(&mut self, membership: &Membership, source: ReplicaId, reply: Reply) -> ProposalStep {
        let is_original_incarnation = match reply {
            Reply::ForcedPromise { promise, surviving_streams } => {
                if promise.ballot == self.ballot {
                    self.has_forced_promise = true;
                    self.surviving_streams
                        .extend(surviving_streams.into_iter().map(|descriptor| (descriptor.stream, descriptor)));
                }
                return self.handle_reply(membership, source, Reply::Promise(promise));
            }
            Reply::Promise(promise) if promise.ballot == self.ballot && !self.is_in_accept_phase => {
                let is_original_incarnation = promise.is_original_incarnation;
                self.merge_promise(source, *promise);
                is_original_incarnation
            }
            Reply::Accepted { ballot, is_original_incarnation, .. }
                if ballot == self.ballot && self.is_in_accept_phase =>
            {
                is_original_incarnation
            }
            _ => return ProposalStep::Wait,
        };
        let is_new = self.votes.insert(source, is_original_incarnation).is_none();
        if !self.quorum.is_reached(membership, &self.value.close.descriptor, &self.votes) {
            return if is_new && self.needs_last_vote() { ProposalStep::SendRequest } else { ProposalStep::Wait };
        }
        if self.is_in_accept_phase {
            return ProposalStep::Decided(Box::new(self.value.clone()));
        }
        self.select_value(membership)
    }

    /// Ends the prepare phase.
    fn select_value(&mut self, membership: &Membership) -> ProposalStep {
        let loss = classify_loss(membership, &self.value.close.descriptor, &self.uncopied_holders)
            .map(|loss| if loss == Loss::Declared && self.has_forced_promise { Loss::Destroyed } else { loss });
        if loss.is_some() && self.quorum == Quorum::Holders {
            return ProposalStep::RequireAllMembers;
        }
        self.merge_reported_batches();
        // Decided batches that no member has prove a loss, even if a holder had repaired an earlier one.
        let lacks_decided_batches =
            self.unapplied_close.as_ref().is_some_and(|close| self.value.close.length < close.length);
        self.value.close.loss = loss.or(lacks_decided_batches.then_some(Loss::Detected));
        // A forced close of a genesis stream may repeat a lost one. It has no known holders, so no loss is classified.
        if self.value.close.loss.is_some() || self.value.close.descriptor.is_genesis() {
            self.value.close.admitted = std::mem::take(&mut self.surviving_streams).into_values().collect();
        }
        let merged = &self.value.close;
        if self.unapplied_close.as_ref().is_some_and(|close| !merged.supersedes(close)) {
            return ProposalStep::Withdraw;
        }
        let mut accepted_values = std::mem::take(&mut self.accepted_values).into_values();
        // The lost holders may have decided another value than one that a survivor has accepted before their loss. No member
        // has a decided one, or it would not have promised.
        let is_outdated = |close: &Close| self.has_forced_promise && merged.loss.is_some() && close.loss.is_none();
        let Some(value) = accepted_values.rfind(|value| !merged.supersedes(&value.close) && !is_outdated(&value.close))
        else {
            return ProposalStep::SelectSuccessor;
        };
        self.value = value;
        self.begin_accept_phase();
        ProposalStep::SendRequest
    }

    /// Sets `Close::is_unverified` from the promises. Call it before `propose_successor`, if the wire version allows that.
    pub fn mark_unverified_length(&mut self) {
        let original_count = self.votes.values().filter(|&&is_original| is_original).count();
        let close = &mut self.value.close;
        close.is_unverified = original_count < 2 && close.loss.is_none() && !close.descriptor.is_genesis();
    }

    /// Follows `ProposalStep::SelectSuccessor`. `build_request` then has a new result.
    pub fn propose_successor(&mut self, membership: &Membership, successor: Option<Descriptor>) {
        let descriptor = self.value.close.descriptor;
        assert!(
            !self.is_in_accept_phase && self.quorum.is_reached(membership, &descriptor, &self.votes),
            "a value was proposed twice, or without the promises of a quorum"
        );
        assert!(
            successor.is_none_or(|next| next.generation > descriptor.generation),
            "{successor:?} cannot succeed {descriptor:?}: expected a greater generation"
        );
        self.value.close.successor = successor;
        self.begin_accept_phase();
    }

    fn begin_accept_phase(&mut self) {
        self.is_in_accept_phase = true;
        self.votes.clear();
    }

    fn merge_promise(&mut self, source: ReplicaId, promise: Promise) {
        self.value.close.length = self.value.close.length.max(promise.length);
        self.reported_batches.extend(promise.tail.into_iter().map(|batch| (batch.sequence, batch)));
        self.accepted_values.extend(promise.accepted);
        if !promise.uncopied_holders.is_empty() {
            self.uncopied_holders.insert(source, promise.uncopied_holders);
        }
    }

    /// Extends the longest reported log by the batches that follow it, which two mirrors may have stored by turns.
    fn merge_reported_batches(&mut self) {
        let length = &mut self.value.close.length;
        while self.reported_batches.contains_key(&(*length + 1)) {
            *length += 1;
        }
        let batches = std::mem::take(&mut self.reported_batches).into_values();
        self.value.tail = batches.filter(|batch| batch.sequence <= *length).collect();
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::RegionId;

    use super::*;
    use crate::entry::Holder;

    #[test]
    fn supersedes_a_close_exactly_if_no_member_has_its_batches() {
        let mut membership = Membership::default();
        let members = ["a", "b", "c"].map(|group| membership.add_member(RegionId(0), group));
        let descriptor = membership.get_genesis_descriptor(RegionId(0));
        let (stream, ballot) = (descriptor.stream, Ballot { round: 2, ..Ballot::default() });
        for (length, expected) in [(5, ProposalStep::Withdraw), (4, ProposalStep::SelectSuccessor)] {
            let mut proposal = Proposal::new_superseding(
                ballot,
                Close {
                    descriptor,
                    length: 5,
                    successor: None,
                    loss: None,
                    is_unverified: false,
                    admitted: Vec::new(),
                },
            );
            let promise = Promise {
                stream,
                ballot,
                is_original_incarnation: false,
                uncopied_holders: vec![],
                length,
                tail: vec![],
                accepted: None,
            };
            let [.., step] = members
                .map(|member| proposal.handle_reply(&membership, member, Reply::Promise(promise.clone().into())));
            assert_eq!(step, expected);
        }
    }

    #[test]
    fn lossy_ballot_admits_the_surviving_streams_although_a_survivor_has_accepted_another_value() {
        let mut membership = Membership::default();
        let members = ["a", "b", "c"].map(|group| membership.add_member(RegionId(0), group));
        let holders = members.map(|replica| Holder { replica, incarnation: 1 });
        let [descriptor, accepted_successor, decided_successor] = [1, 2, 3].map(|generation| Descriptor {
            stream: StreamId::new(members[0], generation),
            generation,
            holders,
        });
        members[..2].iter().for_each(|&lost| assert!(membership.remove_member(lost)));
        let close = Close {
            descriptor,
            length: 0,
            successor: Some(accepted_successor),
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        };
        let ballot = Ballot { round: 3, ..Ballot::default() };
        let promise = Box::new(Promise {
            stream: descriptor.stream,
            ballot,
            is_original_incarnation: true,
            uncopied_holders: vec![],
            length: 1,
            tail: vec![],
            accepted: Some((Ballot { round: 1, ..ballot }, CloseValue { close, tail: Vec::new() })),
        });
        let mut proposal = Proposal::new(ballot, Quorum::AllMembers, descriptor);
        let reply = Reply::ForcedPromise { promise, surviving_streams: vec![decided_successor] };
        assert_eq!(proposal.handle_reply(&membership, members[2], reply), ProposalStep::SelectSuccessor);
        let Close { length, loss, admitted, .. } = proposal.value.close;
        assert_eq!((length, loss, admitted), (1, Some(Loss::Destroyed), vec![decided_successor]));
    }

    #[test]
    fn requests_the_last_vote_of_each_phase_only_after_two_holders_have_voted() {
        let mut membership = Membership::default();
        let [first, second, third] = ["a", "b", "c"].map(|group| membership.add_member(RegionId(0), group));
        let descriptor = membership.get_genesis_descriptor(RegionId(0));
        let (stream, ballot) = (descriptor.stream, Ballot { round: 1, ..Ballot::default() });
        let mut proposal = Proposal::new(ballot, Quorum::Holders, descriptor);
        let promise = Promise {
            stream,
            ballot,
            is_original_incarnation: false,
            uncopied_holders: vec![],
            length: 0,
            tail: vec![],
            accepted: None,
        };
        let accepted = Reply::Accepted { stream, ballot, is_original_incarnation: false };
        let decision = ProposalStep::Decided(Box::new(proposal.value.clone()));
        let describe_request = |proposal: &Proposal| match proposal.build_request(&membership) {
            (destinations, Request::Prepare { is_last_vote, .. } | Request::Accept { is_last_vote, .. }) => {
                (destinations, is_last_vote)
            }
            (_, request) => panic!("unexpected {request:?}"),
        };
        for (vote, last_step) in
            [(Reply::Promise(Box::new(promise)), ProposalStep::SelectSuccessor), (accepted, decision)]
        {
            assert_eq!(describe_request(&proposal), (vec![first, second, third], false));
            // The second vote is a duplicate.
            for _ in 0..2 {
                assert_eq!(proposal.handle_reply(&membership, first, vote.clone()), ProposalStep::Wait);
                assert_eq!(describe_request(&proposal), (vec![second, third], false));
            }
            assert_eq!(proposal.handle_reply(&membership, second, vote.clone()), ProposalStep::SendRequest);
            assert_eq!(describe_request(&proposal), (vec![third], true));
            assert_eq!(proposal.handle_reply(&membership, third, vote), last_step);
            if last_step == ProposalStep::SelectSuccessor {
                proposal.propose_successor(&membership, None);
            }
        }
    }
}
