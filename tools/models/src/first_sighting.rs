//! A witness decides the removal of a survivor, which may have committed an update with a peer that the witness has never seen.
//!
//! The peer can lose its disk, or return to a snapshot. The witness suspects each process that it sees for the first time.
//! So does an *observer*, which may have seen the peer earlier, and reports the process that it does not suspect.

use crate::explorer::{Model, Scenario, Search, Violation};

const MAX_PROCESS_NUMBER: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    FirstSightingIsTrusted,
    StoredCopyCounts,
    ReportOfEarlierProcessCounts,
    ObserverReportsUnseenProcess,
}

#[derive(Clone, Copy, Default, Hash)]
struct PeerDisk {
    has_update: bool,
    has_copy_record: bool,
}

#[derive(Clone, Default, Hash)]
struct State {
    is_acknowledged: bool,
    is_survivor_stopped: bool,
    is_survivor_removed: bool,
    disk: PeerDisk,
    snapshot: PeerDisk,
    process_number: u8,
    /// Whether the running process of the peer has copied the log of the survivor.
    has_own_copy: bool,
    observed_process_number: Option<u8>,
    is_loss_suspected: bool,
    /// The last process that the observer has seen, and whether it suspects a loss.
    observer_knowledge: Option<(u8, bool)>,
    /// The last process that has reported a copy, or that the observer has reported.
    reporter_number: Option<u8>,
}

#[derive(Debug)]
enum Action {
    CommitUpdate,
    CopyLog,
    VerifyTwoCopies,
    StopSurvivor,
    TakeSnapshot,
    Wipe,
    RollBack,
    ObservePeer,
    ReportCopy,
    ObserverSeesPeer,
    ObserverReportsPeer,
    RemoveSurvivor,
}

struct FirstSighting(Variant);

fn replace_disk(state: &mut State, disk: PeerDisk) {
    (state.disk, state.has_own_copy) = (disk, false);
    state.process_number += 1;
}

impl Model for FirstSighting {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Vec::new();
        if state.is_survivor_removed {
            return transitions;
        }
        let mut add_transition = |action, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            transitions.push((action, next));
        };
        let is_observed = state.observed_process_number == Some(state.process_number);
        if !state.is_survivor_stopped {
            add_transition(Action::CommitUpdate, &|next| (next.is_acknowledged, next.disk.has_update) = (true, true));
            add_transition(Action::CopyLog, &|next| {
                next.disk = PeerDisk { has_update: next.is_acknowledged, has_copy_record: true };
                next.has_own_copy = true;
            });
            add_transition(Action::VerifyTwoCopies, &|next| {
                (next.disk.has_update, next.is_loss_suspected) = (next.is_acknowledged, false);
                next.observer_knowledge = next.observer_knowledge.map(|(number, _)| (number, false));
            });
            add_transition(Action::StopSurvivor, &|next| next.is_survivor_stopped = true);
        }
        add_transition(Action::TakeSnapshot, &|next| next.snapshot = next.disk);
        if state.process_number < MAX_PROCESS_NUMBER {
            add_transition(Action::Wipe, &|next| replace_disk(next, PeerDisk::default()));
            add_transition(Action::RollBack, &|next| replace_disk(next, state.snapshot));
        }
        if !is_observed {
            add_transition(Action::ObservePeer, &|next| {
                let previous = next.observed_process_number.replace(next.process_number);
                next.is_loss_suspected |= previous.is_some() || self.0 != Variant::FirstSightingIsTrusted;
            });
        }
        if state.has_own_copy || (state.disk.has_copy_record && self.0 == Variant::StoredCopyCounts) {
            add_transition(Action::ReportCopy, &|next| next.reporter_number = Some(next.process_number));
        }
        if state.observer_knowledge.is_none_or(|(number, _)| number != state.process_number) {
            add_transition(Action::ObserverSeesPeer, &|next| {
                next.observer_knowledge = Some((next.process_number, true))
            });
        }
        if let Some((number, false)) = state.observer_knowledge
            && (number == state.process_number || self.0 == Variant::ObserverReportsUnseenProcess)
        {
            add_transition(Action::ObserverReportsPeer, &|next| next.reporter_number = Some(next.process_number));
        }
        let is_repaired = state
            .reporter_number
            .is_some_and(|number| number == state.process_number || self.0 == Variant::ReportOfEarlierProcessCounts);
        if state.is_survivor_stopped && is_observed && (is_repaired || !state.is_loss_suspected) {
            add_transition(Action::RemoveSurvivor, &|next| next.is_survivor_removed = true);
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        (state.is_survivor_removed && state.is_acknowledged && !state.disk.has_update)
            .then_some("the removal has discarded the last copy of an acknowledged update")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.is_survivor_removed && state.is_loss_suspected && state.is_acknowledged
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::FirstSightingIsTrusted,
        Variant::StoredCopyCounts,
        Variant::ReportOfEarlierProcessCounts,
        Variant::ObserverReportsUnseenProcess,
    ];
    let correct = Scenario::expect_safety("exhaustive", FirstSighting(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, FirstSighting(variant)));
    [correct].into_iter().chain(mutants).collect()
}
