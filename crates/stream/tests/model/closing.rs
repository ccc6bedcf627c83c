//! One stream and its three holders: commits race with ballots, restarts, a failed log, an old disk and removals.
//!
//! A request stays in the network forever, and can reach any holder any number of times. Its reply arrives at once or
//! is lost. The origin commits in a separate step. A witness may copy the committed entries, and then two disks may be old.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{
    Ballot, BatchContent, Close, CloseProgress, CloseValue, Descriptor, Effect, Entry, HeldStreams, Holder,
    HolderState, LogHistory, Membership, OwnStream, Proposal, ProposalStep, Quorum, Record, Reply, Request,
    StreamTable, WitnessReport, WitnessedPrefix, is_rollback_witnessed,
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
    IgnoreWitnessedBatches,
    IgnoreWitnessedClose,
    IgnoreWitnessedRollback,
    CountTailAsLost,
}

/// What a holder has learned from the witnesses before a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Survey {
    witnessed: WitnessedPrefix,
    is_rolled_back: bool,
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
    Request(Id, Survey),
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
    LossDetected,
}

#[derive(Debug)]
#[expect(dead_code, reason = "the fields are printed in a counterexample")]
enum Action {
    Local(usize, Input),
    Deliver { request: Id, destination: usize, is_reply_lost: bool },
    Destroy(u8),
    Witness(WitnessedPrefix),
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
    witnessed: WitnessedPrefix,
    /// Whether the witness had a batch that no holder had when the first ballot began.
    is_loss_witnessed: bool,
    is_loss_detected: bool,
}

#[derive(Default)]
struct ClosingModel {
    budget: Budget,
    mutant: Option<Mutant>,
    /// Whether the region has two failure groups, so that the third process takes no part.
    has_two_holders: bool,
    has_late_commits: bool,
    has_witness: bool,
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
            Input::Request(request, survey) => {
                return self.handle_request(process, self.requests[request].1.clone(), survey);
            }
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

    /// Collects the reports of the witness and of the holders for the process at `index`, if that has restarted.
    fn survey_witnesses(&self, state: &State, index: usize) -> Survey {
        let Process { descriptor, identity, .. } = &self.processes[state.processes[index]];
        if !self.has_witness || descriptor.holders.contains(identity) {
            return Survey::default();
        }
        let build_report = |id: Id| {
            let Process { held, identity, .. } = &self.processes[id];
            let prefix = WitnessedPrefix { batch_count: 0, close_progress: held.get_close_progress(descriptor.stream) };
            let stored_length = (*identity != descriptor.holders[0]).then(|| held.get_logged_length(descriptor.stream));
            (identity.replica, WitnessReport { prefix, stored_length })
        };
        let mut reports = BTreeMap::from(state.processes.map(build_report));
        reports.insert(to_replica(3), WitnessReport { prefix: state.witnessed, stored_length: Some(0) });
        let mut witnessed = state.witnessed;
        match self.mutant {
            Some(Mutant::IgnoreWitnessedBatches) => witnessed.batch_count = 0,
            Some(Mutant::IgnoreWitnessedClose) => witnessed.close_progress = CloseProgress::Open,
            Some(Mutant::CountTailAsLost) => {
                reports.values_mut().for_each(|report| report.prefix.close_progress = CloseProgress::Open)
            }
            _ => {}
        }
        let is_ignored = matches!(self.mutant, Some(Mutant::IgnoreWitnessedRollback | Mutant::IgnoreWitnessedBatches));
        let has_new_log = |replica| {
            let mut identities = state.processes.iter().map(|&id| self.processes[id].identity);
            identities.any(|process| process.replica == replica && descriptor.has_lost_log(process))
        };
        Survey {
            witnessed,
            is_rolled_back: !is_ignored && is_rollback_witnessed(identity.replica, descriptor, &reports, has_new_log),
        }
    }

    fn is_witnessed_batch_lost(&self, state: &State) -> bool {
        let mut processes = state.processes.iter().map(|&id| &self.processes[id]);
        processes.all(|process| process.held.get_logged_length(process.descriptor.stream) < state.witnessed.batch_count)
    }

    /// Returns what the witness can copy. After the rollback of two disks, it has to be asked first.
    fn list_witnessed_prefixes(&self, state: &State) -> Vec<WitnessedPrefix> {
        let mut prefixes = vec![(state.committed.into(), CloseProgress::Open)];
        if let Some(length) = state.decided.map(|close| self.closes[close].length) {
            prefixes.extend([(length, CloseProgress::Open), (length, CloseProgress::Complete)]);
        }
        let may_copy =
            self.has_witness && (self.budget.disk_rollbacks < 2 || state.budget.restarts == self.budget.restarts);
        let prefixes = prefixes.into_iter().filter(|_| may_copy);
        prefixes.map(|(batch_count, close_progress)| WitnessedPrefix { batch_count, close_progress }).collect()
    }

    fn handle_request(&mut self, process: &mut Process, request: Request, survey: Survey) -> Output {
        let mut history = LogHistory::default();
        if survey.is_rolled_back {
            history.record_rollback(process.descriptor.holders[usize::from(process.identity.replica.0)].incarnation);
        }
        let state = HolderState {
            identity: process.identity,
            previous_identity: None,
            is_log_working: process.is_log_working,
            is_log_full: false,
            table: &process.build_table(),
            checkpoint: &Frontier::from(vec![(process.descriptor.stream, process.checkpointed)]),
            history: &history,
            witnessed: Some(survey.witnessed),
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
            Some(ProposalStep::RequireAllMembers) => {
                process.proposal = None;
                Output::LossDetected
            }
            Some(ProposalStep::Withdraw) => unreachable!("no ballot supersedes a `Close`"),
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
            Output::LossDetected => state.is_loss_detected = true,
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
            let is_loss_witnessed = state.is_loss_witnessed || (round == 1 && self.is_witnessed_batch_lost(state));
            let next = State { used_rounds: round, is_loss_witnessed, ..*state };
            inputs.push((Input::Propose { round, removed: state.destroyed }, next));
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
            witnessed: WitnessedPrefix::default(),
            is_loss_witnessed: false,
            is_loss_detected: false,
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
            let survey = self.survey_witnesses(state, destination);
            for index in 0..self.networks[state.network].len() {
                let (request, mut next) = (self.networks[state.network][index], *state);
                let reply = self.apply_input(&mut next, destination, Input::Request(request, survey));
                successors.push((Action::Deliver { request, destination, is_reply_lost: true }, next));
                let sender = self.requests[request].0;
                if let Some(reply) = reply.filter(|_| state.destroyed >> sender & 1 == 0) {
                    self.apply_input(&mut next, sender, Input::Reply { source: destination, reply });
                    successors.push((Action::Deliver { request, destination, is_reply_lost: false }, next));
                }
            }
        }
        for prefix in self.list_witnessed_prefixes(state) {
            successors.push((Action::Witness(prefix), State { witnessed: state.witnessed.join(prefix), ..*state }));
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
        let is_falsely_rolled_back = |index: usize| {
            !self.processes[state.processes[index]].is_disk_losing_writes
                && self.survey_witnesses(state, index).is_rolled_back
        };
        let is_close_kept = self.budget.disk_rollbacks < 2 || state.witnessed.close_progress == CloseProgress::Complete;
        if state.has_second_decision && is_close_kept {
            Some("one_close")
        } else if length.is_some_and(|length| length < state.witnessed.batch_count) {
            Some("close_covers_witnessed")
        } else if state.is_loss_witnessed && state.decided.is_some() && self.is_witnessed_batch_lost(state) {
            Some("witnessed_loss_is_detected")
        } else if lost_disk_count < 2 && (state.is_loss_detected || (0..3).any(is_falsely_rolled_back)) {
            Some("no_false_rollback")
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
const TWO_OLD_DISKS: Budget = Budget { restarts: 2, disk_rollbacks: 2, ..NO_FAULT };
const TWO_LOST_VOTES: Budget = Budget { batches: 0, ballots: 2, ..TWO_OLD_DISKS };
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
fn close_after_two_rollbacks_keeps_what_a_witness_has() {
    let build_model = |budget, mutant| ClosingModel { has_witness: true, ..ClosingModel::new(budget, mutant) };
    for budget in [TWO_OLD_DISKS, Budget { restarts: 2, ..OLD_DISK }] {
        assert_safe(build_model(budget, None));
    }
    for (mutant, budget, invariant) in [
        (Mutant::IgnoreWitnessedBatches, TWO_OLD_DISKS, "close_covers_witnessed"),
        (Mutant::IgnoreWitnessedClose, TWO_LOST_VOTES, "one_close"),
        (Mutant::IgnoreWitnessedRollback, TWO_OLD_DISKS, "witnessed_loss_is_detected"),
        (Mutant::CountTailAsLost, Budget { restarts: 1, ..NO_FAULT }, "no_false_rollback"),
    ] {
        assert_violation(build_model(budget, Some(mutant)), invariant);
    }
}

#[test]
fn tail_of_an_accepted_value_commits_no_batch() {
    let (descriptor, membership) = (build_descriptor(1, [0, 1, 2]), build_membership(&[3]));
    let (stream, table) = (descriptor.stream, StreamTable::new(&membership, 1));
    let mut own = OwnStream::new(descriptor, &membership);
    let [batch, accepted] = [(); 2].map(|()| own.append_batch(&table, BatchContent::default()).clone());
    let close =
        Close { descriptor, length: 2, successor: None, loss: None, is_unverified: false, admitted: Vec::new() };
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
    for budget in [Budget { restarts: 3, ..TWO_OLD_DISKS }, TWO_LOST_VOTES, Budget { restarts: 3, ..OLD_DISK }] {
        assert_safe(ClosingModel { has_witness: true, ..ClosingModel::new(budget, None) });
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
