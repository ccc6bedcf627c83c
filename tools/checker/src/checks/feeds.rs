//! Checks the completeness of feeds and their event IDs. That each event is justified is a claim about its key.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};

use super::backfill::AddedGroups;
use super::upper_bound::may_take_effect;
use crate::claim::{Claim, ClaimCollector, KeyClaim};
use crate::history::{Answer, Event, FeedEvent, Operation, Outcome, Query, Request};
use crate::model::KeyBound;
use crate::record::Record;
use crate::schema::{Keyspace, Trigger, TriggerCondition};
use crate::{Check, Report};

/// An event that has certainly fired, for one group of its trigger.
pub(crate) struct Firing {
    pub trigger: String,
    pub group: String,
    pub key: String,
    /// When the acknowledgements and answers first implied that the trigger fires.
    pub fired_us: u64,
    /// When the first update to the key was sent.
    pub first_update_us: u64,
    /// A time by which the trigger had fired and every update to the key had ended, if one is known.
    pub settled_us: Option<u64>,
    /// When the first `FEEDACK` that was not refused was sent.
    pub acknowledged_us: Option<u64>,
}

/// Watches the growing lower bound of one key for triggers that must fire.
pub(super) struct FiringDetector<'c, 'a> {
    claims: &'c [KeyClaim<'a>],
    may_have_conflict: bool,
    may_have_keyspace_seal: bool,
    unfired_triggers: Vec<&'a Trigger>,
    firings: Vec<Firing>,
}

impl<'c, 'a> FiringDetector<'c, 'a> {
    pub fn new(keyspace: &'a Keyspace, claims: &'c [KeyClaim<'a>], upper_bound: &KeyBound) -> Self {
        let unfired_triggers = keyspace.triggers.iter().collect();
        FiringDetector {
            claims,
            may_have_conflict: upper_bound.has_disputed_slot(),
            may_have_keyspace_seal: upper_bound.has_keyspace_seal,
            unfired_triggers,
            firings: vec![],
        }
    }

    pub fn detect_firings(&mut self, bound: &KeyBound, time_us: u64) {
        // The seal of a keyspace fires no trigger for a key that was never written, or that has an empty slot.
        let is_closed = bound.is_closed() && bound.is_complete() && (bound.is_written || !self.may_have_keyspace_seal);
        let is_sealed = is_closed && (bound.is_sealed_outcome || !self.may_have_conflict);
        let has_fired = |trigger: &mut &Trigger| match &trigger.condition {
            TriggerCondition::Threshold(threshold) => bound.satisfies_threshold(&trigger.path, threshold),
            TriggerCondition::Sealed => is_sealed,
            // See `check_ranks`.
            TriggerCondition::RankAtMost(_) => false,
            TriggerCondition::Decided => is_sealed || bound.round.is_decided,
            TriggerCondition::Disputed => bound.has_disputed_slot(),
            TriggerCondition::Conflict => bound.is_conflict_outcome || is_closed && bound.has_disputed_slot(),
        };
        for trigger in self.unfired_triggers.extract_if(.., has_fired) {
            let (first_update_us, last_update_us) = find_update_interval(self.claims);
            // An outcome fires when its key is final, which can be long after it is closed.
            let is_visible = matches!(trigger.condition, TriggerCondition::Threshold(_) | TriggerCondition::Disputed)
                || bound.round.is_decided
                || bound.is_sealed_outcome
                || bound.is_conflict_outcome;
            self.firings.extend(trigger.groups.iter().map(|group| Firing {
                trigger: trigger.name.clone(),
                group: group.clone(),
                key: self.claims[0].key.to_owned(),
                fired_us: time_us,
                first_update_us,
                settled_us: is_visible.then_some(last_update_us.max(time_us)),
                acknowledged_us: find_first_feed_ack_us(self.claims, &trigger.name, group),
            }));
        }
    }

    pub fn into_firings(self) -> Vec<Firing> {
        self.firings
    }
}

/// Returns the times between which the value of a key can have changed. An unknown outcome has no upper bound.
fn find_update_interval(claims: &[KeyClaim]) -> (u64, u64) {
    let intervals = claims.iter().filter_map(|claim| match claim.claim {
        Claim::Write { operation: Operation::FeedAck { .. }, .. } => None,
        Claim::Write { outcome: Outcome::Acknowledged, .. } => {
            Some((claim.record.get_start_us(), claim.record.get_end_us()))
        }
        Claim::Write { outcome: Outcome::Unknown(_), .. } => Some((claim.record.get_start_us(), u64::MAX)),
        _ => None,
    });
    intervals.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1))).unwrap_or((0, u64::MAX))
}

fn find_first_feed_ack_us(claims: &[KeyClaim], trigger_name: &str, group_name: &str) -> Option<u64> {
    claims.iter().filter(|claim| may_take_effect(claim)).find_map(|claim| match claim.claim {
        Claim::Write { operation: Operation::FeedAck { trigger, group }, .. } => {
            (trigger == trigger_name && group == group_name).then(|| claim.record.get_start_us())
        }
        _ => None,
    })
}

struct Page<'a> {
    record: Record<'a>,
    trigger: &'a str,
    group: &'a str,
    answer: &'a Answer,
}

impl<'a> Page<'a> {
    fn get_events(&self) -> &'a [FeedEvent] {
        if let Answer::Feed(events) = self.answer { events } else { &[] }
    }
}

#[derive(Default)]
struct Scan<'a> {
    shard_count: usize,
    delivered_keys: HashSet<&'a str>,
    /// For each shard, a final read that returned an empty page.
    empty_pages: BTreeMap<u32, Record<'a>>,
}

pub(super) struct Feeds<'a> {
    pages: Vec<Page<'a>>,
    /// By trigger, group and scan ID.
    finished_scans: BTreeMap<(&'a str, &'a str, u64), Scan<'a>>,
}

impl<'a> Feeds<'a> {
    pub fn new(shared_records: &[Record<'a>]) -> Feeds<'a> {
        let (mut pages, mut scans) = (Vec::new(), BTreeMap::<_, Scan>::new());
        for &record in shared_records {
            let Event::Query(Query { request, answer, is_final_read, .. }) = record.event else { continue };
            let Request::Feed { trigger, group, shard_index, shard_count, scan_id } = request else { continue };
            if matches!(answer, Answer::Error(_)) {
                continue;
            }
            let page = Page { record, trigger, group, answer };
            let scan = scans.entry((page.trigger, page.group, *scan_id)).or_default();
            scan.shard_count = scan.shard_count.max(*shard_count as usize).max(1);
            scan.delivered_keys.extend(page.get_events().iter().map(|event| event.key.as_str()));
            if *is_final_read && page.get_events().is_empty() {
                scan.empty_pages.insert(*shard_index, record);
            }
            pages.push(page);
        }
        scans.retain(|_, scan| scan.empty_pages.len() == scan.shard_count);
        Feeds { pages, finished_scans: scans }
    }

    pub fn has_finished_scan(&self) -> bool {
        !self.finished_scans.is_empty()
    }

    pub fn collect_claims<'c>(&'c self, collector: &mut ClaimCollector<'c, '_>) {
        let schema = collector.schema;
        for page @ &Page { record, trigger: trigger_name, group, answer } in &self.pages {
            let has_group = |(_, trigger): &(_, &Trigger)| trigger.groups.iter().any(|name| name == group);
            let Some((keyspace, trigger)) = schema.find_trigger(trigger_name).filter(has_group) else {
                collector.report_malformed(
                    record,
                    format!("the schema has no trigger {trigger_name:?} with group {group:?}"),
                );
                continue;
            };
            if !matches!(answer, Answer::Feed(_)) {
                collector.report_wrong_answer_kind(record);
            }
            for FeedEvent { key, .. } in page.get_events() {
                if schema.find_keyspace_of(key).is_some_and(|other| other.name == keyspace.name) {
                    collector.add_firing(record, key, trigger);
                    collector.add_claim(record, key, &[], Claim::Unacknowledged { trigger: trigger_name, group });
                } else {
                    let message = format!("key {key:?} is not in keyspace {:?}, which has the trigger", keyspace.name);
                    collector.report.add_violation(
                        Check::FeedEventsAreJustified,
                        message,
                        vec![record.to_evidence("page")],
                    );
                }
            }
        }
    }

    pub fn check_event_ids(&self, report: &mut Report) {
        let (mut ids_by_key, mut keys_by_id) = (HashMap::new(), HashMap::new());
        for page @ &Page { record, trigger, group, .. } in &self.pages {
            for FeedEvent { key, event_id, .. } in page.get_events() {
                report.count_observation_if(
                    Check::FeedEventIdsAreStable,
                    ids_by_key.contains_key(&(trigger, group, key)),
                );
                let &mut (first_id, first_page) = ids_by_key.entry((trigger, group, key)).or_insert((event_id, record));
                let &mut (first_key, other_page) =
                    keys_by_id.entry((trigger, group, event_id)).or_insert((key, record));
                let (message, other_record) = if first_id != event_id {
                    (format!("key {key:?} has the event IDs {first_id:?} and {event_id:?}"), first_page)
                } else if first_key != key {
                    (format!("keys {first_key:?} and {key:?} share the event ID {event_id:?}"), other_page)
                } else {
                    continue;
                };
                let evidence = vec![record.to_evidence("page"), other_record.to_evidence("page that it contradicts")];
                report.add_violation(Check::FeedEventIdsAreStable, message, evidence);
            }
        }
    }

    pub fn check_old_events(&self, firings: &[Firing], added_groups: &AddedGroups, report: &mut Report) {
        let exclusions: HashMap<_, _> = (firings.iter())
            .filter_map(|firing| {
                Some(((&firing.trigger[..], &firing.group[..], &firing.key), added_groups.find_exclusion(firing)?))
            })
            .collect();
        for &(trigger, group, _) in exclusions.keys() {
            let mut scans = self.finished_scans.range((trigger, group, 0)..=(trigger, group, u64::MAX));
            report.count_observation_if(Check::OldEventsAreExcluded, scans.next().is_some());
        }
        for page @ &Page { record, trigger, group, .. } in &self.pages {
            for FeedEvent { key, .. } in page.get_events() {
                if let Some(addition) = exclusions.get(&(trigger, group, key)) {
                    let message = format!("group {group:?} received key {key:?}, which fired before it was added");
                    let evidence = vec![record.to_evidence("page"), addition.to_evidence("addition")];
                    report.add_violation(Check::OldEventsAreExcluded, message, evidence);
                }
            }
        }
    }

    pub fn check_completeness(&self, firings: &[Firing], report: &mut Report) {
        for Firing { trigger, group, key, fired_us, acknowledged_us, .. } in firings {
            let scans = self.finished_scans.range((&trigger[..], &group[..], 0)..=(&trigger[..], &group[..], u64::MAX));
            for ((_, _, scan_id), scan) in scans {
                let is_due = |page: &Record| {
                    *fired_us < page.get_start_us() && acknowledged_us.is_none_or(|sent_us| sent_us > page.get_end_us())
                };
                if !scan.empty_pages.values().all(is_due) {
                    continue;
                }
                report.count_observation(Check::FeedsAreComplete);
                if !scan.delivered_keys.contains(key.as_str()) {
                    let message = format!(
                        "scan {scan_id} of group {group:?} never delivered key {key:?}, for which trigger {trigger:?} had fired by {fired_us} us"
                    );
                    let evidence = scan.empty_pages.values().map(|page| page.to_evidence("last page")).collect();
                    report.add_violation(Check::FeedsAreComplete, message, evidence);
                }
            }
        }
    }
}
