//! Checks that keyspaces answer `RETIRED` after their retirement, and only then, and that it loses no event. The same holds
//! for the feeds of a dropped trigger or group.

use super::feeds::Firing;
use crate::claim::get_single_key;
use crate::history::{Answer, Condition, Event, Operation, Outcome, Query, Request, Retirement, Update};
use crate::record::Record;
use crate::{Check, Report, Schema};

pub(super) struct Retirements<'a> {
    schema: &'a Schema,
    /// The retirements that were not refused.
    attempts: Vec<(Record<'a>, &'a Retirement)>,
}

impl<'a> Retirements<'a> {
    pub fn new(schema: &'a Schema, shared_records: &[Record<'a>]) -> Retirements<'a> {
        let attempts = shared_records.iter().filter_map(|&record| match record.event {
            Event::Retirement(Retirement { outcome: Outcome::Refused(_), .. }) => None,
            Event::Retirement(retirement) => Some((record, retirement)),
            _ => None,
        });
        Retirements { schema, attempts: attempts.collect() }
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn may_be_removed(&self, firing: &Firing) -> bool {
        self.attempts.iter().any(|(_, retirement)| removes_firing(retirement, firing))
    }

    pub fn check_firing(&self, firing: &Firing, report: &mut Report) {
        let Firing { trigger, group, key, acknowledged_us, settled_us, .. } = firing;
        let mut attempts = self.attempts.iter().filter(|(_, retirement)| removes_firing(retirement, firing));
        // Updates continue during a drop, so it preserves only the events that preceded it.
        let is_preserved = |(record, retirement): &(Record, &Retirement)| {
            retirement.preserves_events
                && (retirement.dropped_feed.is_none()
                    || settled_us.is_some_and(|time_us| time_us < record.get_start_us()))
        };
        if attempts.clone().all(is_preserved)
            && let Some((record, _)) = attempts.find(|(_, retirement)| retirement.outcome == Outcome::Acknowledged)
        {
            report.count_observation(Check::RetirementPreservesEvents);
            if acknowledged_us.is_none_or(|sent_us| sent_us > record.get_end_us()) {
                let message = format!("group {group:?} of trigger {trigger:?} had not acknowledged key {key:?}");
                report.add_violation(Check::RetirementPreservesEvents, message, vec![record.to_evidence("retirement")]);
            }
        }
    }

    pub fn check_record(&self, record: Record, report: &mut Report) {
        let error_code = match record.event {
            Event::Update(Update { outcome: Outcome::Refused(code) | Outcome::Unknown(code), .. })
            | Event::Query(Query { answer: Answer::Error(code), .. }) => Some(code.as_str()),
            _ => None,
        };
        let is_retired_reply = error_code == Some("RETIRED");
        if !is_retired_reply && (error_code.is_some() || !record.is_final_read()) {
            return;
        }
        let mut attempts = self.attempts.iter().filter(|(_, retirement)| self.is_removed_by(record.event, retirement));
        if is_retired_reply {
            report.count_observation(Check::RetirementIsJustified);
            report.count_observation_if(Check::RetirementPersists, record.is_final_read());
            if !attempts.any(|(attempt, _)| attempt.get_start_us() <= record.get_end_us()) {
                let message = "no retirement of the keyspace was sent before the reply".to_owned();
                report.add_violation(Check::RetirementIsJustified, message, vec![record.to_evidence("reply")]);
            }
        } else if let Some((attempt, retirement)) = attempts.find(|(attempt, retirement)| {
            retirement.outcome == Outcome::Acknowledged && attempt.get_end_us() < record.get_start_us()
        }) {
            report.count_observation(Check::RetirementPersists);
            let message = format!("keyspace {:?} answered a final read after its retirement", retirement.keyspace);
            let evidence = vec![record.to_evidence("answer"), attempt.to_evidence("retirement")];
            report.add_violation(Check::RetirementPersists, message, evidence);
        }
    }

    fn is_removed_by(&self, event: &Event, retirement: &Retirement) -> bool {
        match event {
            _ if retirement.dropped_feed.is_none() => self.concerns_keyspace(event, &retirement.keyspace),
            Event::Query(Query { request: Request::Feed { trigger, group, .. }, .. })
            | Event::Update(Update { operation: Operation::FeedAck { trigger, group }, .. }) => {
                removes_feed(retirement, trigger, group)
            }
            _ => false,
        }
    }

    fn concerns_keyspace(&self, event: &Event, name: &str) -> bool {
        match event {
            Event::Query(Query { request: Request::Feed { trigger, .. }, .. }) => {
                self.schema.find_trigger(trigger).is_some_and(|(keyspace, _)| keyspace.name == name)
            }
            Event::Query(Query { request: Request::Condition(condition), .. }) => has_key_in(condition, name),
            Event::Query(Query { request: Request::Ranked { keyspace, .. }, .. }) => keyspace == name,
            Event::Query(Query { request: Request::KeyRank { key }, .. }) => is_key_in(key, name),
            _ => get_single_key(event).is_some_and(|key| is_key_in(key, name)),
        }
    }
}

/// The feed is one of the keyspace of `retirement`.
fn removes_feed(retirement: &Retirement, trigger: &str, group: &str) -> bool {
    (retirement.dropped_feed.as_ref())
        .is_none_or(|feed| feed.trigger == trigger && feed.group.as_ref().is_none_or(|name| name == group))
}

fn removes_firing(retirement: &Retirement, firing: &Firing) -> bool {
    is_key_in(&firing.key, &retirement.keyspace) && removes_feed(retirement, &firing.trigger, &firing.group)
}

fn is_key_in(key: &str, keyspace_name: &str) -> bool {
    key.split_once(':').is_some_and(|(name, _)| name == keyspace_name)
}

fn has_key_in(condition: &Condition, keyspace_name: &str) -> bool {
    match condition {
        Condition::Threshold { key, .. } => is_key_in(key, keyspace_name),
        Condition::AllOf(children) | Condition::AnyOf(children) => {
            children.iter().any(|child| has_key_in(child, keyspace_name))
        }
    }
}
