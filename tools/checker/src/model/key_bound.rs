//! A bound on the whole state of one key.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};

use super::bound::{Bound, Contribution, dominates};
use super::final_value::{find_position, is_bottom};
use super::round::{RoundBound, RoundClaim};
use super::standings::has_ranked_scores;
use crate::claim::{Claim, KeyClaim, Position, get_progress_cap};
use crate::history::{Event, FinalValue, Operation, Threshold};
use crate::schema::{Keyspace, Type};

/// An upper bound, built with `join_write`, or a lower bound, built with `join_claim`.
#[derive(Debug)]
pub(crate) struct KeyBound<'a> {
    keyspace: &'a Keyspace,
    root: Bound<'a>,
    /// The values of each filled slot. The set is empty if only `FILLED` revealed the slot.
    pub(super) slots: BTreeMap<u32, BTreeSet<&'a str>>,
    pub round: RoundBound<'a>,
    /// The highest score that `TOP` or `ABOVE` revealed at each rank.
    ranked_scores: Vec<i64>,
    has_seal: bool,
    pub has_keyspace_seal: bool,
    /// Whether an update has given the key a value.
    pub is_written: bool,
    /// Whether an answer revealed that no slot is empty.
    is_revealed_complete: bool,
    /// The acknowledged feed events, as trigger and group.
    feed_acks: HashSet<(&'a str, &'a str)>,
    /// Whether an answer revealed that the key is final, that it is sealed, and that it has a conflict.
    pub is_final: bool,
    pub is_sealed_outcome: bool,
    pub is_conflict_outcome: bool,
    /// The first final value that was revealed at each path.
    final_values: HashMap<&'a [String], &'a FinalValue>,
    /// The first rank and score that were revealed for each path and member.
    positions: HashMap<(&'a [String], &'a str), Position>,
}

impl<'a> KeyBound<'a> {
    pub fn new(keyspace: &'a Keyspace) -> KeyBound<'a> {
        KeyBound {
            keyspace,
            root: Bound::default(),
            slots: BTreeMap::new(),
            ranked_scores: Vec::new(),
            round: RoundBound::default(),
            has_seal: false,
            has_keyspace_seal: false,
            is_written: false,
            is_revealed_complete: false,
            feed_acks: HashSet::new(),
            is_final: false,
            is_sealed_outcome: false,
            is_conflict_outcome: false,
            final_values: HashMap::new(),
            positions: HashMap::new(),
        }
    }

    pub fn is_closed(&self) -> bool {
        let needs_seal = self.keyspace.requires_seal || !matches!(self.keyspace.value_type, Type::Slots(_));
        self.is_final || self.has_keyspace_seal || self.is_complete() && (self.has_seal || !needs_seal)
    }

    /// Whether the key has no empty slot.
    pub fn is_complete(&self) -> bool {
        self.is_revealed_complete
            || !matches!(self.keyspace.value_type, Type::Slots(count) if self.slots.len() < count as usize)
    }

    pub fn has_disputed_slot(&self) -> bool {
        self.round.has_dispute || self.slots.values().any(|values| values.len() > 1)
    }

    pub fn satisfies_threshold(&self, path: &[String], threshold: &Threshold) -> bool {
        let value_type = self.keyspace.value_type.resolve_path(path);
        value_type
            .is_some_and(|value_type| self.inspect_path(path, |bound| bound.satisfies_threshold(value_type, threshold)))
    }

    /// Joins an update. Without `is_deduplicated`, each record counts, as it would in a store that broke G6.
    pub fn join_write(&mut self, source: &KeyClaim<'a>, is_deduplicated: bool) {
        let Claim::Write { operation, is_first, .. } = source.claim else { return };
        if is_zero_amount(operation) {
            return;
        }
        self.is_written |= !matches!(operation, Operation::Seal | Operation::Rule { .. } | Operation::FeedAck { .. });
        let target = self.root.insert_descendant(source.path);
        match operation {
            Operation::Tally { amount, .. } | Operation::Increment { amount, .. } => {
                let contribution = Contribution::from_retryable(operation).filter(|_| is_deduplicated);
                target.add_amount(contribution, *amount, is_first.then(|| source.record.get_start_us()));
            }
            Operation::Max(value) | Operation::Min(value) => target.join_value(source.value_type, *value),
            Operation::Add { member } => _ = target.insert_member(member),
            Operation::Score { member, score } => target.insert_member(member).join_value(&Type::Max, *score),
            Operation::Fill { index, value } => _ = self.slots.entry(*index).or_default().insert(value),
            Operation::Seal if matches!(source.record.event, Event::KeyspaceSeal(_)) => self.has_keyspace_seal = true,
            Operation::Seal => self.has_seal = true,
            Operation::Rule { .. } => {}
            Operation::FeedAck { trigger, group } => _ = self.feed_acks.insert((trigger, group)),
        }
    }

    /// Joins an acknowledged update or an informative answer into this lower bound.
    pub fn join_claim(&mut self, source: &KeyClaim<'a>) {
        let KeyClaim { path, value_type, claim, .. } = *source;
        let arrival_us = source.record.get_end_us();
        self.is_final |= claim.is_outcome();
        self.is_revealed_complete |= implies_complete_key(claim);
        match claim {
            Claim::Write { .. } => self.join_write(source, true),
            Claim::Yes(threshold) if Bound::default().satisfies_threshold(value_type, threshold) => {}
            Claim::Yes(Threshold::Contains(member)) => _ = self.root.insert_descendant(path).insert_member(member),
            Claim::Yes(&(Threshold::AtLeast(value) | Threshold::AtMost(value))) | Claim::Progress(value) => {
                self.root.insert_descendant(path).observe_number(value_type, value, arrival_us);
            }
            Claim::Filled(indexes) => {
                for &index in indexes {
                    self.slots.entry(index).or_default();
                }
            }
            Claim::Final(FinalValue::List(values)) if matches!(value_type, Type::Slots(_)) => {
                self.is_sealed_outcome = true;
                for (index, value) in (0..).zip(values) {
                    self.slots.entry(index).or_default().insert(value);
                }
            }
            Claim::Final(value) => {
                self.final_values.entry(path).or_insert(value);
                if !is_bottom(value_type, value) {
                    self.root.insert_descendant(path).observe_value(value_type, value, arrival_us);
                }
            }
            Claim::Sealed | Claim::Conflicts([]) => self.is_sealed_outcome = true,
            Claim::Conflict => self.is_conflict_outcome = true,
            Claim::Conflicts(slots) => {
                self.is_conflict_outcome = true;
                for (index, values) in slots {
                    self.slots.entry(*index).or_default().extend(values.iter().map(String::as_str));
                }
            }
            Claim::Rank { member, position } => {
                self.positions.entry((path, member)).or_insert(position);
                if let Some(((_, score), score_type)) = position.zip(value_type.get_score_type()) {
                    self.root
                        .insert_descendant(path)
                        .insert_member(member)
                        .observe_number(score_type, score, arrival_us);
                }
            }
            Claim::Standings(standings) => {
                standings.join_into(self.keyspace, &mut self.root, &mut self.ranked_scores, arrival_us);
            }
            Claim::LateUpdate { .. } => self.is_final = true,
            Claim::Round(claim) => self.join_round_claim(claim),
            Claim::Never(_) => {}
            Claim::Undecided(_) | Claim::NotFinal | Claim::Unacknowledged { .. } | Claim::Operand { .. } => {}
        }
    }

    /// Whether the updates of this upper bound can produce the answer of `source`.
    pub fn permits_claim(&self, source: &KeyClaim) -> bool {
        let value_type = source.value_type;
        let has_value =
            |index: u32, value: &String| self.slots.get(&index).is_some_and(|values| values.contains(&value[..]));
        if source.claim.is_outcome() && !self.is_closed() || implies_complete_key(source.claim) && !self.is_complete() {
            return false;
        }
        match source.claim {
            Claim::LateUpdate { .. } => self.is_closed(),
            Claim::Round(claim) => self.permits_round_claim(claim),
            Claim::Yes(threshold) => self.satisfies_threshold(source.path, threshold),
            Claim::Progress(value) => self.satisfies_threshold(source.path, &Threshold::AtLeast(value)),
            Claim::Filled(indexes) => indexes.iter().all(|index| self.slots.contains_key(index)),
            Claim::Final(FinalValue::List(values)) if matches!(value_type, Type::Slots(_)) => {
                (0..).zip(values).all(|(index, value)| has_value(index, value))
            }
            Claim::Final(value) => self.inspect_path(source.path, |bound| bound.permits_value(value_type, value)),
            Claim::Standings(standings) => standings.is_permitted_by(self.keyspace, &self.root),
            Claim::Conflict => self.has_disputed_slot(),
            Claim::Conflicts(slots) => {
                slots.iter().all(|(index, values)| values.iter().all(|value| has_value(*index, value)))
            }
            Claim::Rank { member, position: Some((rank, score)) } => self.inspect_path(source.path, |bound| {
                bound.members.get(member).zip(value_type.get_score_type()).is_some_and(|(scored, score_type)| {
                    scored.permits_number(score_type, score) && rank <= bound.compute_rank(score_type, member, score)
                })
            }),
            _ => true,
        }
    }

    /// Whether the answer of `source` reflects everything in this lower bound.
    pub fn is_reflected_by(&self, source: &KeyClaim<'a>) -> bool {
        let KeyClaim { path, value_type, claim, .. } = *source;
        let has_only = |index: u32, permitted: &[String]| {
            self.slots.get(&index).into_iter().flatten().all(|value| permitted.iter().any(|other| other == value))
        };
        match claim {
            Claim::Undecided(threshold) => !self.is_final && !self.satisfies_threshold(path, threshold),
            Claim::NotFinal => !self.is_final,
            Claim::Round(claim) => self.is_reflected_by_round_claim(claim),
            Claim::Never(threshold) => !self.satisfies_threshold(path, threshold),
            Claim::Progress(value) => {
                let number = self.inspect_path(source.path, |bound| bound.get_number(value_type));
                Some(value) >= number.min(get_progress_cap(self.keyspace, value_type))
            }
            Claim::Filled(indexes) => match *value_type {
                Type::Slots(slot_count) if self.is_complete() => indexes.len() == slot_count as usize,
                _ => self.slots.keys().all(|index| indexes.binary_search(index).is_ok()),
            },
            Claim::Unacknowledged { trigger, group } => !self.feed_acks.contains(&(trigger, group)),
            Claim::Final(FinalValue::List(values)) if matches!(value_type, Type::Slots(_)) => {
                !self.is_conflict_outcome
                    && !self.has_disputed_slot()
                    && (0..).zip(values.chunks(1)).all(|(index, value)| has_only(index, value))
            }
            Claim::Final(value) => {
                self.inspect_path(path, |bound| bound.is_included_in(value_type, value))
                    && (!path.is_empty() || has_ranked_scores(value, &self.ranked_scores))
            }
            Claim::Sealed | Claim::Conflicts([]) => !self.is_conflict_outcome && !self.has_disputed_slot(),
            Claim::Standings(standings) => standings.reflects_bound(self.keyspace, &self.root, &self.ranked_scores),
            Claim::Conflict => !self.is_sealed_outcome,
            Claim::Conflicts(slots) => {
                let is_accounted_for = |(&index, values): (&u32, &BTreeSet<_>)| match slots
                    .binary_search_by_key(&index, |(index, _)| *index)
                {
                    Ok(position) => has_only(index, &slots[position].1),
                    Err(_) => values.len() <= 1,
                };
                !self.is_sealed_outcome
                    && self.slots.iter().all(is_accounted_for)
                    && self.iter_disputed_indexes().all(|index| slots.iter().any(|(listed, _)| *listed == index))
            }
            Claim::Rank { member, position } => self.is_reflected_by_rank(source, member, position),
            _ => true,
        }
    }

    /// Whether `source` is an update that would raise this bound.
    pub fn is_raised_by(&self, source: &KeyClaim) -> bool {
        let Claim::Write { operation, .. } = source.claim else { return false };
        self.inspect_path(source.path, |bound| {
            let exceeds =
                |bound: &Bound, value_type, value| !dominates(value_type, bound.get_number(value_type), Some(value));
            match operation {
                _ if is_zero_amount(operation) => false,
                Operation::Tally { .. } | Operation::Increment { .. } => {
                    !Contribution::from_retryable(operation).is_some_and(|identity| bound.has_contribution(identity))
                }
                Operation::Max(value) | Operation::Min(value) => exceeds(bound, source.value_type, *value),
                Operation::Add { member } => !bound.members.contains_key(&member[..]),
                Operation::Score { member, score } => {
                    bound.members.get(&member[..]).is_none_or(|scored| exceeds(scored, &Type::Max, *score))
                }
                Operation::Fill { index, value } => {
                    self.slots.get(index).is_none_or(|values| !values.contains(&value[..]))
                }
                Operation::Seal => !self.has_seal,
                Operation::Rule { .. } | Operation::FeedAck { .. } => false,
            }
        })
    }

    /// Describes the bound at the path of `source`, for a counterexample.
    pub fn describe_target(&self, source: &KeyClaim) -> String {
        let content = match source.value_type {
            Type::Slots(_) => format!("slots {:?}", self.slots),
            value_type => self.inspect_path(source.path, |bound| match bound.get_number(value_type) {
                None => "no value".to_owned(),
                Some(number) if value_type.is_number() => format!("value {number}"),
                Some(member_count) => format!("{member_count} members"),
            }),
        };
        let state = if self.is_final {
            "final"
        } else if self.is_closed() {
            "closed"
        } else {
            "open"
        };
        format!("{content} ({state})")
    }

    fn is_reflected_by_rank(&self, source: &KeyClaim<'a>, member: &'a str, position: Position) -> bool {
        let is_identical = self.positions.get(&(source.path, member)).is_none_or(|&first| first == position)
            && self.final_values.get(source.path).is_none_or(|value| find_position(value, member) == position);
        let score_type = source.value_type.get_score_type().unwrap_or(&Type::Max);
        is_identical
            && self.inspect_path(source.path, |bound| {
                let scored = bound.members.get(member);
                match position {
                    // A member of a `top(k)` can be displaced.
                    None => scored.is_none() || matches!(source.value_type, Type::Top(_)),
                    Some((rank, score)) => {
                        dominates(score_type, Some(score), scored.and_then(|scored| scored.get_number(score_type)))
                            && rank >= bound.compute_rank(score_type, member, score)
                    }
                }
            })
    }

    /// Calls `inspect` with the bound at `path`, or with bottom.
    fn inspect_path<T>(&self, path: &[String], inspect: impl FnOnce(&Bound) -> T) -> T {
        inspect(self.root.find_descendant(path).unwrap_or(&Bound::default()))
    }
}

/// Whether `claim` reveals that its key has no empty slot.
fn implies_complete_key(claim: Claim) -> bool {
    match claim {
        Claim::LateUpdate { may_have_empty_slot } => !may_have_empty_slot,
        Claim::Round(RoundClaim::Incomplete) => false,
        _ => claim.is_outcome(),
    }
}

/// Such an update changes nothing, and does not create a map member.
fn is_zero_amount(operation: &Operation) -> bool {
    matches!(operation, Operation::Tally { amount: 0, .. } | Operation::Increment { amount: 0, .. })
}
