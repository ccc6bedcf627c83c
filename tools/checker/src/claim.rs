//! Translates events into claims, each of which concerns one key.

use std::sync::atomic::AtomicU8;

use crate::history::Condition;
use crate::history::{Answer, Event, FinalValue, Operation, Outcome, Query, Request, Threshold, Update};
use crate::model::RoundClaim;
use crate::model::{Standings, is_at_cap, is_well_formed};
use crate::record::Record;
use crate::schema::{Keyspace, Trigger, TriggerCondition, Type};
use crate::{Check, Report, Schema};

/// A member's rank and score, or `None` for an absent member.
pub(crate) type Position = Option<(u64, i64)>;

/// The threshold that only an unwritten `max` fails.
static HAS_VALUE: Threshold = Threshold::AtLeast(i64::MIN);

/// What one event says about the value at one path of one key.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Claim<'a> {
    /// `is_first` is set on the earliest record of a dot or event ID that was not refused.
    Write {
        operation: &'a Operation,
        outcome: &'a Outcome,
        is_first: bool,
    },
    Yes(&'a Threshold),
    Progress(i64),
    Standings(Standings<'a>),
    Filled(&'a [u32]),
    /// A threshold query was pending.
    Undecided(&'a Threshold),
    /// A query for the outcome was pending.
    NotFinal,
    /// A feed still delivered the event.
    Unacknowledged {
        trigger: &'a str,
        group: &'a str,
    },
    /// An update got the error `SEALED`, which reveals that the key is final.
    LateUpdate {
        /// Whether the history has a seal of the key's keyspace.
        may_have_empty_slot: bool,
    },
    Round(RoundClaim<'a>),
    Never(&'a Threshold),
    Final(&'a FinalValue),
    /// The key is final without a conflict.
    Sealed,
    Conflict,
    Conflicts(&'a [(u32, Vec<String>)]),
    Rank {
        member: &'a str,
        position: Position,
    },
    /// One threshold of a compound query. The sweeps store what they know about it in `flags`.
    Operand {
        threshold: &'a Threshold,
        flags: &'a AtomicU8,
    },
}

impl Claim<'_> {
    /// Whether the claim reveals the outcome of a final key, and so must hold against the whole history.
    pub fn is_outcome(&self) -> bool {
        use Claim::*;
        matches!(self, Never(_) | Final(_) | Sealed | Conflict | Conflicts(_) | Rank { .. })
            || matches!(self, Round(claim) if claim.is_outcome())
    }

    fn fits_type(&self, keyspace: &Keyspace, value_type: &Type) -> bool {
        match (*self, value_type) {
            (Claim::Write { operation, .. }, _) => is_applicable(operation, keyspace, value_type),
            (Claim::Yes(threshold) | Claim::Undecided(threshold) | Claim::Never(threshold), _)
            | (Claim::Operand { threshold, .. }, _) => is_monotone(threshold, value_type),
            (Claim::Progress(value), _) => {
                let minimum = if matches!(value_type, Type::Max) { i64::MIN } else { 0 };
                get_progress_cap(keyspace, value_type).is_some_and(|cap| (minimum..=cap).contains(&value))
            }
            (Claim::Filled(indexes), Type::Slots(_)) => indexes.is_sorted_by(|left, right| left < right),
            (Claim::Standings(standings), _) => standings.is_well_formed(keyspace),
            (Claim::Conflict, Type::Slots(_)) => true,
            (Claim::Round(claim), _) => matches!(*value_type, Type::Slots(count) if claim.fits_slot_count(count)),
            (Claim::Conflicts(slots), Type::Slots(_)) => {
                slots.is_sorted_by(|left, right| left.0 < right.0)
                    && slots
                        .iter()
                        .all(|(_, values)| values.len() > 1 && values.is_sorted_by(|left, right| left < right))
            }
            (Claim::Filled(_) | Claim::Conflict | Claim::Conflicts(_), _) => false,
            (Claim::Final(value), _) => is_well_formed(value_type, value),
            (Claim::Rank { position: Some((rank, _)), .. }, Type::Top(capacity)) => {
                (1..=*capacity as u64).contains(&rank)
            }
            (Claim::Rank { position, .. }, _) => value_type.get_score_type().is_some_and(|score_type| {
                position.is_none_or(|(rank, score)| rank == 1 || !is_at_cap(score_type, score))
            }),
            (Claim::NotFinal | Claim::Unacknowledged { .. } | Claim::LateUpdate { .. } | Claim::Sealed, _) => true,
        }
    }
}

/// The largest value that `PROGRESS` can return for a value of `value_type`.
pub(crate) fn get_progress_cap(keyspace: &Keyspace, value_type: &Type) -> Option<i64> {
    match value_type {
        Type::Tally { cap: Some(cap) } => Some(keyspace.progress_cap.map_or(*cap, |other| other.min(*cap))),
        Type::Min | Type::Record(_) | Type::Slots(_) | Type::Top(_) => None,
        _ => keyspace.progress_cap,
    }
}

fn is_applicable(operation: &Operation, keyspace: &Keyspace, value_type: &Type) -> bool {
    match (operation, value_type) {
        (Operation::Tally { .. }, Type::Tally { .. })
        | (Operation::Increment { .. }, Type::Counter)
        | (Operation::Max(_), Type::Max)
        | (Operation::Min(_), Type::Min)
        | (Operation::Add { .. }, Type::Set)
        | (Operation::Rule { .. }, Type::Slots(_))
        | (Operation::Score { .. }, Type::Top(_)) => true,
        (Operation::Fill { index, .. }, Type::Slots(slot_count)) => index < slot_count,
        (Operation::Seal, Type::Slots(_)) => keyspace.requires_seal,
        (Operation::Seal, _) => keyspace.is_sealable,
        (Operation::FeedAck { trigger, group }, _) => {
            keyspace.find_trigger(trigger).is_some_and(|trigger| trigger.groups.contains(group))
        }
        _ => false,
    }
}

fn is_monotone(threshold: &Threshold, value_type: &Type) -> bool {
    match (threshold, value_type) {
        (Threshold::AtLeast(bound), Type::Tally { cap: Some(cap) }) => bound <= cap,
        (Threshold::AtLeast(_), _) => {
            !matches!(value_type, Type::Min | Type::Slots(_) | Type::Top(_) | Type::Record(_))
        }
        (Threshold::AtMost(_), _) => *value_type == Type::Min,
        (Threshold::Contains(_), _) => matches!(value_type, Type::Set | Type::Map(_) | Type::Tally { cap: None }),
    }
}

/// A claim that fits the type at its path.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyClaim<'a> {
    pub record: Record<'a>,
    pub key: &'a str,
    pub path: &'a [String],
    pub value_type: &'a Type,
    pub claim: Claim<'a>,
}

impl KeyClaim<'_> {
    /// Whether the claim is an answer that shows that some update took effect.
    pub fn is_informative(&self) -> bool {
        match self.claim {
            Claim::Yes(_) | Claim::LateUpdate { .. } => true,
            Claim::Round(claim) => claim.is_informative(),
            Claim::Progress(value) => value != 0 || *self.value_type == Type::Max,
            Claim::Filled(indexes) => !indexes.is_empty(),
            Claim::Standings(standings) => standings.is_informative(),
            claim => claim.is_outcome(),
        }
    }
}

/// The key of an event whose claims all concern that key.
pub(crate) fn get_single_key(event: &Event) -> Option<&str> {
    match event {
        Event::Update(update) => Some(&update.key),
        Event::Query(query) => query.request.get_single_key(),
        _ => None,
    }
}

/// Collects claims, and reports those that do not fit the schema.
pub(crate) struct ClaimCollector<'a, 'r> {
    pub schema: &'a Schema,
    pub claims: Vec<KeyClaim<'a>>,
    pub report: &'r mut Report,
}

impl<'a> ClaimCollector<'a, '_> {
    /// Adds the claims of an event that has a single key.
    pub fn add_record(&mut self, record: Record<'a>) {
        match record.event {
            Event::Update(update) => self.add_update(record, update),
            Event::Query(query) => self.add_query(record, query),
            _ => {}
        }
    }

    pub fn add_claim(&mut self, record: Record<'a>, key: &'a str, path: &'a [String], claim: Claim<'a>) {
        let value_type = self.schema.find_keyspace_of(key).and_then(|keyspace| {
            keyspace.value_type.resolve_path(path).filter(|value_type| claim.fits_type(keyspace, value_type))
        });
        let has_succeeded = !matches!(claim, Claim::Write { outcome: Outcome::Refused(_) | Outcome::Unknown(_), .. });
        self.report.count_observation_if(Check::RepliesAreWellFormed, has_succeeded);
        match value_type {
            Some(value_type) => self.claims.push(KeyClaim { record, key, path, value_type, claim }),
            None if has_succeeded => {
                self.report_malformed(
                    record,
                    format!("the reply does not fit the type of key {key:?} at path {path:?}"),
                );
            }
            None => {}
        }
    }

    /// Adds the claim that `trigger` has fired for `key`.
    pub fn add_firing(&mut self, record: Record<'a>, key: &'a str, trigger: &'a Trigger) {
        let claim = match &trigger.condition {
            TriggerCondition::Threshold(threshold) => Claim::Yes(threshold),
            TriggerCondition::Sealed | TriggerCondition::RankAtMost(_) => Claim::Sealed,
            TriggerCondition::Conflict => Claim::Conflict,
            TriggerCondition::Disputed => Claim::Round(RoundClaim::HasDispute),
            TriggerCondition::Decided => Claim::Round(RoundClaim::Decided),
        };
        self.add_claim(record, key, &trigger.path, claim);
    }

    pub fn report_malformed(&mut self, record: Record<'a>, message: String) {
        self.report.add_violation(Check::RepliesAreWellFormed, message, vec![record.to_evidence("reply")]);
    }

    fn find_type(&self, key: &str, path: &[String]) -> Option<&'a Type> {
        self.schema.find_keyspace_of(key)?.value_type.resolve_path(path)
    }

    fn add_update(&mut self, record: Record<'a>, update: &'a Update) {
        let Update { key, path, operation, outcome, .. } = update;
        self.add_claim(record, key, path, Claim::Write { operation, outcome, is_first: false });
        match (outcome, operation) {
            (_, Operation::Rule { slots }) => {
                let claim = match outcome {
                    Outcome::Acknowledged => RoundClaim::Ruled(slots),
                    Outcome::Refused(code) | Outcome::Unknown(code) if code == "SEALED" => RoundClaim::Overruled(slots),
                    Outcome::Refused(code) | Outcome::Unknown(code) if code == "NEVER" => RoundClaim::Incomplete,
                    _ => return,
                };
                self.add_claim(record, key, &[], Claim::Round(claim));
            }
            (Outcome::Refused(code) | Outcome::Unknown(code), _) if code == "SEALED" => {
                self.add_claim(record, key, &[], Claim::LateUpdate { may_have_empty_slot: false });
            }
            (Outcome::Acknowledged, Operation::FeedAck { trigger, .. }) => {
                let keyspace = self.schema.find_keyspace_of(key);
                if let Some(trigger) = keyspace.and_then(|keyspace| keyspace.find_trigger(trigger)) {
                    self.add_firing(record, key, trigger);
                }
            }
            _ => {}
        }
    }

    fn add_query(&mut self, record: Record<'a>, query: &'a Query) {
        let root: &[String] = &[];
        let (key, path, claim) = match (&query.request, &query.answer) {
            (_, Answer::Error(_)) => return,
            (Request::Condition(Condition::Threshold { key, path, threshold }), answer) => match answer {
                Answer::Yes => (key, &path[..], Claim::Yes(threshold)),
                Answer::Never => (key, &path[..], Claim::Never(threshold)),
                Answer::Pending => (key, &path[..], Claim::Undecided(threshold)),
                _ => return self.report_wrong_answer_kind(record),
            },
            (Request::Progress { key, path }, Answer::Progress(value)) => (key, &path[..], Claim::Progress(*value)),
            (Request::Progress { key, path }, _) if self.find_type(key, path) != Some(&Type::Max) => {
                return self.report_wrong_answer_kind(record);
            }
            (Request::Progress { key, path }, Answer::Pending) => (key, &path[..], Claim::Undecided(&HAS_VALUE)),
            (Request::Progress { key, path }, Answer::Never) => (key, &path[..], Claim::Never(&HAS_VALUE)),
            (&Request::Standings { ref key, query }, answer) => match Standings::from_answer(query, answer) {
                Some(standings) => (key, root, Claim::Standings(standings)),
                None => return self.report_wrong_answer_kind(record),
            },
            (Request::Filled { key }, Answer::Filled(indexes)) => (key, root, Claim::Filled(indexes)),
            (Request::Final { key, path }, Answer::Final(value)) => (key, &path[..], Claim::Final(value)),
            (Request::Disputed { key }, Answer::Disputed(indexes)) => {
                (key, root, Claim::Round(RoundClaim::Disputed(indexes)))
            }
            (Request::Outcome { key }, Answer::Pending) => (key, root, Claim::Round(RoundClaim::Undecided)),
            (Request::Outcome { key }, Answer::Final(FinalValue::List(values))) => {
                (key, root, Claim::Round(RoundClaim::Outcome(values)))
            }
            (Request::Final { key, .. } | Request::Outcome { key } | Request::Conflicts { key }, Answer::Never) => {
                (key, root, Claim::Round(RoundClaim::Incomplete))
            }
            (Request::Final { key, path }, Answer::Conflict) => (key, &path[..], Claim::Conflict),
            (Request::Conflicts { key }, Answer::Conflicts(slots)) => (key, root, Claim::Conflicts(slots)),
            (Request::Rank { key, path, member }, &Answer::Rank { rank, score }) => {
                (key, &path[..], Claim::Rank { member, position: Some((rank, score)) })
            }
            (Request::Rank { key, path, member }, Answer::Never) => {
                (key, &path[..], Claim::Rank { member, position: None })
            }
            (Request::Final { key, .. } | Request::Rank { key, .. } | Request::Conflicts { key }, Answer::Pending) => {
                (key, root, Claim::NotFinal)
            }
            _ => return self.report_wrong_answer_kind(record),
        };
        self.add_claim(record, key, path, claim);
    }

    pub fn report_wrong_answer_kind(&mut self, record: Record<'a>) {
        self.report_malformed(record, "the answer is not of a kind that the request can get".to_owned());
    }
}
