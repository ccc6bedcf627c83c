//! Lets a replica restart gracefully while its region needs it for a majority.
//!
//! A restarted replica may have an old disk. It therefore votes on truncation only after it has caught up with a majority
//! of its peers, and is no part of a quorum of two on the `Close` of an older stream. A process that stops while its peers
//! are no majority leaves a *deposit* with those that it reaches, its *witnesses*:
//!
//! - It reports no further checkpoint, and deposits its frontier. A successor that has reached it has forgotten nothing,
//!   unless another process has voted in between. The witnesses must be a majority with the replica, so that such a process
//!   has asked one of them for its frontier. Otherwise the deposit passes no vote on.
//! - It reserves an unused incarnation. The witnesses replace their streams by ones that name it, while the stopping process
//!   can still vote on the `Close`. Whatever its disk lacks, a successor has lost no record of that incarnation.
//!
//! Each witness returns the deposit only to the first process that asks, and the successor needs it from all of them to vote.
//! Any fixed set of witnesses gives the incarnation to one process only. Those of other failure groups suffice for it, since
//! the replica's own group may be restarting too.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{Holder, LogId};
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::PeerStatus;
use crate::view::ClusterView;

/// The wire version that introduces `Message::StoreDeposit` and `Message::ReturnDeposit`.
pub(crate) const DEPOSIT_WIRE_VERSION: u16 = 5;
/// A successor that has not taken the reserved incarnation by then has another log, or has lost a witness.
const RESERVATION_TIMEOUT: Micros = 3 * SECOND;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// Covers every checkpoint that the stopping process or an earlier one has reported.
    pub frontier: Frontier,
    /// Whether the depositor is a voter, and the witnesses are a majority with it, so that `frontier` passes its vote on.
    pub has_vote: bool,
    pub reserved_incarnation: u64,
    pub witnesses: Vec<ReplicaId>,
}

impl Deposit {
    /// Returns the deposit of this process, if the reachable peers that are not stopping are no majority without it.
    pub(crate) fn create_if_needed(view: &ClusterView, is_voter: bool, random_bits: u64) -> Option<Deposit> {
        let mut deposit = Deposit {
            frontier: view.table.get_frontier(),
            has_vote: false,
            reserved_incarnation: LogId::from_incarnation(view.status.incarnation).create_incarnation(random_bits),
            witnesses: view
                .list_local_peers()
                .filter(|&peer| view.get_live_status(peer).is_some_and(|status| !status.is_leaving))
                .collect(),
        };
        let is_needed = !view.membership.is_majority(view.region, |member| deposit.witnesses.contains(&member));
        deposit.has_vote = is_voter && deposit.has_majority(view, view.replica);
        // A witness in the own failure group is kept only for the majority, because its restart would erase the vote.
        let mut reduced = deposit.clone();
        reduced.witnesses.retain(|&witness| !view.membership.is_same_failure_group(witness, view.replica));
        let has_other_group = !reduced.witnesses.is_empty();
        let deposit = if deposit.has_vote && !reduced.has_majority(view, view.replica) { deposit } else { reduced };
        (is_needed && (deposit.has_vote || has_other_group)).then_some(deposit)
    }

    pub(crate) fn has_majority(&self, view: &ClusterView, depositor: ReplicaId) -> bool {
        view.membership.is_majority(view.region, |member| member == depositor || self.witnesses.contains(&member))
    }
}

struct HeldDeposit {
    deposit: Deposit,
    probed_at: Micros,
    /// The incarnation that has asked first.
    successor: Option<u64>,
    /// When a later process first answered a probe.
    restarted_at: Option<Micros>,
}

/// The deposits that this replica witnesses.
#[derive(Default)]
pub(crate) struct HeldDeposits {
    deposits: BTreeMap<ReplicaId, HeldDeposit>,
    /// When a process of each peer last asked for this replica's frontier.
    requested_at: BTreeMap<ReplicaId, Micros>,
}

impl HeldDeposits {
    /// `deposit` answers a probe from `probed_at`. It is dropped if a later process of `depositor` may have asked since.
    pub fn store_deposit(&mut self, depositor: ReplicaId, probed_at: Micros, deposit: Deposit) {
        if self.requested_at.get(&depositor).is_none_or(|&time| time < probed_at) {
            self.deposits.insert(depositor, HeldDeposit { deposit, probed_at, successor: None, restarted_at: None });
        }
    }

    /// Notes that the process `requester` is catching up. Returns the deposit that belongs to it, if any.
    pub fn handle_catch_up(&mut self, now: Micros, requester: Holder) -> Option<Deposit> {
        self.requested_at.insert(requester.replica, now);
        let held = self.deposits.get_mut(&requester.replica)?;
        (*held.successor.get_or_insert(requester.incarnation) == requester.incarnation).then(|| held.deposit.clone())
    }

    /// Notes that `peer` has answered a probe from `probed_at` with `status`.
    pub fn observe_status(&mut self, now: Micros, peer: ReplicaId, probed_at: Micros, status: &PeerStatus) {
        if let Some(held) = self.deposits.get_mut(&peer).filter(|held| probed_at > held.probed_at && !status.is_leaving)
        {
            held.restarted_at.get_or_insert(now);
        }
    }

    /// Returns the incarnation by which a new stream must name `replica`, if it is restarting.
    pub fn find_reservation(&self, now: Micros, replica: ReplicaId) -> Option<u64> {
        let held = self.deposits.get(&replica)?;
        let is_pending = held.restarted_at.is_none_or(|time| now < time + RESERVATION_TIMEOUT);
        is_pending.then_some(held.deposit.reserved_incarnation)
    }

    /// Whether `process` has made a deposit, or is about to take the reserved incarnation.
    pub fn is_superseded(&self, now: Micros, process: Holder) -> bool {
        self.find_reservation(now, process.replica).is_some_and(|reserved| reserved != process.incarnation)
    }

    /// Call when the voters change, since a majority of the new ones may lack every witness. A reservation needs none.
    pub fn revoke_votes(&mut self) {
        self.deposits.values_mut().for_each(|held| held.deposit.has_vote = false);
    }
}

/// The deposits that have come back to this process, by witness.
#[derive(Default)]
pub(crate) struct ReturnedDeposits(BTreeMap<ReplicaId, Deposit>);

impl ReturnedDeposits {
    pub fn insert_deposit(&mut self, witness: ReplicaId, deposit: Deposit) {
        self.0.insert(witness, deposit);
    }

    /// Whether every witness has returned `deposit` with its vote.
    pub fn is_vote_returned(&self, deposit: &Deposit) -> bool {
        deposit.has_vote && deposit.witnesses.iter().all(|witness| self.0.get(witness) == Some(deposit))
    }

    /// Whether `deposit` has a witness that `is_required`, and each of those has returned its reserved incarnation.
    pub fn is_returned(&self, deposit: &Deposit, is_required: impl Fn(ReplicaId) -> bool) -> bool {
        let find_reservation = |witness| self.0.get(witness).map(|returned| returned.reserved_incarnation);
        let mut required = deposit.witnesses.iter().filter(|&&witness| is_required(witness)).peekable();
        required.peek().is_some()
            && required.all(|witness| find_reservation(witness) == Some(deposit.reserved_incarnation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEPOSITOR: ReplicaId = ReplicaId(1);

    fn build_deposit(reserved_incarnation: u64) -> Deposit {
        Deposit {
            frontier: Frontier::default(),
            has_vote: true,
            reserved_incarnation,
            witnesses: vec![ReplicaId(0), ReplicaId(2)],
        }
    }

    #[test]
    fn witness_returns_a_deposit_only_to_the_first_successor_even_if_it_arrives_again() {
        let mut held = HeldDeposits::default();
        held.store_deposit(DEPOSITOR, 10, build_deposit(7));
        for (now, incarnation, is_returned) in [(20, 1, true), (30, 2, false), (40, 1, true), (50, 7, false)] {
            let returned = held.handle_catch_up(now, Holder { replica: DEPOSITOR, incarnation });
            assert_eq!(returned.is_some(), is_returned, "incarnation {incarnation} at {now}");
            held.store_deposit(DEPOSITOR, 10, build_deposit(7));
        }
    }

    #[test]
    fn successor_needs_the_same_deposit_from_every_witness() {
        let mut returned = ReturnedDeposits::default();
        for (witness, incarnation, is_returned) in [(0, 7, false), (2, 8, false), (2, 7, true)] {
            returned.insert_deposit(ReplicaId(witness), build_deposit(incarnation));
            assert_eq!(returned.is_returned(&build_deposit(incarnation), |_| true), is_returned);
            assert_eq!(returned.is_vote_returned(&build_deposit(incarnation)), is_returned);
        }
        assert!(!returned.is_returned(&build_deposit(7), |_| false));
    }

    #[test]
    fn reservation_needs_exactly_the_required_witnesses_and_the_vote_needs_all() {
        let deposit = Deposit { witnesses: [0, 2, 4].map(ReplicaId).to_vec(), ..build_deposit(7) };
        let is_in_set = |bits: u32, witness: ReplicaId| bits >> (witness.0 / 2) & 1 == 1;
        for (returned_bits, required_bits) in (0..64).map(|index| (index / 8, index % 8)) {
            let mut returned = ReturnedDeposits::default();
            returned.insert_deposit(ReplicaId(3), deposit.clone());
            for &witness in deposit.witnesses.iter().filter(|&&witness| is_in_set(returned_bits, witness)) {
                returned.insert_deposit(witness, deposit.clone());
            }
            assert_eq!(
                (
                    returned.is_returned(&deposit, |witness| is_in_set(required_bits, witness)),
                    returned.is_vote_returned(&deposit)
                ),
                (required_bits != 0 && required_bits & !returned_bits == 0, returned_bits == 0b111),
                "returned_bits {returned_bits:03b}, required_bits {required_bits:03b}"
            );
        }
    }

    #[test]
    fn voter_change_at_one_witness_revokes_the_vote_and_keeps_the_reservation() {
        let mut held = HeldDeposits::default();
        held.store_deposit(DEPOSITOR, 10, build_deposit(7));
        held.revoke_votes();
        assert_eq!(held.find_reservation(20, DEPOSITOR), Some(7));
        let revoked = held.handle_catch_up(20, Holder { replica: DEPOSITOR, incarnation: 1 }).unwrap();

        let mut returned = ReturnedDeposits::default();
        returned.insert_deposit(ReplicaId(0), revoked.clone());
        returned.insert_deposit(ReplicaId(2), build_deposit(7));
        for deposit in [revoked, build_deposit(7)] {
            assert!(returned.is_returned(&deposit, |_| true) && !returned.is_vote_returned(&deposit), "{deposit:?}");
        }
    }
}
