//! The seal of a derived keyspace in shard 0, to which a rule writes from one result in each of two shards.
//!
//! An acknowledged update is *spread* once a replica that will survive has applied it. A loss, and the backup of shard 0, can
//! lack any other, although they keep the acknowledgement of its event. Each shard is backed up at a moment of its own.
//! Reports between shards can be arbitrarily old. `keyspace_seal` and `loss_hold` model the finality of the seal itself.

use crate::explorer::{Model, Scenario, Search, Violation};

const SHARD_COUNT: usize = 2;
const MAX_LOSS_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    AcknowledgesBeforeUpdate,
    AcknowledgesNewestGroup,
    IgnoresOpenSource,
    IgnoresDispute,
    IgnoresPendingEvent,
    IgnoresOtherShard,
    IgnoresLossesOfReport,
    FinishesWithoutFinality,
    SealsBeforeRerun,
    RerunKeepsFinish,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum ResultState {
    #[default]
    Empty,
    Disputed,
    Decided,
}

#[derive(Clone, Copy, Default, Hash)]
struct Source {
    result: ResultState,
    is_sealed: bool,
    /// The number of losses that the current group follows.
    rerun_loss_count: u8,
    /// Whether the current group has acknowledged the event.
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Target {
    /// By shard of the result.
    has_update: [bool; SHARD_COUNT],
    is_spread: [bool; SHARD_COUNT],
    are_rules_finished: bool,
    is_closed: bool,
    is_final: bool,
}

/// An event that a replica has read.
#[derive(Clone, Copy, Hash)]
struct Execution {
    rerun_loss_count: u8,
    has_reply: bool,
}

#[derive(Clone, Default, Hash)]
struct State {
    sources: [Source; SHARD_COUNT],
    target: Target,
    executions: [Option<Execution>; SHARD_COUNT],
    /// The `rerun_loss_count` of the last report in which shard 1 was finished.
    report: Option<u8>,
    has_finish_proposal: bool,
    /// The losses and restores of shard 0.
    loss_count: u8,
    is_loss_unaccepted: bool,
    source_backups: [Option<Source>; SHARD_COUNT],
    target_backup: Option<Target>,
    /// After a restore with a closed target, which accepts no new result: the results that the lost cluster had.
    replayable_results: Option<[bool; SHARD_COUNT]>,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    SetResult { shard: usize, result: ResultState },
    SealSource { shard: usize },
    ReadEvent { shard: usize },
    SendUpdate { shard: usize },
    AcknowledgeEvent { shard: usize },
    Crash { shard: usize },
    SpreadUpdate { shard: usize },
    Rerun { shard: usize },
    BackUp { shard: usize },
    Report,
    ProposeFinish,
    DecideFinish,
    CloseTarget,
    FinalizeTarget,
    LoseLogs,
    Restore,
    AcceptLoss,
}

struct DerivedSeal {
    variant: Variant,
    has_restore: bool,
}

/// Collects the enabled transitions of `state`.
struct Transitions<'a> {
    state: &'a State,
    list: Vec<(Action, State)>,
}

impl Transitions<'_> {
    fn add_transition(&mut self, is_enabled: bool, action: Action, change: impl FnOnce(&mut State)) {
        if is_enabled {
            let mut next = self.state.clone();
            change(&mut next);
            self.list.push((action, next));
        }
    }
}

impl DerivedSeal {
    fn is_source_finished(&self, source: &Source) -> bool {
        (source.is_sealed || self.variant == Variant::IgnoresOpenSource)
            && match source.result {
                ResultState::Empty => true,
                ResultState::Disputed => self.variant == Variant::IgnoresDispute,
                ResultState::Decided => source.is_acknowledged || self.variant == Variant::IgnoresPendingEvent,
            }
    }

    fn add_rule_transitions(&self, transitions: &mut Transitions<'_>, shard: usize) {
        let (state, variant) = (transitions.state, self.variant);
        let (source, execution) = (state.sources[shard], state.executions[shard]);
        let can_fill = source.result == ResultState::Empty
            && !source.is_sealed
            && state.replayable_results.is_none_or(|results| results[shard]);
        let can_rule = source.result == ResultState::Disputed;
        for (result, is_enabled) in [(ResultState::Disputed, can_fill), (ResultState::Decided, can_fill || can_rule)] {
            let action = Action::SetResult { shard, result };
            transitions.add_transition(is_enabled, action, |next| next.sources[shard].result = result);
        }
        transitions.add_transition(true, Action::SealSource { shard }, |next| next.sources[shard].is_sealed = true);
        let is_pending = source.result == ResultState::Decided && !source.is_acknowledged;
        transitions.add_transition(is_pending && execution.is_none(), Action::ReadEvent { shard }, |next| {
            next.executions[shard] = Some(Execution { rerun_loss_count: source.rerun_loss_count, has_reply: false })
        });
        let Some(execution) = execution else { return };
        // The reply `SEALED` also ends the execution.
        transitions.add_transition(!execution.has_reply, Action::SendUpdate { shard }, |next| {
            next.target.has_update[shard] |= !state.target.is_closed;
            next.executions[shard] = Some(Execution { has_reply: true, ..execution });
        });
        let can_acknowledge = execution.has_reply || variant == Variant::AcknowledgesBeforeUpdate;
        transitions.add_transition(can_acknowledge, Action::AcknowledgeEvent { shard }, |next| {
            next.sources[shard].is_acknowledged |=
                execution.rerun_loss_count == source.rerun_loss_count || variant == Variant::AcknowledgesNewestGroup;
            next.executions[shard] = None;
        });
        transitions.add_transition(true, Action::Crash { shard }, |next| next.executions[shard] = None);
    }

    fn add_seal_transitions(&self, transitions: &mut Transitions<'_>) {
        let (state, variant, target) = (transitions.state, self.variant, transitions.state.target);
        let [local, remote] = &state.sources;
        let report = Some(remote.rerun_loss_count);
        transitions.add_transition(self.is_source_finished(remote), Action::Report, |next| next.report = report);
        let is_recovered = !state.is_loss_unaccepted && local.rerun_loss_count == state.loss_count;
        let is_remote_finished = match variant {
            Variant::IgnoresOtherShard => true,
            Variant::IgnoresLossesOfReport => state.report.is_some(),
            _ => state.report == Some(state.loss_count),
        };
        let can_propose = is_recovered && self.is_source_finished(local) && is_remote_finished;
        transitions.add_transition(can_propose, Action::ProposeFinish, |next| next.has_finish_proposal = true);
        // The proposal is final only once every stream has passed it, or its loss is accepted.
        let has_passed = target.has_update == target.is_spread || variant == Variant::FinishesWithoutFinality;
        let can_decide = state.has_finish_proposal && has_passed && !state.is_loss_unaccepted;
        transitions.add_transition(can_decide, Action::DecideFinish, |next| {
            (next.target.are_rules_finished, next.has_finish_proposal) = (true, false)
        });
        let can_close = target.are_rules_finished && (is_recovered || variant == Variant::SealsBeforeRerun);
        transitions.add_transition(can_close, Action::CloseTarget, |next| next.target.is_closed = true);
        let can_finalize = target.is_closed && !state.is_loss_unaccepted;
        transitions.add_transition(can_finalize, Action::FinalizeTarget, |next| {
            (next.target.is_final, next.target.is_spread) = (true, target.has_update)
        });
    }

    fn add_loss_transitions(&self, transitions: &mut Transitions<'_>) {
        let (state, target) = (transitions.state, transitions.state.target);
        let surviving_target = Target { has_update: target.is_spread, ..target };
        for (shard, source) in state.sources.into_iter().enumerate() {
            let action = Action::SpreadUpdate { shard };
            transitions.add_transition(target.has_update[shard], action, |next| next.target.is_spread[shard] = true);
            transitions.add_transition(source.rerun_loss_count < state.loss_count, Action::Rerun { shard }, |next| {
                next.sources[shard] = Source { rerun_loss_count: state.loss_count, is_acknowledged: false, ..source };
                if shard == 0 {
                    next.has_finish_proposal = false;
                    next.target.are_rules_finished &= self.variant == Variant::RerunKeepsFinish;
                }
            });
            let can_back_up = self.has_restore && state.loss_count == 0 && state.source_backups[shard].is_none();
            transitions.add_transition(can_back_up, Action::BackUp { shard }, |next| {
                next.source_backups[shard] = Some(source);
                next.target_backup = if shard == 0 { Some(surviving_target) } else { state.target_backup };
            });
        }
        let is_lossy = state.loss_count < MAX_LOSS_COUNT && (!self.has_restore || state.loss_count > 0);
        transitions.add_transition(is_lossy, Action::LoseLogs, |next| {
            (next.target, next.loss_count, next.is_loss_unaccepted) = (surviving_target, state.loss_count + 1, true)
        });
        if let ([Some(local), Some(remote)], Some(target)) = (state.source_backups, state.target_backup) {
            let results = state.sources.map(|source| source.result != ResultState::Empty);
            transitions.add_transition(true, Action::Restore, |next| {
                *next = State {
                    sources: [local, remote],
                    target,
                    loss_count: 1,
                    is_loss_unaccepted: true,
                    replayable_results: target.is_closed.then_some(results),
                    ..State::default()
                }
            });
        }
        transitions.add_transition(true, Action::AcceptLoss, |next| next.is_loss_unaccepted = false);
    }
}

impl Model for DerivedSeal {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Transitions { state, list: Vec::new() };
        (0..SHARD_COUNT).for_each(|shard| self.add_rule_transitions(&mut transitions, shard));
        self.add_seal_transitions(&mut transitions);
        self.add_loss_transitions(&mut transitions);
        transitions.list
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let is_missing =
            |shard: usize| state.sources[shard].result != ResultState::Empty && !state.target.has_update[shard];
        (state.target.is_final && (0..SHARD_COUNT).any(is_missing)).then_some("a final derived value lacks a result")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.target.is_final
            && state.target.has_update == [true; SHARD_COUNT]
            && state.sources.iter().all(|source| source.rerun_loss_count == MAX_LOSS_COUNT)
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let correct = [("loss", false), ("restore", true)].map(|(name, has_restore)| {
        Scenario::expect_safety(name, DerivedSeal { variant: Variant::Correct, has_restore }, Search::Exhaustive)
    });
    let mutants = [
        (Variant::AcknowledgesBeforeUpdate, false),
        (Variant::AcknowledgesNewestGroup, false),
        (Variant::IgnoresOpenSource, false),
        (Variant::IgnoresDispute, false),
        (Variant::IgnoresPendingEvent, false),
        (Variant::IgnoresOtherShard, false),
        (Variant::IgnoresLossesOfReport, true),
        (Variant::FinishesWithoutFinality, false),
        (Variant::SealsBeforeRerun, true),
        (Variant::RerunKeepsFinish, true),
    ];
    let mutants =
        mutants.map(|(variant, has_restore)| Scenario::expect_violation(variant, DerivedSeal { variant, has_restore }));
    correct.into_iter().chain(mutants).collect()
}
