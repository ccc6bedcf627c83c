//! Loads the cold keys that have an event for a new consumer group. Loading a key fires its events.
//!
//! Each group has a sweep of its own. Pending events take memory, so while memory is short, a sweep advances only as its
//! group acknowledges them. The groups of a trigger share its events, so the sweep of one also adds to the backlog of
//! another. Eviction may therefore **defer** the events of a group whose sweep is incomplete, which repeats that sweep.
//!
//! A repair installs the keys that its source has not swept yet too. If they do not fit, it **reopens** their sweeps.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use latchdb_schema::Trigger;

use super::{ColdScan, LoadPriority, Record, Series};
use crate::Store;
use crate::finality::outcome::is_firing_when_sealed;
use crate::keyspace::Keyspace;

/// Limits the loads that the sweeps of a keyspace have requested. It is also the lowest limit of a group's pending events.
const WINDOW_KEY_COUNT: usize = 1024;
/// About the memory of a pending event with its stub.
const EVENT_BYTES: u64 = 160;
/// The cost of one request, in units of `STEP_BUDGET`.
const REQUEST_COST: usize = 100;

struct Sweep {
    names: ColdScan<Vec<u8>>,
    /// Once `names` is exhausted, the cutoff of the loads that it has requested.
    load_cutoff: Option<u64>,
    /// Whether an event of the group was evicted after `names` was created.
    is_outdated: bool,
}

/// Both fields are indexed by group.
#[derive(Default)]
pub struct Sweeps {
    running: BTreeMap<u32, Sweep>,
    /// The complete sweeps that `SeriesTotals::swept_group_count` cannot count, because an earlier one is incomplete.
    complete: BTreeSet<u32>,
}

impl Sweep {
    fn new(keyspace: &Keyspace, trigger: Trigger, group_index: u32) -> Sweep {
        let select_names = move |series: &Series, records: Vec<Record>| {
            let mut names = Vec::new();
            for record in records.into_iter().filter(|record| !record.group_indexes.contains(&group_index)) {
                let is_fired = is_firing_when_sealed(&series.definition, &trigger, &series.decode_cell(&record)?);
                names.extend(is_fired.then_some(record.name));
            }
            Ok(names)
        };
        let names = ColdScan::new([Series::new(keyspace)], 0, select_names);
        Sweep { names, load_cutoff: None, is_outdated: false }
    }
}

impl Keyspace {
    /// Returns the groups in the order in which `SeriesTotals::swept_group_count` counts them.
    fn list_groups(&self) -> Vec<u32> {
        let mut indexes = Vec::from_iter(self.triggers.iter().flat_map(|trigger| &trigger.group_indexes).copied());
        indexes.sort_unstable();
        indexes
    }

    /// Returns the groups that `SeriesTotals::swept_group_count` does not cover, in ascending order.
    fn list_uncounted_groups(&self) -> Vec<u32> {
        if !self.cold.has_files() || self.is_retired() || self.cold.totals.swept_group_count >= self.count_groups() {
            return Vec::new();
        }
        self.list_groups().split_off(self.cold.totals.swept_group_count)
    }

    /// Returns the number of keys in memory that may fire an event once finality reaches them.
    fn count_unfired_keys(&self) -> u64 {
        match self.definition.is_sealing() {
            _ if self.triggers.is_empty() || self.is_retired() => 0,
            true => self.table.get_key_count(),
            false => self.closed_keys.len() as u64,
        }
    }

    /// Whether a cold key may have fired an event that the feeds lack.
    pub fn has_unevaluated_keys(&self) -> bool {
        !self.list_uncounted_groups().is_empty() || self.cold.requests.borrow().has_trigger_loads_before(u64::MAX)
    }
}

impl Store {
    /// Returns the groups of `keyspace` that may have a pending event of a key without an entry.
    fn list_unswept_groups(&self, keyspace: &Keyspace) -> Vec<u32> {
        let mut group_indexes = keyspace.list_uncounted_groups();
        group_indexes.retain(|index| !self.cold.sweeps.complete.contains(index));
        group_indexes
    }

    pub(crate) fn is_group_awaiting_sweep(&self, keyspace: &Keyspace, group_index: u32) -> bool {
        self.list_unswept_groups(keyspace).contains(&group_index)
    }

    pub(super) fn has_many_unfired_keys(&self) -> bool {
        self.keyspaces.iter_resident().any(|keyspace| keyspace.count_unfired_keys() >= WINDOW_KEY_COUNT as u64)
    }

    /// Returns the number of keys that pace the group's sweep. Those of a repair are not final before its end. Later, a
    /// partition can keep any number of keys from being final, and no acknowledgement would lower it.
    fn count_swept_keys(&self, group_index: u32) -> u64 {
        let keyspace = &self.keyspaces[self.observers.feeds.get_feed(group_index).keyspace_index];
        let unfired_count = if self.cold.pacing.is_catching_up() { keyspace.count_unfired_keys() } else { 0 };
        self.count_swept_events(group_index).max(unfired_count)
    }

    /// Returns the number of the group's pending events that can be acknowledged now.
    ///
    /// An open race has none. No key can finish it until its sweep ends, and `first` bounds its events.
    fn count_swept_events(&self, group_index: u32) -> u64 {
        let trigger_index = self.schema.get_groups()[group_index as usize].trigger_index;
        if self.observers.decisions.is_race_open(&self.schema.get_triggers()[trigger_index as usize]) {
            return 0;
        }
        let inactive = self.inactive_groups.iter().find(|group| group.group_index == group_index);
        let marked_count = inactive.map_or(0, |group| group.marked_keys.len() as u64);
        self.observers.feeds.get_feed(group_index).get_pending_count().saturating_sub(marked_count)
    }

    fn get_sweep_event_limit(&self) -> u64 {
        (self.get_batch_bytes() / EVENT_BYTES).max(WINDOW_KEY_COUNT as u64)
    }

    /// Whether the group has more pending events than its own sweep can add.
    fn has_excess_events(&self, group_index: u32) -> bool {
        self.count_swept_keys(group_index) > self.get_sweep_event_limit() + 2 * WINDOW_KEY_COUNT as u64
    }

    /// Whether the pending events of a repair have to move to disk, because nothing else can.
    fn must_reopen_sweep(&self, group_index: u32) -> bool {
        self.cold.pacing.is_recovering()
            && self.cold.eviction.is_full_scan()
            && self.cold.would_reach_ceiling(0)
            && self.schema.get_groups()[group_index as usize].is_active
            && self.has_excess_events(group_index)
    }

    /// Returns the groups of `keyspace` whose events eviction may defer, once it has called `reopen_sweeps`.
    pub(super) fn list_deferrable_groups(&self, keyspace: &Keyspace) -> Vec<u32> {
        let (unswept_groups, mut group_indexes) = (self.list_unswept_groups(keyspace), keyspace.list_groups());
        group_indexes.retain(|&index| {
            unswept_groups.contains(&index) && self.has_excess_events(index) || self.must_reopen_sweep(index)
        });
        group_indexes
    }

    /// Makes the sweeps of those of `group_indexes` incomplete for which `must_reopen_sweep` holds.
    pub(super) fn reopen_sweeps(&mut self, keyspace_index: usize, mut group_indexes: Vec<u32>) {
        group_indexes.retain(|&index| self.must_reopen_sweep(index));
        let (keyspace, complete) = (&mut self.keyspaces[keyspace_index], &mut self.cold.sweeps.complete);
        let mut counted_groups = keyspace.list_groups();
        counted_groups.truncate(keyspace.cold.totals.swept_group_count);
        if let Some(position) = counted_groups.iter().position(|index| group_indexes.contains(index)) {
            keyspace.cold.totals.swept_group_count = position;
            complete.extend(&counted_groups[position..]);
        }
        complete.retain(|index| !group_indexes.contains(index));
    }

    /// Call it when a key leaves memory, although the group with an incomplete sweep has not acknowledged it.
    pub(super) fn repeat_sweep(&mut self, group_index: u32) {
        self.cold.sweeps.running.entry(group_index).and_modify(|sweep| sweep.is_outdated = true);
    }

    /// Does one step of each sweep.
    pub(super) fn advance_sweeps(&mut self) -> Option<usize> {
        let keyspaces = self.keyspaces.iter_resident();
        let group_indexes = Vec::from_iter(keyspaces.flat_map(|keyspace| self.list_unswept_groups(keyspace)));
        self.cold.sweeps.running.retain(|index, _| group_indexes.contains(index));
        let costs = group_indexes.into_iter().filter_map(|index| self.advance_sweep(index));
        costs.reduce(|total, cost| total + cost)
    }

    fn advance_sweep(&mut self, group_index: u32) -> Option<usize> {
        let is_paused =
            self.cold.is_over_threshold() && self.count_swept_keys(group_index) >= self.get_sweep_event_limit();
        let keyspace_index = self.observers.feeds.get_feed(group_index).keyspace_index;
        let keyspace = &self.keyspaces[keyspace_index];
        if is_paused || keyspace.cold.requests.borrow().count_trigger_loads() >= WINDOW_KEY_COUNT {
            return None;
        }
        let trigger =
            &self.schema.get_triggers()[self.schema.get_groups()[group_index as usize].trigger_index as usize];
        let sweep = self.cold.sweeps.running.entry(group_index).or_insert_with(|| {
            self.maintenance.await_race(trigger.index);
            Sweep::new(keyspace, trigger.clone(), group_index)
        });
        let Poll::Ready(name) = sweep.names.poll_item(&self.cold.jobs) else {
            if sweep.names.has_failed() && self.cold.jobs.get_damage().is_none() {
                self.cold.sweeps.running.remove(&group_index);
            }
            return None;
        };
        if let Some(name) = name {
            if !self.observers.decisions.has_lost_race(trigger, &name) {
                keyspace.request_load(&name, LoadPriority::Background);
            }
            return Some(REQUEST_COST);
        }
        let requests = keyspace.cold.requests.borrow();
        if requests.has_trigger_loads_before(*sweep.load_cutoff.get_or_insert(requests.get_cutoff())) {
            return None;
        }
        drop(requests);
        if self.cold.sweeps.running.remove(&group_index).is_some_and(|sweep| !sweep.is_outdated) {
            self.complete_sweep(keyspace_index, group_index);
        }
        Some(REQUEST_COST)
    }

    fn complete_sweep(&mut self, keyspace_index: usize, group_index: u32) {
        let (keyspace, complete) = (&mut self.keyspaces[keyspace_index], &mut self.cold.sweeps.complete);
        complete.insert(group_index);
        let counted_groups = keyspace.list_uncounted_groups().into_iter().take_while(|index| complete.remove(index));
        keyspace.cold.totals.swept_group_count += counted_groups.count();
    }
}
