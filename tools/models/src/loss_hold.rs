//! The finality of one `slots(1)` key while a stream is lost, its updates are replayed, and the loss is accepted.
//!
//! Three origins each have a counted stream, and the last one is lost. A batch shows a watermark past the key's close
//! timestamp if its origin has applied a value, and past that of the acceptance if its origin has applied an acceptance.

use crate::explorer::{Model, Scenario, Search, Violation};

const ORIGIN_COUNT: usize = 3;
const LOST_ORIGIN: usize = 2;
const MAX_BATCH_COUNTS: [usize; ORIGIN_COUNT] = [4, 3, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    NoHold,
    HoldEndsAtAcceptance,
    ReopensAfterAcceptance,
    ReopensBelowLimit,
    CloseOmitsAppliedBatch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Payload {
    Empty,
    /// Each such batch has another value.
    Fill,
    Acceptance,
}

#[derive(Clone, Copy, Hash)]
struct Batch {
    payload: Payload,
    is_past_close: bool,
    is_past_acceptance: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Origin {
    frontier: [usize; ORIGIN_COUNT],
    has_applied_close: bool,
}

#[derive(Clone, Default, Hash)]
struct State {
    streams: [Vec<Batch>; ORIGIN_COUNT],
    origins: [Origin; ORIGIN_COUNT],
    /// The length in the lossy `Close`, once it is decided.
    lost_length: Option<usize>,
    has_replay: bool,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    Append { origin: usize, payload: Payload },
    ApplyBatch { origin: usize, stream: usize },
    DecideClose { length: usize },
    ApplyClose { origin: usize },
}

fn count_payloads<'a>(batches: impl IntoIterator<Item = &'a Batch>, payload: Payload) -> usize {
    batches.into_iter().filter(|batch| batch.payload == payload).count()
}

impl State {
    fn get_applied_batches(&self, origin: usize, stream: usize) -> &[Batch] {
        &self.streams[stream][..self.origins[origin].frontier[stream]]
    }

    fn count_applied(&self, origin: usize, payload: Payload) -> usize {
        count_payloads((0..ORIGIN_COUNT).flat_map(|stream| self.get_applied_batches(origin, stream)), payload)
    }

    fn has_shown(&self, origin: usize, stream: usize, is_past: fn(&Batch) -> bool) -> bool {
        self.get_applied_batches(origin, stream).last().is_some_and(is_past)
    }
}

struct LossHold(Variant);

impl LossHold {
    fn is_key_final(&self, state: &State, origin: usize) -> bool {
        let have_survivors_shown = |is_past| (0..LOST_ORIGIN).all(|stream| state.has_shown(origin, stream, is_past));
        let is_suspension_ended = match self.0 {
            Variant::NoHold => true,
            Variant::HoldEndsAtAcceptance => state.count_applied(origin, Payload::Acceptance) > 0,
            _ => have_survivors_shown(|batch| batch.is_past_acceptance),
        };
        have_survivors_shown(|batch| batch.is_past_close)
            && (state.has_shown(origin, LOST_ORIGIN, |batch| batch.is_past_close)
                || state.origins[origin].has_applied_close && is_suspension_ended)
    }

    fn is_key_reopened(&self, state: &State, origin: usize) -> bool {
        state.origins[origin].has_applied_close
            && (state.count_applied(origin, Payload::Acceptance) == 0 || self.0 == Variant::ReopensAfterAcceptance)
            && (!state.has_shown(origin, LOST_ORIGIN, |batch| batch.is_past_close)
                || self.0 == Variant::ReopensBelowLimit)
    }

    fn append_batch(&self, state: &State, origin: usize, payload: Payload) -> Option<State> {
        let [is_closed, is_accepted] =
            [Payload::Fill, Payload::Acceptance].map(|applied| state.count_applied(origin, applied) > 0);
        let is_valid = match payload {
            Payload::Empty => true,
            Payload::Fill => !is_closed || self.is_key_reopened(state, origin),
            Payload::Acceptance => state.origins[origin].has_applied_close && !is_accepted,
        };
        (is_valid && state.streams[origin].len() < MAX_BATCH_COUNTS[origin]).then(|| {
            let mut next = state.clone();
            next.streams[origin].push(Batch { payload, is_past_close: is_closed, is_past_acceptance: is_accepted });
            next.origins[origin].frontier[origin] += 1;
            next.has_replay |= is_closed && payload == Payload::Fill;
            next
        })
    }
}

impl Model for LossHold {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Vec::new();
        for origin in (0..ORIGIN_COUNT).filter(|&origin| origin != LOST_ORIGIN || state.lost_length.is_none()) {
            for payload in [Payload::Empty, Payload::Fill, Payload::Acceptance] {
                let next = self.append_batch(state, origin, payload);
                transitions.extend(next.map(|next| (Action::Append { origin, payload }, next)));
            }
            let own = state.origins[origin];
            for (stream, batches) in state.streams.iter().enumerate() {
                if own.frontier[stream] < state.lost_length.filter(|_| stream == LOST_ORIGIN).unwrap_or(batches.len()) {
                    let mut next = state.clone();
                    next.origins[origin].frontier[stream] += 1;
                    transitions.push((Action::ApplyBatch { origin, stream }, next));
                }
            }
            if !own.has_applied_close && state.lost_length == Some(own.frontier[LOST_ORIGIN]) {
                let mut next = state.clone();
                next.origins[origin].has_applied_close = true;
                transitions.push((Action::ApplyClose { origin }, next));
            }
        }
        if state.lost_length.is_none() {
            let lengths = state.origins[..LOST_ORIGIN].iter().map(|survivor| survivor.frontier[LOST_ORIGIN]);
            let length = if self.0 == Variant::CloseOmitsAppliedBatch { lengths.min() } else { lengths.max() };
            let next = State { lost_length: length, ..state.clone() };
            transitions.extend(length.map(|length| (Action::DecideClose { length }, next)));
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let lost_length = state.lost_length.unwrap_or(state.streams[LOST_ORIGIN].len());
        let (kept_batches, lost_batches) = state.streams[LOST_ORIGIN].split_at(lost_length);
        let surviving_batches = || state.streams[..LOST_ORIGIN].iter().flatten().chain(kept_batches);
        let mut final_origins = (0..LOST_ORIGIN).filter(|&origin| self.is_key_final(state, origin)).peekable();
        final_origins.peek()?;
        if count_payloads(lost_batches, Payload::Fill) > 0
            && count_payloads(surviving_batches(), Payload::Acceptance) == 0
        {
            return Some("a final value lacks a lost update before the acceptance");
        }
        let value_count = count_payloads(surviving_batches(), Payload::Fill);
        final_origins
            .any(|origin| state.count_applied(origin, Payload::Fill) != value_count)
            .then_some("a final value differs from the surviving and replayed updates")
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.has_replay && (0..LOST_ORIGIN).all(|origin| self.is_key_final(state, origin))
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::NoHold,
        Variant::HoldEndsAtAcceptance,
        Variant::ReopensAfterAcceptance,
        Variant::ReopensBelowLimit,
        Variant::CloseOmitsAppliedBatch,
    ];
    let correct = Scenario::expect_safety("exhaustive", LossHold(Variant::Correct), Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, LossHold(variant)));
    [correct].into_iter().chain(mutants).collect()
}
