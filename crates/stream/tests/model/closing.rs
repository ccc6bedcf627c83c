//! One stream and its three holders: commits race with ballots, restarts, a failed log, an old disk and removals.
//!
//! A request stays in the network forever, and can reach any holder any number of times. Its reply arrives at once or
//! is lost. The origin commits in a separate step.

use hashbrown::HashMap;
use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{
    Ballot, BatchContent, Close, CloseValue, Descriptor, Effect, Entry, HeldStreams, Holder, HolderState, Membership,
    OwnStream, Proposal, ProposalStep, Quorum, Record, Reply, Request, StreamTable,
};

use crate::explorer::{Id, Interner, Model, assert_safe, assert_violation};
use crate::{build_descriptor, build_membership, list_bits, to_replica};

/// How many more times each action may occur.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Budget {
    batches: u8,
    ballots: u8,
    restarts: u8,
    log_failures: u8,
    /// A disk loses every later write at each restart. Before the first write, that is a wipe.
    disk_rollbacks: u8,
    /// Holders that are destroyed together. Beyond one, acknowledged batches may be lost.
    removals: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutant {
    CommitWithoutMirror,
    ReplyBeforeSync,
    TrustRestartedHolder,
    KeepIncarnation,
    IgnoreAcceptedValue,
    ApplyWhileFrozen,
    LateCommitWithoutMirror,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Process {
    descriptor: Descriptor,
    identity: Holder,
    held: HeldStreams,
    /// What a restart loads.
    disk: HeldStreams,
    is_disk_losing_writes: bool,
    is_log_working: bool,
    own: Option<OwnStream>,
    proposal: Option<Proposal>,
    applied: u64,
    checkpointed: u64,
    removed: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Input {
    Append,
    Commit,
    RepeatAppendReply,
    /// The origin's replica receives a repeated reply, after its stream has ended.
    LateCommit {
        source: usize,
        reply: Id,
    },
    Propose {
        round: u8,
        removed: u8,
    },
    Request(Id),
    Reply {
        source: usize,
        reply: Id,
    },
    Apply,
    Checkpoint,
    Restart,
    FailLog,
    LoseWrites,
}

#[derive(Clone, Copy)]
enum Output {
    None,
    Request(Id),
    Reply(Id),
    Committed(u8),
    Decided(Id),
}

#[derive(Debug)]
#[expect(dead_code, reason = "the fields are printed in a counterexample")]
enum Action {
    Local(usize, Input),
    Deliver { request: Id, destination: usize, is_reply_lost: bool },
    Destroy(u8),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    processes: [Id; 3],
    network: Id,
    budget: Budget,
    used_rounds: u8,
    destroyed: u8,
    committed: u8,
    decided: Option<Id>,
    has_second_decision: bool,
}

#[derive(Default)]
struct ClosingModel {
    budget: Budget,
    mutant: Option<Mutant>,
    /// Whether the region has two failure groups, so that the third process takes no part.
    has_two_holders: bool,
    has_late_commits: bool,
    processes: Interner<Process>,
    /// Each with its sender.
    requests: Interner<(usize, Request)>,
    replies: Interner<Reply>,
    closes: Interner<Close>,
    /// Sorted sets of requests.
    networks: Interner<Vec<Id>>,
    transitions: HashMap<(Id, Input), (Id, Output)>,
}

impl Process {
    fn build_membership(&self) -> Membership {
        let mut membership = build_membership(&[3]);
        for &replica in &self.removed {
            membership.remove_member(replica);
        }
        membership
    }

    fn build_table(&self) -> StreamTable {
        let membership = build_membership(&[3]);
        let (mut table, mut own) = (StreamTable::new(&membership, 1), OwnStream::new(self.descriptor, &membership));
        for _ in 0..self.applied {
            let batch = own.append_batch(&table, BatchContent::default()).clone();
            table.apply_entry(&Entry::Batch(batch), &membership);
        }
        table
    }

    fn write_record(&mut self, record: Record) {
        if !self.is_disk_losing_writes {
            self.disk.apply_record(record);
        }
    }
}

impl ClosingModel {
    fn new(budget: Budget, mutant: Option<Mutant>) -> ClosingModel {
        ClosingModel { budget, mutant, ..ClosingModel::default() }
    }

    fn list_running_indexes(&self, state: &State) -> impl Iterator<Item = usize> + Clone + use<> {
        list_bits(!state.destroyed & if self.has_two_holders { 0b011 } else { 0b111 })
    }

    fn handle_input(&mut self, process: &mut Process, input: Input) -> Output {
        match input {
            Input::Append => {
                let table = process.build_table();
                let own = process.own.as_mut().unwrap();
                let batch = own.append_batch(&table, BatchContent::default()).clone();
                return Output::Request(self.requests.intern_value((0, own.build_append(&batch))));
            }
            Input::Commit => {
                let own = process.own.as_mut().unwrap();
                if self.mutant == Some(Mutant::CommitWithoutMirror) {
                    own.record_sync(to_replica(1), own.get_last_sequence());
                }
                if let Some(last) = own.commit_batches().pop() {
                    process.held.raise_committed(last.stream, last.sequence);
                    return Output::Committed(last.sequence as u8);
                }
            }
            Input::RepeatAppendReply => {
                let reply =
                    process.held.repeat_append_reply(process.descriptor.stream).filter(|_| process.is_log_working);
                return reply.map_or(Output::None, |reply| Output::Reply(self.replies.intern_value(reply)));
            }
            Input::LateCommit { source, reply } => {
                let Reply::Appended { stream, sequence } = self.replies[reply] else {
                    unreachable!("no other is repeated")
                };
                process.held.record_sync(stream, to_replica(source), sequence);
                if self.mutant == Some(Mutant::LateCommitWithoutMirror) {
                    process.held.record_sync(stream, to_replica(1), sequence);
                }
                let is_committed = |&sequence: &u64| process.held.get_committed_entry(stream, sequence).is_some();
                return (1..=sequence).rfind(is_committed).map_or(Output::None, |last| Output::Committed(last as u8));
            }
            Input::Propose { round, removed } => {
                process.removed = list_bits(removed).map(to_replica).collect();
                let quorum = if removed == 0 { Quorum::Holders } else { Quorum::AllMembers };
                let ballot = Ballot { round: round.into(), proposer: process.identity };
                process.proposal = Some(Proposal::new(ballot, quorum, process.descriptor));
                return self.send_request(process);
            }
            Input::Request(request) => return self.handle_request(process, self.requests[request].1.clone()),
            Input::Reply { source, reply } => return self.handle_reply(process, source, self.replies[reply].clone()),
            Input::Apply => process.applied += 1,
            Input::Checkpoint => process.checkpointed = process.applied,
            Input::Restart | Input::FailLog => {
                process.identity.incarnation += u64::from(self.mutant != Some(Mutant::KeepIncarnation));
                (process.own, process.proposal) = (None, None);
                process.is_log_working = input == Input::Restart;
                if input == Input::Restart {
                    (process.held, process.applied) = (process.disk.clone(), process.checkpointed);
                }
            }
            Input::LoseWrites => process.is_disk_losing_writes = true,
        }
        Output::None
    }

    fn send_request(&mut self, process: &Process) -> Output {
        let (_, request) = process.proposal.as_ref().unwrap().build_request(&process.build_membership());
        Output::Request(self.requests.intern_value((process.identity.replica.0.into(), request)))
    }

    fn handle_request(&mut self, process: &mut Process, request: Request) -> Output {
        let state = HolderState {
            identity: process.identity,
            previous_identity: None,
            is_log_working: process.is_log_working,
            is_log_full: false,
            table: &process.build_table(),
            checkpoint: &Frontier::from(vec![(process.descriptor.stream, process.checkpointed)]),
            history: &Default::default(),
        };
        let (record, reply) = match process.held.handle_request(state, request) {
            Effect::None => (None, None),
            Effect::Reply(reply) => (None, Some(reply)),
            Effect::ReplyAfterSync { record, reply } => (record, Some(reply)),
            Effect::Checkpoint { record } => (Some(record), None),
        };
        if let Some(record) = record.filter(|_| self.mutant != Some(Mutant::ReplyBeforeSync)) {
            process.write_record(record);
        }
        reply.map_or(Output::None, |reply| Output::Reply(self.replies.intern_value(reply)))
    }

    fn handle_reply(&mut self, process: &mut Process, source: usize, mut reply: Reply) -> Output {
        match (&mut reply, self.mutant) {
            (Reply::Appended { sequence, .. }, _) => {
                process.own.as_mut().and_then(|own| own.record_sync(to_replica(source), *sequence));
            }
            (Reply::Promise(promise), Some(Mutant::TrustRestartedHolder)) => promise.is_original_incarnation = true,
            (Reply::Promise(promise), Some(Mutant::IgnoreAcceptedValue)) => promise.accepted = None,
            _ => {}
        }
        let membership = process.build_membership();
        match process.proposal.as_mut().map(|proposal| proposal.handle_reply(&membership, to_replica(source), reply)) {
            None | Some(ProposalStep::Wait) => Output::None,
            Some(ProposalStep::SendRequest) => self.send_request(process),
            Some(ProposalStep::SelectSuccessor) => {
                let proposal = process.proposal.as_mut().unwrap();
                proposal
                    .propose_successor(&membership, Some(build_descriptor(1 + proposal.get_ballot().round, [0, 1, 2])));
                self.send_request(process)
            }
            Some(step @ (ProposalStep::RequireAllMembers | ProposalStep::Withdraw)) => {
                unreachable!("{step:?} needs two lost logs")
            }
            Some(ProposalStep::Decided(value)) => {
                process.proposal = None;
                Output::Decided(self.closes.intern_value(value.close))
            }
        }
    }

    /// Returns the reply, if the input has one.
    fn apply_input(&mut self, state: &mut State, index: usize, input: Input) -> Option<Id> {
        let key = (state.processes[index], input);
        let (process, output) = self.transitions.get(&key).copied().unwrap_or_else(|| {
            let mut process = self.processes[key.0].clone();
            let output = self.handle_input(&mut process, input);
            *self.transitions.entry(key).or_insert((self.processes.intern_value(process), output))
        });
        state.processes[index] = process;
        match output {
            Output::None => {}
            Output::Request(request) => {
                let mut network = self.networks[state.network].clone();
                if let Err(index) = network.binary_search(&request) {
                    network.insert(index, request);
                }
                state.network = self.networks.intern_value(network);
            }
            Output::Reply(reply) => return Some(reply),
            Output::Committed(sequence) => state.committed = state.committed.max(sequence),
            Output::Decided(close) => state.has_second_decision |= *state.decided.get_or_insert(close) != close,
        }
        None
    }

    /// Returns the inputs that the process at `index` can give itself, each with `state` after paying for it.
    fn list_local_inputs(&self, state: &State, index: usize) -> Vec<(Input, State)> {
        let process = &self.processes[state.processes[index]];
        let mut inputs = Vec::new();
        let mut add_bounded = |input, select_count: fn(&mut Budget) -> &mut u8| {
            let mut next = *state;
            if let Some(count) = select_count(&mut next.budget).checked_sub(1) {
                *select_count(&mut next.budget) = count;
                inputs.push((input, next));
            }
        };
        add_bounded(Input::Restart, |budget| &mut budget.restarts);
        add_bounded(Input::FailLog, |budget| &mut budget.log_failures);
        if state.budget.restarts > 0 {
            add_bounded(Input::LoseWrites, |budget| &mut budget.disk_rollbacks);
        }
        if process.own.is_some() {
            add_bounded(Input::Append, |budget| &mut budget.batches);
            inputs.push((Input::Commit, *state));
        }
        // Starting a ballot only adds a request, which can be delayed, so rounds may as well start in order. Each has a
        // fixed proposer, since a proposer reads nothing of its own holder.
        let round = state.used_rounds + 1;
        let survivors = self.list_running_indexes(state);
        if round <= self.budget.ballots && survivors.cycle().nth(round.into()) == Some(index) {
            inputs.push((Input::Propose { round, removed: state.destroyed }, State { used_rounds: round, ..*state }));
        }
        // Only a forced close depends on what is applied.
        if self.budget.removals > 0 {
            let is_frozen =
                process.held.is_frozen(process.descriptor.stream) && self.mutant != Some(Mutant::ApplyWhileFrozen);
            inputs.extend((process.applied < state.committed.into() && !is_frozen).then_some((Input::Apply, *state)));
            inputs.push((Input::Checkpoint, *state));
        }
        inputs
    }
}

impl Model for ClosingModel {
    type State = State;
    type Action = Action;

    fn build_initial_state(&mut self) -> State {
        let mut descriptor = build_descriptor(1, [0, 1, 2]);
        let identities = descriptor.holders;
        if self.has_two_holders {
            descriptor.holders[2] = Holder { incarnation: 0, ..descriptor.holders[1] };
        }
        let processes = identities.map(|identity| {
            self.processes.intern_value(Process {
                descriptor,
                identity,
                held: HeldStreams::new(true),
                disk: HeldStreams::new(true),
                is_disk_losing_writes: false,
                is_log_working: true,
                own: (identity.replica.0 == 0).then(|| OwnStream::new(descriptor, &build_membership(&[3]))),
                proposal: None,
                applied: 0,
                checkpointed: 0,
                removed: Vec::new(),
            })
        });
        let network = self.networks.intern_value(Vec::new());
        State {
            processes,
            network,
            budget: self.budget,
            used_rounds: 0,
            destroyed: 0,
            committed: 0,
            decided: None,
            has_second_decision: false,
        }
    }

    fn list_successors(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut successors = Vec::with_capacity(64);
        for destination in self.list_running_indexes(state) {
            for (input, mut next) in self.list_local_inputs(state, destination) {
                self.apply_input(&mut next, destination, input);
                successors.push((Action::Local(destination, input), next));
            }
            let mut next = *state;
            if self.has_late_commits
                && state.destroyed & 1 == 0
                && self.processes[state.processes[0]].own.is_none()
                && let Some(reply) = self.apply_input(&mut next, destination, Input::RepeatAppendReply)
            {
                let input = Input::LateCommit { source: destination, reply };
                self.apply_input(&mut next, 0, input);
                successors.push((Action::Local(0, input), next));
            }
            for index in 0..self.networks[state.network].len() {
                let (request, mut next) = (self.networks[state.network][index], *state);
                let reply = self.apply_input(&mut next, destination, Input::Request(request));
                successors.push((Action::Deliver { request, destination, is_reply_lost: true }, next));
                let sender = self.requests[request].0;
                if let Some(reply) = reply.filter(|_| state.destroyed >> sender & 1 == 0) {
                    self.apply_input(&mut next, sender, Input::Reply { source: destination, reply });
                    successors.push((Action::Deliver { request, destination, is_reply_lost: false }, next));
                }
            }
        }
        for destroyed in (1..0b111u8).filter(|destroyed| destroyed.count_ones() == state.budget.removals.into()) {
            let budget = Budget { removals: 0, ..state.budget };
            // Two holders can have decided a `Close` of which the third knows nothing.
            let decided = state.decided.filter(|_| destroyed.count_ones() == 1);
            successors.push((Action::Destroy(destroyed), State { destroyed, budget, decided, ..*state }));
        }
        successors
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let survivors = list_bits(0b111 & !state.destroyed).map(|index| &self.processes[state.processes[index]]);
        let lost_disk_count = 3 - survivors.clone().filter(|process| !process.is_disk_losing_writes).count();
        let length = state.decided.map(|close| self.closes[close].length);
        let count_copies = |sequence| {
            let has_copy = |process: &&Process| {
                process.disk.list_batches(process.descriptor.stream, sequence..=sequence).next().is_some()
            };
            survivors.clone().filter(has_copy).count()
        };
        let committed = u64::from(state.committed);
        if state.has_second_decision {
            Some("one_close")
        } else if lost_disk_count < 2 && length.is_some_and(|length| length < committed) {
            Some("close_covers_committed")
        } else if length.is_some_and(|length| survivors.clone().any(|process| length < process.applied)) {
            Some("close_covers_applied")
        } else {
            (1..=committed.max(length.unwrap_or(0)))
                .any(|sequence| count_copies(sequence) + lost_disk_count < 2)
                .then_some("two_logs")
        }
    }

    fn is_complete(&mut self, state: &State) -> bool {
        state.committed == self.budget.batches && state.decided.is_some() && state.budget.removals == 0
    }
}

const NO_FAULT: Budget =
    Budget { batches: 1, ballots: 1, restarts: 0, log_failures: 0, disk_rollbacks: 0, removals: 0 };
const OLD_DISK: Budget = Budget { restarts: 1, disk_rollbacks: 1, ..NO_FAULT };
const FAILED_LOG: Budget = Budget { log_failures: 1, ..OLD_DISK };

#[test]
fn close_is_safe() {
    for budget in [
        Budget { ballots: 2, ..NO_FAULT },
        Budget { batches: 2, ..OLD_DISK },
        FAILED_LOG,
        Budget { batches: 0, ballots: 2, ..FAILED_LOG },
    ] {
        assert_safe(ClosingModel::new(budget, None));
    }
}

#[test]
fn close_by_two_holders_is_safe() {
    for budget in [
        Budget { restarts: 2, ..FAILED_LOG },
        Budget { ballots: 2, ..OLD_DISK },
        Budget { batches: 0, ballots: 2, restarts: 2, ..FAILED_LOG },
    ] {
        assert_safe(ClosingModel { has_two_holders: true, ..ClosingModel::new(budget, None) });
    }
}

#[test]
fn commit_after_the_end_of_the_origin_is_safe() {
    let build_model = |budget, mutant| ClosingModel { has_late_commits: true, ..ClosingModel::new(budget, mutant) };
    for budget in [Budget { restarts: 2, ..OLD_DISK }, FAILED_LOG, Budget { restarts: 1, removals: 1, ..NO_FAULT }] {
        assert_safe(build_model(budget, None));
    }
    assert_violation(
        build_model(Budget { restarts: 1, ..NO_FAULT }, Some(Mutant::LateCommitWithoutMirror)),
        "two_logs",
    );
}

#[test]
fn tail_of_an_accepted_value_commits_no_batch() {
    let (descriptor, membership) = (build_descriptor(1, [0, 1, 2]), build_membership(&[3]));
    let (stream, table) = (descriptor.stream, StreamTable::new(&membership, 1));
    let mut own = OwnStream::new(descriptor, &membership);
    let [batch, accepted] = [(); 2].map(|()| own.append_batch(&table, BatchContent::default()).clone());
    let close = Close { descriptor, length: 2, successor: None, loss: None, admitted: Vec::new() };
    let mut held = HeldStreams::new(true);
    held.apply_record(Record::Batch { batch, committed: 0, descriptor: None });
    let value = Box::new(CloseValue { close, tail: vec![accepted] });
    held.apply_record(Record::Accept { ballot: Ballot { round: 1, ..Ballot::default() }, value });
    assert_eq!(held.repeat_append_reply(stream), Some(Reply::Appended { stream, sequence: 1 }));
    held.handle_log_recovery();
    assert_eq!(held.repeat_append_reply(stream), None);
}

#[test]
fn forced_close_is_safe() {
    for budget in [
        Budget { batches: 0, ballots: 2, restarts: 1, removals: 1, ..NO_FAULT },
        Budget { restarts: 1, removals: 1, ..NO_FAULT },
        Budget { restarts: 1, removals: 2, ..NO_FAULT },
    ] {
        assert_safe(ClosingModel::new(budget, None));
    }
}

#[test]
#[ignore = "takes minutes"]
fn close_is_safe_within_larger_bounds() {
    for budget in [
        Budget { batches: 2, ballots: 2, ..NO_FAULT },
        Budget { ballots: 2, ..OLD_DISK },
        Budget { batches: 0, ballots: 2, restarts: 2, ..FAILED_LOG },
        Budget { ballots: 2, removals: 1, ..NO_FAULT },
        Budget { batches: 2, removals: 1, ..NO_FAULT },
    ] {
        assert_safe(ClosingModel::new(budget, None));
    }
}

#[test]
fn detects_every_mutant() {
    for (mutant, budget, invariant) in [
        (Mutant::CommitWithoutMirror, NO_FAULT, "two_logs"),
        (Mutant::ReplyBeforeSync, NO_FAULT, "two_logs"),
        (Mutant::TrustRestartedHolder, OLD_DISK, "close_covers_committed"),
        (Mutant::KeepIncarnation, OLD_DISK, "close_covers_committed"),
        (Mutant::IgnoreAcceptedValue, Budget { ballots: 2, ..NO_FAULT }, "one_close"),
        (Mutant::ApplyWhileFrozen, Budget { removals: 2, ..NO_FAULT }, "close_covers_applied"),
    ] {
        assert_violation(ClosingModel::new(budget, Some(mutant)), invariant);
    }
}
