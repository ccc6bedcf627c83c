//! Indexes the keys that a keyspace had before it was ranked, and decides when an index is complete.

use std::cell::Cell;
use std::task::Poll;

use latchdb_schema::{Keyspace as Definition, SealState, TopScores};

use super::{Item, ScoreIndex, get_order_hash};
use crate::cold::{ColdScan, Jobs, LoadPriority, Record, Series};
use crate::keyspace::{Keyspace, Keyspaces};
use crate::table::{EntryId, NameHasher};
use crate::{Epoch, STEP_BUDGET, Store};

/// The cost of indexing or requesting one key, in units of `STEP_BUDGET`.
const KEY_COST: usize = 100;
const STEP_COST: usize = STEP_BUDGET / 3;
/// Limits the loads that a backfill has requested.
const WINDOW_KEY_COUNT: usize = 1024;

#[derive(Default)]
pub struct Backfill {
    /// The first entry that is not indexed, or `None` if all are.
    cursor: Option<EntryId>,
    /// Whether a reader has found that keys have left memory.
    needs_cold_keys: Cell<bool>,
    /// The names of the cold records, while those without an entry are being loaded.
    cold_names: Option<ColdScan<Vec<u8>>>,
    has_requested_cold_keys: bool,
}

impl Backfill {
    #[inline(always)]
    pub fn has_passed(&self, id: EntryId) -> bool {
        self.cursor.is_none_or(|cursor| id < cursor)
    }
}

impl Keyspace {
    /// Returns the index if it has every key that no requested load will add. Otherwise `run_maintenance` completes it.
    pub fn find_complete_scores(&self) -> Option<&ScoreIndex> {
        let index = self.scores.as_deref()?;
        let Backfill { cursor, needs_cold_keys, has_requested_cold_keys, .. } = &index.backfill;
        needs_cold_keys.set(!has_requested_cold_keys && (needs_cold_keys.get() || self.count_evicted_keys() > 0));
        (cursor.is_none() && !needs_cold_keys.get()).then_some(index)
    }

    fn index_entries(&self, index: &mut ScoreIndex, mut cursor: EntryId, hasher: &NameHasher) {
        let is_finished = self.table.visit_entries(&mut cursor, 0..Epoch::MAX, &mut { STEP_COST }, |id, entry| {
            let Some(score) = self.find_exact_score(entry) else {
                self.request_load(entry.name, LoadPriority::Background);
                return KEY_COST;
            };
            let item = score.map(|score| Item::new(score, get_order_hash(hasher.hash_name(entry.name)), id));
            index.replace_item(None, item);
            KEY_COST
        });
        index.backfill.cursor = (!is_finished).then_some(cursor);
    }

    /// Requests one key that has no entry. Returns `None` if it waits for a read.
    fn request_cold_key(&self, backfill: &mut Backfill, hasher: &NameHasher, jobs: &Jobs) -> Option<()> {
        let select_names =
            |_: &Series, records: Vec<Record>| Ok(records.into_iter().map(|record| record.name).collect());
        let names = backfill.cold_names.get_or_insert_with(|| ColdScan::new([Series::new(self)], 0, select_names));
        match names.poll_item(jobs) {
            Poll::Pending => {
                backfill.cold_names.take_if(|names| names.has_failed() && jobs.get_damage().is_none());
                return None;
            }
            Poll::Ready(Some(name)) if self.table.find_entry(hasher.hash_name(&name)).is_some() => {}
            Poll::Ready(Some(name)) => self.request_load(&name, LoadPriority::Background),
            Poll::Ready(None) => *backfill = Backfill { has_requested_cold_keys: true, ..Backfill::default() },
        }
        Some(())
    }

    fn advance_score_backfill(&mut self, hasher: &NameHasher, jobs: &Jobs) -> Option<usize> {
        let backfill = &self.scores.as_ref()?.backfill;
        let is_due = backfill.cursor.is_some() || backfill.needs_cold_keys.get();
        if !is_due || self.cold.requests.borrow().count_trigger_loads() >= WINDOW_KEY_COUNT {
            return None;
        }
        let mut index = self.scores.take()?;
        let cost = match index.backfill.cursor {
            Some(cursor) => {
                self.index_entries(&mut index, cursor, hasher);
                Some(STEP_COST)
            }
            None => self.request_cold_key(&mut index.backfill, hasher, jobs).map(|()| KEY_COST),
        };
        self.scores = Some(index);
        cost
    }
}

impl Store {
    /// Creates the index of the keyspace at `keyspace_index`, which has just become ranked.
    pub(crate) fn create_score_index(&mut self, keyspace_index: usize) {
        let keyspace = &mut self.keyspaces[keyspace_index];
        let backfill = Backfill { cursor: (keyspace.table.get_key_count() > 0).then_some(0), ..Backfill::default() };
        let cap = keyspace.definition.progress_cap.expect("ranked requires progress_cap");
        keyspace.scores = Some(Box::new(ScoreIndex::new(cap as i64, backfill)));
        self.maintenance.ranked_keyspaces.push(keyspace_index);
    }

    /// Does one step of each backfill. Returns the cost, or `None` if all of them wait.
    pub(crate) fn advance_score_backfills(&mut self) -> Option<usize> {
        self.maintenance.ranked_keyspaces.retain(|&index| !self.keyspaces[index].is_retired());
        let costs = self.maintenance.ranked_keyspaces.iter().filter_map(|&index| {
            let hasher = self.keyspaces.get_hasher().clone();
            self.keyspaces[index].advance_score_backfill(&hasher, &self.cold.jobs)
        });
        costs.reduce(|total, cost| total + cost)
    }

    /// Returns the final scores of this shard that a rank of at most `max_rank` can have, or `None` if they are not known yet.
    pub fn find_top_scores(&self, definition: &Definition, max_rank: u32) -> Option<TopScores> {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(definition.index)];
        let is_final = keyspace.definition.seal_state == SealState::Sealed && !keyspace.is_retired();
        let index = keyspace.find_complete_scores().filter(|_| is_final)?;
        if keyspace.cold.requests.borrow().count_trigger_loads() > 0 {
            return None;
        }
        Some(index.get_tree().count_top_scores(max_rank.into()))
    }
}
