//! Two replicas join the bulk sections of batches later than the urgent ones, and serve one session.
//!
//! Stream 0 has some batches and a `Close`. Stream 1 succeeds it, and its last batch retires it. Each section adds its own
//! member to a set, and each bulk section also increments a counter.

use crate::explorer::{Model, Scenario, Search, Violation};
use Variant::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Sound,
    IgnoreSessionToken,
    IgnoreOwnToken,
    ReplyOmitsSessionToken,
    JoinedTokenKeepsIssuer,
    NoUrgentAlias,
    RetirementImpliesOnlyUrgent,
    ForwardWithoutClaim,
    DeltaWithoutClaim,
    SnapshotWithQueue,
    AdoptWithQueue,
    ReplaceWithinBase,
    OwnWithQueue,
}

#[derive(Clone, Copy)]
struct BatchSections {
    variant: Variant,
    /// Of each stream; at most 3.
    batch_count: u8,
}

type Positions = [u8; 2];

fn join_positions(left: Positions, right: Positions) -> Positions {
    [0, 1].map(|stream| left[stream].max(right[stream]))
}

fn dominates(left: Positions, right: Positions) -> bool {
    join_positions(left, right) == left
}

/// Returns the members of the batches within `positions`.
fn build_member_mask(positions: Positions) -> u8 {
    ((1 << positions[0]) - 1) | ((1 << positions[1]) - 1) << 4
}

#[derive(Clone, Copy, Default, Hash)]
struct Token {
    positions: Positions,
    urgent_aliases: Positions,
    issuer: Option<usize>,
}

impl Token {
    /// What a client does with the token of an acknowledgement.
    fn add_token(&mut self, other: Token) {
        if !dominates(other.positions, self.positions) || !dominates(other.urgent_aliases, self.urgent_aliases) {
            self.issuer = self.issuer.filter(|_| self.issuer == other.issuer);
        } else {
            self.issuer = other.issuer;
        }
        self.positions = join_positions(self.positions, other.positions);
        self.urgent_aliases = join_positions(self.urgent_aliases, other.urgent_aliases);
    }
}

#[derive(Clone, Copy, Default, Hash)]
struct Replica {
    applied: Positions,
    joined: Positions,
    claimed: Positions,
    /// Covers the members that a state delta has brought without adopting its positions.
    unapplied: Positions,
    urgent_members: u8,
    bulk_members: u8,
    counter: u8,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    replicas: [Replica; 2],
    token: Token,
    /// The members that the session has read or written.
    seen_urgent: u8,
    seen_bulk: u8,
    violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Apply {
        stream: usize,
        is_claimed: bool,
    },
    JoinBulk {
        stream: usize,
    },
    Query {
        needs_bulk: bool,
    },
    /// The session sends updates that the origin drops as redundant: this replica, or with `is_forwarded` the other.
    Update {
        is_forwarded: bool,
    },
    InstallDelta {
        is_adopted: bool,
    },
    /// A delta replaces the queued sections. It omits the bulk members of the first `base` batches of each stream.
    ReplaceBacklog {
        base: Positions,
    },
    OwnWriter,
}

impl BatchSections {
    fn is_queued(&self, replica: &Replica, stream: usize) -> bool {
        replica.joined[stream] < replica.applied[stream].min(self.batch_count)
    }

    fn has_queue(&self, replica: &Replica) -> bool {
        self.is_queued(replica, 0) || self.is_queued(replica, 1)
    }

    fn has_section_within(&self, replica: &Replica, token: Token) -> bool {
        (0..2).any(|stream| {
            let is_closed = replica.applied[stream] > self.batch_count && self.variant != RetirementImpliesOnlyUrgent;
            self.is_queued(replica, stream) && (is_closed || token.positions[stream] > replica.joined[stream])
        })
    }

    fn build_token(&self, replica: &Replica, index: usize) -> Token {
        let mut token = Token { issuer: (replica.unapplied == [0; 2]).then_some(index), ..Token::default() };
        for stream in usize::from(replica.applied[1] == self.batch_count)..2 {
            let (applied, claimed) = (replica.applied[stream], replica.claimed[stream]);
            let has_unclaimed = claimed < applied.min(self.batch_count);
            token.positions[stream] = if has_unclaimed { claimed } else { applied };
            token.urgent_aliases[stream] = if has_unclaimed && self.variant != NoUrgentAlias { applied } else { 0 };
        }
        Token { positions: join_positions(token.positions, replica.unapplied), ..token }
    }

    fn claim_sections(&self, replica: &mut Replica, positions: Positions) {
        let covered = [0, 1].map(|stream| positions[stream].min(replica.applied[stream]).min(self.batch_count));
        replica.claimed = join_positions(replica.claimed, covered);
    }

    fn answer_query(&self, state: &mut State, index: usize, needs_bulk: bool) -> Option<()> {
        let replica = &state.replicas[index];
        // A client omits the token of the process that it asks.
        let sent = if state.token.issuer == Some(index) { Token::default() } else { state.token };
        let mut reply = self.build_token(replica, index);
        let must_wait = self.has_section_within(replica, sent) && self.variant != IgnoreSessionToken
            || self.has_section_within(replica, reply) && self.variant != IgnoreOwnToken;
        if !dominates(replica.applied, join_positions(sent.positions, sent.urgent_aliases)) || needs_bulk && must_wait {
            return None;
        }
        if state.seen_urgent & !replica.urgent_members != 0
            || needs_bulk && state.seen_bulk & !replica.bulk_members != 0
        {
            state.violation = Some("a read moved backward");
        }
        let queued = [0, 1].map(|stream| if self.is_queued(replica, stream) { sent.positions[stream] } else { 0 });
        if !dominates(reply.positions, queued) && self.variant != ReplyOmitsSessionToken {
            reply.positions = join_positions(reply.positions, queued);
            reply.issuer = reply.issuer.filter(|_| self.variant == JoinedTokenKeepsIssuer);
        }
        // A query that does not wait still sees each bulk member for which the answer is yes.
        state.seen_urgent |= replica.urgent_members;
        state.seen_bulk |= replica.bulk_members;
        state.token = reply;
        Some(())
    }

    /// Returns `None` if the replica at `index` cannot take `action`.
    fn apply_action(&self, mut state: State, index: usize, action: Action) -> Option<State> {
        let (mut replica, other) = (state.replicas[index], state.replicas[1 - index]);
        let is_closed = replica.applied[0] > self.batch_count;
        match action {
            Action::Apply { stream, is_claimed } => {
                let entry_counts = [self.batch_count + 1, self.batch_count - u8::from(!is_closed)];
                (replica.applied[stream] < entry_counts[stream]).then_some(())?;
                let is_batch = replica.applied[stream] < self.batch_count;
                replica.urgent_members |= u8::from(is_batch) << (4 * stream as u8 + replica.applied[stream]);
                replica.applied[stream] += 1;
                if is_claimed || !is_batch {
                    replica.claimed[stream] = replica.applied[stream].min(self.batch_count);
                }
            }
            Action::JoinBulk { stream } => {
                self.is_queued(&replica, stream).then_some(())?;
                replica.bulk_members |= 1 << (4 * stream as u8 + replica.joined[stream]);
                replica.joined[stream] += 1;
                replica.counter += 1;
                replica.claimed = join_positions(replica.claimed, replica.joined);
            }
            Action::Query { needs_bulk } => self.answer_query(&mut state, index, needs_bulk)?,
            Action::Update { is_forwarded } => {
                let origin = if is_forwarded { other } else { replica };
                let reply = self.build_token(&origin, 1 - index);
                if is_forwarded {
                    dominates(replica.applied, join_positions(reply.positions, reply.urgent_aliases)).then_some(())?;
                    if self.variant != ForwardWithoutClaim {
                        self.claim_sections(&mut replica, reply.positions);
                    }
                }
                state.seen_urgent |= origin.urgent_members;
                state.seen_bulk |= origin.bulk_members;
                state.token.add_token(self.build_token(&replica, index));
            }
            Action::InstallDelta { is_adopted } => {
                (!self.has_queue(&other) || self.variant == SnapshotWithQueue).then_some(())?;
                if is_adopted {
                    dominates(other.applied, replica.applied).then_some(())?;
                    (!self.has_queue(&replica) || self.variant == AdoptWithQueue).then_some(())?;
                    for stream in (0..2).filter(|&stream| !self.is_queued(&state.replicas[index], stream)) {
                        replica.joined[stream] = other.applied[stream].min(self.batch_count);
                    }
                    (replica.applied, replica.counter) = (other.applied, replica.counter.max(other.counter));
                    replica.claimed = join_positions(replica.claimed, replica.joined);
                }
                replica.urgent_members |= other.urgent_members;
                replica.bulk_members |= other.bulk_members;
                replica.unapplied = join_positions(replica.unapplied, self.build_token(&other, 1 - index).positions);
            }
            Action::ReplaceBacklog { base } => {
                (!self.has_queue(&other) && dominates(other.applied, replica.applied)).then_some(())?;
                let required = if self.variant == ReplaceWithinBase { replica.applied } else { replica.joined };
                (dominates(other.joined, base) && dominates(required, base)).then_some(())?;
                replica.urgent_members |= other.urgent_members;
                replica.bulk_members |= other.bulk_members & !build_member_mask(base);
                (replica.applied, replica.joined, replica.claimed) = (other.applied, other.joined, other.joined);
                replica.counter = replica.counter.max(other.counter);
                replica.unapplied = join_positions(replica.unapplied, self.build_token(&other, 1 - index).positions);
            }
            Action::OwnWriter => {
                (is_closed && (!self.is_queued(&replica, 0) || self.variant == OwnWithQueue)).then_some(())?;
                state.violation = (replica.counter < self.batch_count).then_some("an owner lacks a dot");
            }
        }
        let unapplied = replica.unapplied;
        if self.variant != DeltaWithoutClaim {
            self.claim_sections(&mut replica, unapplied);
        }
        replica.unapplied =
            [0, 1].map(|stream| if unapplied[stream] > replica.applied[stream] { unapplied[stream] } else { 0 });
        state.replicas[index] = replica;
        Some(state)
    }
}

impl Model for BatchSections {
    type State = State;
    /// With the index of its replica.
    type Action = (usize, Action);

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<((usize, Action), State)> {
        let mut actions = vec![Action::OwnWriter];
        actions.extend([[0, 0], [1, 0], [0, 1], [self.batch_count, 1]].map(|base| Action::ReplaceBacklog { base }));
        for flag in [false, true] {
            actions.extend([0, 1].map(|stream| Action::Apply { stream, is_claimed: flag }));
            actions.extend([Action::JoinBulk { stream: flag.into() }, Action::Query { needs_bulk: flag }]);
            actions.extend([Action::Update { is_forwarded: flag }, Action::InstallDelta { is_adopted: flag }]);
        }
        let pairs = actions.into_iter().flat_map(|action| [(0, action), (1, action)]);
        pairs.filter_map(|(index, action)| Some(((index, action), self.apply_action(*state, index, action)?))).collect()
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        // A third replica that has joined exactly such a token would lack a member.
        let exceeds_token = |replica: &Replica| {
            let [first, second] = self.build_token(replica, 0).positions;
            let is_retired = replica.applied[1].max(second) == self.batch_count;
            (replica.bulk_members & 0xf) >> first != 0 && !is_retired || replica.bulk_members >> 4 >> second != 0
        };
        if state.replicas.iter().any(exceeds_token) {
            return Some("a token does not cover its store");
        }
        if state.replicas.iter().any(|replica| build_member_mask(replica.joined) & !replica.bulk_members != 0) {
            return Some("a joined section is missing");
        }
        let is_miscounted = |replica: &Replica| replica.counter != replica.joined[0] + replica.joined[1];
        state.violation.or(state.replicas.iter().any(is_miscounted).then_some("an increment does not count once"))
    }

    /// The session's token has an alias, and covers a bulk section that some replica has queued.
    fn is_goal_state(&self, state: &State) -> bool {
        state.token.urgent_aliases != [0; 2]
            && state.replicas.iter().any(|replica| self.has_section_within(replica, state.token))
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [IgnoreSessionToken, IgnoreOwnToken, ReplyOmitsSessionToken, JoinedTokenKeepsIssuer].into_iter();
    let mutants = mutants.chain([NoUrgentAlias, RetirementImpliesOnlyUrgent, ForwardWithoutClaim, DeltaWithoutClaim]);
    let mutants = mutants.chain([SnapshotWithQueue, AdoptWithQueue, ReplaceWithinBase, OwnWithQueue]);
    let sound = BatchSections { variant: Sound, batch_count: 2 };
    let random_search = Search::Random { execution_count: 300_000, step_count: 60 };
    let mut scenarios = vec![
        Scenario::expect_safety("two_batches", sound, Search::Exhaustive),
        Scenario::expect_safety("random", BatchSections { batch_count: 3, ..sound }, random_search),
    ];
    scenarios.extend(mutants.map(|variant| Scenario::expect_violation(variant, BatchSections { variant, ..sound })));
    scenarios
}
