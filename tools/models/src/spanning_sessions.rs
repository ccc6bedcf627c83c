//! One session that reads a spanning and an ordinary keyspace at two replicas, and acknowledges an event of the first.
//!
//! A position has a component for the spanning stream, the ordinary stream and the catalog. Catalog version 1 finishes a
//! barrier of the spanning keyspace, and takes effect at a replica that has applied the ordinary batches before it. That
//! stands for a move, a seal of the keyspace, the activation of a group, and the end of a suspension of finality.

use crate::explorer::{Model, Scenario, Search, Violation};

const REPLICA_COUNT: usize = 2;
const SPANNING: usize = 0;
const ORDINARY: usize = 1;
const CATALOG: usize = 2;
const MAX_POSITION: Position = [2, 2, 2];

type Position = [u8; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    WaitsForWholeToken,
    IgnoresSpanningPositions,
    IgnoresCatalogVersion,
    ReplyOmitsSkippedPositions,
    ReplyKeepsIssuer,
    MixedRequestSkipsPositions,
    IgnoresUnfinishedBarrier,
    ChecksBarrierBeforeWaiting,
    LocalAcknowledgement,
    LocalAcknowledgementWithWholeToken,
    AcknowledgementOmitsHomePosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Keyspaces {
    Spanning,
    Ordinary,
    Both,
}

#[derive(Clone, Copy, Hash)]
struct Request {
    replica: usize,
    keyspaces: Keyspaces,
    had_unfinished_barrier: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    committed: Position,
    replicas: [Position; REPLICA_COUNT],
    /// The position of the ordinary stream that catalog version 1 waits for.
    barrier_sequence: u8,
    /// The stream and the sequence of the batch with the `FEEDACK`.
    acknowledgement: Option<(usize, u8)>,
    token: Position,
    issuer: Option<usize>,
    request: Option<Request>,
    /// The greatest result of `read_values` that the session has read or written.
    observed: [u8; 5],
    has_skipped_position: bool,
    violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Commit { component: usize },
    Apply { replica: usize, component: usize },
    Send { replica: usize, keyspaces: Keyspaces },
    Reply,
    Acknowledge,
}

fn join_positions(left: Position, right: Position) -> Position {
    std::array::from_fn(|index| left[index].max(right[index]))
}

impl State {
    fn has_unfinished_barrier(&self, replica: usize) -> bool {
        self.replicas[replica][CATALOG] > 0 && self.replicas[replica][ORDINARY] < self.barrier_sequence
    }

    /// Returns the spanning keyspace's updates, definition, barrier and acknowledgement, and the ordinary one's updates.
    fn read_values(&self, Request { replica, keyspaces, .. }: Request) -> [Option<u8>; 5] {
        let position = self.replicas[replica];
        let is_barrier_finished = position[CATALOG] > 0 && !self.has_unfinished_barrier(replica);
        let is_acknowledged = self.acknowledgement.is_some_and(|(stream, sequence)| position[stream] >= sequence);
        let [updates, definition, barrier, acknowledgement] =
            [position[SPANNING], position[CATALOG], is_barrier_finished.into(), is_acknowledged.into()]
                .map(|value| (keyspaces != Keyspaces::Ordinary).then_some(value));
        [
            updates,
            definition,
            barrier,
            acknowledgement,
            (keyspaces != Keyspaces::Spanning).then_some(position[ORDINARY]),
        ]
    }
}

struct SpanningSessions(Variant);

impl SpanningSessions {
    fn is_token_covered(&self, state: &State, request: Request) -> bool {
        let is_spanning = request.keyspaces == Keyspaces::Spanning
            || request.keyspaces == Keyspaces::Both && self.0 == Variant::MixedRequestSkipsPositions;
        let skips_ordinary_position = match self.0 {
            Variant::WaitsForWholeToken | Variant::LocalAcknowledgementWithWholeToken => false,
            Variant::IgnoresUnfinishedBarrier => is_spanning,
            Variant::ChecksBarrierBeforeWaiting => is_spanning && !request.had_unfinished_barrier,
            _ => is_spanning && !state.has_unfinished_barrier(request.replica),
        };
        let is_covered = |component: usize| state.replicas[request.replica][component] >= state.token[component];
        state.issuer == Some(request.replica)
            || (is_covered(SPANNING) || self.0 == Variant::IgnoresSpanningPositions)
                && (is_covered(CATALOG) || self.0 == Variant::IgnoresCatalogVersion)
                && (is_covered(ORDINARY) || skips_ordinary_position)
    }

    fn answer_request(&self, state: &mut State, request: Request) {
        for (index, value) in state.read_values(request).into_iter().enumerate() {
            if value.is_some_and(|value| value < state.observed[index]) {
                state.violation = Some("a read of the session moves backward");
            }
            state.observed[index] = value.unwrap_or(state.observed[index]);
        }
        let position = state.replicas[request.replica];
        let joined = join_positions(state.token, position);
        state.has_skipped_position |= joined != position;
        state.issuer = (joined == position || self.0 == Variant::ReplyKeepsIssuer).then_some(request.replica);
        state.token = if self.0 == Variant::ReplyOmitsSkippedPositions { position } else { joined };
    }

    fn acknowledge_event(&self, state: &mut State) {
        let is_local = matches!(self.0, Variant::LocalAcknowledgement | Variant::LocalAcknowledgementWithWholeToken);
        let stream = if is_local { ORDINARY } else { SPANNING };
        state.committed[stream] += 1;
        state.acknowledgement = Some((stream, state.committed[stream]));
        let [_, _, _, observed_acknowledgement, _] = &mut state.observed;
        *observed_acknowledgement = 1;
        if self.0 != Variant::AcknowledgementOmitsHomePosition {
            (state.token[stream], state.issuer) = (state.committed[stream], None);
        }
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, mut state: State, action: Action) -> Option<State> {
        match action {
            Action::Commit { component } if state.committed[component] < MAX_POSITION[component] => {
                state.committed[component] += 1;
                if (component, state.committed[component]) == (CATALOG, 1) {
                    state.barrier_sequence = state.committed[ORDINARY];
                }
            }
            Action::Apply { replica, component } if state.replicas[replica][component] < state.committed[component] => {
                state.replicas[replica][component] += 1;
            }
            Action::Send { replica, keyspaces } if state.request.is_none() => {
                let had_unfinished_barrier = state.has_unfinished_barrier(replica);
                state.request = Some(Request { replica, keyspaces, had_unfinished_barrier });
            }
            Action::Reply => {
                let request = state.request.take().filter(|&request| self.is_token_covered(&state, request))?;
                self.answer_request(&mut state, request);
            }
            Action::Acknowledge
                if state.observed[0] > 0 && state.acknowledgement.is_none() && state.request.is_none() =>
            {
                self.acknowledge_event(&mut state);
            }
            _ => return None,
        }
        Some(state)
    }
}

impl Model for SpanningSessions {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let components = [SPANNING, ORDINARY, CATALOG];
        let mut actions = vec![Action::Reply, Action::Acknowledge];
        actions.extend(components.map(|component| Action::Commit { component }));
        for replica in 0..REPLICA_COUNT {
            actions.extend(components.map(|component| Action::Apply { replica, component }));
            let selections = [Keyspaces::Spanning, Keyspaces::Ordinary, Keyspaces::Both];
            actions.extend(selections.map(|keyspaces| Action::Send { replica, keyspaces }));
        }
        actions.into_iter().filter_map(|action| Some((action, self.apply_action(*state, action)?))).collect()
    }

    /// The ordinary region can fail in any state. Its batches that no replica has applied are then gone.
    fn find_violation(&self, state: &State) -> Option<Violation> {
        let is_at_risk = |sequence| state.replicas.iter().all(|position| position[ORDINARY] < sequence);
        let is_lost = |(stream, sequence)| stream == ORDINARY && is_at_risk(sequence);
        // Each of the two variants with a local acknowledgement shows another defect of it.
        if self.0 != Variant::LocalAcknowledgement && state.acknowledgement.is_some_and(is_lost) {
            return Some("the loss of a region delivers an acknowledged event again");
        }
        let is_blocked = |request: Request| {
            let position = state.replicas[request.replica];
            request.keyspaces == Keyspaces::Spanning
                && [SPANNING, CATALOG].iter().all(|&component| position[component] == state.committed[component])
                && !(request.had_unfinished_barrier || state.has_unfinished_barrier(request.replica))
                && !self.is_token_covered(state, request)
        };
        if self.0 != Variant::LocalAcknowledgementWithWholeToken && state.request.is_some_and(is_blocked) {
            return Some("a query of the spanning keyspace waits for an ordinary region");
        }
        state.violation
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.has_skipped_position && state.observed.iter().all(|&value| value > 0)
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::WaitsForWholeToken,
        Variant::IgnoresSpanningPositions,
        Variant::IgnoresCatalogVersion,
        Variant::ReplyOmitsSkippedPositions,
        Variant::ReplyKeepsIssuer,
        Variant::MixedRequestSkipsPositions,
        Variant::IgnoresUnfinishedBarrier,
        Variant::ChecksBarrierBeforeWaiting,
        Variant::LocalAcknowledgement,
        Variant::LocalAcknowledgementWithWholeToken,
        Variant::AcknowledgementOmitsHomePosition,
    ];
    let correct = Scenario::expect_safety("exhaustive", SpanningSessions(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, SpanningSessions(variant)));
    [correct].into_iter().chain(mutants).collect()
}
