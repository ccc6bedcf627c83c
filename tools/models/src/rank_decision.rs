//! The events of a trigger with `rank_at_most`, in two shards with two keys each.
//!
//! Each shard has a coordinator and a reader, which apply its updates and its catalog in any order. The coordinator may have evicted
//! a key, and then indexes its score only after a load. Reports can be arbitrarily old. Shard 0 can add a group without backfill.
//! `deadlines` models the finality of the seal itself: here a replica is final once it has every update of a closed keyspace.

use crate::explorer::{Model, Scenario, Search, Violation};

const SHARD_COUNT: usize = 2;
const KEY_COUNT: usize = 2;
const MAX_SCORE: u8 = 2;
const MAX_RANK: u8 = 2;
const COORDINATOR: usize = 0;
const READER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    ReportsBeforeFinality,
    ReportsBeforeLoad,
    ReportsScoresWithoutCounts,
    IgnoresOtherShard,
    FiresBeforeLocalSeal,
    DecidesWithInactiveGroup,
}

type Scores = [u8; KEY_COUNT];
/// The number of keys with each score. The score 0 has no rank.
type ScoreCounts = [u8; MAX_SCORE as usize + 1];

#[derive(Clone, Copy, Default, Hash)]
struct Shard {
    committed_scores: Scores,
    is_closed: bool,
    /// By replica.
    applied_scores: [Scores; 2],
    is_final: [bool; 2],
    /// Those of the coordinator.
    indexed_scores: Scores,
    /// The last one that the other shard has received.
    report: Option<ScoreCounts>,
    decision: Option<ScoreCounts>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum GroupState {
    #[default]
    Absent,
    /// Each event that fires without a later update of its key is taken for an old one.
    Inactive,
    Active,
}

#[derive(Clone, Default, Hash)]
struct State {
    shards: [Shard; SHARD_COUNT],
    /// Of a group that is added before the decision, and so must get every event.
    group: GroupState,
}

#[derive(Debug)]
#[expect(dead_code, reason = "only traces read the fields")]
enum Action {
    RaiseScore { shard: usize, key: usize },
    ApplyUpdates { shard: usize, replica: usize },
    LoadKeys { shard: usize },
    CloseKeyspace { shard: usize },
    FinalizeKeyspace { shard: usize, replica: usize },
    Report { shard: usize },
    DecideRanks { shard: usize },
    AddGroup,
    ActivateGroup,
}

fn count_scores(scores: impl IntoIterator<Item = u8>) -> ScoreCounts {
    let mut counts = ScoreCounts::default();
    scores.into_iter().filter(|&score| score > 0).for_each(|score| counts[usize::from(score)] += 1);
    counts
}

/// Returns the rank of `score`, if a key has that score and the rank is paid.
fn find_rank(counts: &ScoreCounts, score: u8) -> Option<u8> {
    let rank = 1 + counts[usize::from(score) + 1..].iter().sum::<u8>();
    (counts[usize::from(score)] > 0 && rank <= MAX_RANK).then_some(rank)
}

/// Omits the scores whose rank is not paid.
fn truncate_counts(counts: ScoreCounts) -> ScoreCounts {
    std::array::from_fn(|score| find_rank(&counts, score as u8).map_or(0, |_| counts[score]))
}

struct RankDecision {
    variant: Variant,
}

impl RankDecision {
    fn find_top_scores(&self, shard: &Shard) -> Option<ScoreCounts> {
        let is_final = shard.is_final[COORDINATOR] || shard.is_closed && self.variant == Variant::ReportsBeforeFinality;
        let is_loaded =
            shard.indexed_scores == shard.applied_scores[COORDINATOR] || self.variant == Variant::ReportsBeforeLoad;
        let max_count = if self.variant == Variant::ReportsScoresWithoutCounts { 1 } else { u8::MAX };
        let counts = truncate_counts(count_scores(shard.indexed_scores)).map(|count| count.min(max_count));
        (is_final && is_loaded).then_some(counts)
    }

    fn plan_decision(&self, state: &State, index: usize) -> Option<ScoreCounts> {
        if index == 0 && state.group == GroupState::Inactive && self.variant != Variant::DecidesWithInactiveGroup {
            return None;
        }
        let own = self.find_top_scores(&state.shards[index])?;
        let ignored_report = (self.variant == Variant::IgnoresOtherShard).then(ScoreCounts::default);
        let other = state.shards[1 - index].report.or(ignored_report)?;
        Some(truncate_counts(std::array::from_fn(|score| own[score] + other[score])))
    }

    /// Returns the position of the event of each key at the reader, or `None` while its feed replies `LAGGING` or is empty.
    fn find_event_ranks(&self, shard: &Shard) -> Option<[Option<u8>; KEY_COUNT]> {
        let decision =
            shard.decision.filter(|_| shard.is_final[READER] || self.variant == Variant::FiresBeforeLocalSeal)?;
        Some(shard.applied_scores[READER].map(|score| find_rank(&decision, score)))
    }
}

impl Model for RankDecision {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Vec::new();
        for (shard, current) in state.shards.iter().enumerate() {
            let mut add_transition = |is_enabled: bool, action, change: &dyn Fn(&mut Shard)| {
                if is_enabled {
                    let mut next = state.clone();
                    change(&mut next.shards[shard]);
                    transitions.push((action, next));
                }
            };
            for key in 0..KEY_COUNT {
                let can_raise = !current.is_closed && current.committed_scores[key] < MAX_SCORE;
                add_transition(can_raise, Action::RaiseScore { shard, key }, &|next| next.committed_scores[key] += 1);
            }
            // The shards are symmetric, so only the reader of shard 0 takes steps.
            for replica in COORDINATOR..=READER - shard {
                add_transition(true, Action::ApplyUpdates { shard, replica }, &|next| {
                    next.applied_scores[replica] = next.committed_scores
                });
                let is_final = current.is_closed && current.applied_scores[replica] == current.committed_scores;
                let action = Action::FinalizeKeyspace { shard, replica };
                add_transition(is_final, action, &|next| next.is_final[replica] = true);
            }
            let action = Action::LoadKeys { shard };
            add_transition(true, action, &|next| next.indexed_scores = next.applied_scores[COORDINATOR]);
            add_transition(true, Action::CloseKeyspace { shard }, &|next| next.is_closed = true);
            let (report, decision) = (self.find_top_scores(current), self.plan_decision(state, shard));
            add_transition(report.is_some(), Action::Report { shard }, &|next| next.report = report);
            add_transition(current.decision.is_none(), Action::DecideRanks { shard }, &|next| next.decision = decision);
        }
        // The catalog orders these changes and the decision.
        match state.group {
            _ if state.shards[0].decision.is_some() => {}
            GroupState::Absent => {
                transitions.push((Action::AddGroup, State { group: GroupState::Inactive, ..state.clone() }))
            }
            _ => transitions.push((Action::ActivateGroup, State { group: GroupState::Active, ..state.clone() })),
        }
        transitions
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        let ranks = self.find_event_ranks(&state.shards[0])?;
        let counts = count_scores(state.shards.iter().flat_map(|shard| shard.committed_scores));
        let expected_ranks = state.shards[0].committed_scores.map(|score| find_rank(&counts, score));
        let is_complete = state.shards[0].is_final[READER];
        let is_wrong = |key: usize| ranks[key] != expected_ranks[key] && (is_complete || ranks[key].is_some());
        if (0..KEY_COUNT).any(is_wrong) {
            return Some("the events differ from the ranks of the final scores");
        }
        (state.group == GroupState::Inactive && ranks.iter().any(Option::is_some))
            .then_some("a group without backfill misses an event that has fired after its addition")
    }

    /// Both keys of shard 0 tie for the last paid rank.
    fn is_goal_state(&self, state: &State) -> bool {
        state.group == GroupState::Active
            && self.find_event_ranks(&state.shards[0]) == Some([Some(MAX_RANK); KEY_COUNT])
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let mutants = [
        Variant::ReportsBeforeFinality,
        Variant::ReportsBeforeLoad,
        Variant::ReportsScoresWithoutCounts,
        Variant::IgnoresOtherShard,
        Variant::FiresBeforeLocalSeal,
        Variant::DecidesWithInactiveGroup,
    ];
    let correct = Scenario::expect_safety("two_shards", RankDecision { variant: Variant::Correct }, Search::Exhaustive);
    let mutants = mutants.map(|variant| Scenario::expect_violation(variant, RankDecision { variant }));
    [correct].into_iter().chain(mutants).collect()
}
