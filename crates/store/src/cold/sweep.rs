//! Loads the cold keys that have an event for a new consumer group. Loading a key fires its events.
//!
//! Each group has a sweep of its own. Pending events take memory, so while memory is short, a sweep advances only as its
//! group acknowledges them. The groups of a trigger share its events, so the sweep of one also adds to the backlog of
//! another. Eviction may therefore **defer** the events of a group whose sweep is incomplete, which repeats that sweep.
//!
//! A restore, a repair and a move bring the keys that their source has not swept yet too. If they do not fit, eviction
//! **reopens** their sweeps. So it does for the keys whose outcome waits for finality, as during the outage of a region. The
//! sweep leaves those on disk while memory is short, and is repeated once the first of them is final. The backlog of a
//! consumer that is absent or slow moves to disk in the same way.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use latchdb_command::Timestamp;
use latchdb_schema::{SealState, Trigger};

use super::{ColdScan, LoadPriority, Record, Series};
use crate::Store;
use crate::finality::outcome::is_firing_when_sealed;
use crate::keyspace::Keyspace;

/// Limits the loads that the sweeps of a keyspace have requested. It is also the lowest limit of a group's pending events.
const WINDOW_KEY_COUNT: usize = 1024;
/// About the memory of a pending event with its stub.
const EVENT_BYTES: u64 = 160;
/// The backlog of a consumer moves to disk from this share of the install ceiling on, which is 73% of the memory limit.
const BACKLOG_CEILING_PERCENT: u64 = 83;
/// The cost of one request, in units of `STEP_BUDGET`.
const REQUEST_COST: usize = 100;
/// The finality of a keyspace counts as stalled once its watermark is this far behind the clock.
const FINALITY_STALL_TIMEOUT: Timestamp = 2_000_000;
/// A part of a group counts as starved for this long after its consumer has found no pending event.
const STARVATION_TIMEOUT: Timestamp = 1_000_000;
/// While no sweep is due, the keyspaces are searched for one once in this interval, and after each new group or flush.
const SEARCH_INTERVAL: Timestamp = 100_000;

struct Sweep {
    /// Each with the result of `compute_firing_timestamp`.
    names: ColdScan<(Vec<u8>, Timestamp)>,
    /// Once `names` is exhausted, the cutoff of the loads that it has requested.
    load_cutoff: Option<u64>,
    /// The lowest firing timestamp of the keys that the sweep has skipped, or that were evicted with an unacknowledged event
    /// of the group after `names` was created.
    repeat_at: Option<Timestamp>,
    /// Whether nothing is left to do until finality reaches `repeat_at`.
    is_scanned: bool,
    /// The wall clock time until which a part of the group is starved.
    starved_until: Cell<Timestamp>,
}

/// Returns the timestamp that finality must reach before a key with `close_timestamp` can fire `trigger`, or 0.
fn compute_firing_timestamp(trigger: &Trigger, close_timestamp: Option<Timestamp>) -> Timestamp {
    close_timestamp.filter(|_| trigger.condition.is_outcome()).unwrap_or(0)
}

/// The collections are indexed by group.
#[derive(Default)]
pub struct Sweeps {
    running: BTreeMap<u32, Sweep>,
    /// The complete sweeps that `SeriesTotals::swept_group_count` cannot count, because an earlier one is incomplete.
    complete: BTreeSet<u32>,
    /// The wall clock time at which eviction first deferred an event of each incomplete sweep.
    deferred_at: BTreeMap<u32, Timestamp>,
    /// The group count and the `SEARCH_INTERVAL` of the last search, if that has found no incomplete sweep.
    searched_at: Option<(usize, Timestamp)>,
}

impl Sweep {
    fn new(keyspace: &Keyspace, trigger: Trigger, group_index: u32) -> Sweep {
        let select_names = move |series: &Series, records: Vec<Record>| {
            let mut names = Vec::new();
            for record in records.into_iter().filter(|record| !record.group_indexes.contains(&group_index)) {
                let cell = series.decode_cell(&record)?;
                if is_firing_when_sealed(&series.definition, &trigger, &cell) {
                    names.push((record.name, compute_firing_timestamp(&trigger, cell.get_close_timestamp())));
                }
            }
            Ok(names)
        };
        let names = ColdScan::new([Series::new(keyspace)], 0, select_names).summarize_split_maps();
        Sweep { names, load_cutoff: None, repeat_at: None, is_scanned: false, starved_until: Cell::new(0) }
    }

    fn schedule_repetition(&mut self, firing_timestamp: Timestamp) {
        self.repeat_at = Some(self.repeat_at.map_or(firing_timestamp, |timestamp| timestamp.min(firing_timestamp)));
    }

    fn is_awaiting_finality(&self, keyspace: &Keyspace) -> bool {
        self.is_scanned && self.repeat_at.is_some_and(|timestamp| !keyspace.is_timestamp_final(timestamp))
    }
}

impl Keyspace {
    fn is_timestamp_final(&self, timestamp: Timestamp) -> bool {
        timestamp <= self.watermark || self.definition.seal_state == SealState::Sealed
    }

    /// Returns the groups in the order in which `SeriesTotals::swept_group_count` counts them.
    fn list_groups(&self) -> Vec<u32> {
        let mut indexes = Vec::from_iter(self.iter_stored_groups());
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
        match self.get_seal_state() == SealState::Sealing {
            _ if self.triggers.is_empty() || self.is_retired() => 0,
            true => self.table.get_key_count(),
            false => self.closed_keys.len() as u64,
        }
    }

    /// Whether a cold key may have fired an event that the feeds lack.
    pub fn has_unevaluated_keys(&self) -> bool {
        !self.list_uncounted_groups().is_empty()
            || self.has_unranked_keys()
            || self.cold.requests.borrow().has_trigger_loads_before(u64::MAX)
    }

    /// Whether a trigger with `rank_at_most` has yet to see the keys that left memory before the keyspace was ranked. A sweep
    /// can precede the ranks, so only the backfill of the scores loads them, which this call starts.
    pub fn has_unranked_keys(&self) -> bool {
        self.definition.seal_state == SealState::Sealed
            && self.triggers.iter().any(|trigger| trigger.get_max_rank().is_some())
            && self.find_complete_scores().is_none()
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

    /// Whether the sweep of the group is incomplete, but can add no event before finality advances.
    pub(crate) fn is_sweep_awaiting_finality(&self, keyspace: &Keyspace, group_index: u32) -> bool {
        self.cold.sweeps.running.get(&group_index).is_some_and(|sweep| sweep.is_awaiting_finality(keyspace))
    }

    /// Returns the newest timestamp whose finality a sweep waits for.
    pub(crate) fn find_awaited_sweep_timestamp(&self) -> Option<Timestamp> {
        self.cold.sweeps.running.values().filter_map(|sweep| sweep.repeat_at).max()
    }

    fn get_group_keyspace(&self, group_index: u32) -> &Keyspace {
        &self.keyspaces[self.observers.feeds.get_feed(group_index).keyspace_index]
    }

    fn get_group_trigger(&self, group_index: u32) -> &Trigger {
        &self.schema.get_triggers()[self.schema.get_groups()[group_index as usize].trigger_index as usize]
    }

    pub(super) fn has_many_unfired_keys(&self) -> bool {
        self.keyspaces.iter_resident().any(|keyspace| keyspace.count_unfired_keys() >= WINDOW_KEY_COUNT as u64)
    }

    /// Returns the number of keys that pace the group's sweep. Those of a bulk load are not final before its end. Later, a
    /// partition can keep any number of keys from being final, and no acknowledgement would lower it.
    fn count_swept_keys(&self, group_index: u32) -> u64 {
        let keyspace = self.get_group_keyspace(group_index);
        let is_receiving_keys = self.cold.pacing.is_catching_up() || keyspace.lacks_keys;
        let unfired_count = if is_receiving_keys { keyspace.count_unfired_keys() } else { 0 };
        self.count_swept_events(group_index).max(unfired_count)
    }

    /// Returns the number of the group's pending events that can be acknowledged now.
    ///
    /// An open race has none. No key can finish it until its sweep ends, and `first` bounds its events.
    fn count_swept_events(&self, group_index: u32) -> u64 {
        if self.observers.decisions.is_race_open(self.get_group_trigger(group_index)) {
            return 0;
        }
        let inactive = self.inactive_groups.iter().find(|group| group.group_index == group_index);
        let marked_count = inactive.map_or(0, |group| group.marked_keys.len() as u64);
        self.observers.feeds.get_feed(group_index).get_pending_count().saturating_sub(marked_count)
    }

    fn get_sweep_event_limit(&self) -> u64 {
        (self.get_batch_bytes() / EVENT_BYTES).max(WINDOW_KEY_COUNT as u64)
    }

    /// Whether `key_count` is more than the sweep of one group can add.
    fn exceeds_sweep_limit(&self, key_count: u64) -> bool {
        key_count > self.get_sweep_event_limit() + 2 * WINDOW_KEY_COUNT as u64
    }

    /// Whether memory is short, and many keys of the group's keyspace cannot fire its trigger because finality has stalled.
    fn has_stalled_outcomes(&self, group_index: u32) -> bool {
        let keyspace = self.get_group_keyspace(group_index);
        self.can_skip_pending_outcomes(group_index)
            && self.get_group_trigger(group_index).condition.is_outcome()
            && !keyspace.is_timestamp_final(self.wall_clock.saturating_sub(FINALITY_STALL_TIMEOUT))
            && self.exceeds_sweep_limit(keyspace.closed_keys.len() as u64)
    }

    /// The activation of a group needs the keys that are not final in memory, to tell whether it has to wait for them.
    fn can_skip_pending_outcomes(&self, group_index: u32) -> bool {
        self.cold.is_over_threshold() && self.schema.get_groups()[group_index as usize].is_active
    }

    /// Whether the group has more pending events than its own sweep can add, or that many are due with finality.
    fn has_excess_events(&self, group_index: u32) -> bool {
        self.exceeds_sweep_limit(self.count_swept_keys(group_index)) || self.has_stalled_outcomes(group_index)
    }

    /// Whether the events of the group have to move to disk, because nothing else can. Those of a bulk load, and those that wait
    /// for finality, are likely to be acknowledged soon, so they stay up to the install ceiling. `first` bounds those of a race.
    fn must_reopen_sweep(&self, group_index: u32) -> bool {
        let is_transient =
            self.is_bulk_loading(self.get_group_keyspace(group_index)) || self.has_stalled_outcomes(group_index);
        let is_memory_short = match is_transient {
            true => self.cold.would_reach_ceiling(0),
            // A reader that acknowledges nothing gets no deferred event, so a low eviction threshold alone is no reason.
            false => {
                self.cold.memory_bytes >= self.cold.pacing.get_max_install_bytes() / 100 * BACKLOG_CEILING_PERCENT
                    && self.get_group_trigger(group_index).winner_count.is_none()
            }
        };
        is_memory_short
            && self.cold.eviction.is_full_scan()
            && self.schema.get_groups()[group_index as usize].is_active
            && self.has_excess_events(group_index)
    }

    /// Returns the groups of `keyspace` whose events eviction may defer, once it has called `reopen_sweeps`.
    pub(super) fn list_deferrable_groups(&self, keyspace: &Keyspace) -> Vec<u32> {
        let (unswept_groups, mut group_indexes) = (self.list_unswept_groups(keyspace), keyspace.list_groups());
        group_indexes.retain(|index| !keyspace.dropped.group_indexes.contains(index));
        group_indexes.retain(|&index| {
            unswept_groups.contains(&index) && self.has_excess_events(index) || self.must_reopen_sweep(index)
        });
        group_indexes
    }

    /// Makes the sweeps of those of `group_indexes` incomplete for which `must_reopen_sweep` holds.
    pub(super) fn reopen_sweeps(&mut self, keyspace_index: usize, mut group_indexes: Vec<u32>) {
        self.cold.sweeps.searched_at.take_if(|_| self.keyspaces[keyspace_index].count_groups() > 0);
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
    pub(super) fn repeat_sweep(&mut self, group_index: u32, close_timestamp: Option<Timestamp>) {
        let firing_timestamp = compute_firing_timestamp(self.get_group_trigger(group_index), close_timestamp);
        self.cold.sweeps.running.entry(group_index).and_modify(|sweep| sweep.schedule_repetition(firing_timestamp));
        self.cold.sweeps.deferred_at.entry(group_index).or_insert(self.wall_clock);
    }

    /// Returns the time for which the group has had pending events that eviction has moved to disk, or 0.
    pub(crate) fn measure_deferral_age(&self, group_index: u32) -> u64 {
        self.cold.sweeps.deferred_at.get(&group_index).map_or(0, |&time| self.wall_clock.saturating_sub(time))
    }

    /// Does one step of each sweep.
    pub(super) fn advance_sweeps(&mut self) -> Option<usize> {
        let search = Some((self.observers.feeds.get_group_count(), self.wall_clock / SEARCH_INTERVAL));
        if self.cold.sweeps.searched_at == search {
            return None;
        }
        let keyspaces = self.keyspaces.iter_with_cold_files();
        let group_indexes = Vec::from_iter(keyspaces.flat_map(|keyspace| self.list_unswept_groups(keyspace)));
        self.cold.sweeps.searched_at = search.filter(|_| group_indexes.is_empty());
        self.cold.sweeps.running.retain(|index, _| group_indexes.contains(index));
        let costs = group_indexes.into_iter().filter_map(|index| self.advance_sweep(index));
        costs.reduce(|total, cost| total + cost)
    }

    /// Call it when a consumer finds no pending event in its part of the group.
    pub(crate) fn record_starved_part(&self, group_index: u32) {
        if let Some(sweep) = self.cold.sweeps.running.get(&group_index) {
            sweep.starved_until.set(self.wall_clock + STARVATION_TIMEOUT);
        }
    }

    /// Each replica sweeps in another order, so the consumer of another part may never get the events that are pending
    /// here. A starved part therefore lets the sweep pass `exceeds_sweep_limit`, above which eviction defers them.
    fn is_sweep_paused(&self, group_index: u32) -> bool {
        let sweep = self.cold.sweeps.running.get(&group_index);
        let is_starved = sweep.is_some_and(|sweep| self.wall_clock < sweep.starved_until.get());
        let limit = self.get_sweep_event_limit() + if is_starved { 3 * WINDOW_KEY_COUNT as u64 } else { 0 };
        // Otherwise the backlog of an absent consumer would be loaded and evicted forever.
        let was_deferred = self.cold.sweeps.deferred_at.contains_key(&group_index);
        (self.cold.is_over_threshold() || was_deferred) && self.count_swept_keys(group_index) >= limit
    }

    fn advance_sweep(&mut self, group_index: u32) -> Option<usize> {
        let keyspace_index = self.observers.feeds.get_feed(group_index).keyspace_index;
        let keyspace = &self.keyspaces[keyspace_index];
        if keyspace.dropped.group_indexes.contains(&group_index) {
            self.complete_sweep(keyspace_index, group_index);
            return Some(REQUEST_COST);
        }
        if self.is_sweep_paused(group_index)
            || keyspace.lacks_keys
            || keyspace.cold.requests.borrow().count_trigger_loads() >= WINDOW_KEY_COUNT
            || self.is_sweep_awaiting_finality(keyspace, group_index)
        {
            return None;
        }
        let can_skip_keys = self.can_skip_pending_outcomes(group_index);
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
        if let Some((name, firing_timestamp)) = name {
            if can_skip_keys && !keyspace.is_timestamp_final(firing_timestamp) {
                sweep.schedule_repetition(firing_timestamp);
            } else if !self.observers.decisions.has_lost_race(trigger, &name) {
                keyspace.request_load(&name, LoadPriority::Background);
            }
            return Some(REQUEST_COST);
        }
        let requests = keyspace.cold.requests.borrow();
        if requests.has_trigger_loads_before(*sweep.load_cutoff.get_or_insert(requests.get_cutoff())) {
            return None;
        }
        drop(requests);
        sweep.is_scanned = true;
        if !sweep.is_awaiting_finality(keyspace)
            && self.cold.sweeps.running.remove(&group_index).is_some_and(|sweep| sweep.repeat_at.is_none())
        {
            self.complete_sweep(keyspace_index, group_index);
        }
        Some(REQUEST_COST)
    }

    fn complete_sweep(&mut self, keyspace_index: usize, group_index: u32) {
        self.cold.sweeps.deferred_at.remove(&group_index);
        let (keyspace, complete) = (&mut self.keyspaces[keyspace_index], &mut self.cold.sweeps.complete);
        complete.insert(group_index);
        let counted_groups = keyspace.list_uncounted_groups().into_iter().take_while(|index| complete.remove(index));
        keyspace.cold.totals.swept_group_count += counted_groups.count();
    }
}
