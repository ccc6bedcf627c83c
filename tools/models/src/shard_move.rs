//! Concurrent `schema move` and `schema cancel-move` commands change one source keyspace in two shards.
//!
//! Shard 0 is the arbiter. A request takes effect at any time after it is sent, so a command that takes no further step is an
//! interrupted one. A replica with an old schema can report that the source has no move.

use crate::explorer::{Model, Scenario, Search, Violation};

const ARBITER: usize = 0;
const OTHER: usize = 1;
const DESTINATION_COUNT: usize = 2;
const COMMAND_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    /// A shard copies its keys without `MoveKeyspace`.
    CopyNeedsNoCommit,
    /// `PrepareMove` succeeds before the keys are checked.
    PreparationSkipsKeyCheck,
    ArbiterCommitsBeforeOtherIsPrepared,
    OtherIsPreparedBeforeArbiter,
    OtherCommitsBeforeArbiterFinishes,
    CancellationSkipsArbiter,
    /// The other shard cancels whichever move it has once the arbiter has none.
    CancellationNamesNoDestination,
    /// The arbiter confirms the cancellation of a destination of which it has no unfinished move.
    CancellationNeedsNoRetiredDestination,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Source {
    #[default]
    Open,
    Moving {
        destination: usize,
        is_prepared: bool,
        is_committed: bool,
    },
    Moved {
        destination: usize,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Shard {
    source: Source,
    retired_destinations: [bool; DESTINATION_COUNT],
    has_inconvertible_key: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Request {
    Prepare { shard: usize, destination: usize },
    Commit { shard: usize, destination: usize },
    PlanCancellation { shard: usize },
    CancelAtArbiter { shard: usize, destination: usize },
    Cancel { shard: usize, destination: usize },
}

enum Reply {
    Pending,
    Done,
    Rejected,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct State {
    shards: [Shard; 2],
    /// The next request of each running command.
    commands: [Option<Request>; COMMAND_COUNT],
    started_count: usize,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    StartMove { destination: usize },
    StartCancellation,
    AddInconvertibleKey { shard: usize },
    RunKeyMover { shard: usize },
    HandleRequest { request: Request, has_old_schema: bool },
}

impl Shard {
    fn find_unfinished_destination(&self) -> Option<usize> {
        if let Source::Moving { destination, .. } = self.source { Some(destination) } else { None }
    }

    fn cancel_move(&mut self) {
        if let Some(destination) = self.find_unfinished_destination() {
            (self.source, self.retired_destinations[destination]) = (Source::Open, true);
        }
    }
}

struct ShardMove {
    variant: Variant,
}

impl ShardMove {
    fn run_key_mover(&self, shard: &mut Shard) {
        let Source::Moving { destination, is_committed, .. } = shard.source else { return };
        if shard.has_inconvertible_key {
            shard.cancel_move();
        } else if is_committed || self.variant == Variant::CopyNeedsNoCommit {
            shard.source = Source::Moved { destination };
        } else {
            shard.source = Source::Moving { destination, is_prepared: true, is_committed };
        }
    }

    /// Handles `PrepareMove`, or with `is_commit` `MoveKeyspace`.
    fn handle_move(&self, shard: &mut Shard, requested: usize, is_commit: bool) -> Reply {
        match &mut shard.source {
            _ if shard.retired_destinations[requested] => return Reply::Rejected,
            Source::Open => {
                let is_prepared = self.variant == Variant::PreparationSkipsKeyCheck;
                shard.source = Source::Moving { destination: requested, is_prepared, is_committed: false };
            }
            Source::Moving { destination, .. } | Source::Moved { destination } if *destination != requested => {
                return Reply::Rejected;
            }
            Source::Moved { .. } => return Reply::Done,
            Source::Moving { is_committed, .. } if is_commit => *is_committed = true,
            Source::Moving { is_prepared, is_committed, .. } if *is_prepared || *is_committed => return Reply::Done,
            Source::Moving { .. } => {}
        }
        Reply::Pending
    }

    /// Handles `CancelMove`. Returns whether it succeeds.
    fn handle_cancellation(&self, shard: &mut Shard, destination: usize, has_old_schema: bool) -> bool {
        if has_old_schema {
            return self.variant == Variant::CancellationNeedsNoRetiredDestination;
        }
        if shard.find_unfinished_destination() == Some(destination)
            || self.variant == Variant::CancellationNamesNoDestination
        {
            shard.cancel_move();
        }
        shard.retired_destinations[destination]
    }

    /// Returns the requests of `schema move`, in their order.
    fn list_move_requests(&self, destination: usize) -> [Request; 4] {
        let [prepare_arbiter, prepare_other] = [ARBITER, OTHER].map(|shard| Request::Prepare { shard, destination });
        let [commit_arbiter, commit_other] = [ARBITER, OTHER].map(|shard| Request::Commit { shard, destination });
        let mut requests = [prepare_arbiter, prepare_other, commit_arbiter, commit_other];
        match self.variant {
            Variant::OtherIsPreparedBeforeArbiter => requests.swap(0, 1),
            Variant::ArbiterCommitsBeforeOtherIsPrepared => requests.swap(1, 2),
            Variant::OtherCommitsBeforeArbiterFinishes => requests.swap(2, 3),
            _ => {}
        }
        requests
    }

    /// Returns the next request of the command, or `None` if that has ended.
    fn handle_request(&self, shards: &mut [Shard; 2], request: Request, has_old_schema: bool) -> Option<Request> {
        let plan_next_shard = |shard| (shard == ARBITER).then_some(Request::PlanCancellation { shard: OTHER });
        match request {
            Request::Prepare { shard, destination } | Request::Commit { shard, destination } => {
                match self.handle_move(&mut shards[shard], destination, matches!(request, Request::Commit { .. })) {
                    Reply::Pending => Some(request),
                    Reply::Done => {
                        self.list_move_requests(destination).into_iter().skip_while(|&sent| sent != request).nth(1)
                    }
                    Reply::Rejected => Some(Request::PlanCancellation { shard: ARBITER }),
                }
            }
            Request::PlanCancellation { shard } => match shards[shard].source {
                _ if has_old_schema => plan_next_shard(shard),
                Source::Open => plan_next_shard(shard),
                Source::Moving { destination, .. } if self.variant == Variant::CancellationSkipsArbiter => {
                    Some(Request::Cancel { shard, destination })
                }
                Source::Moving { destination, .. } => Some(Request::CancelAtArbiter { shard, destination }),
                Source::Moved { .. } => None,
            },
            Request::CancelAtArbiter { shard, destination } => {
                (self.handle_cancellation(&mut shards[ARBITER], destination, has_old_schema))
                    .then_some(Request::Cancel { shard, destination })
            }
            Request::Cancel { shard, destination } => {
                let is_cancelled = self.handle_cancellation(&mut shards[shard], destination, has_old_schema);
                plan_next_shard(shard).filter(|_| is_cancelled)
            }
        }
    }

    /// Runs one command to its end, while no other takes a step.
    fn run_command(&self, shards: &mut [Shard; 2], first_request: Request) {
        let mut next_request = Some(first_request);
        while let Some(request) = next_request {
            next_request = self.handle_request(shards, request, false);
            shards.iter_mut().for_each(|shard| self.run_key_mover(shard));
        }
    }

    /// An action that is not enabled changes nothing.
    fn apply_action(&self, mut state: State, action: Action) -> State {
        match action {
            Action::StartMove { .. } | Action::StartCancellation if state.started_count == COMMAND_COUNT => {}
            Action::StartMove { destination } => state.start_command(self.list_move_requests(destination)[0]),
            Action::StartCancellation => state.start_command(Request::PlanCancellation { shard: ARBITER }),
            Action::AddInconvertibleKey { shard } => {
                state.shards[shard].has_inconvertible_key |= state.shards[shard].source == Source::Open;
            }
            Action::RunKeyMover { shard } => self.run_key_mover(&mut state.shards[shard]),
            Action::HandleRequest { request, has_old_schema } => {
                let command = state.commands.iter_mut().find(|command| **command == Some(request));
                *command.expect("a command has sent it") =
                    self.handle_request(&mut state.shards, request, has_old_schema);
            }
        }
        state.commands.sort();
        state
    }
}

impl State {
    fn start_command(&mut self, request: Request) {
        // The commands are sorted, so the first has ended or has not started.
        self.commands[0] = Some(request);
        self.started_count += 1;
    }
}

impl Model for ShardMove {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut actions = vec![Action::StartCancellation];
        actions.extend((0..DESTINATION_COUNT).map(|destination| Action::StartMove { destination }));
        for shard in [ARBITER, OTHER] {
            actions.extend([Action::AddInconvertibleKey { shard }, Action::RunKeyMover { shard }]);
        }
        for &request in state.commands.iter().flatten() {
            actions.extend([false, true].map(|has_old_schema| Action::HandleRequest { request, has_old_schema }));
        }
        let transitions = actions.into_iter().map(|action| (action, self.apply_action(*state, action)));
        transitions.filter(|(_, next)| next != state).collect()
    }

    /// The operator repeats the move that some shard has finished, and otherwise cancels, twice at most.
    fn find_violation(&self, state: &State) -> Option<Violation> {
        let mut shards = state.shards;
        for _ in 0..2 {
            let repetition = shards.iter().find_map(|shard| match shard.source {
                Source::Moved { destination } => Some(self.list_move_requests(destination)[0]),
                _ => None,
            });
            self.run_command(&mut shards, repetition.unwrap_or(Request::PlanCancellation { shard: ARBITER }));
        }
        (shards[ARBITER].source != shards[OTHER].source || shards[ARBITER].find_unfinished_destination().is_some())
            .then_some("no command gives the source the same state in both shards")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        let has_second_move =
            |shard: &Shard| matches!(shard.source, Source::Moved { .. }) && shard.retired_destinations.contains(&true);
        state.shards.iter().all(has_second_move)
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::CopyNeedsNoCommit,
        Variant::PreparationSkipsKeyCheck,
        Variant::ArbiterCommitsBeforeOtherIsPrepared,
        Variant::OtherIsPreparedBeforeArbiter,
        Variant::OtherCommitsBeforeArbiterFinishes,
        Variant::CancellationSkipsArbiter,
        Variant::CancellationNamesNoDestination,
        Variant::CancellationNeedsNoRetiredDestination,
    ];
    let correct = Scenario::expect_safety("four_commands", ShardMove { variant: Variant::Correct }, Search::Exhaustive);
    [correct]
        .into_iter()
        .chain(mutants.map(|variant| Scenario::expect_violation(variant, ShardMove { variant })))
        .collect()
}
