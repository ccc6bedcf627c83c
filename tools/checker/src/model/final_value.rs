//! Compares final values and ranks with bounds.

use hashbrown::{HashMap, HashSet};

use super::bound::{Bound, dominates};
use crate::history::FinalValue;
use crate::schema::Type;

/// Whether `left` ranks before `right`: the better score first, and then the smaller member.
fn ranks_before(score_type: &Type, left: (&str, i64), right: (&str, i64)) -> bool {
    if left.1 == right.1 { left.0 < right.0 } else { dominates(score_type, Some(left.1), Some(right.1)) }
}

/// A tally drops the events beyond its cap, so a member at the cap has a rank only if it is the only one.
pub(crate) fn is_at_cap(score_type: &Type, score: i64) -> bool {
    matches!(*score_type, Type::Tally { cap: Some(cap) } if score >= cap)
}

fn get_scored_member((member, value): &(String, FinalValue)) -> Option<(&str, i64)> {
    match value {
        FinalValue::Integer(score) => Some((member, *score)),
        _ => None,
    }
}

/// The type of the entry `name` of a well-formed `FinalValue::Entries`.
fn get_entry_type<'t>(value_type: &'t Type, name: &str) -> &'t Type {
    value_type.get_child(name).unwrap_or(&Type::Max)
}

/// Whether `value` has the documented shape and order for `value_type`. The other functions require that it has.
pub(crate) fn is_well_formed(value_type: &Type, value: &FinalValue) -> bool {
    match (value_type, value) {
        (Type::Max | Type::Min, FinalValue::Empty) => true,
        (_, FinalValue::Integer(_)) => value_type.is_number(),
        (Type::Slots(slot_count), FinalValue::List(values)) => values.len() == *slot_count as usize,
        (Type::Set, FinalValue::List(members)) => members.is_sorted_by(|left, right| left < right),
        (Type::Top(capacity), FinalValue::Entries(entries)) if entries.len() > *capacity => false,
        (Type::Record(fields), FinalValue::Entries(entries)) => {
            fields.iter().map(|(name, _)| name).eq(entries.iter().map(|(name, _)| name))
                && fields.iter().zip(entries).all(|((_, field_type), (_, value))| is_well_formed(field_type, value))
        }
        (Type::Map(member_type), FinalValue::Entries(entries)) if !member_type.is_number() => {
            entries.is_sorted_by(|left, right| left.0 < right.0)
                && entries.iter().all(|(_, value)| is_well_formed(member_type, value))
        }
        (_, FinalValue::Entries(entries)) => value_type.get_score_type().is_some_and(|score_type| {
            let scores: Vec<_> = entries.iter().filter_map(get_scored_member).collect();
            scores.iter().map(|(member, _)| member).collect::<HashSet<_>>().len() == entries.len()
                && scores.get(1).is_none_or(|&(_, score)| !is_at_cap(score_type, score))
                && scores.is_sorted_by(|&left, &right| ranks_before(score_type, left, right))
        }),
        _ => false,
    }
}

/// Whether `value` shows no update, so that it does not imply that its path exists.
pub(super) fn is_bottom(value_type: &Type, value: &FinalValue) -> bool {
    match (value_type, value) {
        (_, FinalValue::Empty) | (Type::Tally { .. } | Type::Counter, FinalValue::Integer(0)) => true,
        (_, FinalValue::Integer(_)) => false,
        (_, FinalValue::List(members)) => members.is_empty(),
        (Type::Record(_), FinalValue::Entries(entries)) => {
            entries.iter().all(|(name, value)| is_bottom(get_entry_type(value_type, name), value))
        }
        (_, FinalValue::Entries(entries)) => entries.is_empty(),
    }
}

/// The rank and score of `member` in a final value that has ranks.
pub(super) fn find_position(value: &FinalValue, member: &str) -> Option<(u64, i64)> {
    let FinalValue::Entries(entries) = value else { return None };
    let index = entries.iter().position(|(name, _)| name == member)?;
    Some((index as u64 + 1, get_scored_member(&entries[index])?.1))
}

impl<'a> Bound<'a> {
    /// Whether the updates of this upper bound can produce `value`.
    pub(super) fn permits_value(&self, value_type: &Type, value: &FinalValue) -> bool {
        match value {
            FinalValue::Empty => true,
            FinalValue::Integer(number) => self.permits_number(value_type, *number),
            FinalValue::List(members) => members.iter().all(|member| self.members.contains_key(member.as_str())),
            FinalValue::Entries(entries) => entries.iter().all(|(name, value)| {
                let entry_type = get_entry_type(value_type, name);
                match self.members.get(name.as_str()) {
                    Some(member) => member.permits_value(entry_type, value),
                    None => matches!(value_type, Type::Record(_)) && is_bottom(entry_type, value),
                }
            }),
        }
    }

    /// Whether `value` includes everything in this lower bound.
    pub(super) fn is_included_in(&self, value_type: &Type, value: &FinalValue) -> bool {
        let includes_number = |number| dominates(value_type, number, self.get_number(value_type));
        match value {
            FinalValue::Empty => includes_number(None),
            FinalValue::Integer(number) => includes_number(Some(*number)),
            FinalValue::List(members) => {
                includes_number(Some(members.len() as i64))
                    && self
                        .members
                        .keys()
                        .all(|&member| members.binary_search_by(|other| other[..].cmp(member)).is_ok())
            }
            FinalValue::Entries(entries) => {
                let values: HashMap<&str, &FinalValue> =
                    entries.iter().map(|(name, value)| (&name[..], value)).collect();
                let cutoff = match *value_type {
                    Type::Top(capacity) if entries.len() == capacity => entries.last().and_then(get_scored_member),
                    _ => None,
                };
                let includes_member = |(&name, member): (&&str, &Bound)| match values.get(name) {
                    Some(value) => member.is_included_in(get_entry_type(value_type, name), value),
                    None => cutoff
                        .zip(member.get_number(&Type::Max))
                        .is_some_and(|(cutoff, score)| ranks_before(&Type::Max, cutoff, (name, score))),
                };
                includes_number(Some(entries.len() as i64)) && self.members.iter().all(includes_member)
            }
        }
    }

    /// Joins a final value that had arrived by `arrival_us` into this lower bound.
    pub(super) fn observe_value(&mut self, value_type: &Type, value: &'a FinalValue, arrival_us: u64) {
        match value {
            FinalValue::Empty => {}
            FinalValue::Integer(number) => self.observe_number(value_type, *number, arrival_us),
            FinalValue::List(members) => {
                for member in members {
                    self.insert_member(member);
                }
            }
            FinalValue::Entries(entries) => {
                for (name, value) in entries {
                    let entry_type = get_entry_type(value_type, name);
                    if !(matches!(value_type, Type::Record(_)) && is_bottom(entry_type, value)) {
                        self.insert_member(name).observe_value(entry_type, value, arrival_us);
                    }
                }
            }
        }
    }

    /// The rank that `member` would have with `score` among the other members of this bound. Any at the cap may be ahead.
    pub(super) fn compute_rank(&self, score_type: &Type, member: &str, score: i64) -> u64 {
        let is_ahead = |&(&name, other): &(&&str, &Bound)| {
            let other_score = other.get_number(score_type).filter(|_| name != member);
            other_score.is_some_and(|other_score| {
                is_at_cap(score_type, other_score) || ranks_before(score_type, (name, other_score), (member, score))
            })
        };
        1 + self.members.iter().filter(is_ahead).count() as u64
    }
}
