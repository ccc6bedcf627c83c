//! Loads the cold keys that have an event for a new consumer group. Loading a key fires its events.
//!
//! Pending events take memory, so while memory is short, the sweep advances only as they are acknowledged.

use std::task::Poll;

use latchdb_schema::Trigger;

use super::flush::are_events_acknowledged;
use super::{ColdScan, LoadPriority, Record, Series};
use crate::Store;
use crate::keyspace::{Keyspace, is_firing_when_final};

/// Limits the loads that the sweep has requested. It is also the lowest limit of its pending events.
const WINDOW_KEY_COUNT: usize = 1024;
/// About the memory of a pending event with its stub.
const EVENT_BYTES: u64 = 160;
/// The cost of one request, in units of `STEP_BUDGET`.
const REQUEST_COST: usize = 100;

pub struct Sweep {
    keyspace_index: usize,
    group_count: usize,
    names: ColdScan<Vec<u8>>,
}

fn needs_sweep(keyspace: &Keyspace) -> bool {
    keyspace.cold.has_files()
        && !keyspace.is_retired()
        && keyspace.cold.totals.swept_group_count < keyspace.count_groups()
}

impl Sweep {
    fn new(keyspace: &Keyspace) -> Sweep {
        let triggers = keyspace.triggers.clone();
        let select_names = move |series: &Series, records: Vec<Record>| {
            let mut names = Vec::new();
            for record in records {
                let cell = series.decode_cell(&record)?;
                let is_fired =
                    |trigger: &Trigger| is_firing_when_final(&series.definition.lattice_type, trigger, &cell);
                names.extend(
                    (!are_events_acknowledged(&triggers, &record.group_indexes, is_fired)).then_some(record.name),
                );
            }
            Ok(names)
        };
        let names = ColdScan::new([Series::new(keyspace)], 0, select_names);
        Sweep { keyspace_index: keyspace.index as usize, group_count: keyspace.count_groups(), names }
    }
}

impl Keyspace {
    /// Whether a cold key may have fired an event that the feeds lack.
    pub fn has_unevaluated_keys(&self) -> bool {
        needs_sweep(self) || self.cold.requests.borrow().get_count() > 0
    }

    /// Whether a key is being loaded that no request waits for.
    pub fn has_background_loads(&self) -> bool {
        self.cold.requests.borrow().has_priority(LoadPriority::Background)
    }
}

impl Store {
    /// Returns the number of pending events of the keyspace's newest group that can be acknowledged now.
    fn count_swept_events(&self, keyspace: &Keyspace) -> u64 {
        let Some(&index) = keyspace.triggers.iter().flat_map(|trigger| &trigger.group_indexes).max() else { return 0 };
        let inactive = self.inactive_groups.iter().find(|group| group.group_index == index);
        let marked_count = inactive.map_or(0, |group| group.marked_keys.len() as u64);
        self.observers.feeds.get_feed(index).get_pending_count().saturating_sub(marked_count)
    }

    fn is_sweep_paused(&self, keyspace: &Keyspace) -> bool {
        let max_event_count = (self.get_batch_bytes() / EVENT_BYTES).max(WINDOW_KEY_COUNT as u64);
        self.cold.is_over_threshold() && self.count_swept_events(keyspace) >= max_event_count
    }

    /// Whether the sweep may add events to the group `group_index` without waiting for acknowledgements in `keyspace`.
    pub(crate) fn is_group_awaiting_sweep(&self, keyspace: &Keyspace, group_index: u32) -> bool {
        let group_indexes = keyspace.triggers.iter().flat_map(|trigger| &trigger.group_indexes);
        needs_sweep(keyspace)
            && group_indexes.filter(|&&index| index < group_index).count() >= keyspace.cold.totals.swept_group_count
            && !self.is_sweep_paused(keyspace)
    }

    pub(super) fn advance_sweep(&mut self) -> Option<usize> {
        self.cold.sweep.take_if(|sweep| self.keyspaces[sweep.keyspace_index].is_retired());
        if self.cold.sweep.is_none() {
            self.cold.sweep = self.keyspaces.iter_resident().find(|keyspace| needs_sweep(keyspace)).map(Sweep::new);
        }
        let keyspace = &self.keyspaces[self.cold.sweep.as_ref()?.keyspace_index];
        let request_count = keyspace.cold.requests.borrow().get_count();
        if request_count >= WINDOW_KEY_COUNT || self.is_sweep_paused(keyspace) {
            return None;
        }
        let sweep = self.cold.sweep.as_mut()?;
        match sweep.names.poll_item(&self.cold.jobs) {
            Poll::Ready(Some(name)) => keyspace.request_load(&name, LoadPriority::Background),
            Poll::Ready(None) if request_count == 0 => {
                self.keyspaces[sweep.keyspace_index].cold.totals.swept_group_count = sweep.group_count;
                self.cold.sweep = None;
            }
            _ => return None,
        }
        Some(REQUEST_COST)
    }
}
