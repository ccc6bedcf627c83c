//! Decides which log records no replica can need any more.
//!
//! Two states of a region's counter column can be merged only by replaying batches, unless one dominates the other.
//! So some checkpoint must always dominate *every* truncated batch of the region. That a majority has checkpointed
//! each batch is not enough, since three majorities need not share a member. Truncation takes three steps:
//!
//! 1. Find a frontier that a majority has checkpointed.
//! 2. Afterwards, read the checkpoints of a majority. Their join covers every frontier that passed step 1 before.
//! 3. Wait until a majority has checkpointed that join, then truncate to the frontier of step 1.
//!
//! The majority of whichever truncation passed step 1 last therefore dominates them all.
//!
//! A forced close and the copies for a destroyed region leave records of other regions. They take the same steps, over
//! the checkpoints of the holder's own region.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId};

use crate::holder::HeldStreams;
use crate::membership::Membership;
use crate::record::Record;
use crate::table::StreamTable;
use crate::truncated_batches::TruncatedBatches;

/// Whether `replica`, whose disk may be old or empty, counts toward the majorities of truncation. `is_matched` selects
/// the peers whose frontier it has read since its start, and then reached. They must include a member of every majority
/// that one of its lost checkpoints could have been part of. It selects `replica` itself if that has reached the final
/// frontier of its last voting process.
pub fn may_report_checkpoint(
    membership: &Membership,
    replica: ReplicaId,
    is_matched: impl Fn(ReplicaId) -> bool,
) -> bool {
    let region = membership.get_region(replica);
    membership.get_region_members(region).iter().all(|&member| member == replica || is_matched(member))
        || membership.is_majority(region, is_matched)
}

/// Like `may_report_checkpoint`, for a `replica` that has reached the frontier beyond which its checkpoints have counted
/// only in strict majorities.
pub fn may_report_checkpoint_after_pledge(
    membership: &Membership,
    replica: ReplicaId,
    is_matched: impl Fn(ReplicaId) -> bool,
) -> bool {
    membership.has_half_of_votes(membership.get_region(replica), is_matched)
}

/// The answers to one query of the holder `replica`, which it sent after its previous round had ended.
pub struct CheckpointRound<'a> {
    pub replica: ReplicaId,
    pub membership: &'a Membership,
    pub table: &'a StreamTable,
    /// The frontiers of synced checkpoints.
    pub reports: &'a BTreeMap<ReplicaId, Frontier>,
    /// The reporters whose checkpoints count only in strict majorities.
    pub pledged_reporters: &'a [ReplicaId],
    /// Whether to truncate what a quorum has checkpointed, even if another reporter has not.
    pub is_urgent: bool,
    /// Retired streams whose `Close` is to pass truncation even if the log has no record of them.
    pub forgettable_streams: &'a [StreamId],
}

impl CheckpointRound<'_> {
    fn list_streams(&self, held: &HeldStreams) -> impl Iterator<Item = StreamId> {
        held.list_streams().chain(self.forgettable_streams.iter().copied())
    }

    /// A quorum is a majority that includes this replica and spans two failure groups, if the region still has two.
    fn is_quorum(&self, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        let region = self.membership.get_region(self.replica);
        let is_pledged = self.pledged_reporters.iter().any(|&reporter| is_included(reporter));
        is_included(self.replica)
            && self.membership.spans_failure_groups(self.replica, &is_included)
            && self.membership.is_majority(region, &is_included)
            && (!is_pledged || self.membership.is_strict_majority(region, is_included))
    }

    /// Survivors in different regions may have different batches of a destroyed region, which only replay can merge. So
    /// its records stay until `own_checkpoint` has all of its streams, closed.
    fn may_truncate_region(&self, region: RegionId, own_checkpoint: &Frontier) -> bool {
        let mut streams = self.table.list_active_streams().filter(|state| state.region == region);
        !self.membership.get_region_members(region).is_empty()
            || streams.all(|state| {
                state.close.is_some() && own_checkpoint.get_sequence(state.descriptor.stream) == state.sequence
            })
    }

    /// Returns the join of the reports, over the regions in which `truncated` has streams.
    fn join_reports(&self, truncated: &Frontier) -> Frontier {
        let states = truncated.list_streams().filter_map(|stream| self.table.get_stream(stream));
        let mut regions: RegionSet = states.map(|state| state.region).collect();
        regions.insert(self.membership.get_region(self.replica));
        let positions = self.reports.values().flat_map(Frontier::get_positions).copied();
        positions.filter(|&(stream, _)| regions.contains(self.membership.get_stream_region(stream))).collect()
    }

    /// Returns, over `list_streams`, what every reporter has checkpointed. A replica that is slightly behind can then
    /// still replay batches instead of taking a state delta. In an urgent round, a quorum is enough.
    fn find_checkpointed_frontier(&self, held: &HeldStreams, expanded: &BTreeMap<ReplicaId, Frontier>) -> Frontier {
        let mut included: Vec<ReplicaId> = expanded.keys().copied().collect();
        if self.is_urgent {
            let sum_positions = |member: &ReplicaId| {
                self.list_streams(held).map(|stream| u128::from(expanded[member].get_sequence(stream))).sum::<u128>()
            };
            included.sort_by_cached_key(|member| std::cmp::Reverse(sum_positions(member)));
            let quorum_size =
                (1..included.len()).find(|&size| self.is_quorum(|member| included[..size].contains(&member)));
            included.truncate(quorum_size.unwrap_or(included.len()));
        }
        let streams = self.list_streams(held).filter(|&stream| {
            self.may_truncate_region(self.membership.get_stream_region(stream), &self.reports[&self.replica])
        });
        let positions = streams.map(|stream| {
            let position = included.iter().map(|member| expanded[member].get_sequence(stream)).min().unwrap_or(0);
            (stream, if self.table.includes_close(stream, position) { u64::MAX } else { position })
        });
        let superseded_removals =
            (Record::REMOVED_STREAM, self.membership.get_removed_count().saturating_sub(1) as u64);
        positions.chain([superseded_removals]).collect()
    }
}

/// A frontier that has passed step 1.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pending {
    frontier: Frontier,
    /// The result of step 2.
    required: Option<Frontier>,
}

/// One holder's progress through the three steps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Truncation {
    pending: Option<Pending>,
}

impl Truncation {
    /// Removes the records of `held` that have passed step 3, moves their batches to `truncated_batches`, and returns their
    /// frontier. The caller may delete the records whose `Record::get_position` is within it.
    #[must_use]
    pub fn finish_round(
        &mut self,
        round: &CheckpointRound<'_>,
        held: &mut HeldStreams,
        truncated_batches: &mut TruncatedBatches,
    ) -> Option<Frontier> {
        let reports = round.reports;
        if !round.is_quorum(|member| reports.contains_key(&member)) {
            return None;
        }
        let required = self.pending.iter().flat_map(|pending| &pending.required);
        let named = reports.values().chain(required).flat_map(Frontier::list_streams);
        let streams = BTreeSet::from_iter(named.chain(round.list_streams(held)));
        let expand_frontier = |frontier| round.table.expand_frontier(frontier, streams.iter().copied());
        let expanded: BTreeMap<ReplicaId, Frontier> =
            reports.iter().map(|(&member, frontier)| (member, expand_frontier(frontier))).collect();
        if let Some(pending) = &mut self.pending {
            // What only an absent replica or a lost disk has applied may never reach a majority, so step 2 is then repeated.
            let is_reported = |&(stream, sequence): &(StreamId, u64)| {
                expanded.values().any(|frontier| frontier.get_sequence(stream) >= sequence)
            };
            pending.required.take_if(|required| !required.get_positions().iter().all(is_reported));
            let required = pending.required.get_or_insert_with(|| round.join_reports(&pending.frontier));
            if !round.is_quorum(|member| expanded.get(&member).is_some_and(|frontier| frontier.dominates(required))) {
                return None;
            }
            held.truncate_records(&pending.frontier, truncated_batches);
        }
        let next = Some(Pending { frontier: round.find_checkpointed_frontier(held, &expanded), required: None })
            .filter(|next| {
                held.has_truncatable_records(round.table, &next.frontier)
                    || round.forgettable_streams.iter().any(|&stream| next.frontier.get_sequence(stream) == u64::MAX)
            });
        std::mem::replace(&mut self.pending, next).map(|truncated| truncated.frontier)
    }
}

/// Steps 2 and 3 for the streams of every region, over rounds that were sent during a change of the `Voters`.
///
/// Their quorum intersects every majority of the old voters, and none of those forms afterwards, since its reporters know
/// of the change. A majority of the new voters thus has every frontier that has passed step 1 without them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VoterHandover(Truncation);

impl VoterHandover {
    pub fn new(table: &StreamTable) -> VoterHandover {
        let frontier = table.list_active_streams().map(|state| (state.descriptor.stream, 1)).collect();
        VoterHandover(Truncation { pending: Some(Pending { frontier, required: None }) })
    }

    /// Whether `Voters::finish_change` may follow.
    pub fn is_finished(&self) -> bool {
        self.0.pending.is_none()
    }

    pub fn finish_round(&mut self, round: &CheckpointRound<'_>) {
        // Without records or forgettable streams, no further frontier passes step 1.
        let round = CheckpointRound { forgettable_streams: &[], ..*round };
        let _ = self.0.finish_round(&round, &mut HeldStreams::new(false), &mut TruncatedBatches::default());
    }

    /// Whether step 3 waits for a newer checkpoint than `checkpoint`.
    pub fn is_outdated(&self, table: &StreamTable, checkpoint: &Frontier) -> bool {
        let mut required = self.0.pending.iter().flat_map(|pending| &pending.required);
        required.any(|joined| !table.expand_frontier(checkpoint, joined.list_streams()).dominates(joined))
    }
}
