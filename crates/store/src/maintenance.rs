//! Finality, and the work that is deferred so that no call stalls: freezing, backfilling, ranking and freeing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::BitOr;

use latchdb_command::Timestamp;
use latchdb_lattice::{Lattice, LatticeType, Releaser, Value};
use latchdb_schema::Trigger;

use crate::feed::Events;
use crate::finality::decision::RaceWait;
use crate::keyspace::cell::{Cell, RELEASE_COST};
use crate::keyspace::{Keyspace, Keyspaces, get_cell_index};
use crate::ranked::ScoreIndex;
use crate::table::{EntryId, KeyTable, Slab};
use crate::{Epoch, STEP_BUDGET, Store};

const FINALIZE_COST: usize = 100;
const BACKFILL_COST: usize = 10;
const EVENT_COST: usize = 100;
const CELL_RELEASE_COST: usize = 20;
/// The cost of one step on a large value, or of freeing one block.
const LARGE_STEP_COST: usize = STEP_BUDGET / 3;

/// A final slot array, whose timestamps are no longer needed. A final tally keeps its events, to recognize redeliveries.
struct Freeze {
    keyspace_index: usize,
    cell_index: u32,
}

/// The evaluation of a new trigger on existing keys. A key that changes meanwhile is evaluated by its writer.
struct Backfill {
    trigger_index: u32,
    cursor: EntryId,
}

/// The memory of a retired keyspace.
#[derive(Default)]
struct Garbage {
    table: KeyTable,
    cells: Slab<Cell>,
    events: Vec<Events>,
    scores: Option<Box<ScoreIndex>>,
}

#[derive(Default)]
pub struct Maintenance {
    freezes: VecDeque<Freeze>,
    backfills: VecDeque<Backfill>,
    /// The triggers that were evaluated on existing keys or on a snapshot, until a race among those keys is decided.
    backfilled_triggers: BTreeMap<u32, RaceWait>,
    /// The indexes of the retired keyspaces that still hold their keys, because a scan may need them.
    retired_keyspaces: Vec<usize>,
    /// The indexes of the keyspaces with a `ScoreIndex`.
    pub ranked_keyspaces: Vec<usize>,
    /// The indexes of the keyspaces that accept no new key. See `Store::limit_ranked_memory`.
    pub full_keyspaces: BTreeSet<usize>,
    garbage: Vec<Garbage>,
    releaser: Releaser,
}

impl Maintenance {
    pub fn add_backfill(&mut self, trigger_index: u32) {
        self.backfills.push_back(Backfill { trigger_index, cursor: 0 });
        self.await_race(trigger_index);
    }

    /// Records that existing keys may enter the race of the trigger, if it has one.
    pub fn await_race(&mut self, trigger_index: u32) {
        self.backfilled_triggers.insert(trigger_index, RaceWait::Evaluating);
    }

    /// Ends the evaluation of a trigger that has lost its last group, and frees `events`.
    pub fn release_trigger(&mut self, trigger_index: u32, events: Option<Events>) {
        self.backfills.retain(|backfill| backfill.trigger_index != trigger_index);
        self.backfilled_triggers.remove(&trigger_index);
        let build_garbage = |events| Garbage { events: vec![events], ..Garbage::default() };
        self.garbage.extend(events.filter(|events| events.get_table().get_key_count() > 0).map(build_garbage));
    }

    pub fn release_value(&mut self, value: Value) {
        self.releaser.push(value);
    }

    pub fn add_retired_keyspace(&mut self, keyspace_index: usize) {
        self.retired_keyspaces.push(keyspace_index);
    }

    pub fn is_race_awaited(&self, trigger_index: u32) -> bool {
        self.backfilled_triggers.contains_key(&trigger_index)
    }

    pub fn is_backfilling(&self, trigger_index: u32) -> bool {
        self.backfills.iter().any(|backfill| backfill.trigger_index == trigger_index)
    }
}

impl Store {
    /// Raises the finality watermarks. `regional` is indexed by `RegionId`. A closed key is final once the watermark of
    /// its scope reaches its close timestamp.
    ///
    /// Queries see the result at once. If many keys become final, `run_maintenance` reports the rest of them to their
    /// watches and feeds.
    pub fn advance_finality(&mut self, global: Timestamp, regional: &[Timestamp]) {
        self.gate.advance_watermarks(global, regional);
        self.assign_watermarks();
        let mut budget = STEP_BUDGET;
        self.finalize_keys(&mut budget);
        self.decide_proposals(&mut budget);
    }

    /// Lets the keys of the catalog keyspace become final up to `watermark`, even beyond the global watermark. It takes
    /// effect with the next `advance_finality`.
    pub fn advance_catalog_finality(&mut self, watermark: Timestamp) {
        self.gate.advance_catalog_watermark(watermark);
    }

    /// Returns the newest timestamp that finality has to pass for some answer to be decided, or 0.
    pub fn get_awaited_timestamp(&self) -> Timestamp {
        let keyspaces = self.observers.closing_keyspaces.iter().map(|&index| &self.keyspaces[index as usize]);
        let newest_keys = keyspaces.filter_map(|keyspace| keyspace.closed_keys.last());
        newest_keys
            .map(|&(close_timestamp, _)| close_timestamp)
            .chain(self.observers.decisions.find_awaited_timestamp())
            .chain(self.find_awaited_sweep_timestamp())
            .max()
            .unwrap_or(0)
    }

    /// Returns a value that a join changes if it fires a trigger, or raises `get_awaited_timestamp` by closing a key.
    pub fn get_answer_version(&self) -> (u64, Timestamp) {
        (self.observers.feeds.get_new_event_count(), self.get_awaited_timestamp())
    }

    /// Does at most about 300 microseconds of deferred work. Returns whether more remains.
    pub fn run_maintenance(&mut self) -> bool {
        self.forget_decided_backfills();
        let mut budget = STEP_BUDGET;
        let tasks = [
            Store::advance_cold_tier,
            Store::build_ranking,
            Store::index_standings,
            Store::advance_score_backfills,
            Store::backfill_feed,
            Store::freeze_slots,
            Store::release_garbage,
        ];
        // Each task does one step in turn, and returns its cost or `None` if it has no work.
        while budget > 0 {
            self.finalize_keys(&mut budget);
            self.decide_proposals(&mut budget);
            let costs = tasks.iter().filter_map(|run_task| run_task(self));
            match costs.reduce(|total, cost| total + cost) {
                Some(cost) => budget = budget.saturating_sub(cost),
                None => return budget == 0,
            }
        }
        true
    }

    fn forget_decided_backfills(&mut self) {
        let mut trigger_indexes = std::mem::take(&mut self.maintenance.backfilled_triggers);
        trigger_indexes.retain(|&index, wait| {
            let trigger = &self.schema.get_triggers()[index as usize];
            let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
            let is_evaluating = matches!(wait, RaceWait::Evaluating)
                && (self.maintenance.is_backfilling(index) || keyspace.has_unevaluated_keys());
            trigger.winner_count.is_some()
                && !keyspace.is_retired()
                && (is_evaluating || self.observers.decisions.advance_race_wait(trigger, keyspace.watermark, wait))
        });
        self.maintenance.backfilled_triggers = trigger_indexes;
    }

    fn finalize_keys(&mut self, budget: &mut usize) {
        let indexes = &mut self.observers.closing_keyspaces;
        indexes.retain(|&index| !self.keyspaces[index as usize].closed_keys.is_empty());
        debug_assert!(
            self.keyspaces
                .iter_resident()
                .all(|keyspace| keyspace.closed_keys.is_empty() || indexes.contains(&keyspace.index)),
            "a keyspace has gained closed_keys without report_closed_keys"
        );
        for keyspace_index in Vec::from_iter(indexes.iter().map(|&index| index as usize)) {
            while *budget > 0
                && !self.keyspaces[keyspace_index].is_retired()
                && let Some(id) = self.keyspaces[keyspace_index].find_unprocessed_key()
            {
                self.keyspaces[keyspace_index].closed_keys.pop_first();
                let keyspace = &self.keyspaces[keyspace_index];
                let entry = keyspace.table.get_entry(id);
                keyspace.notify_observers(&self.keyspaces.hash_name(entry.name), id, &mut self.observers);
                if matches!(keyspace.get_type(), LatticeType::Slots { .. }) {
                    self.maintenance.freezes.push_back(Freeze { keyspace_index, cell_index: get_cell_index(entry) });
                }
                *budget = budget.saturating_sub(FINALIZE_COST);
            }
        }
    }

    fn build_ranking(&mut self) -> Option<usize> {
        self.rankings.build_next(&mut self.observers.watches).then_some(LARGE_STEP_COST)
    }

    fn index_standings(&mut self) -> Option<usize> {
        self.backfill_standings().then_some(LARGE_STEP_COST)
    }

    fn freeze_slots(&mut self) -> Option<usize> {
        let Freeze { keyspace_index, cell_index } = self.maintenance.freezes.pop_front()?;
        let keyspace = &mut self.keyspaces[keyspace_index];
        let mut cost = FINALIZE_COST;
        // The key may have been evicted, and its cell reused.
        if keyspace.cells.get(cell_index).is_some_and(|cell| cell.is_final(keyspace.watermark))
            && keyspace.cold.get_residency(cell_index).is_complete()
            && let LatticeType::Slots { slot_count } = keyspace.definition.lattice_type
            && let Value::Slots(slots) = &mut keyspace.get_verified_cell_mut(cell_index).value
        {
            let old_heap_bytes = slots.get_heap_size();
            slots.freeze(slot_count);
            let heap_bytes = slots.get_heap_size();
            keyspace.heap_bytes = keyspace.heap_bytes + heap_bytes - old_heap_bytes;
            keyspace.update_checksum(cell_index);
            cost += old_heap_bytes.min(LARGE_STEP_COST);
        }
        Some(cost)
    }

    fn backfill_feed(&mut self) -> Option<usize> {
        let Backfill { trigger_index, cursor } = self.maintenance.backfills.front_mut()?;
        let trigger = &self.schema.get_triggers()[*trigger_index as usize];
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
        let mut budget = LARGE_STEP_COST;
        let is_finished = keyspace.is_retired()
            || keyspace.table.visit_entries(cursor, 0..Epoch::MAX, &mut budget, |id, entry| {
                if !keyspace.get_residency(entry).is_complete() {
                    keyspace.notify_observers(&self.keyspaces.hash_name(entry.name), id, &mut self.observers);
                    return EVENT_COST;
                }
                if !keyspace.meets_condition(
                    trigger,
                    entry.name,
                    &keyspace.read_entry(entry),
                    &self.observers.decisions,
                ) {
                    return BACKFILL_COST;
                }
                self.observers.fire_trigger(trigger, self.keyspaces.hash_name(entry.name));
                EVENT_COST
            });
        self.maintenance.backfills.pop_front_if(|_| is_finished);
        Some(LARGE_STEP_COST - budget + 1)
    }

    /// Whether no cursor refers to the entries of the keyspace or of its feeds.
    fn can_compact_tables(&self, keyspace_index: usize) -> bool {
        let keyspace = &self.keyspaces[keyspace_index];
        let is_backfilling = |trigger: &Trigger| self.maintenance.is_backfilling(trigger.index);
        !(self.observers.scans.is_walking(keyspace)
            || keyspace.triggers.iter().any(is_backfilling)
            || keyspace.definition.is_ranked
            || keyspace.definition.moved_to.is_some())
    }

    /// Calls `KeyTable::begin_compaction` for the keyspace and its feeds. Returns whether `compact_tables` has work.
    pub(crate) fn begin_compactions(&mut self, keyspace_index: usize, divisor: usize) -> bool {
        if !self.can_compact_tables(keyspace_index) {
            return false;
        }
        let keyspace = &mut self.keyspaces[keyspace_index];
        let has_work = keyspace.table.begin_compaction(divisor);
        let event_tables = keyspace
            .iter_stored_triggers()
            .map(|trigger| self.observers.feeds.begin_compaction(trigger.index, divisor));
        event_tables.fold(has_work, BitOr::bitor)
    }

    /// Frees some memory of evicted keys. Returns `false` if that is finished, or has to be resumed later.
    pub(crate) fn compact_tables(&mut self, keyspace_index: usize) -> bool {
        if !self.can_compact_tables(keyspace_index) {
            return false;
        }
        let (hasher, keyspace) = (&self.keyspaces.get_hasher().clone(), &mut self.keyspaces[keyspace_index]);
        let (feeds, mut budget) = (&mut self.observers.feeds, LARGE_STEP_COST);
        keyspace.cold.table_generation += 1;
        !(keyspace.advance_compaction(hasher, &mut budget)
            && keyspace
                .iter_stored_triggers()
                .all(|trigger| feeds.advance_compaction(trigger.index, hasher, &mut budget)))
    }

    fn release_garbage(&mut self) -> Option<usize> {
        self.collect_retired_keyspaces();
        if self.maintenance.releaser.poll() {
            return Some(RELEASE_COST);
        }
        let garbage = self.maintenance.garbage.last_mut()?;
        if let Some(cell) = garbage.cells.pop() {
            self.maintenance.releaser.push(cell.value);
            return Some(CELL_RELEASE_COST);
        }
        if garbage.scores.as_ref().is_some_and(|scores| scores.release_segment()) {
            return Some(RELEASE_COST);
        }
        if !(garbage.table.release_block() || garbage.events.iter_mut().any(Events::release_part)) {
            self.maintenance.garbage.pop();
        }
        Some(LARGE_STEP_COST)
    }

    /// Turns the retired keyspaces that no scan needs into garbage.
    pub(crate) fn collect_retired_keyspaces(&mut self) {
        self.maintenance.retired_keyspaces.retain(|&keyspace_index| {
            if self.observers.scans.is_keyspace_needed(&self.keyspaces[keyspace_index]) {
                return true;
            }
            let Keyspace { table, cells, triggers, dropped, cold, scores, .. } =
                self.keyspaces.evict_keyspace(keyspace_index);
            self.cold.discard_files(cold.files);
            let events: Vec<_> = triggers
                .iter()
                .chain(&dropped.triggers)
                .map(|trigger| self.observers.feeds.take_events(trigger.index))
                .collect();
            if events.iter().map(Events::get_table).chain([&table]).any(|table| table.get_key_count() > 0) {
                self.maintenance.garbage.push(Garbage { table, cells, events, scores });
            }
            false
        });
    }
}
