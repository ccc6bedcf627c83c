//! A decided `Close` whose holders have lost their logs, and the forced ballot that may replace it with a shorter one.
//!
//! Any batch of the stream can still reach any survivor at any time, since a delayed message may have it.

use crate::explorer::{Model, Scenario, Search, Violation};

const DECIDED_LENGTH: u8 = 3;
const SURVIVOR_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    ApplyIgnoresLimit,
    CopyIgnoresLimit,
    LimitFromAppliedLength,
    PromiseBeforeCheckpoint,
    RestartForgetsPromise,
}

#[derive(Clone, Copy, Default, Hash)]
struct Survivor {
    applied: u8,
    /// The batches that its checkpoint and its log have.
    durable: u8,
    has_promised: bool,
    /// The highest durable length that a member has reported to this process.
    limit: u8,
}

#[derive(Clone, Default, Hash)]
struct State {
    survivors: [Survivor; SURVIVOR_COUNT],
    /// The length in each promise that the proposer has received.
    promises: [Option<u8>; SURVIVOR_COUNT],
    /// The highest length that a member has ever reported. Reports can be delayed.
    reported_length: u8,
    /// The result of the forced ballot. `DECIDED_LENGTH` stands for its withdrawal.
    length: Option<u8>,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    ApplyBatch(usize),
    LogCopy(usize),
    Checkpoint(usize),
    Restart(usize),
    Promise(usize),
    ReportLength(usize),
    RaiseLimit(usize),
    Decide,
}

struct SupersededClose(Variant);

impl Model for SupersededClose {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Vec::new();
        let mut add_transition = |action, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            transitions.push((action, next));
        };
        for (index, own) in state.survivors.into_iter().enumerate() {
            let is_allowed = |sequence: u8, mutant: Variant| {
                sequence <= DECIDED_LENGTH
                    && (!own.has_promised || sequence <= own.limit.max(own.durable) || self.0 == mutant)
            };
            if is_allowed(own.applied + 1, Variant::ApplyIgnoresLimit) {
                add_transition(Action::ApplyBatch(index), &|next| next.survivors[index].applied += 1);
            }
            if is_allowed(own.durable + 1, Variant::CopyIgnoresLimit) {
                add_transition(Action::LogCopy(index), &|next| next.survivors[index].durable += 1);
            }
            if own.durable < own.applied {
                add_transition(Action::Checkpoint(index), &|next| next.survivors[index].durable = own.applied);
            }
            add_transition(Action::Restart(index), &|next| {
                let has_promised = own.has_promised && self.0 != Variant::RestartForgetsPromise;
                next.survivors[index] = Survivor { applied: 0, limit: 0, has_promised, ..own };
            });
            if state.promises[index].is_none()
                && (own.applied <= own.durable || self.0 == Variant::PromiseBeforeCheckpoint)
            {
                add_transition(Action::Promise(index), &|next| {
                    (next.survivors[index].has_promised, next.promises[index]) = (true, Some(own.durable));
                });
            }
            let length = if self.0 == Variant::LimitFromAppliedLength { own.applied } else { own.durable };
            if length > state.reported_length {
                add_transition(Action::ReportLength(index), &|next| next.reported_length = length);
            }
            if own.limit < state.reported_length {
                add_transition(Action::RaiseLimit(index), &|next| next.survivors[index].limit += 1);
            }
        }
        if state.length.is_none() && state.promises.iter().all(Option::is_some) {
            add_transition(Action::Decide, &|next| next.length = state.promises.into_iter().flatten().max());
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let length = state.length?;
        if state.survivors.iter().any(|survivor| survivor.applied > length) {
            return Some("a survivor has applied a batch that the shorter Close discards");
        }
        state.survivors.iter().all(|survivor| survivor.durable < length).then_some("no disk has a batch of the Close")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        let has_applied_after_promise =
            state.survivors.iter().zip(state.promises).any(|(survivor, promise)| promise < Some(survivor.applied));
        state.length.is_some_and(|length| length < DECIDED_LENGTH) && has_applied_after_promise
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::ApplyIgnoresLimit,
        Variant::CopyIgnoresLimit,
        Variant::LimitFromAppliedLength,
        Variant::PromiseBeforeCheckpoint,
        Variant::RestartForgetsPromise,
    ];
    let correct = Scenario::expect_safety("exhaustive", SupersededClose(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, SupersededClose(variant)));
    [correct].into_iter().chain(mutants).collect()
}
