//! One ballot of the single-decree Paxos that decides a stream's `Close`.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;

use crate::context::Context;
use crate::entry::{Batch, Close, Descriptor};
use crate::message::{Ballot, CloseValue, Message, Promise};

/// Who must vote in each phase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Quorum {
    /// Two holders that have not restarted since the stream opened, or all three. A restarted holder may have an old
    /// disk, so it cannot stand for a holder that is absent.
    ///
    /// The third vote of three need not be logged, if it is cast after the other two are. Of two such quorums, one
    /// then has both logged votes before the other has its third, and only one disk may lose a vote.
    Holders,
    /// Every member of the cluster, when removed holders make a quorum of holders impossible. Any member may have
    /// applied a batch that only the removed holders stored.
    AllMembers,
}

impl Quorum {
    pub fn list_acceptors(&self, context: &Context, descriptor: &Descriptor) -> Vec<ReplicaId> {
        match self {
            Quorum::Holders => descriptor.list_replicas(),
            Quorum::AllMembers => context.membership.list_members().collect(),
        }
    }

    /// `votes` maps each voter to whether it is certain.
    pub fn is_reached(&self, context: &Context, descriptor: &Descriptor, votes: &BTreeMap<ReplicaId, bool>) -> bool {
        let certain_count = votes.values().filter(|&&is_certain| is_certain).count();
        (*self == Quorum::Holders && certain_count >= 2)
            || self.list_acceptors(context, descriptor).iter().all(|acceptor| votes.contains_key(acceptor))
    }
}

pub(crate) struct Proposal {
    pub ballot: Ballot,
    pub quorum: Quorum,
    /// The longest reported log, until the accept phase fixes the value.
    value: CloseValue,
    reported_batches: BTreeMap<u64, Batch>,
    highest_accepted: Option<(Ballot, CloseValue)>,
    is_in_accept_phase: bool,
    votes: BTreeMap<ReplicaId, bool>,
}

impl Proposal {
    pub fn new(ballot: Ballot, quorum: Quorum, descriptor: Descriptor, successor: Option<Descriptor>) -> Proposal {
        let value = CloseValue { close: Close { descriptor, length: 0, successor }, tail: Vec::new() };
        Proposal {
            ballot,
            quorum,
            value,
            reported_batches: BTreeMap::new(),
            highest_accepted: None,
            is_in_accept_phase: false,
            votes: BTreeMap::new(),
        }
    }

    /// Sends the request of the current phase to the acceptors that have not answered it.
    pub fn send_requests(&self, context: &mut Context) {
        let (descriptor, ballot) = (self.value.close.descriptor, self.ballot);
        let mut destinations = self.quorum.list_acceptors(context, &descriptor);
        destinations.retain(|acceptor| !self.votes.contains_key(acceptor));
        let is_last_vote = self.needs_last_vote();
        let request = if self.is_in_accept_phase {
            Message::Accept { ballot, value: Box::new(self.value.clone()), is_last_vote }
        } else {
            let removed =
                if self.quorum == Quorum::AllMembers { context.membership.list_removed() } else { Vec::new() };
            Message::Prepare { descriptor, ballot, removed, is_last_vote }
        };
        context.outbox.multicast_message(destinations, request);
    }

    fn needs_last_vote(&self) -> bool {
        self.quorum == Quorum::Holders && self.votes.len() == 2
    }

    /// Returns whether the vote completes the current phase.
    fn add_vote(&mut self, context: &mut Context, source: ReplicaId, is_certain: bool) -> bool {
        let is_new = self.votes.insert(source, is_certain).is_none();
        let is_reached = self.quorum.is_reached(context, &self.value.close.descriptor, &self.votes);
        if is_new && !is_reached && self.needs_last_vote() {
            self.send_requests(context);
        }
        is_reached
    }

    pub fn handle_promise(&mut self, context: &mut Context, source: ReplicaId, promise: Promise) {
        if promise.ballot != self.ballot || self.is_in_accept_phase {
            return;
        }
        self.value.close.length = self.value.close.length.max(promise.length);
        self.reported_batches.extend(promise.tail.into_iter().map(|batch| (batch.sequence, batch)));
        if promise.accepted.as_ref().map(|accepted| accepted.0)
            > self.highest_accepted.as_ref().map(|accepted| accepted.0)
        {
            self.highest_accepted = promise.accepted;
        }
        if self.add_vote(context, source, promise.is_certain) {
            match self.highest_accepted.take() {
                Some((_, value)) => self.value = value,
                None => self.merge_reported_batches(),
            }
            self.is_in_accept_phase = true;
            self.votes.clear();
            self.send_requests(context);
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

    /// Returns the value if this vote decides it.
    pub fn handle_accepted(
        &mut self,
        context: &mut Context,
        source: ReplicaId,
        ballot: Ballot,
        is_certain: bool,
    ) -> Option<CloseValue> {
        let is_current = ballot == self.ballot && self.is_in_accept_phase;
        (is_current && self.add_vote(context, source, is_certain)).then(|| self.value.clone())
    }
}
