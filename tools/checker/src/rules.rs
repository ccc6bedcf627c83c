//! The updates that rules imply, and the seals of derived keyspaces, as events that the other checks understand.
//!
//! An update may have taken effect from the time at which its source value was sent. It must have, if the history shows that its
//! trigger has fired with that value. A value that has lost a dispute implies nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::history::{Answer, Event, FinalValue, KeyspaceSeal, Operation, Outcome, Query, Request, Update};
use crate::record::Record;
use crate::schema::{Keyspace, Trigger, TriggerCondition, Type};
use crate::{Check, CheckError, Report, Schema};

/// One entry of a trigger's `updates`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct UpdateTemplate {
    key: String,
    #[serde(default)]
    path: Vec<String>,
    member: Option<String>,
    index: Option<toml::Value>,
    value: Option<toml::Value>,
    event_id: Option<String>,
    /// An update that lacks a field is skipped either way, since its source is then refused.
    #[serde(default, rename = "optional")]
    _is_optional: bool,
}

/// A key that may have fired a trigger, with one slot of its round if the trigger needs an outcome.
struct Input<'a> {
    name: &'a str,
    slot: Option<(u32, &'a str)>,
    is_certain: bool,
    /// The earliest update that could have caused it.
    cause: Record<'a>,
}

impl Input<'_> {
    fn find_field(&self, field: &str) -> Option<String> {
        match field.trim().to_lowercase().as_str() {
            "name" => Some(self.name.to_owned()),
            // Any text that is unique to the key serves as an event ID.
            "event_id" => Some(format!("event of {}", self.name)),
            "index" => Some(self.slot?.0.to_string()),
            "value" => Some(self.slot?.1.to_owned()),
            other => {
                let document: serde_json::Value = serde_json::from_str(self.slot?.1).ok()?;
                match other.strip_prefix("value.")?.split('.').try_fold(&document, |object, name| object.get(name))? {
                    serde_json::Value::String(text) => Some(text.clone()),
                    other => other.as_number().map(ToString::to_string),
                }
            }
        }
    }

    fn render_text(&self, template: &str) -> Option<String> {
        let (mut text, mut rest) = (String::new(), template);
        while let Some(start) = rest.find(['{', '}']) {
            let (brace, tail) = rest[start..].split_at(1);
            text += &rest[..start];
            let (part, remainder) = match tail.strip_prefix(brace) {
                Some(remainder) => (brace.to_owned(), remainder),
                None => {
                    tail.split_once('}').and_then(|(field, remainder)| Some((self.find_field(field)?, remainder)))?
                }
            };
            text += &part;
            rest = remainder;
        }
        Some(text + rest)
    }

    fn render_update(&self, schema: &Schema, template: &UpdateTemplate) -> Option<(String, Vec<String>, Operation)> {
        let render_value = |value: &Option<toml::Value>| {
            let value = value.as_ref()?;
            value.as_str().map_or(Some(value.to_string()), |text| self.render_text(text))
        };
        let (key, member) = (self.render_text(&template.key)?, || self.render_text(template.member.as_ref()?));
        let path = template.path.iter().map(|segment| self.render_text(segment)).collect::<Option<Vec<_>>>()?;
        let parse_number = || render_value(&template.value)?.parse::<i64>().ok();
        let operation = match schema.find_keyspace_of(&key)?.value_type.resolve_path(&path)? {
            Type::Tally { .. } => Operation::Tally {
                event_id: self.render_text(template.event_id.as_ref()?)?,
                amount: if template.value.is_some() { parse_number()?.try_into().ok()? } else { 1 },
            },
            Type::Max => Operation::Max(parse_number()?),
            Type::Min => Operation::Min(parse_number()?),
            Type::Set => Operation::Add { member: member()? },
            Type::Top(_) => Operation::Score { member: member()?, score: parse_number()? },
            Type::Slots(_) => Operation::Fill {
                index: render_value(&template.index)?.parse().ok()?,
                value: render_value(&template.value)?,
            },
            Type::Counter | Type::Map(_) | Type::Record(_) => return None,
        };
        Some((key, path, operation))
    }
}

impl UpdateTemplate {
    fn get_target_name(&self) -> &str {
        self.key.split(':').next().unwrap_or_default()
    }

    /// The checker cannot predict the value of these fields.
    pub fn check_fields(&self) -> Result<(), String> {
        let other_fields = format!("{:?}", UpdateTemplate { event_id: None, ..self.clone() });
        if format!("{self:?}").contains("{position}") || other_fields.contains("{event_id}") {
            return Err(format!("the update of {:?} has {{position}}, or {{event_id}} outside its event_id", self.key));
        }
        Ok(())
    }
}

/// What the history says of one source key.
#[derive(Default)]
struct SourceKey<'a> {
    first_write: Option<Record<'a>>,
    /// By slot index and value: the earliest fill or ruling that was not refused.
    candidates: BTreeMap<(u32, &'a str), Record<'a>>,
    acknowledged_fills: BTreeSet<(u32, &'a str)>,
    proposed_rulings: BTreeSet<(u32, &'a str)>,
    won_ruling: BTreeMap<u32, &'a str>,
    /// The values of a final answer, and whether that has shown the round to have no conflict.
    outcome: Option<(&'a [String], bool)>,
}

impl<'a> SourceKey<'a> {
    fn add_record(&mut self, record: Record<'a>) {
        match record.event {
            Event::Update(
                Update { outcome: Outcome::Refused(_), .. } | Update { operation: Operation::FeedAck { .. }, .. },
            ) => {}
            Event::Update(Update { operation, outcome, .. }) => {
                let select_earlier = |earlier: Record<'a>| std::cmp::min_by_key(earlier, record, Record::get_start_us);
                self.first_write = Some(self.first_write.map_or(record, select_earlier));
                let slots = match operation {
                    Operation::Fill { index, value } => vec![(*index, value.as_str())],
                    Operation::Rule { slots } => {
                        Vec::from_iter(slots.iter().map(|(index, value)| (*index, value.as_str())))
                    }
                    _ => Vec::new(),
                };
                for &slot in &slots {
                    self.candidates
                        .entry(slot)
                        .and_modify(|earlier| *earlier = select_earlier(*earlier))
                        .or_insert(record);
                }
                match (operation, outcome) {
                    (Operation::Rule { .. }, Outcome::Acknowledged) => self.won_ruling.extend(slots),
                    (Operation::Rule { .. }, _) => self.proposed_rulings.extend(slots),
                    (_, Outcome::Acknowledged) => self.acknowledged_fills.extend(slots),
                    _ => {}
                }
            }
            Event::Query(Query { request, answer: Answer::Final(FinalValue::List(values)), .. }) => {
                let has_no_conflict =
                    matches!(request, Request::Final { .. }) || self.outcome.is_some_and(|outcome| outcome.1);
                self.outcome = Some((values, has_no_conflict));
            }
            _ => {}
        }
    }

    /// Whether `slot` can be part of the outcome that fires `trigger`.
    fn may_fire(&self, trigger: &Trigger, slot @ (index, value): (u32, &str)) -> bool {
        let has_rival = self.acknowledged_fills.range((index, "")..(index + 1, "")).any(|other| other.1 != value);
        let decided_value = self.outcome.and_then(|outcome| outcome.0.get(index as usize)).map(String::as_str);
        let is_decided = trigger.condition == TriggerCondition::Decided;
        match decided_value.or(self.won_ruling.get(&index).copied()) {
            Some(decided_value) => value == decided_value && (is_decided || self.won_ruling.is_empty()),
            None => !has_rival || is_decided && self.proposed_rulings.contains(&slot),
        }
    }

    fn list_inputs(&self, name: &'a str, source: &Keyspace, trigger: &Trigger) -> Vec<Input<'a>> {
        let has_outcome = matches!(trigger.condition, TriggerCondition::Decided | TriggerCondition::Sealed);
        if !has_outcome || !matches!(source.value_type, Type::Slots(_)) {
            return Vec::from_iter(self.first_write.map(|cause| Input { name, slot: None, is_certain: false, cause }));
        }
        let is_decided = trigger.condition == TriggerCondition::Decided;
        let is_observed = self.outcome.is_some_and(|(_, has_no_conflict)| is_decided || has_no_conflict);
        let candidates = self.candidates.iter().filter(|&(&slot, _)| self.may_fire(trigger, slot));
        let build_input = |(&slot, &cause): (&(u32, &'a str), _)| {
            let is_certain = is_observed || self.won_ruling.contains_key(&slot.0);
            Input { name, slot: Some(slot), is_certain, cause }
        };
        candidates.map(build_input).collect()
    }
}

fn iter_rules(schema: &Schema) -> impl Iterator<Item = (&Keyspace, &Trigger)> {
    let triggers =
        schema.iter_keyspaces().flat_map(|source| source.triggers.iter().map(move |trigger| (source, trigger)));
    triggers.filter(|(_, trigger)| !trigger.updates.is_empty())
}

pub(crate) fn has_rules(schema: &Schema) -> bool {
    iter_rules(schema).next().is_some()
}

/// Returns the events that the rules of `target` imply, each with the index of its cause in `records`.
fn list_target_events(schema: &Schema, target: &Keyspace, records: &[Record<'_>]) -> Vec<(Event, u64)> {
    let is_write = |record: &&Record| !matches!(record.event, Event::Query(_) | Event::Digest(_));
    // Final reads follow this time, and the rules have then sent every update.
    let end_us = records.iter().filter(is_write).map(|record| record.get_interval().1).max().unwrap_or(0);
    let (mut events, mut source_ends) = (Vec::new(), Vec::new());
    for (source, trigger) in iter_rules(schema) {
        let templates =
            Vec::from_iter(trigger.updates.iter().filter(|template| template.get_target_name() == target.name));
        if templates.is_empty() {
            continue;
        }
        let mut keys = BTreeMap::<&str, SourceKey>::new();
        for &record in records {
            let key = crate::claim::get_single_key(record.event).and_then(|key| key.split_once(':'));
            if let Some((_, name)) = key.filter(|(keyspace, _)| *keyspace == source.name) {
                keys.entry(name).or_default().add_record(record);
            }
        }
        for input in keys.iter().flat_map(|(name, key)| key.list_inputs(name, source, trigger)) {
            for (key, path, operation) in templates.iter().filter_map(|template| input.render_update(schema, template))
            {
                // A full round rejects a second value.
                let is_certain = input.is_certain && !matches!(operation, Operation::Fill { .. });
                let outcome = if is_certain { Outcome::Acknowledged } else { Outcome::Unknown(trigger.name.clone()) };
                let (invoke_us, replica) = (input.cause.get_interval().0, format!("rule {}", trigger.name));
                let update =
                    Update { session: None, replica, invoke_us, complete_us: end_us, key, path, operation, outcome };
                events.push((Event::Update(update), input.cause.position));
            }
        }
        let ends_source = |record: &&Record| match record.event {
            Event::KeyspaceSeal(seal) => seal.keyspace == source.name && !matches!(seal.outcome, Outcome::Refused(_)),
            Event::Retirement(retirement) => {
                let ends_rule = (retirement.dropped_feed.as_ref())
                    .is_none_or(|feed| feed.trigger == trigger.name && feed.group.is_none());
                retirement.keyspace == source.name && ends_rule && !matches!(retirement.outcome, Outcome::Refused(_))
            }
            _ => false,
        };
        source_ends.push(records.iter().filter(ends_source).min_by_key(|record| record.get_start_us()));
    }
    let last_end = source_ends
        .into_iter()
        .collect::<Option<Vec<_>>>()
        .into_iter()
        .flatten()
        .max_by_key(|record| record.get_start_us());
    if let Some(cause) = last_end.filter(|_| target.is_derived) {
        let (invoke_us, outcome) = (cause.get_interval().0, Outcome::Unknown("derived".to_owned()));
        let seal = KeyspaceSeal { keyspace: target.name.clone(), invoke_us, complete_us: invoke_us, outcome };
        events.push((Event::KeyspaceSeal(seal), cause.position));
    }
    events
}

/// Returns the events that the rules of `schema` imply, each with the index of the record from which it follows.
pub(crate) fn list_implied_events(schema: &Schema, records: &[Record<'_>]) -> Result<Vec<(Event, usize)>, CheckError> {
    let is_fed_by = |target: &Keyspace, other: &Keyspace| {
        other
            .triggers
            .iter()
            .flat_map(|trigger| &trigger.updates)
            .any(|template| template.get_target_name() == target.name)
    };
    let mut targets = Vec::from_iter(
        schema.iter_keyspaces().filter(|target| schema.iter_keyspaces().any(|other| is_fed_by(target, other))),
    );
    let mut implied = Vec::<(Event, usize)>::new();
    while !targets.is_empty() {
        let index = targets.iter().position(|target| !targets.iter().any(|other| is_fed_by(target, other)));
        let target = targets.remove(index.ok_or_else(|| CheckError::Schema("its rules form a cycle".to_owned()))?);
        let known = (records.iter().map(|record| record.event).zip(0..))
            .chain(implied.iter().map(|(event, cause)| (event, *cause)));
        let known =
            Vec::from_iter(known.map(|(event, cause)| Record { event, position: cause as u64, ..records[cause] }));
        let events = list_target_events(schema, target, &known);
        implied.extend(events.into_iter().map(|(event, cause)| (event, cause as usize)));
    }
    Ok(implied)
}

/// Reports each change of a derived keyspace that a client has had acknowledged.
pub(crate) fn check_derived_keyspaces(schema: &Schema, records: &[Record<'_>], report: &mut Report) {
    for record in records {
        if let Event::Update(Update { key, operation, outcome: Outcome::Acknowledged, .. }) = record.event
            && !matches!(operation, Operation::Rule { .. } | Operation::FeedAck { .. })
            && schema.find_keyspace_of(key).is_some_and(|keyspace| keyspace.is_derived)
        {
            let message = format!("key {key:?} is derived, and has acknowledged the update of a client");
            report.add_violation(Check::RepliesAreWellFormed, message, vec![record.to_evidence("update")]);
        }
    }
}
