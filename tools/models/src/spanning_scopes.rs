//! The two scopes of finality beside a spanning region.
//!
//! Streams 0 and 1 belong to the spanning region, and stream 2 to an ordinary one. Each scope has one `slots(1)` key. An
//! origin validates each batch at any frontier that includes its own stream, and the invariants hold at every frontier.

use crate::explorer::{Model, Scenario, Search, Violation};

const STREAM_COUNT: usize = 3;
const ORDINARY_STREAM: usize = 2;
/// The rounds of batches within which the spanning origins must fill and seal their key during an outage.
const RECOVERY_ROUND_COUNT: usize = 5;

type Timestamp = u8;
type Frontier = [usize; STREAM_COUNT];
type Streams = [Vec<Batch>; STREAM_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    SpanningStreamsNotCountedGlobally,
    DestinationOpensAtRegionalFinality,
    SpanningFillNeedsGlobalAdmission,
    SpanningKeyNeedsGlobalFinality,
    SpanningFillWithoutAdmission,
    GlobalFillWithRegionalAdmission,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scope {
    Global,
    Regional,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Payload {
    Empty,
    /// Each such batch has another value.
    Fill(Scope),
    /// The value that a move copies to the key of the spanning region.
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Batch {
    payload: Payload,
    timestamp: Timestamp,
    /// By scope.
    watermarks: [Timestamp; 2],
}

#[derive(Debug, PartialEq)]
enum Action {
    Append { origin: usize, batch: Batch },
}

impl Batch {
    fn has_value(&self, scope: Scope) -> bool {
        self.payload == Payload::Fill(scope) || self.payload == Payload::Copy && scope == Scope::Regional
    }
}

fn list_frontiers(streams: &Streams) -> impl Iterator<Item = Frontier> {
    let [first, second, third] = streams.each_ref().map(|batches| batches.len() + 1);
    (0..first * second * third).map(move |index| [index % first, index / first % second, index / first / second])
}

struct View<'a> {
    model: &'a SpanningScopes,
    streams: &'a Streams,
    frontier: Frontier,
}

impl View<'_> {
    fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        self.streams.iter().zip(self.frontier).flat_map(|(batches, length)| &batches[..length])
    }

    fn find_lowest_bound(&self, scope: Scope, get_bound: impl Fn(&Batch) -> Timestamp) -> Timestamp {
        let counted = match scope {
            Scope::Regional => 0..ORDINARY_STREAM,
            _ if self.model.variant == Variant::SpanningStreamsNotCountedGlobally => ORDINARY_STREAM..STREAM_COUNT,
            Scope::Global => 0..STREAM_COUNT,
        };
        let bounds = counted.map(|stream| self.streams[stream][..self.frontier[stream]].last().map_or(0, &get_bound));
        bounds.min().expect("each scope has a stream")
    }

    fn get_watermark(&self, scope: Scope) -> Timestamp {
        self.find_lowest_bound(scope, |batch| batch.timestamp)
    }

    fn get_finality_watermark(&self, scope: Scope) -> Timestamp {
        self.find_lowest_bound(scope, |batch| batch.watermarks[scope as usize])
    }

    /// A replica may learn of the end of a move from a peer, so it can know the copy's timestamp without having the copy.
    fn is_keyspace_open(&self, scope: Scope) -> bool {
        let is_mutant = self.model.variant == Variant::DestinationOpensAtRegionalFinality;
        let watermark = self.get_finality_watermark(if is_mutant { Scope::Regional } else { Scope::Global });
        let is_passed_copy = |batch: &Batch| batch.payload == Payload::Copy && batch.timestamp <= watermark;
        scope == Scope::Global || !self.model.has_move || self.streams.iter().flatten().any(is_passed_copy)
    }

    fn is_key_final(&self, scope: Scope) -> bool {
        let is_mutant = self.model.variant == Variant::SpanningKeyNeedsGlobalFinality;
        let watermark = self.get_finality_watermark(if is_mutant { Scope::Global } else { scope });
        self.is_keyspace_open(scope)
            && self.iter_batches().any(|batch| batch.has_value(scope) && batch.timestamp <= watermark)
    }

    fn can_fill_key(&self, origin: usize, scope: Scope) -> bool {
        let announced = self.streams[origin].last().map_or([0; 2], |batch| batch.watermarks);
        let is_admitted = |scope: Scope| self.get_watermark(scope) >= announced[scope as usize];
        let is_ready = match (self.model.variant, scope) {
            (Variant::SpanningFillNeedsGlobalAdmission, _) => is_admitted(scope) && is_admitted(Scope::Global),
            (Variant::SpanningFillWithoutAdmission, Scope::Regional) => true,
            (Variant::GlobalFillWithRegionalAdmission, _) => is_admitted(Scope::Regional),
            _ => is_admitted(scope),
        };
        is_ready
            && (scope == Scope::Global || origin != ORDINARY_STREAM)
            && self.is_keyspace_open(scope)
            && !self.iter_batches().any(|batch| batch.has_value(scope))
    }

    /// The batch announces at least the watermarks of the last batch of `leading_origin`, which is in the same region.
    fn build_batch(&self, origin: usize, payload: Payload, leading_origin: usize) -> Batch {
        let timestamp = 1 + self.iter_batches().map(|batch| batch.timestamp).max().unwrap_or(0);
        let watermarks = [Scope::Global, Scope::Regional].map(|scope| {
            let last_batches = [origin, leading_origin].into_iter().filter_map(|stream| self.streams[stream].last());
            let announced = last_batches.map(|batch| batch.watermarks[scope as usize]);
            announced.fold(self.get_watermark(scope), Timestamp::max).min(timestamp)
        });
        Batch { payload, timestamp, watermarks }
    }
}

struct SpanningScopes {
    variant: Variant,
    /// The scope of the key that clients fill.
    filled_scope: Scope,
    /// Whether the keyspace of the spanning region is the destination of a move.
    has_move: bool,
    max_batch_count: usize,
}

impl SpanningScopes {
    fn build_view<'a>(&'a self, streams: &'a Streams, frontier: Frontier) -> View<'a> {
        View { model: self, streams, frontier }
    }

    /// Whether the spanning origins seal their key if they only ever get `ordinary_length` batches of the ordinary stream.
    /// A move needs every member, so the destination of an unfinished one is exempt.
    fn can_seal_during_outage(&self, streams: &Streams, ordinary_length: usize) -> bool {
        let mut streams = streams.clone();
        for origin in (0..ORDINARY_STREAM).cycle().take(ORDINARY_STREAM * RECOVERY_ROUND_COUNT) {
            let view = self.build_view(&streams, [streams[0].len(), streams[1].len(), ordinary_length]);
            if view.is_key_final(Scope::Regional) || !view.is_keyspace_open(Scope::Regional) {
                return true;
            }
            let can_fill = view.can_fill_key(origin, Scope::Regional);
            let payload = if can_fill { Payload::Fill(Scope::Regional) } else { Payload::Empty };
            let batch = view.build_batch(origin, payload, origin);
            streams[origin].push(batch);
        }
        false
    }
}

impl Model for SpanningScopes {
    type State = Streams;
    type Action = Action;

    fn build_initial_state(&self) -> Streams {
        Streams::default()
    }

    fn list_transitions(&self, streams: &Streams) -> Vec<(Action, Streams)> {
        let mut transitions: Vec<(Action, Streams)> = Vec::new();
        if streams.iter().flatten().count() == self.max_batch_count {
            return transitions;
        }
        let can_copy = self.has_move && streams.iter().flatten().all(|batch| batch.payload != Payload::Copy);
        for view in list_frontiers(streams).map(|frontier| self.build_view(streams, frontier)) {
            for origin in (0..STREAM_COUNT).filter(|&origin| view.frontier[origin] == streams[origin].len()) {
                let fill = view.can_fill_key(origin, self.filled_scope).then_some(Payload::Fill(self.filled_scope));
                let peer = if origin == ORDINARY_STREAM { origin } else { 1 - origin };
                for payload in [Some(Payload::Empty), fill, can_copy.then_some(Payload::Copy)].into_iter().flatten() {
                    for batch in [origin, peer].map(|leading_origin| view.build_batch(origin, payload, leading_origin))
                    {
                        let action = Action::Append { origin, batch };
                        if transitions.iter().all(|(known, _)| *known != action) {
                            let mut next = streams.clone();
                            next[origin].push(batch);
                            transitions.push((action, next));
                        }
                    }
                }
            }
        }
        transitions
    }

    fn find_violation(&self, streams: &Streams) -> Option<Violation> {
        let has_value = |batch: &&Batch| batch.has_value(self.filled_scope);
        let value_count = streams.iter().flatten().filter(has_value).count();
        let list_views = || list_frontiers(streams).map(|frontier| self.build_view(streams, frontier));
        let lacks_copy = |view: &View<'_>| view.iter_batches().all(|batch| batch.payload != Payload::Copy);
        if self.has_move && list_views().any(|view| view.is_keyspace_open(Scope::Regional) && lacks_copy(&view)) {
            return Some("the destination of a move answers without its keys");
        }
        let mut final_views = list_views().filter(|view| view.is_key_final(self.filled_scope));
        if final_views.any(|view| view.iter_batches().filter(has_value).count() != value_count) {
            return Some("a final outcome omits an acknowledged value");
        }
        if self.filled_scope == Scope::Global {
            return None;
        }
        // The outage hides at least the last ordinary batch.
        (0..streams[ORDINARY_STREAM].len())
            .any(|length| !self.can_seal_during_outage(streams, length))
            .then_some("the spanning region seals nothing while an ordinary region is unreachable")
    }

    fn is_goal_state(&self, streams: &Streams) -> bool {
        self.build_view(streams, streams.each_ref().map(Vec::len)).is_key_final(self.filled_scope)
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let build_model = |variant, (filled_scope, has_move, max_batch_count)| SpanningScopes {
        variant,
        filled_scope,
        has_move,
        max_batch_count,
    };
    let [spanning_key, global_key, moved_key] =
        [(Scope::Regional, false, 6), (Scope::Global, false, 7), (Scope::Regional, true, 6)];
    let correct = [("spanning_key", spanning_key), ("global_key", global_key), ("moved_key", moved_key)]
        .map(|(name, key)| Scenario::expect_safety(name, build_model(Variant::Correct, key), Search::Exhaustive));
    let mutants = [
        (Variant::SpanningStreamsNotCountedGlobally, moved_key),
        (Variant::DestinationOpensAtRegionalFinality, moved_key),
        (Variant::SpanningFillNeedsGlobalAdmission, spanning_key),
        (Variant::SpanningKeyNeedsGlobalFinality, spanning_key),
        (Variant::SpanningFillWithoutAdmission, spanning_key),
        (Variant::GlobalFillWithRegionalAdmission, global_key),
    ];
    let mutants = mutants.map(|(variant, key)| Scenario::expect_violation(variant, build_model(variant, key)));
    correct.into_iter().chain(mutants).collect()
}
