//! The explanation of a key's state and the ages of feeds, for operators.

use latchdb_command::admin::{FeedBacklog, FeedStatus};
use latchdb_command::explanation::{Dispute, KeySummary, TriggerReport, ValueExcerpt};
use latchdb_command::{CommandError, ErrorCode, RegionId, Ruling, Timestamp};
use latchdb_lattice::Slots;
use latchdb_schema::{SealState, Trigger};

use super::cold::build_loading_error;
use crate::Store;
use crate::feed::EventState;
use crate::finality::keyspace_close::CLOSE_KEY_PREFIX;
use crate::finality::outcome::{get_slots, iter_disputed_indexes};
use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, Keyspace, SPANNING_CATALOG_PREFIX};
use crate::keyspace::{Requirement, Target};

/// Limits on the values in a report. `CONFLICTS` returns all those of a final round.
const MAX_DISPUTE_COUNT: usize = 32;
const MAX_VALUE_COUNT: usize = 8;
const MAX_EXCERPT_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyState {
    NotSealable,
    Open {
        missing_slots: Vec<u32>,
    },
    Closed {
        close_timestamp: Timestamp,
        home_region: Option<RegionId>,
    },
    /// The keyspace is closed by its close key, and the key has no earlier close timestamp.
    KeyspaceClosed {
        close_timestamp: Timestamp,
        home_region: Option<RegionId>,
        missing_slots: Vec<u32>,
    },
    Sealing {
        missing_slots: Vec<u32>,
    },
    /// A round that the seal of its keyspace has made final without a value.
    Incomplete {
        missing_slots: Vec<u32>,
    },
    Final,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyReport {
    pub state: KeyState,
    pub slot_count: Option<u32>,
    pub summary: KeySummary,
}

impl Keyspace {
    /// Returns the close timestamp of the first key that waits for the watermark of this keyspace.
    fn find_oldest_close_timestamp(&self) -> Option<Timestamp> {
        let has_other_watermark = |id| {
            let key = self.format_key(self.table.get_entry(id).name);
            [SPANNING_CATALOG_PREFIX, CLOSE_KEY_PREFIX].iter().any(|prefix| key.starts_with(prefix.as_bytes()))
        };
        let first_key =
            self.closed_keys.iter().find(|&&(_, id)| self.index != CATALOG_INDEX || !has_other_watermark(id));
        let timestamp = first_key.map(|key| key.0).into_iter().chain(self.find_awaited_close_timestamp()).min()?;
        (timestamp > self.watermark).then_some(timestamp)
    }
}

impl Store {
    /// Dates the events that have fired since the last call, for `list_feed_statuses`.
    pub fn sample_events(&mut self) {
        for trigger in self.keyspaces.iter_resident().flat_map(|keyspace| keyspace.triggers.iter()) {
            self.observers.feeds.sample_events(trigger.index, self.wall_clock);
        }
    }

    pub fn list_feed_statuses(&self) -> impl Iterator<Item = FeedStatus> {
        self.list_backlogs().map(|FeedBacklog { trigger, group, event_count }| {
            let age_us = (self.find_group(&trigger, &group, false)).map_or(0, |(group, _)| {
                let age_us = self.observers.feeds.measure_oldest_age(group.index, self.wall_clock);
                age_us.max(self.measure_deferral_age(group.index))
            });
            FeedStatus { trigger, group, event_count, oldest_age_ms: age_us / 1000 }
        })
    }

    /// Returns the earliest close timestamp of a key that is not final.
    pub fn find_oldest_close_timestamp(&self) -> Option<Timestamp> {
        let keyspaces = self.keyspaces.iter_resident().filter(|keyspace| !keyspace.is_retired());
        keyspaces.filter_map(Keyspace::find_oldest_close_timestamp).min()
    }

    /// Whether a keyspace with `home_region` has a closed key or a proposal from before `timestamp` that is not final.
    pub fn is_awaiting_finality_before(&self, home_region: Option<RegionId>, timestamp: Timestamp) -> bool {
        let keyspaces = self.keyspaces.iter_resident();
        keyspaces.filter(|keyspace| keyspace.home_region == home_region && !keyspace.is_retired()).any(|keyspace| {
            let proposal = self.observers.decisions.find_oldest_undecided_timestamp(keyspace);
            let mut oldest = keyspace.find_oldest_close_timestamp().into_iter().chain(proposal);
            oldest.any(|awaited| keyspace.watermark < awaited && awaited < timestamp)
        })
    }

    /// Also describes keys of the catalog.
    pub fn describe_key(&self, key: &[u8]) -> Result<KeyReport, CommandError> {
        let target = self.keyspaces.locate_key(key, true).ok_or_else(|| self.keyspaces.reject_key(key, true))?;
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        if keyspace.lacks_keys {
            return Err(CommandError { code: ErrorCode::Lagging, ..keyspace.build_moving_error() });
        }
        if keyspace.request_if_cold(&target, Requirement::Total) {
            return Err(build_loading_error(key));
        }
        let cell = keyspace.read_key(&target);
        let slot_count = keyspace.definition.get_slot_count();
        let mut filled_indexes = get_slots(&cell).into_iter().flat_map(Slots::iter_filled_indexes).peekable();
        let is_missing = |index: &u32| filled_indexes.next_if_eq(index).is_none();
        let missing_slots = Vec::from_iter((0..slot_count.unwrap_or(0)).filter(is_missing));
        let state = match cell.get_close_timestamp() {
            None if keyspace.is_final(&cell) && !missing_slots.is_empty() => KeyState::Incomplete { missing_slots },
            _ if keyspace.is_final(&cell) => KeyState::Final,
            None if keyspace.definition.seal_state == SealState::Sealing || keyspace.is_seal_requested => {
                KeyState::Sealing { missing_slots }
            }
            own if let Some(close_timestamp) = keyspace.find_awaited_close_timestamp()
                && own.is_none_or(|timestamp| timestamp > close_timestamp) =>
            {
                KeyState::KeyspaceClosed { close_timestamp, home_region: keyspace.home_region, missing_slots }
            }
            _ if !keyspace.definition.is_sealable => KeyState::NotSealable,
            Some(close_timestamp) => KeyState::Closed { close_timestamp, home_region: keyspace.home_region },
            None => KeyState::Open { missing_slots },
        };
        Ok(KeyReport { state, slot_count, summary: self.summarize_key(&target) })
    }

    fn summarize_key(&self, target: &Target<'_>) -> KeySummary {
        let (keyspace, feeds) = (&self.keyspaces[target.keyspace_index as usize], &self.observers.feeds);
        let cell = keyspace.read_summary(target);
        let describe_trigger = |trigger: &Trigger| {
            let groups = self.schema.iter_groups(trigger).filter(|group| group.is_active);
            let pending =
                groups.filter(|group| feeds.get_feed(group.index).get_event_state(target.key) == EventState::Pending);
            let path = (!trigger.path.is_empty()).then(|| format!(", at = {:?}", trigger.path));
            let winner_count = trigger.winner_count.map(|count| format!(", first = {count}"));
            TriggerReport {
                name: trigger.name.clone(),
                condition: [Some(trigger.condition.to_string()), path, winner_count].into_iter().flatten().collect(),
                has_fired: feeds.has_event(trigger.index, target.key),
                pending_groups: pending.map(|group| group.name.clone()).collect(),
            }
        };
        let progress = cell.value.get_progress(keyspace.get_type(), keyspace.definition.progress_cap);
        let ruling = self.observers.decisions.find_winning_ruling(keyspace, target.key.name, &cell);
        KeySummary {
            lattice_type: keyspace.definition.get_declared_type().to_string(),
            has_updates: !cell.is_bottom(),
            progress: progress.ok().flatten().map(|progress| progress.to_string()),
            triggers: keyspace.triggers.iter().map(describe_trigger).collect(),
            disputed_slots: iter_disputed_indexes(&cell).collect(),
            disputes: list_disputes(&cell, ruling),
            has_ruling: ruling.is_some(),
        }
    }
}

fn list_disputes(cell: &Cell, ruling: Option<Ruling<'_>>) -> Vec<Dispute> {
    let slots = get_slots(cell).filter(|slots| slots.has_conflict()).map_or(Vec::new(), Slots::list_candidates);
    let describe_slot = |(index, values): &(u32, Vec<&[u8]>)| Dispute {
        index: *index,
        value_count: values.len(),
        values: values.iter().copied().take(MAX_VALUE_COUNT).map(build_excerpt).collect(),
        ruled_value: ruling
            .and_then(|ruling| ruling.iter().find(|slot| slot.0 == *index))
            .map(|slot| build_excerpt(slot.1)),
    };
    slots.iter().filter(|(_, values)| values.len() > 1).take(MAX_DISPUTE_COUNT).map(describe_slot).collect()
}

fn build_excerpt(value: &[u8]) -> ValueExcerpt {
    let limit = value.len().min(MAX_EXCERPT_BYTES);
    let length = str::from_utf8(value).map_or(limit, |text| text.floor_char_boundary(limit));
    ValueExcerpt { prefix: value[..length].to_vec(), is_truncated: length < value.len() }
}
