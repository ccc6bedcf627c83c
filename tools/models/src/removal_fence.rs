//! A coordinator removes a replica that may still run, and commit an update with a witness.
//!
//! The witness can restart or lose its disk, and an observer registers its new logs. The coordinator can stop at any step.

use crate::explorer::{Model, Scenario, Search, Violation};

const MAX_WIPE_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    ReportPrecedesSync,
    ObserverIsNotAskedForLift,
    LostFenceIsNotCounted,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Coordinator {
    #[default]
    Checking,
    /// Its confirmation is in transit to the observer.
    Decided,
    /// Its process has ended, and the observer has heard its successor, which knows nothing.
    Restarted,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Update {
    /// There is none, or the remaining members have two copies.
    #[default]
    Safe,
    AtLeaverAndWitness,
    AtLeaver,
}

#[derive(Clone, Default, Hash)]
struct State {
    coordinator: Coordinator,
    update: Update,
    has_fence: bool,
    is_fence_synced: bool,
    has_witness_reported: bool,
    wipe_count: u8,
    /// The number of wipes that the observer has seen. The witness commits nothing before it has seen the last one.
    seen_wipe_count: u8,
    /// That number when the observer set its fence and reported. A loss before then refuses the removal.
    fenced_wipe_count: Option<u8>,
    is_confirmed: bool,
}

#[derive(Debug)]
enum Action {
    CommitUpdate,
    CopyUpdate,
    SetFence,
    SyncFence,
    ReportWitness,
    ReportObserver,
    RestartWitness,
    WipeWitness,
    ObserveWitness,
    Decide,
    DeliverConfirmation,
    RestartCoordinator,
    LiftFence,
}

struct RemovalFence(Variant);

impl Model for RemovalFence {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Vec::new();
        let mut add_transition = |is_enabled: bool, action, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            transitions.extend(is_enabled.then_some((action, next)));
        };
        let may_commit = !state.has_fence && state.seen_wipe_count == state.wipe_count && state.update == Update::Safe;
        add_transition(may_commit, Action::CommitUpdate, &|next| next.update = Update::AtLeaverAndWitness);
        let has_update = state.update == Update::AtLeaverAndWitness;
        add_transition(has_update, Action::CopyUpdate, &|next| next.update = Update::Safe);
        let is_checking = state.coordinator == Coordinator::Checking;
        add_transition(is_checking, Action::SetFence, &|next| next.has_fence = true);
        add_transition(true, Action::SyncFence, &|next| next.is_fence_synced = next.has_fence);
        // The coordinator waits for two copies of what a report names.
        let may_report = state.has_fence && (state.is_fence_synced || self.0 == Variant::ReportPrecedesSync);
        add_transition(is_checking && may_report && !has_update, Action::ReportWitness, &|next| {
            // A report from a new log counts only once the coordinator knows of the loss, which refuses the removal.
            next.has_witness_reported |= next.wipe_count == 0
        });
        add_transition(is_checking, Action::ReportObserver, &|next| {
            next.fenced_wipe_count.get_or_insert(next.seen_wipe_count);
        });
        add_transition(true, Action::RestartWitness, &|next| next.has_fence = next.is_fence_synced);
        add_transition(state.wipe_count < MAX_WIPE_COUNT, Action::WipeWitness, &|next| {
            (next.has_fence, next.is_fence_synced, next.wipe_count) = (false, false, next.wipe_count + 1);
            next.update = if next.update == Update::Safe { Update::Safe } else { Update::AtLeaver };
        });
        add_transition(true, Action::ObserveWitness, &|next| next.seen_wipe_count = next.wipe_count);
        let may_decide = is_checking && state.has_witness_reported && state.fenced_wipe_count == Some(0);
        add_transition(may_decide, Action::Decide, &|next| next.coordinator = Coordinator::Decided);
        let is_decided = state.coordinator == Coordinator::Decided;
        add_transition(is_decided, Action::DeliverConfirmation, &|next| next.is_confirmed = true);
        add_transition(true, Action::RestartCoordinator, &|next| next.coordinator = Coordinator::Restarted);
        let may_lift = state.coordinator == Coordinator::Restarted
            && (!state.is_confirmed || self.0 == Variant::ObserverIsNotAskedForLift);
        add_transition(may_lift, Action::LiftFence, &|next| next.has_fence = false);
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let has_alarm = state.seen_wipe_count >= 2 && self.0 != Variant::LostFenceIsNotCounted;
        let is_lost = state.is_confirmed && state.update == Update::AtLeaver;
        (is_lost && state.seen_wipe_count == state.wipe_count && !has_alarm)
            .then_some("only the removed replica has an acknowledged update, and no alarm is raised")
    }

    /// One lost disk has raised no alarm, although the coordinator has stopped.
    fn is_goal_state(&self, state: &State) -> bool {
        state.is_confirmed && state.coordinator == Coordinator::Restarted && state.seen_wipe_count == 1
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [Variant::ReportPrecedesSync, Variant::ObserverIsNotAskedForLift, Variant::LostFenceIsNotCounted];
    let correct = Scenario::expect_safety("exhaustive", RemovalFence(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, RemovalFence(variant)));
    [correct].into_iter().chain(mutants).collect()
}
