//! Decides which events a group must and must not receive, if it was added during the history.

use std::collections::BTreeMap;

use super::feeds::Firing;
use crate::history::{Event, GroupAddition, Outcome};
use crate::record::Record;

/// The requests that added one group, and were not refused.
struct Additions<'a> {
    first_start_us: u64,
    has_backfill: bool,
    /// The first request without backfill to succeed.
    without_backfill: Option<Record<'a>>,
}

pub(super) struct AddedGroups<'a>(BTreeMap<(&'a str, &'a str), Additions<'a>>);

impl<'a> AddedGroups<'a> {
    pub fn new(shared_records: &[Record<'a>]) -> AddedGroups<'a> {
        let mut groups = BTreeMap::new();
        for &record in shared_records {
            let Event::GroupAddition(GroupAddition { trigger, group, has_backfill, outcome, .. }) = record.event else {
                continue;
            };
            let unknown = Additions { first_start_us: u64::MAX, has_backfill: false, without_backfill: None };
            let additions = groups.entry((trigger.as_str(), group.as_str())).or_insert(unknown);
            if !matches!(outcome, Outcome::Refused(_)) {
                additions.first_start_us = additions.first_start_us.min(record.get_start_us());
            }
            match (outcome, has_backfill) {
                (Outcome::Acknowledged, true) => additions.has_backfill = true,
                (Outcome::Acknowledged, false) => {
                    let records = additions.without_backfill.into_iter().chain([record]);
                    additions.without_backfill = records.min_by_key(Record::get_end_us);
                }
                _ => {}
            }
        }
        AddedGroups(groups)
    }

    /// Whether the group of `firing` must receive its event.
    pub fn is_required(&self, firing: &Firing) -> bool {
        self.0.get(&(firing.trigger.as_str(), firing.group.as_str())).is_none_or(|additions| {
            additions.has_backfill
                || additions.without_backfill.is_some_and(|addition| addition.get_end_us() < firing.first_update_us)
        })
    }

    /// Returns the request that forbids the delivery of `firing`: it added the group without backfill, after every
    /// update to the key had ended.
    pub fn find_exclusion(&self, firing: &Firing) -> Option<Record<'a>> {
        let additions = self.0.get(&(firing.trigger.as_str(), firing.group.as_str()))?;
        additions
            .without_backfill
            .filter(|_| firing.settled_us.is_some_and(|time_us| time_us < additions.first_start_us))
    }
}
