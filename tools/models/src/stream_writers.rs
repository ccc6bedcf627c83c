//! Deduplication of one writer's increments by the origin of the one stream that owns the writer.
//!
//! Replica `i` is the origin of stream `i`. A client sends any dot with any key anywhere. Replicas add every logged
//! increment, so their totals are a function of their frontiers, and a retry counts once exactly if no dot is logged
//! twice. Each replica forgets fingerprints, old dots and the whole writer at any time, independently of the others.

use std::rc::Rc;

use crate::explorer::{Model, Scenario, Search, Violation};
use Variant::*;

const REPLICA_COUNT: usize = 3;
const KEY_COUNT: u8 = 2;
/// The timestamp of the batch that issued the writer.
const ISSUE_TIMESTAMP: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Sound,
    AcceptAtAnyOrigin,
    IgnoreUnappliedDots,
    OwnerFromLastIncrement,
    ForgetWithoutHorizon,
    AcceptBelowFloor,
    AcknowledgeWithoutFingerprint,
    DuplicateBelowFloor,
    AcknowledgeUnappliedDot,
    DeltaKeepsOwnTable,
    DeltaJoinsTables,
    DeltaWithoutHorizon,
    RegisterAtAnyOrigin,
    RegisterBelowHorizon,
    RegisterBeforeAliasStreamCloses,
}

/// `key` stands for the key, the path and the amount.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Increment {
    sequence: u8,
    key: u8,
}

impl Increment {
    fn get_fingerprint_mask(self) -> u32 {
        1 << (self.sequence * KEY_COUNT + self.key)
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    /// This stream owns the writer: it issues it, or registers a writer of another region for its home keyspaces.
    Register,
    Increment(Increment),
    /// Ends the stream, and names its successor.
    Close(usize),
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Writer {
    /// The owner, or a stream that it succeeds. `None` unless `dots` has everything above `floor` that was applied.
    stream: Option<u8>,
    floor: u8,
    dots: u16,
    fingerprints: u32,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Replica {
    frontier: [u8; REPLICA_COUNT],
    writer: Option<Writer>,
    /// The latest use of a forgotten writer. Only its order with `ISSUE_TIMESTAMP` matters, and no use precedes that.
    horizon: u8,
}

#[derive(Clone, Default, Hash)]
struct State {
    /// An entry is committed once a replica has applied it. A `Close` may discard the others.
    logs: Rc<[Vec<Entry>; REPLICA_COUNT]>,
    replicas: [Replica; REPLICA_COUNT],
    wrong_reply: Option<Violation>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Append { origin: usize, entry: Entry },
    Close { stream: usize, length: usize, successor: usize },
    ReplyOk(Increment),
    ReplyDuplicate { sequence: u8 },
    Apply { replica: usize, stream: usize },
    InstallDelta { replica: usize, source: usize },
    CacheOwner { replica: usize, owner: u8 },
    ForgetFingerprints { replica: usize },
    ForgetOldestDot { replica: usize },
    ForgetWriter { replica: usize },
}

fn iter_increments(entries: &[Entry]) -> impl Iterator<Item = Increment> {
    entries.iter().filter_map(|entry| if let Entry::Increment(increment) = entry { Some(*increment) } else { None })
}

impl State {
    /// Follows the `Close` entries that `replica` has applied, starting at `stream`.
    fn find_owner(&self, replica: usize, mut stream: usize) -> usize {
        let frontier = self.replicas[replica].frontier;
        while let Some(&Entry::Close(successor)) = self.logs[stream][..frontier[stream].into()].last() {
            stream = successor;
        }
        stream
    }

    fn get_committed_length(&self, stream: usize) -> usize {
        self.replicas.iter().map(|replica| replica.frontier[stream].into()).max().unwrap_or(0)
    }

    fn iter_committed_increments(&self) -> impl Iterator<Item = Increment> {
        (0..REPLICA_COUNT).flat_map(|stream| iter_increments(&self.logs[stream][..self.get_committed_length(stream)]))
    }
}

#[derive(Clone, Copy)]
struct StreamWriters {
    variant: Variant,
    /// Whether another region issued the writer. Stream 0 is then the genesis stream, and otherwise the issuer.
    is_foreign: bool,
    /// The stream that registers a foreign writer until its `Close`, in place of the successor of the genesis stream.
    alias_stream: Option<usize>,
    max_sequence: u8,
    key_count: u8,
    max_entry_count: usize,
}

impl StreamWriters {
    fn may_register(&self, state: &State, origin: usize) -> bool {
        let is_genesis_successor = state.find_owner(origin, 0) == origin;
        match self.alias_stream.filter(|&stream| state.find_owner(origin, stream) == stream) {
            Some(stream) => {
                stream == origin || (is_genesis_successor && self.variant == RegisterBeforeAliasStreamCloses)
            }
            None => is_genesis_successor,
        }
    }

    /// Returns what `origin` does with `increment`, unless it refuses, forwards or defers it.
    fn validate_increment(&self, state: &State, origin: usize, increment: Increment) -> Option<Action> {
        let Replica { frontier, writer, horizon } = state.replicas[origin];
        let (writer, sequence) = (writer.unwrap_or_default(), increment.sequence);
        if writer.dots >> sequence & 1 == 1 {
            let is_match = writer.fingerprints & increment.get_fingerprint_mask() != 0;
            let is_acknowledged = is_match || self.variant == AcknowledgeWithoutFingerprint;
            return Some(if is_acknowledged {
                Action::ReplyOk(increment)
            } else {
                Action::ReplyDuplicate { sequence }
            });
        }
        if sequence <= writer.floor && self.variant != AcceptBelowFloor {
            return (self.variant == DuplicateBelowFloor).then_some(Action::ReplyDuplicate { sequence });
        }
        let unapplied = &state.logs[origin][frontier[origin].into()..];
        if let Some(logged) = iter_increments(unapplied).find(|logged| logged.sequence == sequence)
            && self.variant != IgnoreUnappliedDots
        {
            return (self.variant == AcknowledgeUnappliedDot).then_some(Action::ReplyOk(logged));
        }
        let entry = match writer.stream {
            Some(stream) if state.find_owner(origin, stream.into()) == origin => Entry::Increment(increment),
            Some(_) if self.variant == AcceptAtAnyOrigin => Entry::Increment(increment),
            None if self.is_foreign
                && (ISSUE_TIMESTAMP > horizon || self.variant == RegisterBelowHorizon)
                && (self.may_register(state, origin) || self.variant == RegisterAtAnyOrigin) =>
            {
                if unapplied.last() == Some(&Entry::Register) { Entry::Increment(increment) } else { Entry::Register }
            }
            _ => return None,
        };
        Some(Action::Append { origin, entry })
    }

    fn list_replica_actions(&self, state: &State, replica: usize, actions: &mut Vec<Action>) {
        for sequence in 1..=self.max_sequence {
            let increments = (0..self.key_count).map(|key| Increment { sequence, key });
            actions.extend(increments.filter_map(|increment| self.validate_increment(state, replica, increment)));
        }
        for length in state.get_committed_length(replica)..=state.logs[replica].len() {
            let successors = replica + 1..REPLICA_COUNT;
            actions.extend(successors.map(|successor| Action::Close { stream: replica, length, successor }));
        }
        let own = state.replicas[replica];
        for (source, peer) in state.replicas.iter().enumerate() {
            if usize::from(own.frontier[source]) < state.logs[source].len() {
                actions.push(Action::Apply { replica, stream: source });
            }
            if own != *peer && own.frontier.iter().zip(&peer.frontier).all(|(own, peer)| own <= peer) {
                actions.push(Action::InstallDelta { replica, source });
            }
        }
        let Some(writer) = own.writer else { return };
        let owner = writer.stream.map(|stream| state.find_owner(replica, stream.into()) as u8);
        actions.extend(owner.filter(|_| owner != writer.stream).map(|owner| Action::CacheOwner { replica, owner }));
        actions.extend((writer.fingerprints != 0).then_some(Action::ForgetFingerprints { replica }));
        actions.extend((writer.dots != 0).then_some(Action::ForgetOldestDot { replica }));
        actions.push(Action::ForgetWriter { replica });
    }

    fn apply_entry(&self, replica: &mut Replica, stream: usize, entry: Entry) {
        replica.frontier[stream] += 1;
        match entry {
            Entry::Register if ISSUE_TIMESTAMP > replica.horizon => {
                replica.writer.get_or_insert_default().stream.get_or_insert(stream as u8);
            }
            Entry::Increment(increment) => {
                let writer = replica.writer.get_or_insert_default();
                writer.dots |= 1 << increment.sequence;
                writer.fingerprints |= increment.get_fingerprint_mask();
                if self.variant == OwnerFromLastIncrement {
                    writer.stream = writer.stream.and(Some(stream as u8));
                }
            }
            Entry::Register | Entry::Close(_) => {}
        }
    }

    fn install_delta(&self, own: Replica, source: Replica) -> Replica {
        match (self.variant, own.writer, source.writer) {
            (DeltaKeepsOwnTable, ..) => Replica { frontier: source.frontier, ..own },
            (DeltaWithoutHorizon, ..) => Replica { horizon: own.horizon, ..source },
            (DeltaJoinsTables, Some(old), Some(new)) => {
                let (stream, floor) = (new.stream.or(old.stream), new.floor.max(old.floor));
                Replica { writer: Some(Writer { stream, floor, dots: old.dots | new.dots, ..new }), ..source }
            }
            _ => source,
        }
    }

    fn apply_action(&self, mut state: State, action: Action) -> State {
        match action {
            Action::Append { origin, entry } => Rc::make_mut(&mut state.logs)[origin].push(entry),
            Action::Close { stream, length, successor } => {
                let log = &mut Rc::make_mut(&mut state.logs)[stream];
                log.truncate(length);
                log.push(Entry::Close(successor));
            }
            Action::ReplyOk(increment) => {
                if !state.iter_committed_increments().any(|committed| committed == increment) {
                    state.wrong_reply = Some("an acknowledged increment does not count");
                }
            }
            Action::ReplyDuplicate { sequence } => {
                if !state.iter_committed_increments().any(|committed| committed.sequence == sequence) {
                    state.wrong_reply = Some("a dot that has not counted is reported as a duplicate");
                }
            }
            Action::Apply { replica, stream } => {
                let entry = state.logs[stream][usize::from(state.replicas[replica].frontier[stream])];
                self.apply_entry(&mut state.replicas[replica], stream, entry);
            }
            Action::InstallDelta { replica, source } => {
                state.replicas[replica] = self.install_delta(state.replicas[replica], state.replicas[source]);
            }
            Action::CacheOwner { replica, owner } => {
                state.replicas[replica].writer.get_or_insert_default().stream = Some(owner);
            }
            Action::ForgetFingerprints { replica } => {
                state.replicas[replica].writer.get_or_insert_default().fingerprints = 0;
            }
            Action::ForgetOldestDot { replica } => {
                let writer = state.replicas[replica].writer.get_or_insert_default();
                writer.floor = writer.floor.max(writer.dots.trailing_zeros() as u8);
                writer.dots &= writer.dots - 1;
            }
            Action::ForgetWriter { replica } => {
                state.replicas[replica].writer = None;
                if self.variant != ForgetWithoutHorizon {
                    state.replicas[replica].horizon = ISSUE_TIMESTAMP;
                }
            }
        }
        state
    }
}

impl Model for StreamWriters {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        let first_log = Vec::from_iter((!self.is_foreign).then_some(Entry::Register));
        State { logs: Rc::new([first_log, Vec::new(), Vec::new()]), ..State::default() }
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut actions = Vec::new();
        (0..REPLICA_COUNT).for_each(|replica| self.list_replica_actions(state, replica, &mut actions));
        let has_capacity = state.logs.iter().map(Vec::len).sum::<usize>() < self.max_entry_count;
        actions.retain(|action| match *action {
            Action::Append { origin: stream, .. } | Action::Close { stream, .. } => {
                has_capacity && !matches!(state.logs[stream].last(), Some(Entry::Close(_)))
            }
            _ => true,
        });
        actions.into_iter().map(|action| (action, self.apply_action(state.clone(), action))).collect()
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let dots = state.iter_committed_increments().fold(0_u16, |dots, increment| dots | 1 << increment.sequence);
        let has_repeated_dot = state.iter_committed_increments().count() > dots.count_ones() as usize;
        state.wrong_reply.or(has_repeated_dot.then_some("a dot counts twice"))
    }

    /// A successor stream carries an increment, and some replica has forgotten a dot or the writer.
    fn is_goal_state(&self, state: &State) -> bool {
        let has_forgotten = |replica: &Replica| replica.horizon > 0 || replica.writer.unwrap_or_default().floor > 0;
        state.logs[1..].iter().any(|log| iter_increments(log).next().is_some())
            && state.replicas.iter().any(has_forgotten)
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let two_keys = StreamWriters {
        variant: Sound,
        is_foreign: false,
        alias_stream: None,
        max_sequence: 1,
        key_count: 2,
        max_entry_count: 6,
    };
    let two_dots = StreamWriters { max_sequence: 2, key_count: 1, ..two_keys };
    let large = StreamWriters { max_sequence: 12, max_entry_count: 50, ..two_keys };
    let named_alias = StreamWriters { is_foreign: true, alias_stream: Some(1), ..two_keys };
    let random_search = Search::Random { execution_count: 200_000, step_count: 100 };
    let mut scenarios = vec![
        Scenario::expect_safety("two_keys", two_keys, Search::Exhaustive),
        Scenario::expect_safety("two_dots", StreamWriters { max_entry_count: 4, ..two_dots }, Search::Exhaustive),
        Scenario::expect_safety("alias", StreamWriters { is_foreign: true, ..two_keys }, Search::Exhaustive),
        Scenario::expect_safety("alias_stream", named_alias, Search::Exhaustive),
        Scenario::expect_violation(
            RegisterBeforeAliasStreamCloses,
            StreamWriters { variant: RegisterBeforeAliasStreamCloses, ..named_alias },
        ),
        Scenario::expect_safety("random", large, random_search),
        Scenario::expect_safety("random_alias", StreamWriters { is_foreign: true, ..large }, random_search),
    ];
    let build_mutant =
        |variant, is_foreign| Scenario::expect_violation(variant, StreamWriters { variant, is_foreign, ..two_keys });
    let mutants = [AcceptAtAnyOrigin, IgnoreUnappliedDots, OwnerFromLastIncrement, ForgetWithoutHorizon].into_iter();
    let mutants = mutants.chain([AcceptBelowFloor, AcknowledgeWithoutFingerprint, DuplicateBelowFloor]);
    let mutants = mutants.chain([AcknowledgeUnappliedDot, DeltaKeepsOwnTable, DeltaJoinsTables]);
    scenarios.extend(mutants.map(|variant| match variant {
        OwnerFromLastIncrement | DuplicateBelowFloor | DeltaJoinsTables => {
            Scenario::expect_violation(variant, StreamWriters { variant, ..two_dots })
        }
        _ => build_mutant(variant, false),
    }));
    scenarios.extend(
        [DeltaWithoutHorizon, RegisterAtAnyOrigin, RegisterBelowHorizon].map(|variant| build_mutant(variant, true)),
    );
    scenarios
}
