//! The setting `ranked`, and the triggers with `rank_at_most`.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_lattice::LatticeType;

use crate::{Keyspace, Schema, SchemaError, Trigger, TriggerCondition};

/// The greatest value of `rank_at_most`. The catalog records up to this many scores.
const RANK_LIMIT: u32 = 10_000;

/// The highest distinct scores of a final keyspace in descending order, each with its number of keys.
pub type TopScores = Vec<(i64, u64)>;

/// Combines the `TopScores` of all shards, and omits the scores whose rank exceeds `max_rank`.
pub fn merge_top_scores(shard_scores: impl IntoIterator<Item = TopScores>, max_rank: u32) -> TopScores {
    let mut key_counts = BTreeMap::<i64, u64>::new();
    for (score, key_count) in shard_scores.into_iter().flatten() {
        *key_counts.entry(score).or_default() += key_count;
    }
    let scores = Vec::from_iter(key_counts.into_iter().rev());
    let length = iter_ranks(&scores).take_while(|&(_, rank)| rank <= max_rank.into()).count();
    scores[..length].to_vec()
}

/// Yields each score with its rank, which equal scores share.
fn iter_ranks(scores: &[(i64, u64)]) -> impl Iterator<Item = (i64, u64)> {
    scores.iter().scan(1_u64, |next_rank, &(score, key_count)| {
        Some((score, std::mem::replace(next_rank, next_rank.saturating_add(key_count))))
    })
}

/// The final scores of all shards that fire a trigger with `rank_at_most`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecidedRanks {
    pub scores: TopScores,
    /// The rank of each of `scores`, and then that of the next lower one.
    ranks: Vec<u64>,
}

impl Trigger {
    /// Returns the setting `rank_at_most`.
    #[inline]
    pub fn get_max_rank(&self) -> Option<u32> {
        if let TriggerCondition::RankAtMost(max_rank) = self.condition { Some(max_rank) } else { None }
    }

    /// Returns the greatest position that an event can have, or `None` if events have none.
    pub fn get_max_position(&self) -> Option<u32> {
        self.winner_count.or(self.get_max_rank())
    }

    pub fn has_undecided_ranks(&self) -> bool {
        self.get_max_rank().is_some() && self.ranks.is_none()
    }

    /// Returns the rank of a key with the final `score`, if the ranks are decided and that key fires the trigger.
    pub fn find_rank(&self, score: i64) -> Option<u32> {
        let DecidedRanks { scores, ranks } = self.ranks.as_deref()?;
        let rank = ranks[scores.partition_point(|&(other, _)| other > score)];
        (rank <= self.get_max_rank()?.into()).then_some(rank as u32)
    }
}

pub(crate) fn check_rank_trigger(keyspace: &Keyspace, trigger: &Trigger, max_rank: u32) -> Result<(), String> {
    if !keyspace.is_ranked {
        Err(format!("rank_at_most requires ranked = true on keyspace {:?}", keyspace.name))
    } else if !trigger.path.is_empty() {
        Err("`at` does not apply to rank_at_most, which compares whole keys".to_owned())
    } else if !(1..=RANK_LIMIT).contains(&max_rank) {
        Err(format!("rank_at_most is {max_rank}: expected 1 to {RANK_LIMIT}"))
    } else {
        Ok(())
    }
}

impl Schema {
    pub(crate) fn set_ranked(&mut self, name: &str) -> Result<(), SchemaError> {
        let keyspace = self.get_modifiable_keyspace(name)?;
        let reason = match &keyspace.lattice_type {
            _ if keyspace.is_ranked => "it is already ranked".to_owned(),
            LatticeType::Tally { .. } | LatticeType::Counter | LatticeType::Max => match keyspace.progress_cap {
                None => "ranked requires progress_cap, to which it clamps the live scores".to_owned(),
                Some(_) => {
                    keyspace.is_ranked = true;
                    return Ok(());
                }
            },
            other => format!("ranked does not apply to type {other}: expected tally, counter or max"),
        };
        Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason })
    }

    pub(crate) fn decide_ranks(&mut self, name: &str, scores: &TopScores) -> Result<(), SchemaError> {
        let trigger =
            self.find_trigger(name).ok_or_else(|| SchemaError::NotFound { kind: "trigger", name: name.into() })?;
        self.keyspaces[trigger.keyspace_index as usize].check_modifiable()?;
        if !trigger.has_undecided_ranks() {
            return Err(SchemaError::InvalidTrigger {
                trigger: name.to_owned(),
                reason: "it awaits no ranks".to_owned(),
            });
        }
        let ranks = iter_ranks(&[&scores[..], &[(i64::MIN, 0)]].concat()).map(|(_, rank)| rank).collect();
        let index = trigger.index as usize;
        self.triggers[index].ranks = Some(Arc::new(DecidedRanks { scores: scores.clone(), ranks }));
        Ok(())
    }
}
