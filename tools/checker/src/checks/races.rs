//! Checks the positions of the events of triggers with `first`, and decides which of those events must be delivered.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;

use super::backfill::AddedGroups;
use super::feeds::Firing;
use super::retirement::Retirements;
use super::upper_bound::may_take_effect;
use crate::claim::{Claim, KeyClaim};
use crate::history::{Answer, Event, FeedEvent, Operation, Query, Request};
use crate::record::Record;
use crate::schema::TriggerCondition;
use crate::{Check, Report, Schema};

fn find_winner_count(schema: &Schema, trigger: &str) -> Option<u32> {
    schema.find_trigger(trigger)?.1.winner_count
}

/// For each trigger with `first`, the keys that a feed has delivered or a client may have acknowledged.
#[derive(Default)]
pub(super) struct Winners(BTreeMap<String, BTreeSet<String>>);

impl Winners {
    fn add_key(&mut self, trigger: &str, key: &str) {
        self.0.entry(trigger.to_owned()).or_default().insert(key.to_owned());
    }

    pub fn add_acknowledged_keys(&mut self, schema: &Schema, claims: &[KeyClaim]) {
        for claim in claims.iter().filter(|claim| may_take_effect(claim)) {
            if let Claim::Write { operation: Operation::FeedAck { trigger, .. }, .. } = claim.claim
                && find_winner_count(schema, trigger).is_some()
            {
                self.add_key(trigger, claim.key);
            }
        }
    }

    /// Returns these keys and the finishers that may have won unseen: they preceded a group without backfill, and no other group
    /// has to deliver them.
    pub fn add_hidden_keys(
        &self,
        schema: &Schema,
        firings: &[Firing],
        groups: &AddedGroups,
        drops: &Retirements,
    ) -> Winners {
        let finishers = firings.iter().filter(|firing| find_winner_count(schema, &firing.trigger).is_some());
        let due_firings =
            finishers.clone().filter(|firing| groups.is_required(firing) && !drops.may_be_removed(firing));
        let due_keys = BTreeSet::from_iter(due_firings.map(|firing| (&firing.trigger, &firing.key)));
        let mut winners = Winners(self.0.clone());
        for firing in finishers.filter(|firing| !groups.is_required(firing)) {
            if !due_keys.contains(&(&firing.trigger, &firing.key)) {
                winners.add_key(&firing.trigger, &firing.key);
            }
        }
        winners
    }

    pub fn merge(&mut self, other: Winners) {
        other.0.into_iter().for_each(|(trigger, keys)| self.0.entry(trigger).or_default().extend(keys));
    }

    /// Adds the delivered keys, and checks that keys and positions correspond one to one.
    pub fn check_positions(&mut self, schema: &Schema, shared_records: &[Record], report: &mut Report) {
        let (mut positions_by_key, mut keys_by_position) = (HashMap::new(), HashMap::new());
        for &record in shared_records {
            let Event::Query(Query { request: Request::Feed { trigger, .. }, answer: Answer::Feed(events), .. }) =
                record.event
            else {
                continue;
            };
            if schema
                .find_trigger(trigger)
                .is_some_and(|(_, found)| matches!(found.condition, TriggerCondition::RankAtMost(_)))
            {
                continue;
            }
            let winner_count = find_winner_count(schema, trigger);
            for FeedEvent { key, position, .. } in
                events.iter().filter(|event| event.position.or(winner_count).is_some())
            {
                self.add_key(trigger, key);
                report.count_observation(Check::RaceWinnersAreIdentical);
                let &mut (first_position, first_page) =
                    positions_by_key.entry((trigger, key)).or_insert((position, record));
                let &mut (first_key, other_page) = keys_by_position.entry((trigger, position)).or_insert((key, record));
                let (message, other_record) = if !(Some(1)..=winner_count).contains(position) {
                    (format!("key {key:?} has position {position:?}, but first is {winner_count:?}"), None)
                } else if first_position != position {
                    (format!("key {key:?} has the positions {first_position:?} and {position:?}"), Some(first_page))
                } else if first_key != key {
                    (format!("keys {first_key:?} and {key:?} share the position {position:?}"), Some(other_page))
                } else {
                    continue;
                };
                let mut evidence = vec![record.to_evidence("page")];
                evidence.extend(other_record.map(|other| other.to_evidence("page that it contradicts")));
                report.add_violation(Check::RaceWinnersAreIdentical, message, evidence);
            }
        }
    }

    /// Whether the key of `firing` meets its trigger's condition, but other keys may have taken every position.
    pub fn may_have_lost(&self, schema: &Schema, firing: &Firing) -> bool {
        let race = self.0.get(&firing.trigger).zip(find_winner_count(schema, &firing.trigger));
        race.is_some_and(|(keys, winner_count)| keys.len() >= winner_count as usize && !keys.contains(&firing.key))
    }
}
