//! The index of the scores of a keyspace with `ranked = true`. It is local to a replica, and no file has it.
//!
//! **The indexed score of a key is an exact score that the key has had here.** If memory lacks the exact score, the index *holds*
//! the previous one. A change of such a key requests its load, and a query waits for the loads that precede it. The index refers to
//! table entries, so in a ranked keyspace every key keeps its entry, and the table is never compacted.

mod backfill;
mod capped;
mod memory_limit;
mod segment;
mod tree;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::MutexGuard;

use latchdb_lattice::{DeferredIndex, LatticeType};
use latchdb_schema::{SealState, Trigger};

use self::backfill::Backfill;
use self::capped::CappedItems;
pub use self::memory_limit::RANKED_MEMORY_FULL;
use self::tree::ItemChange;
pub use self::tree::{Item, ScoreTree};
use crate::Store;
use crate::cold::LoadPriority;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Residency, Summary, Target, get_cell_index};
use crate::table::{Candidate, Entry, EntryId, HashedName};

/// About the memory of an element of `ScoreIndex::held_scores`.
const HELD_SCORE_BYTES: usize = 24;

pub struct ScoreIndex {
    tree: DeferredIndex<ScoreTree>,
    item_count: usize,
    capped_items: CappedItems,
    held_scores: BTreeMap<EntryId, i64>,
    backfill: Backfill,
}

impl ScoreIndex {
    fn new(cap: i64, backfill: Backfill) -> ScoreIndex {
        let (tree, held_scores) = Default::default();
        ScoreIndex { tree, item_count: 0, capped_items: CappedItems::new(cap), held_scores, backfill }
    }

    /// Drop the result before the next call.
    pub fn get_tree(&self) -> MutexGuard<'_, ScoreTree> {
        self.tree.lock_index()
    }

    /// Does what `ScoreTree::visit_items` does, as if each score were clamped to `progress_cap`.
    pub fn visit_clamped_items(
        &self,
        start: Item,
        is_descending: bool,
        mut visit: impl FnMut(Item) -> ControlFlow<()>,
    ) {
        let (cap, mut flow) = (self.capped_items.get_cap(), ControlFlow::Continue(()));
        let mut record_flow = |item| {
            flow = visit(item);
            flow
        };
        if is_descending {
            self.capped_items.get_tree().visit_items(start, true, &mut record_flow);
            if flow.is_continue() {
                self.get_tree().visit_items(start.min(Item::new(cap - 1, u16::MAX, EntryId::MAX)), true, visit);
            }
        } else {
            let visit_below_cap =
                |item: Item| if item.get_score() < cap { record_flow(item) } else { ControlFlow::Break(()) };
            self.get_tree().visit_items(start, false, visit_below_cap);
            if flow.is_continue() {
                self.capped_items.get_tree().visit_items(start, false, visit);
            }
        }
    }

    /// Frees one segment, and returns whether there was one. The index may only be dropped afterwards.
    pub fn release_segment(&self) -> bool {
        self.get_tree().release_segment() || self.capped_items.get_tree().release_segment()
    }

    /// `old_item` must be in the tree, and `item` must not.
    #[inline(always)]
    fn replace_item(&mut self, old_item: Option<Item>, item: Option<Item>) {
        self.item_count = self.item_count + usize::from(item.is_some()) - usize::from(old_item.is_some());
        old_item.inspect(|&item| self.tree.push_change(ItemChange::new(item, false)));
        item.inspect(|&item| self.tree.push_change(ItemChange::new(item, true)));
        self.capped_items.replace_item(old_item, item);
    }

    pub fn get_memory_bytes(&self) -> usize {
        ScoreTree::estimate_memory_bytes(self.item_count + self.capped_items.get_item_count())
            + self.held_scores.len() * HELD_SCORE_BYTES
    }
}

/// The entry of a key before a change, and its indexed score.
#[derive(Clone, Copy)]
pub struct IndexedScore(Option<(EntryId, i64)>);

/// Whether a step can change the value of a key, or only how much of it is in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScoreChange {
    Possible,
    Impossible,
}

/// Returns the score of `cell`, or `None` if the key has no rank. A total of 0 equals that of an unwritten key.
pub fn get_score(lattice_type: &LatticeType, cell: &Cell) -> Option<i64> {
    cell.value.get_number(lattice_type).filter(|&score| score != 0 || *lattice_type == LatticeType::Max)
}

/// Returns the bits of a name's hash that order equal scores.
pub fn get_order_hash(key: HashedName<'_>) -> u16 {
    (key.hash >> 48) as u16
}

impl Keyspace {
    /// Returns `None` if memory lacks the exact score, and `Some(None)` if the key has no rank.
    #[inline(always)]
    pub fn find_exact_score(&self, entry: Entry<'_>) -> Option<Option<i64>> {
        let cell = self.read_entry(entry);
        match self.get_residency(entry) {
            Residency::Unstored | Residency::Stored => Some(get_score(self.get_type(), &cell)),
            Residency::Stub(Summary::Tally { total }) => {
                let (lowest, highest) = self.compute_total_range(&cell, total).into_inner();
                (lowest == highest).then_some(Some(lowest).filter(|&score| score != 0))
            }
            Residency::Stub(Summary::Closed { .. } | Summary::Members) | Residency::Unknown => None,
        }
    }

    /// Returns the score of `key` in the index, if it has one.
    fn find_indexed_score(&self, key: HashedName<'_>) -> Option<i64> {
        self.read_indexed_score(&self.build_target(key)).0.map(|(_, score)| score)
    }

    pub fn build_target<'a>(&self, key: HashedName<'a>) -> Target<'a> {
        Target { keyspace_index: self.index, key, candidate: Candidate::NONE }
    }

    #[inline(never)]
    fn read_indexed_score(&self, target: &Target<'_>) -> IndexedScore {
        let find_score = |(id, entry)| {
            let index = self.scores.as_ref().filter(|index| index.backfill.has_passed(id))?;
            Some((id, index.held_scores.get(&id).copied().or_else(|| self.find_exact_score(entry)?)?))
        };
        IndexedScore(self.find_entry(target).and_then(find_score))
    }

    /// Runs `modify_key`, and updates the index. Every change to the value or the residency of a key runs in exactly one call.
    #[inline(always)]
    pub fn track_score<T>(
        &mut self,
        target: &Target<'_>,
        change: ScoreChange,
        modify_key: impl FnOnce(&mut Keyspace) -> T,
    ) -> T {
        let previous = self.scores.is_some().then(|| self.read_indexed_score(target));
        let result = modify_key(self);
        if let Some(previous) = previous {
            self.update_score(target, previous, change);
        }
        result
    }

    /// Does what `track_score` does, for a `modify_cell` that verifies and changes only the cell of `target`. That is faster if the
    /// whole value is in memory.
    #[inline(always)]
    pub fn track_cell_score(&mut self, target: &Target<'_>, modify_cell: impl FnOnce(&mut Keyspace)) {
        let previous = self.scores.is_some().then(|| {
            self.find_resident_cell(target).map_or_else(
                || Err(self.read_indexed_score(target)),
                |(id, cell_index)| Ok((id, cell_index, get_score(self.get_type(), &self.cells[cell_index]))),
            )
        });
        modify_cell(self);
        match previous {
            None => {}
            Some(Ok((id, cell_index, old_score))) => self.update_cell_score(target, id, cell_index, old_score),
            Some(Err(previous)) => self.update_score(target, previous, ScoreChange::Possible),
        }
    }

    /// Returns the entry and the cell of `target`, if that cell has the indexed score.
    #[inline(never)]
    fn find_resident_cell(&self, target: &Target<'_>) -> Option<(EntryId, u32)> {
        let ((id, entry), index) = (self.find_entry(target)?, self.scores.as_ref()?);
        (self.get_residency(entry).is_complete()
            && index.backfill.has_passed(id)
            && !index.held_scores.contains_key(&id))
        .then(|| (id, get_cell_index(entry)))
    }

    #[inline(never)]
    fn update_cell_score(&mut self, target: &Target<'_>, id: EntryId, cell_index: u32, old_score: Option<i64>) {
        let score = get_score(self.get_type(), &self.cells[cell_index]);
        if let Some(index) = self.scores.as_mut().filter(|_| score != old_score) {
            let build_item = |score| Item::new(score, get_order_hash(target.key), id);
            index.replace_item(old_score.map(build_item), score.map(build_item));
        }
    }

    #[inline(never)]
    fn update_score(&mut self, target: &Target<'_>, IndexedScore(previous): IndexedScore, change: ScoreChange) {
        let found = self.find_entry(target).map(|(id, entry)| (id, self.find_exact_score(entry)));
        if matches!(found, Some((_, None))) && change == ScoreChange::Possible {
            self.request_load(target.key.name, LoadPriority::Request);
        }
        let Some(index) = &mut self.scores else { return };
        if let Some((id, _)) = previous.filter(|_| !index.held_scores.is_empty()) {
            index.held_scores.remove(&id);
        }
        let current = found.filter(|&(id, _)| index.backfill.has_passed(id)).and_then(|(id, exact_score)| {
            let hold_score = || previous.map(|(_, score)| *index.held_scores.entry(id).or_insert(score));
            Some((id, exact_score.unwrap_or_else(hold_score)?))
        });
        if current != previous {
            let build_item = |(id, score)| Item::new(score, get_order_hash(target.key), id);
            index.replace_item(previous.map(build_item), current.map(build_item));
        }
    }

    /// Returns the rank that `trigger` gives a key with `score`, or `None` if it has not fired for such a key here.
    ///
    /// The ranks can reach a replica before the last updates of their keyspace.
    pub fn find_trigger_rank(&self, trigger: &Trigger, score: Option<i64>) -> Option<u32> {
        trigger.find_rank(score?).filter(|_| self.definition.seal_state == SealState::Sealed)
    }

    /// Returns whether a stub fires `trigger`, or `None` if only its value can tell.
    pub fn evaluate_stub_rank(&self, trigger: &Trigger, cell: &Cell, summary: Summary) -> Option<bool> {
        let (lowest, highest) = match summary {
            Summary::Tally { total } => self.compute_total_range(cell, total).into_inner(),
            Summary::Closed { .. } | Summary::Members => (i64::MIN, i64::MAX),
        };
        let can_fire = highest != 0 && self.find_trigger_rank(trigger, Some(highest)).is_some();
        (!can_fire || lowest == highest).then_some(can_fire)
    }

    /// Returns the rank of `key`, which has fired `trigger`. Returns `None` while the key is being loaded.
    pub fn find_event_rank(&self, trigger: &Trigger, key: HashedName<'_>) -> Option<u32> {
        let exact_score = self.table.find_entry(key).and_then(|(_, entry)| self.find_exact_score(entry)?);
        let score = exact_score.or_else(|| self.find_indexed_score(key));
        if score.is_none() {
            self.request_load(key.name, LoadPriority::Request);
        }
        self.find_trigger_rank(trigger, score)
    }
}

impl Store {
    /// Follows the `DecideRanks` of the trigger `name`, and evaluates that trigger on every key.
    pub(crate) fn announce_ranks(&mut self, name: &str) {
        let trigger = self.schema.find_trigger(name).expect("the ranks of the trigger were decided");
        let keyspace = &mut self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
        if let Some(copy) = keyspace.triggers.iter_mut().find(|copy| copy.index == trigger.index) {
            copy.clone_from(trigger);
            self.maintenance.add_backfill(trigger.index);
            self.observers.watches.trigger_feeds(trigger.index);
        }
    }

    /// Returns the position of the event of `name`: its position in a race, or its rank. See `Keyspace::find_event_rank`.
    pub(crate) fn find_event_position(&self, trigger: &Trigger, keyspace: &Keyspace, name: &[u8]) -> Option<u32> {
        match trigger.get_max_rank() {
            Some(_) => keyspace.find_event_rank(trigger, self.keyspaces.hash_name(name)),
            None => self.observers.decisions.find_position(trigger, name),
        }
    }
}
