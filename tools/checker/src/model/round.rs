//! Disputes, rulings and the outcomes of rounds.

use std::collections::{BTreeMap, BTreeSet};

use super::KeyBound;

/// Slot indexes with their values, in ascending order.
pub(crate) type Ruling = [(u32, String)];

/// What one event says about a key of type `slots(n)`.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RoundClaim<'a> {
    Disputed(&'a [u32]),
    /// A trigger `disputed` has fired.
    HasDispute,
    /// The key is final with an empty slot.
    Incomplete,
    /// `OUTCOME` was pending.
    Undecided,
    /// A trigger on the outcome `decided` has fired.
    Decided,
    Outcome(&'a [String]),
    /// `RULE` succeeded.
    Ruled(&'a Ruling),
    /// `RULE` got the error `SEALED`.
    Overruled(&'a Ruling),
}

impl RoundClaim<'_> {
    pub fn is_outcome(self) -> bool {
        !matches!(self, RoundClaim::Disputed(_) | RoundClaim::HasDispute | RoundClaim::Undecided)
    }

    pub fn is_informative(self) -> bool {
        !matches!(self, RoundClaim::Disputed([]) | RoundClaim::Undecided)
    }

    pub fn fits_slot_count(self, slot_count: u32) -> bool {
        match self {
            RoundClaim::Disputed(indexes) => indexes.is_sorted_by(|left, right| left < right),
            RoundClaim::Outcome(values) => values.len() == slot_count as usize,
            _ => true,
        }
    }
}

/// What answers have revealed about a round, besides the values of its slots.
#[derive(Debug, Default)]
pub(crate) struct RoundBound<'a> {
    disputed_indexes: BTreeSet<u32>,
    pub has_dispute: bool,
    pub is_incomplete: bool,
    pub is_decided: bool,
    /// The first value that was revealed for each slot of the outcome.
    decided_values: BTreeMap<u32, &'a str>,
}

impl<'a> KeyBound<'a> {
    pub fn iter_disputed_indexes(&self) -> impl Iterator<Item = u32> {
        let written = self.slots.iter().filter(|(_, values)| values.len() > 1).map(|(index, _)| index);
        written.chain(&self.round.disputed_indexes).copied()
    }

    /// Yields the slots that have another value than the one in `outcome`.
    pub fn iter_overridden_indexes(&self, outcome: &[String]) -> impl Iterator<Item = u32> {
        let is_overridden = |(index, value): &(u32, &String)| {
            self.slots.get(index).into_iter().flatten().any(|written| written != value)
        };
        (0..).zip(outcome).filter(is_overridden).map(|(index, _)| index)
    }

    pub(super) fn join_round_claim(&mut self, claim: RoundClaim<'a>) {
        let round = &mut self.round;
        round.is_decided |= claim.is_outcome() && !matches!(claim, RoundClaim::Incomplete);
        match claim {
            RoundClaim::Disputed(indexes) => round.disputed_indexes.extend(indexes),
            RoundClaim::HasDispute => round.has_dispute = true,
            RoundClaim::Incomplete => round.is_incomplete = true,
            RoundClaim::Undecided | RoundClaim::Decided => {}
            RoundClaim::Outcome(values) => {
                (0..).zip(values).for_each(|(index, value)| _ = round.decided_values.entry(index).or_insert(value));
            }
            RoundClaim::Ruled(ruling) | RoundClaim::Overruled(ruling) => {
                self.is_conflict_outcome = true;
                round.disputed_indexes.extend(ruling.iter().map(|(index, _)| index));
                for (index, value) in ruling.iter().filter(|_| matches!(claim, RoundClaim::Ruled(_))) {
                    round.decided_values.entry(*index).or_insert(value);
                }
            }
        }
        round.has_dispute |= !round.disputed_indexes.is_empty();
    }

    /// `check_rulings` checks the rest of a decided outcome, which needs the lower bound too.
    pub(super) fn permits_round_claim(&self, claim: RoundClaim) -> bool {
        let is_disputed = |index: &u32| self.slots.get(index).is_some_and(|values| values.len() > 1);
        match claim {
            RoundClaim::Disputed(indexes) => indexes.iter().all(is_disputed),
            RoundClaim::HasDispute => self.has_disputed_slot(),
            RoundClaim::Incomplete => self.has_keyspace_seal,
            RoundClaim::Undecided | RoundClaim::Decided => true,
            RoundClaim::Outcome(values) => self.iter_overridden_indexes(values).all(|index| is_disputed(&index)),
            RoundClaim::Ruled(ruling) | RoundClaim::Overruled(ruling) => {
                !ruling.is_empty() && ruling.iter().all(|(index, _)| is_disputed(index))
            }
        }
    }

    pub(super) fn is_reflected_by_round_claim(&self, claim: RoundClaim) -> bool {
        let round = &self.round;
        let may_be_decided_value =
            |index: u32, value: &String| round.decided_values.get(&index).is_none_or(|decided| decided == value);
        let names_every_dispute = |ruling: &Ruling| {
            !self.is_sealed_outcome
                && self.iter_disputed_indexes().all(|index| ruling.iter().any(|(named, _)| *named == index))
        };
        let has_won = |ruling: &Ruling| {
            ruling.iter().all(|(index, value)| round.decided_values.get(index) == Some(&value.as_str()))
        };
        match claim {
            RoundClaim::Disputed([]) => !self.has_disputed_slot() && !self.is_conflict_outcome,
            RoundClaim::Disputed(indexes) => self.iter_disputed_indexes().all(|index| indexes.contains(&index)),
            RoundClaim::HasDispute | RoundClaim::Decided => true,
            RoundClaim::Incomplete => !self.is_complete(),
            RoundClaim::Undecided => !(round.is_decided || round.is_incomplete || self.is_sealed_outcome),
            RoundClaim::Outcome(values) => (0..).zip(values).all(|(index, value)| may_be_decided_value(index, value)),
            RoundClaim::Ruled(ruling) => {
                names_every_dispute(ruling) && ruling.iter().all(|(index, value)| may_be_decided_value(*index, value))
            }
            RoundClaim::Overruled(ruling) => names_every_dispute(ruling) && !has_won(ruling),
        }
    }
}
