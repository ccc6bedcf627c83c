//! A bound on the value at one path.

use std::collections::BTreeMap;

use hashbrown::HashMap;

use crate::history::{Dot, Operation, Threshold};
use crate::schema::Type;

/// What makes two updates to one number the same update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Contribution<'a> {
    Event(&'a str),
    /// With the amount: if a client reuses a dot, each increment that is acknowledged must count.
    Dot(Dot, u64),
    Value(i64),
}

impl<'a> Contribution<'a> {
    /// The identity under which retries of `operation` are deduplicated.
    pub fn from_retryable(operation: &'a Operation) -> Option<Contribution<'a>> {
        match operation {
            Operation::Tally { event_id, .. } => Some(Contribution::Event(event_id)),
            Operation::Increment { dot, amount } => dot.map(|dot| Contribution::Dot(dot, *amount)),
            _ => None,
        }
    }
}

/// The join of some updates and answers. The type of the value determines which fields are used.
#[derive(Debug, Default)]
pub(super) struct Bound<'a> {
    /// The sum, maximum or minimum of the joined updates.
    written: Option<i64>,
    contributions: HashMap<Contribution<'a>, i64>,
    /// The best number or member count that an answer revealed, and a time by which that answer had arrived.
    observed: Option<(i64, u64)>,
    /// The members of a set or map, the fields of a record, every scored member of a `top(k)`, or the events of a
    /// tally that `CONTAINS` has revealed.
    pub members: BTreeMap<&'a str, Bound<'a>>,
}

/// Whether `left` is at or above `right` in the order of `value_type`. `None` is bottom.
pub(super) fn dominates(value_type: &Type, left: Option<i64>, right: Option<i64>) -> bool {
    match (left, right) {
        (Some(left), Some(right)) if *value_type == Type::Min => left <= right,
        _ => left >= right,
    }
}

fn join_numbers(value_type: &Type, left: Option<i64>, right: Option<i64>) -> Option<i64> {
    if dominates(value_type, left, right) { left } else { right }
}

impl<'a> Bound<'a> {
    pub fn find_descendant(&self, path: &[String]) -> Option<&Bound<'a>> {
        path.iter().try_fold(self, |bound, segment| bound.members.get(segment.as_str()))
    }

    pub fn insert_descendant(&mut self, path: &'a [String]) -> &mut Bound<'a> {
        path.iter().fold(self, |bound, segment| bound.insert_member(segment))
    }

    pub fn insert_member(&mut self, member: &'a str) -> &mut Bound<'a> {
        self.members.entry(member).or_default()
    }

    /// The number that `ATLEAST` or `ATMOST` compares with. It is `None` for an unwritten `max` or `min`.
    pub fn get_number(&self, value_type: &Type) -> Option<i64> {
        let written = match value_type {
            Type::Max | Type::Min => self.written,
            Type::Tally { .. } | Type::Counter => Some(self.written.unwrap_or(0)),
            _ => Some(self.members.len() as i64),
        };
        let number = join_numbers(value_type, written, self.observed.map(|(value, _)| value));
        match *value_type {
            Type::Tally { cap: Some(cap) } => number.min(Some(cap)),
            Type::Top(capacity) => number.min(Some(capacity as i64)),
            _ => number,
        }
    }

    pub fn satisfies_threshold(&self, value_type: &Type, threshold: &Threshold) -> bool {
        match threshold {
            Threshold::AtLeast(bound) | Threshold::AtMost(bound) => {
                dominates(value_type, self.get_number(value_type), Some(*bound))
            }
            Threshold::Contains(event_id) if matches!(value_type, Type::Tally { .. }) => {
                self.members.contains_key(event_id.as_str())
                    || self.contributions.get(&Contribution::Event(event_id)).is_some_and(|amount| *amount > 0)
            }
            Threshold::Contains(member) => self.members.contains_key(member.as_str()),
        }
    }

    pub fn has_contribution(&self, contribution: Contribution) -> bool {
        self.contributions.contains_key(&contribution)
    }

    /// Whether the joined updates can produce exactly `value`.
    pub fn permits_number(&self, value_type: &Type, value: i64) -> bool {
        match value_type {
            Type::Max | Type::Min => self.has_contribution(Contribution::Value(value)),
            _ => value >= 0 && Some(value) <= self.get_number(value_type),
        }
    }

    /// Adds `amount`, once for each `contribution`. A larger amount replaces a smaller one.
    ///
    /// `first_sent_us` is a time before which no copy of the update was sent. An answer that arrived before it cannot
    /// include the amount, so the two add up.
    pub fn add_amount(&mut self, contribution: Option<Contribution<'a>>, amount: u64, first_sent_us: Option<u64>) {
        let amount = i64::try_from(amount).unwrap_or(i64::MAX);
        let mut uncounted_amount = amount;
        if let Some(contribution) = contribution {
            let counted_amount = self.contributions.entry(contribution).or_default();
            uncounted_amount = (amount - *counted_amount).max(0);
            *counted_amount += uncounted_amount;
        }
        self.written = Some(self.written.unwrap_or(0).saturating_add(uncounted_amount));
        if let Some((value, arrival_us)) = &mut self.observed
            && first_sent_us > Some(*arrival_us)
        {
            *value = value.saturating_add(amount);
        }
    }

    /// Joins `value` into a `max` or `min`.
    pub fn join_value(&mut self, value_type: &Type, value: i64) {
        self.contributions.insert(Contribution::Value(value), 0);
        self.written = join_numbers(value_type, self.written, Some(value));
    }

    /// Joins a number or member count from an answer that had arrived by `arrival_us`.
    pub fn observe_number(&mut self, value_type: &Type, value: i64, arrival_us: u64) {
        if !dominates(value_type, self.observed.map(|(value, _)| value), Some(value)) {
            self.observed = Some((value, arrival_us));
        }
    }
}
