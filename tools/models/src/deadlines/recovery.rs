//! The seal of a keyspace in each shard, while one shard loses a stream or is restored, replays its updates, and accepts the loss.
//!
//! A batch shows a watermark past the keyspace's close timestamp if its origin has applied a seal, and past that of the acceptance
//! if its origin has applied an acceptance. The faults hit shard 0, and only its last stream can be lost.

use crate::explorer::{Model, Scenario, Search, Violation};

const MAX_ORIGIN_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    NoHoldAfterLoss,
    NoHoldAfterRestore,
    /// Only the close timestamp of a key decides whether that key accepts a replay.
    ReplayIgnoresKeyspaceClose,
    ClosedKeyspaceRefusesReplay,
    ReopensAfterAcceptance,
    ShardAdoptsFinality,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Payload {
    Empty,
    Win,
    Seal,
    Acceptance,
}

#[derive(Clone, Copy, Hash)]
struct Batch {
    payload: Payload,
    is_past_close: bool,
    is_past_acceptance: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    Loss,
    Restore,
}

/// What a shard knows about its fault.
#[derive(Clone, Copy, Hash)]
struct Hold {
    fault: Fault,
    /// Whether the backup was final, or the lost stream has shown a watermark past the close timestamp.
    is_past_close: bool,
    has_lost_win: bool,
}

#[derive(Clone, Default, Hash)]
struct Shard {
    streams: [Vec<Batch>; MAX_ORIGIN_COUNT],
    frontiers: [[usize; MAX_ORIGIN_COUNT]; MAX_ORIGIN_COUNT],
    /// The number of wins in the backup, and whether it has the seal.
    restored: (usize, bool),
    hold: Option<Hold>,
    has_replay: bool,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    Append { shard: usize, origin: usize, payload: Payload },
    Apply { shard: usize, origin: usize, stream: usize },
    LoseStream,
    Restore { source: usize },
}

fn count_payloads<'a>(batches: impl IntoIterator<Item = &'a Batch>, payload: Payload) -> usize {
    batches.into_iter().filter(|batch| batch.payload == payload).count()
}

impl Shard {
    fn get_applied_batches(&self, origin: usize, stream: usize) -> &[Batch] {
        &self.streams[stream][..self.frontiers[origin][stream]]
    }

    fn count_applied(&self, origin: usize, payload: Payload) -> usize {
        count_payloads((0..MAX_ORIGIN_COUNT).flat_map(|stream| self.get_applied_batches(origin, stream)), payload)
    }

    fn count_logged(&self, payload: Payload) -> usize {
        count_payloads(self.streams.iter().flatten(), payload)
    }

    fn is_closed(&self, origin: usize) -> bool {
        self.restored.1 || self.count_applied(origin, Payload::Seal) > 0
    }

    fn has_fault(&self, fault: Fault) -> bool {
        self.hold.is_some_and(|hold| hold.fault == fault)
    }
}

struct Season {
    variant: Variant,
    fault: Fault,
    /// The greatest number of batches of each stream of each shard.
    batch_limits: &'static [&'static [usize]],
}

impl Season {
    fn count_live_origins(&self, state: &[Shard], shard: usize) -> usize {
        self.batch_limits[shard].len() - usize::from(state[shard].has_fault(Fault::Loss))
    }

    fn is_sealed(&self, state: &[Shard], shard_index: usize, origin: usize) -> bool {
        let (shard, live_count) = (&state[shard_index], self.count_live_origins(state, shard_index));
        let have_live_streams_shown = |is_past: fn(&Batch) -> bool| {
            (0..live_count).all(|stream| shard.get_applied_batches(origin, stream).last().is_some_and(is_past))
        };
        let is_released = have_live_streams_shown(|batch| batch.is_past_acceptance);
        let is_past_close = have_live_streams_shown(|batch| batch.is_past_close);
        match shard.hold {
            None => is_past_close,
            Some(Hold { fault: Fault::Restore, is_past_close: was_final, .. }) => {
                was_final || is_past_close && (is_released || self.variant == Variant::NoHoldAfterRestore)
            }
            // The `Close` of the lost stream follows all of its surviving batches.
            Some(Hold { fault: Fault::Loss, is_past_close: has_shown_close, .. }) => {
                shard.frontiers[origin][live_count] == shard.streams[live_count].len()
                    && is_past_close
                    && (has_shown_close || is_released || self.variant == Variant::NoHoldAfterLoss)
            }
        }
    }

    fn accepts_win(&self, shard: &Shard, origin: usize) -> bool {
        let is_reopened = |hold: Hold| {
            self.variant != Variant::ClosedKeyspaceRefusesReplay
                && (!hold.is_past_close || self.variant == Variant::ReplayIgnoresKeyspaceClose)
                && (shard.count_applied(origin, Payload::Acceptance) == 0
                    || self.variant == Variant::ReopensAfterAcceptance)
        };
        !shard.is_closed(origin) || shard.hold.is_some_and(is_reopened)
    }

    fn append_batch(&self, shard: &Shard, origin: usize, payload: Payload) -> Option<Shard> {
        let (is_closed, is_accepted) = (shard.is_closed(origin), shard.count_applied(origin, Payload::Acceptance) > 0);
        let is_valid = match payload {
            Payload::Empty => is_closed,
            Payload::Win => self.accepts_win(shard, origin),
            Payload::Seal => !is_closed,
            Payload::Acceptance => shard.hold.is_some() && !is_accepted,
        };
        is_valid.then(|| {
            let mut next = shard.clone();
            next.streams[origin].push(Batch { payload, is_past_close: is_closed, is_past_acceptance: is_accepted });
            next.frontiers[origin][origin] += 1;
            next.has_replay |= is_closed && payload == Payload::Win;
            next
        })
    }

    /// The last stream keeps the batches that a survivor has applied.
    fn lose_stream(&self, shard: &Shard) -> Shard {
        let (mut next, lost) = (shard.clone(), self.batch_limits[0].len() - 1);
        let length = shard.frontiers[..lost].iter().map(|frontier| frontier[lost]).max().unwrap_or(0);
        let has_lost_win = count_payloads(&next.streams[lost].split_off(length), Payload::Win) > 0;
        let is_past_close = next.streams[lost].last().is_some_and(|batch| batch.is_past_close);
        next.frontiers[lost] = Default::default();
        Shard { hold: Some(Hold { fault: Fault::Loss, is_past_close, has_lost_win }), ..next }
    }

    fn restore_backup(&self, state: &[Shard], source: usize) -> Shard {
        let win_count = state[0].count_applied(source, Payload::Win);
        let hold = Hold {
            fault: Fault::Restore,
            is_past_close: self.is_sealed(state, 0, source),
            has_lost_win: win_count < state[0].count_logged(Payload::Win),
        };
        Shard { restored: (win_count, state[0].is_closed(source)), hold: Some(hold), ..Shard::default() }
    }

    fn find_shard_violation(&self, state: &[Shard], index: usize, origin: usize) -> Option<Violation> {
        let shard = &state[index];
        let awaits_replay =
            shard.hold.is_some_and(|hold| hold.has_lost_win) && shard.count_logged(Payload::Acceptance) == 0;
        if awaits_replay && !self.accepts_win(shard, origin) {
            return Some("a lost win cannot be replayed");
        }
        let is_adopted = self.variant == Variant::ShardAdoptsFinality && self.is_sealed(state, 0, 0) && index > 0;
        if !(self.is_sealed(state, index, origin) || is_adopted) {
            return None;
        }
        if awaits_replay {
            return Some("a final keyspace lacks a lost win before the acceptance");
        }
        let is_restored_final = shard.hold.is_some_and(|hold| hold.fault == Fault::Restore && hold.is_past_close);
        let final_count = if is_restored_final { 0 } else { shard.count_applied(origin, Payload::Win) };
        (final_count != shard.count_logged(Payload::Win)).then_some("a final keyspace lacks an acknowledged win")
    }
}

impl Model for Season {
    type State = Vec<Shard>;
    type Action = Action;

    fn build_initial_state(&self) -> Vec<Shard> {
        vec![Shard::default(); self.batch_limits.len()]
    }

    fn list_transitions(&self, state: &Vec<Shard>) -> Vec<(Action, Vec<Shard>)> {
        let mut transitions = Vec::new();
        let mut add_transition = |action, index: usize, shard| {
            let mut next = state.clone();
            next[index] = shard;
            transitions.push((action, next));
        };
        for (index, shard) in state.iter().enumerate() {
            for origin in 0..self.count_live_origins(state, index) {
                for payload in [Payload::Empty, Payload::Win, Payload::Seal, Payload::Acceptance] {
                    if shard.streams[origin].len() < self.batch_limits[index][origin]
                        && let Some(next) = self.append_batch(shard, origin, payload)
                    {
                        add_transition(Action::Append { shard: index, origin, payload }, index, next);
                    }
                }
                for stream in (0..MAX_ORIGIN_COUNT).filter(|&at| shard.frontiers[origin][at] < shard.streams[at].len())
                {
                    let mut next = shard.clone();
                    next.frontiers[origin][stream] += 1;
                    add_transition(Action::Apply { shard: index, origin, stream }, index, next);
                }
            }
        }
        match self.fault {
            _ if state[0].hold.is_some() => {}
            Fault::Loss => add_transition(Action::LoseStream, 0, self.lose_stream(&state[0])),
            Fault::Restore => (0..self.batch_limits[0].len())
                .for_each(|source| add_transition(Action::Restore { source }, 0, self.restore_backup(state, source))),
        }
        transitions
    }

    fn find_violation(&self, state: &Vec<Shard>) -> Option<Violation> {
        (0..state.len()).find_map(|index| {
            (0..self.count_live_origins(state, index))
                .find_map(|origin| self.find_shard_violation(state, index, origin))
        })
    }

    fn is_goal_state(&self, state: &Vec<Shard>) -> bool {
        state[0].has_replay && (0..state.len()).all(|index| self.is_sealed(state, index, 0))
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let build_loss = |variant| Season { variant, fault: Fault::Loss, batch_limits: &[&[3, 2, 2]] };
    let build_restore = |variant| Season { variant, fault: Fault::Restore, batch_limits: &[&[4, 3]] };
    let build_shards = |variant, fault| Season { variant, fault, batch_limits: &[&[3, 2], &[2, 1]] };
    let expect_safety = |name, season| Scenario::expect_safety(name, season, Search::Exhaustive);
    let expect_violation = |season: Season| Scenario::expect_violation((season.variant, season.fault), season);
    let mut scenarios = vec![
        expect_safety("loss", build_loss(Variant::Correct)),
        expect_safety("restore", build_restore(Variant::Correct)),
        expect_safety("shards_with_loss", build_shards(Variant::Correct, Fault::Loss)),
        expect_safety("shards_with_restore", build_shards(Variant::Correct, Fault::Restore)),
        expect_violation(build_loss(Variant::NoHoldAfterLoss)),
        expect_violation(build_restore(Variant::NoHoldAfterRestore)),
        expect_violation(build_shards(Variant::ShardAdoptsFinality, Fault::Restore)),
    ];
    for variant in
        [Variant::ReplayIgnoresKeyspaceClose, Variant::ClosedKeyspaceRefusesReplay, Variant::ReopensAfterAcceptance]
    {
        scenarios.extend([build_loss(variant), build_restore(variant)].map(expect_violation));
    }
    scenarios
}
