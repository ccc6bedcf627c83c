//! When an origin logs the seal of `closes_at` or of `seal_after`. It polls the clocks of its peers, whose replies can be delayed.
//!
//! One clock is wrong, and can show any time at each reading. Clock 0 is that of the origin.

use crate::explorer::{Model, Scenario, Search, Violation};

const CLOCK_COUNT: usize = 3;
const MAX_TIME: u8 = 5;
const CLOSES_AT: u8 = 3;
const SEAL_AFTER: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    HighestClockIsTime,
    LowestClockStartsWindow,
    EarlierPollStartsWindow,
}

#[derive(Clone, Copy, Hash)]
struct Reading {
    time: u8,
    /// Whether the origin had seen the round full when it asked.
    is_after_fill: bool,
}

#[derive(Clone, Default, Hash)]
struct State {
    time: u8,
    filled_at: Option<u8>,
    /// The newest reply of each clock. A delay only leaves an older one here.
    readings: [Option<Reading>; CLOCK_COUNT],
    /// The lowest upper bound on `filled_at` that any readings have given.
    window_start: Option<u8>,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    AdvanceTime,
    FillRound,
    ReadClock {
        clock: usize,
        time: u8,
    },
    /// The origin loses its readings and the start of the window.
    Restart,
}

struct Clocks {
    variant: Variant,
    wrong_clock: usize,
}

impl State {
    fn list_sorted_times(&self, is_selected: impl Fn(&Reading) -> bool) -> Vec<u8> {
        let readings = self.readings.iter().flatten().filter(|reading| is_selected(reading));
        let mut times = Vec::from_iter(readings.map(|reading| reading.time));
        times.sort_unstable();
        times
    }
}

impl Clocks {
    /// Returns whether `closes_at` is due, and whether `seal_after` is.
    fn find_due_seals(&self, state: &State) -> [bool; 2] {
        let rank = usize::from(self.variant != Variant::HighestClockIsTime);
        let Some(time) = state.list_sorted_times(|_| true).into_iter().nth_back(rank) else { return [false; 2] };
        [time >= CLOSES_AT, state.window_start.is_some_and(|start| time >= start + SEAL_AFTER)]
    }

    fn read_clock(&self, state: &State, clock: usize, time: u8) -> State {
        let mut next = state.clone();
        next.readings[clock] = Some(Reading { time, is_after_fill: state.filled_at.is_some() });
        let times =
            next.list_sorted_times(|reading| reading.is_after_fill || self.variant == Variant::EarlierPollStartsWindow);
        let rank = usize::from(self.variant != Variant::LowestClockStartsWindow);
        let bound = times.get(rank).copied().filter(|_| state.filled_at.is_some());
        next.window_start = bound.into_iter().chain(state.window_start).min();
        next
    }
}

impl Model for Clocks {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = vec![
            (Action::AdvanceTime, State { time: MAX_TIME.min(state.time + 1), ..state.clone() }),
            (Action::FillRound, State { filled_at: state.filled_at.or(Some(state.time)), ..state.clone() }),
            (Action::Restart, State { readings: Default::default(), window_start: None, ..state.clone() }),
        ];
        for clock in 0..CLOCK_COUNT {
            let times = if clock == self.wrong_clock { 0..=MAX_TIME + SEAL_AFTER } else { state.time..=state.time };
            transitions
                .extend(times.map(|time| (Action::ReadClock { clock, time }, self.read_clock(state, clock, time))));
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        match self.find_due_seals(state) {
            [true, _] if state.time < CLOSES_AT => Some("the keyspace closes before closes_at"),
            [_, true] if state.filled_at.is_none_or(|time| state.time < time + SEAL_AFTER) => {
                Some("the round is sealed during its appeal window")
            }
            _ => None,
        }
    }

    fn is_goal_state(&self, state: &State) -> bool {
        self.find_due_seals(state) == [true; 2]
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let safe = [("own_clock_is_wrong", 0), ("peer_clock_is_wrong", 1)].map(|(name, wrong_clock)| {
        Scenario::expect_safety(name, Clocks { variant: Variant::Correct, wrong_clock }, Search::Exhaustive)
    });
    let mutants = [Variant::HighestClockIsTime, Variant::LowestClockStartsWindow, Variant::EarlierPollStartsWindow];
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, Clocks { variant, wrong_clock: 0 }));
    safe.into_iter().chain(mutants).collect()
}
