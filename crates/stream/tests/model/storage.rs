//! One region whose replicas replay increments, adopt each other's counter column, truncate, lose disks and copy.
//!
//! Each stream has one committed batch with one increment. A replica checkpoints whatever it applies in the same step.
//! Any subset of the replicas may answer a round or an audit, which stands for every partition. Another disk is wiped
//! as soon as each batch has passed some audit.

use std::collections::BTreeMap;
use std::rc::Rc;

use hashbrown::HashMap;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_stream::{
    Batch, BatchContent, CheckpointRound, Descriptor, Entry, HeldStreams, LoggedEntries, Membership, MissingCopy,
    OwnStream, RegionDisks, StreamTable, Truncation, may_report_checkpoint,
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutant {
    AdoptWithoutDominance,
    TruncateAfterFirstStep,
    CountCheckpointAsLog,
    CountOldReport,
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
    },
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
    audits: HashMap<(BatchSet, Disks), AuditResult>,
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
            Input::FinishRound { checkpoints } => {
                // With only the common part of the checkpoints, steps 2 and 3 require nothing.
                let common = checkpoints.into_iter().flatten().fold(BatchSet::MAX, |common, applied| common & applied);
                let mask = if self.mutant == Some(Mutant::TruncateAfterFirstStep) { common } else { BatchSet::MAX };
                let build_report =
                    |reporter: usize| Some((to_replica(reporter), self.build_frontier(checkpoints[reporter]? & mask)));
                let reports = &(0..MAX_REPLICA_COUNT).filter_map(build_report).collect();
                let round = CheckpointRound {
                    replica: to_replica(index),
                    membership: &self.membership,
                    table: &table,
                    reports,
                    forgettable_streams: &[],
                    is_urgent: true,
                };
                let _ = replica.truncation.finish_round(&round, &mut replica.held);
                if self.bounds.is_truncation_atomic {
                    let _ = std::mem::take(&mut replica.truncation).finish_round(&round, &mut replica.held);
                }
            }
            Input::Copy { stream } => {
                let (descriptor, batch) = self.batches[stream].clone();
                let _ = replica.held.store_batch_copy(&table, descriptor, batch);
            }
            Input::Wipe { catch_up_targets } => {
                let is_non_voter = |applied: &BatchSet| {
                    let is_matched = |peer: ReplicaId| {
                        peer != to_replica(index) && catch_up_targets[usize::from(peer.0)] & !applied == 0
                    };
                    !may_report_checkpoint(&self.membership, to_replica(index), is_matched)
                };
                *replica =
                    Replica::new((0..=self.get_all_batches()).filter(is_non_voter).map(|applied| 1 << applied).sum());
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

    fn run_audit(&mut self, state: &State, applied: BatchSet, reporters: ReplicaSet) -> AuditResult {
        let get_replica = |index: usize| (reporters >> index & 1 == 1).then(|| &self.replicas[state.replicas[index]]);
        let key = (
            applied,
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
        let missing = RegionDisks::new(&self.membership, &table, REGION, reports)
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
}

impl Model for StorageModel {
    type State = State;
    type Action = (usize, Input);

    fn build_initial_state(&mut self) -> State {
        let replicas = [self.replicas.intern_value(Replica::new(0)); MAX_REPLICA_COUNT];
        let mut state = State { replicas, verified: self.get_all_batches(), disk_loss_count: 0 };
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
        let mut steps = Vec::with_capacity(64);
        for index in 0..self.bounds.replica_count {
            steps.extend(list_bits(logged & !applied[index]).map(|stream| (*state, index, Input::Replay { stream })));
            steps.extend(
                self.list_replicas(state)
                    .map(|&Replica { applied, counter, .. }| (*state, index, Input::Adopt { applied, counter })),
            );
            if state.disk_loss_count < self.bounds.disk_loss_count && is_repaired {
                let mut catch_up_targets = applied;
                catch_up_targets[index] = 0;
                steps.push((
                    State { verified: 0, disk_loss_count: state.disk_loss_count + 1, ..*state },
                    index,
                    Input::Wipe { catch_up_targets },
                ));
            }
            for reporters in
                (0..1 << self.bounds.replica_count).filter(|reporters: &ReplicaSet| reporters >> index & 1 == 1)
            {
                let checkpoints = std::array::from_fn(|peer| {
                    (reporters >> peer & 1 == 1 && is_reporting[peer]).then_some(applied[peer])
                });
                steps.push((*state, index, Input::FinishRound { checkpoints }));
                if !is_repaired {
                    let missing = self.run_audit(state, applied[index], reporters);
                    steps.extend(missing.iter().flatten().map(|&(writer, input)| (*state, writer, input)));
                    let next = State { verified: state.verified | applied[index], ..*state };
                    let is_sufficient = !self.bounds.requires_all_reports
                        || reporters.count_ones() as usize == self.bounds.replica_count;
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
        } else {
            // Otherwise that replica can replay what it lacks, and the others can adopt its state.
            self.list_replicas(state)
                .all(|replica| replica.applied | logged != self.get_all_batches())
                .then_some("region_can_converge")
        }
    }

    fn is_complete(&mut self, state: &State) -> bool {
        self.get_logged_batches(state) == 0 && state.disk_loss_count == self.bounds.disk_loss_count
    }
}

/// The three majorities share no member.
const THREE_STREAMS: Bounds = Bounds {
    replica_count: 3,
    streams: &[[0, 1, 2], [1, 2, 0], [2, 0, 1]],
    disk_loss_count: 0,
    is_truncation_atomic: false,
    requires_all_reports: false,
};
/// The holders of the second stream are a minority.
const SPLIT_REGION: Bounds = Bounds {
    replica_count: 4,
    streams: &[[0, 1, 2], [2, 3, 0]],
    disk_loss_count: 2,
    is_truncation_atomic: true,
    requires_all_reports: false,
};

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

#[test]
#[ignore = "takes minutes"]
fn storage_is_safe_within_larger_bounds() {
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
    ] {
        assert_violation(StorageModel::new(bounds, Some(mutant)), invariant);
    }
}
