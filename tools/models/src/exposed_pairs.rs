//! A witness of two replicas, which commit updates that it does not see, and lose their disks. Its own disk can be rolled back.
//!
//! The witness stores the logs that it knows, and publishes the version of that file in a replicated key.

use crate::explorer::{Model, Scenario, Search, Violation};

const MAX_WIPE_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    StartExposesNoPair,
    KeyPrecedesVersion,
    VersionPrecedesLogs,
    OutdatedFileIsKept,
    WritePrecedesRegistration,
}

/// The number of times that each of the two disks was wiped.
type Logs = [u8; 2];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Knowledge {
    /// `None` before the first observation, and once they are discarded.
    logs: Option<Logs>,
    version: u8,
}

#[derive(Clone, Default, Hash)]
struct State {
    logs: Logs,
    /// The logs with the only copies of an acknowledged update.
    unseen_update: Option<Logs>,
    memory: Knowledge,
    disk: Knowledge,
    snapshot: Option<Knowledge>,
    /// Whether the witness has stored any logs of the pair.
    is_registered: bool,
    is_exposed: bool,
    has_unpublished_loss: bool,
    was_rolled_back: bool,
    /// The highest published version, and the logs that the witness knew when it first raised its own to that.
    published: Knowledge,
    raised: Knowledge,
    has_discarded_logs: bool,
    violation: Option<Violation>,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    WriteDuringCut,
    WriteDuringRestart,
    Wipe(usize),
    ObservePair,
    StoreLogs,
    RaiseVersion,
    StoreVersion,
    PublishVersion,
    TakeSnapshot,
    RollBack,
}

struct ExposedPairs(Variant);

fn are_both_lost(earlier: Logs, later: Logs) -> bool {
    earlier[0] < later[0] && earlier[1] < later[1]
}

impl ExposedPairs {
    fn restart_witness(&self, state: &mut State) {
        (state.memory, state.is_exposed) = (state.disk, self.0 != Variant::StartExposesNoPair);
    }

    /// The witness catches up, and reaches both replicas.
    fn observe_pair(&self, state: &mut State) {
        if state.memory.version < state.published.version && self.0 != Variant::OutdatedFileIsKept {
            state.memory = Knowledge { logs: None, ..state.published };
            state.has_discarded_logs = true;
        }
        let lost_pair = state.memory.logs.filter(|&known| state.is_exposed && are_both_lost(known, state.logs));
        let is_update_lost = state.unseen_update.take().is_some_and(|logs| are_both_lost(logs, state.logs));
        if is_update_lost && lost_pair.is_none() && !state.was_rolled_back {
            state.violation = Some("a witness with an intact disk has missed a lost update");
        }
        if lost_pair.zip(state.published.logs).is_some_and(|(pair, known)| pair[0] < known[0] || pair[1] < known[1]) {
            state.violation = Some("a loss from before the published version has raised an alarm");
        }
        state.has_unpublished_loss |= state.memory.logs.replace(state.logs).is_some_and(|known| known != state.logs);
        state.is_exposed = false;
    }
}

impl Model for ExposedPairs {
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
        let may_write = state.is_registered || self.0 == Variant::WritePrecedesRegistration;
        let write_update =
            |next: &mut State| next.unseen_update = next.unseen_update.or(may_write.then_some(next.logs));
        add_transition(Action::WriteDuringCut, &|next| {
            write_update(next);
            next.is_exposed = true;
        });
        add_transition(Action::WriteDuringRestart, &|next| {
            write_update(next);
            self.restart_witness(next);
        });
        for index in (0..2).filter(|_| state.logs.iter().sum::<u8>() < MAX_WIPE_COUNT) {
            add_transition(Action::Wipe(index), &|next| next.logs[index] += 1);
        }
        add_transition(Action::ObservePair, &|next| self.observe_pair(next));
        add_transition(Action::StoreLogs, &|next| {
            next.disk.logs = next.memory.logs;
            next.is_registered |= next.disk.logs.is_some();
        });
        if state.has_unpublished_loss && !state.is_exposed && state.published.version < MAX_WIPE_COUNT {
            add_transition(Action::RaiseVersion, &|next| {
                (next.memory.version, next.has_unpublished_loss) = (next.published.version + 1, false);
                if next.raised.version < next.memory.version {
                    next.raised = next.memory;
                }
            });
        }
        if state.disk.logs == state.memory.logs || self.0 == Variant::VersionPrecedesLogs {
            add_transition(Action::StoreVersion, &|next| next.disk.version = next.memory.version);
        }
        if state.memory.version > state.published.version
            && (state.disk.version == state.memory.version || self.0 == Variant::KeyPrecedesVersion)
        {
            add_transition(Action::PublishVersion, &|next| next.published = next.raised);
        }
        match state.snapshot {
            None => add_transition(Action::TakeSnapshot, &|next| next.snapshot = Some(next.disk)),
            Some(snapshot) => add_transition(Action::RollBack, &|next| {
                (next.disk, next.was_rolled_back) = (snapshot, true);
                self.restart_witness(next);
            }),
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        state.violation
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.has_discarded_logs
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::StartExposesNoPair,
        Variant::KeyPrecedesVersion,
        Variant::VersionPrecedesLogs,
        Variant::OutdatedFileIsKept,
        Variant::WritePrecedesRegistration,
    ];
    let correct = Scenario::expect_safety("exhaustive", ExposedPairs(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, ExposedPairs(variant)));
    [correct].into_iter().chain(mutants).collect()
}
