//! The move of the catalog to the spanning region, and the change after it.
//!
//! Origins 0 and 1 belong to the spanning region, and origin 2 to an ordinary one. Version 1 is `SetCatalogHome`, and has
//! a global key. Version 2 has a key of the spanning region. A key is final once each origin of its scope has applied a
//! value, and has shown that in a batch. The ordinary origin can lose its stream unnoticed, and then shows nothing more.

use crate::explorer::{Model, Scenario, Search, Violation};

const ORIGIN_COUNT: usize = 3;
const ORDINARY_ORIGIN: usize = 2;
/// The index of the key of a version is the previous version.
const HOME_KEY: usize = 0;
const SPANNING_KEY: usize = 1;
/// The global key that must be final before a change that finishes a barrier is proposed.
const CHECK_KEY: usize = 2;

/// A set of the values below.
type Values = u8;
const ADDITION: Values = 1;
const BARRIER_END: Values = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    HomeIsDecidedRegionally,
    OrdinaryOriginFillsSpanningKey,
    SpanningKeyNeedsGlobalFinality,
    BarrierEndsWithoutCheck,
    CheckPrecedesBarrier,
    OrdinaryOriginTrustsItself,
    CurrentDespiteProposal,
    ProbePrecedesRequest,
    ProbeReplyOmitsCatalog,
    RaceTestNeedsProposal,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Origin {
    version: usize,
    has_applied: [bool; 3],
    has_shown: [bool; 3],
}

/// A request at the ordinary origin.
#[derive(Clone, Copy, PartialEq, Hash)]
struct Request {
    /// The highest version of any origin at its arrival. Its session token may have that version.
    newest_version: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct State {
    values: [Values; 3],
    origins: [Origin; ORIGIN_COUNT],
    /// The values of `SPANNING_KEY` when an origin first took them as version 2.
    decision: Option<Values>,
    is_stream_lost: bool,
    /// Once the barrier is complete, whether the loss preceded that.
    barrier_misses_loss: Option<bool>,
    request: Option<Request>,
    is_schema_confirmed: bool,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Fill { origin: usize, key: usize, value: Values },
    Apply { origin: usize, key: usize },
    Heartbeat { origin: usize },
    LearnVersion { origin: usize },
    Probe { target: usize },
    ReceiveRequest,
    CompleteBarrier,
    LoseStream,
}

struct CatalogHome(Variant);

impl CatalogHome {
    fn is_key_final(&self, state: &State, key: usize) -> bool {
        let is_regional = match key {
            HOME_KEY => self.0 == Variant::HomeIsDecidedRegionally,
            SPANNING_KEY => self.0 != Variant::SpanningKeyNeedsGlobalFinality,
            _ => false,
        };
        let origin_count = if is_regional { ORDINARY_ORIGIN } else { ORIGIN_COUNT };
        state.origins[..origin_count].iter().all(|origin| origin.has_shown[key])
    }

    fn can_fill_key(&self, state: &State, origin: usize, key: usize, value: Values) -> bool {
        let (own, has_barrier) = (state.origins[origin], state.barrier_misses_loss.is_some());
        let is_checked = self.is_key_final(state, CHECK_KEY) || self.0 == Variant::BarrierEndsWithoutCheck;
        let is_valid = match key {
            HOME_KEY => value == ADDITION,
            SPANNING_KEY => {
                own.version == 1
                    && (origin != ORDINARY_ORIGIN || self.0 == Variant::OrdinaryOriginFillsSpanningKey)
                    && (value == ADDITION || has_barrier && is_checked)
            }
            _ => value == ADDITION && (has_barrier || self.0 == Variant::CheckPrecedesBarrier),
        };
        is_valid && !own.has_applied[key]
    }

    fn is_schema_current(&self, state: &State, origin: usize) -> bool {
        let own = state.origins[origin];
        let has_proposal = own.version <= SPANNING_KEY && own.has_applied[own.version];
        (own.version == 0 || origin != ORDINARY_ORIGIN || self.0 == Variant::OrdinaryOriginTrustsItself)
            && (!has_proposal || self.0 == Variant::CurrentDespiteProposal)
    }

    /// Whether the ordinary origin refuses an update of `request`, if each version that it lacks adds a race.
    fn may_lack_race(&self, state: &State, request: Request) -> bool {
        let own = state.origins[ORDINARY_ORIGIN];
        // Version 1 adds no race, but its proposal shows that a later one can be decided without this origin.
        let may_lack_proposal = own.has_applied[HOME_KEY] && self.0 != Variant::RaceTestNeedsProposal;
        request.newest_version > own.version && (own.has_applied[SPANNING_KEY] || may_lack_proposal)
    }

    /// An action that is not enabled changes nothing.
    fn apply_action(&self, mut state: State, action: Action) -> State {
        match action {
            Action::Fill { origin, key, value } if self.can_fill_key(&state, origin, key, value) => {
                state.values[key] |= value;
                state.origins[origin].has_applied[key] = true;
            }
            Action::Apply { origin, key } if state.values[key] != 0 => state.origins[origin].has_applied[key] = true,
            Action::Heartbeat { origin } if origin != ORDINARY_ORIGIN || !state.is_stream_lost => {
                state.origins[origin].has_shown = state.origins[origin].has_applied;
            }
            Action::LearnVersion { origin } => {
                let key = state.origins[origin].version;
                if key <= SPANNING_KEY && self.is_key_final(&state, key) {
                    state.origins[origin].version += 1;
                    state.decision = state.decision.or((key == SPANNING_KEY).then_some(state.values[key]));
                }
            }
            Action::Probe { target } if self.is_schema_current(&state, target) => {
                if self.0 != Variant::ProbeReplyOmitsCatalog {
                    let version = state.origins[target].version.max(state.origins[ORDINARY_ORIGIN].version);
                    state.origins[ORDINARY_ORIGIN].version = version;
                }
                state.is_schema_confirmed = true;
            }
            Action::ReceiveRequest => {
                state.request = state
                    .origins
                    .iter()
                    .map(|origin| origin.version)
                    .max()
                    .map(|newest_version| Request { newest_version });
                state.is_schema_confirmed &= self.0 == Variant::ProbePrecedesRequest;
            }
            Action::CompleteBarrier => _ = state.barrier_misses_loss.get_or_insert(state.is_stream_lost),
            Action::LoseStream => state.is_stream_lost = true,
            _ => {}
        }
        state
    }

    /// Whether the spanning origins alone reach version 2.
    fn can_decide_during_outage(&self, state: &State) -> bool {
        let list_actions = |origin| {
            let (key, value) = (SPANNING_KEY, ADDITION);
            let (learn, heartbeat) = (Action::LearnVersion { origin }, Action::Heartbeat { origin });
            [learn, Action::Fill { origin, key, value }, Action::Apply { origin, key }, heartbeat, learn]
        };
        let actions = (0..ORDINARY_ORIGIN).flat_map(list_actions);
        actions.fold(*state, |state, action| self.apply_action(state, action)).decision.is_some()
    }
}

impl Model for CatalogHome {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut actions = vec![Action::ReceiveRequest, Action::CompleteBarrier, Action::LoseStream];
        actions.extend((0..ORDINARY_ORIGIN).map(|target| Action::Probe { target }));
        for origin in 0..ORIGIN_COUNT {
            actions.extend([Action::Heartbeat { origin }, Action::LearnVersion { origin }]);
            for key in [HOME_KEY, SPANNING_KEY, CHECK_KEY] {
                actions.push(Action::Apply { origin, key });
                actions.extend([ADDITION, BARRIER_END].map(|value| Action::Fill { origin, key, value }));
            }
        }
        let transitions = actions.into_iter().map(|action| (action, self.apply_action(*state, action)));
        transitions.filter(|(_, next)| next != state).collect()
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let newer_request =
            state.request.filter(|request| request.newest_version > state.origins[ORDINARY_ORIGIN].version);
        if state.decision.is_some_and(|values| values != state.values[SPANNING_KEY]) {
            Some("a decided version changes")
        } else if state.decision == Some(BARRIER_END) && state.barrier_misses_loss == Some(true) {
            Some("a barrier ends although an earlier loss is not accepted")
        } else if newer_request.is_some()
            && (state.is_schema_confirmed || self.is_schema_current(state, ORDINARY_ORIGIN))
        {
            Some("a name that was defined before the request is rejected as unknown")
        } else if newer_request
            .is_some_and(|request| request.newest_version == 2 && !self.may_lack_race(state, request))
        {
            Some("an update may finish a race that its origin does not know")
        } else if self.is_key_final(state, HOME_KEY) && !self.can_decide_during_outage(state) {
            Some("the catalog waits for an ordinary region")
        } else {
            None
        }
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.decision == Some(BARRIER_END) && state.request.is_some() && state.is_schema_confirmed
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::HomeIsDecidedRegionally,
        Variant::OrdinaryOriginFillsSpanningKey,
        Variant::SpanningKeyNeedsGlobalFinality,
        Variant::BarrierEndsWithoutCheck,
        Variant::CheckPrecedesBarrier,
        Variant::OrdinaryOriginTrustsItself,
        Variant::CurrentDespiteProposal,
        Variant::ProbePrecedesRequest,
        Variant::ProbeReplyOmitsCatalog,
        Variant::RaceTestNeedsProposal,
    ];
    let correct = Scenario::expect_safety("exhaustive", CatalogHome(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, CatalogHome(variant)));
    [correct].into_iter().chain(mutants).collect()
}
