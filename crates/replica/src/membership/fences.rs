//! Keeps a member from committing with a replica whose removal is being checked.
//!
//! A member with a *fence* exchanges no replication message with the leaver, also after a restart. What it reports once the
//! fence is on disk therefore covers all that its log will ever commit with the leaver, and the loss of that log is harmless.
//!
//! A fence ends when the removal is logged. It is *lifted* if the removal can no longer be confirmed: when its coordinator
//! says so, or when the process of the coordinator has ended and no member has the confirmation.
//!
//! A witness loses its fence with its log. Its next log commits updates only once a fenced member has registered it, so each
//! fence counts the lost logs, and the confirmation does not cover their successors.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_disk::DataDirectory;
use latchdb_replication::{MemberPoll, Micros, SECOND};
use latchdb_store::ColdJob;
use latchdb_stream::Membership;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::persistence::stored_value::StoredValue;
use crate::recovery::disk_losses::DiskLossTracker;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

pub(crate) const FENCES_FILE: &str = "fences";
/// The replies that lift a fence must all arrive within one round of this length.
const LIFT_ROUND_INTERVAL: Micros = SECOND;
/// A fence that no request has renewed for this long raises an alarm.
const ALARM_DELAY: Micros = 10 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fence {
    pub leaver: ReplicaId,
    /// The replica that checks the removal, and its incarnation.
    coordinator: (ReplicaId, u64),
}

/// The contents of `FENCES_FILE`: each fence, and one witness for each log that was lost since it was set.
pub(crate) type StoredFences = BTreeMap<Fence, Vec<ReplicaId>>;

impl Fence {
    /// Returns the fence of a removal that this process checks.
    pub(super) fn new(state: &ReplicatedState, leaver: ReplicaId) -> Fence {
        Fence { leaver, coordinator: (state.get_id(), state.get_replicator().get_incarnation()) }
    }

    /// Whether it names two members of this region, of which the leaver is not this replica.
    pub(super) fn is_valid(&self, state: &ReplicatedState) -> bool {
        let is_local = |replica| state.get_membership().is_known(replica) && state.is_local(replica);
        is_local(self.leaver) && is_local(self.coordinator.0) && self.leaver != state.get_id()
    }
}

/// Whether `peer` can commit a batch together with `leaver`.
pub(super) fn is_witness(membership: &Membership, leaver: ReplicaId, peer: ReplicaId) -> bool {
    membership.get_region(leaver) == membership.get_region(peer) && !membership.is_same_failure_group(leaver, peer)
}

pub(crate) struct Fences {
    file: StoredValue<StoredFences>,
    fences: StoredFences,
    /// The incarnation of each member that has no objection to lifting the fence.
    lift_polls: BTreeMap<Fence, MemberPoll<u64>>,
    /// The coordinators that this replica has asked on behalf of another, and whether a later process of each has replied.
    heard_coordinators: BTreeMap<(ReplicaId, u64), bool>,
    /// When `set_fence` was last called, or this process started.
    renewed_at: Micros,
}

impl Fences {
    /// Reads `FENCES_FILE` with blocking I/O. Call it before any message is handled or sent.
    pub fn load(directory: Arc<DataDirectory>, state: &mut ReplicatedState) -> std::io::Result<Fences> {
        let (file, fences) = StoredValue::load(directory, FENCES_FILE)?;
        let fences = Fences {
            file,
            fences,
            lift_polls: BTreeMap::new(),
            heard_coordinators: BTreeMap::new(),
            renewed_at: state.get_time(),
        };
        fences.apply_fences(state);
        Ok(fences)
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    fn apply_fences(&self, state: &mut ReplicatedState) {
        state.set_fenced_peers(self.fences.keys().map(|fence| fence.leaver).collect());
    }

    pub(super) fn is_synced(&self) -> bool {
        self.file.is_synced(&self.fences)
    }

    /// Returns whether `fence` is on disk. Only the replies to a later query can lift it.
    pub(super) fn set_fence(&mut self, state: &mut ReplicatedState, random: &mut ChaCha8Rng, fence: Fence) -> bool {
        self.fences.entry(fence).or_insert_with(|| {
            let name = state.get_member_name(fence.leaver);
            tracing::info!(name, "replicating nothing with a replica while its removal is checked");
            Vec::new()
        });
        self.lift_polls
            .insert(fence, MemberPoll::new_scheduled(random.random(), state.get_time() + LIFT_ROUND_INTERVAL));
        self.renewed_at = state.get_time();
        self.apply_fences(state);
        self.is_synced()
    }

    /// Raises an alarm while a fence awaits the permit of an unreachable member, since its leaver cannot tell why it is cut off.
    pub fn update_alarm(&self, state: &ReplicatedState, alarms: &mut Alarms) {
        let is_overdue = state.get_time() >= self.renewed_at + ALARM_DELAY;
        let describe_fence = |fence: &Fence| {
            let is_missing = |member: &&ReplicaId| {
                self.fences.keys().all(|other| other.leaver != **member)
                    && state.get_replicator().is_reachable(**member) == Some(false)
            };
            let missing = state.get_membership().get_region_members(state.get_region()).iter().filter(is_missing);
            let names = Vec::from_iter(missing.map(|&member| state.get_member_name(member))).join(", ");
            let leaver = state.get_member_name(fence.leaver);
            (!names.is_empty()).then(|| {
                format!(
                    "the removal of {leaver} was interrupted, and this replica replicates nothing with it until every \
                     other member of the region has answered: start {names}, or declare their disks destroyed"
                )
            })
        };
        match self.fences.keys().filter(|fence| is_overdue && fence.is_valid(state)).find_map(describe_fence) {
            Some(description) => alarms.raise_alarm("removal_interrupted", description),
            None => alarms.clear_alarm("removal_interrupted"),
        }
    }

    /// Returns whether no confirmation of the coordinator of `fence` can still be in transit to this replica, and otherwise asks
    /// it. Probes cannot show that, since this replica may be fenced itself.
    pub(super) fn poll_coordinator(&mut self, state: &ReplicatedState, outbox: &mut Outbox, fence: Fence) -> bool {
        let (coordinator, incarnation) = fence.coordinator;
        let is_heard = coordinator == state.get_id()
            || !state.get_membership().is_member(coordinator)
            || *self.heard_coordinators.entry(fence.coordinator).or_default();
        if !is_heard {
            outbox.send_message(state, coordinator, PeerMessage::RequestLiftPermit { id: incarnation, fence });
        }
        is_heard
    }

    pub fn handle_lift_permit(&mut self, sender: ReplicaId, round_id: u64, incarnation: u64) {
        self.heard_coordinators.entry((sender, round_id)).and_modify(|is_heard| *is_heard |= incarnation != round_id);
        for poll in self.lift_polls.values_mut() {
            poll.record_reply(sender, round_id, incarnation);
        }
    }

    pub(super) fn record_lost_logs(&mut self, membership: &Membership, lost_peers: &[ReplicaId]) {
        for (fence, lost_witnesses) in self.fences.iter_mut().filter(|(fence, _)| membership.is_known(fence.leaver)) {
            for &peer in lost_peers.iter().filter(|&&peer| is_witness(membership, fence.leaver, peer)) {
                if count_losses(lost_witnesses, peer) < 2 {
                    lost_witnesses.push(peer);
                }
            }
        }
    }

    /// Ends the fences whose removal is logged, and passes the unfenced logs to `tracker`.
    pub(super) fn end_fences(&mut self, state: &ReplicatedState, tracker: &mut DiskLossTracker) {
        let membership = state.get_membership();
        let is_removed = |leaver| {
            membership.is_known(leaver)
                && !membership.is_member(leaver)
                && state.get_replicator().are_removals_durable()
        };
        for (fence, lost_witnesses) in self.fences.extract_if(.., |fence, _| is_removed(fence.leaver)) {
            for &witness in lost_witnesses.iter().filter(|&&witness| membership.is_known(witness)) {
                if count_losses(&lost_witnesses, witness) > 1 {
                    tracker.record_lost_pair(fence.leaver, witness);
                } else {
                    tracker.expose_unfenced_log(state, fence.leaver, witness);
                }
            }
        }
    }

    /// `may_lift` is the answer of this replica to a `PeerMessage::RequestLiftPermit`.
    pub(super) fn run_timers(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        random: &mut ChaCha8Rng,
        may_lift: impl Fn(&ReplicatedState, Fence) -> bool,
    ) {
        self.fences.retain(|&fence, _| {
            // After damage, the catalog may be older than the file.
            if !fence.is_valid(state) {
                return true;
            }
            let poll = self.lift_polls.entry(fence).or_default();
            poll.retain_replies(|&member| member != state.get_id());
            if may_lift(state, fence) {
                poll.insert_reply(state.get_id(), state.get_replicator().get_incarnation());
            }
            let members = state.get_membership().get_region_members(state.get_region()).iter().copied();
            let members = members.filter(|&member| member != fence.leaver);
            let (coordinator, incarnation) = fence.coordinator;
            if poll.get_replies().get(&coordinator) == Some(&incarnation) || poll.has_all_replies(members.clone()) {
                let name = state.get_member_name(fence.leaver);
                tracing::info!(name, "replicating with a replica again, since its removal was abandoned");
                return false;
            }
            if poll.poll_request(state.get_time(), LIFT_ROUND_INTERVAL) {
                poll.begin_round(random.random());
                let peers = members.filter(|&member| member != state.get_id()).collect();
                outbox.multicast_message(
                    state,
                    peers,
                    &PeerMessage::RequestLiftPermit { id: poll.get_round_id(), fence },
                );
            }
            true
        });
        self.lift_polls.retain(|fence, _| self.fences.contains_key(fence));
        self.apply_fences(state);
        self.file.store_value(state.get_time(), self.fences.clone());
    }
}

fn count_losses(lost_witnesses: &[ReplicaId], witness: ReplicaId) -> usize {
    lost_witnesses.iter().filter(|&&lost| lost == witness).count()
}
