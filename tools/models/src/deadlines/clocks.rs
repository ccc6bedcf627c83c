//! When an origin logs the seal of `closes_at` or of `seal_after`. Its own clock and that of one peer must each show that it is due.
//!
//! One clock is wrong, and can show any time at each reading. Clock 0 is that of the origin. The origin can store the start
//! of a window, with a watermark that tells which rounds were full by then.

use crate::explorer::{Model, Scenario, Search, Violation};

const CLOCK_COUNT: usize = 3;
const MAX_TIME: u8 = 5;
const CLOSES_AT: u8 = 3;
const SEAL_AFTER: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    OwnClockDecides,
    PeerClockDecides,
    EarlierPollStartsWindow,
    MarkCoversLaterRound,
}

#[derive(Clone, Copy, Default, Hash)]
struct Mark {
    /// Whether its watermark has reached the timestamp of the round, which implies that the round was full.
    covers_round: bool,
    /// The first reading of each clock that was requested after that watermark.
    readings: [Option<u8>; CLOCK_COUNT],
}

#[derive(Clone, Default, Hash)]
struct State {
    time: u8,
    filled_at: Option<u8>,
    /// The newest reading of each clock. A delayed reply only leaves an older one here.
    readings: [Option<u8>; CLOCK_COUNT],
    /// The first reading of each clock that was requested after the origin had seen the round full.
    window_starts: [Option<u8>; CLOCK_COUNT],
    /// The mark that this process is taking, and the one in the file.
    marks: [Option<Mark>; 2],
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
    BeginMark,
    StoreMark,
    /// The origin loses all but the stored mark.
    Restart,
}

struct Clocks {
    variant: Variant,
    wrong_clock: usize,
    /// Marks multiply the states, so their scenarios read only two clocks, and take one mark in each process.
    stores_marks: bool,
}

impl Clocks {
    fn is_confirmed(&self, is_due_by: impl Fn(usize) -> bool) -> bool {
        (is_due_by(0) || self.variant == Variant::PeerClockDecides)
            && ((1..CLOCK_COUNT).any(is_due_by) || self.variant == Variant::OwnClockDecides)
    }

    /// Returns whether `closes_at` is due, and whether `seal_after` is.
    fn find_due_seals(&self, state: &State) -> [bool; 2] {
        let has_window_ended = |clock: usize| {
            state.window_starts[clock].is_some_and(|start| state.readings[clock] >= Some(start + SEAL_AFTER))
        };
        [self.is_confirmed(|clock| state.readings[clock] >= Some(CLOSES_AT)), self.is_confirmed(has_window_ended)]
    }

    fn restart_origin(&self, state: &State) -> State {
        let covers_later_round = self.variant == Variant::MarkCoversLaterRound && state.filled_at.is_some();
        let mark = state.marks[1].filter(|mark| mark.covers_round || covers_later_round).unwrap_or_default();
        State { readings: Default::default(), window_starts: mark.readings, marks: [None; 2], ..state.clone() }
    }

    fn read_clock(&self, state: &State, clock: usize, time: u8) -> State {
        let mut next = state.clone();
        if let Some(mark) = &mut next.marks[0] {
            mark.readings[clock].get_or_insert(time);
        }
        let earlier = next.readings[clock].replace(time).filter(|_| self.variant == Variant::EarlierPollStartsWindow);
        if state.filled_at.is_some() {
            next.window_starts[clock].get_or_insert(earlier.unwrap_or(time));
        }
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
        let new_mark = Mark { covers_round: state.filled_at.is_some(), ..Mark::default() };
        let mut transitions = vec![
            (Action::AdvanceTime, State { time: MAX_TIME.min(state.time + 1), ..state.clone() }),
            (Action::FillRound, State { filled_at: state.filled_at.or(Some(state.time)), ..state.clone() }),
            (Action::Restart, self.restart_origin(state)),
        ];
        match state.marks {
            [None, None] if self.stores_marks => {
                transitions.push((Action::BeginMark, State { marks: [Some(new_mark), None], ..state.clone() }));
            }
            [Some(mark), _] => {
                transitions.push((Action::StoreMark, State { marks: [None, Some(mark)], ..state.clone() }))
            }
            _ => {}
        }
        for clock in 0..CLOCK_COUNT - usize::from(self.stores_marks) {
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
    let safe = [
        ("own_clock_is_wrong", 0, false),
        ("peer_clock_is_wrong", 1, false),
        ("own_clock_is_wrong_with_marks", 0, true),
        ("peer_clock_is_wrong_with_marks", 1, true),
    ]
    .map(|(name, wrong_clock, stores_marks)| {
        Scenario::expect_safety(
            name,
            Clocks { variant: Variant::Correct, wrong_clock, stores_marks },
            Search::Exhaustive,
        )
    });
    let mutants = [
        (Variant::OwnClockDecides, 0),
        (Variant::PeerClockDecides, 1),
        (Variant::EarlierPollStartsWindow, 0),
        (Variant::MarkCoversLaterRound, 0),
    ];
    let mutants = mutants.map(|(variant, wrong_clock)| {
        let stores_marks = variant == Variant::MarkCoversLaterRound;
        Scenario::expect_violation(variant, Clocks { variant, wrong_clock, stores_marks })
    });
    safe.into_iter().chain(mutants).collect()
}
