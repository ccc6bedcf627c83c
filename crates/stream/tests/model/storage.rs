//! One region whose replicas replay increments, adopt each other's counter column, truncate, lose disks and copy.
//!
//! Each stream has one committed batch with one increment. A replica checkpoints whatever it applies in the same step.
//! Any subset of the replicas may answer a round or an audit, which stands for every partition. Another disk is wiped
//! as soon as each batch has passed some audit.
//!
//! Some bounds add a voter, or destroy and remove one. Each replica learns of each step of that at any time.
//! Others let one voter pledge, at any time, that its checkpoints count only in strict majorities.

use std::collections::BTreeMap;
use std::rc::Rc;

use hashbrown::HashMap;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_stream::{
    Batch, BatchContent, CheckpointRound, Descriptor, Entry, HeldStreams, LoggedEntries, Membership, MissingCopy,
    OwnStream, RegionDisks, StreamTable, Truncation, VoterHandover, Voters, may_report_checkpoint,
    may_report_checkpoint_after_pledge,
};

use crate::explorer::{Id, Interner, Model, assert_safe, assert_violation};
use crate::{build_descriptor, build_membership, list_bits, to_replica};

const REGION: RegionId = RegionId(0);
const MAX_REPLICA_COUNT: usize = 5;

/// Bit `n` stands for the batch of stream `n`. Its increment is `1 << n`, so a set is also the sum of its increments.
type BatchSet = u8;
type ReplicaSet = u8;

#[derive(Clone, Copy)]
struct Bounds {
    replica_count: usize,
    /// The holders of each stream. The first two have logged its batch.
    streams: &'static [[usize; 3]],
    disk_loss_count: u8,
    /// Whether the steps of one truncation see the same checkpoints.
    is_truncation_atomic: bool,
    /// Whether a disk is lost only after audits that every replica answered, as `check-restart` requires. Otherwise the
    /// search ends with the last loss, and shows only that this loss destroyed nothing.
    requires_all_reports: bool,
    member_change: Option<MemberChange>,
    pledging_replica: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MemberChange {
    /// The last replica starts without a vote.
    AddLast,
    /// The first replica, which breaks ties, loses its disk for good. That is the first disk loss.
    RemoveFirst,
    /// The last replica becomes the first voter, which breaks ties.
    MoveTieBreaker,
    /// The first replica, which wins ties, becomes their loser.
    SetTieLoser,
}

/// What a replica knows of the member change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Knowledge {
    /// 1 after `Voters::begin_change`, and 2 after `Voters::finish_change`.
    catalog_version: u8,
    is_first_removed: bool,
}

/// The replica that runs the `VoterHandover`.
const COORDINATOR: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutant {
    AdoptWithoutDominance,
    TruncateAfterFirstStep,
    CountCheckpointAsLog,
    CountOldReport,
    /// The remaining members are the voters, as before wire version 5.
    MoveVoteAtRemoval,
    IgnoreOldVotersDuringChange,
    SkipHandover,
    CountReportOfOtherCatalog,
    PledgedVoteWinsTie,
    IgnorePledgeFrontier,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Replica {
    applied: BatchSet,
    counter: u8,
    held: HeldStreams,
    /// The batches of `held`.
    logged: BatchSet,
    truncation: Truncation,
    /// Bit `n` says that this replica, which was wiped, reports no checkpoint while `applied` is `n`.
    non_voter_states: u8,
    /// What it had applied when it made its pledge, which its witnesses keep across a disk loss.
    pledge: Option<BatchSet>,
    knowledge: Knowledge,
    handover: Option<VoterHandover>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Input {
    Replay {
        stream: usize,
    },
    Adopt {
        applied: BatchSet,
        counter: u8,
    },
    FinishRound {
        checkpoints: [Option<BatchSet>; MAX_REPLICA_COUNT],
        has_pledge: bool,
    },
    FinishHandoverRound {
        checkpoints: [Option<BatchSet>; MAX_REPLICA_COUNT],
    },
    Learn(Knowledge),
    Pledge,
    Destroy,
    Copy {
        stream: usize,
    },
    Wipe {
        catch_up_targets: [BatchSet; MAX_REPLICA_COUNT],
    },
    /// Changes no replica.
    PassAudit {
        reporters: ReplicaSet,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    replicas: [Id; MAX_REPLICA_COUNT],
    /// The batches that have passed an audit since the last disk loss.
    verified: BatchSet,
    disk_loss_count: u8,
    /// What a replica can learn.
    decided: Knowledge,
}

/// The checkpoint and the log of each reporter, and whether it is a voter.
type Disks = [Option<(BatchSet, BatchSet, bool)>; MAX_REPLICA_COUNT];
/// The missing copies, with `None` for one that is a checkpoint or has no writer.
type AuditResult = Rc<[Option<(usize, Input)>]>;

struct StorageModel {
    bounds: Bounds,
    mutant: Option<Mutant>,
    membership: Membership,
    batches: Vec<(Descriptor, Batch)>,
    replicas: Interner<Replica>,
    transitions: HashMap<(usize, Id, Input), Id>,
    audits: HashMap<(BatchSet, Knowledge, Disks), AuditResult>,
}

impl Replica {
    fn is_voter(&self) -> bool {
        self.non_voter_states >> self.applied & 1 == 0
    }

    fn new(non_voter_states: u8) -> Replica {
        Replica {
            applied: 0,
            counter: 0,
            held: HeldStreams::new(true),
            logged: 0,
            truncation: Truncation::default(),
            non_voter_states,
            pledge: None,
            knowledge: Knowledge::default(),
            handover: None,
        }
    }
}

impl StorageModel {
    fn new(bounds: Bounds, mutant: Option<Mutant>) -> StorageModel {
        let membership = build_membership(&[bounds.replica_count]);
        let build_batch = |&holders: &[usize; 3]| {
            let mut own = OwnStream::new(build_descriptor(1, holders), &membership);
            (own.get_descriptor(), own.append_batch(&StreamTable::new(&membership, 1), BatchContent::default()).clone())
        };
        let batches = bounds.streams.iter().map(build_batch).collect();
        let (replicas, transitions, audits) = Default::default();
        StorageModel { bounds, mutant, membership, batches, replicas, transitions, audits }
    }

    fn build_known_membership(&self, knowledge: Knowledge) -> Membership {
        let mut membership = self.membership.clone();
        let all = Vec::from_iter((0..self.bounds.replica_count).map(to_replica));
        let reversed = Vec::from_iter(all.iter().copied().rev());
        let (old, new) = match self.bounds.member_change {
            None | Some(MemberChange::SetTieLoser) => (&all[..], &all[..]),
            Some(MemberChange::AddLast) => (&all[..all.len() - 1], &all[..]),
            Some(MemberChange::RemoveFirst) => (&all[..], &all[1..]),
            Some(MemberChange::MoveTieBreaker) => (&all[..], &reversed[..]),
        };
        let mut voters = Voters::new(old.to_vec());
        if knowledge.catalog_version >= 1 && self.bounds.member_change == Some(MemberChange::SetTieLoser) {
            voters.begin_tie_loser_change(all[0]);
        } else if knowledge.catalog_version >= 1 {
            voters.begin_change(new.to_vec());
        }
        if knowledge.catalog_version == 2 || self.mutant == Some(Mutant::IgnoreOldVotersDuringChange) {
            voters.finish_change();
        }
        if knowledge.is_first_removed {
            membership.remove_member(all[0]);
        }
        if !(knowledge.is_first_removed && self.mutant == Some(Mutant::MoveVoteAtRemoval)) {
            membership.set_voters(REGION, &voters);
        }
        membership
    }

    /// Returns the steps of the member change, each with the state that its input is applied to.
    fn list_member_steps(&self, state: &State) -> Vec<(State, usize, Input)> {
        let Some(change) = self.bounds.member_change else { return Vec::new() };
        let (decided, coordinator) = (state.decided, &self.replicas[state.replicas[COORDINATOR]]);
        if change == MemberChange::RemoveFirst && !decided.is_first_removed {
            let decided = Knowledge { is_first_removed: true, ..decided };
            return vec![(State { verified: 0, disk_loss_count: 1, decided, ..*state }, 0, Input::Destroy)];
        }
        let mut steps = Vec::new();
        for index in self.list_members(state) {
            let known = self.replicas[state.replicas[index]].knowledge;
            let catalog_version = decided.catalog_version.min(known.catalog_version + 1);
            steps.push((*state, index, Input::Learn(Knowledge { catalog_version, ..known })));
            steps.push((
                *state,
                index,
                Input::Learn(Knowledge { is_first_removed: decided.is_first_removed, ..known }),
            ));
        }
        let is_handed_over = coordinator.handover.as_ref().is_some_and(VoterHandover::is_finished)
            || self.mutant == Some(Mutant::SkipHandover);
        if decided.catalog_version == 0 || (decided.catalog_version == 1 && is_handed_over) {
            let decided = Knowledge { catalog_version: decided.catalog_version + 1, ..decided };
            steps.push((State { decided, ..*state }, COORDINATOR, Input::Learn(coordinator.knowledge)));
        }
        steps
    }

    fn list_members(&self, state: &State) -> std::ops::Range<usize> {
        usize::from(state.decided.is_first_removed)..self.bounds.replica_count
    }

    /// Returns the replicas whose reports `requester` can evaluate. A query and its answer each bring their catalog.
    fn select_reporters(&self, state: &State, requester: usize) -> ReplicaSet {
        let get_version = |index: usize| self.replicas[state.replicas[index]].knowledge.catalog_version;
        let is_evaluated = |&peer: &usize| {
            get_version(peer) == get_version(requester) || self.mutant == Some(Mutant::CountReportOfOtherCatalog)
        };
        self.list_members(state).filter(is_evaluated).map(|peer| 1 << peer).sum()
    }

    fn get_all_batches(&self) -> BatchSet {
        (1 << self.batches.len()) - 1
    }

    fn build_table(&self, applied: BatchSet) -> StreamTable {
        let mut table = StreamTable::new(&self.membership, 1);
        list_bits(applied)
            .for_each(|stream| table.apply_entry(&Entry::Batch(self.batches[stream].1.clone()), &self.membership));
        table
    }

    fn build_frontier(&self, applied: BatchSet) -> Frontier {
        self.build_table(applied).get_full_frontier()
    }

    fn select_batches(&self, is_included: impl Fn(&Batch) -> bool) -> BatchSet {
        self.batches.iter().enumerate().map(|(stream, (_, batch))| u8::from(is_included(batch)) << stream).sum()
    }

    fn handle_input(&self, index: usize, replica: &mut Replica, input: Input) {
        let mut table = self.build_table(replica.applied);
        let membership = &self.build_known_membership(replica.knowledge);
        match input {
            Input::Replay { stream } => {
                replica.applied |= 1 << stream;
                replica.counter += 1 << stream;
            }
            Input::Adopt { applied, counter } => {
                let source = self.build_table(applied);
                if table.find_dominating_regions(source.get_streams()).contains(REGION)
                    || self.mutant == Some(Mutant::AdoptWithoutDominance)
                {
                    table.adopt_streams(source.get_streams(), RegionSet::ALL);
                    replica.applied = self.select_batches(|batch| table.get_sequence(batch.stream) > 0);
                    replica.counter = replica.counter.max(counter);
                }
            }
            Input::FinishRound { checkpoints, .. } | Input::FinishHandoverRound { checkpoints } => {
                // With only the common part of the checkpoints, steps 2 and 3 require nothing.
                let common = checkpoints.into_iter().flatten().fold(BatchSet::MAX, |common, applied| common & applied);
                let mask = if self.mutant == Some(Mutant::TruncateAfterFirstStep) { common } else { BatchSet::MAX };
                let build_report =
                    |reporter: usize| Some((to_replica(reporter), self.build_frontier(checkpoints[reporter]? & mask)));
                let reports = &(0..MAX_REPLICA_COUNT).filter_map(build_report).collect();
                let has_pledge = matches!(input, Input::FinishRound { has_pledge: true, .. })
                    && self.mutant != Some(Mutant::PledgedVoteWinsTie);
                let pledged_reporter = self.bounds.pledging_replica.filter(|_| has_pledge).map(to_replica);
                let round = CheckpointRound {
                    replica: to_replica(index),
                    membership,
                    table: &table,
                    reports,
                    pledged_reporters: pledged_reporter.as_slice(),
                    forgettable_streams: &[],
                    is_urgent: true,
                };
                if matches!(input, Input::FinishHandoverRound { .. }) {
                    replica.handover.get_or_insert_with(|| VoterHandover::new(&table)).finish_round(&round);
                } else {
                    let _ = replica.truncation.finish_round(&round, &mut replica.held, &mut Default::default());
                    if self.bounds.is_truncation_atomic {
                        let _ = std::mem::take(&mut replica.truncation).finish_round(
                            &round,
                            &mut replica.held,
                            &mut Default::default(),
                        );
                    }
                }
            }
            Input::Learn(knowledge) => {
                replica.knowledge = knowledge;
                replica.handover.take_if(|_| knowledge.catalog_version != 1);
            }
            Input::Pledge => replica.pledge = Some(replica.applied),
            Input::Destroy => *replica = Replica::new(0),
            Input::Copy { stream } => {
                let (descriptor, batch) = self.batches[stream].clone();
                let _ = replica.held.store_batch_copy(&table, descriptor, batch);
            }
            Input::Wipe { catch_up_targets } => {
                let is_non_voter = |applied: &BatchSet| {
                    let is_matched = |peer: ReplicaId| {
                        membership.is_member(peer) && catch_up_targets[usize::from(peer.0)] & !applied == 0
                    };
                    let is_pledge_matched = replica.pledge.is_some_and(|pledged| {
                        pledged & !applied == 0 || self.mutant == Some(Mutant::IgnorePledgeFrontier)
                    });
                    !(may_report_checkpoint(membership, to_replica(index), is_matched)
                        || (is_pledge_matched
                            && may_report_checkpoint_after_pledge(membership, to_replica(index), is_matched)))
                };
                let non_voter_states = (0..=self.get_all_batches()).filter(is_non_voter).map(|applied| 1 << applied);
                *replica = Replica {
                    knowledge: replica.knowledge,
                    pledge: replica.pledge,
                    ..Replica::new(non_voter_states.sum())
                };
            }
            Input::PassAudit { .. } => {}
        }
        replica.logged = self.select_batches(|batch| replica.held.get_committed_entry(batch.stream, 1).is_some());
        // A restart would drop the streams that have no record left. Doing so here merges equivalent states.
        replica.held = HeldStreams::new(true);
        for (descriptor, batch) in list_bits(replica.logged).map(|stream| self.batches[stream].clone()) {
            let _ = replica.held.store_batch_copy(&table, descriptor, batch);
        }
        let is_reachable = |&applied: &usize| replica.applied & !(applied as BatchSet) == 0;
        replica.non_voter_states =
            list_bits(replica.non_voter_states).filter(is_reachable).map(|applied| 1 << applied).sum();
    }

    fn apply_input(&mut self, mut state: State, index: usize, input: Input) -> ((usize, Input), State) {
        let key = (index, state.replicas[index], input);
        state.replicas[index] = self.transitions.get(&key).copied().unwrap_or_else(|| {
            let mut replica = self.replicas[key.1].clone();
            self.handle_input(index, &mut replica, input);
            *self.transitions.entry(key).or_insert(self.replicas.intern_value(replica))
        });
        ((index, input), state)
    }

    fn run_audit(&mut self, state: &State, auditor: usize, reporters: ReplicaSet) -> AuditResult {
        let Replica { applied, knowledge, .. } = self.replicas[state.replicas[auditor]];
        let get_replica = |index: usize| (reporters >> index & 1 == 1).then(|| &self.replicas[state.replicas[index]]);
        let key = (
            applied,
            knowledge,
            std::array::from_fn(|index| {
                get_replica(index).map(|replica| (replica.applied, replica.logged, replica.is_voter()))
            }),
        );
        if let Some(result) = self.audits.get(&key) {
            return result.clone();
        }
        let mut reports = BTreeMap::new();
        for (index, replica) in (0..MAX_REPLICA_COUNT).filter_map(|index| Some((index, get_replica(index)?))) {
            let mut report = replica.held.build_disk_report(&self.build_frontier(replica.applied), replica.is_voter());
            let claimed = match self.mutant {
                Some(Mutant::CountCheckpointAsLog) => replica.applied,
                Some(Mutant::CountOldReport) => {
                    self.select_batches(|batch| batch.stream.get_origin() == to_replica(index))
                }
                _ => 0,
            };
            for stream in list_bits(claimed) {
                report.log.insert(
                    self.batches[stream].0.stream,
                    LoggedEntries { batches: Vec::from_iter(Some(1..2)), has_close: false },
                );
            }
            reports.insert(to_replica(index), report);
        }
        let table = self.build_table(applied);
        let missing = RegionDisks::new(&self.build_known_membership(knowledge), &table, REGION, reports)
            .find_missing_copies(REGION, &table.get_full_frontier());
        let result = AuditResult::from_iter(missing.into_iter().map(|(writer, copy)| {
            let MissingCopy::Batches { descriptor, .. } = copy else { return None };
            Some((
                usize::from(writer?.0),
                Input::Copy { stream: self.batches.iter().position(|batch| batch.0 == descriptor)? },
            ))
        }));
        self.audits.entry(key).or_insert(result).clone()
    }

    fn list_replicas(&self, state: &State) -> impl Iterator<Item = &Replica> {
        state.replicas[..self.bounds.replica_count].iter().map(|&replica| &self.replicas[replica])
    }

    fn get_logged_batches(&self, state: &State) -> BatchSet {
        self.list_replicas(state).fold(0, |logged, replica| logged | replica.logged)
    }

    /// Whether all replicas report the same checkpoint, and the rounds of one of them never truncate its batches.
    fn is_truncation_stalled(&mut self, state: &State) -> bool {
        let applied = self.replicas[state.replicas[0]].applied;
        if self.bounds.member_change.is_some()
            || self.list_replicas(state).any(|replica| replica.applied != applied || !replica.is_voter())
        {
            return false;
        }
        let checkpoints = std::array::from_fn(|index| (index < self.bounds.replica_count).then_some(applied));
        (0..self.bounds.replica_count).any(|index| {
            // The first round finishes the pending frontier, and the second the current one.
            let finish_round =
                |state, _| self.apply_input(state, index, Input::FinishRound { checkpoints, has_pledge: false }).1;
            let replica = (0..2).fold(*state, finish_round).replicas[index];
            self.replicas[replica].logged & applied != 0
        })
    }
}

impl Model for StorageModel {
    type State = State;
    type Action = (usize, Input);

    fn build_initial_state(&mut self) -> State {
        let replicas = [self.replicas.intern_value(Replica::new(0)); MAX_REPLICA_COUNT];
        let mut state =
            State { replicas, verified: self.get_all_batches(), disk_loss_count: 0, decided: Knowledge::default() };
        for (stream, holders) in self.bounds.streams.iter().enumerate() {
            for &holder in &holders[..2] {
                state = self.apply_input(state, holder, Input::Copy { stream }).1;
            }
        }
        state
    }

    fn list_successors(&mut self, state: &State) -> Vec<(Self::Action, State)> {
        if !self.bounds.requires_all_reports && state.disk_loss_count == self.bounds.disk_loss_count.max(1) {
            return Vec::new();
        }
        let applied = state.replicas.map(|replica| self.replicas[replica].applied);
        let is_reporting = state.replicas.map(|replica| self.replicas[replica].is_voter());
        let (logged, is_repaired) = (self.get_logged_batches(state), state.verified == self.get_all_batches());
        let mut steps = self.list_member_steps(state);
        let has_pledge = self.list_replicas(state).any(|replica| replica.pledge.is_some());
        let pledging_replica = self.bounds.pledging_replica.filter(|&index| !has_pledge && is_reporting[index]);
        steps.extend(pledging_replica.map(|index| (*state, index, Input::Pledge)));
        let awaits_removal =
            self.bounds.member_change == Some(MemberChange::RemoveFirst) && !state.decided.is_first_removed;
        for index in self.list_members(state) {
            let knowledge = self.replicas[state.replicas[index]].knowledge;
            steps.extend(list_bits(logged & !applied[index]).map(|stream| (*state, index, Input::Replay { stream })));
            steps.extend(
                self.list_replicas(state)
                    .map(|&Replica { applied, counter, .. }| (*state, index, Input::Adopt { applied, counter })),
            );
            if state.disk_loss_count < self.bounds.disk_loss_count
                && is_repaired
                && !awaits_removal
                && knowledge == state.decided
            {
                // The replica's own target is the frontier that a graceful stop has recorded with its peers.
                let catch_up_targets = applied;
                steps.push((
                    State { verified: 0, disk_loss_count: state.disk_loss_count + 1, ..*state },
                    index,
                    Input::Wipe { catch_up_targets },
                ));
            }
            let possible_reporters = self.select_reporters(state, index);
            let is_possible =
                |reporters: &ReplicaSet| reporters >> index & 1 == 1 && reporters & !possible_reporters == 0;
            for reporters in (0..1 << self.bounds.replica_count).filter(is_possible) {
                let checkpoints = std::array::from_fn(|peer| {
                    (reporters >> peer & 1 == 1 && is_reporting[peer]).then_some(applied[peer])
                });
                steps.push((*state, index, Input::FinishRound { checkpoints, has_pledge }));
                if index == COORDINATOR && knowledge.catalog_version == 1 {
                    steps.push((*state, index, Input::FinishHandoverRound { checkpoints }));
                }
                if !is_repaired
                    && (self.bounds.member_change.is_none() || state.disk_loss_count < self.bounds.disk_loss_count)
                {
                    let missing = self.run_audit(state, index, reporters);
                    steps.extend(missing.iter().flatten().map(|&(writer, input)| (*state, writer, input)));
                    let next = State { verified: state.verified | applied[index], ..*state };
                    let is_sufficient = !self.bounds.requires_all_reports
                        || reporters.count_ones() as usize == self.list_members(state).len();
                    steps.extend((missing.is_empty() && is_sufficient).then_some((
                        next,
                        index,
                        Input::PassAudit { reporters },
                    )));
                }
            }
        }
        steps.into_iter().map(|(state, index, input)| self.apply_input(state, index, input)).collect()
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let logged = self.get_logged_batches(state);
        if self.list_replicas(state).any(|replica| replica.counter != replica.applied) {
            Some("counter_is_exact")
        } else if self.is_truncation_stalled(state) {
            Some("truncation_can_finish")
        } else {
            // Otherwise that replica can replay what it lacks, and the others can adopt its state.
            self.list_replicas(state)
                .all(|replica| replica.applied | logged != self.get_all_batches())
                .then_some("region_can_converge")
        }
    }

    fn is_complete(&mut self, state: &State) -> bool {
        self.get_logged_batches(state) == 0
            && state.disk_loss_count == self.bounds.disk_loss_count
            && (self.bounds.member_change.is_none() || state.decided.catalog_version == 2)
    }
}

/// The three majorities share no member.
const THREE_STREAMS: Bounds = Bounds {
    replica_count: 3,
    streams: &[[0, 1, 2], [1, 2, 0], [2, 0, 1]],
    disk_loss_count: 0,
    is_truncation_atomic: false,
    requires_all_reports: false,
    member_change: None,
    pledging_replica: None,
};
/// The holders of the second stream are a minority.
const SPLIT_REGION: Bounds = Bounds {
    replica_count: 4,
    streams: &[[0, 1, 2], [2, 3, 0]],
    disk_loss_count: 2,
    is_truncation_atomic: true,
    requires_all_reports: false,
    member_change: None,
    pledging_replica: None,
};
/// The holders of the first stream are a majority of the old voters, and those of the second of the new ones.
const ADDED_VOTER: Bounds = Bounds {
    streams: &[[1, 2, 0], [0, 3, 1]],
    disk_loss_count: 0,
    member_change: Some(MemberChange::AddLast),
    ..SPLIT_REGION
};
/// The same, for a removal.
const REMOVED_VOTER: Bounds = Bounds {
    disk_loss_count: 1,
    requires_all_reports: true,
    member_change: Some(MemberChange::RemoveFirst),
    ..SPLIT_REGION
};
/// The same, for a move of the tie-breaker.
const MOVED_TIE_BREAKER: Bounds =
    Bounds { disk_loss_count: 0, member_change: Some(MemberChange::MoveTieBreaker), ..SPLIT_REGION };
/// The same, for a new tie loser.
const NEW_TIE_LOSER: Bounds = Bounds { member_change: Some(MemberChange::SetTieLoser), ..MOVED_TIE_BREAKER };
/// The pledging replica wins a tie with the first one, and matches the other two after the loss of its disk.
const PLEDGED_VOTER: Bounds =
    Bounds { disk_loss_count: 1, requires_all_reports: true, pledging_replica: Some(1), ..SPLIT_REGION };

#[test]
fn truncation_and_counter_adoption_are_safe() {
    assert_safe(StorageModel::new(THREE_STREAMS, None));
}

#[test]
fn region_survives_each_disk_loss_that_follows_a_passed_audit() {
    assert_safe(StorageModel::new(SPLIT_REGION, None));
}

#[test]
fn three_streams_survive_successive_disk_losses() {
    assert_safe(StorageModel::new(Bounds { disk_loss_count: 2, is_truncation_atomic: true, ..THREE_STREAMS }, None));
}

/// The lost checkpoint may be the only one with a position that step 2 has read.
#[test]
fn truncation_finishes_after_a_disk_loss_between_its_steps() {
    let streams = &THREE_STREAMS.streams[..2];
    let bounds = Bounds { streams, disk_loss_count: 1, requires_all_reports: true, ..THREE_STREAMS };
    assert_safe(StorageModel::new(bounds, None));
}

#[test]
fn added_voter_makes_no_second_majority() {
    assert_safe(StorageModel::new(ADDED_VOTER, None));
}

#[test]
fn removed_voter_makes_no_second_majority() {
    assert_safe(StorageModel::new(REMOVED_VOTER, None));
}

#[test]
fn moved_tie_breaker_makes_no_second_majority() {
    assert_safe(StorageModel::new(MOVED_TIE_BREAKER, None));
}

#[test]
fn new_tie_loser_makes_no_second_majority() {
    assert_safe(StorageModel::new(Bounds { disk_loss_count: 1, requires_all_reports: true, ..NEW_TIE_LOSER }, None));
}

#[test]
fn pledged_voter_makes_no_second_majority_after_a_disk_loss() {
    assert_safe(StorageModel::new(PLEDGED_VOTER, None));
}

#[test]
fn region_survives_a_disk_loss_during_a_voter_change() {
    for bounds in [
        Bounds { disk_loss_count: 1, requires_all_reports: true, ..ADDED_VOTER },
        Bounds { disk_loss_count: 2, ..REMOVED_VOTER },
    ] {
        assert_safe(StorageModel::new(bounds, None));
    }
}

#[test]
#[ignore = "takes minutes"]
fn storage_is_safe_within_larger_bounds() {
    assert_safe(StorageModel::new(Bounds { is_truncation_atomic: false, ..ADDED_VOTER }, None));
    for (bounds, disk_loss_count) in [(SPLIT_REGION, 3), (THREE_STREAMS, 2)] {
        assert_safe(StorageModel::new(
            Bounds { disk_loss_count, requires_all_reports: true, is_truncation_atomic: true, ..bounds },
            None,
        ));
    }
}

#[test]
fn detects_every_mutant() {
    for (mutant, bounds, invariant) in [
        (Mutant::AdoptWithoutDominance, THREE_STREAMS, "counter_is_exact"),
        (Mutant::TruncateAfterFirstStep, THREE_STREAMS, "region_can_converge"),
        (Mutant::CountCheckpointAsLog, SPLIT_REGION, "region_can_converge"),
        (Mutant::CountOldReport, SPLIT_REGION, "region_can_converge"),
        (Mutant::MoveVoteAtRemoval, REMOVED_VOTER, "region_can_converge"),
        (Mutant::IgnoreOldVotersDuringChange, ADDED_VOTER, "region_can_converge"),
        (Mutant::SkipHandover, ADDED_VOTER, "region_can_converge"),
        (Mutant::SkipHandover, REMOVED_VOTER, "region_can_converge"),
        (Mutant::SkipHandover, MOVED_TIE_BREAKER, "region_can_converge"),
        (Mutant::SkipHandover, NEW_TIE_LOSER, "region_can_converge"),
        (Mutant::CountReportOfOtherCatalog, ADDED_VOTER, "region_can_converge"),
        (Mutant::PledgedVoteWinsTie, PLEDGED_VOTER, "region_can_converge"),
        (Mutant::IgnorePledgeFrontier, PLEDGED_VOTER, "region_can_converge"),
    ] {
        assert_violation(StorageModel::new(bounds, Some(mutant)), invariant);
    }
}
