//! Lets a replica restart gracefully while its region needs it for a majority.
//!
//! A restarted replica may have an old disk. It therefore votes on truncation only after it has caught up with a majority
//! of its peers, and is no part of a quorum of two on the `Close` of an older stream. A process that stops while its peers
//! are no majority leaves a *shutdown record* with those that it reaches, its *witnesses*:
//!
//! - It reports no further checkpoint, and shutdown records its frontier. A successor that has reached it has forgotten nothing,
//!   unless another process has voted in between. The witnesses must be a majority with the replica, so that such a process
//!   has asked one of them for its frontier. Otherwise the shutdown record passes no vote on.
//! - It reserves an unused incarnation. The witnesses replace their streams by ones that name it, while the stopping process
//!   can still vote on the `Close`. Whatever its disk lacks, a successor has lost no record of that incarnation.
//!
//! Each witness returns the shutdown record only to the first process that asks, and the successor needs it from all of
//! them to vote. Any fixed set of witnesses gives the incarnation to one process only. Those of other failure groups
//! suffice for it, since the replica's own group may be restarting too.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{Holder, LogId};
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::PeerStatus;
use crate::view::ClusterView;

/// A successor that has not taken the reserved incarnation by then has another log, or has lost a witness.
const RESERVATION_TIMEOUT: Micros = 3 * SECOND;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShutdownRecord {
    /// Covers every checkpoint that the stopping process or an earlier one has reported.
    pub frontier: Frontier,
    /// Whether the stopping_replica is a voter, and the witnesses are a majority with it, so that `frontier` passes its
    /// vote on.
    pub has_vote: bool,
    pub reserved_incarnation: u64,
    pub witnesses: Vec<ReplicaId>,
}

impl ShutdownRecord {
    /// Returns the shutdown record of this process, if the reachable peers that are not stopping are no majority
    /// without it.
    pub(crate) fn create_if_needed(view: &ClusterView, is_voter: bool, random_bits: u64) -> Option<ShutdownRecord> {
        let mut shutdown_record = ShutdownRecord {
            frontier: view.table.get_frontier(),
            has_vote: false,
            reserved_incarnation: LogId::from_incarnation(view.status.incarnation).create_incarnation(random_bits),
            witnesses: view
                .list_local_peers()
                .filter(|&peer| view.get_live_status(peer).is_some_and(|status| !status.is_leaving))
                .collect(),
        };
        let is_needed = !view.membership.is_majority(view.region, |member| shutdown_record.witnesses.contains(&member));
        shutdown_record.has_vote = is_voter && shutdown_record.has_majority(view, view.replica);
        // A witness in the own failure group is kept only for the majority, because its restart would erase the vote.
        let mut reduced = shutdown_record.clone();
        reduced.witnesses.retain(|&witness| !view.membership.is_same_failure_group(witness, view.replica));
        let has_other_group = !reduced.witnesses.is_empty();
        let shutdown_record = if shutdown_record.has_vote && !reduced.has_majority(view, view.replica) {
            shutdown_record
        } else {
            reduced
        };
        (is_needed && (shutdown_record.has_vote || has_other_group)).then_some(shutdown_record)
    }

    pub(crate) fn has_majority(&self, view: &ClusterView, stopping_replica: ReplicaId) -> bool {
        view.membership
            .is_majority(view.region, |member| member == stopping_replica || self.witnesses.contains(&member))
    }
}

struct HeldShutdownRecord {
    shutdown_record: ShutdownRecord,
    probed_at: Micros,
    /// The incarnation that has asked first.
    successor: Option<u64>,
    /// When a later process first answered a probe.
    restarted_at: Option<Micros>,
}

/// The shutdown records that this replica witnesses.
#[derive(Default)]
pub(crate) struct HeldShutdownRecords {
    shutdown_records: BTreeMap<ReplicaId, HeldShutdownRecord>,
    /// When a process of each peer last asked for this replica's frontier.
    requested_at: BTreeMap<ReplicaId, Micros>,
}

impl HeldShutdownRecords {
    /// `shutdown_record` answers a probe from `probed_at`. It is dropped if a later process of `stopping_replica` may
    /// have asked since.
    pub fn store_shutdown_record(
        &mut self,
        stopping_replica: ReplicaId,
        probed_at: Micros,
        shutdown_record: ShutdownRecord,
    ) {
        if self.requested_at.get(&stopping_replica).is_none_or(|&time| time < probed_at) {
            self.shutdown_records.insert(
                stopping_replica,
                HeldShutdownRecord { shutdown_record, probed_at, successor: None, restarted_at: None },
            );
        }
    }

    /// Notes that the process `requester` is catching up. Returns the shutdown record that belongs to it, if any.
    pub fn handle_catch_up(&mut self, now: Micros, requester: Holder) -> Option<ShutdownRecord> {
        self.requested_at.insert(requester.replica, now);
        let held = self.shutdown_records.get_mut(&requester.replica)?;
        (*held.successor.get_or_insert(requester.incarnation) == requester.incarnation)
            .then(|| held.shutdown_record.clone())
    }

    /// Notes that `peer` has answered a probe from `probed_at` with `status`.
    pub fn observe_status(&mut self, now: Micros, peer: ReplicaId, probed_at: Micros, status: &PeerStatus) {
        if let Some(held) =
            self.shutdown_records.get_mut(&peer).filter(|held| probed_at > held.probed_at && !status.is_leaving)
        {
            held.restarted_at.get_or_insert(now);
        }
    }

    /// Returns the incarnation by which a new stream must name `replica`, if it is restarting.
    pub fn find_reservation(&self, now: Micros, replica: ReplicaId) -> Option<u64> {
        let held = self.shutdown_records.get(&replica)?;
        let is_pending = held.restarted_at.is_none_or(|time| now < time + RESERVATION_TIMEOUT);
        is_pending.then_some(held.shutdown_record.reserved_incarnation)
    }

    /// Whether `process` has made a shutdown record, or is about to take the reserved incarnation.
    pub fn is_superseded(&self, now: Micros, process: Holder) -> bool {
        self.find_reservation(now, process.replica).is_some_and(|reserved| reserved != process.incarnation)
    }

    /// Call when the voters change, since a majority of the new ones may lack every witness. A reservation needs none.
    pub fn revoke_votes(&mut self) {
        self.shutdown_records.values_mut().for_each(|held| held.shutdown_record.has_vote = false);
    }
}

/// The shutdown records that have come back to this process, by witness.
#[derive(Default)]
pub(crate) struct ReturnedShutdownRecords(BTreeMap<ReplicaId, ShutdownRecord>);

impl ReturnedShutdownRecords {
    pub fn insert_shutdown_record(&mut self, witness: ReplicaId, shutdown_record: ShutdownRecord) {
        self.0.insert(witness, shutdown_record);
    }

    /// Whether every witness has returned `shutdown_record` with its vote.
    pub fn is_vote_returned(&self, shutdown_record: &ShutdownRecord) -> bool {
        shutdown_record.has_vote
            && shutdown_record.witnesses.iter().all(|witness| self.0.get(witness) == Some(shutdown_record))
    }

    /// Whether `shutdown_record` has a witness that `is_required`, and each of those has returned its reserved
    /// incarnation.
    pub fn is_returned(&self, shutdown_record: &ShutdownRecord, is_required: impl Fn(ReplicaId) -> bool) -> bool {
        let find_reservation = |witness| self.0.get(witness).map(|returned| returned.reserved_incarnation);
        let mut required = shutdown_record.witnesses.iter().filter(|&&witness| is_required(witness)).peekable();
        required.peek().is_some()
            && required.all(|witness| find_reservation(witness) == Some(shutdown_record.reserved_incarnation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STOPPING_REPLICA: ReplicaId = ReplicaId(1);

    fn build_shutdown_record(reserved_incarnation: u64) -> ShutdownRecord {
        ShutdownRecord {
            frontier: Frontier::default(),
            has_vote: true,
            reserved_incarnation,
            witnesses: vec![ReplicaId(0), ReplicaId(2)],
        }
    }

    #[test]
    fn witness_returns_a_shutdown_record_only_to_the_first_successor_even_if_it_arrives_again() {
        let mut held = HeldShutdownRecords::default();
        held.store_shutdown_record(STOPPING_REPLICA, 10, build_shutdown_record(7));
        for (now, incarnation, is_returned) in [(20, 1, true), (30, 2, false), (40, 1, true), (50, 7, false)] {
            let returned = held.handle_catch_up(now, Holder { replica: STOPPING_REPLICA, incarnation });
            assert_eq!(returned.is_some(), is_returned, "incarnation {incarnation} at {now}");
            held.store_shutdown_record(STOPPING_REPLICA, 10, build_shutdown_record(7));
        }
    }

    #[test]
    fn successor_needs_the_same_shutdown_record_from_every_witness() {
        let mut returned = ReturnedShutdownRecords::default();
        for (witness, incarnation, is_returned) in [(0, 7, false), (2, 8, false), (2, 7, true)] {
            returned.insert_shutdown_record(ReplicaId(witness), build_shutdown_record(incarnation));
            assert_eq!(returned.is_returned(&build_shutdown_record(incarnation), |_| true), is_returned);
            assert_eq!(returned.is_vote_returned(&build_shutdown_record(incarnation)), is_returned);
        }
        assert!(!returned.is_returned(&build_shutdown_record(7), |_| false));
    }

    #[test]
    fn reservation_needs_exactly_the_required_witnesses_and_the_vote_needs_all() {
        let shutdown_record =
            ShutdownRecord { witnesses: [0, 2, 4].map(ReplicaId).to_vec(), ..build_shutdown_record(7) };
        let is_in_set = |bits: u32, witness: ReplicaId| bits >> (witness.0 / 2) & 1 == 1;
        for (returned_bits, required_bits) in (0..64).map(|index| (index / 8, index % 8)) {
            let mut returned = ReturnedShutdownRecords::default();
            returned.insert_shutdown_record(ReplicaId(3), shutdown_record.clone());
            for &witness in shutdown_record.witnesses.iter().filter(|&&witness| is_in_set(returned_bits, witness)) {
                returned.insert_shutdown_record(witness, shutdown_record.clone());
            }
            assert_eq!(
                (
                    returned.is_returned(&shutdown_record, |witness| is_in_set(required_bits, witness)),
                    returned.is_vote_returned(&shutdown_record)
                ),
                (required_bits != 0 && required_bits & !returned_bits == 0, returned_bits == 0b111),
                "returned_bits {returned_bits:03b}, required_bits {required_bits:03b}"
            );
        }
    }

    #[test]
    fn voter_change_at_one_witness_revokes_the_vote_and_keeps_the_reservation() {
        let mut held = HeldShutdownRecords::default();
        held.store_shutdown_record(STOPPING_REPLICA, 10, build_shutdown_record(7));
        held.revoke_votes();
        assert_eq!(held.find_reservation(20, STOPPING_REPLICA), Some(7));
        let revoked = held.handle_catch_up(20, Holder { replica: STOPPING_REPLICA, incarnation: 1 }).unwrap();

        let mut returned = ReturnedShutdownRecords::default();
        returned.insert_shutdown_record(ReplicaId(0), revoked.clone());
        returned.insert_shutdown_record(ReplicaId(2), build_shutdown_record(7));
        for shutdown_record in [revoked, build_shutdown_record(7)] {
            assert!(
                returned.is_returned(&shutdown_record, |_| true) && !returned.is_vote_returned(&shutdown_record),
                "{shutdown_record:?}"
            );
        }
    }
}
