//! Which part of each key is in memory. A key's value is the join of its cell and its newest cold record.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use latchdb_disk::ColdFile;
use latchdb_lattice::{LatticeType, MAX_TOTAL, Max, Threshold};
use latchdb_schema::Trigger;

use super::absent_names::AbsentNames;
use super::split_maps::SplitMaps;
use super::{Keyspace, Layout, Observers, Target, get_cell_index};
use crate::cold::{CachedKeys, DeferredIncrements, LoadPriority, LoadRequests, RecentEvents, SeriesTotals};
use crate::finality::decision::Decisions;
use crate::finality::outcome::RoundOutcome;
use crate::keyspace::cell::Cell;
use crate::table::{Entry, HashedName, IndexAllocator, SparseArray};

/// What a stub knows of its cold record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Summary {
    /// An open tally, whose cell has the later events. Those may repeat cold ones. `u32::MAX` means that or more.
    Tally { total: u32 },
    /// A closed key, or one of a sealed keyspace, that has not changed. Its cell has at most a close timestamp.
    Closed { has_conflict: bool },
    /// A split map, open or closed, whose cell has the later events. See `split_maps`.
    Members,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Residency {
    /// The key has no cold record.
    #[default]
    Unstored,
    /// The cell has the whole value, and the key may have a cold record.
    Stored,
    /// The cell has a part of the value. The feeds have all events and acknowledgements of the key.
    Stub(Summary),
    /// The cold record may add anything, and its load is requested.
    Unknown,
}

impl Residency {
    #[inline(always)]
    pub fn is_complete(self) -> bool {
        matches!(self, Residency::Unstored | Residency::Stored)
    }
}

/// What a reader needs to know of a key.
#[derive(Clone, Copy)]
pub enum Requirement {
    Value,
    /// The value, but only if the key is final.
    FinalValue,
    /// Whether the result of `read_summary` has reached this bound.
    Bound(i64),
    /// The exact result of `read_summary`. That of a split map also needs `Store::request_split_totals`.
    Total,
    /// Whether the key is an open tally or a split map, and otherwise its value.
    OpenTally,
    /// Its events and acknowledgements.
    Events,
}

/// The cold data of one keyspace.
#[derive(Default)]
pub struct ColdKeys {
    /// Oldest first. The newest record of a key contains the older ones.
    pub files: Vec<Arc<ColdFile>>,
    /// Whether this process has written any of `files`.
    pub has_new_files: bool,
    pub totals: SeriesTotals,
    /// The seed of `HashedName::hash`.
    pub name_seed: u64,
    pub split_maps: SplitMaps,
    /// The number of table entries that have a record, or that a filter has matched and no load has checked yet.
    pub overlap_count: u64,
    pub requests: RefCell<LoadRequests>,
    pub cached_keys: CachedKeys,
    pub deferred_increments: DeferredIncrements,
    pub recent_events: RecentEvents,
    /// The selection of the running eviction, by cell index, each with the events that its tally has gained since.
    pub selected: BTreeMap<u32, Cell>,
    /// Increases when the entry IDs of the keyspace or of its feeds change.
    pub table_generation: u32,
    /// By cell index.
    pub(super) residencies: SparseArray<Residency>,
    /// A cell that it has not allocated is `Unstored` and at bottom.
    pub(super) cell_indexes: IndexAllocator,
    /// The names of the inline numbers that are `Unknown`.
    pub(super) partial_numbers: BTreeSet<Vec<u8>>,
    /// Names that match a filter and have no record.
    pub absent_names: AbsentNames,
}

impl ColdKeys {
    #[inline(always)]
    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// Returns `false` only if `key` has no record and no deferred increments. Only a load discards those of a key without a
    /// record, and after a restart the filters may no longer match it.
    #[inline(always)]
    pub fn may_contain(&self, key: HashedName<'_>) -> bool {
        self.files.iter().any(|file| file.may_contain(key.hash)) && !self.absent_names.contains_name(key.name)
            || !self.deferred_increments.is_empty() && self.deferred_increments.find_increments(key.name).is_some()
    }

    #[inline(always)]
    pub fn get_residency(&self, cell_index: u32) -> Residency {
        self.residencies.get_element(cell_index)
    }

    pub fn set_residency(&mut self, cell_index: u32, residency: Residency) {
        self.residencies.set_element(cell_index, residency);
    }

    pub fn get_index_bytes(&self) -> usize {
        self.files.iter().map(|file| file.get_memory_bytes()).sum()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_index_bytes()
            + self.residencies.get_memory_bytes()
            + self.requests.borrow().get_memory_bytes()
            + self.absent_names.get_memory_bytes()
            + self.split_maps.get_memory_bytes()
            + self.recent_events.get_memory_bytes()
            + self.deferred_increments.get_memory_bytes() as usize
    }
}

impl Keyspace {
    #[inline(always)]
    pub fn get_residency(&self, entry: Entry<'_>) -> Residency {
        match self.layout {
            _ if !self.cold.has_files() => Residency::Unstored,
            Layout::Cell => self.cold.get_residency(get_cell_index(entry)),
            _ => self.get_number_residency(entry.name),
        }
    }

    /// Returns the number of keys that have no table entry. It is negative while false matches of filters are unchecked.
    pub fn count_evicted_keys(&self) -> i64 {
        self.cold.totals.key_count.wrapping_sub(self.cold.overlap_count) as i64
    }

    /// Returns about the number of keys that are closed and not final.
    pub fn count_closed_keys(&self) -> u64 {
        self.cold.totals.count_closed_keys(self.watermark).saturating_add(self.closed_keys.len() as u64)
    }

    pub fn count_groups(&self) -> usize {
        self.iter_stored_groups().count()
    }

    pub fn get_tally_cap(&self) -> i64 {
        if let LatticeType::Tally { cap: Some(cap) } = *self.get_type() { cap as i64 } else { MAX_TOTAL as i64 }
    }

    /// Returns the possible totals of a tally whose record has `cold_total`.
    pub fn compute_total_range(&self, cell: &Cell, cold_total: u32) -> RangeInclusive<i64> {
        let total = cell.value.get_number(self.get_type()).unwrap_or(0);
        let sum = if cold_total == u32::MAX { i64::MAX } else { total.saturating_add(cold_total.into()) };
        total.max(cold_total.into())..=sum.min(self.get_tally_cap())
    }

    /// Returns whether memory lacks what `requirement` needs. A load is then requested, which triggers the key's watch.
    #[inline(always)]
    pub fn request_if_cold(&self, target: &Target<'_>, requirement: Requirement) -> bool {
        let is_cold = self.cold.has_files() && !self.meets_requirement(target, requirement);
        if is_cold {
            let mut requests = self.cold.requests.borrow_mut();
            requests.add_name(target.key.name, LoadPriority::Request, false);
            if self.is_key_split(target) && !matches!(requirement, Requirement::Total) {
                requests.require_members(target.key.name);
            }
        }
        is_cold
    }

    /// Requests the load of a key that may have fired an event which the feeds lack.
    pub fn request_load(&self, name: &[u8], priority: LoadPriority) {
        self.cold.requests.borrow_mut().add_name(name, priority, true);
    }

    pub fn meets_requirement(&self, target: &Target<'_>, requirement: Requirement) -> bool {
        let Some((_, entry)) = self.find_entry(target) else { return !self.cold.may_contain(target.key) };
        let cell = &self.read_entry(entry);
        match (self.get_residency(entry), requirement) {
            (Residency::Stub(_), Requirement::Events) => true,
            (Residency::Stub(_), Requirement::FinalValue) => !self.is_final(cell),
            (Residency::Stub(Summary::Members), Requirement::OpenTally) => self.can_split_maps(),
            (Residency::Stub(Summary::Members), Requirement::Total) => {
                self.can_split_maps() && self.cold.split_maps.find_map(target.key.name).is_some()
            }
            (Residency::Stub(Summary::Tally { total }), _) => {
                let (lowest, highest) = self.compute_total_range(cell, total).into_inner();
                match requirement {
                    Requirement::Bound(bound) => bound <= lowest || bound > highest,
                    Requirement::Total => lowest == highest,
                    Requirement::OpenTally => true,
                    _ => false,
                }
            }
            (residency, _) => residency.is_complete(),
        }
    }

    /// Does what `read_key` does, but presents the stub of a tally as a `Max` of its lowest possible total, and a split map
    /// as its totals.
    #[inline(always)]
    pub fn read_summary(&self, target: &Target<'_>) -> Cow<'_, Cell> {
        let cell = self.read_key(target);
        if self.cold.has_files()
            && let Some((_, entry)) = self.find_entry(target)
            && let Residency::Stub(Summary::Tally { total }) = self.get_residency(entry)
        {
            return Cow::Owned(Cell::new(Max::new(*self.compute_total_range(&cell, total).start()).into()));
        }
        if let Some(map) = self.cold.split_maps.find_map(target.key.name) {
            let mut summary = cell.copy_close_timestamp();
            summary.value = map.totals.clone();
            return Cow::Owned(summary);
        }
        cell
    }

    /// Returns whether a stub meets the condition of `trigger`, or `None` if only its value can tell.
    fn evaluate_stub(
        &self,
        trigger: &Trigger,
        name: &[u8],
        cell: &Cell,
        summary: Summary,
        decisions: &Decisions,
    ) -> Option<bool> {
        match (summary, trigger.condition.as_threshold()) {
            _ if trigger.get_max_rank().is_some() => self.evaluate_stub_rank(trigger, cell, summary),
            (_, None) => {
                let has_conflict = summary == Summary::Closed { has_conflict: true };
                let outcome = self.is_final(cell).then(|| RoundOutcome::from_conflict(has_conflict));
                let is_met = |has_winner| self.meets_round_condition(trigger, (outcome, has_conflict), || has_winner);
                // Only the value shows whether a ruling names every disputed slot.
                (is_met(false) == is_met(decisions.has_ruling(self, name))).then(|| is_met(false))
            }
            (Summary::Tally { total }, Some(Threshold::AtLeast(bound))) => {
                let (lowest, highest) = self.compute_total_range(cell, total).into_inner();
                (bound <= lowest || bound > highest).then_some(bound <= lowest)
            }
            _ => None,
        }
    }

    /// Keeps the order of an open tally in each race until its record is loaded, since it may have met the condition.
    #[inline(never)]
    pub(super) fn reserve_candidacies(&self, key: &HashedName<'_>, cell: &Cell, observers: &mut Observers) {
        if !matches!(self.get_type(), LatticeType::Tally { .. }) || self.is_final(cell) {
            return;
        }
        for trigger in &self.triggers {
            if observers.decisions.can_enter_race(trigger, key.name) {
                observers.decisions.reserve_candidacy(trigger, key.name, cell);
                self.request_load(key.name, LoadPriority::Request);
            }
        }
    }

    /// Adds the events that a stub is known to have fired, and requests its load if it may have fired others.
    #[inline(never)]
    pub(super) fn fire_stub_events(
        &self,
        key: &HashedName<'_>,
        cell: &Cell,
        summary: Summary,
        observers: &mut Observers,
    ) {
        let (mut needs_value, priority) = match summary {
            // At its cap, a tally drops its events.
            Summary::Tally { total } => {
                let (lowest, highest) = self.compute_total_range(cell, total).into_inner();
                (lowest < highest && highest == self.get_tally_cap() && total != u32::MAX, LoadPriority::Request)
            }
            Summary::Closed { .. } => (false, LoadPriority::Background),
            Summary::Members => (!self.can_split_maps(), LoadPriority::Background),
        };
        for trigger in &self.triggers {
            match self.evaluate_stub(trigger, key.name, cell, summary, &observers.decisions) {
                Some(true) => observers.fire_trigger(trigger, *key),
                Some(false) => {}
                None if observers.feeds.has_event(trigger.index, *key) => {}
                None => {
                    if matches!(summary, Summary::Tally { .. }) {
                        observers.decisions.reserve_candidacy(trigger, key.name, cell);
                    }
                    needs_value = true;
                }
            }
        }
        if needs_value {
            self.request_load(key.name, priority);
        }
    }
}
