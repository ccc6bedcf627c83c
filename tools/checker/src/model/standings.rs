//! Compares the answers of `PROGRESS .. TOP`, `REACHED` and `ABOVE` with bounds.

use super::bound::{Bound, Contribution};
use crate::history::{Answer, FinalValue, Operation, StandingsQuery};
use crate::schema::{Keyspace, Type};

/// A query on the standings of a map, with its answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Standings<'a> {
    Top { count: usize, scores: &'a [i64] },
    Reached { score: i64, members: &'a [(String, i64)] },
    Above { score: i64, member_count: usize },
}

fn get_score_type(keyspace: &Keyspace) -> &Type {
    keyspace.value_type.get_score_type().unwrap_or(&Type::Max)
}

/// Returns the score of `member`, clamped to the cap.
fn get_score(keyspace: &Keyspace, member: &Bound) -> Option<i64> {
    let score = member.get_number(get_score_type(keyspace)).min(keyspace.progress_cap);
    score.filter(|&score| !keyspace.is_mirror() || is_ranked_score(get_score_type(keyspace), score))
}

/// A key of a ranked keyspace whose total is 0 has no rank.
fn is_ranked_score(value_type: &Type, score: i64) -> bool {
    score != 0 || *value_type == Type::Max
}

/// Returns the score of a key of a ranked keyspace that has exactly the updates `operations`.
pub(crate) fn compute_score<'a>(value_type: &Type, operations: impl Iterator<Item = &'a Operation>) -> Option<i64> {
    let mut bound = Bound::default();
    for operation in operations {
        match *operation {
            Operation::Max(value) => bound.join_value(value_type, value),
            Operation::Tally { amount, .. } | Operation::Increment { amount, .. } => {
                bound.add_amount(Contribution::from_retryable(operation), amount, None)
            }
            _ => {}
        }
    }
    bound.get_number(value_type).filter(|&score| is_ranked_score(value_type, score))
}

/// Returns the scores of the members of `map`, descending.
fn list_scores(keyspace: &Keyspace, map: &Bound) -> Vec<i64> {
    let mut scores = Vec::from_iter(map.members.values().filter_map(|member| get_score(keyspace, member)));
    scores.sort_unstable_by(|left, right| right.cmp(left));
    scores
}

/// Whether `upper` has at least the score of `lower` at each rank.
fn dominates_scores(upper: &[i64], lower: &[i64]) -> bool {
    upper.len() >= lower.len() && upper.iter().zip(lower).all(|(upper, lower)| upper >= lower)
}

fn join_scores(scores: &mut Vec<i64>, other: &[i64]) {
    scores.resize(scores.len().max(other.len()), i64::MIN);
    scores.iter_mut().zip(other).for_each(|(score, &other)| *score = other.max(*score));
}

/// Whether the final `value` has at least `ranked_scores` at each rank.
pub(super) fn has_ranked_scores(value: &FinalValue, ranked_scores: &[i64]) -> bool {
    let entries = if let FinalValue::Entries(entries) = value { &entries[..] } else { &[] };
    let get_integer = |(_, value): &(_, _)| if let FinalValue::Integer(score) = value { Some(*score) } else { None };
    dominates_scores(&Vec::from_iter(entries.iter().take(ranked_scores.len()).filter_map(get_integer)), ranked_scores)
}

impl<'a> Standings<'a> {
    /// Returns `None` if `query` cannot get an answer of that kind.
    pub fn from_answer(query: StandingsQuery, answer: &'a Answer) -> Option<Standings<'a>> {
        Some(match (query, answer) {
            (StandingsQuery::Top(count), Answer::Scores(scores)) => Standings::Top { count: count as usize, scores },
            (StandingsQuery::Reached(score), Answer::Reached(members)) => Standings::Reached { score, members },
            (StandingsQuery::Above(score), &Answer::Progress(count)) => {
                Standings::Above { score, member_count: count.try_into().ok()? }
            }
            _ => return None,
        })
    }

    pub fn is_well_formed(self, keyspace: &Keyspace) -> bool {
        let limit = if let Standings::Above { .. } = self { keyspace.progress_above } else { keyspace.progress_top };
        let Some((top_count, cap)) = limit.zip(keyspace.progress_cap) else { return false };
        match self {
            Standings::Top { count, scores } => {
                (scores.len()..=top_count).contains(&count) && scores.iter().rev().chain([&cap]).is_sorted()
            }
            Standings::Reached { score, members } => {
                members.is_sorted_by(|left, right| left.0 < right.0)
                    && members.iter().all(|(_, lower_bound)| (score..=cap).contains(lower_bound))
            }
            Standings::Above { score, member_count } => member_count <= if score < cap { top_count } else { 0 },
        }
    }

    pub fn is_informative(self) -> bool {
        !self.list_revealed_scores().is_empty()
    }

    /// Returns the lowest scores that can give this answer. They are descending, except for `Reached`.
    fn list_revealed_scores(self) -> Vec<i64> {
        match self {
            Standings::Top { scores, .. } => scores.to_vec(),
            Standings::Reached { members, .. } => members.iter().map(|&(_, lower_bound)| lower_bound).collect(),
            Standings::Above { score, member_count } => vec![score.saturating_add(1); member_count],
        }
    }

    /// Joins an answer that had arrived by `arrival_us` into the lower bound of `map` and `ranked_scores`.
    pub(super) fn join_into(
        self,
        keyspace: &Keyspace,
        map: &mut Bound<'a>,
        ranked_scores: &mut Vec<i64>,
        arrival_us: u64,
    ) {
        let Standings::Reached { members, .. } = self else {
            return join_scores(ranked_scores, &self.list_revealed_scores());
        };
        for (member, lower_bound) in members {
            map.insert_member(member).observe_number(get_score_type(keyspace), *lower_bound, arrival_us);
        }
    }

    /// Whether the updates of the upper bound `map` can produce this answer.
    pub(super) fn is_permitted_by(self, keyspace: &Keyspace, map: &Bound) -> bool {
        let Standings::Reached { members, .. } = self else {
            return dominates_scores(&list_scores(keyspace, map), &self.list_revealed_scores());
        };
        members.iter().all(|(member, lower_bound)| {
            map.members.get(member.as_str()).and_then(|member| get_score(keyspace, member)) >= Some(*lower_bound)
        })
    }

    /// Whether this answer reflects everything in the lower bound of `map` and `ranked_scores`.
    pub(super) fn reflects_bound(self, keyspace: &Keyspace, map: &Bound, ranked_scores: &[i64]) -> bool {
        let mut known_scores = list_scores(keyspace, map);
        join_scores(&mut known_scores, ranked_scores);
        match self {
            Standings::Top { count, scores } => {
                dominates_scores(scores, &known_scores[..count.min(known_scores.len())])
            }
            Standings::Above { score, member_count } => {
                Some(member_count)
                    >= keyspace.progress_above.min(Some(known_scores.partition_point(|&known| known > score)))
            }
            Standings::Reached { score, members } => {
                let includes_member = |(&name, member): (&&str, &Bound)| {
                    let index = members.binary_search_by(|(other, _)| other.as_str().cmp(name)).ok();
                    index.map(|index| members[index].1) >= get_score(keyspace, member).filter(|&known| known >= score)
                };
                members.len() >= known_scores.partition_point(|&known| known >= score)
                    && map.members.iter().all(includes_member)
            }
        }
    }
}
