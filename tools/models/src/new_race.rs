//! A race is added to an existing keyspace, and one new session then finishes two keys, each after the previous `OK`.
//!
//! Each member is a failure group of one region, and member 0 has learnt the decided change. Any two members can commit. Clocks
//! are arbitrary, so the second key ranks after the first only if its origin has applied a claim of the first.

use crate::explorer::{Model, Scenario, Search, Violation};

const MEMBER_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    /// `schema apply` succeeds once the change is final.
    NoConfirmation,
    ReportPrecedesSync,
    OrdinaryRegionOmitsOneGroup,
    SpanningOriginIgnoresProposal,
    SpanningStreamNeedsNoAdmission,
    MirrorWithholdsCatalog,
    TokenVersionIsIgnored,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Member {
    has_race: bool,
    has_synced_race: bool,
    has_reported: bool,
    /// It has no admitted stream, and may lack even the proposal.
    needs_admission: bool,
    has_first_claim: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct State {
    members: [Member; MEMBER_COUNT],
    is_disk_lost: bool,
    is_confirmed: bool,
    /// Once the first finisher is acknowledged, whether its token has the race, and so a claim.
    token_has_race: Option<bool>,
    /// Once the second finisher is acknowledged, whether every claim of its key follows one of the first.
    is_ordered: Option<bool>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    LearnRace(usize),
    SyncCatalog(usize),
    Report(usize),
    Restart(usize),
    LoseDisk(usize),
    ApplyFirstClaim(usize),
    Admit(usize),
    Confirm,
    Finish { origin: usize, mirror: usize },
}

struct NewRace {
    variant: Variant,
    is_spanning: bool,
}

impl NewRace {
    fn can_confirm(&self, state: &State) -> bool {
        let max_missing_count = match self.variant {
            Variant::NoConfirmation => MEMBER_COUNT,
            Variant::OrdinaryRegionOmitsOneGroup => 1,
            _ => 0,
        };
        self.is_spanning || state.members.iter().filter(|member| !member.has_reported).count() <= max_missing_count
    }

    fn finish_key(&self, state: &mut State, origin: usize, mirror: usize) {
        let Member { has_race, has_first_claim, needs_admission, .. } = state.members[origin];
        // The change became final only after the origin of every admitted stream had applied its proposal.
        let is_deferred = match needs_admission {
            true => self.variant != Variant::SpanningStreamNeedsNoAdmission,
            false => self.is_spanning && !has_race && self.variant != Variant::SpanningOriginIgnoresProposal,
        };
        if is_deferred || !state.is_confirmed || state.is_ordered.is_some() {
            return;
        }
        let Some(token_has_race) = state.token_has_race else {
            let has_race =
                has_race || state.members[mirror].has_race && self.variant != Variant::MirrorWithholdsCatalog;
            state.members[origin] = Member { has_race, has_first_claim: has_race, ..state.members[origin] };
            state.token_has_race = Some(has_race);
            return;
        };
        let checks_token = has_race || self.variant != Variant::TokenVersionIsIgnored;
        if has_first_claim || !(token_has_race && checks_token) {
            state.is_ordered = Some(has_first_claim);
        }
    }

    /// An action that is not enabled changes nothing.
    fn apply_action(&self, mut state: State, action: Action) -> State {
        let members = &mut state.members;
        match action {
            Action::LearnRace(index) => members[index].has_race = true,
            Action::SyncCatalog(index) => members[index].has_synced_race = members[index].has_race,
            Action::Report(index) => {
                let is_early = self.variant == Variant::ReportPrecedesSync && members[index].has_race;
                members[index].has_reported |= members[index].has_synced_race || is_early;
            }
            Action::Restart(index) => {
                let has_race = members[index].has_synced_race;
                members[index] =
                    Member { has_race, needs_admission: self.is_spanning, has_first_claim: false, ..members[index] };
            }
            Action::LoseDisk(index) if !state.is_disk_lost => {
                (members[index].has_synced_race, state.is_disk_lost) = (false, true);
                return self.apply_action(state, Action::Restart(index));
            }
            Action::ApplyFirstClaim(index) if state.token_has_race == Some(true) => {
                (members[index].has_race, members[index].has_first_claim) = (true, true);
            }
            Action::Admit(index) => members[index].needs_admission = false,
            Action::Confirm => state.is_confirmed |= self.can_confirm(&state),
            Action::Finish { origin, mirror } => self.finish_key(&mut state, origin, mirror),
            _ => {}
        }
        state
    }
}

impl Model for NewRace {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        self.apply_action(State::default(), Action::LearnRace(0))
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        use Action::{Admit, ApplyFirstClaim, LearnRace, LoseDisk, Report, Restart, SyncCatalog};
        let mut actions = vec![Action::Confirm];
        for origin in 0..MEMBER_COUNT {
            let constructors = [LearnRace, SyncCatalog, Report, Restart, LoseDisk, ApplyFirstClaim, Admit];
            actions.extend(constructors.map(|build_action| build_action(origin)));
            let mirrors = (0..MEMBER_COUNT).filter(|&mirror| mirror != origin);
            actions.extend(mirrors.map(|mirror| Action::Finish { origin, mirror }));
        }
        let transitions = actions.into_iter().map(|action| (action, self.apply_action(*state, action)));
        transitions.filter(|(_, next)| next != state).collect()
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        (state.is_ordered == Some(false)).then_some("a finisher can rank before the acknowledged finisher of its token")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.is_ordered.is_some() && state.is_disk_lost
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let correct = [("ordinary", false), ("spanning", true)].map(|(name, is_spanning)| {
        Scenario::expect_safety(name, NewRace { variant: Variant::Correct, is_spanning }, Search::Exhaustive)
    });
    let mutants = [
        (Variant::NoConfirmation, false),
        (Variant::ReportPrecedesSync, false),
        (Variant::OrdinaryRegionOmitsOneGroup, false),
        (Variant::SpanningOriginIgnoresProposal, true),
        (Variant::SpanningStreamNeedsNoAdmission, true),
        (Variant::MirrorWithholdsCatalog, false),
        (Variant::TokenVersionIsIgnored, false),
    ];
    let mutants =
        mutants.map(|(variant, is_spanning)| Scenario::expect_violation(variant, NewRace { variant, is_spanning }));
    correct.into_iter().chain(mutants).collect()
}
